"""Local training: row-wise AdaGrad with implicit steps. `RowShape` has the columns.

The accumulators sum the curvature `p * (1 - p)`, which is the expected squared error. It does not
depend on the label, so it does not bias a step.

The sequential learner descends the log loss. One of several shards descends the loss's
Gauss-Newton approximation at the parent version. That is linear in the shard's changes, so the
noise of its large steps cancels in the sum over the shards.
"""

from typing import NamedTuple

import numpy as np

from scatterfit.core.model import LOSS_SCALE, Statistics
from scatterfit.core.rows import RowBatch
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import (
    ONE,
    compute_loss,
    compute_probability,
    mix_bits,
    prefetch_row,
)
from scatterfit.kernels.arrays import Floats, Indices, view_read_only
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel
from scatterfit.kernels.vector import LANE_COUNT
from scatterfit.models.fm.logits import BLOCK_ROW_COUNT, prefetch_block
from scatterfit.models.fm.row_step import (
    RowScratch,
    apply_steps,
    create_row_scratch,
    load_parents,
    prepare_steps,
    sum_fields,
)
from scatterfit.models.fm.shape import FM_SHAPE, FM_WIDTH, RowShape
from scatterfit.models.fm.step_sizes import StepSettings
from scatterfit.models.fm.undo_log import UndoLog, prefetch_saved_parameters, save_values

FM_COLUMN_COUNT = FM_SHAPE.column_count
HASHES_PER_CACHE_LINE = 16
FINAL_DECAY = 0.03
"""The weight of the sequential learner's last row."""


class _Sample(NamedTuple):
    """The rows of a batch that take a step."""

    labels: Floats
    """Of the whole batch."""
    rows: Indices
    hashes: Indices
    """One row for each of `rows`."""
    first_row_index: int


class _Workspace(NamedTuple):
    block: Indices
    """The hash buckets of `BLOCK_ROW_COUNT` rows, and `LANE_COUNT` rows of zeros."""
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
) -> Statistics:
    """Take one step per row, in order, and record each hash bucket in `log` before changing it.

    The sequential learner adds each row's curvature to the accumulators, and other shards add it
    to the round curvatures. `first_row_index` decides the sampling and the decay.
    """
    labels = view_read_only(batch.labels)
    hashes = view_read_only(batch.hashes)
    rows = _select_rows(labels, settings, first_row_index)
    field_count = hashes.shape[1]
    if len(rows) < len(labels):
        hashes = view_read_only(hashes.take(rows, axis=0))
    workspace = _Workspace(
        np.zeros((BLOCK_ROW_COUNT + LANE_COUNT, field_count), np.uint32),
        np.empty(BLOCK_ROW_COUNT * field_count, np.uint32),
        create_row_scratch(field_count),
    )
    train_rows = _train_fm_rows if shape.group_count > 1 else _train_linear_rows
    sample = _Sample(labels, rows, hashes, first_row_index)
    loss, prediction = train_rows(table, sample, settings, log, workspace)
    if loss < 0:
        raise ModelError("training diverged to a non-finite logit; lower the learning rates")
    positive_count = int(np.count_nonzero(labels))
    return Statistics(len(labels), positive_count, loss, scaled_prediction_sum=prediction)


@kernel
def _select_rows(labels: Floats, settings: StepSettings, first_row_index: int) -> Indices:
    """Return the positive rows and a sample of the others."""
    rows = np.empty(len(labels), np.uint32)
    count = 0
    for row in range(len(labels)):
        bits = mix_bits(np.uint64(settings.sampling_key + first_row_index + row)) >> np.uint64(32)
        rows[count] = row
        count += (labels[row] > 0) | (bits < settings.negative_rate * 2.0**32)
    return rows[:count]


