"""Keeps a run's workers off the slow hosts that it knows. See journal/host-choice.md.

A platform offers no placement, and prefers a warm environment. So more warm-ups than workers time
their hosts, and an invocation that starts on one of the slowest sends itself again. It occupies its
environment meanwhile, so that the platform has to choose another.
"""

import asyncio
import statistics
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from scatterfit.errors import StoreError
from scatterfit.fleet.invocation import Invocation
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.speeds import SpeedLog
from scatterfit.storage.client import StoreClient
from scatterfit.worker.runtime import Runtime

PROBE_SECONDS = 6.0
"""A host's speed varies within seconds too, so a shorter probe chooses worse."""
EQUAL_SPEED_RATIO = 1.05
"""On even hosts, no invocation should be sent again."""
MAX_SPARE_RATIO = 1.17
"""Relative to the median of the chosen hosts, and well below `speed.SLOW_RATIO`."""
LISTING_TIMEOUT_SECONDS = 1.0
PROBE_TABLE_SIZE = 16 << 20
PROBE_READ_COUNT = 1 << 19


class _Rating(NamedTuple):
    is_surplus: bool = False
    """Whether the fleet has enough faster hosts."""
    is_slow: bool = False
    """Whether it is too slow for a spare, which gets the surplus environments first."""


def _rate_host(own_seconds: float, probe_seconds: Iterable[float], worker_count: int) -> _Rating:
    chosen = sorted(probe_seconds)[:worker_count]
    if len(chosen) < worker_count or own_seconds <= EQUAL_SPEED_RATIO * chosen[-1]:
        return _Rating()
    return _Rating(True, own_seconds > MAX_SPARE_RATIO * statistics.median(chosen))


class HostHistory:
    """What an execution environment knows about its host. It outlives an invocation."""

    def __init__(self) -> None:
        self._run_id: str | None = None
        self._probe_seconds: float | None = None
        self._rating: _Rating | None = None
        self._rejected_ids: set[tuple[int, int, str | None]] = set()

    def record_slow_worker(self, invocation: Invocation) -> None:
        self._select_run(invocation)
        self._rating = _Rating(is_surplus=True, is_slow=True)

    async def probe_host(self, runtime: Runtime, client: StoreClient, warm_up: Invocation) -> None:
        """Time this host once for the run, if its fleet has more warm-ups than workers."""
        self._select_run(warm_up)
        fleet = warm_up.fleet
        if fleet.warm_up_count > fleet.worker_count and self._probe_seconds is None:
            self._probe_seconds = seconds = await runtime.time_host(PROBE_SECONDS)
            with suppress(StoreError):
                await _open_log(runtime, client, warm_up).write_seconds(
                    runtime.launcher_id, seconds
                )

    async def reject_invocation(
        self, runtime: Runtime, client: StoreClient, invocation: Invocation
    ) -> bool:
        """Return whether `invocation` should run elsewhere. Each is rejected at most once.

        A fleet that waits for a replacement loses more by a further start than by a slow host.
        """
        is_launched = invocation.elapsed_seconds == 0
        is_optional = invocation.is_warm_up or invocation.is_quota_probe
        if invocation.run_id != self._run_id or is_optional:
            return False
        identity = invocation.launch_epoch, invocation.worker_index, invocation.predecessor_id
        if identity in self._rejected_ids or not (is_launched or invocation.is_spare):
            return False
        if self._rating is None and self._probe_seconds is not None:
            with suppress(StoreError, TimeoutError):
                async with asyncio.timeout(LISTING_TIMEOUT_SECONDS):
                    probes = await _open_log(runtime, client, invocation).list_seconds()
                self._rating = _rate_host(
                    self._probe_seconds, probes.values(), invocation.fleet.worker_count
                )
        rating = self._rating or _Rating()
        if is_rejected := rating.is_slow if invocation.is_spare else rating.is_surplus:
            self._rejected_ids.add(identity)
        return is_rejected

    def _select_run(self, invocation: Invocation) -> None:
        """What another run has measured is outdated."""
        if invocation.run_id != self._run_id:
            self._run_id = invocation.run_id
            self._probe_seconds = self._rating = None
            self._rejected_ids.clear()


def _open_log(runtime: Runtime, client: StoreClient, invocation: Invocation) -> SpeedLog:
    keys = KeyLayout(invocation.run_id, runtime.buckets)
    return SpeedLog(client, keys, f"probes-{invocation.fleet_index}")


def time_fixed_work(duration_seconds: float) -> float:
    """Repeat a fixed piece of work for `duration_seconds`, and return its mean wall time.

    Like a training task, it waits for the memory and keeps the vector units busy.
    """
    import numpy as np

    table = np.ones(PROBE_TABLE_SIZE, np.float32)
    indices = np.random.default_rng(0).integers(PROBE_TABLE_SIZE, size=PROBE_READ_COUNT)
    end_time = time.monotonic() + duration_seconds
    samples: list[float] = []
    while not samples or time.monotonic() < end_time:
        start_time = time.monotonic()
        for block in table.take(indices).reshape(-1, 1 << 13):
            for _ in range(8):
                np.tanh(block, out=block)
        samples.append(time.monotonic() - start_time)
    return statistics.fmean(samples)
