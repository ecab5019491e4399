"""The Python SDK and the gateway report a key that cannot sign."""

from concurrent.futures import ThreadPoolExecutor
from subprocess import CalledProcessError

import pytest
from botocore.exceptions import ClientError
from processes import NAMESPACE, Cluster, wait_until

from keymend import RefusedError

TOKEN = bytes(32)


def test_every_read_of_a_disabled_key_has_its_status(tmp_path):
    with Cluster.start_nodes(tmp_path) as cluster, cluster.create_client() as client:
        key = client.create_key(NAMESPACE, "ed25519", token=TOKEN)
        assert key.status == "enabled"
        for command, status in [
            ("disable", "disabled"),
            ("schedule-destruction", "pending_destruction"),
            ("enable", "enabled"),
        ]:
            cluster.approve_change("key", command, key.key_id)
            assert client.get_key(key.key_id).status == status
            assert client.create_key(NAMESPACE, "ed25519", token=TOKEN).status == status
            assert [listed.status for listed in client.list_keys(NAMESPACE)] == [status]


def test_every_read_of_an_unrecoverable_key_has_its_status(tmp_path):
    with (
        Cluster.start_nodes(tmp_path) as cluster,
        cluster.create_client() as client,
        cluster.start_gateway() as gateway,
    ):
        key_id = client.create_key(NAMESPACE, "ed25519").key_id
        for node_id in 1, 2, 3:
            cluster.run_command("destroy-node", node_id)

        def replace_node(node_id):
            with pytest.raises(CalledProcessError, match="exit status 4"):
                cluster.run_command("replace-node", node_id)

        # Each command waits for a recovery, which needs the answers of the other two nodes.
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(replace_node, (1, 2, 3)))
        kms = gateway.create_client()
        wait_until(lambda: all(client.get_key(key_id).status == "unrecoverable" for _ in range(30)))
        assert [listed.status for listed in client.list_keys(NAMESPACE)] == ["unrecoverable"]
        metadata = kms.describe_key(KeyId=key_id)["KeyMetadata"]
        assert (metadata["KeyState"], metadata["Enabled"]) == ("Unavailable", False)
        with pytest.raises(ClientError, match="KMSInvalidState"):
            kms.get_public_key(KeyId=key_id)
        with pytest.raises(ClientError, match="KMSInvalidState"):
            kms.sign(KeyId=key_id, Message=b"a", SigningAlgorithm="ED25519_SHA_512")
        with pytest.raises(RefusedError, match="key_unrecoverable"):
            client.sign(key_id, message=b"a")
