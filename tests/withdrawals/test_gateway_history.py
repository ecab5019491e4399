"""No history file, kill or disconnect makes the gateway send an unrequested transaction."""

import contextlib
import functools
import http.client
import json
import random
import resource
import socket
import sqlite3
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from chains import ETHER
from faulty_node import INTERNAL_ERROR, TOKEN, RestartableGateway, lose_request
from gateway_service import HIGH_FEES, LOOKUP, SEND, KnownIssueError
from lock_faults import disable_record_locks
from power_loss import install_sync_hook, set_sync_delay
from processes import start_anvil, wait_until

# How long a gateway waits for the report of another one.
REPORT_TIMEOUT_S = 1
FORMAT_2_SCHEMA = """
    CREATE TABLE nonces (
        account BLOB NOT NULL, nonce BLOB NOT NULL, hash BLOB NOT NULL,
        is_acknowledged INTEGER NOT NULL, PRIMARY KEY (account, nonce)
    ) WITHOUT ROWID;
    PRAGMA application_id = 0x6b6d6768; PRAGMA user_version = 2; PRAGMA journal_mode = WAL;"""


def assert_next_payment_is_alone(service):
    """A new payment succeeds with nonce 0, and is the account's only transaction."""
    service.chain.provider.make_request("anvil_setBalance", [service.sender, hex(100 * ETHER)])
    withdrawal = service.build_withdrawal()
    service.assert_paid_once([withdrawal], [service.send_transaction(withdrawal)["result"]])
    assert service.chain.eth.get_transaction_count(service.sender, "pending") == 1


def count_unreported_rows(service):
    query = "SELECT count(*) FROM transactions WHERE NOT is_reported"
    with service.open_history() as connection:
        return connection.execute(query).fetchone()[0]


def lose_reports(service):
    """Restart the gateway with the history that a kill before its responses leaves."""
    service.wait_for_reports()
    with service.open_history() as connection:
        connection.execute("UPDATE transactions SET is_reported = FALSE")
    service.restart_gateway(keeps_history=True)


def build_unfunded_withdrawal(service):
    service.chain.provider.make_request("anvil_setBalance", [service.sender, hex(ETHER)])
    return service.build_withdrawal(4 * ETHER, gas=hex(21_000))


@pytest.mark.parametrize("is_killed", [False, True])
def test_unanswered_batch_pays_once(service, is_killed):
    """The first send gets HTTP 502. During the second, the gateway or the connection ends."""
    withdrawals, sends = [service.build_withdrawal() for _ in range(2)], []
    is_disconnected = threading.Event()

    def fail_send(call, _forward_call):
        sends.append(call)
        if len(sends) == 2:
            service.gateway.process.kill() if is_killed else is_disconnected.wait(10)
        return 502

    service.node.handlers[SEND] = fail_send
    calls = [{"id": 1, "method": "eth_sendTransaction", "params": [w]} for w in withdrawals]
    with pytest.raises(requests.RequestException):
        requests.post(f"{service.gateway.url}/ethereum", json=calls, auth=("", TOKEN), timeout=6)
    time.sleep(0.5)
    service.node.handlers.clear()
    is_disconnected.set()
    assert len(sends) == 2
    if is_killed:
        service.restart_gateway(keeps_history=True)
    hashes = [service.send_transaction(fields)["result"] for fields in withdrawals]
    service.assert_paid_once(withdrawals, hashes)


@pytest.mark.parametrize("fields", [{}, {"nonce": 0}])
def test_killed_call_is_neither_sent_nor_blocks_its_nonce(service, fields):
    service.kill_during_send(service.build_withdrawal(**fields))
    assert "result" in service.gateway.call_method(
        "eth_signTransaction", service.build_withdrawal()
    )
    assert service.chain.eth.get_transaction_count(service.sender, "pending") == 0
    withdrawal = service.build_withdrawal(**fields)
    service.assert_paid_once([withdrawal], [service.send_transaction(withdrawal)["result"]])


def test_failing_payment_is_never_cancelled(service):
    service.node.faults[SEND] = lambda _: INTERNAL_ERROR
    data = service.expect_error(service.build_withdrawal(), -32002, "outcome_unknown")
    service.node.failing_transactions.add(data["signed"])
    for _ in range(2):
        service.gateway.call_method("eth_signTransaction", service.build_withdrawal())
        time.sleep(3.2)
    assert service.chain.eth.get_transaction_count(service.sender, "pending") == 0
    assert_next_payment_is_alone(service)


