"""A creation token returns its key after every change of the cluster (L2, V2)."""

# Draining 1 of 8 nodes moves about 5 keys in 8, so both cases occur except with probability 10^-8.
TOKENS = [bytes([index]) * 32 for index in range(40)]
DRAINED_NODE_ID = 8


def test_token_returns_its_key_after_cluster_changes(cluster, client):
    def create_keys():
        with cluster.create_client() as new_client:
            return [new_client.create_key("tokens", "ed25519", token=token) for token in TOKENS]

    def check_tokens():
        assert [key.key_id for key in create_keys()] == [key.key_id for key in keys]

    keys = create_keys()
    assert {DRAINED_NODE_ID in key.holders for key in keys} == {False, True}

    cluster.approve_change("layout", "drain", DRAINED_NODE_ID)
    cluster.run_keymend("layout", "status", "--watch")
    check_tokens()

    cluster.approve_change("layout", "retire")
    check_tokens()
    cluster.run_command("destroy-node", 1)
    cluster.run_command("replace-node", 1)
    check_tokens()
    assert all(key.version > 1 for key in client.refresh_keys(key.key_id for key in keys))
    check_tokens()
