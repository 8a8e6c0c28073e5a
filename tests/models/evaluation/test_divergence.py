import pytest

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.statistics import LOSS_SCALE, Statistics
from scatterfit.errors import ModelError
from scatterfit.models.evaluation.divergence import check_final_loss
from scatterfit.models.evaluation.sample_loss import find_first_checked_round, measure_sample_loss
from tests.models.helpers import build_model, generate_batch, get_parameters, split_batch

BATCH = generate_batch(2000)


def test_shards_that_are_too_small_alone_fail_a_bad_final_model_together():
    replica = build_model().create_replica()
    totals = Statistics(2000, int(BATCH.labels.sum()))
    check_final_loss([measure_sample_loss(replica, [BATCH])], totals)
    get_parameters(replica)[:, 0] = 0.5
    batches = split_batch(BATCH, range(20, 2000, 20))
    parts = [measure_sample_loss(replica, [batch]) for batch in batches]
    check_final_loss(parts[:1], totals)
    with pytest.raises(ModelError, match="diverged: the final log loss on 2000 training rows"):
        check_final_loss(parts, totals)


@pytest.mark.parametrize(("fraction", "expected"), [(0, 4), (0.01, 3), (0.5, 3), (0.6, 2), (1, 1)])
def test_last_rounds_of_the_first_epoch_are_checked(fraction, expected):
    training = ResolvedTraining(
        shard_count=1, round_count=6, epoch_count=2, divergence_check_fraction=fraction
    )
    history = [Statistics(count) for count in (20, 30, 50) * 2]
    assert find_first_checked_round(history, training) == expected


def test_high_progressive_loss_stops_the_next_round_unless_the_guard_is_disabled():
    history = [Statistics(1000, 500, 5000 * LOSS_SCALE)]
    with pytest.raises(ModelError, match="progressive log loss up to round 1 is 5,"):
        build_model().create_replica().train_shard([BATCH], 0, history)
    replica = build_model(divergence_check_fraction=0).create_replica()
    assert replica.train_shard([BATCH], 0, history).statistics.row_count == 2000
