"""Lets an attached client replace workers as soon as they die."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from scatterfit.core.concurrency import gather
from scatterfit.errors import FunctionError
from scatterfit.fleet.invocation import Invocation, WorkerLauncher
from scatterfit.fleet.launch import LaunchState, create_successor, read_launch_state
from scatterfit.fleet.memory_growth import grow_fleet_memory
from scatterfit.fleet.meter import is_budget_spent
from scatterfit.fleet.stalls import read_round_age
from scatterfit.fleet.watchdog import restart_or_stall
from scatterfit.protocol.claims import ClaimLog
from scatterfit.protocol.control import Control, append_control, find_latest_control
from scatterfit.protocol.failures import Failure, write_failure
from scatterfit.protocol.replay import Replay
from scatterfit.protocol.run import Run

BATCH_SECONDS = 0.5
"""Deaths that are reported within this time count as simultaneous."""
FLEET_POLL_SECONDS = 1.0

FindDeadLaunch = Callable[[Run, Control], Awaitable[int | None]]
"""Returns a record's `launch_epoch` if the platform reports that none of its workers is alive."""


class DeathWatcher:
    """A `WorkerLauncher` that invokes synchronously in the background, and so learns of deaths.

    This is only a shortcut: takeovers and the watchdog handle every death that it misses.
    """

    def __init__(
        self, launcher: WorkerLauncher, find_dead_launch: FindDeadLaunch | None = None
    ) -> None:
        self.launcher_id = launcher.launcher_id
        self.get_wall_time = launcher.get_wall_time
        self.invoke_and_watch = launcher.invoke_and_watch
        self._launcher = launcher
        self._find_dead_launch = find_dead_launch
        self._watches: dict[asyncio.Task[Failure | None], Invocation] = {}

    async def invoke(self, invocation: Invocation) -> None:
        """Start `invocation`. `replace_dead_workers` records a `FunctionError` as a stall."""
        self._watches[asyncio.create_task(self.invoke_and_watch(invocation))] = invocation

    def has_running_invocation(self) -> bool:
        """Return whether a watched invocation has started and not ended. A queued one has not."""
        return not all(task.done() for task in self._watches)

    async def replace_dead_workers(self, run: Run, get_control: Callable[[], Control]) -> None:
        """React to the deaths of watched invocations, and then poll for that of the whole fleet."""
        await self._watch_invocations(run)
        dead_round: tuple[Replay | None, int] | None = None
        while self._find_dead_launch is not None:
            await asyncio.sleep(FLEET_POLL_SECONDS)
            known = get_control()
            if (known.replay, run.get_open_round_index()) == dead_round:
                continue  # The watchdog handles further deaths in one round.
            if (launch_epoch := await self._find_dead_launch(run, known)) is None:
                continue
            dead_round = known.replay, run.get_open_round_index()
            if (state := await _read_restartable_state(run)) is None:
                continue
            if state.control.launch_epoch != launch_epoch:
                dead_round = None  # `get_control` returned a stale record.
            else:
                await restart_or_stall(self._launcher, *state, self.invoke)
                await self._watch_invocations(run)

    async def _watch_invocations(self, run: Run) -> None:
        """React to each death until no watched invocation remains. Sends no request before one."""
        while self._watches:
            await asyncio.wait(self._watches, return_when=asyncio.FIRST_COMPLETED)
            await asyncio.sleep(BATCH_SECONDS)
            ended = {task: self._watches.pop(task) for task in list(self._watches) if task.done()}
            try:
                deaths = [
                    (invocation, failure)
                    for task, invocation in ended.items()
                    if (failure := task.result()) and failure.kind == "invocation"
                ]
            except FunctionError as error:
                await self._stall_launch(run, str(error))
                continue
            if deaths:
                _, failure = max(deaths, key=lambda death: death[1].exceeded_memory_mb or 0)
                await write_failure(run.client, run.keys, failure)
                if not await grow_fleet_memory(self._launcher, run, failure, self.invoke):
                    await self._replace_workers(run, [invocation for invocation, _ in deaths])

    async def _stall_launch(self, run: Run, reason: str) -> None:
        """A worker that has started takes over the other indices, so its run continues.

        So does a run whose restart has failed, which the watchdog repeats.
        """
        control = await find_latest_control(run)
        prefix = run.keys.get_liveness_prefix(control.launch_epoch)
        if control.restart_count or await run.client.list_objects(prefix):
            await write_failure(run.client, run.keys, Failure("invocation", reason))
        elif control.state == "running" and not run.is_finished():
            now = self.get_wall_time()
            await append_control(
                run, control, self.launcher_id, now, state="stalled", reason=reason
            )

    async def _replace_workers(self, run: Run, dead: list[Invocation]) -> None:
        if (state := await _read_restartable_state(run)) is None:
            return
        run, control = state
        dead = [item for item in dead if item.launch_epoch == control.launch_epoch]
        if sum(1 + item.descendant_count for item in dead) >= control.launched_count:
            await restart_or_stall(self._launcher, run, control, self.invoke)
            return
        # Later in the round, a successor's attempt would postpone the report of a stall.
        is_early = await read_round_age(run, control) < control.limits.stall_timeout_seconds / 2
        if is_early and not await is_budget_spent(run, control):
            await gather(self._start_successor(run, control, item) for item in dead)

    async def _start_successor(self, run: Run, control: Control, dead: Invocation) -> None:
        """The successor is not watched, so a task that kills every worker is not retried here."""
        claim = await ClaimLog(run, control.launch_epoch).find_latest(dead.worker_index)
        if claim is not None and claim.kind != "launch":
            return  # Another worker has started a replacement.
        successor = create_successor(run, dead, claim, self.get_wall_time() - control.launch_time)
        with suppress(FunctionError):  # The other workers take over its index.
            await self._launcher.invoke(successor)


async def _read_restartable_state(run: Run) -> LaunchState | None:
    """Return None if the run has ended, or was restarted in its open round."""
    state = await read_launch_state(run)
    is_first_failure = not state.control.get_restart_count(state.run.get_open_round_index())
    return state if state.is_running and is_first_failure else None
