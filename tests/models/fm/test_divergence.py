import pytest

from scatterfit.core.model import LOSS_SCALE, Statistics
from scatterfit.errors import ModelError
from tests.models.helpers import build_model, generate_batch, get_parameters

BATCH = generate_batch(2000)


def test_only_training_rows_fail_a_bad_final_model():
    replica = build_model().create_replica()
    get_parameters(replica)[:, 0] = 2
    replica.evaluate_shard([BATCH])
    with pytest.raises(ModelError, match="diverged: the final log loss on 2000 training rows"):
        replica.evaluate_shard([BATCH.mark_divergence_check()])


def test_checked_rows_are_not_part_of_the_metrics():
    replica = build_model().create_replica()
    batches = [generate_batch(100, seed=1).mark_divergence_check(), BATCH]
    assert replica.evaluate_shard(batches) == replica.evaluate_shard([BATCH])


def test_high_progressive_loss_stops_the_next_round_unless_the_guard_is_disabled():
    history = [Statistics(1000, 500, 5000 * LOSS_SCALE)]
    with pytest.raises(ModelError, match="progressive log loss up to round 1 is 5,"):
        build_model().create_replica().train_shard([BATCH], 0, history)
    replica = build_model(divergence_check_fraction=0).create_replica()
    assert replica.train_shard([BATCH], 0, history).statistics.row_count == 2000
