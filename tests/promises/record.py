"""Records the history of a local cluster under load and faults, or during a rolling upgrade."""

import argparse
import signal
import sys
from contextlib import closing
from pathlib import Path

from cluster import Cluster
from faults import FaultInjector
from history import HistoryWriter
from recorder import read_client_key
from service_faults import ServiceFaultInjector, erase_damage
from share_archive import ShareArchive
from workload import Workload, repeat_steps


def record_history(
    binary: Path,
    output_directory: Path,
    seed: int,
    key_count: int,
    round_count: int,
    old_binary: Path | None = None,
) -> None:
    """Run `7 + seed % 6` nodes, starting on `old_binary` if it is given."""
    with closing(HistoryWriter(output_directory)) as history:
        cluster = Cluster(old_binary or binary, output_directory, history)
        try:
            cluster.add_nodes(list(range(1, 8 + seed % 6)))
            cluster.wait_until_ready()
            cluster.run_command("client", "keygen", "client.key")
            private_key = read_client_key(output_directory)
            client = cluster.enroll_client("wallet", private_key=private_key)
            workload = Workload(client, seed, key_count)
            injector = FaultInjector(cluster, workload, seed)
            service_injector = ServiceFaultInjector(cluster, workload, seed)
            archive = ShareArchive(output_directory)
            archive.copy_new_records()
            with repeat_steps([*workload.build_steps(), (archive.copy_new_records, 1.0)]):
                if old_binary:
                    injector.upgrade_nodes(binary)
                for _ in range(round_count):
                    injector.run_round()
                    service_injector.run_round()
                injector.destroy_three_disks()
            workload.record_final_state()
            for node_id in cluster.node_ids:
                has_damage = cluster.get_status(node_id).get("retained_damage")
                cluster.kill_node(node_id, signal.SIGTERM)
                if has_damage:
                    erase_damage(cluster, node_id)
                directory = cluster.get_node_directory(node_id) / "data/audit"
                result = cluster.execute_command("audit", "verify", directory, "--node", node_id)
                cluster.record_exit(f"audit verify {directory}", result.returncode, 0)
        finally:
            for node_id in cluster.node_ids:
                history.write_event("status", node_id=node_id, status=cluster.get_status(node_id))
            cluster.stop_nodes()


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=resolve_path)
    parser.add_argument("output_directory", type=resolve_path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keys", dest="key_count", type=int, default=400)
    parser.add_argument("--rounds", dest="round_count", type=int, default=1)
    parser.add_argument("--upgrade-from", dest="old_binary", type=resolve_path)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("received SIGTERM"))
    record_history(**vars(arguments))


if __name__ == "__main__":
    main()
