"""Follows a run until it ends. The run does not depend on its follower."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress
from itertools import pairwise
from typing import Protocol

from msgspec.structs import replace

from scatterfit.core.billing import compute_cost
from scatterfit.core.concurrency import TaskScope, get_monotonic_time
from scatterfit.errors import RepairError, StoreError, StoreUnavailableError
from scatterfit.fleet.deaths import DeathWatcher
from scatterfit.fleet.diagnosis import describe_stall
from scatterfit.fleet.invocation import WorkerLauncher
from scatterfit.fleet.meter import UsageMeter, describe_cost_limit
from scatterfit.fleet.stalls import (
    OBSERVER_MARGIN_SECONDS,
    describe_timeout,
    wait_for_stall,
)
from scatterfit.fleet.watchdog import MIN_OBSERVATION_SECONDS, check_run
from scatterfit.protocol.control import (
    Control,
    append_control,
    create_first_control,
    find_latest_control,
)
from scatterfit.protocol.outcome import has_succeeded, record_success
from scatterfit.protocol.replay import apply_replay, is_replay_open
from scatterfit.protocol.run import Run
from scatterfit.service.status import (
    RunResult,
    correct_wall_seconds,
    derive_stall,
    describe_run,
)

POLL_INTERVAL_SECONDS = 0.15
MAX_POLL_INTERVAL_SECONDS = 2.0
POLL_DELAY_FRACTION = 0.03
"""Polls are billed, so their interval is this fraction of the expected run, or of a last round."""
SEARCH_INTERVAL_SECONDS = 1.5
BLOCKED_POLL_INTERVAL_SECONDS = 10.0
"""The interval while `UsageMeter.is_client_blocked` is true."""
WATCHDOG_INTERVAL_SECONDS = 5.0
MIN_REFRESH_SECONDS = 15.0
RECORD_TIMEOUT_SECONDS = 5.0
MAX_ATTACH_DELAY_SECONDS = 2.0
CLIENTS_PER_WORKER_SHARE = 4
"""A client spends less than a worker, so its usage entries must be less uncertain too."""

ProgressCallback = Callable[[RunResult], None]

_logger = logging.getLogger(__name__)


class _MergeControl(Protocol):
    def __call__(self, record: Control | None = None) -> Control:
        """Return the newest record that any task of the follower has seen, including `record`."""


async def follow_run(
    launcher: WorkerLauncher,
    run: Run,
    on_progress: ProgressCallback,
    watcher: DeathWatcher | None = None,
) -> RunResult:
    """Return the final status. A store that stays unavailable for the stall timeout is a stall."""
    control = create_first_control(run, launcher.launcher_id, run.spec.submit_time)
    run.client.retry_timeout_seconds = control.limits.stall_timeout_seconds
    try:
        control = await find_latest_control(run)
    except StoreError as error:
        return describe_store_failure(run, control, launcher.get_wall_time(), error)
    run.client.retry_timeout_seconds = control.limits.stall_timeout_seconds
    earlier_usd = compute_cost(run.client.usage).total  # That is in `control.spent_usd`.

    def get_cost() -> float:
        return compute_cost(run.client.usage).total - earlier_usd

    meter = UsageMeter(run.client, run.keys, launcher.launcher_id, get_cost, *_get_budget(control))
    newest_control = control

    def merge_control(record: Control | None = None) -> Control:
        nonlocal newest_control
        if record is not None and record.epoch > newest_control.epoch:
            if _get_budget(record) != _get_budget(newest_control):
                meter.set_budget(*_get_budget(record))
            newest_control = record
        return newest_control

    async def poll_until_end() -> None:
        nonlocal control
        await run.find_latest_commit()
        round_count = run.spec.round_count
        first_seen_times: dict[int, float] = {}
        while control.state == "running" and not has_succeeded(run, control):
            on_progress(describe_run(run, control, launcher.get_wall_time()))
            now = get_monotonic_time()
            round_seconds = now - first_seen_times.setdefault(run.get_open_round_index(), now)
            is_near_end = run.get_open_round_index() >= run.topology.result_round_index - 1
            seconds = round_seconds if is_near_end else _estimate_run_seconds(run, first_seen_times)
            interval = min(POLL_DELAY_FRACTION * seconds, MAX_POLL_INTERVAL_SECONDS)
            await _wait_for_manifest(run, max(POLL_INTERVAL_SECONDS, interval), meter)
            while newest_control.state == "running" and meter.is_client_blocked():
                if get_monotonic_time() > now + BLOCKED_POLL_INTERVAL_SECONDS:
                    break
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
            control = await find_latest_control(run, control)
            merge_control(control)
            await run.find_latest_commit()
            if run.spec.round_count > round_count and run.latest and run.latest.manifest.revision:
                round_count = run.spec.round_count
                _logger.warning(run.latest.manifest.revision.describe())

    try:
        async with TaskScope() as scope:
            scope.start(_act_as_watchdog(launcher, run, control, meter, watcher))
            if watcher is not None:
                scope.start(watcher.replace_dead_workers(run, merge_control))
            scope.start(_record_stalls(launcher, run, meter, merge_control, watcher or launcher))
            scope.start(_record_cost_limit(launcher, run, meter, merge_control))
            await scope.wait_for(scope.start(poll_until_end()))
        if not has_succeeded(run, control):
            with suppress(StoreError, TimeoutError):
                await asyncio.wait_for(meter.write_final_entry(get_cost()), RECORD_TIMEOUT_SECONDS)
        return await correct_wall_seconds(run, describe_run(run, control, launcher.get_wall_time()))
    except StoreError as error:
        return describe_store_failure(run, control, launcher.get_wall_time(), error)


def _estimate_run_seconds(run: Run, first_seen_times: dict[int, float]) -> float:
    """Return the time so far, plus that of the later rounds if each is as short as the shortest."""
    pairs = pairwise(first_seen_times.items())
    durations = ((end - start) / (last - first) for (first, start), (last, end) in pairs)
    later_count = run.topology.result_round_index - 1 - run.get_open_round_index()
    # The first round includes the cold start.
    later_seconds = later_count * min(durations) if len(first_seen_times) > 2 else 0.0
    return get_monotonic_time() - min(first_seen_times.values()) + later_seconds


async def _wait_for_manifest(run: Run, interval_seconds: float, meter: UsageMeter) -> None:
    """Return when the next manifest exists, or when the search of all records is due.

    That search takes four requests, because either copy of each record may be deleted.
    """
    location = run.get_manifest_location(run.get_open_round_index())
    for _ in range(math.ceil(SEARCH_INTERVAL_SECONDS / interval_seconds) - 1):
        await asyncio.sleep(interval_seconds)
        if run.is_finished() or meter.is_client_blocked() or await run.client.head(location):
            return
    await asyncio.sleep(interval_seconds)


def describe_store_failure(run: Run, control: Control, now: float, error: StoreError) -> RunResult:
    """Return the status of a run that `error` keeps its client from following."""
    is_outage = isinstance(error, StoreUnavailableError)
    failure = "was unavailable" if is_outage else "refused a request"
    cause = f"round {run.get_open_round_index()}: the store {failure}: {error}"
    result = describe_run(run, derive_stall(control, now, cause), now)
    if result.state == "succeeded":
        return result
    reason = (
        f"{result.reason}. Version {result.version} is the last that this client read. Later ones "
        "may be committed: once the store answers, `status` shows them and `resume` keeps them"
    )
    return replace(result, reason=reason, is_version_lower_bound=True)


async def follow_replay(launcher: WorkerLauncher, run: Run, control: Control) -> None:
    """Return when the replay of `control`, if any, has ended.

    Raises `RepairError` if it did not repair a run that has succeeded, whose status hides that.
    Like the workers, this outlasts a store outage within the stall timeout.
    """
    if control.replay is None:
        return
    run.client.retry_timeout_seconds = control.limits.stall_timeout_seconds

    async def poll_until_end() -> None:
        nonlocal control
        while control.state == "running" and await is_replay_open(run, control.replay):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            control = await find_latest_control(run, control)

    try:
        async with TaskScope() as scope:
            scope.start(_act_as_watchdog(launcher, apply_replay(run, control.replay), control))
            await scope.wait_for(scope.start(poll_until_end()))
        if control.follows_success and await is_replay_open(run, control.replay):
            raise RepairError(f"cannot repair run {run.spec.run_id}: {control.reason}")
    except StoreError as error:
        if not control.follows_success:
            raise
        raise RepairError(f"cannot follow the repair of run {run.spec.run_id}: {error}") from error


def _get_budget(control: Control) -> tuple[float, int]:
    """Return the `budget_usd` and the `share_count` of a client's meter."""
    return control.get_budget_usd(), CLIENTS_PER_WORKER_SHARE * control.fleet.worker_count


