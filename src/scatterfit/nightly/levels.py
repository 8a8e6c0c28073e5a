"""Carries a chain's daily changes of the level from the gate to the next run's intercept.

A click rate would count a weekend twice if a feature has the weekday. Two models' predictions for
the same rows differ only by what the features do not explain.
"""

import datetime
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from scatterfit.config.times import MICROSECONDS_PER_DAY, parse_instant
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.metrics import Metrics
from scatterfit.data.dataset import Dataset
from scatterfit.data.labels.maturity import get_open_start
from scatterfit.errors import CorruptObjectError
from scatterfit.nightly.gate import Comparison
from scatterfit.nightly.level_forecast import WEEK_COUNT, forecast_level_ratio
from scatterfit.nightly.verdicts import Promotion
from scatterfit.protocol.backups import read_either_copy
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.manifest import Evaluation
from scatterfit.protocol.model_copies import read_model
from scatterfit.protocol.outcome import read_evaluation
from scatterfit.protocol.run import Run

MAX_LAG_DAY_COUNT = 3
"""Logs that are older than this and their label delay are unrelated to the run's date."""


async def add_level_forecast(inputs: Inputs, date: datetime.date | None, base: Run) -> Inputs:
    """Return the input of a warm start from `base` with its chain's changes and its forecast."""
    inputs = await _add_base_offsets(inputs, base)
    base_date = base.spec.job.date
    if date is None or base_date is None:
        return inputs
    changes = msgspec.json.decode(base.spec.inputs, type=Inputs).level_changes
    if change := await _read_level_change(base):
        changes[base_date] = change
    first_date = date - datetime.timedelta(weeks=WEEK_COUNT)
    changes = {day: change for day, change in changes.items() if day >= first_date}
    ratio = forecast_level_ratio(changes, date, _count_lag_days(inputs.train, date))
    train = replace(inputs.train, summary=replace(inputs.train.summary, forecast_ratio=ratio))
    return replace(inputs, train=train, level_changes=changes)


async def compare_levels(
    run: Run, incumbent: Run, comparison: Comparison
) -> tuple[Comparison, float | None]:
    """Return `comparison` without the incumbent's forecast, and `Promotion.level_change`."""
    fit = (await read_evaluation(run)).intercept
    incumbent_fit = (await read_model(incumbent, read_evaluation)).intercept
    new, old = comparison.candidate.calibration, comparison.incumbent.calibration
    comparison = comparison._replace(
        incumbent=_remove_forecast(comparison.incumbent, incumbent_fit)
    )
    date = run.spec.job.date
    is_next_date = date and incumbent.spec.job.date == date - datetime.timedelta(1)
    if not (is_next_date and new and old and fit and incumbent_fit):
        return comparison, None
    return comparison, round(new / fit.level_ratio / (old / incumbent_fit.level_ratio), 4)


def remove_forecast(evaluation: Evaluation) -> Evaluation:
    """Return what the gate judges, because the holdout need not be of the forecast day."""
    return replace(evaluation, metrics=_remove_forecast(evaluation.metrics, evaluation.intercept))


async def _add_base_offsets(inputs: Inputs, base: Run) -> Inputs:
    summary = inputs.train.summary
    if not summary.heads or (fit := (await read_model(base, read_evaluation)).intercept) is None:
        return inputs
    pairs = zip(summary.heads, fit.offsets, strict=True)
    heads = tuple(replace(head, base_offset=offset) for head, offset in pairs)
    return replace(inputs, train=replace(inputs.train, summary=replace(summary, heads=heads)))


async def _read_level_change(model: Run) -> float | None:
    """The outcome is in the run, and not in the copy of its model. A lost one costs one day."""
    copies = KeyLayout(model.spec.run_id, model.spec.buckets).promotion_copies
    with suppress(CorruptObjectError):
        if stored := await read_either_copy(model.client, copies, Promotion):
            return stored.record.level_change
    return None


def _remove_forecast(metrics: Metrics, fit: InterceptFit | None) -> Metrics:
    if fit is None or fit.basis != "earlier weeks" or metrics.calibration is None:
        return metrics
    return replace(metrics, calibration=metrics.calibration / fit.level_ratio)


def _count_lag_days(train: Dataset, date: datetime.date) -> int:
    """Return the days from the last trained one to `date`, on which the model serves, or else 1."""
    file = train.files[-1]
    if file.time_kind != "instant" or file.time_range is None:
        return 1
    time = sum(file.time_range) / 2
    if (open_start := get_open_start(train.config)) is not None:
        time = min(time, open_start - MICROSECONDS_PER_DAY / 2)
    count = int(parse_instant(str(date)) // MICROSECONDS_PER_DAY - time // MICROSECONDS_PER_DAY)
    max_count = MAX_LAG_DAY_COUNT + (train.config.label_delay_seconds or 0) / 86_400
    return count if 1 <= count <= max_count else 1
