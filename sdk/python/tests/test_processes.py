"""Forks, signals, cancellation, event loops and the end of a client."""

import asyncio
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import TIMEOUT_S

from keymend import AsyncClient, InvalidInputError, KeymendError, SignRequest

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
ALL_NODE_IDS = range(1, 9)


@pytest.fixture
def key(cluster):
    with cluster.create_client() as client:
        return client.create_key("wallets", "ed25519")


def list_client_files(cluster):
    return cluster.directory / "cluster.json", cluster.directory / "client.key"


def run_in_fork(function):
    """Return the result of `function` in a forked process."""
    context = multiprocessing.get_context("fork")
    results = context.SimpleQueue()
    child = context.Process(target=lambda: results.put(function()), daemon=True)
    child.start()
    child.join(TIMEOUT_S)
    assert child.exitcode == 0
    return results.get()


def test_forked_process_gets_an_error_and_leaves_the_parent_working(cluster, key):
    clients = [cluster.create_client()]
    clients[0].sign(key.key_id, message=b"")

    def use_and_free_client():
        with clients.pop() as client, pytest.raises(InvalidInputError, match="after the fork"):
            client.sign(key.key_id, message=b"")

    run_in_fork(use_and_free_client)
    with clients[0] as client:
        assert client.sign(key.key_id, message=b"").public_key == key.group_public_key


def test_forked_processes_create_clients_that_draw_different_request_ids(cluster, key):
    def draw_ids():
        with cluster.create_client() as client:
            [request] = client.prepare_batch([SignRequest(key.key_id, message=b"")]).list_requests()
            signature = client.sign(key.key_id, message=b"")
            return request.request_id, signature.request_id, client.create_key("a", "bip340").key_id

    assert len({*draw_ids(), *run_in_fork(draw_ids), *run_in_fork(draw_ids)}) == 9


def test_signal_interrupts_a_blocked_call(cluster, client, key, request):
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGALRM, previous_handler))
    with cluster.pause_nodes(ALL_NODE_IDS):
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        with pytest.raises(KeyboardInterrupt) as interrupt:
            client.sign(key.key_id, message=b"")
    assert interrupt.value.__context__ is None, "the handler ran only after the timeout"
    client.sign(key.key_id, message=b"")


def test_close_ends_the_calls_of_other_threads_and_frees_every_descriptor(cluster, key):
    descriptors = set(os.listdir("/dev/fd"))
    client = cluster.create_client()
    with cluster.pause_nodes(ALL_NODE_IDS), ThreadPoolExecutor(1) as pool:
        signature = pool.submit(client.sign, key.key_id, message=b"")
        time.sleep(0.2)
        client.close()
        with pytest.raises(KeymendError, match="closed"):
            signature.result()
    client.close()
    with pytest.raises(InvalidInputError, match="closed"):
        client.get_key(key.key_id)
    deadline = time.monotonic() + TIMEOUT_S
    while len(os.listdir("/dev/fd")) > len(descriptors):
        assert time.monotonic() < deadline
        time.sleep(0.01)


def test_interpreter_exits_during_a_call(cluster, key):
    program = """
import sys, threading, time, keymend
client = keymend.Client.from_files(*sys.argv[2:])
def sign_forever():
    while True:
        client.sign(sys.argv[1], message=b"")
threading.Thread(target=sign_forever, daemon=True).start()
time.sleep(0.2)
"""
    command = [sys.executable, "-c", program, key.key_id, *list_client_files(cluster)]
    subprocess.run(command, check=True, timeout=TIMEOUT_S)


def test_async_client_serves_concurrent_tasks_of_several_event_loops(cluster, key):
    client = AsyncClient.from_files(*list_client_files(cluster), TIMEOUT_S)

    async def sign_concurrently():
        request_ids = [os.urandom(16).hex() for _ in range(200)]
        calls = (client.sign(key.key_id, message=b"", request_id=text) for text in request_ids)
        assert [result.request_id for result in await asyncio.gather(*calls)] == request_ids
        assert key in [listed async for listed in client.list_keys("wallets")]

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(asyncio.run, [sign_concurrently() for _ in range(3)]))
    asyncio.run(client.close())


def test_cancelled_task_does_not_affect_another(cluster, key):
    async def cancel_one_task():
        async with AsyncClient.from_files(*list_client_files(cluster), TIMEOUT_S) as client:
            with cluster.pause_nodes(ALL_NODE_IDS):
                other_task = asyncio.create_task(client.get_key(key.key_id))
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(client.get_key(key.key_id), 0.1)
            assert await other_task == key

    asyncio.run(cancel_one_task())


def test_results_and_errors_can_be_sent_to_another_process(client, key):
    requests = [SignRequest(key_id, message=b"") for key_id in (key.key_id, "00" * 40)]
    signature, error = client.sign_batch(requests)
    assert pickle.loads(pickle.dumps((key, signature))) == (key, signature)
    assert pickle.loads(pickle.dumps(error)).code == "key_not_found"
