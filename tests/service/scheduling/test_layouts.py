"""A schedule waits exactly while a usual partition or its marker is missing, in any layout."""

import asyncio
import os
import random
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from scatterfit.config.job import load_job_template
from scatterfit.config.times import count_microseconds
from scatterfit.errors import InvalidInputError
from scatterfit.service.scheduling.completeness import check_input_complete
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import S3Store
from tests.minio import create_s3_client, start_minio
from tests.nightly.idle_nights import draw_times, get_date, write_rows
from tests.service.scheduling.test_complete_input import (
    HIVE,
    RANGES,
    ScheduledJob,
    get_hour,
    write_hours,
)

HOUR_RANGES = {"train_range": ["{date-3h}", "{date-1h}"], "holdout_range": ["{date-1h}", "{date}"]}
DAY_LAYOUTS = [
    ("dt=%Y-%m-%d", "/part"),
    ("dt=%Y-%m-%d", "/export_id=ID/part"),
    ("dt=%Y-%m-%d", "/ID/region=REGION/part"),
    ("%Y-%m-%d", "/REGION/part"),
    ("%Y/%m/clicks-%Y%m%d", ".parquet"),
    ("%Y/%b/%Y%m%d", "/REGION/ID/part"),
    ("ym=%Y%m/clicks-%Y-%m-%d", ".parquet"),
]
HOUR_LAYOUTS = [
    ("dt=%Y-%m-%d", "/%H", "/part"),
    ("dt=%Y-%m-%d", "/hour=%H", "/run=ID/part"),
    ("%Y/%m/%d", "/%H", "/part"),
    ("%Y-%m/%Y-%m-%d", "/%H", "/part"),
    ("%Y/%m/%Y%m%d", "/%H", ".parquet"),
    ("year=%Y/month=%m/day=%d", "/%H", "/REGION/part"),
    ("%Y/%m/%Y%m%d", "%H", ".parquet"),
]


def write_partitions(layout, hours, rng):
    """Return the path of each file that was written."""
    paths = []
    for hour in map(get_hour, hours):
        name = hour.strftime(f"logs/{layout}").replace("ID", "".join(rng.choices("uvwxyz", k=9)))
        for path in sorted({name.replace("REGION", region) for region in ("eu", "us")}):
            start_time = count_microseconds(hour) + 1 + 100 * len(paths)
            write_rows(path, range(start_time, start_time + 30))
            paths.append(Path(path))
    return paths


def is_waiting(scheduled, date):
    template = load_job_template(scheduled.job)
    try:
        asyncio.run(check_input_complete(scheduled.connection, template, date))
    except InvalidInputError as error:
        assert "waiting for" in str(error) or "no input file" in str(error)
        return True
    return False


def assert_waits_only_without(scheduled, date, path):
    assert not is_waiting(scheduled, date)
    path.rename("removed")
    assert is_waiting(scheduled, date)
    Path("removed").rename(path)


@pytest.mark.parametrize("selection", ["path", "range"])
@pytest.mark.parametrize("layout", DAY_LAYOUTS + HOUR_LAYOUTS, ids="".join)
def test_nightly_schedule_waits_exactly_for_a_missing_partition(layout, selection):
    """Day 0 is the first of a year. The first date has no earlier run."""
    rng = random.Random("".join(layout))
    keys = {"train": f"logs/{{date-1:{layout[0]}}}*"} if selection == "path" else RANGES
    scheduled = ScheduledJob(time="ts", **keys)
    hours = (0, 7, 23) if layout in HOUR_LAYOUTS else (0,)
    for day in range(-5, 2):
        paths = write_partitions("".join(layout), [24 * day + hour for hour in hours], rng)
        if day >= -1:
            assert_waits_only_without(scheduled, get_date(day + 1), rng.choice(paths))
        if day in (-1, 0):
            scheduled.train_date(get_date(day + 1))


