from dataclasses import replace

import numpy as np
import pytest

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import sum_statistics
from scatterfit.data.batches import select_rows
from scatterfit.data.row_weights import compute_relative_weights, count_rows
from scatterfit.data.sampling.weights import profile_weights
from scatterfit.errors import ModelError
from scatterfit.models.evaluation.divergence import check_final_loss
from scatterfit.models.evaluation.sample_loss import measure_sample_loss
from scatterfit.models.factory import create_model
from scatterfit.models.families.fm.logits import compute_logits
from scatterfit.models.families.fm.shape import ROW_SHAPES
from scatterfit.models.families.fm.training import MAX_LOGIT_CHANGE
from scatterfit.models.interface.defaults import resolve_model
from tests.models.helpers import get_parameters, split_batch, train_rounds


def hash_keys(keys):
    return (keys * 2654435761 % 2**32).astype(np.uint32)


def generate_rows(row_count, field_count=6, max_length=5):
    """Return rows with one list, whose elements are mostly even in rows that are clicked more."""
    random = np.random.default_rng(0)
    is_likely = random.random(row_count) < 0.3
    labels = random.random(row_count) < np.where(is_likely, 0.15, 0.02)
    keys = random.zipf(1.5, (row_count, field_count)) % 100 + 100 * np.arange(field_count)
    lengths = random.integers(0, max_length + 1, (row_count, 1), np.int32)
    parities = np.repeat(~is_likely, lengths[:, 0])
    elements = 10_000 + 2 * random.integers(0, 10 * max_length, lengths.sum()) + parities
    return RowBatch(
        labels.astype(np.float32),
        hash_keys(keys),
        list_lengths=lengths,
        list_hashes=hash_keys(elements),
    )


def create_model_for_rows(batch, shard_count, model_type="fm", **settings):
    weights = np.ones(batch.row_count, np.float32) if batch.weights is None else batch.weights
    summary = InputSummary(
        field_count=batch.hashes.shape[1],
        numeric_count=0,
        row_count=batch.row_count,
        positive_rate=float(np.average(batch.labels, weights=weights.astype(float))),
        list_count=1,
        mean_list_value_count=float(batch.list_lengths.mean()),
        mean_weight=float(weights.mean(dtype=float)),
        **profile_weights(batch.labels, weights)._asdict(),
    )
    model = ModelConfig(type=model_type, parameter_count=400_000)
    training = TrainingConfig(shard_count=shard_count, round_count=12, **settings)
    return create_model(*resolve_model(model, training, summary), summary, create_grid(shard_count))


def check_divergence(replica, batch):
    totals = count_rows(batch.labels, compute_relative_weights(batch, np.float32(1)))
    check_final_loss([measure_sample_loss(replica, [batch])], totals)


def train_replica(batch, shard_count, model_type="fm"):
    model = create_model_for_rows(batch, shard_count, model_type)
    replica, _, _ = train_rounds(model, create_grid(shard_count), batch, 12)
    check_divergence(replica, batch)
    return replica


def predict_rows(replica, batch, model_type="fm"):
    tensors = replica.learner.export_tensors()
    logits = compute_logits(
        tensors["parameters"], ROW_SHAPES[model_type], tensors["bias"][0], batch
    )
    return 1 / (1 + np.exp(-logits.astype(float)))


def compute_normalized_entropy(probabilities, labels):
    rate = labels.mean()
    loss = -np.log(np.where(labels, probabilities, 1 - probabilities)).mean()
    return loss / -(rate * np.log(rate) + (1 - rate) * np.log(1 - rate))


def test_logit_pools_the_distinct_elements_of_each_list():
    table = np.random.default_rng(0).normal(0, 0.3, (16, 8)).astype(np.float32)
    batch = RowBatch(
        np.zeros(2, np.float32),
        np.uint32([[1], [2]]) << 28,
        list_lengths=np.int32([[4, 1], [0, 0]]),
        list_hashes=np.uint32([3, 4, 3, 5, 3]) << 28,
    )
    fields = np.array([table[1], table[3:6].sum(axis=0) / 3**0.5, table[3]])
    logit = fields[:, 0].sum() + np.triu(fields[:, 1:] @ fields[:, 1:].T, 1).sum()
    logits = compute_logits(table, ROW_SHAPES["fm"], 0.0, batch)
    np.testing.assert_allclose(logits, [logit, table[2, 0]], atol=1e-6)


