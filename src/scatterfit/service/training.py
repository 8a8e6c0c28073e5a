"""The Python API that runs jobs. It imports no kernel, so that those load in the background."""

import asyncio
import math
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from scatterfit.config.job import Job, JobSource, describe_settings
from scatterfit.config.platform import check_function_exists
from scatterfit.core.concurrency import TaskScope, ThreadBridge, get_monotonic_time, run_coroutine
from scatterfit.errors import InvalidJobError, StoreError
from scatterfit.fleet.deaths import DeathWatcher
from scatterfit.fleet.invoker import LambdaLauncher
from scatterfit.models.export_files import check_export_directory
from scatterfit.nightly.missing_entries import restore_missing_entries
from scatterfit.nightly.warm_start import may_warm_start
from scatterfit.planner.limits import list_refusals
from scatterfit.platforms.selection import PlatformSource
from scatterfit.protocol.base_version import open_base_version
from scatterfit.protocol.control import find_last_control_record
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import RunSpec
from scatterfit.service.connection import Connection, open_connection
from scatterfit.service.operations import add_available_bill, operate_on_run, read_billed_status
from scatterfit.service.preparation.compilation import (
    fill_kernel_cache,
    start_compilation,
    start_imports,
    wait_for_compilation,
)
from scatterfit.service.preparation.defaults import (
    log_unused_workers,
    resolve_computation,
    resolve_job,
)
from scatterfit.service.preparation.frames import open_job
from scatterfit.service.preparation.freezing import freeze_inputs
from scatterfit.service.preparation.inputs import ClientStorage, has_store_input
from scatterfit.service.preparation.submission import create_run_id, create_spec, start_run
from scatterfit.service.preparation.uploads import restore_inputs, upload_inputs
from scatterfit.service.runs.follow import (
    ProgressCallback,
    describe_store_failure,
    follow_replay,
    follow_run,
)
from scatterfit.service.runs.lifecycle import NO_CHANGES, RunChanges, resume_run
from scatterfit.service.runs.liveness import (
    add_platform_failures,
    find_dead_launch,
    wait_for_workers,
)
from scatterfit.service.runs.repair import restore_registry_copies
from scatterfit.service.runs.status import (
    RunResult,
    add_total_seconds,
    summarize_history,
)

OUTAGE_EXIT_MARGIN_SECONDS = 22.0
"""How long after the stall timeout a client awaits its workers. The stall is due after 30 s."""
OUTAGE_BILL_TIMEOUT_SECONDS = 3.0
"""The bill may come from the store, whose outage must not delay the report of a stall."""

OutputDirectory = str | os.PathLike[str] | None


def train(
    job: JobSource,
    output_directory: OutputDirectory = None,
    *,
    platform: PlatformSource = None,
    on_progress: ProgressCallback | None = None,
) -> RunResult:
    """Run `job` to its end, and export the model if it succeeded.

    In a `dict`, `data.train` and `data.holdout` may be pandas or Polars frames or Arrow tables.
    A job or input that is found invalid before the run starts raises `InvalidJobError` or
    `InvalidInputError`. After that, the result's `state` and `reason` tell the outcome.
    """
    start_time = time.monotonic()
    if output_directory is not None:
        check_export_directory(output_directory)

    async def submit_and_finish(connection: Connection) -> RunResult:
        launcher = connection.platform.create_launcher()
        watcher = DeathWatcher(launcher, partial(find_dead_launch, connection.platform))
        async with TaskScope() as scope:
            if isinstance(launcher, LambdaLauncher):
                scope.start(asyncio.to_thread(launcher.create_watching_client))
            run = await submit_job(connection, loaded_job, watcher)
        return await finish_run(connection, run, output_directory, on_progress, watcher)

    with ExitStack() as stack:
        loaded_job = stack.enter_context(open_job(job))
        start_imports()
        connection = stack.enter_context(
            open_connection(platform, loaded_job, invokes_functions=True)
        )
        return add_total_seconds(run_coroutine(submit_and_finish(connection)), start_time)


def submit(job: JobSource, *, platform: PlatformSource = None) -> RunResult:
    """Start `job` and return its first status. The run continues without this process."""

    async def submit_and_describe(connection: Connection) -> RunResult:
        return await read_billed_status(connection, await submit_job(connection, loaded_job))

    with (
        open_job(job) as loaded_job,
        open_connection(
            platform, loaded_job, keep_running=True, invokes_functions=True
        ) as connection,
    ):
        return run_coroutine(submit_and_describe(connection))


