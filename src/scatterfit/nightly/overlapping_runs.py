"""Keeps a run from dropping the rows or the job of a model that was promoted while it trained."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain
from os.path import normpath

import msgspec

from scatterfit.config.job import has_same_date, list_input_patterns, list_patterns
from scatterfit.config.nightly import RunDate, format_date, get_instant
from scatterfit.core.row_counts import RowCounts
from scatterfit.data.order.intervals import (
    ALL_TIMES,
    Intervals,
    intersect_intervals,
    subtract_intervals,
)
from scatterfit.data.order.times import merge_intervals
from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.nightly.chain import (
    Chain,
    Reading,
    RowFilter,
    TrainedFile,
    add_run,
    describe_row_filter,
    get_version,
)
from scatterfit.nightly.chain_counts import convert_hours
from scatterfit.nightly.chain_matching import create_source_finder
from scatterfit.nightly.chain_storage import read_own_record, read_row_counts
from scatterfit.nightly.changed_settings import list_changed_keys
from scatterfit.nightly.registry import DamagedEntry, Registry, RegistryEntry
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.model_copies import open_model, open_promoted_model
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import RunSpec


async def list_overlap_failures(run: Run, registry: Registry, last_number: int) -> list[str]:
    """Check the incumbent and its ancestors that the submission of `run` has not seen.

    A run from scratch drops the earlier dates on purpose, so only the models of its date count.
    """
    spec = run.spec
    if spec.last_model_number in (None, last_number):
        return []
    ancestor_id = None
    assert spec.job.run_date
    async for entry in registry.iterate_lineage(last_number):
        run_id = registry.get_run_id(entry)
        if run_id == spec.job.warm_start_run or await _was_in_lineage(registry, entry, spec):
            break
        if run_id is None or ancestor_id not in (None, run_id):
            continue  # A later entry has replaced this model.
        if spec.job.warm_start_run is None and _has_other_date(entry, spec.job.run_date):
            break
        number: int | None = entry.number
        while number:
            try:
                model = await open_promoted_model(run.client, spec.buckets, run_id)
                if spec.job.warm_start_run is None and not has_same_date(spec.job, model.spec.job):
                    return []  # No intact entry of the lineage has shown that date.
                conflict = await _describe_conflict(run, model)
            except (CorruptObjectError, InvalidJobError) as error:
                if ancestor_id is None:
                    return []  # The comparison reports a lost incumbent.
                conflict = (
                    f"was promoted after this run chose its base, and its rows are unknown: "
                    f"{error}. Train {format_date(spec.job.run_date)} again"
                )
            if conflict:
                return [f"model {number} {conflict}"]
            if (ancestor_id := model.spec.job.warm_start_run) is None:
                return []
            run_id = ancestor_id
            number = await find_undone_number(registry, run_id, last_number)
    return []


async def find_undone_number(registry: Registry, run_id: str, last_number: int) -> int | None:
    """Return the number of a rolled-back model, whose weights a manual promotion can restore."""
    numbers = await registry.list_run_numbers(run_id)
    if not numbers or await registry.find_latest(
        last_number, lambda entry: registry.get_run_id(entry) == run_id
    ):
        return None
    return numbers[0]


def _has_other_date(entry: RegistryEntry | DamagedEntry, date: RunDate) -> bool:
    return isinstance(entry, RegistryEntry) and get_instant(entry.run_date) != get_instant(date)


async def _describe_conflict(run: Run, model: Run) -> str | None:
    """Return why `run` must not replace `model`, which its submission has not seen."""
    spec, other = run.spec, model.spec
    date = spec.job.run_date and format_date(spec.job.run_date)
    if not (
        await asyncio.to_thread(_is_later_repetition, spec, other)
        or await _has_all_rows(run, model)
        or await _is_ancestor(other, run)
    ):
        return (
            "was promoted after this run chose its base, and has replaced that base or trained on "
            f"rows that this run lacks: train {date} again"
        )
    is_repeated = await asyncio.to_thread(_is_later_repetition, other, spec)
    if is_repeated and not await _has_all_rows(model, run):
        return f"has trained {date} again, on corrected logs"
    # A submission reads its job before `listing_time`, so the later job also counts in an overlap.
    has_later_job = (other.listing_time or 0) > (spec.listing_time or spec.submit_time)
    if has_later_job and has_same_date(spec.job, other.job):
        keys = await asyncio.to_thread(list_changed_keys, spec, other)
        return f"has trained {date} again, with other values of {', '.join(keys)}" if keys else None
    return None


async def _was_in_lineage(
    registry: Registry, entry: RegistryEntry | DamagedEntry, spec: RunSpec
) -> bool:
    """Return whether the submission of `spec` has seen `entry`. A rollback may have hidden it."""
    last_number = spec.last_model_number or 0
    return entry.number <= last_number and bool(
        await registry.find_latest(last_number, lambda other: other.number == entry.number)
    )


async def _is_ancestor(other: RunSpec, run: Run) -> bool:
    """Return whether `run` continues from `other`, which `registry promote` can serve again."""
    spec = run.spec
    with suppress(CorruptObjectError, InvalidJobError):  # A deleted run proves nothing.
        while (base_id := spec.job.warm_start_run) and spec.submit_time >= other.submit_time:
            if base_id == other.run_id:
                return True
            spec = (await open_model(run.client, spec.buckets, base_id)).spec
    return False


async def _has_all_rows(run: Run, other: Run) -> bool:
    """Return whether `run` itself has trained each head on the rows that `other` has added.

    The base of `run` does not count: it has those rows only if `other` has corrected them. Equal
    counts omit weights and the values of labels, so they need the same files or the later listing.
    """
    if not await asyncio.to_thread(_has_all_events, run.spec, other.spec):
        return False
    counts = await read_row_counts(other)
    own_counts = await read_row_counts(run)
    records = await read_own_record(run), await read_own_record(other)
    own_versions, versions = ({file.version for file in record.files} for record in records)
    if (
        counts is not None
        and own_counts is not None
        and len(run.spec.job.data.label_names) == 1  # Only one head's rows are counted.
        and all(own_counts.hours.get(hour) == count for hour, count in counts.hours.items())
        and (
            versions <= own_versions
            or await asyncio.to_thread(_is_listed_later, run.spec, other.spec)
        )
    ):
        return True
    row_times = await asyncio.to_thread(_list_row_times, other.spec, counts)
    return await asyncio.to_thread(_has_all_files, *records, row_times)


def _has_all_events(spec: RunSpec, other: RunSpec) -> bool:
    """Return whether `spec` has listed its events after `other`, or has all its files of events."""
    return _is_listed_later(spec, other) or _list_event_files(other) <= _list_event_files(spec)


def _is_listed_later(spec: RunSpec, other: RunSpec) -> bool:
    """`listing_time` precedes a run's listing, and `submit_time` follows it.

    Two simultaneous submissions have no order. `spec`, whose date is not the earlier one, then
    counts as later only if the dates differ and it has each file of `other` that its paths select.
    """
    if (spec.listing_time or 0) > other.submit_time:
        return True
    is_simultaneous = spec.submit_time > (other.listing_time or other.submit_time)
    return is_simultaneous and not (has_same_date(spec.job, other.job) or _lacks_files(spec, other))


def _lacks_files(spec: RunSpec, other: RunSpec) -> bool:
    """Return whether the paths of `spec` select a training or event file that only `other` has."""
    inputs, other_inputs = (msgspec.json.decode(s.inputs, type=Inputs) for s in (spec, other))
    files = inputs.list_files()
    versions = set(map(get_version, files))
    find_source = create_source_finder(list_input_patterns(spec.job.data), files)
    streams = other_inputs.join.events.values() if other_inputs.join else ()
    return any(
        get_version(file) not in versions and find_source(normpath(file.name))
        for file in chain(other_inputs.train.files, *(stream.files for stream in streams))
    )


def _list_event_files(spec: RunSpec) -> set[tuple[str, str]]:
    """Return the label and the version of each file."""
    join = msgspec.json.decode(spec.inputs, type=Inputs).join
    streams = join.events.items() if join else ()
    return {(label, get_version(file)) for label, stream in streams for file in stream.files}


def _has_all_files(record: Chain, other: Chain, row_times: Intervals) -> bool:
    """Return whether each head has read the bytes that it has in `other`, with no other filter."""
    times: dict[tuple[str, int, RowFilter | None], list[Intervals]] = defaultdict(list)
    for file, reading, intervals in _iterate_readings(record):
        times[file.version, reading.label_index, reading.row_filter].append(intervals)
    return not any(
        subtract_intervals(
            intersect_intervals(intersect_intervals(file.intervals, intervals), row_times),
            merge_intervals(
                *times[file.version, reading.label_index, None],
                *times[file.version, reading.label_index, reading.row_filter],
            ),
        )
        for file, reading, intervals in _iterate_readings(other)
    )


def _iterate_readings(record: Chain) -> Iterator[tuple[TrainedFile, Reading, Intervals]]:
    for file in record.files:
        for part in file.rows:
            for index in part.reading_indices:
                yield file, record.readings[index], part.intervals


def _list_row_times(spec: RunSpec, counts: RowCounts | None) -> Intervals:
    """Return when a run can have had rows. A file without bounds has its whole range otherwise."""
    train = msgspec.json.decode(spec.inputs, type=Inputs).train
    if counts is None or train.config.time is None:
        return ALL_TIMES
    uncounted_times = (times for file in train.files for times in file.trained_intervals)
    return merge_intervals(convert_hours(counts.hours), *uncounted_times)


def _is_later_repetition(spec: RunSpec, other: RunSpec) -> bool:
    """Return whether `spec` has listed the input of `other` again, as after a correction."""
    config, other_config = spec.job.data, other.job.data
    times = (
        merge_intervals(*(file.intervals for file in add_run(Chain(), run_spec).files))
        for run_spec in (spec, other)
    )
    return (
        has_same_date(spec.job, other.job)
        and describe_row_filter(config) in (None, describe_row_filter(other_config))
        and _is_listed_later(spec, other)
        and set(list_patterns(other_config.train)) <= set(list_patterns(config.train))
        and config.train_range == other_config.train_range
        and (config.time is None or bool(intersect_intervals(*times)))
    )
