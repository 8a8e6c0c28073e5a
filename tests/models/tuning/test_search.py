"""The search, on scripted trials and on the real learner."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.models.tuning.search import SearchSpace, search_settings
from scatterfit.models.tuning.trials import Candidate, Trials

ROW_COUNT = 20_000
SCALES = (0.5, 1, 2, 4, 8)
SPACE = SearchSpace(SCALES, SCALES, (), 0.0, (1, 2, 4), is_sharded=False)


class ScriptedTrials(Trials):
    """A trial predicts `get_share(candidate)` times the true logits. None is a divergence."""

    def __init__(self, get_share):
        generator = np.random.default_rng(0)
        self.true_logits = generator.normal(0, 2, ROW_COUNT).astype(np.float32)
        labels = generator.random(ROW_COUNT) < 1 / (1 + np.exp(-self.true_logits))
        rows = RowBatch(labels.astype(np.float32), np.zeros((ROW_COUNT, 1), np.uint32))
        super().__init__(ModelConfig(), TrainingConfig(), InputSummary(1, 0, ROW_COUNT, 0.5), rows)
        self.get_share = get_share

    def compute_logits(self, candidate):
        share = self.get_share(candidate)
        return None if share is None else np.float32(share) * self.true_logits


def search(get_share, space=SPACE):
    with ThreadPoolExecutor(2) as executor:
        return search_settings(ScriptedTrials(get_share), space, executor)


def test_a_candidate_that_diverges_is_dropped():
    best = search(lambda c: None if c.factor_scale > 2 else 0.2 * c.factor_scale)
    assert best == Candidate(factor_scale=2)


def test_the_defaults_stay_if_they_diverge_themselves():
    assert search(lambda _: None, SPACE._replace(crossed_indices=(0, 0))) == Candidate()


def test_the_search_crosses_a_plateau_of_the_factor_rate():
    assert search(lambda c: 0.8 if c.factor_scale == 4 else 0.5) == Candidate(factor_scale=4)


def test_a_small_gain_does_not_pay_for_an_epoch_except_on_shards():
    def get_share(candidate):
        return {1: 0.5, 2: 0.502, 4: 0.4}[candidate.epoch_count]

    assert search(get_share).epoch_count == 1
    assert search(get_share, SPACE._replace(is_sharded=True)).epoch_count == 2


@pytest.mark.parametrize("epoch_count", [1, 3])
def test_no_logit_depends_on_the_label_of_its_own_block(epoch_count):
    generator = np.random.default_rng(0)
    hashes = generator.integers(0, 50, (1000, 3), np.uint32) * np.uint32(85_000_001)
    labels = generator.integers(0, 2, 1000).astype(np.float32)

    def compute_logits(flipped_start):
        flipped = np.where(np.arange(1000) < flipped_start, labels, 1 - labels)
        summary = InputSummary(3, 0, 1000, 0.5)
        trials = Trials(ModelConfig(), TrainingConfig(), summary, RowBatch(flipped, hashes))
        return trials.compute_logits(Candidate(((0, 1),), epoch_count=epoch_count))

    expected = compute_logits(1000)
    assert np.array_equal(compute_logits(900), expected)
    assert np.array_equal(compute_logits(500)[:600], expected[:600])
    assert not np.array_equal(compute_logits(500)[600:], expected[600:])
