"""Process-wide memory settings of a worker. `journal/worker-memory.md` has the measurements."""

import gc
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

from scatterfit.core.memory import read_resident_size, trim_heap
from scatterfit.storage.bodies import BODY_POOL

Result = TypeVar("Result")

MAX_UNTRIMMED_GROWTH = 64 * 2**20
"""Each trim also releases about 30 MB that the next batches fault in again."""
THREAD_NAME_PREFIX = "invocation"
THREAD_TIMEOUT_SECONDS = 5.0


class HeapTrimmer:
    """Keeps the heap's fragmentation from raising the peak of the resident size.

    Below that peak, free pages stay resident, because reusing them saves their page faults.
    """

    def __init__(self) -> None:
        self._max_trimmed_size = 0

    def trim_after_growth(self) -> None:
        """Thread-safe: a race causes at most one further trim."""
        if read_resident_size() > self._max_trimmed_size + MAX_UNTRIMMED_GROWTH:
            trim_heap()
            self._max_trimmed_size = max(self._max_trimmed_size, read_resident_size())


class TrimmingExecutor(ThreadPoolExecutor):
    """The threads of an invocation, which check the resident size before each call."""

    def __init__(self, thread_count: int, trimmer: HeapTrimmer) -> None:
        super().__init__(thread_count, THREAD_NAME_PREFIX)
        self._trimmer = trimmer

    def submit(self, fn: Callable[..., Result], /, *args: Any, **kwargs: Any) -> Future[Result]:
        def run_function() -> Result:
            self._trimmer.trim_after_growth()
            return fn(*args, **kwargs)

        return super().submit(run_function)


def release_previous_invocation() -> None:
    """Free the replica, the sockets and the heap pages that a warm process still holds.

    A thread that was frozen in an abandoned merge refers to the replica, as do reference cycles.
    """
    deadline = time.monotonic() + THREAD_TIMEOUT_SECONDS
    for thread in threading.enumerate():
        if thread.name.startswith(THREAD_NAME_PREFIX):
            thread.join(max(0.0, deadline - time.monotonic()))
    gc.collect()
    BODY_POOL.release_memory()
    trim_heap()
