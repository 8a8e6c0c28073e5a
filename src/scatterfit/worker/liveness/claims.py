"""The worker indices that an invocation serves, and how it gains and loses them."""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec.structs import replace

from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time
from scatterfit.errors import FunctionError
from scatterfit.fleet.children import Children
from scatterfit.fleet.invocation import Invocation
from scatterfit.fleet.launch import invoke_optional
from scatterfit.protocol.claims import Claim, ClaimKind, ClaimLog, Heartbeat
from scatterfit.protocol.failures import QUOTA_FAILURE
from scatterfit.protocol.leases import Lease, LeaseLog
from scatterfit.protocol.progress import MAX_CLOCK_ERROR_SECONDS, has_output_since
from scatterfit.protocol.run import Run
from scatterfit.storage.interface import Location
from scatterfit.worker.exceptions import WorkerExit
from scatterfit.worker.liveness.churn import ChurnAlarm
from scatterfit.worker.liveness.spares import count_candidates
from scatterfit.worker.liveness.takeover import SECONDS_PER_TAKEOVER
from scatterfit.worker.runtime import Runtime
from scatterfit.worker.timing import ROW_PHASE, Durations, Timeline

REINVOCATION_DELAYS_SECONDS = (15, 45, 180, 600)
"""An event can be dropped. It can also be queued behind a quota, so repetitions get rarer."""
MAX_UNANSWERED_TAKEOVER_COUNT = 8
"""More replacements that do not start indicate a quota, whose queue repetitions would lengthen."""
MAX_QUOTA_FAILURE_AGE_SECONDS = 60.0
"""For this long after an invocation was queued, a takeover omits its first invocation."""
REPLACEMENT_TIMEOUT_SECONDS = 3.0
"""For a cold start and a claim. The waiting holder is silent, so this must precede a takeover."""
REPLACEMENT_POLL_SECONDS = 0.25
MAX_REPLACEMENT_DEATH_COUNT = 3
"""After more deaths before a claim, only `REINVOCATION_DELAYS_SECONDS` apply."""
MIN_RECLAIM_SECONDS = 2.0
MAX_RECLAIM_SECONDS = 8.0
"""A live holder notices a takeover within the duration of its task, or these bounds."""


