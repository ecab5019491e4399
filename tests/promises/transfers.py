"""An import, a backup and two restores, each of which is interrupted (P9, I1 to I4, X1 to X3)."""

import json
import random
import time
from pathlib import Path

from cluster import CHANGE_EXIT_CODES
from coincurve import PublicKey
from degradation import DegradableCluster
from encoding import SCHEME_TAGS
from history import Json
from nacl.bindings import crypto_scalarmult_ed25519_base_noclamp
from recorder import wait_until
from sdk_workload import SdkWorkload, describe_key
from store_checks import ED25519_ORDER, SECP256K1_ORDER
from workload import repeat_steps

KEY_COUNT = 300
DEALER_INDEXES = (1, 3)
CUSTODIAN_INDEXES = (1, 2, 3, 4, 5)
MAX_ATTEMPT_COUNT = 4
ARCHIVE = "--archive=archive"


def write_sources(directory: Path, generator: random.Random) -> dict[str, str]:
    """Write a manifest and 2-of-3 Shamir shares. Return the public key of each name."""
    manifest, public_keys = ["scheme,public_key,name"], {}
    shares = {index: ["public_key,index,share"] for index in DEALER_INDEXES}
    for number in range(KEY_COUNT):
        scheme = list(SCHEME_TAGS)[number % 3]
        order, direction = (ED25519_ORDER, -1) if scheme == "ed25519" else (SECP256K1_ORDER, 1)
        secret, slope = generator.randrange(order), generator.randrange(order)
        if scheme == "ed25519":
            public_key = crypto_scalarmult_ed25519_base_noclamp(secret.to_bytes(32)[::-1]).hex()
        else:
            public_key = PublicKey.from_secret(secret.to_bytes(32)).format().hex()
        public_keys[f"imported-{number}"] = public_key
        manifest.append(f"{scheme},{public_key},imported-{number}")
        for index, rows in shares.items():
            share = ((secret + slope * index) % order).to_bytes(32)[::direction]
            rows.append(f"{public_key},{index},{share.hex()}")
    (directory / "manifest.csv").write_text("\n".join(manifest))
    for index, rows in shares.items():
        (directory / f"shares-{index}.csv").write_text("\n".join(rows))
    return public_keys


