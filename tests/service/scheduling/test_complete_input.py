"""A scheduled run waits for the partitions that the last runs had, and for their markers."""

import asyncio
import datetime
from pathlib import Path

import pytest

import scatterfit
from scatterfit.config.nightly import get_instant
from scatterfit.config.times import count_microseconds
from scatterfit.errors import InvalidInputError
from scatterfit.nightly.partitions import list_marker_directories
from scatterfit.service.connection import Connection
from scatterfit.service.scheduling.history import describe_dates
from scatterfit.service.scheduling.submission import submit_scheduled_job
from scatterfit.service.submission.preparation import submit_job
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.nightly.idle_nights import IdlePlatform, create_job, finish_run, get_date, write_rows

HIVE = "logs/dt=%Y-%m-%d/hour=%H/part"
RANGES = {"train_range": ["{date-3}", "{date-1}"], "holdout_range": ["{date-1}", "{date}"]}


def get_hour(index):
    return get_instant(get_date(0)) + datetime.timedelta(hours=index)


def write_hours(indices, layout=HIVE, row_count=12):
    for hour in map(get_hour, indices):
        start_time = count_microseconds(hour)
        write_rows(hour.strftime(layout), range(start_time + 1, start_time + 1 + row_count))


class ScheduledJob:
    def __init__(self, schedule=(), has_registry=True, **data):
        self.platform = IdlePlatform()
        self.connection = Connection(self.platform)
        self.job = create_job(**data) | {"schedule": {"time": "02:00"} | dict(schedule)}
        if not has_registry:
            del self.job["registry"]
        self.store_schedule()

    def store_schedule(self):
        scatterfit.schedule(self.job, first_date=get_date(0), platform=self.platform)

    def submit_date(self, date):
        run_id = asyncio.run(submit_scheduled_job(self.connection, "job", date))
        run = asyncio.run(self.connection.open_run(run_id))
        asyncio.run(run.find_latest_commit())
        return run

    def run_date(self, date):
        run = self.submit_date(date)
        if "registry" in self.job:
            asyncio.run(finish_run(run))
        return run.spec

    def train_date(self, date):
        run = asyncio.run(submit_job(self.connection, scatterfit.load_job(self.job, date)))
        asyncio.run(finish_run(run))


@pytest.mark.parametrize(
    ("layout", "keys"),
    [
        (HIVE, {"train": "logs/dt={date-1}"}),
        (HIVE, {"train": "logs/dt={date-1}", "has_registry": False}),
        (HIVE, RANGES),
        (HIVE, RANGES | {"time": "ts"}),
        (HIVE, {"filter": "ts::DATE = '{date-1}'"}),
        ("logs/%Y/%m/%d/%H/stream-%Y-%m-%d-%H-07-31", {"train": "logs/{date-1:%Y/%m/%d}"}),
        ("logs/year=%Y/month=%m/day=%d/hour=%-H/part", RANGES),
        ("logs/%Y-%m-%d/%H.parquet", {"train": "logs/{date-1}"}),
        ("logs/%Y%m%d%H.parquet", {"train": "logs/{date-1:%Y%m%d}*"}),
        ("logs/%Y-%m-%d/region=r%H/part", {"train": "logs/{date-1}"}),
    ],
)
def test_partial_day_waits_until_its_partitions_arrive(layout, keys):
    scheduled = ScheduledJob(**keys)
    write_hours(range(48), layout)
    scheduled.run_date(get_date(2))
    write_hours(range(48, 64), layout)
    with pytest.raises(InvalidInputError, match="waiting for 8 missing partitions"):
        scheduled.submit_date(get_date(3))
    job = scatterfit.load_job(scheduled.job)
    now = get_hour(76).timestamp()
    (status,) = asyncio.run(describe_dates(scheduled.connection, job, [get_date(3)], now))
    assert status.outcome == "missing" and "8 missing partitions" in status.reason
    write_hours(range(64, 72), layout)
    scheduled.run_date(get_date(3))


def test_permanent_gap_is_awaited_only_until_a_run_accepts_it():
    scheduled = ScheduledJob(**RANGES)
    write_hours(set(range(120)) - {50})
    scheduled.run_date(get_date(2))
    with pytest.raises(InvalidInputError, match=r"hour=\*/ for 2025-01-03T02:00:00Z"):
        scheduled.submit_date(get_date(3))
    scheduled.train_date(get_date(3))
    for day in (4, 5):
        scheduled.run_date(get_date(day))


