"""Creation avoids nodes that cannot deal (D3, L2). Their statuses and refusals are scripted."""

import pytest

from keymend._transport import Transport

UNAVAILABLE = {"error": {"code": "unavailable", "retryable": True, "message": "scripted"}}


def script_nodes(monkeypatch, edit_status, is_refused):
    """Apply `edit_status(node_id, status)`, and refuse each new key for which `is_refused(key)`."""
    send_request = Transport.send_request

    async def intercept(transport, node_id, method, path, **options):
        body = await send_request(transport, node_id, method, path, **options)
        if path == "/v1/status":
            edit_status(node_id, body)
        for index, outcome in enumerate(body.get("results", [])):
            if "result" in outcome and is_refused(outcome["result"]):
                body["results"][index] = UNAVAILABLE
        return body

    monkeypatch.setattr(Transport, "send_request", intercept)


def report_silent_peers(status, peer_ids):
    for peer in status["peers"]:
        peer["is_responsive"] &= peer["node_id"] not in peer_ids


def report_full_disk(node_id, status):
    if node_id == 1:
        status["faults"] = ["store_failing"]


def report_cut_link(node_id, status):
    if node_id in {1, 2}:
        report_silent_peers(status, {1, 2})


@pytest.mark.parametrize(
    ("edit_status", "node_ids"), [(report_full_disk, {1}), (report_cut_link, {1, 2})]
)
def test_avoids_holders_that_report_a_fault(client, monkeypatch, edit_status, node_ids):
    script_nodes(monkeypatch, edit_status, lambda _: False)
    keys = client.create_keys("wallets", "ed25519", 60)
    assert not any(node_ids <= set(key.holders) for key in keys)


def test_avoids_no_holder_on_the_word_of_another_node(client, monkeypatch):
    def accuse_peers(node_id, status):
        report_silent_peers(status, range(9) if node_id == 1 else ())

    script_nodes(monkeypatch, accuse_peers, lambda _: False)
    keys = client.create_keys("wallets", "ed25519", 60)
    assert any({1, 2} <= set(key.holders) for key in keys)


@pytest.mark.parametrize("reports_fault", [False, True])
def test_abandons_a_request_id_whose_holders_fail(client, monkeypatch, reports_fault):
    refused_keys = []

    def refuse_first_key(key):
        refused_keys[:] = refused_keys or [key]
        return key["key_id"] == refused_keys[0]["key_id"]

    def report_later_fault(node_id, status):
        if reports_fault and refused_keys and node_id == refused_keys[0]["holders"][0]:
            status["faults"] = ["store_failing"]

    script_nodes(monkeypatch, report_later_fault, refuse_first_key)
    key = client.create_key("wallets", "ed25519")
    assert key.key_id != refused_keys[0]["key_id"]
    assert not reports_fault or refused_keys[0]["holders"][0] not in key.holders