@pytest.mark.parametrize("is_delivered", [False, True])
def test_unknown_outcome_contests_its_nonce_after_a_restart(service, is_delivered):
    service.node.faults[SEND] = lose_request
    withdrawals = [service.build_withdrawal() for _ in range(2)]
    data = service.expect_error(withdrawals[0], -32002, "outcome_unknown")
    service.restart_gateway(keeps_history=True)
    if is_delivered:
        service.assert_late_send_replaces_no_payment(withdrawals[0], data["signed"])
        assert service.send_transaction(data["transaction"])["result"] == data["transaction_id"]
        return
    other_hash = service.send_with_contested_nonce(withdrawals[1])["result"]
    assert (
        service.expect_error(data["transaction"], -32000, "nonce_taken")["taken_by"] == other_hash
    )
    hashes = [service.send_transaction(withdrawals[0])["result"], other_hash]
    service.assert_paid_once(withdrawals, hashes)


def test_payment_is_not_sent_unless_the_history_has_it(service):
    service.withdraw_with_retries(service.build_withdrawal())
    path = service.history_directory / "gateway-history.sqlite"
    withdrawal = service.build_withdrawal()
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        data = service.expect_error(withdrawal, -32002, "unavailable")
    assert service.chain.eth.get_transaction_count(service.sender, "pending") == 1
    service.assert_paid_once([withdrawal], [service.withdraw_with_retries(data["transaction"])])


@pytest.mark.parametrize("service", [2], indirect=True)
def test_stalled_sync_fails_a_payment_within_the_timeout(service):
    service.gateway.environment |= install_sync_hook(service.history_directory)
    service.restart_gateway()
    set_sync_delay(service.history_directory, 3600)
    withdrawal = service.build_withdrawal(nonce=0)
    answer = service.send_transaction(withdrawal)
    set_sync_delay(service.history_directory, 0)
    assert answer["error"]["data"]["code"] == "unavailable"
    assert service.chain.eth.get_transaction_count(service.sender, "pending") == 0
    service.assert_paid_once([withdrawal], [service.withdraw_with_retries(withdrawal)])


@pytest.mark.parametrize("service", [2], indirect=True)
def test_timed_out_write_contests_no_nonce(service):
    """Another call reads the row between the commits of its insertion and its deletion."""
    service.gateway.environment |= install_sync_hook(service.history_directory)
    service.restart_gateway()
    service.stop_mining()
    service.withdraw_with_retries(service.build_withdrawal())
    service.wait_for_reports()
    set_sync_delay(service.history_directory, 3)
    service.expect_error(service.build_withdrawal(), -32002, "unavailable")
    wait_until(lambda: count_unreported_rows(service))
    service.gateway.call_method("eth_signTransaction", service.build_withdrawal())
    set_sync_delay(service.history_directory, 0)
    wait_until(lambda: not count_unreported_rows(service))
    withdrawal = service.build_withdrawal()
    service.assert_paid_once([withdrawal], [service.send_transaction(withdrawal)["result"]])


def test_regular_stop_stores_the_report_of_its_last_response(service):
    service.node.handlers[SEND] = lambda _, forward_call: (
        service.gateway.process.terminate() or forward_call()
    )
    # The report's write races with the exit.
    for nonce in range(30):
        assert "result" in service.send_transaction(service.build_withdrawal(nonce=nonce))
        assert service.gateway.process.wait() == 0
        assert count_unreported_rows(service) == 0
        service.gateway.start_process()


def test_regular_stop_answers_a_refusal_while_the_history_is_locked(service):
    with service.open_history() as connection:

        def lock_and_stop(forward_call):
            connection.execute("BEGIN IMMEDIATE")
            service.gateway.process.terminate()
            return forward_call()

        service.node.faults[SEND] = lock_and_stop
        service.expect_error(build_unfunded_withdrawal(service), -32000, "node_refused")


def test_lost_report_lets_no_contender_replace_a_pending_payment(service):
    service.stop_mining()
    withdrawal = service.build_withdrawal()
    transaction_hash = service.send_transaction(withdrawal)["result"]
    signed = service.chain.eth.get_raw_transaction(transaction_hash)
    lose_reports(service)
    service.chain.provider.make_request("anvil_dropAllTransactions", [])
    service.node.faults[SEND] = lose_request
    data = service.expect_error(service.build_withdrawal(**HIGH_FEES), -32002, "outcome_unknown")
    service.chain.eth.send_raw_transaction(signed)
    service.expect_error(data["transaction"], -32000, "nonce_taken")
    service.assert_paid_once([withdrawal], [transaction_hash])


