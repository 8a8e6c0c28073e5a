"""The order of a table without a year whose December is written again in January."""

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from tests.service.submission.time_helpers import (
    assert_ascending_with_time,
    assert_needs_time,
    list_row_ids,
)


def append_days(days, keys):
    for index, (month, day) in enumerate(days):
        columns = {"row_id": [2 * index, 2 * index + 1], "month": [month] * 2, "day": [day] * 2}
        write_deltalake("table", pa.table(columns), mode="append", partition_by=keys)


@pytest.mark.parametrize("keys", [["month"], ["month", "day"]])
@pytest.mark.parametrize("deleted_ids", [[0], [0, 2]])
@pytest.mark.parametrize("months", [[12, 1], [1, 12]])
def test_deletion_keeps_the_order_of_december_and_january(keys, deleted_ids, months):
    append_days([(month, day) for month in months for day in (1, 31)], keys)
    for row_id in deleted_ids:  # One deletion would merge the files, with rows in any order.
        DeltaTable("table").delete(f"row_id = {row_id}")
    assert_ascending_with_time("table", is_required=True)


def test_late_rows_of_december_precede_january():
    append_days([(12, 30), (1, 1), (12, 31), (1, 2)], ["month"])
    assert_needs_time("table")
    derived = {"date": "make_date(if(month > 6, 2025, 2026), month, day)"}
    assert list_row_ids("table", time="date", derived=derived) == [0, 1, 4, 5, 2, 3, 6, 7]
