"""The control log: a run's state and limits.

Every change creates the next epoch, so only one of several rivals acts.
"""

from typing import Literal

import msgspec

from scatterfit.config.job import LimitsConfig
from scatterfit.core.billing import USD_PER_GB_SECOND
from scatterfit.core.concurrency import gather
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.backups import create_both_copies, read_either_copy
from scatterfit.protocol.phases import Phase
from scatterfit.protocol.records import find_last_record, list_record_indices, wait_until_visible
from scatterfit.protocol.replay import Replay
from scatterfit.protocol.run import Run
from scatterfit.protocol.visibility import wait_briefly

FAILED_START_SECONDS = 3.0
"""The billed time of an invocation that can store nothing, as when it starts during an outage."""
MAX_FAILED_LAUNCH_FRACTION = 0.15
"""The fraction of the remaining budget that a launch may cost if all its invocations fail so."""


class Fleet(msgspec.Struct, frozen=True):
    worker_count: int
    memory_mb: int
    lifetime_seconds: int
    warm_up_count: int = 0
    """How many environments the previous fleet prepares. A surplus lets the fleet choose hosts."""

    def estimate_failed_start_cost(self) -> float:
        """Return the cost in USD of one invocation that can record no usage."""
        return FAILED_START_SECONDS * self.memory_mb / 1024 * USD_PER_GB_SECOND


class Control(msgspec.Struct, frozen=True, kw_only=True):
    epoch: int
    author: str
    """A unique id of the writer, by which it recognizes its own record."""
    time: float
    state: Literal["running", "stalled", "failed", "cancelled", "succeeded"]
    """Only the records of a replay follow `succeeded`."""
    decides_outcome: bool = False
    """Whether success takes a `succeeded` record. Release 0.1.0 wrote none: its result sufficed."""
    reason: str
    is_invalid_input: bool = False
    fleet: Fleet
    """That of the current launch, which serves only the stages with its `fleet_index`."""
    earlier_fleets: tuple[Fleet, ...] = ()
    later_fleets: tuple[Fleet, ...] = ()
    """Those of the other stages. The earlier ones stay, because a replay may need them."""
    limits: LimitsConfig
    generation: int = 0
    replay: Replay | None = None
    """The committed rounds that the current workers compute again before the open round."""
    launch_epoch: int
    """The epoch that started the current workers. Workers of another launch exit."""
    start_epoch: int = 0
    """The last launch that was not a restart by the watchdog. The stall timeout counts from it."""
    launch_time: float
    launched_count: int
    """The number of worker indices. The cost limit, a phase or the quota may lower it."""
    launch_round_index: int = 0
    phase: Phase | None = None
    """That of the current launch, unless it starts at the beginning of a round."""
    restart_count: int = 0
    """Consecutive restarts by the watchdog in `launch_round_index` with no new task output."""
    spent_usd: float = 0.0
    """The part of the bill that no usage entry covers, such as the submission."""
    is_memory_declared: bool = False
    """Whether a resume has set `fleet.memory_mb`, which then stays like a size in the job."""

    @property
    def follows_success(self) -> bool:
        """Whether this record belongs to the repair of a run that had succeeded."""
        return self.replay is not None and self.replay.follows_success

    @property
    def fleet_index(self) -> int:
        return len(self.earlier_fleets)

    def list_fleets(self) -> tuple[Fleet, ...]:
        """Return the fleet of each `Stage.fleet_index`. The last one trains the model."""
        return (*self.earlier_fleets, self.fleet, *self.later_fleets)

    def replace_fleets(self, fleets: tuple[Fleet, ...], fleet_index: int) -> "Control":
        """Return this record with `fleets`, of which that at `fleet_index` is the current one."""
        return msgspec.structs.replace(
            self,
            earlier_fleets=fleets[:fleet_index],
            fleet=fleets[fleet_index],
            later_fleets=fleets[fleet_index + 1 :],
        )

    def get_budget_usd(self) -> float:
        """Return the limit on the sum of the run's usage entries."""
        return self.limits.max_cost_usd - self.spent_usd

    def list_larger_memory_sizes(self, run: Run) -> tuple[int, ...]:
        return () if self.is_memory_declared else run.spec.larger_memory_sizes_mb

    def get_restart_count(self, round_index: int) -> int:
        return self.restart_count if round_index == self.launch_round_index else 0

    def get_phase(self, round_index: int) -> Phase | None:
        """Return `phase`, unless it belongs to another round or to an abandoned generation."""
        phase = self.phase
        if phase and (phase.round_index, phase.generation) == (round_index, self.generation):
            return phase
        return None

    def get_inactivity_timeout(self) -> float:
        """Return the seconds without any write after which all workers count as dead."""
        return min(30.0, max(12.0, self.limits.stall_timeout_seconds / 4))

    def get_heartbeat_interval(self) -> float:
        """Return the longest time between two heartbeats of a busy worker."""
        return self.get_inactivity_timeout() / 4


async def read_control(run: Run, epoch: int, is_poll: bool = False) -> Control | None:
    """Return the record of `epoch`, if it exists. One with no intact copy counts as a stall.

    A poll takes one request. Polls alternate between the copies, since either may be deleted.
    """
    copies = run.keys.get_control_copies(epoch)
    if is_poll and await run.client.get(copies[next(run.polled_copy_indices)]) is None:
        return None
    try:
        stored = await read_either_copy(run.client, copies, Control)
    except CorruptObjectError as error:
        return await _derive_lost_control(run, epoch, str(error))
    return None if stored is None else stored.record


