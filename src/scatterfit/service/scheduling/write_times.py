"""Tells hours in UTC from those of an eastern zone by the modification times of their files."""

from collections.abc import Iterable, Sequence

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
    hours = [(file, p) for file, p in files if p and p.duration == MICROSECONDS_PER_HOUR]
    file_times = await _read_write_times(client, [file for file, _ in hours])
    times: dict[Partition, float] = {}
    for (_, part), time in zip(hours, file_times, strict=True):
        times[part] = max(time, times.get(part, time))
    is_early = any(time < part.end_time - MAX_EARLY_WRITE for part, time in times.items())
    if is_early or min(times.values(), default=due_time) >= due_time:
        return set()
    late_time = due_time + MICROSECONDS_PER_HOUR
    prompt_starts = {part.start_time for part, time in times.items() if time < late_time}
    return {part.start_time for part in times if part.end_time > due_time} - prompt_starts


async def _read_write_times(client: StoreClient, files: Sequence[InputFile]) -> list[float]:
    """Return each file's modification time in microseconds, or 0 if it is unknown."""
    directories = sorted(
        {
            Location(file.bucket, file.path[: file.path.rfind("/") + 1])
            for file in files
            if file.bucket
        }
    )
    listings = await map_concurrently(client.list_objects, directories)
    times = {
        (directory.bucket, info.key): 1e6 * info.modified_time
        for directory, listing in zip(directories, listings, strict=True)
        for info in listing
    }
    return [
        file.local_status[0] / 1000 if file.local_status else times.get((file.bucket, file.path), 0)
        for file in files
    ]
