"""S5 and S6: the hints, the number and the log lines of signing attempts."""

import asyncio
import time
from urllib.parse import parse_qsl

import pytest

from keymend import Signature, SignRequest
from keymend._transport import Transport

OVERLOADED = {"error": {"code": "overloaded", "retryable": True, "message": "scripted"}}


def intercept_attempts(monkeypatch, is_refused):
    """Return a list that receives the node, the hint and the item count of each attempt."""
    attempts, send_request = [], Transport.send_request

    async def intercept(transport, node_id, method, path, **options):
        if path == "/v1/sign":
            hint = dict(parse_qsl(options["headers"].get("Keymend-Hint", "")))
            item_count = len(options["json"]["items"])
            attempts.append((node_id, hint, item_count))
            if await is_refused(len(attempts)):
                return {"results": item_count * [OVERLOADED]}
        return await send_request(transport, node_id, method, path, **options)

    monkeypatch.setattr(Transport, "send_request", intercept)
    return attempts


@pytest.fixture
def key_id(client):
    return client.create_key("wallets", "ed25519").key_id


def sign_items(client, key_id, item_count):
    results = client.sign_batch(item_count * [SignRequest(key_id, message=b"")])
    assert [type(result) for result in results] == item_count * [Signature]


def test_hedge_names_the_silent_node_and_the_age(client, key_id, monkeypatch):
    async def stall_first(attempt_number):
        await asyncio.sleep(3600 if attempt_number == 1 else 0)

    attempts = intercept_attempts(monkeypatch, stall_first)
    client.sign(key_id, message=b"")
    (silent_node_id, first, _), (_, second, _) = attempts[:2]
    assert "failed_node" not in first
    assert second["failed_node"] == str(silent_node_id)
    assert int(second["age_ms"]) > int(first["age_ms"])
    assert int(second["remaining_ms"]) < int(first["remaining_ms"])


def test_batch_is_not_repeated_while_slow_nodes_answer_probes(client, key_id, monkeypatch):
    async def answer_probe(transport, node_id):
        transport.health[node_id].answered_at = time.monotonic()

    monkeypatch.setattr(Transport, "_run_probe", answer_probe)
    attempts = intercept_attempts(monkeypatch, lambda _: asyncio.sleep(2))
    sign_items(client, key_id, 512)
    assert sum(count for _, hint, count in attempts if "speculative" not in hint) == 512


def test_batch_outlasts_an_overload(client, key_id, monkeypatch):
    async def refuse_first(attempt_number):
        return attempt_number <= 100

    intercept_attempts(monkeypatch, refuse_first)
    sign_items(client, key_id, 1000)


def test_refused_request_waits_until_it_is_late_and_is_logged(client, key_id, monkeypatch, caplog):
    async def refuse_first(attempt_number):
        return attempt_number <= 3

    attempts = intercept_attempts(monkeypatch, refuse_first)
    client.sign(key_id, message=b"")
    assert int(attempts[3][1]["age_ms"]) >= 300
    [message] = caplog.messages
    assert "request_id=" in message
    assert "overloaded: scripted" in message
