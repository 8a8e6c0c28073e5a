"""Corrected and backfilled days get the position of their `data.time`, which they require."""

import random
from datetime import date, datetime, timedelta

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from tests.service.submission.test_table_selection import (
    append_delta_row,
    create_iceberg_table,
    create_row,
)
from tests.service.submission.time_helpers import assert_ascending_with_time


@pytest.mark.parametrize("update_index", [0, 10])
def test_corrected_first_day_is_trained_first(update_index):
    def append_row(row_id, index):
        row = create_row(row_id, event=date(2026, 3, 1 + row_id), update=date(2026, 3, 1 + index))
        write_deltalake("table", row, mode="append")

    for row_id in range(10):
        append_row(row_id, row_id)
    DeltaTable("table").delete("row_id = 0")
    append_row(0, update_index)
    assert_ascending_with_time("table", is_required=True, time="event")


class DailyTable:
    """Each file has the first and the last event of a day, and the time of its commit."""

    def __init__(self, kind, has_update_time=False, hour_count=23):
        self.has_update_time = has_update_time
        self.hour_count = hour_count
        self.update_time = datetime(2026, 3, 2)
        self.iceberg = None
        if kind != "delta":
            schema = self.create_rows(0, 0).schema
            self.iceberg = create_iceberg_table("table", schema, **{"format-version": kind})

    @property
    def path(self):
        return self.iceberg.metadata_location.removeprefix("file://") if self.iceberg else "table"

    def create_rows(self, row_id, day):
        start = datetime(2026, 3, 1) + timedelta(day)
        columns = {
            "row_id": [row_id] * 2,
            "event": [start, start + timedelta(hours=self.hour_count)],
        }
        self.update_time += timedelta(1)
        return pa.table(
            columns | {"updated_at": [self.update_time] * 2} if self.has_update_time else columns
        )

    def append_day(self, row_id, clock_error=0):
        rows = self.create_rows(row_id, row_id + clock_error)
        if self.iceberg:
            self.iceberg.append(rows)
        else:
            write_deltalake("table", rows, mode="append")

    def delete_day(self, row_id):
        (self.iceberg or DeltaTable("table")).delete(f"row_id = {row_id}")

    def overwrite_day(self, row_id):
        rows = self.create_rows(row_id, row_id)
        if self.iceberg:
            self.iceberg.overwrite(rows, f"row_id = {row_id}")
        else:
            write_deltalake("table", rows, mode="overwrite", predicate=f"row_id = {row_id}")


@pytest.mark.parametrize("kind", ["delta", "1", "2"])
@pytest.mark.parametrize("hour_count", [23, 25])
def test_random_corrections_with_an_update_time_keep_the_order(kind, hour_count):
    rng = random.Random(hour_count)
    table = DailyTable(kind, has_update_time=True, hour_count=hour_count)
    for row_id in range(7):
        table.append_day(row_id)
        corrected_id = rng.randint(0, row_id)
        if rng.random() < 0.5:
            table.overwrite_day(corrected_id)
        else:
            table.delete_day(corrected_id)
            table.append_day(corrected_id)
    assert_ascending_with_time(table.path, is_required=True, time="event")


@pytest.mark.parametrize("kind", ["delta", "2"])
@pytest.mark.parametrize("wrong_id", [0, 2, 5])
@pytest.mark.parametrize("clock_error", [-20_000, -4, 3, 365])
def test_day_with_a_wrong_clock_is_ordered_by_another_column(kind, wrong_id, clock_error):
    table = DailyTable(kind)
    table.append_day(-1)
    table.delete_day(-1)
    for row_id in range(6):
        table.append_day(row_id, clock_error * (row_id == wrong_id))
    is_ordered = (wrong_id, clock_error > 0) in [(0, False), (5, True)]
    assert_ascending_with_time(table.path, is_required=not is_ordered)


@pytest.mark.parametrize("kind", ["delta", "2"])
@pytest.mark.parametrize("row_ids", [[0, 4, 1, 2, 3], [3, 4, 0, 1, 2], [4, 3, 2, 1, 0]])
def test_backfill_that_leaves_no_gap_is_read_by_time(kind, row_ids):
    table = DailyTable(kind)
    for row_id in row_ids:
        table.append_day(row_id)
    assert_ascending_with_time(table.path, is_required=True, time="event")


@pytest.mark.parametrize(
    ("row_ids", "time"), [([0, 9, *range(1, 9)], "event"), (range(10), "row_id")]
)
def test_second_append_is_a_year_ahead(row_ids, time):
    for index, row_id in enumerate(row_ids):
        row = create_row(row_id, event=date(2025 + (index == 1), 3, 1 + 2 * index))
        next_row = create_row(row_id, event=date(2025 + (index == 1), 3, 2 + 2 * index))
        write_deltalake("table", pa.concat_tables([row, next_row]), mode="append")
    assert_ascending_with_time("table", is_required=True, time=time)


def test_backfill_with_an_update_time_is_read_by_its_event_time():
    table = DailyTable("delta", has_update_time=True)
    for row_id in (3, 4, 0, 1, 2):
        table.append_day(row_id)
    assert_ascending_with_time("table", is_required=True, time="event")


def append_days_across_new_year(name):
    for row_id, (month, day) in enumerate([(12, 30), (12, 31), (1, 1)]):
        append_delta_row(name, row_id, month=month, day=day)


def test_corrected_day_of_december_precedes_january():
    append_days_across_new_year("table")
    DeltaTable("table").delete("row_id = 0")
    append_delta_row("table", 0, month=12, day=30)
    assert_ascending_with_time("table", is_required=True)


def test_table_with_a_year_in_its_name_may_continue_in_the_next_year():
    append_days_across_new_year("clicks_2026")
    assert_ascending_with_time("clicks_2026", is_required=True)
