"""A final step to a lower click rate needs `data.label_delay_seconds`, and other shapes do not."""

from unittest.mock import create_autospec

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.config.times import MICROSECONDS_PER_DAY, parse_instant
from scatterfit.errors import InvalidInputError
from scatterfit.models.evaluation.cells import CELL_COUNT
from scatterfit.models.evaluation.intercept import LogFacts
from scatterfit.models.evaluation.later_level import _Days
from scatterfit.models.evaluation.scored_rows import select_cell_times
from tests.models.evaluation.test_intercept import DAYS, MODEL_ERROR, WEEKLY, fit_levels

DAILY = 0.3 * np.sin(2 * np.pi * DAYS)


def list_times(day_count, first_weekday=0):
    days = first_weekday + day_count * (np.arange(CELL_COUNT) + 0.5) / CELL_COUNT
    return parse_instant("2026-03-02") + MICROSECONDS_PER_DAY * days


@pytest.mark.parametrize("has_holdout", [False, True])
@pytest.mark.parametrize("has_cycle", [False, True])
@pytest.mark.parametrize("day_count", [1, 2, 3, 4])
@pytest.mark.parametrize("step", [-0.4, -0.9])
def test_step_is_refused_unless_a_delay_makes_it_real(step, day_count, has_cycle, has_holdout):
    levels = step * (14 - day_count <= DAYS) + has_cycle * np.roll(DAILY, 500 * day_count)
    arguments = (day_count, levels, step if has_holdout else None)
    times = None if has_holdout else list_times(14)
    with pytest.raises(InvalidInputError, match=r"data\.label_delay_seconds = 0"):
        fit_levels(*arguments, facts=LogFacts(False, times))
    fit = fit_levels(*arguments, facts=LogFacts(True, times))
    assert fit.offset + MODEL_ERROR == pytest.approx(step, abs=0.08)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("are_labels_complete", [False, True])
@pytest.mark.parametrize(
    ("levels", "times"),
    [
        pytest.param(-0.6 * (DAYS % 7 >= 5), None, id="low weekends"),
        pytest.param(np.roll(WEEKLY, 4000), None, id="Tuesday after a high weekend"),
        pytest.param(-0.6 * (DAYS >= 10), list_times(7), id="one week with a low weekend"),
        pytest.param(-2 * DAILY, list_times(14), id="deep daily cycle"),
    ],
)
def test_cycle_keeps_the_mean_level(levels, times, are_labels_complete, seed):
    fit = fit_levels(seed, levels, facts=LogFacts(are_labels_complete, times))
    assert fit.offset + MODEL_ERROR == pytest.approx(np.log(np.exp(levels).mean()), abs=0.05)


