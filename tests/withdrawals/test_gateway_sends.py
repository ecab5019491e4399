"""A caller that follows the gateway's reference pays each withdrawal exactly once."""

import itertools
import random
import resource
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from chains import ETHER
from faulty_node import INTERNAL_ERROR, TOKEN, FaultyNode, lose_request, lose_response
from gateway_service import HIGH_FEES, LOOKUP, SEND, KnownIssueError
from local_cluster import BINARY, TIMEOUT_S
from processes import wait_until

STEPS = ["eth_chainId", "eth_estimateGas", "eth_getBlockByNumber", "eth_getTransactionCount", SEND]


@pytest.mark.parametrize("seed", [1, 2])
def test_faults_at_each_step_pay_each_withdrawal_once(service, seed):
    generator, has_failed = random.Random(seed), threading.Event()

    def stop_gateway(forward_call):
        answer = forward_call()
        service.gateway.process.terminate()
        time.sleep(0.3)
        return answer

    def cut_cosigner_power(forward_call):
        service.cosigner.cut_power()
        return forward_call()

    def lose_response_and_lookup(forward_call):
        service.node.faults[LOOKUP] = lose_request
        forward_call()

    faults = lose_request, lose_response, lose_response_and_lookup, stop_gateway, cut_cosigner_power
    cases = list(itertools.product(STEPS, faults))
    generator.shuffle(cases)
    withdrawals, hashes = [], []
    for step, fault in cases:

        def inject_fault(forward_call, fault=fault):
            answer = fault(forward_call)
            has_failed.set()
            return answer

        has_failed.clear()
        service.node.lag_s = generator.choice([0, 0.5])
        service.node.faults = {step: inject_fault}
        group = [service.build_withdrawal() for _ in range(generator.randint(1, 4))]
        with ThreadPoolExecutor(len(group)) as executor:
            results = executor.map(service.withdraw_with_retries, group)
            assert has_failed.wait(TIMEOUT_S)
            if fault is stop_gateway:
                assert service.gateway.process.wait(TIMEOUT_S) == 0
                service.gateway.start_process()
            elif fault is cut_cosigner_power:
                service.cosigner.start_process()
            hashes += results
        withdrawals += group
    service.assert_paid_once(withdrawals, hashes)
    assert service.chain.eth.get_transaction_count(service.sender) == len(withdrawals)


@pytest.mark.parametrize("name", ["gateway", "cosigner"])
def test_hangup_ends_no_service(service, name):
    process = getattr(service, name).process
    process.send_signal(signal.SIGHUP)
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(1)
    withdrawal = service.build_withdrawal()
    service.assert_paid_once([withdrawal], [service.send_transaction(withdrawal)["result"]])


@pytest.mark.parametrize("is_answered", [True, False])
def test_stop_signal_answers_a_signed_send(service, is_answered):
    def stop_gateway(forward_call):
        answer = forward_call()
        service.gateway.process.terminate()
        time.sleep(0.5) if is_answered else service.gateway.process.wait()
        return answer

    service.node.faults[SEND] = stop_gateway
    withdrawal = service.build_withdrawal()
    answer = service.send_transaction(withdrawal)
    assert service.gateway.process.wait(TIMEOUT_S) == 0
    transaction_hash = answer.get("result") or answer["error"]["data"]["transaction_id"]
    service.assert_paid_once([withdrawal], [transaction_hash])


@pytest.mark.parametrize("fault", [lose_request, lose_response])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_repetition_after_an_unknown_outcome_has_the_same_hash(service, fault, is_restarted):
    service.node.faults = {SEND: fault, LOOKUP: lose_request}
    withdrawals = [service.build_withdrawal() for _ in range(2)]
    data = service.expect_error(withdrawals[0], -32002, "outcome_unknown")
    if is_restarted:
        service.restart_gateway()
    else:
        # The unknown nonce neither goes to the next payment nor blocks it.
        service.assert_paid_once(withdrawals[1:], [service.withdraw_with_retries(withdrawals[1])])
    for _ in range(2):
        assert service.send_transaction(data["transaction"])["result"] == data["transaction_id"]
    service.assert_paid_once(withdrawals[:1], [data["transaction_id"]])


