"""Seeded faults. The same rule describes a scripted fault and a random one."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from fnmatch import fnmatchcase
from typing import TYPE_CHECKING, Literal

from scatterfit.config.faults import FAULT_METHODS

if TYPE_CHECKING:
    from simulation.runtime import SimulatedRuntime
    from simulation.world import World

WRITES = ("create", "put")
READS = ("get", "head", "list")
STORE_METHODS = (*WRITES, *READS, "delete")

FAULT_KINDS = (*FAULT_METHODS, "kill_all", "orphaned_write", "slow_cpu", "slow_link", "partition")
"""The emulator's faults, the death of all invocations, a dead worker's late write whose key is
deleted just before it arrives, a slow invocation, and one that cannot reach a bucket. See
docs/design/fault-testing.md."""
PROCESS_FAULTS = {"kill", "pause", "cut_off", "clock_skew", "slow_cpu", "slow_link", "partition"}
WORKER_FAULTS = {*PROCESS_FAULTS, "kill_all", "orphaned_write"}
PLATFORM_FAULTS = {
    "kill_all",
    "slow_down",
    "outage",
    "store_restart",
    "full_disk",
    "changed_object",
}
"""A fault that is in neither set changes only the request that triggers it."""
OBJECT_FAULTS = {"corrupt_object", "deleted_object", "not_found"}
LATE_FAULTS = {"late_write", "orphaned_write"}
ERROR_FAULTS = {"internal_error", "reset"}


@dataclass(frozen=True)
class Fault:
    """Triggered by matching requests or, with `at_seconds`, by the clock."""

    kind: str
    key: str = "*"
    """A glob that the end of the key matches, such as `0002/*/contribution-0003`."""
    methods: tuple[str, ...] = ("create",)
    """Store methods, `invoke`, or `start` for a worker's start. Their key is the worker index."""
    seconds: float = 0.0
    probability: float = 1.0
    skip_count: int = 0
    """The number of matching requests before the first fault."""
    max_count: float = 1
    active_seconds: tuple[float, float] = (0.0, math.inf)
    """Only the requests between these two times can match."""
    max_delay_seconds: float = 0.0
    """A process fault begins at a uniform random time up to this long after its trigger."""
    at_seconds: float | None = None
    """A process fault at a fixed time selects a random worker, and an object fault an object."""
    bucket: str | None = None
    """The bucket that a `partition` makes unreachable for the rest of the invocation."""
    speed_factor: float = 0.1
    """The part of its speed that `slow_cpu` or `slow_link` leaves to an invocation."""
    timing: Literal["before", "after"] = "before"
    """Whether a kill or an error precedes or follows the execution of the request."""

    def __post_init__(self) -> None:
        if self.kind not in FAULT_KINDS:
            raise ValueError(f"kind = {self.kind!r} is not a fault")

    def matches_key(self, key: str) -> bool:
        return self.key == "*" or fnmatchcase(f"/{key}", f"*/{self.key}")

    @property
    def is_request_fault(self) -> bool:
        """Whether the receiver of the triggering request executes the fault."""
        return self.timing == "after" or self.kind not in PROCESS_FAULTS | PLATFORM_FAULTS


class FaultInjector:
    def __init__(self, world: World) -> None:
        self.counts: Counter[str] = Counter()
        """The number of injected faults of each kind."""
        self._world = world
        self._random = world.create_random("faults")
        self._match_counts: Counter[int] = Counter()
        self._trigger_counts: Counter[int] = Counter()
        self._rules: dict[str, list[tuple[int, Fault]]] = defaultdict(list)
        for index, fault in enumerate(world.scenario.faults):
            if fault.at_seconds is not None:
                world.loop.schedule(fault.at_seconds, self._apply_fault, fault, None)
            else:
                for method in fault.methods:
                    self._rules[method].append((index, fault))

    def trigger_faults(self, agent: SimulatedRuntime, method: str, key: str) -> Fault | None:
        """Apply the faults that a request triggers. Return the one that changes it, if any."""
        if self._world.loop.now > self._world.scenario.fault_end_seconds:
            return None
        for index, fault in self._rules[method]:
            if not fault.active_seconds[0] <= self._world.loop.now <= fault.active_seconds[1]:
                continue
            if fault.probability < 1 and self._random.random() >= fault.probability:
                continue
            if fault.kind in WORKER_FAULTS and not agent.is_function:
                continue
            if self._trigger_counts[index] >= fault.max_count:
                continue
            if not fault.matches_key(key):
                continue
            self._match_counts[index] += 1
            if self._match_counts[index] <= fault.skip_count:
                continue
            self._trigger_counts[index] += 1
            if fault.is_request_fault:
                if fault.kind not in OBJECT_FAULTS:  # These count only if they find an object.
                    self.counts[fault.kind] += 1
                return fault
            if fault.max_delay_seconds:
                delay = self._random.uniform(0, fault.max_delay_seconds)
                self._world.loop.schedule(delay, self._apply_fault, fault, agent)
            else:
                self._apply_fault(fault, agent)
        return None

    def _apply_fault(self, fault: Fault, agent: SimulatedRuntime | None) -> None:
        if fault.kind in OBJECT_FAULTS:
            self._world.damage.damage_random_object(fault)
        elif fault.kind in PLATFORM_FAULTS:
            self._apply_platform_fault(fault)
        else:
            if agent is None and (workers := self._world.functions.list_running_workers()):
                agent = self._random.choice(workers)
            if agent is not None and agent.is_alive:
                self._apply_process_fault(fault, agent)

    def _apply_process_fault(self, fault: Fault, agent: SimulatedRuntime) -> None:
        self.counts[fault.kind] += 1
        match fault.kind:
            case "kill":
                agent.kill()
            case "pause":
                agent.pause(fault.seconds)
            case "cut_off":
                agent.cut_off_end_time = self._world.loop.now + fault.seconds
            case "partition":
                agent.unreachable_bucket = fault.bucket
            case "slow_cpu":
                agent.processor.scale_speed(fault.speed_factor)
            case "slow_link":
                agent.uplink.scale_speed(fault.speed_factor)
                agent.downlink.scale_speed(fault.speed_factor)
            case "clock_skew":
                agent.clock_offset_seconds += fault.seconds

    def _apply_platform_fault(self, fault: Fault) -> None:
        world = self._world
        self.counts[fault.kind] += 1
        match fault.kind:
            case "kill_all":
                for running in list(world.functions.running):
                    running.kill()
            case "changed_object":
                world.damage.change_logs(fault)
            case _:
                end_times = world.store.fault_end_times
                end_time = world.loop.now + fault.seconds
                end_times[fault.kind] = max(end_times.get(fault.kind, -math.inf), end_time)