async def _derive_lost_control(run: Run, epoch: int, reason: str) -> Control:
    """Return a record that stops the workers and lets `resume` continue the log."""
    for previous_epoch in reversed(range(epoch)):
        if previous := await read_control(run, previous_epoch):
            break
    else:
        previous = create_first_control(run, author="", time=run.spec.submit_time)
    # The lost record may have been `succeeded`, so a committed result decides.
    return msgspec.structs.replace(
        previous, epoch=epoch, author="", state="stalled", reason=reason, decides_outcome=False
    )


def create_first_control(run: Run, author: str, time: float) -> Control:
    fleet, *later_fleets = _list_planned_fleets(run)
    limits = run.spec.job.limits
    return Control(
        epoch=0,
        author=author,
        time=time,
        state="running",
        decides_outcome=True,
        reason="submitted",
        fleet=fleet,
        later_fleets=tuple(later_fleets),
        limits=limits,
        launch_epoch=0,
        launch_time=time,
        launch_round_index=run.topology.first_round_index,
        launched_count=get_launched_count(run, fleet, limits.max_cost_usd),
    )


def _list_planned_fleets(run: Run) -> list[Fleet]:
    workers = run.spec.job.workers
    topology = run.topology
    specs = (topology.list_fleet_stages(index)[0].spec for index in range(topology.fleet_count))
    return [
        Fleet(
            spec.worker_count or workers.count,
            spec.memory_mb or workers.memory_mb,
            workers.lifetime_seconds,
            spec.warm_up_count,
        )
        for spec in specs
    ]


def get_launched_count(run: Run, fleet: Fleet, remaining_usd: float) -> int:
    """Return how many workers of `fleet` `remaining_usd` can stop.

    An invocation cannot be withdrawn: it starts and is billed, even after the run has ended.
    """
    launch_usd = MAX_FAILED_LAUNCH_FRACTION * remaining_usd
    stoppable_count = max(1.0, launch_usd / fleet.estimate_failed_start_cost())
    return int(min(fleet.worker_count, stoppable_count))


async def find_latest_control(
    run: Run, known: Control | None = None, min_epoch: int = 0
) -> Control:
    """Return the newest record, given one that was read earlier or an epoch that exists.

    If it says `succeeded`, `run` has seen the result, or `CorruptObjectError` is raised.
    """
    control = await find_last_control_record(run, known, min_epoch)
    if control.state == "succeeded":  # The store may show this record before the result.
        await run.get_result()
    return control


async def find_last_control_record(
    run: Run, known: Control | None = None, min_epoch: int = 0
) -> Control:
    """Like `find_latest_control`, for a run whose result may be lost."""
    first_epoch = min_epoch if known is None else known.epoch + 1
    if known is None and not run.is_worker:
        epochs = await list_record_indices(run.client, run.keys.control_prefix, digit_count=4)
        first_epoch = max([first_epoch, *epochs])

    async def read_epoch(epoch: int) -> Control | None:
        is_known_to_exist = known is None and epoch == first_epoch
        return await read_control(run, epoch, is_poll=run.is_worker and not is_known_to_exist)

    async def find_record() -> Control | None:
        return await find_last_record(read_epoch, first_epoch) or known

    if not run.is_worker:
        if control := await wait_briefly(find_record):
            return control
        if await _has_had_workers(run):
            reason = f"{run.keys.get_control(first_epoch).key} is missing"
            return await _derive_lost_control(run, first_epoch, reason)
        if first_epoch == 0 and await _is_submission_interrupted(run):  # Its fleet counts as dead.
            return create_first_control(run, author="", time=run.spec.submit_time)
    return await wait_until_visible(run.client, find_record, run.keys.control_prefix.key)


async def _has_had_workers(run: Run) -> bool:
    """Workers start after the first record, so their objects tell its loss from a submission."""
    has_version = await run.list_last_round_index() > 0
    return has_version or bool(await run.client.list_objects(run.keys.liveness_prefix))


async def _is_submission_interrupted(run: Run) -> bool:
    """Return whether a run without a control record has a marker, and no worker has reported."""
    markers = (run.keys.index_marker, run.keys.get_active_marker(0))
    has_marker = any(await gather(map(run.client.head, markers)))
    return has_marker and not await run.client.list_objects(run.keys.report_prefix)


async def append_control(
    run: Run, previous: Control, author: str, time: float, **changes: object
) -> Control:
    """Try to create the epoch after `previous`, and return the record that it holds."""
    if (previous.epoch, previous.author, previous.state) == (0, "", "running"):
        # Complete the records of an interrupted submission.
        await create_control(run, previous)
        await run.client.create(run.keys.index_marker, b"")
    epoch = previous.epoch + 1
    record = msgspec.structs.replace(
        previous, epoch=epoch, author=author, time=time, decides_outcome=True, **changes
    )
    return await create_control(run, record)


async def create_control(run: Run, control: Control) -> Control:
    """Store `control` unless its epoch exists, and return the record that the epoch holds."""
    try:
        copies = run.keys.get_control_copies(control.epoch)
        return (await create_both_copies(run.client, copies, control)).record
    except CorruptObjectError as error:
        return await _derive_lost_control(run, control.epoch, str(error))
