"""Reads the training input of a run and of the last promoted models, and compares them."""

import datetime
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import accumulate
from statistics import median_low

import msgspec

from scatterfit.config.job import Job, list_patterns
from scatterfit.config.nightly import RegistryConfig, get_instant
from scatterfit.config.times import MICROSECONDS_PER_HOUR, parse_time_range
from scatterfit.core.concurrency import gather
from scatterfit.core.row_counts import MAX_KEY_COUNT, RowCount
from scatterfit.data.labels.maturity import (
    get_leading_index,
    list_closed_times,
    list_delayed_labels,
)
from scatterfit.errors import CorruptObjectError, InvalidJobError, ObjectMissingError
from scatterfit.nightly.chain_storage import read_chain, read_row_counts
from scatterfit.nightly.hourly_rows import (
    COMPARED_DAY_COUNT,
    count_lagging_rows,
    estimate_usual_row_count,
    is_whole_day,
    list_hourly_row_failures,
)
from scatterfit.nightly.input_checks import (
    Presence,
    TrainingInput,
    compute_rate,
    describe_training_input,
    get_interval_seconds,
    list_outage_failures,
    list_presence_failures,
    list_rate_failures,
    list_row_failures,
    scale_row_counts,
)
from scatterfit.nightly.registry import RECENT_MODEL_COUNT, Registry, RegistryEntry
from scatterfit.nightly.usual_rates import COMPARED_MODEL_COUNT, find_usual_rate
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.model_copies import open_model, read_model
from scatterfit.protocol.outcome import read_evaluation
from scatterfit.protocol.run import Run

MIN_INTERVAL_SHARE = 0.02
"""An interval with a smaller share of the rows of the largest one has only stray rows."""


async def _read_selected_input(run: Run) -> TrainingInput:
    from scatterfit.data.profile.lookups import LOOKUPS  # Loads Numba.
    from scatterfit.data.profile.presence import LEADING_PRESENCE, PRESENCE

    commit = await run.get_commit(run.topology.result_round_index)
    evaluation = await read_evaluation(run)
    counts = PRESENCE.get_value(evaluation.profile) or evaluation.present_counts
    row_count, counts = LEADING_PRESENCE.get_value(evaluation.profile) or (None, counts)
    summary = describe_training_input(run.spec.job, commit.manifest.history, counts, row_count)
    if (lookups := LOOKUPS.get_value(evaluation.profile)) and lookups.row_count:
        # A lookup that only expressions read has no field that would show its loss.
        counts = {f"data.lookups.{name}": count for name, count in lookups.matched_counts.items()}
        presences = {
            name: Presence(count / lookups.row_count, lookups.row_count)
            for name, count in (counts | lookups.present_counts).items()
        }
        summary = summary._replace(presences={**summary.presences, **presences})
    if run.spec.job.data.train_range is None:
        return summary._replace(span_seconds=await _read_span_seconds(run))
    new_seconds = msgspec.json.decode(run.spec.inputs, type=Inputs).new_duration / 1e6
    return summary._replace(duration_seconds=new_seconds or summary.duration_seconds)