def test_runs_without_a_date_do_not_make_a_sparse_source_usual():
    scheduled = ScheduledJob(has_registry=False, train="logs/dt={date-1}")
    write_hours(range(0, 24 * 12, 24), "logs/dt=%Y-%m-%d/source=web/part")
    write_hours(range(0, 24 * 12, 48), "logs/dt=%Y-%m-%d/source=small/part")
    trial = scatterfit.load_job(scheduled.job, overrides={"data.train": f"logs/dt={get_date(0)}"})
    for _ in range(6):
        asyncio.run(submit_job(scheduled.connection, trial))
    for day in (11, 12):
        assert scheduled.run_date(get_date(day)).job.date == get_date(day)


def test_waiting_can_be_turned_off():
    scheduled = ScheduledJob({"wait_for_partitions": False}, train="logs/dt={date-1}")
    write_hours(range(40))
    for day in (1, 2):
        scheduled.run_date(get_date(day))


def test_fixed_holdout_and_changed_paths_are_not_awaited():
    scheduled = ScheduledJob(train="logs/dt={date-1}", holdout=f"logs/dt={get_date(0)}")
    write_hours(range(96))
    scheduled.run_date(get_date(2))
    scheduled.run_date(get_date(3))
    Path("logs").rename("moved")
    scheduled.job["data"] |= {"train": "moved/dt={date-1}", "holdout": f"moved/dt={get_date(0)}"}
    scheduled.store_schedule()
    scheduled.run_date(get_date(4))
    write_hours(range(96, 112), HIVE.replace("logs", "moved"))
    with pytest.raises(InvalidInputError, match="waiting for 8 missing partitions"):
        scheduled.submit_date(get_date(5))


@pytest.mark.parametrize("keys", [{"train": "logs/dt={date-2..date-1}"}, RANGES | {"time": "ts"}])
def test_every_selected_partition_needs_its_marker(keys):
    scheduled = ScheduledJob({"wait_for": "_SUCCESS"}, **keys)
    write_hours(range(50))
    Path("logs/_SUCCESS").touch()
    Path(f"logs/dt={get_date(0)}/_SUCCESS").touch()
    *first, last = sorted(Path(f"logs/dt={get_date(1)}").iterdir())
    for directory in first:
        (directory / "_SUCCESS").touch()
    with pytest.raises(InvalidInputError, match=r"1 missing files of schedule.wait_for: .*=23/_S"):
        scheduled.submit_date(get_date(2))
    (last / "_SUCCESS").touch()
    scheduled.run_date(get_date(2))


def test_marker_is_found_in_a_store(monkeypatch):
    list_objects = MemoryStore.list_objects

    async def list_directory(store, prefix):
        """Like obstore, match whole segments of a key."""
        key = prefix.key and f"{prefix.key.removesuffix('/')}/"
        return await list_objects(store, Location(prefix.bucket, key))

    monkeypatch.setattr(MemoryStore, "list_objects", list_directory)
    scheduled = ScheduledJob({"wait_for": "_SUCCESS"}, train="s3://toy/logs/dt={date-1}")
    client = scheduled.connection.client
    write_hours(range(24))
    for path in Path("logs").rglob("part"):
        asyncio.run(client.put(Location("toy", str(path)), path.read_bytes()))
    with pytest.raises(InvalidInputError, match="waiting for 24 missing files"):
        scheduled.submit_date(get_date(1))
    asyncio.run(client.put(Location("toy", f"logs/dt={get_date(0)}/_SUCCESS"), b""))
    assert scheduled.submit_date(get_date(1)).spec.job.date == get_date(1)


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("s3://b/t/country=us/f", ["s3://b/t/country=us", "s3://b/t"]),
        ("s3://b/2025/01/02/train/f", ["s3://b/2025/01/02/train", "s3://b/2025/01/02"]),
        ("s3://b/logs/2025-01-02.csv", ["s3://b/logs"]),
        ("s3://logs-20250102/f", ["s3://logs-20250102"]),
    ],
)
def test_marker_of_a_parent_covers_only_its_own_date(name, expected):
    assert list(list_marker_directories(name)) == expected
