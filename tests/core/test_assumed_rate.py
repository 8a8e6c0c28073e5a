import pytest

from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.label_counts import check_assumed_rate
from scatterfit.core.statistics import LOSS_SCALE, Statistics
from scatterfit.errors import InvalidInputError

TRAINING = ResolvedTraining(shard_count=1, round_count=1, schedule="equal")


def test_only_a_rate_that_the_row_counts_contradict_fails_the_run():
    excess = 10**5 * LOSS_SCALE
    one_heavy_click = Statistics(100_000, 1000, weight_excess=excess, positive_excess=excess)
    for totals in (one_heavy_click, Statistics(100_000, 5000), Statistics(100_000, 200)):
        check_assumed_rate(ModelConfig(), TRAINING, [totals], 0.01, 1)
    for positive_count in (100, 10_000):
        with pytest.raises(InvalidInputError, match=r"set up for the 1\.000% of the sample"):
            check_assumed_rate(
                ModelConfig(), TRAINING, [Statistics(100_000, positive_count)], 0.01, 1
            )
