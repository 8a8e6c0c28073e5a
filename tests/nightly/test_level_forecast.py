"""The choice between a chain's last level and its weekly changes."""

import numpy as np
import pytest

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
