"""The client for asyncio programs."""

import asyncio
import functools
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from concurrent.futures import Executor
from typing import Self, TypeVar

from keymend._change import VERSION
from keymend._dealing_reports import DealingReports
from keymend._dispatch import Call, Dispatch, build_groups
from keymend._encoding import Json, hash_parts
from keymend._items import (
    Item,
    T,
    build_create_item,
    build_get_item,
    build_list_item,
    build_refresh_item,
    build_sign_item,
    generate_request_id,
)
from keymend._listing import Listing
from keymend._pacing import Pacing
from keymend._state_file import load_state
from keymend._transport import Transport
from keymend.cluster import ClusterState
from keymend.errors import (
    InvalidInputError,
    KeymendError,
    RefusedError,
    RequestTimeoutError,
    UnreachableError,
    UpgradeRequiredError,
)
from keymend.identity import ClientKey
from keymend.keys import Key, Scheme, Signature, SignRequest, Taproot
from keymend.placement import Layout

_Input = TypeVar("_Input")

DEFAULT_TIMEOUT_S = 10.0
# With the clock skew, a longer call would outlive the latest expiry that nodes accept.
_MAX_TIMEOUT_S = 240.0
_MAX_CLOCK_SKEW_S = 30.0
# The items under one signature and one deadline.
_CHUNK_SIZE = 256
_CONCURRENT_CHUNK_COUNT = 2
# Decoding a page blocks the event loop for about 10 ms.
_PAGE_SIZE = 1024
_MAX_SEARCH_LENGTH = 1024
# Bounds the keys that a failing creation can abandon.
_MAX_REQUEST_ID_COUNT = 8
_SEARCH_RETRY_DELAY_S = 0.1


