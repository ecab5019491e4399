"""The attempts of signed items: routing, hedging (S5) and retries."""

import asyncio
import logging
import math
import random
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Generic
from urllib.parse import urlencode

from keymend._dealing_reports import DealingReports
from keymend._encoding import Json, reject_malformed, require
from keymend._items import CREATE_PATH, REFRESH_PATH, SIGN_PATH, Item, T
from keymend._pacing import LATENCY_TARGET_S, Cause, Pacing
from keymend._transport import Transport, parse_error
from keymend._verification import has_conflicting_status
from keymend.errors import (
    KeymendError,
    RefusedError,
    RequestTimeoutError,
    UnreachableError,
    VerificationError,
)

# Two holders may be silent or lie, so a hedge goes to 2 more, and a final refusal needs 3.
_FAULTY_NODE_COUNT = 2
# The holders, and 2 other nodes in case only this client cannot reach the holders.
_NODES_PER_PASS = 7
_UNHEDGED_CHECK_INTERVAL_S = 0.4
_MIN_BACKOFF_S = 0.01
_MAX_BACKOFF_S = 0.5
_MAX_GROUP_SIZE = 32
_MAX_GROUP_MESSAGE_DIGITS = 2 << 20
# A batch may take as long as one more single request for this many items.
_ITEMS_PER_HEDGE_DELAY = 16
_MAX_INTERVAL_FACTOR = 4

_logger = logging.getLogger("keymend")


@dataclass
class Call(Generic[T]):
    """An item with its progress.

    `outcome` is its result, or else its latest error. A creation waits for an unreachable holder
    until `abandon_at`, a monotonic time. Once 3 of its holders have `failed` to coordinate it, it
    is repeated until `failure_deadline`.
    """

    item: Item[T]
    proof: bytes
    holders: tuple[int, ...]
    abandon_at: float
    failure_deadline: float = math.inf
    outcome: T | KeymendError | None = None
    is_finished: bool = False
    refusers: set[int] = field(default_factory=set)
    failed: set[int] = field(default_factory=set)


def build_groups(transport: Transport, calls: Sequence[Call[T]]) -> list[tuple[int, list[Call[T]]]]:
    """Split `calls` into groups with a common holder, and return each with that holder."""
    groups: list[tuple[int, list[Call[T]]]] = []
    open_groups: dict[int, list[Call[T]]] = {}
    for call in calls:
        node_id = next((holder for holder in call.holders if holder in open_groups), None)
        if node_id is None:
            node_id = min(call.holders or transport.state.nodes, key=transport.rank_node)
            groups.append((node_id, open_groups.setdefault(node_id, [])))
        group = open_groups[node_id]
        group.append(call)
        digit_count = sum(len(member.item.fields.get("message", "")) for member in group)
        if len(group) == _MAX_GROUP_SIZE or digit_count > _MAX_GROUP_MESSAGE_DIGITS:
            del open_groups[node_id]
    return groups