@pytest.mark.parametrize("service", [3], indirect=True)
def test_sends_during_an_outage_fail_together_and_replace_no_later_payment(service):
    service.stop_mining()
    service.cosigner.kill_process()
    withdrawals = [service.build_withdrawal() for _ in range(30)]
    start = time.monotonic()
    with ThreadPoolExecutor(len(withdrawals)) as executor:
        answers = list(executor.map(service.send_transaction, withdrawals))
    # In sequence, they would take 90 s.
    assert time.monotonic() - start < 45
    service.cosigner.start_process()
    service.chain.provider.make_request("anvil_mine", ["0x3"])
    repetitions = [service.build_withdrawal()]
    repetitions += [answer["error"]["data"]["transaction"] for answer in answers[:3]]
    hashes = [service.withdraw_with_retries(fields) for fields in repetitions]
    service.assert_paid_once([repetitions[0], *withdrawals[:3]], hashes)


def test_lagging_node_and_dropped_transaction_reuse_no_nonce(service):
    service.stop_mining()
    service.node.lag_s = 1
    withdrawals = [service.build_withdrawal() for _ in range(12)]
    with ThreadPoolExecutor(10) as executor:
        hashes = list(executor.map(service.withdraw_with_retries, withdrawals[:10]))
    service.chain.provider.make_request("anvil_dropAllTransactions", [])
    time.sleep(2.5)
    hashes.append(service.withdraw_with_retries(withdrawals[10]))
    service.restart_gateway()
    hashes.append(service.withdraw_with_retries(withdrawals[11]))
    service.assert_paid_once(withdrawals, hashes)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_approved_transaction_replaces_no_other_payment(service, is_restarted):
    service.stop_mining()
    large = service.build_withdrawal(9 * ETHER, maxPriorityFeePerGas=hex(10**10))
    data = service.expect_error(large, -32002, "approval_pending")
    withdrawal = service.build_withdrawal()
    transaction_hash = service.withdraw_with_retries(withdrawal)
    service.cosigner.run_approver("alice", "approve", data["approval_id"], "--yes")
    if is_restarted:
        service.restart_gateway()
        service.expect_error(data["transaction"], -32000, "nonce_used")
    else:
        # A library can remove the fields that it does not know.
        standard_fields = {k: v for k, v in data["transaction"].items() if k != "repetition"}
        for fields in data["transaction"], standard_fields:
            error = service.expect_error(fields, -32000, "nonce_taken")
            assert error["taken_by"] == transaction_hash
    service.assert_paid_once([withdrawal], [transaction_hash])


def test_call_with_its_own_nonce_can_be_repeated_after_a_kill(service):
    withdrawal = service.build_withdrawal(nonce=0)
    transaction_hash = service.withdraw_with_retries(withdrawal)
    service.restart_gateway()
    service.expect_error(withdrawal, -32000, "nonce_used")
    service.assert_paid_once([withdrawal], [transaction_hash])


def test_equal_withdrawals_are_not_merged(service):
    withdrawal = service.build_withdrawal(9 * ETHER)
    first, second = (service.expect_error(withdrawal, -32002, "approval_pending") for _ in "ab")
    service.cosigner.run_approver("alice", "approve", first["approval_id"], "--yes")
    transaction_hash = service.withdraw_with_retries(first["transaction"])
    service.expect_error(second["transaction"], -32000, "nonce_taken")
    service.assert_paid_once([withdrawal], [transaction_hash])


def test_caller_can_raise_the_fee_and_cancel(service):
    service.stop_mining()
    withdrawal = service.build_withdrawal()
    service.withdraw_with_retries(withdrawal)
    service.withdraw_with_retries(service.build_withdrawal())
    cancellation = service.build_withdrawal(0, to=service.sender, nonce=1, **HIGH_FEES)
    hashes = [
        service.withdraw_with_retries(fields)
        for fields in (withdrawal | HIGH_FEES | {"nonce": 0}, cancellation)
    ]
    service.assert_paid_once([withdrawal], hashes[:1])
    assert service.chain.eth.get_transaction_receipt(hashes[1])["status"] == 1


