"""The counts of a chain's record reveal late rows in rewritten files, and re-encoded copies."""

import asyncio
from functools import partial
from pathlib import Path
from shutil import rmtree

import msgspec
import pytest
from pyarrow import csv, parquet

from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.errors import InvalidJobError
from scatterfit.nightly.manual_entries import roll_back_registry
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.connection import Connection
from tests.nightly import idle_nights
from tests.nightly.idle_nights import IdlePlatform, draw_times, get_date, get_day, write_rows
from tests.nightly.test_chain import submit_night

RANGE = {"train_range": ["{date-9}", "{date}"]}
DAYS = [draw_times(day, 400) for day in range(4)]
LATE_ROWS = draw_times(0, 7, seed=1)


def get_path(day, name):
    return Path(f"logs/dt={get_date(day)}/{name}")


def get_rows(night):
    assert night.base_run_id
    return night.trained | night.evaluated


def replace_day(times):
    get_path(0, "part").unlink()
    write_rows(get_path(0, "compacted"), times)


def recompress_file(path):
    parquet.write_table(parquet.ParquetFile(path).read(), "copy", compression="zstd")
    Path("copy").replace(path)


@pytest.fixture
def platform():
    return IdlePlatform()


@pytest.fixture(params=[{"time": "ts"}, {}], ids=["column", "paths"])
def run_night(request, platform):
    for day, times in enumerate(DAYS):
        write_rows(get_path(day, "part"), times)
    run_night = partial(idle_nights.run_night, platform, **RANGE, **request.param)
    run_night(1)
    return run_night


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_late_rows_in_a_compacted_file_need_a_decision(run_night, platform, is_rolled_back):
    if is_rolled_back:
        write_rows(get_path(0, "late"), LATE_ROWS)
        assert get_rows(run_night(2)) == DAYS[1] | LATE_ROWS
        asyncio.run(roll_back_registry(Connection(platform).client, platform.buckets, "job", None))
        get_path(0, "late").unlink()
    replace_day(DAYS[0] | LATE_ROWS)
    with pytest.raises(InvalidJobError, match=r"compacted .*\+7 in number.* registry\.late_rows"):
        run_night(3)
    rows = get_rows(run_night(3, late_rows="train"))
    assert rows - DAYS[0] == DAYS[1] | DAYS[2] | LATE_ROWS
    if "time" in run_night.keywords:
        hours = [
            {t // MICROSECONDS_PER_HOUR for t in times} for times in (rows & DAYS[0], LATE_ROWS)
        ]
        assert hours[0] == hours[1]
    recompress_file(get_path(0, "compacted"))
    assert get_rows(run_night(4)) == DAYS[3]


def test_late_rows_can_be_skipped(run_night):
    replace_day(DAYS[0] | LATE_ROWS)
    assert get_rows(run_night(2, late_rows="skip")) == DAYS[1]
    assert get_rows(run_night(3)) == DAYS[2]


def test_compaction_without_late_rows_needs_no_key(run_night):
    replace_day(DAYS[0])
    recompress_file(get_path(0, "compacted"))
    assert get_rows(run_night(2)) == DAYS[1]


def test_compaction_of_an_hour_that_the_range_cuts_needs_no_key(platform):
    data = {"time": "ts", "train_range": ["{date-2}T10:30:00", "{date}T10:30:00"]}
    for day, times in enumerate(DAYS):
        write_rows(get_path(day, "part"), times)
    first = idle_nights.run_night(platform, 2, **data)
    recompress_file(get_path(1, "part"))
    recompress_file(get_path(2, "part"))
    assert not get_rows(idle_nights.run_night(platform, 3, **data)) & first.trained


def test_deletion_needs_a_decision_once(run_night):
    replace_day(list(DAYS[0])[30:])
    with pytest.raises(InvalidJobError, match=r"-30 in number.* registry\.late_rows"):
        run_night(2)
    assert get_rows(run_night(2, late_rows="skip")) == DAYS[1]
    recompress_file(get_path(0, "compacted"))
    assert get_rows(run_night(3)) == DAYS[2]


@pytest.mark.parametrize("deleted_count", [1, 2])
def test_late_row_beside_a_deletion_in_its_hour_is_trained(run_night, deleted_count):
    times = sorted(DAYS[0])
    replace_day([times[0] + 1, *times[deleted_count:]])
    with pytest.raises(InvalidJobError, match=r"registry\.late_rows"):
        run_night(2)
    assert times[0] + 1 in get_rows(run_night(2, late_rows="train"))


@pytest.mark.parametrize("policy", ["train", "skip"])
@pytest.mark.parametrize("cause", ["time", "no counts"])
def test_rewrite_of_uncounted_rows_needs_a_decision(platform, monkeypatch, cause, policy):
    for day, times in enumerate(DAYS):
        write_rows(get_path(day, "part"), times)
    with monkeypatch.context() as patch:
        if cause == "no counts":
            patch.setattr(idle_nights, "count_rows", lambda _: {})
        idle_nights.run_night(platform, 1, time=None if cause == "time" else "ts", **RANGE)
    run_night = partial(idle_nights.run_night, platform, **RANGE, time="ts")
    assert get_rows(run_night(2)) == DAYS[1]
    recompress_file(get_path(1, "part"))
    assert get_rows(run_night(3)) == DAYS[2]
    replace_day(DAYS[0] | LATE_ROWS)
    with pytest.raises(InvalidJobError, match=r"no row counts.* registry\.late_rows"):
        run_night(4)
    repeated_rows = DAYS[0] | LATE_ROWS if policy == "train" else set()
    assert get_rows(run_night(4, late_rows=policy)) == DAYS[3] | repeated_rows


@pytest.mark.parametrize("late_count", [7, 400])
def test_late_file_beside_a_compaction_is_trained_exactly(run_night, late_count):
    late_rows = draw_times(0, late_count, seed=1)
    replace_day(list(DAYS[0])[5:])
    write_rows(get_path(0, "rest"), list(DAYS[0])[:5])
    write_rows(get_path(0, "late"), late_rows)
    assert get_rows(run_night(2)) == DAYS[1] | late_rows
    assert get_rows(run_night(3)) == DAYS[2]


@pytest.mark.parametrize("part_count", [16, 40])
def test_late_files_beside_many_rewritten_files_are_trained_exactly(run_night, part_count):
    get_path(0, "part").unlink()
    for index in range(part_count):
        write_rows(get_path(0, f"part-{index}"), sorted(DAYS[0])[index::part_count])
    late_rows = sorted(draw_times(0, 200, seed=1))
    for index in range(3):
        write_rows(get_path(0, f"part-{5 * index}-late"), late_rows[index::3])
    assert get_rows(run_night(2, late_rows="skip")) == DAYS[1].union(late_rows)


def write_hours(day, times, directory="logs"):
    for hour in {time // MICROSECONDS_PER_HOUR for time in times}:
        path = f"{directory}/dt={get_date(day)}/hour={hour % 24}/part"
        write_rows(path, {time for time in times if time // MICROSECONDS_PER_HOUR == hour})


@pytest.mark.parametrize("time", ["ts", None])
def test_hours_and_days_replace_each_other_in_another_path(platform, time):
    run_night = partial(idle_nights.run_night, platform, train=["logs", "raw"], time=time, **RANGE)
    sparse_rows = set(sorted(DAYS[0])[::40])
    write_hours(0, sparse_rows, "raw")
    for day in (1, 2, 3):
        write_rows(get_path(day, "part"), DAYS[day])
    write_hours(8, draw_times(8, 1), "raw")  # A path must select a file.
    write_rows(get_path(1, "unchanged"), draw_times(1, 5, seed=1))
    run_night(2)
    rmtree(f"raw/dt={get_date(0)}")
    write_rows(get_path(0, "part"), sparse_rows)
    get_path(1, "part").unlink()
    write_hours(1, DAYS[1], "raw")
    assert get_rows(run_night(3)) == DAYS[2]
    assert get_rows(run_night(4)) == DAYS[3]


def test_compaction_of_uncounted_hours_into_their_day_is_skipped(platform, monkeypatch):
    run_night = partial(idle_nights.run_night, platform, **RANGE)
    sparse_rows = set(sorted(DAYS[0])[::40])
    write_hours(0, sparse_rows)
    write_rows(get_path(1, "part"), DAYS[1])
    with monkeypatch.context() as patch:
        patch.setattr(idle_nights, "count_rows", lambda _: {})
        run_night(1)
    rmtree(f"logs/dt={get_date(0)}")
    write_rows(get_path(0, "part"), sparse_rows)
    # Without `data.time`, the workers read each file of the spec whole.
    inputs = submit_night(platform, 2, late_rows="skip", **RANGE).spec.inputs
    files = msgspec.json.decode(inputs, type=Inputs).train.files
    assert [file.name for file in files] == [str(get_path(1, "part").absolute())]


def test_compaction_of_paths_that_have_left_the_job_is_not_trained_again(platform):
    train = ["logs/dt={date-3..date-2}", "raw/dt={date-1}"]
    run_night = partial(idle_nights.run_night, platform, train=train, time="ts", **RANGE)
    for day, times in enumerate([*DAYS, draw_times(4, 400)]):
        write_rows(get_path(day, "part"), times)
        write_hours(day, times, "raw")
    run_night(3)
    assert get_rows(run_night(4)) == DAYS[3]
    write_rows(get_path(3, "part"), DAYS[3] | draw_times(3, 400, seed=1))
    with pytest.raises(InvalidJobError, match=r"registry\.late_rows"):
        run_night(5)


def test_late_file_of_dated_paths_is_new(platform):
    run_night = partial(idle_nights.run_night, platform, train="logs/dt={date-1}", time="ts")
    write_rows(get_path(0, "part"), DAYS[0])
    write_rows(get_path(1, "part"), DAYS[1] | LATE_ROWS)
    run_night(1, **RANGE)
    assert get_rows(run_night(2, **RANGE)) == DAYS[1] | LATE_ROWS


@pytest.mark.parametrize("has_range", [False, True])
def test_moved_text_logs_without_bounds_are_not_trained_again(platform, monkeypatch, has_range):
    monkeypatch.setattr("scatterfit.data.times.declared.MAX_SCANNED_SIZE", 0)
    run_night = partial(idle_nights.run_night, platform, time="ts", **RANGE if has_range else {})
    for day, times in enumerate(DAYS):
        write_rows("table", times)
        for root in ("logs", "moved"):
            Path(root).mkdir(exist_ok=True)
            table = parquet.read_table("table").sort_by("user" if root == "logs" else "label")
            csv.write_csv(table, f"{root}/{get_date(day)}.csv")
    run_night(3, train="logs/{date-3..date-1}.csv", holdout="table")
    night = run_night(4, train="moved/{date-3..date-1}.csv")
    assert get_rows(night) == DAYS[3] if has_range else night.base_run_id is None


def test_restored_file_has_the_rows_that_its_replacement_was_trained_on(platform):
    run_night = partial(idle_nights.run_night, platform, time="ts", **RANGE)
    write_rows("logs/part", set().union(*DAYS))
    content = Path("logs/part").read_bytes()
    run_night(1)
    recompress_file("logs/part")
    assert get_rows(run_night(2)) == DAYS[1]
    Path("logs/part").write_bytes(content)
    assert get_rows(run_night(3)) == DAYS[2]


def test_copy_with_late_rows_beside_its_original_needs_a_decision(platform):
    write_rows("logs/part", set().union(*DAYS))
    idle_nights.run_night(platform, 1, time="ts", **RANGE)
    write_rows("logs/copy", DAYS[0] | LATE_ROWS)
    with pytest.raises(InvalidJobError, match=r"copies of trained rows.* registry\.late_rows"):
        idle_nights.run_night(platform, 2, time="ts", **RANGE)


def test_file_that_a_filter_has_postponed_is_trained(run_night):
    write_rows(get_path(0, "late"), LATE_ROWS)
    condition = f"user NOT IN {tuple(LATE_ROWS)}"
    assert get_rows(run_night(2, filter=condition)) == DAYS[1]
    recompress_file(get_path(0, "part"))
    assert get_rows(run_night(3)) == DAYS[2] | LATE_ROWS
    assert get_rows(run_night(4, filter=condition)) == DAYS[3]


def test_file_that_a_new_filter_postpones_beside_a_compaction_is_trained(run_night):
    write_rows(get_path(0, "late"), LATE_ROWS)
    recompress_file(get_path(0, "part"))
    assert get_rows(run_night(2, filter=f"user NOT IN {tuple(LATE_ROWS)}")) == DAYS[1]
    assert get_rows(run_night(3)) == DAYS[2] | LATE_ROWS


@pytest.mark.parametrize("policy", ["train", "skip"])
def test_wider_filter_of_a_trained_file_needs_a_decision_once(run_night, policy):
    assert get_rows(run_night(2, filter="user % 5 > 0")) == {t for t in DAYS[1] if t % 5}
    with pytest.raises(InvalidJobError, match=r"data\.filter also selects.* registry\.late_rows"):
        run_night(3)
    rows = get_rows(run_night(3, late_rows=policy))
    dropped_rows = {time for time in DAYS[1] if not time % 5}
    assert DAYS[2] <= rows <= DAYS[2] | (DAYS[1] if policy == "train" else dropped_rows)
    assert (dropped_rows <= rows) == (policy == "train")
    assert get_rows(run_night(4)) == DAYS[3]


@pytest.mark.parametrize("first_filter", [None, "user % 7 > 0"])
def test_compaction_after_a_narrower_filter_needs_no_key(run_night, first_filter):
    run_night(2, filter=first_filter)
    run_night = partial(run_night, filter="user % 7 > 0 AND user % 5 > 0")
    run_night(3)
    late_rows = draw_times(1, 50, seed=1)
    write_rows(get_path(1, "late"), late_rows)
    recompress_file(get_path(1, "part"))
    recompress_file(get_path(0, "part"))
    assert get_rows(run_night(4)) == {t for t in DAYS[3] | late_rows if t % 7 and t % 5}
    recompress_file(get_path(2, "part"))
    get_path(0, "part").rename("original")
    parquet.write_table(parquet.read_table("original"), get_path(0, "part"), compression="gzip")
    write_rows(get_path(4, "part"), times := draw_times(4, 400))
    assert get_rows(run_night(5, filter="user % 7 > 0 AND user % 5 > 0 OR ts < '2025-01-02'")) == {
        t for t in times if t % 7 and t % 5
    }


@pytest.mark.parametrize("is_derived_first", [False, True])
def test_compaction_after_a_derived_column_of_the_filter_has_changed(run_night, is_derived_first):
    jobs = [{"filter": "user > 0"}, {"filter": "user < 0", "derived": {"user": "-user"}}]
    first, second = jobs[:: -1 if is_derived_first else 1]
    run_night = partial(run_night, categorical=["user", "ts"])
    run_night(2)
    run_night(3, **first)
    recompress_file(get_path(2, "part"))
    # Without times, only comparable values could tell a late file from the rewritten one.
    late_rows = draw_times(2, 7, seed=1) if "time" in run_night.keywords else set()
    if late_rows:
        write_rows(get_path(2, "late"), late_rows)
    assert get_rows(run_night(4, **second)) == DAYS[3] | late_rows


def test_overlap_of_a_date_filter_is_left_out(platform):
    condition = "ts >= '{date-2} 02:30:00'::TIMESTAMP + INTERVAL 1 DAY AND ts < '{date} 06:30:00'"
    for day, times in enumerate(DAYS):
        write_rows(get_path(day, "part"), times)
    first, second = (
        idle_nights.run_night(platform, d, time="ts", filter=condition) for d in (1, 2)
    )
    times = sorted(first.trained | first.evaluated) + sorted(get_rows(second))
    assert times == [time for time in sorted(set().union(*DAYS)) if times[0] <= time <= times[-1]]


def test_compaction_after_a_new_feature_needs_no_key(run_night):
    run_night = partial(run_night, categorical=["user", "ts"])
    assert get_rows(run_night(2)) == DAYS[1]
    recompress_file(get_path(0, "part"))
    assert get_rows(run_night(3)) == DAYS[2]


def test_equal_row_count_does_not_identify_the_trained_file(run_night):
    times = sorted(DAYS[0] | LATE_ROWS)
    replace_day(times[:400])
    write_rows(get_path(0, "rest"), times[400:])
    with pytest.raises(InvalidJobError, match=r"registry\.late_rows"):
        run_night(2)


@pytest.mark.parametrize("has_late_file", [False, True])
def test_converted_copy_beside_a_trained_file_is_not_trained(run_night, has_late_file):
    table = parquet.ParquetFile(get_path(0, "part")).read()
    csv.write_csv(table.sort_by("label"), get_path(0, "copy.csv"))
    if has_late_file:
        write_rows(get_path(0, "late"), LATE_ROWS)
    assert get_rows(run_night(2)) == DAYS[1] | (LATE_ROWS if has_late_file else set())
    get_path(0, "part").unlink()
    assert get_rows(run_night(3)) == DAYS[2]


@pytest.mark.parametrize("train", ["first", "logs/dt={date-1}"])
@pytest.mark.parametrize("days", [[0], [0, 1], [3]])
def test_converted_copy_without_times_is_no_holdout(platform, train, days):
    for day in range(3):
        path = f"first/{day}" if train == "first" else get_path(day, "part")
        write_rows(path, DAYS[day])
        night = idle_nights.run_night(platform, day + 1, train=path if train == "first" else train)
    write_rows("next", draw_times(4, 400))
    write_rows("holdout", set().union(*(DAYS[day] for day in days)))
    recompress_file("holdout")
    base_run_id = idle_nights.run_night(platform, 4, train="next", holdout="holdout").base_run_id
    assert base_run_id == (night.run_id if days == [3] else None)


def test_merged_copy_under_another_path_is_no_new_input(platform):
    for day in range(2):
        write_rows(get_path(day, "part"), DAYS[day])
    idle_nights.run_night(platform, 2, time="ts")
    write_rows("merged", DAYS[0] | DAYS[1] | draw_times(2, 4000))
    night = idle_nights.run_night(platform, 3, train="merged", time="ts")
    assert set(map(get_day, get_rows(night))) == {2}
    write_rows("holdout", list(DAYS[0] | DAYS[1]))
    write_rows("next", draw_times(3, 4000))
    night = idle_nights.run_night(platform, 4, train="next", holdout="holdout", time="ts")
    assert night.base_run_id is None


@pytest.mark.parametrize("policy", [None, "skip"])
def test_larger_source_that_lags_by_a_day_is_new(platform, policy):
    train = ["logs/dt={date-1}", "lagging/dt={date-2}"]
    run_night = partial(idle_nights.run_night, platform, train=train, time="ts", **RANGE)
    lagging_days = [draw_times(day, 1500, seed=1) for day in range(4)]
    for day, times in enumerate(DAYS):
        write_rows(get_path(day, "part"), times)
        write_rows(f"lagging/dt={get_date(day)}/part", lagging_days[day])
    run_night(2)
    for day in (3, 4):
        assert get_rows(run_night(day, late_rows=policy)) == DAYS[day - 1] | lagging_days[day - 2]


def test_first_copy_with_further_rows_is_not_trained_again(platform):
    train = ["logs/dt={date-1}", "archive/dt={date-2}"]
    run_night = partial(idle_nights.run_night, platform, train=train, time="ts", **RANGE)
    for day, times in enumerate(DAYS):
        write_rows(get_path(day, "part"), times)
        write_rows(f"archive/dt={get_date(day)}/part", times | draw_times(day, 300, seed=1))
    run_night(2)
    with pytest.raises(InvalidJobError, match=r"archive.*\+300 in number.* registry\.late_rows"):
        run_night(3)
    assert get_rows(run_night(3, late_rows="skip")) == DAYS[2]


def test_late_file_beside_a_deletion_in_another_path_is_trained(run_night):
    run_night = partial(run_night, train=["logs", "partner"])
    late_rows = draw_times(0, 300, seed=1)
    write_rows(f"partner/dt={get_date(0)}/part", late_rows)
    replace_day(list(DAYS[0])[20:])
    assert get_rows(run_night(2, late_rows="skip")) == DAYS[1] | late_rows
    recompress_file(get_path(0, "compacted"))
    assert get_rows(run_night(3)) == DAYS[2]


@pytest.mark.parametrize("policy", [None, "skip"])
def test_late_file_beside_a_deleted_day_of_another_path_is_trained(run_night, policy):
    write_rows(f"partner/dt={get_date(0)}/part", LATE_ROWS)
    get_path(0, "part").unlink()
    night = run_night(2, train=["logs", "partner"], late_rows=policy)
    assert get_rows(night) == DAYS[1] | LATE_ROWS


def test_moved_rows_beside_late_rows_of_their_old_path_are_not_trained_again(run_night):
    run_night = partial(run_night, train=["logs", "archive"], late_rows="skip")
    moved_rows = set(sorted(DAYS[0])[::4])
    write_rows(f"archive/dt={get_date(0)}/part", moved_rows)
    replace_day(DAYS[0] - moved_rows | draw_times(0, 400, seed=1))
    assert not get_rows(run_night(2)) & DAYS[0]


def test_file_that_a_filter_postpones_in_a_repeated_hour_is_trained(run_night):
    times = sorted(DAYS[0])
    late_rows = {times[9] + 1}
    replace_day(times[:9] + times[10:])
    write_rows(get_path(0, "late"), late_rows)
    run_night(2, filter=f"user != {times[9] + 1}", late_rows="train")
    assert get_rows(run_night(3)) == DAYS[2] | late_rows


def test_file_that_a_filter_postpones_between_the_rows_of_a_rewritten_one_is_trained(platform):
    run_night = partial(idle_nights.run_night, platform, time="ts", **RANGE)
    times = sorted(DAYS[0])
    write_rows("logs/outer", times[:100] + times[300:])
    write_rows("logs/inner", times[100:300])
    write_rows("logs/next", DAYS[1] | DAYS[2])
    run_night(1)
    recompress_file("logs/outer")
    write_rows("logs/late", [times[200] + 1])
    assert get_rows(run_night(2, filter=f"user != {times[200] + 1}")) == DAYS[1]
    assert get_rows(run_night(3)) == DAYS[2] | {times[200] + 1}


def test_late_file_does_not_hide_the_trained_rows_that_a_filter_drops(platform):
    run_night = partial(idle_nights.run_night, platform, time="ts", **RANGE)
    write_rows("logs/dropped", {time for time in DAYS[0] if not time % 5})
    write_rows("logs/kept", {time for time in DAYS[0] if time % 5})
    write_rows("logs/next", {time for time in DAYS[1] if time % 5} | DAYS[2])
    run_night(1)
    recompress_file("logs/dropped")
    recompress_file("logs/kept")
    write_rows("logs/late", {time for time in draw_times(0, 400, seed=1) if time % 5})
    run_night(2, filter="user % 5 > 0")
    assert get_rows(run_night(3)) == DAYS[2]


@pytest.mark.xfail(
    strict=True, raises=InvalidJobError, reason="an hour has one count for all filters"
)
def test_compaction_of_files_that_were_trained_with_two_filters_needs_no_key(run_night):
    run_night = partial(run_night, filter="user % 5 > 0")
    late_rows = draw_times(0, 100, seed=1)
    write_rows(get_path(0, "late"), late_rows)
    run_night(2)
    get_path(0, "late").unlink()
    replace_day(DAYS[0] | late_rows)
    assert get_rows(run_night(3)) == {time for time in DAYS[2] if time % 5}


def test_filter_may_read_a_column_that_a_trained_file_lacks(run_night):
    for day in (1, 2, 3):
        table = parquet.ParquetFile(get_path(day, "part")).read()
        parquet.write_table(table.append_column("score", table["user"]), get_path(day, "part"))
    write_rows(get_path(0, "late"), LATE_ROWS)
    run_night(2, filter="user > 0")
    night = run_night(3, filter="user > 0 AND score % 5 > 0")
    assert get_rows(night) == {time for time in DAYS[2] if time % 5}


def test_derived_column_does_not_hide_the_stored_one_from_an_earlier_filter(run_night):
    run_night = partial(run_night, categorical=["user", "ts"])
    run_night(2, filter="user > 0")
    night = run_night(3, filter="user < 0", derived={"user": "-user"})
    assert night.base_run_id and len(night.trained | night.evaluated) == len(DAYS[2])
