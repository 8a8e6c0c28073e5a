import numpy as np
import pytest

from scatterfit.core.grid import create_grid
from tests.models.families.fm.test_gauss_newton import train_small_model
from tests.models.helpers import build_model, generate_batch


def train_first_round(batch, shard_count, **settings):
    """Return the table after a round in which only shard 0 has rows."""
    model = build_model(create_grid(shard_count), **settings)
    replica = model.create_replica()
    shards = range(shard_count)
    results = [replica.train_shard([batch] * (index == 0), index, []) for index in shards]
    for index in shards:
        sections = [result.sections[index] for result in results]
        _, delta = model.merge_slice(index, None, sections, [results[0].statistics])
        replica.apply_delta(index, delta)
    return replica.learner.arrays[0]


@pytest.mark.parametrize(("model_type", "value_count"), [("fm", 10), ("linear", 2)])
def test_pilot_round_gives_the_values_of_the_sequential_learner(model_type, value_count):
    batch = generate_batch(500)
    settings = {"model_type": model_type, "encoding": "float32", "pilot_fraction": 0.5}
    expected, actual = (train_first_round(batch, count, **settings) for count in (1, 3))
    np.testing.assert_allclose(actual[:, :value_count], expected[:, :value_count], 1e-3, 1e-5)


def test_pilot_round_improves_a_job_of_few_rounds():
    plain, piloted = (
        train_small_model(shard_count=8, round_count=3, pilot_fraction=fraction).improvement
        for fraction in (0.0, 0.1)
    )
    assert piloted > plain > 0
