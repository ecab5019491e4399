"""The two ways to wait for a native call: in an event loop, or by blocking the thread."""

import asyncio
from typing import Protocol, TypeVar

from keymend._native import Call, Notifier

T = TypeVar("T")


class Wait(Protocol):
    """Returns the result of `call`, and cancels it if the wait is interrupted."""

    async def __call__(self, call: Call[T], /) -> T: ...


async def block_on_call(call: Call[T]) -> T:
    """Block the thread. The coroutine never suspends, so it needs no event loop."""
    try:
        return call.wait_for_result()
    finally:
        call.cancel()


async def await_call(call: Call[T]) -> T:
    """Suspend the task until `call` ends."""
    loop, token = asyncio.get_running_loop(), id(call)
    watcher = _watchers.get(loop) or _watchers.setdefault(loop, _Watcher(loop))
    try:
        while (result := call.poll_result(watcher.notifier, token)) is None:
            watcher.futures[token] = loop.create_future()
            await watcher.futures[token]
        return result[0]
    finally:
        call.cancel()
        watcher.futures.pop(token, None)
        if not watcher.futures:
            loop.remove_reader(_watchers.pop(loop).notifier.fileno())


class _Watcher:
    """Wakes the tasks of one event loop. It exists only while that loop awaits a call."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.notifier = Notifier()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.notifier.fileno(), self._wake_tasks)

    def _wake_tasks(self) -> None:
        for token in self.notifier.take_tokens():
            if (future := self.futures.get(token)) and not future.done():
                future.set_result(None)


_watchers: dict[asyncio.AbstractEventLoop, _Watcher] = {}
