"""Detects a death within a second, while `ChurnAlarm` is active. See journal/churn.md.

The platform reports a death only to the invoker, which under churn is often dead itself.
"""

import asyncio
from collections import deque
from itertools import count
from typing import NamedTuple

from scatterfit.core.concurrency import TaskScope, get_monotonic_time
from scatterfit.protocol.leases import Lease
from scatterfit.protocol.run import Run
from scatterfit.worker.liveness.churn import POLL_SECONDS
from scatterfit.worker.liveness.claims import ClaimManager
from scatterfit.worker.liveness.supervisor import Supervisor
from scatterfit.worker.liveness.takeover import MAX_SILENCE_SECONDS, SECONDS_PER_TAKEOVER
from scatterfit.worker.timing import Progress

RENEWAL_SECONDS = 0.3
MAX_RENEWALS_PER_BUCKET_SECOND = 300
"""With the reads of the watchers, this is a quarter of a bucket's request rate."""
WRITE_MARGIN_SECONDS = 0.3
GAP_FACTOR = 1.5
"""A holder's timeout is at least this multiple of its longest recent gap between renewals."""
GAP_SAMPLE_COUNT = 60
MIN_GAP_SAMPLE_COUNT = 8
ASSUMED_GAP_SECONDS = 1.0
FIRST_LEASE_TIMEOUT_SECONDS = POLL_SECONDS + 1
WATCHED_OFFSET_FRACTIONS = (0.13, 0.41, 0.77)
"""A worker watches the indices that are these fractions of the fleet after its own."""
SECONDS_PER_RANK = 0.1


class _LeaseState(NamedTuple):
    lease: Lease | None
    start_time: float
    timeout_seconds: float
    holder_id: str | None
    """Who should have renewed the lease by then. None means any holder."""


