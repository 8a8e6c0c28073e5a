"""The forecast of a day's offset follows weekdays, steps and trends, and averages noise."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from scatterfit.models.evaluation.offset_forecast import DayOffset, forecast_offset

DAYS = np.arange(36)
LAG_DAY_COUNT = 8
NOISE = 0.03


@pytest.mark.parametrize(
    ("levels", "max_error"),
    [(0 * DAYS, 0.015), (-0.3 * (DAYS % 7 > 4), 0.025), (0.3 * (DAYS > 15), 0.04)],
    ids=["constant", "weekends", "step"],
)
def test_forecast_has_a_small_error(levels, max_error):
    errors = []
    for seed in range(5):
        values = levels + np.random.default_rng(seed).normal(0, NOISE, len(DAYS))
        for day in DAYS[-7:]:
            offsets = {
                i: DayOffset(values[i], NOISE**2, values[i]) for i in range(day - LAG_DAY_COUNT + 1)
            }
            errors.append(forecast_offset(offsets, day) - levels[day])
    assert np.sqrt(np.mean(np.square(errors))) < max_error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="closed days are few, noisy and old")
@pytest.mark.parametrize(
    ("levels", "noise"),
    [(-0.3 * (DAYS % 7 > 4), NOISE), (-0.01 * DAYS, 0.001), (0.22 * (DAYS > 15), 0.001)],
    ids=["1,100 daily conversions", "trend", "step"],
)
def test_every_forecast_is_within_5_percent(levels, noise):
    values = levels + np.random.default_rng(2).normal(0, noise, len(DAYS))
    offsets = [DayOffset(value, noise**2, value) for value in values]
    days = DAYS[-21:]
    forecasts = [
        forecast_offset(dict(enumerate(offsets[: day - LAG_DAY_COUNT + 1])), day) for day in days
    ]
    assert np.abs(forecasts - levels[days]).max() < 0.05


def test_forecast_removes_weekday_effects_that_only_the_model_has():
    errors = [0.03, -0.03, -0.08, -0.05, -0.04, 0.02, 0.1, 0.03]
    offsets = {day: DayOffset(-error, NOISE**2, -2) for day, error in enumerate(errors)}
    assert forecast_offset(offsets, 16) == pytest.approx(-errors[16 % 7], abs=0.02)


@given(
    st.dictionaries(
        st.integers(0, 60),
        st.builds(DayOffset, st.floats(-8, 8), st.floats(1e-9, 10), st.floats(-9, 2)),
        min_size=1,
        max_size=35,
    )
)
def test_forecast_shifts_with_all_offsets(offsets):
    shifted = {day: item._replace(offset=item.offset + 0.5) for day, item in offsets.items()}
    expected = forecast_offset(offsets, 68) + 0.5
    assert forecast_offset(shifted, 68) == pytest.approx(expected, abs=0.05)
