"""The kernels of types `fm` and `linear` on vectors, against NumPy and categorical fields."""

from dataclasses import replace

import numpy as np
import pytest

from scatterfit.config.features import Field, VectorSpec
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary, RowBatch, VectorDimensions
from scatterfit.data.features.vectors import VectorScaler, hash_dimensions
from scatterfit.models.factory import create_model
from scatterfit.models.families.fm.logits import compute_logits
from scatterfit.models.families.fm.shape import LINEAR_SHAPE, create_fm_shape
from scatterfit.models.families.fm.step_sizes import derive_step_settings
from scatterfit.models.families.fm.training import train_batch
from scatterfit.models.families.fm.undo_log import create_undo_log
from scatterfit.models.interface.defaults import resolve_model

SHAPES = {"linear": LINEAR_SHAPE, "fm": create_fm_shape(7), "rank 3": create_fm_shape(3)}
TABLE_BIT_COUNT = 6
ROW_COUNT = 300


def create_field(length, hash_key=0, center=0.0, scale=1.0):
    spec = VectorSpec((center,) * length, scale, norm=2.0)
    return Field(name=f"v{hash_key}", kind="vector", hash_key=hash_key, vector=spec)


def hash_rows(indices):
    return np.uint32(indices) << np.uint32(32 - TABLE_BIT_COUNT)


def create_table(shape):
    random = np.random.default_rng(1)
    table = np.zeros((2**TABLE_BIT_COUNT, shape.column_count), np.float32)
    table[:, : shape.parameter_count] = random.normal(0, 0.2, (len(table), shape.parameter_count))
    table[:, shape.parameter_count : shape.value_count] = 1
    return table


def add_vectors(batch, values, lengths):
    """The dimensions have the last rows of the table."""
    hashes = hash_rows(np.arange(-sum(lengths), 0) + 2**TABLE_BIT_COUNT)
    dimensions = VectorDimensions(hashes, np.int32(lengths))
    return replace(batch, vector_values=np.float32(values), vector_dimensions=dimensions)


def generate_rows():
    random = np.random.default_rng(0)
    indices = random.integers(0, 10, (ROW_COUNT, 3)) + 10 * np.arange(3)
    return RowBatch(np.float32(random.random(ROW_COUNT) < 0.3), hash_rows(indices)), indices


def train_table(shape, batch, shard_count, l2_regularization, table=None):
    summary = InputSummary(4, 0, 10 * ROW_COUNT, 0.3)
    training = TrainingConfig(shard_count=shard_count, l2_regularization=l2_regularization)
    settings = derive_step_settings(resolve_model(ModelConfig(), training, summary)[1], summary)
    table = create_table(shape) if table is None else table
    train_batch(table, shape, batch, settings, 0, create_undo_log(table, shape))
    return table[:, : shape.value_count + shape.group_count]


@pytest.mark.parametrize("shape_name", SHAPES)
def test_logit_has_each_projected_vector_as_one_field(shape_name):
    shape = SHAPES[shape_name]
    batch, indices = generate_rows()
    values = np.random.default_rng(2).normal(0, 0.5, (ROW_COUNT, 7))
    lists = {"list_lengths": np.full((ROW_COUNT, 1), 2, np.int32)}
    lists["list_hashes"] = hash_rows([30, 31] * ROW_COUNT)
    batch = add_vectors(replace(batch, **lists), values, [5, 2])
    table = create_table(shape)
    parameters = np.float64(table[:, : shape.parameter_count])
    pooled = np.broadcast_to(parameters[30:32].sum(0) / 2**0.5, (ROW_COUNT, shape.parameter_count))
    projected = [values[:, :5] @ parameters[-7:-2], values[:, 5:] @ parameters[-2:]]
    fields = np.concatenate([parameters[indices], np.stack([pooled, *projected], 1)], 1)
    products = fields[..., 1:] @ fields[..., 1:].transpose(0, 2, 1)
    expected = fields[..., 0].sum(1) + np.triu(products, 1).sum((1, 2))
    np.testing.assert_allclose(compute_logits(table, shape, 0.0, batch), expected, atol=3e-6)