async def _record_cost_limit(
    launcher: WorkerLauncher, run: Run, meter: UsageMeter, merge_control: _MergeControl
) -> None:
    """Stall the run at its limit. Without a live worker, this client's polls would exceed it.

    `meter` has the budget of `merge_control()`. If a newer record exists, metering continues.
    """
    while True:
        await meter.wait_for_limit()
        metered_epoch = merge_control().epoch
        control = merge_control(await find_latest_control(run, merge_control()))
        await run.find_latest_commit()
        if control.epoch == metered_epoch and control.state == "running" and not run.is_finished():
            merge_control(
                await _append_stall(launcher, run, control, describe_cost_limit(run, control))
            )


async def _append_stall(
    launcher: WorkerLauncher, run: Run, control: Control, reason: str
) -> Control:
    now = launcher.get_wall_time()
    return await append_control(
        run, control, launcher.launcher_id, now, state="stalled", reason=reason
    )


def _estimate_round_age(submitter: WorkerLauncher, run: Run, control: Control) -> float:
    """Return the age of the open round, but at most that of `control` on its author's own clock."""
    if control.author != submitter.launcher_id:
        return 0.0
    commit_time = run.latest.manifest.commit_time if run.latest else -math.inf
    return max(0.0, submitter.get_wall_time() - max(control.time, commit_time))


