"""Local training: row-wise AdaGrad with implicit steps. `RowShape` has the columns.

The accumulators sum the curvature `p * (1 - p)`, which is the expected squared error. It does not
depend on the label, so it does not bias a step.

The sequential learner descends the log loss. One of several shards descends the loss's
Gauss-Newton approximation at the parent version. That is linear in the shard's changes, so the
noise of its large steps cancels in the sum over the shards.
"""

from typing import NamedTuple

import numpy as np

from scatterfit.data.interface import RowBatch
from scatterfit.errors import ModelError
from scatterfit.kernels import inline_kernel, kernel
from scatterfit.models.arithmetic import compute_loss, compute_probability, mix_bits, prefetch_row
from scatterfit.models.arrays import Floats, Indices, view_read_only
from scatterfit.models.interface import LOSS_SCALE, Statistics
from scatterfit.models.logits import ZERO, combine_sums, get_hash_bucket, load_parameters
from scatterfit.models.shape import FACTOR_COUNT, FM_SHAPE, LINEAR_SHAPE, RowShape
from scatterfit.models.step_sizes import StepSettings, compute_inverse_step
from scatterfit.models.undo_log import (
    UndoLog,
    load_linear_accumulator,
    load_saved_parameters,
    save_values,
)
from scatterfit.models.vector import (
    Vector,
    blend_vectors,
    fill_vector,
    get_lane,
    load_vector,
    store_vector,
    sum_rest,
)

FM_WIDTH, FM_PROGRESS = FM_SHAPE.parameter_count, FM_SHAPE.value_count
LINEAR_WIDTH, LINEAR_PROGRESS = LINEAR_SHAPE.parameter_count, LINEAR_SHAPE.value_count
ONE = np.float32(1)
TABLE_PREFETCH_DISTANCE, LOG_PREFETCH_DISTANCE = 5, 2
FINAL_DECAY = 0.03
"""The weight of the sequential learner's last row."""


