"""A gateway in front of a faulty Ethereum node, and the calls of a withdrawal service."""

import contextlib
import secrets
import sqlite3
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import pytest
import requests
from chains import ETHER
from custodian import Cosigner
from faulty_node import TOKEN, FaultyNode, RestartableGateway, lose_request, lose_response
from local_cluster import TIMEOUT_S
from processes import wait_until
from web3 import Web3

SEND, LOOKUP = "eth_sendRawTransaction", "eth_getTransactionByHash"
HIGH_FEES = {"maxFeePerGas": hex(10**11), "maxPriorityFeePerGas": hex(10**10)}


class KnownIssueError(Exception):
    """The failure of an expected-failure test, which no failure of its setup raises."""


@dataclass
class Service:
    chain: Web3
    node: FaultyNode
    cosigner: Cosigner
    gateway: RestartableGateway
    sender: str
    history_directory: Path

    def build_withdrawal(self, value=ETHER, **fields):
        recipient = Web3.to_checksum_address(secrets.token_bytes(20))
        return {"from": self.sender, "to": recipient, "value": hex(value)} | fields

    def send_transaction(self, fields):
        return self.gateway.call_method("eth_sendTransaction", fields)

    def send_batch(self, withdrawals):
        calls = [{"id": 1, "method": "eth_sendTransaction", "params": [w]} for w in withdrawals]
        url = f"{self.gateway.url}/ethereum"
        return requests.post(url, json=calls, auth=("", TOKEN), timeout=2 * TIMEOUT_S).json()

    def expect_error(self, fields, code, name):
        """Return the error's data."""
        answer = self.send_transaction(fields)
        assert "error" in answer
        assert (answer["error"]["code"], answer["error"]["data"].get("code")) == (code, name)
        return answer["error"]["data"]

    def withdraw_with_retries(self, fields):
        """Follow the reference, and return the hash. Only regular stops end the gateway."""
        request, deadline = fields, time.monotonic() + 2 * TIMEOUT_S
        while time.monotonic() < deadline:
            with contextlib.suppress(requests.ConnectionError):
                answer = self.send_transaction(request)
                if "result" in answer:
                    return answer["result"]
                data = answer["error"].get("data", {})
                if data.get("code") == "nonce_taken":
                    self.chain.eth.wait_for_transaction_receipt(data["taken_by"])
                    request = fields
                else:
                    assert answer["error"]["code"] == -32002, answer
                    request = data.get("transaction", request)
            time.sleep(0.1)
        pytest.fail(f"the withdrawal {fields} did not succeed")

    def send_with_unknown_outcome(self, fields):
        """Return the data of the error. The node has the transaction."""
        self.node.faults = {SEND: lose_response, LOOKUP: lose_request}
        return self.expect_error(fields, -32002, "outcome_unknown")

    def restart_gateway(self, keeps_history=False):
        """Kill the gateway. By default its successor has a new history, as on another host."""
        self.gateway.process.kill()
        self.gateway.process.wait()
        for path in [] if keeps_history else self.history_directory.glob("gateway-history.*"):
            path.unlink()
        self.gateway.start_process()

    def restart_regularly(self):
        self.gateway.process.terminate()
        assert self.gateway.process.wait(TIMEOUT_S) == 0
        self.gateway.start_process()

    def open_history(self):
        path = self.history_directory / "gateway-history.sqlite"
        connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        return contextlib.closing(connection)

    def wait_for_reports(self):
        """Wait until the history file marks each hash as reported, which follows the response."""
        query = "SELECT hash FROM transactions WHERE NOT is_reported"
        start = time.monotonic()
        with self.open_history() as connection:
            wait_until(lambda: not connection.execute(query).fetchall())
        assert time.monotonic() - start < 10, "a report took over 10 s"

    def kill_during_send(self, fields):
        """Restart the gateway with its history. Return the signed bytes, which the node lacks."""
        sends = []
        self.node.handlers[SEND] = lambda call, _: sends.append(call) or self.gateway.process.kill()
        with pytest.raises(requests.ConnectionError):
            self.send_transaction(fields)
        del self.node.handlers[SEND]
        self.restart_gateway(keeps_history=True)
        return sends[0]["params"][0]

    def send_with_contested_nonce(self, fields, late_transaction=None):
        """Return the answer to a call that must wait for a block with any `late_transaction`."""
        lookup_counts, blocks = Counter(), []

        def mine_at_third_lookup(call, forward_call):
            lookup_counts[call["params"][0]] += 1
            if lookup_counts[call["params"][0]] == 3 and not blocks:
                if late_transaction:
                    self.chain.provider.make_request("anvil_dropAllTransactions", [])
                    self.chain.eth.send_raw_transaction(late_transaction)
                blocks.append(self.chain.provider.make_request("evm_mine", []))
            return forward_call()

        self.stop_mining()
        self.node.handlers[LOOKUP] = mine_at_third_lookup
        answer = self.send_transaction(fields)
        del self.node.handlers[LOOKUP]
        assert blocks, f"the call did not wait for a block: {answer}"
        return answer

    def assert_late_send_replaces_no_payment(self, withdrawal, signed, **fields):
        """`signed`, which pays `withdrawal`, overtakes another payment, which is made again."""
        other, transaction_hash = self.build_withdrawal(), Web3.keccak(hexstr=signed).to_0x_hex()
        data = self.send_with_contested_nonce(other | fields, signed)["error"]["data"]
        assert (data["code"], data["taken_by"]) == ("nonce_taken", transaction_hash)
        hashes = [transaction_hash, self.send_transaction(other)["result"]]
        self.assert_paid_once([withdrawal, other], hashes)

    def stop_mining(self):
        self.chain.provider.make_request("evm_setAutomine", [False])

    def assert_paid_once(self, withdrawals, hashes):
        self.chain.provider.make_request("evm_mine", [])
        for fields, transaction_hash in zip(withdrawals, hashes, strict=True):
            assert self.chain.eth.get_balance(fields["to"]) == int(fields["value"], 16)
            assert self.chain.eth.get_transaction_receipt(transaction_hash)["to"] == fields["to"]