async def _record_stalls(
    launcher: WorkerLauncher,
    run: Run,
    meter: UsageMeter,
    merge_control: _MergeControl,
    submitter: WorkerLauncher,
) -> None:
    """Record a stall that no worker has recorded, or raise `StoreUnavailableError` in time."""
    refresh_seconds = max(MIN_REFRESH_SECONDS, merge_control().limits.stall_timeout_seconds / 4)
    try:
        control = merge_control()
        while True:
            # The round is older than this wait after a restart or a slow submission. A restart may
            # also have taken the epoch of the previous iteration's record.
            is_restarted = control.epoch > control.start_epoch
            is_late = launcher.get_wall_time() > control.time + MAX_ATTACH_DELAY_SECONDS
            max_age_seconds = math.inf if is_restarted or is_late else 0.0
            control = await wait_for_stall(
                run,
                merge_control,
                OBSERVER_MARGIN_SECONDS,
                refresh_seconds,
                max_age_seconds,
                meter.is_client_blocked,
                estimate_round_age=lambda: _estimate_round_age(submitter, run, merge_control()),
            )
            async with asyncio.timeout(RECORD_TIMEOUT_SECONDS):
                now = launcher.get_wall_time()
                if run.is_finished():
                    await record_success(run, control, launcher.launcher_id, now)
                    return
                if control.state == "running":
                    reason = await describe_stall(run, control, describe_timeout(control))
                    control = merge_control(await _append_stall(launcher, run, control, reason))
                    continue
            # A rival has ended the run. The next poll returns that state, or finds a resume.
            await asyncio.sleep(SEARCH_INTERVAL_SECONDS)
    except TimeoutError:
        raise StoreUnavailableError(run.client.get_retried_error() or "no response") from None


async def _act_as_watchdog(
    launcher: WorkerLauncher,
    run: Run,
    control: Control,
    meter: UsageMeter | None = None,
    watcher: DeathWatcher | None = None,
) -> None:
    """React sooner than the schedule. Rounds of a few seconds cause no request here."""
    # `check_run` deducts a long silence from its observation, so an earlier call ends no sooner.
    min_round_seconds = control.get_inactivity_timeout() - MIN_OBSERVATION_SECONDS
    if min_round_seconds < MIN_OBSERVATION_SECONDS:
        min_round_seconds = 0.0
    round_seconds = 0.0
    while True:
        round_index = run.get_open_round_index()
        await asyncio.sleep(WATCHDOG_INTERVAL_SECONDS)
        is_same_round = run.get_open_round_index() == round_index
        round_seconds = round_seconds + WATCHDOG_INTERVAL_SECONDS if is_same_round else 0.0
        if meter is not None and meter.is_client_blocked():
            continue
        if round_seconds > (0.0 if run.is_finished() else min_round_seconds):
            has_worker = watcher is not None and watcher.has_running_invocation()
            await check_run(launcher, run, has_worker=has_worker)