def test_range_with_a_fixed_start_waits_exactly_from_its_first_date():
    rng = random.Random(0)
    scheduled = ScheduledJob(time="ts", **RANGES | {"train_range": ["2025-01-01", "{date-1}"]})
    for day in range(4):
        paths = write_partitions("dt=%Y-%m-%d/REGION/part", [24 * day], rng)
        if day > 1:
            assert_waits_only_without(scheduled, get_date(day + 1), paths[0])
        if day:
            assert not is_waiting(scheduled, get_date(day + 1))
            scheduled.train_date(get_date(day + 1))


@pytest.mark.parametrize("selection", ["path", "range"])
@pytest.mark.parametrize("layout", HOUR_LAYOUTS, ids="".join)
def test_hourly_schedule_waits_exactly_for_a_missing_partition(layout, selection):
    rng = random.Random("".join(layout))
    keys = HOUR_RANGES
    if selection == "path":
        keys = {"train": f"logs/{{date-1h:{layout[0]}{layout[1]}}}*"}
    scheduled = ScheduledJob({"interval_hours": 1}, time="ts", **keys)
    for hour in range(-5, 2):
        paths = write_partitions("".join(layout), [hour], rng)
        if hour >= -1:
            assert_waits_only_without(scheduled, get_hour(hour + 1), rng.choice(paths))
        if hour in (-1, 0):
            scheduled.train_date(get_hour(hour + 1))


@pytest.mark.parametrize("keys", [{"holdout_range": RANGES["holdout_range"]}, {}])
def test_growing_directory_is_awaited_without_a_train_range(keys):
    scheduled = ScheduledJob(**keys)
    scheduled.job["registry"]["warm_start"] = False
    for day in range(3):
        write_hours(range(24 * day - 24, 24 * day + 24, 6))
        if day < 2:
            scheduled.train_date(get_date(day + 1))
    assert_waits_only_without(scheduled, get_date(3), Path(f"logs/dt={get_date(2)}/hour=18/part"))


@pytest.mark.parametrize("layout", ["logs/export-2024-12-31/part-%H", "logs/dt=%Y-%m-%d/h=%H/part"])
def test_logs_that_never_grow_are_not_awaited(layout):
    scheduled = ScheduledJob()
    scheduled.job["registry"]["warm_start"] = False
    scheduled.store_schedule()
    write_hours(range(0, 48, 6), layout)
    for day in (2, 3, 4):
        scheduled.run_date(get_date(day))


@pytest.mark.parametrize("last_day", [0, 2])
def test_feed_that_has_ended_is_awaited_at_most_once(last_day):
    scheduled = ScheduledJob(**RANGES | {"train_range": ["{date-9}", "{date-1}"]})
    for day in range(-3, 6):
        for source in ["web", "app"] if day <= last_day else ["web"]:
            write_hours([24 * day], f"logs/dt=%Y-%m-%d/source={source}/part", 40 + len(source))
        if day >= 1:
            is_first_gap = day == last_day + 1 and day > 1
            assert day == 1 or is_waiting(scheduled, get_date(day + 1)) == is_first_gap
            scheduled.train_date(get_date(day + 1))


@pytest.mark.parametrize("last_day", [0, 3])
@pytest.mark.parametrize(
    "keys",
    [
        RANGES | {"train_range": ["{date-9}", "{date-1}"]},
        RANGES | {"train": ["logs/source=web", "logs/source=old"]},
        {"train": "logs/source=*/dt={date-5..date-1}", "train_range": ["{date-5}", "{date}"]},
    ],
)
def test_source_that_ended_before_the_first_run_is_not_awaited(keys, last_day):
    scheduled = ScheduledJob(time="ts", **keys)
    for source, day_count in (("web", 6), ("app", 6), ("old", last_day + 1)):
        for day in range(day_count):
            path = f"logs/source={source}/dt={get_date(day)}/part"
            write_rows(path, draw_times(day, seed=ord(source[0])))
    scheduled.train_date(get_date(5))
    path = Path(f"logs/source=web/dt={get_date(5)}/part")
    assert_waits_only_without(scheduled, get_date(6), path)


