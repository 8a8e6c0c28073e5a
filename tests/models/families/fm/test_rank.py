"""`test_training.py` compares the kernel for any rank with the definition."""

import numpy as np
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import RowBatch
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.exchange.sparse_rows import RowCodec
from scatterfit.models.factory import create_model
from scatterfit.models.families.fm.shape import create_fm_shape
from scatterfit.models.interface.family import load_family
from scatterfit.models.serving.export import describe_model, export_model, load_model
from tests.models.helpers import (
    SUMMARY,
    build_model,
    generate_batch,
    get_parameters,
    resolve_configs,
    train_rounds,
)

RANKS = [1, 6, 10, 11, 64]


@pytest.mark.parametrize("rank", [3, 16])
@pytest.mark.parametrize("shard_count", [1, 10])
def test_factors_learn_an_interaction(rank, shard_count):
    grid = create_grid(shard_count)
    losses = []
    for settings in ({"rank": rank}, {"model_type": "linear"}):
        model = build_model(grid, round_count=12, **settings)
        replica, _, _ = train_rounds(model, grid, generate_batch(120_000), 12)
        evaluation = replica.evaluate_shard([generate_batch(2000, seed=1)])
        losses.append(model.compute_metrics([evaluation]).log_loss)
    assert losses[0] < 0.5 * losses[1]


@pytest.mark.parametrize("rank", RANKS)
@pytest.mark.parametrize("has_bfloat16_values", [False, True])
def test_training_restores_the_version_that_the_slices_store(rank, has_bfloat16_values):
    grid = create_grid(3)
    encoding = EncodingSettings(has_bfloat16_values=has_bfloat16_values)
    model = create_model(*resolve_configs(rank=rank), SUMMARY, grid, encoding)
    replica, states, history = train_rounds(model, grid, generate_batch(600), 3)
    loaded = model.create_replica()
    for index, state in enumerate(states):
        loaded.load_slice(index, state.parameters)
    replica.train_shard([generate_batch(50, seed=1)], 0, history)
    assert replica.learner.arrays[0].tobytes() == loaded.learner.arrays[0].tobytes()


@pytest.mark.parametrize("rank", RANKS)
def test_initial_factors_differ_in_every_column(rank):
    factors = get_parameters(build_model(rank=rank).create_replica())[:, 1:]
    assert np.linalg.matrix_rank(factors) == rank


@pytest.mark.parametrize("rank", RANKS)
def test_export_predicts_the_pairwise_products_of_fields_and_lists(tmp_path, rank):
    replica = build_model(rank=rank).create_replica()
    parameters = get_parameters(replica)
    random = np.random.default_rng(rank)
    parameters[:] = random.normal(0, 0.2, parameters.shape)
    export_model(
        tmp_path,
        replica,
        describe_model(*resolve_configs(rank=rank), SUMMARY, DataConfig(train=()), {}),
    )
    exported = load_model(tmp_path)
    assert exported.parameters.shape == (8000 // (1 + rank), 1 + rank)
    indices = random.permutation(len(parameters))[:70].reshape(10, 7)
    hashes = ((indices + 0.5) / len(parameters) * 2**32).astype(np.uint32)
    batch = RowBatch(
        np.zeros(10, np.float32),
        hashes[:, :3],
        list_lengths=np.tile(np.int32([0, 4]), (10, 1)),
        list_hashes=hashes[:, 3:].ravel(),
    )
    pooled = parameters[indices[:, 3:]].sum(axis=1, keepdims=True) / 2
    fields = np.concatenate([parameters[indices[:, :3]], pooled], axis=1)
    products = np.triu(fields[..., 1:] @ fields[..., 1:].transpose(0, 2, 1), 1)
    logits = fields[..., 0].sum(axis=1) + products.sum(axis=(1, 2))
    (predictions,) = exported.predictor.iterate_predictions([batch])
    np.testing.assert_allclose(predictions, 1 / (1 + np.exp(-logits)), rtol=1e-4)


@pytest.mark.parametrize("rank", [7, *RANKS])
def test_profile_has_the_sizes_of_the_table_and_of_an_encoded_row(rank):
    model, training = resolve_configs(rank=rank)
    profile = load_family(model).profile_model(model, training, SUMMARY)
    (table,) = build_model(rank=rank).create_replica().learner.arrays
    assert profile.hash_bucket_count * profile.resident_size == table.nbytes
    codec = RowCodec(create_fm_shape(rank).value_encodings, EncodingSettings())
    assert profile.quantized_update_size == codec._plane_count
