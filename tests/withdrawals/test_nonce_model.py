"""Random orders of payments, fee increases, cancellations, refusals, late deliveries and kills.

The model sees what the Ethereum node sees: a nonce belongs to one recipient for as long as any of
its transmissions is neither refused nor lost in a kill. A process sends only the transactions that
a call to it has requested. The caller of a killed call looks for its payment, and makes a new call.
"""

import random
from collections import Counter
from dataclasses import dataclass, field

import pytest
import requests
import rlp
from faulty_node import INTERNAL_ERROR
from gateway_service import SEND, Service

STEP_COUNT = 150
MAX_RESTART_COUNT = 4
MAX_NESTING_DEPTH = 2


@dataclass
class Withdrawal:
    fields: dict
    # `data.transaction` of the last error.
    repetition: dict | None = None
    nonce: int | None = None
    is_acknowledged: bool = False
    is_cancelled: bool = False


@dataclass
class Model:
    service: Service
    generator: random.Random
    withdrawals: list[Withdrawal] = field(default_factory=list)
    # By nonce and recipient, the transmissions that the node has not refused.
    transmission_counts: Counter = field(default_factory=Counter)
    delayed_sends: list = field(default_factory=list)
    # The `to` of each open call, and the transactions that such calls to this process have sent.
    open_recipients: list[str] = field(default_factory=list)
    requested_transactions: set[str] = field(default_factory=set)
    violations: list[str] = field(default_factory=list)
    fee: int = 10**10
    restart_count: int = 0
    nesting_depth: int = 0
    # The withdrawal of the open call, if that call has a nonce. Other calls can run beside it.
    open_withdrawal: Withdrawal | None = None
    blocking_nonce: int | None = None
    has_faults: bool = True

    def raise_fees(self):
        """Return fees with which a transaction replaces every earlier one."""
        self.fee = self.fee * 9 // 8
        return {"maxFeePerGas": hex(self.fee), "maxPriorityFeePerGas": hex(self.fee)}

    def handle_send(self, call, forward_call):
        fields = rlp.decode(bytes.fromhex(call["params"][0][4:]))
        nonce, recipient = key = int.from_bytes(fields[1], "big"), "0x" + fields[5].hex()
        if recipient in self.open_recipients:
            self.requested_transactions.add(call["params"][0])
        elif call["params"][0] not in self.requested_transactions:
            self.violations.append(f"no call has requested nonce {nonce} to {recipient}")
        recipients = {other for (n, other) in +self.transmission_counts if n == nonce}
        if len((recipients | {recipient}) - {self.service.sender.lower()}) > 1:
            self.violations.append(f"nonce {nonce} of {recipients} went to {recipient}")
        self.transmission_counts[key] += 1
        for withdrawal in self.withdrawals:
            if withdrawal.fields["to"].lower() == recipient:
                withdrawal.nonce = nonce
        outcomes = ["accept"] * 3 + ["refuse"] * 4 + ["delay"] * 2 + ["kill"]
        outcome = self.generator.choice(outcomes) if self.has_faults else "accept"
        withdrawal = self.open_withdrawal
        if withdrawal and self.nesting_depth < MAX_NESTING_DEPTH:
            self.nesting_depth += 1
            for _ in range(self.generator.choice([0, 0, 2])):
                self.send_again(withdrawal)
            self.nesting_depth -= 1
        if outcome == "accept":
            answer = forward_call()
            self.transmission_counts[key] -= "error" in answer
            return answer
        if outcome == "refuse":
            self.transmission_counts[key] -= 1
            return 429
        if outcome == "kill" and not self.nesting_depth and self.draw_restart(0.25):
            self.service.gateway.process.kill()
            self.transmission_counts[key] -= 1
        else:
            self.delayed_sends.append(forward_call)
        return INTERNAL_ERROR

    def draw_restart(self, probability):
        is_drawn = self.restart_count < MAX_RESTART_COUNT and self.generator.random() < probability
        self.restart_count += is_drawn
        return is_drawn

    def restart_gateway(self):
        self.service.restart_gateway(keeps_history=True)
        self.requested_transactions.clear()

    def send_call(self, withdrawal, fields):
        self.open_withdrawal = withdrawal if "nonce" in fields else None
        self.open_recipients.append(fields["to"].lower())
        try:
            answer = self.service.send_transaction(fields)
        except requests.ConnectionError:
            answer = None
        self.open_recipients.pop()
        if answer is None:
            self.restart_gateway()
            # No send of a new call has reached the node, so the caller's lookup finds nothing.
            if "nonce" not in fields:
                withdrawal.nonce = None
                self.send_call(withdrawal, fields)
            return
        self.blocking_nonce = answer.get("error", {}).get("data", {}).get("blocking_nonce")
        if fields["to"] == withdrawal.fields["to"]:
            assert answer.get("error", {}).get("code") in (None, -32000, -32002), answer
            withdrawal.is_acknowledged |= "result" in answer
            data = answer.get("error", {}).get("data", {})
            withdrawal.repetition = data.get("transaction", withdrawal.repetition)

    def send_again(self, withdrawal):
        """Repeat `withdrawal`, raise its fee or cancel it."""
        kind = self.generator.choice(["repeat", "change"] * 3 + ["increase"] * 3 + ["cancel"])
        repetition, nonce = withdrawal.repetition, {"nonce": withdrawal.nonce}
        if kind in ("repeat", "change") and repetition and "nonce" in repetition:
            self.send_call(withdrawal, repetition | (self.raise_fees() if kind == "change" else {}))
        elif kind == "cancel":
            self.cancel_nonce(withdrawal, withdrawal.nonce)
        else:
            self.send_call(withdrawal, withdrawal.fields | nonce | self.raise_fees())

    def cancel_nonce(self, withdrawal, nonce):
        for other in self.withdrawals:
            other.is_cancelled |= other.nonce == nonce
        cancellation = self.service.build_withdrawal(0, to=self.service.sender, gas=21_000)
        self.send_call(withdrawal, cancellation | {"nonce": nonce} | self.raise_fees())

    def send_new_withdrawal(self):
        withdrawal = Withdrawal(self.service.build_withdrawal(1000, gas=21_000))
        self.withdrawals.append(withdrawal)
        self.send_call(withdrawal, withdrawal.fields | self.raise_fees())

    def run_step(self):
        value = self.generator.random()
        recent = [other for other in self.withdrawals if other.nonce is not None][-2:]
        if value < 0.45 or not recent:
            self.send_new_withdrawal()
        elif value < 0.85:
            self.send_again(self.generator.choice(recent))
        elif value < 0.92 and self.delayed_sends:
            self.delayed_sends.pop(self.generator.randrange(len(self.delayed_sends)))()
        elif value < 0.98:
            self.service.chain.provider.make_request("evm_mine", [])
        elif self.draw_restart(1):
            self.restart_gateway()