@pytest.mark.parametrize("lagging", ["lagging", "lagging/dt={date-2}"])
def test_source_that_lags_by_a_day_is_awaited_on_the_second_date(lagging):
    train = [lagging.replace("lagging", "logs").replace("-2", "-1"), lagging]
    scheduled = ScheduledJob(train=train, train_range=["{date-3}", "{date}"])
    for day in (3, 4):
        write_hours(range(0, 24 * day, 6))
        write_hours(range(0, 24 * day - 24, 6), HIVE.replace("logs", "lagging"), 13)
        if day == 3:
            scheduled.train_date(get_date(day))
    path = Path(f"lagging/dt={get_date(2)}/hour=18/part")
    assert_waits_only_without(scheduled, get_date(4), path)


@pytest.mark.parametrize("run_count", [0, 1, 2])
def test_day_and_its_hours_stand_for_each_other(run_count):
    scheduled = ScheduledJob(time="ts", **RANGES)
    write_hours(range(5 * 24))
    for day in range(5 - run_count, 5):
        scheduled.train_date(get_date(day))
    for day in range(4):
        shutil.rmtree(f"logs/dt={get_date(day)}")
        write_hours([24 * day], "logs/dt=%Y-%m-%d/compacted")
    last_day = Path(f"logs/dt={get_date(4)}")
    assert_waits_only_without(scheduled, get_date(5), last_day / "hour=23/part")
    shutil.rmtree(last_day)
    write_hours([24 * 4], "logs/dt=%Y-%m-%d/compacted")
    assert_waits_only_without(scheduled, get_date(5), last_day / "compacted")


@pytest.mark.parametrize("keys", [{"filter": "ts::DATE = '{date-1}'"}, RANGES])
def test_deleted_old_logs_are_not_awaited(keys):
    scheduled = ScheduledJob(time="ts", **keys)
    write_hours([0, 24, 48], "logs/source=ended/dt=%Y-%m-%d/part", 13)
    for day in range(10):
        write_hours([24 * day], "logs/source=web/dt=%Y-%m-%d/part", 100)
        if day in (7, 8):
            scheduled.train_date(get_date(day + 1))
    shutil.rmtree("logs/source=ended")
    for day in range(8):
        shutil.rmtree(f"logs/source=web/dt={get_date(day)}")
    path = Path(f"logs/source=web/dt={get_date(9)}/part")
    assert_waits_only_without(scheduled, get_date(10), path)


def test_edited_schedule_waits_although_the_previous_date_was_late():
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    write_hours(range(48 - 1))
    with pytest.raises(InvalidInputError, match="waiting for 1 missing"):
        scheduled.submit_date(get_date(2))
    write_hours(range(48 - 1, 72))
    scheduled.run_date(get_date(2))
    scheduled.job["data"]["train"] = "logs/dt={date-1}/*"
    assert_waits_only_without(scheduled, get_date(3), Path(f"logs/dt={get_date(2)}/hour=23/part"))


@pytest.mark.parametrize("keys", [{"train": "logs/dt={date-1}"}, RANGES])
@pytest.mark.parametrize("run_days", [(16, 17, 18), (10, 11, 14, 15, 16, 17, 18)])
def test_weekend_waits_only_for_a_source_that_7_runs_had(keys, run_days):
    scheduled = ScheduledJob(time="ts", **keys)
    for day in range(20):
        write_hours([24 * day], "logs/dt=%Y-%m-%d/source=web/part", 100)
        if day % 7 < 5:
            write_rows(f"logs/dt={get_date(day)}/source=office/part", draw_times(day, 20))
        if day in run_days:
            scheduled.train_date(get_date(day + 1))
    assert is_waiting(scheduled, get_date(20)) == (len(run_days) == 7)


