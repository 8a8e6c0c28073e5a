"""Carries a chain's daily changes of the level from the gate to the next run's intercept.

A click rate would count a weekend twice if a feature has the weekday. Two models' predictions for
the same rows differ only by what the features do not explain. Delayed labels may have no holdout,
so their runs pass on a `LevelHistory`, whose forecast takes precedence.
"""

import datetime
from contextlib import suppress
from itertools import chain

import msgspec
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job, has_same_date
from scatterfit.config.times import MICROSECONDS_PER_DAY, parse_instant, parse_time_range
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.level_history import MAX_LAG_DAY_COUNT, LevelHistory, has_level_histories
from scatterfit.core.metrics import Metrics
from scatterfit.core.row_counts import RowCounts
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.data.labels.maturity import get_open_start
from scatterfit.data.order.times import MAX_TIME, get_time_kind
from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.nightly.chain_storage import read_row_counts
from scatterfit.nightly.gate import Comparison
from scatterfit.nightly.level_forecast import WEEK_COUNT, forecast_level_ratio
from scatterfit.nightly.registry import RegistryEntry
from scatterfit.nightly.verdicts import Promotion, open_registry
from scatterfit.protocol.backups import read_either_copy
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.manifest import Evaluation
from scatterfit.protocol.model_copies import open_model, read_model
from scatterfit.protocol.outcome import read_evaluation, read_success
from scatterfit.protocol.run import Run

MIN_HOUR_SHARE = 0.1
"""An hour with a smaller share of the rows of the largest one may have only stray rows."""


async def add_level_forecast(inputs: Inputs, date: datetime.date | None, base: Run) -> Inputs:
    """Return the input of a warm start from `base` with its chain's changes and its forecast."""
    inputs = await _add_base_offsets(inputs, base)
    inputs = await _add_level_histories(inputs, base)
    base_date = base.spec.job.date
    if date is None or base_date is None:
        return inputs
    changes = msgspec.json.decode(base.spec.inputs, type=Inputs).level_changes
    if change := await _read_level_change(base):
        changes[base_date] = change
    first_date = date - datetime.timedelta(weeks=WEEK_COUNT)
    changes = {day: change for day, change in changes.items() if day >= first_date}
    ratio = forecast_level_ratio(changes, date, await _count_lag_days(inputs.train, date, base))
    train = replace(inputs.train, summary=replace(inputs.train.summary, forecast_ratio=ratio))
    return replace(inputs, train=train, level_changes=changes)


def add_serving_day(inputs: Inputs, job: Job) -> Inputs:
    """Let a run with a registry or a base calibrate its delayed labels for its date."""
    if not (job.date and (job.registry or job.warm_start_run) and has_level_histories(job.data)):
        return inputs
    day = _get_day(job.date)
    histories = inputs.level_histories or [LevelHistory()] * len(job.data.label_names)
    return replace(inputs, level_histories=tuple(replace(h, serving_day=day) for h in histories))


async def compare_levels(
    run: Run, incumbent: Run, comparison: Comparison
) -> tuple[Comparison, float | None]:
    """Return `comparison` without the incumbent's forecast, and `Promotion.level_change`."""
    fit = (await read_evaluation(run)).intercept
    heads = (await read_model(incumbent, read_evaluation)).heads
    incumbent_fit = heads[0].intercept
    names = incumbent.spec.job.data.label_names
    fits = {name: head.intercept for name, head in zip(names, heads, strict=True)}
    further_labels = zip(run.spec.job.data.label_names[1:], comparison.further_labels, strict=True)
    new, old = comparison.candidate.calibration, comparison.incumbent.calibration
    comparison = comparison._replace(
        incumbent=_remove_forecast(comparison.incumbent, incumbent_fit),
        further_labels=tuple(
            item and item._replace(incumbent=_remove_forecast(item.incumbent, fits.get(name)))
            for name, item in further_labels
        ),
    )
    date = run.spec.job.date
    earlier_change = None
    if date and incumbent.spec.job.date == date - datetime.timedelta(1):
        earlier_change = 1.0
    elif run.spec.job.hour is None and incumbent.spec.job.date == date:  # A repetition.
        earlier_change = await _read_level_change(incumbent)
    if not (earlier_change and new and old and fit and incumbent_fit):
        return comparison, None
    change = new / fit.level_ratio / (old / incumbent_fit.level_ratio)
    return comparison, round(earlier_change * change, 4)


def remove_forecast(evaluation: Evaluation) -> Evaluation:
    """Return what the gate judges, because the holdout need not be of the forecast day."""
    first, *others = (
        replace(head, metrics=_remove_forecast(head.metrics, head.intercept))
        for head in evaluation.heads
    )
    return replace(evaluation, metrics=first.metrics, further_heads=tuple(others))


