import numpy as np
import pytest

from scatterfit.core.grid import create_grid
from scatterfit.core.statistics import Statistics
from scatterfit.errors import ModelError
from tests.models.helpers import build_model, generate_batch, get_parameters, misalign, train_rounds

ONE_LEVEL = create_grid(10)
TWO_LEVELS = create_grid(10, max_one_level_shard_count=1)


@pytest.mark.parametrize("model_type", ["fm", "linear"])
@pytest.mark.parametrize("parameter_count", [8, 24, 8003, 2**20 + 8])
@pytest.mark.parametrize("grid", [ONE_LEVEL, TWO_LEVELS])
def test_deltas_lead_to_the_stored_slices(model_type, parameter_count, grid):
    model = build_model(grid, model_type=model_type, parameter_count=parameter_count)
    replica, states, _ = train_rounds(model, grid, generate_batch(600), 3)
    loaded = model.create_replica()
    assert loaded.compute_digest() != replica.compute_digest()
    for index, state in enumerate(states):
        loaded.load_slice(index, misalign(state.parameters))
    assert loaded.compute_digest() == replica.compute_digest()
    batches = [generate_batch(50, seed=1)]
    assert loaded.train_shard(batches, 0, []) == replica.train_shard(batches, 0, [])


def test_two_levels_differ_from_one_only_by_rounding():
    one, two = (
        get_parameters(
            train_rounds(build_model(grid, encoding="float32"), grid, generate_batch(600), 3)[0]
        )
        for grid in (ONE_LEVEL, TWO_LEVELS)
    )
    np.testing.assert_allclose(one, two, atol=1e-5)


def test_round_without_rows_reproduces_version_0():
    model = build_model(TWO_LEVELS)
    replica, states, history = train_rounds(model, TWO_LEVELS, generate_batch(0), 1)
    for index, state in enumerate(states):
        replica.load_slice(index, state.parameters)
    assert replica.compute_digest() == model.create_replica().compute_digest()
    assert replica.compute_digest() != build_model(seed=1).create_replica().compute_digest()
    assert history == [Statistics()]


@pytest.mark.parametrize("model_type", ["fm", "linear"])
def test_single_shard_does_not_depend_on_round_count(model_type):
    model = build_model(model_type=model_type, shard_count=1)
    batch = generate_batch(600)
    replicas = [train_rounds(model, create_grid(1), batch, count)[0] for count in (1, 2, 12)]
    assert len({replica.compute_digest() for replica in replicas}) == 1


def test_factors_learn_an_interaction_that_linear_weights_cannot():
    losses = {}
    for model_type in ("fm", "linear"):
        model = build_model(ONE_LEVEL, model_type=model_type, round_count=12)
        replica, _, _ = train_rounds(model, ONE_LEVEL, generate_batch(120_000), 12)
        evaluation = replica.evaluate_shard([generate_batch(2000, seed=1)])
        losses[model_type] = model.compute_metrics([evaluation]).log_loss
    assert losses["fm"] < 0.5 * losses["linear"]


def test_non_finite_parent_is_rejected():
    model = build_model(ONE_LEVEL)
    state, _ = model.merge_slice(0, None, [], [])
    np.frombuffer(state.parameters, np.float32)[0] = np.nan
    with pytest.raises(ModelError, match="slice 0 has non-finite"):
        model.merge_slice(0, state, [], [])
