"""The events that the function handles besides workers. Only the heavy ones import kernels."""

import asyncio
import datetime
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial

import msgspec

from scatterfit.config.nightly import format_date, join_date, split_date
from scatterfit.config.platform import (
    DEFAULT_LIFETIME_SECONDS,
    UNFINISHED_RUNS_RESPONSE,
    FunctionConfig,
    PlatformConfig,
    StoreConfig,
)
from scatterfit.core.concurrency import gather
from scatterfit.errors import ScatterfitError, StoreError
from scatterfit.fleet.watchdog import check_active_runs, list_active_runs
from scatterfit.nightly.attempts import claim_attempt
from scatterfit.nightly.schedule_mirror import (
    list_mirrored_names,
    synchronize_marker,
    synchronize_schedule,
)
from scatterfit.nightly.schedules import SubmissionError, SubmissionKeys, read_schedule
from scatterfit.nightly.verdicts import read_promotion
from scatterfit.planner.gate import predict_gate_seconds
from scatterfit.protocol.control import find_last_control_record
from scatterfit.protocol.outcome import has_succeeded, read_success
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.replay import read_replay_view
from scatterfit.protocol.run import Run, read_run
from scatterfit.protocol.usage import UsageEntry, UsageSnapshot
from scatterfit.service.connection import Connection
from scatterfit.service.doctor.results import Diagnose
from scatterfit.service.runs.slice_checks import CheckSlices, handle_slice_check
from scatterfit.service.scheduling.heartbeats import find_open_attempt, write_heartbeats

SUBMISSION_MEMORY_MB = 3008
MAX_SUBMISSION_RETRY_SECONDS = 900
"""Logs that arrive late are picked up within this time."""
MAX_PROMOTION_RETRY_SECONDS = 86_400
USAGE_TIMEOUT_SECONDS = 2.0


class Promote(msgspec.Struct, frozen=True, tag="promote"):
    run_id: str


class Submit(msgspec.Struct, frozen=True, tag="submit"):
    name: str
    date: datetime.date
    hour: int | None = None


class ServiceEvent(msgspec.Struct, frozen=True, kw_only=True):
    """The payload of an invocation. Without `action`, it is the watchdog's periodic event."""

    run_id: str | None = None
    """The run that the invocation is billed to."""
    store: StoreConfig
    function: FunctionConfig
    action: Promote | Submit | CheckSlices | Diagnose | None = None

    def open_connection(self) -> Connection:
        return Connection(PlatformConfig(store=self.store, function=self.function))


async def handle_action(
    connection: Connection,
    action: Promote | Submit | CheckSlices | Diagnose | None,
    get_gb_seconds: Callable[[], float] = lambda: 0.0,
) -> str:
    """Return a description of the outcome. Any action may be delivered more than once.

    `get_gb_seconds` returns the function time of this invocation so far, for the bill of a run.
    """
    if isinstance(action, Submit):
        from scatterfit.service.scheduling.submission import submit_scheduled_job

        date = join_date(action.date, action.hour)
        keys = SubmissionKeys(connection.buckets[0], action.name, date)
        async with write_heartbeats(connection, keys.heartbeat):
            run_id = await submit_scheduled_job(connection, action.name, date)
        await synchronize_marker(connection.client, connection.buckets, keys.started_marker)
        return f"the run of {action.name} for {format_date(date)} is {run_id}"
    if isinstance(action, Promote):
        from scatterfit.service.runs.promotion import repair_and_promote

        platform = connection.platform
        async with _open_billed_run(connection, action.run_id, get_gb_seconds) as run:
            launcher = platform.create_launcher()
            return repr(await repair_and_promote(launcher, run, platform=platform))
    if isinstance(action, CheckSlices):
        async with _open_billed_run(connection, action.run_id, get_gb_seconds) as run:
            return f"{action}: {'intact' if await handle_slice_check(run, action) else 'damaged'}"
    if isinstance(action, Diagnose):
        from scatterfit.service.doctor.function_checks import diagnose_function

        return msgspec.json.encode(await diagnose_function(connection, action)).decode()
    await check_store(connection, time.time())
    if await has_running_run(connection):
        return UNFINISHED_RUNS_RESPONSE
    return "the watchdog checked all schedules and active runs"


