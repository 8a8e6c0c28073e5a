"""The fleets of the stages before the training. journal/stage-fleets.md has the measurements.

The time and the bill of such a fleet add to those of the training. Its options are therefore
predicted once, and the search combines each with every candidate for the training.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import product
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import ResolvedJob, ResolvedWorkers, WorkersConfig
from scatterfit.core.billing import RequestCounts, Usage, compute_cost
from scatterfit.core.grid import create_grid
from scatterfit.data.schema import list_lookup_columns
from scatterfit.models.interface.sizes import IMPORT_SECONDS, MB, RUNTIME_BYTES
from scatterfit.planner.environment import MACHINE_MEMORY_MARGIN, Environment
from scatterfit.planner.inputs import TABLE_MEMORY_FACTOR, InputProfile, sum_broadcast_bytes
from scatterfit.planner.join import (
    JOIN_MEMORY_MARGIN,
    JoinPrediction,
    plan_join_stage,
    predict_join,
)
from scatterfit.planner.lookups import (
    LookupWork,
    count_min_shards,
    describe_work,
    plan_lookup_stage,
    predict_lookups,
)
from scatterfit.planner.steps import FleetModel, sum_seconds
from scatterfit.protocol.control import Fleet
from scatterfit.protocol.stages import StageSpec
from scatterfit.protocol.usage import count_snapshots
from scatterfit.worker.liveness.hosts import PROBE_SECONDS

WORKER_COUNTS = (2, 4, 8, 12, 16, 24, 32, 48, 64, 100, 150, 200, 300)
TASK_COUNTS = range(1, 7)
"""The shards of a worker for which the search adds the exact count."""
MEMORY_SIZES_MB = (768, 1024, 1280, 1769, 3008)
"""What is tried if the platform has a function of any size."""
MIN_TIME_GAIN = 0.03
"""A dearer option must save this fraction of the stage's time."""
MAX_LIFETIME_FRACTION = 0.4
"""For one task, so that a successor can repeat it."""
CANDIDATES_PER_WORKER = 2
MIN_CHOOSING_COUNT = 4
MIN_CHOOSING_SECONDS = 150.0
"""The probes of a shorter stage would add over a tenth to its function time."""


class FleetPrediction(NamedTuple):
    """A stage on a fleet of its own, from the launch to the commit."""

    stage: str
    workers: ResolvedWorkers
    step_seconds: dict[str, float]
    usage: Usage
    peak_memory_mb: float
    fleet_memory_mb: float
    """That of all workers on one machine, which share the pages of their libraries."""
    task_seconds: float
    cpu_seconds: float

    @property
    def seconds(self) -> float:
        return sum(self.step_seconds.values())


def predict_join_fleet(
    inputs: InputProfile, workers: ResolvedWorkers, environment: Environment
) -> FleetPrediction:
    """The result has fewer workers than `workers` if the join has too few shards for them."""
    assert inputs.join is not None
    stage = plan_join_stage(inputs.join, workers, has_own_fleet=True)
    predict_stage = partial(predict_join, inputs.join)
    return _predict_fleet(
        stage, predict_stage, inputs.join.rows.config, inputs, workers, environment
    )


def predict_lookup_fleet(
    work: LookupWork, inputs: InputProfile, workers: ResolvedWorkers, environment: Environment
) -> FleetPrediction:
    """Like `predict_join_fleet`, for the exchange of the lookup tables."""
    stage = plan_lookup_stage(work, workers, has_own_fleet=True)
    return _predict_fleet(stage, partial(predict_lookups, work), None, inputs, workers, environment)


def _predict_fleet(
    stage: StageSpec,
    predict_stage: Callable[[StageSpec, Fleet, Environment], JoinPrediction],
    config: DataConfig | None,
    inputs: InputProfile,
    workers: ResolvedWorkers,
    environment: Environment,
) -> FleetPrediction:
    """The workers hold the broadcast tables that `config` reads, or all without it."""
    name = stage.exchange_name
    names = list_lookup_columns(config, has_label=True) if config else inputs.tables
    table_bytes = sum_broadcast_bytes(inputs.tables[key] for key in names)
    shard_count = stage.shard_count or 1
    workers = replace(workers, count=min(workers.count, shard_count))
    count = min(workers.count, environment.config.concurrency_quota)
    limits = Fleet(count, workers.memory_mb, workers.lifetime_seconds)
    fleet = FleetModel(environment, limits, create_grid(shard_count))
    launch = fleet.estimate_launch(IMPORT_SECONDS + inputs.train.start_seconds)
    join = predict_stage(stage, limits, environment)
    steps = [launch, *join.steps]
    seconds = sum_seconds(steps)
    stored_bytes = round(sum(step.stored_bytes for step in steps))
    billed_seconds = count * seconds - join.unbilled_seconds
    poll_count = fleet.count_polls(billed_seconds / count)
    usage = Usage(
        RequestCounts(
            # Each worker also stores its final usage.
            put=round(count + sum(step.put_count for step in steps)),
            get=round(poll_count + sum(step.get_count for step in steps)),
        ),
        stored_bytes=stored_bytes,
        short_lived_bytes=stored_bytes,
        invocation_count=count * math.ceil(seconds / workers.lifetime_seconds)
        + join.relaunched_count,
        gb_seconds=billed_seconds * workers.memory_mb / 1024,
    )
    invocation_usd = compute_cost(usage).total / usage.invocation_count
    usage.requests.put += round(usage.invocation_count * count_snapshots(invocation_usd))
    peak_bytes = RUNTIME_BYTES + join.peak_bytes + TABLE_MEMORY_FACTOR * table_bytes
    return FleetPrediction(
        stage=name,
        workers=workers,
        step_seconds={launch.name: launch.seconds, name: seconds - launch.seconds},
        usage=usage,
        peak_memory_mb=peak_bytes / MB,
        fleet_memory_mb=count * (peak_bytes - RUNTIME_BYTES / 2) / MB,
        task_seconds=join.task_seconds,
        cpu_seconds=join.cpu_seconds,
    )


