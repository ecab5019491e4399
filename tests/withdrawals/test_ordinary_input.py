"""Unusual but valid output of the chains' libraries is signed, and each failure has its code."""

import json
import threading
import time

import chains
import pytest
import requests
from chains import ETHER, Coin, build_ethereum_transaction, build_psbt
from custodian import format_rule
from embit import script
from embit.psbt import PSBT
from embit.transaction import TransactionOutput
from eth_account import Account
from eth_account.messages import SignableMessage
from faulty_node import FaultyNode
from processes import wait_until
from web3 import Web3

from keymend import InvalidInputError

FOREIGN_OUTPUT = TransactionOutput(1000, chains.BITCOIN_THIEF)


@pytest.fixture(scope="module")
def client(custodian):
    with custodian.cluster.create_client() as client:
        yield client


@pytest.fixture(scope="module")
def key(client):
    return client.create_key("default", "ecdsa-secp256k1")


def count_signatures(signed):
    return [len(scope.partial_sigs) for scope in PSBT.parse(signed.data).inputs]


def test_multisig_input_of_an_account_needs_no_derivation(client, key):
    public_keys = [Coin(key, path, 0).derive_public_key() for path in ("m", "m/1", "m/2")]
    multisig = script.multisig(2, public_keys)
    psbt = build_psbt([TransactionOutput(1000, script.p2wsh(multisig))], [])
    psbt.inputs[0].witness_script = multisig
    Coin(key, "m", 0).add_origin(psbt.inputs[0])
    signed = client.sign_psbt([key.key_id, f"{key.key_id}/m/1"], psbt.serialize())
    assert count_signatures(signed) == [2]


def test_only_a_foreign_input_beside_segwit_0_may_lack_its_utxo(client, key):
    def sign_inputs(first_key, second_input):
        psbt = build_psbt([Coin(first_key, "m/0/0", 1000), second_input], [])
        psbt.inputs[1].witness_utxo = psbt.inputs[1].non_witness_utxo = None
        return client.sign_psbt(first_key.key_id, psbt.serialize())

    assert count_signatures(sign_inputs(key, FOREIGN_OUTPUT)) == [1, 0]
    taproot_key = client.create_key("default", "bip340")
    for arguments in (key, Coin(key, "m/0/1", 1000)), (taproot_key, FOREIGN_OUTPUT):
        with pytest.raises(InvalidInputError, match=r"inputs\[1\]: it has neither"):
            sign_inputs(*arguments)


def test_psbt_sweeps_children_of_300_keys(client):
    keys = client.create_keys("default", "ecdsa-secp256k1", 300)
    psbt = build_psbt([Coin(key, "m/0/0", 1000) for key in keys], [])
    signed = client.sign_psbt([key.key_id for key in keys], psbt.serialize())
    assert count_signatures(signed) == [1] * 300


def test_limit_of_a_psbt_applies_to_its_decoded_bytes(client, key):
    def sign_padded(mebibytes):
        psbt = build_psbt([Coin(key, "m/0/0", 1000)], [])
        psbt.inputs[0].unknown = {
            bytes([0xF0, index]): bytes(1 << 20) for index in range(mebibytes)
        }
        return client.sign_psbt(key.key_id, psbt.serialize())

    assert count_signatures(sign_padded(23)) == [1]
    with pytest.raises(InvalidInputError, match="it exceeds 25165824 bytes"):
        sign_padded(24)


def test_domain_is_hashed_in_its_declared_order(client, key):
    def hash_struct(encoding, *words):
        return Web3.keccak(Web3.keccak(text=encoding) + b"".join(words))

    fields = [{"type": "uint256", "name": "chainId"}, {"type": "string", "name": "name"}]
    typed_data = {
        "types": {"EIP712Domain": fields, "Order": fields[:1]},
        "primaryType": "Order",
        "domain": {"name": "Shop", "chainId": 1},
        "message": {"chainId": 1},
    }
    one, name = (1).to_bytes(32), Web3.keccak(text="Shop")
    domain = hash_struct("EIP712Domain(uint256 chainId,string name)", one, name)
    message = SignableMessage(b"\1", domain, hash_struct("Order(uint256 chainId)", one))
    signature = client.sign_typed_data(key.key_id, typed_data).data
    assert Account.recover_message(message, signature=signature) == chains.derive_ethereum_address(
        key
    )


@pytest.mark.parametrize("value", [2**60, b"\x12"])
def test_typed_string_takes_no_other_python_value(client, key, value):
    types = {"Order": [{"name": "items", "type": "Item[]"}]}
    types["Item"] = [{"name": "amount", "type": "uint256"}, {"name": "note", "type": "string"}]

    def sign_order(note):
        message = {"items": [{"amount": 2**200, "note": note}]}
        fields = {"types": types, "primaryType": "Order", "domain": {"name": "Shop"}}
        client.sign_typed_data(key.key_id, fields | {"message": message})

    sign_order("text")
    with pytest.raises(InvalidInputError, match=r"message.items\[0\].note"):
        sign_order(value)


