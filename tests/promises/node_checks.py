"""Checks of what the nodes reported, and of what their stores held after each crash."""

import math
from collections import defaultdict
from collections.abc import Iterator

from cluster_state import ClusterState
from encoding import summarize_version
from history import Finding, History, Json


def check_share_hashes(history: History) -> Iterator[Finding]:
    """P5: after a disk fault, a node ID has the same share of a version as before it."""
    fault_counts: dict[int, int] = defaultdict(int)
    shares: dict[tuple[int, str], tuple[str, int]] = {}
    for event in history.get_events("inspect", "disk_fault"):
        for node_id in event.get("node_ids", []):
            fault_counts[node_id] += 1
        for key in event.get("keys", []):
            for version in key["versions"]:
                subject = (event["node_id"], version["id"][-1])
                share = (version["share_hash"], fault_counts[event["node_id"]])
                if shares.get(subject, share) != share:
                    yield Finding(shares[subject][0] == share[0], (key["key_id"], subject))
                shares[subject] = share


def list_reports(history: History) -> Iterator[Json]:
    """Yield the inspections, and each confirmed creation or refresh as a report by its holders."""
    yield from history.get_events("inspect")
    first_starts: dict[str, float] = {}
    for event, item, key, _ in history.get_operations("create", "refresh"):
        start = first_starts.setdefault(item["request_id"], event["start"])
        for node_id in key.get("holders", []):
            version = summarize_version(
                key["layout"], key["version"], key["record_digest"], "committed"
            )
            keys = [{"key_id": key["key_id"], "versions": [version]}]
            yield {**event, "start": start, "node_id": node_id, "keys": keys}


def is_version_retained(version: Json, stored_versions: list[Json]) -> bool:
    return any(
        (stored["id"] == version["id"] and stored["stage"] in (version["stage"], "settled"))
        or (stored["id"] > version["id"] and stored["stage"] == "settled")
        for stored in stored_versions
    )


def check_reported_shares(history: History) -> Iterator[Finding]:
    """P2, P7, V1: a store has each reported or confirmed version, or a higher settled one."""
    state = ClusterState(history)
    destroyed = {event["key_id"] for event in history.get_events("destruction")}
    fault_times: dict[int, float] = defaultdict(float)
    reported: dict[int, dict[str, tuple[str, Json]]] = defaultdict(dict)
    events = [*list_reports(history), *history.get_events("disk_fault", "store")]
    for event in sorted(events, key=lambda event: event["end"]):
        if event["kind"] == "disk_fault":
            for node_id in event["node_ids"]:
                fault_times[node_id], reported[node_id] = event["end"], {}
        elif event["kind"] == "store":
            node_id = event["node_id"]
            for key_id, version in reported.pop(node_id, {}).values():
                stored_versions = event["keys"].get(key_id, [])
                # L4: the key left this node, and whatever is stored came with a later layout.
                has_moved = any(
                    node_id not in state.select_holders(key_id, number)
                    for number in state.layouts
                    if number > version["id"][0]
                    and all(v["id"][0] > number for v in stored_versions)
                )
                if key_id not in destroyed and not has_moved:
                    subject = (event["end"], node_id, key_id, version, stored_versions)
                    yield Finding(is_version_retained(version, stored_versions), subject)
        elif event["start"] > fault_times[event["node_id"]]:
            reported[event["node_id"]] |= {
                version["id"][-1]: (key["key_id"], version)
                for key in event["keys"]
                for version in key["versions"]
                if version["stage"] != "prepared"
            }


def check_blocked_keys(history: History) -> Iterator[Finding]:
    """P4, P6, R8: a key without 3 helpers is blocked, and `cluster can-stop` predicted it."""
    state, confirmation_times = ClusterState(history), history.get_confirmation_times()
    for event in history.get_events("blocked_recovery"):
        reports = {key["key_id"]: key for key in event["keys"]}
        node_ids = {event["node_id"], *event["stopped_node_ids"]}
        states = [{"blocked": {"holder_unreachable": n}} for n in event["stopped_node_ids"]]
        for key_id, confirmed in confirmation_times.items():
            holder_sets = (
                set(state.select_holders(key_id, number)) for number in event["layout_numbers"]
            )
            if confirmed < event["start"] and all(node_ids <= holders for holders in holder_sets):
                key = reports.get(key_id, {})
                is_blocked = key.get("state") in states and not key["versions"]
                verdicts = (event["is_complete"], event["can_stop_exit_code"])
                subject = (event["end"], key_id, key, verdicts)
                yield Finding(is_blocked and verdicts == (False, 1), subject)