@pytest.mark.parametrize("l2_regularization", [0.0, 0.05])
@pytest.mark.parametrize("shard_count", [1, 4])
@pytest.mark.parametrize("shape_name", SHAPES)
def test_a_signed_one_hot_vector_trains_like_a_categorical_field(
    shape_name, shard_count, l2_regularization
):
    """A dimension with the value -1 has the negated parameters of its category."""
    shape = SHAPES[shape_name]
    batch, indices = generate_rows()
    categories = np.random.default_rng(2).integers(0, 4, ROW_COUNT)
    rows = np.column_stack([indices, 2**TABLE_BIT_COUNT - 4 + categories])
    settings = shard_count, l2_regularization
    expected = train_table(shape, replace(batch, hashes=hash_rows(rows)), *settings)
    signs = np.float32([1, -1, -1, 1])
    table = create_table(shape)
    table[-4:, : shape.parameter_count] *= signs[:, None]
    batch = add_vectors(batch, np.diag(signs)[categories], [4])
    actual = train_table(shape, batch, *settings, table)
    actual[-4:, : shape.parameter_count] *= signs[:, None]
    assert abs(expected - create_table(shape)[:, : expected.shape[1]])[-4:, 0].min() > 1e-3
    np.testing.assert_allclose(actual, expected, rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize("shape_name", SHAPES)
def test_a_step_follows_the_gradient_and_shares_the_curvature(shape_name):
    shape = SHAPES[shape_name]
    batch, indices = generate_rows()
    values = np.array([0.6, -0.3, 0.0, 0.1])
    batch = add_vectors(RowBatch(np.float32([1]), batch.hashes[:1]), [values], [4])
    initial = create_table(shape)[:, : shape.value_count]
    changes = train_table(shape, batch, 1, 0.0)[:, : shape.value_count] - initial
    width = shape.parameter_count
    field_change = changes[indices[0, 0]]
    np.testing.assert_allclose(changes[-4:, 0], values * field_change[0], rtol=1e-4)
    np.testing.assert_allclose(changes[-4:, width], values**2 * field_change[width], atol=1e-6)
    gradients = np.outer(values, initial[indices[0], 1:width].sum(0))
    step_size = np.vdot(changes[-4:, 1:width], gradients) / max(np.vdot(gradients, gradients), 1e-9)
    assert width == 1 or step_size > 0
    np.testing.assert_allclose(changes[-4:, 1:width], step_size * gradients, atol=1e-7)


def test_scaling_centers_limits_the_norm_and_zeroes_a_missing_vector():
    scaler = VectorScaler([create_field(2, center=1.0, scale=0.5), create_field(1, 1)])
    values = np.float32([[1.5, 0, 2], [np.nan, np.nan, -3e38], [31, 41, np.nan]])
    expected = [[1, -2, 2], [0, 0, -4], [2.4, 3.2, 0]]
    np.testing.assert_allclose(scaler.scale_vectors(values) / 2, expected, rtol=1e-6)


@pytest.mark.parametrize("length", [1, 2, 3, 100, 4096])
def test_dimensions_have_distinct_hash_buckets_in_every_head(length):
    for multiplier in (1, 0x9E3779B1):
        hashes = hash_dimensions(create_field(length)) * np.uint32(multiplier)
        assert len(set(hashes.astype(np.int64) * 4099 >> 32)) == length


@pytest.mark.parametrize("model_type", ["fm", "deepfm"])
def test_a_working_set_has_the_contribution_of_a_replica(model_type):
    batch, _ = generate_rows()
    values = np.random.default_rng(2).normal(0, 0.5, (ROW_COUNT, 7)).astype(np.float32)
    values[::3, :5] = np.nan
    batch = replace(batch, vector_values=values)
    fields = create_field(5), create_field(2, 1)
    summary = InputSummary(3, 0, ROW_COUNT, 0.3, vector_fields=fields)
    model = ModelConfig(type=model_type, parameter_count=2_000_000)
    configs = resolve_model(model, TrainingConfig(shard_count=2), summary)
    instance = create_model(*configs, summary, create_grid(2))
    requests = instance.split_by_slice(instance.list_keys([batch]))
    responses = [instance.gather_rows(i, None, [keys])[0] for i, keys in enumerate(requests)]
    expected = instance.create_replica().train_shard([batch], 0, [])
    assert instance.create_working_set(responses).train_shard([batch], 0, []) == expected
