"""The steps of a round from the end of local training until the next version is applied."""

import math

from scatterfit.core.grid import Grid
from scatterfit.models.interface.sizes import ModelProfile
from scatterfit.planner.sizes import Payloads
from scatterfit.planner.steps import FleetModel, Step, sum_seconds
from scatterfit.planner.working_sets import estimate_key_listing, list_response_steps
from scatterfit.protocol.topology import count_bundle_copies
from scatterfit.worker.budget import MemoryBudget

# CPU times on the calibration machine, per value of a hash bucket.
ENCODING_SECONDS = 6e-9
DECODING_SECONDS = 2.4e-9
MERGE_SECONDS = 14e-9
SPARSE_MERGE_SECONDS = 9e-9
INITIAL_VALUE_SECONDS = 4e-9
RESTORE_SECONDS = 20e-9
"""Per touched hash bucket: to sort it and to undo its change."""
SECTION_SECONDS = 120e-6
"""To encode, verify or decode one section, whatever its size."""


def estimate_slice_pass_seconds(model: ModelProfile, shard_count: int) -> float:
    """Return the CPU time to generate the initial rows of a slice, or to compare it with them."""
    return model.hash_bucket_count / shard_count * model.value_count * INITIAL_VALUE_SECONDS


def list_exchange_steps(
    fleet: FleetModel,
    model: ModelProfile,
    payloads: Payloads,
    grid: Grid,
    budget: MemoryBudget,
    checkpoint_fraction: float = 1.0,
) -> list[Step]:
    """Return the critical path of a mean round, in order."""
    section_seconds = grid.shard_count * SECTION_SECONDS
    encoding_seconds = payloads.touched_count * model.update_count * ENCODING_SECONDS
    encoding_seconds += payloads.touched_count * RESTORE_SECONDS
    encoding_seconds = fleet.worker_shard_count * (encoding_seconds + section_seconds)
    if payloads.has_working_sets:
        listing = estimate_key_listing(fleet, model, payloads)
        if fleet.worker_shard_count == 1 and not grid.is_two_level:  # A barrier hides it.
            listing = listing._replace(seconds=0.0)
        update = [listing, *list_response_steps(fleet, model, payloads, grid)]
    else:
        update = _list_broadcast_steps(fleet, model, payloads, grid)
    task_seconds = fleet.estimate_cpu_time(payloads.task_row_count * model.train_seconds_per_row)
    return [
        fleet.estimate_computation("encode contribution", encoding_seconds),
        fleet.estimate_write(
            "write contribution", grid.shard_count, payloads.contribution_bytes, task_seconds
        ),
        *(_list_partial_sum_steps(fleet, model, payloads, grid) if grid.is_two_level else ()),
        *_list_slice_steps(fleet, model, payloads, grid, budget, checkpoint_fraction),
        *update,
        fleet.estimate_commit(),
    ]


def _list_partial_sum_steps(
    fleet: FleetModel, model: ModelProfile, payloads: Payloads, grid: Grid
) -> list[Step]:
    column_count = len(grid.slice_groups)
    fan_in = grid.shard_count / len(grid.shard_groups)
    task_count = len(grid.shard_groups) * column_count
    count = fleet.worker_shard_count
    entry_count = fan_in * payloads.reported_count
    entry_count += 0 if model.has_sparse_merge else model.hash_bucket_count
    seconds = entry_count * DECODING_SECONDS + payloads.summed_count * ENCODING_SECONDS
    seconds = seconds * model.update_count / column_count + grid.shard_count * SECTION_SECONDS
    read_bytes = fan_in * payloads.contribution_bytes / column_count
    written_bytes = payloads.partial_sum_bytes / column_count
    return [
        fleet.estimate_read(
            "read for partial-sum", task_count, fan_in, read_bytes, is_pipelined=True
        ),
        fleet.estimate_computation("compute partial-sum", count * seconds, min(count, 2)),
        fleet.estimate_write("write partial-sum", task_count, written_bytes),
    ]


