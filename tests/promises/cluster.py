"""A cluster of local processes, operated with the commands of docs/manual/deployment.md."""

import os
import shutil
import signal
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from history import HistoryWriter
from recorder import Endpoints, Recorder, wait_until
from store_reader import record_store

FIRST_PORT = 17400
COMMAND_TIMEOUT_S = 240
FENCED_EXIT_CODE = 5
# Exit code 4 means that some node, such as a stopped one, has not stored a change yet.
CHANGE_EXIT_CODES = (0, 4)
ALL_PERMISSIONS = ("--allow=create,read,sign,refresh,inspect", "--all-namespaces")


class Cluster(Endpoints):
    """Owns the node processes, and one directory per incarnation."""

    def __init__(self, binary: Path, directory: Path, history: HistoryWriter) -> None:
        self.binary, self.directory = binary, directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self._peer_addresses: dict[int, str] = {}
        self._incarnation_counts: Counter[int] = Counter()
        # The nodes with a disk fault since all nodes were last ready.
        self._damaged_node_ids: set[int] = set()
        operators, self.approvals = self.generate_operators("first")
        super().__init__(self.run_command("cluster", "init", *operators), history)

    def get_node_directory(self, node_id: int) -> Path:
        return self.directory / f"node-{node_id}-{self._incarnation_counts[node_id]:03}"

    def execute_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.binary, *map(str, arguments)],
            cwd=self.directory,
            env={},
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_S,
            check=False,
        )

    def run_command(self, *arguments: object, exit_codes: tuple[int, ...] = (0,)) -> str:
        result = self.execute_command(*arguments)
        if result.returncode not in exit_codes:
            raise RuntimeError(
                f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
            )
        return result.stdout.strip()

    def generate_operators(self, name: str) -> tuple[list[str], list[str]]:
        """Return the options that name two new operators, and those that approve as them."""
        paths = [f"operator-{name}-{index}.key" for index in range(2)]
        operators = [f"--operator={self.run_command('operator', 'keygen', path)}" for path in paths]
        return operators, [f"--operator-key={path}" for path in paths]

    def approve_change(self, *arguments: object, exit_codes: tuple[int, ...] = (0,)) -> None:
        self.run_command(*arguments, *self.approvals, exit_codes=exit_codes)

    def enroll_client(self, name: str, *options: object, private_key: bytes = b"") -> Recorder:
        client = Recorder(self, private_key)
        identity = ("--name", name, "--public-key", client.public_key)
        self.approve_change("client", "enroll", *identity, *ALL_PERMISSIONS, *options)
        return client

    def assign_addresses(self, node_id: int) -> None:
        """Use new ports on a loopback address that depends on the process ID of this run."""
        host = f"127.{64 + os.getpid() // 256 % 128}.{os.getpid() % 256}.{node_id}"
        port = FIRST_PORT + 2 * self._incarnation_counts[node_id]
        for addresses, offset in ((self._peer_addresses, 0), (self.addresses, 1)):
            # Fails if another program has the address, before anything connects to it.
            socket.create_server((host, port + offset)).close()
            addresses[node_id] = f"{host}:{port + offset}"

    def initialize_node(self, node_id: int, settings: str = "") -> str:
        """Prepare a blank node directory and return the public key of its incarnation."""
        self._incarnation_counts[node_id] += 1
        directory = self.get_node_directory(node_id)
        directory.mkdir()
        shutil.copy(self.directory / "cluster.json", directory)
        (directory / "node.toml").write_text(
            f'node_id = {node_id}\ncluster_file = "cluster.json"\ndata_directory = "data"\n'
            f'peer_listen = "{self._peer_addresses[node_id]}"\n'
            f'api_listen = "{self.addresses[node_id]}"\n'
            f'sealing_key = {{ file = "sealing.key" }}\nworker_threads = 2\n{settings}\n'
        )
        return self.run_command("node", "init", "--config", directory / "node.toml")

    def add_nodes(self, node_ids: list[int]) -> None:
        rows = ["node_id,zone,peer_address,api_address,public_key"]
        for node_id in node_ids:
            self.assign_addresses(node_id)
            addresses = f"{self._peer_addresses[node_id]},{self.addresses[node_id]}"
            rows.append(f"{node_id},zone-{node_id % 4},{addresses},{self.initialize_node(node_id)}")
            if self.node_ids:
                self.start_node(node_id)
        (self.directory / "nodes.csv").write_text("\n".join(rows))
        self.approve_change("layout", "add-nodes", "nodes.csv", exit_codes=CHANGE_EXIT_CODES)
        if not self.node_ids:
            for node_id in node_ids:
                shutil.copy(self.directory / "cluster.json", self.get_node_directory(node_id))
                self.start_node(node_id)
        self.node_ids = self.node_ids + node_ids

    def start_node(self, node_id: int) -> None:
        directory = self.get_node_directory(node_id)
        command = [str(self.binary), "node", "run", "--config", "node.toml"]
        with (directory / "log").open("ab") as log:
            # SIGXFSZ stays ignored, so that a write beyond RLIMIT_FSIZE returns an error.
            self.processes[node_id] = subprocess.Popen(
                command,
                cwd=directory,
                env=self.build_environment(node_id),
                stdout=log,
                stderr=log,
                restore_signals=False,
            )

    def build_environment(self, node_id: int) -> dict[str, str]:
        return {}

    def record_exit(self, name: str, exit_code: int, expected_code: int) -> None:
        self.history.write_event("exit", name=name, code=exit_code, expected_code=expected_code)

    def kill_node(self, node_id: int, signal_number: int = signal.SIGKILL) -> None:
        """End the process, and record its exit code and its store."""
        process = self.processes[node_id]
        process.send_signal(signal_number)
        expected_code = 0 if signal_number == signal.SIGTERM else -signal_number
        self.record_exit(f"node {node_id}", process.wait(COMMAND_TIMEOUT_S), expected_code)
        del self.processes[node_id]
        directory = self.get_node_directory(node_id)
        record_store(self.history, node_id, directory / "data/shares", directory / "sealing.key")

    def wait_until_fenced(self, node_id: int, process: subprocess.Popen[bytes]) -> None:
        try:
            self.record_exit(f"fenced node {node_id}", process.wait(60), FENCED_EXIT_CODE)
        finally:
            process.kill()

    def pause_node(self, node_id: int) -> None:
        self.processes[node_id].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.processes[node_id].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume_node(self, node_id: int) -> None:
        self.processes[node_id].send_signal(signal.SIGCONT)

    def destroy_node(self, node_id: int) -> None:
        """Kill a node whose disk is then lost, damaged or restored."""
        self.kill_node(node_id)
        self._damaged_node_ids.add(node_id)
        self.history.write_event("disk_fault", node_ids=[node_id])

    def replace_node(self, node_id: int, settings: str = "") -> None:
        public_key = self.initialize_node(node_id, settings)
        self.start_node(node_id)
        wait_until(f"status of node {node_id}", lambda: self.get_status(node_id))
        command = (
            *("node", "approve", node_id, "--public-key", public_key, "--timeout=2s"),
            f"--peer-address={self._peer_addresses[node_id]}",
            f"--api-address={self.addresses[node_id]}",
        )
        impaired = sorted(filter(self._is_impaired, self.faulty_node_ids - {node_id}))
        result = self.execute_command(*command, *self.approvals)
        is_refused = result.returncode not in CHANGE_EXIT_CODES
        self.history.write_event(
            "approval",
            node_id=node_id,
            impaired_node_ids=impaired,
            is_refused=is_refused,
            stderr=result.stderr,
            recoveries={n: self.get_status(n).get("recovery") for n in self.node_ids if is_refused},
        )
        if is_refused:
            self.approve_change(*command, "--accept-key-loss", exit_codes=CHANGE_EXIT_CODES)

    def _is_impaired(self, node_id: int) -> bool:
        """Return whether a faulty node does not serve, or is still recovering from a disk fault."""
        status = self.get_status(node_id)
        return status.get("state") != "serving" or (
            node_id in self._damaged_node_ids and not status["recovery"]["is_complete"]
        )

    def wait_until_ready(self) -> None:
        """Wait until each node has reported that it is ready and can sign with every peer."""

        def is_ready(node_id: int) -> bool:
            status = self.get_status(node_id)
            return bool(status.get("is_ready")) and all(p["can_sign"] for p in status["peers"])

        for node_id in self.node_ids:
            wait_until(f"readiness of node {node_id}", partial(is_ready, node_id))
        self._damaged_node_ids.clear()

    @contextmanager
    def record_fault(self, name: str, node_ids: list[int]) -> Iterator[None]:
        """Count `node_ids` as faulty from now until every node is ready again."""
        start = time.time()
        self.faulty_node_ids |= set(node_ids)
        try:
            yield
            self.wait_until_ready()
        finally:
            self.history.write_event("fault", name=name, start=start, node_ids=node_ids)
            self.faulty_node_ids -= set(node_ids)
            print(f"{name} {node_ids}: {time.time() - start:.1f} s", flush=True)

    def stop_nodes(self) -> None:
        for process in self.processes.values():
            process.kill()
        for node_id in list(self.processes):
            self.kill_node(node_id)
