"""Records and checks slow and partial failures, the SDK, large stores, and maintenance.

Run it in a new network namespace: `unshare --net python extended.py BINARY OUTPUT_DIRECTORY`.
"""

import argparse
import copy
import logging
import signal
import sys
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import extended_checks
from check import CHECKS, run_checks
from degradation import DegradableCluster, prepare_loopback
from history import History, HistoryWriter, Json, read_history
from large_store import LargeStoreFaults
from partial_faults import PartialFaultInjector
from record import resolve_path
from recorder import Recorder, read_client_key
from sdk_workload import SdkWorkload
from transfers import TransferFaults
from workload import Workload, repeat_steps

ALL_CHECKS = CHECKS | {n: f for n, f in vars(extended_checks).items() if n.startswith("check_")}
COMMON_CHECKS = "signatures nonces exit_codes stored_shares call_durations"
WORKLOAD_CHECKS = (
    "public_keys certificates creations creation_conflicts refreshes repeated_refreshes "
    "availability listings statuses errors final_answers share_hashes reported_shares approvals "
    "key_states durability final_refreshes erasure secrecy retryable_flags names audit_queries"
)
DIRECTED_CHECKS = "comparisons signing_with_three_nodes"
# For each check of extended_checks.py: a kind of event, and a change that the check must reject.
FALSIFICATIONS: dict[str, tuple[str, Json]] = {
    "check_comparisons": ("comparison", {"actual": "falsified"}),
    "check_call_durations": ("sign", {"start": 0}),
    "check_names": ("name_list", {"keys": []}),
    "check_audit_queries": ("audit_query", {"rows": []}),
    "check_signing_with_three_nodes": (
        "sign",
        {"items": [{"request_id": ""}], "outcomes": [{"error": {"code": "unavailable"}}]},
    ),
}
Scenario = Callable[[DegradableCluster, Recorder, SdkWorkload, int], None]


def build_workload_scenario(run_faults: Callable[[PartialFaultInjector], None]) -> Scenario:
    def run_scenario(
        cluster: DegradableCluster, client: Recorder, sdk: SdkWorkload, seed: int
    ) -> None:
        workload = Workload(client, seed, key_count=300)
        injector = PartialFaultInjector(cluster, client, seed)
        sdk_steps = sdk.build_signing_steps(workload.keys) + sdk.build_naming_steps()
        with repeat_steps(workload.build_steps() + sdk_steps):
            run_faults(injector)
        workload.record_final_state()
        cluster.stop_nodes()
        injector.query_audit_logs()

    return run_scenario


@dataclass
class Part:
    node_count: int
    run_scenario: Scenario
    check_names: str


PARTS = {
    "degradations": Part(
        9, build_workload_scenario(PartialFaultInjector.degrade_zones), WORKLOAD_CHECKS
    ),
    "maintenance": Part(
        8,
        build_workload_scenario(PartialFaultInjector.maintain_cluster),
        f"{WORKLOAD_CHECKS} comparisons",
    ),
    "large-store": Part(
        5,
        lambda cluster, _, sdk, seed: LargeStoreFaults(cluster, sdk, seed).run_faults(),
        DIRECTED_CHECKS,
    ),
    "transfers": Part(
        8,
        lambda cluster, _, sdk, seed: TransferFaults(cluster, sdk, seed).run_faults(),
        f"{DIRECTED_CHECKS} secrecy retryable_flags",
    ),
}


def record_part(part: Part, binary: Path, directory: Path, seed: int) -> None:
    directory.mkdir(parents=True)
    with closing(HistoryWriter(directory)) as history:
        cluster = DegradableCluster(binary, directory, history)
        try:
            cluster.add_nodes(list(range(1, part.node_count + 1)))
            cluster.wait_until_ready()
            cluster.run_command("client", "keygen", "client.key")
            private_key = read_client_key(directory)
            client = cluster.enroll_client("wallet", "--allow=export", private_key=private_key)
            sdk = SdkWorkload(directory, history, seed)
            with sdk.client:
                part.run_scenario(cluster, client, sdk, seed)
        finally:
            for node_id in list(cluster.processes):
                history.write_event("status", node_id=node_id, status=cluster.get_status(node_id))
            cluster.stop_nodes()


def rejects_falsification(name: str, history: History) -> bool:
    kind, fields = FALSIFICATIONS[name]
    falsified = copy.copy(history)
    falsified.events = [e | fields if e["kind"] == kind else e for e in history.events]
    is_rejected = not all(finding.is_valid for finding in ALL_CHECKS[name](falsified))
    if not is_rejected:
        print(f"{name} accepts a falsified history")
    return is_rejected


def check_part(part: Part, directory: Path) -> bool:
    history = read_history(directory)
    names = [f"check_{name}" for name in f"{COMMON_CHECKS} {part.check_names}".split()]
    results = [rejects_falsification(name, history) for name in names if name in FALSIFICATIONS]
    return run_checks(history, {name: ALL_CHECKS[name] for name in names}, []) and all(results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=resolve_path)
    parser.add_argument("output_directory", type=resolve_path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--only", choices=["record", "check"], help="omit the other step")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("received SIGTERM"))
    # The history has every failed call.
    logging.getLogger("keymend").setLevel(logging.ERROR)
    directories = {name: arguments.output_directory / name for name in arguments.parts}
    if arguments.only != "check":
        prepare_loopback()
        for name, directory in directories.items():
            print(f"recording {name}", flush=True)
            record_part(PARTS[name], arguments.binary, directory, arguments.seed)
    failed_names = []
    for name, directory in directories.items() if arguments.only != "record" else []:
        print(f"checking {name}", flush=True)
        failed_names += [] if check_part(PARTS[name], directory) else [name]
    sys.exit(f"failed parts: {', '.join(failed_names)}" if failed_names else 0)


if __name__ == "__main__":
    main()
