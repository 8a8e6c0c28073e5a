"""Restarts a run whose workers have all died. It runs on a schedule, and in an attached client."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

from scatterfit.concurrency import map_concurrently
from scatterfit.errors import ScatterfitError
from scatterfit.protocol.control import Control, append_control, find_latest_control
from scatterfit.protocol.garbage import remove_active_markers, sweep_finished_run
from scatterfit.protocol.keys import ACTIVE_RUN_PREFIX
from scatterfit.protocol.outcome import has_succeeded, record_success
from scatterfit.protocol.replay import read_replay_view
from scatterfit.protocol.run import Run, read_run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.worker.diagnosis import describe_stall
from scatterfit.worker.launch import relaunch_fleet
from scatterfit.worker.runtime import Agent

MAX_RESTART_COUNT = 3
NEW_FLEET_SECONDS = 15.0
MAX_CLOCK_ERROR_SECONDS = 2.0
"""`Last-Modified` has a resolution of one second, and the write takes time too."""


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
    control = await find_latest_control(run)
    await run.find_latest_commit()
    if control.replay is not None:
        run = await read_replay_view(run, control.replay)
    commit = run.latest
    objects = await run.client.list_objects(run.keys.liveness_prefix)
    times = [info.modified_time for info in objects]
    times.append(await read_write_time(run, run.keys.get_control(control.epoch), control.time))
    if commit is not None:
        location = run.get_manifest_location(commit.round_index)
        times.append(await read_write_time(run, location, commit.manifest.commit_time))
    etags = tuple(info.etag for info in objects)
    return Activity(control, run.get_open_round_index(), etags, max(times))


def get_fleet_seconds(activity: Activity) -> float:
    """Return how long the current fleet ran, for the bound on the bill."""
    return max(0.0, activity.last_time - activity.control.launch_time)


async def check_run(agent: Agent, run: Run, uses_quota: bool = False) -> None:
    """Observe `run` twice, and restart it if nothing happened in between. Trusts no clock.

    An observer that `uses_quota` leaves a new fleet to the next check, because the fleet's events
    may be queued behind the observer's own invocation.
    """
    activity = await read_activity(run)
    if activity.control.replay is not None:
        run = await read_replay_view(run, activity.control.replay)
    control = await record_success(run, activity.control, agent.agent_id, agent.get_wall_time())
    if has_succeeded(run, control):
        await sweep_finished_run(run)
        return
    if control.state != "running":
        await remove_active_markers(run, control)
        return
    launch_age_seconds = abs(agent.get_wall_time() - control.launch_time)
    if uses_quota and control.launch_epoch > 0 and launch_age_seconds < NEW_FLEET_SECONDS:
        return
    reports = await run.client.list_objects(run.keys.report_prefix)
    await asyncio.sleep(control.get_inactivity_timeout())
    if await read_activity(run) != activity:
        return
    if (
        control.launch_epoch > 0
        and await run.client.list_objects(run.keys.report_prefix) != reports
    ):
        return  # The fleet may be queued behind the events of earlier launches, which now exit.
    is_same_round = control.launch_round_index == activity.open_round_index
    is_repeated = is_same_round and not await _has_stored_output(run, control)
    restart_count = control.restart_count + 1 if is_repeated else 1
    if restart_count > MAX_RESTART_COUNT:
        cause = f"all workers died, also after {MAX_RESTART_COUNT} restarts"
        reason = await describe_stall(run, control, cause)
        now = agent.get_wall_time()
        await append_control(run, control, agent.agent_id, now, state="stalled", reason=reason)
    else:
        reason, seconds = "all workers died", get_fleet_seconds(activity)
        await relaunch_fleet(agent, run, control, reason, seconds, restart_count=restart_count)


async def _has_stored_output(run: Run, control: Control) -> bool:
    """Return whether the current fleet stored work of the open round, by the store's clock."""
    round_index = run.get_open_round_index()
    launch = await run.client.head(run.keys.get_control(control.launch_epoch))
    directories = f"rounds/{round_index:04}", f"versions/{round_index:04}", "staged"
    prefixes = (prefix for name in directories for prefix in run.keys.list_striped_prefixes(name))
    listings = await map_concurrently(run.client.list_objects, prefixes)
    times = (info.modified_time for listing in listings for info in listing)
    return launch is not None and any(time >= launch.modified_time for time in times)


async def list_active_runs(client: StoreClient, buckets: Sequence[str]) -> list[str]:
    markers = await client.list_objects(Location(buckets[0], ACTIVE_RUN_PREFIX))
    return sorted({info.key.split("/")[1] for info in markers})


async def check_active_runs(agent: Agent, client: StoreClient, buckets: Sequence[str]) -> None:
    """Check every run that is not known to be complete, then raise the first error, if any."""

    async def check_run_id(run_id: str) -> ScatterfitError | None:
        try:
            if run := await read_run(client, buckets, run_id):
                await check_run(agent, run, uses_quota=True)
        except ScatterfitError as error:
            return error
        return None

    for error in await map_concurrently(check_run_id, await list_active_runs(client, buckets), 64):
        if error is not None:
            raise error
