"""Compares policies that choose and replace hosts, in a model of a run's rounds.

    python -m benchmarks.real_speeds.host_choice --worker-count 16

This does not run the worker, as `worker_policies.py` does. A round is two barriers and a fixed
time. The hosts come from the fitted model, and again from the recorded traces.
Time and function bill are multiples of those of even hosts. See journal/real-speeds.md.
"""

import argparse
import math
import statistics
from dataclasses import dataclass
from random import Random

import numpy as np

from benchmarks.real_speeds.tails import read_recorded_runs
from scatterfit.core.function_hosts import HostSpeeds, Slowdowns

ROUND_COUNT = 96
COMPUTE_SECONDS = 1.6
CONTRIBUTION_UPLOAD_SECONDS = 0.15
MERGE_SECONDS = 0.3
RESPONSE_UPLOAD_SECONDS = 0.35
FIXED_SECONDS = 0.6
"""These are assumed, for rounds of 3 s on sampled rows."""
COLD_START_SECONDS = 1.5
SLICE_LOAD_SECONDS = 6.0
RECORDED_ROUND_SECONDS = 6.4


@dataclass(frozen=True)
class Policy:
    description: str
    extra_fraction: float = 0.0
    """The further invocations at the start, relative to the fleet. The slowest ones exit."""
    probe_seconds: float = 9.0
    """How long all of them are timed. It is billed for the further ones, and delays nothing."""
    spare_count: int = 0
    """The most invocations beside the fleet at any time."""
    has_standing_spares: bool = False
    """If not, a spare is invoked only when a worker is slow."""
    slow_ratio: float = 1.2
    """A worker is replaced if its mean slowdown exceeds the fleet's median by this factor."""
    window_round_count: int = 4
    """The time constant of that moving average."""
    switch_seconds: float = 0.3
    """What the fleet waits when a loaded spare takes an index."""
    has_warm_starts: bool = False
    """Whether an invocation gets the host that was released last."""


POLICIES = [
    Policy("No choice"),
    *(Policy(f"Start {f:.0%} more, time them for 9 s", f) for f in (0.25, 0.5, 1, 2)),
    *(Policy(f"Start 100% more, time them for {s} s", 1, s) for s in (3, 30)),
    *(Policy(f"Spares on demand, at most {n}", spare_count=n) for n in (1, 2, 4)),
    Policy("Two standing spares", spare_count=2, has_standing_spares=True),
    Policy("**Start 100% more, and two spares on demand**", 1, spare_count=2),
    Policy("The same with 50% more", 0.5, spare_count=2),
    Policy("The same with standing spares", 1, spare_count=2, has_standing_spares=True),
    *(Policy(f"The same from a ratio of {r}", 1, spare_count=2, slow_ratio=r) for r in (1.1, 1.5)),
    *(
        Policy(f"The same with a window of {n}", 1, spare_count=2, window_round_count=n)
        for n in (1, 16)
    ),
    Policy("The same if a switch stops the fleet for 4 s", 1, spare_count=2, switch_seconds=4),
    Policy("The same if released hosts are reused", 1, spare_count=2, has_warm_starts=True),
]


class RecordedSpeeds:
    """Replays one worker index of a recorded run from a random round, forward and then backward."""

    def __init__(self, traces, generator):
        trace = generator.choice(traces)
        self._trace = trace + trace[::-1]
        self._offset = generator.uniform(0, len(self._trace))

    def get_slowdowns(self, now):
        return self._trace[int(self._offset + now / RECORDED_ROUND_SECONDS) % len(self._trace)]


def read_traces():
    traces = []
    for run in read_recorded_runs().values():
        compute, merge, upload = (
            run[name] / np.median(run[name], axis=1, keepdims=True)
            for name in ("training", "merge", "upload")
        )
        by_worker = np.stack([compute, merge, np.maximum(upload, 1)]).T.tolist()
        traces += [[Slowdowns(*values) for values in trace] for trace in by_worker]
    return traces


class Invocation:
    def __init__(self, speeds, start_time):
        self.speeds = speeds
        self.ready_time = start_time + COLD_START_SECONDS
        self.sample_count = 0
        self.mean_slowdown = math.inf
        self.replaced = None
        """The worker whose slice this spare loads until `ready_time`."""

    def record_speed(self, now, window_round_count):
        slowdown = self.speeds.get_slowdowns(now).compute
        self.sample_count += 1
        previous = slowdown if self.sample_count == 1 else self.mean_slowdown
        weight = 1 / min(self.sample_count, window_round_count)
        self.mean_slowdown = previous + weight * (slowdown - previous)


