"""Each chain's own libraries withdraw under a policy, while a node is destroyed and rebuilt."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import chains
import pytest
from chains import Coin, Solana, build_psbt, verify_inputs
from custodian import format_rule
from embit.transaction import TransactionOutput
from eth_account import Account
from eth_account.messages import encode_defunct
from local_cluster import BINARY, TIMEOUT_S
from processes import NAMESPACE, start_program, wait_until
from solders.compute_budget import set_compute_unit_limit, set_compute_unit_price
from solders.system_program import transfer
from solders.token.associated import get_associated_token_address
from web3 import Web3

from keymend import KeymendError

NODE_ID = 1
# At one share per second, the rebuild outlasts the tests that run during it.
KEY_COUNT = 10 * TIMEOUT_S


@pytest.fixture(scope="module", params=["destroyed", "rebuilding", "rebuilt"], autouse=True)
def stage(request, custodian):
    """Put a holder of every key into each stage. The later tests find all nodes running."""
    cluster = custodian.cluster
    config_path = cluster.directory / f"node-{NODE_ID}" / "node.toml"
    with cluster.create_client() as client:

        def get_recovery():
            try:
                return client.get_node_status(NODE_ID)["recovery"]
            except KeymendError:
                return {"pending": 0}

        if request.param == "destroyed":
            client.create_keys("other", "ed25519", KEY_COUNT)
            cluster.run_command("destroy-node", NODE_ID)
            yield
        elif request.param == "rebuilding":
            config = config_path.read_text()
            config_path.write_text(f"max_repair_rate = 1\n{config}")
            command = BINARY, "local", "--directory", cluster.directory, "replace-node", NODE_ID
            with start_program(*command, environment={}):
                wait_until(lambda: get_recovery()["pending"] > 0)
                yield
                assert get_recovery()["pending"] > 0
            # A restart without the rate limit finishes the rebuild.
            cluster.kill_node(NODE_ID)
            config_path.write_text(config)
            cluster.run_command("up")
        else:
            cluster.run_keymend("node", "status", NODE_ID, "--watch")
            # Now every signature needs the rebuilt share.
            for node_id in (2, 3):
                cluster.kill_node(node_id)
            yield
            cluster.run_command("up")


@pytest.fixture(scope="module")
def cosigner(custodian, token):
    ethereum = {"chain": chains.ETHEREUM_CHAIN, "recipients": [chains.ETHEREUM_RECIPIENT]}
    erc20 = ethereum | {"asset": f"erc20:{token.address}", "decimals": chains.TOKEN_DECIMALS}
    solana = {"chain": "solana", "recipients": [str(chains.SOLANA_RECIPIENT)]}
    bitcoin_keys = [custodian.ecdsa_key.key_id, custodian.taproot_key.key_id]
    with custodian.start_cosigner(
        format_rule("ether", **ethereum, approval={"threshold": 2, "above": "5"}),
        format_rule("token", **erc20),
        format_rule("allowance", **erc20, action="approve"),
        format_rule("login", action="sign_message", message_prefix="Log in"),
        format_rule(
            "bitcoin", chain="bitcoin", keys=bitcoin_keys, recipients=[chains.BITCOIN_ADDRESS]
        ),
        format_rule("sol", **solana),
        format_rule("spl", **solana, asset=f"spl:{chains.MINT}", decimals=chains.TOKEN_DECIMALS),
    ) as cosigner:
        yield cosigner


@pytest.fixture(scope="module")
def rpc_url(custodian, cosigner, chain):
    options = ["--namespace", NAMESPACE, "--cosigner-url", cosigner.url]
    options += ["--ethereum-account", custodian.ecdsa_key.key_id]
    options += ["--ethereum-rpc", chain.provider.endpoint_uri]
    with custodian.start_gateway(*options) as (url, token):
        yield url.replace("//", f"//wallet:{token}@") + "/ethereum"


@pytest.fixture(scope="module")
def node_project(tmp_path_factory):
    """Return a project outside the checkout, with the packed SDK and the SDK's tests."""
    directory = tmp_path_factory.mktemp("project")
    library = Path(BINARY).with_name("libkeymend_typescript.so")
    environment = os.environ | {"KEYMEND_NATIVE_LIBRARY": str(library)}
    command = ["npm", "pack", "--silent", "--pack-destination", directory]
    subprocess.run(command, cwd=chains.SDK_DIRECTORY, env=environment, check=True)
    (directory / "package.json").write_text('{"type": "module"}')
    command = ["npm", "install", "--silent", "--offline", *directory.glob("keymend-*.tgz")]
    subprocess.run(command, cwd=directory, check=True)
    for name in "viem", "ethers", "bitcoinjs-lib", "litesvm", "@solana", "@solana-program":
        (directory / "node_modules" / name).symlink_to(chains.SDK_DIRECTORY / "node_modules" / name)
    shutil.copytree(chains.SDK_DIRECTORY / "tests", directory / "tests")
    yield directory
    shutil.rmtree(directory)


