"""Rows that were deleted and appended again keep the position of their time."""

from datetime import date

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from tests.service.preparation.test_incomplete_dates import assert_training_order
from tests.service.preparation.test_table_selection import append_delta_row, create_row

TWO_TIMES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the column that agrees with the commits wins"
)


@pytest.mark.parametrize("update_index", [0, pytest.param(10, marks=TWO_TIMES)])
def test_corrected_first_day_is_trained_first(update_index):
    def append_row(row_id, index):
        row = create_row(row_id, event=date(2026, 3, 1 + row_id), update=date(2026, 3, 1 + index))
        write_deltalake("table", row, mode="append")

    for row_id in range(10):
        append_row(row_id, row_id)
    DeltaTable("table").delete("row_id = 0")
    append_row(0, update_index)
    assert_training_order("table", 10)


WRONG_YEAR = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a backfill gives the same commits and times"
)


@pytest.mark.parametrize(
    "row_ids",
    [
        pytest.param([0, 9, *range(1, 9)], id="backfill"),
        pytest.param(range(10), id="wrong year", marks=WRONG_YEAR),
    ],
)
def test_second_append_is_a_year_ahead(row_ids):
    for index, row_id in enumerate(row_ids):
        row = create_row(row_id, event=date(2025 + (index == 1), 3, 1 + 2 * index))
        next_row = create_row(row_id, event=date(2025 + (index == 1), 3, 2 + 2 * index))
        write_deltalake("table", pa.concat_tables([row, next_row]), mode="append")
    assert_training_order("table", 10)


def append_days_across_new_year(name):
    for row_id, (month, day) in enumerate([(12, 30), (12, 31), (1, 1)]):
        append_delta_row(name, row_id, month=month, day=day)


def test_corrected_day_of_december_precedes_january():
    append_days_across_new_year("table")
    DeltaTable("table").delete("row_id = 0")
    append_delta_row("table", 0, month=12, day=30)
    assert_training_order("table", 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="January may be a backfill of 2026")
def test_table_with_a_year_in_its_name_may_continue_in_the_next_year():
    append_days_across_new_year("clicks_2026")
    assert_training_order("clicks_2026", 3)
