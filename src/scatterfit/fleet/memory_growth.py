"""Gives a run whose workers the planner sized larger ones after a kill for memory."""

from contextlib import suppress

from msgspec.structs import replace

from scatterfit.errors import FunctionError
from scatterfit.fleet.invocation import WorkerLauncher
from scatterfit.fleet.launch import Invoke, read_launch_state, relaunch_fleet
from scatterfit.fleet.meter import add_unrecorded_cost, find_limit_refusal, is_budget_spent
from scatterfit.protocol.failures import Failure
from scatterfit.protocol.run import Run

MIN_GROWTH_FACTOR = 1.5
"""A kill does not tell the missing amount, and a worker's buffers grow with its memory."""


async def grow_fleet_memory(
    launcher: WorkerLauncher, run: Run, failure: Failure, invoke: Invoke | None = None
) -> bool:
    """Replace the fleet by a larger one if `failure` shows that its workers are too small.

    Returns whether the control log has advanced. Otherwise the death counts like any other.
    """
    exceeded_mb = failure.exceeded_memory_mb
    if exceeded_mb is None or exceeded_mb >= max(run.spec.larger_memory_sizes_mb, default=0):
        return False
    run, control = state = await read_launch_state(run)
    sizes = [
        size
        for size in control.list_larger_memory_sizes(run)
        if size > exceeded_mb and not find_limit_refusal(control.limits.max_cost_usd, size)
    ]
    if not (state.is_running and sizes and control.fleet.memory_mb == exceeded_mb):
        return False
    memory_mb = next((size for size in sizes if size >= MIN_GROWTH_FACTOR * exceeded_mb), sizes[-1])
    control = await add_unrecorded_cost(run, control)
    control = replace(control, fleet=replace(control.fleet, memory_mb=memory_mb))
    if await is_budget_spent(run, control):
        return False
    reason = f"a worker ran out of memory with workers.memory_mb = {exceeded_mb}"
    with suppress(FunctionError):  # The watchdog repeats the launch.
        await relaunch_fleet(launcher, run, control, reason, invoke)
    return True