def _list_slice_steps(
    fleet: FleetModel,
    model: ModelProfile,
    payloads: Payloads,
    grid: Grid,
    budget: MemoryBudget,
    checkpoint_fraction: float,
) -> list[Step]:
    shard_count = grid.shard_count
    count = fleet.worker_shard_count
    fan_in = shard_count
    size = payloads.contribution_bytes * (shard_count > 1)  # A single shard keeps it in memory.
    entry_count = payloads.reported_count
    if grid.is_two_level:
        fan_in = len(grid.shard_groups)
        size = payloads.partial_sum_bytes * fan_in / shard_count
        entry_count = payloads.summed_count * fan_in / shard_count
    seconds = entry_count * model.update_count * DECODING_SECONDS + fan_in * SECTION_SECONDS
    merged_count = payloads.changed_count if model.has_sparse_merge else model.hash_bucket_count
    value_seconds = SPARSE_MERGE_SECONDS if model.has_sparse_merge else MERGE_SECONDS
    seconds += merged_count / shard_count * model.value_count * value_seconds
    merge = fleet.estimate_computation("compute slice", count * seconds, min(count, 2))
    is_packed = model.has_working_sets and checkpoint_fraction < 1
    state_bytes = payloads.state_bytes * (payloads.trained_fraction if is_packed else 1)
    pass_seconds = count * estimate_slice_pass_seconds(model, shard_count)
    pack_seconds = is_packed * checkpoint_fraction * pass_seconds
    slice_bytes = (checkpoint_fraction * state_bytes + payloads.delta_bytes) / shard_count
    write = fleet.estimate_write("write slice", shard_count, slice_bytes, merge.seconds / count)
    if payloads.has_working_sets:  # Only a checkpoint is written.
        whole_bytes = (state_bytes + payloads.delta_bytes) / shard_count
        write = fleet.estimate_write(write.name, shard_count, whole_bytes, merge.seconds / count)
        write = Step(write.name, *(checkpoint_fraction * value for value in write[1:-1]))
    steps = [
        fleet.estimate_read("read for slice", shard_count, fan_in, size, not grid.is_two_level),
        merge,
        fleet.estimate_computation("pack slice", pack_seconds, min(count, 2)),
        write,
    ]
    if count <= min(budget.merge_count, budget.cached_count):
        return steps
    # Each of `merge_count` tasks at a time reads, merges and writes in turn.
    environment = fleet.environment
    parent_count = max(0, count - budget.cached_count)
    task_seconds = environment.estimate_read_seconds(fan_in) + environment.estimate_write_seconds()
    task_seconds += fleet.estimate_cpu_time(seconds)
    task_seconds += fleet.estimate_transfer_time(size + slice_bytes * (1 + parent_count / count))
    wait_seconds = math.ceil(count / budget.merge_count) * task_seconds - sum_seconds(steps)
    wait = Step(
        "wait for memory",
        max(0.0, wait_seconds),
        downloaded_bytes=parent_count * slice_bytes,
        get_count=2 * parent_count * fleet.fleet.worker_count,
        connection_count=budget.merge_count,
    )
    return [wait, *steps]


def _list_broadcast_steps(
    fleet: FleetModel, model: ModelProfile, payloads: Payloads, grid: Grid
) -> list[Step]:
    count = len(grid.slice_groups)
    size = payloads.delta_bytes
    task_count = count * count_bundle_copies(grid)
    steps = []
    if grid.is_two_level:
        steps = [
            fleet.estimate_read(
                "read for bundle", task_count, grid.shard_count / count, size / count
            ),
            fleet.estimate_write("write bundle", task_count, size / count),
        ]
    deltas = fleet.estimate_read("read deltas", fleet.fleet.worker_count, count, size)
    seconds = payloads.changed_count * model.value_count * DECODING_SECONDS
    seconds += grid.shard_count * SECTION_SECONDS
    return [*steps, deltas, fleet.estimate_computation("apply deltas", seconds)]
