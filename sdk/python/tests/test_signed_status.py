"""A key's status comes from the operators' signed changes."""

NAMESPACE = "statuses"
TOKEN = b"s" * 32


def read_statuses(client, key_id):
    keys = [client.get_key(key_id), client.create_key(NAMESPACE, "ed25519", token=TOKEN)]
    return [key.status for key in [*keys, *client.list_keys(NAMESPACE)]]


def test_every_operation_returns_the_status_of_the_key(cluster, client):
    key_id = client.create_key(NAMESPACE, "ed25519", token=TOKEN).key_id
    for command, status in ("disable", "disabled"), ("schedule-destruction", "pending_destruction"):
        cluster.approve_change("key", command, key_id)
        with cluster.create_client() as informed_client:
            assert read_statuses(informed_client, key_id) == [status] * 3

    # Each of these clients has a state in which the key is not enabled.
    with cluster.create_client() as reader, cluster.create_client() as lister:
        cluster.approve_change("key", "enable", key_id)
        assert reader.get_key(key_id).status == "enabled"
        assert [key.status for key in lister.list_keys(NAMESPACE)] == ["enabled"]

    cluster.run_keymend(
        "freeze", "key", key_id, f"--operator-key={cluster.directory}/operator-1.key"
    )
    assert client.get_key(key_id).status == "frozen"
