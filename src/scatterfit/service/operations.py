"""The Python API that operates on existing runs, from any machine that reaches the store."""

import dataclasses
import os
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from scatterfit.core.concurrency import map_concurrently, run_coroutine
from scatterfit.errors import (
    CorruptObjectError,
    EmulatorError,
    ObjectMissingError,
    RunEndedError,
    StoreError,
)
from scatterfit.platforms.selection import PlatformSource
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.keys import RUN_INDEX_PREFIX
from scatterfit.protocol.model_copies import open_model
from scatterfit.protocol.run import Run, list_index_markers, read_run
from scatterfit.service.connection import Connection, open_connection
from scatterfit.service.maintenance.orphans import prune_orphans
from scatterfit.service.maintenance.pruning import PruneResult, describe_skipped_run, prune_run
from scatterfit.service.maintenance.repair import verify_and_restore_copy
from scatterfit.service.maintenance.verification import Verification, verify_run
from scatterfit.service.outputs import open_output
from scatterfit.service.runs.lifecycle import cancel_run
from scatterfit.service.runs.liveness import add_platform_failures, is_known_dead, wait_for_workers
from scatterfit.service.runs.logs import LogEntry, read_logs
from scatterfit.service.runs.reader import (
    ModelVersion,
    VersionReader,
    iterate_version_numbers,
    wait_for_success,
    wait_for_version,
)
from scatterfit.service.status import RunResult, add_bill, describe_damaged_run, read_status
from scatterfit.storage.interface import confirm_listings

Result = TypeVar("Result")

DAMAGE_ERRORS = (CorruptObjectError, ObjectMissingError)
"""These concern the records of one run. An outage or a refused request concerns all runs."""


def operate_on_run(
    run_id: str,
    platform: PlatformSource,
    operation: Callable[[Connection, Run], Awaitable[Result]],
    keep_running: bool = False,
    invokes_functions: bool = False,
) -> Result:
    async def open_and_operate(connection: Connection) -> Result:
        return await operation(connection, await connection.open_run(run_id))

    with open_connection(
        platform, keep_running=keep_running, invokes_functions=invokes_functions
    ) as connection:
        return run_coroutine(open_and_operate(connection))


async def map_runs(
    connection: Connection,
    run_ids: Iterable[str],
    operation: Callable[[Connection, Run], Awaitable[Result]],
    describe_damage: Callable[[str, str], Result],
) -> list[Result]:
    """Apply `operation` to listed runs. A damaged one gives `describe_damage(run_id, reason)`."""

    async def open_and_operate(run_id: str) -> Result:
        try:
            run = await read_run(connection.client, connection.buckets, run_id)
            if run is None:
                return describe_damage(run_id, f"the spec of run {run_id} is missing")
            return await operation(connection, run)
        except DAMAGE_ERRORS as error:
            return describe_damage(run_id, str(error))

    return await map_concurrently(open_and_operate, run_ids)


async def list_run_ids(connection: Connection, min_submit_time: float = 0.0) -> list[str]:
    """Return the runs that were submitted since the Unix time `min_submit_time`, oldest first."""
    with confirm_listings():
        markers = await list_index_markers(connection.client, connection.buckets[0])
    keys = (info.key for info in markers if info.modified_time >= min_submit_time)
    return [key.removeprefix(RUN_INDEX_PREFIX) for key in keys]


def get_status(run_id: str, *, platform: PlatformSource = None) -> RunResult:
    """Return the state of a run and its bill so far."""
    return operate_on_run(run_id, platform, read_billed_status)


def list_runs(*, platform: PlatformSource = None) -> list[RunResult]:
    """Return the status of every run in the store, without bills, oldest first."""

    async def read_statuses(connection: Connection) -> list[RunResult]:
        run_ids = await list_run_ids(connection)
        return await map_runs(connection, run_ids, read_listed_status, describe_damaged_run)

    with open_connection(platform) as connection:
        return run_coroutine(read_statuses(connection))


def cancel(run_id: str, *, platform: PlatformSource = None) -> RunResult:
    """Stop a run. Its committed versions stay, and `resume` continues from the latest."""

    async def cancel_and_describe(connection: Connection, run: Run) -> RunResult:
        await cancel_run(connection.platform.create_launcher(), run)
        await wait_for_workers(connection.platform, run)
        return await read_billed_status(connection, run)

    return operate_on_run(run_id, platform, cancel_and_describe)


def get_logs(run_id: str, *, platform: PlatformSource = None) -> list[LogEntry]:
    """Return the control records, commits, claims and exits of a run in order of time."""
    return operate_on_run(run_id, platform, lambda _, run: read_logs(run))


