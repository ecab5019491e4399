"""Random orders of payments, fee increases, cancellations, refusals, late sends and power losses.

The model sees what the Ethereum node sees, and its callers follow the reference:

- A payment is acknowledged only if it is mined, or the node has refused every transmission with its
  nonce to another recipient. After that, the nonce goes to no other recipient.
- A process sends only the transactions that a call to it has requested.
- A caller without an answer repeats a call that has a nonce. Otherwise it looks for its payment,
  and makes a new call some steps later. So does a caller whose nonce another payment has mined.
  After a kill, it looks only in the blocks.
- In the end, no withdrawal is paid twice, each acknowledged one is paid, and a new payment needs no
  cancellation.
"""

import random
import threading
from collections import Counter
from dataclasses import dataclass, field

import pytest
import requests
import rlp
from faulty_node import INTERNAL_ERROR
from gateway_service import LOOKUP, SEND, Service
from power_loss import drop_unsynced_writes, install_sync_hook, set_sync_delay

STEP_COUNT = 200
MAX_RESTART_COUNT = 6
MAX_NESTING_DEPTH = 2
OTHER_METHODS = ["eth_chainId", "eth_getTransactionCount"]


@dataclass(eq=False)
class Withdrawal:
    fields: dict
    # `data.transaction` of the last error.
    repetition: dict | None = None
    nonce: int | None = None
    is_acknowledged: bool = False
    is_cancelled: bool = False
    # Whether its next call is a new one, and the transaction that must be mined before that.
    needs_new_call: bool = False
    taken_by: str | None = None
    hashes: set[str] = field(default_factory=set)


