"""Turns a resolved job into a running run."""

import secrets
import time

import msgspec
from msgspec.structs import replace

from scatterfit.config.job import PlannedJob
from scatterfit.core.billing import compute_cost, sum_usage
from scatterfit.core.concurrency import gather
from scatterfit.core.grid import get_max_one_level_shard_count
from scatterfit.core.set_aside import plan_set_aside
from scatterfit.core.versions import KERNEL_VERSION, LAYOUT_VERSION
from scatterfit.errors import FunctionError
from scatterfit.fleet.invocation import WorkerLauncher
from scatterfit.fleet.launch import launch_fleet
from scatterfit.planner.gate import predict_gate_usage
from scatterfit.planner.inputs import profile_inputs
from scatterfit.planner.join import plan_join_stage
from scatterfit.planner.lookups import describe_work, plan_lookup_stage
from scatterfit.preparation.lookups.spec import select_exchanged
from scatterfit.protocol.control import (
    Control,
    append_control,
    create_control,
    create_first_control,
)
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.run import Run, commit_initial_version, create_run
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.stages import StageSpec, list_training_stages
from scatterfit.storage.client import StoreClient
from scatterfit.storage.write_probe import check_conditional_writes


def create_run_id(job: PlannedJob) -> str:
    return f"{job.name}-{time.strftime('%Y%m%d-%H%M%S', time.gmtime())}-{secrets.token_hex(4)}"


def create_spec(
    run_id: str,
    job: PlannedJob,
    inputs: Inputs,
    buckets: tuple[str, ...],
    checkpoint_interval: int = 1,
) -> RunSpec:
    train = inputs.train
    stages = list_training_stages(
        job.training.round_count, checkpoint_interval, job.workers.has_working_sets
    )
    if exchanges := _plan_exchanges(job, inputs):
        stages = (*exchanges, replace(stages[1], warm_up_count=job.warm_up_count or 0), *stages[2:])
    return RunSpec(
        run_id=run_id,
        submit_time=time.time(),
        kernel_version=KERNEL_VERSION,
        layout_version=LAYOUT_VERSION,
        buckets=buckets,
        job=replace(
            job,
            join_workers=msgspec.UNSET,
            lookup_workers=msgspec.UNSET,
            warm_up_count=msgspec.UNSET,
        ),
        shard_count=job.training.shard_count,
        round_count=job.training.round_count,
        max_one_level_shard_count=get_max_one_level_shard_count(job.model.type),
        inputs=msgspec.Raw(msgspec.json.encode(replace(inputs, level_histories=()))),
        stages=stages,
        set_aside=plan_set_aside(
            job.data,
            job.training,
            train.summary,
            train.parsed_row_size,
            bool(inputs.holdout),
            inputs.level_histories,
        ),
    )


def _plan_exchanges(job: PlannedJob, inputs: Inputs) -> list[StageSpec]:
    """The lookups follow the join, whose labels decide which rows negative sampling keeps."""
    stages = []
    if inputs.join is not None:
        workers = job.join_workers or job.workers
        stages.append(plan_join_stage(inputs.join, workers, has_own_fleet=bool(job.join_workers)))
    if select_exchanged(inputs.lookups):
        work = describe_work(job, profile_inputs(inputs))
        workers = job.lookup_workers or job.workers
        stages.append(plan_lookup_stage(work, workers, has_own_fleet=bool(job.lookup_workers)))
    if len({(stage.worker_count, stage.memory_mb) for stage in stages}) < len(stages):
        stages[0] = replace(stages[0], has_phases=False)  # Only a fleet's last stage may have them.
    return stages


async def start_run(launcher: WorkerLauncher, client: StoreClient, spec: RunSpec) -> Run:
    """Store the run and start its workers. From then on, it does not need the caller."""
    run = await store_run(client, spec)
    await activate_run(launcher, run)
    return run


async def store_run(client: StoreClient, spec: RunSpec) -> Run:
    """Check the buckets and store `spec`. Nothing refers to the run before `activate_run`."""
    buckets = spec.buckets[: spec.striped_bucket_count]
    probes = KeyLayout(spec.run_id, buckets).list_striped_prefixes("rounds")
    await gather(check_conditional_writes(client, prefix) for prefix in probes)
    return await create_run(client, spec)


async def activate_run(launcher: WorkerLauncher, run: Run) -> None:
    """Write the first records. Of several callers, the author of epoch 0 starts the workers."""
    client = run.client
    keys = run.keys
    now = launcher.get_wall_time()
    control = create_first_control(run, launcher.launcher_id, now)
    # The gate cannot stop at the cost limit, so the workers leave its cost unspent.
    usage = sum_usage([client.usage, predict_gate_usage(run.spec.job, len(run.spec.buckets))])
    control = replace(control, spent_usd=compute_cost(usage).total)
    # The marker comes first, so that the watchdog knows of every run that any reader finds.
    await client.create(keys.get_active_marker(0), b"")

    async def create_listed_control() -> Control:
        """Workers start only after this record, so `list` must show the run by then."""
        await client.create(keys.index_marker, b"")
        return await create_control(run, control)

    stored_control = (await gather([create_listed_control(), commit_initial_version(run, now)]))[0]
    if stored_control != control:
        return
    try:
        await launch_fleet(launcher, run, control)
    except FunctionError as error:
        await append_control(
            run, control, launcher.launcher_id, now, state="stalled", reason=str(error)
        )
