"""What a training task sets aside, and which rows `data.holdout_fraction` holds out."""

import numpy as np
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.set_aside import MAX_TASK_SIZE, SAMPLE_ROW_COUNT, plan_set_aside
from scatterfit.core.statistics import Statistics
from scatterfit.data.batches import concatenate_batches, select_rows
from scatterfit.data.features.columns import get_features
from scatterfit.data.holdout.set_aside import RowSplitter, decode_set_aside
from scatterfit.data.holdout.split import SplitHasher, choose_holdout_key

DATA = DataConfig(train=(), categorical=("user",))
TRAINING = ResolvedTraining(shard_count=1, round_count=4)


def create_batch(values, labels=None):
    """The weight of a row is its index."""
    if labels is None:
        labels = np.random.default_rng(1).random(len(values)) < 0.3
    hashes = (values.astype(np.uint32) * np.uint32(0x9E3779B1))[:, None]
    batch = RowBatch(np.float32(labels), hashes, weights=np.arange(len(values), dtype=np.float32))
    key = choose_holdout_key(get_features(DATA), [batch], None)
    return SplitHasher(replace(get_features(DATA), holdout_key=key)).add_hashes(batch)


def create_splitter(batch, fraction=None, history=(), **changes):
    key = choose_holdout_key(get_features(DATA), [batch], None)
    features = replace(get_features(DATA), holdout_key=key)
    data = replace(DATA, holdout_fraction=fraction, features=features)
    plan = plan_set_aside(data, TRAINING, InputSummary(1, 0, batch.row_count, 0.3), 12, True)
    plan = replace(plan, mean_weight=float(batch.weights.max()))
    return RowSplitter(replace(plan, **changes), data, 0, history)


def split_rows(batch, fraction=None, history=(), **changes):
    splitter = create_splitter(batch, fraction, history, **changes)
    trained = splitter.split_batch(batch)
    return trained, decode_set_aside(splitter.encode_rows())


@pytest.mark.parametrize("value_count", [3, 1000, 2**32])
@pytest.mark.parametrize("seed", range(5))
def test_rows_do_not_depend_on_the_batches(value_count, seed):
    random = np.random.default_rng(seed)
    batch = create_batch(random.integers(0, value_count, 3000))
    results = set()
    for bounds in ([], [0, 0, 3000], np.sort(random.integers(0, 3000, 50)), range(0, 3000, 7)):
        splitter = create_splitter(
            batch, 0.2, sample_stride=13, fingerprint_fraction=0.5, mean_weight=500.0
        )
        parts = (select_rows(batch, rows) for rows in np.split(np.arange(3000), bounds))
        trained = concatenate_batches(list(splitter.split_batches(parts)))
        results.add((trained.weights.tobytes(), splitter.encode_rows()))
    assert len(results) == 1


def test_each_row_is_trained_on_or_held_out_in_every_epoch():
    batch = create_batch(np.random.default_rng(0).integers(0, 500, 5000))
    trained, rows = split_rows(batch, 0.2)
    assert sorted([*trained.weights, *rows.holdout.weights]) == list(range(5000))
    assert np.array_equal(rows.samples[0].rows.weights, trained.weights)
    trained_again, rows = split_rows(batch, 0.2, history=[Statistics(1000)] * 4)
    assert np.array_equal(trained_again.weights, trained.weights)
    assert rows.samples[0].rows is rows.holdout is None


def test_sample_is_uniform_for_periodic_rows_and_continues_across_rounds():
    batch = create_batch(np.arange(40_000))
    sample = split_rows(batch, sample_stride=10)[1].samples[0].rows.weights
    assert np.array_equal(sample // 10, np.arange(4000))
    assert np.bincount(np.int64(sample % 10)) == pytest.approx(400, rel=0.2)
    tail = select_rows(batch, slice(1234, None))
    tail_sample = (
        split_rows(tail, history=[Statistics(1234)], sample_stride=10)[1].samples[0].rows.weights
    )
    assert np.array_equal(tail_sample, sample[sample >= 1234])


@pytest.mark.parametrize("seed", range(5))
def test_sample_of_heavy_tailed_weights_has_their_sum(seed):
    weights = np.random.default_rng(seed).permutation(np.float32(1e6 / np.arange(1, 50_001) ** 1.3))
    batch = RowBatch(
        np.zeros(50_000, np.float32), np.zeros((50_000, 1), np.uint32), weights=weights
    )
    sample = (
        split_rows(batch, sample_stride=20, mean_weight=float(weights.mean()))[1].samples[0].rows
    )
    assert 20 * sample.weights.sum() == pytest.approx(weights.sum(), rel=0.03)
    assert sample.row_count < 2 * 50_000 / 20


@pytest.mark.parametrize("order", ["random", "sorted", "periodic"])
@pytest.mark.parametrize("has_noise", [False, True])
@pytest.mark.parametrize("value_count", [1, 2, 50])
def test_each_frequent_value_is_on_both_sides(value_count, has_noise, order):
    values = np.arange(50_000) % value_count
    if order == "sorted":
        values.sort()
    elif order == "random":
        np.random.default_rng(0).shuffle(values)
    batch = create_batch(values, None if has_noise else values % 2)
    held_values = values[np.int64(split_rows(batch, 0.2)[1].holdout.weights)]
    assert np.bincount(held_values) == pytest.approx(10_000 / value_count, rel=0.35)


@pytest.mark.parametrize("is_copy", [False, True])
def test_repeated_sequence_of_users_keeps_its_sides_only_if_the_labels_repeat_too(is_copy):
    random = np.random.default_rng(0)
    labels = np.tile(random.random(5000) < 0.3, 6) if is_copy else None
    batch = create_batch(np.tile(random.integers(0, 1000, 5000), 6), labels)
    counts = np.bincount(np.int64(split_rows(batch, 0.2)[1].holdout.weights) % 5000)
    assert 6 * np.sum(counts == 6) / counts.sum() == pytest.approx(float(is_copy), abs=0.03)


def test_one_frequent_value_among_unique_rows_is_on_both_sides():
    values = np.arange(50_000) * (np.arange(50_000) % 30 > 0)
    assert not choose_holdout_key(get_features(DATA), [create_batch(values)], None).has_context
    held_values = values[np.int64(split_rows(create_batch(values), 0.2)[1].holdout.weights)]
    assert np.mean(held_values == 0) == pytest.approx(1 / 30, rel=0.2)


def test_task_of_a_large_input_stores_a_bounded_uniform_part_of_the_holdout():
    data = replace(DATA, holdout_fraction=0.5)
    plan = plan_set_aside(data, TRAINING, InputSummary(39, 13, 10**9, 0.03), 160, False)
    assert plan.task_size <= MAX_TASK_SIZE + 160 * SAMPLE_ROW_COUNT
    assert 0 < plan.evaluated_fraction < 0.001
    trained, rows = split_rows(create_batch(np.arange(50_000)), 0.5, evaluated_fraction=0.05)
    assert (trained.row_count, rows.holdout.row_count) == pytest.approx((25_000, 2500), rel=0.1)
    assert not set(trained.weights) & set(rows.holdout.weights)
