"""A chain's sampled rows reveal partial copies and moves, and never those of independent logs."""

from functools import partial
from pathlib import Path
from random import Random

import numpy as np
import pandas as pd
import pytest

from scatterfit.core.row_counts import SAMPLE_SIZE, HashSample, merge_samples
from scatterfit.data.profile.row_counts import _sample_hashes
from scatterfit.errors import InvalidJobError
from tests.nightly import idle_nights
from tests.nightly.idle_nights import IdlePlatform, draw_times, get_date, write_rows
from tests.nightly.test_late_rows import RANGE, get_path, get_rows

DAYS = [draw_times(day, 5000) for day in range(2)]
"""The sample has a twentieth of each day."""


@pytest.fixture(params=[{"time": "ts"}, {}], ids=["column", "paths"])
def run_night(request):
    for day, times in enumerate(DAYS):
        write_rows(get_path(day, "part"), times)
    run_night = partial(idle_nights.run_night, IdlePlatform(), **RANGE, **request.param)
    run_night(1)
    return run_night


def write_parts(directory, times, part_count):
    for index in range(part_count):
        write_rows(f"{directory}/dt={get_date(0)}/copy-{index}", sorted(times)[index::part_count])


@pytest.mark.parametrize("distinct_count", [10, 300, 2**40])
def test_sample_does_not_depend_on_the_division_into_batches(distinct_count):
    rng = np.random.default_rng(distinct_count)
    hashes = rng.integers(distinct_count, size=2000).astype(np.uint64)
    values, counts = np.unique(hashes, return_counts=True)
    expected = HashSample(2000, tuple(values.repeat(counts.clip(max=2))[:SAMPLE_SIZE].tolist()))
    samples = [{0: _sample_hashes(part)} for part in np.split(hashes, [1, 700, 730, 1500])]
    assert merge_samples([merge_samples(samples[:3]), *samples[3:]]) == {0: expected}


@pytest.mark.parametrize("part_count", [1, 30])
def test_copy_of_a_part_of_each_hour_needs_a_decision(run_night, part_count, monkeypatch):
    monkeypatch.setattr("scatterfit.service.submission.sampled_rows.MAX_PROBE_SIZE", 10_000)
    write_parts("logs", Random(0).sample(sorted(DAYS[0]), 1000), part_count)
    late_rows = draw_times(0, 300, seed=1)
    write_rows(get_path(0, "late"), late_rows)
    with pytest.raises(InvalidJobError, match=r"copies of trained rows.* registry\.late_rows"):
        run_night(2)
    assert get_rows(run_night(2, late_rows="skip")) == DAYS[1] | late_rows


@pytest.mark.parametrize("kept_count", [1000, 4900])
def test_day_that_moves_to_another_path_with_deletions_is_not_trained_again(run_night, kept_count):
    get_path(0, "part").unlink()
    write_parts("archive", Random(0).sample(sorted(DAYS[0]), kept_count), 30)
    assert get_rows(run_night(2, train=["logs", "archive"], late_rows="skip")) == DAYS[1]


@pytest.mark.parametrize("late_count", [1, 3500, 20_000])
@pytest.mark.parametrize("kept_count", [0, 2500])
def test_late_file_beside_a_large_deletion_in_another_path(run_night, kept_count, late_count):
    get_path(0, "part").unlink()
    if kept_count:
        write_rows(get_path(0, "rest"), Random(0).sample(sorted(DAYS[0]), kept_count))
    late_rows = draw_times(0, late_count, seed=1)
    write_parts("partner", late_rows, 1)
    night = run_night(2, train=["logs", "partner"], late_rows="skip")
    assert get_rows(night) == DAYS[1] | late_rows


def test_day_that_moves_to_another_path_with_rounded_values_is_not_trained_again(run_night):
    get_path(0, "part").unlink()
    # Rounding would move the first row before the trained times.
    write_parts("archive", {time - time % 1000 for time in sorted(DAYS[0])[1:]}, 1)
    assert get_rows(run_night(2, train=["logs", "archive"], late_rows="skip")) == DAYS[1]


@pytest.mark.parametrize("is_copy", [False, True])
def test_part_of_a_trained_file_is_no_holdout(run_night, is_copy):
    write_rows("holdout", sorted(DAYS[0] if is_copy else draw_times(0, 5000, seed=1))[::5])
    assert (run_night(2, holdout="holdout").base_run_id is None) == is_copy


@pytest.mark.parametrize(
    ("user_count", "is_aggregated"), [(50, False), (3000, False), (50_000, False), (3000, True)]
)
def test_independent_rows_with_equal_values_are_new(user_count, is_aggregated):
    rng = np.random.default_rng(user_count)

    def write_users(path, day):
        users = rng.choice(user_count, 2500, replace=not is_aggregated)
        times = pd.to_datetime(sorted(draw_times(day, 2500, rng.integers(10**9))), unit="us")
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        pd.DataFrame({"label": users % 3 == 0, "user": users, "ts": times, "n": 2}).to_parquet(path)

    data = RANGE | {"weight": "n" if is_aggregated else None}
    run_night = partial(idle_nights.run_night, IdlePlatform(), **data)
    write_users(get_path(0, "part"), 0)
    run_night(1)
    write_users(get_path(0, "late"), 0)
    write_users(get_path(1, "part"), 1)
    assert len(get_rows(run_night(2))) == 5000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a converted archive looks the same")
