"""Postpones a scheduled run while partitions or their markers are missing."""

import datetime
import math
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, compress
from pathlib import Path
from typing import NamedTuple

from scatterfit.config.job import Job, list_input_patterns, list_patterns, load_job
from scatterfit.config.nightly import (
    RunDate,
    expand_date_ranges,
    get_instant,
    has_date_template,
    has_only_past_dates,
    names_instant,
)
from scatterfit.config.times import MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR, parse_time_range
from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.input_files import InputFile
from scatterfit.data.order.path_times import Partition, assign_partitions
from scatterfit.errors import CorruptObjectError, InvalidInputError, InvalidJobError
from scatterfit.nightly.partitions import (
    RunPartitions,
    index_general_series,
    list_ended_series,
    list_marker_directories,
    list_missing_partitions,
    list_sparse_series,
    remove_sparse_partitions,
    remove_timed_out_partitions,
)
from scatterfit.nightly.registry import RECENT_MODEL_COUNT, Registry, StoredPartitions
from scatterfit.nightly.schedules import SubmissionError, SubmissionKeys
from scatterfit.nightly.stored_partitions import (
    compute_selection_digest,
    decode_partitions,
    encode_partitions,
    get_date_time,
)
from scatterfit.protocol.model_copies import open_model
from scatterfit.protocol.records import read_record
from scatterfit.service.connection import Connection
from scatterfit.service.operations import list_run_ids
from scatterfit.service.scheduling.write_times import find_future_hours
from scatterfit.service.submission.listing import URL_PREFIX, list_pattern_files
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

Listing = dict[str, list[tuple[InputFile, Partition | None]]]
"""By the job's path."""
MAX_MISSED_DATE_COUNT = 2
MAX_MISSED_TIME = datetime.timedelta(hours=6)
"""What only a few runs had is a guess, so that wait ends after both those dates and this time."""
MAX_READ_ERROR_COUNT = 14
MAX_START_DELAY_SECONDS = 3600
"""A run that lists its input later after its due time may see partitions that were not due."""
EARLIEST_DAY_END = 10 * MICROSECONDS_PER_HOUR
"""The UTC time of day at which that date ends in the first time zone, UTC+14."""


class MissingPartitionsError(InvalidInputError):
    """The date waits. `partitions` has all that it lacks, also those whose wait has timed out."""

    partitions: tuple[Partition, ...] = ()


class _Baseline(NamedTuple):
    runs: list[RunPartitions]
    """The last runs that have selected their input like the schedule, one for each date."""
    is_complete: bool
    """Whether there are `RECENT_MODEL_COUNT` such runs. Otherwise the usual input is estimated."""
    required: set[Partition]
    """What each of the last `RECENT_MODEL_COUNT` runs had, with any paths, moved to this date."""
    last_time: int | None
    """The latest date of those runs, if `required` is not empty."""
    has_punctual_run: bool
    """Whether `is_complete`, and a run has shown which partitions exist at the due time."""


async def check_input_complete(connection: Connection, template: Job, date: RunDate) -> None:
    """Raise `InvalidInputError` if the run of `date` must wait. The watchdog then retries."""
    config = template.schedule
    assert config is not None
    if not (config.wait_for_partitions or config.wait_for):
        return
    job = load_job(template, date)
    listing = await _list_partitions(connection.client, list_input_patterns(job.data))
    if config.wait_for_partitions:
        await _check_partitions(connection, template, job, listing)
    if config.wait_for:
        files = [file for pattern in listing for file, _ in _select_files(job, pattern, listing)]
        await _check_markers(connection.client, config.wait_for, files)


