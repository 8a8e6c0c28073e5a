"""The stage of the label join: its shards, and its predicted time, requests and memory."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.job import ResolvedWorkers
from scatterfit.core.function_hosts import estimate_slowest_host
from scatterfit.core.grid import Grid, create_grid
from scatterfit.data.schema import list_job_steps
from scatterfit.planner.environment import Environment
from scatterfit.planner.inputs import EXPRESSION_SECONDS_PER_ROW, count_file_gets
from scatterfit.planner.rows import count_heartbeats
from scatterfit.planner.sizes import PARQUET_RUNTIME_BYTES
from scatterfit.planner.steps import REQUEST_SECONDS, FleetModel, Step, sum_seconds
from scatterfit.preparation.join.spec import LabelJoin
from scatterfit.preparation.keyed_exchange import MAX_TASK_INPUT_SIZE
from scatterfit.protocol.control import Fleet
from scatterfit.protocol.phases import MAX_LAST_PHASE_WORKER_COUNT
from scatterfit.protocol.stages import StageKind, StageSpec
from scatterfit.protocol.topology import MAX_DIRECT_KEY_SHARD_COUNT
from scatterfit.protocol.topology import Step as TaskStep
from scatterfit.worker.liveness.supervisor import CORE_WORKER_COUNT
from scatterfit.worker.rounds.large_tasks import (
    OWNER_READ_AHEAD_BYTES,
    TASK_MEMORY_FACTOR,
    get_max_task_size,
)

MIN_TASK_SIZE_LIMIT = 32 << 20
"""What a worker without any free memory gets, so that the planner can report its shortage."""
MIN_TASK_SIZE = 4 << 20
"""Further workers get no shard, because their requests would cost more than they save."""
MAX_TASK_FILE_COUNT = 5000
"""Opening a file takes `FILE_SECONDS`, however small it is."""
SLOT_MARGIN = 1.05
"""A slot that is too small doubles the requests, which costs as much as 30% more bytes."""
RELAY_SIZE_FACTOR = 1.15
"""A relay holds 1.4 times a task's records, but no table."""
REPLY_SIZE_PER_PAIR = 64
REPLY_SIZE_PER_EVENT = 3
REPLY_SIZE_PER_ROW = 0.075
"""Assumes 2.5% duplicates."""
ANSWER_FRACTION = 0.5
SUMMARY_SIZE = 60_000
"""For each stream of events."""
STEP_NAME = "join"

# Measured on the calibration machine. See journal/join-cost.md.
SOURCE_SECONDS_PER_RECORD = 90e-9
OWNER_SECONDS_PER_RECORD = 70e-9
PARQUET_SECONDS_PER_BYTE = 2e-9
TEXT_SECONDS_PER_BYTE = 7e-9
FILE_SECONDS = 9e-3
SCAN_THREAD_COUNT = 2
MAX_HELD_TASK_COUNT = 3
"""A worker that takes over holds two owners and a source, if they fit. See `LargeTasks`."""
JOIN_MEMORY_MARGIN = 1.03
SCAN_BYTES = 150 << 20
LINK_UTILIZATION = 0.9
MAX_TRANSFER_DELAY_SECONDS = 0.5
"""The slowest of many short transfers is far slower than their mean, but long ones even out."""
MAX_CHECKED_DELAY_SECONDS = 15.0
"""What uneven hosts add to a phase whose slow sources get successors, with their slow uploads."""
BARRIER_SECONDS = 0.5
"""From the last output of a phase to the poll that finds it."""


class _JoinFleetModel(FleetModel):
    def estimate_slowest_transfer_time(self, size: float) -> float:
        seconds = self.estimate_transfer_time(size) / LINK_UTILIZATION + MAX_TRANSFER_DELAY_SECONDS
        return min(seconds, super().estimate_slowest_transfer_time(size))


