"""A cluster whose nodes can be slow or partly reachable. It needs its own network namespace."""

import signal
import subprocess
import time
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from cluster import Cluster
from history import HistoryWriter
from workload import repeat_steps

# The node ID that stands for all clients, whose source address is 127.0.0.1.
CLIENTS = 0
DROP_CLASS, SLOW_CLASS = "1:1", "1:2"
# The low 4 bits of the IP header's checksum, which differs from packet to packet.
ONE_PACKET_IN_16 = "match u8 0 0x0f at 11"


def run_tc(commands: Iterable[str]) -> None:
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def prepare_loopback() -> None:
    """Enable the loopback device of a new network namespace, and add the traffic classes."""
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
    run_tc(
        [
            "qdisc add dev lo root handle 1: htb",
            f"class add dev lo parent 1: classid {DROP_CLASS} htb rate 1mbit",
            f"qdisc add dev lo parent {DROP_CLASS} pfifo limit 0",
            f"class add dev lo parent 1: classid {SLOW_CLASS} htb rate 4mbit quantum 9000",
        ]
    )


class DegradableCluster(Cluster):
    """Nodes with an odd ID write their audit ring with a thread, and the others with io_uring."""

    def __init__(self, binary: Path, directory: Path, history: HistoryWriter) -> None:
        super().__init__(binary, directory, history)
        self._library_path = directory / "stall_disk.so"
        source_path = Path(__file__).with_name("stall_disk.c")
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", self._library_path, source_path], check=True
        )

    def initialize_node(self, node_id: int, settings: str = "") -> str:
        audit = f"use_io_uring = {str(node_id % 2 == 0).lower()}, max_file_size = 1000000"
        return super().initialize_node(
            node_id, f"{settings}\nmin_backup_waiting_period_h = 0\naudit = {{ {audit} }}"
        )

    def build_environment(self, node_id: int) -> dict[str, str]:
        runtime_directory = self.get_node_directory(node_id) / "runtime"
        runtime_directory.mkdir(exist_ok=True)
        return {
            "LD_PRELOAD": str(self._library_path),
            "STALL_FILE": str(self.directory / f"stall-{node_id}"),
            "RUNTIME_DIRECTORY": str(runtime_directory),
        }

    def record_comparison(self, name: str, actual: object, expected: object) -> None:
        self.history.write_event("comparison", name=name, actual=actual, expected=expected)

    def start_command(self, *arguments: object) -> subprocess.Popen[bytes]:
        with (self.directory / "commands.log").open("ab") as log:
            command = [str(self.binary), *map(str, arguments)]
            return subprocess.Popen(command, cwd=self.directory, env={}, stdout=log, stderr=log)

    def interrupt_command(self, delay_s: float, *arguments: object) -> None:
        process = self.start_command(*arguments)
        time.sleep(delay_s)
        process.kill()
        process.wait()

    def restart_nodes(self, node_ids: list[int]) -> None:
        """Kill all of `node_ids` at one instant, and start them again."""
        for node_id in node_ids:
            self.processes[node_id].kill()
        for node_id in node_ids:
            self.kill_node(node_id)
        for node_id in node_ids:
            self.start_node(node_id)

    def _get_host(self, node_id: int) -> str:
        return "127.0.0.1" if node_id == CLIENTS else self.addresses[node_id].split(":")[0]

    @contextmanager
    def _classify_packets(self, selectors: list[str], traffic_class: str) -> Iterator[None]:
        prefix = f"dev lo parent 1: prio {traffic_class[-1]}"
        run_tc(f"filter add {prefix} protocol ip u32 {s} flowid {traffic_class}" for s in selectors)
        try:
            yield
        finally:
            run_tc([f"filter del {prefix}"])

    def cut_paths(
        self, senders: list[int], receivers: list[int], is_one_way: bool = False
    ) -> AbstractContextManager[None]:
        pairs = [(self._get_host(s), self._get_host(r)) for s in senders for r in receivers]
        pairs += [] if is_one_way else [pair[::-1] for pair in pairs]
        selectors = [f"match ip src {source} match ip dst {target}" for source, target in pairs]
        return self._classify_packets(selectors, DROP_CLASS)

    def lose_packets(self, node_ids: list[int]) -> AbstractContextManager[None]:
        selectors = [f"match ip src {self._get_host(n)} {ONE_PACKET_IN_16}" for n in node_ids]
        return self._classify_packets(selectors, DROP_CLASS)

    def limit_bandwidth(self, node_ids: list[int]) -> AbstractContextManager[None]:
        """All that `node_ids` send shares one queue of 4 Mbit/s."""
        selectors = [f"match ip src {self._get_host(node_id)}" for node_id in node_ids]
        return self._classify_packets(selectors, SLOW_CLASS)

    def throttle_cpu(self, node_ids: list[int]) -> AbstractContextManager[None]:
        """Stop `node_ids` for 90 ms of each 100 ms."""
        processes = [self.processes[node_id] for node_id in node_ids]

        def pause_processes() -> None:
            for signal_number, delay_s in ((signal.SIGSTOP, 0.09), (signal.SIGCONT, 0)):
                for process in processes:
                    process.send_signal(signal_number)
                time.sleep(delay_s)

        return repeat_steps([(pause_processes, 0.01)])

    @contextmanager
    def stall_disks(self, node_ids: list[int]) -> Iterator[None]:
        paths = [self.directory / f"stall-{node_id}" for node_id in node_ids]
        for path in paths:
            path.touch()
        try:
            yield
        finally:
            for path in paths:
                path.unlink()