async def _add_level_histories(inputs: Inputs, base: Run) -> Inputs:
    """The histories restart if the job has other fields or labels than `base`."""
    data = inputs.train.config
    if not has_level_histories(data) or _describe_rows(data) != _describe_rows(base.spec.job.data):
        return inputs
    if not (base.is_copy or await read_success(base)):
        return inputs
    heads = (await read_model(base, read_evaluation)).heads
    histories = (head.level_history or LevelHistory() for head in heads)
    return replace(inputs, level_histories=tuple(histories))


def _describe_rows(data: DataConfig) -> tuple[object, ...]:
    fields = [(field.hash_key, field.kind, field.is_list) for field in get_features(data).fields]
    return data.label_names, fields


async def _add_base_offsets(inputs: Inputs, base: Run) -> Inputs:
    summary = inputs.train.summary
    if not summary.heads or (fit := (await read_model(base, read_evaluation)).intercept) is None:
        return inputs
    pairs = zip(summary.heads, fit.offsets, strict=True)
    heads = tuple(replace(head, base_offset=offset) for head, offset in pairs)
    return replace(inputs, train=replace(inputs.train, summary=replace(summary, heads=heads)))


async def _read_level_change(model: Run) -> float | None:
    """An unpromoted base, or one of an earlier release, has the change only in its run."""
    if model.spec.job.registry is None:
        return None
    registry = open_registry(model)
    for number in await registry.list_run_numbers(model.spec.run_id):
        entry = await registry.read_entry(number)
        if isinstance(entry, RegistryEntry) and entry.level_change:
            return entry.level_change
    copies = KeyLayout(model.spec.run_id, model.spec.buckets).promotion_copies
    with suppress(CorruptObjectError):
        if stored := await read_either_copy(model.client, copies, Promotion):
            return stored.record.level_change
    return None


def _remove_forecast(metrics: Metrics, fit: InterceptFit | None) -> Metrics:
    if fit is None or fit.basis != "earlier weeks" or metrics.calibration is None:
        return metrics
    return replace(metrics, calibration=metrics.calibration / fit.level_ratio)


async def _count_lag_days(train: Dataset, date: datetime.date, base: Run) -> int:
    """Return the days from the last trained one to `date`, on which the model serves, or else 1.

    The bounds of a file with `data.time` may be unknown, or those of stray or filtered rows. If no
    range declares the last day, the exact counts of the first run of the base's date show how
    old the job's rows are.
    """
    config = train.config
    base_date = base.spec.job.date
    count = selected_count = _get_day(date) - _find_last_selected_day(train)
    while base_date and config.time and not config.train_range:
        if counts := await read_row_counts(base):
            count = _get_day(base_date) - _find_last_counted_day(counts)
        if count == selected_count or not (refreshed := await _open_refreshed_model(base)):
            break
        base = refreshed
    max_count = MAX_LAG_DAY_COUNT + (config.label_delay_seconds or 0) / 86_400
    return count if 1 <= count <= max_count else 1


async def _open_refreshed_model(model: Run) -> Run | None:
    """Return the base of `model` if that has the same date, as that of a refresh has."""
    job = model.spec.job
    if job.warm_start_run and job.warm_start_version is None:
        with suppress(CorruptObjectError, InvalidJobError):
            base = await open_model(model.client, model.spec.buckets, job.warm_start_run)
            return base if has_same_date(base.spec.job, job) else None
    return None


def _get_day(date: datetime.date) -> int:
    return parse_instant(str(date)) // MICROSECONDS_PER_DAY


def _find_last_counted_day(counts: RowCounts) -> int:
    """Return the last day whose noon the rows reach, apart from a few stray ones."""
    min_count = MIN_HOUR_SHARE * max(count.row_count for count in counts.hours.values())
    hours = [hour for hour, count in counts.hours.items() if count.row_count >= min_count]
    are_dates = not any(hour % 24 for hour in hours)
    return (max(hours) + (24 if are_dates else 1) - 12) // 24


def _find_last_selected_day(train: Dataset) -> int:
    """Return the last day whose noon the job's range, its closed rows and its files all reach."""
    ends = [MAX_TIME, get_open_start(train.config)]
    if bounds := parse_time_range(train.config.train_range):
        ends.append(bounds[1])
    ranges = [file.time_range for file in train.files if file.size]
    if get_time_kind(train.files) == "instant" and all(ranges):
        uppers = [upper for _, upper in filter(None, ranges)]
        are_dates = not any(time % MICROSECONDS_PER_DAY for time in chain(*filter(None, ranges)))
        ends.append(max(uppers) + (MICROSECONDS_PER_DAY if are_dates else 1))
    end = min(time for time in ends if time is not None)
    return int((end - MICROSECONDS_PER_DAY / 2) // MICROSECONDS_PER_DAY)
