"""`importance`: the increase of an export's loss when each field is permuted.

See journal/permutation-importance.md.
"""

import datetime
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import Quoting
from scatterfit.core.concurrency import get_core_count
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import concatenate_batches, select_rows
from scatterfit.errors import InvalidJobError
from scatterfit.models.interface.family import get_row_options, load_family
from scatterfit.models.serving.exact_metrics import Doubles, PredictedRows, ScoredRows
from scatterfit.models.serving.export import TrainedModel, predict_batches
from scatterfit.models.serving.lookup_tables import LookupInputs
from scatterfit.models.serving.paired_metrics import IntervalEstimator, Units, compute_loss
from scatterfit.models.serving.serving_input import PathLike, PredictionInput
from scatterfit.platforms.selection import PlatformSource
from scatterfit.service.experiments.comparison import number_groups
from scatterfit.service.experiments.permutation_plans import PermutationPlan, TargetKind, list_plans
from scatterfit.service.experiments.permuted_rows import RowPermuter
from scatterfit.service.experiments.recorded_inputs import Indices, RecordedInputs
from scatterfit.service.serving.evaluation import EvaluationOptions, evaluate_input
from scatterfit.service.serving.loading import load_model

MAX_THREAD_COUNT = 8
"""Each thread holds several numbers per row."""


