"""Times each operation through plain HTTP, the Rust SDK, the Python SDK and the CLI.

It needs the Python SDK, `cryptography`, `cargo build --release --bin keymend --example operations`,
and a local cluster. It lists the namespace `default`, and leaves its own Ed25519 keys in
`benchmark`. Any error ends the run.
"""

import argparse
import atexit
import http.client
import json
import os
import random
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from keymend import Client, ClusterState, SignRequest

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests" / "promises"))
from encoding import compute_root, hash_item

RELEASE_DIRECTORY = Path(__file__).resolve().parents[1] / "target" / "release"
NAMESPACE = "benchmark"
BATCH_SIZE = 2000
REPEAT_COUNTS = {
    "status": 21,
    "sign": 21,
    "sign-64k": 21,
    "sign-batch": 3,
    "create": 21,
    "create-batch": 3,
    "refresh": 21,
    "refresh-concurrent": 3,
    "refresh-batch": 3,
    "list": 1,
}


class PlainHttp:
    """One HTTP/1.1 connection to node 1. It signs requests, and verifies no TLS key or result."""

    def __init__(self, directory: Path) -> None:
        self.state = ClusterState.from_file(directory / "cluster.json")
        seed = bytes.fromhex((directory / "client.key").read_text().split()[-1])
        self.key = Ed25519PrivateKey.from_private_bytes(seed)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        self.connection = http.client.HTTPSConnection(
            self.state.nodes[1].api_address, context=context
        )

    def send_items(self, operation: str, items: list[dict[str, Any]]) -> Any:
        items = [item | {"request_id": os.urandom(16).hex()} for item in items]
        client = self.key.public_key().public_bytes_raw()
        expires_at_ms = int(1000 * time.time()) + 60_000
        root = compute_root([hash_item(operation, item) for item in items])
        signed = self.state.cluster_id + client + expires_at_ms.to_bytes(8) + root
        signature = self.key.sign(b"keymend/1/request\0" + signed)
        headers = {"Authorization": f"Keymend {client.hex()}.{expires_at_ms}.{signature.hex()}"}
        if operation == "list":
            self.connection.request("GET", f"/v1/keys?{urlencode(items[0])}", None, headers)
        else:
            self.connection.request(
                "POST", f"/v1/{operation}", json.dumps({"items": items}), headers
            )
        return json.load(self.connection.getresponse())

    def send_batch(self, operation: str, items: list[dict[str, Any]]) -> list[Any]:
        outcomes = self.send_items(operation, items)["results"]
        return check_results([o.get("result") or RuntimeError(o["error"]) for o in outcomes])

    def get_status(self) -> object:
        self.connection.request("GET", "/v1/status")
        return json.load(self.connection.getresponse())["state"]

    def sign_messages(self, requests: list[SignRequest]) -> list[Any]:
        return self.send_batch(
            "sign", [{"key_id": r.key_id, "message": r.message.hex()} for r in requests]
        )

    def create_keys(self, count: int) -> list[str]:
        items = count * [{"namespace": NAMESPACE, "scheme": "ed25519"}]
        return [key["key_id"] for key in self.send_batch("create", items)]

    def refresh_keys(self, key_ids: list[str]) -> list[Any]:
        return self.send_batch("refresh", [{"key_id": key_id} for key_id in key_ids])

    def count_keys(self) -> int:
        key_count, cursor = 0, ""
        while cursor is not None:
            page = self.send_items(
                "list", [{"namespace": "default", "cursor": cursor, "limit": 10_000}]
            )
            key_count, cursor = key_count + len(page["keys"]), page["next_cursor"]
        return key_count


class PythonSdk:
    """The blocking client."""

    def __init__(self, directory: Path) -> None:
        self.client = Client.from_files(directory / "cluster.json", directory / "client.key")
        atexit.register(self.client.close)

    def get_status(self) -> object:
        return self.client.get_node_status(1)

    def sign_messages(self, requests: list[SignRequest]) -> list[Any]:
        return check_results(self.client.sign_batch(requests))

    def create_keys(self, count: int) -> list[str]:
        return [
            k.key_id for k in check_results(self.client.create_keys(NAMESPACE, "ed25519", count))
        ]

    def refresh_keys(self, key_ids: list[str]) -> list[Any]:
        return check_results(self.client.refresh_keys(key_ids))

    def count_keys(self) -> int:
        return sum(1 for _ in self.client.list_keys("default"))


