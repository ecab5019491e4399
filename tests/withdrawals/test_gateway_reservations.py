"""A nonce stays with its payment across disconnects and restarts, and blocks no call needlessly."""

import contextlib
import socket
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from chains import ETHER
from gateway_service import HIGH_FEES, LOOKUP, SEND
from local_cluster import TIMEOUT_S


def send_and_disconnect(service, fields, fault):
    """Close the connection while the node holds the send, which then has `fault`."""
    has_started, is_disconnected = threading.Event(), threading.Event()

    def delay_send(forward_call):
        has_started.set()
        is_disconnected.wait(10)
        return fault(forward_call)

    service.node.faults[SEND] = delay_send
    with service.gateway.open_call("eth_sendTransaction", fields):
        assert has_started.wait(30)
    time.sleep(1)
    is_disconnected.set()


def send_with_rate_limit(service, fields):
    """Return the object that repeats the call."""
    service.node.faults[SEND] = lambda _: 429
    return service.expect_error(fields, -32002, "unavailable")["transaction"]


def build_cancellation(service):
    return service.build_withdrawal(0, to=service.sender, nonce=0, **HIGH_FEES)


def test_no_payment_is_acknowledged_behind_a_dropped_unanswered_one(service):
    service.stop_mining()
    unanswered, *withdrawals = [service.build_withdrawal() for _ in range(3)]
    service.node.faults[LOOKUP] = lambda _: 502
    send_and_disconnect(service, unanswered, lambda forward_call: forward_call() and 502)
    hashes = [service.send_transaction(withdrawals[0])["result"]]
    service.chain.provider.make_request("anvil_dropAllTransactions", [])
    time.sleep(2.5)
    hashes.append(service.send_with_contested_nonce(withdrawals[1])["result"])
    service.assert_paid_once(withdrawals, hashes)
    assert service.chain.eth.get_balance(unanswered["to"]) == 0


@pytest.mark.parametrize("replacement", ["none", "fee_increase", "cancellation"])
def test_own_nonce_replaces_no_other_payment_after_a_restart(service, replacement):
    service.stop_mining()
    withdrawal, other = (service.build_withdrawal(nonce=0, **fees) for fees in ({}, HIGH_FEES))
    transaction_hash = service.send_transaction(withdrawal)["result"]
    service.restart_gateway(keeps_history=True)
    assert service.expect_error(other, -32000, "nonce_taken")["taken_by"] == transaction_hash
    if replacement != "none":
        is_cancellation = replacement == "cancellation"
        withdrawal = build_cancellation(service) if is_cancellation else withdrawal | HIGH_FEES
        transaction_hash = service.send_transaction(withdrawal)["result"]
    service.chain.provider.make_request("evm_mine", [])
    assert service.chain.eth.get_transaction_receipt(transaction_hash)["to"] == withdrawal["to"]


def test_lagging_lookup_after_a_restart_frees_no_counted_nonce(service):
    service.stop_mining()
    repetition = send_with_rate_limit(service, service.build_withdrawal(**HIGH_FEES))
    withdrawal = service.build_withdrawal()
    transaction_hash = service.send_transaction(withdrawal)["result"]
    service.restart_gateway(keeps_history=True)
    service.node.handlers[LOOKUP] = lambda _call, _forward_call: {"result": None}
    service.expect_error(repetition, -32000, "nonce_used")
    service.assert_paid_once([withdrawal], [transaction_hash])


def test_repetition_takes_no_reserved_nonce_after_a_restart(service):
    withdrawals = [service.build_withdrawal() for _ in range(2)]
    repetition = send_with_rate_limit(service, withdrawals[1])
    service.node.faults[SEND] = lambda _: 504
    data = service.expect_error(withdrawals[0], -32002, "outcome_unknown")
    service.restart_gateway(keeps_history=True)
    error = service.send_with_contested_nonce(repetition, data["signed"])["error"]["data"]
    assert (error["code"], error["taken_by"]) == ("nonce_taken", data["transaction_id"])
    hashes = [service.send_transaction(w)["result"] for w in (data["transaction"], withdrawals[1])]
    service.assert_paid_once(withdrawals, hashes)