def test_gateway_that_shares_the_file_sees_a_late_report(service):
    """The first gateway can write its report only after the other has read the row."""
    gateway, withdrawal = service.gateway, service.build_withdrawal()
    other = RestartableGateway(gateway.options, gateway.environment, gateway.stack)
    other.start_process()
    assert "result" in other.call_method("eth_sendTransaction", service.build_withdrawal())
    service.wait_for_reports()
    with service.open_history() as connection:

        def lock_history(forward_call):
            connection.execute("BEGIN IMMEDIATE")
            return forward_call()

        def unlock_history(_call, forward_call):
            connection.rollback()
            service.wait_for_reports()
            return forward_call()

        service.node.faults[SEND] = lock_history
        assert "result" in service.send_transaction(withdrawal)
        service.node.handlers[LOOKUP] = unlock_history
        assert "result" in other.call_method("eth_sendTransaction", withdrawal)
    service.chain.provider.make_request("evm_mine", [])
    assert service.chain.eth.get_balance(withdrawal["to"]) == 2 * ETHER


def test_start_waits_for_a_locked_default_history(service):
    withdrawal = service.build_withdrawal()
    service.chain.eth.send_raw_transaction(service.kill_during_send(withdrawal))
    with service.open_history() as connection:
        connection.execute("BEGIN IMMEDIATE")
        # One attempt waits about 5 s for the lock.
        timer = threading.Timer(9, connection.rollback)
        timer.start()
        service.restart_gateway(keeps_history=True)
        timer.join()
    data = service.expect_error(withdrawal, -32000, "nonce_used")
    service.assert_paid_once([withdrawal], [data["equal_transaction_id"]])


def test_start_waits_for_a_locked_empty_history(service):
    """Another gateway's first start holds this lock."""
    service.gateway.process.kill()
    service.gateway.process.wait()
    for path in service.history_directory.glob("gateway-history.*"):
        path.unlink()
    with service.open_history() as connection:
        connection.execute("BEGIN EXCLUSIVE")
        timer = threading.Timer(3, connection.rollback)
        timer.start()
        service.gateway.start_process()
        timer.join()
    assert_next_payment_is_alone(service)
    with service.open_history() as connection:
        assert connection.execute("SELECT count(*) FROM transactions").fetchone() == (1,)


def test_busy_writer_of_the_history_fails_no_payment(service):
    is_finished, generator = threading.Event(), random.Random(1)

    def lock_repeatedly():
        with service.open_history() as connection:
            while not is_finished.wait(0.002):
                connection.execute("BEGIN IMMEDIATE")
                time.sleep(generator.uniform(0.1, 0.3))
                connection.rollback()

    with ThreadPoolExecutor(1) as executor:
        locking = executor.submit(lock_repeatedly)
        try:
            for _ in range(20):
                answer = service.send_transaction(service.build_withdrawal())
                assert "result" in answer, answer
        finally:
            is_finished.set()
        locking.result()


def test_gateway_waits_for_a_missing_report(service):
    withdrawal = service.build_withdrawal()
    transaction_hash = service.send_transaction(withdrawal)["result"]
    lose_reports(service)
    # This call takes the start delay.
    assert "result" in service.send_transaction(service.build_withdrawal())
    start = time.monotonic()
    data = service.expect_error(withdrawal, -32000, "nonce_used")
    assert time.monotonic() - start >= REPORT_TIMEOUT_S
    assert data["equal_transaction_id"] == transaction_hash


def test_repeated_batch_waits_once_for_its_missing_reports(service):
    withdrawal, call_count = service.build_withdrawal(), 30
    hashes = {answer["result"] for answer in service.send_batch([withdrawal] * call_count)}
    lose_reports(service)
    start = time.monotonic()
    answers = service.send_batch([withdrawal] * call_count)
    assert time.monotonic() - start < call_count * REPORT_TIMEOUT_S
    assert {answer["error"]["data"]["equal_transaction_id"] for answer in answers} == hashes
    service.chain.provider.make_request("evm_mine", [])
    assert service.chain.eth.get_balance(withdrawal["to"]) == call_count * ETHER


