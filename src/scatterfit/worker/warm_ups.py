"""Prepares the environments of the next fleet. See journal/stage-fleets.md.

A *warm-up* loads the kernels and exits, and the platform reuses its environment for the launch.
Further ones let the fleet choose its hosts: see liveness/hosts.py.
"""

import asyncio
from functools import partial

from msgspec.structs import replace

from scatterfit.fleet.invocation import Invocation
from scatterfit.fleet.launch import invoke_optional, invoke_workers
from scatterfit.fleet.meter import read_remaining_budget
from scatterfit.protocol.control import get_launched_count
from scatterfit.worker.context import WorkerContext

WARM_UP_DELAY_SECONDS = 2.0
"""The current fleet starts first, because both count toward the quota."""
WARM_UP_INTERVAL_SECONDS = 100.0
"""A platform ends an environment that has been idle for a few minutes."""


async def keep_next_fleet_warm(worker: WorkerContext) -> None:
    """Let the worker of index 0 invoke warm-ups for as long as its fleet runs.

    With phases they begin in the second, since the first is long enough to outdate their probes.
    """
    control = worker.supervisor.control
    later_fleets = control.later_fleets
    if worker.invocation.worker_index != 0 or not (later_fleets and later_fleets[0].warm_up_count):
        return
    last_stage = worker.run.topology.list_fleet_stages(control.fleet_index)[-1]
    first_phase_index = 1 if last_stage.spec.has_phases else 0
    phase_index = control.phase.index if control.phase else 0
    if phase_index < first_phase_index:
        return
    is_successor = worker.invocation.elapsed_seconds > 0 or phase_index > first_phase_index
    await asyncio.sleep(WARM_UP_INTERVAL_SECONDS / 2 if is_successor else WARM_UP_DELAY_SECONDS)
    while True:
        worker.scope.start(_invoke_warm_ups(worker))
        await asyncio.sleep(WARM_UP_INTERVAL_SECONDS)


async def _invoke_warm_ups(worker: WorkerContext) -> None:
    control = worker.supervisor.control
    fleet = control.later_fleets[0]
    # A probe takes about three times as long as an invocation that can store nothing.
    budget_usd = await read_remaining_budget(worker.run, control) / 3
    count = get_launched_count(
        worker.run, replace(fleet, worker_count=fleet.warm_up_count), budget_usd
    )
    template = Invocation(
        run_id=worker.invocation.run_id,
        fleet=replace(fleet, warm_up_count=count),
        fleet_index=control.fleet_index + 1,
        launch_epoch=control.launch_epoch,
        worker_index=0,
        budget_usd=control.get_budget_usd(),
        is_warm_up=True,
    )
    await invoke_workers(partial(invoke_optional, worker.runtime), template, range(count))
