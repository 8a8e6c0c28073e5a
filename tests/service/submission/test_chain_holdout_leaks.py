"""A chain's holdout after a deleted ancestor or a changed filter."""

import pytest

from scatterfit.errors import InvalidJobError
from tests.service.damage import damage_objects
from tests.service.submission import test_chain_holdout
from tests.service.submission.test_chain_holdout import CHANCE, ROW_COUNT, write_day

platform = test_chain_holdout.platform
train_run = test_chain_holdout.train_run


def test_rows_of_a_deleted_ancestor_are_not_held_out(train_run, platform):
    ancestor = train_run("day1", None)
    base = train_run("day2", 0.5, ancestor, is_stored=True)
    damage_objects(platform, f"runs/{ancestor.run_id}/", "delete")
    assert train_run("day*", 0.5, base).metrics.auc == CHANCE


def test_number_in_a_filter_that_changes_the_preceding_rows_changes_the_split(train_run):
    write_day(1, user_count=ROW_COUNT)
    base = train_run("day1", 0.5, filter="site < 2")
    assert train_run("day*", 0.5, base, filter="site < 1").metrics.auc == CHANCE


@pytest.mark.parametrize(
    ("prefix", "is_sorted"), [("2026-03-0", False), ("2026-03-0", True), ("2026030", True)]
)
def test_date_in_a_filter_that_changes_the_preceding_rows_changes_the_split(
    train_run, prefix, is_sorted
):
    rows = write_day(1, user_count=ROW_COUNT)
    rows = rows.sort_values("site", kind="stable") if is_sorted else rows
    rows.assign(day=prefix + (rows.site + 1).astype(str)).to_csv("day1", index=False)
    write_day(2, user_count=ROW_COUNT).assign(day=f"{prefix}3").to_csv("day2", index=False)
    base = train_run("day1", 0.5, filter=f"day >= '{prefix}1'")
    with pytest.raises(InvalidJobError, match=r"data\.holdout_range"):
        train_run("day1", 0.5, base, filter=f"day >= '{prefix}2'")
    assert train_run("day*", 0.5, base, filter=f"day >= '{prefix}2'").metrics.auc == CHANCE