class FieldImportance(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The effect of permuting one field, member of a cross or lookup."""

    name: str
    kind: TargetKind
    log_loss_increase: float | None = None
    rmse_increase: float | None = None
    """Replaces `log_loss_increase` for task `regression`."""
    interval: tuple[float, float] | None
    """The 95% interval of the increase. None if the rows, or those of one class, are too few."""

    @property
    def increase(self) -> float:
        """The increase of the task's loss."""
        return self.log_loss_increase or self.rmse_increase or 0.0


class HeadImportance(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Some rows of one head. If they have no weight, there is neither a loss nor any field."""

    row_count: int
    log_loss: float | None = None
    rmse: float | None = None
    """Without any permutation."""
    fields: list[FieldImportance]
    """The largest increase is the first."""


class SegmentImportance(msgspec.Struct, frozen=True, kw_only=True):
    """The rows with one value of a segment column, or with all other values."""

    column: str
    value: str | None
    """None for a missing value, and if `is_other`."""
    is_other: bool
    importance: HeadImportance


class ImportanceResult(msgspec.Struct, frozen=True, kw_only=True):
    """What `importance` reports."""

    model_digest: str
    row_count: int
    """The rows that the model's job selects."""
    labels: dict[str, HeadImportance]
    """For each label, its `row_count`, `log_loss` and `fields`. Each of those has `name`, `kind`,
    `log_loss_increase` and its 95% `interval`, with the largest increase first. Task `regression`
    has `rmse` and `rmse_increase` instead."""
    segments: dict[str, list[SegmentImportance]]
    """For each label, the same as `importance` by `column` and `value`."""


def importance(
    model: TrainedModel | PathLike,
    source: PredictionInput,
    *,
    group: str | None = None,
    seed: int = 0,
    segments: Sequence[str] | None = None,
    events: Mapping[str, PathLike | Sequence[PathLike]] | None = None,
    lookups: LookupInputs | None = None,
    label_cutoff: str | datetime.date | None = None,
    apply_filter: bool = True,
    quoting: Quoting | None = None,
    trust_code: bool = False,
    platform: PlatformSource = None,
) -> ImportanceResult:
    """Return the increase of each label's log loss when each field or lookup is permuted.

    A label's rows are permuted by `numpy.random.default_rng(seed).permutation`. Rows with one
    value of the column `group` count as dependent. The other arguments are those of `evaluate`.
    """
    if not isinstance(seed, int | np.integer) or seed < 0:
        raise InvalidJobError(f"seed is {seed!r}, expected an integer of at least 0")
    if not isinstance(model, TrainedModel):
        model = load_model(model, trust_code=trust_code, platform=platform)
    data = model.description.data
    names = data.segments if segments is None else segments
    names = (names,) if isinstance(names, str) else tuple(dict.fromkeys(names))
    plans = list_plans(data)
    input_names = sorted({name for plan in plans for name in plan.own_names + plan.donor_names})
    inputs = RecordedInputs(input_names)
    options = EvaluationOptions(
        names, events, label_cutoff, apply_filter, quoting, platform, lookups, group
    )._replace(keeps_batches=True, record_inputs=inputs.record_rows if input_names else None)
    evaluated = evaluate_input(model, source, options)
    inputs.finish_recording()
    rows = concatenate_batches(evaluated.batches)
    evaluated.batches.clear()  # Frees the second copy of all features.
    predicted = evaluated.predicted
    groups = None if group is None else number_groups(model, evaluated, predicted, group)
    labels, label_segments = {}, {}
    for label in data.label_names:
        labels[label], label_segments[label] = _measure_head(
            model, label, rows, inputs, predicted, plans, names, groups, seed
        )
    return ImportanceResult(
        model_digest=model.description.model_digest,
        row_count=rows.row_count,
        labels=labels,
        segments=label_segments,
    )


class _Selection:
    """All rows of a head, or those of one segment, with their loss without a permutation."""

    def __init__(
        self, head: ScoredRows, groups: Indices | None, rows: slice | NDArray[np.intp], task: str
    ) -> None:
        self._rows = rows
        self._task = task
        predictions, self._labels, _ = selected = head.select_rows(rows)
        # A row has one donor whatever its weight, so a count is not that many independent rows.
        units = Units(None if groups is None else groups[rows])
        self._estimator = IntervalEstimator(selected, task, units)
        weights = self._estimator.weights
        self._loss = (
            compute_loss(predictions, self._labels, weights, task) if weights.any() else None
        )

    def measure_increase(
        self, plan: PermutationPlan, predictions: Doubles
    ) -> FieldImportance | None:
        """`predictions` are those of all rows of the head under `plan`."""
        if self._loss is None:
            return None
        estimator = self._estimator
        loss = compute_loss(predictions[self._rows], self._labels, estimator.weights, self._task)
        increase = loss.value - self._loss.value
        interval = None
        if estimator.has_interval:
            interval = estimator.estimate_interval(
                increase, loss.influences - self._loss.influences
            )
        is_regression = self._task == "regression"
        return FieldImportance(
            name=plan.name,
            kind=plan.kind,
            log_loss_increase=None if is_regression else increase,
            rmse_increase=increase if is_regression else None,
            interval=interval,
        )

    def create_result(self, fields: Sequence[FieldImportance | None]) -> HeadImportance:
        loss = None if self._loss is None else self._loss.value
        is_regression = self._task == "regression"
        return HeadImportance(
            row_count=len(self._labels),
            log_loss=None if is_regression else loss,
            rmse=loss if is_regression else None,
            fields=sorted(filter(None, fields), key=lambda field: -field.increase),
        )


def _measure_head(
    model: TrainedModel,
    label: str,
    rows: RowBatch,
    inputs: RecordedInputs,
    predicted: PredictedRows,
    plans: Sequence[PermutationPlan],
    segment_names: Sequence[str],
    groups: Indices | None,
    seed: int,
) -> tuple[HeadImportance, list[SegmentImportance]]:
    """Only the head's own rows are donors: clicked rows have other values than all rows do."""
    description = model.description
    head, is_used = predicted.select_head(description.data.label_names.index(label))
    if not is_used.any():
        return HeadImportance(row_count=0, fields=[]), []
    if not is_used.all():
        head, rows = head.select_rows(is_used), select_rows(rows, is_used)
        groups = None if groups is None else groups[is_used]
    task = description.model.task
    selections = [_Selection(head, groups, slice(None), task)]
    segments = []
    for column, value, is_other, is_selected in predicted.iterate_segments(segment_names, is_used):
        segments.append((column, value, is_other))
        selections.append(_Selection(head, groups, np.flatnonzero(is_selected[is_used]), task))
    donors = np.random.default_rng(seed).permutation(rows.row_count)
    permuter = RowPermuter(
        description.data, get_row_options(description.model), rows, inputs, donors
    )

    def measure_plan(plan: PermutationPlan) -> list[FieldImportance | None]:
        predictions = predict_batches(model, permuter.iterate_batches(plan), label)
        return [selection.measure_increase(plan, predictions) for selection in selections]

    # PyTorch has threads of its own, and a user's module need not be thread-safe.
    is_builtin = load_family(description.model).has_hashed_table
    thread_count = min(get_core_count(), MAX_THREAD_COUNT) if is_builtin else 1
    with ThreadPoolExecutor(thread_count) as executor:
        fields_by_selection = zip(*executor.map(measure_plan, plans), strict=True)
    overall, *results = map(_Selection.create_result, selections, fields_by_selection)
    return overall, [
        SegmentImportance(column=column, value=value, is_other=is_other, importance=result)
        for (column, value, is_other), result in zip(segments, results, strict=True)
    ]