@inline_kernel_without_refcounts
def _load_block(
    table: Floats,
    has_factors: bool,
    hashes: Indices,
    settings: StepSettings,
    log: UndoLog,
    workspace: _Workspace,
) -> None:
    """Fill `workspace.block` from the first rows of `hashes`, and log its hash buckets."""
    block = workspace.block[: min(len(hashes), BLOCK_ROW_COUNT)]
    prefetch_block(table, hashes[:BLOCK_ROW_COUNT], block)
    save_values(table, has_factors, log, block, workspace.unsaved)
    if not settings.is_sequential:
        prefetch_saved_parameters(log, block)


@inline_kernel_without_refcounts
def _train_rows(
    table: Floats,
    has_factors: bool,
    sample: _Sample,
    settings: StepSettings,
    log: UndoLog,
    workspace: _Workspace,
) -> tuple[int, int]:
    """Return the scaled sums of the losses and the predictions, or -1 at a non-finite logit."""
    scaled_loss_sum = 0
    prediction_sum = 0
    l2 = settings.l2_regularization
    fields = workspace.fields
    labels, rows, hashes, first_row_index = sample
    for index, row in enumerate(rows):
        if index % BLOCK_ROW_COUNT == 0:
            _load_block(table, has_factors, hashes[index:], settings, log, workspace)
        for field in range(0, hashes.shape[1], HASHES_PER_CACHE_LINE):
            prefetch_row(hashes[min(index + BLOCK_ROW_COUNT, len(rows) - 1)], field)
        hash_buckets = workspace.block[index % BLOCK_ROW_COUNT]
        logit, sums = load_parents(table, has_factors, settings, log, hash_buckets, fields)
        if not np.isfinite(logit):
            return -1, -1
        prediction = compute_probability(np.float64(settings.bias + logit))
        # Among the sampled rows, the odds of a click are higher by 1 / negative_rate.
        probability = prediction / (prediction + (1 - prediction) * settings.negative_rate)
        curvature = np.float32(probability * (1 - probability))
        prepare_steps(table, has_factors, settings, log, sums, curvature, hash_buckets, fields)
        response, change = sum_fields(table, has_factors, settings, hash_buckets, fields)
        loss = compute_loss(prediction, labels[row]) * LOSS_SCALE
        rate = 1.0 if labels[row] else settings.negative_rate
        scaled_loss_sum += int(loss / rate + 0.5)
        prediction_sum += int(prediction / rate * LOSS_SCALE + 0.5)
        decay = (settings.decay_end_index - first_row_index - row) * settings.decay_slope
        # An implicit step does not overshoot its row, however large the step sizes are.
        weight = np.float32(min(max(FINAL_DECAY + decay, FINAL_DECAY), 1.0))
        weight /= ONE + weight * (curvature + l2) * response
        error = weight * (np.float32(probability - labels[row]) + curvature * change)
        terms = error, weight * curvature, weight * l2
        if has_factors and terms[2] == 0:  # A constant keeps this test out of the loop.
            apply_steps(table, has_factors, False, settings, terms, hash_buckets, fields)
        else:
            apply_steps(table, has_factors, True, settings, terms, hash_buckets, fields)
    return scaled_loss_sum, prediction_sum


# Separate kernels make `has_factors` a constant.
@kernel
def _train_fm_rows(
    table: Floats, sample: _Sample, settings: StepSettings, log: UndoLog, workspace: _Workspace
) -> tuple[int, int]:
    # After these checks, the compiler treats the strides as constants.
    assert table.shape[1] == FM_COLUMN_COUNT
    assert log.entry_numbers.shape[1] == FM_COLUMN_COUNT
    assert log.halves.shape[1] == 2 * FM_COLUMN_COUNT
    assert (
        workspace.fields.base_parameters.shape[1] == workspace.fields.gradients.shape[1] == FM_WIDTH
    )
    return _train_rows(table, True, sample, settings, log, workspace)


@kernel
def _train_linear_rows(
    table: Floats, sample: _Sample, settings: StepSettings, log: UndoLog, workspace: _Workspace
) -> tuple[int, int]:
    return _train_rows(table, False, sample, settings, log, workspace)
