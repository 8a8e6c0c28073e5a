from dataclasses import replace

import msgspec
import numpy as np
import pytest

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import LOSS_SCALE
from scatterfit.data.negatives.sampler import NegativeSampler
from scatterfit.kernels.arrays import allocate_rows
from scatterfit.models.families.fm.initialization import initialize_values
from scatterfit.models.families.fm.shape import LINEAR_SHAPE, create_fm_shape
from scatterfit.models.families.fm.step_sizes import list_round_step_settings
from scatterfit.models.families.fm.training import FINAL_DECAY, train_batch
from scatterfit.models.families.fm.undo_log import create_undo_log
from tests.models.helpers import SUMMARY, build_model, generate_batch, resolve_configs, split_batch

LIST_RANGES = ((950, 4), (975, 30))
"""The first hash bucket of each list field, and the limit of its length."""


def draw_hash_buckets(field_count):
    """Each field has its own 5 hash buckets, so the fields of a row never collide."""
    values = np.random.default_rng(0).integers(0, 5, (SUMMARY.row_count, field_count))
    return values + 50 * np.arange(field_count)


def draw_lists():
    """Return two lists of hash buckets per row, with repeated elements and empty lists."""
    random = np.random.default_rng(1)
    return [
        [start + random.integers(0, 20, random.integers(0, limit)) for start, limit in LIST_RANGES]
        for _ in range(SUMMARY.row_count)
    ]


def convert_to_hashes(hash_buckets):
    return ((hash_buckets + 0.5) / 1000 * 2**32).astype(np.uint32)


def train_in_float64(table, shape, settings, rows, labels, row_weights):
    """Return the parameters and the loss sum, computed from the definitions.

    A row is a list of fields, and a field is an array of distinct hash buckets.
    """
    width = shape.parameter_count
    l2 = settings.l2_regularization
    parameters = table[:, :width].astype(np.float64)
    parents = parameters if settings.is_sequential else parameters.copy()
    accumulators = table[:, width : shape.value_count].astype(np.float64)
    amplifications = settings.min_amplification + settings.amplification_slope * (
        accumulators[:, :1] - 1
    )
    amplifications = np.minimum(amplifications, settings.max_amplification)
    scales, offsets, limits = np.array([settings.linear, settings.factor])[: shape.group_count].T
    groups = np.minimum(np.arange(width), 1)
    loss_sum = 0
    for index, (fields, label, row_weight) in enumerate(
        zip(rows, labels, row_weights, strict=True)
    ):
        row = np.concatenate(fields)
        lengths = list(map(len, fields))
        list_values = np.maximum(lengths, 1)[:, np.newaxis] ** -0.5
        values = np.repeat(list_values, lengths, axis=0)
        pooled = list_values * [parents[field].sum(axis=0) for field in fields]
        factors = pooled[:, 1:]
        logit = pooled[:, 0].sum() + np.triu(factors @ factors.T, 1).sum()
        loss_sum += row_weight * (np.logaddexp(0, logit) - label * logit)
        probability = 1 / (1 + np.exp(-logit))
        ratio = settings.class_weight_ratio
        curvature = probability * (1 - probability) / (probability + (1 - probability) * ratio)
        high_curvature = settings.high_weight * curvature * min(ratio, 1)
        curvature *= 1 if label else ratio
        field_gradients = np.column_stack([np.ones(len(fields)), factors.sum(axis=0) - factors])
        field_gradients = np.repeat(field_gradients, lengths, axis=0)
        norms = np.column_stack(
            [
                (field_gradients[:, groups == group] ** 2).mean(axis=1)
                for group in range(len(scales))
            ]
        )
        gradients = values * field_gradients
        step_curvature = max(row_weight * curvature, high_curvature)
        sums = accumulators[row] + amplifications[row] * step_curvature * norms
        steps = (((scales * sums + offsets) / amplifications[row] ** 2 + limits) ** -0.5)[:, groups]
        weight = min(1, FINAL_DECAY + (settings.decay_end_index - index) * settings.decay_slope)
        response = (steps * gradients**2).sum()
        weight *= row_weight / (
            1 + weight * (step_curvature + settings.high_weight * l2) * response
        )
        change = (gradients * (parameters[row] - parents[row])).sum()
        error = probability - label + curvature * change
        parameters[row] -= weight * steps * (error * gradients + l2 * values * parameters[row])
        accumulators[row] += amplifications[row] * weight * (curvature * norms + l2)
    return parameters, loss_sum


