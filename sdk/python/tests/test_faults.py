"""Silent and replaced nodes. The tests of keymend-client have the dishonest ones."""

import asyncio
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import TIMEOUT_S

from keymend import (
    AsyncClient,
    ClusterState,
    KeymendError,
    RefusedError,
    RequestTimeoutError,
    SignRequest,
    UnreachableError,
)

DIGEST = bytes(range(32))


def test_token_yields_one_key_while_reachability_changes(cluster, client):
    """L2."""
    key = client.create_key("token", "ed25519", token=DIGEST)
    with (
        cluster.pause_nodes(key.holders[:1]),
        cluster.create_client(timeout_s=2) as other_client,
        pytest.raises(KeymendError),
    ):
        other_client.create_key("token", "ed25519", token=DIGEST)
    assert client.create_key("token", "ed25519", token=DIGEST) == key
    assert list(client.list_keys("token")) == [key]


def test_concurrent_refreshes_of_one_key_all_succeed(client):
    key = client.create_key("wallets", "ed25519")
    with ThreadPoolExecutor(16) as pool:
        assert all(result.version > 1 for result in pool.map(client.refresh_key, 16 * [key.key_id]))


def test_signs_and_creates_while_a_zone_is_paused(cluster, client):
    """S5 and L2."""
    keys = client.create_keys("paused", "ed25519", 20)
    with cluster.pause_nodes([1, 5]):
        requests = [SignRequest(key.key_id, message=b"batch") for key in keys]
        results = client.sign_batch(requests) + [client.sign(k.key_id, message=b"") for k in keys]
        assert [result.public_key for result in results] == 2 * [k.group_public_key for k in keys]
        assert len(list(client.list_keys("paused"))) == 20
        for key in (client.create_key("wallets", "ed25519") for _ in range(10)):
            assert not {1, 5} & set(key.holders)


def test_bulk_creation_through_a_pause_leaves_no_surplus_keys(cluster, client):
    client.create_keys("wallets", "ed25519", 20)
    with ThreadPoolExecutor(1) as pool:
        with cluster.pause_nodes([2]):
            creation = pool.submit(client.create_keys, "bulk", "ed25519", 20)
            time.sleep(1.5)
        key_ids = sorted(key.key_id for key in creation.result())
    assert [key.key_id for key in client.list_keys("bulk")] == key_ids


def test_follows_a_replaced_node(cluster, client):
    """T2 and V2."""
    key = client.create_key("wallets", "ed25519")
    node_id = key.holders[0]
    cluster.run_command("destroy-node", node_id)
    client.sign(key.key_id, message=b"")
    with cluster.create_client() as outdated:
        cluster.run_command("replace-node", node_id)
        new_keys = (outdated.create_key("wallets", "ed25519") for _ in range(1000))
        assert any(node_id in new_key.holders for new_key in new_keys)
        assert outdated.get_node_status(node_id)["incarnation"] == 2
        assert outdated.get_key(key.key_id) == key


def test_refuses_a_server_with_another_key(cluster, request):
    """T2: node 2 answers at the address of node 1."""
    paths = cluster.directory / "cluster.json", cluster.directory / "client.key"
    nodes = ClusterState.from_file(paths[0]).nodes

    async def copy_stream(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65536):
                writer.write(data)

    async def forward_connection(reader, writer):
        node_reader, node_writer = await asyncio.open_connection(*nodes[2].api_address.split(":"))
        await asyncio.gather(copy_stream(reader, node_writer), copy_stream(node_reader, writer))

    async def read_statuses():
        server = await asyncio.start_server(forward_connection, *nodes[1].api_address.split(":"))
        async with server, AsyncClient.from_files(*paths, TIMEOUT_S) as client:
            assert (await client.get_node_status(2))["node_id"] == 2
            with pytest.raises(UnreachableError, match="not the approved incarnation"):
                await client.get_node_status(1)

    cluster.run_command("destroy-node", 1)
    request.addfinalizer(lambda: cluster.run_command("replace-node", 1))
    asyncio.run(read_statuses())


def test_request_without_a_quorum_times_out_and_is_logged(cluster, client, caplog):
    key = client.create_key("wallets", "ed25519")
    with (
        cluster.pause_nodes(range(1, 9)),
        cluster.create_client(timeout_s=0.5) as other_client,
        pytest.raises(RequestTimeoutError) as error,
    ):
        other_client.sign(key.key_id, message=b"", request_id="ab" * 16)
    assert error.value.retryable
    assert isinstance(error.value, TimeoutError)
    [message] = caplog.messages
    assert f"request_id={'ab' * 16}" in message


def test_refused_request_is_logged(cluster, client, caplog):
    key = client.create_key("wallets", "ed25519")
    cluster.approve_change("key", "disable", key.key_id)
    with pytest.raises(RefusedError):
        client.sign(key.key_id, message=b"", request_id="cd" * 16)
    assert f"request_id={'cd' * 16}" in caplog.text