@dataclass
class Model:
    service: Service
    generator: random.Random
    withdrawals: list[Withdrawal] = field(default_factory=list)
    # By nonce and recipient, the transmissions that the node has not refused.
    transmission_counts: Counter = field(default_factory=Counter)
    # By hash, the nonce and the recipient.
    transactions: dict[str, tuple[int, str]] = field(default_factory=dict)
    acknowledged_recipients: dict[int, str] = field(default_factory=dict)
    delayed_sends: list = field(default_factory=list)
    # The transactions whose every send has an unknown outcome, and which the node never gets.
    failing_hashes: set[str] = field(default_factory=set)
    # The `to` of each open call, and the transactions that such calls to this process have sent.
    open_recipients: list[str] = field(default_factory=list)
    requested_hashes: set[str] = field(default_factory=set)
    # By hash, the lookups since the last call has begun.
    lookup_counts: Counter = field(default_factory=Counter)
    violations: list[str] = field(default_factory=list)
    fee: int = 10**10
    restart_count: int = 0
    nesting_depth: int = 0
    # The withdrawal of the open call, if that call has a nonce. Other calls can run beside it.
    open_withdrawal: Withdrawal | None = None
    has_faults: bool = True
    # Kills the gateway if a stalled sync delays the response to an accepted send.
    kill_timer: threading.Timer | None = None
    has_timer_fired: bool = False
    timer_kill_count: int = 0

    def raise_fees(self):
        """Return fees with which a transaction replaces every earlier one."""
        self.fee = self.fee * 9 // 8
        return {"maxFeePerGas": hex(self.fee), "maxPriorityFeePerGas": hex(self.fee)}

    def fetch_transaction(self, transaction_hash):
        return self.service.chain.provider.make_request(LOOKUP, [transaction_hash])["result"]

    def is_mined(self, transaction_hash):
        return bool((self.fetch_transaction(transaction_hash) or {}).get("blockNumber"))

    def mine_block(self):
        self.service.chain.provider.make_request("evm_mine", [])

    def deliver_delayed_send(self):
        if self.delayed_sends:
            self.delayed_sends.pop(self.generator.randrange(len(self.delayed_sends)))()

    def draw_kill(self, probability):
        """Kill the gateway with `probability`, unless several calls are open."""
        is_drawn = self.generator.random() < probability and not self.nesting_depth
        if is_drawn and self.has_faults and self.restart_count < MAX_RESTART_COUNT:
            self.restart_count += 1
            self.service.gateway.process.kill()
            return True
        return False

    def stall_syncs(self):
        def kill_gateway():
            self.has_timer_fired = True
            self.timer_kill_count += 1
            self.service.gateway.process.kill()

        set_sync_delay(self.service.history_directory, 3600)
        self.has_timer_fired = False
        self.kill_timer = threading.Timer(2, kill_gateway)
        self.kill_timer.start()

    def resume_syncs(self):
        """Return whether the timer has killed the gateway."""
        timer, self.kill_timer = self.kill_timer, None
        if timer:
            timer.cancel()
            timer.join()
            set_sync_delay(self.service.history_directory, 0)
        return bool(timer) and self.has_timer_fired

    def handle_send(self, call, forward_call):
        signed = bytes.fromhex(call["params"][0][2:])
        fields, transaction_hash = rlp.decode(signed[1:]), self.service.chain.keccak(signed)
        nonce, recipient = key = int.from_bytes(fields[1], "big"), "0x" + fields[5].hex()
        transaction_hash = transaction_hash.to_0x_hex()
        is_new = transaction_hash not in self.transactions
        self.transactions[transaction_hash] = key
        if recipient in self.open_recipients:
            self.requested_hashes.add(transaction_hash)
        elif transaction_hash not in self.requested_hashes:
            self.violations.append(f"no call has requested nonce {nonce} to {recipient}")
        owner = self.acknowledged_recipients.get(nonce, recipient)
        if recipient not in (owner, self.service.sender.lower()):
            self.violations.append(f"the acknowledged nonce {nonce} of {owner} went to {recipient}")
        self.transmission_counts[key] += 1
        for withdrawal in self.withdrawals:
            if withdrawal.fields["to"].lower() == recipient and is_new:
                withdrawal.nonce = nonce
                withdrawal.hashes.add(transaction_hash)
        outcomes = ["accept"] * 5 + ["refuse"] * 2 + ["limit"] * 2 + ["delay"] * 3 + ["fail"]
        outcome = self.generator.choice(outcomes) if self.has_faults else "accept"
        withdrawal = self.open_withdrawal
        if withdrawal and self.nesting_depth < MAX_NESTING_DEPTH and self.has_faults:
            self.nesting_depth += 1
            for _ in range(self.generator.choice([0, 0, 2])):
                self.send_again(withdrawal)
            self.nesting_depth -= 1
        self.draw_kill(0.08 if outcome == "delay" else 0.01)
        if transaction_hash in self.failing_hashes or (outcome == "fail" and is_new):
            self.failing_hashes.add(transaction_hash)
            return INTERNAL_ERROR
        if outcome in ("delay", "fail"):
            self.delayed_sends.append(forward_call)
            return INTERNAL_ERROR
        refusals = {"limit": 429, "refuse": {"error": {"code": -32000, "message": "no funds"}}}
        answer = refusals.get(outcome) or forward_call()
        self.transmission_counts[key] -= answer == 429 or "error" in answer
        may_kill = self.has_faults and self.timer_kill_count < MAX_RESTART_COUNT
        is_accepted = is_new and outcome == "accept" and "result" in answer
        if may_kill and is_accepted and not (withdrawal or self.kill_timer):
            self.stall_syncs()
        return answer

    def handle_lookup(self, call, forward_call):
        """End a wait for a contested nonce with a block or a failure."""
        self.lookup_counts[call["params"][0]] += 1
        if self.lookup_counts[call["params"][0]] > 2:
            if self.has_faults and self.generator.random() < 0.6:
                return 429
            self.deliver_delayed_send()
            self.mine_block()
        return self.handle_other_call(call, forward_call)

    def handle_other_call(self, _call, forward_call):
        self.draw_kill(0.002)
        return forward_call()

    def restart_gateway(self, has_lost_power=True):
        self.service.gateway.process.wait()
        if has_lost_power:
            drop_unsynced_writes(self.service.history_directory, "gateway-history.*")
        self.service.gateway.start_process()
        self.requested_hashes.clear()

    def send_call(self, withdrawal, fields):
        self.open_withdrawal = withdrawal if "nonce" in fields else None
        self.open_recipients.append(fields["to"].lower())
        self.lookup_counts.clear()
        try:
            answer = self.service.send_transaction(fields)
        except requests.ConnectionError:
            answer = None
        if self.resume_syncs():
            # Without a power loss, the write of the stalled sync takes effect.
            self.restart_gateway(has_lost_power=False)
        elif answer is None:
            self.restart_gateway()
        self.open_recipients.pop()
        if fields["to"] != withdrawal.fields["to"]:
            return
        if answer and "result" in answer:
            self.check_acknowledgement(answer["result"], fields["to"].lower())
        if answer is None or (self.has_faults and self.generator.random() < 0.1):
            if "nonce" not in fields:
                # The gateway cannot detect the loss of a response that it has sent.
                find_payment = self.fetch_transaction if answer else self.is_mined
                withdrawal.needs_new_call = not any(map(find_payment, withdrawal.hashes))
            return
        assert answer.get("error", {}).get("code") in (None, -32000, -32002), answer
        withdrawal.is_acknowledged |= "result" in answer
        data = answer.get("error", {}).get("data", {})
        withdrawal.repetition = data.get("transaction", withdrawal.repetition)
        if data.get("code") == "nonce_taken":
            withdrawal.needs_new_call, withdrawal.taken_by = True, data["taken_by"]
        elif data and "nonce" not in data["transaction"]:
            withdrawal.needs_new_call = data["code"] != "nonce_used"

    def check_acknowledgement(self, transaction_hash, recipient):
        nonce, paid_recipient = self.transactions[transaction_hash]
        recipients = {other for (n, other) in +self.transmission_counts if n == nonce}
        others = recipients - {recipient, self.service.sender.lower()}
        if paid_recipient != recipient or (others and not self.is_mined(transaction_hash)):
            self.violations.append(f"{recipient} got nonce {nonce} of {recipients}")
        self.acknowledged_recipients[nonce] = recipient

    def send_again(self, withdrawal):
        """Repeat `withdrawal`, raise its fee or cancel it."""
        kind = self.generator.choice(["repeat", "change"] * 3 + ["increase"] * 3 + ["cancel"])
        repetition, nonce = withdrawal.repetition, {"nonce": withdrawal.nonce}
        if kind in ("repeat", "change") and repetition and "nonce" in repetition:
            self.send_call(withdrawal, repetition | (self.raise_fees() if kind == "change" else {}))
        elif kind == "cancel":
            for other in self.withdrawals:
                other.is_cancelled |= other.nonce == withdrawal.nonce
            cancellation = self.service.build_withdrawal(0, to=self.service.sender, gas=21_000)
            self.send_call(withdrawal, cancellation | nonce | self.raise_fees())
        else:
            self.send_call(withdrawal, withdrawal.fields | nonce | self.raise_fees())

    def send_new_call(self, withdrawal):
        """Start `withdrawal` again, if the reference allows that."""
        if withdrawal.taken_by is None or self.is_mined(withdrawal.taken_by):
            withdrawal.repetition = withdrawal.nonce = withdrawal.taken_by = None
            withdrawal.needs_new_call = withdrawal.is_acknowledged = withdrawal.is_cancelled = False
            self.send_call(withdrawal, withdrawal.fields | self.raise_fees())

    def send_new_withdrawal(self, has_own_nonce=False):
        withdrawal = Withdrawal(self.service.build_withdrawal(1000, gas=21_000))
        self.withdrawals.append(withdrawal)
        fields = withdrawal.fields | self.raise_fees()
        if has_own_nonce:
            count = self.service.chain.eth.get_transaction_count(self.service.sender, "pending")
            fields["nonce"] = withdrawal.nonce = max(0, count - self.generator.randrange(2))
        self.send_call(withdrawal, fields)
        return withdrawal

    def run_step(self):
        value = self.generator.random()
        waiting = [other for other in self.withdrawals if other.needs_new_call][-3:]
        recent = [
            other
            for other in self.withdrawals
            if other.nonce is not None and (other.taken_by or not other.needs_new_call)
        ][-3:]
        if value < 0.3 or not recent:
            self.send_new_withdrawal(has_own_nonce=value < 0.05)
        elif value < 0.45 and waiting:
            self.send_new_call(self.generator.choice(waiting))
        elif value < 0.82:
            self.send_again(self.generator.choice(recent))
        elif value < 0.92:
            self.deliver_delayed_send()
        elif value < 0.99:
            self.mine_block()
        elif self.draw_kill(1):
            self.restart_gateway()