def test_refusal_of_the_node_is_no_denial_and_frees_the_nonce(service):
    service.chain.provider.make_request("anvil_setBalance", [service.sender, hex(2 * ETHER)])
    refused = service.build_withdrawal(3 * ETHER, gas=hex(21_000))
    service.expect_error(refused, -32000, "node_refused")
    withdrawal = service.build_withdrawal()
    service.assert_paid_once([withdrawal], [service.withdraw_with_retries(withdrawal)])


def test_disconnected_caller_leaves_its_nonce_taken(service):
    has_disconnected = threading.Event()

    def delay_request(forward_call):
        has_disconnected.wait(TIMEOUT_S)
        time.sleep(0.5)
        return forward_call()

    service.stop_mining()
    service.node.faults[SEND] = delay_request
    withdrawals = [service.build_withdrawal() for _ in range(2)]
    with service.gateway.open_call("eth_sendTransaction", withdrawals[0]):
        wait_until(lambda: not service.node.faults)
    has_disconnected.set()
    transaction_hash = service.withdraw_with_retries(withdrawals[1])
    service.assert_paid_once(withdrawals[1:], [transaction_hash])
    assert service.chain.eth.get_balance(withdrawals[0]["to"]) == ETHER


def test_node_completes_no_transaction_of_another_chain(service):
    fields = service.build_withdrawal(chainId=1, gas=21_000)
    for method in "eth_signTransaction", "eth_sendTransaction":
        error = service.gateway.call_method(method, fields)["error"]
        assert error["code"] == -32602
        assert "chainId is 1, but that of --ethereum-rpc is 31337" in error["message"]


def test_chain_without_a_base_fee_gets_a_gas_price(service):
    service.node.faults["eth_getBlockByNumber"] = lambda _: {"result": {"number": "0x1"}}
    answer = service.send_transaction(service.build_withdrawal())
    assert service.chain.eth.get_transaction(answer["result"])["type"] == 0


@pytest.mark.parametrize("data", [None, "text"])
def test_timeout_of_a_provider_returns_the_transaction(service, data):
    error = {"code": -32002, "message": "request timed out", "data": data}
    service.node.faults = {
        SEND: lambda forward_call: forward_call() and {"error": error},
        LOOKUP: lambda _: {"result": None},
    }
    withdrawal = service.build_withdrawal()
    service.assert_paid_once([withdrawal], [service.withdraw_with_retries(withdrawal)])


@pytest.mark.parametrize("is_increase_repeated", [False, True])
def test_fee_increase_after_a_restart_is_no_other_payment(service, is_increase_repeated):
    service.stop_mining()
    withdrawal = service.build_withdrawal()
    data = service.send_with_unknown_outcome(withdrawal)
    service.restart_gateway()
    increase = withdrawal | HIGH_FEES | {"nonce": 0}
    if is_increase_repeated:
        service.node.faults = {SEND: lose_request}
        increase = service.expect_error(increase, -32002, "outcome_unknown")["transaction"]
    transaction_hash = service.withdraw_with_retries(increase)
    service.expect_error(data["transaction"], -32000, "nonce_used")
    service.assert_paid_once([withdrawal], [transaction_hash])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_changed_repetition_replaces_only_its_own_transaction(service, is_restarted):
    service.stop_mining()
    withdrawals = [service.build_withdrawal(gas=hex(21_000)) for _ in range(2)]
    refused = service.expect_error(withdrawals[0] | {"maxFeePerGas": "0x1"}, -32000, "node_refused")
    hashes = [service.withdraw_with_retries(withdrawals[0])]
    unknown = service.send_with_unknown_outcome(withdrawals[1])
    if is_restarted:
        service.restart_gateway()
    # An error before the signature keeps the call's ID.
    service.node.faults = {"eth_chainId": lose_request}
    data = service.expect_error(refused["transaction"] | HIGH_FEES, -32002, "unavailable")
    code = "nonce_used" if is_restarted else "nonce_taken"
    service.expect_error(data["transaction"], -32000, code)
    hashes.append(service.withdraw_with_retries(unknown["transaction"] | HIGH_FEES))
    assert hashes[1] != unknown["transaction_id"]
    service.assert_paid_once(withdrawals, hashes)


