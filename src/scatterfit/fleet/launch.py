"""Starting a fleet, as a tree."""

import math
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, NamedTuple

from msgspec.structs import replace

from scatterfit.core.concurrency import gather
from scatterfit.core.grid import split_evenly
from scatterfit.errors import FunctionError
from scatterfit.fleet.invocation import Invocation, WorkerLauncher
from scatterfit.fleet.meter import read_remaining_budget
from scatterfit.protocol.claims import Claim
from scatterfit.protocol.control import (
    Control,
    append_control,
    find_latest_control,
    get_launched_count,
)
from scatterfit.protocol.replay import read_replay_view
from scatterfit.protocol.run import Run

MAX_DIRECT_INVOCATION_COUNT = 32
MIN_SUCCESSOR_SECONDS = 0.5
"""A wrong clock must not give a successor the `elapsed_seconds` of a launched worker."""

Invoke = Callable[[Invocation], Coroutine[Any, Any, None]]


class LaunchState(NamedTuple):
    run: Run
    """As the current workers see it. In a replay, an earlier round and its fleet are open."""
    control: Control

    @property
    def is_running(self) -> bool:
        return self.control.state == "running" and not self.run.is_finished()


async def read_launch_state(run: Run) -> LaunchState:
    control = await find_latest_control(run)
    return LaunchState(await read_replay_view(run, control.replay), control)


async def invoke_workers(
    invoke: Invoke,
    template: Invocation,
    worker_indices: range,
) -> None:
    """Start `worker_indices`: few directly, and many through about their square root of roots."""
    await gather(
        invoke(
            replace(
                template, worker_index=worker_indices[group[0]], descendant_count=len(group) - 1
            )
        )
        for group in _split_into_subtrees(len(worker_indices))
    )


async def invoke_optional(launcher: WorkerLauncher, invocation: Invocation) -> None:
    """Run an invocation that only saves time, so that nothing reacts to its failure."""
    with suppress(FunctionError):
        await launcher.invoke_and_watch(invocation)


async def launch_fleet(
    launcher: WorkerLauncher,
    run: Run,
    control: Control,
    invoke: Invoke | None = None,
    needs_root: bool = False,
    remaining_usd: float | None = None,
) -> None:
    """With `needs_root`, worker 0 also starts a small fleet, and so learns of its deaths."""
    template = Invocation(
        run_id=run.spec.run_id,
        fleet=replace(control.fleet, worker_count=control.launched_count),
        fleet_index=control.fleet_index,
        launch_epoch=control.launch_epoch,
        replay=control.replay,
        worker_index=0,
        budget_usd=control.get_budget_usd(),
        remaining_usd=remaining_usd,
    )
    invoke = invoke or launcher.invoke
    if needs_root and control.launched_count <= MAX_DIRECT_INVOCATION_COUNT:
        await invoke(replace(template, descendant_count=control.launched_count - 1))
    else:
        await invoke_workers(invoke, template, range(control.launched_count))


async def relaunch_fleet(
    launcher: WorkerLauncher,
    run: Run,
    previous: Control,
    reason: str,
    invoke: Invoke | None = None,
    needs_root: bool = False,
    max_worker_count: int | None = None,
    **changes: object,
) -> Control:
    """Replace all workers, unless a rival changes the run first. Return the next record.

    The new workers are the fleet of the open stage. `invoke` replaces `launcher.invoke`. Unless
    `changes` has a `restart_count` or a `start_epoch`, the stall timeout starts anew.
    """
    previous = replace(replace(previous, restart_count=0), **changes)
    previous = previous.replace_fleets(previous.list_fleets(), run.get_open_stage().fleet_index)
    remaining_usd = await read_remaining_budget(run, previous)
    launched_count = get_launched_count(run, previous.fleet, remaining_usd)
    launched_count = min(launched_count, max_worker_count or launched_count)
    phase = previous.get_phase(run.get_open_round_index())
    keeps_start = previous.restart_count or "start_epoch" in changes
    now = launcher.get_wall_time()
    control = await append_control(
        run,
        previous,
        launcher.launcher_id,
        now,
        state="running",
        reason=reason,
        is_invalid_input=False,
        launch_epoch=previous.epoch + 1,
        start_epoch=previous.start_epoch if keeps_start else previous.epoch + 1,
        launch_time=now,
        launch_round_index=run.get_open_round_index(),
        launched_count=phase.limit_worker_count(launched_count) if phase else launched_count,
        phase=phase,
    )
    if control.author == launcher.launcher_id:
        # A launch with a root follows a phase or a stage whose workers have recorded their exits.
        listed_usd = remaining_usd if needs_root else None
        await launch_fleet(launcher, run, control, invoke, needs_root, listed_usd)
    return control


def create_successor(
    run: Run, dead: Invocation, claim: Claim | None, elapsed_seconds: float
) -> Invocation:
    """Return the invocation that replaces `dead`, whose index has the last claim `claim`."""
    return replace(
        dead,
        descendant_count=0 if claim else dead.descendant_count,
        predecessor_id=claim.invocation_id if claim else None,
        is_predecessor_dead=True,
        is_predecessor_waiting=run.get_open_stage().spec.has_working_sets,
        elapsed_seconds=max(MIN_SUCCESSOR_SECONDS, elapsed_seconds),
    )


def has_descendants(worker_index: int, worker_count: int) -> bool:
    """Return whether `worker_index` starts other workers. Nobody is told of such a root's death."""
    subtrees = _split_into_subtrees(worker_count)
    return any(subtree.start == worker_index and len(subtree) > 1 for subtree in subtrees)


def _split_into_subtrees(count: int) -> tuple[range, ...]:
    root_count = count if count <= MAX_DIRECT_INVOCATION_COUNT else math.isqrt(count)
    return split_evenly(count, root_count) if count else ()
