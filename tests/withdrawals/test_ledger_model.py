"""Random requests, votes, rule edits and restarts of a co-signer, against a model of its rule."""

import json
import random
import secrets
import shutil
import sqlite3
import threading
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import chains
import pytest
from chains import ETHER
from custodian import APPROVERS, Cosigner, format_rule
from gateway_service import KnownIssueError
from local_cluster import TIMEOUT_S
from processes import NAMESPACE
from web3 import Web3

from keymend import ApprovalPendingError, Client, RefusedError

DAILY_LIMIT, MAX_UNAPPROVED_AMOUNT = 60, 3
DOWNGRADE_PATH = Path(__file__).parents[2] / "crates/keymend-cosigner/src/ledger/downgrade-1.sql"


@dataclass
class Withdrawal:
    """Each has its own sender, so the chain executes any subset."""

    path: str
    ether: int
    voters: set[str] = field(default_factory=set)
    approval_id: str | None = None
    is_rejected: bool = False
    signed: bytes | None = None


def write_rules(cosigner: Cosigner, recipient: str, names: list[str], threshold: int) -> None:
    """The second rule allows `recipient`. The first has no part in any withdrawal."""
    path = cosigner.directory / "rules.toml"
    clients = [cosigner.custodian.read_public_key(name) for name in ("client", "second")]
    head = path.read_text().partition("[[rule]]")[0].partition("\n")[2]
    common = {"chain": chains.ETHEREUM_CHAIN, "max_amount_per_day": str(DAILY_LIMIT)}
    approval = {"threshold": threshold, "above": str(MAX_UNAPPROVED_AMOUNT)}
    rules = format_rule(names[0], **common, recipients=[chains.ETHEREUM_THIEF])
    rules += format_rule(names[1], **common, recipients=[recipient], approval=approval)
    path.write_text(f"clients = {json.dumps(clients)}\n{head}\n{rules}")


def move_main_file(cosigner: Cosigner) -> None:
    """Stop the co-signer, and keep only what a move of `ledger.sqlite` keeps."""
    cosigner.process.terminate()
    assert cosigner.process.wait(TIMEOUT_S) == 0
    for path in cosigner.directory.glob("ledger.sqlite-*"):
        path.unlink()


@contextmanager
def interrupt_request(cosigner: Cosigner, generator: random.Random):
    """In 1 of 10 requests, cut the power before, during or after a sync that takes 20 ms."""
    if generator.random() >= 0.1:
        yield
        return

    def restart_cosigner():
        cosigner.cut_power()
        delay_path.unlink()
        cosigner.start_process()

    delay_path = Path(cosigner.environment["KEYMEND_SYNC_DELAY_FILE"])
    delay_path.write_text("20000")
    timer = threading.Timer(generator.uniform(0, 0.04), restart_cosigner)
    timer.start()
    yield
    timer.join()


@pytest.fixture(scope="module")
def second_key(custodian):
    path = custodian.directory / "second.key"
    custodian.cluster.run_keymend("client", "keygen", path)
    options = "--public-key", custodian.read_public_key("second"), "--allow", "read,sign"
    custodian.cluster.approve_change(
        "client", "enroll", "--name", "second", *options, "--namespace", NAMESPACE
    )
    return path


