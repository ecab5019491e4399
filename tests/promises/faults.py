"""The faults. Each ends with every node ready, and records the nodes that it affected."""

import json
import random
import resource
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

from cluster import CHANGE_EXIT_CODES, Cluster
from encoding import hash_with_label
from history import Json
from observer import NodeObserver
from recorder import Recorder, wait_until
from workload import Workload, create_sign_item

# Makes a recovery last a few seconds, so that a second fault can interrupt it.
SLOW_REPAIR = "max_repair_rate = 200"
# A function, and the number of node IDs that it takes; 0 selects all nodes.
Fault = tuple[Callable[..., None], int]


def has_recovery_ended(silent_node_id: int, recovery: Json) -> bool:
    """R6: a few unsettled versions that lost 2 shares in turn may need the silent node's answer."""
    reasons = [[{"holder_unreachable": silent_node_id}, recovery["blocked"]]]
    is_blocked = recovery["block_reasons"] == reasons and recovery["blocked"] <= 5
    return bool(recovery["is_complete"] or (is_blocked and not recovery["pending"]))


class FaultInjector:
    """Chooses the nodes and the delays of each fault from one seeded generator."""

    def __init__(self, cluster: Cluster, workload: Workload, seed: int) -> None:
        self._cluster, self._workload = cluster, workload
        self._generator = random.Random(f"{seed}/faults")
        self._layout_numbers = [1]
        self._node_faults: list[Fault] = [
            (self._kill_nodes, 2),
            (self._pause_nodes, 2),
            (self._fail_writes, 2),
            (self._resume_fenced_process, 1),
            (self._restore_backups, 2),
            (self._corrupt_files, 2),
            (self._destroy_helper, 2),
            (self._crash_recovering_node, 2),
            (self._block_recovery, 3),
            (self._destroy_disks_in_turn, 6),
            (self._restart_cluster, 0),
        ]

    def run_round(self) -> None:
        """Run each fault once in random order, and three more during a layout change."""
        faults = [*self._node_faults, (self._revoke_access, 1), (self._rotate_operators, 1), None]
        faults.append((self._retire_destroyed_node, 2))
        for fault in self._generator.sample(faults, len(faults)):
            self._sleep_randomly()
            if fault:
                self._run_fault(*fault)
            else:
                self._change_layout()

    def upgrade_nodes(self, binary: Path) -> None:
        """Restart one node at a time on `binary`; recover two nodes while the versions differ."""
        cluster = self._cluster
        cluster.binary = binary
        for index, node_id in enumerate(cluster.node_ids):
            with cluster.record_fault("upgrade_node", [node_id]):
                cluster.kill_node(node_id, signal.SIGTERM)
                cluster.start_node(node_id)
                cluster.run_command("cluster", "status", "--wait=2m")
            self._sleep_randomly()
            if index == len(cluster.node_ids) // 3:
                self._run_fault(self._destroy_helper, 2)

    def destroy_three_disks(self) -> None:
        """Lose 3 holders of a random key. Keys stay unrecoverable, so this fault comes last."""
        cluster = self._cluster
        item = {"key_id": self._generator.choice(self._workload.keys[100:200])["key_id"]}
        [outcome] = self._workload.client.send_items(cluster.node_ids[0], "get", [item])
        node_ids = self._generator.sample(outcome["result"]["holders"], 3)
        with cluster.record_fault("destroy_three_disks", node_ids):
            for node_id in node_ids:
                cluster.destroy_node(node_id)
            cluster.history.write_event("quorum_loss", node_ids=node_ids)
            for node_id in node_ids:
                cluster.replace_node(node_id)
        survivor_ids = [n for n in outcome["result"]["holders"] if n not in node_ids]
        with cluster.record_fault("pause_survivors", survivor_ids):
            for node_id in survivor_ids:
                cluster.pause_node(node_id)
            self._read_through_healthy_nodes(item["key_id"])
            for node_id in survivor_ids:
                cluster.resume_node(node_id)
        with cluster.record_fault("kill_replacement", node_ids[:1]):
            cluster.kill_node(node_ids[0])
            self._read_through_healthy_nodes(item["key_id"])
            cluster.start_node(node_ids[0])

    def _read_through_healthy_nodes(self, key_id: str) -> None:
        node_ids = set(self._cluster.node_ids) - self._cluster.faulty_node_ids
        with ThreadPoolExecutor(len(node_ids)) as executor:
            list(executor.map(partial(self._workload.read_statuses, key_ids=[key_id]), node_ids))

    def _run_fault(self, function: Callable[..., None], node_count: int) -> None:
        cluster = self._cluster
        node_ids = self._generator.sample(cluster.node_ids, node_count or len(cluster.node_ids))
        self._workload.inspect_nodes(node_ids)
        with cluster.record_fault(function.__name__.lstrip("_"), node_ids):
            function(*node_ids)
        self._workload.inspect_nodes([n for n in node_ids if n in cluster.node_ids])

    def _sleep_randomly(self) -> None:
        time.sleep(self._generator.uniform(0.3, 1.5))

    def _wait_for_recovery(self, node_id: int, condition: Callable[[Json], object]) -> None:
        def has_progressed() -> bool:
            recovery = self._cluster.get_status(node_id).get("recovery")
            return bool(recovery and condition(recovery))

        wait_until(f"expected recovery status of node {node_id}", has_progressed)

    def _kill_nodes(self, *node_ids: int) -> None:
        for node_id in node_ids:
            self._cluster.kill_node(node_id)
        self._sleep_randomly()
        for node_id in node_ids:
            self._cluster.start_node(node_id)

    def _pause_nodes(self, *node_ids: int) -> None:
        for node_id in node_ids:
            self._cluster.pause_node(node_id)
            self._sleep_randomly()
        time.sleep(self._generator.choice([0, 1, 6]))
        for node_id in node_ids:
            self._cluster.resume_node(node_id)

    def _fail_writes(self, node_id: int, killed_node_id: int) -> None:
        """Fail all writes beyond a random offset; then lift the limit on one node, and kill one."""
        cluster, unlimited = self._cluster, resource.RLIM_INFINITY
        for pid in (cluster.processes[node_id].pid, cluster.processes[killed_node_id].pid):
            size_limit = self._generator.choice([0, self._generator.randrange(400_000)])
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (size_limit, unlimited))
        time.sleep(2)
        self._workload.inspect_nodes([killed_node_id])
        self._kill_nodes(killed_node_id)
        resource.prlimit(cluster.processes[node_id].pid, resource.RLIMIT_FSIZE, (unlimited,) * 2)

    def _resume_fenced_process(self, node_id: int) -> None:
        """Replace a paused node at another address, and resume it during the recovery."""
        cluster = self._cluster
        cluster.pause_node(node_id)
        process = cluster.processes[node_id]
        cluster.history.write_event("disk_fault", node_ids=[node_id])
        try:
            cluster.assign_addresses(node_id)
            cluster.replace_node(node_id, SLOW_REPAIR)
        except BaseException:
            process.kill()
            raise
        process.send_signal(signal.SIGCONT)
        cluster.wait_until_fenced(node_id, process)

    def _take_backup(self, node_id: int) -> None:
        self._cluster.pause_node(node_id)
        directory = self._cluster.get_node_directory(node_id)
        shutil.copytree(directory / "data", directory / "backup")
        self._cluster.resume_node(node_id)

    def _restore_backup(self, node_id: int) -> None:
        self._cluster.destroy_node(node_id)
        directory = self._cluster.get_node_directory(node_id)
        shutil.rmtree(directory / "data")
        (directory / "backup").rename(directory / "data")
        self._cluster.start_node(node_id)

    def _restore_backups(self, *node_ids: int) -> None:
        for node_id in node_ids:
            self._take_backup(node_id)
        time.sleep(2)
        for node_id in node_ids:
            self._restore_backup(node_id)

    def _corrupt_files(self, node_id: int, unreadable_node_id: int) -> None:
        """Flip bits in one node's files and truncate them; fill another's with random bytes."""
        for target_id in (node_id, unreadable_node_id):
            self._cluster.destroy_node(target_id)
            directory = self._cluster.get_node_directory(target_id) / "data"
            # A separate generator, since the number of draws depends on the file sizes.
            generator = random.Random(self._generator.random())
            for path in (directory / "shares", directory / "cluster-state"):
                data = bytearray(path.read_bytes())
                for _ in range(100):
                    data[generator.randrange(len(data))] ^= 0x10
                length = generator.choice([len(data), len(data) // 3])
                is_unreadable = target_id == unreadable_node_id
                path.write_bytes(generator.randbytes(length) if is_unreadable else data[:length])
            self._cluster.start_node(target_id)

    def _begin_slow_recovery(self, node_id: int) -> None:
        self._cluster.destroy_node(node_id)
        self._cluster.replace_node(node_id, SLOW_REPAIR)
        repair_count = self._generator.randint(1, 100)
        self._wait_for_recovery(
            node_id, lambda r: r["repaired"] >= repair_count or r["is_complete"]
        )
        self._workload.inspect_nodes([node_id])

    def _destroy_helper(self, node_id: int, helper_id: int) -> None:
        self._begin_slow_recovery(node_id)
        self._cluster.destroy_node(helper_id)
        self._sleep_randomly()
        self._cluster.replace_node(helper_id)

    def _crash_recovering_node(self, node_id: int, helper_id: int) -> None:
        self._begin_slow_recovery(node_id)
        self._kill_nodes(node_id)
        self._kill_nodes(helper_id)

    def _block_recovery(self, node_id: int, *helper_ids: int) -> None:
        cluster, start = self._cluster, time.time()
        cluster.destroy_node(node_id)
        verdict = cluster.execute_command("cluster", "can-stop", ",".join(map(str, helper_ids)))
        for helper_id in helper_ids:
            cluster.kill_node(helper_id)
        cluster.replace_node(node_id)
        self._wait_for_recovery(
            node_id, lambda r: r["unheard_peers"] == sorted(helper_ids) and not r["pending"]
        )
        cluster.history.write_event(
            "blocked_recovery",
            start=start,
            node_id=node_id,
            stopped_node_ids=helper_ids,
            layout_numbers=self._layout_numbers,
            can_stop_exit_code=verdict.returncode,
            keys=NodeObserver(self._workload.client, node_id).inspect_keys(),
            is_complete=cluster.get_status(node_id)["recovery"]["is_complete"],
        )
        for helper_id in helper_ids:
            cluster.start_node(helper_id)

    def _destroy_disks_in_turn(self, *node_ids: int) -> None:
        """Keep 2 disks lost: destroy the next one as soon as a recovery reports completion."""
        self._cluster.destroy_node(node_ids[0])
        for node_id, next_node_id in pairwise(node_ids):
            self._cluster.destroy_node(next_node_id)
            self._cluster.replace_node(node_id)
            self._wait_for_recovery(node_id, partial(has_recovery_ended, next_node_id))
            if not self._cluster.get_status(node_id).get("recovery", {}).get("is_complete"):
                break
        self._cluster.replace_node(next_node_id)

    def _restart_cluster(self, *node_ids: int) -> None:
        """Kill every node at once, and lose the disks of two."""
        for node_id in node_ids:
            self._cluster.processes[node_id].kill()
        for node_id in node_ids[:2]:
            self._cluster.destroy_node(node_id)
        self._kill_nodes(*node_ids[2:])
        for node_id in node_ids[2:]:
            self._wait_for_recovery(node_id, lambda _: True)
        for node_id in node_ids[:2]:
            self._cluster.replace_node(node_id)

    def _change_layout(self) -> None:
        """Add one node and drain another, with random faults while the keys move slowly."""
        cluster = self._cluster
        drained_node_id = self._generator.choice(cluster.node_ids)
        first_fault, *other_faults = self._generator.sample(self._node_faults, 3)
        cluster.approve_change("layout", "set-rate", 4)
        self._add_node()
        self._run_fault(*first_fault)
        self._drain_node(drained_node_id)
        for fault in other_faults:
            self._sleep_randomly()
            self._run_fault(*fault)
        cluster.approve_change("layout", "set-rate", 50)
        with cluster.record_fault("retire_node", [drained_node_id]):
            self._retire_layouts(drained_node_id)
            cluster.wait_until_fenced(drained_node_id, cluster.processes.pop(drained_node_id))

    def _retire_layouts(self, drained_node_id: int) -> None:
        """Retire the old layouts at the first moment at which the command permits it."""
        cluster = self._cluster
        cluster.node_ids = [n for n in cluster.node_ids if n != drained_node_id]
        command = ("layout", "retire", *cluster.approvals)
        wait_until(
            "layout retirement",
            lambda: cluster.execute_command(*command).returncode in CHANGE_EXIT_CODES,
        )
        del self._layout_numbers[:-1]

    def _add_node(self) -> None:
        node_id = max(self._cluster.addresses) + 1
        with self._cluster.record_fault("add_node", [node_id]):
            self._cluster.add_nodes([node_id])
        self._layout_numbers.append(self._layout_numbers[-1] + 1)

    def _drain_node(self, node_id: int) -> None:
        self._cluster.approve_change("layout", "drain", node_id, exit_codes=CHANGE_EXIT_CODES)
        self._layout_numbers.append(self._layout_numbers[-1] + 1)

    def _retire_destroyed_node(self, node_id: int, restored_node_id: int) -> None:
        """Drain a destroyed node, and then restore a backup that has only a retired layout."""
        self._take_backup(restored_node_id)
        self._add_node()
        self._cluster.destroy_node(node_id)
        self._drain_node(node_id)
        self._retire_layouts(node_id)
        self._restore_backup(restored_node_id)

    def _send_probes(self, client: Recorder, keys: list[Json], restored_node_id: int) -> None:
        """Sign through the restored node from its first answer on, and through every other node."""
        self._wait_for_recovery(restored_node_id, lambda _: True)
        generator = random.Random(self._generator.random())
        for node_id in self._cluster.node_ids:
            for entry_node_id in (restored_node_id, node_id):
                items = [create_sign_item(generator, key) for key in keys]
                client.send_items(entry_node_id, "sign", items)

    def _revoke_access(self, node_id: int) -> None:
        """Revoke a client, disable a key and destroy another; restore a backup from before that."""
        cluster, workload = self._cluster, self._workload
        name = f"former-{self._generator.getrandbits(32)}"
        client = cluster.enroll_client(name)
        keys = [workload.keys[self._generator.randrange(5)], workload.keys.pop(20)]
        disabled_id, destroyed_id = (key["key_id"] for key in keys)
        self._send_probes(client, keys, node_id)
        self._take_backup(node_id)
        start = time.time()
        cluster.approve_change("client", "revoke", name)
        cluster.history.write_event("revocation", start=start, client=client.public_key)
        cluster.approve_change("key", "schedule-destruction", destroyed_id, "--waiting-period=1s")
        cluster.approve_change("key", "disable", disabled_id)
        times = {"start": start, "confirmed": time.time()}
        workload.read_statuses(node_id, [disabled_id, destroyed_id])
        time.sleep(1)
        cluster.approve_change("key", "destroy", destroyed_id)
        cluster.history.write_event("destruction", key_id=destroyed_id, **times)
        self._restore_backup(node_id)
        self._send_probes(client, workload.keys[5:9], node_id)
        self._send_probes(workload.client, keys, node_id)
        cluster.wait_until_ready()
        workload.read_statuses(node_id, [disabled_id, destroyed_id])
        times["released"] = time.time()
        cluster.approve_change("key", "enable", disabled_id)
        cluster.history.write_event("disabled", key_id=disabled_id, **times)

    def _rotate_operators(self, node_id: int) -> None:
        """Rotate, restore an older backup, and submit an enrolment by the retired operators."""
        cluster = self._cluster
        name = f"rotation-{self._generator.getrandbits(32)}"
        old_file = cluster.directory / f"{name}.json"
        shutil.copy(cluster.directory / "cluster.json", old_file)
        client = cluster.enroll_client(name, "--offline", "--cluster", old_file)
        cluster.history.write_event("revocation", client=client.public_key)
        self._take_backup(node_id)
        operators, approvals = cluster.generate_operators(name)
        cluster.approve_change("operator", "rotate", *operators, *approvals)
        cluster.approvals = approvals
        self._restore_backup(node_id)
        self._wait_for_recovery(node_id, lambda _: True)
        for entry_node_id in (node_id, *cluster.node_ids):
            cluster.send_request(entry_node_id, "/v1/cluster", old_file.read_text())
        self._send_probes(client, self._workload.keys[5:9], node_id)
        # T6: a node that applied the enrolment before it learned of the rotation reports it as
        # omitted, and `layout retire` is refused until the operators lift it.
        changes = json.loads(old_file.read_text())["changes"]
        [body] = (change["body"] for change in changes if client.public_key in change["body"])
        digest = hash_with_label("change", body.encode())[:16].hex()
        cluster.wait_until_ready()
        if digest in cluster.send_request(node_id, "/v1/status")["result"]["omitted_changes"]:
            cluster.approve_change("operator", "lift", digest)
            # This branch depends on timing, so it must not draw from the seeded generator.
            item = create_sign_item(random.Random(digest), self._workload.keys[5])
            client.send_items(node_id, "sign", [item])