def test_repetition_returns_the_original_that_was_mined_despite_a_fee_increase(service):
    service.stop_mining()
    withdrawal = service.build_withdrawal()
    data = service.send_with_unknown_outcome(withdrawal)
    service.node.faults = {SEND: lambda _: {"result": "0x"}}
    service.withdraw_with_retries(withdrawal | HIGH_FEES | {"nonce": 0})
    service.chain.provider.make_request("evm_mine", [])
    assert service.withdraw_with_retries(data["transaction"]) == data["transaction_id"]


def test_dropped_payment_that_the_node_refuses_fails_later_ones_until_it_is_cancelled(service):
    service.stop_mining()
    dropped, withdrawal = (service.build_withdrawal(n * ETHER, gas=hex(21_000)) for n in (3, 1))
    dropped_hash = service.withdraw_with_retries(dropped)
    service.chain.provider.make_request("anvil_dropAllTransactions", [])
    service.chain.provider.make_request("anvil_setBalance", [service.sender, hex(2 * ETHER)])
    time.sleep(2.5)
    for _ in range(2):
        data = service.expect_error(withdrawal, -32002, "nonce_blocked")
        assert (data["blocking_nonce"], data["blocked_by"]) == (0, dropped_hash)
    service.withdraw_with_retries(service.build_withdrawal(0, to=service.sender, nonce=0))
    service.assert_paid_once([withdrawal], [service.withdraw_with_retries(data["transaction"])])
    assert service.chain.eth.get_balance(dropped["to"]) == 0


def test_refusal_is_not_acknowledged_and_blocks_no_payment(service):
    service.stop_mining()
    for code, message, expected in [
        (-32000, "unknown transaction type", (-32000, "node_refused")),
        (-32005, "Transaction gas limit exceeds block gas limit", (-32000, "node_refused")),
        (-32005, "rate limit exceeded", (-32002, "unavailable")),
        (413, None, (-32000, "node_refused")),
        (429, None, (-32002, "unavailable")),
    ]:
        answer = {"error": {"code": code, "message": message}} if message else code
        service.node.faults[SEND] = lambda _, answer=answer: answer
        refused, withdrawal = service.build_withdrawal(), service.build_withdrawal()
        service.expect_error(refused, *expected)
        service.assert_paid_once([withdrawal], [service.send_transaction(withdrawal)["result"]])
        assert service.chain.eth.get_balance(refused["to"]) == 0


