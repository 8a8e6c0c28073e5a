"""The order of logs whose partitions do not state a whole date."""

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from tests.service.preparation.test_table_selection import append_delta_row, read_row_ids


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a backfill of an earlier partition gives the same table",
)
@pytest.mark.parametrize(
    "partitions",
    [[{"hour": 23}, {"hour": 0}], [{"month": 12, "day": 31}, {"month": 1, "day": 1}]],
)
def test_table_whose_time_partition_wraps_around_is_read_in_time_order(partitions):
    for row_id, partition in enumerate(partitions):
        append_delta_row("table", row_id, **partition)
    assert read_row_ids("table") == [0, 1]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the log does not say which file a new one replaces"
)
def test_rewritten_file_keeps_its_position_without_a_time_column():
    for row_ids in (["a", "d"], ["b", "c"]):
        write_deltalake("table", pa.table({"row_id": row_ids}), mode="append")
    DeltaTable("table").delete("row_id = 'd'")
    assert read_row_ids("table") == ["a", "b", "c"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the serial numbers then look like random ones"
)
def test_many_rewritten_files_keep_their_positions():
    row_ids = [10**6 + index for index in range(20)]
    for start in range(0, 20, 2):
        write_deltalake("table", pa.table({"row_id": row_ids[start : start + 2]}), mode="append")
    for row_id in row_ids[:8:2]:
        DeltaTable("table").delete(f"row_id = {row_id}")
    assert read_row_ids("table") == row_ids[1:8:2] + row_ids[8:]
