"""The worker's view of the control log, and the limits that end a run or an invocation."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.errors import DamagedVersionError, FunctionError, MemoryLimitError
from scatterfit.fleet.diagnosis import describe_stall
from scatterfit.fleet.invocation import Invocation
from scatterfit.fleet.launch import relaunch_fleet
from scatterfit.fleet.memory_growth import grow_fleet_memory
from scatterfit.fleet.stalls import describe_timeout, wait_for_stall
from scatterfit.protocol.control import Control, append_control, find_latest_control
from scatterfit.protocol.failures import Failure
from scatterfit.protocol.replay import plan_next_replay, read_replay_view
from scatterfit.protocol.run import Run
from scatterfit.worker.exceptions import RunComplete, WorkerExit
from scatterfit.worker.runtime import Runtime
from scatterfit.worker.timing import Progress

CORE_WORKER_COUNT = 8
"""These workers wait for the whole stall timeout. They restart the others if the run recovers."""
MIN_EARLY_EXIT_SECONDS = 40.0
MIN_BUSY_TIMEOUT_SECONDS = 60.0
MAX_PARTITION_SECONDS = 35.0
"""A bucket that is slow for all workers, for up to 30 s, must not end any of them."""
MIN_PROGRESS_BYTES = 100_000
MAX_REPLAY_ATTEMPT_COUNT = 10
ROUND_AGE_DELAY_SECONDS = 3.0
TICK_SECONDS = 0.5


class Supervisor:
    def __init__(
        self,
        runtime: Runtime,
        run: Run,
        invocation: Invocation,
        control: Control,
        progress: Progress,
    ) -> None:
        self.control = control
        self.is_core_worker = invocation.worker_index < CORE_WORKER_COUNT
        self.is_replacing_launch = False
        """Whether the worker makes or backs up the next launch, whose record must not end it."""
        self._runtime = runtime
        self._run = run
        self._invocation = invocation
        self._progress = progress
        self._launch_lock = asyncio.Lock()
        self.launch_time = get_monotonic_time() - invocation.elapsed_seconds
        self._accept(control)
        self._idle_timeout_seconds = timeout = control.limits.stall_timeout_seconds
        # An owner that exits costs the whole fleet the merges since the last checkpoint.
        stages = run.topology.list_fleet_stages(invocation.fleet_index)
        is_owner = any(stage.spec.checkpoint_interval > 1 for stage in stages)
        if not (self.is_core_worker or is_owner):
            self._idle_timeout_seconds = min(timeout, max(timeout / 3, MIN_EARLY_EXIT_SECONDS))
        run.client.retry_timeout_seconds = self._idle_timeout_seconds

    async def refresh(self) -> None:
        """Read new control records. Raises `WorkerExit` if they end this launch."""
        control = await find_latest_control(self._run, self.control)
        if not (self.is_replacing_launch and control.state == "running"):
            await self._accept_after_launch(control)

    async def end_run(self, state: str, reason: str, is_invalid_input: bool = False) -> NoReturn:
        """Record a final state, unless the run has changed in the meantime."""
        while True:
            await self._append(state=state, reason=reason, is_invalid_input=is_invalid_input)

    async def stall_run(self, cause: str) -> None:
        """End the run as stalled, unless its open round turns out to be committed."""
        round_index = self._run.get_open_round_index()
        await self.refresh()
        reason = await describe_stall(self._run, self.control, cause)
        if await self._run.read_commit(round_index) is None:
            await self.end_run("stalled", reason)

    async def start_next_generation(self, generation: int, reason: str) -> None:
        await self.refresh()
        if self.control.generation == generation:
            await self._append(generation=generation + 1, reason=reason)

    async def start_replay(self, error: DamagedVersionError) -> NoReturn:
        """Replace the fleet by one that first computes the damaged version again."""
        reason = f"version {error.version} is damaged: {error.cause}"
        while True:
            control = self.control
            generation = control.generation + 1
            replay = await plan_next_replay(self._run, control.replay, error, generation)
            if replay.attempt_count > MAX_REPLAY_ATTEMPT_COUNT:
                reason = f"{reason}, also after {MAX_REPLAY_ATTEMPT_COUNT} repairs"
                await self.end_run("stalled", reason)
            view = await read_replay_view(self._run, replay)
            await self._relaunch(view, reason, replay=replay, generation=generation)

    async def raise_memory(self, error: MemoryLimitError) -> NoReturn:
        """Replace the fleet by one with enough memory, or stall if the spec allows no such size."""
        sizes = self.control.list_larger_memory_sizes(self._run)
        memory_mb = next((size for size in sizes if size >= error.required_memory_mb), None)
        if memory_mb is None:
            await self.end_run("stalled", str(error))
        reason = f"an input file needs workers.memory_mb = {memory_mb}"
        while True:
            fleet = replace(self.control.fleet, memory_mb=memory_mb)
            await self._relaunch(self._run, reason, fleet=fleet)

    async def grow_memory_after_kills(self, failures: asyncio.Queue[Failure]) -> NoReturn:
        """Replace the fleet by a larger one, if possible, after a child's kill for memory."""
        while True:
            failure = await failures.get()
            async with self._launch_lock:
                has_relaunched = await grow_fleet_memory(self._runtime, self._run, failure)
            if has_relaunched:
                await self.refresh()

    async def restore_fleet(self, round_index: int) -> None:
        """Replace the fleet if only its core workers have stayed after the round `round_index`.

        This is a shortcut, because takeovers would restart the others one by one.
        """
        control = self.control
        if control.launched_count > CORE_WORKER_COUNT and control.launch_round_index <= round_index:
            with suppress(FunctionError):  # The watchdog repeats the launch.
                await self._relaunch(self._run, "the training restarts with the counted labels")

    async def resize_fleet(self, worker_count: int, memory_mb: int, reason: str) -> None:
        """Replace the fleet by one of at most `worker_count` workers. The stall timeout goes on."""
        await self.refresh()
        fleet = replace(self.control.fleet, memory_mb=memory_mb)
        start_epoch = self.control.start_epoch
        with suppress(FunctionError):  # The watchdog repeats the launch.
            await self._relaunch(
                self._run, reason, worker_count, fleet=fleet, start_epoch=start_epoch
            )

    async def record_stalls(self) -> None:
        """End the run as stalled once the store shows no progress for the stall timeout."""
        # The store's times are rounded down to seconds.
        margin_seconds = self.control.get_heartbeat_interval() + 1
        age_seconds = await self._wait_for_inherited_round()
        while True:
            await wait_for_stall(
                self._run,
                lambda: self.control,
                margin_seconds,
                max_round_age_seconds=age_seconds,
                predecessor_id=self._invocation.predecessor_id,
            )
            await self.stall_run(describe_timeout(self.control))
            age_seconds = 0.0

    async def _wait_for_inherited_round(self) -> float:
        """Return for how long earlier invocations of this launch may have served the open round.

        The result is 0 for a round that ends soon after this invocation has joined.
        """
        if not self._invocation.elapsed_seconds:
            return 0.0
        round_index = self._run.get_unconfirmed_round_index()
        await asyncio.sleep(ROUND_AGE_DELAY_SECONDS)
        if self._run.get_unconfirmed_round_index() != round_index:
            return 0.0
        return get_monotonic_time() - self.launch_time

    def get_partition_timeout(self) -> float:
        return min(self.control.limits.stall_timeout_seconds / 3, MAX_PARTITION_SECONDS)

    def is_partitioned(self, delay_seconds: float = 0.0) -> bool:
        """Return whether a request has blocked a task for so long that another host should try."""
        timeout_seconds = self.get_partition_timeout()
        progress = self._progress
        is_idle = (
            progress.busy_count > 0 and progress.idle_seconds > timeout_seconds + delay_seconds
        )
        return is_idle and self._run.client.get_retried_error() is not None

    def find_own_failure(self) -> Failure | None:
        """Return what keeps this worker from advancing, unless it only waits for others."""
        if error := self._run.client.get_retried_error():
            return Failure("worker", error)
        max_idle_seconds = self.control.limits.stall_timeout_seconds / 2
        if not self._progress.busy_count or self._progress.idle_seconds < max_idle_seconds:
            return None
        return Failure(
            "computation",
            "a computation, such as loading the kernels, is too slow: raise the timeout, or "
            f"workers.memory_mb = {self.control.fleet.memory_mb}, which also sets the CPU share",
        )

    async def enforce_idle_timeouts(self) -> None:
        """End the invocation if its task hangs, or if it waits for long and is no core worker.

        It counts ticks, not clock time, so that a pause of this process is not idle time.
        """
        progress = self._progress
        usage = self._run.client.usage
        stall_timeout_seconds = self.control.limits.stall_timeout_seconds
        cause = None
        while True:
            # A request that has just started its retries anew shows no error for a second.
            cause = self._run.client.get_retried_error() or (
                cause if progress.idle_seconds else None
            )
            downloaded_bytes = usage.downloaded_bytes
            tick_time = get_monotonic_time()
            await asyncio.sleep(TICK_SECONDS)
            progress.idle_seconds += TICK_SECONDS
            if progress.busy_count:
                has_downloaded = usage.downloaded_bytes - downloaded_bytes > MIN_PROGRESS_BYTES
                has_downloaded &= progress.busy_count > progress.upload_count  # Else a prefetch.
                if has_downloaded or self._run.client.has_transferred_since(tick_time):
                    progress.record_advance()
                if progress.idle_seconds > max(stall_timeout_seconds, MIN_BUSY_TIMEOUT_SECONDS):
                    message = f"a task made no progress for {progress.idle_seconds} s"
                    raise TimeoutError(f"{message}: {cause}" if cause else message)
            elif self._idle_timeout_seconds < min(progress.idle_seconds, stall_timeout_seconds):
                raise WorkerExit("the run makes no progress")

    async def _relaunch(
        self, run: Run, reason: str, max_worker_count: int | None = None, **changes: object
    ) -> None:
        previous = self.control
        async with self._launch_lock:
            control = await relaunch_fleet(
                self._runtime, run, previous, reason, None, False, max_worker_count, **changes
            )
        self._accept(control)

    async def _append(self, **changes: object) -> None:
        author = self._runtime.launcher_id
        now = self._runtime.get_wall_time()
        control = await append_control(self._run, self.control, author, now, **changes)
        await self._accept_after_launch(control)

    async def _accept_after_launch(self, control: Control) -> None:
        """An exit would cancel the invocations that another task sends for this worker's record."""
        if control.author == self._runtime.launcher_id and control.epoch > self.control.epoch:
            async with self._launch_lock:
                pass
        self._accept(control)

    def _accept(self, control: Control) -> None:
        if control.epoch > self.control.epoch:
            self.control = control
        if self.control.state == "succeeded":
            raise RunComplete
        if self.control.state != "running":
            raise WorkerExit(f"the run is {self.control.state}")
        if self.control.launch_epoch != self._invocation.launch_epoch:
            raise WorkerExit("the run has a newer fleet")