@pytest.mark.parametrize("seed", range(4))
def test_chain_moves_what_the_rules_and_votes_allow(custodian, chain, second_key, seed):
    generator, key = random.Random(seed), custodian.ecdsa_key
    fault_generator = random.Random(f"faults {seed}")
    recipient = Web3.to_checksum_address(secrets.token_bytes(20))
    transfer = chains.build_ethereum_transaction(nonce=0, to=recipient)
    withdrawals = [
        Withdrawal(f"m/{secrets.randbits(31)}", generator.randint(1, 9)) for _ in range(24)
    ]
    cluster_file, threshold = custodian.cluster.directory / "cluster.json", 1
    with (
        custodian.start_cosigner(can_lose_power=True) as cosigner,
        Client.from_files(cluster_file, second_key, TIMEOUT_S, cosigner_urls=cosigner.url) as other,
    ):

        def request_signature(withdrawal):
            client = generator.choice([cosigner.client, other])
            fields = transfer | {"value": withdrawal.ether * ETHER}
            try:
                signed = client.sign_ethereum_transaction(f"{key.key_id}/{withdrawal.path}", fields)
            except ApprovalPendingError as error:
                withdrawal.approval_id = error.approval_id
                return "approval_pending"
            except RefusedError as error:
                return error.code
            withdrawal.signed = signed.data
            return "signed"

        def predict_outcome(withdrawal):
            spent = sum(item.ether for item in withdrawals if item.signed or item is withdrawal)
            if withdrawal.is_rejected or spent > DAILY_LIMIT:
                return "denied"
            lacks_votes = (
                withdrawal.ether > MAX_UNAPPROVED_AMOUNT and len(withdrawal.voters) < threshold
            )
            return "approval_pending" if lacks_votes else "signed"

        for step in range(300):
            withdrawal, draw = generator.choice(withdrawals), generator.random()
            if step == 0 or draw < 0.1:
                generator.choice([move_main_file, Cosigner.kill_process, Cosigner.cut_power])(
                    cosigner
                )
                threshold = generator.choice([1, 1, 2])
                write_rules(cosigner, recipient, generator.sample("abc", 2), threshold)
                cosigner.start_process()
            elif draw < 0.15 and withdrawal.approval_id:
                result = cosigner.run_approver("carol", "reject", withdrawal.approval_id)
                assert result.returncode == 0, result.stderr
                withdrawal.is_rejected = True
            elif draw < 0.5 and withdrawal.approval_id and not withdrawal.is_rejected:
                name = generator.choice(APPROVERS)
                arguments = "approve", withdrawal.approval_id, "--yes", "--json"
                approval = json.loads(cosigner.run_approver(name, *arguments).stdout)
                # A signed transaction takes no further vote until a request needs one.
                if approval["status"] != "signed":
                    withdrawal.voters.add(name)
            else:
                expected = predict_outcome(withdrawal)
                with interrupt_request(cosigner, fault_generator):
                    outcome = request_signature(withdrawal)
                assert outcome == expected, f"step {step}: {withdrawal}"
    signed = [withdrawal for withdrawal in withdrawals if withdrawal.signed]
    for withdrawal in signed:
        address = chains.derive_ethereum_address(key, withdrawal.path)
        chain.provider.make_request("anvil_setBalance", [address, hex(10 * ETHER)])
        chain.eth.wait_for_transaction_receipt(chain.eth.send_raw_transaction(withdrawal.signed))
    paid = chain.eth.get_balance(recipient) // ETHER
    assert DAILY_LIMIT / 2 < paid == sum(withdrawal.ether for withdrawal in signed) <= DAILY_LIMIT


@pytest.fixture
def spent_cosigner(custodian):
    """Yield a killed co-signer that has signed its daily limit, and a check that it still has."""
    rule = format_rule(
        "ether", chain=chains.ETHEREUM_CHAIN, any_recipient=True, max_amount_per_day="1"
    )
    with custodian.start_cosigner(rule) as cosigner:

        def sign_transfer():
            fields = chains.build_ethereum_transaction(value=ETHER)
            cosigner.client.sign_ethereum_transaction(custodian.ecdsa_key.key_id, fields)

        def assert_spent():
            cosigner.start_process()
            with pytest.raises(RefusedError, match="exceed max_amount_per_day"):
                sign_transfer()

        sign_transfer()
        cosigner.kill_process()
        yield cosigner, assert_spent


def test_killed_ledger_is_refused_without_its_log(custodian, spent_cosigner, tmp_path):
    cosigner, assert_spent = spent_cosigner
    path = shutil.copy(cosigner.directory / "ledger.sqlite", tmp_path)
    options = "--listen=127.0.0.1:0", "--ledger", path
    result = custodian.run_command(*cosigner.list_arguments(), *options)
    assert (result.returncode, "ledger.sqlite-wal" in result.stderr) == (2, True)
    assert_spent()