class _Fields(NamedTuple):
    """Scratch space for the fields of one row."""

    hash_buckets: Indices
    parents: Floats
    """The parameters at which the loss is linearized."""
    gradients: Floats
    norms: Floats
    """The mean squared gradient of the logit with respect to the factors."""
    linear_steps: Floats
    factor_steps: Floats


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
    to the progress columns. `first_row_index` decides the sampling and the decay.
    """
    labels, hashes = view_read_only(batch.labels), view_read_only(batch.hashes)
    count = hashes.shape[1]
    sizes = ((count, FM_WIDTH), (count, FM_WIDTH), count, count, count)
    fields = _Fields(np.zeros(count, np.uint32), *(np.zeros(size, np.float32) for size in sizes))
    train_rows = _train_fm_rows if shape.group_count > 1 else _train_linear_rows
    loss, prediction = train_rows(table, labels, hashes, settings, first_row_index, log, fields)
    if loss < 0:
        raise ModelError("training diverged to a non-finite logit; lower the learning rates")
    positive_count = int(np.count_nonzero(labels))
    return Statistics(len(labels), positive_count, loss, scaled_prediction_sum=prediction)


@inline_kernel
def _select_rows(labels: Floats, settings: StepSettings, first_row_index: int) -> Indices:
    """Return the positive rows and a sample of the others."""
    rows, count = np.empty(len(labels), np.uint32), 0
    for row in range(len(labels)):
        bits = mix_bits(np.uint64(settings.sampling_key + first_row_index + row)) >> np.uint64(32)
        rows[count] = row
        count += (labels[row] > 0) | (bits < settings.negative_rate * 2.0**32)
    return rows[:count]


@inline_kernel
def _load_fields(
    table: Floats,
    has_factors: bool,
    is_sequential: bool,
    hashes: Indices,
    rows: tuple[np.uint32, np.uint32, np.uint32],
    log: UndoLog,
    fields: _Fields,
) -> tuple[np.float32, Vector]:
    """Log the first of `rows`, prefetch the others, and return its logit and parameter sums."""
    sums = squares = fill_vector(ZERO, ZERO)
    for field in range(hashes.shape[1]):
        prefetched = get_hash_bucket(table, hashes[rows[2], field])
        prefetch_row(table, prefetched)
        if not has_factors:  # A row of 3 columns can end in the next cache line.
            prefetch_row(table, prefetched + np.uint64(log.is_inline))
        hash_bucket = fields.hash_buckets[field] = get_hash_bucket(table, hashes[rows[0], field])
        save_values(table, has_factors, log, hash_bucket)
        if is_sequential:
            parent = load_parameters(table, has_factors, hash_bucket)
        else:
            later_hash_bucket = get_hash_bucket(table, hashes[rows[1], field])
            parent = load_saved_parameters(has_factors, log, hash_bucket, later_hash_bucket)
        store_vector(fields.parents, field, 0, parent)
        sums, squares = sums + parent, squares + parent * parent
    return combine_sums(sums, squares), sums


@inline_kernel
def _prepare_steps(
    table: Floats,
    has_factors: bool,
    settings: StepSettings,
    sums: Vector,
    curvature: np.float32,
    log: UndoLog,
    fields: _Fields,
) -> tuple[np.float32, np.float32]:
    """Fill the gradients and step sizes.

    Returns the logit's change by the earlier steps, and by a step on an error of -1.
    """
    hash_buckets, parents, gradients, norms, linear_steps, factor_steps = fields
    progress = FM_PROGRESS if has_factors else LINEAR_PROGRESS
    changes, amplification = fill_vector(ZERO, ZERO), settings.amplification
    for field in range(np.uint64(len(hash_buckets))):
        hash_bucket, parent = hash_buckets[field], load_vector(parents, field, 0)
        gradient = blend_vectors(fill_vector(ONE, ONE), sums - parent)
        changes = changes + gradient * (load_parameters(table, has_factors, hash_bucket) - parent)
        local_sum = table[hash_bucket, progress] + curvature
        accumulator = load_linear_accumulator(table, has_factors, log, hash_bucket)
        linear_steps[field] = accumulator + amplification * local_sum
        if has_factors:
            store_vector(gradients, field, 0, gradient)
            norms[field] = sum_rest(gradient * gradient) * np.float32(1 / FACTOR_COUNT)
            local_sum = table[hash_bucket, progress + 1] + curvature * norms[field]
            factor_steps[field] = table[hash_bucket, FM_WIDTH + 1] + amplification * local_sum
    # In loops of their own, the roots are vectorized.
    for field in range(np.uint64(len(hash_buckets))):
        linear_steps[field] = ONE / compute_inverse_step(settings.linear, linear_steps[field])
    for field in range(len(hash_buckets) if has_factors else 0):
        factor_steps[field] = ONE / compute_inverse_step(settings.factor, factor_steps[field])
    response = ZERO
    for field in range(np.uint64(len(hash_buckets))):
        factor_response = np.float32(FACTOR_COUNT) * factor_steps[field] * norms[field]
        response += linear_steps[field] + factor_response
    return get_lane(changes, 0) + sum_rest(changes), response


@inline_kernel
def _apply_steps(
    table: Floats,
    has_factors: bool,
    curvature_column: int,
    error: np.float32,
    curvature: np.float32,
    penalty: np.float32,
    fields: _Fields,
) -> None:
    hash_buckets, _, gradients, norms, linear_steps, factor_steps = fields
    for field in range(np.uint64(len(hash_buckets))):
        hash_bucket = hash_buckets[field]
        table[hash_bucket, curvature_column] += curvature + penalty
        if has_factors:
            table[hash_bucket, curvature_column + 1] += curvature * norms[field] + penalty
            parameters = load_vector(table, hash_bucket, 0)
            gradient = fill_vector(error, error) * load_vector(gradients, field, 0)
            gradient = gradient + fill_vector(penalty, penalty) * parameters
            change = fill_vector(linear_steps[field], factor_steps[field]) * gradient
            store_vector(table, hash_bucket, 0, parameters - change)
        else:
            table[hash_bucket, 0] -= linear_steps[field] * (error + penalty * table[hash_bucket, 0])


@inline_kernel
def _train_rows(
    table: Floats,
    has_factors: bool,
    labels: Floats,
    hashes: Indices,
    settings: StepSettings,
    first_row_index: int,
    log: UndoLog,
    fields: _Fields,
) -> tuple[int, int]:
    """Return the scaled sums of the losses and the predictions, or -1 at a non-finite logit."""
    rows, scaled_loss_sum, prediction_sum = _select_rows(labels, settings, first_row_index), 0, 0
    is_sequential, l2 = settings.is_sequential, settings.l2_regularization
    column = FM_WIDTH if has_factors else LINEAR_WIDTH
    if not is_sequential:
        column = FM_PROGRESS if has_factors else LINEAR_PROGRESS
    for index, row in enumerate(rows):
        next_row = rows[min(index + LOG_PREFETCH_DISTANCE, len(rows) - 1)]
        later_row = rows[min(index + TABLE_PREFETCH_DISTANCE, len(rows) - 1)]
        logit, sums = _load_fields(
            table, has_factors, is_sequential, hashes, (row, next_row, later_row), log, fields
        )
        if not np.isfinite(logit):
            return -1, -1
        probability = compute_probability(np.float64(settings.bias + logit))
        loss = compute_loss(probability, labels[row]) * LOSS_SCALE
        scaled_loss_sum += int((loss if labels[row] else loss / settings.negative_rate) + 0.5)
        prediction = probability if labels[row] else probability / settings.negative_rate
        prediction_sum += int(prediction * LOSS_SCALE + 0.5)
        # Among the sampled rows, the odds of a click are higher by 1 / negative_rate.
        probability /= probability + (1 - probability) * settings.negative_rate
        curvature = np.float32(probability * (1 - probability))
        change, response = _prepare_steps(
            table, has_factors, settings, sums, curvature, log, fields
        )
        decay = (settings.decay_end_index - first_row_index - row) * settings.decay_slope
        # An implicit step does not overshoot its row, however large the step sizes are.
        weight = np.float32(min(max(FINAL_DECAY + decay, FINAL_DECAY), 1.0))
        weight /= ONE + weight * (curvature + l2) * response
        error = weight * (np.float32(probability - labels[row]) + curvature * change)
        _apply_steps(table, has_factors, column, error, weight * curvature, weight * l2, fields)
    return scaled_loss_sum, prediction_sum


# Separate kernels make `has_factors` a constant.
@kernel
def _train_fm_rows(
    table: Floats,
    labels: Floats,
    hashes: Indices,
    settings: StepSettings,
    first_row_index: int,
    log: UndoLog,
    fields: _Fields,
) -> tuple[int, int]:
    return _train_rows(table, True, labels, hashes, settings, first_row_index, log, fields)


@kernel
def _train_linear_rows(
    table: Floats,
    labels: Floats,
    hashes: Indices,
    settings: StepSettings,
    first_row_index: int,
    log: UndoLog,
    fields: _Fields,
) -> tuple[int, int]:
    return _train_rows(table, False, labels, hashes, settings, first_row_index, log, fields)