def resume(
    run_id: str,
    output_directory: OutputDirectory = None,
    *,
    changes: RunChanges = NO_CHANGES,
    detach: bool = False,
    platform: PlatformSource = None,
    on_progress: ProgressCallback | None = None,
) -> RunResult:
    """Continue a run from its latest version, then follow it like `train` unless `detach`.

    A live run keeps its workers unless `changes` alters a setting. A run that has succeeded or
    failed returns its result. Damaged records and versions are repaired first, also those of a run
    that has succeeded, which raises `RepairError` if that is impossible.
    """
    start_time = time.monotonic()
    if output_directory is not None:
        if detach:
            raise InvalidJobError("detach excludes an output directory: use `export` afterwards")
        check_export_directory(output_directory)

    async def resume_and_finish(connection: Connection, run: Run) -> RunResult:
        launcher = connection.platform.create_launcher()
        control = await find_last_control_record(run)
        requested, _ = changes.apply_to(control, run.spec.shard_count)
        log_unused_workers(changes.worker_count, run.spec.shard_count)
        function = connection.platform.function
        check_function_exists(function, requested.memory_mb, requested.lifetime_seconds)
        fleet = await connection.platform.fetch_fleet_report(run_id)
        is_alive = None
        if fleet is not None and fleet.is_conclusive(control.launch_epoch):
            is_alive = fleet.is_alive(control.launch_time, launcher.get_wall_time())
        watcher = DeathWatcher(launcher, partial(find_dead_launch, connection.platform))
        invoke = None if detach else watcher.invoke
        control = await resume_run(
            launcher, run, changes, is_alive, invoke, partial(restore_inputs, connection)
        )
        if not detach or control.state != "running":
            try:
                await follow_replay(launcher, run, control)
            except StoreError as error:
                return describe_store_failure(run, control, launcher.get_wall_time(), error)
            await restore_registry_copies(run)
        if detach:
            return await read_billed_status(connection, run)
        if control.state == "running":  # The meter counts the requests that follow the run.
            run.client = connection.create_billed_client(run_id)
        result = await finish_run(connection, run, output_directory, on_progress, watcher)
        return add_total_seconds(result, start_time)

    return operate_on_run(
        run_id, platform, resume_and_finish, keep_running=detach, invokes_functions=True
    )


def train_reference(
    job: JobSource, output_directory: OutputDirectory = None, *, platform: PlatformSource = None
) -> RunResult:
    """Do the computation of `job` in this process. s3:// input and warm starts need a store."""
    start_time = time.monotonic()
    if output_directory is not None:
        check_export_directory(output_directory)
    with ExitStack() as stack:
        job = stack.enter_context(open_job(job))
        start_compilation(job.model)
        connection = None
        if has_store_input(job) or may_warm_start(job):
            connection = stack.enter_context(open_connection(platform, job))
        result = run_coroutine(_compute_reference(job, connection, output_directory))
    return add_total_seconds(result, start_time)


async def submit_job(connection: Connection, job: Job, watcher: DeathWatcher | None = None) -> Run:
    if connection.platform.shares_client_disk:
        start_compilation(job.model)
    spec = await prepare_spec(connection, job)
    client = connection.create_billed_client(spec.run_id)
    return await start_run(watcher or connection.platform.create_launcher(), client, spec)


async def prepare_spec(connection: Connection, job: Job) -> RunSpec:
    """Freeze the input and every open setting under a new run id, and upload local files."""
    if job.registry is not None:
        await restore_missing_entries(connection.client, connection.buckets, job.name)
    listing_time = time.time()
    job, inputs = await freeze_inputs(job, connection)
    environment = connection.platform.describe_environment(job.emulator)
    job, profile = resolve_job(job, inputs, connection.client, environment)
    if refusals := list_refusals(job, profile, environment):
        raise InvalidJobError("; ".join(refusals))
    function = connection.platform.function
    check_function_exists(function, job.workers.memory_mb, job.workers.lifetime_seconds)
    while True:
        run_id = create_run_id(job)
        if copies := await upload_inputs(connection, KeyLayout(run_id, connection.buckets), inputs):
            break
    if connection.platform.shares_client_disk:
        fill_kernel_cache(job.model)
    return replace(create_spec(run_id, job, copies, connection.buckets), listing_time=listing_time)


