#!/usr/bin/env python3
"""Times the replacement of a node beside a lost key, and then beside the outage of another zone.

With a million shares each, its 6 nodes in 3 zones need 12 GB of memory, and 11 GB in TMPDIR.
A node that exceeds --memory-limit-mb aborts, which fails the run. The figures are printed last.
"""

import argparse
import json
import re
import resource
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

NODE_IDS = range(1, 7)
APPROVAL = ("--operator-key", "operator-1.key", "--operator-key", "operator-2.key")
SCENARIO = """seed = 1
duration_s = 1
cluster = {{ node_count = 6, zone_count = 3 }}
load = [{{ operation = "sign", rate = 5 }}]
[keys]
count = {key_count}
schemes = {{ ed25519 = 0.3, bip340 = 0.1, ecdsa-secp256k1 = 0.6 }}
deal_offline = true
"""


class Cluster:
    """The node processes of a directory that the harness has filled."""

    def __init__(self, keymend: Path, directory: Path, memory_limit_mb: int) -> None:
        """Starts no node."""
        self.keymend, self.directory = keymend, directory
        self.memory_limit_bytes = memory_limit_mb * 10**6
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def run_command(self, *arguments: object, check: bool = True) -> str:
        """Returns the standard output of the CLI."""
        command = [str(self.keymend), *map(str, arguments)]
        result = subprocess.run(
            command, cwd=self.directory, capture_output=True, text=True, check=False
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def start_nodes(self, node_ids: Iterable[int]) -> None:
        """Starts a process for each node, with a limit on all its private writable memory."""
        for node_id in node_ids:
            command = [str(self.keymend), "node", "run", "--config", f"node-{node_id}/node.toml"]
            with (self.directory / f"node-{node_id}.log").open("ab") as log:
                self.processes[node_id] = subprocess.Popen(
                    command, cwd=self.directory, stdout=log, stderr=log
                )
            limits = (self.memory_limit_bytes, self.memory_limit_bytes)
            resource.prlimit(self.processes[node_id].pid, resource.RLIMIT_DATA, limits)

    def kill_nodes(self, node_ids: Iterable[int]) -> None:
        """Kills each node, and waits for its exit."""
        for process in [self.processes.pop(node_id) for node_id in list(node_ids)]:
            process.kill()
            process.wait()

    def get_status(self, node_id: int) -> dict[str, Any]:
        """Returns an empty status if the node does not answer. Fails if any node has exited."""
        for other_id, process in self.processes.items():
            if process.poll() is not None:
                log = (self.directory / f"node-{other_id}.log").read_text(errors="replace")
                raise RuntimeError(f"node {other_id} exited with {process.poll()}: {log[-1000:]}")
        status: dict[str, Any] = json.loads(
            self.run_command("node", "status", node_id, "--json", check=False) or "{}"
        )
        return status

    def is_recovered(self, node_id: int, field: str = "is_complete") -> bool:
        """Returns whether the node serves, has checked its catalog, and reports `field`."""
        status = self.get_status(node_id)
        recovery = status.get("recovery", {})
        return (
            status.get("state") == "serving"
            and recovery[field]
            and not recovery.get("is_catalog_unchecked")
        )

    def wait_for_status(self, node_id: int) -> dict[str, Any]:
        """Repeats the query of a busy node until it answers."""
        status: dict[str, Any] = {}

        def update_status() -> dict[str, Any]:
            status.update(self.get_status(node_id))
            return status

        wait_until(update_status)
        return status

    def replace_node(self, node_id: int) -> float:
        """Replaces the node by a blank one, and returns the duration of its approval in seconds."""
        self.kill_nodes([node_id])
        shutil.rmtree(self.directory / f"node-{node_id}/data")
        (self.directory / f"node-{node_id}/sealing.key").unlink()
        public_key = self.run_command(
            "node", "init", "--config", f"node-{node_id}/node.toml"
        ).strip()
        self.start_nodes([node_id])
        start = time.monotonic()
        self.run_command("node", "approve", node_id, "--public-key", public_key, *APPROVAL)
        return time.monotonic() - start

    def read_peak_memory_mb(self) -> int:
        """Returns the highest peak of resident memory among the running processes."""
        texts = [Path(f"/proc/{item.pid}/status").read_text() for item in self.processes.values()]
        return max(int(re.findall(r"VmHWM:\s+(\d+)", text)[0]) for text in texts) * 1024 // 10**6


def wait_until(condition: Callable[[], object], timeout_s: float = 300) -> float:
    """Returns the seconds until `condition` holds."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() > start + timeout_s:
            raise TimeoutError(f"the condition does not hold after {timeout_s} s")
        time.sleep(0.2)
    return time.monotonic() - start


def lose_key(cluster: Cluster) -> int:
    """Restores 3 holders to before a new key, and returns the node that does not hold it."""
    restored_ids = {1, 2, 3}
    for node_id in restored_ids:
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
        shutil.copytree(
            cluster.directory / f"node-{node_id}/data", cluster.directory / f"node-{node_id}/backup"
        )
        cluster.processes[node_id].send_signal(signal.SIGCONT)
    cluster.run_command("cluster", "status", "--wait", "120s")
    holders: set[int] = set()
    while not holders >= restored_ids:
        key_id = cluster.run_command("key", "create", "--scheme", "ed25519").strip()
        holders = set(json.loads(cluster.run_command("key", "show", key_id, "--json"))["holders"])
    cluster.kill_nodes(restored_ids)
    for node_id in restored_ids:
        shutil.rmtree(cluster.directory / f"node-{node_id}/data")
        (cluster.directory / f"node-{node_id}/backup").rename(
            cluster.directory / f"node-{node_id}/data"
        )
    cluster.start_nodes(restored_ids)
    # An approval waits until the restarted nodes have verified their shares.
    for field in ("unrecoverable", "has_settled_shares"):
        for node_id in restored_ids:
            wait_until(partial(cluster.is_recovered, node_id, field))
    return (set(NODE_IDS) - holders).pop()


def measure_replacements(cluster: Cluster, outage_s: float) -> Iterator[str]:
    """Yields each figure, and fails if the replacement ends with another number of shares."""
    cluster.start_nodes(NODE_IDS)
    wait_until(lambda: all(map(cluster.is_recovered, NODE_IDS)))
    node_id = lose_key(cluster)

    def count_shares() -> int:
        return int(cluster.wait_for_status(node_id)["keys"]["held"])

    def get_recovery_field(field: str) -> bool:
        return bool(cluster.wait_for_status(node_id)["recovery"][field])

    share_count = count_shares()
    yield f"shares of node {node_id}: {share_count}"
    for has_outage in (False, True):
        yield f"approval beside a lost key (target 10 s): {cluster.replace_node(node_id):.1f} s"
        if has_outage:
            wait_until(count_shares)
            zone = [other for other in NODE_IDS if other % 3 == (node_id + 1) % 3]
            for other in zone:
                cluster.processes[other].send_signal(signal.SIGSTOP)
            time.sleep(outage_s)
            yield f"  shares after {outage_s:.0f} s without nodes {zone}: {count_shares()}"
            for other in zone:
                cluster.processes[other].send_signal(signal.SIGCONT)
        duration_s = wait_until(partial(get_recovery_field, "is_complete"))
        event = "outage (target 30 s)" if has_outage else "approval"
        yield f"  complete after the {event}: {duration_s:.1f} s"
        yield f"  catalog checked: {wait_until(partial(cluster.is_recovered, node_id)):.1f} s later"
        yield f"  highest resident memory of a node: {cluster.read_peak_memory_mb()} MB"
        if (held_count := count_shares()) != share_count:
            raise RuntimeError(f"node {node_id} has {held_count} shares instead of {share_count}")
        wait_until(partial(get_recovery_field, "has_settled_shares"))


def main() -> None:
    """Fills the stores with the harness, and runs the benchmark."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("keymend", type=Path, help="the program; keymend-harness must be beside it")
    parser.add_argument("--key-count", type=int, default=1_200_000)
    parser.add_argument("--outage-s", type=float, default=120)
    parser.add_argument("--memory-limit-mb", type=int, default=2000, help="for each node")
    arguments = parser.parse_args()
    keymend = arguments.keymend.resolve()
    with tempfile.TemporaryDirectory() as name:
        scenario_path, output_directory = Path(name, "scenario.toml"), Path(name, "harness")
        scenario_path.write_text(SCENARIO.format(key_count=arguments.key_count))
        options: list[str | Path] = [
            "--output-dir",
            output_directory,
            "--binary",
            keymend,
            "--keep-data",
            "--no-history",
        ]
        subprocess.run(
            [keymend.with_name("keymend-harness"), "run", scenario_path, *options], check=True
        )
        directory = next(output_directory.glob("data-*/cluster"))
        cluster = Cluster(keymend, directory, arguments.memory_limit_mb)
        print(f"memory limit of each node: {arguments.memory_limit_mb} MB", flush=True)
        try:
            for figure in measure_replacements(cluster, arguments.outage_s):
                print(figure, flush=True)
        finally:
            cluster.kill_nodes(cluster.processes)


if __name__ == "__main__":
    main()
