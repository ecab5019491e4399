"""Connections to the nodes, the check of their TLS keys, and their reachability."""

import asyncio
import contextlib
import functools
import json
import math
import random
import time
from collections import defaultdict
from collections.abc import Coroutine
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any

import aiohttp

from keymend._connector import CachingResolver, PinningConnector
from keymend._encoding import Json, reject_malformed, require
from keymend._state_file import merge_into_file
from keymend.cluster import ClusterState, PageCollector
from keymend.errors import KeymendError, RefusedError, UnreachableError

_SERVER_NAME = "incarnation.keymend.invalid"
_MAX_RESPONSE_BYTES = 64 << 20
_PROBE_TIMEOUT_S = 0.6
_MIN_PROBE_INTERVAL_S = 0.25
# A node that has not answered for this long is probed before and during a creation.
_MAX_ANSWER_AGE_S = 0.4
_SYNC_INTERVAL_S = 5.0
_MIN_SYNC_INTERVAL_S = 0.25
_SYNC_TIMEOUT_S = 2.0
# Later pages have this much time together, and more for each valid byte so far.
_LATER_PAGES_TIMEOUT_S = 10.0
_TIME_PER_BYTE_S = 1e-5


@dataclass
class Health:
    """What the client knows about a node.

    Attributes:
        is_suspect: The node failed a request or lost against a hedge, and has not answered since.
        is_unreachable: A probe failed, and the node has not answered since.
    """

    is_suspect: bool = False
    is_unreachable: bool = False
    in_flight_count: int = 0
    answered_at: float = -math.inf
    probed_at: float = -math.inf
    probe: asyncio.Task[None] | None = None


