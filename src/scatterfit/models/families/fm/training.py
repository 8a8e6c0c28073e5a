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

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.batches import select_rows
from scatterfit.data.row_weights import (
    compute_relative_weights,
    count_rows,
    get_negative_rates,
    get_row_indices,
)
from scatterfit.kernels.arithmetic import (
    ONE,
    compute_probability,
    prefetch_row,
)
from scatterfit.kernels.arrays import Floats, Indices, view_read_only
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.vector import LANE_COUNT, load_vector, store_vector
from scatterfit.models.families.fm import any_rank
from scatterfit.models.families.fm.flat_rows import (
    FlatRows,
    Lists,
    count_dimensions,
    create_empty_lists,
    flatten_rows,
    get_offset,
)
from scatterfit.models.families.fm.logits import BLOCK_ROW_COUNT, prefetch_block
from scatterfit.models.families.fm.progressive_loss import (
    Predictions,
    add_progressive_sums,
    create_divergence_error,
)
from scatterfit.models.families.fm.row_step import (
    Row,
    RowScratch,
    StepTerms,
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
    sums: Floats
    """Per row of a block, the sum of its fields' `base_parameters`."""
    predictions: Predictions
    """One for each row of the batch."""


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
        lists = create_empty_lists(rows)
    width = shape.parameter_count
    block_size = BLOCK_ROW_COUNT * rows.max_value_count
    block = np.zeros(block_size + LANE_COUNT, np.uint32)
    workspace = _Workspace(
        block,
        block[:block_size].reshape(BLOCK_ROW_COUNT, rows.max_value_count),
        np.empty(block_size, np.uint32),
        create_row_scratch(rows.max_value_count, FM_WIDTH if shape.is_specialized else width),
        np.empty((BLOCK_ROW_COUNT, FM_WIDTH), np.float32),
        np.empty(rows.row_count),
    )
    kernels = {FM_WIDTH: _train_fm_rows, LINEAR_WIDTH: _train_linear_rows}
    train_rows = kernels.get(width, _train_rows_of_any_rank)
    labels = view_read_only(batch.labels)
    negative_rates = view_read_only(get_negative_rates(batch))
    sample = _Sample(labels, weights, negative_rates, row_indices, rows)
    if not train_rows(table, sample, lists, settings, log, workspace):
        raise create_divergence_error()
    return add_progressive_sums(counts, labels, weights, negative_rates, workspace.predictions)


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
def _locate_row(
    rows: FlatRows, lists: Lists | None, index: int, group_start: int, workspace: _Workspace
) -> tuple[Row, RowScratch]:
    """Return a row of the loaded block, and scratch space with its own `base_parameters`."""
    start = get_offset(rows, lists, index)
    if lists is None:  # With a constant length, the compiler prepares each pass only once.
        hash_buckets = workspace.block_rows[index & (BLOCK_ROW_COUNT - 1)]
        row = Row(hash_buckets, len(hash_buckets), index)
    else:
        block_start = lists.offsets[index & -BLOCK_ROW_COUNT]
        hash_buckets = workspace.block[start - block_start : lists.offsets[index + 1] - block_start]
        row = Row(hash_buckets, rows.field_count, index)
    parameters = workspace.fields.base_parameters[start - get_offset(rows, lists, group_start) :]
    return row, RowScratch(parameters, *workspace.fields[1:])


@inline_kernel_without_refcounts
def _predict_rows(
    table: Floats,
    width: int,
    is_specialized: bool,
    rows: FlatRows,
    lists: Lists | None,
    settings: StepSettings,
    log: UndoLog,
    workspace: _Workspace,
    start: int,
    end: int,
) -> bool:
    """Fill the parents, sums and predictions of some rows. Return whether the logits are finite."""
    predictions = workspace.predictions[start:end]
    for index in range(start, end):
        row, fields = _locate_row(rows, lists, index, start, workspace)
        if is_specialized:
            has_factors = width > LINEAR_WIDTH
            logit, sums = load_parents(table, has_factors, settings, log, row, lists, fields)
            store_vector(workspace.sums, index - start, 0, sums)
        else:
            logit = any_rank.load_parents(table, settings, log, row, lists, fields)
        if not np.isfinite(logit):
            return False
        predictions.flat[index - start] = settings.bias + logit
    for index in range(len(predictions)):
        predictions[index] = compute_probability(predictions[index])
    return True


@inline_kernel_without_refcounts
def _update_row(
    table: Floats,
    width: int,
    is_specialized: bool,
    sample: _Sample,
    lists: Lists | None,
    settings: StepSettings,
    log: UndoLog,
    workspace: _Workspace,
    group_start: int,
    index: int,
) -> None:
    has_factors = width > LINEAR_WIDTH
    l2 = settings.l2_regularization
    row, fields = _locate_row(sample.rows, lists, index, group_start, workspace)
    hash_buckets = row.hash_buckets
    next_start = get_offset(sample.rows, lists, index + BLOCK_ROW_COUNT)
    for offset in range(0, len(hash_buckets), HASHES_PER_CACHE_LINE):
        prefetch_row(sample.rows.hashes, next_start + offset)
    prediction, label = workspace.predictions.flat[index], sample.labels.flat[index]
    # Among the sampled rows, the odds of a click are higher by 1 / negative_rate.
    negative_rate = np.float64(sample.negative_rates.flat[index])
    probability = prediction / (prediction + (1 - prediction) * negative_rate)
    if lists is None:
        row_weight = high_weight = ONE
        curvature = step_curvature = np.float32(probability * (1 - probability))
    else:
        row_weight = sample.weights.flat[index]
        high_weight = settings.high_weight
        curvature, high_curvature = compute_curvatures(probability, label, settings)
        step_curvature = max(row_weight * curvature, high_curvature)
    if is_specialized:
        sums = load_vector(workspace.sums, index - group_start, 0)
        fill_gradients(has_factors, sums, row, lists, fields)
    prepare_steps(table, width, settings, log, step_curvature, row, lists, fields)
    response, change = (
        sum_fields(table, has_factors, settings, hash_buckets, lists, fields)
        if is_specialized
        else any_rank.sum_fields(table, settings, hash_buckets, fields)
    )
    error = np.float32(probability - label) + curvature * change
    stiffness = step_curvature + max(row_weight, high_weight) * l2
    if row_weight > high_weight and not settings.is_linearized:
        stiffness = max(stiffness, row_weight * abs(error) / MAX_LOGIT_CHANGE)
    # If the row count was underestimated, the steps grow again after the expected end.
    decay = abs(settings.decay_end_index - sample.row_indices.flat[index]) * settings.decay_slope
    # An implicit step does not overshoot its row, however large the step sizes are.
    weight = np.float32(min(FINAL_DECAY + decay, 1.0))
    weight = row_weight * weight / (ONE + weight * stiffness * response)
    terms = StepTerms(weight * error, weight * curvature, weight * l2, weight * l2)
    if not is_specialized:
        any_rank.apply_steps(table, settings, terms, hash_buckets, count_dimensions(lists), fields)
    elif has_factors and terms.penalty == 0:  # A constant keeps this test out of the loop.
        apply_steps(table, has_factors, False, settings, terms, hash_buckets, lists, fields)
    else:
        apply_steps(table, has_factors, True, settings, terms, hash_buckets, lists, fields)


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
) -> bool:
    """Return False at a non-finite logit."""
    rows = sample.rows
    # A linearized prediction depends only on the parent version, so those of a whole block are
    # computed in vectors, and are not part of the dependency chain from one step to the next.
    group_size = BLOCK_ROW_COUNT if is_specialized and settings.is_linearized else 1
    for start in range(0, rows.row_count, group_size):
        if start % BLOCK_ROW_COUNT == 0:
            block_end = get_offset(rows, lists, start + BLOCK_ROW_COUNT)
            hashes = rows.hashes[get_offset(rows, lists, start) : block_end]
            _load_block(table, width, hashes, settings, log, workspace)
        end = min(start + group_size, rows.row_count)
        if not _predict_rows(
            table, width, is_specialized, rows, lists, settings, log, workspace, start, end
        ):
            return False
        for index in range(start, end):
            _update_row(
                table, width, is_specialized, sample, lists, settings, log, workspace, start, index
            )
    return True


# Separate kernels make `width` and `is_specialized` constants.
@kernel
def _train_fm_rows(
    table: Floats,
    sample: _Sample,
    lists: Lists | None,
    settings: StepSettings,
    log: UndoLog,
    workspace: _Workspace,
) -> bool:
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
) -> bool:
    return _train_rows(table, LINEAR_WIDTH, True, sample, lists, settings, log, workspace)


@kernel
def _train_rows_of_any_rank(
    table: Floats,
    sample: _Sample,
    lists: Lists | None,
    settings: StepSettings,
    log: UndoLog,
    workspace: _Workspace,
) -> bool:
    width = workspace.fields.gradients.shape[1]
    return _train_rows(table, width, False, sample, lists, settings, log, workspace)
