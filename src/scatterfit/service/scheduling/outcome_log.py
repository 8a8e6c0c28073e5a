"""Prints one JSON line for each outcome of a scheduled date to the function's log."""

import msgspec

from scatterfit.config.nightly import RunDate
from scatterfit.nightly.registry import Registry
from scatterfit.nightly.schedules import (
    Schedule,
    SubmissionKeys,
    get_schedule_location,
    read_schedule,
)
from scatterfit.protocol.control import find_last_control_record
from scatterfit.service.connection import Connection
from scatterfit.service.scheduling.history import RUN_OUTCOMES, DateStatus, describe_dates

MAX_LOGGED_DATE_COUNT = 168
"""The longest outage whose dates are all logged."""
FINAL_OUTCOMES = ("promoted", "succeeded")
"""Only a new registry entry changes these. Other dates can be resumed, approved or repeated."""
OPPOSITE_OUTCOMES = {"promoted": "rolled_back", "rolled_back": "promoted"}


async def log_outcomes(connection: Connection, name: str, now: float) -> None:
    """Log the new outcomes of the last due dates, since a date can end after the next is due.

    The line precedes its marker, so a crash or a concurrent call repeats it and never loses it.
    """
    schedule = await read_schedule(connection.client, connection.buckets[0], name)
    if schedule is None or (due_date := schedule.get_due_date(now)) is None:
        return
    keys_by_date = {
        date: SubmissionKeys(connection.buckets[0], name, date)
        for date in reversed(await _list_open_dates(connection, schedule, due_date))
    }
    registry = Registry(connection.client, connection.buckets, name)
    last_number = await registry.find_last_number() if schedule.job.registry else 0
    dates = [
        date
        for date, keys in keys_by_date.items()
        if not await connection.client.head(keys.get_closed_marker(last_number))
    ]
    for status in await describe_dates(connection, schedule.job, dates, now):
        keys = keys_by_date[status.date]
        await _log_outcome(connection, name, keys, status)
        if status.outcome in FINAL_OUTCOMES:
            await connection.client.create(keys.get_closed_marker(last_number), b"")


async def _list_open_dates(
    connection: Connection, schedule: Schedule, due_date: RunDate
) -> list[RunDate]:
    """Return the last due dates, and the earlier ones that an outage has left without a line."""
    client = connection.client
    bucket = connection.buckets[0]
    config = schedule.config
    date_count = config.open_date_count
    dates = schedule.list_dates(due_date, MAX_LOGGED_DATE_COUNT)
    for date in dates[date_count:]:
        if await client.list_objects(SubmissionKeys(bucket, schedule.job.name, date).logged_prefix):
            break
        stored = await client.head(get_schedule_location(bucket, schedule.job.name))
        if stored is None or config.get_due_time(date + config.interval) <= stored.modified_time:
            break  # That date was over before this schedule existed.
        date_count += 1
    return dates[:date_count]


async def _log_outcome(
    connection: Connection, name: str, keys: SubmissionKeys, status: DateStatus
) -> None:
    is_from_log = status.state == "unavailable" and status.outcome in RUN_OUTCOMES
    if status.outcome is None or is_from_log:
        return
    client = connection.client
    marker = keys.get_logged_marker(await _identify_outcome(connection, keys, status))
    if not await client.head(marker):
        line = {"event": "outcome", "name": name, "needs_attention": status.needs_attention()}
        print(msgspec.json.encode(line | msgspec.structs.asdict(status)).decode(), flush=True)
        await client.create(marker, b"")


async def _identify_outcome(
    connection: Connection, keys: SubmissionKeys, status: DateStatus
) -> str:
    """Return a name that differs for the same outcome of another run, or after another one."""
    if status.run_id is None or status.outcome == "missing":
        return str(status.outcome)
    repetition = 0
    if status.outcome in ("stalled", "cancelled"):
        control = await find_last_control_record(await connection.open_run(status.run_id))
        repetition = control.start_epoch
    elif opposite := OPPOSITE_OUTCOMES.get(str(status.outcome)):
        prefix = keys.get_logged_marker(f"{opposite}-{status.run_id}-").key
        markers = await connection.client.list_objects(keys.logged_prefix)
        repetition = sum(info.key.startswith(prefix) for info in markers)
    return f"{status.outcome}-{status.run_id}-{repetition}"