@asynccontextmanager
async def _open_billed_run(
    connection: Connection, run_id: str, get_gb_seconds: Callable[[], float]
) -> AsyncIterator[Run]:
    """Store the usage of a function of the gate when it exits.

    The entry's amount is 0, because the cost limit has reserved the gate's cost from the start.
    """
    run = await connection.open_run(run_id)
    client = run.client = connection.create_billed_client(run_id)
    try:
        yield run
    finally:
        usage = msgspec.structs.replace(
            client.usage, invocation_count=1, gb_seconds=get_gb_seconds()
        )
        location = UsageEntry(uuid.uuid4().hex, 0, 0.0, is_final=True).get_location(run.keys)
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(USAGE_TIMEOUT_SECONDS):
                await client.put(location, encode_record(UsageSnapshot(usage)))


async def has_running_run(connection: Connection) -> bool:
    for run_id in await list_active_runs(connection.client, connection.buckets):
        if run := await read_run(connection.client, connection.buckets, run_id):
            control = await find_last_control_record(run)
            view = await read_replay_view(run, control.replay)
            if control.state == "running" and not has_succeeded(view, control):
                return True
    return False


async def check_store(connection: Connection, now: float) -> None:
    """Restart dead runs and request due work. One failure does not keep the rest from running."""
    # A worker also imports this module, to request its run's promotion.
    from scatterfit.service.scheduling.outcome_log import log_outcomes

    async def capture_error(check: Awaitable[None]) -> ScatterfitError | None:
        try:
            await check
        except ScatterfitError as error:
            return error
        return None

    async def run_checks(*checks: Awaitable[None]) -> None:
        for error in filter(None, await gather(map(capture_error, checks))):
            raise error

    async def check_schedule(name: str) -> None:
        await synchronize_schedule(client, buckets, name)
        await run_checks(
            request_submission(connection, name, now), log_outcomes(connection, name, now)
        )

    async def check_schedules() -> None:
        await run_checks(*map(check_schedule, await list_mirrored_names(client, buckets)))

    client = connection.client
    buckets = connection.buckets
    run_ids = await list_active_runs(client, buckets)
    await run_checks(
        check_active_runs(connection.platform.create_launcher(), client, buckets),
        check_schedules(),
        *map(partial(request_promotion, connection, now=now), run_ids),
    )


async def request_submission(connection: Connection, name: str, now: float) -> None:
    """Invoke the submission of a schedule's due date, unless it is running or has succeeded."""
    client = connection.client
    bucket = connection.buckets[0]
    schedule = await read_schedule(client, bucket, name)
    if schedule is None or (date := schedule.get_due_date(now)) is None:
        return
    keys = SubmissionKeys(bucket, name, date)
    await synchronize_marker(client, connection.buckets, keys.started_marker)
    if await client.head(keys.started_marker):
        return
    function = connection.platform.function
    memory_mb = max(function.memory_sizes_mb, default=SUBMISSION_MEMORY_MB)
    if attempt := await find_open_attempt(client, keys.heartbeat, now):
        if attempt.is_running:
            return
        message = attempt.describe_death(_get_lifetime_seconds(function), memory_mb)
        await client.put(keys.error, encode_record(SubmissionError(message)))
    if await claim_attempt(client, keys.attempt_prefix, now, MAX_SUBMISSION_RETRY_SECONDS):
        await invoke_action(connection, Submit(name, *split_date(date)), memory_mb)


async def request_promotion(connection: Connection, run_id: str, now: float) -> None:
    """Invoke the promotion of a run that has succeeded and still awaits its outcome."""
    run = await read_run(connection.client, connection.buckets, run_id)
    if run is None or run.spec.job.registry is None:
        return
    if not await read_success(run) or await read_promotion(run):
        return
    prefix = run.keys.promotion_attempt_prefix
    # The delay before a retry counts from the predicted end of the last attempt.
    start_time = now - predict_gate_seconds(run.spec.job, len(run.spec.buckets))
    if await claim_attempt(run.client, prefix, start_time, MAX_PROMOTION_RETRY_SECONDS):
        from scatterfit.service.runs.gate_attempts import plan_gate_attempt

        if memory_mb := await plan_gate_attempt(run, connection.platform.function, now):
            await invoke_action(connection, Promote(run_id), memory_mb)


async def invoke_action(connection: Connection, action: Promote | Submit, memory_mb: int) -> None:
    platform = connection.platform
    run_id = action.run_id if isinstance(action, Promote) else None
    lifetime_seconds = _get_lifetime_seconds(platform.function)
    await platform.invoke_action(action, run_id, memory_mb, lifetime_seconds)


def _get_lifetime_seconds(function: FunctionConfig) -> int:
    return max(function.lifetimes_seconds, default=DEFAULT_LIFETIME_SECONDS)
