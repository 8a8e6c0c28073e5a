"""The merge of large shards since kernel version 8, against the earlier rule and NumPy."""

import numpy as np
import pytest
from msgspec.structs import replace

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary
from scatterfit.core.statistics import Statistics
from scatterfit.models.factory import create_model
from scatterfit.models.families.deepfm.merge_rule import FREQUENT_CURVATURE
from scatterfit.models.interface.composite import get_intercept_learner, split_payloads
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.models.network.rounds import compute_step_scale
from tests.models.helpers import generate_batch

SUMMARY = InputSummary(5, 0, 40_000_000, 0.02, has_version_8_merges=True)
ROUND_COUNT = 40
CURVATURES = np.float32([1, FREQUENT_CURVATURE, 10**8])
FRACTION_SUMS = np.float32([0.5, 2, 4])


def create_spec(summary):
    model = ModelConfig(type="deepfm", parameter_count=800)
    training = TrainingConfig(shard_count=4, round_count=ROUND_COUNT)
    model = create_model(*resolve_model(model, training, summary), summary, create_grid(4))
    return get_intercept_learner(model.create_replica())._spec


def merge_rows(rule, round_index):
    """Return the changes of a rare, a medium and a frequent hash bucket."""
    values = np.zeros((3, 10), np.float32)
    values[:, 8:] = CURVATURES[:, None] / [1, 10**6]
    totals = np.ones((3, 12), np.float32)
    totals[:, 10:] = FRACTION_SUMS[:, None]
    old_values = values.copy()
    rule.merge_rows(values, np.zeros((3, 8), np.float32), totals, [Statistics()] * round_index)
    return values - old_values


def test_merge_divides_only_the_curvature_of_the_factors():
    new = merge_rows(create_spec(SUMMARY).rule, 10)
    old = merge_rows(create_spec(replace(SUMMARY, has_version_8_merges=False)).rule, 10)
    np.testing.assert_array_equal(new[:, :9], old[:, :9])
    np.testing.assert_allclose(old[:, 9], 1, rtol=1e-4)
    np.testing.assert_allclose(new[:, 9], 1 / np.maximum(FRACTION_SUMS, 1), rtol=1e-4)


def test_late_round_decays_frequent_hash_buckets_and_dense_layers_but_not_rare_ones():
    spec = create_spec(SUMMARY)
    early, late = spec.plans[20], spec.plans[-3]
    assert early.frequent_step_scale == 1
    assert late.frequent_step_scale < 0.3
    assert late.dense_step_size < 0.6 * early.dense_step_size
    assert compute_step_scale(spec.heads[0].plans[-3], late.step_count) == 1
    ratios = merge_rows(spec.rule, ROUND_COUNT - 2)[:, 0] / merge_rows(spec.rule, 21)[:, 0]
    expected = 1 - (1 - late.frequent_step_scale) * np.array([0, 0.5, 1])
    assert ratios == pytest.approx(expected, rel=0.001)


@pytest.mark.parametrize("changes", [{"has_version_8_merges": False}, {"row_count": 10**6}])
def test_earlier_runs_and_small_shards_decay_in_the_tasks(changes):
    plans = create_spec(replace(SUMMARY, **changes)).plans
    assert {plan.frequent_step_scale for plan in plans} == {1}
    assert compute_step_scale(plans[-2], 0) < 0.7


@pytest.mark.parametrize("has_version_8_merges", [False, True])
def test_last_merge_clears_the_owner_state_unless_the_run_is_older(has_version_8_merges):
    summary = replace(SUMMARY, has_version_8_merges=has_version_8_merges)
    config = ModelConfig(type="deepfm", parameter_count=2_000_000)
    training = TrainingConfig(shard_count=4, round_count=ROUND_COUNT)
    model = create_model(*resolve_model(config, training, summary), summary, create_grid(4))
    rows = generate_batch(2000, 0, summary.field_count)
    contribution = model.create_replica().train_shard([rows], 0, [Statistics()] * 5)

    def count_state_bytes(round_index):
        history = [contribution.statistics] * round_index
        state, _ = model.merge_slice(0, None, contribution.sections[:1] * 4, history)
        return np.count_nonzero(split_payloads(state.optimizer_state, len(model.exchanges))[0])

    assert count_state_bytes(ROUND_COUNT - 1) > 0
    assert (count_state_bytes(ROUND_COUNT) == 0) == has_version_8_merges
