import numpy as np
import pytest

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model

ROW_COUNT = 100_000


@pytest.mark.parametrize("error_factor", [0.2, 5])
def test_one_shard_learns_from_all_rows_if_their_count_was_misestimated(error_factor):
    generator = np.random.default_rng(0)
    ads = np.arange(ROW_COUNT) // 200 + generator.integers(0, 20, ROW_COUNT)  # New ads replace old.
    labels = generator.random(ROW_COUNT) < generator.random(520)[ads]
    hashes = generator.integers(0, 2**32, (520, 1), np.uint32)[ads]
    rows = RowBatch(labels.astype(np.float32), hashes)

    def compute_progressive_loss(row_count):
        summary = InputSummary(1, 0, row_count, 0.5)
        model = ModelConfig(type="linear", parameter_count=100_000)
        configs = resolve_model(model, TrainingConfig(shard_count=1), summary)
        replica = create_model(*configs, summary, create_grid(1)).create_replica()
        return replica.train_shard([rows], 0, []).statistics.scaled_loss_sum

    loss = compute_progressive_loss(int(error_factor * ROW_COUNT))
    assert loss == pytest.approx(compute_progressive_loss(ROW_COUNT), rel=0.01)
