"""Measures the signing rate and the CPU time of one Python process.

It needs the Python SDK and a local cluster, and leaves 1,000 keys in the namespace `benchmark`. The
keys have the custody mix and a Zipf popularity. Any error ends the run.
"""

import argparse
import asyncio
import os
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from keymend import AsyncClient, Client, Signature, SignRequest

KEY_COUNTS = {"ecdsa-secp256k1": 600, "ed25519": 300, "bip340": 100}
CALLER_COUNT = 128


def draw_requests(client: Client, request_count: int) -> list[SignRequest]:
    """Create the keys, and return requests for them."""
    keys = [key for item in KEY_COUNTS.items() for key in client.create_keys("benchmark", *item)]
    random.shuffle(keys)
    weights = [1 / rank for rank in range(1, len(keys) + 1)]
    return [
        SignRequest(
            key.key_id, **{"message" if key.scheme == "ed25519" else "digest": os.urandom(32)}
        )
        for key in random.choices(keys, weights, k=request_count)
    ]


async def sign_in_tasks(client: AsyncClient, requests: Iterator[SignRequest]) -> list[Signature]:
    """Sign `requests` with single calls of concurrent tasks."""

    async def sign_remaining() -> list[Signature]:
        return [await client.sign(**vars(request)) for request in requests]

    parts = await asyncio.gather(*(sign_remaining() for _ in range(CALLER_COUNT)))
    return [signature for part in parts for signature in part]


def run_benchmark() -> None:
    """Print the rate of each way to call the SDK."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the directory of `keymend local up`")
    parser.add_argument("--count", type=int, default=20_000, help="the signatures of each case")
    arguments = parser.parse_args()
    paths = arguments.directory / "cluster.json", arguments.directory / "client.key"
    async_client = AsyncClient.from_files(*paths, 60)
    with Client(async_client) as client, ThreadPoolExecutor(CALLER_COUNT) as pool:
        requests = draw_requests(client, arguments.count)
        cases = {
            "sign_batch": lambda: client.sign_batch(requests),
            "asyncio tasks": lambda: asyncio.run(sign_in_tasks(async_client, iter(requests))),
            "threads": lambda: list(pool.map(lambda item: client.sign(**vars(item)), requests)),
        }
        for name, run_case in cases.items():
            start_s, start_cpu_s = time.monotonic(), time.process_time()
            count = len({result.signature for result in run_case()})
            rate, cpu_s = count / (time.monotonic() - start_s), time.process_time() - start_cpu_s
            print(f"{name:14}{rate:8.0f} signatures/s, {1e6 * cpu_s / count:4.0f} us of CPU each")


if __name__ == "__main__":
    run_benchmark()
