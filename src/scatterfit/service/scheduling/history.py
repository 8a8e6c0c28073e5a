"""What became of the recent dates of a schedule."""

import datetime
import math
import time
from collections.abc import Awaitable, Callable
from typing import Literal, cast, get_args

import msgspec
from msgspec.structs import replace

from scatterfit.config.job import Job, has_same_date, list_patterns, load_job
from scatterfit.config.nightly import format_date, get_instant
from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import CorruptObjectError
from scatterfit.nightly.registry import Registry, RegistryEntry
from scatterfit.nightly.schedules import Schedule, Submission, SubmissionError, SubmissionKeys
from scatterfit.nightly.verdicts import Promotion
from scatterfit.protocol.backups import read_intact_copy
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.records import read_record
from scatterfit.protocol.run import Run
from scatterfit.service.connection import Connection
from scatterfit.service.operations import list_run_ids, map_runs, read_listed_status
from scatterfit.service.status import RunResult, State

HISTORY_DATE_COUNT = 14
MAX_UNDONE_ENTRY_COUNT = 8 * HISTORY_DATE_COUNT
"""Only this many last entries are searched for rolled-back runs that were deleted."""

GoodOutcome = Literal["promoted", "awaiting_approval", "succeeded"]
BadOutcome = Literal[
    "refused", "rolled_back", "failed", "stalled", "overdue", "cancelled", "damaged", "missing"
]
Outcome = GoodOutcome | BadOutcome
RUN_OUTCOMES = ("refused", "failed", "stalled", "overdue", "cancelled", "damaged")
"""The bad outcomes that only a run itself stores, and that the registry does not show."""
Lineage = dict[str, datetime.date | None]
"""The date of each run in a registry's lineage, newest first. A damaged entry has none."""


class DateStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A due date. A run that `train` started for the date counts like a scheduled one."""

    date: datetime.date
    """An instant if the schedule is hourly."""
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
    interval_hours: int | None = None
    first_date: datetime.date | None = None
    dates: list[DateStatus] = []
    """The last `HISTORY_DATE_COUNT` due dates, newest first, or more if none has to be over yet."""
    error: str | None = None
    """Why the stored schedule cannot be read. It then submits nothing, and has only its name."""

    def describe_problem(self) -> str | None:
        """Return the damage of the schedule or its newest outcome, if that needs attention."""
        if self.error is not None:
            return f"the schedule of {self.name} is damaged"
        day = next((day for day in self.dates if day.outcome), None)
        if day is None or not day.needs_attention():
            return None
        return f"the outcome of {self.name} for {format_date(day.date)} is {day.outcome}"


async def describe_schedule(connection: Connection, stored: Schedule, now: float) -> ScheduleStatus:
    job = stored.job
    assert job.schedule is not None
    due_date = job.schedule.get_due_date(now)
    next_date = due_date + job.schedule.interval
    next_keys = SubmissionKeys(connection.buckets[0], job.name, next_date)
    if await connection.client.head(next_keys.started_marker):  # At an earlier `schedule.time`.
        due_date = next_date
    dates = stored.list_dates(due_date, max(HISTORY_DATE_COUNT, job.schedule.open_date_count + 1))
    return ScheduleStatus(
        name=job.name,
        time=job.schedule.time,
        interval_hours=job.schedule.interval_hours,
        first_date=stored.get_first_date(),
        dates=await describe_dates(connection, job, dates, now),
    )


async def describe_dates(
    connection: Connection, job: Job, dates: list[datetime.date], now: float
) -> list[DateStatus]:
    """Return the status of due `dates` of the scheduled `job`, by its runs and its registry."""
    assert job.schedule is not None
    if not dates:
        return []
    # A date can be trained one interval early, and can be due for nearly one.
    age = job.schedule.get_due_date(now) - min(dates) + 3 * job.schedule.interval
    runs = await _read_job_runs(connection, job, now - age.total_seconds())
    numbers = [run.promotion.model_number for run in runs if run.promotion]
    min_number = min(filter(None, numbers), default=math.inf)
    lineage, undone_entries = await _read_lineage(
        connection, job, min_number, max(HISTORY_DATE_COUNT, len(dates))
    )
    run_ids = {run.run_id for run in runs}
    statuses = [
        DateStatus(
            date=entry.run_date, state="unavailable", run_id=entry.run_id, outcome="rolled_back"
        )
        for entry in undone_entries
        if entry.run_id not in run_ids and entry.run_id not in lineage
    ]
    statuses += (_describe_run(run, lineage) for run in runs)
    statuses += (
        DateStatus(date=date, state="unavailable", run_id=run_id, outcome="promoted")
        for run_id, date in lineage.items()
        if date is not None and run_id not in run_ids
    )
    statuses = [replace(s, date=job.schedule.convert_date(s.date)) for s in statuses]
    statuses = _omit_unapproved_repetitions(statuses)
    ranks = {run_id: rank for rank, run_id in enumerate(reversed(lineage), start=1)}
    indices = {status.run_id: index for index, status in enumerate(statuses)}
    rollback_indices = {
        status.date: indices[status.run_id]
        for status in statuses
        if status.outcome == "rolled_back"
    }

    def rank_status(status: DateStatus) -> tuple[int, bool]:
        """Of several runs of one date, the highest is shown, and of equal ones the newest."""
        is_undone = indices[status.run_id] <= rollback_indices.get(status.date, -1)
        has_model = status.state == "succeeded" and not is_undone
        return ranks.get(status.run_id or "", 0), has_model

    ended = sorted((status for status in statuses if status.state != "running"), key=rank_status)
    statuses_by_date = {status.date: status for status in ended}
    good_dates = {
        date for date, status in statuses_by_date.items() if status.outcome in get_args(GoodOutcome)
    }
    for status in statuses:
        if status.state == "running" and status.date not in good_dates:
            statuses_by_date[status.date] = status
    last_overdue_date = job.schedule.get_due_date(now - job.schedule.max_delay_seconds)

    async def describe_date(date: datetime.date) -> DateStatus:
        status = statuses_by_date.get(date)
        if status is None or status.outcome == "awaiting_approval":
            submission = await _describe_submission(connection, job, date, now)
            status = submission if status is None or submission.reason else status
        if date not in statuses_by_date:
            status = await _find_logged_outcome(connection, job, date) or status
        is_missing = status.outcome is None and date <= last_overdue_date
        return replace(status, outcome="missing") if is_missing else status

    return await map_concurrently(describe_date, dates)


def _omit_unapproved_repetitions(statuses: list[DateStatus]) -> list[DateStatus]:
    """A repetition serves no model until its approval, so a date keeps its failure until then."""
    failed_dates = set()
    kept_statuses = []
    for status in statuses:
        if status.needs_attention():
            failed_dates.add(status.date)
        if status.outcome != "awaiting_approval" or status.date not in failed_dates:
            kept_statuses.append(status)
    return kept_statuses


async def find_superseding_run(
    connection: Connection, job: Job, date: datetime.date
) -> DateStatus | None:
    """Return a run of `date` that was promoted, or else one that the gate may still promote.

    A run from before `schedule.time` does not count, because its logs may have been incomplete.
    Nor does a run on other input, unless it was promoted by hand.
    """
    assert job.schedule is not None
    if job.registry is None:
        return None
    due_time = job.schedule.get_due_time(date)
    dated_job = load_job(job, date)
    scheduled_paths = set(list_patterns(dated_job.data.train))

    async def read_candidate(connection: Connection, run: Run) -> RunResult | None:
        spec = run.spec
        registry = spec.job.registry
        start_time = spec.listing_time or spec.submit_time
        if registry is None or not has_same_date(spec.job, dated_job) or start_time < due_time:
            return None
        status = await read_listed_status(connection, run)
        has_other_input = scheduled_paths.isdisjoint(list_patterns(spec.job.data.train))
        if has_other_input and not await run.client.head(run.keys.manual_request):
            return None
        is_promoted = status.promotion is not None and status.promotion.is_promoted
        return (
            status if is_promoted or (registry.promote and not registry.require_approval) else None
        )

    runs = await _map_job_runs(connection, job.name, due_time, read_candidate)
    lineage = (await _read_lineage(connection, job, math.inf))[0] if runs else {}
    statuses = [_describe_run(run, lineage) for run in runs]
    promoted = [s for s in statuses if s.outcome in ("promoted", "rolled_back")]
    unfinished = [s for s in statuses if s.outcome is None and s.promotion is None]
    found = next(reversed(promoted or unfinished), None)
    return found or await _find_lost_promotion(connection, job, date, due_time)


async def _find_lost_promotion(
    connection: Connection, job: Job, date: datetime.date, due_time: float
) -> DateStatus | None:
    """Return a promoted run of `date` that the first bucket has lost, with its submission."""
    lineage, undone_entries = await _read_lineage(connection, job, math.inf)
    run_dates = lineage | {entry.run_id: entry.run_date for entry in undone_entries}
    min_run_id = f"{job.name}-{time.strftime('%Y%m%d-%H%M%S', time.gmtime(due_time))}"
    for run_id, run_date in run_dates.items():
        spec = KeyLayout(run_id, connection.buckets).spec
        has_date = run_date and get_instant(run_date) == get_instant(date)
        if has_date and run_id >= min_run_id and not await connection.client.head(spec):
            outcome: Outcome = "promoted" if run_id in lineage else "rolled_back"
            return DateStatus(date=date, state="unavailable", run_id=run_id, outcome=outcome)
    return None


async def _describe_submission(
    connection: Connection, job: Job, date: datetime.date, now: float
) -> DateStatus:
    """Return the status of a date that has no readable run."""
    assert job.schedule is not None
    keys = SubmissionKeys(connection.buckets[0], job.name, date)
    if await connection.client.head(keys.started_marker):
        return DateStatus(date=date, state="unavailable")
    try:
        error = await read_record(connection.client, keys.error, SubmissionError)
    except CorruptObjectError as damage:
        error = SubmissionError(str(damage))
    return DateStatus(
        date=date,
        state="pending" if date == job.schedule.get_due_date(now) else "missed",
        reason=error.message if error else None,
    )


async def _find_logged_outcome(
    connection: Connection, job: Job, date: datetime.date
) -> DateStatus | None:
    """Return the last logged outcome of a deleted run that was not promoted."""
    prefix = SubmissionKeys(connection.buckets[0], job.name, date).logged_prefix
    markers = await connection.client.list_objects(prefix)
    markers = [info for info in markers if info.key != f"{prefix.key}missing"]
    if (last := max(markers, key=lambda info: info.modified_time, default=None)) is None:
        return None
    outcome, _, suffix = last.key.removeprefix(prefix.key).partition("-")
    # Without `keep_count`, a run that awaited its approval was lost, which needs attention.
    is_expired = outcome == "awaiting_approval" and job.registry and job.registry.keep_count
    if outcome not in RUN_OUTCOMES and not is_expired:
        return None
    run_id = suffix.rpartition("-")[0]
    return DateStatus(date=date, state="unavailable", run_id=run_id, outcome=cast(Outcome, outcome))


def _describe_run(run: RunResult, lineage: Lineage) -> DateStatus:
    assert run.date is not None
    return DateStatus(
        date=run.date,
        state=run.state,
        run_id=run.run_id,
        reason=run.reason,
        promotion=run.promotion,
        outcome=_get_outcome(run, lineage),
    )


def _get_outcome(run: RunResult, lineage: Lineage) -> Outcome | None:
    if run.promotion is not None and run.promotion.is_final:
        if run.promotion.is_promoted:
            return "promoted" if run.run_id in lineage else "rolled_back"
        return "refused" if run.promotion.failures else "awaiting_approval"
    if run.is_overdue:
        return "overdue"
    awaits_gate = run.state == "succeeded" and run.settings and run.settings["registry"]
    return None if run.state == "running" or awaits_gate else run.state


async def _read_lineage(
    connection: Connection, job: Job, min_number: float, date_count: int = HISTORY_DATE_COUNT
) -> tuple[Lineage, list[RegistryEntry]]:
    """Return the served lineage, and the newest entries that its rollbacks skip.

    It reaches down to `min_number`, and has more than `date_count` dates.
    """
    registry = Registry(connection.client, connection.buckets, job.name)
    lineage: Lineage = {}
    last_number = await registry.find_last_number()
    skipped_numbers = set(range(1, last_number + 1)[-MAX_UNDONE_ENTRY_COUNT:])
    async for entry in registry.iterate_lineage(last_number):
        skipped_numbers.discard(entry.number)
        if entry.number < min_number and len(set(lineage.values())) > date_count:
            skipped_numbers.difference_update(range(entry.number))
            break
        if run_id := registry.get_run_id(entry):
            lineage.setdefault(run_id, entry.run_date if isinstance(entry, RegistryEntry) else None)
    entries = await map_concurrently(registry.read_entry, sorted(skipped_numbers))
    return lineage, [entry for entry in entries if isinstance(entry, RegistryEntry)]


async def _read_job_runs(
    connection: Connection, job: Job, min_submit_time: float
) -> list[RunResult]:
    """Return the runs that count for `job`. A trial without its registry serves no model."""

    async def read_job_run(connection: Connection, run: Run) -> RunResult | None:
        other = run.spec.job
        if other.run_date is None:
            return None
        if job.registry is not None and other.registry is None:
            # The schedule may have submitted it before the job gained its registry.
            keys = SubmissionKeys(connection.buckets[0], job.name, other.run_date)
            stored = await read_intact_copy(connection.client, keys.submission, Submission)
            if stored is None or stored.record.run_id != run.spec.run_id:
                return None
        status = await read_listed_status(connection, run)
        is_promoted = status.promotion is not None and status.promotion.is_promoted
        return None if _is_trial(other) and not (_is_trial(job) or is_promoted) else status

    return await _map_job_runs(connection, job.name, min_submit_time, read_job_run)


def _is_trial(job: Job) -> bool:
    return job.registry is not None and not job.registry.promote


async def _map_job_runs(
    connection: Connection,
    name: str,
    min_marker_time: float,
    read_status: Callable[[Connection, Run], Awaitable[RunResult | None]],
) -> list[RunResult]:
    """Apply `read_status` to the recent runs of job `name`. After a restore, all are recent."""

    async def read_own_run(connection: Connection, run: Run) -> RunResult | None:
        return await read_status(connection, run) if run.spec.job.name == name else None

    run_ids = [
        id_ for id_ in await list_run_ids(connection, min_marker_time) if id_.startswith(name)
    ]
    # A run without a readable spec has no date. Only `list` shows it.
    return list(filter(None, await map_runs(connection, run_ids, read_own_run, lambda *_: None)))
