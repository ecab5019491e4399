"""Creation continues during the drain of a dead node, whose vote its seeds would need (L2)."""

DRAINED_NODE_ID = 8


def test_creates_keys_that_need_no_vote_of_a_dead_node(cluster):
    cluster.approve_change("layout", "drain", DRAINED_NODE_ID)
    cluster.run_command("destroy-node", DRAINED_NODE_ID)
    with cluster.create_client() as client:
        # 5 of 8 seeds need that vote. With 8 random ones for each, about 14 creations would fail.
        keys = client.create_keys("wallets", "ed25519", 600)
    assert len({key.key_id for key in keys}) == 600
