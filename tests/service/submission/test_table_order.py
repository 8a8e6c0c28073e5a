"""A table without a day partition is read in the order of its commits, or needs `data.time`."""

import datetime
import random
from contextlib import suppress
from functools import partial
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from msgspec.structs import replace
from pyiceberg.manifest import write_manifest_list

from scatterfit.errors import InvalidInputError
from tests.service.submission.test_table_selection import create_iceberg_table
from tests.service.submission.time_helpers import (
    assert_ascending,
    assert_needs_time,
    inspect_job,
    list_row_ids,
    read_rows,
)

KINDS = ["delta", "1", "2"]
"""The numbers are format versions of Iceberg."""


def create_rows(row_ids, has_time=False):
    columns = {"row_id": list(row_ids), "label": [(i + i // 10) % 2 for i in row_ids]}
    times = [datetime.datetime(2026, 3, 1) + datetime.timedelta(hours=i) for i in row_ids]
    return pa.table(columns | {"time": times} if has_time else columns)


def check_order(path="table", *, needs_time):
    """With a time, the rows of a small input are in its order, whichever files have them."""
    (assert_needs_time if needs_time else assert_ascending)(path)
    dataset = inspect_job(path, time="row_id", numeric=["row_id"]).train
    # In so few rows, any positive label is a run.
    dataset = replace(dataset, order=replace(dataset.order, spreads_runs=False))
    row_ids = read_rows(dataset).times.tolist()
    assert row_ids == sorted(row_ids)
    return row_ids


def get_path(iceberg_table):
    return iceberg_table.metadata_location.removeprefix("file://") if iceberg_table else "table"


class Table:
    def __init__(self, kind, has_time=False):
        self.has_time = has_time
        self.iceberg = None
        if kind != "delta":
            schema = create_rows([0], has_time).schema
            self.iceberg = create_iceberg_table("table", schema, **{"format-version": kind})

    @property
    def path(self):
        return get_path(self.iceberg)

    def append_rows(self, row_ids):
        rows = create_rows(row_ids, self.has_time)
        if self.iceberg:
            self.iceberg.append(rows)
        else:
            write_deltalake("table", rows, mode="append")

    def delete_rows(self, row_ids):
        (self.iceberg or DeltaTable("table")).delete(f"row_id IN ({str(row_ids)[1:-1]})")

    def expire_commits(self):
        if self.iceberg:
            ids = [snapshot.snapshot_id for snapshot in self.iceberg.snapshots()[:-1]]
            self.iceberg.maintenance.expire_snapshots().by_ids(ids).commit()
            return
        DeltaTable("table").create_checkpoint()
        for path in sorted(Path("table/_delta_log").glob("*.json"))[:-1]:
            path.unlink()


def create_table(kind, row_count, has_time=False):
    table = Table(kind, has_time)
    for start in range(0, row_count, 4):
        table.append_rows(range(start, start + 4))
    return table


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", range(3))
def test_random_appends_and_deletions_keep_the_order_of_the_rows(kind, seed):
    rng = random.Random(seed)
    table = Table(kind)
    unused_ids = sorted(rng.sample(range(10**6, 10**7), 100), reverse=True)
    expected_ids = []
    for step in range(14):
        if step < 3 or rng.random() < 0.4:
            expected_ids += [unused_ids.pop() for _ in range(5)]
            table.append_rows(expected_ids[-5:])
        else:
            table.delete_rows([expected_ids.pop(rng.randrange(len(expected_ids)))])
        if kind == "delta" and rng.random() < 0.3:
            DeltaTable("table").create_checkpoint()
    assert check_order(table.path, needs_time=True) == expected_ids


@pytest.mark.parametrize("kind", KINDS[1:])
def test_files_that_one_commit_rewrites_keep_their_own_positions(kind):
    deleted_ids = [1, 8, 15]
    table = create_table(kind, 20)
    table.delete_rows(deleted_ids)
    assert check_order(table.path, needs_time=True) == [
        i for i in range(20) if i not in deleted_ids
    ]


@pytest.mark.parametrize("kind", KINDS)
def test_copy_of_a_file_that_is_older_than_the_log_precedes_the_logged_files(kind):
    table = create_table(kind, 8)
    table.expire_commits()
    table.delete_rows([0])
    assert check_order(table.path, needs_time=True) == list(range(1, 8))


@pytest.mark.parametrize("kind", KINDS)
def test_copy_whose_commit_has_expired_keeps_its_position(kind):
    table = create_table(kind, 24, has_time=True)
    table.delete_rows([0])
    table.append_rows([24, 25])
    table.expire_commits()
    assert check_order(table.path, needs_time=True) == list(range(1, 26))


def test_rows_of_a_compacted_file_keep_the_order_of_their_commits():
    create_table("delta", 48)
    DeltaTable("table").optimize.compact()
    assert check_order(needs_time=True) == list(range(48))


def test_rows_of_a_clustered_file_keep_the_order_of_their_commits():
    create_table("delta", 12)
    DeltaTable("table").optimize.z_order(["label"])
    check_order(needs_time=True)


def merge_rows(row_ids, has_time=False):
    rows = create_rows(row_ids, has_time)
    merger = DeltaTable("table").merge(rows, "s.row_id = t.row_id", "s", "t")
    return merger.when_matched_update_all().when_not_matched_insert_all()


@pytest.mark.parametrize("operation", ["delete", "update", "merge"])
def test_delta_rewrite_of_the_first_and_last_file_keeps_the_order_of_the_commits(operation):
    table = create_table("delta", 12, has_time=True)
    if operation == "delete":
        table.delete_rows([1, 9])
    elif operation == "update":
        DeltaTable("table").update({"label": "0"}, predicate="row_id IN (1, 9)")
    else:
        merge_rows([1, 9], has_time=True).execute()
    check_order(needs_time=True)


def test_new_rows_of_an_upsert_are_last():
    create_table("delta", 12)
    merge_rows([0, 12, 13]).execute()
    assert check_order(needs_time=True) == list(range(14))


@pytest.mark.parametrize("is_merge", [True, False])
def test_new_rows_are_last_if_their_commit_drops_the_oldest_file(is_merge):
    create_table("delta", 12)
    if is_merge:
        merge_rows([12]).when_not_matched_by_source_delete("t.row_id < 4").execute()
    else:
        predicate = "row_id < 4 OR row_id > 11"
        write_deltalake("table", create_rows([12]), mode="overwrite", predicate=predicate)
    assert check_order(needs_time=True) == list(range(4, 13))


def test_damaged_commit_before_a_checkpoint_counts_as_expired():
    create_table("delta", 12)
    DeltaTable("table").create_checkpoint()
    min(Path("table/_delta_log").glob("*.json")).write_text('{"add":')
    assert check_order(needs_time=False) == list(range(12))


def test_restored_file_keeps_its_position():
    create_table("delta", 12).delete_rows([0])
    DeltaTable("table").restore(2)
    assert check_order(needs_time=False) == list(range(12))


@pytest.mark.parametrize("is_delta", [True, False])
def test_hour_of_the_day_orders_only_the_files_of_one_commit(is_delta):
    row_ids = [23, 2, 10, 47, 26, 34]
    rows = create_rows(row_ids, has_time=True).append_column("hour", [[23, 2, 10] * 2])
    table = None if is_delta else create_iceberg_table("table", rows.schema, ["hour"])
    for day_rows in (rows[:3], rows[3:]):
        if is_delta:
            write_deltalake("table", day_rows, mode="append", partition_by=["hour"])
        else:
            table.append(day_rows)
    assert check_order(get_path(table), needs_time=False) == sorted(row_ids)


@pytest.mark.parametrize("has_time", [True, False])
@pytest.mark.parametrize("commits", [[[23, 2, 10]], [[2], [23], [10], [2]], [[2, 10], [2, 10]]])
def test_table_of_one_day_is_read_by_hour(commits, has_time):
    for hours in commits:
        rows = create_rows(hours, has_time).append_column("hour", [hours])
        write_deltalake("table", rows, mode="append", partition_by=["hour"])
    assert check_order(needs_time=len(commits) > 1) == sorted(
        hour for hours in commits for hour in hours
    )


def test_time_column_shows_that_the_hours_wrap_around():
    for row_id in range(22, 26):
        rows = create_rows([row_id], has_time=True).append_column("hour", [[row_id % 24]])
        write_deltalake("table", rows, mode="append", partition_by=["hour"])
    assert check_order(needs_time=False) == list(range(22, 26))


def test_time_of_loading_does_not_order_a_table_of_one_day():
    for day in (2, 3):
        rows = create_rows([2, 10], has_time=True).append_column("hour", [[2, 10]])
        rows = rows.append_column("loaded_at", [[datetime.datetime(2026, 3, day)] * 2])
        write_deltalake("table", rows, mode="append", partition_by=["hour"])
    assert check_order(needs_time=True) == [2, 2, 10, 10]


@pytest.mark.parametrize("is_delta", [True, False])
@pytest.mark.parametrize(
    ("key", "values"),
    [
        ("time_month", ["2026-02", "2026-03"]),
        ("dt", [202602, 202603]),
        ("year", [2025, 2026]),
        ("week", [9, 10]),
    ],
)
def test_rewritten_file_keeps_its_position_in_a_partition_of_several_days(key, values, is_delta):
    rows = create_rows(range(12)).append_column(key, [sorted(values * 6)])
    table = None if is_delta else create_iceberg_table("table", rows.schema, [key])
    for start in (6, 9, 0, 3):
        if is_delta:
            write_deltalake("table", rows[start : start + 3], mode="append", partition_by=[key])
        else:
            table.append(rows[start : start + 3])
    (table or DeltaTable("table")).delete("row_id IN (1, 7)")
    assert check_order(get_path(table), needs_time=True) == [0, *range(2, 7), *range(8, 12)]


@pytest.mark.parametrize("keys", [["day_of_week"], ["weekDay"], ["month", "day", "dayOfWeek"]])
def test_weekday_does_not_precede_the_date(keys):
    row_ids = list(range(0, 9 * 24, 24))
    for day, row_id in enumerate(row_ids, 1):
        rows = create_rows([row_id], has_time=True)
        for key in keys:
            rows = rows.append_column(key, [[{"month": 3, "day": day}.get(key, (day + 5) % 7)]])
        write_deltalake("table", rows, mode="append", partition_by=keys)
    assert check_order(needs_time=False) == row_ids


def test_table_of_one_week_is_read_by_weekday():
    for day in (2, 0, 1):
        rows = create_rows([day]).append_column("day_of_week", [[day]])
        write_deltalake("table", rows, mode="append", partition_by=["day_of_week"])
    assert check_order(needs_time=True) == [0, 1, 2]


def test_late_rows_that_extend_an_old_day_precede_the_next_day():
    table = Table("delta", has_time=True)
    for day in range(6):
        table.append_rows(range(24 * day, 24 * day + 12))
    table.append_rows([10, 13])
    check_order(needs_time=True)


def test_iceberg_version_1_keeps_its_order_after_expiry_and_reordered_manifests():
    table = create_table("1", 16, has_time=True)
    table.expire_commits()
    snapshot, io = table.iceberg.current_snapshot(), table.iceberg.io
    manifests = snapshot.manifests(io)
    output = io.new_output(snapshot.manifest_list)
    with write_manifest_list(1, output, snapshot.snapshot_id, None, None, "deflate") as writer:
        writer.add_manifests(manifests[::-1])
    assert check_order(table.path, needs_time=True) == list(range(16))


@pytest.mark.parametrize("kind", KINDS)
def test_expired_rewrite_without_a_time_column_is_ordered_by_a_declared_number(kind):
    """Its metadata equals that of an append, so nothing can refuse it."""
    table = create_table(kind, 24)
    table.delete_rows([0])
    table.append_rows([24, 25])
    table.expire_commits()
    assert_ascending(table.path, time="row_id")


@pytest.mark.parametrize("kind", KINDS)
def test_retention_and_a_copy_of_the_oldest_file_need_no_time(kind):
    table = create_table(kind, 8)
    (table.iceberg or DeltaTable("table")).delete("row_id < 4")
    table.delete_rows([5])
    table.append_rows([8, 9])
    assert check_order(table.path, needs_time=False) == [4, 6, 7, 8, 9]


def test_overwritten_table_needs_no_time():
    table = create_table("delta", 12)
    write_deltalake("table", create_rows(range(20, 24)), mode="overwrite")
    table.append_rows([24, 25])
    assert check_order(needs_time=False) == list(range(20, 26))


@pytest.mark.parametrize("is_delta", [True, False])
@pytest.mark.parametrize("keys", [None, ["site"]])
@pytest.mark.parametrize(
    "values",
    [
        range(10**6, 10**6 + 16),
        [datetime.date(2026, 3, 1 + index // 2) for index in range(16)],
        [datetime.datetime(2037 if i == 7 else 2026, 3, 1, i) for i in range(16)],
        [(17 + index // 2) % 24 for index in range(16)],
    ],
)
def test_rewritten_file_keeps_its_position(values, is_delta, keys):
    rows = pa.table({"row_id": [float(index) for index in range(16)], "value": values})
    rows = rows.append_column("site", [["a"] * 16])
    table = None if is_delta else create_iceberg_table("table", rows.schema, keys or ())
    append_delta_rows = partial(write_deltalake, "table", mode="append", partition_by=keys)
    append_rows = append_delta_rows if is_delta else table.append
    for start in range(0, 16, 2):
        append_rows(rows[start : start + 2])
    (table or DeltaTable("table")).delete("row_id = 2")
    assert_needs_time(get_path(table))
    assert list_row_ids(get_path(table), time="row_id") == [0, 1, *range(3, 16)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the commit looks like new rows")
@pytest.mark.parametrize("operation", ["backfill", "rewrite"])
def test_table_without_a_declared_time_is_read_in_time_order_or_refused(operation):
    table = Table("delta")
    table.append_rows(range(4, 8))
    if operation == "backfill":
        table.append_rows(range(4))
    else:
        write_deltalake("table", create_rows([6, 7, 4, 5]), mode="overwrite")
    with suppress(InvalidInputError):
        assert_ascending("table")
