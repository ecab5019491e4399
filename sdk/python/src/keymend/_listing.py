"""Listing. Each page is the union of 3 nodes' pages, so that 2 corrupt nodes cannot omit a key."""

import asyncio
import math
import random
import time
from collections import defaultdict
from concurrent.futures import Executor

from keymend._encoding import KEY_ID_BYTES, SEED_BYTES, Json, reject_malformed, require
from keymend._items import Item
from keymend._transport import Transport
from keymend._verification import has_conflicting_status, parse_status, verify_key
from keymend.cluster import ClusterState
from keymend.errors import KeymendError, RequestTimeoutError, VerificationError
from keymend.keys import Key
from keymend.placement import Layout, take_holders

_ENTRY_NODE_COUNT = 3
_CHECK_INTERVAL_S = 0.1
# Another node is asked beside one that has not sent its page in this time.
_HEDGE_DELAY_S = 1.0
_RETRY_DELAY_S = 0.5
_KEYS_PER_JOB = 64
_CURSOR_PREFIX_BYTES = 24
# The frontier at the end of a cell. It exceeds every key ID.
_END = b"\xff" * (KEY_ID_BYTES + 1)


class Listing:
    """A position in the order of all keys: by cell in `layout`, then by key ID."""

    def __init__(
        self, transport: Transport, layout: Layout, namespace: str | None, executor: Executor | None
    ) -> None:
        self._executor = executor
        self._transport = transport
        self._layout = layout
        self._namespace = namespace and namespace.lower()
        self._cell_offset = 0
        self._after = b""

    def encode_cursor(self) -> bytes | None:
        """Return the cursor of the next page, or `None` after the last one."""
        if self._cell_offset == len(self._layout.cells):
            return None
        return self._layout.layout_id.encode() + self._cell_offset.to_bytes(4) + self._after

    async def read_page(self, item: Item[Json], authorization: str, timeout_s: float) -> list[Key]:
        """Return the verified keys that `item` requests, and advance the cursor."""
        keys: dict[str, Key] = {}
        frontier, last_error = _END, None
        deadline = time.monotonic() + timeout_s
        attempts = _Attempts(self._transport, item, authorization)
        try:
            while attempts.start_missing():
                if time.monotonic() > deadline:
                    cause = f"; last error: {last_error}" if last_error else ""
                    raise RequestTimeoutError(f"no result within the timeout{cause}")
                for node_id, response in await attempts.wait_for_responses():
                    try:
                        page_frontier = await self._merge_page(node_id, response.result(), keys)
                    except KeymendError as error:
                        last_error = error
                        await attempts.record_failure(node_id, error)
                    else:
                        frontier = min(frontier, page_frontier)
                        attempts.merged.add(node_id)
        finally:
            await attempts.cancel_pending()
        self._cell_offset += frontier == _END
        self._after = b"" if frontier == _END else frontier
        return [keys[key_id] for key_id in sorted(keys) if bytes.fromhex(key_id) <= frontier]

    async def _merge_page(self, node_id: int, page: Json, keys: dict[str, Key]) -> bytes:
        """P8: verify and add the keys that `keys` lacks, and return the page's frontier."""
        with reject_malformed("the page"):
            frontier = bytes.fromhex(page["next_cursor"] or "")[_CURSOR_PREFIX_BYTES:] or _END
            is_valid = frontier == _END or len(frontier) == KEY_ID_BYTES
            require(is_valid and frontier > self._after, "next_cursor does not follow cursor")
            bodies = [body for body in page["keys"] if _adds_information(body, keys)]
            if any(has_conflicting_status(self._transport.state, body) for body in bodies):
                await self._transport.sync_state(node_id)
            try:
                keys |= await self._verify_keys(bodies)
            except VerificationError:
                # A certificate may name a layout or an incarnation that this client has not seen.
                await self._transport.sync_state(node_id)
                keys |= await self._verify_keys(bodies)
        return frontier

    async def _verify_keys(self, bodies: list[Json]) -> dict[str, Key]:
        state, loop = self._transport.state, asyncio.get_running_loop()
        # Several threads are slower than one. See journal/key-listing.md.
        job_size = _KEYS_PER_JOB if self._executor else max(1, len(bodies))
        jobs = (
            loop.run_in_executor(self._executor, _verify_bodies, state, bodies[i : i + job_size])
            for i in range(0, len(bodies), job_size)
        )
        keys = {key.key_id: key for part in await asyncio.gather(*jobs) for key in part}
        is_selected = all(map(self._is_selected, keys.values()))
        require(is_selected, "a listed key does not match the namespace or the cursor")
        return keys

    def _is_selected(self, key: Key) -> bool:
        key_id, cell_id = bytes.fromhex(key.key_id), list(self._layout.cells)[self._cell_offset]
        return (
            key_id > self._after
            and self._namespace in (None, key.namespace)
            and self._layout.select_cell(key_id[:SEED_BYTES]) == cell_id
        )


