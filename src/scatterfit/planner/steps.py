"""The time and usage of one step of a run, as its slowest worker sees it."""

import math
from typing import NamedTuple

from scatterfit.core.billing import MEMORY_MB_PER_VCPU
from scatterfit.core.function_hosts import NEW_ENVIRONMENT_BURST_COUNT, NEW_ENVIRONMENTS_PER_SECOND
from scatterfit.core.grid import Grid
from scatterfit.fleet.launch import MAX_DIRECT_INVOCATION_COUNT
from scatterfit.planner.environment import Environment
from scatterfit.protocol.control import Fleet
from scatterfit.worker.rounds.waiting import POLL_INTERVAL_FACTOR, is_polling_eager

# CPU times on the calibration machine. journal/planner.md has the measurements.
SUBMISSION_SECONDS = 0.1
PROCESS_START_SECONDS = 0.13
REQUEST_SECONDS = 1.3e-3
"""Half of it is spent on waking the threads of the HTTP client."""
TRANSFER_SECONDS_PER_BYTE = 0.75e-9
EMULATOR_SECONDS_PER_BYTE = 0.6e-9

SUSPENSION_COST_PER_READ = 0.004
"""The extra CPU time of a worker with less than one vCPU, for each of its concurrent reads.
The HTTP client's threads grow with these, and the emulator stops and resumes each of them."""
MAX_CONCURRENT_READ_COUNT = 150
STRAGGLER_FRACTION = 0.12
"""The standard deviation of the CPU time of equal tasks."""
TRANSFER_STRAGGLER_FRACTION = 0.25
"""That of the time of equal transfers, which all workers start at once."""
COLD_START_SPREAD = 0.6
"""The standard deviation of the logarithm of a cold start."""
POLL_DELAY_SECONDS = POLL_INTERVAL_FACTOR / 5
"""The mean time from a write to the poll that finds it, after a wait of about half a second."""
POLLS_PER_WAIT = 3.5
SECOND_WAVE_FRACTION = 0.3
"""The share of waits in which the polled input is among the last, so the other reads follow it."""
HEDGED_FRACTION = 0.04
CONTROL_READ_COUNT = 3
"""A worker's reads of its claim, the control log and the manifest in one round."""
CLIENT_GETS_PER_SECOND = 7.5
WORKER_GETS_PER_SECOND = 2.0
"""The reads of claims, control records and manifests that do not depend on the rounds."""
WARM_START_SECONDS = 0.15
"""To invoke a worker, and to decode the spec."""


class Step(NamedTuple):
    """CPU time and downloads are the busiest worker's, and the other counts the whole fleet's."""

    name: str
    seconds: float
    cpu_seconds: float = 0.0
    downloaded_bytes: float = 0.0
    get_count: float = 0.0
    put_count: float = 0.0
    stored_bytes: float = 0.0
    connection_count: float = 1.0
    """The concurrent downloads, each of which gets an equal share of the link."""


def sum_seconds(steps: list[Step]) -> float:
    return sum(step.seconds for step in steps)