def test_hour_waits_for_a_source_that_7_runs_had_although_earlier_days_lack_it():
    scheduled = ScheduledJob({"interval_hours": 1}, train="logs/{date-1h:dt=%Y-%m-%d/hour=%H}")
    layout = HIVE.replace("part", "source=NAME/part")
    write_hours(range(48 + 19), layout.replace("NAME", "web"), 50)
    write_hours([h for h in range(48 + 19) if 5 < h % 24 < 18], layout.replace("NAME", "office"))
    for hour in range(48 + 12, 48 + 19):
        scheduled.train_date(get_hour(hour))
    assert is_waiting(scheduled, get_hour(48 + 19))


def test_wait_for_a_source_that_7_runs_had_does_not_end_after_an_edit():
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    for source, day_count in {"web": 10, "app": 7}.items():
        hours = range(0, 24 * day_count, 24)
        write_hours(hours, f"logs/dt=%Y-%m-%d/source={source}/part", ord(source[0]))
    for day in range(1, 8):
        scheduled.train_date(get_date(day))
    scheduled.job["data"]["train"] += "/*"
    scheduled.store_schedule()
    for day in (8, 9, 10):
        with pytest.raises(InvalidInputError, match="source=app"):
            scheduled.submit_date(get_date(day))


@pytest.mark.parametrize("delay_hours", [0.1, 30])
def test_hours_after_the_due_time_are_awaited_if_7_punctual_runs_had_them(delay_hours, monkeypatch):
    """At 02:00 UTC, logs in UTC+3 have the hours up to 04. A late run may see those in UTC too."""
    scheduled = ScheduledJob(train="logs/dt={date}")
    write_hours(24 * day + hour for day in range(8) for hour in (0, 4))
    for day in range(7):
        now = get_hour(24 * day + 2 + delay_hours).timestamp()
        monkeypatch.setattr("time.time", lambda now=now: now)
        scheduled.train_date(get_date(day))
    Path(f"logs/dt={get_date(7)}/hour=04/part").unlink()
    assert is_waiting(scheduled, get_date(7)) == (delay_hours < 1)


def test_late_hour_is_awaited_after_the_wait_for_a_lost_hour_has_ended():
    scheduled = ScheduledJob(time="ts", **RANGES)
    write_hours(set(range(0, 7 * 24, 6)) - {4 * 24 + 6})
    for day in (3, 4):
        scheduled.train_date(get_date(day))
    for day in (5, 6):
        with pytest.raises(InvalidInputError, match="waiting for 1 missing"):
            scheduled.submit_date(get_date(day))
    assert_waits_only_without(scheduled, get_date(7), Path(f"logs/dt={get_date(6)}/hour=06/part"))


@pytest.mark.parametrize("keys", [{"train": "logs/dt={date-1}"}, RANGES])
@pytest.mark.parametrize("run_count", [2, 7])
def test_wait_for_a_partition_ends_only_if_few_runs_had_it(keys, run_count):
    scheduled = ScheduledJob(time="ts", **keys)
    end_day = 2 + run_count
    for day in range(end_day + 4):
        for source in ["web", "app"] if day < end_day else ["web"]:
            write_hours([24 * day], f"logs/dt=%Y-%m-%d/source={source}/part", 40 + ord(source[0]))
        if day >= end_day and (day < end_day + 2 or run_count == 7):
            with pytest.raises(InvalidInputError, match="waiting for"):
                scheduled.submit_date(get_date(day + 1))
        elif day > 1:
            scheduled.run_date(get_date(day + 1))
        if day == end_day - 1:  # A repeated date is among the last runs.
            scheduled.train_date(get_date(day + 1))


