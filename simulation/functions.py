"""The function platform: asynchronous invocations, a quota, lifetimes and the schedule."""

from __future__ import annotations

import asyncio
import math
import traceback
from collections import defaultdict, deque
from functools import partial
from typing import TYPE_CHECKING

import msgspec

from scatterfit.core.function_hosts import ScalingLimit
from scatterfit.errors import FunctionError, ScatterfitError
from scatterfit.fleet import watchdog
from scatterfit.fleet.invocation import Invocation
from scatterfit.worker import worker
from simulation.runtime import SimulatedRuntime

if TYPE_CHECKING:
    from simulation.world import World

INVOKE_LATENCY_SECONDS = (0.02, 0.06)
WATCHDOG_INTERVAL_SECONDS = 60.0
WATCHDOG_MEMORY_MB = 256
REJECTIONS = ("throttle", "internal_error", "reset")


class FunctionPlatform:
    """A start is cold unless the choice of hosts or an earlier phase has left an environment.

    An event above the quota or the scaling limit waits in a queue.
    """

    def __init__(self, world: World) -> None:
        self.started: list[SimulatedRuntime] = []
        self.running: list[SimulatedRuntime] = []
        self.is_stopped = False
        self._world = world
        self._loop = world.loop
        self._random = world.create_random("functions")
        self._queue: deque[Invocation | None] = deque()
        """None is an event of the watchdog's schedule."""
        self._scaling_limit = ScalingLimit(self._loop.now)
        self._is_start_scheduled = False
        self._warm_ups: dict[int, list[SimulatedRuntime]] = defaultdict(list)
        """Those whose environments are idle, by memory size."""
        self._exited_workers: dict[tuple[int, int], list[SimulatedRuntime]] = defaultdict(list)
        """The same for the workers of a fleet with phases, by fleet index and memory size."""
        self._loop.schedule(self._random.uniform(0, WATCHDOG_INTERVAL_SECONDS), self._run_schedule)
        if world.scenario.quota_end_seconds < math.inf:
            self._loop.schedule(world.scenario.quota_end_seconds, self._start_queued_events)

    def list_running_workers(self) -> list[SimulatedRuntime]:
        return [runtime for runtime in self.running if runtime.invocation and runtime.is_alive]

    def find_started(self, invocation: Invocation) -> SimulatedRuntime | None:
        return next((r for r in reversed(self.started) if r.invocation is invocation), None)

    def get_quota(self) -> float:
        scenario = self._world.scenario
        is_limited = self._loop.now < scenario.quota_end_seconds
        return scenario.concurrency_quota if is_limited else math.inf

    def has_capacity(self) -> bool:
        """Return whether an invocation would start at once."""
        is_below_quota = len(self.running) < self.get_quota()
        return is_below_quota and not self._scaling_limit.get_delay_seconds(self._loop.now)

    def is_idle(self) -> bool:
        return not self.list_running_workers() and not any(self._queue)

    def get_gb_seconds(self) -> float:
        return sum(
            ((runtime.end_time or self._loop.now) - runtime.start_time) * runtime.memory_mb / 1024
            for runtime in self.started
        )

    async def invoke(self, agent: SimulatedRuntime, invocation: Invocation) -> None:
        agent.check_alive()
        _check_encoding(invocation)
        fault = self._world.faults.trigger_faults(agent, "invoke", str(invocation.worker_index))
        kind = fault.kind if fault else None
        latency = self._random.uniform(*INVOKE_LATENCY_SECONDS)
        if kind in REJECTIONS and not agent.is_function:
            # A rejection here has outlasted the SDK's retries. By design, it stalls a resume and
            # fails a submission, which would leave nothing to check.
            if invocation.launch_epoch == 0:
                kind = None
            else:
                self._world.history.may_stall = True
        is_refused = fault and kind in (*REJECTIONS, "drop") and fault.timing == "before"
        if not is_refused and agent.is_alive:
            delay = latency + (fault.seconds if fault and kind == "late_write" else 0)
            self._loop.schedule(delay, self._enqueue_event, invocation)
        if fault and kind == "duplicate":
            delay = latency + self._random.uniform(0, fault.seconds)
            self._loop.schedule(delay, self._enqueue_event, invocation)
        if kind == "kill":
            agent.kill()
        await asyncio.sleep(latency)
        if kind in REJECTIONS:
            raise FunctionError(f"cannot invoke worker {invocation.worker_index}: {kind}")

    def _run_schedule(self) -> None:
        if None not in self._queue:
            self._enqueue_event(None)
        self._loop.schedule(WATCHDOG_INTERVAL_SECONDS, self._run_schedule)

    def _enqueue_event(self, invocation: Invocation | None) -> None:
        is_full = len(self.running) >= self.get_quota()
        if invocation and invocation.is_optional and is_full:
            return  # It is a synchronous request, which the platform rejects.
        self._queue.append(invocation)
        self._start_queued_events()

    def _start_queued_events(self) -> None:
        quota = 0 if self.is_stopped else self.get_quota()
        while self._queue and len(self.running) < quota:
            invocation = self._queue[0]
            warm_ups = []
            if invocation and not invocation.is_warm_up:
                warm_ups = self._exited_workers[invocation.fleet_index, invocation.fleet.memory_mb]
                warm_ups = warm_ups or self._warm_ups[invocation.fleet.memory_mb]
            if not warm_ups and (delay := self._scaling_limit.get_delay_seconds(self._loop.now)):
                if not self._is_start_scheduled:
                    self._is_start_scheduled = True
                    self._loop.schedule(delay, self._start_delayed_events)
                return
            self._queue.popleft()
            role = f"worker{invocation.worker_index}" if invocation else "watchdog"
            name = f"{role}-{len(self.started)}"
            runtime = SimulatedRuntime(self._world, name, invocation, is_function=True)
            runtime.memory_mb = runtime.memory_mb if invocation else WATCHDOG_MEMORY_MB
            if warm_ups:
                previous = warm_ups.pop()
                runtime.host_speeds = previous.host_speeds
                runtime.host_history = previous.host_history
                if previous.has_kernels.is_set():
                    runtime.has_kernels.set()
                runtime.has_invoker = True
            else:
                self._scaling_limit.record_environment(self._loop.now)
                runtime.handler_start_time += self._random.uniform(
                    *self._world.scenario.cold_start_seconds
                )
            self.started.append(runtime)
            self.running.append(runtime)
            self._loop.schedule(runtime.get_remaining_seconds(), runtime.kill)
            runtime.start(self._run_handler(runtime)).add_done_callback(
                partial(self._finish_invocation, runtime)
            )
            if invocation:
                self._world.faults.trigger_faults(runtime, "start", str(invocation.worker_index))

    def _start_delayed_events(self) -> None:
        self._is_start_scheduled = False
        self._start_queued_events()

    async def _run_handler(self, runtime: SimulatedRuntime) -> None:
        try:
            await asyncio.sleep(runtime.handler_start_time - self._loop.now)
            if runtime.invocation:
                start_seconds = runtime.handler_start_time - runtime.start_time
                result = await worker.run_worker(
                    runtime, runtime.invocation, start_seconds, runtime.host_history
                )
                runtime.report = result.report
            else:
                await watchdog.check_active_runs(runtime, runtime.create_client(), runtime.buckets)
        except ScatterfitError:
            pass  # The platform logs a failed invocation and does not retry it.
        except Exception:
            self._world.history.errors.append(traceback.format_exc())

    def _finish_invocation(self, runtime: SimulatedRuntime, _task: asyncio.Task[None]) -> None:
        runtime.end_time = self._loop.now
        runtime.kill()
        has_died = runtime.report is None or runtime.report.error is not None
        self._loop.schedule(INVOKE_LATENCY_SECONDS[1], runtime.has_died.set_result, has_died)
        is_reusable = runtime.has_kernels.is_set() and not has_died
        if runtime.invocation and not has_died and _has_left_for_host(runtime):
            self._warm_ups[runtime.memory_mb].append(runtime)
        elif runtime.invocation and self._world.scenario.has_phases and is_reusable:
            self._exited_workers[runtime.invocation.fleet_index, runtime.memory_mb].append(runtime)
        self.running.remove(runtime)
        self._start_queued_events()


def _has_left_for_host(runtime: SimulatedRuntime) -> bool:
    """Return whether an invocation took part in the choice of hosts, which its reuse affects."""
    is_warm_up = runtime.invocation is not None and runtime.invocation.is_warm_up
    return is_warm_up or bool(runtime.report and runtime.report.decisions)


def _check_encoding(invocation: Invocation) -> None:
    """Like a real handler, reject a value that JSON lacks or that contradicts its annotation."""
    if msgspec.json.decode(msgspec.json.encode(invocation), type=Invocation) != invocation:
        raise ValueError(f"JSON does not preserve {invocation}")
