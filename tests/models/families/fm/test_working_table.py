"""A working set with bfloat16 values records all of its rows before training."""

import pytest

from scatterfit.core.grid import create_grid
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.embeddings.sliced_version import SlicedVersion
from scatterfit.models.factory import create_model
from tests.models.helpers import SUMMARY, generate_batch, resolve_configs


def compute_sections(working_set, batch):
    return list(map(bytes, working_set.train_shard([batch], 0, []).sections))


@pytest.mark.parametrize("model_type", ["fm", "linear", "deepfm"])
def test_unused_rows_and_a_failed_task_do_not_change_a_contribution(model_type):
    encoding = EncodingSettings(has_bfloat16_values=True)
    configs = resolve_configs(model_type=model_type, shard_count=3)
    model = create_model(*configs, SUMMARY, create_grid(3), encoding)
    batch, other_batch = generate_batch(20), generate_batch(70_000, seed=1)
    expected = compute_sections(model.create_replica(), batch)
    working_set = SlicedVersion(model, []).create_working_set([batch, other_batch])
    assert compute_sections(working_set, batch) == expected

    def fail_after_training():
        yield other_batch  # More than two blocks of type `deepfm`, which trains on the first.
        raise OSError("no input")

    with pytest.raises(OSError, match="no input"):
        working_set.train_shard(fail_after_training(), 0, [])
    assert compute_sections(working_set, batch) == expected