class TransferFaults:
    """The SDK signs with the created keys throughout."""

    def __init__(self, cluster: DegradableCluster, sdk: SdkWorkload, seed: int) -> None:
        self._cluster, self._sdk, self._generator = cluster, sdk, random.Random(seed)

    def run_faults(self) -> None:
        cluster = self._cluster
        for scheme in SCHEME_TAGS:
            cluster.run_command("key", "create", f"--scheme={scheme}", f"--count={KEY_COUNT // 3}")
        created_keys = list(map(describe_key, self._sdk.client.list_keys()))
        with repeat_steps(self._sdk.build_signing_steps(created_keys)):
            self._import_keys()
            keys = list(map(describe_key, self._sdk.client.list_keys()))
            self._export_keys()
            # The load uses the first keys most, so the restriction concerns the last ones.
            disabled_ids = [key["key_id"] for key in keys[-30:]]
            cluster.approve_change("key", "disable", *disabled_ids)
            cluster.run_command("backup", "export", ARCHIVE)
            for number, node_count in enumerate((3, 5)):
                self._restore_keys(f"restore-{number}.plan", node_count)
                self._check_keys(keys, disabled_ids)

    def _interrupt_command(self, *arguments: object) -> None:
        """Kill a command, and kill a node during its repetition."""
        cluster, node_id = self._cluster, self._generator.choice(self._cluster.node_ids)
        with cluster.record_fault(f"interrupt {arguments[:2]}", [node_id]):
            cluster.interrupt_command(self._generator.uniform(0.2, 0.6), *arguments)
            process = cluster.start_command(*arguments, "--timeout=3s")
            time.sleep(self._generator.uniform(0.1, 0.5))
            cluster.restart_nodes([node_id])
            process.wait(240)

    def _run_plan(self, prefix: list[str], plan: str, dealers: list[list[str]]) -> None:
        """Repeat `open`, `deal` and `run` until the latter succeeds, as the manual prescribes."""
        cluster, outputs = self._cluster, []
        sources = [ARCHIVE] if "restore" in prefix else []
        for attempt in range(MAX_ATTEMPT_COUNT):
            cluster.run_command(*prefix, "open", f"--plan={plan}", *sources)
            link = f"--operator-link={cluster.run_command('import', 'operator-link')}"
            for index, arguments in enumerate(dealers):
                outputs.append(f"{plan}-{attempt}-{index}.dealings")
                options = (f"--plan={plan}", link, f"--output={outputs[-1]}")
                cluster.run_command(*prefix, "deal", *arguments, *sources, *options)
            command = (*prefix, "run", f"--plan={plan}", *outputs)
            if attempt == 0:
                self._interrupt_command(*command)
            result = cluster.execute_command(*command)
            if result.returncode == 0:
                return
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")

    def _import_keys(self) -> None:
        cluster = self._cluster
        public_keys = write_sources(cluster.directory, self._generator)
        dealers = [
            f"--dealer={cluster.run_command('import', 'keygen', f'dealer-{index}.key')}"
            for index in DEALER_INDEXES
        ]
        cluster.approve_change("import", "propose", "manifest.csv", "--plan=import.plan", *dealers)
        arguments = [
            [f"shares-{index}.csv", "--format=shamir", f"--dealer-key=dealer-{index}.key"]
            for index in DEALER_INDEXES
        ]
        self._run_plan(["import"], "import.plan", arguments)
        keys = [key for key in self._sdk.client.list_keys() if key.is_imported]
        listed = sorted([key.name, key.group_public_key.hex()] for key in keys)
        cluster.record_comparison("I3: imported keys", listed, sorted(public_keys.items()))

    def _export_keys(self) -> None:
        cluster = self._cluster
        custodians = [
            f"--custodian={cluster.run_command('backup', 'keygen', f'recovery-{index}.key')}"
            for index in CUSTODIAN_INDEXES
        ]
        cluster.approve_change("backup", "enable", *custodians, "--waiting-period=1ms")
        command = ("backup", "export", ARCHIVE)
        self._interrupt_command(*command)
        with cluster.record_fault("lose_packets", [1]), cluster.lose_packets([1]):
            wait_until("export", lambda: cluster.execute_command(*command).returncode == 0)
        for index in CUSTODIAN_INDEXES:
            cluster.run_command("backup", "verify", ARCHIVE, f"--recovery-key=recovery-{index}.key")
        cluster.run_command("backup", "status", ARCHIVE)

    def _restore_keys(self, plan: str, node_count: int) -> None:
        cluster = self._cluster
        node_ids = self._generator.sample(cluster.node_ids, node_count)
        # Lost keys cannot sign until the end, so every node counts as faulty.
        with cluster.record_fault(f"restore after the loss of {node_ids}", cluster.node_ids):
            for node_id in node_ids:
                cluster.destroy_node(node_id)
            for node_id in node_ids:
                cluster.replace_node(node_id)
            cluster.approve_change("backup", "restore", "propose", ARCHIVE, f"--plan={plan}")
            indexes = self._generator.sample(CUSTODIAN_INDEXES, 3)
            dealers = [[f"--recovery-key=recovery-{index}.key"] for index in indexes]
            self._run_plan(["backup", "restore"], plan, dealers)
            command = ("backup", "restore", "enable", f"--plan={plan}")
            cluster.approve_change(*command, exit_codes=CHANGE_EXIT_CODES)
            cluster.run_command("backup", "restore", "run", f"--plan={plan}")
            cluster.faulty_node_ids = set()

    def _check_keys(self, keys: list[Json], disabled_ids: list[str]) -> None:
        """X3: each key is back under its ID, and exactly the keys that are not disabled sign."""
        cluster = self._cluster
        listed = list(self._sdk.client.list_keys())
        cluster.record_comparison("P9: restored keys", list(map(describe_key, listed)), keys)
        statuses = {key.key_id: key.status for key in listed if key.status != "enabled"}
        cluster.record_comparison("X3: statuses", statuses, dict.fromkeys(disabled_ids, "disabled"))
        for is_disabled in (False, True):
            selected = [key for key in keys if (key["key_id"] in disabled_ids) == is_disabled]
            count = self._sdk.sign_with_keys(selected, self._generator)
            cluster.record_comparison("P9: signatures", count, 0 if is_disabled else len(selected))
        status = json.loads(cluster.run_command("cluster", "status", "--wait=1m", "--json"))
        cluster.history.write_event("cluster_status", status=status)
