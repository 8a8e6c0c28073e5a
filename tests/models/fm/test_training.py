import numpy as np
import pytest

from scatterfit.core.model import LOSS_SCALE
from scatterfit.core.rows import RowBatch
from scatterfit.kernels.arrays import allocate_rows
from scatterfit.models.fm.initialization import initialize_values
from scatterfit.models.fm.shape import ROW_SHAPES
from scatterfit.models.fm.step_sizes import derive_step_settings
from scatterfit.models.fm.training import FINAL_DECAY, train_batch
from scatterfit.models.fm.undo_log import create_undo_log
from tests.models.helpers import SUMMARY, build_model, generate_batch, resolve_configs, split_batch


def draw_hash_buckets(field_count):
    """Each field has its own 5 hash buckets, so the fields of a row never collide."""
    values = np.random.default_rng(0).integers(0, 5, (SUMMARY.row_count, field_count))
    return values + 50 * np.arange(field_count)


def train_in_float64(table, shape, settings, hash_buckets, labels):
    """Return the parameters and the loss sum, computed from the definitions."""
    width = shape.parameter_count
    l2 = settings.l2_regularization
    parameters = table[:, :width].astype(np.float64)
    parents = parameters if settings.is_sequential else parameters.copy()
    accumulators = table[:, width : shape.value_count].astype(np.float64)
    scales, offsets = np.array([settings.linear, settings.factor])[: shape.group_count].T
    groups = np.minimum(np.arange(width), 1)
    loss_sum = 0
    for index, (row, label) in enumerate(zip(hash_buckets, labels, strict=True)):
        factors = parents[row, 1:]
        logit = parents[row, 0].sum() + np.triu(factors @ factors.T, 1).sum()
        loss_sum += np.logaddexp(0, logit) - label * logit
        probability = 1 / (1 + np.exp(-logit))
        curvature = probability * (1 - probability)
        gradients = np.column_stack([np.ones(len(row)), factors.sum(axis=0) - factors])
        norms = np.column_stack(
            [(gradients[:, groups == group] ** 2).mean(axis=1) for group in range(len(scales))]
        )
        sums = accumulators[row] + settings.amplification * curvature * norms
        steps = ((scales * sums + offsets) ** -0.5)[:, groups]
        weight = min(1, FINAL_DECAY + (settings.decay_end_index - index) * settings.decay_slope)
        weight /= 1 + weight * (curvature + l2) * (steps * gradients**2).sum()
        change = (gradients * (parameters[row] - parents[row])).sum()
        error = probability - label + curvature * change
        parameters[row] -= weight * steps * (error * gradients + l2 * parameters[row])
        accumulators[row] += settings.amplification * weight * (curvature * norms + l2)
    return parameters, loss_sum


@pytest.mark.parametrize("l2_regularization", [0.0, 0.05])
@pytest.mark.parametrize("shard_count", [1, 10])
@pytest.mark.parametrize("model_type", ["fm", "linear"])
@pytest.mark.parametrize("field_count", [4, 19])
def test_kernel_matches_the_definition(field_count, model_type, shard_count, l2_regularization):
    hash_buckets = draw_hash_buckets(field_count)
    labels = (hash_buckets[:, 0] % 2).astype(np.float32)
    batch = RowBatch(labels, ((hash_buckets + 0.5) / 1000 * 2**32).astype(np.uint32))
    _, training = resolve_configs(
        model_type, 8000, shard_count, l2_regularization=l2_regularization
    )
    shape = ROW_SHAPES[model_type]
    settings = derive_step_settings(training, SUMMARY)
    table = allocate_rows(1000, shape.column_count)
    initialize_values(table, range(len(table)), shape, 0)
    expected, loss_sum = train_in_float64(table, shape, settings, hash_buckets, labels)
    statistics = train_batch(table, shape, batch, settings, 0, create_undo_log(table, shape))
    np.testing.assert_allclose(table[:, : shape.parameter_count], expected, atol=1e-4)
    assert (statistics.row_count, statistics.positive_count) == (len(labels), labels.sum())
    assert statistics.scaled_loss_sum / LOSS_SCALE == pytest.approx(loss_sum, rel=1e-4)


def test_sampled_rows_depend_on_the_shard_and_not_on_batch_boundaries():
    replica = build_model(negative_sampling_rate=0.3).create_replica()
    batch = generate_batch(200)
    expected = replica.train_shard([batch], 0, [])
    assert replica.train_shard(split_batch(batch, [7, 7, 150]), 0, []) == expected
    assert replica.train_shard([batch], 1, []).sections != expected.sections
    assert expected.statistics.row_count == 200