def test_rate_limit_does_not_free_the_nonce_of_an_unknown_outcome(service):
    service.node.faults[SEND] = lose_request
    data = service.expect_error(service.build_withdrawal(), -32002, "outcome_unknown")
    service.node.faults[SEND] = lambda _: 429
    error_data = service.expect_error(service.build_withdrawal(), -32002, "nonce_blocked")
    assert error_data["blocked_by"] == data["transaction_id"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_no_refusal_frees_the_nonce_of_an_unknown_outcome(service, is_restarted):
    service.node.faults[SEND] = lose_request
    withdrawal = service.build_withdrawal()
    data = service.expect_error(withdrawal, -32002, "outcome_unknown")
    if is_restarted:
        service.restart_gateway()
    for code, message in (-32005, "project ID request rate exceeded"), (-32000, "no funds"):
        answer = {"error": {"code": code, "message": message}}
        service.node.faults[SEND] = lambda _, answer=answer: answer
        service.expect_error(data["transaction"], -32002, "outcome_unknown")
    service.node.faults[SEND] = lambda _: answer
    service.assert_late_send_replaces_no_payment(withdrawal, data["signed"])


def assert_nonce_is_reserved(service, withdrawal, transaction_hash):
    other = service.build_withdrawal()
    hashes = [transaction_hash, service.withdraw_with_retries(other)]
    service.assert_paid_once([withdrawal, other], hashes)


@pytest.mark.parametrize("status", [408, 503])
def test_http_failure_with_a_json_error_is_an_unknown_outcome(service, status):
    service.node.faults[SEND] = lambda _: (status, {"error": {"code": -32000, "message": "failed"}})
    withdrawal = service.build_withdrawal()
    data = service.expect_error(withdrawal, -32002, "outcome_unknown")
    assert_nonce_is_reserved(service, withdrawal, data["transaction_id"])


def test_refusal_after_a_concurrent_transmission_frees_no_nonce(service):
    service.node.faults[SEND] = lambda _: 429
    withdrawal = service.build_withdrawal()
    data = service.expect_error(withdrawal, -32002, "unavailable")

    def refuse_after_repetition(_forward_call):
        service.node.faults[SEND] = lose_request
        service.expect_error(data["transaction"], -32002, "outcome_unknown")
        return 429

    service.node.faults[SEND] = refuse_after_repetition
    service.expect_error(data["transaction"], -32002, "outcome_unknown")
    assert_nonce_is_reserved(service, withdrawal, data["transaction_id"])


def test_refusal_of_a_repetition_after_a_restart_frees_no_nonce(service):
    service.node.faults[SEND] = lambda _: 429
    withdrawal = service.build_withdrawal()
    data = service.expect_error(withdrawal, -32002, "unavailable")
    service.restart_gateway()
    service.node.faults[SEND] = lambda _: 429
    service.expect_error(data["transaction"], -32002, "outcome_unknown")
    assert_nonce_is_reserved(service, withdrawal, data["transaction_id"])


def test_repeated_refusal_blocks_no_payment(service):
    fields = service.build_withdrawal(maxFeePerGas="0x1", gas=hex(21_000))
    for _ in range(3):
        fields = service.expect_error(fields, -32000, "node_refused")["transaction"]
    withdrawal = service.build_withdrawal()
    service.assert_paid_once([withdrawal], [service.send_transaction(withdrawal)["result"]])


@pytest.mark.parametrize("is_original_mined", [False, True])
def test_repetition_of_a_refused_fee_increase_is_sent(service, is_original_mined):
    service.stop_mining()
    withdrawal = service.build_withdrawal()
    original_hash = service.withdraw_with_retries(withdrawal)
    service.node.faults[SEND] = lambda _: 429
    data = service.expect_error(withdrawal | HIGH_FEES | {"nonce": 0}, -32002, "unavailable")
    if is_original_mined:
        service.chain.provider.make_request("evm_mine", [])
    expected_hash = original_hash if is_original_mined else data["transaction_id"]
    assert service.withdraw_with_retries(data["transaction"]) == expected_hash
    service.assert_paid_once([withdrawal], [expected_hash])


def test_claim_of_a_known_transaction_needs_a_lookup(service):
    service.node.faults[SEND] = lambda _: {"error": {"code": -32000, "message": "already known"}}
    service.expect_error(service.build_withdrawal(), -32002, "outcome_unknown")


def test_node_error_with_a_string_as_data_keeps_the_repetition(service):
    data = service.send_with_unknown_outcome(service.build_withdrawal())
    error = {"code": -32000, "message": "invalid key", "data": "text"}
    service.node.faults["eth_chainId"] = lambda _: {"error": error}
    error_data = service.expect_error(data["transaction"], -32000, None)
    assert error_data["transaction"] == data["transaction"]


def test_restart_with_a_lagging_count_reuses_no_nonce(service):
    service.stop_mining()
    service.node.lag_s = 3600
    withdrawals = [service.build_withdrawal(), service.build_withdrawal(**HIGH_FEES)]
    hashes = [service.withdraw_with_retries(withdrawals[0])]
    service.restart_gateway(keeps_history=True)
    hashes.append(service.withdraw_with_retries(withdrawals[1]))
    service.assert_paid_once(withdrawals, hashes)


@pytest.mark.parametrize("keeps_history", [False, True])
def test_refused_fee_increase_after_a_restart_frees_no_nonce(service, keeps_history):
    service.node.faults[SEND] = lose_request
    withdrawal = service.build_withdrawal()
    data = service.expect_error(withdrawal, -32002, "outcome_unknown")
    service.restart_gateway(keeps_history)
    service.node.faults[SEND] = lambda _: 429
    increase = withdrawal | {"nonce": 0} if keeps_history else data["transaction"]
    service.expect_error(increase | HIGH_FEES, -32002, "unavailable")
    service.assert_late_send_replaces_no_payment(withdrawal, data["signed"])


def test_refusals_before_and_after_an_unknown_fee_increase_free_no_nonce(service):
    withdrawal, hashes = service.build_withdrawal(nonce=0), []

    def refuse_after_increases(_forward_call):
        service.node.faults[SEND] = lose_request
        data = service.expect_error(withdrawal | HIGH_FEES, -32002, "outcome_unknown")
        hashes.append(data["transaction_id"])
        service.node.faults[SEND] = lambda _: 429
        fees = {name: hex(2 * int(fee, 16)) for name, fee in HIGH_FEES.items()}
        service.expect_error(withdrawal | fees, -32002, "unavailable")
        return 429

    service.node.faults[SEND] = refuse_after_increases
    service.expect_error(withdrawal, -32002, "unavailable")
    assert_nonce_is_reserved(service, withdrawal, hashes[0])


def test_repetition_of_a_refused_cancellation_is_sent(service):
    service.node.faults[SEND] = lose_request
    service.expect_error(service.build_withdrawal(), -32002, "outcome_unknown")
    service.node.faults[SEND] = lambda _: 429
    cancellation = service.build_withdrawal(0, to=service.sender, nonce=0, **HIGH_FEES)
    data = service.expect_error(cancellation, -32002, "unavailable")
    assert service.send_transaction(data["transaction"]).get("result") == data["transaction_id"]


def test_repetition_of_a_cancellation_cancels_no_later_payment(service):
    service.stop_mining()
    cancellation = service.build_withdrawal(0, to=service.sender, nonce=0, **HIGH_FEES)
    repetitions = []

    def refuse_after_cancellation(_forward_call):
        service.node.faults[SEND] = lambda _: 429
        repetitions.append(service.expect_error(cancellation, -32002, "unavailable")["transaction"])
        return 429

    service.node.faults[SEND] = refuse_after_cancellation
    service.expect_error(service.build_withdrawal(nonce=0), -32002, "unavailable")
    withdrawal = service.build_withdrawal()
    transaction_hash = service.withdraw_with_retries(withdrawal)
    service.expect_error(repetitions[0], -32000, "nonce_taken")
    service.assert_paid_once([withdrawal], [transaction_hash])


@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="docs/known-issues.md")
def test_restart_without_the_history_reuses_no_nonce(service):
    service.stop_mining()
    service.node.lag_s = 3600
    first_hash = service.withdraw_with_retries(service.build_withdrawal())
    service.restart_gateway()
    service.send_transaction(service.build_withdrawal(**HIGH_FEES))
    service.chain.provider.make_request("evm_mine", [])
    if not service.chain.provider.make_request(LOOKUP, [first_hash])["result"]:
        raise KnownIssueError("the second payment has replaced the acknowledged first one")