def test_web3_marks_a_contract_creation_with_empty_bytes(client, key):
    fields = build_ethereum_transaction(to=b"", data=b"\0")
    signed = client.sign_ethereum_transaction(key.key_id, fields)
    assert Account.recover_transaction(signed.data) == chains.derive_ethereum_address(key)
    with pytest.raises(InvalidInputError, match="to: "):
        client.sign_ethereum_transaction(key.key_id, fields | {"to": ""})


def test_json_error_has_the_code_of_the_cosigner(custodian):
    rule = format_rule(
        "ether", chain=chains.ETHEREUM_CHAIN, any_recipient=True, approval={"threshold": 1}
    )
    with custodian.start_cosigner(rule) as cosigner:

        def read_error(ether, *options):
            arguments = "sign", custodian.ecdsa_key.key_id, "--ethereum-transaction=-", "--json"
            text = json.dumps(build_ethereum_transaction(value=hex(ether * ETHER)))
            options += "--cosigner-url", cosigner.url
            result = custodian.run_command(*arguments, *options, standard_input=text)
            error = json.loads(result.stderr.splitlines()[-1])["error"]
            return result.returncode, error["code"], "approval_id" in error

        assert read_error(2000) == (1, "denied", False)
        assert read_error(1) == (3, "approval_pending", True)
        cosigner.kill_process()
        assert read_error(1, "--timeout=2s") == (3, "unavailable", False)


def test_digest_with_a_cosigner_names_the_alternatives(custodian):
    arguments = "sign", custodian.ecdsa_key.key_id, "--digest", "00" * 32
    result = custodian.run_command(*arguments, "--cosigner-url", "http://127.0.0.1:1")
    assert result.returncode == 2
    assert "--cosigner-url needs a whole transaction" in result.stderr


def call_gateway(gateway, route, body):
    url, token = gateway
    return requests.post(url + route, json=body, auth=("", token)).json()


def test_unreadable_key_fails_only_its_items_and_is_no_success(custodian, key):
    missing_id = key.key_id[:-1] + ("0" if key.key_id[-1] != "0" else "1")
    items = [{"key_id": key_id, "digest": "11" * 32} for key_id in (missing_id, key.key_id)]
    with custodian.start_gateway("--ethereum-account", key.key_id) as gateway:
        results = call_gateway(gateway, "/v1/sign", {"items": items})["results"]
        assert (results[0]["error"]["code"], "result" in results[1]) == ("key_not_found", True)
        params = ["123456", chains.derive_ethereum_address(key)]
        calls = [{"id": 1, "method": "personal_sign", "params": params}]
        assert "prefix 0x" in call_gateway(gateway, "/ethereum", calls)[0]["error"]["message"]
        metrics = requests.get(f"{gateway[0]}/metrics").text
    for outcome in "key_not_found", "json_rpc_error":
        assert f'count{{outcome="{outcome}"}} 1' in metrics


def test_batch_has_a_bounded_number_of_calls_at_the_node(custodian, chain):
    lock, counts = threading.Lock(), [0]

    class SlowNode(FaultyNode):
        def forward_call(self, _call):
            for change in 1, -1:
                with lock:
                    counts.append(counts[-1] + change)
                time.sleep(0.5 if change > 0 else 0)
            return {"result": "0x1"}

    with (
        SlowNode(chain.provider.endpoint_uri).serve_calls() as url,
        custodian.start_gateway("--ethereum-rpc", url) as gateway,
    ):
        answers = call_gateway(gateway, "/ethereum", [{"id": 1, "method": "eth_getLogs"}] * 200)
    assert [answer["result"] for answer in answers] == ["0x1"] * 200
    assert 1 < max(counts) <= 64


def test_gateway_starts_while_an_account_lacks_a_quorum(custodian, key):
    cluster, call = custodian.cluster, {"id": 1, "method": "eth_accounts"}
    for node_id in 1, 2, 3:
        cluster.kill_node(node_id)
    try:
        with custodian.start_gateway("--ethereum-account", key.key_id, timeout_s=2) as gateway:
            assert call_gateway(gateway, "/ethereum", call)["error"]["code"] == -32002
            cluster.run_command("up")
            expected = [chains.derive_ethereum_address(key)]
            wait_until(lambda: call_gateway(gateway, "/ethereum", call).get("result") == expected)
    finally:
        cluster.run_command("up")
