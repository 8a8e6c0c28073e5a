"""Local training in minibatches: RMSProp for the dense layers, and AdaGrad for the table.

The derivatives of all logits are those at the start of the minibatch. A row's weight multiplies its
error and its curvature, as in type `fm`.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.row_weights import (
    compute_relative_weights,
    count_rows,
    get_negative_rates,
    get_row_indices,
)
from scatterfit.kernels.arithmetic import compute_probability, prefetch_row
from scatterfit.kernels.arrays import Floats, Indices, view_read_only
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel_without_refcounts
from scatterfit.models.delays.counts import MIN_PROBABILITY, Exposures
from scatterfit.models.families.deepfm.any_rank import shrink_row, update_row
from scatterfit.models.families.deepfm.dense_step import (
    INPUT_BLOCK_ROW_COUNT,
    DenseState,
    RmsPropStep,
    exceeds_cache,
    fill_derivatives,
    fill_input_derivatives,
    run_forward_pass,
    update_layers,
)
from scatterfit.models.families.deepfm.embedding_step import (
    fill_slopes,
    shrink_embeddings,
    update_embeddings,
)
from scatterfit.models.families.deepfm.logits import (
    Minibatch,
    allocate_minibatch,
    embed_rows,
    get_kernel_width,
)
from scatterfit.models.families.deepfm.row_step import RowTerms, StepScratch, allocate_step_scratch
from scatterfit.models.families.fm.flat_rows import (
    FlatRows,
    Lists,
    count_dimensions,
    flatten_rows,
    get_offset,
)
from scatterfit.models.families.fm.progressive_loss import (
    Predictions,
    add_progressive_sums,
    create_divergence_error,
)
from scatterfit.models.families.fm.row_step import Row
from scatterfit.models.families.fm.shape import FM_WIDTH
from scatterfit.models.families.fm.step_sizes import StepSettings
from scatterfit.models.families.fm.training import FM_COLUMN_COUNT, compute_curvatures
from scatterfit.models.families.fm.undo_log import UndoLog, save_values
from scatterfit.models.network.rounds import RoundPlan, compute_step_scale

MIN_MOMENT_STEP_COUNT = 1000.0
MAX_MOMENT_STEP_COUNT = 50_000.0
"""RMSProp's second moments average this many steps of all shards, and at least two rounds. With
fewer, a rarely active unit follows the sign of its gradient and drifts: see journal/deepfm.md."""
MIN_MEAN_SHARE = 1e-4


class _Workspace(NamedTuple):
    minibatch: Minibatch
    errors: Floats
    """One row, as `update_layers` expects it."""
    curvatures: Floats
    predictions: Predictions
    """One for each row of the batch."""
    unsaved: Indices
    """Scratch space for `save_values`."""
    scratch: StepScratch


class _Sample(NamedTuple):
    labels: Floats
    weights: Floats
    negative_rates: Floats
    rows: FlatRows
    row_indices: NDArray[np.int64]
    """The index of each row in the task, before sampling."""
    start_shares: Floats
    end_shares: Floats
    """Those of `Exposures`, or empty if each row is trained on its whole window."""


def train_batch(
    dense: DenseState,
    settings: StepSettings,
    plan: RoundPlan,
    table: Floats,
    batch: RowBatch,
    first_row_index: int,
    log: UndoLog,
    width: int = FM_WIDTH,
    exposures: Exposures | None = None,
) -> Statistics:
    """Take one step per `plan.batch_size` rows, and one for the remainder.

    `first_row_index` counts the task's earlier rows. `log` records each changed hash bucket.
    With `exposures`, the result is that of equivalent closed rows, including the unsampled ones.
    """
    labels = view_read_only(batch.labels)
    weights = compute_relative_weights(batch, settings.unit_weight)
    rows, lists = flatten_rows(batch, len(table))
    minibatch = allocate_minibatch(dense.network, rows, plan.batch_size, width)
    workspace = _Workspace(
        minibatch=minibatch,
        errors=np.zeros((1, len(dense.derivatives)), np.float32),
        curvatures=np.empty_like(minibatch.logits),
        predictions=np.empty(rows.row_count),
        unsaved=np.empty_like(minibatch.hash_buckets),
        scratch=allocate_step_scratch(rows.max_value_count, width),
    )
    negative_rates = view_read_only(get_negative_rates(batch))
    row_indices = get_row_indices(batch, first_row_index)
    targets = labels if exposures is None else view_read_only(exposures.labels)
    shares = np.empty((2, 0), np.float32) if exposures is None else exposures[:2]
    sample = _Sample(targets, weights, negative_rates, rows, row_indices, shares[0], shares[1])
    kernel_width = get_kernel_width(width)
    if not _train_rows(table, kernel_width, dense, settings, plan, sample, lists, log, workspace):
        raise create_divergence_error()
    predictions = workspace.predictions
    if exposures is not None:
        weights = weights * exposures.compute_equivalent_weights(predictions)
        counts = count_rows(targets, np.where(targets, weights, weights / negative_rates))
    else:
        counts = count_rows(labels, None if batch.weights is None else weights)
    return add_progressive_sums(counts, targets, weights, negative_rates, predictions)


@kernel_without_refcounts
def _fill_errors(
    settings: StepSettings,
    negative_target: float,
    sample: _Sample,
    start: int,
    end: int,
    workspace: _Workspace,
) -> bool:
    """Also fill the curvatures and the predictions. Return whether all logits are finite."""
    labels, weights = sample.labels[start:end], sample.weights[start:end]
    negative_rates = sample.negative_rates[start:end]
    logits, errors = workspace.minibatch.logits, workspace.errors[0]
    predictions = workspace.predictions[start:end]
    is_finite = True
    # The compiler vectorizes these loops only if they are separate.
    for row in range(len(labels)):
        is_finite &= np.isfinite(logits[row])
        predictions[row] = compute_probability(np.float64(settings.bias + logits[row]))
    for row in range(len(labels)):
        label, weight, prediction = labels[row], weights[row], predictions[row]
        # Among the sampled rows, the odds of a click are higher by 1 / negative_rate.
        probability = prediction / (prediction + (1 - prediction) * negative_rates[row])
        errors[row] = weight * (probability - (label if label else negative_target))
        workspace.curvatures[row] = weight * compute_curvatures(probability, label, settings)[0]
    errors[len(labels) :] = 0
    if len(sample.end_shares):
        _fill_interval_errors(settings, negative_target, sample, start, end, workspace)
    return is_finite


@kernel_without_refcounts
def _fill_interval_errors(
    settings: StepSettings,
    negative_target: float,
    sample: _Sample,
    start: int,
    end: int,
    workspace: _Workspace,
) -> None:
    """Replace the errors and curvatures by those of an event within each row's interval.

    A row without an earlier event has one in it with the odds `p (end - start) / (1 - p end)`. The
    likelihoods of a row's consecutive intervals multiply to that of its whole window.
    """
    for row in range(start, end):
        label, weight, prediction = (
            sample.labels[row],
            sample.weights[row],
            workspace.predictions[row],
        )
        share = np.float64(sample.end_shares[row] - sample.start_shares[row])
        remainder = max(1 - prediction * sample.end_shares[row], MIN_PROBABILITY)
        mass = prediction * share
        probability = mass / (mass + remainder * sample.negative_rates[row])
        slope = max(1 - prediction, MIN_PROBABILITY) / remainder  # Of those log odds by the logit.
        error = probability - (label if label else negative_target * share)
        curvature = compute_curvatures(probability, label, settings)[0]
        workspace.errors[0, row - start] = weight * slope * error
        workspace.curvatures[row - start] = weight * slope * slope * curvature


@kernel_without_refcounts
def _update_table(
    table: Floats,
    width: int | None,
    settings: StepSettings,
    step_scale: np.float32,
    sample: _Sample,
    lists: Lists | None,
    first_row: int,
    row_count: int,
    dense: DenseState,
    workspace: _Workspace,
) -> None:
    rows, minibatch, scratch = sample.rows, workspace.minibatch, workspace.scratch
    # After these checks, the compiler treats the strides as constants.
    assert width is not None or table.shape[1] == FM_COLUMN_COUNT
    assert width is not None or scratch.slopes.shape[1] == FM_WIDTH
    first_offset = get_offset(rows, lists, first_row)
    is_large = exceeds_cache(dense.network)
    block_size = INPUT_BLOCK_ROW_COUNT if is_large else row_count
    block_end = block_start = 0
    for index in range(row_count):
        if index == block_end:
            block_start, block_end = index, min(index + block_size, row_count)
            fill_input_derivatives(dense, block_start, block_end)
        derivatives = dense.derivatives[index - block_start :]
        start = get_offset(rows, lists, first_row + index) - first_offset
        end = get_offset(rows, lists, first_row + index + 1) - first_offset
        row = Row(minibatch.hash_buckets[start:end], rows.field_count, first_row + index)
        if is_large:  # The layers have displaced the next row's hash buckets.
            for hash_bucket in minibatch.hash_buckets[end : 2 * end - start].flat:
                prefetch_row(table, hash_bucket)
        terms = RowTerms(workspace.errors[0, index], workspace.curvatures[index], step_scale)
        if width is not None:
            arrays = minibatch.activations[index], minibatch.field_sums[index], derivatives[0]
            update_row(table, settings, row, lists, arrays, terms, scratch)
        else:
            products = fill_slopes(minibatch, derivatives, index, row, lists, scratch.slopes)
            update_embeddings(table, settings, row.hash_buckets, terms, products, scratch)
        if settings.l2_regularization:
            penalty = step_scale * sample.weights[first_row + index] * settings.l2_regularization
            first_dimension = len(row.hash_buckets) - count_dimensions(lists)
            _shrink_rows(table, width, settings, row.hash_buckets[:first_dimension], penalty)
            if lists is not None:  # A dimension has the same share of the penalty as of the loss.
                for dimension, value in enumerate(lists.vector_values[row.number]):
                    hash_buckets = row.hash_buckets[first_dimension + dimension :][:1]
                    _shrink_rows(table, width, settings, hash_buckets, value * value * penalty)


@inline_kernel_without_refcounts
def _shrink_rows(
    table: Floats,
    width: int | None,
    settings: StepSettings,
    hash_buckets: Indices,
    penalty: np.float32,
) -> None:
    if width is not None:
        shrink_row(table, width, settings, hash_buckets, penalty)
    else:
        shrink_embeddings(table, settings, hash_buckets, penalty)


@inline_kernel_without_refcounts
def _compute_moment_weight(plan: RoundPlan, first_index: int, last_index: int) -> np.float32:
    """Return the share of a minibatch in the second moments, from the indices of its rows.

    The moments average the same number of input rows at any sampling rate.
    """
    max_count = max(MAX_MOMENT_STEP_COUNT / plan.shard_count, 2 * plan.step_count)
    max_count = min(max(max_count, MIN_MOMENT_STEP_COUNT), MAX_MOMENT_STEP_COUNT)
    count = min(plan.earlier_step_count + (last_index + 1) / plan.batch_size, max_count)
    return np.float32(min((last_index + 1 - first_index) / plan.batch_size / count, 1.0))


@inline_kernel_without_refcounts
def _normalize_exposure(
    step: RmsPropStep, sample: _Sample, start: int, end: int, errors: Floats
) -> RmsPropStep:
    """Keep the second moments in units of whole windows, and scale `errors` for the result.

    RMSProp would otherwise take full steps on short intervals, whose gradients are mostly noise.
    """
    total = np.float32(0)
    for row in range(start, end):
        total += sample.end_shares[row] - sample.start_shares[row]
    share = np.float32(max(float(total) / (end - start), MIN_MEAN_SHARE))
    root = np.float32(np.sqrt(share))
    for row in range(end - start):
        errors[0, row] /= root
    return RmsPropStep(step.step_size * root, step.moment_weight * share)


@kernel_without_refcounts
def _train_rows(
    table: Floats,
    width: int | None,
    dense: DenseState,
    settings: StepSettings,
    plan: RoundPlan,
    sample: _Sample,
    lists: Lists | None,
    log: UndoLog,
    workspace: _Workspace,
) -> bool:
    """Return False at a non-finite logit."""
    assert width is not None or table.shape[1] == log.entry_numbers.shape[1] == FM_COLUMN_COUNT
    minibatch, row_indices = workspace.minibatch, sample.row_indices
    saved_width = FM_WIDTH if width is None else width
    for start in range(0, sample.rows.row_count, plan.batch_size):
        count, hash_count = embed_rows(table, width, sample.rows, lists, start, minibatch)
        save_values(table, saved_width, log, minibatch.hash_buckets[:hash_count], workspace.unsaved)
        end = start + count
        activations = minibatch.activations[:count]
        run_forward_pass(dense, activations, minibatch.logits)
        if not _fill_errors(settings, plan.negative_target, sample, start, end, workspace):
            return False
        fill_derivatives(dense, activations)
        scale = np.float32(compute_step_scale(plan, row_indices[start] / plan.batch_size))
        _update_table(table, width, settings, scale, sample, lists, start, count, dense, workspace)
        moment_weight = _compute_moment_weight(plan, row_indices[start], row_indices[end - 1])
        step = RmsPropStep(np.float32(scale * plan.dense_step_size), moment_weight)
        if len(sample.end_shares):
            step = _normalize_exposure(step, sample, start, end, workspace.errors)
        update_layers(dense, activations, workspace.errors, step)
    return True
