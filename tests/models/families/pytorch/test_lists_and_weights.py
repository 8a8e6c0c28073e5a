import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from scatterfit.config.model import TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.data.batches import select_rows
from scatterfit.errors import ModelError
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.models.interface.family import load_family
from tests.models.families.pytorch.helpers import DCN, SUMMARY, create_config, generate_batch

pytest.importorskip("torch")

LIST_SUMMARY = replace(SUMMARY, list_count=2, mean_list_value_count=3.0)
MODELS = pytest.mark.parametrize("config", [DCN, create_config("bag")], ids=["dcn", "torch"])


def generate_list_batch(row_count, seed, max_length=3):
    """A row is positive if its second list holds the value 0."""
    random = np.random.default_rng(seed)
    lengths = random.integers(max_length + 1, size=(row_count, 2), dtype=np.int32)
    owners = np.repeat(np.arange(2 * row_count), lengths.ravel())
    values = random.integers(4, size=len(owners)) + 4 * (1 - owners % 2)
    labels = np.isin(np.arange(row_count), owners[values == 0] // 2)
    return dataclasses.replace(
        generate_batch(row_count, seed),
        labels=labels.astype(np.float32),
        list_lengths=lengths,
        list_hashes=((values + 100) * 2654435761 % 2**32).astype(np.uint32),
    )


def train_and_predict(config, batches, holdout):
    """Train for one round on one shard. Return the statistics and the predictions."""
    training = TrainingConfig(shard_count=1, round_count=1, batch_size=32)
    config, training = resolve_model(config, training, LIST_SUMMARY)
    model = create_model(config, training, LIST_SUMMARY, create_grid(1))
    replica = model.create_replica()
    contribution = replica.train_shard(batches, 0, [])
    _, delta = model.merge_slice(0, None, contribution.sections, [contribution.statistics])
    replica.apply_delta(0, delta)
    tensors = replica.learner.export_tensors()
    predictor = load_family(config).load_predictor(config, LIST_SUMMARY, 0, tensors)
    return contribution.statistics, np.concatenate(list(predictor.iterate_predictions([holdout])))


@MODELS
def test_lists_are_learned_in_any_division_into_batches(config):
    batch = generate_list_batch(20_000, 0)
    holdout = generate_list_batch(500, 1)
    _, predictions = train_and_predict(config, [batch], holdout)
    assert np.mean((predictions > 0.5) == holdout.labels) > 0.95
    parts = [select_rows(batch, slice(77)), select_rows(batch, slice(77, None))]
    np.testing.assert_array_equal(train_and_predict(config, parts, holdout)[1], predictions)


@MODELS
def test_all_lists_may_be_empty(config):
    batch = generate_list_batch(100, 0, max_length=0)
    assert np.isfinite(train_and_predict(config, [batch], batch)[1]).all()


@MODELS
def test_weights_move_the_predictions_to_the_weighted_rate(config):
    batch = generate_list_batch(20_000, 0)
    labels = np.random.default_rng(2).integers(2, size=batch.row_count).astype(np.float32)
    batch = dataclasses.replace(batch, labels=labels, weights=1.6 - 1.2 * labels)
    statistics, predictions = train_and_predict(config, [batch], batch)
    assert statistics.positive_weight_sum / statistics.weight_sum == pytest.approx(0.2, abs=0.01)
    assert predictions.mean() == pytest.approx(0.2, abs=0.06)


def test_weights_need_a_loss_per_row():
    batch = dataclasses.replace(generate_list_batch(50, 0), weights=np.ones(50, np.float32))
    with pytest.raises(ModelError, match=r"with data\.weight, the loss must"):
        train_and_predict(create_config("bag", has_mean_loss=True), [batch], batch)


def test_lists_need_a_module_that_accepts_them():
    batch = generate_list_batch(50, 0)
    with pytest.raises(ModelError, match=r"must accept .*list_hashes, list_offsets"):
        train_and_predict(create_config("mixed"), [batch], batch)
