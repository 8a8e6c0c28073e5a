"""Keeps a run's workers off slow hosts. See journal/host-choice.md.

A platform offers no placement, and prefers a warm environment. So more invocations than are needed
time their hosts at once. Of the candidates for a spare, only the fastest continues. A fleet cannot
wait for that, so its warm-ups time the hosts earlier, and a launched invocation that starts on one
of the slowest sends itself again. It occupies its environment meanwhile, so that the platform has
to choose another.
"""

import asyncio
import statistics
import time
from contextlib import suppress

from scatterfit.errors import StoreError
from scatterfit.fleet.invocation import Invocation
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.speeds import SpeedLog
from scatterfit.storage.client import StoreClient
from scatterfit.worker.runtime import Runtime
from scatterfit.worker.timing import Timeline

PROBE_SECONDS = 4.0
"""A shorter probe chooses worse, and a longer one may outlast the previous fleet."""
CANDIDATE_PROBE_SECONDS = 1.5
"""A slow worker delays the fleet meanwhile, and the fastest of several leaves room for errors."""
CANDIDATE_TIMEOUT_SECONDS = 2.0
"""For how long the fastest candidate waits for the others, which may have had cold starts."""
CANDIDATE_POLL_SECONDS = 0.4
EQUAL_SPEED_RATIO = 1.05
"""On even hosts, no invocation should be sent again."""
LISTING_TIMEOUT_SECONDS = 1.0
PROBE_TABLE_SIZE = 16 << 20
PROBE_READ_COUNT = 1 << 19


class HostHistory:
    """What an execution environment knows about its host. It outlives an invocation."""

    def __init__(self) -> None:
        self.run_id: str | None = None
        self.probe_seconds: float | None = None
        self.probe_count = 0
        self.name: str | None = None
        """That of its probes' records."""
        self.forwarded_ids: set[tuple[int, int]] = set()
        """The launch epoch and the worker index of each invocation that it has sent again."""


class HostChooser:
    """Decides whether one invocation stays on its host, and records why in its timeline."""

    def __init__(
        self,
        runtime: Runtime,
        client: StoreClient,
        invocation: Invocation,
        timeline: Timeline,
        history: HostHistory,
    ) -> None:
        self._runtime = runtime
        self._client = client
        self._invocation = invocation
        self._timeline = timeline
        self._history = history

    async def probe_for_fleet(self) -> None:
        """Time the host of a warm-up, if its fleet has more warm-ups than workers."""
        fleet = self._invocation.fleet
        if fleet.warm_up_count <= fleet.worker_count:
            return
        history = self._history
        if history.run_id != self._invocation.run_id:
            history.forwarded_ids.clear()
        history.run_id = self._invocation.run_id
        history.probe_seconds = seconds = await self._runtime.time_host(PROBE_SECONDS)
        history.probe_count += 1
        self._timeline.record_decision(f"the probe took {_format_probe(seconds)}")
        # A later probe of this environment replaces the record.
        history.name = history.name or self._runtime.launcher_id
        with suppress(StoreError):
            await self._open_fleet_log().write_seconds(history.name, [seconds], history.probe_count)

    async def reject_launch(self) -> bool:
        """Return whether a launched invocation should run elsewhere. That holds at most once.

        A fleet that waits for a replacement loses more by a further start than by a slow host.
        """
        invocation = self._invocation
        history = self._history
        identity = invocation.launch_epoch, invocation.worker_index
        is_launched = invocation.elapsed_seconds == 0 and not invocation.is_quota_probe
        if invocation.is_warm_up or not is_launched or identity in history.forwarded_ids:
            return False
        if history.run_id != invocation.run_id or history.probe_seconds is None:
            return False
        probes = sorted((await _list_probes(self._open_fleet_log())).values())
        worker_count = invocation.fleet.worker_count
        if len(probes) < worker_count:
            return False
        max_seconds = EQUAL_SPEED_RATIO * probes[worker_count - 1]
        if is_rejected := history.probe_seconds > max_seconds:
            history.forwarded_ids.add(identity)
        self._timeline.record_decision(
            f"{'rejects' if is_rejected else 'accepts'} its host: the probe took "
            f"{_format_probe(history.probe_seconds)}, and the limit from {len(probes)} probes is "
            f"{_format_probe(max_seconds)}"
        )
        return is_rejected

    async def compete_for_spare(self) -> bool:
        """Return whether no other candidate for the same spare is known to have a faster host.

        If several continue, the first claim decides.
        """
        invocation = self._invocation
        name = self._runtime.launcher_id
        log = self._open_log(f"candidates-{invocation.predecessor_id}")
        seconds = await self._runtime.time_host(CANDIDATE_PROBE_SECONDS)
        probes: dict[str, float] = {}
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(CANDIDATE_TIMEOUT_SECONDS):
                await log.write_seconds(name, [seconds])
                while True:
                    probes = await _list_probes(log) or probes
                    is_complete = len(probes) >= invocation.candidate_count
                    if is_complete or min(probes, key=probes.__getitem__, default=name) != name:
                        break
                    await asyncio.sleep(CANDIDATE_POLL_SECONDS)
        is_fastest = min(probes, key=probes.__getitem__, default=name) == name
        self._timeline.record_decision(
            f"{'becomes' if is_fastest else 'does not become'} the spare: the probe took "
            f"{_format_probe(seconds)}, and those of {len(probes)} candidates "
            f"{', '.join(map(_format_probe, sorted(probes.values())))}"
        )
        if is_fastest and len(probes) < invocation.candidate_count:
            with suppress(StoreError, TimeoutError):  # No later candidate beats this value.
                await asyncio.wait_for(log.write_seconds(name, [0.0], 1), LISTING_TIMEOUT_SECONDS)
        return is_fastest

    def _open_fleet_log(self) -> SpeedLog:
        return self._open_log(f"probes-{self._invocation.fleet_index}")

    def _open_log(self, group: str) -> SpeedLog:
        keys = KeyLayout(self._invocation.run_id, self._runtime.buckets)
        return SpeedLog(self._client, keys, group)


async def _list_probes(log: SpeedLog) -> dict[str, float]:
    """Return the seconds by name, in the order of the names. After a failure there are none."""
    with suppress(StoreError, TimeoutError):
        async with asyncio.timeout(LISTING_TIMEOUT_SECONDS):
            return {name: values[0] for name, values in sorted((await log.list_seconds()).items())}
    return {}


def _format_probe(seconds: float) -> str:
    return f"{1000 * seconds:.2f} ms"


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
