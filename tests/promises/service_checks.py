"""Checks of the faults in service_faults.py, and of the audit logs."""

import json
from collections import defaultdict
from collections.abc import Iterator

from encoding import hash_item
from history import Finding, History, Json
from request_checks import get_authorized_operations
from status_checks import RETRYABLE_CODES
from store_checks import read_content

# The default of `shutdown_delay_s`.
SHUTDOWN_DELAY_S = 7
# The time that a signal or a new connection may take to reach the node.
DELIVERY_TIMEOUT_S = 2


def check_shutdowns(history: History) -> Iterator[Finding]:
    """After SIGTERM, a node fails `/readyz` and signs for `shutdown_delay_s`."""
    operations = list(get_authorized_operations(history, "sign"))
    for shutdown in history.get_events("shutdown"):
        start, node_id = shutdown["start"], shutdown["node_id"]
        yield Finding(shutdown["end"] - start >= SHUTDOWN_DELAY_S, ("exit", node_id, start))
        for probe_time, is_ready in shutdown["readiness"]:
            if probe_time > start + DELIVERY_TIMEOUT_S:
                yield Finding(not is_ready, ("/readyz", node_id, probe_time))
        for event, item, _, error_code in operations:
            is_serving = 0 < event["start"] - start < SHUTDOWN_DELAY_S - DELIVERY_TIMEOUT_S
            if event["node_id"] == node_id and is_serving:
                yield Finding(error_code in (None, "overloaded"), (error_code, node_id, item))


def check_bulk_requests(history: History) -> Iterator[Finding]:
    """S6: each item of an overloading client gets a signature, as some must, or a retry."""
    clients = {event["client"] for event in history.get_events("overload")}
    served_clients = {operation.event["client"] for operation in history.get_successes("sign")}
    for client in clients:
        yield Finding(client in served_clients, ("no signature", client))
    for event, item, _, error_code in history.get_operations("sign"):
        if event["client"] in clients:
            yield Finding(error_code in (None, "overloaded", "unavailable"), (error_code, item))


def check_retryable_flags(history: History) -> Iterator[Finding]:
    """Each error has the `retryable` that docs/reference/api.md specifies for its code."""
    for event in history.get_events("sign", "create", "refresh", "get"):
        for error in (outcome["error"] for outcome in event["outcomes"] if "error" in outcome):
            if error["code"] not in ("timeout", "connection"):
                yield Finding(error.get("retryable") == (error["code"] in RETRYABLE_CODES), error)


def check_proposals(history: History) -> Iterator[Finding]:
    """T10: the cluster state has a proposal exactly if an operator submitted it in time."""
    [idle] = history.get_events("idle")
    bodies = {change["body"] for change in idle["changes"]}
    for event in history.get_events("proposal"):
        yield Finding((event["body"] in bodies) == event["is_submitted"], event)


def check_retained_damage(history: History) -> Iterator[Finding]:
    """D1: a record that all holders misread is reported and retained, and its key signs again."""
    signing_key_ids = {operation.item["key_id"] for operation in history.get_successes("sign")}
    for event in history.get_events("damage"):
        is_retained = event["is_retained"] and event["exit_code"] == 1
        yield Finding(is_retained and event["key_id"] in signing_key_ids, event)
    # `node erase-damage` changes no current share, and erases none that V5 had required before.
    for event in history.get_events("damage_erasure"):
        yield Finding(event["is_unchanged"] and not event["unerased_key_ids"], event)


def read_audit_events(history: History, name: str) -> Iterator[tuple[int, Json]]:
    """Yield the node ID and the event, for each event `name` in any incarnation's audit log."""
    for path in history.directory.glob("node-*-*/data/audit/audit-*.jsonl*"):
        node_id = int(path.parents[2].name.split("-")[1])
        # A kill can leave an incomplete last line.
        for line in read_content(path).split(b"\n")[:-1] if path.suffix != ".tmp" else []:
            if (event := json.loads(line).get("event", {})).get("event") == name:
                yield node_id, event


def check_audit_logs(history: History) -> Iterator[Finding]:
    """P8: nodes sign only requested items. After the last crash, 3 logs have each request."""
    requests = {
        (operation.event["client"], hash_item("sign", operation.item).hex())
        for operation in history.get_operations("sign")
    }
    signers: defaultdict[str, set[int]] = defaultdict(set)
    for node_id, event in read_audit_events(history, "signed"):
        signers[event["item_hash"]].update([node_id] if "request" in event else [])
        yield Finding((event["client"], event["item_hash"]) in requests, (node_id, event))
    for _, item, _, _ in history.get_final_phase().get_successes("sign") if signers else []:
        yield Finding(len(signers[hash_item("sign", item).hex()]) >= 3, item)
