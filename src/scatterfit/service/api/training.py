"""The Python API that runs jobs. It imports no kernel, so that those load in the background."""

import asyncio
import logging
import time
from contextlib import ExitStack
from functools import partial

from msgspec.structs import replace

from scatterfit.config.job import Job, JobSource, describe_settings
from scatterfit.config.platform import check_function_exists
from scatterfit.core.concurrency import TaskScope, ThreadBridge, run_coroutine
from scatterfit.core.output_paths import OutputPath, parse_output_url
from scatterfit.core.statistics import Statistics
from scatterfit.errors import InvalidJobError, StoreError
from scatterfit.fleet.deaths import DeathWatcher
from scatterfit.fleet.invoker import LambdaLauncher
from scatterfit.nightly.warm_start import may_warm_start
from scatterfit.platforms.selection import PlatformSource
from scatterfit.protocol.base_version import open_base_version
from scatterfit.protocol.control import find_last_control_record
from scatterfit.protocol.outcome import accepts_result
from scatterfit.protocol.run import Run
from scatterfit.service.api.finishing import finish_run
from scatterfit.service.connection import Connection, open_connection
from scatterfit.service.maintenance.repair import (
    restore_chain_record,
    restore_registry_after_failure,
    restore_registry_copies,
)
from scatterfit.service.operations import operate_on_run, read_billed_status
from scatterfit.service.outputs import check_local_output, check_store_output, open_output
from scatterfit.service.runs.follow import (
    ProgressCallback,
    describe_store_failure,
    follow_replay,
)
from scatterfit.service.runs.lifecycle import NO_CHANGES, RunChanges, resume_run
from scatterfit.service.runs.liveness import (
    find_dead_launch,
)
from scatterfit.service.runs.score_output import check_resumed_output
from scatterfit.service.status import (
    RunResult,
    add_labels,
    add_total_seconds,
    note_miscalibration,
    summarize_history,
)
from scatterfit.service.submission.client_storage import ClientStorage
from scatterfit.service.submission.compilation import (
    start_compilation,
    start_imports,
    wait_for_compilation,
)
from scatterfit.service.submission.defaults import (
    log_unused_workers,
    resolve_computation,
)
from scatterfit.service.submission.frames import open_job
from scatterfit.service.submission.freezing import freeze_inputs
from scatterfit.service.submission.inputs import has_store_input
from scatterfit.service.submission.preparation import submit_job
from scatterfit.service.submission.uploads import restore_inputs

_logger = logging.getLogger(__name__)