def test_slow_genesis_block_stops_no_payment(service):
    is_finished = threading.Event()

    def delay_genesis_block(call, forward_call):
        if call["params"][0] == "0x0":
            is_finished.wait(60)
        return forward_call()

    service.node.handlers["eth_getBlockByNumber"] = delay_genesis_block
    withdrawal, url = service.build_withdrawal(), f"{service.gateway.url}/ethereum"
    call = {"id": 1, "method": "eth_sendTransaction", "params": [withdrawal]}
    try:
        # The timeout of other requests to the node is 30 s.
        answer = requests.post(url, json=call, auth=("", TOKEN), timeout=20).json()
    finally:
        is_finished.set()
    service.assert_paid_once([withdrawal], [answer["result"]])


def test_concurrent_payments_share_their_syncs(service):
    """With one sync for each payment, the sends would be `delay_s` apart."""
    service.gateway.environment |= install_sync_hook(service.history_directory)
    service.restart_gateway()
    service.stop_mining()
    delay_s, withdrawals = 1, [service.build_withdrawal(nonce=nonce) for nonce in range(12)]
    set_sync_delay(service.history_directory, delay_s)
    with ThreadPoolExecutor(len(withdrawals)) as executor:
        hashes = [a["result"] for a in executor.map(service.send_transaction, withdrawals)]
    set_sync_delay(service.history_directory, 0)
    times = service.node.acceptance_times
    assert times[-1] - times[0] < (len(withdrawals) - 1) * delay_s
    service.assert_paid_once(withdrawals, hashes)


def test_unsent_response_reports_no_equal_transaction(service):
    """A batch with the one `nonce_used` of an unanswered payment disconnects."""
    service.stop_mining()
    withdrawal, other = service.build_withdrawal(), service.build_withdrawal()
    service.chain.eth.send_raw_transaction(service.kill_during_send(withdrawal))
    is_looked_up, is_sent, is_disconnected = (threading.Event() for _ in range(3))

    def delay_estimate(call, forward_call):
        if call["params"][0]["to"].lower() == other["to"].lower():
            is_looked_up.wait(10)
        return forward_call()

    service.node.handlers = {
        LOOKUP: lambda _, forward_call: is_looked_up.set() or forward_call(),
        "eth_estimateGas": delay_estimate,
        SEND: lambda _, forward_call: (is_sent.set(), is_disconnected.wait(10), forward_call())[2],
    }
    calls = [{"id": 1, "method": "eth_sendTransaction", "params": [w]} for w in (withdrawal, other)]
    connection = http.client.HTTPConnection(service.gateway.url.removeprefix("http://"), timeout=10)
    with contextlib.closing(connection):
        connection.request(
            "POST", "/ethereum", json.dumps(calls), {"Authorization": f"Bearer {TOKEN}"}
        )
        assert is_sent.wait(30)
        connection.sock.shutdown(socket.SHUT_WR)
        assert connection.sock.recv(1) == b""
    is_disconnected.set()
    data = service.expect_error(withdrawal, -32000, "nonce_used")
    service.assert_paid_once([withdrawal], [data["equal_transaction_id"]])


def test_history_of_another_genesis_block_contests_no_nonce(service):
    service.withdraw_with_retries(service.build_withdrawal())
    with start_anvil() as service.chain:
        service.node.chain_url = service.chain.provider.endpoint_uri
        service.restart_gateway(keeps_history=True)
        service.stop_mining()
        assert_next_payment_is_alone(service)


def test_unreadable_genesis_block_keeps_the_rows_of_another_chain_apart(service):
    service.withdraw_with_retries(service.build_withdrawal())
    with start_anvil() as service.chain:
        service.node.chain_url = service.chain.provider.endpoint_uri
        service.node.handlers["eth_getBlockByNumber"] = lambda call, forward_call: (
            429 if call["params"][0] == "0x0" else forward_call()
        )
        service.restart_gateway(keeps_history=True)
        # The refusal leaves no row of its own.
        service.expect_error(build_unfunded_withdrawal(service), -32000, "node_refused")
        service.node.handlers.clear()
        service.restart_gateway(keeps_history=True)
        service.stop_mining()
        assert_next_payment_is_alone(service)


