"""When a run last made progress. All times are on the store's clock.

Progress is a commit, a stored task output, or work in a task's first attempt. Claims, restarts and
retried requests are signs of life, but not progress. A retry of a task, also by a successor,
suspends the timeout while it advances. A computation that has nothing to show yet postpones a stall
by up to `MAX_COMPUTATION_GRACE_SECONDS`. The timeout starts anew after a wait behind other jobs.
"""

import asyncio
import math
from functools import partial
from typing import NamedTuple

from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time, map_concurrently
from scatterfit.errors import CorruptObjectError, StoreError
from scatterfit.protocol.claims import Heartbeat
from scatterfit.protocol.control import Control
from scatterfit.protocol.keys import RecordCopies
from scatterfit.protocol.records import read_record, wait_until_visible
from scatterfit.protocol.replay import read_replay_view
from scatterfit.protocol.run import Run
from scatterfit.storage.interface import Location, ObjectInfo

RETRY_GRACE_SECONDS = 8.0
"""How long a stall is postponed by the first restart, or beyond a heartbeat's interval."""
MAX_COMPUTATION_GRACE_SECONDS = 20.0
"""This leaves 10 s to record a stall within 30 s after the timeout."""
MAX_CLOCK_ERROR_SECONDS = 2.0
"""`Last-Modified` has a resolution of one second, and the write takes time too."""
CLOCK_TIMEOUT_SECONDS = 3.0
PROBE_COUNT = 6
MIN_BUCKET_TIMEOUT_SECONDS = 3.0


class _TimedHeartbeat(NamedTuple):
    send_time: float
    heartbeat: Heartbeat

    def get_alive_time(self) -> float:
        """Return the time until which the writer counts as alive."""
        return self.send_time + self.heartbeat.interval_seconds + RETRY_GRACE_SECONDS

    def get_stall_time(self, timeout_seconds: float, due_time: float = -math.inf) -> float:
        """Return the time until which the writer's own work rules out a stall.

        `due_time` is when the run would have stalled without any retry.
        """
        if self.heartbeat.idle_seconds is None:
            return -math.inf
        end_time = self.send_time + timeout_seconds - self.heartbeat.idle_seconds
        if not self.heartbeat.is_retry:
            return end_time
        advancing_time = self.get_alive_time() - self.heartbeat.idle_seconds
        lifetime_end_time = self.send_time + self.heartbeat.remaining_seconds
        postponed_time = min(due_time + self.heartbeat.row_seconds, lifetime_end_time)
        return min(end_time, max(advancing_time, postponed_time))


async def read_store_time(run: Run) -> float:
    """Return the store's current time, or up to a second less. This costs a write."""
    location = run.keys.clock
    await run.client.put(location, b"")
    info = await wait_until_visible(run.client, lambda: run.client.head(location), location.key)
    return info.modified_time


async def read_clock_offset(run: Run, now: float) -> float:
    """Return the seconds by which the store's clock is ahead of the wall time `now`.

    This costs a write. The result is 0 if the clocks agree, or if the store accepts no write.
    """
    start_time = get_monotonic_time()
    try:
        async with asyncio.timeout(CLOCK_TIMEOUT_SECONDS):
            store_time = await read_store_time(run)
    except (TimeoutError, StoreError):
        return 0.0
    elapsed_seconds = get_monotonic_time() - start_time
    offset = store_time - now - elapsed_seconds
    return offset if abs(offset) > MAX_CLOCK_ERROR_SECONDS + elapsed_seconds else 0.0


async def read_object_age(run: Run, location: Location) -> float:
    """Return a lower bound on the seconds since an object was written. This costs a write."""
    now = await read_store_time(run)
    info = await run.client.head(location)
    return 0.0 if info is None else max(0.0, now - info.modified_time - 1)  # S3 keeps seconds.


async def _head_either_copy(run: Run, copies: RecordCopies) -> ObjectInfo | None:
    return await run.client.head(copies.primary) or await run.client.head(copies.backup)


async def read_round_start_time(run: Run, control: Control) -> float:
    """Return the time of the latest commit, submission or resume. A restart does not count."""
    stated_times = {run.keys.get_control_copies(control.start_epoch): control.time}
    if commit := await run.get_parent_commit(run.get_unconfirmed_round_index()):
        stated_times[run.get_manifest_copies(commit.round_index)] = commit.manifest.commit_time

    infos = await gather(_head_either_copy(run, copies) for copies in stated_times)
    # A record with no visible copy has only the time that its writer states.
    pairs = zip(stated_times.values(), infos, strict=True)
    return max(time if info is None else info.modified_time for time, info in pairs)


async def list_available_outputs(run: Run, *directories: str) -> dict[Location, list[ObjectInfo]]:
    """Return the listing of each prefix of striped `directories`, unless its bucket is down.

    The bucket of the records comes first, so an outage of the whole store omits nothing.
    """
    prefixes = [prefix for name in directories for prefix in run.keys.list_striped_prefixes(name)]
    first = [prefix for prefix in prefixes if prefix.bucket == run.keys.spec.bucket]
    others = [prefix for prefix in prefixes if prefix not in first]
    start_time = get_monotonic_time()
    listings = await map_concurrently(run.client.list_objects, first)
    timeout_seconds = MIN_BUCKET_TIMEOUT_SECONDS + 2 * (get_monotonic_time() - start_time)
    results = await map_concurrently(partial(_list_if_available, run, timeout_seconds), others)
    pairs = zip(first + others, [*listings, *results], strict=True)
    return {prefix: listing for prefix, listing in pairs if listing is not None}