class CommandLine:
    """One process per operation."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run_command(self, *arguments: str) -> list[str]:
        command = [RELEASE_DIRECTORY / "keymend", *arguments]
        return subprocess.check_output(command, cwd=self.directory, text=True).splitlines()

    def get_status(self) -> object:
        return self.run_command("node", "status", "1")

    def sign_messages(self, requests: list[SignRequest]) -> list[Any]:
        with tempfile.NamedTemporaryFile("w") as file:
            rows = (f"{request.key_id},{(request.message or b'').hex()}" for request in requests)
            print("key_id,message", *rows, sep="\n", file=file, flush=True)
            return self.run_command("sign", "--batch", file.name)

    def create_keys(self, count: int) -> list[str]:
        options = "--scheme=ed25519", f"--namespace={NAMESPACE}", f"--count={count}"
        return self.run_command("key", "create", *options)

    def refresh_keys(self, key_ids: list[str]) -> list[Any]:
        self.run_command("key", "refresh", "--rate=1000000", *key_ids)
        return key_ids

    def count_keys(self) -> int:
        return len(self.run_command("key", "list", "--namespace=default"))


# Takes a case, and returns its duration in seconds and its number of results.
Runner = Callable[[str], tuple[float, int]]


def check_results(results: list[Any]) -> list[Any]:
    """Raise the first error among `results`."""
    for result in results:
        if isinstance(result, Exception):
            raise result
    return results


def create_runner(interface: PlainHttp | PythonSdk | CommandLine) -> Runner:
    """Create the keys that the cases use."""
    key_ids = interface.create_keys(BATCH_SIZE)

    def sign_messages(key_ids: list[str], byte_count: int) -> int:
        requests = [SignRequest(key_id, message=os.urandom(byte_count)) for key_id in key_ids]
        return len(interface.sign_messages(requests))

    cases: dict[str, Callable[[], int]] = {
        "status": lambda: len([interface.get_status()]),
        "sign": lambda: sign_messages(random.sample(key_ids, 1), 32),
        "sign-64k": lambda: sign_messages(random.sample(key_ids, 1), 2**16),
        "sign-batch": lambda: sign_messages(key_ids, 32),
        "create": lambda: len(interface.create_keys(1)),
        "create-batch": lambda: len(interface.create_keys(BATCH_SIZE)),
        "refresh": lambda: len(interface.refresh_keys(random.sample(key_ids, 1))),
        "refresh-concurrent": lambda: len(interface.refresh_keys(16 * random.sample(key_ids, 1))),
        "refresh-batch": lambda: len(interface.refresh_keys(key_ids)),
        "list": interface.count_keys,
    }

    def run_case(case: str) -> tuple[float, int]:
        start = time.perf_counter()
        result_count = cases[case]()
        return time.perf_counter() - start, result_count

    return run_case


def create_rust_runner(directory: Path) -> Runner:
    """Start the process that runs the cases with the Rust SDK."""
    command = [RELEASE_DIRECTORY / "examples" / "operations", directory, str(BATCH_SIZE)]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def run_case(case: str) -> tuple[float, int]:
        assert process.stdout
        print(case, file=process.stdin, flush=True)
        duration_s, result_count = process.stdout.readline().split()
        return float(duration_s), int(result_count)

    return run_case


def run_benchmark() -> None:
    """Print the median and the longest duration of each case."""
    factories: dict[str, Callable[[Path], Runner]] = {
        "http": lambda directory: create_runner(PlainHttp(directory)),
        "rust": create_rust_runner,
        "python": lambda directory: create_runner(PythonSdk(directory)),
        "cli": lambda directory: create_runner(CommandLine(directory)),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the directory of `keymend local up`")
    parser.add_argument("--interfaces", nargs="+", choices=factories, default=list(factories))
    parser.add_argument("--cases", nargs="+", choices=REPEAT_COUNTS, default=list(REPEAT_COUNTS))
    arguments = parser.parse_args()
    for interface in arguments.interfaces:
        run_case = factories[interface](arguments.directory)
        for case in arguments.cases:
            # Without retries, some concurrent refreshes end with a retryable error.
            if (interface, case) == ("http", "refresh-concurrent"):
                continue
            runs = [run_case(case) for _ in range(REPEAT_COUNTS[case])]
            durations_ms = [1000 * duration_s for duration_s, _ in runs]
            print(
                f"{interface:7}{case:19}median {statistics.median(durations_ms):9.1f} ms, "
                f"maximum {max(durations_ms):9.1f} ms, {runs[0][1]} results",
                flush=True,
            )


if __name__ == "__main__":
    run_benchmark()
