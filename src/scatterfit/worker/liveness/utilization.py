"""A measure of a worker's speed that does not depend on the size or the format of its task."""

from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.core.billing import MEMORY_MB_PER_VCPU, Usage
from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.core.rows import RowBatch
from scatterfit.protocol.claims import Utilization
from scatterfit.worker.runtime import RowSource

WINDOW_SECONDS = 3.0
"""A download counts when it completes, so the window must be longer than any GET of rows."""
MIN_ACTIVE_SECONDS = 1.0
SLOW_RATIO = 0.4


def is_slow(utilization: Utilization, reference: Utilization) -> bool:
    """Return whether `utilization` is far below `reference` for both the CPU and the link.

    A healthy task may have only one thread, and a reference that downloads nothing is no bound.
    """
    lacks_cpu = utilization.cpu < SLOW_RATIO * min(1.0, reference.cpu)
    return lacks_cpu and utilization.link < SLOW_RATIO * max(1.0, reference.link)


class _Counters(NamedTuple):
    seconds: float = 0.0
    cpu_seconds: float = 0.0
    link_seconds: float = 0.0

    def subtract(self, other: "_Counters") -> "_Counters":
        return _Counters(*(a - b for a, b in zip(self, other, strict=True)))

    def compute_utilization(self) -> Utilization:
        seconds = self.seconds or 1.0
        return Utilization(self.cpu_seconds / seconds, self.link_seconds / seconds)


class UtilizationMeter:
    """Measures the use of the CPU and of the link while the worker reads or consumes rows."""

    def __init__(
        self, get_cpu_seconds: Callable[[], float], usage: Usage, memory_mb: int, is_successor: bool
    ) -> None:
        # A successor starts the downloads of its rows and slices at once, so all complete late.
        self._min_active_seconds = WINDOW_SECONDS if is_successor else MIN_ACTIVE_SECONDS
        self._get_cpu_seconds = get_cpu_seconds
        self._usage = usage
        self._cpu_share = min(1.0, memory_mb / MEMORY_MB_PER_VCPU)
        self._active_count = 0
        self._inactive_total = _Counters()
        self._active_totals = deque([_Counters()])
        """The totals over the active time at each sample, back to the start of the window."""

    @contextmanager
    def mark_active(self) -> Iterator[None]:
        self._add_sample()
        self._active_count += 1
        try:
            yield
        finally:
            self._add_sample()
            self._active_count -= 1

    def measure_recent(self) -> Utilization | None:
        """Return the utilization in the last `WINDOW_SECONDS` or more of active time, if known."""
        self._add_sample()
        window = self._active_totals[-1].subtract(self._active_totals[0])
        return window.compute_utilization() if window.seconds >= self._min_active_seconds else None

    def measure_reference(self) -> Utilization:
        """Return what this worker expects of others: the lower of its mean and recent values."""
        recent = self.measure_recent()
        mean = self._active_totals[-1].compute_utilization()
        return Utilization(*map(min, mean, recent or mean))

    def _add_sample(self) -> None:
        total = _Counters(
            get_monotonic_time(),
            self._get_cpu_seconds() / self._cpu_share,
            self._usage.downloaded_bytes / WORKER_BYTES_PER_SECOND,
        )
        totals = self._active_totals
        if not self._active_count:
            self._inactive_total = total.subtract(totals[-1])
            return
        totals.append(total.subtract(self._inactive_total))
        while totals[1].seconds <= totals[-1].seconds - WINDOW_SECONDS:
            totals.popleft()


class MeteredRowSource:
    """Counts each read as active time, so that prefetching does not make a worker seem faster."""

    def __init__(self, source: RowSource, meter: UtilizationMeter) -> None:
        self._source = source
        self._meter = meter

    @property
    def downloaded_bytes(self) -> int:
        return self._source.downloaded_bytes

    async def iterate_batches(self, round_index: int, shard_index: int) -> AsyncIterator[RowBatch]:
        batches = self._source.iterate_batches(round_index, shard_index)
        while True:
            with self._meter.mark_active():
                batch = await anext(batches, None)
            if batch is None:
                return
            yield batch
