"""Schedules after one of two buckets is emptied, restored to an older state, or unavailable."""

import asyncio
import datetime
import time
from contextlib import suppress
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.errors import InvalidJobError, StoreError
from scatterfit.nightly import schedule_mirror
from scatterfit.nightly.schedules import get_schedule_location, read_schedule
from scatterfit.protocol.records import encode_record
from scatterfit.service import events
from scatterfit.service.connection import open_connection
from scatterfit.service.scheduling import submission
from tests.nightly.idle_nights import IdlePlatform, create_job
from tests.nightly.test_lost_buckets import SnapshotStore

FIRST_DATE = datetime.date(2024, 1, 1)


class SchedulePlatform(IdlePlatform):
    def __init__(self, buckets=("first", "second"), store=None):
        super().__init__()
        self.buckets = buckets
        self.store = store or SnapshotStore()
        self.actions = []

    async def invoke_action(self, action, *arguments):
        self.actions.append(action)

    def schedule_job(self, name="clicks", time_of_day="02:00", first_date=FIRST_DATE):
        job = create_job() | {"name": name, "schedule": {"time": time_of_day}}
        scatterfit.schedule(job, first_date=first_date, platform=self)

    def change_schedule(self, time_of_day):
        """Edit the schedule of `clicks`, or remove it if `time_of_day` is None."""
        if time_of_day:
            self.schedule_job(time_of_day=time_of_day)
        else:
            scatterfit.unschedule("clicks", platform=self)

    def list_times(self):
        return {status.name: status.time for status in scatterfit.list_schedules(platform=self)}

    def run_watchdog(self):
        """Return the names of the schedules whose submission the watchdog invokes."""
        self.actions = []
        with open_connection(self) as connection:
            asyncio.run(events.check_store(connection, time.time()))
        return [action.name for action in self.actions]


@pytest.mark.parametrize("seed", range(12))
def test_last_write_survives_repeated_losses_of_one_bucket(seed, monkeypatch):
    random = Random(seed)
    platform = SchedulePlatform()
    snapshots = [{}]
    expected = {}
    now = time.time()
    for step in range(20):
        client_time = now + random.uniform(-3600, 3600)
        monkeypatch.setattr(time, "time", lambda client_time=client_time: client_time)
        name = random.choice(["clicks", "views"])
        if name in expected and random.random() < 0.5:
            scatterfit.unschedule(name, platform=platform)
            del expected[name]
        else:
            expected[name] = f"02:{step:02}"
            platform.schedule_job(name, expected[name], datetime.date(2100, 1, 1))
        snapshots.append(dict(platform.store.objects))
        for bucket in random.sample(platform.buckets, 2):
            platform.store.restore_bucket(bucket, random.choice(snapshots))
            assert platform.list_times() == expected
            platform.run_watchdog()


@pytest.mark.parametrize("bucket", ["first", "second"])
def test_removed_schedule_is_not_submitted_after_a_restore(bucket):
    platform = SchedulePlatform()
    platform.schedule_job("clicks")
    platform.schedule_job("views")
    snapshot = dict(platform.store.objects)
    scatterfit.unschedule("views", platform=platform)
    platform.store.restore_bucket(bucket, snapshot)
    assert platform.run_watchdog() == ["clicks"]
    with pytest.raises(InvalidJobError, match="has no schedule"):
        scatterfit.unschedule("views", platform=platform)


@pytest.mark.parametrize("bucket_count", [1, 2])
@pytest.mark.parametrize("expected", [{}, {"clicks": "03:00"}])
def test_late_writes_do_not_undo_a_later_change(expected, bucket_count):
    platform = SchedulePlatform(("first", "second")[:bucket_count])
    platform.schedule_job()
    late_objects = dict(platform.store.objects)
    platform.change_schedule(expected.get("clicks"))
    platform.store.objects.update(late_objects)
    assert platform.list_times() == expected
    assert platform.run_watchdog() == list(expected)
    assert platform.list_times() == expected


def remove_revision(platform, time_of_day="02:00"):
    """Overwrite the first bucket's record as release 785eb06d does."""
    with open_connection(platform) as connection:
        schedule = asyncio.run(read_schedule(connection.client, "first", "clicks"))
    job = replace(schedule.job, schedule=replace(schedule.config, time=time_of_day))
    fields = {"job": job, "first_date": schedule.first_date}
    data = encode_record(msgspec.defstruct("ReleasedSchedule", list(fields))(**fields))
    asyncio.run(platform.store.put(get_schedule_location("first", "clicks"), data))


@pytest.mark.parametrize("has_revision", [False, True])
def test_edit_and_removal_of_an_earlier_release_stay(has_revision):
    platform = SchedulePlatform(("first", "second")[: 1 + has_revision])
    platform.schedule_job()
    if not has_revision:
        remove_revision(platform)
        platform.buckets = ("first", "second")
        platform.run_watchdog()
    remove_revision(platform, "03:00")
    for _ in range(2):
        assert platform.list_times() == {"clicks": "03:00"}
        platform.run_watchdog()
        platform.store.restore_bucket("first", {})
    platform.run_watchdog()
    del platform.store.objects[get_schedule_location("first", "clicks")]
    assert (platform.run_watchdog(), platform.list_times()) == ([], {})
    platform.schedule_job()
    assert platform.list_times() == {"clicks": "02:00"}