def test_gateway_does_not_start_without_its_earlier_payments(service):
    """A limit of 0 bytes on the size of files acts like a full volume."""
    service.withdraw_with_retries(service.build_withdrawal())
    service.gateway.process.terminate()
    service.gateway.process.wait(TIMEOUT_S)
    result = subprocess.run(
        [BINARY, "gateway", "--listen=127.0.0.1:0", *map(str, service.gateway.options)],
        env=service.gateway.environment,
        restore_signals=False,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, -1)),
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
        check=False,
    )
    assert (result.returncode, "gateway-history.sqlite" in result.stderr) == (2, True), result


def test_failed_write_of_a_report_refuses_no_equal_withdrawal(service):
    """A lock on the history file outlasts the gateway's wait of 5 s."""
    withdrawal = service.build_withdrawal()
    with service.open_history() as connection:
        service.node.faults[SEND] = lambda forward_call: (
            connection.execute("BEGIN IMMEDIATE") and forward_call()
        )
        first_hash = service.send_transaction(withdrawal)["result"]
        time.sleep(8)
    service.withdraw_with_retries(service.build_withdrawal())
    service.restart_regularly()
    assert service.send_transaction(withdrawal)["result"] != first_hash


def test_permanent_internal_error_blocks_no_other_payment(service):
    service.node.faults[SEND] = lambda _: INTERNAL_ERROR
    data = service.send_transaction(service.build_withdrawal())["error"]["data"]
    service.node.failing_transactions.add(data["signed"])
    withdrawal = service.build_withdrawal()
    service.assert_paid_once([withdrawal], [service.send_transaction(withdrawal)["result"]])
    service.expect_error(data["transaction"], -32000, "nonce_taken")


