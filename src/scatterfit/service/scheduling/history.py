"""What became of the recent dates of a schedule."""

import datetime
from typing import Literal, get_args

import msgspec

from scatterfit.config.job import Job
from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import CorruptObjectError
from scatterfit.nightly.promotion import Promotion
from scatterfit.nightly.registry import Registry
from scatterfit.nightly.schedules import Schedule, SubmissionError, SubmissionKeys
from scatterfit.protocol.records import read_record
from scatterfit.protocol.run import Run
from scatterfit.service.connection import Connection
from scatterfit.service.operations import list_run_ids, map_runs, read_listed_status
from scatterfit.service.runs.status import RunResult, State

HISTORY_DATE_COUNT = 14
SECONDS_PER_DAY = 86_400

GoodOutcome = Literal["promoted", "awaiting_approval", "succeeded"]
BadOutcome = Literal["refused", "failed", "stalled", "cancelled", "damaged", "missing"]
Outcome = GoodOutcome | BadOutcome


class DateStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A due date. A run that `train` started for the date counts like a scheduled one."""

    date: datetime.date
    state: State | Literal["pending", "missed", "unavailable"]
    """The state of the run. Without one, the last due date is `pending`, and others `missed`.
    A date is `unavailable` if its run was scheduled or promoted, but has no readable spec now."""
    run_id: str | None = None
    reason: str | None = None
    """Why the run ended early, or why the last submission failed."""
    promotion: Promotion | None = None
    outcome: Outcome | None = None
    """None while the date is in progress, for at most `schedule.max_delay_seconds`."""

    def needs_attention(self) -> bool:
        return self.outcome in get_args(BadOutcome)


class ScheduleStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    time: str | None = None
    first_date: datetime.date | None = None
    dates: list[DateStatus] = []
    """The last `HISTORY_DATE_COUNT` due dates, newest first."""
    error: str | None = None
    """Why the stored schedule cannot be read. It then submits nothing, and has only its name."""

    def describe_problem(self) -> str | None:
        """Return the damage of the schedule or its newest outcome, if that needs attention."""
        if self.error is not None:
            return f"the schedule of {self.name} is damaged"
        day = next((day for day in self.dates if day.outcome), None)
        if day is None or not day.needs_attention():
            return None
        return f"the outcome of {self.name} for {day.date} is {day.outcome}"


async def describe_schedule(connection: Connection, stored: Schedule, now: float) -> ScheduleStatus:
    job = stored.job
    assert job.schedule is not None
    due_date = job.schedule.get_due_date(now)
    dates = [due_date - datetime.timedelta(index) for index in range(HISTORY_DATE_COUNT)]
    # A date can be trained one day early, and can be due for nearly a day.
    min_submit_time = now - (HISTORY_DATE_COUNT + 2) * SECONDS_PER_DAY
    runs = await _read_job_runs(connection, job.name, min_submit_time)
    runs_by_date = {run.date: run for run in sorted(runs, key=_rank_run)}
    registry = Registry(connection.client, connection.buckets[0], job.name)
    entries = await registry.list_recent_entries(await registry.find_last_number(), len(dates))
    promoted_run_ids = {entry.date: entry.run_id for entry in entries}

    async def describe_listed_date(date: datetime.date) -> DateStatus:
        if date in promoted_run_ids and date not in runs_by_date:
            run_id = promoted_run_ids[date]
            return DateStatus(date=date, state="unavailable", run_id=run_id, outcome="promoted")
        return await describe_date(connection, job, date, runs_by_date.get(date), now)

    dates = [date for date in dates if date >= stored.first_date]
    return ScheduleStatus(
        name=job.name,
        time=job.schedule.time,
        first_date=stored.first_date,
        dates=await map_concurrently(describe_listed_date, dates),
    )


async def describe_date(
    connection: Connection, job: Job, date: datetime.date, run: RunResult | None, now: float
) -> DateStatus:
    """Return the status of a due date of the scheduled `job`, given its run if it has one."""
    assert job.schedule is not None
    is_overdue = job.schedule.get_due_date(now - job.schedule.max_delay_seconds) >= date
    open_outcome: Outcome | None = "missing" if is_overdue else None
    if run is not None:
        return DateStatus(
            date=date,
            state=run.state,
            run_id=run.run_id,
            reason=run.reason,
            promotion=run.promotion,
            outcome=_get_outcome(run) or open_outcome,
        )
    keys = SubmissionKeys(connection.buckets[0], job.name, date)
    if await connection.client.head(keys.started_marker):
        return DateStatus(date=date, state="unavailable", outcome=open_outcome)
    try:
        error = await read_record(connection.client, keys.error, SubmissionError)
    except CorruptObjectError as damage:
        error = SubmissionError(str(damage))
    return DateStatus(
        date=date,
        state="pending" if date == job.schedule.get_due_date(now) else "missed",
        reason=error.message if error else None,
        outcome=open_outcome,
    )


def _get_outcome(run: RunResult) -> Outcome | None:
    if run.promotion is not None:
        if run.promotion.is_promoted:
            return "promoted"
        return "refused" if run.promotion.failures else "awaiting_approval"
    awaits_gate = run.state == "succeeded" and run.settings and run.settings["registry"]
    return None if run.state == "running" or awaits_gate else run.state


async def _read_job_runs(
    connection: Connection, name: str, min_submit_time: float
) -> list[RunResult]:
    async def read_job_run(connection: Connection, run: Run) -> RunResult | None:
        return await read_listed_status(connection, run) if run.spec.job.name == name else None

    run_ids = [
        id_ for id_ in await list_run_ids(connection, min_submit_time) if id_.startswith(name)
    ]
    # A run without a readable spec has no date. Only `list` shows it.
    return list(filter(None, await map_runs(connection, run_ids, read_job_run, lambda *_: None)))


def _rank_run(run: RunResult) -> tuple[bool, bool, bool]:
    """Of several runs of one date, the highest is shown, and of equal ones the newest."""
    is_promoted = run.promotion is not None and run.promotion.is_promoted
    return is_promoted, run.state == "running", run.state == "succeeded"
