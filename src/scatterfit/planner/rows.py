"""The steps that read input rows: training and evaluation."""

import math

from scatterfit.planner.inputs import DECOMPRESSION_SECONDS_PER_BYTE, DatasetProfile
from scatterfit.planner.steps import (
    REQUEST_SECONDS,
    STRAGGLER_FRACTION,
    FleetModel,
    Step,
    sum_seconds,
)
from scatterfit.worker.liveness.takeover import FIRST_HEARTBEAT_SECONDS
from scatterfit.worker.prefetch import PREFETCHED_ROUND_COUNT
from scatterfit.worker.rounds.waiting import POLL_INTERVAL_FACTOR

MAX_THREAD_COUNT = 4
HEARTBEAT_SECONDS = 7.5
PREFETCH_CONNECTION_COUNT = 3
POLLED_INPUT_FRACTION = 0.15
"""The share of a task's inputs that it polls at a time, on average over a long wait."""
SKIPPED_UNIT_FRACTION = 0.4
"""The share of a unit's CPU time that a shard spends on the rows before its first one."""


def estimate_resident_load(fleet: FleetModel, dataset: DatasetProfile) -> Step:
    """Return the step in which every worker decodes all of a resident input."""
    size = dataset.read_bytes * dataset.download_count
    cpu_seconds = dataset.parse_seconds + size * fleet.byte_seconds
    cpu_seconds += dataset.get_count * REQUEST_SECONDS
    seconds = max(fleet.estimate_cpu_time(cpu_seconds), fleet.estimate_transfer_time(size))
    seconds += 2 * fleet.environment.estimate_read_seconds()
    get_count = dataset.get_count * dataset.download_count * fleet.fleet.worker_count
    return Step("train", seconds, cpu_seconds, size, get_count)


def estimate_skip(fleet: FleetModel, dataset: DatasetProfile, fraction: float) -> Step:
    """Return the step in which the slowest shard decodes and discards `fraction` of `dataset`."""
    fraction *= fleet.worker_shard_count
    size = fraction * dataset.read_bytes * dataset.download_count
    cpu_seconds = size * (fleet.byte_seconds + DECOMPRESSION_SECONDS_PER_BYTE)
    seconds = max(fleet.estimate_cpu_time(cpu_seconds), fleet.estimate_transfer_time(size))
    count = fleet.fleet.worker_count / 2  # On average, the others skip half as much.
    get_count = count * fraction * dataset.get_count
    return Step("train", seconds, cpu_seconds, size, get_count, count * seconds / HEARTBEAT_SECONDS)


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
        self,
        name: str,
        dataset: DatasetProfile,
        fraction: float,
        row_seconds: float,
        jump_count: float,
    ) -> Step:
        """Return the step in which all shards together process `fraction` of `dataset`.

        Each shard starts `jump_count` spans in it, and otherwise continues its cursors.
        """
        fleet = self._fleet
        count = self._fleet.worker_shard_count
        share = fraction * count / fleet.shard_count
        serial_seconds = share * dataset.row_count * row_seconds
        serial_seconds += count * self._task_overhead_seconds
        entry_count = dataset.stream_count * (jump_count if dataset.unit_fraction else 1)
        skipped_share = count * entry_count * dataset.unit_fraction * (fleet.shard_count > 1)
        get_count = fraction * dataset.get_count
        get_count += dataset.entry_get_count * entry_count * fleet.shard_count
        if dataset.is_resident:  # `estimate_resident_load` has the download.
            share = skipped_share = get_count = 0
        # Sizes count transferred bytes. A confirmed range is buffered only once.
        size = (share + skipped_share) * dataset.read_bytes * dataset.download_count
        get_count *= dataset.download_count
        parsed_size = dataset.row_count * dataset.record_size
        capacity = self._capacity * dataset.download_count * dataset.read_bytes / (parsed_size or 1)
        read_seconds = (share + SKIPPED_UNIT_FRACTION * skipped_share) * dataset.parse_seconds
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
            fleet.estimate_cpu_time(max(serial_seconds, missing_seconds)),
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
        put_count = fleet.shard_count * count_heartbeats(seconds / count)
        return Step(name, seconds, cpu_seconds, size, get_count + poll_count, put_count)

    def estimate_single_shard_seconds(
        self, dataset: DatasetProfile, fraction: float, row_seconds: float
    ) -> float:
        """Return the time in which one shard reads and processes `fraction` of `dataset`."""
        fleet = self._fleet
        read_fraction = 0.0 if dataset.is_resident else fraction
        cpu_seconds = (
            fraction * dataset.row_count * row_seconds,
            read_fraction * dataset.parse_seconds,
        )
        return max(
            fleet.estimate_cpu_time(max(cpu_seconds)),
            fleet.estimate_cpu_time(sum(cpu_seconds), MAX_THREAD_COUNT),
            fleet.estimate_transfer_time(
                read_fraction * dataset.read_bytes * dataset.download_count
            ),
        )

    def _share_link(self, step: Step) -> Step:
        fleet = self._fleet
        missing_bytes = max(0.0, self._target_bytes - self._buffered_bytes)
        competing_bytes = step.downloaded_bytes * PREFETCH_CONNECTION_COUNT / step.connection_count
        seconds = step.seconds + fleet.estimate_transfer_time(min(missing_bytes, competing_bytes))
        idle_seconds = seconds - fleet.estimate_transfer_time(step.downloaded_bytes)
        if idle_seconds > 0:
            self._buffered_bytes += idle_seconds * fleet.environment.bytes_per_second
        return step._replace(seconds=seconds)


def count_heartbeats(task_seconds: float) -> float:
    """The interval doubles up to its maximum."""
    doubling_count = math.log2(1 + min(task_seconds, HEARTBEAT_SECONDS) / FIRST_HEARTBEAT_SECONDS)
    return doubling_count + max(0.0, task_seconds / HEARTBEAT_SECONDS - 1)


def _count_polls(fleet: FleetModel, seconds: float, fan_in: int = 1) -> float:
    """Return the polls of the shards that finish a step of `seconds` before the slowest one.

    The interval grows with the root of the number of inputs that are polled at a time.
    """
    wait_seconds = seconds * (STRAGGLER_FRACTION + (1 - 1 / fleet.worker_shard_count) / 3)
    rate_factor = math.sqrt(1 + POLLED_INPUT_FRACTION * (fan_in - 1))
    return fleet.shard_count * rate_factor * 2 * math.sqrt(wait_seconds) / POLL_INTERVAL_FACTOR