def test_typescript_sdk_viem_and_ethers(custodian, cosigner, rpc_url, chain, token, node_project):
    settings = {
        "options": {
            "clusterFile": str(custodian.cluster.directory / "cluster.json"),
            "clientKeyFile": str(custodian.cluster.directory / "client.key"),
            "cosignerUrls": [cosigner.url],
            "timeoutMs": 1000 * TIMEOUT_S,
        },
        "outdatedClusterFile": str(custodian.directory / "outdated-cluster.json"),
        "ecdsaKeyId": custodian.ecdsa_key.key_id,
        "ed25519KeyId": custodian.ed25519_key.key_id,
        "unprotectedKeyId": next(cosigner.client.list_keys("other")).key_id,
        "chainUrl": chain.provider.endpoint_uri,
        "gatewayUrl": rpc_url,
        "token": token.address,
        "ethereumRecipient": chains.ETHEREUM_RECIPIENT,
        "bitcoinRecipient": chains.BITCOIN_ADDRESS,
        "solanaRecipient": str(chains.SOLANA_RECIPIENT),
    }
    environment = os.environ | {"KEYMEND_TEST_SETTINGS": json.dumps(settings)}
    # The files share one account's nonce, so they run in sequence.
    command = ["node", "--test", "--test-concurrency=1", *node_project.glob("tests/*.test.js")]
    subprocess.run(command, cwd=node_project, env=environment, check=True, timeout=4 * TIMEOUT_S)


def test_web3_withdraws_through_the_gateway(rpc_url, token, sender):
    web3, recipient = Web3(Web3.HTTPProvider(rpc_url)), chains.ETHEREUM_RECIPIENT
    assert web3.eth.accounts == [sender]
    functions = web3.eth.contract(token.address, abi=token.abi).functions

    def get_balances():
        return web3.eth.get_balance(recipient), functions.balanceOf(recipient).call()

    ether, tokens = get_balances()
    for transaction_hash in (
        web3.eth.send_transaction({"from": sender, "to": recipient, "value": 11}),
        functions.transfer(recipient, 12).transact({"from": sender}),
    ):
        assert web3.eth.wait_for_transaction_receipt(transaction_hash)["status"] == 1
    assert get_balances() == (ether + 11, tokens + 12)
    signature = web3.eth.sign(sender, text="Log in")
    assert Account.recover_message(encode_defunct(text="Log in"), signature=signature) == sender


def test_bitcoin_core_accepts_500_inputs(custodian, cosigner):
    keys = custodian.ecdsa_key, custodian.taproot_key
    inputs = [Coin(keys[index % 2], f"m/0/{index}", 100_000) for index in range(500)]
    payment = TransactionOutput(20_000_000, chains.BITCOIN_RECIPIENT)
    psbt = build_psbt(inputs, [payment, Coin(keys[1], "m/1/0", 29_900_000)])
    signed = cosigner.client.sign_psbt([key.key_id for key in keys], psbt.serialize())
    assert verify_inputs(signed.raw_transaction, psbt) == [True] * 500
    assert signed.transaction_id == psbt.tx.txid().hex()
    # This also changes what every Taproot signature must cover.
    psbt.inputs[0].witness_utxo.value += 1
    assert verify_inputs(signed.raw_transaction, psbt)[:4] == [False, False, True, False]


def test_litesvm_executes_transfers(custodian, cosigner):
    solana, recipient = Solana(custodian.ed25519_key), chains.SOLANA_RECIPIENT
    transaction = solana.build_transaction(
        set_compute_unit_limit(100_000),
        set_compute_unit_price(1000),
        transfer({"from_pubkey": solana.owner, "to_pubkey": recipient, "lamports": 5_000_000}),
        solana.build_account_creation(recipient),
        solana.build_token_instruction(get_associated_token_address(recipient, chains.MINT), 7),
    )
    key_id = custodian.ed25519_key.key_id
    solana.execute_transaction(cosigner.client.sign_solana_transaction(key_id, transaction))
    assert solana.runtime.get_balance(recipient) == 5_000_000
    assert solana.get_token_balance(recipient) == 7
