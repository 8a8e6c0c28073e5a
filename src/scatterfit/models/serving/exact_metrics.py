"""The metrics of an export's predictions. Unlike those of a run, they use no histogram."""

import dataclasses
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import Field
from scatterfit.core.labels import OPEN, POSITIVE, OpenRows
from scatterfit.core.metrics import Metrics
from scatterfit.core.rows import RowBatch
from scatterfit.core.segments import SegmentMetrics
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.segments import assign_segments, choose_segments
from scatterfit.kernels.arrays import Floats
from scatterfit.models.families.pytorch.tasks import TASKS
from scatterfit.models.serving.export import TrainedModel, predict_batches

BLOCK_ROW_COUNT = 1 << 20
"""Bounds the temporary arrays."""
MIN_PROBABILITY = float(np.finfo(np.float64).tiny)

Doubles = NDArray[np.float64]


class LabelMetrics(msgspec.Struct, frozen=True):
    """The rows that have a closed window for one label, and meet any condition of it."""

    row_count: int
    positive_count: int
    metrics: Metrics


class EvaluationResult(msgspec.Struct, frozen=True, kw_only=True):
    """What `evaluate` reports."""

    model_digest: str
    row_count: int
    """The rows that `metrics` describes."""
    positive_count: int
    filtered_row_count: int
    """The rows that `data.filter` dropped, and with `events` the duplicates."""
    skipped_row_count: int
    """The malformed rows that `data.max_skipped_row_count` allows."""
    immature_row_count: int
    """The rows that are left out because the first label's window ends after the cutoff."""
    metrics: Metrics
    """For the first label, weighted by `data.weight`."""
    labels: dict[str, LabelMetrics]
    """For each label: the `row_count`, `positive_count` and `metrics` of its head."""
    segment_metrics: tuple[SegmentMetrics, ...]
    """`metrics` for the 20 most frequent values of each segment column, and the rest."""


class ScoredRows(NamedTuple):
    predictions: Doubles
    labels: Floats
    weights: Floats

    def select_rows(self, rows: slice | NDArray[Any]) -> "ScoredRows":
        return ScoredRows(self.predictions[rows], self.labels[rows], self.weights[rows])

    def iterate_blocks(self) -> Iterator["ScoredRows"]:
        for start in range(0, len(self.labels), BLOCK_ROW_COUNT):
            yield self.select_rows(slice(start, start + BLOCK_ROW_COUNT))

    def sort_class(self, is_positive: bool) -> tuple[Doubles, Doubles]:
        """Return the ascending predictions of one class, and their weights."""
        rows = self.select_rows((self.labels > 0) == is_positive)
        order = rows.predictions.argsort()
        return rows.predictions[order], rows.weights[order].astype(np.float64)


class SegmentRows(NamedTuple):
    column: str
    value: str | None
    is_other: bool
    is_selected: NDArray[np.bool_]
    """For each row of an input."""


class PredictedRows(NamedTuple):
    """The labelled rows of an input, and one model's predictions for them."""

    rows: RowBatch
    """Its only fields are `fields`."""
    predictions: Doubles
    fields: list[Field]
    """The numeric fields that are segment columns."""

    def select_head(self, label_index: int) -> tuple[ScoredRows, NDArray[np.bool_]]:
        """Return one head's values for all rows, and which of the rows count for its metrics."""
        rows = self.rows
        weights = np.broadcast_to(np.float32(1), rows.row_count)
        weights = weights if rows.weights is None else rows.weights
        if rows.label_flags is None:
            return ScoredRows(self.predictions, rows.labels, weights), np.ones(len(weights), bool)
        flags = rows.label_flags[:, label_index]
        head = ScoredRows(self.predictions[:, label_index], flags.astype(np.float32), weights)
        return head, flags <= POSITIVE

    def iterate_segments(
        self, names: Sequence[str], is_used: NDArray[np.bool_]
    ) -> Iterator[SegmentRows]:
        """Divide the rows of `is_used` by each of `names`, which are the first segment columns."""
        if not names or self.rows.segment_hashes is None:
            return
        hashes = self.rows.segment_hashes[:, : len(names)]
        rows = dataclasses.replace(self.rows, segment_hashes=hashes)
        columns = choose_segments(names, [rows], self.fields)
        all_indices = next(assign_segments([rows], columns)).segment_indices
        assert all_indices is not None
        for column, indices in zip(columns, all_indices.T, strict=True):
            other_index = len(column.values)
            counts = np.bincount(indices[is_used], minlength=other_index + 1)
            for index in [*np.argsort(-counts[:-1], kind="stable").tolist(), other_index]:
                if counts[index]:
                    value = (*column.values, None)[index]
                    is_selected = is_used & (indices == index)
                    yield SegmentRows(column.name, value, index == other_index, is_selected)