async def list_round_outputs(run: Run, round_index: int) -> dict[Location, list[ObjectInfo]]:
    """Between checkpoints, a round's contributions are retained under its version."""
    directories = [f"rounds/{round_index:04}", f"versions/{round_index:04}"]
    return await list_available_outputs(run, *directories)


async def _list_if_available(
    run: Run, timeout_seconds: float, prefix: Location
) -> list[ObjectInfo] | None:
    """Return None if neither the listing nor any of several HEADs is answered in time."""
    directory = Location(prefix.bucket, prefix.key.removesuffix("/"))
    async with TaskScope() as scope:
        listing = scope.start(run.client.list_objects(prefix))
        requests: list[asyncio.Task[object]] = [listing]
        for _ in range(PROBE_COUNT):
            await asyncio.wait([listing], timeout=timeout_seconds / PROBE_COUNT)
            if any(request.done() for request in requests):
                return await listing
            requests.append(scope.start(run.client.head(directory)))
    return None


async def read_output_time(run: Run) -> float:
    """Return the time of the latest stored output of the open round, or minus infinity."""
    listings = (await list_round_outputs(run, run.get_unconfirmed_round_index())).values()
    return max((info.modified_time for infos in listings for info in infos), default=-math.inf)


async def has_output_since(run: Run, location: Location) -> bool:
    """Return whether the open round has stored an output since `location` was written."""
    info = await run.client.head(location)
    return info is not None and await read_output_time(run) >= info.modified_time


async def read_stall_time(run: Run, control: Control, now: float, margin_seconds: float) -> float:
    """Return a time until which the run has not stalled. It has if that is not after `now`.

    `margin_seconds` is added to the stall timeout, and must exceed the heartbeat interval. The
    search ends at the first evidence that gives a time after `now`.
    """
    if control.replay is not None:
        run = await read_replay_view(run, control.replay)
    timeout_seconds = control.limits.stall_timeout_seconds + margin_seconds
    stall_time = await read_round_start_time(run, control) + timeout_seconds
    if stall_time > now:
        return stall_time
    heartbeats = await _read_heartbeats(run, now - timeout_seconds - RETRY_GRACE_SECONDS)
    first_attempts = [item for item in heartbeats if not item.heartbeat.is_retry]
    stall_time = max(
        [stall_time, *(item.get_stall_time(timeout_seconds) for item in first_attempts)]
    )
    if stall_time <= now:
        stall_time = max(stall_time, await read_output_time(run) + timeout_seconds)
    if stall_time <= now and (marker := await run.client.head(run.keys.queue_marker)):
        stall_time = max(stall_time, marker.modified_time + timeout_seconds)
    retry_times = [item.get_stall_time(timeout_seconds, stall_time) for item in heartbeats]
    if alive_times := [item.get_alive_time() for item in heartbeats if item.heartbeat.is_computing]:
        grace_end_time = stall_time - margin_seconds + MAX_COMPUTATION_GRACE_SECONDS
        stall_time = max(stall_time, min(max(alive_times), grace_end_time))
    # Retries count last, so that the grace of a computation does not add to theirs.
    stall_time = max([stall_time, *retry_times])
    if stall_time <= now and control.get_restart_count(run.get_unconfirmed_round_index()) == 1:
        launch = await _head_either_copy(run, run.keys.get_control_copies(control.launch_epoch))
        launch_time = now if launch is None else launch.modified_time
        stall_time = max(stall_time, launch_time + RETRY_GRACE_SECONDS)
    return stall_time


def _get_send_time(
    info: ObjectInfo, heartbeat: Heartbeat, modified_times: dict[str, float]
) -> float:
    """Return the latest time at which a heartbeat can have been sent, however late it arrived.

    Without its claim a heartbeat has no such bound, so it is no evidence of progress.
    """
    claim_key = info.key.replace("/heartbeat.json", f"/claim-{heartbeat.claim_attempt}.json")
    claim_time = modified_times.get(claim_key, math.inf)
    if claim_time > info.modified_time:  # It is deleted, or a successor has reused its key.
        return -math.inf
    # S3 keeps whole seconds.
    return min(info.modified_time, claim_time + 1 + heartbeat.claim_age_seconds)


async def _read_heartbeats(run: Run, min_time: float) -> list[_TimedHeartbeat]:
    """Return the readable heartbeats that arrived after `min_time`."""
    prefix = run.keys.liveness_prefix
    listing = await run.client.list_objects(prefix)
    modified_times = {info.key: info.modified_time for info in listing}

    async def read_heartbeat(info: ObjectInfo) -> list[_TimedHeartbeat]:
        try:
            heartbeat = await read_record(run.client, Location(prefix.bucket, info.key), Heartbeat)
        except CorruptObjectError:
            return []
        if heartbeat is None:
            return []
        pairs = [(info, heartbeat)]
        for replaced in filter(None, [heartbeat.first_attempt, heartbeat.earlier_retry]):
            pairs.append((info._replace(modified_time=replaced.time), replaced))
        return [_TimedHeartbeat(_get_send_time(*pair, modified_times), pair[1]) for pair in pairs]

    infos = [
        info
        for info in listing
        if info.key.endswith("/heartbeat.json") and info.modified_time > min_time
    ]
    return [item for items in await map_concurrently(read_heartbeat, infos) for item in items]
