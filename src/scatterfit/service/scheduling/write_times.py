"""Tells hours in UTC from those of an eastern zone by the modification times of their files."""

from collections.abc import Iterable

from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.input_files import InputFile
from scatterfit.data.order.path_times import Partition
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location


async def find_future_hours(
    client: StoreClient, files: Iterable[tuple[InputFile, Partition | None]], due_time: float
) -> set[int]:
    """Return the start times of the hours that had neither ended nor been written at `due_time`.

    There are none if an hour was written before its start in UTC, which proves an eastern zone, or
    if none was written by `due_time`, as in logs that were copied later. Times are microseconds.
    """
    hours = {p.start_time: file for file, p in files if p and p.duration == MICROSECONDS_PER_HOUR}

    async def read_write_time(file: InputFile) -> float:
        if file.local_status:
            return file.local_status[0] / 1000
        info = await client.head(Location(file.bucket, file.path)) if file.bucket else None
        return 1e6 * info.modified_time if info else 0.0

    times = dict(
        zip(hours, await map_concurrently(read_write_time, [*hours.values()]), strict=True)
    )
    is_early = any(time < start for start, time in times.items())
    if is_early or min(times.values(), default=due_time) >= due_time:
        return set()
    return {
        start
        for start, time in times.items()
        if min(time, start + MICROSECONDS_PER_HOUR) > due_time
    }
