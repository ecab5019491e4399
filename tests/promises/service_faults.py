"""Faults that follow each round: a shutdown, an overload, stray proposals and misread records."""

import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from cluster import CHANGE_EXIT_CODES, Cluster
from faults import SLOW_REPAIR
from history import Json
from recorder import Recorder, wait_until
from store_reader import list_sealed_records, list_unerased_keys, read_store
from workload import Workload, create_sign_item

OVERLOAD_BATCH_SIZE = 500
OVERLOAD_HINTS = ("", "remaining_ms=300", "remaining_ms=100&age_ms=200", "speculative=true")


def damage_records(path: Path, key_id: str) -> list[tuple[bytes, bytes]]:
    """Flip a bit in each record of `key_id`, and return its original and its damaged bytes."""
    data = path.read_bytes()
    records = [record for record in list_sealed_records(data) if record[16:56].hex() == key_id]
    pairs = [(record, record[:-1] + bytes([record[-1] ^ 1])) for record in records]
    for original, damaged in pairs:
        data = data.replace(original, damaged)
    path.write_bytes(data)
    return pairs


def restore_records(path: Path, pairs: list[tuple[bytes, bytes]]) -> bool:
    """Undo `damage_records`, and return whether the file still had every damaged record."""
    data = path.read_bytes()
    is_retained = bool(pairs) and all(damaged in data for _, damaged in pairs)
    for original, damaged in pairs:
        data = data.replace(damaged, original)
    path.write_bytes(data)
    return is_retained


def erase_damage(cluster: Cluster, node_id: int) -> None:
    """D1: reported damage, and the replaced shares in its pages, are erased only on command."""
    directory = cluster.get_node_directory(node_id)
    paths = (directory / "data/shares", directory / "sealing.key")
    store, unerased_key_ids = read_store(*paths), list_unerased_keys(*paths)
    command = ("node", "erase-damage", "--config", directory / "node.toml")
    cluster.run_command(*command, "--accept-key-loss")
    is_unchanged = read_store(*paths) == store
    cluster.history.write_event(
        "damage_erasure",
        node_id=node_id,
        is_unchanged=is_unchanged,
        unerased_key_ids=unerased_key_ids,
    )


