"""Chains whose specs do not show that a holdout has trained rows."""

import pytest

from tests.service.damage import damage_objects
from tests.service.submission import test_chain_holdout
from tests.service.submission.test_chain_holdout import CHANCE, ROW_COUNT, write_day

platform = test_chain_holdout.platform
train_run = test_chain_holdout.train_run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its spec names a run's files")
def test_rows_of_a_deleted_ancestor_are_not_held_out(train_run, platform):
    ancestor = train_run("day1", None)
    base = train_run("day2", 0.5, ancestor, is_stored=True)
    damage_objects(platform, f"runs/{ancestor.run_id}/", "delete")
    assert train_run("day*", 0.5, base).metrics.auc == CHANCE


def test_number_in_a_filter_that_changes_the_preceding_rows_changes_the_split(train_run):
    write_day(1, user_count=ROW_COUNT)
    base = train_run("day1", 0.5, filter="site < 2")
    assert train_run("day*", 0.5, base, filter="site < 1").metrics.auc == CHANCE


def train_date_windows(train_run, rows, prefix):
    rows.assign(day=prefix + (rows.site + 1).astype(str)).to_csv("day1", index=False)
    base = train_run("day1", 0.5, filter=f"day >= '{prefix}1'")
    return train_run("day1", 0.5, base, filter=f"day >= '{prefix}2'")


@pytest.mark.parametrize("prefix", ["2026-03-0", "2026030"])
def test_other_dates_keep_the_split_of_rows_in_time_order(train_run, prefix):
    rows = write_day(1, user_count=ROW_COUNT).sort_values("site", kind="stable")
    assert train_date_windows(train_run, rows, prefix).metrics.auc == CHANCE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="dates are assumed to ascend")
def test_other_dates_hold_out_no_trained_rows_of_a_shuffled_file(train_run):
    rows = write_day(1, user_count=ROW_COUNT)
    assert train_date_windows(train_run, rows, "2026-03-0").metrics.auc == CHANCE
