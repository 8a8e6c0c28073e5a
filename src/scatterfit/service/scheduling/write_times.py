"""Tells hours in UTC from those of an eastern zone by the modification times of their files."""

from collections.abc import Iterable

from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.input_files import InputFile
from scatterfit.data.order.path_times import Partition
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

MAX_EARLY_WRITE = MICROSECONDS_PER_HOUR // 4
"""The last file of an hour is written about when that hour ends, or later."""


async def find_future_hours(
    client: StoreClient, files: Iterable[tuple[InputFile, Partition | None]], due_time: float
) -> set[int]:
    """Return the starts of the hours that end after `due_time`, and came over an hour after it.

    There are none if an hour was written well before its end in UTC, as in an eastern zone, or if
    none was written by `due_time`, as in logs that were copied later. Times are microseconds.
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
    ends = {start: start + MICROSECONDS_PER_HOUR for start in times}
    is_early = any(time < ends[start] - MAX_EARLY_WRITE for start, time in times.items())
    if is_early or min(times.values(), default=due_time) >= due_time:
        return set()
    late_time = due_time + MICROSECONDS_PER_HOUR
    return {start for start, time in times.items() if ends[start] > due_time and time >= late_time}
