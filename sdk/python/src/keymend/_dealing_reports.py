"""What nodes say about their own ability to take part in a creation (D3, L2).

A node's word excludes only itself, and a link only if both of its ends report it as down.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Iterable
from dataclasses import dataclass, field

from keymend._encoding import reject_malformed
from keymend._transport import Transport
from keymend.errors import KeymendError, UnreachableError

# How long a report is used. A status that takes longer than this counts as one without a fault.
_REPORT_LIFETIME_S = 1.0


@dataclass(frozen=True)
class _Report:
    can_deal: bool = True
    silent_peers: frozenset[int] = frozenset()
    expires_at: float = field(default_factory=lambda: time.monotonic() + _REPORT_LIFETIME_S)


class DealingReports:
    """The latest report of each node."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._reports: dict[int, _Report] = {}
        self._requests: dict[int, asyncio.Task[None]] = {}

    async def update_reports(self, node_ids: Iterable[int]) -> None:
        """Fetch the reports of those of `node_ids` that have no unexpired one."""
        outdated = [node_id for node_id in node_ids if self._get_report(node_id) is None]
        for node_id in outdated:
            if node_id not in self._requests or self._requests[node_id].done():
                self._requests[node_id] = self._transport.spawn_task(self._fetch_report(node_id))
        if outdated:
            await asyncio.wait([self._requests[node_id] for node_id in outdated])

    def find_error(self, holders: Iterable[int]) -> UnreachableError | None:
        """Return why `holders` cannot create a key, which needs all 5 and all 10 of their links."""
        reports = {node_id: report for node_id in holders if (report := self._get_report(node_id))}
        for node_id, report in reports.items():
            if not report.can_deal:
                return UnreachableError(f"node_id {node_id} reports that it cannot deal")
        for first, second in itertools.combinations(reports, 2):
            if first in reports[second].silent_peers and second in reports[first].silent_peers:
                return UnreachableError(f"node_id {first} and node_id {second} have no link")
        return None

    def _get_report(self, node_id: int) -> _Report | None:
        report = self._reports.get(node_id)
        return report if report and time.monotonic() < report.expires_at else None

    async def _fetch_report(self, node_id: int) -> None:
        report = None
        with contextlib.suppress(KeymendError, TimeoutError), reject_malformed("the status"):
            async with asyncio.timeout(_REPORT_LIFETIME_S):
                status = await self._transport.send_request(node_id, "GET", "/v1/status")
            report = _Report(
                status["state"] == "serving" and not status.get("faults"),
                frozenset(peer["node_id"] for peer in status["peers"] if not peer["is_responsive"]),
            )
        self._reports[node_id] = report or _Report()
