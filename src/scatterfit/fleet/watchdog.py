"""Restarts a run whose workers have all died. It runs on a schedule, and in an attached client."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from scatterfit.core.concurrency import TaskScope, get_monotonic_time, map_concurrently
from scatterfit.errors import FunctionError, ScatterfitError, StoreError
from scatterfit.fleet.diagnosis import describe_stall
from scatterfit.fleet.invocation import Invocation, WorkerLauncher
from scatterfit.fleet.launch import Invoke, create_successor, read_launch_state, relaunch_fleet
from scatterfit.fleet.memory_growth import grow_fleet_memory
from scatterfit.fleet.meter import add_unrecorded_cost, describe_cost_limit, is_budget_spent
from scatterfit.fleet.quota import is_alone_with_watchdog, is_waiting_for_quota, mark_watchdog
from scatterfit.fleet.stalls import OBSERVER_MARGIN_SECONDS, describe_timeout
from scatterfit.protocol.claims import ClaimLog
from scatterfit.protocol.control import Control, append_control, find_latest_control, read_control
from scatterfit.protocol.failures import Failure, write_failure
from scatterfit.protocol.garbage import remove_active_markers, sweep_finished_run
from scatterfit.protocol.keys import ACTIVE_RUN_PREFIX, WATCHDOG_MARKER_KEY
from scatterfit.protocol.outcome import has_succeeded, record_success
from scatterfit.protocol.progress import (
    MAX_CLOCK_ERROR_SECONDS,
    has_output_since,
    read_stall_time,
    read_store_time,
)
from scatterfit.protocol.replay import read_replay_view
from scatterfit.protocol.run import Run, read_run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

MAX_RESTART_COUNT = 3
MAX_REPLACEMENT_SECONDS = 150.0
"""With three inactivity timeouts, this fits into `MAX_WATCHDOG_SECONDS`."""
MAX_MEMORY_WATCH_SECONDS = 240.0
"""From the start of a check. This leaves a minute of `MAX_WATCHDOG_SECONDS` for a larger fleet."""
MEMORY_WATCH_POLL_SECONDS = 5.0
QUEUE_GRACE_SECONDS = 15.0
MIN_OBSERVATION_SECONDS = 12.0
"""Workers that could not write during an outage show a sign of life within this time after it."""


class Activity(NamedTuple):
    """A value that changes whenever any worker of a run shows a sign of life."""

    control: Control
    open_round_index: int
    liveness_etags: tuple[str, ...]
    last_time: float
    """The wall time of the last sign of life."""

    def is_abandoned(self, now: float) -> bool:
        """Return whether any worker would have exited or recorded a stall by the time `now`."""
        timeout = self.control.limits.stall_timeout_seconds + self.control.get_inactivity_timeout()
        return now - self.last_time > timeout


async def read_write_time(run: Run, location: Location, stated_time: float) -> float:
    """Return the time that a record states, or the store's if the writer's clock was wrong."""
    info = await run.client.head(location)
    if info is None or abs(info.modified_time - stated_time) <= MAX_CLOCK_ERROR_SECONDS:
        return stated_time
    return info.modified_time


async def read_activity(run: Run) -> Activity:
    run, control = await read_launch_state(run)
    commit = run.latest
    objects = await run.client.list_objects(run.keys.liveness_prefix)
    times = [info.modified_time for info in objects]
    times.append(await read_write_time(run, run.keys.get_control(control.epoch), control.time))
    if commit is not None:
        location = run.get_manifest_location(commit.round_index)
        times.append(await read_write_time(run, location, commit.manifest.commit_time))
    etags = tuple(info.etag for info in objects)
    return Activity(control, run.get_open_round_index(), etags, max(times))


async def check_run(
    launcher: WorkerLauncher, run: Run, uses_quota: bool = False, has_worker: bool = False
) -> None:
    """Observe `run` twice, and restart it if nothing happened in between. Trusts no clock.

    An observer that `uses_quota` leaves a fleet to the next check if the fleet's events may be
    queued behind the observer's own invocation. `has_worker` means that the caller knows of a
    running worker, which may be frozen and have stored nothing.
    """
    # An attached client watches its own invocations, and must go on following the run.
    watch_end_time = get_monotonic_time() + uses_quota * MAX_MEMORY_WATCH_SECONDS
    activity = await read_activity(run)
    if activity.control.replay is not None:
        run = await read_replay_view(run, activity.control.replay)
    control = await record_success(
        run, activity.control, launcher.launcher_id, launcher.get_wall_time()
    )
    if has_succeeded(run, control):
        await sweep_finished_run(run, control)
        return
    if control.state != "running":
        await remove_active_markers(run, control)
        return
    if uses_quota and await _may_be_queued(run, activity, launcher.get_wall_time()):
        return
    reports = await run.client.list_objects(run.keys.report_prefix)
    silent_seconds = await _read_silent_seconds(launcher, run, activity)
    await asyncio.sleep(
        max(MIN_OBSERVATION_SECONDS, control.get_inactivity_timeout() - silent_seconds)
    )
    if await read_activity(run) != activity:
        return
    if (
        control.launch_epoch > 0
        and await run.client.list_objects(run.keys.report_prefix) != reports
    ):
        return  # The fleet may be queued behind the events of earlier launches, which now exit.
    if has_worker:
        await run.client.put(run.keys.silent_worker_marker, b"")
    # An observer that uses the quota may fill it alone, so only a restart tells it the cause.
    elif (
        not uses_quota
        and not await is_alone_with_watchdog(run, launcher.get_wall_time())
        and await is_waiting_for_quota(launcher, run, control)
    ):
        await run.client.put(run.keys.queue_marker, b"")
        return
    watches: list[tuple[Invocation, asyncio.Task[bool]]] = []

    async def invoke_worker(invocation: Invocation) -> None:
        if invocation.worker_index > 0:
            with suppress(FunctionError):  # The other workers take over its index.
                await launcher.invoke(invocation)
            return
        watch = scope.start(_watch_for_death(launcher, run, control, invocation, watch_end_time))
        watches.append((invocation, watch))
        # The restart's marker must precede the next check, however long the watch takes.
        await asyncio.wait([watch], timeout=control.get_inactivity_timeout())

    async with TaskScope() as scope:
        await restart_or_stall(launcher, run, control, invoke_worker)
        dead = [invocation for invocation, watch in watches if await watch]
    if dead and uses_quota:
        await _replace_until_survival(launcher, run, dead[0])


async def _may_be_queued(run: Run, activity: Activity, now: float) -> bool:
    """Return whether the fleet is a new relaunch, or has just been active behind a quota."""
    control = activity.control
    if control.launch_epoch > 0 and abs(now - control.launch_time) < QUEUE_GRACE_SECONDS:
        return True
    claim_prefix = run.keys.get_liveness_prefix(control.launch_epoch)
    if control.launch_epoch > 0 and not await run.client.list_objects(claim_prefix):
        # The events of earlier launches precede the fleet, and each stores a report as it exits.
        reports = await run.client.list_objects(run.keys.report_prefix)
        if any(abs(now - info.modified_time) < QUEUE_GRACE_SECONDS for info in reports):
            return True
    if abs(now - activity.last_time) >= QUEUE_GRACE_SECONDS:
        return False
    return await run.client.head(run.keys.get_failure("quota")) is not None


async def _read_silent_seconds(launcher: WorkerLauncher, run: Run, activity: Activity) -> float:
    """Return the time since the last sign of life, or less. A lively run causes no request."""
    if abs(launcher.get_wall_time() - activity.last_time) < MIN_OBSERVATION_SECONDS:
        return 0.0
    return max(0.0, await read_store_time(run) - activity.last_time - MAX_CLOCK_ERROR_SECONDS)


async def restart_or_stall(
    launcher: WorkerLauncher, run: Run, control: Control, invoke: Invoke
) -> None:
    """Restart a dead fleet, or record the limit that forbids it."""
    restart_count = control.get_restart_count(run.get_open_round_index()) + 1
    launch = run.keys.get_control(control.launch_epoch)
    if restart_count > 1 and (
        await has_output_since(run, launch)
        or await _is_interrupted_first_restart(run, control)
        or await is_waiting_for_quota(launcher, run, control)
    ):
        restart_count = 1
    control = await add_unrecorded_cost(run, control)
    if await is_budget_spent(run, control):
        reason = describe_cost_limit(run, control)
    elif cause := await _find_stall_cause(run, control, restart_count):
        reason = await describe_stall(run, control, cause)
    else:
        restart = await relaunch_fleet(
            launcher, run, control, "all workers died", invoke=invoke, restart_count=restart_count
        )
        if restart.author == launcher.launcher_id:
            await run.client.put(run.keys.get_restart_marker(restart.epoch), b"")
        return
    now = launcher.get_wall_time()
    await append_control(run, control, launcher.launcher_id, now, state="stalled", reason=reason)


async def _is_interrupted_first_restart(run: Run, control: Control) -> bool:
    """Return whether its observer may have died between the record and the invocations."""
    if await run.client.head(run.keys.get_restart_marker(control.launch_epoch)):
        return False
    previous = await read_control(run, control.launch_epoch - 1)
    return previous is not None and not previous.get_restart_count(control.launch_round_index)


async def _find_stall_cause(run: Run, control: Control, restart_count: int) -> str | None:
    """The first restart is made however late it is: it ends an outage, or finds its cause."""
    if restart_count > MAX_RESTART_COUNT:
        return f"all workers died, also after {MAX_RESTART_COUNT} restarts"
    if restart_count > 1:
        now = await read_store_time(run)
        if await read_stall_time(run, control, now, OBSERVER_MARGIN_SECONDS) <= now:
            return f"all workers died, and {describe_timeout(control)}"
    return None


async def _watch_for_death(
    launcher: WorkerLauncher,
    run: Run,
    control: Control,
    invocation: Invocation,
    end_time: float = 0.0,
) -> bool:
    """Start `invocation`, and return whether it dies within the inactivity timeout.

    Only a synchronous caller learns why an invocation failed, so this stores the failure. A worker
    whose fleet is replaced by a larger one needs no successor, and does not count as dead.

    A kill for memory can come late in a task, so the watch goes on until the monotonic `end_time`
    while the round is open.
    """
    round_index = run.get_open_round_index()
    death_end_time = get_monotonic_time() + control.get_inactivity_timeout()

    async def wait_for_commit() -> None:
        while True:
            with suppress(StoreError):
                await run.find_latest_commit()
            if run.get_open_round_index() > round_index:
                return
            await asyncio.sleep(MEMORY_WATCH_POLL_SECONDS)

    try:
        async with TaskScope() as scope:
            watch = scope.start(launcher.invoke_and_watch(invocation))
            await asyncio.wait([watch], timeout=control.get_inactivity_timeout())
            if not watch.done() and (seconds := end_time - get_monotonic_time()) > 0:
                tasks = [watch, scope.start(wait_for_commit())]
                await asyncio.wait(tasks, timeout=seconds, return_when=asyncio.FIRST_COMPLETED)
            if not watch.done():
                return False
            failure = watch.result()
    except FunctionError as error:
        await write_failure(run.client, run.keys, Failure("invocation", str(error)))
        return False
    if failure is None:
        return False
    await write_failure(run.client, run.keys, failure)
    if failure.kind != "invocation" or await grow_fleet_memory(launcher, run, failure):
        return False
    return get_monotonic_time() <= death_end_time


async def _replace_until_survival(launcher: WorkerLauncher, run: Run, dead: Invocation) -> None:
    """Replace a restarted worker whenever it dies. It replaces the other workers.

    A small fleet often dies as a whole, and one restart a minute would exceed the stall timeout.
    """
    end_time = get_monotonic_time() + MAX_REPLACEMENT_SECONDS
    claims = ClaimLog(run, dead.launch_epoch)
    death_counts: Counter[int] = Counter()
    while get_monotonic_time() < end_time:
        control = await find_latest_control(run)
        await run.find_latest_commit()
        round_index = run.get_open_round_index()
        death_counts[round_index] += 1
        now = await read_store_time(run)
        if (
            (control.state, control.launch_epoch) != ("running", dead.launch_epoch)
            or run.is_finished()
            or death_counts[round_index] >= control.limits.max_attempt_count
            or await is_budget_spent(run, await add_unrecorded_cost(run, control))
            or await read_stall_time(run, control, now, OBSERVER_MARGIN_SECONDS) <= now
        ):
            return
        claim = await claims.find_latest(dead.worker_index)
        successor = create_successor(run, dead, claim, now - control.launch_time)
        if not await _watch_for_death(launcher, run, control, successor):
            return


async def list_active_runs(client: StoreClient, buckets: Sequence[str]) -> list[str]:
    markers = await client.list_objects(Location(buckets[0], ACTIVE_RUN_PREFIX))
    return sorted({info.key.split("/")[1] for info in markers if info.key != WATCHDOG_MARKER_KEY})


async def check_active_runs(
    launcher: WorkerLauncher, client: StoreClient, buckets: Sequence[str]
) -> None:
    """Check every run that is not known to be complete, then raise the first error, if any."""

    async def check_run_id(run_id: str) -> ScatterfitError | None:
        try:
            if run := await read_run(client, buckets, run_id):
                await check_run(launcher, run, uses_quota=True)
        except ScatterfitError as error:
            return error
        return None

    if run_ids := await list_active_runs(client, buckets):
        async with mark_watchdog(client, buckets[0]):
            errors = await map_concurrently(check_run_id, run_ids, 64)
        for error in filter(None, errors):
            raise error