def predict_labelled_rows(
    model: TrainedModel, batches: Iterable[RowBatch], segment_names: Sequence[str]
) -> PredictedRows:
    """`batches` has at least one batch."""
    parts: list[RowBatch] = []
    all_fields = enumerate(get_features(model.description.data).fields)
    fields = {i: f for i, f in all_fields if f.kind == "numeric" and f.name in segment_names}

    def record_labels() -> Iterator[RowBatch]:
        for batch in batches:
            parts.append(_remove_features(batch, list(fields)))
            if batch.row_count:
                yield batch

    predictions = predict_batches(model, record_labels())
    return PredictedRows(concatenate_batches(parts), predictions, list(fields.values()))


def evaluate_heads(model: TrainedModel, predicted: PredictedRows) -> EvaluationResult:
    """Return a result without `segment_metrics`."""
    rows = predicted.rows
    description = model.description
    task = description.model.task
    labels = {}
    for index, name in enumerate(description.data.label_names):
        head, is_used = predicted.select_head(index)
        head = head if is_used.all() else head.select_rows(is_used)
        positive_count = int(np.count_nonzero(head.labels > 0))
        labels[name] = LabelMetrics(len(head.labels), positive_count, compute_metrics(head, task))
    open_count = sum(item.row_count for item in rows.observations if isinstance(item, OpenRows))
    flagged_count = 0 if rows.label_flags is None else (rows.label_flags[:, 0] & OPEN > 0).sum()
    return EvaluationResult(
        model_digest=description.model_digest,
        **msgspec.structs.asdict(labels[description.data.first_label]),
        filtered_row_count=rows.excluded_row_count - open_count,
        skipped_row_count=rows.skipped_row_count,
        immature_row_count=open_count + int(flagged_count),
        labels=labels,
        segment_metrics=(),
    )


def evaluate_segments(
    predicted: PredictedRows, names: Sequence[str], task: str
) -> tuple[SegmentMetrics, ...]:
    head, is_used = predicted.select_head(0)
    return tuple(
        SegmentMetrics(
            column=segment.column,
            value=segment.value,
            is_other=segment.is_other,
            row_count=int(np.count_nonzero(segment.is_selected)),
            metrics=compute_metrics(head.select_rows(segment.is_selected), task),
        )
        for segment in predicted.iterate_segments(names, is_used)
    )


def _remove_features(batch: RowBatch, kept_indices: list[int]) -> RowBatch:
    return RowBatch(
        batch.labels.copy(),
        batch.hashes[:, kept_indices],
        skipped_row_count=batch.skipped_row_count,
        excluded_row_count=batch.excluded_row_count,
        weights=batch.weights,
        segment_hashes=batch.segment_hashes,
        label_flags=batch.label_flags,
        positions=batch.positions,
        segment_names=batch.segment_names,
        observations=tuple(item for item in batch.observations if isinstance(item, OpenRows)),
    )


def compute_metrics(rows: ScoredRows, task: str) -> Metrics:
    if task == "binary":
        return _compute_binary_metrics(rows)

    def convert_block(block: ScoredRows) -> tuple[Floats, RowBatch]:
        outputs = block.predictions
        outputs = np.log(outputs.clip(MIN_PROBABILITY)) if task == "multiclass" else outputs
        batch = RowBatch(block.labels, np.empty((0, 0), np.uint32), weights=block.weights)
        return outputs.astype(np.float32), batch

    sums = TASKS[task].evaluate_outputs(map(convert_block, rows.iterate_blocks()))
    return TASKS[task].combine_evaluations([sums])


def _compute_binary_metrics(rows: ScoredRows) -> Metrics:
    """A positive and a negative row with equal predictions count as half an ordered pair."""
    positives, weights = rows.sort_class(is_positive=True)
    higher_weights = np.append(weights[::-1].cumsum()[::-1], 0)
    positive_weight = float(weights.sum())
    sums = np.array([0, weights @ positives, -weights @ np.log(positives), 0])
    for block in rows.iterate_blocks():
        negatives, weights = block.sort_class(is_positive=False)
        pair_weights = higher_weights[positives.searchsorted(negatives, "left")]
        pair_weights += higher_weights[positives.searchsorted(negatives, "right")]
        losses = -np.log1p(-negatives)
        sums += (weights.sum(), weights @ negatives, weights @ losses, weights @ pair_weights / 2)
    negative_weight, prediction_sum, loss_sum, pair_weight = sums.tolist()
    if not (weight := positive_weight + negative_weight):
        return Metrics()
    log_loss = loss_sum / weight
    calibration = prediction_sum / positive_weight if positive_weight else None
    if not (positive_weight and negative_weight):
        return Metrics(log_loss=log_loss, calibration=calibration)
    rates = positive_weight / weight, negative_weight / weight
    entropy = -sum(rate * math.log(rate) for rate in rates)
    auc = pair_weight / positive_weight / negative_weight
    return Metrics(log_loss, log_loss / entropy, auc, calibration)
