"""The partitions that a run has read, in a form that is small enough for a registry's entry."""

from heapq import nlargest

import msgspec
import xxhash

from scatterfit.config.job import Job, list_input_patterns
from scatterfit.config.nightly import RunDate, get_instant
from scatterfit.config.times import MICROSECONDS_PER_HOUR, count_microseconds, parse_time_range
from scatterfit.data.order.path_times import Partition, assign_partitions
from scatterfit.nightly.partitions import RunPartitions
from scatterfit.nightly.registry import StoredPartitions
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.spec import RunSpec

MAX_RANGE_COUNT = 1000
"""A range of consecutive partitions is dropped if this many others end over a day after it."""


def get_date_time(date: RunDate | None) -> int:
    """Return the start of `date` in microseconds."""
    assert date is not None
    return count_microseconds(get_instant(date))


def compute_selection_digest(job: Job) -> str:
    """Return a digest that is equal for two jobs with the same paths and ranges."""
    ranges = map(parse_time_range, (job.data.train_range, job.data.holdout_range))
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode([list_input_patterns(job.data), *ranges]))


def encode_partitions(spec: RunSpec) -> StoredPartitions:
    """Return the partitions of a run up to a day after its date, whose schedule is due by then."""
    time = get_date_time(spec.job.run_date)
    inputs = msgspec.json.decode(spec.inputs, type=Inputs)
    files = msgspec.structs.replace(inputs, lookups={}).list_files()
    starts: dict[tuple[str, int, int], int] = {}  # By series, end and step, in order of the ends.
    for part in sorted(set(filter(None, assign_partitions(files)))):
        start = (part.start_time - time) // MICROSECONDS_PER_HOUR
        step = part.duration // MICROSECONDS_PER_HOUR
        if start < 24:
            starts[part.series, start + step, step] = starts.pop((part.series, start, step), start)
    hours: dict[str, list[tuple[int, int, int]]] = {}
    min_end = min(nlargest(MAX_RANGE_COUNT, (end for _, end, _ in starts)), default=0) - 24
    for (series, end, step), start in starts.items():
        if end >= min_end:
            hours.setdefault(series, []).append((start, end, step))
    return StoredPartitions(compute_selection_digest(spec.job), hours, spec.listing_time)


def decode_partitions(stored: StoredPartitions, date: RunDate) -> RunPartitions:
    time = get_date_time(date)
    partitions = {
        Partition(time + hour * MICROSECONDS_PER_HOUR, step * MICROSECONDS_PER_HOUR, series)
        for series, ranges in stored.hours.items()
        for start, end, step in ranges
        for hour in range(start, end, step)
    }
    return RunPartitions(time, partitions)