class LeaseKeeper:
    """Renews the leases of one invocation, and takes over watched indices whose leases expire."""

    def __init__(
        self,
        run: Run,
        invocation_id: str,
        supervisor: Supervisor,
        claim_manager: ClaimManager,
        progress: Progress,
    ) -> None:
        self._run = run
        self._invocation_id = invocation_id
        self._supervisor = supervisor
        self._claim_manager = claim_manager
        self._progress = progress
        self._alarm = claim_manager.alarm
        self._worker_count = supervisor.control.launched_count
        max_rate = MAX_RENEWALS_PER_BUCKET_SECOND * len(run.keys.buckets)
        self._interval_seconds = max(RENEWAL_SECONDS, self._worker_count / max_rate)
        self._gaps: deque[float] = deque(maxlen=GAP_SAMPLE_COUNT)
        self._write_start_times: dict[int, float] = {}

    async def start_tasks(self, scope: TaskScope) -> None:
        if self._worker_count == 1:
            return
        scope.start(self._alarm.exchange_counts())
        await self._alarm.has_occurred.wait()
        scope.start(self._renew_leases(scope))
        offsets = {1 + int(part * (self._worker_count - 1)) for part in WATCHED_OFFSET_FRACTIONS}
        for rank, offset in enumerate(sorted(offsets)):
            index = (self._claim_manager.own_index + offset) % self._worker_count
            scope.start(self._watch_index(index, rank))

    async def _renew_leases(self, scope: TaskScope) -> None:
        """A write that hangs delays no lease in another bucket."""
        for renewal_count in count():
            lease = Lease(self._invocation_id, renewal_count, self._compute_own_timeout())
            for index in self._claim_manager.list_current_indices():
                if self._alarm.requires_renewal() and index not in self._write_start_times:
                    self._write_start_times[index] = get_monotonic_time()
                    scope.start(self._write_lease(index, lease))
            start_time = get_monotonic_time()
            await asyncio.sleep(self._interval_seconds)
            self._gaps.append(get_monotonic_time() - start_time)

    async def _write_lease(self, worker_index: int, lease: Lease) -> None:
        await self._claim_manager.leases.write_lease(worker_index, lease)
        write_seconds = get_monotonic_time() - self._write_start_times.pop(worker_index)
        self._gaps.append(self._interval_seconds + write_seconds)

    def _compute_own_timeout(self) -> float:
        end_time = get_monotonic_time() + self._interval_seconds
        open_gaps = [end_time - start_time for start_time in self._write_start_times.values()]
        max_gap_seconds = max([*open_gaps, *self._gaps], default=0.0)
        if len(self._gaps) < MIN_GAP_SAMPLE_COUNT:
            max_gap_seconds = max(max_gap_seconds, ASSUMED_GAP_SECONDS)
        return max(self._interval_seconds + WRITE_MARGIN_SECONDS, GAP_FACTOR * max_gap_seconds)

    def _is_watching(self) -> bool:
        is_available = self._progress.has_started_task and self._claim_manager.is_staying()
        return self._alarm.is_active() and is_available and not self._run.is_finished()

    async def _watch_index(self, worker_index: int, rank: int) -> None:
        while True:
            await asyncio.sleep(self._interval_seconds)
            await self._poll_lease(worker_index, rank)

    async def _poll_lease(self, worker_index: int, rank: int) -> None:
        """Return when this worker no longer watches `worker_index`, or has taken it over."""
        claim_manager = self._claim_manager
        state = None
        while self._is_watching() and worker_index not in claim_manager.list_current_indices():
            read_time = get_monotonic_time()
            lease = await claim_manager.leases.read_lease(worker_index)
            if state is None:
                state = _LeaseState(lease, get_monotonic_time(), FIRST_LEASE_TIMEOUT_SECONDS, None)
            elif lease is not None and lease != state.lease:
                start_time = get_monotonic_time() if lease.timeout_seconds else read_time
                state = _LeaseState(lease, start_time, lease.timeout_seconds, lease.invocation_id)
            elif get_monotonic_time() - read_time > WRITE_MARGIN_SECONDS:  # A slow bucket.
                state = state._replace(start_time=get_monotonic_time())
            due_time = self._compute_expiry_time(state) + SECONDS_PER_RANK * rank
            due_time += SECONDS_PER_TAKEOVER * claim_manager.count_takeovers()
            if read_time >= due_time:
                holder_id = await self._take_over_index(worker_index, state.holder_id)
                state = _LeaseState(lease, get_monotonic_time(), self._interval_seconds, holder_id)
            else:
                poll_seconds = self._interval_seconds * (1 + rank) / 2
                await asyncio.sleep(min(poll_seconds, due_time - get_monotonic_time()))

    def _compute_expiry_time(self, state: _LeaseState) -> float:
        """A store that delays this worker's requests may delay the holder's too."""
        if not state.timeout_seconds:
            return state.start_time
        end_time = state.start_time + max(state.timeout_seconds, self._compute_own_timeout())
        return max(end_time, self._run.client.last_outage_time + MAX_SILENCE_SECONDS)

    async def _take_over_index(self, worker_index: int, holder_id: str | None) -> str | None:
        """Take over unless the index has another holder now. Return the holder to watch next.

        The round's monitor handles a holder that has exited, or that has no attempt left.
        """
        claim_manager = self._claim_manager
        if holder_id is None and not self._alarm.is_large_fleet:
            return None
        if (claim := await claim_manager.claims.find_latest(worker_index)) is not None:
            # A holder that has reclaimed its index may be unable to store a lease.
            may_lack_lease = claim.kind == "reclaim" or not self._alarm.is_large_fleet
            if may_lack_lease and holder_id != claim.invocation_id:
                return holder_id
            # Another watcher may have just taken over an index that never had a lease.
            if holder_id != claim.invocation_id and (holder_id or claim.kind != "launch"):
                return claim.invocation_id
            if await self._run.client.head(self._run.keys.get_report(claim.invocation_id)):
                return claim.invocation_id
        max_attempt_count = self._supervisor.control.limits.max_attempt_count
        if claim_manager.get_attempt_count(claim) < max_attempt_count and self._is_watching():
            await claim_manager.take_over(worker_index, claim)
        return self._invocation_id