def test_source_that_is_late_is_awaited_after_the_wait_for_another_has_ended():
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    for day in range(5):
        for source in ["web", "app", "old"] if day < 2 else ["web", "app"]:
            write_hours([24 * day], f"logs/dt=%Y-%m-%d/source={source}/part", ord(source[0]))
    for day in (1, 2):
        scheduled.train_date(get_date(day))
    for day in (3, 4):
        with pytest.raises(InvalidInputError, match="source=old"):
            scheduled.submit_date(get_date(day))
    path = Path(f"logs/dt={get_date(4)}/source=web/part")
    assert_waits_only_without(scheduled, get_date(5), path)


def test_sources_that_end_on_consecutive_dates_are_not_awaited_in_turn():
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    for source, day_count in {"web": 6, "app": 3, "old": 2}.items():
        hours = range(0, 24 * day_count, 24)
        write_hours(hours, f"logs/dt=%Y-%m-%d/source={source}/part", ord(source[0]))
    for day in (1, 2):
        scheduled.train_date(get_date(day))
    for day in (3, 4, 5):
        with pytest.raises(InvalidInputError, match="waiting for"):
            scheduled.submit_date(get_date(day))
    assert not is_waiting(scheduled, get_date(6))


def test_training_day_that_was_the_last_holdout_is_awaited():
    scheduled = ScheduledJob(train="logs/dt={date-2}", holdout="logs/dt={date-1}")
    write_hours(range(0, 96, 6))
    for day in (2, 3):
        scheduled.train_date(get_date(day))
    assert_waits_only_without(scheduled, get_date(4), Path(f"logs/dt={get_date(2)}/hour=00/part"))


def test_daily_file_beside_24_hours_is_awaited():
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    write_hours(range(48))
    write_hours([0, 24], "logs/dt=%Y-%m-%d/partner", 13)
    scheduled.train_date(get_date(1))
    assert_waits_only_without(scheduled, get_date(2), Path(f"logs/dt={get_date(1)}/partner"))


def test_stray_file_of_a_day_does_not_stand_for_its_missing_hours():
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    write_hours(range(24 + 16))
    scheduled.train_date(get_date(1))
    write_hours([24], "logs/dt=%Y-%m-%d/stray")
    assert is_waiting(scheduled, get_date(2))


def test_second_date_with_only_a_new_region_awaits_the_usual_ones():
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    for region in ("eu", "us"):
        write_hours([0, 24], f"logs/dt=%Y-%m-%d/region={region}/part")
    scheduled.train_date(get_date(2))
    write_hours([48], "logs/dt=%Y-%m-%d/region=unknown/part")
    assert is_waiting(scheduled, get_date(3))
    for region in ("eu", "us"):
        write_hours([48], f"logs/dt=%Y-%m-%d/region={region}/part")
    assert not is_waiting(scheduled, get_date(3))


@pytest.mark.parametrize("layout", ["region=NAME", "NAME", "region=NAME/hour=%H"])
def test_new_sibling_does_not_replace_a_missing_one_on_the_second_date(layout):
    scheduled = ScheduledJob(train="logs/dt={date-1}")

    def write_regions(day, *names):
        for name in names:
            write_hours([24 * day], f"logs/dt=%Y-%m-%d/{layout.replace('NAME', name)}/part")

    write_regions(0, "asia", "eu", "us")
    scheduled.train_date(get_date(1))
    write_regions(1, "asia", "eu", "unknown")
    assert is_waiting(scheduled, get_date(2))
    write_regions(1, "us")
    assert not is_waiting(scheduled, get_date(2))


def test_export_ids_beside_a_persistent_directory_are_not_awaited():
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    for day, export_id in enumerate("uv"):
        for name in ("manual", f"export_id={export_id}"):
            write_hours([24 * day], f"logs/dt=%Y-%m-%d/{name}/part")
    scheduled.train_date(get_date(1))
    assert not is_waiting(scheduled, get_date(2))