class FleetModel:
    """Workers that all do the same step at the same time."""

    def __init__(self, environment: Environment, fleet: Fleet, grid: Grid) -> None:
        self.environment = environment
        self.fleet = fleet
        self.shard_count = grid.shard_count
        self.worker_shard_count = math.ceil(grid.shard_count / fleet.worker_count)
        """The shards of the busiest worker."""
        self.fan_in = len(grid.shard_groups[0])
        """The contributions that one task sums."""
        self._is_polling_eager = is_polling_eager(grid, fleet.worker_count)
        quota = fleet.memory_mb / MEMORY_MB_PER_VCPU
        self.vcpu_count = min(quota, (environment.core_count or math.inf) / fleet.worker_count)
        self.byte_seconds = TRANSFER_SECONDS_PER_BYTE + environment.tls_seconds_per_byte
        """The CPU time per transferred byte, with the emulator's if it competes for the cores."""
        self.byte_seconds += EMULATOR_SECONDS_PER_BYTE * (self.vcpu_count < min(quota, 1))
        read_count = min(self.worker_shard_count * self.fan_in, MAX_CONCURRENT_READ_COUNT)
        suspension_cost = (quota < 1) * read_count * SUSPENSION_COST_PER_READ
        self._cpu_time_factor = environment.cpu_time_factor * (1 + suspension_cost)
        # The expected maximum of that many normal values, in standard deviations.
        self._max_deviation = 0.82 * math.sqrt(2 * math.log(fleet.worker_count))

    def estimate_cpu_time(self, cpu_seconds: float, thread_count: int = 1) -> float:
        """Return the time in which the slowest worker gets `cpu_seconds` of work done."""
        factor = self._cpu_time_factor * (1 + STRAGGLER_FRACTION * self._max_deviation)
        return cpu_seconds * factor / min(self.vcpu_count, thread_count)

    def estimate_transfer_time(self, size: float) -> float:
        return size / self.environment.bytes_per_second

    def estimate_slowest_transfer_time(self, size: float) -> float:
        factor = 1 + TRANSFER_STRAGGLER_FRACTION * self._max_deviation
        return factor * self.estimate_transfer_time(size)

    def estimate_launch(self, import_seconds: float) -> Step:
        """From the submission until every worker has loaded its kernels."""
        environment = self.environment
        count = self.fleet.worker_count
        config = environment.config
        level_count = 1 + (count > MAX_DIRECT_INVOCATION_COUNT)
        cold_start = config.cold_start_seconds * math.exp(COLD_START_SPREAD * self._max_deviation)
        seconds = SUBMISSION_SECONDS + 4 * environment.estimate_write_seconds(config.bucket_count)
        seconds += level_count * (cold_start + self.estimate_cpu_time(PROCESS_START_SECONDS))
        seconds += environment.estimate_read_seconds(count) + self.estimate_cpu_time(import_seconds)
        seconds += max(0, count - NEW_ENVIRONMENT_BURST_COUNT) / NEW_ENVIRONMENTS_PER_SECOND
        put_count = 2 * config.bucket_count + 5 + 2 * count  # Probes, records, claims and reports.
        return Step("launch", seconds, get_count=8 * count, put_count=put_count)

    def estimate_warm_launch(self) -> Step:
        """From a commit until the next fleet has claimed its indices. See worker/next_fleet.py."""
        environment = self.environment
        count = self.fleet.worker_count
        level_count = 1 + (count > 1)
        seconds = level_count * self.estimate_cpu_time(WARM_START_SECONDS)
        # The usage, the control record, the spec, the commits, the control log and the claim.
        seconds += (
            3 * environment.estimate_write_seconds() + 8 * environment.estimate_read_seconds()
        )
        # A claim and a report of each worker, and a report and the usage of each warm-up.
        return Step("launch", seconds, get_count=12 * count, put_count=2 + 4 * count)

    def count_polls(self, seconds: float) -> float:
        """Return the GETs of the workers and of an attached client that belong to no step."""
        return seconds * (CLIENT_GETS_PER_SECOND + WORKER_GETS_PER_SECOND * self.fleet.worker_count)

    def estimate_computation(self, name: str, cpu_seconds: float, thread_count: int = 1) -> Step:
        return Step(name, self.estimate_cpu_time(cpu_seconds, thread_count), cpu_seconds)

    def estimate_read(
        self, name: str, task_count: int, fan_in: float, size: float, is_pipelined: bool = False
    ) -> Step:
        """Each task waits for `fan_in` inputs and reads them: `size` bytes in all.

        If `is_pipelined`, a worker's tasks read most inputs while its later shards still train.
        """
        environment = self.environment
        count = math.ceil(task_count / self.fleet.worker_count)
        get_count = task_count * ((1 + HEDGED_FRACTION) * fan_in + POLLS_PER_WAIT)
        cpu_seconds = count * (size * self.byte_seconds + get_count / task_count * REQUEST_SECONDS)
        late_count = 2 - 1 / count if is_pipelined else count
        seconds = POLL_DELAY_SECONDS + environment.estimate_read_seconds(task_count / count)
        if fan_in > 1 and not self._is_polling_eager:
            seconds += SECOND_WAVE_FRACTION * environment.estimate_read_seconds(
                task_count * fan_in / count
            )
        seconds += max(
            self.estimate_slowest_transfer_time(late_count * size),
            self.estimate_cpu_time(cpu_seconds * late_count / count),
            environment.estimate_throttled_seconds(get_count, 0),
        )
        return Step(
            name, seconds, cpu_seconds, count * size, get_count, connection_count=count * fan_in
        )

    def estimate_write(
        self, name: str, task_count: int, size: float, task_seconds: float = 0.0
    ) -> Step:
        """Each task writes one object of `size` bytes, while the next computes `task_seconds`."""
        environment = self.environment
        count = math.ceil(task_count / self.fleet.worker_count)
        cpu_seconds = count * size * self.byte_seconds
        object_seconds = max(
            self.estimate_slowest_transfer_time(size), self.estimate_cpu_time(cpu_seconds / count)
        )
        seconds = object_seconds + (count - 1) * max(0.0, object_seconds - task_seconds)
        seconds = max(seconds, environment.estimate_throttled_seconds(0, task_count))
        # A worker's other writes keep its link busy during the latency of a slow one.
        seconds += environment.estimate_write_seconds(task_count / count**2)
        put_count = (1 + HEDGED_FRACTION) * task_count
        return Step(name, seconds, cpu_seconds, put_count=put_count, stored_bytes=task_count * size)

    def estimate_commit(self) -> Step:
        """One worker writes the manifest and its backup while the next round trains."""
        get_count = CONTROL_READ_COUNT * self.fleet.worker_count
        return Step("commit", 0.0, get_count=get_count, put_count=2)