@pytest.mark.parametrize("negative_sampling_rate", [1.0, 0.3])
@pytest.mark.parametrize("shard_count", [1, 3])
@pytest.mark.parametrize("model_type", ["fm", "linear"])
def test_batch_boundaries_and_packing_have_no_effect(
    model_type, shard_count, negative_sampling_rate
):
    batch = generate_rows(500, max_length=60)
    batch = replace(batch, weights=np.random.default_rng(1).choice(np.float32([0, 0.1, 7]), 500))
    model = create_model_for_rows(
        batch, shard_count, model_type, negative_sampling_rate=negative_sampling_rate
    )
    replica = model.create_replica()
    on_packed_table = replica.train_shard(split_batch(batch, [0, 7, 300]), 0, [])
    assert replica.train_shard([batch], 0, []) == on_packed_table
    assert replica.compute_digest() == model.create_replica().compute_digest()


@pytest.mark.parametrize("shard_count", [1, 8])
@pytest.mark.parametrize(("field_count", "max_length"), [(0, 5), (6, 5), (6, 1000)])
def test_lists_of_any_length_are_learned(field_count, max_length, shard_count):
    batch = generate_rows(30_000, field_count, max_length)
    replica = train_replica(select_rows(batch, slice(20_000)), shard_count)
    holdout = select_rows(batch, slice(20_000, None))
    assert compute_normalized_entropy(predict_rows(replica, holdout), holdout.labels) < 0.96


@pytest.mark.parametrize("shard_count", [1, 8])
def test_long_list_that_every_row_shares_does_not_diverge(shard_count):
    batch = replace(
        generate_rows(10_000),
        list_lengths=np.full((10_000, 1), 1000, np.int32),
        list_hashes=np.tile(hash_keys(10_000 + np.arange(1000)), 10_000),
    )
    probabilities = predict_rows(train_replica(batch, shard_count), batch)
    assert compute_normalized_entropy(probabilities, batch.labels) < 1.01


@pytest.mark.parametrize(("model_type", "shard_count"), [("fm", 1), ("fm", 16), ("linear", 16)])
def test_weights_undo_the_downsampling_of_negative_rows(model_type, shard_count):
    """One sample of this size has a standard deviation of 2%, so the test averages four."""
    batch = generate_rows(400_000)
    weighted = replace(batch, weights=np.where(batch.labels, 1, 10).astype(np.float32))
    means = []
    for draws in np.random.default_rng(1).random((4, batch.row_count)):
        rows = select_rows(weighted, (batch.labels > 0) | (draws < 0.1))
        replica = train_replica(rows, shard_count, model_type)
        means.append(predict_rows(replica, batch, model_type).mean())
    assert np.mean(means) == pytest.approx(batch.labels.mean(), rel=0.03)


@pytest.mark.parametrize("shard_count", [1, 4])
@pytest.mark.parametrize("weight", [2.0**-40, 2.0**40])
def test_scale_of_the_weights_has_no_effect(weight, shard_count):
    batch = generate_rows(3000)
    scaled = replace(batch, weights=np.full(batch.row_count, weight, np.float32))
    expected = train_replica(batch, shard_count).compute_digest()
    assert train_replica(scaled, shard_count).compute_digest() == expected


@pytest.mark.parametrize("shard_count", [1, 4])
def test_labels_of_rows_without_weight_have_no_effect(shard_count):
    batch = generate_rows(3000)
    batch = replace(batch, weights=(np.arange(3000) % 1000 < 500).astype(np.float32))
    flipped = replace(batch, labels=np.where(batch.weights, batch.labels, 1 - batch.labels))
    expected = train_replica(batch, shard_count).compute_digest()
    assert train_replica(flipped, shard_count).compute_digest() == expected


def test_click_with_a_weight_that_inspection_missed_takes_a_bounded_step():
    batch = generate_rows(3000)
    model = create_model_for_rows(batch, 1, "linear")
    click = select_rows(batch, np.flatnonzero(batch.labels)[:1])
    click = replace(click, weights=np.float32([1e30]))
    result = model.create_replica().train_shard([click], 0, [])
    _, delta = model.merge_slice(0, None, result.sections, [sum_statistics([result.statistics])])
    replica = model.create_replica()
    replica.apply_delta(0, delta)
    rates = np.array([batch.labels.mean(), *predict_rows(replica, click, "linear")])
    assert np.diff(np.log(rates / (1 - rates))) == pytest.approx(MAX_LOGIT_CHANGE, rel=0.01)


def test_divergence_check_is_weighted():
    """A prediction of 0.5 fits the downsampled rows, but not the rows that they stand for."""
    batch = generate_rows(20_000, max_length=0)
    labels = (np.arange(batch.row_count) % 2).astype(np.float32)
    batch = replace(batch, labels=labels, weights=10 - 9 * labels)
    replica = create_model_for_rows(batch, 1).create_replica()
    check_divergence(replica, batch)
    get_parameters(replica)[:, 0] = np.log(10) / batch.hashes.shape[1]
    with pytest.raises(ModelError, match="final log loss"):
        check_divergence(replica, batch)
