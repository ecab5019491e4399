"""Replaced TLS classes, slow name servers, addresses that drop packets, and forked processes."""

import asyncio
import contextlib
import multiprocessing
import socket

import aiohttp
import pytest
import truststore
from local_cluster import TIMEOUT_S

from keymend import Client, ClientKey, ClusterState, KeymendError, UnreachableError
from keymend.async_client import AsyncClient


def create_client(cluster, select_address):
    """Return a client that dials `select_address(node_id, addresses)` for each node."""
    state = ClusterState.from_file(cluster.directory / "cluster.json")
    addresses = {node_id: node.api_address for node_id, node in state.nodes.items()}
    state.path, state.merge_changes = None, lambda _: None
    for node_id, node in list(state.nodes.items()):
        address = select_address(node_id, addresses)
        state.nodes[node_id] = node._replace(api_address=address)
    client_key = ClientKey.from_file(cluster.directory / "client.key")
    return Client(AsyncClient(state, client_key, TIMEOUT_S))


def create_named_client(cluster, monkeypatch, edit_addresses):
    """Return a client that knows the nodes by name. `edit_addresses` runs in each lookup."""
    named_addresses = {}

    def select_name(node_id, addresses):
        host, port = addresses[node_id].split(":")
        named_addresses[f"node-{node_id}.invalid"] = host, int(port)
        return f"node-{node_id}.invalid:{port}"

    async def resolve(_, name, port, family):
        fields = {"hostname": name, "family": socket.AF_INET, "proto": 0, "flags": 0}
        addresses = await edit_addresses([named_addresses[name]])
        return [fields | {"host": host, "port": port} for host, port in addresses]

    monkeypatch.setattr(aiohttp.ThreadedResolver, "resolve", resolve)
    return create_client(cluster, select_name)


@pytest.mark.parametrize("injects_truststore", [False, True])
def test_refuses_a_server_with_another_key(cluster, request, injects_truststore):
    """T2: node 2 answers at the address of node 1."""
    if injects_truststore:
        truststore.inject_into_ssl()
        request.addfinalizer(truststore.extract_from_ssl)
    with create_client(cluster, lambda node_id, addresses: addresses[max(node_id, 2)]) as client:
        assert client.get_node_status(2)["node_id"] == 2
        with pytest.raises(UnreachableError, match="not the approved incarnation"):
            client.get_node_status(1)


def test_creates_and_signs_although_every_lookup_is_slow(cluster, monkeypatch):
    async def delay_lookup(addresses):
        await asyncio.sleep(2)
        return addresses

    with create_named_client(cluster, monkeypatch, delay_lookup) as client:
        key = client.create_key("wallets", "ed25519")
        assert client.sign(key.key_id, message=b"").public_key == key.group_public_key


def test_keeps_the_last_addresses_while_lookups_fail(cluster, monkeypatch):
    lookup_count = 0

    async def fail_later_lookups(addresses):
        nonlocal lookup_count
        if (lookup_count := lookup_count + 1) > 1:
            raise socket.gaierror("no answer")
        return addresses

    async def get_statuses(client):
        # Each concurrent request needs a connection of its own.
        return await asyncio.gather(*(client.get_node_status(1) for _ in range(3)))

    with create_named_client(cluster, monkeypatch, fail_later_lookups) as client:
        client.get_node_status(1)
        statuses = client._run_call(lambda: get_statuses(client._client))
        assert lookup_count > 1
        assert [status["node_id"] for status in statuses] == [1, 1, 1]


def test_creates_and_signs_although_the_first_address_drops_packets(cluster, monkeypatch):
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=1))
        # The kernel drops further handshakes once the accept queue is full.
        with contextlib.suppress(TimeoutError):
            while True:
                stack.enter_context(socket.create_connection(listener.getsockname(), 0.5))

        async def add_silent_address(addresses):
            return [listener.getsockname(), *addresses]

        client = stack.enter_context(create_named_client(cluster, monkeypatch, add_silent_address))
        key = client.create_key("wallets", "ed25519")
        assert client.sign(key.key_id, message=b"").public_key == key.group_public_key


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_process_gets_an_error_and_leaves_the_parent_working(client):
    key = client.create_key("wallets", "ed25519")

    def use_client():
        with client, pytest.raises(KeymendError, match="after the fork"):
            client.sign(key.key_id, message=b"")

    child = multiprocessing.get_context("fork").Process(target=use_client, daemon=True)
    child.start()
    child.join(TIMEOUT_S)
    assert child.exitcode == 0
    assert client.sign(key.key_id, message=b"").public_key == key.group_public_key
