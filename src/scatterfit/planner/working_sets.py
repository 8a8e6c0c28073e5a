"""The steps that move requests and rows, if workers hold no replica."""

from scatterfit.core.grid import Grid
from scatterfit.models.interface.sizes import KEY_INDEX_SIZE, KEY_SIZE, ModelProfile
from scatterfit.planner.sizes import Payloads
from scatterfit.planner.steps import FleetModel, Step

# CPU times on the calibration machine. journal/round-roofline.md has the measurements.
MARK_SECONDS_PER_VALUE = 2.5e-9
INDEX_SECONDS_PER_BYTE = 0.5e-9
UNITE_SECONDS_PER_KEY = 7e-9
GATHER_SECONDS_PER_KEY = 25e-9
SPLIT_SECONDS_PER_KEY = 24e-9
CREATE_SECONDS_PER_KEY = 12e-9


def estimate_key_listing(fleet: FleetModel, model: ModelProfile, payloads: Payloads) -> Step:
    seconds = payloads.task_value_count * MARK_SECONDS_PER_VALUE + _estimate_index_seconds(model)
    return fleet.estimate_computation("list keys", fleet.worker_shard_count * seconds)


def list_pull_steps(
    fleet: FleetModel, model: ModelProfile, payloads: Payloads, grid: Grid
) -> list[Step]:
    """Return the steps before a round whose rows no earlier round has sent."""
    count = grid.shard_count
    size = KEY_SIZE * payloads.touched_count
    steps = [
        estimate_key_listing(fleet, model, payloads),
        fleet.estimate_write("", count, size),
        fleet.estimate_read("", count, fleet.fan_in, size),
    ]
    steps += steps[1:] * grid.is_two_level
    steps += list_response_steps(fleet, model, payloads, grid)
    return [step._replace(name="pull rows") for step in steps]


def list_response_steps(
    fleet: FleetModel, model: ModelProfile, payloads: Payloads, grid: Grid
) -> list[Step]:
    """Return the steps from an owner's state to the working sets."""
    shard_count = grid.shard_count
    count = fleet.worker_shard_count
    thread_count = min(count, 2)
    key_count = sent_count = payloads.touched_count
    if grid.is_two_level:
        sent_count = payloads.united_count * len(grid.shard_groups) / shard_count
    size, sent_size = (
        n * payloads.response_size + model.dense_bytes for n in (key_count, sent_count)
    )
    if not grid.is_two_level:  # A response omits its request.
        size = sent_size = size - KEY_SIZE * key_count
    gather_seconds = count * sent_count * GATHER_SECONDS_PER_KEY
    steps = [
        fleet.estimate_computation("gather rows", gather_seconds, thread_count),
        fleet.estimate_write("write rows", shard_count, sent_size),
    ]
    if grid.is_two_level:
        task_count = len(grid.shard_groups) * len(grid.slice_groups)
        share = shard_count / task_count
        seconds = count * share * key_count * (UNITE_SECONDS_PER_KEY + SPLIT_SECONDS_PER_KEY)
        fan_in = shard_count / len(grid.slice_groups)
        steps += [
            fleet.estimate_read("relay rows", task_count, fan_in, share * sent_size),
            fleet.estimate_computation("relay rows", seconds, thread_count),
            fleet.estimate_write("relay rows", task_count, share * size),
        ]
    # A worker's later shards download their rows while the earlier ones train.
    read = fleet.estimate_read("read rows", shard_count, len(grid.slice_groups), size, True)
    seconds = key_count * CREATE_SECONDS_PER_KEY + _estimate_index_seconds(model)
    return [*steps, read, fleet.estimate_computation("create working set", count * seconds)]


def _estimate_index_seconds(model: ModelProfile) -> float:
    return model.hash_bucket_count * KEY_INDEX_SIZE * INDEX_SECONDS_PER_BYTE
