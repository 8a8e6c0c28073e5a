"""Structured concurrency in a fixed order.

`asyncio.TaskGroup` cancels its tasks in set order, which would make a simulated history depend on
memory addresses.
"""

import asyncio
import atexit
import concurrent.futures
import functools
import gc
import os
import sys
import threading
import time
import traceback
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from types import FrameType, TracebackType
from typing import Any, Self, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

NATIVE_THREAD_TIMEOUT_SECONDS = 5.0


class TaskScope:
    """Tasks that are cancelled when the `async with` block ends."""

    def __init__(self) -> None:
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self, kind: type | None, error: BaseException | None, _: TracebackType | None
    ) -> None:
        if not self._failure.cancel():
            self._failure.exception()
        while self._tasks:
            tasks = list(self._tasks)
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    def start(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        """Run `coroutine` in the background. If it raises, `wait_for` raises."""
        task = asyncio.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._finish_task)
        return task

    async def wait_for(self, future: asyncio.Future[Result]) -> Result:
        """Return the result of `future`, or raise the first exception of a task of the scope."""
        await asyncio.wait((future, self._failure), return_when=asyncio.FIRST_COMPLETED)
        if self._failure.done():
            self._failure.result()
        return future.result()

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        error = None if task.cancelled() else task.exception()
        if error is not None and not self._failure.done():
            self._failure.set_exception(error)


async def gather(coroutines: Iterable[Coroutine[Any, Any, Result]]) -> list[Result]:
    """Run `coroutines` concurrently. The first exception cancels the others."""
    async with TaskScope() as scope:
        tasks = [scope.start(coroutine) for coroutine in coroutines]
        return [task.result() if task.done() else await scope.wait_for(task) for task in tasks]


async def map_concurrently(
    function: Callable[[Item], Awaitable[Result]], items: Iterable[Item], concurrency: int = 32
) -> list[Result]:
    """Return `function(item)` for all items, with at most `concurrency` calls in progress."""
    semaphore = asyncio.Semaphore(concurrency)

    async def call_function(item: Item) -> Result:
        async with semaphore:
            return await function(item)

    return await gather(call_function(item) for item in items)


class ThreadBridge:
    """Lets threads wait for coroutines of the current event loop until the `with` block ends.

    Afterwards every call raises `concurrent.futures.CancelledError`, which unwinds the thread.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._futures: set[concurrent.futures.Future[Any]] | None = set()
        self._lock = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *details: object) -> None:
        with self._lock:
            futures = list(self._futures or ())
            self._futures = None
        for future in futures:
            future.cancel()

    def run(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        with self._lock:
            if (futures := self._futures) is None:
                coroutine.close()
                raise concurrent.futures.CancelledError
            future = asyncio.run_coroutine_threadsafe(self._run_if_open(coroutine), self._loop)
            futures.add(future)
        try:
            return future.result()
        finally:
            with self._lock:
                futures.discard(future)

    async def _run_if_open(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        """asyncio runs the first step of a submitted coroutine even if its future is cancelled."""
        if self._futures is None:
            coroutine.close()
            raise asyncio.CancelledError
        return await coroutine


def start_daemon_thread(
    function: Callable[..., Result], *arguments: object
) -> concurrent.futures.Future[Result]:
    """Start a blocking request. Unlike in an executor, one that hangs delays no exit."""
    future: concurrent.futures.Future[Result] = concurrent.futures.Future()

    def resolve_future() -> None:
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    future.set_running_or_notify_cancel()
    threading.Thread(target=resolve_future, daemon=True).start()
    return future


async def run_in_daemon_thread(function: Callable[..., Result], *arguments: object) -> Result:
    return await asyncio.wrap_future(start_daemon_thread(function, *arguments))


def run_in_new_loop(
    coroutine: Coroutine[Any, Any, Result], loop_type: type = asyncio.SelectorEventLoop
) -> Result:
    """Like `asyncio.run`, but a callback that a thread sends after the loop's end is discarded.

    obstore's threads check that a request is not cancelled, and then deliver its result. If the
    loop is closed in between, they print a traceback. See journal/exit-abort.md.
    """
    with asyncio.Runner(loop_factory=_create_discarding_loop_type(loop_type)) as runner:
        return runner.run(coroutine)


@functools.cache
def _create_discarding_loop_type(loop_type: type) -> type:
    class DiscardingLoop(loop_type):  # type: ignore[misc]
        def call_soon_threadsafe(self, *arguments: Any, **options: Any) -> Any:
            try:
                return super().call_soon_threadsafe(*arguments, **options)
            except RuntimeError:
                if self.is_closed():
                    return None
                raise

    return DiscardingLoop


def run_coroutine(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Like `asyncio.run`, but also where a loop is already running, as in a notebook."""
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        pass
    else:
        return _run_in_thread(coroutine)
    return run_in_new_loop(coroutine)


def _run_in_thread(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """An interrupt of the calling thread cancels `coroutine`, and waits for its cleanup."""
    interruption: concurrent.futures.Future[None] = concurrent.futures.Future()

    async def run_until_interrupted() -> Result:
        task = asyncio.create_task(coroutine)
        asyncio.wrap_future(interruption).add_done_callback(lambda _: task.cancel())
        return await task

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(run_in_new_loop, run_until_interrupted())
        try:
            return outcome.result()
        finally:
            if not outcome.done():
                interruption.set_result(None)


@atexit.register
def _wait_for_native_threads() -> None:
    """Delay the interpreter's shutdown while a thread of a native library is in Python code.

    obstore's threads deliver results with `call_soon_threadsafe`, which releases the GIL, so the
    program can end before that call returns. CPython then ends the thread with `pthread_exit`,
    and unwinding its Rust frames aborts the process. See journal/exit-abort.md.
    """
    deadline = time.monotonic() + NATIVE_THREAD_TIMEOUT_SECONDS
    while _has_native_thread_in_python() and time.monotonic() < deadline:
        time.sleep(0.001)


def _has_native_thread_in_python() -> bool:
    for thread_id, frame in _get_thread_frames().items():
        *_, (root_frame, _) = traceback.walk_stack(frame)
        is_python_thread = root_frame.f_globals is vars(threading)
        if not is_python_thread and thread_id != threading.get_ident():
            return True
    return False


def _get_thread_frames() -> dict[int, FrameType]:
    """A garbage collection inside this call can deadlock CPython 3.11 (gh-106883)."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return sys._current_frames()
    finally:
        if was_enabled:
            gc.enable()


def get_monotonic_time() -> float:
    """Return the event loop's time in seconds, which is virtual in a simulation."""
    return asyncio.get_running_loop().time()


def get_core_count() -> int:
    """Return the number of cores that this process may run on."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
