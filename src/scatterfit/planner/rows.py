"""The steps that read input rows: staging, training and evaluation."""

import math

from scatterfit.data.input_index import CHUNK_SIZE
from scatterfit.data.staging.shards import PART_SIZE
from scatterfit.planner.inputs import DatasetProfile
from scatterfit.planner.steps import (
    REQUEST_SECONDS,
    STRAGGLER_FRACTION,
    FleetModel,
    Step,
    sum_seconds,
)
from scatterfit.worker.prefetch import MAX_PENDING_BYTES, PREFETCHED_ROUND_COUNT
from scatterfit.worker.rounds.waiting import POLL_INTERVAL_FACTOR

MAX_THREAD_COUNT = 4
PREFETCH_CONNECTION_COUNT = math.ceil(MAX_PENDING_BYTES / CHUNK_SIZE)
POLLED_INPUT_FRACTION = 0.15
"""The share of a task's inputs that it polls at a time, on average over a long wait."""
SKIPPED_ROW_GROUP_FRACTION = 0.3
"""The share of a row group's CPU time that a task spends on the rows before its first one."""


def estimate_staging(fleet: FleetModel, dataset: DatasetProfile) -> Step:
    """A worker decodes its files in one thread, while others download and upload."""
    environment = fleet.environment
    shard_count = fleet.shard_count
    task_count = min(shard_count, dataset.staging_unit_count)
    worker_task_count = math.ceil(task_count / fleet.fleet.worker_count)
    unit_count = math.ceil(dataset.staging_unit_count / task_count) * worker_task_count
    fraction = min(1.0, max(unit_count / dataset.staging_unit_count, dataset.max_unit_fraction))
    download_count = dataset.download_count
    read_bytes = download_count * fraction * dataset.staged_file_bytes
    written_bytes = fraction * dataset.part_bytes
    cpu_seconds = fraction * dataset.staging_seconds
    blocked_seconds = fleet.estimate_transfer_time(fraction * dataset.blocking_bytes)
    blocked_seconds += fraction * dataset.blocking_get_count * environment.estimate_read_seconds()
    blocked_seconds *= download_count
    seconds = max(
        fleet.estimate_cpu_time(cpu_seconds) + blocked_seconds,
        fleet.estimate_cpu_time(cpu_seconds + (read_bytes + written_bytes) * fleet.byte_seconds, 2),
        fleet.estimate_transfer_time(max(read_bytes, written_bytes)),
    )
    # The first download and the last upload of a task overlap nothing.
    edge_bytes = min(read_bytes, worker_task_count * 3 * CHUNK_SIZE)
    edge_bytes += min(written_bytes, worker_task_count * PART_SIZE)
    latency = 3 * environment.estimate_read_seconds() + 2 * environment.estimate_write_seconds()
    seconds += fleet.estimate_transfer_time(edge_bytes) + worker_task_count * latency
    get_count = dataset.staged_file_bytes / CHUNK_SIZE + dataset.staging_unit_count
    get_count = download_count * (get_count + dataset.blocking_get_count) + task_count
    put_count = task_count + 2 * math.floor(dataset.part_bytes / PART_SIZE)  # With checkpoints.
    get_count += _count_polls(fleet, seconds)
    return Step("stage", seconds, 0, 0, get_count, put_count, dataset.part_bytes)