class ClaimManager:
    """Creates and watches the claims of one invocation.

    The invocation holds its own worker index, and each index that it has taken over. When a newer
    claim supersedes one of them, it finishes the current round and then releases the index.
    """

    def __init__(
        self,
        runtime: Runtime,
        run: Run,
        invocation: Invocation,
        scope: TaskScope,
        timeline: Timeline,
        durations: Durations,
        children: Children,
    ) -> None:
        self.claims = ClaimLog(run, invocation.launch_epoch)
        self.leases = LeaseLog(run, invocation.launch_epoch)
        worker_count = invocation.fleet.worker_count
        self.alarm = ChurnAlarm(self.leases, worker_count, invocation.elapsed_seconds)
        self.own_index = invocation.worker_index
        self.overlaps_predecessor = not invocation.is_predecessor_starved
        """Whether a handover to this invocation leaves the predecessor's attempt running."""
        self.has_joined = False
        """Whether this invocation has ever claimed `own_index`."""
        self.held: dict[int, Claim] = {}
        """This invocation's claim of each worker index that it serves in the open round."""
        self.on_takeover: Callable[[int], None] | None = None
        """Set while a round is serving the indices in `held`."""
        self._children = children
        self._claim_times: dict[int, float] = {}
        self._last_write: tuple[Location, float] | None = None
        """The last claim that this invocation has stored, and the wall time of the response."""
        self._confirmation_times: dict[int, float] = {}
        self._retry_start_times: dict[int, float] = {}
        self._superseded_indices: set[int] = set()
        self._replacement_waits: dict[int, asyncio.Task[None]] = {}
        self._replacement_death_counts: Counter[Claim] = Counter()
        self._is_handing_over = False
        self._won_round_index = run.topology.first_round_index - 1
        self._runtime = runtime
        self._run = run
        self._invocation = invocation
        self._scope = scope
        self._timeline = timeline
        self._durations = durations

    async def join(self, is_ready: bool) -> None:
        """Claim the invocation's own index, or raise `WorkerExit` if another invocation has it.

        While the index has a holder, this one claims it only if it `is_ready` to train.
        """
        while not self.has_joined:
            previous = await self.claims.find_latest(self.own_index)
            kind: ClaimKind
            if previous is None:
                kind = "launch"
            elif previous.kind == "takeover":
                kind = "replacement"
            elif previous.invocation_id == self._invocation.predecessor_id:
                kind = "handover"
            else:
                raise WorkerExit(f"invocation {previous.invocation_id} has this worker index")
            if previous is not None and not is_ready:
                return
            self.has_joined = await self._create_claim(self.own_index, previous, kind)

    async def take_over(
        self, worker_index: int, previous: Claim | None, is_eviction: bool = False
    ) -> bool:
        """Try to serve `worker_index` until a replacement, which this starts, claims it."""
        # A claim that is written while the round ends must not be forgotten.
        return await asyncio.shield(
            self._scope.start(self._claim_and_replace(worker_index, previous, is_eviction))
        )

    async def wait_for_replacement(self, worker_index: int) -> bool:
        """Return whether a replacement has claimed an index that this invocation took over."""
        if wait := self._replacement_waits.get(worker_index):
            await asyncio.shield(wait)
        return worker_index in self._superseded_indices

    async def take_over_failed_children(self, max_attempt_count: int) -> None:
        """Take over the index of each child whose death the platform reports, with no timeout."""
        while True:
            index = await self._children.failed_indices.get()
            self._scope.start(self._take_over_failed_child(index, max_attempt_count))

    async def _take_over_failed_child(self, index: int, max_attempt_count: int) -> None:
        claim = await self.claims.find_latest(index)
        if claim is not None and claim.kind == "takeover":
            await self._repeat_replacement(claim)
            return
        self.alarm.count_deaths()
        if claim is not None and self.alarm.is_active() and (count := self.count_takeovers()):
            await self.leases.write_lease(index, Lease(claim.invocation_id, 0, timeout_seconds=0))
            await asyncio.sleep(SECONDS_PER_TAKEOVER * count)
        if self.get_attempt_count(claim) < max_attempt_count:
            await self._claim_and_replace(index, claim, is_eviction=False, is_counted=True)

    async def _repeat_replacement(self, claim: Claim) -> None:
        """Replace a replacement that has died before its claim."""
        index = claim.worker_index
        self._replacement_death_counts[claim] += 1
        is_allowed = self._replacement_death_counts[claim] <= MAX_REPLACEMENT_DEATH_COUNT
        if is_allowed and self.held.get(index) == claim:
            await self._children.invoke(self._create_replacement(index))

    async def _count_confirmed_death(self, previous: Claim) -> None:
        row_seconds = self._durations.get_latest(ROW_PHASE, default=0.0)
        await asyncio.sleep(min(max(MIN_RECLAIM_SECONDS, row_seconds), MAX_RECLAIM_SECONDS))
        claim = await self.claims.find_latest(previous.worker_index)
        report = await self._run.client.head(self._run.keys.get_report(previous.invocation_id))
        if claim is not None and claim.kind != "reclaim" and report is None:
            self.alarm.count_deaths()

    async def hand_over(self, has_progressed: bool, spare_seconds: float = 0.0) -> None:
        """Start the successor of this invocation. A spare has `spare_seconds` to get ready."""
        self._is_handing_over = True
        if self.own_index in self.held:
            candidate_count = count_candidates(self._invocation.fleet.worker_count)
            invocation = replace(
                self._create_invocation(),
                has_predecessor_progressed=has_progressed,
                candidate_count=candidate_count if spare_seconds else 0,
            )
            claim = self.held[self.own_index]
            await self._invoke_until_superseded(
                self._invoke_successor, invocation, claim, spare_seconds
            )

    async def _invoke_successor(self, invocation: Invocation) -> None:
        if not invocation.is_spare:
            await self._runtime.invoke(invocation)
        for _ in range(invocation.candidate_count):
            self._scope.start(invoke_optional(self._runtime, replace(invocation)))

    async def start_successor(self, **changes: object) -> None:
        """Replace this invocation, which is about to exit, by one with these `changes`."""
        if self.own_index in self.list_current_indices():
            invocation = replace(self._create_invocation(), **changes)
            self._is_handing_over = True
            with suppress(FunctionError):  # A takeover or a restart follows, as after a death.
                await self._runtime.invoke(invocation)

    async def probe_quota(self) -> bool:
        """Return whether the platform has to queue a further invocation."""
        invocation = replace(self._create_invocation(), is_quota_probe=True)
        with suppress(FunctionError):
            return await self._runtime.invoke_and_watch(invocation) == QUOTA_FAILURE
        return False

    def reject_eviction(self, round_index: int) -> None:
        """Keep the own index, whose rows no other attempt has trained sooner in this round.

        The cause of the delay is then the task or its bucket, which would slow a replacement too.
        """
        self._won_round_index = round_index
        self._superseded_indices.discard(self.own_index)
        self._scope.start(self.refresh_index(self.own_index))

    async def refresh(self) -> None:
        """Learn which held indices have a newer claim."""
        await gather(self.refresh_index(index) for index in self.list_current_indices())

    def list_taken_over_indices(self) -> list[int]:
        return [index for index in self.held if index != self.own_index]

    def count_takeovers(self) -> int:
        return sum(index != self.own_index for index in self.list_current_indices())

    def is_staying(self) -> bool:
        """Return whether this invocation holds its own index, and has started no successor."""
        return self.own_index in self.list_current_indices() and not self._is_handing_over

    def list_current_indices(self) -> list[int]:
        """Return the held indices that are not known to have a newer claim."""
        return [index for index in self.held if index not in self._superseded_indices]

    def release_superseded(self) -> None:
        """Release the indices that have a newer claim, and raise `WorkerExit` if none remains."""
        self.held = {index: self.held[index] for index in self.list_current_indices()}
        self._superseded_indices.clear()
        if self.has_joined and not self.held:
            raise WorkerExit("handed over" if self._is_handing_over else "superseded")

    async def write_heartbeats(self, heartbeat: Heartbeat) -> None:
        """Write `heartbeat` for each held index, dated by the claim of that index."""
        now = get_monotonic_time()
        # Such a heartbeat would replace that of a newer holder, whose retry may be advancing.
        is_idle_retry = heartbeat.is_retry and heartbeat.idle_seconds is None
        heartbeats = {
            index: replace(
                heartbeat,
                claim_attempt=claim.attempt,
                claim_age_seconds=now - self._claim_times[index],
            )
            for index, claim in self.held.items()
            if not (is_idle_retry and index in self._superseded_indices)
        }
        await gather(self.claims.write_heartbeat(*item) for item in heartbeats.items())

    def get_attempt_count(self, previous: Claim | None) -> int:
        """Return how many attempts on the index of `previous` have failed in the open round."""
        if previous is None or previous.round_index < self._run.get_unconfirmed_round_index():
            return 0
        return previous.round_attempt_count

    async def has_advanced_since(self, worker_index: int, attempt: int) -> bool:
        """Behind a quota, short lifetimes use up the attempts of a round that keeps advancing."""
        return await has_output_since(self._run, self._get_claim_location(worker_index, attempt))

    async def read_clock_offset(self) -> float | None:
        """Return a lower bound on the seconds by which the store's clock is ahead of this worker's.

        The result is 0 if the clocks agree, and None if the store shows no claim of this worker.
        """
        if self._last_write is None:
            return None
        location, response_time = self._last_write
        if (info := await self._run.client.head(location)) is None:
            return None
        offset = info.modified_time - response_time
        return offset if abs(offset) > MAX_CLOCK_ERROR_SECONDS else 0.0

    def is_retry(self, round_index: int, work_start_time: float) -> bool:
        """Return whether an earlier holder of an index may have begun the same work."""
        return work_start_time > self._retry_start_times.get(round_index, math.inf)

    async def refresh_index(self, worker_index: int) -> bool:
        """Return whether this invocation still has the last claim of `worker_index`.

        It is alive, so it claims its own index again after a takeover or a rejected eviction.
        """
        start_time = get_monotonic_time()
        latest = await self.claims.find_latest(worker_index)
        while latest is not None and latest.invocation_id != self._runtime.launcher_id:
            if worker_index == self.own_index and not self._is_own_successor(latest):
                # What has begun since the last check may repeat the other holder's work.
                run = self._run
                await run.find_latest_commit()
                for index in (run.get_unconfirmed_round_index(), run.get_open_round_index()):
                    check_time = self._confirmation_times.get(index, -math.inf)
                    self._retry_start_times.setdefault(index, check_time)
            is_spurious_takeover = latest.kind == "takeover" and worker_index == self.own_index
            is_evicted = latest.is_eviction and latest.round_index > self._won_round_index
            if (
                latest.kind == "replacement"
                and worker_index == self.own_index
                and self.is_staying()
            ):
                self.alarm.count_deaths(-1)  # It is too late to reclaim, so the taker counts one.
            if not is_spurious_takeover or is_evicted or self._is_handing_over:
                self._superseded_indices.add(worker_index)
                return False
            self.alarm.extend_renewal()  # It may have missed an alarm.
            await self._create_claim(worker_index, latest, "reclaim")
            latest = await self.claims.find_latest(worker_index)
        if worker_index == self.own_index:
            self._confirmation_times[self._run.get_unconfirmed_round_index()] = start_time
        return True

    def _is_own_successor(self, claim: Claim) -> bool:
        own_claim = self.held.get(claim.worker_index)
        is_next = own_claim is not None and claim.attempt == own_claim.attempt + 1
        return self._is_handing_over and claim.kind == "handover" and is_next

    async def _claim_and_replace(
        self, worker_index: int, previous: Claim | None, is_eviction: bool, is_counted: bool = False
    ) -> bool:
        if not await self._create_claim(worker_index, previous, "takeover", is_eviction):
            return False
        if previous is not None and previous.kind != "takeover" and not (is_eviction or is_counted):
            self._scope.start(self._count_confirmed_death(previous))
        invocation = self._create_replacement(worker_index)
        claim = self.held[worker_index]
        if invocation.is_predecessor_waiting:
            self._replacement_waits[worker_index] = self._scope.start(self._poll_next_claim(claim))
        self._scope.start(self._invoke_until_superseded(self._children.invoke, invocation, claim))
        if self.on_takeover is not None:
            self.on_takeover(worker_index)
        return True

    async def _poll_next_claim(self, claim: Claim) -> None:
        """Return once `claim` has a successor, or if no replacement is likely to start soon."""
        index = claim.worker_index
        deadline = get_monotonic_time() + REPLACEMENT_TIMEOUT_SECONDS
        queued_count = self._children.queued_count
        if await self._is_quota_reached(waited_seconds=0.0):
            return
        while get_monotonic_time() < deadline and self._children.queued_count == queued_count:
            await asyncio.sleep(REPLACEMENT_POLL_SECONDS)
            if self.held.get(index) != claim or not await self.refresh_index(index):
                return

    async def _create_claim(
        self, worker_index: int, previous: Claim | None, kind: ClaimKind, is_eviction: bool = False
    ) -> bool:
        is_handover_after_progress = (
            kind == "handover" and self._invocation.has_predecessor_progressed
        )
        is_first_attempt = kind == "reclaim" or is_handover_after_progress
        claim = Claim(
            worker_index=worker_index,
            attempt=0 if previous is None else previous.attempt + 1,
            invocation_id=self._runtime.launcher_id,
            kind=kind,
            time=self._runtime.get_wall_time(),
            round_index=self._run.get_unconfirmed_round_index(),
            round_attempt_count=1 if is_first_attempt else self.get_attempt_count(previous) + 1,
            is_eviction=is_eviction,
            remaining_seconds=self._runtime.get_remaining_seconds(),
            follows_failed_retry=kind == "handover" and self._has_failed_as_retry(previous),
        )
        # The invocation or a heartbeat shows an earlier holder whose claim was deleted.
        is_successor = kind == "launch" and self._invocation.predecessor_id is not None
        is_late = kind == "takeover" or self._invocation.elapsed_seconds > 0
        has_predecessor = (
            previous is not None
            or is_successor
            or (is_late and await self.claims.read_heartbeat(worker_index) is not None)
        )
        start_time = get_monotonic_time()
        has_won = await self.claims.create(claim)
        if has_won:
            self._claim_times[worker_index] = start_time
            location = self._get_claim_location(worker_index, claim.attempt)
            self._last_write = location, self._runtime.get_wall_time()
            if has_predecessor and kind != "reclaim":
                self._retry_start_times[claim.round_index] = -math.inf
            self.held[worker_index] = claim
            self._superseded_indices.discard(worker_index)
        return has_won

    def _get_claim_location(self, worker_index: int, attempt: int) -> Location:
        return self._run.keys.get_claim(self._invocation.launch_epoch, worker_index, attempt)

    def _has_failed_as_retry(self, predecessor: Claim | None) -> bool:
        invocation = self._invocation
        if invocation.has_predecessor_progressed or invocation.is_predecessor_starved:
            return False
        is_successor = predecessor is not None and predecessor.kind in ("handover", "replacement")
        return is_successor and self.get_attempt_count(predecessor) > 0

    def _create_invocation(self) -> Invocation:
        return Invocation(
            run_id=self._invocation.run_id,
            fleet=self._invocation.fleet,
            fleet_index=self._invocation.fleet_index,
            launch_epoch=self._invocation.launch_epoch,
            replay=self._invocation.replay,
            worker_index=self.own_index,
            budget_usd=self._invocation.budget_usd,
            predecessor_id=self._runtime.launcher_id,
            durations=self._durations.summarize(),
            elapsed_seconds=self._invocation.elapsed_seconds + self._timeline.get_elapsed_seconds(),
        )

    def _create_replacement(self, worker_index: int) -> Invocation:
        # With working sets, a worker's memory is planned for its own slices only.
        # With phases, a few workers watch all others, and the tasks are too long to run twice.
        spec = self._run.get_open_stage().spec
        is_waiting = spec.has_working_sets or spec.has_phases
        return replace(
            self._create_invocation(), worker_index=worker_index, is_predecessor_waiting=is_waiting
        )

    async def _invoke_until_superseded(
        self,
        invoke: Callable[[Invocation], Awaitable[None]],
        invocation: Invocation,
        claim: Claim,
        extra_seconds: float = 0.0,
    ) -> None:
        """Repeat `invocation` until a newer claim than `claim` shows that it has started."""
        index = claim.worker_index
        waited_seconds = 0.0
        for delay in REINVOCATION_DELAYS_SECONDS:
            elapsed_seconds = invocation.elapsed_seconds + waited_seconds
            try:
                if claim.kind != "takeover" or not await self._is_quota_reached(waited_seconds):
                    await invoke(replace(invocation, elapsed_seconds=elapsed_seconds))
            except FunctionError:
                delay = REINVOCATION_DELAYS_SECONDS[0]
                extra_seconds = 0.0
            await asyncio.sleep(delay + extra_seconds)
            waited_seconds += delay + extra_seconds
            extra_seconds = 0.0
            invocation = replace(invocation, is_predecessor_waiting=False, candidate_count=0)
            if self.held.get(index) != claim or index in self._superseded_indices:
                return

    async def _is_quota_reached(self, waited_seconds: float) -> bool:
        """Return whether a replacement would only lengthen the queue of invocations."""
        if waited_seconds:
            return len(self.held) > MAX_UNANSWERED_TAKEOVER_COUNT
        info = await self._run.client.head(self._run.keys.get_failure("quota"))
        now = self._runtime.get_wall_time()
        return info is not None and abs(now - info.modified_time) < MAX_QUOTA_FAILURE_AGE_SECONDS
