"""T9: the example co-signer approves only what its rules allow, and the nodes accept its answer."""

import contextlib
import json
import sqlite3
import subprocess
import sys

import pytest
import rlp
from eth_account import Account
from local_cluster import BINARY
from processes import EXAMPLES_DIRECTORY, Cluster
from web3 import Web3

RECIPIENT = bytes([0xAB]) * 20
ETHER = 10**18
MAX_FEE_WEI = 21_000 * 100


def build_transaction(nonce=0, value=1, recipient=RECIPIENT, data=b"", chain_id=1, max_fee=100):
    return b"\2" + rlp.encode([chain_id, nonce, 1, max_fee, 21_000, recipient, value, data, []])


class Wallet:
    """A key whose policy requires the example co-signer in `directory`."""

    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory
        self.key_id = cluster.run_keymend("key", "create", "--scheme=ecdsa-secp256k1")["key_id"]
        cosigner = cluster.run_keymend("cosigner", "keygen", directory / "cosigner.key")
        options = [f"--operator-key={cluster.directory}/operator-{index}.key" for index in (1, 2)]
        options += ["--key", self.key_id, "--cosigner", cosigner["public_key"]]
        cluster.run_keymend("policy", "set", *options)
        address = Web3.to_checksum_address(RECIPIENT)
        rules = f'chain_id = 1\ndaily_limit_ether = "20"\nrecipients = ["{address}"]\n'
        (directory / "rules.toml").write_text(rules)

    def prepare_batch(self, transactions, path="m/7"):
        rows = (f"{self.key_id},{Web3.keccak(item).hex()},{path}\n" for item in transactions)
        (self.directory / "rows.csv").write_text("key_id,digest,derivation_path\n" + "".join(rows))
        return self.cluster.run_keymend("sign", "--prepare", "--batch", self.directory / "rows.csv")

    def run_cosigner(self, transactions, batch=None):
        batch = batch or self.prepare_batch(transactions)
        request = json.dumps({"batch": batch, "transactions": list(map(bytes.hex, transactions))})
        command = [sys.executable, EXAMPLES_DIRECTORY / "ethereum_cosigner.py", self.directory]
        return subprocess.run(command, input=request, capture_output=True, text=True, check=False)

    def assert_refusal(self, expected_problem, transactions, batch=None):
        result = self.run_cosigner(transactions, batch)
        assert (result.returncode, result.stdout) == (1, "")
        assert expected_problem in result.stderr


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster.start_nodes(tmp_path_factory.mktemp("cosigner")) as cluster:
        yield cluster


def test_nodes_sign_the_transfers_that_the_cosigner_approves(cluster, tmp_path):
    wallet, transactions = Wallet(cluster, tmp_path), list(map(build_transaction, range(3)))
    batch = wallet.prepare_batch(transactions)
    (tmp_path / "batch.json").write_text(json.dumps(batch))
    command = [BINARY, "sign", "--json", "--prepared", tmp_path / "batch.json"]
    environment = cluster.get_environment()
    refusal = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert refusal.stdout.count('"cosignature_required"') == len(transactions)

    command += ["--cosignature", wallet.run_cosigner(transactions, batch).stdout]
    lines = subprocess.check_output(command, env=environment).splitlines()
    key = cluster.run_keymend("key", "show", wallet.key_id, "--derivation-path=m/7")
    for transaction, line in zip(transactions, lines, strict=True):
        result = json.loads(line)["result"]
        signature = [result["recovery_id"], int(result["r"], 16), int(result["s"], 16)]
        signed = b"\2" + rlp.encode(rlp.decode(transaction[1:]) + signature)
        assert Account.recover_transaction(signed) == key["addresses"]["ethereum"]


def test_cosigner_refuses_a_batch_with_one_forbidden_item(cluster, tmp_path):
    wallet, allowed = Wallet(cluster, tmp_path), build_transaction()
    theft = build_transaction(recipient=bytes(20))
    wallet.assert_refusal("is not allowed", [allowed, theft])
    wallet.assert_refusal("not the hash", [allowed], wallet.prepare_batch([theft]))
    wallet.assert_refusal("for each item", [allowed], wallet.prepare_batch([allowed, theft]))
    wallet.assert_refusal("call data", [build_transaction(data=b"\xa9\x05\x9c\xbb")])
    wallet.assert_refusal("chain_id 2", [build_transaction(chain_id=2)])
    wallet.assert_refusal("daily limit", [build_transaction(max_fee=ETHER)])


def test_cosigner_counts_each_approved_transfer_once(cluster, tmp_path):
    wallet = Wallet(cluster, tmp_path)
    first, second, third = (build_transaction(n, 10 * ETHER - MAX_FEE_WEI) for n in range(3))
    wallet.assert_refusal("daily limit", [first, second, third])
    for transactions in ([first], [first, second]):
        assert wallet.run_cosigner(transactions).returncode == 0
    wallet.assert_refusal("daily limit", [build_transaction(nonce=2)])
    wallet.assert_refusal("daily limit", [first], wallet.prepare_batch([first], path="m/8"))


def test_cosigner_counts_a_transfer_from_its_latest_approval(cluster, tmp_path):
    wallet = Wallet(cluster, tmp_path)
    first, second = (build_transaction(nonce, 15 * ETHER) for nonce in range(2))
    assert wallet.run_cosigner([first]).returncode == 0
    with contextlib.closing(sqlite3.connect(tmp_path / "ledger.sqlite")) as ledger, ledger:
        ledger.execute("UPDATE costs SET time = time - 25 * 3600")
    assert wallet.run_cosigner([first]).returncode == 0
    wallet.assert_refusal("daily limit", [second])


def test_cosigner_refuses_a_distant_expiry(cluster, tmp_path):
    wallet, transactions = Wallet(cluster, tmp_path), [build_transaction()]
    batch = wallet.prepare_batch(transactions)
    batch["expires_at_ms"] += 3_600_000
    wallet.assert_refusal("expires_at_ms", transactions, batch)
