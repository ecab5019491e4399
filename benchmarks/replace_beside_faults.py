#!/usr/bin/env python3
"""Times the replacement of a node beside a lost key, and then beside the outage of another zone.

With a million shares each, its 6 nodes in 3 zones need 12 GB of memory, and 11 GB in TMPDIR.
"""

import argparse
import json
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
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

    def __init__(self, keymend: Path, directory: Path) -> None:
        """Starts no node."""
        self.keymend, self.directory = keymend, directory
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
        """Starts a process for each node."""
        for node_id in node_ids:
            command = [str(self.keymend), "node", "run", "--config", f"node-{node_id}/node.toml"]
            with (self.directory / f"node-{node_id}.log").open("ab") as log:
                self.processes[node_id] = subprocess.Popen(
                    command, cwd=self.directory, stdout=log, stderr=log
                )

    def kill_nodes(self, node_ids: Iterable[int]) -> None:
        """Kills each node, and waits for its exit."""
        for process in [self.processes.pop(node_id) for node_id in list(node_ids)]:
            process.kill()
            process.wait()

    def get_status(self, node_id: int) -> dict[str, Any]:
        """Returns an empty status if the node does not answer."""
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

    def print_peak_memory(self) -> None:
        """Prints the peak resident memory of each running process."""
        texts = {
            node_id: Path(f"/proc/{item.pid}/status").read_text()
            for node_id, item in self.processes.items()
        }
        sizes = {
            node_id: int(re.findall(r"VmHWM:\s+(\d+)", text)[0]) * 1024 // 10**6
            for node_id, text in texts.items()
        }
        print(f"  peak memory in MB, by node: {sizes}", flush=True)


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


def measure_replacements(cluster: Cluster, outage_s: float) -> None:
    """Prints each duration, and fails if the replacement ends with another number of shares."""
    cluster.start_nodes(NODE_IDS)
    wait_until(lambda: all(map(cluster.is_recovered, NODE_IDS)))
    node_id = lose_key(cluster)
    share_count = cluster.get_status(node_id)["keys"]["held"]
    for has_outage in (False, True):
        print(f"approval beside a lost key: {cluster.replace_node(node_id):.1f} s", flush=True)
        if has_outage:
            wait_until(lambda: cluster.get_status(node_id)["keys"]["held"] > 0)
            zone = [other for other in NODE_IDS if other % 3 == (node_id + 1) % 3]
            for other in zone:
                cluster.processes[other].send_signal(signal.SIGSTOP)
            time.sleep(outage_s)
            held_count = cluster.get_status(node_id)["keys"]["held"]
            print(f"  shares after the outage of nodes {zone}: {held_count}")
            for other in zone:
                cluster.processes[other].send_signal(signal.SIGCONT)
        duration_s = wait_until(lambda: cluster.get_status(node_id)["recovery"]["is_complete"])
        event = "outage" if has_outage else "approval"
        print(f"  node {node_id} is complete {duration_s:.1f} s after the {event}")
        duration_s = wait_until(partial(cluster.is_recovered, node_id))
        print(f"  its catalog is checked {duration_s:.1f} s later")
        cluster.print_peak_memory()
        held_count = cluster.get_status(node_id)["keys"]["held"]
        if held_count != share_count:
            raise RuntimeError(f"node {node_id} has {held_count} shares instead of {share_count}")
        wait_until(lambda: cluster.get_status(node_id)["recovery"]["has_settled_shares"])


def main() -> None:
    """Fills the stores with the harness, and runs the benchmark."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("keymend", type=Path, help="the program; keymend-harness must be beside it")
    parser.add_argument("--key-count", type=int, default=1_200_000)
    parser.add_argument("--outage-s", type=float, default=120)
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
        cluster = Cluster(keymend, next(output_directory.glob("data-*/cluster")))
        try:
            measure_replacements(cluster, arguments.outage_s)
        finally:
            cluster.kill_nodes(cluster.processes)


if __name__ == "__main__":
    main()
