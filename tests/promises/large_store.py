"""Rebuilds by ranges, from helpers that have more shares than a start verifies (R7, R11)."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from degradation import DegradableCluster
from history import Json
from recorder import wait_until
from sdk_workload import SdkWorkload, describe_key
from store_reader import EntryDecoder, read_records, unseal_records
from workload import repeat_steps

from keymend import Key

KEY_COUNT = 22_000
# A start verifies this many entries at once.
VERIFIED_ENTRY_COUNT = 16_384
SLOW_REPAIR = "max_repair_rate = 3000"


def falsify_shares(directory: Path) -> list[str]:
    """Change one bit of some shares that a start does not verify, and seal them again.

    Return their key IDs.
    """
    shares_path, key_path = directory / "data/shares", directory / "sealing.key"
    data = bytearray(shares_path.read_bytes())
    owner = (directory / "data/identity").read_bytes()[12:32]
    subkey = blake3(owner + b"shares", key=bytes.fromhex(key_path.read_text())).digest()
    offsets = {bytes(data[offset : offset + 80]): offset for offset in range(0, len(data), 512)}
    records = sorted(unseal_records(shares_path, key_path), key=lambda r: offsets[r[3][:80]])
    # These are late both in the file and in the order of the key IDs.
    late_records = [r for r in records[VERIFIED_ENTRY_COUNT + 2000 :] if r[1] >= "f"]
    for _, _, value, record in late_records:
        share = EntryDecoder(value).read_versions()[0]["share"]
        wrong_value = value.replace(share, share[:9] + bytes([share[9] ^ 1]) + share[10:])
        header, salt = record[:56], os.urandom(24)
        sealed = AESGCM(blake3(salt, key=subkey).digest()).encrypt(bytes(12), wrong_value, header)
        offset = offsets[record[:80]]
        data[offset : offset + len(record)] = header + salt + sealed
    shares_path.write_bytes(data)
    return [record[1] for record in late_records]


class LargeStoreFaults:
    """Needs 5 nodes, so that each holds every key."""

    def __init__(self, cluster: DegradableCluster, sdk: SdkWorkload, seed: int) -> None:
        self._cluster, self._sdk, self._generator = cluster, sdk, random.Random(seed)
        self._keys: list[Json] = []

    def run_faults(self) -> None:
        cluster = self._cluster
        for scheme, count in (("ed25519", KEY_COUNT - 2000), ("ecdsa-secp256k1", 2000)):
            options = (f"--scheme={scheme}", f"--count={count}", "--timeout=60s")
            cluster.run_command("key", "create", *options)
        self._keys = list(map(describe_key, self._sdk.client.list_keys()))
        self._generator.shuffle(self._keys)
        with repeat_steps(self._sdk.build_signing_steps(self._keys)):
            shares = {node_id: self._read_shares(node_id) for node_id in cluster.node_ids}
            self._restart_helpers(*self._generator.sample(cluster.node_ids, 5))
            self._use_wrong_helper(*self._generator.sample(cluster.node_ids, 2))
            for node_id, expected in shares.items():
                count = len(self._read_shares(node_id).items() ^ expected.items())
                cluster.record_comparison(f"P5: changed shares on node {node_id}", count, 0)
            with repeat_steps([(self._refresh_keys, 0.05)]):
                self._crash_replacement(*self._generator.sample(cluster.node_ids, 2))
        cluster.run_command("cluster", "status", "--wait=2m")
        for node_id in cluster.node_ids:
            count = len(self._read_shares(node_id))
            cluster.record_comparison(f"keys on node {node_id}", count, len(self._keys))

    def _read_shares(self, node_id: int) -> dict[str, bytes]:
        directory = self._cluster.get_node_directory(node_id)
        values = dict(read_records(directory / "data/shares", directory / "sealing.key"))
        return {
            key_id: b"".join(version["share"] for version in EntryDecoder(value).read_versions())
            for key_id, value in values.items()
        }

    def _get_repaired_count(self, node_id: int) -> int:
        return int(self._cluster.get_status(node_id).get("recovery", {}).get("repaired", 0))

    def _begin_rebuild(self, node_id: int, repaired_count: int) -> None:
        self._cluster.destroy_node(node_id)
        self._cluster.replace_node(node_id, SLOW_REPAIR)
        wait_until("repairs", lambda: self._get_repaired_count(node_id) >= repaired_count)

    def _refresh_keys(self) -> None:
        keys = self._generator.sample(self._keys, 10)
        outcomes = self._sdk.client.refresh_keys(key["key_id"] for key in keys)
        for key, outcome in zip(keys, outcomes, strict=True):
            if isinstance(outcome, Key):
                self._cluster.record_comparison("P1: refreshed key", describe_key(outcome), key)

    def _restart_helpers(self, node_id: int, *helper_ids: int) -> None:
        """Restart each helper in turn during a rebuild, and then all of them at once."""
        cluster = self._cluster
        with cluster.record_fault("restart_helpers", [node_id, *helper_ids]):
            self._begin_rebuild(node_id, 1)
            for restarted_ids in [*([n] for n in helper_ids[:2]), list(helper_ids)]:
                cluster.restart_nodes(restarted_ids)
                time.sleep(self._generator.uniform(0.5, 1))

    def _use_wrong_helper(self, node_id: int, helper_id: int) -> None:
        """A helper starts with wrong shares. It must exit, and never report a complete recovery."""
        cluster = self._cluster
        with cluster.record_fault("use_wrong_helper", [node_id, helper_id]):
            cluster.destroy_node(helper_id)
            directory = cluster.get_node_directory(helper_id)
            wrong_ids = set(falsify_shares(directory))
            wrong_keys = [key for key in self._keys if key["key_id"] in wrong_ids]
            self._begin_rebuild(node_id, 1)
            is_complete = False
            with ThreadPoolExecutor(1) as executor:
                for _ in range(3):
                    cluster.start_node(helper_id)
                    process = cluster.processes[helper_id]
                    deadline = time.monotonic() + 60
                    while process.poll() is None and time.monotonic() < deadline:
                        keys = self._generator.sample(wrong_keys, 4)
                        executor.submit(self._sdk.sign_with_keys, keys, random.Random())
                        recovery = cluster.get_status(helper_id).get("recovery", {})
                        is_complete |= recovery.get("is_complete", False)
                        time.sleep(0.02)
                    process.kill()
                    cluster.record_exit("helper with wrong shares", process.wait(), 2)
            cluster.record_comparison("R7: complete with wrong shares", is_complete, False)
            # The checks of the stores must not read the falsified one.
            (directory / "data/shares").unlink()
            cluster.replace_node(helper_id)

    def _crash_replacement(self, node_id: int, helper_id: int) -> None:
        """P2: kill the replacement 3 times, beside a helper on a slow link."""
        cluster = self._cluster
        with (
            cluster.record_fault("crash_replacement", [node_id, helper_id]),
            cluster.limit_bandwidth([helper_id]),
        ):
            self._begin_rebuild(node_id, 1000)
            stored_count = 0
            for _ in range(3):
                reported_count = stored_count + self._get_repaired_count(node_id)
                cluster.kill_node(node_id)
                stored_count = len(self._read_shares(node_id))
                missing_count = max(0, reported_count - stored_count)
                cluster.record_comparison("P2: reported shares that are missing", missing_count, 0)
                cluster.start_node(node_id)
                wait_until("repairs", lambda: self._get_repaired_count(node_id) >= 500)
