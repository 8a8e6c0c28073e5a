"""Prints one JSON line for each outcome of a scheduled date to the function's log."""

import datetime

import msgspec

from scatterfit.config.job import Job
from scatterfit.nightly.schedules import Submission, SubmissionKeys, read_schedule
from scatterfit.protocol.records import read_record
from scatterfit.service.connection import Connection
from scatterfit.service.operations import map_runs, read_listed_status
from scatterfit.service.runs.status import describe_damaged_run
from scatterfit.service.scheduling.history import describe_date

FINAL_OUTCOMES = ("promoted", "awaiting_approval", "succeeded", "refused", "failed")


async def log_outcomes(connection: Connection, name: str, now: float) -> None:
    """Log the new outcomes of the last two due dates, since a date can end after the next is due.

    The line precedes its marker, so a crash or a concurrent call repeats it and never loses it.
    """
    schedule = await read_schedule(connection.client, connection.buckets[0], name)
    if schedule is None or (due_date := schedule.get_due_date(now)) is None:
        return
    for date in (due_date - datetime.timedelta(1), due_date):
        if date >= schedule.first_date:
            await _log_outcome(connection, schedule.job, date, now)


async def _log_outcome(connection: Connection, job: Job, date: datetime.date, now: float) -> None:
    client = connection.client
    keys = SubmissionKeys(connection.buckets[0], job.name, date)
    if await client.head(keys.closed_marker):
        return
    run = None
    has_started = await client.head(keys.started_marker)
    if has_started and (submission := await read_record(client, keys.submission, Submission)):
        run_ids = [submission.run_id]
        (run,) = await map_runs(connection, run_ids, read_listed_status, describe_damaged_run)
    status = await describe_date(connection, job, date, run, now)
    if status.outcome is None:
        return
    marker = keys.get_logged_marker(status.outcome)
    if not await client.head(marker):
        line = {"event": "outcome", "name": job.name, "needs_attention": status.needs_attention()}
        print(msgspec.json.encode(line | msgspec.structs.asdict(status)).decode(), flush=True)
        await client.create(marker, b"")
    if status.outcome in FINAL_OUTCOMES:
        await client.create(keys.closed_marker, b"")
