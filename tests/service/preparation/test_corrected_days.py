"""Rows that were deleted and appended again keep the position of their time."""

from datetime import date

import pytest
from deltalake import DeltaTable, write_deltalake

from tests.service.preparation.test_incomplete_dates import assert_training_order
from tests.service.preparation.test_table_selection import create_row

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