def check_approvals(history: History) -> Iterator[Finding]:
    """T8: `node approve` refuses a replacement only while 2 other nodes are impaired."""
    for event in history.get_events("approval"):
        yield Finding(not event["is_refused"] or len(event["impaired_node_ids"]) >= 2, event)


def check_key_states(history: History) -> Iterator[Finding]:
    """R6, V3: no confirmed key is reported lost before 3 disks are lost."""
    confirmation_times = history.get_confirmation_times()
    loss_time = min((event["end"] for event in history.get_events("quorum_loss")), default=math.inf)
    for event in history.get_events("inspect"):
        for key in event["keys"] if event["end"] < loss_time else []:
            if confirmation_times.get(key["key_id"], math.inf) < event["start"]:
                is_lost = key["state"] in ("abandoned", "unrecoverable")
                yield Finding(not is_lost, (event["end"], event["node_id"], key))


def list_final_keys(history: History, is_lost: bool) -> Iterator[tuple[str, bool, dict[int, Json]]]:
    """Yield the confirmed keys that did or did not lose 3 holders' disks.

    Each comes with whether it signs in the end, and with each holder's final report.
    """
    state, final_phase = ClusterState(history), history.get_final_phase()
    signing_keys = {operation.item["key_id"] for operation in final_phase.get_successes("sign")}
    inspections = final_phase.get_events("inspect")
    reports = {(e["node_id"], key["key_id"]): key for e in inspections for key in e["keys"]}
    losses = history.get_events("quorum_loss")
    for key_id, confirmed in history.get_confirmation_times().items():
        holders, can_sign = state.select_holders(key_id, max(state.layouts)), key_id in signing_keys
        # A key that a client first saw after the loss may have been created before or after it.
        if is_lost == any(
            set(loss["node_ids"]) <= set(holders) and (confirmed < loss["end"] or not can_sign)
            for loss in losses
        ):
            absent = {"state": "absent", "versions": []}
            yield key_id, can_sign, {n: reports.get((n, key_id), absent) for n in holders}


def check_durability(history: History) -> Iterator[Finding]:
    """P6, P7: in the end each confirmed key signs, and its 5 holders have one settled version."""
    for key_id, can_sign, reports in list_final_keys(history, is_lost=False):
        digests = [
            version["id"][-1]
            for report in reports.values()
            for version in report["versions"]
            if (report["state"], version["stage"]) == ("recovered", "settled")
        ]
        yield Finding(can_sign and (len(digests), len(set(digests))) == (5, 1), (key_id, reports))


def check_final_refreshes(history: History) -> Iterator[Finding]:
    """V3: interrupted dealings do not prevent a later refresh."""
    key_ids = {key_id for key_id, _, _ in list_final_keys(history, is_lost=False)}
    for _, item, result, error_code in history.get_final_phase().get_operations("refresh"):
        if item["key_id"] in key_ids:
            yield Finding(bool(result), (error_code, item))


def check_lost_keys(history: History) -> Iterator[Finding]:
    """R6: a key that lost 3 disks is `unrecoverable` on those nodes, and keeps its 2 shares."""
    lost_node_ids = {n for event in history.get_events("quorum_loss") for n in event["node_ids"]}
    for key_id, can_sign, reports in list_final_keys(history, is_lost=True):
        is_reported = all(
            (report["state"], report["versions"]) == ("unrecoverable", [])
            if node_id in lost_node_ids
            else report["versions"]
            for node_id, report in reports.items()
        )
        yield Finding(is_reported and not can_sign, (key_id, reports))


def check_exit_codes(history: History) -> Iterator[Finding]:
    """T2: replaced and removed nodes exit as fenced, no node crashes, and audit logs verify."""
    return (Finding(e["code"] == e["expected_code"], e) for e in history.get_events("exit"))