def verify(run_id: str, *, platform: PlatformSource = None) -> Verification:
    """Check the manifest chain, every slice, the backups and the registry's copy of the model.

    Of a promoted run that was deleted, this checks the registry's copy alone.
    """

    async def open_and_verify(connection: Connection) -> Verification:
        if run := await read_run(connection.client, connection.buckets, run_id):
            return await verify_run(run)
        return await verify_and_restore_copy(
            await open_model(connection.client, connection.buckets, run_id)
        )

    with open_connection(platform) as connection:
        return run_coroutine(open_and_verify(connection))


def prune(
    run_id: str, *, kept_count: int = 1, abandon: bool = False, platform: PlatformSource = None
) -> PruneResult:
    """Delete all but the last `kept_count` versions, and the intermediate objects.

    A stalled or cancelled run keeps what `resume` needs, unless `abandon` ends it for good.
    `abandon` also refuses the promotion of a run whose verdict is open.
    """

    async def prune_opened_run(connection: Connection, run: Run) -> PruneResult:
        epoch = (await find_latest_control(run)).epoch  # First, so that a later restart counts.
        is_stalled = abandon and (await read_current_status(connection, run)).lacks_progress
        launcher = connection.platform.create_launcher()
        return await prune_run(launcher, run, kept_count, abandon, epoch if is_stalled else None)

    return operate_on_run(run_id, platform, prune_opened_run)


def prune_all(*, kept_count: int = 1, platform: PlatformSource = None) -> list[PruneResult]:
    """Like `prune`, for every run in the store, oldest first. A damaged run has an `error`.

    The last results are the interrupted submissions whose uploads were deleted.
    """

    async def prune_listed_run(connection: Connection, run: Run) -> PruneResult:
        return await prune_run(connection.platform.create_launcher(), run, kept_count)

    async def prune_store(connection: Connection) -> list[PruneResult]:
        orphans = await prune_orphans(connection)  # First, because it removes deleted runs.
        run_ids = await list_run_ids(connection)
        return await map_runs(connection, run_ids, prune_listed_run, describe_skipped_run) + orphans

    with open_connection(platform) as connection:
        return run_coroutine(prune_store(connection))


def export(
    run_id: str, output_directory: str | os.PathLike[str], *, platform: PlatformSource = None
) -> None:
    """Write the model of a run that has succeeded to a directory or an s3:// URL."""
    from scatterfit.service.runs.export import export_run  # The other operations need no kernel.

    async def write_output(connection: Connection, run: Run) -> None:
        async with open_output(connection, output_directory) as directory:
            await export_run(run, directory)

    operate_on_run(run_id, platform, write_output)


def iterate_versions(
    run_id: str, first_version: int = 1, *, platform: PlatformSource = None
) -> Iterator[ModelVersion]:
    """Yield each whole version of a run in order, and wait for those not yet committed.

    It ends normally only if the run has succeeded. It raises `VersionPrunedError` at a pruned
    version, and `RunEndedError` after the last committed one if the run stalls, fails or is
    cancelled.
    """
    with open_connection(platform) as connection:
        run = run_coroutine(connection.open_run(run_id))
        launcher = connection.platform.create_launcher()
        read_run_status = partial(read_current_status, connection, run)
        if first_version > run.spec.round_count:  # The training may have restarted.
            run_coroutine(run.find_latest_commit())
        if first_version == run.spec.round_count + 1:  # The caller has read every version so far.
            run_coroutine(wait_for_success(launcher, run, run.spec.round_count, read_run_status))
        reader = VersionReader(run)
        for number in iterate_version_numbers(run, first_version):
            version = run_coroutine(wait_for_version(launcher, reader, number, read_run_status))
            try:
                evaluation = run_coroutine(wait_for_success(launcher, run, number, read_run_status))
            except RunEndedError:
                yield version
                raise
            yield dataclasses.replace(
                version, intercept=evaluation.intercept if evaluation else None
            )


async def read_billed_status(connection: Connection, run: Run) -> RunResult:
    return await add_available_bill(connection, run, await read_current_status(connection, run))


async def add_available_bill(connection: Connection, run: Run, result: RunResult) -> RunResult:
    """Add the bill to `result`, unless an outage leaves it unknown."""
    try:
        usage = await connection.platform.read_usage(run)
    except (StoreError, EmulatorError):
        return result
    return add_bill(result, usage, connection.platform.prices)


async def read_listed_status(connection: Connection, run: Run) -> RunResult:
    """Like `read_current_status`, but a damaged record gives the state `damaged`."""
    try:
        return await read_current_status(connection, run)
    except DAMAGE_ERRORS as error:
        return replace(
            describe_damaged_run(run.spec.run_id, str(error)), date=run.spec.job.run_date
        )


async def read_current_status(connection: Connection, run: Run) -> RunResult:
    fleet = await connection.platform.fetch_fleet_report(run.spec.run_id)
    is_fleet_dead = await is_known_dead(run, fleet)
    platform_start_time = fleet.platform_start_time if fleet else 0.0
    status = await read_status(run, time.time(), is_fleet_dead, platform_start_time)
    return await add_platform_failures(run, status, fleet)
