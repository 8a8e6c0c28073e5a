"""The spec of a simulated run."""

from __future__ import annotations

from itertools import starmap
from typing import TYPE_CHECKING
from unittest.mock import patch

import msgspec
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import PlannedJob, ResolvedWorkers
from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.config.section import extend_section
from scatterfit.core.rows import InputSummary, RowOptions
from scatterfit.core.versions import KERNEL_VERSION
from scatterfit.data.dataset import Dataset
from scatterfit.preparation.lookups.spec import select_exchanged
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.stages import StageKind, StageSpec, Topology, list_training_stages
from scatterfit.service.submission import start as submission
from simulation.scenario import Exchange

if TYPE_CHECKING:
    from simulation.world import World


def _create_exchange_stage(round_index: int, exchange: Exchange) -> StageSpec:
    worker_count, memory_mb = exchange.fleet or (None, None)
    return StageSpec(
        StageKind.KEYED_EXCHANGE,
        shard_count=exchange.shard_count,
        exchange_name=f"duplicates{round_index}",
        worker_count=worker_count,
        memory_mb=memory_mb,
    )


def create_spec(world: World, submit_time: float) -> RunSpec:
    spec = _create_plain_spec(world, submit_time)
    spec = replace(spec, larger_memory_sizes_mb=world.scenario.larger_memory_sizes_mb)

    def add_warm_ups(stage: StageSpec) -> StageSpec:
        worker_count = stage.worker_count or spec.job.workers.count
        return replace(
            stage, warm_up_count=round(world.scenario.warm_ups_per_worker * worker_count)
        )

    if not any(stage.worker_count for stage in spec.stages):
        return spec
    stages = [spec.stages[0], *map(add_warm_ups, spec.stages[1:])]
    topology = Topology(stages, spec.shard_count, spec.max_one_level_shard_count)
    for index, stage in enumerate(topology.list_exchanges()):
        has_phases = world.scenario.has_phases and topology.is_fleet_end(stage.rounds.start)
        stages[index] = replace(stage.spec, has_phases=has_phases)
    return replace(spec, stages=tuple(stages))


# With tasks of these sizes, a real job's join has about as many shards as workers, or more.
@patch("scatterfit.planner.join.MIN_TASK_SIZE", 500)
@patch("scatterfit.planner.lookups.MIN_TASK_SIZE", 5000)
@patch("scatterfit.preparation.join.spec.SMALL_TASK_SIZE", 3000)
def _create_plain_spec(world: World, submit_time: float) -> RunSpec:
    scenario = world.scenario
    workers = ResolvedWorkers(
        count=scenario.worker_count or scenario.shard_count,
        memory_mb=scenario.memory_mb,
        lifetime_seconds=scenario.lifetime_seconds,
        update="working-sets" if scenario.has_working_sets else None,
    )
    if world.real_job is not None:
        job = extend_section(
            world.real_job.job, PlannedJob, workers=workers, limits=scenario.limits
        )
        if scenario.exchange_fleet and world.real_job.inputs.join:
            count, memory_mb = scenario.exchange_fleet
            job = replace(job, join_workers=replace(workers, count=count, memory_mb=memory_mb))
        if scenario.exchange_fleet and select_exchanged(world.real_job.inputs.lookups):
            count, memory_mb = scenario.exchange_fleet
            count += scenario.round_count % 2  # Otherwise it may share the fleet of the join.
            job = replace(job, lookup_workers=replace(workers, count=count, memory_mb=memory_mb))
        spec = submission.create_spec(
            world.history.run_id,
            job,
            world.real_job.inputs,
            world.buckets,
            scenario.checkpoint_interval,
        )
        return replace(
            spec,
            submit_time=submit_time,
            max_one_level_shard_count=scenario.max_one_level_shard_count,
        )
    job = PlannedJob(
        data=DataConfig(train="input"),
        model=ModelConfig(parameter_count=scenario.workload.parameter_count),
        training=ResolvedTraining(
            shard_count=scenario.shard_count, round_count=scenario.round_count
        ),
        workers=workers,
        limits=scenario.limits,
    )
    summary = InputSummary(row_count=1, positive_rate=0.5, field_count=1, numeric_count=0)
    train = Dataset(files=(), config=job.data, options=RowOptions(), summary=summary, is_exact=True)
    stages = list_training_stages(
        scenario.round_count, scenario.checkpoint_interval, scenario.has_working_sets
    )
    if scenario.exchanges:
        stages = (*starmap(_create_exchange_stage, scenario.exchanges.items()), *stages[1:])
    return RunSpec(
        run_id=world.history.run_id,
        submit_time=submit_time,
        kernel_version=KERNEL_VERSION,
        buckets=world.buckets,
        job=job,
        shard_count=scenario.shard_count,
        round_count=scenario.round_count,
        max_one_level_shard_count=scenario.max_one_level_shard_count,
        stages=stages,
        inputs=msgspec.Raw(msgspec.json.encode(Inputs(train, None))),
    )