@pytest.mark.parametrize("fields", [{}, {"nonce": 0}])
def test_late_delivery_of_a_killed_call_replaces_no_payment(service, fields):
    withdrawal = service.build_withdrawal(**HIGH_FEES)
    signed = service.kill_during_send(withdrawal)
    service.assert_late_send_replaces_no_payment(withdrawal, signed, **fields)


@pytest.mark.parametrize("service", [8], indirect=True)
def test_contested_payment_has_an_unknown_outcome_until_it_is_mined(service):
    service.stop_mining()
    service.kill_during_send(service.build_withdrawal())
    withdrawals = [service.build_withdrawal() for _ in range(2)]
    data = service.expect_error(withdrawals[0], -32002, "outcome_unknown")
    later_hash = service.withdraw_with_retries(withdrawals[1])
    service.restart_gateway(keeps_history=True)
    service.expect_error(data["transaction"], -32002, "outcome_unknown")
    service.chain.provider.make_request("evm_mine", [])
    assert service.withdraw_with_retries(data["transaction"]) == data["transaction_id"]
    service.assert_paid_once(withdrawals, [data["transaction_id"], later_hash])


def test_new_call_after_a_lost_error_response_pays_once(service):
    service.node.faults[SEND] = lose_request
    withdrawal = service.build_withdrawal()
    # The caller never reads this response, and its lookup finds no payment.
    service.expect_error(withdrawal, -32002, "outcome_unknown")
    assert service.chain.eth.get_transaction_count(service.sender, "pending") == 0
    service.assert_paid_once([withdrawal], [service.send_transaction(withdrawal)["result"]])


@pytest.mark.parametrize("is_killed", [False, True])
def test_new_call_after_the_late_send_of_an_unanswered_one_pays_once(service, is_killed):
    withdrawal = service.build_withdrawal()
    if is_killed:
        signed = service.kill_during_send(withdrawal)
    else:
        service.node.faults[SEND] = lose_request
        signed = service.expect_error(withdrawal, -32002, "outcome_unknown")["signed"]
    transaction_hash = service.chain.eth.send_raw_transaction(signed).to_0x_hex()
    data = service.expect_error(withdrawal, -32000, "nonce_used")
    assert data["equal_transaction_id"] == transaction_hash
    service.assert_paid_once([withdrawal], [transaction_hash])
    # A caller that knows this hash as another withdrawal's calls again.
    service.wait_for_reports()
    service.restart_gateway(keeps_history=True)
    assert service.send_transaction(withdrawal)["result"] != transaction_hash


def test_new_call_waits_while_its_unanswered_predecessor_can_be_mined(service):
    service.stop_mining()
    withdrawals = [service.build_withdrawal() for _ in range(2)]
    service.kill_during_send(withdrawals[0])

    def call_after_send(forward_call):
        service.node.faults[LOOKUP] = lambda _: 429
        return forward_call()

    service.node.faults[SEND] = call_after_send
    other = service.expect_error(withdrawals[1], -32002, "outcome_unknown")
    data = service.expect_error(withdrawals[0], -32002, "nonce_blocked")
    service.chain.provider.make_request("evm_mine", [])
    answers = [service.send_transaction(item["transaction"]) for item in (data, other)]
    service.assert_paid_once(withdrawals, [answer["result"] for answer in answers])