def test_downgraded_ledger_keeps_its_amounts(spent_cosigner):
    cosigner, assert_spent = spent_cosigner
    with closing(sqlite3.connect(cosigner.directory / "ledger.sqlite")) as connection:
        connection.executescript(DOWNGRADE_PATH.read_text())
        assert connection.execute("PRAGMA user_version").fetchone() == (1,)
    assert_spent()


def test_torn_sector_of_the_next_commit_erases_no_amount(custodian):
    rule = format_rule(
        "ether", chain=chains.ETHEREUM_CHAIN, any_recipient=True, max_amount_per_day="1"
    )
    with custodian.start_cosigner(rule) as cosigner:

        def sign_transfer(value):
            fields = chains.build_ethereum_transaction(value=value)
            cosigner.client.sign_ethereum_transaction(custodian.ecdsa_key.key_id, fields)

        sign_transfer(ETHER)
        path = cosigner.directory / "ledger.sqlite-wal"
        synced = path.read_bytes()
        sign_transfer(0)
        cosigner.kill_process()
        content = path.read_bytes()
        offsets = range(0, len(content), 4096)
        offset = next(i for i in offsets if synced[i : i + 4096] != content[i : i + 4096])
        path.write_bytes(content[:offset].ljust(len(content), b"\0"))
        cosigner.start_process()
        with pytest.raises(RefusedError, match="exceed max_amount_per_day"):
            sign_transfer(ETHER)


def test_requests_during_a_freeze_do_not_use_up_the_limit(custodian):
    rule = format_rule(
        "ether", chain=chains.ETHEREUM_CHAIN, any_recipient=True, max_amount_per_day="2"
    )
    with custodian.start_cosigner(rule) as cosigner:
        key_id = cosigner.client.create_key(NAMESPACE, "ecdsa-secp256k1").key_id

        def sign_transfer(value):
            fields = chains.build_ethereum_transaction(value=value)
            cosigner.client.sign_ethereum_transaction(key_id, fields)

        sign_transfer(0)
        operator_key = custodian.cluster.directory / "operator-1.key"
        custodian.cluster.run_keymend("freeze", "key", key_id, "--operator-key", operator_key)
        # Only the first of these reaches the co-signer.
        for _ in range(3):
            with pytest.raises(RefusedError) as raised:
                sign_transfer(ETHER)
            assert raised.value.code == "frozen"
        custodian.cluster.approve_change("unfreeze", "--all")
        sign_transfer(ETHER)


@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="docs/known-issues.md")
def test_request_that_meets_a_freeze_does_not_use_up_the_limit(custodian):
    rule = format_rule(
        "ether", chain=chains.ETHEREUM_CHAIN, any_recipient=True, max_amount_per_day="1"
    )
    with custodian.start_cosigner(rule) as cosigner:
        key_id = cosigner.client.create_key(NAMESPACE, "ecdsa-secp256k1").key_id

        def sign_transfer(value):
            fields = chains.build_ethereum_transaction(value=value)
            cosigner.client.sign_ethereum_transaction(key_id, fields)

        # The client has now read the key, so its next request goes to the co-signer first.
        sign_transfer(0)
        operator_key = custodian.cluster.directory / "operator-1.key"
        custodian.cluster.run_keymend("freeze", "key", key_id, "--operator-key", operator_key)
        with pytest.raises(RefusedError) as raised:
            sign_transfer(ETHER)
        assert raised.value.code == "frozen"
        custodian.cluster.approve_change("unfreeze", "--all")
        try:
            sign_transfer(ETHER)
        except RefusedError as error:
            if "exceed max_amount_per_day" not in str(error):
                raise
            raise KnownIssueError("the refused request counts against the limit") from error