def test_late_file_with_the_row_count_of_a_deleted_day_is_trained(run_night):
    get_path(0, "part").unlink()
    write_parts("partner", late_rows := draw_times(0, 5000, seed=1), 1)
    assert late_rows <= get_rows(run_night(2, train=["logs", "partner"], late_rows="skip"))


def expect_failure_without_times(request, run_night):
    if "time" not in run_night.keywords:
        reason = "without data.time, only the values of the same features identify a row"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def change_users(path):
    rows = pd.read_parquet(path)
    rows.assign(user=rows.user + 1).to_parquet(path)


SHARED_TIMES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a second source on one time grid looks the same"
)


@SHARED_TIMES
@pytest.mark.parametrize("kept_count", [1000, 3500])
def test_moved_rows_with_changed_values_are_not_trained_again(run_night, kept_count):
    get_path(0, "part").unlink()
    write_parts("archive", Random(0).sample(sorted(DAYS[0]), kept_count), 1)
    change_users(f"archive/dt={get_date(0)}/copy-0")
    assert get_rows(run_night(2, train=["logs", "archive"], late_rows="skip")) == DAYS[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a late file looks the same")
def test_moved_rows_with_changed_times_and_deletions_are_not_trained_again(run_night):
    """The record cannot tell this from a late file of 3,500 rows beside a deleted day."""
    get_path(0, "part").unlink()
    write_parts("archive", {time + 1 for time in Random(0).sample(sorted(DAYS[0]), 3500)}, 1)
    assert get_rows(run_night(2, train=["logs", "archive"], late_rows="skip")) == DAYS[1]


@pytest.mark.parametrize("run_night", [{"time": "ts"}], indirect=True)
@pytest.mark.parametrize("kept_count", [0, 2500, 4900])
def test_late_source_with_the_same_times_is_new_beside_a_deletion(run_night, kept_count):
    get_path(0, "part").unlink()
    if kept_count:
        write_rows(get_path(0, "part"), Random(0).sample(sorted(DAYS[0]), kept_count))
    write_parts("partner", times := set(Random(1).sample(sorted(DAYS[0]), 3500)), 1)
    change_users(f"partner/dt={get_date(0)}/copy-0")
    night = run_night(2, train=["logs", "partner"], late_rows="skip")
    assert get_rows(night) == times | DAYS[1]


def test_late_file_beside_a_deleted_day_of_other_features_is_trained(run_night, request):
    expect_failure_without_times(request, run_night)
    run_night = partial(run_night, categorical=["user", "ts"], late_rows="skip")
    run_night(2)
    get_path(0, "part").unlink()
    write_parts("partner", late_rows := draw_times(0, 300, seed=1), 1)
    write_rows(get_path(2, "part"), draw_times(2, 5000))
    assert late_rows <= get_rows(run_night(3, train=["logs", "partner"]))


@pytest.mark.parametrize("is_copy", [False, pytest.param(True, marks=SHARED_TIMES)])
@pytest.mark.parametrize("keys", [{"time": "ts"}, {}], ids=["column", "paths"])
def test_first_copy_with_further_rows_of_other_features_is_not_trained_again(keys, is_copy):
    run_night = partial(idle_nights.run_night, IdlePlatform(), **RANGE | keys, late_rows="skip")
    for day in range(3):
        write_rows(get_path(day, "part"), draw_times(day, 400))
    run_night(1, train="logs/dt={date-1}")
    run_night(2, train="logs/dt={date-1}", categorical=["user", "ts"])
    times = draw_times(0, 400, seed=0 if is_copy else 2)
    write_parts("archive", times | draw_times(0, 300, seed=1), 1)
    train = ["logs/dt={date-1}", "archive/dt={date-3}"]
    rows = get_rows(run_night(3, train=train, categorical=["user", "ts"]))
    assert rows & times == (set() if is_copy else times)


def test_lagging_source_with_the_same_times_is_new_after_a_change_of_features():
    run_night = partial(idle_nights.run_night, IdlePlatform(), **RANGE, time="ts", late_rows="skip")
    for day in range(3):
        write_rows(get_path(day, "part"), draw_times(day, 400))
    run_night(1, train="logs/dt={date-1}")
    run_night(2, train="logs/dt={date-1}", categorical=["user", "ts"])
    write_parts("partner", times := draw_times(0, 400) | draw_times(0, 300, seed=1), 1)
    change_users(f"partner/dt={get_date(0)}/copy-0")
    train = ["logs/dt={date-1}", "partner/dt={date-3}"]
    assert times <= get_rows(run_night(3, train=train, categorical=["user", "ts"]))
