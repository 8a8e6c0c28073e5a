"""Chains whose specs do not show that a holdout has trained rows."""

import pytest

from tests.service.damage import damage_objects
from tests.service.preparation import test_chain_holdout
from tests.service.preparation.test_chain_holdout import CHANCE, ROW_COUNT, write_day

platform = test_chain_holdout.platform
train_run = test_chain_holdout.train_run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its spec names a run's files")
def test_rows_of_a_deleted_ancestor_are_not_held_out(train_run, platform):
    ancestor = train_run("day1", None)
    base = train_run("day2", 0.5, ancestor, is_stored=True)
    damage_objects(platform, f"runs/{ancestor.run_id}/", "delete")
    assert train_run("day*", 0.5, base).metrics.auc == CHANCE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the number counts as a date")
def test_number_in_a_filter_that_changes_the_preceding_rows_changes_the_split(train_run):
    write_day(1, user_count=ROW_COUNT)
    base = train_run("day1", 0.5, filter="site < 2")
    assert train_run("day*", 0.5, base, filter="site < 1").metrics.auc == CHANCE
