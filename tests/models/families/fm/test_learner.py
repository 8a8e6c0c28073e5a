import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.core.grid import create_grid
from scatterfit.errors import ModelError
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.factory import create_model
from tests.models.helpers import (
    SUMMARY,
    build_model,
    generate_batch,
    get_parameters,
    resolve_configs,
    split_batch,
)

BATCH = generate_batch(200)


@settings(deadline=None, derandomize=True, max_examples=25)
@given(st.sampled_from(["fm", "linear"]), st.lists(st.integers(0, 200), max_size=5).map(sorted))
def test_batch_boundaries_and_earlier_training_have_no_effect(model_type, bounds):
    replica = build_model(model_type=model_type).create_replica()
    digest = replica.compute_digest()
    batches = split_batch(BATCH, bounds)
    assert replica.train_shard([BATCH], 0, []) == replica.train_shard(batches, 0, [])
    assert replica.evaluate_shard([BATCH]) == replica.evaluate_shard(batches)
    assert replica.compute_digest() == digest


def test_replica_is_restored_when_reading_fails():
    def iterate_batches():
        yield BATCH
        raise OSError("read failed")

    replica = build_model().create_replica()
    expected = replica.train_shard([BATCH], 0, [])
    with pytest.raises(OSError, match="read failed"):
        replica.train_shard(iterate_batches(), 0, [])
    assert replica.train_shard([BATCH], 0, []) == expected


def test_overflow_raises_model_error():
    replica = build_model().create_replica()
    get_parameters(replica)[:] = 1e30
    with pytest.raises(ModelError, match="non-finite"):
        replica.train_shard([BATCH], 0, [])
    with pytest.raises(ModelError, match="non-finite"):
        replica.evaluate_shard([BATCH])


@pytest.mark.parametrize("has_bfloat16_values", [False, True])
@pytest.mark.parametrize("model_type", ["fm", "linear"])
def test_replica_and_slice_owners_agree_on_version_0(model_type, has_bfloat16_values):
    encoding = EncodingSettings(has_bfloat16_values=has_bfloat16_values)
    model = create_model(*resolve_configs(model_type, seed=3), SUMMARY, create_grid(3), encoding)
    table = model.create_replica().learner.arrays[0]
    expected = np.zeros_like(table)
    model.exchanges[0].initialize_rows(expected, 0)
    assert table.any()
    assert table.tobytes() == expected.tobytes()
