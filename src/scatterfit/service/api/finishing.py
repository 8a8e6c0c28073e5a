"""What an attached client does after the start: follow, gate, export and bill."""

import asyncio
import logging
import math
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from msgspec.structs import replace

from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time
from scatterfit.core.output_paths import OutputPath
from scatterfit.errors import StoreError
from scatterfit.fleet.deaths import DeathWatcher
from scatterfit.protocol.run import Run
from scatterfit.service.connection import Connection
from scatterfit.service.operations import add_available_bill
from scatterfit.service.outputs import open_output
from scatterfit.service.runs.follow import (
    ProgressCallback,
    follow_run,
)
from scatterfit.service.runs.liveness import (
    add_platform_failures,
    wait_for_workers,
)
from scatterfit.service.runs.score_output import abort_part_uploads, finish_output
from scatterfit.service.status import (
    RunResult,
    note_miscalibration,
)

OUTAGE_EXIT_MARGIN_SECONDS = 22.0
"""How long after the stall timeout a client awaits its workers. The stall is due after 30 s."""
MIN_EXIT_TIMEOUT_SECONDS = 3.0
"""After a recorded stall, whose last progress may be much later than the last version."""
OUTAGE_BILL_TIMEOUT_SECONDS = 3.0
"""The bill may come from the store, whose outage must not delay the report of a stall."""
SPEC_TIMEOUT_SECONDS = 2.0

_logger = logging.getLogger(__name__)


async def finish_run(
    connection: Connection,
    run: Run,
    output_directory: OutputPath | None,
    on_progress: ProgressCallback | None,
    watcher: DeathWatcher | None = None,
) -> RunResult:
    """Follow `run` to its end, add its bill and export its model."""
    from scatterfit.service.runs.export import export_run, preload_final_version
    from scatterfit.service.runs.promotion import find_export_refusal, repair_and_promote

    on_progress = on_progress or (lambda _: None)
    launcher = connection.platform.create_launcher()
    version_times = {0: get_monotonic_time()}

    def report_progress(status: RunResult) -> None:
        version_times.setdefault(status.version, get_monotonic_time())
        on_progress(status)

    async with TaskScope() as scope:
        if output_directory is not None and run.spec.scoring is None:
            preload = scope.start(preload_final_version(run, connection.client))
        result = await follow_run(launcher, run, report_progress, watcher)
        stall_time = max(version_times.values()) + run.client.retry_timeout_seconds
        deadline = (
            stall_time + OUTAGE_EXIT_MARGIN_SECONDS if result.is_version_lower_bound else math.inf
        )
        run.client = connection.client
        if result.state == "stalled" and not result.is_version_lower_bound:
            min_deadline = get_monotonic_time() + MIN_EXIT_TIMEOUT_SECONDS
            deadline = max(min_deadline, stall_time + OUTAGE_EXIT_MARGIN_SECONDS)
            with suppress(StoreError, TimeoutError):
                async with asyncio.timeout_at(deadline):
                    fleet = await connection.platform.fetch_fleet_report(run.spec.run_id)
                    result = await add_platform_failures(run, result, fleet)
        on_progress(result)
        note_miscalibration(result)
        exits = scope.start(wait_for_workers(connection.platform, run, deadline))
        if result.state == "succeeded" and run.spec.job.registry is not None:
            await exits
            async with _add_run_note(run, "its gate"):
                outcome = await repair_and_promote(launcher, run, platform=connection.platform)
                result = replace(result, promotion=outcome)
            # The gate may have started a replay, whose invocations belong to the bill.
            exits = scope.start(wait_for_workers(connection.platform, run))
        if result.state == "succeeded" and run.spec.scoring is not None:
            async with _add_run_note(run, "the download of its output"):
                await finish_output(run, run.spec.scoring, output_directory)
            with suppress(StoreError):  # Those of killed workers and of hedges are billed.
                await abort_part_uploads(connection, run.spec.scoring)
        elif result.state == "succeeded" and output_directory is not None:
            async with _add_run_note(run, "its export"):
                if refusal := await find_export_refusal(run, result.promotion):
                    _logger.warning(
                        f"note: {output_directory} is unchanged, because {refusal}; "
                        f"`scatterfit export {result.run_id} DIR` writes it elsewhere"
                    )
                else:
                    async with open_output(connection, output_directory) as directory:
                        await export_run(run, directory, await preload)
        await exits
    bill_deadline = get_monotonic_time() + OUTAGE_BILL_TIMEOUT_SECONDS
    if not result.is_version_lower_bound:  # A recorded stall may be due to a hanging bucket too.
        bill_deadline = max(bill_deadline, stall_time + OUTAGE_EXIT_MARGIN_SECONDS)
    with suppress(TimeoutError):
        async with asyncio.timeout_at(bill_deadline if result.state == "stalled" else None):
            result = await add_available_bill(connection, run, result)
    return result


@asynccontextmanager
async def _add_run_note(run: Run, step: str) -> AsyncIterator[None]:
    """Name the run in an error that replaces its result."""
    try:
        yield
    except Exception as error:
        run_id = run.spec.run_id
        if await _is_deleted(run):
            error.add_note(
                f"run {run_id} was deleted from the store before {step}: submit it again"
            )
        else:
            error.add_note(f"run {run_id} has succeeded: resume it to repeat only {step}")
        raise


async def _is_deleted(run: Run) -> bool:
    """The result is False if the store does not answer promptly."""
    with suppress(StoreError, TimeoutError):
        async with asyncio.timeout(SPEC_TIMEOUT_SECONDS):
            return not any(await gather(map(run.client.head, run.keys.spec_copies)))
    return False