def test_accepted_gap_at_the_end_of_a_day_is_not_awaited_again():
    scheduled = ScheduledJob(**RANGES)
    write_hours(set(range(0, 120, 4)) - {68})
    scheduled.run_date(get_date(2))
    assert is_waiting(scheduled, get_date(3))
    scheduled.train_date(get_date(3))
    scheduled.run_date(get_date(4))


def test_logs_that_are_always_a_day_late_delay_only_the_first_date():
    scheduled = ScheduledJob(train_range=["{date-9}", "{date}"])
    write_hours(range(0, 72, 12))
    with pytest.raises(InvalidInputError, match="waiting for 2 missing"):
        scheduled.submit_date(get_date(4))
    for day in (3, 4):
        write_hours(range(24 * day, 24 * day + 24, 12))
        scheduled.run_date(get_date(day + 2))


def test_hours_after_the_due_time_are_not_awaited():
    scheduled = ScheduledJob(train="logs/dt={date-1..date}")
    scheduled.job["registry"]["warm_start"] = False
    write_hours(range(48))
    scheduled.train_date(get_date(1))
    write_hours(range(48, 50))
    assert_waits_only_without(scheduled, get_date(2), Path(f"logs/dt={get_date(2)}/hour=01/part"))


def test_hours_of_a_day_that_has_ended_in_an_eastern_zone_are_awaited():
    scheduled = ScheduledJob({"time": "16:00"}, train="logs/dt={date}")
    write_hours(range(72))
    scheduled.train_date(get_date(1))
    assert_waits_only_without(scheduled, get_date(2), Path(f"logs/dt={get_date(2)}/hour=23/part"))


def write_hours_as_they_end(scheduled, hours, zone_offset, is_in_store, delayed_hours=()):
    """Each file has the modification time at which its hour ends in UTC+`zone_offset`."""
    write_hours(hours)
    for hour in hours:
        path = Path(get_hour(hour).strftime(HIVE))
        time = get_hour(hour + 1 - zone_offset + 12 * (hour in delayed_hours)).timestamp()
        os.utime(path, (time, time))
        if is_in_store:
            scheduled.platform.store_time = time
            location = Location("toy", str(path))
            asyncio.run(scheduled.connection.client.put(location, path.read_bytes()))


@pytest.mark.parametrize("root", ["", "s3://toy/"])
@pytest.mark.parametrize("has_backfill", [False, True])
def test_future_hours_of_utc_logs_are_not_awaited_at_noon(has_backfill, root, monkeypatch):
    monkeypatch.setattr("tests.nightly.idle_nights.count_rows", lambda _: {})  # It reads no URL.
    scheduled = ScheduledJob({"time": "12:00"}, train=root + "logs/dt={date}")
    write_hours_as_they_end(scheduled, range(48 + 11), 0, bool(root))
    if has_backfill:
        scheduled.train_date(get_date(1))
    assert is_waiting(scheduled, get_date(2))
    write_hours_as_they_end(scheduled, [48 + 11], 0, bool(root))
    assert not is_waiting(scheduled, get_date(2))


@pytest.mark.parametrize(
    ("time", "zone_offset", "delayed_hours"),
    [("16:00", 9, ()), ("16:00", 9, range(40, 48)), ("23:30", 1, ()), ("23:00", 0.9, ())],
)
def test_modification_times_of_an_eastern_zone_keep_its_hours_due(time, zone_offset, delayed_hours):
    scheduled = ScheduledJob({"time": time}, train="logs/dt={date}")
    write_hours_as_they_end(scheduled, range(72), zone_offset, False, delayed_hours)
    scheduled.train_date(get_date(1))
    assert_waits_only_without(scheduled, get_date(2), Path(f"logs/dt={get_date(2)}/hour=23/part"))


def test_newest_file_of_an_hour_shows_its_zone():
    scheduled = ScheduledJob({"time": "12:00"}, train="logs/dt={date}")
    write_hours_as_they_end(scheduled, range(48 + 12), 0, False)
    write_hours([30], f"{HIVE}-first", 13)
    os.utime(get_hour(30).strftime(f"{HIVE}-first"), (get_hour(30).timestamp() + 60,) * 2)
    scheduled.train_date(get_date(1))
    assert not is_waiting(scheduled, get_date(2))


