"""The choice between a chain's last level and its weekly changes."""

import numpy as np
import pytest

from benchmarks.order.chain_levels import train_chain
from benchmarks.order.level_rules import draw_shapes, simulate_chain


def simulate_errors(shape, seed):
    random = np.random.default_rng(seed)
    return np.abs(simulate_chain(draw_shapes(random)[shape], 0.015, random))


@pytest.mark.parametrize("shape", ["weekends", "sine", "weekends and trend"])
def test_weekly_cycle_is_forecast_from_the_third_week(shape):
    for seed in range(30):
        last_day_errors, errors = simulate_errors(shape, seed)
        assert errors.max() < 0.1 < 0.2 < last_day_errors.max()


@pytest.mark.parametrize("shape", ["constant", "trend", "step", "sale"])
def test_other_shapes_get_no_worse(shape):
    squared_errors = np.square([simulate_errors(shape, seed) for seed in range(30)])
    last_day_error, error = np.sqrt(squared_errors.mean(axis=(0, 2)))
    assert error <= last_day_error + 0.001


@pytest.mark.parametrize(("feature", "holdout"), [("none", "same day"), ("weekday", "fraction")])
def test_chain_serves_the_level_of_the_next_day(tmp_path, feature, holdout):
    levels = 1 + 0.25 * (np.arange(17) % 7 < 2)
    results, calibrations = zip(*train_chain(tmp_path, levels, 0, feature, holdout), strict=True)
    assert all(result.promotion.is_promoted for result in results)
    assert calibrations[1] > 1.15
    assert calibrations[-3:] == pytest.approx([1, 1, 1], abs=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lasting rise gives the same days")
def test_chain_serves_the_level_of_the_next_day_in_its_first_week(tmp_path):
    *_, (_, calibration) = train_chain(tmp_path, [1, 1.25, 1.25, 1], 0)
    assert calibration == pytest.approx(1, abs=0.1)