async def _check_partitions(
    connection: Connection, template: Job, job: Job, listing: Listing
) -> None:
    assert job.schedule is not None
    interval = job.schedule.interval
    baseline = await _read_baseline(connection, template, job)
    missing, required = await _find_missing_partitions(
        connection.client, template, job, listing, baseline
    )
    awaited = set(missing)
    if missing and not baseline.is_complete:
        # Only runs show how late the logs usually are, so a partition delays one date without them.
        date_count = max(MAX_MISSED_DATE_COUNT, MAX_MISSED_TIME // interval) if baseline.runs else 1
        missed = await _read_missed_partitions(connection, job)
        length = interval // datetime.timedelta(microseconds=1)
        awaited = required | remove_timed_out_partitions(missing, missed, length, date_count)
    if names := [part.describe() for part in sorted(awaited)]:
        error = MissingPartitionsError(
            f"waiting for {len(names)} missing partitions that the last runs had for their "
            f"dates: {_join_names(names)}. If they will not "
            "arrive, use `scatterfit train --date`, or set schedule.wait_for_partitions = false"
        )
        error.partitions = tuple(missing)
        raise error


async def _find_missing_partitions(
    client: StoreClient, template: Job, job: Job, listing: Listing, baseline: _Baseline
) -> tuple[list[Partition], set[Partition]]:
    """Return the usual partitions that `listing` lacks, and those of them that are required."""
    date = job.run_date
    assert date is not None and job.schedule is not None
    interval = job.schedule.interval

    def count_intervals(time: int) -> int:
        return datetime.timedelta(microseconds=get_date_time(date) - time) // interval

    earlier = baseline.runs
    if not earlier and baseline.last_time is not None:  # After an edit, missed dates are not usual.
        next_date = date - max(0, count_intervals(baseline.last_time) - 1) * interval
        earlier = await _list_earlier_dates(client, template, next_date, listing)
    earlier = earlier or await _list_earlier_dates(client, template, date, listing)
    history: set[Partition] = set()
    if len(baseline.runs) == 1:  # Two dates cannot tell new regions from export ids.
        runs = await _list_earlier_dates(client, template, date, listing, 3)
        history.update(*(run.partitions for run in runs))
    list_awaited = partial(_list_awaited_partitions, template, job, listing, earlier, baseline)
    missing, required = list_awaited(history, ())
    if missing and baseline.runs and not baseline.is_complete:
        # The dates before the first run replace the runs that the baseline lacks.
        age = count_intervals(earlier[0].time)
        counts = range(age + 1, age + 1 + RECENT_MODEL_COUNT - len(earlier))
        # The dates around them show which series had begun, and which directories persist.
        listed_counts = range(max(1, age - MAX_READ_ERROR_COUNT), counts.stop + RECENT_MODEL_COUNT)
        jobs = (_load_earlier_job(template, date - count * interval) for count in listed_counts)
        history |= await _list_dated_partitions(client, list(filter(None, jobs)))
        missing, required = list_awaited(history, [count * interval for count in counts])
    if not baseline.has_punctual_run:
        missing = await _remove_future_hours(client, template, date, missing)
    return missing, required.intersection(missing)


async def _read_missed_partitions(connection: Connection, job: Job) -> list[set[Partition]]:
    """Return what each date before `job` lacked, newest first, while those dates have no run.

    The error of a date stays after a later attempt has succeeded.
    """
    assert job.run_date is not None and job.schedule is not None
    client = connection.client
    missed = []
    for count in range(1, MAX_READ_ERROR_COUNT + 1):
        date = job.run_date - count * job.schedule.interval
        keys = SubmissionKeys(connection.buckets[0], job.name, date)
        try:
            error = await read_record(client, keys.error, SubmissionError)
        except CorruptObjectError:
            break
        if error is None or await client.head(keys.started_marker):
            break
        missed.append(set(map(Partition._make, error.missing_partitions)))
    return missed


async def _list_dated_partitions(client: StoreClient, jobs: Sequence[Job]) -> set[Partition]:
    """Return the partitions of the paths that have `{date}`, as far as they exist."""

    async def list_files(pattern: str) -> list[InputFile]:
        with suppress(InvalidInputError):
            return (await list_pattern_files([pattern], client, {}, {}))[0]
        return []

    patterns = sorted({pattern for job in jobs for pattern in job.data.path_templates})
    groups = await map_concurrently(list_files, patterns)
    return set(filter(None, assign_partitions(list(chain(*groups)))))


async def _list_partitions(client: StoreClient, patterns: Sequence[str]) -> Listing:
    groups = await list_pattern_files(patterns, client, {}, {})
    partitions = iter(assign_partitions(list(chain(*groups))))
    return {
        pattern: [(file, next(partitions)) for file in files]
        for pattern, files in zip(patterns, groups, strict=True)
    }


async def _read_baseline(connection: Connection, template: Job, job: Job) -> _Baseline:
    """Read the last served runs, or for a job without a registry the last submitted ones."""
    config = job.schedule
    assert config is not None
    client = connection.client

    async def read_run(run_id: str) -> tuple[RunDate, StoredPartitions] | None:
        with suppress(CorruptObjectError, InvalidJobError):
            spec = (await open_model(client, connection.buckets, run_id)).spec
            if date := spec.job.run_date:
                return date, encode_partitions(spec)
        return None

    if job.registry is None:
        run_ids = [i for i in await list_run_ids(connection) if i.rsplit("-", 3)[0] == job.name]
        runs = await map_concurrently(read_run, run_ids[-RECENT_MODEL_COUNT:])
    else:
        registry = Registry(client, connection.buckets, job.name)
        last_number = await registry.find_last_number()
        runs = [
            (entry.run_date, entry.partitions) if entry.partitions else await read_run(entry.run_id)
            for entry in await registry.list_recent_entries(last_number, RECENT_MODEL_COUNT)
        ]
    time = get_date_time(job.run_date)
    all_runs = []
    comparable_runs = []
    start_delays = []
    for date, stored in filter(None, runs):
        run = decode_partitions(stored, date)
        all_runs.append(run)
        if (
            run.time < time
            and (job.hour is not None or not getattr(date, "hour", 0))
            and (earlier_job := _load_earlier_job(template, date))
            and stored.selection_digest == compute_selection_digest(earlier_job)
        ):
            comparable_runs.append(run)
            start_delays.append((stored.listing_time or math.inf) - config.get_due_time(date))
    required: set[Partition] = set()
    if len(all_runs) == RECENT_MODEL_COUNT:
        required = set.intersection(
            *({part.shift_time(time - run.time) for part in run.partitions} for run in all_runs)
        )
    is_complete = len(comparable_runs) == RECENT_MODEL_COUNT
    return _Baseline(
        runs=sorted({run.time: run for run in comparable_runs}.values()),
        is_complete=is_complete,
        required=required,
        last_time=max(run.time for run in all_runs) if required else None,
        has_punctual_run=is_complete and min(start_delays) < MAX_START_DELAY_SECONDS,
    )


async def _list_earlier_dates(
    client: StoreClient,
    template: Job,
    date: RunDate,
    listing: Listing,
    date_count: int = RECENT_MODEL_COUNT,
) -> list[RunPartitions]:
    """Without earlier runs, return what the paths and ranges of the last dates would select."""
    assert template.schedule is not None
    fixed_patterns = set(list_input_patterns(template.data))
    data = template.data
    ranged_patterns = list_patterns(data.train) if data.train_range or data.holdout_range else ()
    listing = dict(listing)
    runs = []
    for count in range(1, date_count + 1):
        if not (job := _load_earlier_job(template, date - count * template.schedule.interval)):
            break
        patterns = list_input_patterns(job.data)
        patterns = tuple(p for p in patterns if p in ranged_patterns or p not in fixed_patterns)
        try:
            listing |= await _list_partitions(client, [p for p in patterns if p not in listing])
        except InvalidInputError:  # The logs start later.
            break
        parts = _get_partitions(chain(*(_select_files(job, p, listing) for p in patterns)))
        if not parts:
            break
        runs.append(RunPartitions(get_date_time(job.run_date), parts))
    return runs[::-1]


def _load_earlier_job(template: Job, date: RunDate) -> Job | None:
    """Return None if a range with a fixed start is empty on `date`."""
    try:
        return load_job(template, date)
    except InvalidJobError:
        return None


def _get_partitions(files: Iterable[tuple[InputFile, Partition | None]]) -> set[Partition]:
    return {part for _, part in files if part}


async def _remove_future_hours(
    client: StoreClient, template: Job, date: RunDate, missing: list[Partition]
) -> list[Partition]:
    """Remove the hours after the due time that the previous date got only after its own."""
    config = template.schedule
    assert config is not None
    hours = [part for part in missing if part.duration == MICROSECONDS_PER_HOUR]
    if all(part.end_time <= 1e6 * config.get_due_time(date) for part in hours):
        return missing
    last_date = date - config.interval
    if not (last_job := _load_earlier_job(template, last_date)):
        return missing
    data = last_job.data
    patterns = [*list_patterns(data.train), *list_patterns(data.holdout)]
    try:
        listing = await _list_partitions(client, [p for p in patterns if p in data.path_templates])
    except InvalidInputError:
        return missing
    time = get_date_time(last_date)
    due_time = 1e6 * config.get_due_time(last_date)
    future_times = []
    for items in listing.values():  # Each path may be in another zone.
        files = [(file, part) for file, part in items if part and part.start_time >= time]
        if any(part.duration == MICROSECONDS_PER_HOUR for _, part in files):
            future_times.append(await find_future_hours(client, files, due_time))
    start_times = set.intersection(*future_times) if future_times else set()
    future = {part for part in hours if part.start_time - MICROSECONDS_PER_DAY in start_times}
    return [part for part in missing if part not in future]


def _list_awaited_partitions(
    template: Job,
    job: Job,
    listing: Listing,
    earlier: Sequence[RunPartitions],
    baseline: _Baseline,
    history: set[Partition],
    offsets: Sequence[datetime.timedelta],
) -> tuple[list[Partition], set[Partition]]:
    """Also return `baseline.required`, with the same names of series.

    `history` shows which directories persist, and what the dates `offsets` before `job` lacked.
    """
    assert job.schedule is not None
    time = get_date_time(job.run_date)
    present = _get_partitions(chain(*listing.values()))
    fixed = _list_fixed_partitions(template, job, listing, len(earlier))
    earlier = [run._replace(partitions=run.partitions - fixed) for run in earlier]
    interval = job.schedule.interval // datetime.timedelta(microseconds=1)
    known = chain(present, history, *(run.partitions for run in earlier))
    names = index_general_series(known, interval)

    def generalize_series(parts: Iterable[Partition]) -> set[Partition]:
        return {part._replace(series=names.get(part.series, part.series)) for part in parts}

    def list_series(patterns: Iterable[str]) -> set[str]:
        return {names[part.series] for p in patterns for _, part in listing[p] if part}

    earlier = [run._replace(partitions=generalize_series(run.partitions)) for run in earlier]
    # An hour of a rare event may have no file. The join refuses an unlikely gap by its counts.
    rare_series = list_series(chain(*(events.input for events in job.data.events.values())))
    rare_series &= list_sparse_series(set(chain(*(run.partitions for run in earlier))))
    is_due = _create_due_filter(template, job, list_series, baseline)
    earlier = [
        RunPartitions(run_time, {part for part in parts if is_due(part.shift_time(-run_time))})
        for run_time, parts in earlier
    ]
    present = generalize_series(present)
    ended_series = set()
    if len(earlier) == 1:  # Two runs show which series advance.
        groups = {s: _get_path_group(job, p) for p in listing for s in sorted(list_series([p]))}
        ended_series = list_ended_series(earlier[0], present, groups, interval)
    dated_series = list_series(job.data.path_templates)
    missing = list_missing_partitions(RunPartitions(time, present), earlier, dated_series)
    if missing:
        missing = _remove_unlisted_partitions(template, job, list_series, earlier[-1].time, missing)
    required = generalize_series(baseline.required)
    lengths = [offset // datetime.timedelta(microseconds=1) for offset in offsets]
    logged = present.union(generalize_series(history), *(run.partitions for run in earlier))
    usual = required | remove_sparse_partitions(missing, logged, lengths)
    ignored_series = rare_series | ended_series
    ranges = [parse_time_range(bounds) for bounds in (job.data.train_range, job.data.holdout_range)]
    # A partition's rows can be from the next day in another zone.
    start_time = min(filter(None, ranges))[0] - MICROSECONDS_PER_DAY if ranges[0] else -math.inf
    missing = [p for p in missing if p.series not in ignored_series and p.end_time > start_time]
    return [part for part in missing if part in usual], required


def _remove_unlisted_partitions(
    template: Job,
    job: Job,
    list_series: Callable[[Iterable[str]], set[str]],
    last_time: int,
    missing: Sequence[Partition],
) -> list[Partition]:
    """Remove the partitions outside the periods of the paths, such as the day of an hourly job.

    A path may have the date of an export and not that of its partitions. So a partition is removed
    only if a path of the run at `last_time` named the partition with the same offset.
    """
    date = job.run_date
    assert date is not None
    time = get_date_time(date)
    last_date = date - datetime.timedelta(microseconds=time - last_time)
    patterns = list_input_patterns(template.data)
    series = {pattern: list_series(expand_date_ranges([pattern], date)) for pattern in patterns}

    def is_named(part: Partition, run_date: RunDate) -> bool:
        instant = get_instant(run_date) + datetime.timedelta(microseconds=part.start_time - time)
        own_patterns = [pattern for pattern in patterns if part.series in series[pattern]]
        return any(names_instant(p, run_date, instant) for p in own_patterns or patterns)

    return [part for part in missing if is_named(part, date) or not is_named(part, last_date)]


def _get_path_group(job: Job, pattern: str) -> str:
    """Return a name that is equal for the paths from which `job` selects the same dates."""
    if pattern in job.data.path_templates:
        return job.data.path_templates[pattern][0]
    return "" if pattern in list_patterns(job.data.train) else pattern


def _list_fixed_partitions(
    template: Job, job: Job, listing: Listing, run_count: int
) -> set[Partition]:
    """Return the partitions of the paths that are not known to move with the date.

    Two runs show whether a path without a template grows. Otherwise the job must select by date.
    """
    keys = ("train_range", "holdout_range", "filter", "derived")
    selects_by_date = any(getattr(job.data, key) != getattr(template.data, key) for key in keys)
    fixed = set()
    for pattern in listing.keys() & set(list_input_patterns(template.data)):
        parts = _get_partitions(listing[pattern])
        is_partitioned = len({part.start_time for part in parts}) > 1
        may_grow = run_count > 1 or (selects_by_date and is_partitioned)
        if pattern in job.data.holdout or not may_grow:
            fixed |= parts
    return fixed


def _create_due_filter(
    template: Job, job: Job, list_series: Callable[[Iterable[str]], set[str]], baseline: _Baseline
) -> Callable[[Partition], bool]:
    """Return a test of whether a partition, whose time is relative to a date, is due with it.

    A run that started late, such as a backfill, has also read partitions after its date.
    """
    assert job.schedule is not None and job.run_date is not None
    due_offset = 1e6 * job.schedule.get_due_time(job.run_date) - get_date_time(job.run_date)
    named_series = list_series(job.data.path_templates)
    row_series = named_series - list_series(chain(*(e.input for e in job.data.events.values())))
    # A listing of earlier dates has their whole days in any zone.
    may_be_past = bool(baseline.runs) and job.hour is None and due_offset >= EARLIEST_DAY_END
    growing_series = list_series(
        set(list_input_patterns(job.data)) & set(list_input_patterns(template.data))
    )
    is_date_incidental = _lists_date_incidentally(template, job)

    def is_due(part: Partition) -> bool:
        if job.hour is not None and part.duration > MICROSECONDS_PER_HOUR:
            return False
        if is_date_incidental:
            return part.end_time <= 0
        is_whole_date = job.hour is not None or part.duration > MICROSECONDS_PER_HOUR
        if is_whole_date and part.start_time == 0 and part.series in named_series:
            return True  # The job names the partition of the date itself.
        if baseline.has_punctual_run and part.series not in growing_series:
            return True
        if may_be_past and part.series in row_series:
            return part.end_time <= MICROSECONDS_PER_DAY  # Its hours may be in an eastern zone.
        return part.end_time <= (0 if part.series in growing_series else due_offset)

    return is_due


def _lists_date_incidentally(template: Job, job: Job) -> bool:
    """Return whether all templates are before `{date}`, but the period of a path can include it.

    An example is `{date-1h:%Y-%m-%d}`. Like a path without a template, it grows after the date.
    """
    assert job.run_date is not None and job.schedule is not None
    dates = [
        job.run_date - count * job.schedule.interval for count in range(RECENT_MODEL_COUNT + 1)
    ]
    patterns = list(filter(has_date_template, list_input_patterns(template.data)))
    return all(map(has_only_past_dates, patterns)) and any(
        names_instant(pattern, date, get_instant(date)) for pattern in patterns for date in dates
    )


def _select_files(
    job: Job, pattern: str, listing: Listing
) -> list[tuple[InputFile, Partition | None]]:
    """Return the files whose paths are in the job's ranges. Later partitions may still grow."""
    data = job.data
    ranges = [parse_time_range(bounds) for bounds in (data.train_range, data.holdout_range)]
    intervals: list[tuple[float, float]] = [(-math.inf, math.inf)]
    if ranges[0] and pattern in list_patterns(data.train):
        intervals = list(filter(None, ranges))
    elif pattern not in data.path_templates:
        intervals = [(ranges[0][0] if ranges[0] else -math.inf, get_date_time(job.run_date))]
    return [
        (file, part)
        for file, part in listing[pattern]
        if not part
        or any(start < part.end_time and part.start_time < end for start, end in intervals)
    ]


async def _check_markers(client: StoreClient, marker: str, files: Sequence[InputFile]) -> None:
    async def has_marker(directory: str) -> bool:
        if not directory.startswith(URL_PREFIX):
            return Path(directory, marker).exists()
        bucket, _, prefix = f"{directory}/".removeprefix(URL_PREFIX).partition("/")
        # Unlike HEAD, a listing is allowed for a parent that is outside `deploy --logs`.
        listing = await client.list_objects(Location(bucket, prefix))
        return any(info.key == prefix + marker for info in listing)

    names = {file.name.rpartition("/")[0]: file.name for file in files}
    choices = [list(list_marker_directories(name)) for name in names.values()]
    # A parent has a far longer listing, so it is requested only for a directory without a marker.
    for depth in range(max(map(len, choices), default=0)):
        directories = sorted({choice[depth] for choice in choices if depth < len(choice)})
        marked = set(compress(directories, await map_concurrently(has_marker, directories)))
        choices = [choice for choice in choices if marked.isdisjoint(choice)]
    if missing := sorted(f"{choice[0]}/{marker}" for choice in choices):
        raise InvalidInputError(
            f"waiting for {len(missing)} missing files of schedule.wait_for: {_join_names(missing)}"
        )


def _join_names(names: Sequence[str]) -> str:
    return ", ".join(names if len(names) <= 3 else [names[0], "...", names[-1]])