def test_path_in_utc_does_not_hide_one_in_an_eastern_zone():
    scheduled = ScheduledJob({"time": "16:00"}, train=["east/dt={date}", "logs/dt={date}"])
    write_hours_as_they_end(scheduled, range(72), 9, False)
    Path("logs").rename("east")
    write_hours_as_they_end(scheduled, range(72), 0, False)
    scheduled.train_date(get_date(1))
    assert_waits_only_without(scheduled, get_date(2), Path(f"east/dt={get_date(2)}/hour=23/part"))


@pytest.mark.parametrize("publisher", ["a", "e"])
def test_each_of_many_series_is_awaited(publisher, monkeypatch):
    monkeypatch.setattr("scatterfit.nightly.stored_partitions.MAX_RANGE_COUNT", 2)
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    for name in "abcde":
        write_hours([0, 24], f"logs/dt=%Y-%m-%d/publisher={name}/part")
    scheduled.train_date(get_date(1))
    path = Path(f"logs/dt={get_date(1)}/publisher={publisher}/part")
    assert_waits_only_without(scheduled, get_date(2), path)


@pytest.mark.xfail(strict=True, reason="a listing does not show that a partition will grow")
def test_partition_that_is_still_written_is_awaited():
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    write_hours(range(24 + 16), "logs/dt=%Y-%m-%d/part-%H")
    scheduled.train_date(get_date(1))
    assert is_waiting(scheduled, get_date(2))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="undated paths have no partitions")
def test_missing_file_with_an_undated_path_is_awaited():
    scheduled = ScheduledJob(time="ts", **RANGES)
    for day, name in enumerate("ab"):
        write_rows(f"logs/{name}/part", draw_times(day, 100))
    scheduled.train_date(get_date(2))
    assert is_waiting(scheduled, get_date(3))


def test_schedule_waits_exactly_for_a_missing_partition_or_marker_in_minio(tmp_path):
    with start_minio(tmp_path / "minio", ["logs"]) as (config, credentials):
        s3 = create_s3_client(config.endpoint, credentials)
        cases = [(layout, 24) for layout in DAY_LAYOUTS[:4] + HOUR_LAYOUTS[:4]]
        cases += [(layout, 1) for layout in HOUR_LAYOUTS[:3]]
        for index, (layout, interval_hours) in enumerate(cases):
            rng = random.Random(index)
            hours = range(-48, 24, 12 if layout in HOUR_LAYOUTS else 24)
            ranges, date = RANGES, get_date(1)
            if interval_hours == 1:
                hours, ranges, date = range(-3, 1), HOUR_RANGES, get_hour(1)
            paths = write_partitions("".join(layout), hours, rng)
            keys = [f"{index}/{p}" for path in paths for p in (path, path.with_name("_SUCCESS"))]
            shutil.rmtree("logs")
            for key in keys:
                s3.put_object(Bucket="logs", Key=key, Body=b"row" * key.endswith("part"))
            data = {"train": f"s3://logs/{index}/logs"} | ranges
            schedule = {"time": "02:00", "wait_for": "_SUCCESS", "interval_hours": interval_hours}
            job = {"data": data, "schedule": schedule}
            for key in (None, *keys[-2:]):
                client = StoreClient(S3Store(config, credentials), rng)
                connection = SimpleNamespace(client=client, buckets=config.buckets)
                if key:
                    s3.delete_object(Bucket="logs", Key=key)
                scheduled = SimpleNamespace(job=job, connection=connection)
                assert is_waiting(scheduled, date) == bool(key), (layout, key)
                if key:
                    s3.put_object(Bucket="logs", Key=key, Body=b"row")
