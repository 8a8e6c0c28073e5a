"""Schedules and their submissions in the store. One date of a schedule has at most one run."""

import datetime
import re

import msgspec

from scatterfit.config.job import NAME_PATTERN, Job
from scatterfit.config.nightly import RunDate, ScheduleConfig, join_date, parse_date, split_date
from scatterfit.nightly.registry import check_job_name
from scatterfit.protocol.backups import StoredRecord, read_copy
from scatterfit.protocol.records import decode_record
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

SCHEDULE_PREFIX = "schedules/"


class ScheduleRevision(msgspec.Struct, frozen=True, kw_only=True):
    """The fields that order the records of a name. The record of a removal has no others."""

    revision: int = 0
    """Increases with each write. 0 in the schedules of earlier releases."""
    is_removed: bool = False


class Schedule(ScheduleRevision, frozen=True):
    job: Job
    """The job with its date templates."""
    first_date: datetime.date
    is_quoting_declared: bool = False
    """False in the schedules of earlier releases, which stored the default `data.quoting` too."""
    first_hour: int | None = None

    @property
    def config(self) -> ScheduleConfig:
        assert self.job.schedule is not None
        return self.job.schedule

    def get_first_date(self) -> RunDate:
        return self.config.get_first_date(join_date(self.first_date, self.first_hour))

    def get_due_date(self, now: float) -> RunDate | None:
        date = self.config.get_due_date(now)
        return date if date >= self.get_first_date() else None

    def list_dates(self, last_date: RunDate, max_count: int) -> list[RunDate]:
        """Return the schedule's dates up to `last_date`, newest first."""
        dates = (last_date - index * self.config.interval for index in range(max_count))
        return [date for date in dates if date >= self.get_first_date()]


class Submission(msgspec.Struct, frozen=True):
    run_id: str


class SubmissionError(msgspec.Struct, frozen=True):
    message: str
    missing_partitions: tuple[tuple[int, int, str], ...] = ()
    """If the date waits for partitions, the fields of each `Partition` that it lacks."""


class SubmissionKeys:
    """The keys of one date of one schedule."""

    def __init__(self, bucket: str, name: str, date: RunDate) -> None:
        day, hour = split_date(date)
        suffix = "" if hour is None else f"T{hour:02}"
        prefix = f"submissions/{check_job_name(name)}/{day}{suffix}/"
        self.attempt_prefix = Location(bucket, f"{prefix}attempts/")
        self.submission = Location(bucket, f"{prefix}run.json")
        """Write-once: it decides which of several stored specs becomes the date's run."""
        self.started_marker = Location(bucket, f"{prefix}started")
        self.error = Location(bucket, f"{prefix}error.json")
        self.heartbeat = Location(bucket, f"{prefix}heartbeat.json")
        self.logged_prefix = Location(bucket, f"{prefix}logged/")
        self._prefix = Location(bucket, prefix)

    def get_closed_marker(self, last_number: int) -> Location:
        """Return the key which shows that the outcome is logged, as of this registry number."""
        return Location(self._prefix.bucket, f"{self._prefix.key}closed{last_number or ''}")

    def get_logged_marker(self, outcome: str) -> Location:
        return Location(self._prefix.bucket, f"{self.logged_prefix.key}{outcome}")


def get_schedule_location(bucket: str, name: str) -> Location:
    return Location(bucket, SCHEDULE_PREFIX + check_job_name(name))


def decode_schedule(stored: StoredRecord[ScheduleRevision] | None, key: str) -> Schedule | None:
    if stored is None or stored.record.is_removed:
        return None
    return decode_record(stored.data, Schedule, key)[0]


async def read_schedule(client: StoreClient, bucket: str, name: str) -> Schedule | None:
    location = get_schedule_location(bucket, name)
    return decode_schedule(await read_copy(client, location, ScheduleRevision), location.key)


async def list_submitted_dates(client: StoreClient, bucket: str, name: str) -> set[RunDate]:
    """Return the dates whose submission was attempted, or whose outcome was logged."""
    listing = await client.list_objects(Location(bucket, f"submissions/{check_job_name(name)}/"))
    return {parse_date(info.key.split("/")[2]) for info in listing}


async def list_schedule_names(
    client: StoreClient, bucket: str, prefix: str = SCHEDULE_PREFIX
) -> list[str]:
    listing = await client.list_objects(Location(bucket, prefix))
    names = (info.key.removeprefix(prefix) for info in listing)
    return [name for name in names if re.match(NAME_PATTERN, name)]