class ModelledRun:
    def __init__(self, policy, worker_count, create_speeds):
        self.now = 0.0
        self.billed_seconds = 0.0
        self.invocation_count = 0
        self._policy = policy
        self._create_speeds = create_speeds
        self._released_speeds = []
        self._spares = []
        self._workers = self._choose_workers(worker_count)
        self.start_time = self.now

    def run_round(self):
        start_time = self.now
        for invocation in [*self._workers, *self._spares]:
            if invocation in self._workers or invocation.ready_time <= self.now:
                invocation.record_speed(self.now, self._policy.window_round_count)
        self.now += max(
            COMPUTE_SECONDS * slowdowns.compute + CONTRIBUTION_UPLOAD_SECONDS * slowdowns.upload
            for slowdowns in self._list_slowdowns()
        )
        self.now += FIXED_SECONDS + max(
            MERGE_SECONDS * slowdowns.merge + RESPONSE_UPLOAD_SECONDS * slowdowns.upload
            for slowdowns in self._list_slowdowns()
        )
        billed_count = len(self._workers) + len(self._spares)
        self._switch_loaded_spares()
        self.billed_seconds += billed_count * (self.now - start_time)
        self._assign_spares()

    def _list_slowdowns(self):
        return [worker.speeds.get_slowdowns(self.now) for worker in self._workers]

    def _invoke(self):
        self.invocation_count += 1
        if self._policy.has_warm_starts and self._released_speeds:
            return Invocation(self._released_speeds.pop(), self.now)
        return Invocation(self._create_speeds(self.now), self.now)

    def _choose_workers(self, worker_count):
        policy = self._policy
        extra_count = round(policy.extra_fraction * worker_count)
        invocations = [self._invoke() for _ in range(worker_count + extra_count)]
        while self.now < policy.probe_seconds:
            for invocation in invocations:
                invocation.record_speed(self.now, math.inf)
            self.now += 3
        self.billed_seconds += extra_count * (COLD_START_SECONDS + policy.probe_seconds)
        invocations.sort(key=lambda invocation: invocation.mean_slowdown)
        self._released_speeds += [invocation.speeds for invocation in invocations[worker_count:]]
        return invocations[:worker_count]

    def _switch_loaded_spares(self):
        loaded = [s for s in self._spares if s.replaced and s.ready_time <= self.now]
        for spare in loaded:
            self._spares.remove(spare)
            self._workers[self._workers.index(spare.replaced)] = spare
            self._released_speeds.append(spare.replaced.speeds)
        self.now += self._policy.switch_seconds if loaded else 0

    def _assign_spares(self):
        """A timed spare that is near the fleet's median replaces the slowest worker, or exits."""
        policy = self._policy
        median = statistics.median(worker.mean_slowdown for worker in self._workers)
        replaced = [spare.replaced for spare in self._spares if spare.replaced]
        slow_workers = sorted(
            (
                w
                for w in self._workers
                if w.mean_slowdown > policy.slow_ratio * median and w not in replaced
            ),
            key=lambda worker: worker.mean_slowdown,
        )
        for spare in [s for s in self._spares if s.sample_count and not s.replaced]:
            is_fast = spare.mean_slowdown <= math.sqrt(policy.slow_ratio) * median
            if is_fast and slow_workers:
                spare.replaced = slow_workers.pop()
                spare.ready_time = self.now + SLICE_LOAD_SECONDS
            elif not (is_fast and policy.has_standing_spares):
                self._spares.remove(spare)
                self._released_speeds.append(spare.speeds)
        needed_count = len(slow_workers) + sum(bool(spare.replaced) for spare in self._spares)
        count = (
            policy.spare_count
            if policy.has_standing_spares
            else min(policy.spare_count, needed_count)
        )
        self._spares += [self._invoke() for _ in range(count - len(self._spares))]


def measure_policy(policy, worker_count, seed_count, create_speeds):
    """Return table cells: the mean and the 95th percentile of the time, the bill and the starts."""
    upload_seconds = CONTRIBUTION_UPLOAD_SECONDS + RESPONSE_UPLOAD_SECONDS
    even_seconds = ROUND_COUNT * (COMPUTE_SECONDS + MERGE_SECONDS + FIXED_SECONDS + upload_seconds)
    times, bills, extra_counts = [], [], []
    for seed in range(seed_count):
        generator = Random(seed)

        def create_host(now, generator=generator):
            return create_speeds(Random(generator.getrandbits(64)), now)

        run = ModelledRun(policy, worker_count, create_host)
        for _ in range(ROUND_COUNT):
            run.run_round()
        times.append((run.now - run.start_time) / even_seconds)
        bills.append(run.billed_seconds / worker_count / even_seconds)
        extra_counts.append(run.invocation_count - worker_count)
    return (
        f"{np.mean(times):.2f} ({np.quantile(times, 0.95):.2f}) | {np.mean(bills):.2f} | "
        f"{np.mean(extra_counts):.0f}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker-count", type=int, default=16)
    parser.add_argument("--seed-count", type=int, default=40)
    options = parser.parse_args()
    traces = read_traces()
    sources = HostSpeeds, lambda generator, _: RecordedSpeeds(traces, generator)
    columns = "time (p95) | Bill | Further invocations"
    print(f"| Policy | Model: {columns} | Traces: {columns} |\n{'| --- ' * 7}|")
    for policy in POLICIES:
        cells = (
            measure_policy(policy, options.worker_count, options.seed_count, s) for s in sources
        )
        print(f"| {policy.description} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