class AsyncClient:
    """A client of one cluster. Use it as an async context manager, or call `close`.

    Single operations raise a `KeymendError`. Batch operations return one result or one error per
    item, in order, and their timeout applies to each chunk of 256 items.
    """

    def __init__(
        self, state: ClusterState, client_key: ClientKey, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> None:
        if not 0 < timeout_s <= _MAX_TIMEOUT_S:
            raise InvalidInputError(f"timeout_s {timeout_s} is outside 0 to {_MAX_TIMEOUT_S}")
        if not state.active_layouts:
            raise InvalidInputError("the cluster state has no layout")
        self._transport = Transport(state)
        self._client_key = client_key
        self._timeout_s = timeout_s
        self._pacing = Pacing()
        self._reports = DealingReports(self._transport)
        self._select_holders = functools.lru_cache(maxsize=2**16)(Layout.select_holders)

    @classmethod
    def from_files(
        cls,
        cluster_path: str | os.PathLike[str],
        key_path: str | os.PathLike[str],
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> Self:
        """Read a cluster file and a private key file."""
        return cls(load_state(cluster_path), ClientKey.from_file(key_path), timeout_s)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close all connections."""
        await self._transport.close()

    async def sign(
        self,
        key_id: str,
        *,
        message: bytes | None = None,
        digest: bytes | None = None,
        derivation_path: str = "m",
        tweak: Taproot | None = None,
    ) -> Signature:
        """Sign, and verify the signature under the key that `key_id` proves. See `SignRequest`."""
        request = SignRequest(
            key_id, message=message, digest=digest, derivation_path=derivation_path, tweak=tweak
        )
        return await self._execute_item(build_sign_item(request, generate_request_id()))

    async def sign_batch(self, requests: Iterable[SignRequest]) -> list[Signature | KeymendError]:
        """Sign each of `requests`. Keys and schemes may differ."""
        return await self._execute_batch(
            list(requests), lambda request: build_sign_item(request, generate_request_id())
        )

    async def create_key(self, namespace: str, scheme: Scheme, token: bytes | None = None) -> Key:
        """Create a key. It is durable, and its public key is verified, when this returns.

        Every call with the same 32-byte `token` returns the same key. The token fixes the holders,
        so the call fails while one of them is unreachable. After the error `creation_conflict`,
        discard the token and use a new one. The token is bound to the client key: with another
        client key, it creates another key.
        """
        if token is not None:
            if len(token) != 32:
                raise InvalidInputError(f"token has {len(token)} bytes; expected 32")
            request_id = hash_parts("token", token, (1).to_bytes(8))[:16]
            item = build_create_item(self._client_key, namespace, scheme, request_id)
            [result] = await self._execute_items([item], self._compute_deadline(), self._timeout_s)
            return _raise_error(result)
        return _raise_error((await self._create_chunk(namespace, scheme, 1, 0))[0])

    async def create_keys(
        self, namespace: str, scheme: Scheme, count: int
    ) -> list[Key | KeymendError]:
        """Create `count` keys.

        An abandoned creation can still finish and leave a surplus key. So unlike `create_key`, this
        waits half the timeout for a holder that has stopped answering.
        """
        return await _map_chunks(
            range(count),
            lambda chunk: self._create_chunk(namespace, scheme, len(chunk), self._timeout_s / 2),
        )

    async def get_key(self, key_id: str) -> Key:
        """Return a settled version of the key, after verifying its certificate."""
        return await self._execute_item(build_get_item(key_id))

    async def refresh_key(self, key_id: str) -> Key:
        """Replace the key's shares and return the new version. The public key does not change."""
        return _raise_error((await self.refresh_keys([key_id]))[0])

    async def refresh_keys(self, key_ids: Iterable[str]) -> list[Key | KeymendError]:
        """Refresh each of `key_ids`."""
        build_item = functools.partial(build_refresh_item, self._client_key)
        return await self._execute_batch(list(key_ids), build_item)

    async def list_keys(
        self, namespace: str | None = None, *, executor: Executor | None = None
    ) -> AsyncIterator[Key]:
        """Yield the keys of `namespace`, or of all namespaces, with verified certificates.

        Verification uses one core. For many thousands of keys, pass a `ProcessPoolExecutor` as
        `executor`. That is not the default, because not every program may start processes.
        """
        listing = Listing(
            self._transport, self._transport.state.active_layouts[0], namespace, executor
        )
        while cursor := listing.encode_cursor():
            item = build_list_item(namespace, cursor, _PAGE_SIZE)
            for key in await listing.read_page(item, self._sign_items([item])[0], self._timeout_s):
                yield key

    async def get_node_status(self, node_id: int) -> Json:
        """Return the status that `node_id` reports, as `NodeStatus` in docs/openapi.json."""
        try:
            async with asyncio.timeout(self._timeout_s):
                return await self._transport.send_request(node_id, "GET", "/v1/status")
        except TimeoutError:
            raise RequestTimeoutError(f"node_id {node_id} did not answer in time") from None

    def _compute_deadline(self) -> float:
        return asyncio.get_running_loop().time() + self._timeout_s

    def _find_holders(self, seed: bytes | None) -> tuple[int, ...]:
        return self._select_holders(self._transport.state.active_layouts[0], seed) if seed else ()

    def _sign_items(self, items: list[Item[T]]) -> tuple[str, list[bytes]]:
        if version := self._transport.state.required_version:
            raise UpgradeRequiredError(
                f"the cluster state needs a client of version {version} or later; this is {VERSION}"
            )
        expires_at_ms = int(1000 * (time.time() + self._timeout_s + _MAX_CLOCK_SKEW_S))
        return self._client_key.sign_batch(
            self._transport.state.cluster_id, expires_at_ms, [item.item_hash for item in items]
        )

    async def _execute_item(self, item: Item[T]) -> T:
        return _raise_error((await self._execute_items([item], self._compute_deadline()))[0])

    async def _execute_batch(
        self, inputs: Sequence[_Input], build_item: Callable[[_Input], Item[T]]
    ) -> list[T | KeymendError]:
        async def run_chunk(chunk: Sequence[_Input]) -> list[T | KeymendError]:
            # A node refuses a whole request for one malformed item, so such items are never sent.
            items: list[Item[T] | KeymendError] = []
            for value in chunk:
                try:
                    items.append(build_item(value))
                except InvalidInputError as error:
                    items.append(error)
            valid = [item for item in items if isinstance(item, Item)]
            deadline = self._compute_deadline()
            executed = iter(await self._execute_items(valid, deadline))
            results = [next(executed) if isinstance(item, Item) else item for item in items]
            for index, value in enumerate(chunk):
                # A later refresh has replaced this one, so only a new request ID can succeed.
                while _is_conflict(results[index]):
                    [results[index]] = await self._execute_items([build_item(value)], deadline)
            return results

        return await _map_chunks(inputs, run_chunk)

    async def _execute_items(
        self, items: list[Item[T]], deadline: float, holder_timeout_s: float = 0
    ) -> list[T | KeymendError]:
        if not items:
            return []
        authorization, proofs = self._sign_items(items)
        abandon_at = time.monotonic() + holder_timeout_s
        failure_deadline = time.monotonic() + self._timeout_s / _MAX_REQUEST_ID_COUNT
        calls = [
            Call(item, proof, self._find_holders(item.seed), abandon_at, failure_deadline)
            for item, proof in zip(items, proofs, strict=True)
        ]
        dispatch = functools.partial(
            Dispatch, self._transport, self._pacing, self._reports, authorization
        )
        groups = build_groups(self._transport, calls)
        await asyncio.gather(*(dispatch(group).run_until(deadline, node) for node, group in groups))
        return [call.outcome for call in calls if call.outcome is not None]

    async def _create_chunk(
        self, namespace: str, scheme: Scheme, count: int, holder_timeout_s: float
    ) -> list[Key | KeymendError]:
        deadline = self._compute_deadline()
        build_item = functools.partial(build_create_item, self._client_key, namespace, scheme)
        finished: list[Key | KeymendError] = []
        failed: list[Key | KeymendError] = []
        for _ in range(_MAX_REQUEST_ID_COUNT):
            try:
                async with asyncio.timeout_at(deadline):
                    items = await self._search_creations(build_item, count - len(finished))
            except TimeoutError:
                error = RequestTimeoutError(
                    "too few nodes are reachable and able to hold a new key"
                )
                return finished + [error] * (count - len(finished))
            results = await self._execute_items(items, deadline, holder_timeout_s)
            finished += (result for result in results if not _needs_new_id(result))
            if not (failed := list(filter(_needs_new_id, results))):
                break
        return finished + failed

    async def _search_creations(
        self, build_item: Callable[[bytes], Item[Key]], count: int
    ) -> list[Item[Key]]:
        """L2: draw request IDs until all their holders answer, and say that they can deal."""
        transport = self._transport

        def list_participants(item: Item[Key]) -> set[int]:
            """Return the holders in every active layout. A new key needs an answer from each."""
            layouts, seed = transport.state.active_layouts, item.seed or b""
            return {holder for layout in layouts for holder in self._select_holders(layout, seed)}

        def is_placeable(item: Item[Key]) -> bool:
            holders = self._find_holders(item.seed)
            is_reachable = not any(
                transport.health[n].is_unreachable for n in list_participants(item)
            )
            return is_reachable and self._reports.find_error(holders) is None

        while True:
            items: list[Item[Key]] = []
            while len(items) < count:
                draws = (build_item(generate_request_id()) for _ in range(_MAX_SEARCH_LENGTH))
                if (item := next(filter(is_placeable, draws), None)) is None:
                    await asyncio.sleep(_SEARCH_RETRY_DELAY_S)
                    break
                items.append(item)
            holders = {holder for item in items for holder in self._find_holders(item.seed)}
            participants = {node_id for item in items for node_id in list_participants(item)}
            # An unreachable node gets a probe too, without a wait, so that it is used again.
            for node_id in transport.state.nodes.keys() - participants:
                transport.rank_node(node_id)
            answers = await asyncio.gather(*map(transport.confirm_reachable, participants))
            if all(answers) and len(items) == count:
                await self._reports.update_reports(holders)
                if all(map(is_placeable, items)):
                    return items
                continue
            # A whole zone may be down. Probing all nodes at once finds it within one timeout.
            await asyncio.gather(*map(transport.confirm_reachable, transport.state.nodes))


async def _map_chunks(
    inputs: Sequence[_Input], run_chunk: Callable[[Sequence[_Input]], Awaitable[list[T]]]
) -> list[T]:
    permits = asyncio.Semaphore(_CONCURRENT_CHUNK_COUNT)

    async def run_limited(start: int) -> list[T]:
        async with permits:
            return await run_chunk(inputs[start : start + _CHUNK_SIZE])

    chunks = await asyncio.gather(*map(run_limited, range(0, len(inputs), _CHUNK_SIZE)))
    return [result for chunk in chunks for result in chunk]


def _is_conflict(result: object) -> bool:
    return isinstance(result, RefusedError) and result.code == "creation_conflict"


def _needs_new_id(result: Key | KeymendError) -> bool:
    return _is_conflict(result) or isinstance(result, UnreachableError)


def _raise_error(result: T | KeymendError) -> T:
    if isinstance(result, KeymendError):
        raise result
    return result
