"""Starts a second attempt of a source on a slow host. See journal/join-on-uneven-hosts.md.

A phase lasts as long as its slowest source, which cannot be divided without more requests of every
owner. So a slow worker starts its successor early, and both run until one has stored the output.
The slow worker keeps its environment meanwhile, so the platform has to choose another.
"""

import asyncio
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

from scatterfit.core.concurrency import TaskScope, get_monotonic_time
from scatterfit.errors import StoreError
from scatterfit.protocol.speeds import SpeedLog
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.liveness.speed import Work

START_SECONDS = 2.0
START_SIZE_FRACTION = 0.25
"""A source first loads its reader and parses its events, for a time that says little about its
speed. So the sample also waits for rows with this fraction of the size of the task's records."""
SAMPLE_SECONDS = 3.0
TICK_COUNT = 30
LISTING_DELAY_SECONDS = 0.5
"""The workers of a launch start within about a second."""
REFERENCE_COUNT = 24
"""The workers that store their speed. They are spread over the input."""
MIN_FASTER_FRACTION = 0.8
SLOW_RATIO = 1.25
"""A worker is slow if that fraction of the references is this many times as fast. A comparison with
their median would replace almost half of a fleet whose hosts are all overloaded."""
MAX_DOWNLOADING_FRACTION = 0.9
"""A worker that always has a pending download is limited by its link or by a bucket."""


class SpeedCheck:
    """Compares the first sources of a launch, which start together. `rows` is what they consume."""

    def __init__(
        self, worker: WorkerContext, scope: TaskScope, rows: Work, task_size: float
    ) -> None:
        self._worker = worker
        self._scope = scope
        self._rows = rows
        self._start_size = START_SIZE_FRACTION * task_size
        is_launched = not (worker.invocation.elapsed_seconds or worker.supervisor.control.phase)
        # If a worker has several sources, thieves relieve it about as soon as a successor would.
        has_one_shard = len(worker.get_shards(worker.claim_manager.own_index)) == 1
        self._is_due = worker.stage.spec.has_phases and is_launched and has_one_shard

    @contextmanager
    def watch_source(self) -> Iterator[None]:
        """Run the check while the block scans a source, unless an earlier block has."""
        with ExitStack() as stack:
            if self._is_due:
                self._is_due = False
                stack.callback(self._scope.start(self._hand_over_if_slow()).cancel)
            yield

    async def _hand_over_if_slow(self) -> None:
        worker = self._worker
        await asyncio.sleep(START_SECONDS)
        while self._rows.size <= self._start_size:
            await asyncio.sleep(SAMPLE_SECONDS / TICK_COUNT)
        bytes_per_second, downloading_fraction = await self._measure_speed()
        index = worker.claim_manager.own_index
        group = f"sources-{worker.invocation.launch_epoch}"
        log = SpeedLog(worker.run.client, worker.run.keys, group)
        worker_count = worker.supervisor.control.launched_count
        reference_indices = range(0, worker_count, max(1, worker_count // REFERENCE_COUNT))
        with suppress(StoreError):
            if index in reference_indices and bytes_per_second:
                await log.write_seconds(str(index), [1 / bytes_per_second])
            if downloading_fraction > MAX_DOWNLOADING_FRACTION:
                return
            await asyncio.sleep(LISTING_DELAY_SECONDS)
            byte_seconds = [values[0] for values in (await log.list_seconds()).values()]
            # A reference without a record is late, and so counts as slow too.
            faster_count = sum(SLOW_RATIO * bytes_per_second * value < 1 for value in byte_seconds)
            if faster_count >= MIN_FASTER_FRACTION * len(reference_indices):
                worker.timeline.record_decision(
                    f"starts a successor: its source consumes {bytes_per_second / 1e6:.0f} MB/s of "
                    f"rows, and {faster_count} of {len(reference_indices)} others over "
                    f"{SLOW_RATIO} times as much"
                )
                worker.scope.start(worker.claim_manager.hand_over(has_progressed=True))

    async def _measure_speed(self) -> tuple[float, float]:
        """Return the bytes of rows per second, and the fraction of the time with a download."""
        start_time = get_monotonic_time()
        start_size = self._rows.size
        downloading_count = 0
        for _ in range(TICK_COUNT):
            await asyncio.sleep(SAMPLE_SECONDS / TICK_COUNT)
            downloading_count += bool(self._worker.run.client.pending_reads)
        seconds = get_monotonic_time() - start_time
        return (self._rows.size - start_size) / seconds, downloading_count / TICK_COUNT
