"""Slow and partial failures, also beside rebuilds and moves, and interrupted maintenance."""

import json
import os
import random
import signal
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from itertools import combinations

from cluster import CHANGE_EXIT_CODES
from degradation import CLIENTS, DegradableCluster
from history import Json
from recorder import Recorder, wait_until
from store_reader import read_records, read_store
from workload import NAMESPACE

# Above the 5.5 s after which a silent peer is reported.
FAULT_DURATION_S = 6
MAX_AGE_S = 20
Degradation = Callable[[list[int]], AbstractContextManager[None]]


class PartialFaultInjector:
    """Each fault ends with every node ready."""

    def __init__(self, cluster: DegradableCluster, client: Recorder, seed: int) -> None:
        self._cluster, self._client = cluster, client
        self._generator = random.Random(f"{seed}/partial-faults")
        self._degradations: list[Degradation] = [
            self._cut_from_all,
            self._cut_from_peers,
            self._cut_from_clients,
            self._cut_from_next_zone,
            self._cut_outbound,
            cluster.lose_packets,
            cluster.limit_bandwidth,
            cluster.throttle_cpu,
            cluster.stall_disks,
        ]

    def degrade_zones(self) -> None:
        """Apply each degradation to a zone. Beside every second one, rebuild another node."""
        degradations = self._generator.sample(self._degradations, len(self._degradations))
        for index, degradation in enumerate(degradations):
            self._degrade_zone(degradation, has_rebuild=index % 2 == 1)
        self._flap_zone()

    def maintain_cluster(self) -> None:
        self._kill_all_nodes(has_stall=False)
        self._reseal_node()
        self._refresh_on_schedule()
        self._move_keys()
        self._kill_all_nodes(has_stall=True)

    def query_audit_logs(self) -> None:
        """Query a copy of the killed nodes' logs without those of 2 node IDs, 3 times."""
        cluster = self._cluster
        pairs = list(combinations(cluster.addresses, 2))
        for omitted_ids in self._generator.sample(pairs, 3):
            directories = [
                path
                for path in cluster.directory.glob("node-*-*/data/audit")
                if int(path.parents[1].name.split("-")[1]) not in omitted_ids
            ]
            result = cluster.execute_command("audit", "query", "--json", "--logs", *directories)
            fields = ("client", "item_hash", "verification")
            cluster.history.write_event(
                "audit_query",
                omitted_node_ids=omitted_ids,
                exit_code=result.returncode,
                stderr=result.stderr,
                rows=[
                    [row[f] for f in fields] for row in map(json.loads, result.stdout.splitlines())
                ],
            )

    def _list_zone(self, zone: int) -> list[int]:
        return [node_id for node_id in self._cluster.node_ids if node_id % 4 == zone % 4]

    def _list_others(self, node_ids: list[int]) -> list[int]:
        return [node_id for node_id in self._cluster.node_ids if node_id not in node_ids]

    def _cut_from_all(self, node_ids: list[int]) -> AbstractContextManager[None]:
        return self._cluster.cut_paths(node_ids, [CLIENTS, *self._list_others(node_ids)])

    def _cut_from_peers(self, node_ids: list[int]) -> AbstractContextManager[None]:
        return self._cluster.cut_paths(node_ids, self._list_others(node_ids))

    def _cut_from_clients(self, node_ids: list[int]) -> AbstractContextManager[None]:
        return self._cluster.cut_paths(node_ids, [CLIENTS])

    def _cut_from_next_zone(self, node_ids: list[int]) -> AbstractContextManager[None]:
        return self._cluster.cut_paths(node_ids, self._list_zone(node_ids[0] + 1))

    def _cut_outbound(self, node_ids: list[int]) -> AbstractContextManager[None]:
        receivers = [CLIENTS, *self._list_others(node_ids)]
        return self._cluster.cut_paths(node_ids, receivers, is_one_way=True)

    def _degrade_zone(self, degradation: Degradation, has_rebuild: bool) -> None:
        """With a rebuild, only one node of the zone is degraded, so that each key has 3 helpers."""
        cluster, zone = self._cluster, self._generator.randrange(4)
        node_ids = self._list_zone(zone)[: 1 if has_rebuild else None]
        rebuilt_ids = self._list_zone(zone + 2)[:1] if has_rebuild else []
        name = degradation.__name__.lstrip("_") + "_and_rebuild" * has_rebuild
        with cluster.record_fault(name, node_ids + rebuilt_ids), degradation(node_ids):
            deadline = time.monotonic() + FAULT_DURATION_S
            for node_id in rebuilt_ids:
                cluster.destroy_node(node_id)
                cluster.replace_node(node_id)
            time.sleep(max(0, deadline - time.monotonic()))

    def _flap_zone(self) -> None:
        cluster, zone = self._cluster, self._generator.randrange(4)
        node_ids, rebuilt_id = self._list_zone(zone), self._list_zone(zone + 1)[0]
        with cluster.record_fault("flap_zone_and_rebuild", [*node_ids, rebuilt_id]):
            cluster.destroy_node(rebuilt_id)
            cluster.replace_node(rebuilt_id, "max_repair_rate = 100")
            for _ in range(5):
                with self._cut_from_all(node_ids):
                    time.sleep(self._generator.uniform(0.1, 2))
                time.sleep(self._generator.uniform(0.1, 0.5))

    def _kill_all_nodes(self, has_stall: bool) -> None:
        """T4: the last requests are only in the audit rings, or in the runtime directories."""
        cluster = self._cluster
        with (
            cluster.record_fault("kill_all_nodes" + "_in_stall" * has_stall, cluster.node_ids),
            cluster.stall_disks(cluster.node_ids if has_stall else []),
        ):
            time.sleep(4 if has_stall else 0)
            cluster.restart_nodes(cluster.node_ids)

    def _reseal_node(self) -> None:
        """D4: kill `node reseal` after increasing delays, and then let it finish."""
        cluster, node_id = self._cluster, self._generator.choice(self._cluster.node_ids)
        directory = cluster.get_node_directory(node_id)
        shares_path, key_path = directory / "data/shares", directory / "sealing.key"
        config_path, old_config_path = directory / "node.toml", directory / "old.toml"
        with cluster.record_fault("reseal_node", [node_id]):
            cluster.kill_node(node_id)
            store = read_store(shares_path, key_path)
            old_key_path = key_path.rename(directory / "old.key")
            key_path.touch(0o600)
            key_path.write_text(os.urandom(32).hex())
            old_config_path.write_text(config_path.read_text().replace("sealing.key", "old.key"))
            command = ("node", "reseal", "--config", config_path, "--old-config", old_config_path)
            for index in range(25):
                cluster.interrupt_command(0.003 * index, *command)
            cluster.run_command(*command)
            is_unchanged = read_store(shares_path, key_path) == store
            cluster.record_comparison("D4: the resealed shares are unchanged", is_unchanged, True)
            record_count = sum(
                len(read_records(path, old_key_path)) for path in directory.rglob("shares")
            )
            cluster.record_comparison("D4: records that the old key opens", record_count, 0)
            result = cluster.execute_command("node", "run", "--config", old_config_path)
            cluster.record_exit("node run with the old sealing key", result.returncode, 2)
            cluster.start_node(node_id)

    def _list_keys(self) -> list[Json]:
        keys: list[Json] = []

        def read_keys() -> list[Json]:
            node_id = self._cluster.node_ids[0]
            keys.extend(self._client.read_pages(node_id, "list", namespace=NAMESPACE) or [])
            return keys

        wait_until("listing", read_keys)
        return keys

    def _refresh_on_schedule(self) -> None:
        """A pass beside a dead holder exits with 4. After exit code 0, no earlier key is due."""
        cluster, node_id = self._cluster, self._generator.choice(self._cluster.node_ids[1:])
        command = ("refresh", "schedule", f"--max-age={MAX_AGE_S}s", f"--namespace={NAMESPACE}")
        key_ids = {key["key_id"] for key in self._list_keys()}
        with cluster.record_fault("kill_node_in_scheduled_refresh", [node_id]):
            process = cluster.start_command(*command)
            time.sleep(1)
            cluster.kill_node(node_id)
            time.sleep(1)
            process.send_signal(signal.SIGTERM)
            cluster.record_exit("refresh schedule after SIGTERM", process.wait(10), 0)
            result = cluster.execute_command(*command, "--once")
            cluster.record_exit("refresh schedule beside a dead holder", result.returncode, 4)
            cluster.start_node(node_id)
        starts: list[float] = []

        def run_pass() -> bool:
            """A refresh of the workload can conflict with one of the pass."""
            starts.append(time.time())
            return cluster.execute_command(*command, "--once").returncode == 0

        wait_until("complete pass of refresh schedule", run_pass)
        min_version = (starts[-1] - 0.75 * MAX_AGE_S) * 1000
        fresh_ids = {key["key_id"] for key in self._list_keys() if key["version"] >= min_version}
        cluster.record_comparison("due keys after a pass", sorted(key_ids - fresh_ids), [])

    def _move_keys(self) -> None:
        """Add a node and drain another at the throttled default rate, beside 2 degradations."""
        cluster = self._cluster
        added_id, drained_id = max(cluster.addresses) + 1, self._generator.choice(cluster.node_ids)
        with cluster.record_fault("add_node", [added_id]):
            cluster.add_nodes([added_id])
        cluster.approve_change("layout", "drain", drained_id, exit_codes=CHANGE_EXIT_CODES)
        for index, degradation in enumerate(self._generator.sample(self._degradations, 2)):
            self._degrade_zone(degradation, has_rebuild=index == 1)
        with cluster.record_fault("retire_node", [drained_id]):
            cluster.node_ids = self._list_others([drained_id])
            command = ("layout", "retire", *cluster.approvals)
            wait_until(
                "layout retirement",
                lambda: cluster.execute_command(*command).returncode in CHANGE_EXIT_CODES,
            )
            cluster.wait_until_fenced(drained_id, cluster.processes.pop(drained_id))