@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="docs/known-issues.md")
@pytest.mark.parametrize("service", [5], indirect=True)
def test_payment_after_a_reset_with_one_genesis_block_needs_no_block(service):
    snapshot_id = service.chain.provider.make_request("evm_snapshot", [])["result"]
    transaction_hash = service.withdraw_with_retries(service.build_withdrawal())
    service.chain.eth.wait_for_transaction_receipt(transaction_hash)
    assert service.chain.provider.make_request("evm_revert", [snapshot_id])["result"]
    service.stop_mining()
    service.restart_gateway(keeps_history=True)
    answer = service.send_transaction(service.build_withdrawal())
    if "result" not in answer:
        assert answer["error"]["data"]["code"] == "outcome_unknown"
        assert service.chain.eth.get_transaction_count(service.sender, "pending") == 1
        raise KnownIssueError("the payment from before the reset contests nonce 0")


def test_resets_with_one_genesis_block_do_not_block_the_account(service):
    for nonce in [0] * 33 + [None]:
        snapshot_id = service.chain.provider.make_request("evm_snapshot", [])["result"]
        # A call with a nonce need not wait for the start delay.
        transaction_hash = service.withdraw_with_retries(service.build_withdrawal(nonce=nonce))
        service.chain.eth.wait_for_transaction_receipt(transaction_hash)
        service.chain.provider.make_request("evm_revert", [snapshot_id])
        service.gateway.process.terminate()
        service.gateway.process.wait()
        service.gateway.start_process()


def test_history_of_format_2_keeps_its_nonces(service):
    service.stop_mining()
    service.node.lag_s = 3600
    withdrawals = [service.build_withdrawal() for _ in range(2)]
    first_hash = service.send_transaction(withdrawals[0])["result"]
    service.node.faults[SEND] = lose_request
    data = service.expect_error(withdrawals[1], -32002, "outcome_unknown")
    service.gateway.process.kill()
    service.gateway.process.wait()
    for path in service.history_directory.glob("gateway-history.*"):
        path.unlink()
    account = service.chain.eth.chain_id.to_bytes(32) + bytes.fromhex(service.sender[2:])
    rows = [
        (account, nonce.to_bytes(8), bytes.fromhex(transaction_hash[2:]), nonce == 0)
        for nonce, transaction_hash in enumerate([first_hash, data["transaction_id"]])
    ]
    path = service.history_directory / "gateway-history.sqlite"
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript(FORMAT_2_SCHEMA)
        connection.executemany("INSERT INTO nonces VALUES (?, ?, ?, ?)", rows)
    service.gateway.start_process()
    service.expect_error(service.build_withdrawal(nonce=0, **HIGH_FEES), -32000, "nonce_taken")
    increase = withdrawals[0] | HIGH_FEES | {"nonce": 0}
    service.assert_paid_once(withdrawals[:1], [service.send_transaction(increase)["result"]])
    service.assert_late_send_replaces_no_payment(withdrawals[1], data["signed"])


def test_payment_on_a_fork_is_not_sent_to_the_real_chain(service):
    snapshot_id = service.chain.provider.make_request("evm_snapshot", [])["result"]
    transaction_hash = service.withdraw_with_retries(service.build_withdrawal())
    service.chain.eth.wait_for_transaction_receipt(transaction_hash)
    service.chain.provider.make_request("evm_revert", [snapshot_id])
    service.restart_gateway(keeps_history=True)
    assert_next_payment_is_alone(service)


def test_payment_is_not_sent_to_another_chain_with_an_unreadable_genesis_block(service):
    service.withdraw_with_retries(service.build_withdrawal())
    with start_anvil() as service.chain:
        service.node.chain_url = service.chain.provider.endpoint_uri
        service.node.handlers["eth_getBlockByNumber"] = lambda call, forward_call: (
            429 if call["params"][0] == "0x0" else forward_call()
        )
        service.restart_gateway(keeps_history=True)
        assert_next_payment_is_alone(service)


def test_refused_payment_is_not_sent_after_a_failed_write(service, monkeypatch):
    # The gateway inherits that SIGXFSZ is ignored, so its writes fail with EFBIG.
    start_process = functools.partial(subprocess.Popen, restore_signals=False)
    monkeypatch.setattr(subprocess, "Popen", start_process)
    service.restart_gateway(keeps_history=True)

    def fill_volume(forward_call):
        resource.prlimit(service.gateway.process.pid, resource.RLIMIT_FSIZE, (0, -1))
        return forward_call()

    service.node.faults[SEND] = fill_volume
    service.expect_error(build_unfunded_withdrawal(service), -32000, "node_refused")
    service.restart_gateway(keeps_history=True)
    assert_next_payment_is_alone(service)


