"""A measure of a worker's speed that does not depend on the size or the format of its task."""

from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager

from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.core.billing import MEMORY_MB_PER_VCPU, Usage
from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.core.rows import RowBatch
from scatterfit.worker.runtime import RowSource

WINDOW_SECONDS = 3.0
"""A download counts when it completes, so the window must be longer than any GET of rows."""
MIN_ACTIVE_SECONDS = 1.0


class UtilizationMeter:
    """Measures the use of the CPU and of the link while the worker reads or consumes rows.

    A utilization of 1 is one vCPU (or the function's whole share of one) or a saturated link.
    """

    def __init__(self, get_cpu_seconds: Callable[[], float], usage: Usage, memory_mb: int) -> None:
        self._get_cpu_seconds = get_cpu_seconds
        self._usage = usage
        self._cpu_share = min(1.0, memory_mb / MEMORY_MB_PER_VCPU)
        self._active_count = 0
        self._counters = self._read_counters()
        self._totals = deque([(0.0, 0.0)])
        """The cumulative active seconds and used seconds, back to the start of the window."""

    @contextmanager
    def mark_active(self) -> Iterator[None]:
        self._add_sample()
        self._active_count += 1
        try:
            yield
        finally:
            self._add_sample()
            self._active_count -= 1

    def measure_reference(self) -> float:
        """Return what this worker expects of others: the least of its mean and recent values."""
        recent = self.measure_recent()
        active_seconds, used_seconds = self._totals[-1]
        mean = used_seconds / active_seconds if active_seconds else 0.0
        return min(1.0, mean, 1.0 if recent is None else recent)

    def measure_recent(self) -> float | None:
        """Return the utilization in the last `WINDOW_SECONDS` or more of active time, if known."""
        self._add_sample()
        first, last = self._totals[0], self._totals[-1]
        active_seconds = last[0] - first[0]
        return (
            (last[1] - first[1]) / active_seconds if active_seconds >= MIN_ACTIVE_SECONDS else None
        )

    def _read_counters(self) -> tuple[float, float]:
        link_seconds = self._usage.downloaded_bytes / WORKER_BYTES_PER_SECOND
        return get_monotonic_time(), self._get_cpu_seconds() / self._cpu_share + link_seconds

    def _add_sample(self) -> None:
        previous, self._counters = self._counters, self._read_counters()
        if self._active_count:
            active_seconds, used_seconds = self._totals[-1]
            active_seconds += self._counters[0] - previous[0]
            self._totals.append((active_seconds, used_seconds + self._counters[1] - previous[1]))
            while self._totals[1][0] <= active_seconds - WINDOW_SECONDS:
                self._totals.popleft()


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
