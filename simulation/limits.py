"""Checks `max_cost_usd` and `stall_timeout_seconds` against what the simulated platform saw."""

from __future__ import annotations

import re
from collections import Counter
from typing import TYPE_CHECKING

from scatterfit.core.billing import RequestCounts, Usage, compute_cost
from simulation.history import Request

if TYPE_CHECKING:
    from simulation.world import World

MIN_COST_RATIO = 0.8
MAX_COST_RATIO = 1.2
MAX_STALL_DELAY_SECONDS = 30.0
MAX_RESTART_GRACE_SECONDS = 10.0
PROGRESS_KEY = re.compile(r"/(rounds|versions|manifests|replays)/|/result\.json")


class LimitMonitor:
    def __init__(self, world: World) -> None:
        self.billed_clients = {"client-0"}
        """The submitter and its followers. As on the emulator, other commands and the scheduled
        watchdog are not part of a run's bill."""
        self.progress_time = 0.0
        """The time of the last stored output, commit or resume."""
        self._running_reads: list[tuple[float, float]] = []
        """When a client saw the run as running, and the seconds without progress by then."""
        self._world = world
        workload = world.scenario.workload
        self._task_seconds = workload.train_seconds
        """The work inside a task is progress too, and the store does not see it."""
        self._restart_time = 0.0
        self._request_counts: Counter[str] = Counter()

    @property
    def max_running_idle_seconds(self) -> float:
        """The longest time without progress at which a client still saw the run as running."""
        return max((idle_seconds for _, idle_seconds in self._running_reads), default=0.0)

    def observe_request(self, request: Request) -> None:
        is_billed = request.agent.startswith("worker") or request.agent in self.billed_clients
        if is_billed and request.status < 500:
            self._request_counts[request.method] += 1
        if request.body is None:
            return
        is_launch = "/control/" in request.key and b'"state":"running"' in request.body
        if is_launch and b'"all workers died"' in request.body:
            if b'"restart_count":1,' in request.body:
                self._restart_time = request.time
        elif is_launch or PROGRESS_KEY.search(request.key):
            self.progress_time = request.time
            # During the task that stored this output, the run was running again.
            start_time = request.time - (0.0 if is_launch else self._task_seconds)
            while self._running_reads and self._running_reads[-1][0] > start_time:
                self._running_reads.pop()

    def observe_running_state(self, time: float) -> None:
        """Note that a client had not reported a stall by `time`."""
        # The watchdog restarts a fleet once however late it is, which ends a derived stall.
        if time > self._restart_time + MAX_RESTART_GRACE_SECONDS:
            self._running_reads.append((time, time - self.progress_time))

    def compute_bill(self) -> float:
        world = self._world
        counts = self._request_counts
        workers = [runtime for runtime in world.functions.started if runtime.invocation]
        usage = Usage(
            requests=RequestCounts(
                put=counts["create"] + counts["put"],
                get=counts["get"] + counts["head"],
                list=counts["list"],
            ),
            stored_bytes=world.store.stored_bytes,
            invocation_count=len(workers),
            gb_seconds=sum(
                ((w.end_time or world.loop.now) - w.start_time) * w.memory_mb / 1024
                for w in workers
            ),
        )
        return compute_cost(usage).total

    def is_stopped_for_cost(self) -> bool:
        return "max_cost_usd =" in (self._world.history.final_reason or "")

    def list_violations(self) -> list[str]:
        scenario = self._world.scenario
        violations = []
        ratio = self.compute_bill() / scenario.limits.max_cost_usd
        if ratio > MAX_COST_RATIO or (ratio < MIN_COST_RATIO and self.is_stopped_for_cost()):
            violations.append(f"the run ended at {ratio:.2f} times max_cost_usd")
        timeout_seconds = scenario.limits.stall_timeout_seconds + self._task_seconds
        if self.max_running_idle_seconds > timeout_seconds + MAX_STALL_DELAY_SECONDS:
            violations.append(f"still running {self.max_running_idle_seconds:.0f} s after progress")
        return violations