def test_gateway_that_shares_the_file_sends_no_refused_payment(service):
    gateway = service.gateway
    other = RestartableGateway(gateway.options, gateway.environment, gateway.stack)
    other.start_process()

    def sign_on_other_gateway():
        other.call_method("eth_signTransaction", service.build_withdrawal(1))

    service.node.faults[SEND] = lambda forward_call: sign_on_other_gateway() or forward_call()
    service.expect_error(build_unfunded_withdrawal(service), -32000, "node_refused")
    service.chain.provider.make_request("anvil_setBalance", [service.sender, hex(100 * ETHER)])
    sign_on_other_gateway()
    assert_next_payment_is_alone(service)


def test_changed_repetition_after_a_restart_replaces_a_refused_payment(service):
    data = service.expect_error(build_unfunded_withdrawal(service), -32000, "node_refused")
    service.restart_gateway()
    withdrawal = data["transaction"] | {"value": hex(1)}
    service.chain.eth.wait_for_transaction_receipt(service.send_transaction(withdrawal)["result"])
    assert service.chain.eth.get_balance(service.chain.to_checksum_address(withdrawal["to"])) == 1


@pytest.mark.parametrize("fault", ["no_directory", "no_access", "no_locks", "full_volume"])
def test_gateway_pays_without_the_default_history_file(service, monkeypatch, fault):
    for path in service.history_directory.glob("gateway-history.*"):
        path.unlink()
    path = service.history_directory / "gateway-history.sqlite"
    # Permissions would not stop root.
    if fault == "no_directory":
        path.symlink_to("absent/file")
    elif fault == "no_access":
        path.mkdir()
    elif fault == "no_locks":
        start_process = functools.partial(subprocess.Popen, preexec_fn=disable_record_locks)
        monkeypatch.setattr(subprocess, "Popen", start_process)
    else:
        set_limit = functools.partial(resource.setrlimit, resource.RLIMIT_FSIZE, (0, -1))
        options = {"restore_signals": False, "preexec_fn": set_limit}
        monkeypatch.setattr(subprocess, "Popen", functools.partial(subprocess.Popen, **options))
    service.restart_gateway(keeps_history=True)
    assert_next_payment_is_alone(service)


@pytest.mark.parametrize(("row_count", "nonce"), [(3, 10_001), (3, 15_000), (10_005, 10_005)])
def test_only_later_rows_displace_a_row_of_the_history(service, row_count, nonce):
    """A nonce that is too high deletes nothing, and the next nonce keeps 10,000 rows below it."""
    service.send_transaction(service.build_withdrawal())
    service.wait_for_reports()
    with service.open_history() as connection:
        connection.execute("BEGIN")
        connection.executemany(
            "INSERT INTO transactions SELECT account, ?, hash, is_reported, effect_hash, payment,"
            " genesis_hash FROM transactions WHERE rowid = 1",
            [(index.to_bytes(8, "big"),) for index in range(1, row_count)],
        )
        connection.execute("COMMIT")
        withdrawal = service.build_withdrawal(nonce=hex(nonce), gas=hex(21_000))
        assert "result" in service.send_transaction(withdrawal)
        stored_count = connection.execute("SELECT count(*) FROM transactions").fetchone()[0]
    assert stored_count == min(row_count, 10_000) + 1


@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="docs/known-issues.md")
def test_many_high_nonces_delete_no_live_row(service):
    service.withdraw_with_retries(service.build_withdrawal())
    service.wait_for_reports()
    with service.open_history() as connection:
        connection.execute("BEGIN")
        connection.executemany(
            "INSERT INTO transactions SELECT account, ?, hash, is_reported, effect_hash, payment,"
            " genesis_hash FROM transactions WHERE rowid = 1",
            [(nonce.to_bytes(8, "big"),) for nonce in range(11_000, 11_600)],
        )
        connection.execute("COMMIT")
        withdrawal = service.build_withdrawal(nonce=hex(11_600), gas=hex(21_000))
        assert "result" in service.send_transaction(withdrawal)
        rows = connection.execute("SELECT hash FROM transactions WHERE nonce = ?", [bytes(8)])
        if not rows.fetchall():
            raise KnownIssueError("the row of nonce 0 is deleted")