async def read_baseline_input(run: Run) -> TrainingInput:
    """Return the input with which later runs compare.

    A range may start before the logs do, so only its intervals that have rows count as its length.
    """
    summary = await _read_selected_input(run)
    bounds = parse_time_range(run.spec.job.data.train_range)
    counts = await read_row_counts(run) if bounds else None
    if not (bounds and counts and 0 < len(counts.hours) < MAX_KEY_COUNT):
        return summary
    interval_seconds = get_interval_seconds(run.spec.job)
    row_counts: dict[int, float] = defaultdict(float)
    for hour, row_count in _spread_days(counts.hours).items():
        offset_seconds = 3600 * (hour - bounds[0] // MICROSECONDS_PER_HOUR)
        row_counts[offset_seconds // interval_seconds] += row_count
    min_count = MIN_INTERVAL_SHARE * max(row_counts.values())
    seconds = interval_seconds * sum(count >= min_count for count in row_counts.values())
    return summary._replace(duration_seconds=min(summary.duration_seconds, float(seconds)))


def _spread_days(counts: Mapping[int, RowCount]) -> dict[int, float]:
    """Return the rows by hour. The first hour has all rows of a day whose path had no hour."""
    row_counts: dict[int, float] = defaultdict(float)
    for hour, count in counts.items():
        length = 24 if is_whole_day(counts, hour) else 1
        for offset in range(length):
            row_counts[hour + offset] += count.row_count / length
    return row_counts


async def _read_span_seconds(run: Run) -> float | None:
    """Return `TrainingInput.span_seconds` in whole intervals, from the central 90% of the rows."""
    job = run.spec.job
    if set(list_patterns(job.data.train)) <= job.data.path_templates.keys():
        return None
    if job.warm_start_run or (counts := await read_row_counts(run)) is None:
        return 0.0
    row_counts = _spread_days(counts.hours)
    hours = sorted(row_counts)
    totals = list(accumulate(row_counts[hour] for hour in hours))
    first, last = (hours[bisect_left(totals, share * totals[-1])] for share in (0.05, 0.95))
    interval_seconds = get_interval_seconds(job)
    return float(interval_seconds * round(3600 * (1 + (last - first) / 0.9) / interval_seconds))


async def list_input_failures(
    run: Run, registry: Registry, last_number: int, open_names: Iterable[str]
) -> list[str]:
    """Return why the input of `run` is incomplete. No holdout shows the labels `open_names`."""
    config = run.spec.job.registry
    assert config is not None
    entries = await registry.list_recent_entries(last_number, RECENT_MODEL_COUNT)
    if not (promoted := await _read_row_inputs(run, entries)):
        return []
    own = await _read_selected_input(run)
    failures = None
    if is_hourly := run.spec.job.hour is not None:
        failures = await _compare_with_earlier_days(config, run, own, registry, last_number)
    if failures is None and (usual_count := await _estimate_from_traffic_ratios(run, own, entries)):
        # The earlier days may have had a peak that today lacks, as before a weekend.
        max_count = max(scale_row_counts(own, promoted))
        failures = list_hourly_row_failures(config, own.row_count, min(usual_count, max_count))
    if failures is None:
        failures = list_row_failures(config, own, promoted, is_hourly)
    for entry in reversed(entries):
        if incumbent := await _read_model_input(run, entry):
            failures += list_presence_failures(config, own, incumbent)
            names = [n for n in open_names if list_rate_failures(config, own, incumbent, [n])]
            if names:
                models = await registry.list_recent_entries(last_number, COMPARED_MODEL_COUNT)
                rates = {name: compute_rate(own.labels[name]) for name in names}
                names = [n for n in names if not find_usual_rate(config, models, n, rates[n])]
            # The incumbent may have missed uploads that have now arrived.
            names = [n for n in names if not _has_recovered(run, entries, own, incumbent, n)]
            failures += list_rate_failures(config, own, incumbent, names)
            new_names = [n for n in await _list_new_levels(run) if n not in names]
            return failures + list_outage_failures(config, own, incumbent, new_names)
    return failures


async def _list_new_levels(run: Run) -> list[str]:
    """Return the labels whose intercept follows their open rows."""
    if not list_delayed_labels(data := run.spec.job.data):
        return []
    heads = zip(data.label_names, (await read_evaluation(run)).heads, strict=True)
    return [name for name, head in heads if head.intercept and head.intercept.basis == "open rows"]


def _has_recovered(
    run: Run,
    entries: Sequence[RegistryEntry],
    own: TrainingInput,
    incumbent: TrainingInput,
    name: str,
) -> bool:
    """Return whether a delayed label's rate has risen to at most about that of a recent model."""
    job = run.spec.job
    assert job.registry is not None
    max_rate = max(entry.positive_rates.get(name, 0.0) for entry in entries)
    max_rate *= job.registry.max_calibration_ratio
    is_risen = compute_rate(incumbent.labels[name]) < compute_rate(own.labels[name]) <= max_rate
    return is_risen and name in list_delayed_labels(job.data)


async def _compare_with_earlier_days(
    config: RegistryConfig, run: Run, own: TrainingInput, registry: Registry, last_number: int
) -> list[str] | None:
    """Return the failures of an hourly run, or None if no earlier day has its hours."""
    job = run.spec.job
    bounds = parse_time_range(job.data.train_range)
    counts = await read_row_counts(run) if job.warm_start_run else None
    if bounds and counts:
        inputs = msgspec.json.decode(run.spec.inputs, type=Inputs)
        closed_times = list_closed_times(inputs.train.config, inputs.estimated_cutoffs)
        end = min(bounds[1], closed_times[get_leading_index(job.data)][-1][1])
        # A run that catches up may follow hours that are lost, so it needs only the usual rows.
        start = end - min(inputs.new_duration, 1e6 * get_interval_seconds(job))
        hours = (await read_chain(run)).counts.hours
        if usual_count := estimate_usual_row_count(hours, (start, end)):
            first_hour = (end - inputs.new_duration) // MICROSECONDS_PER_HOUR  # After late rows.
            row_count = sum(c.row_count for hour, c in counts.hours.items() if hour >= first_hour)
            row_count += count_lagging_rows(hours, counts.hours, int(first_hour))
            return list_hourly_row_failures(config, row_count, usual_count)
    entries = await list_entries_of_hour(job, registry, last_number)
    # A run from scratch may have read other hours too, so the chain's counts take precedence.
    if counts and not bounds and not any(entry.warm_start_run for entry in entries):
        hours = (await read_chain(run)).counts.hours
        if usual_count := _estimate_from_own_hours(hours, counts.hours, get_interval_seconds(job)):
            row_count = sum(c.row_count for c in counts.hours.values())  # With held-out rows.
            return list_hourly_row_failures(config, row_count, usual_count)
    row_counts = scale_row_counts(own, await _read_row_inputs(run, entries))
    if usual_count := median_low(row_counts or [0]):
        return list_hourly_row_failures(config, own.row_count, usual_count)
    return None


def _estimate_from_own_hours(
    chain: Mapping[int, RowCount], own: Mapping[int, RowCount], interval_seconds: float
) -> float:
    """Return the usual rows of the interval that ends with `own`, or 0 if times are whole days."""
    min_count = MIN_INTERVAL_SHARE * max(count.row_count for count in own.values())
    last_hour = max(hour for hour, count in own.items() if count.row_count >= min_count)
    end = (last_hour + 1) * MICROSECONDS_PER_HOUR
    return estimate_usual_row_count(chain, (end - 1e6 * interval_seconds, end))


async def _estimate_from_traffic_ratios(
    run: Run, own: TrainingInput, entries: Sequence[RegistryEntry]
) -> float:
    """Return the fewest rows that a model's rows and the logs' daily cycle predict, or else 0."""
    ratios = run.spec.traffic_ratios
    estimates = [
        ratios[entry.number] * row_count
        for entry in entries
        if entry.number in ratios
        for row_count in scale_row_counts(own, await _read_row_inputs(run, [entry]))
    ]
    return min(estimates, default=0.0)


async def list_entries_of_hour(
    job: Job, registry: Registry, last_number: int
) -> list[RegistryEntry]:
    """Return the lineage's entries for the hour of `job` on the last days."""
    assert job.run_date is not None
    instant = get_instant(job.run_date)
    entries = []
    async for entry in registry.iterate_lineage(last_number):
        if isinstance(entry, RegistryEntry):
            age = instant - get_instant(entry.run_date)
            if age > datetime.timedelta(COMPARED_DAY_COUNT):
                break
            if age.days > 0 and entry.hour == job.hour:
                entries.append(entry)
    return entries


async def _read_row_inputs(run: Run, entries: Sequence[RegistryEntry]) -> list[TrainingInput]:
    """Return the row counts of `entries`. Those of earlier releases are only in their models."""

    async def read_input(entry: RegistryEntry) -> TrainingInput | None:
        if entry.row_count is None or entry.duration_seconds is None:
            return await _read_model_input(run, entry)
        return TrainingInput(entry.row_count, entry.duration_seconds, {}, {}, entry.span_seconds)

    return list(filter(None, await gather(map(read_input, entries))))


async def _read_model_input(run: Run, entry: RegistryEntry) -> TrainingInput | None:
    """A lost incumbent already fails the comparison."""
    with suppress(CorruptObjectError, InvalidJobError, ObjectMissingError):
        model = await open_model(run.client, run.spec.buckets, entry.run_id)
        return await read_model(model, read_baseline_input)
    return None
