"""Checks of what the clients sent and received."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import cache

from cluster_state import ClusterState
from encoding import compute_key_id, hash_with_label
from history import Finding, History, Json, Operation
from signatures import verify_signature

KEY_OPERATIONS = ("create", "refresh", "get")


def compute_seed(operation: Operation) -> str:
    data = bytes.fromhex(operation.event["client"] + operation.item["request_id"])
    return hash_with_label("seed", data)[:16].hex()


def get_faulty_nodes(faults: list[Json], event: Json) -> set[int]:
    """Return the nodes that were faulty at any time during `event`."""
    overlapping = (f for f in faults if f["start"] <= event["end"] and event["start"] <= f["end"])
    return {node_id for fault in overlapping for node_id in fault["node_ids"]}


def has_lost_quorum(losses: list[Json], holders: Iterable[int], event: Json) -> bool:
    """Return whether 3 of `holders` had lost their disks at once by the end of `event`."""
    return any(
        loss["end"] < event["end"] and set(loss["node_ids"]) <= set(holders) for loss in losses
    )


def get_authorized_operations(history: History, *kinds: str) -> Iterator[Operation]:
    """Omit revoked clients, and the refusals of a key that the operators may have disabled."""
    revoked_clients = {event["client"] for event in history.get_events("revocation")}
    intervals = defaultdict(list)
    for event in history.get_events("disabled", "destruction"):
        end = event["end"] if event["kind"] == "disabled" else math.inf
        intervals[event["key_id"]].append((event["start"], end))
    for operation in history.get_operations(*kinds):
        event, item, _, error_code = operation
        is_disabled = error_code and any(
            start < event["end"] and event["start"] < end
            for start, end in intervals[item.get("key_id")]
        )
        if not is_disabled and event["client"] not in revoked_clients:
            yield operation


def check_signatures(history: History) -> Iterator[Finding]:
    """P1: each signature verifies under the derived and tweaked public key."""
    for operation in history.get_successes("sign"):
        yield Finding(verify_signature(operation.item, operation.result), operation.item)


def check_public_keys(history: History) -> Iterator[Finding]:
    """P1, P8: the requested key ID proves the public key of each response."""
    [idle] = history.get_events("idle")
    keys = [
        (o.item.get("key_id") or o.result["key_id"], o.result)
        for o in history.get_successes("sign", *KEY_OPERATIONS)
    ]
    keys += [(key["key_id"], key) for event in history.get_events("list") for key in event["keys"]]
    for key_id, key in keys:
        seed = bytes.fromhex(key_id[:32])
        computed_id = compute_key_id(idle["cluster_id"], seed, key["descriptor"])
        yield Finding(computed_id == key_id == key.get("key_id", key_id), key_id)


def check_certificates(history: History) -> Iterator[Finding]:
    """L1, V2: each returned version is settled by the 5 holders that its seed selects."""
    state = ClusterState(history)
    keys = {str(o.result): o.result for o in history.get_successes(*KEY_OPERATIONS)}
    for key in keys.values():
        has_public_key = key["commitments"][0] == key["descriptor"]["group_public_key"]
        yield Finding(has_public_key and state.verify_certificate(key), key["key_id"])


def check_nonces(history: History) -> Iterator[Finding]:
    """S1: no two signatures have the same nonce."""
    counts = Counter(o.result["signature"][:64] for o in history.get_successes("sign"))
    return (Finding(count == 1, nonce) for nonce, count in counts.items())


def check_creations(history: History) -> Iterator[Finding]:
    """L2: a creation yields a key of its own seed and scheme, and a seed at most one key."""
    counts = Counter(key_id[:32] for key_id in history.get_confirmation_times())
    for operation in history.get_successes("create"):
        seed, key = compute_seed(operation), operation.result
        is_requested = all(
            key["descriptor"][name] == operation.item[name] for name in ("scheme", "namespace")
        )
        yield Finding(is_requested and key["key_id"][:32] == seed and counts[seed] <= 1, seed)


def check_creation_conflicts(history: History) -> Iterator[Finding]:
    """L2: a request ID that got `creation_conflict` never has a key, earlier or later."""
    seeds = {key_id[:32] for key_id in history.get_confirmation_times()}
    for operation in history.get_operations("create"):
        if (seed := compute_seed(operation)) in seeds:
            yield Finding(operation.error_code != "creation_conflict", (seed, operation.item))


def check_refreshes(history: History) -> Iterator[Finding]:
    """V2: a refresh returns a version above every version shown before it began."""
    versions = defaultdict(list)
    starts = [(o.item["request_id"], o.event["start"]) for o in history.get_operations("refresh")]
    first_starts = dict(sorted(starts, reverse=True))
    for operation in history.get_successes(*KEY_OPERATIONS):
        key = operation.result
        version = (key["layout"]["number"], key["version"], key["record_digest"])
        versions[key["key_id"]].append((operation.event["end"], version))
        if operation.event["kind"] == "refresh":
            start = first_starts[operation.item["request_id"]]
            is_newer = all(old < version for end, old in versions[key["key_id"]] if end < start)
            yield Finding(is_newer, operation.item)


def check_repeated_refreshes(history: History) -> Iterator[Finding]:
    """T4: while its version is the settled one, a repeated refresh returns that version."""
    digests: dict[str, str] = {}
    for _, item, key, _ in history.get_final_phase().get_successes("refresh"):
        if item["request_id"] in digests:
            yield Finding(digests[item["request_id"]] == key["record_digest"], item)
        digests[item["request_id"]] = key["record_digest"]


def list_operations_with_quorum(history: History) -> Iterator[Operation]:
    """Yield the signatures and lookups that had a healthy entry node and 3 healthy holders."""
    state, faults = ClusterState(history), history.get_events("fault")
    select_holders, losses = cache(state.select_holders), history.get_events("quorum_loss")
    for operation in get_authorized_operations(history, "sign", "get"):
        event, key_id = operation.event, operation.item["key_id"]
        if "remaining_ms" in event.get("hint", ""):
            continue  # The client has set a short deadline; see check_bulk_requests.
        faulty_nodes = get_faulty_nodes(faults, event)
        holder_sets = [set(select_holders(key_id, n)) for n in sorted(state.layouts)]
        has_quorum = not has_lost_quorum(losses, holder_sets[-1], event) and all(
            len(holders - faulty_nodes) >= 3 for holders in holder_sets
        )
        if has_quorum and event["node_id"] not in faulty_nodes:
            yield operation


def check_availability(history: History) -> Iterator[Finding]:
    """P4: with 3 healthy holders, a healthy entry node signs and looks up without any retry.

    S6: only a client that overloads the cluster may get `overloaded`.
    """
    bulk_clients = {event["client"] for event in history.get_events("overload")}
    for event, item, _, error_code in list_operations_with_quorum(history):
        if error_code != "overloaded" or event["client"] not in bulk_clients:
            yield Finding(error_code is None, (error_code, event["node_id"], item["request_id"]))


def check_listings(history: History) -> Iterator[Finding]:
    """A listing has, exactly once, every key that was confirmed before it began."""
    confirmation_times = history.get_confirmation_times()
    for event in history.get_events("list"):
        key_ids = set(event["key_ids"])
        expected = {key_id for key_id, end in confirmation_times.items() if end < event["start"]}
        is_valid = expected <= key_ids and len(key_ids) == len(event["key_ids"])
        yield Finding(is_valid, (event["start"], event["node_id"], expected - key_ids))


def check_revocations(history: History) -> Iterator[Finding]:
    """T3, T4, T6: a client that is revoked, or enrolled by retired operators, gets no signature."""
    revocation_times = {event["client"]: event["end"] for event in history.get_events("revocation")}
    for event, item, result, _ in history.get_operations("sign"):
        if event["start"] > revocation_times.get(event["client"], math.inf):
            yield Finding(not result, item)


def check_disabled_keys(history: History) -> Iterator[Finding]:
    """A disabled or destroyed key signs nothing."""
    operations = history.get_operations("sign")
    for change in history.get_events("disabled", "destruction"):
        start, end = change["confirmed"], change.get("released", math.inf)
        for event, item, result, _ in operations:
            if item["key_id"] == change["key_id"] and start < event["start"] < event["end"] < end:
                yield Finding(not result, item)
