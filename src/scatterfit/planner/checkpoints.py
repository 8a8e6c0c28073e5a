"""How often the slices are stored whole. journal/checkpoints.md has the measurements."""

import math
from typing import NamedTuple

from scatterfit.config.job import ResolvedJob
from scatterfit.core.grid import Grid
from scatterfit.fleet.handover import get_max_repeat_seconds
from scatterfit.models.interface.family import load_family
from scatterfit.planner.sizes import Payloads
from scatterfit.planner.steps import FleetModel, Step
from scatterfit.protocol.restoration import READ_AHEAD_ROUND_COUNT
from scatterfit.worker.budget import MemoryBudget, estimate_model_sizes

MIN_OMITTED_SLICE_BYTES = 2 * 2**20
"""A smaller slice takes less time to upload than the latency of its request."""


class CheckpointPlan(NamedTuple):
    interval: int = 1
    fraction: float = 1.0
    """The share of the rounds that write a checkpoint. The last one counts with its size."""
    repeat_seconds: float = 0.0
    """The longest time that a replacement needs for the rounds since a checkpoint."""


def estimate_checkpoint_bytes(job: ResolvedJob) -> int:
    """Return the bytes of all slices of a version, before packing, or 0 if they are unknown."""
    if not load_family(job.model).has_known_size:
        return 0
    return estimate_model_sizes(job)[1] * job.training.shard_count


def plan_checkpoints(
    fleet: FleetModel,
    payloads: Payloads,
    grid: Grid,
    budget: MemoryBudget,
    exchange: list[Step],
    round_count: int,
) -> CheckpointPlan:
    """Return the fewest checkpoints for a run whose largest round has `payloads` and `exchange`.

    Every version is one if that costs little, or if a worker cannot keep its slices in memory.
    """
    state_bytes = payloads.state_bytes
    input_bytes = payloads.contribution_bytes * grid.shard_count
    if grid.is_two_level:
        input_bytes = payloads.partial_sum_bytes * len(grid.shard_groups)
    is_small = state_bytes < max(2 * input_bytes, MIN_OMITTED_SLICE_BYTES * grid.shard_count)
    if round_count < 3 or is_small or budget.cached_count < fleet.worker_shard_count:
        return CheckpointPlan()
    seconds = {step.name: step.seconds for step in exchange}
    read_seconds = max(
        fleet.estimate_transfer_time(input_bytes * fleet.worker_shard_count / grid.shard_count),
        2 * fleet.environment.estimate_read_seconds(fleet.fan_in) / READ_AHEAD_ROUND_COUNT,
    )
    round_seconds = max(read_seconds, seconds["compute slice"])
    round_seconds += seconds.get("read deltas", 0) + seconds.get("apply deltas", 0)
    worker_bytes = state_bytes * fleet.worker_shard_count / grid.shard_count
    max_seconds = get_max_repeat_seconds(
        fleet.fleet.lifetime_seconds, fleet.estimate_transfer_time(worker_bytes)
    )
    interval_count = math.ceil((round_count - 1) / (1 + max_seconds // round_seconds))
    interval = math.ceil((round_count - 1) / interval_count)
    fraction = (interval_count + payloads.last_state_fraction) / round_count
    return CheckpointPlan(interval, fraction, (interval - 1) * round_seconds)
