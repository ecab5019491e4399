"""Converts the file of `keymend-harness remote merge --faults` into events of a history."""

import math
import tomllib
from collections.abc import Iterator
from pathlib import Path

from history import Json

# As in the harness: a node is live again this long after `resume` or `heal`, and after its start.
RECONNECTION_GRACE_S = 1
START_GRACE_S = 3
STARTS = ("restart", "replace")
DISK_FAULTS = ("destroy", "replace", "restore_disk", "corrupt_disk")
# For each action that begins an outage, the actions that end it.
ENDING_ACTIONS = {
    **dict.fromkeys(("kill", "power_loss", *DISK_FAULTS, *STARTS), STARTS),
    "pause": ("resume", *STARTS),
    "partition": ("heal",),
}


def find_outage_end(
    faults: list[Json], node_id: int, max_recovery_s: float, ready_events: list[Json]
) -> float:
    """Return when the outage of `node_id` that begins with `faults[0]` ends.

    A node's report that it is ready can shorten the outage of a disk fault, and never extends it.
    """
    action = faults[0]["action"]
    for fault in faults:
        if node_id in fault["nodes"] and fault["action"] in ENDING_ACTIONS[action]:
            start = float(fault["unix_s"])
            grace_s = START_GRACE_S if fault["action"] in STARTS else RECONNECTION_GRACE_S
            if action not in DISK_FAULTS:
                return start + grace_s
            ends: list[float] = [
                event["end"] + grace_s
                for event in ready_events
                if event["node_id"] == node_id and event["process_start"] >= start
            ]
            return min([start + max_recovery_s, *ends])
    return math.inf


def read_fault_events(
    path: Path, max_recovery_s: float, ready_events: list[Json]
) -> Iterator[Json]:
    """Yield a `fault` event per declared outage, and the `disk_fault` events."""
    faults = sorted(tomllib.loads(path.read_text()).get("fault", []), key=lambda f: f["unix_s"])
    for index, fault in enumerate(faults):
        action, start = fault["action"], fault["unix_s"]
        if action in ("resume", "heal"):
            continue
        if action not in ENDING_ACTIONS:
            raise ValueError(f"{path}: action {action!r} is unknown or only for a local run")
        for node_id in fault["nodes"]:
            end = find_outage_end(faults[index:], node_id, max_recovery_s, ready_events)
            yield {
                "kind": "fault",
                "name": action,
                "start": start,
                "end": end,
                "node_ids": [node_id],
            }
        if action in DISK_FAULTS:
            # `unix_s` precedes the fault, so the old disk can still be reported after it.
            for end in (start, start + START_GRACE_S):
                yield {"kind": "disk_fault", "end": end, "node_ids": fault["nodes"]}