def train(
    job: JobSource,
    output_directory: OutputPath | None = None,
    *,
    platform: PlatformSource = None,
    on_progress: ProgressCallback | None = None,
) -> RunResult:
    """Run `job` to its end, and export the model if it succeeded.

    `output_directory` may be an s3:// URL. With a registry, only a promoted model is exported.
    In a `dict`, `data.train` and `data.holdout` may be pandas or Polars frames or Arrow tables.
    A job or input that is found invalid before the run starts raises `InvalidJobError` or
    `InvalidInputError`. After that, the result's `state` and `reason` tell the outcome.
    """
    start_time = time.monotonic()
    check_local_output(output_directory)

    async def submit_and_finish(connection: Connection) -> RunResult:
        await check_store_output(connection, output_directory)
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
    output_directory: OutputPath | None = None,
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
    if output_directory is not None and detach:
        raise InvalidJobError("detach excludes an output directory: pass it to a later `resume`")
    check_local_output(output_directory)

    async def resume_and_finish(connection: Connection, run: Run) -> RunResult:
        if run.spec.scoring:
            await check_resumed_output(connection, run, run.spec.scoring, output_directory)
        else:
            await check_store_output(connection, output_directory)
        launcher = connection.platform.create_launcher()
        control = await find_last_control_record(run)
        function = connection.platform.function
        for requested in changes.apply_to(control, run.topology).list_fleets():
            check_function_exists(function, requested.memory_mb, requested.lifetime_seconds)
        if run.topology.fleet_count == 1:
            log_unused_workers(changes.worker_count, run.spec.shard_count)
        fleet = await connection.platform.fetch_fleet_report(run_id)
        is_alive = None
        if fleet is not None and fleet.is_conclusive(control.launch_epoch):
            is_alive = fleet.is_alive(control.launch_time, launcher.get_wall_time())
        watcher = DeathWatcher(launcher, partial(find_dead_launch, connection.platform))
        invoke = None if detach else watcher.invoke
        restore = partial(restore_inputs, connection)
        async with restore_registry_after_failure(run):
            control = await resume_run(
                launcher, run, changes, is_alive, invoke, restore, checks_all_versions=True
            )
            if is_followed := not detach or control.state != "running":
                try:
                    await follow_replay(launcher, run, control)
                except StoreError as error:
                    return describe_store_failure(run, control, launcher.get_wall_time(), error)
            if is_followed and accepts_result(control):
                await restore_chain_record(run)
        if is_followed:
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
    job: JobSource,
    output_directory: OutputPath | None = None,
    *,
    platform: PlatformSource = None,
    on_progress: ProgressCallback | None = None,
) -> RunResult:
    """Do the computation of `job` on this machine. s3:// input and warm starts need a store.

    `on_progress` gets the status after each round.
    """
    start_time = time.monotonic()
    check_local_output(output_directory)
    with ExitStack() as stack:
        job = stack.enter_context(open_job(job))
        start_compilation(job.model)
        connection = None
        has_store_output = output_directory is not None and parse_output_url(output_directory)
        if has_store_output or has_store_input(job) or may_warm_start(job):
            connection = stack.enter_context(open_connection(platform, job))
        result = run_coroutine(_compute_reference(job, connection, output_directory, on_progress))
    note_miscalibration(result)
    return add_total_seconds(result, start_time)


async def _compute_reference(
    job: Job,
    connection: Connection | None,
    output_directory: OutputPath | None,
    on_progress: ProgressCallback | None,
) -> RunResult:
    from scatterfit.models.reslicing import reslice_base
    from scatterfit.models.serving.export import export_model
    from scatterfit.reference import run_reference
    from scatterfit.service.runs.export import describe_export

    await check_store_output(connection, output_directory)
    client = connection.client if connection else None
    base = None
    job, inputs = await freeze_inputs(job, connection)
    job = resolve_computation(job, inputs.train, inputs.join)
    summary = inputs.train.summary
    wait_for_compilation(job.model)
    training = job.training

    def report_round(history: tuple[Statistics, ...], is_restarted: bool) -> None:
        # Cancelling `to_thread` does not stop the thread. This raises once the bridge has closed.
        bridge.run(asyncio.sleep(0))
        if on_progress is not None:
            on_progress(
                summarize_history(history, training, job.data, "running", is_restarted=is_restarted)
            )

    with ThreadBridge() as bridge:
        if connection is not None:
            stored = open_base_version(connection.client, connection.buckets, job, bridge)
            base = reslice_base(stored, job.model, job.training, summary)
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
            on_round=report_round,
            join=inputs.join,
            level_histories=inputs.level_histories,
            lookups=inputs.lookups,
        )
    is_restarted = False
    if revision := reference.revision:
        summary = revision.summary
        if is_restarted := revision.is_restart:
            _logger.warning(revision.describe())
    if output_directory is not None:
        async with open_output(connection, output_directory) as directory:
            description = describe_export(job, summary, reference.metrics, reference.profile, None)
            export_model(directory, reference.replica, description)
    result = summarize_history(
        tuple(reference.history), job.training, job.data, "succeeded", is_restarted=is_restarted
    )
    result = replace(
        result,
        model_digest=reference.model_digest,
        metrics=reference.metrics,
        intercept=reference.intercept,
        segment_metrics=reference.segment_metrics,
        settings=describe_settings(job),
        warm_start_run=job.warm_start_run,
        holdout_skipped_row_count=reference.holdout_skipped_row_count,
    )
    return add_labels(
        result, job.data.label_names, reference.further_heads, reference.profile, reference.revision
    )