def test_restore_of_a_record_without_a_revision_is_no_edit():
    platform = SchedulePlatform(("first",))
    platform.schedule_job()
    remove_revision(platform)
    platform.buckets = ("first", "second")
    platform.run_watchdog()
    snapshot = dict(platform.store.objects)
    platform.schedule_job(time_of_day="03:00")
    platform.store.restore_bucket("first", snapshot)
    platform.run_watchdog()
    assert platform.list_times() == {"clicks": "03:00"}


@pytest.mark.parametrize("is_mirrored", [False, True])
@pytest.mark.parametrize("expected", [{}, {"clicks": "03:00"}])
def test_backup_of_an_earlier_release_is_copied_over_the_bucket(expected, is_mirrored):
    platform = SchedulePlatform(("first",))
    platform.schedule_job()
    remove_revision(platform)
    location = get_schedule_location("first", "clicks")
    backup = {location: platform.store.objects[location]}
    platform.store.restore_bucket("first", backup)
    platform.buckets = ("first", "second")
    if is_mirrored:
        platform.run_watchdog()
    platform.change_schedule(expected.get("clicks"))
    platform.store.objects.update(backup)
    assert platform.list_times() == expected
    platform.run_watchdog()
    platform.store.restore_bucket("first", {})
    assert platform.list_times() == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore writes the same bytes")
def test_earlier_release_schedules_the_original_job_again():
    platform = SchedulePlatform(("first",))
    platform.schedule_job()
    remove_revision(platform)
    location = get_schedule_location("first", "clicks")
    original = {location: platform.store.objects[location]}
    platform.store.restore_bucket("first", original)
    expected = platform.list_times()
    platform.schedule_job(time_of_day="03:00")
    platform.store.objects.update(original)
    assert platform.list_times() == expected


def test_failed_write_of_the_mirror_says_that_the_change_is_in_effect(monkeypatch):
    platform = SchedulePlatform()
    platform.schedule_job()
    put = platform.store.put

    async def write_first_bucket(location, data):
        if location.bucket == "second":
            raise StoreError("the bucket is unavailable")
        await put(location, data)

    with monkeypatch.context() as patches:
        patches.setattr(platform.store, "put", write_first_bucket)
        with pytest.raises(StoreError, match="schedule of clicks is in effect"):
            scatterfit.unschedule("clicks", platform=platform)
        assert platform.run_watchdog() == []
    platform.run_watchdog()
    platform.store.restore_bucket("first", {})
    assert platform.list_times() == {}


def test_watchdog_mirrors_a_schedule_without_a_revision():
    platform = SchedulePlatform(("first",))
    platform.schedule_job()
    remove_revision(platform)
    platform.buckets = ("first", "second")
    platform.run_watchdog()
    platform.store.restore_bucket("first", {})
    assert platform.run_watchdog() == ["clicks"]


def test_started_date_is_not_submitted_again(monkeypatch):
    async def create_started_marker(connection, name, date):
        await connection.client.create(
            events.SubmissionKeys("first", name, date).started_marker, b""
        )

    monkeypatch.setattr(submission, "submit_scheduled_job", create_started_marker)
    platform = SchedulePlatform()
    platform.schedule_job()
    platform.run_watchdog()
    with open_connection(platform) as connection:
        asyncio.run(events.handle_action(connection, *platform.actions))
    platform.store.restore_bucket("first", {})
    assert platform.run_watchdog() == []
    assert platform.list_times() == {"clicks": "02:00"}


@pytest.mark.parametrize("buckets", [("other", "second"), ("second", "other")])
def test_store_that_shares_the_second_bucket_adopts_no_schedule(buckets):
    platform = SchedulePlatform()
    platform.schedule_job()
    other = SchedulePlatform(buckets, platform.store)
    assert (other.list_times(), other.run_watchdog()) == ({}, [])


@pytest.mark.parametrize("is_hanging", [False, True])
def test_watchdog_submits_while_the_second_bucket_is_unavailable(is_hanging, monkeypatch):
    platform = SchedulePlatform()
    platform.schedule_job()

    def wrap_method(method):
        async def send_request(location, *arguments):
            if location.bucket == "second":
                if is_hanging and location.key.startswith(("schedules/", "submissions/")):
                    await asyncio.Event().wait()
                raise StoreError("the bucket is unavailable")
            return await method(location, *arguments)

        return send_request

    monkeypatch.setattr(schedule_mirror, "MIRROR_TIMEOUT_SECONDS", 0.01)
    for name in ("get", "head", "put", "create", "list_objects"):
        monkeypatch.setattr(platform.store, name, wrap_method(getattr(platform.store, name)))
    with suppress(StoreError):  # The log of outcomes needs the registry's mirror.
        platform.run_watchdog()
    assert [action.name for action in platform.actions] == ["clicks"]