def test_two_refused_calls_do_not_wait_for_each_other_after_a_restart(service):
    withdrawals, answers = [service.build_withdrawal() for _ in range(2)], []
    first = send_with_rate_limit(service, withdrawals[1])
    service.restart_gateway(keeps_history=True)
    second = send_with_rate_limit(service, withdrawals[0])
    service.node.faults[SEND] = lambda _: answers.append(service.send_transaction(first)) or 429
    second = service.expect_error(second, -32002, "unavailable")["transaction"]
    assert answers[0]["error"]["data"]["code"] == "nonce_taken"
    answers = [service.send_transaction(fields) for fields in (second, withdrawals[1])]
    assert all("result" in answer for answer in answers), answers
    service.assert_paid_once(withdrawals, [answer["result"] for answer in answers])


def test_regular_stop_answers_a_payment_while_the_history_is_locked(service):
    service.withdraw_with_retries(service.build_withdrawal())
    path, withdrawal = (
        service.history_directory / "gateway-history.sqlite",
        service.build_withdrawal(),
    )
    connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
    with contextlib.closing(connection):

        def lock_and_stop(forward_call):
            connection.execute("BEGIN IMMEDIATE")
            service.gateway.process.terminate()
            return forward_call()

        service.node.faults[SEND] = lock_and_stop
        transaction_hash = service.send_transaction(withdrawal)["result"]
        service.assert_paid_once([withdrawal], [transaction_hash])
        assert service.gateway.process.wait(TIMEOUT_S) == 0
    # The file lacks the report, so the successor must not pay an equal call.
    service.gateway.start_process()
    data = service.expect_error(withdrawal, -32000, "nonce_used")
    assert data["equal_transaction_id"] == transaction_hash


def test_refused_repetition_after_a_restart_blocks_no_payment(service):
    service.chain.provider.make_request("anvil_setBalance", [service.sender, hex(2 * ETHER)])
    withdrawal = service.build_withdrawal(4 * ETHER, gas=hex(21_000))
    data = service.expect_error(withdrawal, -32000, "node_refused")
    service.restart_gateway(keeps_history=True)
    service.expect_error(data["transaction"], -32000, "node_refused")
    service.restart_gateway(keeps_history=True)
    # The nonce is not even contested.
    service.stop_mining()
    expect_unblocked_account(service)


def test_disconnect_during_an_unknown_outcome_blocks_no_payment(service):
    send_and_disconnect(service, service.build_withdrawal(), lambda _: 502)
    expect_unblocked_account(service)


def test_new_call_after_a_disconnect_during_a_slow_send_pays_once(service):
    withdrawal = service.build_withdrawal()
    send_and_disconnect(service, withdrawal, lambda forward_call: forward_call())
    data = service.expect_error(withdrawal, -32000, "nonce_used")
    service.assert_paid_once([withdrawal], [data["equal_transaction_id"]])


def test_own_nonce_takes_no_reserved_nonce_after_a_restart(service):
    withdrawal = service.build_withdrawal(**HIGH_FEES)
    service.node.faults[SEND] = lambda _: 504
    data = service.expect_error(withdrawal, -32002, "outcome_unknown")
    service.restart_gateway(keeps_history=True)
    service.assert_late_send_replaces_no_payment(withdrawal, data["signed"], nonce=0)


def test_first_attempt_does_not_block_its_fee_increase_after_a_restart(service):
    service.stop_mining()
    withdrawal = service.build_withdrawal()
    service.node.faults[SEND] = lambda _: 504
    first = service.expect_error(withdrawal, -32002, "outcome_unknown")
    service.node.faults[SEND] = lambda _: 429
    increase = service.send_transaction(first["transaction"] | HIGH_FEES)["error"]["data"]
    service.restart_gateway(keeps_history=True)
    answer = service.send_transaction(increase["transaction"])
    service.assert_paid_once([withdrawal], [answer["result"]])


def expect_unblocked_account(service):
    withdrawal = service.build_withdrawal(1)
    service.assert_paid_once([withdrawal], [service.send_transaction(withdrawal)["result"]])


@pytest.mark.parametrize("service", [5], indirect=True)
def test_pending_approvals_do_not_prolong_the_queue_of_a_cosigner_outage(service):
    """Otherwise each call waits for the whole timeout of every earlier one."""
    withdrawals = [service.build_withdrawal(6 * ETHER) for _ in range(8)]
    # A socket that does not listen refuses connections.
    with socket.socket() as stopped, ThreadPoolExecutor(len(withdrawals)) as executor:
        stopped.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{stopped.getsockname()[1]}"
        service.gateway.options += ["--cosigner-url", url]
        service.restart_gateway()
        errors = [answer["error"] for answer in executor.map(service.send_transaction, withdrawals)]
    assert {error["data"]["code"] for error in errors} <= {"approval_pending", "unavailable"}
    assert any("the earlier transactions" in error["message"] for error in errors)