class Dispatch(Generic[T]):
    """Drives one group of calls to their outcomes. Each attempt sends those that are unfinished."""

    def __init__(
        self,
        transport: Transport,
        pacing: Pacing,
        reports: DealingReports,
        authorization: str,
        calls: list[Call[T]],
    ) -> None:
        self._transport = transport
        self._pacing = pacing
        self._reports = reports
        self._headers = {"Authorization": authorization}
        self._calls = calls
        self._path = calls[0].item.path
        # L2: creations and refreshes are never hedged.
        self._is_hedged = self._path == SIGN_PATH or self._path.startswith("/v1/keys/")
        self._attempts: dict[asyncio.Task[None], tuple[int, float]] = {}
        self._tried: set[int] = set()
        self._batch_factor = 1 + (1 << len(calls[0].proof) // 32) // _ITEMS_PER_HEDGE_DELAY
        self._started_at = time.monotonic()
        self._deadline = math.inf
        self._silent_node_ids: list[int] = []
        self._last_error: object = None

    async def run_until(self, deadline: float, first_node_id: int) -> None:
        """Set the outcome of every call by `deadline`, a time of the event loop."""
        self._deadline, calls = deadline, self._calls
        try:
            async with asyncio.timeout_at(deadline):
                await self._run_attempts(first_node_id)
        except TimeoutError:
            for call in self._calls:
                if not call.is_finished:
                    cause = f"; last error: {call.outcome}" if call.outcome else ""
                    call.outcome = RequestTimeoutError(f"no result within the timeout{cause}")
        finally:
            for task in self._attempts:
                task.cancel()
        if self._path == SIGN_PATH:
            self._log_outcome(calls)

    def _get_age(self) -> float:
        return time.monotonic() - self._started_at

    def _log_outcome(self, calls: list[Call[T]]) -> None:
        """Log a call that has failed or, unless it is a batch item, was late."""
        failed = [c for c in calls if isinstance(c.outcome, KeymendError) and c.outcome.retryable]
        is_late = self._get_age() >= LATENCY_TARGET_S and not calls[0].proof
        if (failed or is_late) and self._pacing.acquire_log_line():
            _logger.warning(
                "slow or failed request: request_id=%s duration_ms=%d is_signed=%s"
                " tried_nodes=%s silent_nodes=%s last_error=%r",
                (call := (failed or calls)[0]).item.fields["request_id"],
                1000 * self._get_age(),
                not isinstance(call.outcome, KeymendError),
                sorted(self._tried),
                self._silent_node_ids,
                str(call.outcome if failed else self._last_error),
            )

    async def _run_attempts(self, first_node_id: int) -> None:
        delay_s = _UNHEDGED_CHECK_INTERVAL_S
        if self._is_hedged:
            self._pacing.record_calls(len(self._calls))
            factor = min(self._batch_factor, _MAX_INTERVAL_FACTOR)
            delay_s = self._pacing.get_check_interval() * factor
        failure_count = 0
        self._start_attempt(first_node_id)
        while self._calls:
            if self._attempts and not await self._wait_for_attempt(delay_s):
                if self._is_hedged:
                    self._start_hedge(delay_s)
                else:
                    await self._abandon_unreachable()
                continue
            if self._calls and self._path == CREATE_PATH:
                await self._abandon_unreachable()
            if self._calls:
                failure_count += 1
                await self._start_retry(failure_count)

    async def _wait_for_attempt(self, timeout_s: float) -> bool:
        done, _ = await asyncio.wait(
            self._attempts, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
        )
        for task in done:
            del self._attempts[task]
            task.result()
        self._calls = [call for call in self._calls if not call.is_finished]
        return bool(done)

    def _is_silent(self, node_id: int, started_at: float, interval_s: float) -> bool:
        """Check whether the node answers anything. A batch can take long, so it needs a probe."""
        if self._batch_factor == 1 and self._transport.health[node_id].answered_at < started_at:
            return True
        return self._transport.is_probe_overdue(node_id, interval_s)

    def _start_hedge(self, interval_s: float) -> None:
        attempts = list(self._attempts.values())
        silent_node_ids = [n for n, start in attempts if self._is_silent(n, start, interval_s)]
        slow_s = max(LATENCY_TARGET_S / 3, self._pacing.get_check_interval()) * self._batch_factor
        if len(silent_node_ids) == len(attempts):
            cause, self._silent_node_ids = Cause.SILENCE, silent_node_ids
            for node_id in silent_node_ids:
                self._transport.health[node_id].is_suspect = True
        elif time.monotonic() - attempts[-1][1] >= slow_s:
            cause = Cause.SLOWNESS
        else:
            return
        is_last_round = 0 < LATENCY_TARGET_S - self._get_age() < 2 * interval_s
        for _ in range(_FAULTY_NODE_COUNT if is_last_round else 1):
            selected = self._select_node()
            if selected is not None and self._pacing.acquire_tokens(cause, len(self._calls)):
                self._start_attempt(selected, is_speculative=cause is Cause.SLOWNESS)

    async def _start_retry(self, failure_count: int) -> None:
        self._last_error = error = self._calls[0].outcome
        delay_s = 0.0
        if (exponent := failure_count - _FAULTY_NODE_COUNT - 1) >= 0:
            backoff_s = min(_MAX_BACKOFF_S, _MIN_BACKOFF_S * 2 ** min(exponent, 8))
            delay_s = backoff_s * random.uniform(0.5, 1)
        if self._is_hedged and isinstance(error, RefusedError) and error.code == "overloaded":
            if self._attempts:
                return
            is_early = not delay_s and self._get_age() < LATENCY_TARGET_S / 2
            # S6: a late request only gets the capacity that the others leave.
            if not (is_early and self._pacing.acquire_tokens(Cause.OVERLOAD, len(self._calls))):
                delay_s += max(0, LATENCY_TARGET_S - self._get_age())
        await asyncio.sleep(delay_s)
        if not self._is_hedged or self._attempts or self._get_age() < LATENCY_TARGET_S:
            self._start_attempt(self._select_node())
            return
        async with self._pacing.late_retries:
            self._start_attempt(self._select_node())
            if self._attempts:
                await asyncio.wait(self._attempts, timeout=LATENCY_TARGET_S / 3)

    async def _abandon_unreachable(self) -> None:
        """L2: this client's probes and attempts, and a holder's own word, end a creation early."""
        checks_holders = self._path == CREATE_PATH and time.monotonic() >= self._calls[0].abandon_at
        node_ids = {node_id for node_id, _ in self._attempts.values()}
        node_ids.update(holder for call in self._calls if checks_holders for holder in call.holders)
        answers = await asyncio.gather(*map(self._transport.confirm_reachable, node_ids))
        unreachable = {node_id for node_id, ok in zip(node_ids, answers, strict=True) if not ok}
        for task, (node_id, _) in list(self._attempts.items()):
            if node_id in unreachable:
                task.cancel()
                del self._attempts[task]
        if checks_holders:
            await self._reports.update_reports(node_ids - unreachable)
            for call in self._calls:
                if not call.is_finished and (error := self._find_holder_error(call, unreachable)):
                    call.outcome, call.is_finished = error, True
        self._calls = [call for call in self._calls if not call.is_finished]

    def _find_holder_error(self, call: Call[T], unreachable: set[int]) -> UnreachableError | None:
        if lost := unreachable.intersection(call.holders):
            return UnreachableError(f"node_id {min(lost)} does not answer")
        # A holder may fail without saying so. One of 3 holders is honest, and has really tried.
        has_failed = len(call.failed.intersection(call.holders)) > _FAULTY_NODE_COUNT
        if has_failed and time.monotonic() >= call.failure_deadline:
            return UnreachableError(f"3 holders failed to create the key: {call.outcome}")
        return self._reports.find_error(call.holders)

    def _select_node(self) -> int | None:
        """Prefer a responsive holder. `None` ends a pass; the next one starts over."""
        call, transport = self._calls[0], self._transport
        candidates = [node_id for node_id in call.holders if node_id not in self._tried]
        has_holder = not all(transport.health[node_id].is_suspect for node_id in candidates)
        if not has_holder and len(self._tried) < _NODES_PER_PASS:
            candidates = list(transport.state.nodes.keys() - self._tried)
        if not candidates:
            self._tried = call.refusers | {node_id for node_id, _ in self._attempts.values()}
        return min(candidates, key=transport.rank_node, default=None)

    def _start_attempt(self, node_id: int | None, *, is_speculative: bool = False) -> None:
        if node_id is not None:
            self._tried.add(node_id)
            headers = self._headers | {"Keymend-Hint": self._format_hint(is_speculative)}
            task = asyncio.create_task(self._run_attempt(node_id, self._calls, headers))
            self._attempts[task] = node_id, time.monotonic()

    def _format_hint(self, is_speculative: bool) -> str:
        # The rest of the time is for the response, which in a batch also has the signed items.
        remaining_s = max(0, self._deadline - asyncio.get_running_loop().time()) * 15 / 16
        hint = {"age_ms": int(1000 * self._get_age()), "remaining_ms": int(1000 * remaining_s)}
        hint.update(zip(("failed_node", "second_failed_node"), self._silent_node_ids, strict=False))
        return urlencode(hint) + ("&speculative=true" if is_speculative else "")

    async def _run_attempt(
        self, node_id: int, calls: list[Call[T]], headers: dict[str, str]
    ) -> None:
        started_at = time.monotonic()
        try:
            outcomes = await self._send_calls(node_id, calls, headers)
        except KeymendError as error:
            for call in calls:
                _record_error(call, node_id, error)
            return
        has_synced = False
        results = [outcome.get("result") for outcome in outcomes if isinstance(outcome, dict)]
        if self._is_hedged and any(results):
            self._pacing.record_latency((time.monotonic() - started_at) / self._batch_factor)
        if any(has_conflicting_status(self._transport.state, result) for result in results):
            await self._transport.sync_state(node_id)
            has_synced = True
        for call, outcome in zip(calls, outcomes, strict=True):
            self._verify_outcome(call, node_id, outcome)
            if isinstance(call.outcome, VerificationError) and self._path != SIGN_PATH:
                # The certificate may name a layout or an incarnation that this client has not seen.
                if not has_synced:
                    await self._transport.sync_state(node_id)
                    has_synced = True
                self._verify_outcome(call, node_id, outcome)

    async def _send_calls(
        self, node_id: int, calls: list[Call[T]], headers: dict[str, str]
    ) -> list[Json]:
        send, path = self._transport.send_request, self._path
        if path not in (SIGN_PATH, CREATE_PATH, REFRESH_PATH):
            query = calls[0].item.fields
            return [{"result": await send(node_id, "GET", path, params=query, headers=headers)}]
        items = [call.item.fields | {"proof": call.proof.hex()} for call in calls]
        body = await send(node_id, "POST", path, json={"items": items}, headers=headers)
        with reject_malformed("the response"):
            results = list(body["results"])
        require(len(results) == len(calls), f"{len(results)} results for {len(calls)} items")
        return results

    def _verify_outcome(self, call: Call[T], node_id: int, outcome: Json) -> None:
        if call.is_finished:
            return
        try:
            with reject_malformed("the result"):
                if "error" in outcome:
                    raise parse_error(outcome["error"])
                call.outcome = call.item.verify_result(self._transport.state, outcome["result"])
            call.is_finished = True
        except KeymendError as error:
            _record_error(call, node_id, error)


def _record_error(call: Call[T], node_id: int, error: KeymendError) -> None:
    if not call.is_finished:
        call.outcome = error
        if isinstance(error, RefusedError) and error.code == "unavailable":
            call.failed.add(node_id)
        if not error.retryable:
            call.refusers.add(node_id)
            # S7: any number of nodes that are not holders may be corrupt.
            call.is_finished = len(call.refusers.intersection(call.holders)) > _FAULTY_NODE_COUNT
