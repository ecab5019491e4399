"""Creation continues during the drain of a dead node, whose vote its seeds would need (L2)."""

from keymend._transport import Transport

DRAINED_NODE_ID = 8


def test_sends_no_creation_that_needs_the_vote_of_a_dead_node(cluster, monkeypatch):
    cluster.approve_change("layout", "drain", DRAINED_NODE_ID)
    cluster.run_command("destroy-node", DRAINED_NODE_ID)
    send_request, request_ids = Transport.send_request, set()

    async def record_request_ids(transport, node_id, method, path, **options):
        if path == "/v1/create":
            request_ids.update(item["request_id"] for item in options["json"]["items"])
        return await send_request(transport, node_id, method, path, **options)

    monkeypatch.setattr(Transport, "send_request", record_request_ids)
    with cluster.create_client() as client:
        keys = client.create_keys("wallets", "ed25519", 20)
    assert len({key.key_id for key in keys}) == len(request_ids) == 20
