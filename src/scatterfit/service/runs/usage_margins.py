"""Adapts the open usage entries to a lower cost limit.

Such an entry adds a share of the old limit for what its writer spends until the next one, and a
worker writes none before it has spent another share. Either error can exceed the new limit.
"""

import math
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.core.billing import Usage, compute_cost
from scatterfit.core.concurrency import map_concurrently
from scatterfit.protocol.claims import Claim
from scatterfit.protocol.control import FAILED_START_SECONDS, read_control
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.run import Run
from scatterfit.protocol.usage import UsageEntry, list_usage_entries, read_entry_usage
from scatterfit.service.runs.claims import read_claims
from scatterfit.storage.interface import ObjectInfo


class _Interval(NamedTuple):
    """When a process was active."""

    start_time: float
    end_time: float
    memory_mb: int = 0


async def reduce_usage_margins(run: Run) -> None:
    """Limit each margin to what its writer, at its mean rate, spent until it ended.

    A worker without an entry gets one for its function time.
    """
    intervals = await _read_worker_intervals(run)
    submit_time = run.spec.submit_time
    last_time = max((interval.end_time for interval in intervals.values()), default=submit_time)

    async def reduce_margin(entry: UsageEntry) -> None:
        interval = intervals.get(entry.launcher_id, _Interval(submit_time, last_time))
        await _extrapolate_entry(run, entry, interval)

    async def add_entry(invocation_id: str) -> None:
        start_time, end_time, memory_mb = intervals[invocation_id]
        seconds = FAILED_START_SECONDS + end_time - start_time  # The start precedes the claim.
        usage = Usage(invocation_count=1, gb_seconds=seconds * memory_mb / 1024)
        entry = UsageEntry(invocation_id, 0, compute_cost(usage).total, is_final=False)
        await run.client.put(entry.get_location(run.keys), encode_record(usage))

    entries = await list_usage_entries(run.client, run.keys)
    await map_concurrently(reduce_margin, (e for e in entries if e.has_body and not e.is_final))
    await map_concurrently(add_entry, sorted(intervals.keys() - {e.launcher_id for e in entries}))


async def _extrapolate_entry(run: Run, entry: UsageEntry, interval: _Interval) -> None:
    location = entry.get_location(run.keys)
    usage = await read_entry_usage(run, entry)
    info = await run.client.head(location)
    if usage is None or info is None:
        return
    start_time, end_time, memory_mb = interval
    if memory_mb:  # The recorded function time includes the start before the claim.
        start_time = info.modified_time - usage.gb_seconds * 1024 / memory_mb
    factor = (end_time - start_time) / max(1.0, info.modified_time - start_time)
    cost_usd = compute_cost(usage).total * max(1.0, factor)
    reduced = entry._replace(cost_usd=min(cost_usd, entry.cost_usd)).get_location(run.keys)
    if reduced != location:
        await run.client.put(reduced, encode_record(usage))
        await run.client.delete([location])


async def _read_worker_intervals(run: Run) -> dict[str, _Interval]:
    """Return by invocation id when it first claimed an index, and when it had lost all.

    All times are the store's, so a worker's skew or a restore cannot shift only one of them.
    """
    launches: dict[int, list[Claim]] = {}
    for epoch, claim in (await read_claims(run)).claims:
        launches.setdefault(epoch, []).append(claim)
    manifests = await run.client.list_objects(run.keys.manifest_prefix)
    intervals: dict[str, _Interval] = {}
    next_start_time = math.inf
    for epoch, stated_claims in sorted(launches.items(), reverse=True):
        # A launch ends with its own last claim, heartbeat or commit.
        objects = await run.client.list_objects(run.keys.get_liveness_prefix(epoch))
        claims = _assign_store_times(run, epoch, stated_claims, objects)
        objects += (info for info in manifests if info.modified_time < next_start_time)
        last_time = max([claims[-1].time, *(info.modified_time for info in objects)])
        next_start_time = claims[0].time - 1  # S3 keeps whole seconds.
        control = await read_control(run, epoch)
        fleet = control.fleet if control else run.spec.job.workers
        replacement_times: dict[int, float] = {}
        for claim in reversed(claims):
            end_time = replacement_times.get(claim.worker_index, last_time)
            replacement_times[claim.worker_index] = claim.time
            if later := intervals.get(claim.invocation_id):
                end_time = max(end_time, later.end_time)
            end_time = min(end_time, claim.time + fleet.lifetime_seconds)
            intervals[claim.invocation_id] = _Interval(claim.time, end_time, fleet.memory_mb)
    return intervals


def _assign_store_times(
    run: Run, epoch: int, claims: list[Claim], listing: list[ObjectInfo]
) -> list[Claim]:
    """Return `claims` with their modification times from `listing`, oldest first."""
    times = {info.key: info.modified_time for info in listing}

    def assign_time(claim: Claim) -> Claim:
        key = run.keys.get_claim(epoch, claim.worker_index, claim.attempt).key
        return replace(claim, time=times.get(key, claim.time))

    return sorted(map(assign_time, claims), key=lambda claim: (claim.time, claim.attempt))
