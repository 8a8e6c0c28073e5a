"""The order of logs whose partitions do not state a whole date."""

import asyncio
from calendar import monthrange
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

import scatterfit
from scatterfit.data.order.paths import parse_path_dates
from scatterfit.service.submission.inputs import select_inputs
from tests.service.submission.test_table_selection import (
    append_delta_row,
    create_row,
    read_row_ids,
)

MONTH_SEQUENCES = [
    [12, 1],
    [10, 11, 12, 1, 2, 3],
    [2, 3],
    [1, 7, 12],
    [1, 2, 3, 9, 10, 11, 12],
    pytest.param(
        [9, 10, 11, 12, 1, 2, 3],
        marks=pytest.mark.xfail(
            strict=True, raises=AssertionError, reason="one year with a gap has the same months"
        ),
    ),
]


def append_plain_row(root, row_id, **partition):
    directory = Path(root, *(f"{key}={value}" for key, value in partition.items()))
    directory.mkdir(parents=True)
    pq.write_table(create_row(row_id), directory / "part.parquet")


def assert_training_order(patterns, row_count):
    job = scatterfit.load_job({"data": {"train": patterns}})
    files = asyncio.run(select_inputs(job, None)).train
    row_ids = [pq.ParquetFile(file.path).read()["row_id"][0].as_py() for file in files]
    assert row_ids == list(range(row_count))
    dates = parse_path_dates([file.name for file in files]) or []
    assert dates == sorted(dates)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a backfill of an earlier hour gives the same table"
)
def test_table_whose_hours_wrap_around_is_read_in_time_order():
    for row_id, hour in enumerate([23, 0]):
        append_delta_row("table", row_id, hour=hour)
    assert_training_order("table", 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a backfill gives the same table")
def test_table_whose_weekdays_wrap_around_is_read_in_time_order():
    for row_id, weekday in enumerate([7, 1]):
        append_delta_row("table", row_id, day_of_week=weekday)
    assert_training_order("table", 2)


@pytest.mark.parametrize("append_row", [append_delta_row, append_plain_row])
@pytest.mark.parametrize("months", MONTH_SEQUENCES)
def test_months_without_a_year_may_span_the_new_year(months, append_row):
    assert_days_keep_order("logs", list_month_bounds(months), append_row)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one year has the same paths")
def test_whole_months_under_a_name_with_a_year_may_continue_in_the_next_year():
    assert_days_keep_order("clicks_2026", list_month_bounds([12, 1]), append_plain_row)


def list_month_bounds(months):
    return [(month, day) for month in months for day in (1, monthrange(2026, month)[1])]


def assert_days_keep_order(root, days, append_row):
    for row_id, (month, day) in enumerate(days):
        append_row(root, row_id, month=month, day=day)
    assert_training_order(root, len(days))


@pytest.mark.parametrize(
    "days",
    [
        list_month_bounds([1, 2, 9, 10]),
        list_month_bounds([3, 11, 12]),
        list_month_bounds([1, 3, 12]),
        [(month, 15) for month in (1, 2, 3, 10, 11, 12)],
        [(1, 1), (1, 31), (12, 1), (12, 24)],
        pytest.param(
            list_month_bounds([1, 12]),
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a new year gives the same paths"
            ),
        ),
    ],
)
def test_one_year_with_a_long_gap_keeps_its_order(days):
    assert_days_keep_order("logs", days, append_plain_row)


@pytest.mark.parametrize("append_row", [append_delta_row, append_plain_row])
@pytest.mark.parametrize("root", ["logs", "clicks_2026"])
@pytest.mark.parametrize(("last_day", "first_day"), [(31, 1), (25, 1), (30, 4)])
def test_days_that_meet_at_the_new_year_start_in_december(root, last_day, first_day, append_row):
    assert_days_keep_order(root, [(12, 20), (12, last_day), (1, first_day), (1, 9)], append_row)


@pytest.mark.parametrize("append_row", [append_delta_row, append_plain_row])
@pytest.mark.parametrize(("root", "months"), [("clicks_2026", [1, 12]), ("logs", [2, 11])])
def test_backfilled_month_of_the_same_year_is_first(root, months, append_row):
    for row_id, (month, day) in reversed(list(enumerate(list_month_bounds(months)))):
        append_row(root, row_id, month=month, day=day)
    assert_training_order(root, 4)


def test_commits_show_the_new_year_of_a_table_without_days():
    for row_id, month in enumerate([11, 12, 1]):
        append_delta_row("table", row_id, month=month)
    assert_training_order("table", 3)


def test_stated_year_or_order_precedes_the_distance_of_the_months():
    for row_id, month in enumerate([1, 12]):
        append_plain_row("dated", row_id, year=2026, month=month, day=1)
        append_plain_row("2026", row_id, month=month, day=1)
        append_plain_row("logs", row_id, month=month, day=1)
        append_plain_row("clicks_2026", row_id, month=month, day=1)
        append_delta_row("table", row_id, month=month, day=1)
    for patterns in ("dated", "2026", "clicks_2026", "table", ["logs/month=1", "logs/month=12"]):
        assert_training_order(patterns, 2)


def test_rewritten_file_keeps_its_position_without_a_time_column():
    for row_ids in (["a", "d"], ["b", "c"]):
        write_deltalake("table", pa.table({"row_id": row_ids}), mode="append")
    DeltaTable("table").delete("row_id = 'd'")
    assert read_row_ids("table") == ["a", "b", "c"]


def test_many_rewritten_files_keep_their_positions():
    row_ids = [10**6 + index for index in range(20)]
    for start in range(0, 20, 2):
        write_deltalake("table", pa.table({"row_id": row_ids[start : start + 2]}), mode="append")
    for row_id in row_ids[:8:2]:
        DeltaTable("table").delete(f"row_id = {row_id}")
    assert read_row_ids("table") == row_ids[1:8:2] + row_ids[8:]


@pytest.mark.parametrize("append_row", [append_delta_row, append_plain_row])
@pytest.mark.parametrize("months", MONTH_SEQUENCES)
def test_first_days_of_months_may_span_the_new_year(months, append_row):
    assert_days_keep_order("logs", [(month, 1) for month in months], append_row)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one year has the same paths")
def test_days_without_the_week_around_the_new_year_start_in_december():
    assert_days_keep_order("logs", [(12, 1), (12, 24), (1, 1), (1, 31)], append_plain_row)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the commits decide the new year")
def test_backfilled_december_precedes_the_next_january():
    for row_id, month, day in [(2, 1, 1), (3, 1, 2), (0, 12, 30), (1, 12, 31)]:
        append_delta_row("table", row_id, month=month, day=day)
    assert_training_order("table", 4)
