"""An event loop on a virtual clock, whose callbacks belong to processes that can be paused."""

from __future__ import annotations

import asyncio
import heapq
import itertools
from collections import deque
from collections.abc import Callable, Coroutine, Iterable
from contextvars import Context, ContextVar, copy_context
from typing import Any, TypeVar, cast

Result = TypeVar("Result")
Callback = Callable[..., object]

CURRENT_PROCESS: ContextVar[Process | None] = ContextVar("process", default=None)


class Handle:
    __slots__ = ("arguments", "callback", "context")

    def __init__(
        self, callback: Callback, arguments: tuple[Any, ...], context: Context | None
    ) -> None:
        self.callback: Callback | None = callback
        self.arguments = arguments
        self.context = copy_context() if context is None else context

    def cancel(self) -> None:
        self.callback = None
        self.arguments = ()


class VirtualLoop:
    """Runs callbacks in the order of their time, then of their creation. It performs no I/O.

    It has only those methods of `AbstractEventLoop` that tasks, futures and timers call.
    """

    def __init__(self) -> None:
        self.now = 0.0
        self._ready: deque[Handle] = deque()
        self._timers: list[tuple[float, int, Handle]] = []
        self._sequence = itertools.count()
        self._root_context = Context()
        self._event_loop = cast(asyncio.AbstractEventLoop, self)

    def time(self) -> float:
        return self.now

    def get_debug(self) -> bool:
        return False

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self._event_loop)

    def create_task(
        self,
        coroutine: Coroutine[Any, Any, Result],
        *,
        name: str | None = None,
        context: Context | None = None,
    ) -> asyncio.Task[Result]:
        task = asyncio.Task(coroutine, loop=self._event_loop, context=context)
        process = CURRENT_PROCESS.get() if context is None else context.get(CURRENT_PROCESS)
        if process is not None:
            process.tasks[task] = None
            task.add_done_callback(process.tasks.pop)
        return task

    def call_soon(
        self, callback: Callback, *arguments: Any, context: Context | None = None
    ) -> Handle:
        self._ready.append(handle := Handle(callback, arguments, context))
        return handle

    def call_at(
        self, when: float, callback: Callback, *arguments: Any, context: Context | None = None
    ) -> Handle:
        handle = Handle(callback, arguments, context)
        heapq.heappush(self._timers, (when, next(self._sequence), handle))
        return handle

    def call_later(
        self, delay: float, callback: Callback, *arguments: Any, context: Context | None = None
    ) -> Handle:
        return self.call_at(self.now + delay, callback, *arguments, context=context)

    def schedule(self, delay: float, callback: Callback, *arguments: Any) -> Handle:
        """Like `call_later`, outside of any process, so that no pause delays `callback`."""
        return self.call_at(self.now + delay, callback, *arguments, context=self._root_context)

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Ignore it: garbage collection reports unretrieved exceptions at no fixed time."""

    def run_until(self, is_complete: Callable[[], bool], deadline: float) -> bool:
        """Run until `is_complete()` or the virtual time `deadline`. Return `is_complete()`."""
        ready = self._ready
        timers = self._timers
        asyncio._set_running_loop(self._event_loop)
        try:
            while True:
                while ready:
                    handle = ready.popleft()
                    if handle.callback is None:
                        continue
                    process = handle.context.get(CURRENT_PROCESS)
                    if process is not None and process.pause_count:
                        process.held_handles.append(handle)
                    else:
                        handle.context.run(handle.callback, *handle.arguments)
                while timers and timers[0][2].callback is None:
                    heapq.heappop(timers)
                if is_complete() or not timers or timers[0][0] > deadline:
                    return is_complete()
                when, _, handle = heapq.heappop(timers)
                self.now = max(self.now, when)
                ready.append(handle)
        finally:
            asyncio._set_running_loop(None)

    def release_handles(self, handles: Iterable[Handle]) -> None:
        self._ready.extend(handles)


class Process:
    """A group of tasks. After `kill`, they unwind, and `check_alive` keeps them from acting."""

    def __init__(self, loop: VirtualLoop, name: str) -> None:
        self.loop = loop
        self.name = name
        self.is_alive = True
        self.pause_count = 0
        self.held_handles: list[Handle] = []
        self.tasks: dict[asyncio.Task[Any], None] = {}

    def start(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        context = Context()
        context.run(CURRENT_PROCESS.set, self)
        return self.loop.create_task(coroutine, context=context)

    def check_alive(self) -> None:
        if not self.is_alive:
            raise asyncio.CancelledError

    def kill(self) -> None:
        self.is_alive = False
        self.pause_count = 0
        self._resume()
        for task in list(self.tasks):
            task.cancel()

    def pause(self, seconds: float) -> None:
        """Freeze the process like SIGSTOP. Its clocks and its requests in flight continue."""
        if self.is_alive:
            self.pause_count += 1
            self.loop.schedule(seconds, self._resume)

    def _resume(self) -> None:
        self.pause_count = max(0, self.pause_count - 1)
        if not self.pause_count:
            self.loop.release_handles(self.held_handles)
            self.held_handles = []
