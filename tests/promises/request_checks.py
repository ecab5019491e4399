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
# A coordinator gives up after this duration (docs/signing.md).
SIGNING_TIMEOUT_S = 2
# S6 allows `overloaded`, which a shared machine causes at any request rate, but not for most items.
MAX_OVERLOADED_FRACTION = 0.05
MAX_OVERLOADED_FRACTION_IN_FAULT = 0.5
# A fault with fewer items counts only toward the whole run.
MIN_FAULT_ITEM_COUNT = 50


def compute_seed(operation: Operation) -> str:
    data = bytes.fromhex(operation.event["client"] + operation.item["request_id"])
    return hash_with_label("seed", data)[:16].hex()


def get_faulty_nodes(faults: list[Json], event: Json) -> set[int]:
    """Return the nodes that were faulty at any time during `event`."""
    overlapping = (f for f in faults if f["start"] <= event["end"] and event["start"] <= f["end"])
    return {node_id for fault in overlapping for node_id in fault["node_ids"]}


def get_starved_nodes(history: History, event: Json) -> set[int]:
    """If `event` reached SIGNING_TIMEOUT_S, return the nodes that lacked a CPU for half of it."""
    delays_s: dict[int, float] = defaultdict(float)
    if event["end"] - event["start"] >= SIGNING_TIMEOUT_S:
        for sample in history.get_events("starvation"):
            if (
                sample["start"] - sample["delay_s"] < event["end"]
                and event["start"] < sample["end"]
            ):
                delays_s[sample["node_id"]] += sample["delay_s"]
    return {node_id for node_id, delay_s in delays_s.items() if delay_s > SIGNING_TIMEOUT_S / 2}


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
        faulty_nodes = get_faulty_nodes(faults, event) | get_starved_nodes(history, event)
        holder_sets = [set(select_holders(key_id, n)) for n in sorted(state.layouts)]
        has_quorum = not has_lost_quorum(losses, holder_sets[-1], event) and all(
            len(holders - faulty_nodes) >= 3 for holders in holder_sets
        )
        if has_quorum and event["node_id"] not in faulty_nodes:
            yield operation


def check_availability(history: History) -> Iterator[Finding]:
    """P4: with 3 healthy holders, a healthy entry node signs and looks up without any retry."""
    for event, item, _, error_code in list_operations_with_quorum(history):
        if error_code != "overloaded":
            yield Finding(error_code is None, (error_code, event["node_id"], item["request_id"]))


def check_overload(history: History) -> Iterator[Finding]:
    """P4, S6: few items with a quorum get `overloaded`, in the whole run and during each fault."""
    bulk_clients = {event["client"] for event in history.get_events("overload")}
    operations = [
        o for o in list_operations_with_quorum(history) if o.event["client"] not in bulk_clients
    ]
    periods = [("the run", operations, MAX_OVERLOADED_FRACTION)] if operations else []
    for fault in history.get_events("fault"):
        during = [o for o in operations if fault["start"] <= o.event["start"] <= fault["end"]]
        if len(during) >= MIN_FAULT_ITEM_COUNT:
            periods.append((fault["name"], during, MAX_OVERLOADED_FRACTION_IN_FAULT))
    for name, selected, max_fraction in periods:
        refused_count = sum(operation.error_code == "overloaded" for operation in selected)
        is_valid = refused_count <= max_fraction * len(selected)
        yield Finding(is_valid, f"{refused_count} of {len(selected)} items during {name}")


def check_errors(history: History) -> Iterator[Finding]:
    """P6, S7: no healthy node times out, and no node denies a confirmed key or a valid request."""
    state = ClusterState(history)
    faults, losses = history.get_events("fault"), history.get_events("quorum_loss")
    expected_codes = {None, "unavailable", "overloaded", "version_conflict", "creation_conflict"}
    operations = get_authorized_operations(history, "sign", *KEY_OPERATIONS)
    outcomes = [(o.event, o.error_code, o.item) for o in operations]
    outcomes += [(e, e["error"]["code"], e) for e in history.get_events("page_error")]
    for event, error_code, subject in outcomes:
        is_valid = error_code in expected_codes
        if error_code in ("timeout", "connection"):
            is_valid = event["node_id"] in get_faulty_nodes(faults, event)
        elif error_code == "key_unrecoverable" and "key_id" in subject:
            holders = state.select_holders(subject["key_id"], max(state.layouts))
            is_valid = has_lost_quorum(losses, holders, event)
        yield Finding(is_valid, (error_code, event["node_id"], subject))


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