async def finish_run(
    connection: Connection,
    run: Run,
    output_directory: OutputDirectory,
    on_progress: ProgressCallback | None,
    watcher: DeathWatcher | None = None,
) -> RunResult:
    """Follow `run` to its end, add its bill and export its model."""
    from scatterfit.service.runs.export import export_run, preload_final_version
    from scatterfit.service.runs.promotion import repair_and_promote

    on_progress = on_progress or (lambda _: None)
    launcher = connection.platform.create_launcher()
    version_times = {0: get_monotonic_time()}

    def report_progress(status: RunResult) -> None:
        version_times.setdefault(status.version, get_monotonic_time())
        on_progress(status)

    async with TaskScope() as scope:
        if output_directory is not None:
            preload = scope.start(preload_final_version(run, connection.client))
        result = await follow_run(launcher, run, report_progress, watcher)
        stall_time = max(version_times.values()) + run.client.retry_timeout_seconds
        deadline = (
            stall_time + OUTAGE_EXIT_MARGIN_SECONDS if result.is_version_lower_bound else math.inf
        )
        run.client = connection.client
        if result.state == "stalled" and not result.is_version_lower_bound:
            with suppress(StoreError):
                fleet = await connection.platform.fetch_fleet_report(run.spec.run_id)
                result = await add_platform_failures(run, result, fleet)
        on_progress(result)
        exits = scope.start(wait_for_workers(connection.platform, run, deadline))
        if result.state == "succeeded" and run.spec.job.registry is not None:
            await exits
            with _add_run_note(run, "its gate"):
                result = replace(result, promotion=await repair_and_promote(launcher, run))
            # The gate may have started a replay, whose invocations belong to the bill.
            exits = scope.start(wait_for_workers(connection.platform, run))
        if result.state == "succeeded" and output_directory is not None:
            with _add_run_note(run, "its export"):
                await export_run(run, Path(output_directory), await preload)
        await exits
    bill_deadline = get_monotonic_time() + OUTAGE_BILL_TIMEOUT_SECONDS
    if not result.is_version_lower_bound:  # A recorded stall may be due to a hanging bucket too.
        bill_deadline = max(bill_deadline, stall_time + OUTAGE_EXIT_MARGIN_SECONDS)
    with suppress(TimeoutError):
        async with asyncio.timeout_at(bill_deadline if result.state == "stalled" else None):
            result = await add_available_bill(connection, run, result)
    return result


@contextmanager
def _add_run_note(run: Run, step: str) -> Iterator[None]:
    """Name the run in an error that replaces its result."""
    try:
        yield
    except Exception as error:
        run_id = run.spec.run_id
        error.add_note(f"run {run_id} has succeeded: resume it to repeat only {step}")
        raise


async def _compute_reference(
    job: Job, connection: Connection | None, output_directory: OutputDirectory
) -> RunResult:
    from scatterfit.reference import run_reference
    from scatterfit.service.runs.export import write_export

    client = connection.client if connection else None
    base = None
    job, inputs = await freeze_inputs(job, connection)
    job = resolve_computation(job, inputs.train)
    summary = inputs.train.summary
    wait_for_compilation(job.model)
    with ThreadBridge() as bridge:
        if connection is not None:
            base = open_base_version(connection.client, connection.buckets, job, bridge)
        storage = ClientStorage(client, bridge)
        reference = await asyncio.to_thread(
            run_reference,
            job.model,
            job.training,
            summary,
            inputs.train,
            inputs.holdout,
            storage,
            base=base,
        )
    if output_directory is not None:
        write_export(
            Path(output_directory), reference.replica, job, summary, reference.metrics, None
        )
    result = summarize_history(tuple(reference.history), job.training, "succeeded")
    return replace(
        result,
        model_digest=reference.model_digest,
        metrics=reference.metrics,
        intercept=reference.intercept,
        segment_metrics=reference.segment_metrics,
        settings=describe_settings(job),
        holdout_skipped_row_count=reference.holdout_skipped_row_count,
    )