@pytest.mark.parametrize(("seed", "lag_s"), [(1, 0), (2, 0), (3, 0), (4, 3600)])
def test_no_order_gives_a_nonce_to_two_payments(service, seed, lag_s):
    service.stop_mining()
    service.chain.provider.make_request("anvil_setBalance", [service.sender, hex(2**200)])
    model = Model(service, random.Random(seed))
    service.node.lag_s, service.node.handlers[SEND] = lag_s, model.handle_send
    for _ in range(STEP_COUNT):
        model.run_step()
        assert not model.violations
    model.has_faults = False
    model.send_new_withdrawal()
    cancelled_nonces = set()
    while (nonce := model.blocking_nonce) is not None and nonce not in cancelled_nonces:
        cancelled_nonces.add(nonce)
        model.cancel_nonce(model.withdrawals[-1], nonce)
        model.send_new_withdrawal()
    assert model.withdrawals[-1].is_acknowledged
    for forward_call in model.delayed_sends:
        forward_call()
    service.chain.provider.make_request("anvil_mine", ["0x3"])
    assert not model.violations
    for withdrawal in model.withdrawals:
        is_due = withdrawal.is_acknowledged and not withdrawal.is_cancelled
        balance = service.chain.eth.get_balance(withdrawal.fields["to"])
        assert balance in ([1000] if is_due else [0, 1000]), withdrawal
