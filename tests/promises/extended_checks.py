"""Checks of the events that only extended.py records."""

from collections import Counter
from collections.abc import Iterator

from encoding import hash_item
from history import Finding, History
from request_checks import get_faulty_nodes
from sdk_workload import SDK_NODE_ID

# The SDK's default timeout, and the time that a Python thread may wait for the interpreter.
MAX_CALL_DURATION_S = 10 + 2


def check_comparisons(history: History) -> Iterator[Finding]:
    """Each value that a fault recorded is the one that its promise requires."""
    return (Finding(e["actual"] == e["expected"], e) for e in history.get_events("comparison"))


def check_call_durations(history: History) -> Iterator[Finding]:
    """Each call of the SDK ends within its timeout."""
    for event in history.get_events("sign", "name"):
        if event.get("node_id", SDK_NODE_ID) == SDK_NODE_ID:
            yield Finding(event["end"] - event["start"] <= MAX_CALL_DURATION_S, event)


def check_names(history: History) -> Iterator[Finding]:
    """I4: a name has one enabled key, which each later listing has once. Errors are retryable."""
    first_answers: dict[str, tuple[str, float]] = {}
    for event in history.get_events("name", "name_list"):
        if "error" in event:
            yield Finding(event["error"]["retryable"], event)
            continue
        for name, key_id, status in event["keys"]:
            first_id, _ = first_answers.setdefault(name, (key_id, event["end"]))
            yield Finding(
                (key_id, status, name) == (first_id, "enabled", event.get("name", name)), event
            )
        if event["kind"] == "name_list":
            counts = Counter(name for name, _, _ in event["keys"])
            names = (name for name, (_, end) in first_answers.items() if end < event["start"])
            yield Finding(all(counts[name] == 1 for name in names), event)


def check_audit_queries(history: History) -> Iterator[Finding]:
    """T4: without 2 nodes' logs, `audit query` has each signature, and only requested rows."""
    operations = history.get_operations("sign")
    pairs = [(o.event["client"], hash_item("sign", o.item).hex()) for o in operations]
    signed = {pair for pair, operation in zip(pairs, operations, strict=True) if operation.result}
    requested = set(pairs)
    for query in history.get_events("audit_query"):
        yield Finding(query["exit_code"] == 0, query["stderr"])
        verdicts = {(client, item_hash): verdict for client, item_hash, verdict in query["rows"]}
        for pair in signed | verdicts.keys():
            is_valid = pair in requested and verdicts.get(pair) in ("verified", "hash_only")
            yield Finding(is_valid, (query["omitted_node_ids"], pair, verdicts.get(pair)))


def check_signing_with_three_nodes(history: History) -> Iterator[Finding]:
    """P4: while at most 2 nodes are faulty, each key that is not disabled signs."""
    faults = history.get_events("fault")
    for event, item, _, error_code in history.get_operations("sign"):
        if len(get_faulty_nodes(faults, event)) <= 2 and error_code != "key_disabled":
            yield Finding(error_code is None, (error_code, event["start"], item["request_id"]))
