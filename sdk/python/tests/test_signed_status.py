"""A key's status comes from the operators' signed changes, whatever the answering node says."""

from keymend._transport import Transport

NAMESPACE = "statuses"
TOKEN = b"s" * 32


def read_statuses(client, key_id):
    keys = [client.get_key(key_id), client.create_key(NAMESPACE, "ed25519", token=TOKEN)]
    return [key.status for key in [*keys, *client.list_keys(NAMESPACE)]]


def test_node_that_lacks_a_change_does_not_enable_a_key(cluster, client, monkeypatch):
    send_request = Transport.send_request

    async def report_enabled(transport, node_id, method, path, **options):
        body = await send_request(transport, node_id, method, path, **options)
        results = [outcome.get("result", {}) for outcome in body.get("results", [])]
        for key in [body, *results, *(body["keys"] if "next_cursor" in body else [])]:
            if "key_id" in key:
                key["status"] = "enabled"
        return body

    key_id = client.create_key(NAMESPACE, "ed25519", token=TOKEN).key_id
    monkeypatch.setattr(Transport, "send_request", report_enabled)
    for command, status in ("disable", "disabled"), ("schedule-destruction", "pending_destruction"):
        cluster.approve_change("key", command, key_id)
        with cluster.create_client() as informed_client:
            assert read_statuses(informed_client, key_id) == [status] * 3

    # Each of these clients has a state in which the key is not enabled.
    with cluster.create_client() as reader, cluster.create_client() as lister:
        cluster.approve_change("key", "enable", key_id)
        assert reader.get_key(key_id).status == "enabled"
        assert [key.status for key in lister.list_keys(NAMESPACE)] == ["enabled"]