class RowPipeline:
    """A worker's prefetch buffer, which fills whenever a step leaves the link idle."""

    def __init__(self, fleet: FleetModel, task_overhead_seconds: float, capacity: int) -> None:
        self._fleet = fleet
        self._task_overhead_seconds = task_overhead_seconds
        self._capacity = capacity
        self._target_bytes = float(capacity)
        """The prefetch stops here: at the capacity, or at the rows of the planned rounds."""
        self._buffered_bytes = self._idle_cpu_seconds = 0.0

    def prefetch_during(self, steps: list[Step]) -> list[Step]:
        """Fill the buffer, and return `steps` with the delays that this causes their downloads."""
        steps = [self._share_link(step) for step in steps]
        self._idle_cpu_seconds = sum_seconds(steps) / self._fleet.estimate_cpu_time(
            1.0, MAX_THREAD_COUNT
        )
        self._idle_cpu_seconds -= sum(step.cpu_seconds for step in steps)
        return steps

    def consume_rows(
        self, name: str, dataset: DatasetProfile, fraction: float, row_seconds: float
    ) -> Step:
        """Return the step in which all shards together process `fraction` of `dataset`."""
        fleet = self._fleet
        count = self._fleet.worker_shard_count
        share = fraction * count / fleet.shard_count
        overlap_share = count * dataset.row_group_fraction
        size = (share + overlap_share) * dataset.read_bytes
        serial_seconds = share * dataset.row_count * row_seconds
        serial_seconds += count * self._task_overhead_seconds
        get_count = fraction * dataset.segment_count
        get_count += math.ceil(size / count / CHUNK_SIZE) * fleet.shard_count
        # From here on, sizes count transferred bytes. A confirmed range is buffered only once.
        size *= dataset.download_factor
        get_count *= dataset.download_factor
        capacity = self._capacity * dataset.download_factor
        read_seconds = (share + SKIPPED_ROW_GROUP_FRACTION * overlap_share) * dataset.parse_seconds
        read_seconds += size * fleet.byte_seconds
        read_seconds += get_count * count / fleet.shard_count * REQUEST_SECONDS
        self._target_bytes = min(capacity, PREFETCHED_ROUND_COUNT * size)
        available_bytes = min(self._buffered_bytes, self._target_bytes)
        missing_bytes = max(0.0, size - available_bytes)
        missing_seconds = max(
            read_seconds * missing_bytes / (size or 1),
            read_seconds - max(0, self._idle_cpu_seconds),
        )
        seconds = max(
            fleet.estimate_cpu_time(serial_seconds),
            fleet.estimate_cpu_time(serial_seconds + missing_seconds, MAX_THREAD_COUNT),
            fleet.estimate_transfer_time(missing_bytes),
        )
        poll_count = _count_polls(fleet, seconds, fleet.fan_in)
        # The first shards of a worker poll while its later ones still train.
        poll_seconds = poll_count * (count - 1) / fleet.shard_count * REQUEST_SECONDS
        cpu_seconds = serial_seconds + missing_seconds + poll_seconds
        seconds = max(seconds, fleet.estimate_cpu_time(cpu_seconds, MAX_THREAD_COUNT))
        if seconds:
            available_bytes += seconds * fleet.environment.bytes_per_second
        self._buffered_bytes = max(0.0, available_bytes - size)
        cpu_seconds = serial_seconds + read_seconds + poll_seconds
        return Step(name, seconds, cpu_seconds, size, get_count + poll_count)

    def _share_link(self, step: Step) -> Step:
        fleet = self._fleet
        missing_bytes = max(0.0, self._target_bytes - self._buffered_bytes)
        competing_bytes = step.downloaded_bytes * PREFETCH_CONNECTION_COUNT / step.connection_count
        seconds = step.seconds + fleet.estimate_transfer_time(min(missing_bytes, competing_bytes))
        idle_seconds = seconds - fleet.estimate_transfer_time(step.downloaded_bytes)
        if idle_seconds > 0:
            self._buffered_bytes += idle_seconds * fleet.environment.bytes_per_second
        return step._replace(seconds=seconds)


def _count_polls(fleet: FleetModel, seconds: float, fan_in: int = 1) -> float:
    """Return the polls of the shards that finish a step of `seconds` before the slowest one.

    The interval grows with the root of the number of inputs that are polled at a time.
    """
    wait_seconds = seconds * (STRAGGLER_FRACTION + (1 - 1 / fleet.worker_shard_count) / 3)
    rate_factor = math.sqrt(1 + POLLED_INPUT_FRACTION * (fan_in - 1))
    return fleet.shard_count * rate_factor * 2 * math.sqrt(wait_seconds) / POLL_INTERVAL_FACTOR
