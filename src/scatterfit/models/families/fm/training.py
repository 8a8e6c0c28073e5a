"""Local training: row-wise AdaGrad with implicit steps. `RowShape` has the columns.

The accumulators sum the curvature `p * (1 - p)`, which is the expected squared error. It does not
depend on the label, so it does not bias a step.

The sequential learner and a pilot round descend the log loss. Otherwise a shard descends the loss's
Gauss-Newton approximation at the parent version. That is linear in the shard's changes, so the
noise of its large steps cancels in the sum over the shards.

A row's weight multiplies its error and its curvature. Weights often depend on the label, and a
step size that does so biases the model. So the curvature is spread evenly over both labels, and
step sizes and damping treat every lighter row as one of `StepSettings.high_weight`.
"""

from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import LOSS_SCALE, Statistics
from scatterfit.data.batches import select_rows
from scatterfit.data.row_weights import (
    compute_relative_weights,
    count_rows,
    get_negative_rates,
    get_row_indices,
)
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import (
    ONE,
    compute_loss,
    compute_probability,
    prefetch_row,
)
from scatterfit.kernels.arrays import Floats, Indices, view_read_only
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.vector import LANE_COUNT
from scatterfit.models.families.fm import any_rank
from scatterfit.models.families.fm.flat_rows import FlatRows, Lists, flatten_rows, get_offset
from scatterfit.models.families.fm.logits import BLOCK_ROW_COUNT, prefetch_block
from scatterfit.models.families.fm.row_step import (
    Row,
    RowScratch,
    apply_steps,
    create_row_scratch,
    fill_gradients,
    load_parents,
    prepare_steps,
    sum_fields,
)
from scatterfit.models.families.fm.shape import FM_SHAPE, FM_WIDTH, LINEAR_WIDTH, RowShape
from scatterfit.models.families.fm.step_sizes import StepSettings
from scatterfit.models.families.fm.undo_log import UndoLog, prefetch_saved_parameters, save_values

FM_COLUMN_COUNT = FM_SHAPE.column_count
HASHES_PER_CACHE_LINE = 16
FINAL_DECAY = 0.03
"""The weight of the sequential learner's last row."""
MAX_LOGIT_CHANGE = np.float32(4)
"""Of the sequential learner's step on a row above `high_weight`. The log loss is far from
quadratic beyond it."""


class _Sample(NamedTuple):
    """The rows of a batch that take a step."""

    labels: Floats
    weights: Floats
    negative_rates: Floats
    row_indices: NDArray[np.int64]
    """The index of each row in the run, before sampling."""
    rows: FlatRows


class _Workspace(NamedTuple):
    block: Indices
    """The hash buckets of `BLOCK_ROW_COUNT` rows, and `LANE_COUNT` zeros."""
    block_rows: Indices
    """`block` as a matrix, for rows without lists."""
    unsaved: Indices
    """Scratch space for `save_values`."""
    fields: RowScratch


