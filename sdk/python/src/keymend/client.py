"""The client for programs without an event loop."""

import asyncio
import functools
import os
import threading
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Executor
from typing import Concatenate, ParamSpec, Self

from keymend._items import T
from keymend.async_client import DEFAULT_TIMEOUT_S, AsyncClient
from keymend.errors import InvalidInputError
from keymend.keys import Key

_Parameters = ParamSpec("_Parameters")
_KEYS_PER_HANDOFF = 256


def _make_blocking(
    method: Callable[Concatenate[AsyncClient, _Parameters], Awaitable[T]],
) -> Callable[Concatenate["Client", _Parameters], T]:
    def call_method(
        self: "Client", /, *arguments: _Parameters.args, **options: _Parameters.kwargs
    ) -> T:
        return self._run_call(lambda: method(self._client, *arguments, **options))

    functools.update_wrapper(call_method, method)
    return call_method


class Client:
    """Has the methods of `AsyncClient`, but blocks. Several threads may share one.

    It runs an event loop on a thread of its own, which a forked process lacks: there, each call
    raises `InvalidInputError`. Use it as a context manager, or call `close`.
    """

    def __init__(self, client: AsyncClient) -> None:
        self._client = client
        self._process_id = os.getpid()
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="keymend", daemon=True)
        self._thread.start()

    @classmethod
    def from_files(
        cls,
        cluster_path: str | os.PathLike[str],
        key_path: str | os.PathLike[str],
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> Self:
        """Read a cluster file and a private key file."""
        return cls(AsyncClient.from_files(cluster_path, key_path, timeout_s))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close all connections and end the thread. A forked process leaves them to its parent."""
        if os.getpid() == self._process_id and not self._loop.is_closed():
            self._run_call(self._client.close)
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    sign = _make_blocking(AsyncClient.sign)
    sign_batch = _make_blocking(AsyncClient.sign_batch)
    create_key = _make_blocking(AsyncClient.create_key)
    create_keys = _make_blocking(AsyncClient.create_keys)
    get_key = _make_blocking(AsyncClient.get_key)
    refresh_key = _make_blocking(AsyncClient.refresh_key)
    refresh_keys = _make_blocking(AsyncClient.refresh_keys)
    get_node_status = _make_blocking(AsyncClient.get_node_status)

    def list_keys(
        self, namespace: str | None = None, *, executor: Executor | None = None
    ) -> Iterator[Key]:
        """Yield the keys of `namespace`, or of all namespaces. See `AsyncClient.list_keys`."""
        listing = self._client.list_keys(namespace, executor=executor)

        async def read_keys() -> list[Key]:
            keys: list[Key] = []
            while len(keys) < _KEYS_PER_HANDOFF and (key := await anext(listing, None)):
                keys.append(key)
            return keys

        while keys := self._run_call(read_keys):
            yield from keys

    def _run_call(self, call: Callable[[], Awaitable[T]]) -> T:
        if os.getpid() != self._process_id:
            raise InvalidInputError(
                f"this Client belongs to process {self._process_id}; create one after the fork"
            )

        async def await_call() -> T:
            return await call()

        future = asyncio.run_coroutine_threadsafe(await_call(), self._loop)
        try:
            return future.result()
        finally:
            # After KeyboardInterrupt, the call must not go on in the background.
            future.cancel()
