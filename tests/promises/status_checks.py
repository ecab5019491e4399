"""Checks that each status and each final error is true of its key at the time of the request."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cache

from cluster_state import ClusterState
from history import Finding, History, Json, Operation
from request_checks import KEY_OPERATIONS, compute_seed, get_faulty_nodes

RETRYABLE_CODES = ("overloaded", "unavailable", "version_conflict")


def get_key_seed(operation: Operation) -> str:
    return str(operation.item.get("key_id") or compute_seed(operation))[:32]


class KeyTimeline:
    """What the operators and the faults did to each key, which its seed identifies."""

    def __init__(self, history: History) -> None:
        state = ClusterState(history)
        self._select_holders = cache(lambda seed: state.select_holders(seed, max(state.layouts)))
        self._losses = history.get_events("quorum_loss")
        self._restrictions = defaultdict(list)
        for event in history.get_events("disabled", "destruction"):
            self._restrictions[event["key_id"][:32]].append(event)
        starts = [(compute_seed(o), o.event["start"]) for o in history.get_operations("create")]
        self._creation_starts = dict(sorted(starts, reverse=True))
        times = history.get_confirmation_times().items()
        self._confirmation_times = {key_id[:32]: end for key_id, end in times}

    def _get_loss_time(self, seed: str) -> float:
        holders = set(self._select_holders(seed))
        ends: list[float] = [e["end"] for e in self._losses if set(e["node_ids"]) <= holders]
        return min(ends, default=math.inf)

    def list_statuses(self, seed: str, event: Json) -> set[str]:
        """Return each status that the key may have had at some time during `event`."""
        loss_time, statuses = self._get_loss_time(seed), self.list_operator_statuses(seed, event)
        if self._confirmation_times.get(seed, math.inf) < loss_time < event["start"]:
            return {"unrecoverable"}
        may_be_lost = self._creation_starts.get(seed, 0) < loss_time < event["end"]
        return statuses | (
            {"unrecoverable"} if may_be_lost and statuses != {"destroyed"} else set()
        )

    def list_operator_statuses(self, seed: str, event: Json) -> set[str]:
        """Return the result of `list_statuses` if no disk had been lost."""
        statuses = {"enabled"}
        for change in self._restrictions.get(seed, []):
            if event["end"] < change["start"]:
                continue
            if change["end"] < event["start"]:
                if change["kind"] == "destruction":
                    return {"destroyed"}
                continue
            is_destruction = change["kind"] == "destruction"
            restricted = {"pending_destruction", "destroyed"} if is_destruction else {"disabled"}
            released = change.get("released", math.inf)
            if change["confirmed"] < event["start"] and event["end"] < released:
                return restricted
            # An entry node that lacks a holder's destruction reports `disabled`.
            statuses |= restricted | {"disabled"}
        return statuses

    def list_final_codes(self, operation: Operation) -> set[str]:
        """Return the final errors that the state of its key can justify for `operation`."""
        seed, event = get_key_seed(operation), operation.event
        restrictions = self.list_operator_statuses(seed, event) - {"enabled"}
        is_justified = {
            "key_disabled": "destroyed" in restrictions
            or (restrictions and event["kind"] == "sign"),
            "key_unrecoverable": "unrecoverable" in self.list_statuses(seed, event)
            and event["kind"] != "get",
            # check_creation_conflicts judges it.
            "creation_conflict": event["kind"] == "create",
        }
        return {code for code, is_valid in is_justified.items() if is_valid}


def check_statuses(history: History) -> Iterator[Finding]:
    """S7: each returned or listed status is one that the key had during the request."""
    timeline = KeyTimeline(history)
    reports = [
        (o.event, o.result["key_id"], o.result["status"])
        for o in history.get_successes(*KEY_OPERATIONS)
    ]
    for event in history.get_events("list"):
        reports += [(event, *key) for key in zip(event["key_ids"], event["statuses"], strict=True)]
    for event, key_id, status in reports:
        is_valid = status in timeline.list_statuses(key_id[:32], event)
        yield Finding(is_valid, (event["kind"], event["start"], event["node_id"], key_id, status))


def check_errors(history: History) -> Iterator[Finding]:
    """P6, S7: no healthy node times out, and each final error is true."""
    timeline, faults = KeyTimeline(history), history.get_events("fault")
    revocation_starts = {e["client"]: e.get("start", 0) for e in history.get_events("revocation")}
    outcomes = [
        (o.event, o.error_code, o.item, timeline.list_final_codes(o))
        for o in history.get_operations("sign", *KEY_OPERATIONS)
    ]
    outcomes += [(e, e["error"]["code"], e, set()) for e in history.get_events("page_error")]
    for event, error_code, subject, final_codes in outcomes:
        is_valid = error_code in (None, *RETRYABLE_CODES, *final_codes)
        if error_code in ("timeout", "connection"):
            is_valid = event["node_id"] in get_faulty_nodes(faults, event)
        elif error_code == "unauthenticated":
            is_valid = revocation_starts.get(event.get("client"), math.inf) < event["end"]
        yield Finding(is_valid, (error_code, event["node_id"], subject))


def check_final_answers(history: History) -> Iterator[Finding]:
    """S7: once the faults have ended, no read, listing or use of a lost key is retryable."""
    timeline, final_phase = KeyTimeline(history), history.get_final_phase()
    for operation in final_phase.get_operations("sign", *KEY_OPERATIONS):
        event, item, _, error_code = operation
        statuses = timeline.list_statuses(get_key_seed(operation), event)
        if event["kind"] == "get" or "enabled" not in statuses:
            yield Finding(error_code not in RETRYABLE_CODES, (event["kind"], error_code, item))
    for event in final_phase.get_events("page_error"):
        yield Finding(event["operation"] != "list", event)