def train_batch(
    table: Floats,
    shape: RowShape,
    batch: RowBatch,
    settings: StepSettings,
    first_row_index: int,
    log: UndoLog,
    earlier_row_count: int = 0,
) -> Statistics:
    """Take one step per row, in order, and record each hash bucket in `log` before changing it.

    The sequential learner adds each row's curvature to the accumulators, and other shards add it
    to the round curvatures. The decay follows `first_row_index`, which counts the rows of the
    earlier rounds, and `earlier_row_count`, which counts those of the task's earlier batches.
    """
    weights = compute_relative_weights(batch, settings.unit_weight)
    counts = count_rows(batch.labels, None if batch.weights is None else weights)
    row_indices = first_row_index + get_row_indices(batch, earlier_row_count)
    if batch.weights is not None and not (has_weight := weights > 0).all():
        batch = select_rows(batch, has_weight)
        weights = weights[has_weight]
        row_indices = row_indices[has_weight]
    rows, lists = flatten_rows(batch, len(table))
    if lists is None and batch.weights is not None:  # The fastest kernel ignores weights too.
        offsets = rows.field_count * np.arange(rows.row_count + 1)
        lists = Lists(np.empty((rows.row_count, 0), np.int32), offsets)
    width = shape.parameter_count
    block_size = BLOCK_ROW_COUNT * rows.max_value_count
    block = np.zeros(block_size + LANE_COUNT, np.uint32)
    workspace = _Workspace(
        block,
        block[:block_size].reshape(BLOCK_ROW_COUNT, rows.max_value_count),
        np.empty(block_size, np.uint32),
        create_row_scratch(rows.max_value_count, FM_WIDTH if shape.is_specialized else width),
    )
    kernels = {FM_WIDTH: _train_fm_rows, LINEAR_WIDTH: _train_linear_rows}
    train_rows = kernels.get(width, _train_rows_of_any_rank)
    labels = view_read_only(batch.labels)
    sample = _Sample(labels, weights, get_negative_rates(batch), row_indices, rows)
    loss, prediction = train_rows(table, sample, lists, settings, log, workspace)
    if loss < 0:
        raise ModelError("training diverged to a non-finite logit; lower the learning rates")
    return msgspec.structs.replace(counts, scaled_loss_sum=loss, scaled_prediction_sum=prediction)


@inline_kernel_without_refcounts
def _load_block(
    table: Floats,
    width: int,
    hashes: Indices,
    settings: StepSettings,
    log: UndoLog,
    workspace: _Workspace,
) -> None:
    """Fill `workspace.block` from `hashes`, and log its hash buckets."""
    block = workspace.block[: len(hashes)]
    prefetch_block(table, hashes, block)
    if width > FM_WIDTH:
        any_rank.prefetch_later_lines(table, block)
    save_values(table, width, log, block, workspace.unsaved)
    if settings.is_linearized:
        prefetch_saved_parameters(log, block)


@inline_kernel
def compute_curvatures(
    probability: float, label: np.float32, settings: StepSettings
) -> tuple[np.float32, np.float32]:
    """Return a row's curvature per weight, and the curvature of a row of `high_weight`.

    Rows of either label's mean weight get equal curvatures, and the expected sum is unchanged.
    """
    curvature = probability * (1 - probability)
    ratio = settings.class_weight_ratio
    curvature /= probability + (1 - probability) * ratio
    high_curvature = np.float32(settings.high_weight * curvature * min(ratio, 1.0))
    return np.float32(curvature if label else curvature * ratio), high_curvature