@pytest.mark.parametrize("l2_regularization", [0.0, 0.05])
@pytest.mark.parametrize("shard_count", [1, 10])
@pytest.mark.parametrize("rank", [0, 1, 7, 10, 16])
@pytest.mark.parametrize(
    ("field_count", "has_lists", "has_weights"),
    [(4, False, False), (19, False, False), (4, False, True), (3, True, True), (0, True, False)],
)
def test_kernel_matches_the_definition(
    field_count, has_lists, has_weights, rank, shard_count, l2_regularization
):
    hash_buckets = draw_hash_buckets(field_count)
    rows = [list(row[:, np.newaxis]) for row in hash_buckets]
    labels = (draw_hash_buckets(field_count or 1)[:, 0] % 2).astype(np.float32)
    batch = RowBatch(labels, convert_to_hashes(hash_buckets))
    weights = np.ones(len(labels), np.float32)
    summary = SUMMARY
    if has_lists:
        lists = draw_lists()
        rows = [[*row, *map(np.unique, pair)] for row, pair in zip(rows, lists, strict=True)]
        batch = replace(
            batch,
            list_lengths=np.array([list(map(len, pair)) for pair in lists], np.int32),
            list_hashes=convert_to_hashes(np.concatenate(list(map(np.concatenate, lists)))),
        )
    if has_weights:
        weights = np.random.default_rng(2).choice(np.float32([0, 0.5, 2]), len(labels))
        batch = replace(batch, weights=4 * weights)
        summary = msgspec.structs.replace(
            SUMMARY, unit_weight=4, high_weight=8, class_weight_ratio=0.4
        )
    _, training = resolve_configs("fm", 8000, shard_count, l2_regularization=l2_regularization)
    shape = create_fm_shape(rank) if rank else LINEAR_SHAPE
    settings = list_round_step_settings(training, summary)[-1]
    table = allocate_rows(1000, shape.column_count)
    initialize_values(table, range(len(table)), shape, 0)
    table[:, shape.parameter_count] += np.arange(1000) % 5 * 100  # Up to the full amplification.
    expected, loss_sum = train_in_float64(table, shape, settings, rows, labels, weights)
    statistics = train_batch(table, shape, batch, settings, 0, create_undo_log(table, shape))
    np.testing.assert_allclose(table[:, : shape.parameter_count], expected, atol=1e-4)
    assert (statistics.row_count, statistics.positive_count) == (len(labels), labels.sum())
    assert statistics.scaled_loss_sum / LOSS_SCALE == pytest.approx(loss_sum, rel=1e-4)
    assert (statistics.weight_sum, statistics.positive_weight_sum) == (
        weights.sum(),
        weights @ labels,
    )


def test_sampled_rows_give_the_counts_of_all_rows_whatever_the_batch_boundaries():
    replica = build_model(negative_sampling_rate=0.3).create_replica()
    batch = generate_batch(200)
    training = ResolvedTraining(shard_count=1, round_count=1, negative_sampling_rate=0.3)

    def train_shard(batches):
        sampler = NegativeSampler(training, InputSummary(1, 0, 200, 0.5))
        return replica.train_shard(sampler.sample_batches(batches), 0, [])

    expected = train_shard([batch])
    assert train_shard(split_batch(batch, [7, 7, 150])) == expected
    totals = expected.statistics
    assert (totals.row_count, totals.positive_count) == (200, batch.labels.sum())
    negative_count = totals.row_count - totals.positive_count
    assert totals.untrained_row_count == pytest.approx(0.7 * negative_count, rel=0.2)