def count_warm_ups(
    previous: FleetPrediction, workers: ResolvedWorkers, uneven_seconds: float
) -> int:
    """Return the warm-ups for `workers`, which run for `uneven_seconds` on uneven hosts."""
    if previous.workers.memory_mb == workers.memory_mb:  # Its environments are of that function.
        return 0 if workers.count <= previous.workers.count else workers.count
    is_worthwhile = workers.count >= MIN_CHOOSING_COUNT and uneven_seconds >= MIN_CHOOSING_SECONDS
    has_time = previous.step_seconds[previous.stage] > 2 * PROBE_SECONDS
    return workers.count * (CANDIDATES_PER_WORKER if is_worthwhile and has_time else 1)


def list_join_fleets(
    inputs: InputProfile, bounds: WorkersConfig, environment: Environment
) -> list[FleetPrediction]:
    """Return the cheapest fleet that can run the join, and then ever faster ones.

    `bounds` is the job's `[workers]`. The list is empty for a job without a join.
    """
    if (join := inputs.join) is None:
        return []
    bounds = replace(bounds, update=None)
    key = bounds, environment
    if key not in inputs.join_fleets:
        options = _list_workers(lambda w: plan_join_stage(join, w).shard_count, bounds, environment)
        fleets = (predict_join_fleet(inputs, workers, environment) for workers in options)
        inputs.join_fleets[key] = _select_fleets(fleets, environment)
    return inputs.join_fleets[key]


def list_lookup_fleets(
    job: ResolvedJob, inputs: InputProfile, environment: Environment
) -> list[FleetPrediction]:
    """Like `list_join_fleets`. The list is empty for a job without an exchanged table."""
    if not inputs.exchanged_tables:
        return []
    bounds = replace(job.workers, update=None)
    work = describe_work(job, inputs)
    key = bounds, environment, work.row_counts, work.task_counts
    if key not in inputs.join_fleets:
        options = _list_workers(lambda w: count_min_shards(work, w.memory_mb), bounds, environment)
        fleets = (predict_lookup_fleet(work, inputs, workers, environment) for workers in options)
        inputs.join_fleets[key] = _select_fleets(fleets, environment)
    return inputs.join_fleets[key]


def list_earlier_fleets(
    job: ResolvedJob, inputs: InputProfile, environment: Environment
) -> list[tuple[FleetPrediction, ...]]:
    """Return the ways to give each stage before the training a fleet, the cheapest first."""
    options = [list_join_fleets(inputs, job.workers, environment)] * bool(inputs.join)
    options += [list_lookup_fleets(job, inputs, environment)] * bool(inputs.exchanged_tables)
    return _remove_dominated(product(*options), environment) if options else []


def _list_workers(
    count_shards: Callable[[ResolvedWorkers], int | None],
    bounds: WorkersConfig,
    environment: Environment,
) -> Iterator[ResolvedWorkers]:
    max_count = min(bounds.count or WORKER_COUNTS[-1], environment.max_worker_count)
    sizes = environment.memory_sizes_mb or MEMORY_SIZES_MB
    max_size = bounds.memory_mb or MEMORY_SIZES_MB[-1]
    for size in sorted({size for size in (*sizes, bounds.memory_mb or 0) if 0 < size <= max_size}):
        workers = ResolvedWorkers(count=1, memory_mb=size, lifetime_seconds=bounds.lifetime_seconds)
        # Other counts add shards so that all workers get equally many, and with them requests.
        shard_count = count_shards(workers) or 1
        even_counts = (math.ceil(shard_count / task_count) for task_count in TASK_COUNTS)
        counts = {min(count, max_count) for count in (*WORKER_COUNTS, *even_counts, max_count)}
        yield from (replace(workers, count=count) for count in sorted(counts))


def _is_feasible(fleet: FleetPrediction, environment: Environment) -> bool:
    return (
        JOIN_MEMORY_MARGIN * fleet.peak_memory_mb <= fleet.workers.memory_mb
        and MACHINE_MEMORY_MARGIN * fleet.fleet_memory_mb <= environment.machine_memory_mb
        and fleet.task_seconds <= MAX_LIFETIME_FRACTION * fleet.workers.lifetime_seconds
    )


def _select_fleets(
    fleets: Iterable[FleetPrediction], environment: Environment
) -> list[FleetPrediction]:
    feasible = ((fleet,) for fleet in fleets if _is_feasible(fleet, environment))
    return [fleet for (fleet,) in _remove_dominated(feasible, environment)]


def _remove_dominated(
    options: Iterable[tuple[FleetPrediction, ...]], environment: Environment
) -> list[tuple[FleetPrediction, ...]]:
    """The fleets of an option run one after another."""

    def sum_costs(fleets: tuple[FleetPrediction, ...]) -> float:
        return sum(compute_cost(fleet.usage, environment.prices).total for fleet in fleets)

    kept = []
    max_seconds = math.inf
    for fleets in sorted(options, key=sum_costs):
        if (seconds := sum(fleet.seconds for fleet in fleets)) < max_seconds:
            kept.append(fleets)
            max_seconds = (1 - MIN_TIME_GAIN) * seconds
    return kept
