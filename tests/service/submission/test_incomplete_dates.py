"""The order of logs whose partitions do not state a whole date."""

from calendar import monthrange
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from tests.service.submission.test_table_selection import append_delta_row, create_row
from tests.service.submission.time_helpers import (
    assert_ascending,
    assert_ascending_with_time,
    list_row_ids,
)


def append_plain_row(root, row_id, **partition):
    directory = Path(root, *(f"{key}={value}" for key, value in partition.items()))
    directory.mkdir(parents=True)
    pq.write_table(create_row(row_id), directory / "part.parquet")


def list_month_bounds(months):
    return [(month, day) for month in months for day in (1, monthrange(2026, month)[1])]


@pytest.mark.parametrize(
    ("key", "values"), [("hour", [23, 0]), ("day_of_week", [7, 1]), ("month", [11, 12, 1])]
)
def test_table_whose_partition_wraps_around_needs_a_time(key, values):
    for row_id, value in enumerate(values):
        append_delta_row("table", row_id, **{key: value})
    assert_ascending_with_time("table", is_required=True)


AMBIGUOUS_MONTHS = [
    [12, 1],
    [1, 12],
    [2, 11],
    [10, 11, 12, 1, 2, 3],
    [1, 7, 12],
    [1, 3, 12],
    [3, 11, 12],
    [1, 2, 9, 10],
    [1, 2, 3, 9, 10, 11, 12],
    [9, 10, 11, 12, 1, 2, 3],
]


@pytest.mark.parametrize("append_row", [append_delta_row, append_plain_row])
@pytest.mark.parametrize("root", ["logs", "clicks_2026"])
@pytest.mark.parametrize(
    "days",
    [
        *map(list_month_bounds, AMBIGUOUS_MONTHS),
        [(12, 1), (1, 1)],
        [(month, 15) for month in (1, 2, 3, 10, 11, 12)],
        [(1, 1), (1, 31), (12, 1), (12, 24)],
        [(12, 1), (12, 24), (1, 1), (1, 31)],
        [(12, 20), (12, 30), (1, 4), (1, 9)],
    ],
)
def test_months_that_may_span_a_new_year_need_a_time(days, root, append_row):
    for row_id, (month, day) in enumerate(days):
        append_row(root, row_id, month=month, day=day)
    assert_ascending_with_time(root, is_required=True)
    assert len(list_row_ids(root, shuffle=True)) == len(days)


@pytest.mark.parametrize("append_row", [append_delta_row, append_plain_row])
@pytest.mark.parametrize("months", [[2, 3], [3, 7], range(1, 12)])
def test_backfilled_months_of_one_year_keep_their_order(months, append_row):
    for row_id, (month, day) in reversed(list(enumerate(list_month_bounds(months)))):
        append_row("logs", row_id, month=month, day=day)
    assert_ascending_with_time("logs", is_required=False)


def test_stated_year_or_order_needs_no_time():
    for row_id, month in enumerate([1, 12]):
        append_plain_row("dated", row_id, year=2026, month=month, day=1)
        append_plain_row("2026", row_id, month=month, day=1)
        append_plain_row("logs", row_id, month=month, day=1)
    for patterns in ("dated", "2026", ["logs/month=1", "logs/month=12"]):
        assert_ascending(patterns)


def test_backfilled_december_precedes_the_next_january():
    for row_id, month, day in [(2, 1, 1), (3, 1, 2), (0, 12, 30), (1, 12, 31)]:
        append_delta_row("table", row_id, month=month, day=day)
    derived = {"date": "make_date(if(month::INT > 6, 2025, 2026), month::INT, day::INT)"}
    assert_ascending_with_time("table", is_required=True, time="date", derived=derived)
