"""Checks `max_cost_usd` and `stall_timeout_seconds` against what the simulated platform saw."""

from __future__ import annotations

import re
from collections import Counter, defaultdict
from typing import TYPE_CHECKING, Any

from scatterfit.core.billing import RequestCounts, Usage, compute_cost
from scatterfit.protocol.topology import Step, Task
from simulation.checker.formats import OUTPUT_KEY, decode_record
from simulation.history import Request

if TYPE_CHECKING:
    from simulation.runtime import SimulatedRuntime
    from simulation.world import World

MIN_COST_RATIO = 0.8
MAX_COST_RATIO = 1.2
MAX_STALL_DELAY_SECONDS = 30.0
MAX_RESTART_GRACE_SECONDS = 10.0
PROGRESS_KEY = re.compile(r"/(rounds|versions|manifests|replays)/|/result\.json")
COMMIT_KEY = re.compile(r"/manifests/(-?\d+)")


class LimitMonitor:
    def __init__(self, world: World) -> None:
        self.billed_clients = {"client-0"}
        """The submitter and its followers. As on the emulator, other commands and the scheduled
        watchdog are not part of a run's bill."""
        self.progress_time = 0.0
        """The time of the last stored output, commit, resume, or work of a first attempt."""
        self._running_reads: list[tuple[float, float]] = []
        """When a client saw the run as running, and the seconds without progress by then."""
        self._world = world
        self._attempt_agents: dict[tuple[Task, bool], list[str]] = defaultdict(list)
        self._uploaded_tasks: set[tuple[Task, bool]] = set()
        self._latest_version = world.scenario.first_round_index - 1
        self._generation = 0
        self._replayed_rounds = range(0)
        self._start_epoch = 0
        self._retry_time = 0.0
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
        if match := COMMIT_KEY.search(request.key):
            self._latest_version = max(self._latest_version, int(match[1]))
        elif request.key.endswith("/result.json"):
            self._latest_version = max(self._latest_version, self._world.scenario.round_count + 1)
        if PROGRESS_KEY.search(request.key):
            self.progress_time = request.time
        elif "/control/" in request.key:
            self._observe_control(decode_record(request.body).fields, request.time)

    def count_attempt(self, task: Task, agent: SimulatedRuntime) -> int:
        """Count an attempt of `task` that has received rows, and return its index."""
        agents = self._attempt_agents[self._identify_task(task, agent)]
        agents.append(agent.name)
        return len(agents) - 1

    def observe_upload(self, key: str, agent: SimulatedRuntime) -> None:
        """A first attempt transfers its output once, even if the store never accepts it."""
        if match := OUTPUT_KEY.search(key):
            task = Task(int(match[1]), Step(match[2]), int(key.rpartition("-")[2]))
            task_id = self._identify_task(task, agent)
            is_first = self._attempt_agents[task_id][:1] in ([], [agent.name])
            if is_first and task_id not in self._uploaded_tasks and not self._is_obsolete(task):
                self._uploaded_tasks.add(task_id)
                self.progress_time = self._world.loop.now

    def observe_rows(self, task: Task, attempt_index: int, start_time: float) -> None:
        """Note that an attempt has been consuming a batch of rows since `start_time`."""
        if (
            task.round_index > self._latest_version + 1
            or self._is_obsolete(task)
            or attempt_index > 1
        ):
            return
        now = self._world.loop.now
        if attempt_index == 0:
            self.progress_time = now
        else:  # The first retry only stops the clock.
            self.progress_time += now - max(start_time, self.progress_time, self._retry_time)
            self._retry_time = now
        self._running_reads = [read for read in self._running_reads if read[0] < start_time]

    def _is_obsolete(self, task: Task) -> bool:
        index = task.round_index
        return index <= self._latest_version and index not in self._replayed_rounds

    def _identify_task(self, task: Task, agent: SimulatedRuntime) -> tuple[Task, bool]:
        """A worker from before a resume uses up no attempt of the resumed run."""
        invocation = agent.invocation
        return task, invocation is not None and invocation.launch_epoch >= self._start_epoch

    def _observe_control(self, fields: dict[str, Any], time: float) -> None:
        if replay := fields["replay"]:
            self._replayed_rounds = range(
                replay["first_round_index"], replay["last_round_index"] + 1
            )
        is_launch = fields["launch_epoch"] == fields["epoch"]
        # A submission, a resume, a repair or a change of fleets.
        is_start = is_launch and not (fields["restart_count"] or "with phase" in fields["reason"])
        if is_start:
            self._start_epoch = fields["epoch"]
            self.progress_time = time
        elif is_launch and fields["restart_count"] == 1:
            self._restart_time = time
        if is_start or fields["generation"] > self._generation:  # New keys mean new tasks.
            self._generation = fields["generation"]
            self._attempt_agents.clear()
            self._uploaded_tasks.clear()

    def observe_running_state(self, time: float) -> None:
        """Note that a client had not reported a stall by `time`."""
        # The watchdog restarts a fleet once however late it is, so it is no longer overdue.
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
            short_lived_bytes=world.store.short_lived_bytes,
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
        timeout_seconds = scenario.limits.stall_timeout_seconds
        if self.max_running_idle_seconds > timeout_seconds + MAX_STALL_DELAY_SECONDS:
            violations.append(f"still running {self.max_running_idle_seconds:.0f} s after progress")
        return violations
