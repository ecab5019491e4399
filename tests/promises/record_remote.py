"""Records the history of a running test cluster, while faults come from outside."""

import argparse
import json
import time
from contextlib import closing
from functools import partial
from pathlib import Path

from history import HistoryWriter
from recorder import Endpoints, Recorder, read_client_key
from workload import Workload, repeat_steps


def update_routing(endpoints: Endpoints, node_id: int) -> None:
    """Keep most clients away from an unready node. Only `check.py --faults` excuses a request."""
    start, status = time.time(), endpoints.get_status(node_id)
    if status.get("is_ready"):
        process_start = start - status["recovery"]["uptime_ms"] / 1000
        endpoints.history.write_event("ready", node_id=node_id, process_start=process_start)
        endpoints.faulty_node_ids.discard(node_id)
    else:
        endpoints.faulty_node_ids.add(node_id)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path, help="has cluster.json and client.key")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("addresses", nargs="+", help="HOST:PORT of each API, from node 1")
    parser.add_argument("--until", type=float, required=True, help="Unix time; after every fault")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keys", type=int, default=600)
    arguments = parser.parse_args()
    cluster_file = json.loads((arguments.cluster_directory / "cluster.json").read_text())
    with closing(HistoryWriter(arguments.output_directory)) as history:
        endpoints = Endpoints(cluster_file["cluster_id"], history)
        endpoints.addresses = dict(enumerate(arguments.addresses, 1))
        endpoints.node_ids = list(endpoints.addresses)
        client = Recorder(endpoints, read_client_key(arguments.cluster_directory))
        workload = Workload(client, arguments.seed, arguments.keys)
        probes = [(partial(update_routing, endpoints, n), 0.2) for n in endpoints.node_ids]
        with repeat_steps(workload.build_steps() + probes):
            time.sleep(arguments.until - time.time())
        workload.record_final_state()


if __name__ == "__main__":
    main()