@inline_kernel_without_refcounts
def _train_rows(
    table: Floats,
    width: int,
    is_specialized: bool,
    sample: _Sample,
    lists: Lists | None,
    settings: StepSettings,
    log: UndoLog,
    workspace: _Workspace,
) -> tuple[int, int]:
    """Return the scaled sums of the losses and the predictions, or -1 at a non-finite logit."""
    has_factors = width > LINEAR_WIDTH
    scaled_loss_sum = 0
    prediction_sum = 0
    l2 = settings.l2_regularization
    fields = workspace.fields
    labels, weights, negative_rates, row_indices, rows = sample
    block_start = 0
    for index, row_index in enumerate(row_indices):
        start = get_offset(rows, lists, index)
        next_start = get_offset(rows, lists, index + BLOCK_ROW_COUNT)
        if index % BLOCK_ROW_COUNT == 0:
            block_start = start
            _load_block(table, width, rows.hashes[start:next_start], settings, log, workspace)
        if lists is None:  # With a constant length, the compiler prepares each pass only once.
            hash_buckets = workspace.block_rows[index % BLOCK_ROW_COUNT]
            row = Row(hash_buckets, len(hash_buckets), index)
        else:
            end = lists.offsets[index + 1]
            hash_buckets = workspace.block[start - block_start : end - block_start]
            row = Row(hash_buckets, rows.field_count, index)
        for offset in range(0, len(hash_buckets), HASHES_PER_CACHE_LINE):
            prefetch_row(rows.hashes, next_start + offset)
        if is_specialized:
            logit, sums = load_parents(table, has_factors, settings, log, row, lists, fields)
        else:
            logit = any_rank.load_parents(table, settings, log, row, lists, fields)
        if not np.isfinite(logit):
            return -1, -1
        prediction = compute_probability(np.float64(settings.bias + logit))
        # Among the sampled rows, the odds of a click are higher by 1 / negative_rate.
        negative_rate = np.float64(negative_rates[index])
        probability = prediction / (prediction + (1 - prediction) * negative_rate)
        label = labels[index]
        if lists is None:
            row_weight = high_weight = ONE
            curvature = step_curvature = np.float32(probability * (1 - probability))
        else:
            row_weight = weights[index]
            high_weight = settings.high_weight
            curvature, high_curvature = compute_curvatures(probability, label, settings)
            step_curvature = max(row_weight * curvature, high_curvature)
        if is_specialized:
            fill_gradients(has_factors, sums, row, lists, fields)
        prepare_steps(table, width, settings, log, step_curvature, row, lists, fields)
        response, change = (
            sum_fields(table, has_factors, settings, hash_buckets, lists, fields)
            if is_specialized
            else any_rank.sum_fields(table, settings, hash_buckets, fields)
        )
        loss = compute_loss(prediction, label) * LOSS_SCALE
        rate = 1.0 if label else negative_rate
        scaled_loss_sum += int(row_weight * loss / rate + 0.5)
        prediction_sum += int(row_weight * prediction / rate * LOSS_SCALE + 0.5)
        error = np.float32(probability - label) + curvature * change
        stiffness = step_curvature + max(row_weight, high_weight) * l2
        if row_weight > high_weight and not settings.is_linearized:
            stiffness = max(stiffness, row_weight * abs(error) / MAX_LOGIT_CHANGE)
        # If the row count was underestimated, the steps grow again after the expected end.
        decay = abs(settings.decay_end_index - row_index) * settings.decay_slope
        # An implicit step does not overshoot its row, however large the step sizes are.
        weight = np.float32(min(FINAL_DECAY + decay, 1.0))
        weight = row_weight * weight / (ONE + weight * stiffness * response)
        terms = weight * error, weight * curvature, weight * l2
        if not is_specialized:
            any_rank.apply_steps(table, settings, terms, hash_buckets, fields)
        elif has_factors and terms[2] == 0:  # A constant keeps this test out of the loop.
            apply_steps(table, has_factors, False, settings, terms, hash_buckets, fields)
        else:
            apply_steps(table, has_factors, True, settings, terms, hash_buckets, fields)
    return scaled_loss_sum, prediction_sum


# Separate kernels make `width` and `is_specialized` constants.
@kernel
def _train_fm_rows(
    table: Floats,
    sample: _Sample,
    lists: Lists | None,
    settings: StepSettings,
    log: UndoLog,
    workspace: _Workspace,
) -> tuple[int, int]:
    # After these checks, the compiler treats the strides as constants.
    assert table.shape[1] == FM_COLUMN_COUNT
    assert log.entry_numbers.shape[1] == FM_COLUMN_COUNT
    assert log.halves.shape[1] == 2 * FM_COLUMN_COUNT
    assert (
        workspace.fields.base_parameters.shape[1] == workspace.fields.gradients.shape[1] == FM_WIDTH
    )
    return _train_rows(table, FM_WIDTH, True, sample, lists, settings, log, workspace)


@kernel
def _train_linear_rows(
    table: Floats,
    sample: _Sample,
    lists: Lists | None,
    settings: StepSettings,
    log: UndoLog,
    workspace: _Workspace,
) -> tuple[int, int]:
    return _train_rows(table, LINEAR_WIDTH, True, sample, lists, settings, log, workspace)


@kernel
def _train_rows_of_any_rank(
    table: Floats,
    sample: _Sample,
    lists: Lists | None,
    settings: StepSettings,
    log: UndoLog,
    workspace: _Workspace,
) -> tuple[int, int]:
    width = workspace.fields.gradients.shape[1]
    return _train_rows(table, width, False, sample, lists, settings, log, workspace)
