import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.core.statistics import Statistics
from scatterfit.models.network.table_rule import ConvergenceRule, ParameterGroup
from tests.models.network.helpers import create_plan


def create_rule(min_fraction, momentum=0.0):
    group = ParameterGroup(0, 1, np.float32(400), np.float32(0), 20.0, min_fraction)
    return ConvergenceRule((group,), [create_plan(64, momentum)])


def merge_unit_changes(shard_count, curvature, min_fraction=0.0):
    values = np.float32([[0, 1]])
    local_update = np.float32([[1, curvature, 0]])
    rule = create_rule(min_fraction)
    rule.fill_fractions(rule._plans[0], values, local_update)
    rule.merge_rows(values, np.float32([[0]]), shard_count * local_update, [Statistics()])
    assert values[0, 1] == pytest.approx(1 + shard_count * curvature)
    return values[0, 0]


def test_rare_row_gets_the_sum_and_frequent_row_the_mean():
    assert merge_unit_changes(50, 1e-6) == pytest.approx(50, rel=1e-3)
    assert merge_unit_changes(50, 1e3) == pytest.approx(1)


@settings(deadline=None)
@given(st.integers(1, 64), st.floats(1e-9, 1e6), st.sampled_from([0.0, 0.3]))
def test_step_is_between_the_mean_and_the_sum(shard_count, curvature, min_fraction):
    limit = min(shard_count, 1 / min_fraction) if min_fraction else shard_count
    assert 0.999 < merge_unit_changes(shard_count, curvature, min_fraction) < 1.001 * limit


@pytest.mark.parametrize("min_fraction", [0.0, 0.3])
def test_velocity_does_not_move_a_row_without_an_update(min_fraction):
    values, velocity = np.float32([[2, 1]]), np.float32([[5]])
    totals = np.zeros((1, 3), np.float32)
    create_rule(min_fraction, 0.7).merge_rows(values, velocity, totals, [Statistics()])
    assert (values.tolist(), velocity.tolist()) == ([[2, 1]], [[5]])