class _MeanFleetModel(FleetModel):
    """Gives the times of a worker whose CPU takes `slowdown` times as long as a typical one's."""

    def __init__(
        self, environment: Environment, fleet: Fleet, grid: Grid, slowdown: float = 1.0
    ) -> None:
        super().__init__(environment, fleet, grid)
        self._max_deviation = 0.0
        self._cpu_time_factor *= slowdown

    def estimate_slowest_transfer_time(self, size: float) -> float:
        return self.estimate_transfer_time(size) / LINK_UTILIZATION


def plan_join_stage(
    join: LabelJoin, workers: ResolvedWorkers, has_own_fleet: bool = False
) -> StageSpec:
    """Give each worker equally many shards. No result depends on their number."""
    max_task_size = get_max_task_size(workers.memory_mb) / SLOT_MARGIN
    max_task_size = min(max(max_task_size, MIN_TASK_SIZE_LIMIT), MAX_TASK_INPUT_SIZE / 2)
    if join.choose_shard_count(max_task_size) > MAX_DIRECT_KEY_SHARD_COUNT:
        max_task_size /= RELAY_SIZE_FACTOR
    count = workers.count * math.ceil(join.choose_shard_count(max_task_size) / workers.count)
    count = min(count, 1 + int(join.max_exchange_size // MIN_TASK_SIZE))
    file_count = sum(len(stream.files) for stream in join.list_inputs())
    count = max(count, math.ceil(file_count / MAX_TASK_FILE_COUNT))
    reply_size = REPLY_SIZE_PER_PAIR * count**2 + REPLY_SIZE_PER_ROW * join.rows.row_count
    reply_size += REPLY_SIZE_PER_EVENT * sum(stream.row_count for stream in join.events.values())
    sizes = {TaskStep.KEYS: SLOT_MARGIN * join.exchange_size, TaskStep.REPLIES: reply_size}
    output_sizes = {step: math.ceil(size / count) for step, size in sizes.items()}
    stage = StageSpec(StageKind.KEYED_EXCHANGE, shard_count=count, output_sizes=output_sizes)
    if not has_own_fleet:
        return stage
    worker_count = min(workers.count, count)
    return replace(
        stage,
        worker_count=worker_count,
        memory_mb=workers.memory_mb,
        # Fewer workers wait for less than two launches cost: they even out their tasks by stealing.
        has_phases=worker_count > MAX_LAST_PHASE_WORKER_COUNT,
    )


class JoinPrediction(NamedTuple):
    """The default is that of a job without a join."""

    steps: tuple[Step, ...] = ()
    cpu_seconds: float = 0.0
    """Of all workers, to read and join the keys."""
    peak_bytes: float = 0.0
    """Of a worker, without the model's libraries."""
    task_seconds: float = 0.0
    unbilled_seconds: float = 0.0
    """The sum over the workers of the time in `steps` for which they do not run."""
    relaunched_count: int = 0
    """The invocations of the phases after the first."""


def predict_join(
    join: LabelJoin, stage: StageSpec, limits: Fleet, environment: Environment
) -> JoinPrediction:
    """Predict round 0. `limits` has the workers that the quota admits."""
    count = stage.shard_count or 1
    grid = create_grid(count)
    limits = replace(limits, worker_count=min(count, limits.worker_count))
    fleet = last_fleet = _JoinFleetModel(environment, limits, grid)
    if stage.has_phases:
        last_count = min(limits.worker_count, MAX_LAST_PHASE_WORKER_COUNT)
        last_fleet = _JoinFleetModel(environment, replace(limits, worker_count=last_count), grid)
    key_size, reply_size = (stage.output_sizes[step] for step in (TaskStep.KEYS, TaskStep.REPLIES))
    record_count = sum(stream.row_count for stream in join.list_inputs())
    owner_seconds = OWNER_SECONDS_PER_RECORD * record_count / count

    def list_source_steps(fleet: FleetModel) -> list[Step]:
        scan = _estimate_scan(fleet, join)
        task_seconds = scan.seconds / fleet.worker_shard_count
        return [scan, fleet.estimate_write(STEP_NAME, count, key_size, task_seconds)]

    def list_owner_steps(fleet: FleetModel) -> list[Step]:
        key_grid = create_grid(count, MAX_DIRECT_KEY_SHARD_COUNT)
        compute = fleet.estimate_computation(STEP_NAME, fleet.worker_shard_count * owner_seconds)
        ahead_seconds = fleet.estimate_transfer_time(min(OWNER_READ_AHEAD_BYTES, key_size / 2))
        ahead_seconds = min(ahead_seconds, compute.seconds / fleet.worker_shard_count)
        hidden_seconds = (fleet.worker_shard_count - 1) * ahead_seconds
        return [
            *list_read_steps(fleet, key_grid, key_size, True),
            compute._replace(seconds=compute.seconds - hidden_seconds),
            fleet.estimate_write(STEP_NAME, count, reply_size),
        ]

    answer_steps = [
        *list_read_steps(last_fleet, grid, reply_size, False),
        last_fleet.estimate_write(STEP_NAME, count, ANSWER_FRACTION * reply_size),
        fleet.estimate_read(STEP_NAME, 1, 2 * count, count * len(join.events) * SUMMARY_SIZE),
        fleet.estimate_write(STEP_NAME, 1, 0),
        fleet.estimate_read(STEP_NAME, last_fleet.fleet.worker_count, 1, 0),
    ]
    phases = [list_source_steps, list_owner_steps]
    steps, unbilled_seconds = predict_phases(phases, stage, limits, environment, last_fleet)
    last_seconds = steps[-1].seconds + sum_seconds(answer_steps)
    unbilled_seconds += (limits.worker_count - last_fleet.fleet.worker_count) * last_seconds
    scan = steps[0]
    capacity = get_max_task_size(limits.memory_mb) // max(1, key_size)
    held_count = min(max(1, capacity), MAX_HELD_TASK_COUNT)
    scan_bytes = min(SCAN_BYTES, 2 * scan.downloaded_bytes)
    table_bytes = (TASK_MEMORY_FACTOR - 1) * held_count * key_size
    return JoinPrediction(
        (*steps, *answer_steps),
        limits.worker_count * scan.cpu_seconds + count * owner_seconds,
        PARQUET_RUNTIME_BYTES + held_count * key_size + max(scan_bytes, table_bytes),
        scan.seconds / fleet.worker_shard_count + fleet.estimate_transfer_time(key_size),
        unbilled_seconds,
        stage.has_phases * (limits.worker_count + last_fleet.fleet.worker_count),
    )


def predict_phases(
    phases: Sequence[Callable[[FleetModel], list[Step]]],
    stage: StageSpec,
    limits: Fleet,
    environment: Environment,
    last_fleet: FleetModel | None = None,
) -> tuple[list[Step], float]:
    """Return the steps of `phases` on the whole fleet, and `JoinPrediction.unbilled_seconds`.

    `last_fleet` runs a further phase after these.
    """
    grid = create_grid(stage.shard_count or 1)
    fleet = _JoinFleetModel(environment, limits, grid)
    mean_fleet = _MeanFleetModel(environment, limits, grid)
    slowdown = _estimate_slowest_host(environment, limits.worker_count)
    slow_fleet = _MeanFleetModel(environment, limits, grid, slowdown)
    has_successors = stage.has_phases and fleet.worker_shard_count == 1
    steps: list[Step] = []
    unbilled_seconds = 0.0
    next_fleets = [*[fleet] * (len(phases) - 1), last_fleet]
    for list_steps, next_fleet in zip(phases, next_fleets, strict=True):
        phase_steps = list_steps(fleet)
        mean_seconds = sum_seconds(list_steps(mean_fleet))
        if stage.worker_count:
            # A slow host prolongs only what its CPU limits. Thieves take all but its last task.
            delay_seconds = sum_seconds(list_steps(slow_fleet)) - mean_seconds
            delay_seconds /= max(1, fleet.worker_shard_count - 1)
            if has_successors and list_steps is phases[0]:
                delay_seconds = min(delay_seconds, MAX_CHECKED_DELAY_SECONDS)
            added_seconds = mean_seconds + delay_seconds - sum_seconds(phase_steps)
            phase_steps.append(Step(STEP_NAME, max(0.0, added_seconds)))
        steps += phase_steps
        if stage.has_phases:
            idle_seconds = sum_seconds(phase_steps) + BARRIER_SECONDS - mean_seconds
            unbilled_seconds += max(0, limits.worker_count - CORE_WORKER_COUNT) * idle_seconds
            steps += [_estimate_phase_change(next_fleet)] if next_fleet else []
    return steps, unbilled_seconds


def _estimate_slowest_host(environment: Environment, worker_count: int) -> float:
    is_even = environment.core_count and environment.config.host_speeds == "even"
    return 1.0 if is_even else estimate_slowest_host(worker_count)


def _estimate_phase_change(next_fleet: FleetModel) -> Step:
    launch = next_fleet.estimate_warm_launch()
    # Each core worker finds every output, and each new worker those of its own shards.
    get_count = launch.get_count + (CORE_WORKER_COUNT + 2) * next_fleet.shard_count
    return launch._replace(
        name=STEP_NAME, seconds=BARRIER_SECONDS + launch.seconds, get_count=get_count
    )


def _estimate_scan(fleet: FleetModel, join: LabelJoin) -> Step:
    """Each source reads its share of every stream, and enters one unit of each in the middle."""
    count = fleet.shard_count
    size = cpu_seconds = get_count = 0.0
    for stream in join.list_inputs():
        layout = stream.layout
        stored_size = stream.size + (count - 1) * layout.unit_size / (1 + layout.is_streamed)
        size += stored_size * layout.read_fraction
        opened_count = len(stream.files) + count - 1
        get_count += opened_count * count_file_gets(layout, stream.size // max(1, opened_count))
        cpu_seconds += opened_count * FILE_SECONDS + stream.row_count * SOURCE_SECONDS_PER_RECORD
        expression_count = len(list_job_steps(stream.config, has_label=True))
        row_count = stream.row_count + stream.excluded_row_count
        cpu_seconds += row_count * expression_count * EXPRESSION_SECONDS_PER_ROW
        byte_seconds = TEXT_SECONDS_PER_BYTE if layout.is_streamed else PARQUET_SECONDS_PER_BYTE
        cpu_seconds += stored_size * layout.read_fraction * layout.expansion * byte_seconds
    share = fleet.worker_shard_count / count
    cpu_seconds += (size + join.exchange_size) * fleet.byte_seconds + get_count * REQUEST_SECONDS
    seconds = max(
        fleet.estimate_cpu_time(share * cpu_seconds, SCAN_THREAD_COUNT),
        fleet.estimate_slowest_transfer_time(share * size),
    )
    seconds += 3 * fleet.worker_shard_count * fleet.environment.estimate_read_seconds()
    put_count = fleet.fleet.worker_count * count_heartbeats(seconds)
    return Step(STEP_NAME, seconds, share * cpu_seconds, share * size, get_count, put_count)


def list_read_steps(fleet: FleetModel, grid: Grid, size: float, is_serial: bool) -> list[Step]:
    """Return the steps in which each shard gets `size` bytes from all shards."""

    def estimate_read(task_count: int, fan_in: int) -> Step:
        step = fleet.estimate_read(
            STEP_NAME, task_count, fan_in, size * grid.shard_count / task_count
        )
        wait_count = 2 * is_serial * (fleet.worker_shard_count - 1)
        latency = fleet.environment.estimate_read_seconds(fan_in)
        return step._replace(seconds=step.seconds + wait_count * latency)

    if not grid.is_two_level:
        return [estimate_read(grid.shard_count, grid.shard_count)]
    relay_count = len(grid.shard_groups) * len(grid.slice_groups)
    return [
        estimate_read(relay_count, len(grid.shard_groups[0])),
        fleet.estimate_write(STEP_NAME, relay_count, size * grid.shard_count / relay_count),
        estimate_read(grid.shard_count, len(grid.shard_groups)),
    ]
