"""The client for programs without an event loop."""

import copy
import functools
import os
from collections.abc import Awaitable, Callable, Iterable, Iterator
from concurrent.futures import Executor
from typing import Concatenate, ParamSpec, Self

from keymend._waiting import T, block_on_call
from keymend.async_client import DEFAULT_TIMEOUT_S, AsyncClient
from keymend.keys import Key

_Parameters = ParamSpec("_Parameters")


def _run_coroutine(coroutine: Awaitable[T]) -> T:
    """Run a `coroutine` that blocks instead of suspending."""
    try:
        next(coroutine.__await__())
    except StopIteration as stop:
        result: T = stop.value
        return result
    raise AssertionError("a coroutine of the blocking client has suspended")


def _make_blocking(
    method: Callable[Concatenate[AsyncClient, _Parameters], Awaitable[T]],
) -> Callable[Concatenate["Client", _Parameters], T]:
    def call_method(
        self: "Client", /, *arguments: _Parameters.args, **options: _Parameters.kwargs
    ) -> T:
        return _run_coroutine(method(self._client, *arguments, **options))

    functools.update_wrapper(call_method, method)
    return call_method


class Client:
    """Has the methods of `AsyncClient`, but blocks. Several threads may share one.

    It has threads of its own, which a forked process lacks: there, each call raises
    `InvalidInputError`. Use it as a context manager, or call `close`.
    """

    def __init__(self, client: AsyncClient) -> None:
        self._client = copy.copy(client)
        self._client._wait = block_on_call

    @classmethod
    def from_files(
        cls,
        cluster_path: str | os.PathLike[str],
        key_path: str | os.PathLike[str],
        timeout_s: float = DEFAULT_TIMEOUT_S,
        *,
        cosigner_urls: str | Iterable[str] = (),
    ) -> Self:
        """Read a cluster file and a private key file."""
        return cls(
            AsyncClient.from_files(cluster_path, key_path, timeout_s, cosigner_urls=cosigner_urls)
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    close = _make_blocking(AsyncClient.close)
    sign = _make_blocking(AsyncClient.sign)
    sign_batch = _make_blocking(AsyncClient.sign_batch)
    sign_ethereum_transaction = _make_blocking(AsyncClient.sign_ethereum_transaction)
    sign_typed_data = _make_blocking(AsyncClient.sign_typed_data)
    sign_personal_message = _make_blocking(AsyncClient.sign_personal_message)
    sign_psbt = _make_blocking(AsyncClient.sign_psbt)
    sign_solana_transaction = _make_blocking(AsyncClient.sign_solana_transaction)
    prepare_batch = _make_blocking(AsyncClient.prepare_batch)
    sign_prepared = _make_blocking(AsyncClient.sign_prepared)
    create_key = _make_blocking(AsyncClient.create_key)
    create_keys = _make_blocking(AsyncClient.create_keys)
    get_or_create_key = _make_blocking(AsyncClient.get_or_create_key)
    get_key_by_name = _make_blocking(AsyncClient.get_key_by_name)
    get_key = _make_blocking(AsyncClient.get_key)
    refresh_key = _make_blocking(AsyncClient.refresh_key)
    refresh_keys = _make_blocking(AsyncClient.refresh_keys)
    get_node_status = _make_blocking(AsyncClient.get_node_status)

    def list_keys(
        self, namespace: str | None = None, *, executor: Executor | None = None
    ) -> Iterator[Key]:
        """Yield the keys of `namespace`, or of all namespaces. See `AsyncClient.list_keys`."""
        native = self._client._native
        scan = _run_coroutine(block_on_call(native.scan_keys(namespace)))
        while (keys := _run_coroutine(block_on_call(native.fetch_page(scan)))) is not None:
            yield from keys