@pytest.mark.parametrize(("seed", "lag_s"), [(1, 0), (2, 0), (3, 0), (4, 3600)])
def test_no_order_pays_twice_or_replaces_an_acknowledged_payment(service, seed, lag_s):
    service.stop_mining()
    service.chain.provider.make_request("anvil_setBalance", [service.sender, hex(2**200)])
    service.gateway.environment |= install_sync_hook(service.history_directory)
    service.restart_gateway()
    model = Model(service, random.Random(seed))
    service.node.lag_s = lag_s
    service.node.handlers = dict.fromkeys(OTHER_METHODS, model.handle_other_call)
    service.node.handlers |= {SEND: model.handle_send, LOOKUP: model.handle_lookup}
    for _ in range(STEP_COUNT):
        model.run_step()
        assert not model.violations
    model.has_faults = False
    # A late send can win the nonce of the first ones.
    assert any(model.send_new_withdrawal().is_acknowledged for _ in range(3))
    for forward_call in model.delayed_sends:
        forward_call()
    service.chain.provider.make_request("anvil_mine", ["0x3"])
    assert not model.violations
    for withdrawal in model.withdrawals:
        is_due = withdrawal.is_acknowledged and not withdrawal.is_cancelled
        balance = service.chain.eth.get_balance(withdrawal.fields["to"])
        assert balance in ([1000] if is_due else [0, 1000]), withdrawal