def test_equal_withdrawals_without_a_fault_are_all_paid(service):
    withdrawal = service.build_withdrawal()
    calls = [{"id": 1, "method": "eth_sendTransaction", "params": [withdrawal]}] * 20
    url = f"{service.gateway.url}/ethereum"
    for _ in range(2):
        answers = requests.post(url, json=calls, auth=("", TOKEN), timeout=2 * TIMEOUT_S).json()
        assert all("result" in answer for answer in answers), answers
        service.wait_for_reports()
        service.restart_gateway(keeps_history=True)
        url = f"{service.gateway.url}/ethereum"
    service.chain.provider.make_request("evm_mine", [])
    assert service.chain.eth.get_balance(withdrawal["to"]) == 40 * ETHER


def test_equal_withdrawal_beside_a_pending_one_is_a_new_payment(service):
    service.stop_mining()
    withdrawal = service.build_withdrawal()
    answers = [service.send_transaction(withdrawal) for _ in range(3)]
    assert all("result" in answer for answer in answers), answers
    service.chain.provider.make_request("evm_mine", [])
    assert service.chain.eth.get_balance(withdrawal["to"]) == 3 * ETHER


@pytest.mark.parametrize("is_killed", [False, True])
def test_regular_stop_directly_after_a_response_refuses_no_equal_withdrawal(service, is_killed):
    withdrawal = service.build_withdrawal()
    if is_killed:
        signed = service.kill_during_send(withdrawal)
    else:
        service.node.faults[SEND] = lose_request
        signed = service.expect_error(withdrawal, -32002, "outcome_unknown")["signed"]
    service.chain.eth.send_raw_transaction(signed)
    service.expect_error(withdrawal, -32000, "nonce_used")
    for _ in range(2):
        service.restart_regularly()
        answers = service.send_batch([withdrawal] * 20)
        assert all("result" in answer for answer in answers), answers
    service.chain.provider.make_request("evm_mine", [])
    assert service.chain.eth.get_balance(withdrawal["to"]) == 41 * ETHER


@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="docs/known-issues.md")
def test_kill_directly_after_a_response_refuses_no_equal_withdrawal(service):
    """A lock on the history file keeps the write of the report behind the kill."""
    withdrawal = service.build_withdrawal()
    with service.open_history() as connection:
        service.node.faults[SEND] = lambda forward_call: (
            connection.execute("BEGIN IMMEDIATE") and forward_call()
        )
        first_hash = service.send_transaction(withdrawal)["result"]
        service.gateway.process.kill()
        service.gateway.process.wait()
    service.gateway.start_process()
    answer = first_answer = service.send_transaction(withdrawal)
    if "error" in answer:
        assert answer["error"]["data"]["equal_transaction_id"] == first_hash
        answer = service.send_transaction(withdrawal)
    service.chain.eth.wait_for_transaction_receipt(answer["result"])
    assert service.chain.eth.get_balance(withdrawal["to"]) == 2 * ETHER
    if "error" in first_answer:
        raise KnownIssueError("the second withdrawal got nonce_used with the hash of the first")


@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="docs/known-issues.md")
def test_new_call_after_a_lost_response_with_a_hash_pays_once(service):
    service.stop_mining()
    withdrawal = service.build_withdrawal()
    url = service.gateway.url.replace("//", f"//wallet:{TOKEN}@") + "/ethereum"
    proxy = FaultyNode(url, faults={"eth_sendTransaction": lose_response})
    call = {"id": 1, "method": "eth_sendTransaction", "params": [withdrawal]}
    with proxy.serve_calls() as proxy_url, pytest.raises(requests.ConnectionError):
        requests.post(proxy_url, json=call, timeout=2 * TIMEOUT_S)
    assert service.chain.eth.get_transaction_count(service.sender, "pending") == 1
    assert service.chain.eth.get_balance(withdrawal["to"]) == 0
    service.send_transaction(withdrawal)
    service.chain.provider.make_request("evm_mine", [])
    balance = service.chain.eth.get_balance(withdrawal["to"])
    if balance == 2 * ETHER:
        raise KnownIssueError("the withdrawal is paid twice")
    assert balance == ETHER