class Transport:
    """Sends requests to approved incarnations, and keeps the cluster state current."""

    def __init__(self, state: ClusterState) -> None:
        self.state = state
        self.health: defaultdict[int, Health] = defaultdict(Health)
        self._tasks: set[asyncio.Task[None]] = set()
        self._synced_at = time.monotonic()
        self._saved_digest = state.compute_digest()

    @functools.cached_property
    def _resolver(self) -> CachingResolver:
        return CachingResolver(aiohttp.ThreadedResolver())

    @functools.cached_property
    def _connector(self) -> PinningConnector:
        return PinningConnector(self._resolver)

    @functools.cached_property
    def _session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=self._connector,
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            auto_decompress=False,
        )

    async def close(self) -> None:
        """Update the cluster file, and end the background tasks and the connections."""
        responsive = [n for n, h in self.health.items() if h.answered_at > 0 and not h.is_suspect]
        if self.state.path and responsive and not self._session.closed:
            await self.sync_state(random.choice(responsive))
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._save_state()
        await self._session.close()
        await self._resolver.close()

    async def send_request(self, node_id: int, method: str, path: str, **options: Any) -> Json:
        """Return the JSON that the current incarnation of `node_id` answers."""
        incarnation = self.state.current_incarnations.get(node_id)
        if incarnation is None:
            raise UnreachableError(f"node_id {node_id} has no approved incarnation")
        health = self.health[node_id]
        health.in_flight_count += 1
        try:
            status, body = await self._exchange(
                node_id, incarnation.public_key, method, path, **options
            )
        except UnreachableError:
            health.is_suspect = True
            self.request_sync(node_id)
            raise
        finally:
            health.in_flight_count -= 1
        health.answered_at = time.monotonic()
        health.is_suspect = health.is_unreachable = False
        if health.answered_at - self._synced_at > _SYNC_INTERVAL_S:
            self.request_sync(node_id)
        return {} if path == "/livez" else _decode_response(status, body)

    def rank_node(self, node_id: int) -> tuple[bool, bool, int, float]:
        """Order nodes for routing, lowest first. A suspect node gets a probe, so it can return."""
        health = self.health[node_id]
        if health.is_suspect:
            self._start_probe(node_id)
        return health.is_unreachable, health.is_suspect, health.in_flight_count, random.random()

    def is_probe_overdue(self, node_id: int, timeout_s: float) -> bool:
        """Probe a node that has not answered for `timeout_s`, and say if a probe is that old."""
        health, now = self.health[node_id], time.monotonic()
        is_overdue = (
            health.is_unreachable or health.answered_at < health.probed_at <= now - timeout_s
        )
        if now - health.answered_at >= timeout_s:
            self._start_probe(node_id)
        return is_overdue

    async def confirm_reachable(self, node_id: int) -> bool:
        """Return whether the node has answered recently or answers a probe in time."""
        health = self.health[node_id]
        if health.is_suspect or time.monotonic() - health.answered_at > _MAX_ANSWER_AGE_S:
            probe = self._start_probe(node_id)
            if not health.is_unreachable:
                await asyncio.shield(probe)
        return not health.is_unreachable

    def request_sync(self, node_id: int) -> None:
        """Merge the states of `node_id` and a random node in the background, at a limited rate."""
        if time.monotonic() - self._synced_at > _MIN_SYNC_INTERVAL_S:
            self._synced_at = time.monotonic()
            for source in {node_id, random.choice([node_id, *self.state.nodes])}:
                self.spawn_task(self.sync_state(source))

    async def sync_state(self, node_id: int) -> None:
        """Merge the state of `node_id`, if it answers. The state needs no trusted connection."""
        with contextlib.suppress(KeymendError, TimeoutError), reject_malformed("the cluster state"):
            self.state.merge_changes(await self._download_changes(node_id))
        self.spawn_task(self._save_state())

    async def _download_changes(self, node_id: int) -> list[Json]:
        """Return the changes of all pages, so that they take effect together (T3)."""
        request_page = functools.partial(self._exchange, node_id, None, "GET", "/v1/cluster")
        headers = {"If-None-Match": f'"{self.state.compute_digest().hex()}"'}
        async with asyncio.timeout(_SYNC_TIMEOUT_S):
            answer = await request_page(params={"cursor": "0"}, headers=headers)
        if answer[0] == HTTPStatus.NOT_MODIFIED:
            return []
        page, collector = _decode_response(*answer), PageCollector(self.state)
        deadline = asyncio.get_running_loop().time() + _LATER_PAGES_TIMEOUT_S
        while cursor := page.get("next_cursor"):
            deadline += collector.add_page(page["changes"]) * _TIME_PER_BYTE_S
            async with asyncio.timeout_at(deadline):
                page = _decode_response(*await request_page(params={"cursor": cursor}))
        return [*collector.list_changes(), *page["changes"]]

    async def _save_state(self) -> None:
        if self.state.path and (digest := self.state.compute_digest()) != self._saved_digest:
            changes = self.state.encode_file()["changes"]
            await asyncio.to_thread(merge_into_file, self.state.path, changes)
            self._saved_digest = digest

    async def _exchange(
        self, node_id: int, public_key: bytes | None, method: str, path: str, **options: Any
    ) -> tuple[int, bytearray]:
        if node_id not in self.state.nodes:
            raise UnreachableError(f"node_id {node_id} is not in the cluster state")
        address = self.state.nodes[node_id].api_address
        try:
            async with self._session.request(
                method,
                f"https://{address}{path}",
                ssl=self._connector.get_tls_context(public_key),
                server_hostname=_SERVER_NAME,
                allow_redirects=False,
                **options,
            ) as response:
                body = bytearray()
                async for chunk in response.content.iter_any():
                    body += chunk
                    require(len(body) <= _MAX_RESPONSE_BYTES, "the response is too large")
                return response.status, body
        except (aiohttp.ClientError, OSError) as error:
            raise UnreachableError(f"node_id {node_id} at {address}: {error}") from error

    def _start_probe(self, node_id: int) -> asyncio.Task[None]:
        health = self.health[node_id]
        is_due = time.monotonic() - health.probed_at > _MIN_PROBE_INTERVAL_S
        if health.probe is None or (health.probe.done() and is_due):
            health.probed_at = time.monotonic()
            health.probe = self.spawn_task(self._run_probe(node_id))
        return health.probe

    async def _run_probe(self, node_id: int) -> None:
        try:
            async with asyncio.timeout(_PROBE_TIMEOUT_S):
                await self.send_request(node_id, "GET", "/livez")
        except (KeymendError, TimeoutError):
            health = self.health[node_id]
            health.is_suspect = health.is_unreachable = health.answered_at < health.probed_at

    def spawn_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run `coroutine` in the background, at most until `close`."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


def parse_error(body: Json) -> RefusedError:
    """Convert the `error` object of a response."""
    return RefusedError(str(body["code"]), bool(body["retryable"]), str(body["message"]))


def _decode_response(status: int, body: bytearray) -> Json:
    with reject_malformed(f"the response with HTTP status {status}"):
        content: Json = json.loads(body)
        if status != HTTPStatus.OK:
            raise parse_error(content["error"])
        return content
