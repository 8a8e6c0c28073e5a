"""No run of a warm-start chain has trained on a later run's holdout.

The labels are noise, so only memorized rows give an AUC above 0.5.
"""

import shutil

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.features import HoldoutKey
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidJobError
from tests.jobs import INSTANT_EMULATOR

ROW_COUNT = 10_000
CHANCE = pytest.approx(0.5, abs=0.04)


def write_day(day, user_count=10**9):
    random = np.random.default_rng(day)
    values = random.integers(0, [2, user_count, 2], (ROW_COUNT, 3))
    rows = pd.DataFrame(values, columns=["label", "user", "site"]).assign(day=day)
    rows.to_csv(f"day{day}", index=False)
    return rows


@pytest.fixture(scope="module")
def platform(tmp_path_factory):
    directory = tmp_path_factory.mktemp("store")
    with open_local_emulator(directory, EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        yield platform


@pytest.fixture
def train_run(platform):
    def train_run(train, fraction, base=None, is_stored=False, **data):
        job = {
            "data": {"train": train, "categorical": ["user"], "holdout_fraction": fraction} | data,
            "model": {"type": "linear", "parameter_count": 2**20},
            "training": {"shard_count": 1, "round_count": 1, "tune": False},
            "warm_start_run": base and base.run_id,
        }
        function = scatterfit.train if is_stored or not base else scatterfit.train_reference
        return function(job, platform=platform)

    for day in (1, 2):
        write_day(day)
    return train_run


@pytest.mark.parametrize("is_large", [False, True])
def test_each_file_holds_out_what_no_ancestor_has_trained_on(train_run, is_large, monkeypatch):
    if is_large:
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    base = train_run("day2", 0.5, train_run("day1", 0.1), is_stored=True, time="day")
    assert base.row_count == pytest.approx(0.5 * ROW_COUNT, rel=0.03)
    result = train_run("day*", 0.5, base)
    assert result.metrics.auc == CHANCE
    assert result.row_count == pytest.approx((0.9 + 0.5) * ROW_COUNT, rel=0.03)


@pytest.mark.parametrize(
    "settings", [{"fraction": None}, {"fraction": 0.3, "categorical": ["user", "site"]}]
)
def test_file_that_was_split_by_another_hash_holds_out_nothing(train_run, settings):
    base = train_run("day1", **settings)
    assert train_run("day*", 0.3, base).metrics.auc == CHANCE
    with pytest.raises(InvalidJobError, match=r"trained on rows that .* selects from .*day1"):
        train_run("day1", 0.3, base)


def test_renamed_and_appended_files_are_known_by_their_bytes(train_run):
    base = train_run("day1", 0.2)
    shutil.copy("day1", "renamed")
    write_day(2).to_csv("day1", mode="a", header=False, index=False)
    for name in ("renamed", "day1"):
        assert train_run(name, 0.5, base).metrics.auc == CHANCE


def test_rewritten_file_needs_a_time_to_have_the_whole_fraction(train_run):
    base = train_run("day1", None, time="day")
    write_day(1).assign(day=2).to_csv("day1", index=False)
    with pytest.raises(InvalidJobError, match=r"set data\.time"):
        train_run("day1", 0.5, base)
    result = train_run("day1", 0.5, base, time="day")
    assert result.row_count == pytest.approx(0.5 * ROW_COUNT, rel=0.03)


def test_rows_that_the_filter_of_the_base_has_dropped_are_held_out(train_run):
    base = train_run("day*", None, filter="day = 1")
    for condition in ("day = 2", "day <= 2"):
        assert train_run("day*", 0.3, base, filter=condition).metrics.auc == CHANCE


def test_filter_that_changes_the_preceding_rows_changes_the_split(train_run):
    write_day(1, user_count=ROW_COUNT)
    base = train_run("day1", 0.5)
    assert train_run("day*", 0.5, base, filter="site = 0").metrics.auc == CHANCE


def test_separate_holdout_that_an_ancestor_has_trained_on_is_refused(train_run):
    for name in ("empty1", "empty3"):
        write_day(3)[:0].to_csv(name, index=False)
    base = train_run("day2", None, train_run("*1", None), is_stored=True)
    assert train_run("day2", None, base, holdout="*3").metrics.auc == CHANCE
    with pytest.raises(InvalidJobError, match=r"trained on rows of data\.holdout \(.*day1"):
        train_run("day3", None, base, holdout="day1")


def train_night(platform, name, day, **data):
    job = {
        "name": name,
        "date": f"2026-03-0{day}",
        "data": {"categorical": ["user"]} | data,
        "model": {"type": "linear", "parameter_count": 2**20},
        "training": {"shard_count": 1, "round_count": 1, "tune": False},
        "registry": {"max_normalized_entropy": 2},
    }
    return scatterfit.train(job, platform=platform)


@pytest.mark.parametrize("hashes_bins", [False, True])
def test_added_bins_leave_no_holdout_only_if_the_chain_hashes_bins(
    platform, caplog, monkeypatch, hashes_bins
):
    def create_released_key(features):
        return HoldoutKey(tuple(field.hash_key for field in features.fields), has_context=False)

    if hashes_bins:
        monkeypatch.setattr("scatterfit.data.holdout.split._create_key", create_released_key)
    name = f"appended-{int(hashes_bins)}"
    data = {"train": "log", "numeric": ["spend"], "holdout_fraction": 0.3}
    write_day(1)[:2000].eval("spend = 1000 + user % 100").to_csv("log", index=False)
    assert train_night(platform, name, 1, **data).promotion.is_promoted
    write_day(2).eval("spend = 1100 + user % 100").to_csv(
        "log", mode="a", header=False, index=False
    )
    result = train_night(platform, name, 2, **data)
    assert (result.warm_start_run is None) == hashes_bins and result.metrics.auc == CHANCE
    assert ("has trained on rows that data.holdout_fraction selects" in caplog.text) == hashes_bins


def test_night_whose_chain_has_trained_on_its_holdout_starts_from_scratch(platform):
    for day in (1, 2, 3):
        write_day(day)
    assert train_night(platform, "separate", 2, train="day2", holdout="day1").promotion.is_promoted
    result = train_night(platform, "separate", 3, train="day3", holdout="day2")
    assert result.warm_start_run is None and result.metrics.auc == CHANCE


@pytest.mark.parametrize("time", [None, "day"])
def test_compacted_rows_are_not_held_out_by_a_larger_fraction(train_run, time):
    base = train_run("day1", 0.2, time=time)
    write_day(1).to_parquet("compacted")
    assert train_run("compacted", 0.5, base, time=time).metrics.auc == CHANCE
