"""Postpones a scheduled run while partitions or their markers are missing."""

import math
from collections.abc import Sequence
from contextlib import suppress
from itertools import chain, compress
from pathlib import Path

import msgspec

from scatterfit.config.job import Job, list_input_patterns, list_patterns, load_job
from scatterfit.config.nightly import RunDate, get_instant
from scatterfit.config.times import MICROSECONDS_PER_HOUR, count_microseconds, parse_time_range
from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.input_files import InputFile
from scatterfit.errors import CorruptObjectError, InvalidInputError, InvalidJobError
from scatterfit.nightly.gate_evaluation import RECENT_MODEL_COUNT
from scatterfit.nightly.partitions import (
    Partition,
    RunPartitions,
    assign_partitions,
    list_marker_directories,
    list_missing_partitions,
    list_sparse_series,
)
from scatterfit.nightly.registry import Registry
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.model_copies import open_model
from scatterfit.protocol.spec import RunSpec
from scatterfit.service.connection import Connection
from scatterfit.service.operations import list_run_ids
from scatterfit.service.submission.listing import URL_PREFIX, list_pattern_files
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

Listing = dict[str, list[tuple[InputFile, Partition | None]]]
"""By the job's path."""


async def check_input_complete(connection: Connection, template: Job, date: RunDate) -> None:
    """Raise `InvalidInputError` if the run of `date` must wait. The watchdog then retries."""
    config = template.schedule
    assert config is not None
    job = load_job(template, date)
    specs = (
        await _read_earlier_specs(connection, template, job) if config.wait_for_partitions else []
    )
    if not (specs or config.wait_for):
        return
    patterns = list_input_patterns(job.data)
    groups = await list_pattern_files(patterns, connection.client, {}, {})
    earlier_files = [msgspec.json.decode(spec.inputs, type=Inputs).list_files() for spec in specs]
    partitions = assign_partitions([*earlier_files, *groups])
    earlier = [
        RunPartitions(_get_time(spec.job), set(filter(None, parts)))
        for spec, parts in zip(specs, partitions, strict=False)
    ]
    listing = {
        pattern: list(zip(files, parts, strict=True))
        for pattern, files, parts in zip(patterns, groups, partitions[len(specs) :], strict=True)
    }
    _check_partitions(template, job, listing, earlier)
    if config.wait_for:
        await _check_markers(connection.client, config.wait_for, _select_files(job, listing))


async def _read_earlier_specs(connection: Connection, template: Job, job: Job) -> list[RunSpec]:
    """Return the last served or submitted runs that have selected their input like `template`."""
    client = connection.client
    if job.registry is None:
        run_ids = [i for i in await list_run_ids(connection) if i.rsplit("-", 3)[0] == job.name]
    else:
        registry = Registry(client, connection.buckets, job.name)
        last_number = await registry.find_last_number()
        run_ids = [
            e.run_id for e in await registry.list_recent_entries(last_number, RECENT_MODEL_COUNT)
        ]

    async def read_spec(run_id: str) -> RunSpec | None:
        with suppress(CorruptObjectError, InvalidJobError):
            spec = (await open_model(client, connection.buckets, run_id)).spec
            if (date := spec.job.run_date) and _get_time(spec.job) < _get_time(job):
                is_equal = _describe_input(spec.job) == _describe_input(load_job(template, date))
                return spec if is_equal and (job.hour is not None or not spec.job.hour) else None
        return None

    specs = await map_concurrently(read_spec, run_ids[-RECENT_MODEL_COUNT:])
    return sorted(filter(None, specs), key=lambda spec: _get_time(spec.job))


def _describe_input(job: Job) -> tuple[object, ...]:
    ranges = map(parse_time_range, (job.data.train_range, job.data.holdout_range))
    return list_input_patterns(job.data), *ranges


def _get_time(job: Job) -> int:
    assert job.run_date is not None
    return count_microseconds(get_instant(job.run_date))


def _check_partitions(
    template: Job, job: Job, listing: Listing, earlier: Sequence[RunPartitions]
) -> None:
    time = _get_time(job)
    data = job.data
    selects_by_date = (data.train_range, data.filter, data.derived) != (
        template.data.train_range,
        template.data.filter,
        template.data.derived,
    )
    present = {part for _, part in chain(*listing.values()) if part}
    fixed: set[Partition] = set()
    growing_series = set()
    for pattern in listing.keys() & set(list_input_patterns(template.data)):
        parts = {part for _, part in listing[pattern] if part}
        if selects_by_date and pattern not in data.holdout:
            growing_series |= {part.series for part in parts}
        else:
            fixed |= parts
    earlier = [run._replace(partitions=run.partitions - fixed) for run in earlier]
    rare_series = _list_rare_events(job, listing, earlier)
    missing = [
        part
        for part in list_missing_partitions(RunPartitions(time, present), earlier)
        # A backfill has also read the late records in partitions after its date.
        if (part.end_time <= time or part.series not in growing_series)
        and (job.hour is None or part.duration == MICROSECONDS_PER_HOUR)
        and part.series not in rare_series
    ]
    if missing:
        raise InvalidInputError(
            f"waiting for {len(missing)} missing partitions that the last runs had for their "
            f"dates: {_join_names([part.describe() for part in missing])}. If they will not "
            "arrive, use `scatterfit train --date`, or set schedule.wait_for_partitions = false"
        )


def _list_rare_events(job: Job, listing: Listing, earlier: Sequence[RunPartitions]) -> set[str]:
    """An hour of a rare event may have no file. The join refuses an unlikely gap by its counts."""
    patterns = (path for events in job.data.events.values() for path in events.input)
    series = {part.series for pattern in patterns for _, part in listing[pattern] if part}
    return series & list_sparse_series({part for run in earlier for part in run.partitions})


def _select_files(job: Job, listing: Listing) -> list[InputFile]:
    """Return the files whose paths are in the job's ranges. Later partitions may still grow."""
    data = job.data
    ranges = [parse_time_range(bounds) for bounds in (data.train_range, data.holdout_range)]
    files = []
    for pattern, items in listing.items():
        intervals: list[tuple[float, float]] = [(-math.inf, math.inf)]
        if ranges[0] and pattern in list_patterns(data.train):
            intervals = list(filter(None, ranges))
        elif pattern not in data.path_templates:
            intervals = [(ranges[0][0] if ranges[0] else -math.inf, _get_time(job))]
        files += [
            file
            for file, part in items
            if not part
            or any(start < part.end_time and part.start_time < end for start, end in intervals)
        ]
    return files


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