@pytest.mark.parametrize("shift_day_count", [0, 2, 4])
@pytest.mark.parametrize("trend", [-0.4, 0.2, 0.4])
def test_trend_under_a_weekly_cycle_is_followed(trend, shift_day_count):
    cycle = np.roll(WEEKLY, shift_day_count * len(DAYS) // 14)
    fit = fit_levels(0, cycle + trend * DAYS / 14, facts=LogFacts(times=list_times(14)))
    assert fit.offset + MODEL_ERROR == pytest.approx(np.log(np.exp(cycle).mean()) + trend, abs=0.04)


@pytest.mark.parametrize("step", [-0.3, 0.15])
def test_step_a_week_before_the_end_is_not_extrapolated(step):
    fit = fit_levels(0, WEEKLY + step * (DAYS >= 7), facts=LogFacts(times=list_times(14)))
    assert fit.offset + MODEL_ERROR == pytest.approx(np.log(np.exp(WEEKLY).mean()) + step, abs=0.04)


@pytest.mark.parametrize("holdout_level", [None, 0])
def test_one_undated_week_may_end_in_a_low_weekend(holdout_level):
    assert fit_levels(0, -0.6 * (DAYS >= 10), holdout_level).basis == "all rows"


@pytest.mark.parametrize("times", [None, list_times(14, 2)], ids=["undated", "dated"])
@pytest.mark.parametrize("ratio", [0.25, 0.4])
def test_low_last_rows_are_accepted_if_the_holdout_has_the_earlier_rate(ratio, times):
    assert fit_levels(0, np.log(ratio) * (DAYS >= 12), 0, facts=LogFacts(times=times))


@pytest.mark.parametrize("hour", range(0, 24, 2))
def test_single_day_with_a_daily_cycle_is_never_refused(hour):
    phases = (DAYS / 14 + hour / 24) % 1
    assert fit_levels(hour, 0.5 * np.sin(2 * np.pi * phases))
    assert fit_levels(hour, -0.7 * (phases < 0.3), facts=LogFacts(times=list_times(1, 2)))


@pytest.mark.parametrize("is_daily", [False, True])
@pytest.mark.parametrize("delay_days", [1, 1.5])
@pytest.mark.parametrize("distribution", ["exponential", "uniform"])
def test_gradually_fading_labels_need_no_key(distribution, delay_days, is_daily):
    ages = (14 - (DAYS // 1 + 0.5 if is_daily else DAYS)) / delay_days
    shares = -np.expm1(-ages) if distribution == "exponential" else np.minimum(ages / 2, 1)
    assert fit_levels(0, np.log(shares)).offset + MODEL_ERROR == pytest.approx(0, abs=0.05)


@pytest.mark.parametrize("shuffle", [False, True])
def test_job_with_a_real_fall_is_refused_or_follows_it(monkeypatch, tmp_path, shuffle):
    monkeypatch.setattr("scatterfit.core.set_aside.SAMPLE_ROW_COUNT", 3000)
    random = np.random.default_rng(0)
    days = np.linspace(0, 14, 100_000, endpoint=False)
    rows = pd.DataFrame({"time": pd.Timestamp("2026-03-02") + pd.to_timedelta(days, "D")})
    rows["site"] = random.integers(0, 10, len(rows))
    rows["label"] = random.random(len(rows)) < np.where(days < 13, 0.3, 0.12)
    data = {"train": rows, "time": "time", "categorical": ["site"], "shuffle": shuffle}
    job = {"data": data, "training": {"tune": False, "shard_count": 2}}
    with pytest.raises(InvalidInputError, match=r"last [78]% .* data\.label_delay_seconds"):
        scatterfit.train_reference(job)
    data["label_delay_seconds"] = 0
    scatterfit.train_reference(job, tmp_path)
    assert scatterfit.load_model(tmp_path).predict(rows).mean() == pytest.approx(0.12, rel=0.1)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("day_count", "peak_index"), [(3, 0), (4, 0), (5, 0), (5, 1), (7, 2)])
def test_usual_level_follows_a_sale_that_dominates_the_rows(day_count, peak_index, seed):
    """The day of the sale has 3 times the rows and 2.2 times the click rate of another."""
    row_counts = np.where(np.arange(day_count) == peak_index, 3, 1)
    ends = np.append(0, row_counts.cumsum()) / row_counts.sum()
    days = np.interp(DAYS / 14, ends, range(day_count + 1))
    times = parse_instant("2026-03-02") + MICROSECONDS_PER_DAY * select_cell_times(days)
    fit = fit_levels(seed, 0.8 * (days // 1 == peak_index), 0, facts=LogFacts(times=times))
    assert fit.offset + MODEL_ERROR == pytest.approx(0, abs=0.05)


@pytest.mark.parametrize("first_weekday", range(7))
@pytest.mark.parametrize("weekend_level", [-0.6, 0.45])
def test_weekend_is_no_sale(weekend_level, first_weekday):
    levels = weekend_level * ((np.append(DAYS, 14) + first_weekday) % 7 >= 5)
    facts = LogFacts(times=list_times(14, first_weekday))
    fit = fit_levels(0, levels[:-1], levels[-1], facts=facts)
    assert fit.offset + MODEL_ERROR == pytest.approx(np.log(np.exp(levels).mean()), abs=0.05)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all rows give the starting level")
def test_forecast_of_a_catch_up_starts_from_its_last_day():
    levels = np.log(np.where(DAYS < 7, 0.7, 1.0))
    fit = fit_levels(0, levels, 0, facts=LogFacts(True, list_times(2, 6), 1.0))
    assert fit.offset + MODEL_ERROR == pytest.approx(0, abs=0.1)


def test_sentinel_time_does_not_make_the_fit_visit_each_day(monkeypatch):
    times = np.append(list_times(14)[:-2], [parse_instant("9999-12-31")] * 2)
    compute_level = create_autospec(_Days.compute_level, side_effect=[1.0] * CELL_COUNT)
    monkeypatch.setattr(_Days, "compute_level", compute_level)
    fit = fit_levels(0, 0, 0, facts=LogFacts(times=times))
    assert fit.offset + MODEL_ERROR == pytest.approx(0, abs=0.05)