def _adds_information(body: Json, keys: dict[str, Key]) -> bool:
    """A key is `enabled` only if all pages say so, so that 2 nodes cannot hide another status."""
    known = keys.get(body["key_id"])
    return known is None or (known.status == "enabled" and parse_status(body) != "enabled")


def _verify_bodies(state: ClusterState, bodies: list[Json]) -> list[Key]:
    return [verify_key(state, body, is_new=False) for body in bodies]


class _Attempts:
    """The requests for one page, to nodes of one cell that could hold a key together."""

    def __init__(self, transport: Transport, item: Item[Json], authorization: str) -> None:
        self.merged: set[int] = set()
        self._transport = transport
        self._item = item
        self._headers = {"Authorization": authorization}
        self._cell_seed = random.randbytes(SEED_BYTES)
        self._pending: dict[int, tuple[asyncio.Task[Json], float]] = {}
        self._retry_at: defaultdict[int, float] = defaultdict(lambda: -math.inf)

    def start_missing(self) -> bool:
        """Keep enough requests in flight. Return `False` once 3 pages are merged."""
        transport, now = self._transport, time.monotonic()
        layout = transport.state.active_layouts[0]
        zones = dict(layout.cells[layout.select_cell(self._cell_seed)])

        def select_nodes(node_ids: list[int]) -> list[int]:
            members = ((node_id, zones[node_id]) for node_id in node_ids if node_id in zones)
            return take_holders(members)[:_ENTRY_NODE_COUNT]

        expected = list(self.merged)
        if len(select_nodes(expected)) == _ENTRY_NODE_COUNT:
            return False
        for node_id, (response, sent_at) in self._pending.items():
            if response.done() or now - sent_at < _HEDGE_DELAY_S:
                expected.append(node_id)
            else:
                transport.health[node_id].is_suspect = True
        unused = zones.keys() - self.merged - self._pending.keys()
        candidates = sorted((n for n in unused if now > self._retry_at[n]), key=transport.rank_node)
        for node_id in unused.intersection(select_nodes(expected + candidates)):
            request = transport.send_request(
                node_id, "GET", self._item.path, params=self._item.fields, headers=self._headers
            )
            self._pending[node_id] = asyncio.create_task(request), now
        return True

    async def wait_for_responses(self) -> list[tuple[int, asyncio.Task[Json]]]:
        """Return one finished request with its node ID, or none after a short time."""
        if tasks := [task for task, _ in self._pending.values()]:
            await asyncio.wait(
                tasks, timeout=_CHECK_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
            )
        else:
            await asyncio.sleep(_CHECK_INTERVAL_S)
        node_ids = [node_id for node_id, (task, _) in self._pending.items() if task.done()]
        return [(node_id, self._pending.pop(node_id)[0]) for node_id in node_ids[:1]]

    async def record_failure(self, node_id: int, error: KeymendError) -> None:
        """Delay the next attempt, or raise `error` if it is the third that is not retryable."""
        self._retry_at[node_id] = time.monotonic() + _RETRY_DELAY_S if error.retryable else math.inf
        if list(self._retry_at.values()).count(math.inf) == _ENTRY_NODE_COUNT:
            raise error
        if error.retryable:
            # S6: each attempt makes a whole cell scan its keys.
            await asyncio.sleep(_CHECK_INTERVAL_S)

    async def cancel_pending(self) -> None:
        """End the requests in flight."""
        tasks = [task for task, _ in self._pending.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