class ServiceFaultInjector:
    """Has its own generator, so it does not affect the schedule of a FaultInjector."""

    def __init__(self, cluster: Cluster, workload: Workload, seed: int) -> None:
        self._cluster, self._workload = cluster, workload
        self._generator = random.Random(f"{seed}/service-faults")

    def run_round(self) -> None:
        self._terminate_node(*self._choose_nodes(3))
        self._overload_node(*self._choose_nodes(3))
        self._post_proposals(*self._choose_nodes(1))
        self._misread_key()

    def _choose_nodes(self, node_count: int) -> list[int]:
        return self._generator.sample(self._cluster.node_ids, node_count)

    def _create_items(self, item_count: int) -> list[Json]:
        keys = self._generator.choices(self._workload.keys[:10], k=item_count)
        return [create_sign_item(self._generator, key) for key in keys]

    def _terminate_node(self, node_id: int, *killed_node_ids: int) -> None:
        """Sign through a node from SIGTERM until its exit, while some keys need it as a signer."""
        cluster, process = self._cluster, self._cluster.processes[node_id]

        def is_ready() -> bool:
            return "result" in cluster.send_request(node_id, "/readyz")

        def probe_until_exit() -> bool:
            readiness.append((time.time(), is_ready()))
            self._workload.client.send_items(node_id, "sign", next(batches))
            return process.poll() is not None

        # The number of probes varies, so they must not draw from the seeded generator.
        generator, keys = random.Random(self._generator.random()), self._workload.keys[:10]
        batches = iter(lambda: [create_sign_item(generator, key) for key in keys], None)
        readiness: list[tuple[float, bool]] = []
        wait_until(f"/readyz of node {node_id}", is_ready)
        with cluster.record_fault("terminate_node", [node_id, *killed_node_ids]):
            for killed_node_id in killed_node_ids:
                cluster.kill_node(killed_node_id)
            start = time.time()
            process.send_signal(signal.SIGTERM)
            wait_until(f"exit of node {node_id}", probe_until_exit)
            cluster.history.write_event(
                "shutdown", start=start, node_id=node_id, readiness=readiness
            )
            cluster.kill_node(node_id, signal.SIGTERM)
            for stopped_node_id in (node_id, *killed_node_ids):
                cluster.start_node(stopped_node_id)

    def _overload_node(self, entry_node_id: int, destroyed_id: int, killed_id: int) -> None:
        """A second client sends large batches during a rebuild, while a helper crashes."""
        cluster = self._cluster
        client = cluster.enroll_client(f"bulk-{self._generator.getrandbits(32)}")
        cluster.history.write_event("overload", client=client.public_key)
        with (
            cluster.record_fault("overload_node", [destroyed_id, killed_id]),
            ThreadPoolExecutor(len(OVERLOAD_HINTS)) as executor,
        ):
            cluster.destroy_node(destroyed_id)
            cluster.replace_node(destroyed_id, SLOW_REPAIR)
            send_batch = partial(client.send_items, entry_node_id, "sign")
            futures = [
                executor.submit(send_batch, self._create_items(OVERLOAD_BATCH_SIZE), hint)
                for hint in 2 * OVERLOAD_HINTS
            ]
            time.sleep(self._generator.uniform(0.1, 0.5))
            cluster.kill_node(killed_id)
            cluster.start_node(killed_id)
            for future in futures:
                future.result()

    def _propose_client(self, *options: str) -> tuple[Recorder, Path]:
        """Return a client, and a proposal to enroll it that has all approvals."""
        name = f"proposed-{self._generator.getrandbits(32)}"
        path = self._cluster.directory / f"{name}.json"
        return self._cluster.enroll_client(name, "--propose", path, *options), path

    def _post_proposals(self, node_id: int) -> None:
        """Post approved proposals without a valid submission, also to a recovering node."""
        cluster = self._cluster
        expired, abandoned, submitted = (
            self._propose_client(*options) for options in (["--expires-in=5s"], [], [])
        )
        expiry_time = time.time() + 5
        changes = json.loads((cluster.directory / "cluster.json").read_text())["changes"]
        other_submission = next(c["submission"] for c in changes if "submission" in c)
        with cluster.record_fault("post_proposals", [node_id]):
            cluster.destroy_node(node_id)
            cluster.replace_node(node_id, SLOW_REPAIR)
            for client, path in (expired, abandoned):
                cluster.history.write_event("revocation", client=client.public_key)
                proposal = json.loads(path.read_text())
                for change in (proposal, {**proposal, "submission": other_submission}):
                    body = json.dumps({"cluster_id": cluster.cluster_id, "changes": [change]})
                    for entry_node_id in (node_id, *cluster.node_ids):
                        cluster.send_request(entry_node_id, "/v1/cluster", body)
                        client.send_items(entry_node_id, "sign", self._create_items(1))
            submit = ("proposal", "submit", cluster.approvals[0])
            cluster.run_command(*submit, submitted[1], exit_codes=CHANGE_EXIT_CODES)
        time.sleep(max(0, expiry_time - time.time()))
        result = cluster.execute_command(*submit, expired[1])
        cluster.record_exit("submission of an expired proposal", result.returncode, 1)
        for _, path in (expired, abandoned, submitted):
            body = json.loads(path.read_text())["body"]
            cluster.history.write_event("proposal", body=body, is_submitted=path == submitted[1])

    def _misread_key(self) -> None:
        """Start all 5 holders of a key with a damaged record of it, and then undo the damage."""
        cluster, client = self._cluster, self._workload.client
        # The history omits this creation, since the key may be reported as lost meanwhile.
        request_id = self._generator.randbytes(16).hex()
        item = {"request_id": request_id, "namespace": "misread", "scheme": "ecdsa-secp256k1"}
        key: Json = {}

        def create_key() -> Json:
            [outcome] = client.exchange_items(cluster.node_ids[0], "create", [item])
            key.update(outcome.get("result", {}))
            return key

        wait_until("key in the namespace misread", create_key)
        directories = {node_id: cluster.get_node_directory(node_id) for node_id in key["holders"]}
        with cluster.record_fault("misread_key", key["holders"]):
            for node_id in directories:
                cluster.kill_node(node_id)
            records = {}
            for node_id, directory in directories.items():
                records[node_id] = damage_records(directory / "data/shares", key["key_id"])
                cluster.start_node(node_id)
            cluster.wait_until_ready()
            # Nodes look for erasable damage once a second, and the clients cause further writes.
            time.sleep(3)
            for node_id, directory in directories.items():
                cluster.kill_node(node_id)
                command = ("node", "erase-damage", "--config", directory / "node.toml")
                cluster.history.write_event(
                    "damage",
                    node_id=node_id,
                    key_id=key["key_id"],
                    exit_code=cluster.execute_command(*command).returncode,
                    is_retained=restore_records(directory / "data/shares", records[node_id]),
                )
            for node_id in directories:
                cluster.start_node(node_id)
        for node_id in cluster.node_ids:
            client.send_items(node_id, "sign", [create_sign_item(self._generator, key)])
