"""Simulates the training of the fortnight job under slow, dead and missing workers.

    python -m benchmarks.hard_cases                       # All cases: two hours of CPU time.
    python -m benchmarks.hard_cases recorded-speeds --set training.shard_count=16

It prints the time and the bill as multiples of those of even, fault-free workers with the same
seed. The fleets, the round sizes and the CPU times are the planner's. The runs have fewer rounds
than the job and no join, so a single fault weighs more. See journal/real-speeds.md.
"""

import argparse
import dataclasses
import math
import statistics
import sys
from bisect import bisect_right
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise, product
from random import Random
from typing import NamedTuple

from benchmarks import simulate_job
from benchmarks.simulate_targets import create_fortnight_options
from benchmarks.simulated_schedule import install_schedule
from scatterfit.cli.application import parse_overrides
from scatterfit.core.billing import compute_cost
from scatterfit.planner.choice import MEMORY_STEPS_MB
from simulation.faults import STORE_METHODS, Fault
from simulation.world import simulate

PLANNED_OVERRIDES = {"limits.deadline_seconds": 360}
WIDE_OVERRIDES = {
    "training.shard_count": 300,
    "workers.count": 300,
    "model.parameter_count": 10**10,
    "limits.deadline_seconds": 3600,
    "limits.max_cost_usd": 100,
}
WIDE_SCALE = 10
MAX_MEMORY_MB = 3008
DISTURBED_ROUND_COUNT = 3
"""A fault may delay the round in which it occurs, or one of the next two."""


def use_recorded_speeds(scenario, baseline):
    return {"has_recorded_speeds": True}


def lower_quota(scenario, baseline):
    sizes = tuple(size for size in MEMORY_STEPS_MB if scenario.memory_mb < size <= MAX_MEMORY_MB)
    return {"concurrency_quota": scenario.worker_count - 1, "larger_memory_sizes_mb": sizes}


def kill_every_worker(window_seconds):
    fault = Fault("kill", methods=("start",), max_count=math.inf, max_delay_seconds=window_seconds)
    return lambda scenario, baseline: {"faults": (fault,)}


def halve_one_speed(scenario, baseline):
    return {"faults": (Fault("slow_cpu", speed_factor=0.5, at_seconds=baseline.commit_times[1]),)}


def delay_requests(scenario, baseline):
    fault = Fault("late_write", "*", STORE_METHODS, 1.0, probability=0.05, max_count=math.inf)
    return {"faults": (fault,)}


def inject_one_fault(kind, seconds=0.0):
    """The time depends on the seed, so that the seeds meet different phases of a round."""

    def get_changes(scenario, baseline):
        time = Random(scenario.seed).uniform(0.35, 0.75) * baseline.commit_times[-1]
        return {"faults": (Fault(kind, seconds=seconds, at_seconds=time),)}

    return get_changes


def shorten_lifetime(scenario, baseline):
    return {"lifetime_seconds": 30}


class Case(NamedTuple):
    description: str
    get_changes: Callable
    """Returns the fields of the scenario that differ from the fault-free one's."""
    fleet: str = "planned"
    has_single_fault: bool = False


CASES = {
    "recorded-speeds": Case("The recorded speeds", use_recorded_speeds),
    "deaths": Case("Every worker dies within 300 s", kill_every_worker(300)),
    "quota": Case("An unreported quota one below the fleet", lower_quota),
    "wide-deaths": Case("Every worker dies within 900 s", kill_every_worker(900), "wide"),
    "half-speed": Case("One worker at half speed", halve_one_speed),
    "wide-half-speed": Case("One worker at half speed", halve_one_speed, "wide"),
    "late-requests": Case("5% of the requests are 1 s late", delay_requests),
    "short-lifetime": Case("Lifetimes of 30 s", shorten_lifetime),
    "one-death": Case("One death", inject_one_fault("kill"), has_single_fault=True),
    "outage": Case("An outage of 60 s", inject_one_fault("outage", 60), has_single_fault=True),
}


class Outcome(NamedTuple):
    commit_times: list[float]
    cost_usd: float
    digest: str | None
    """None if the run did not succeed, or had an unexpected exception."""
    fault_time: float | None

    def list_round_seconds(self):
        return [end - start for start, end in pairwise(self.commit_times)]

    def get_disturbed_round_seconds(self):
        index = bisect_right(self.commit_times, self.fault_time) - 1
        return max(
            self.list_round_seconds()[index : index + DISTURBED_ROUND_COUNT], default=math.inf
        )


def simulate_case(job_options, seed, case_name=None, baseline=None):
    """Without `case_name`, simulate the even, fault-free workers."""
    scenario = dataclasses.replace(simulate_job.create_scenario(job_options), seed=seed, faults=())
    if case_name:
        scenario = dataclasses.replace(scenario, **CASES[case_name].get_changes(scenario, baseline))
    with install_schedule(job_options):
        world = simulate(scenario)
    history = world.history
    has_succeeded = history.final_state == "succeeded" and not history.errors
    outcome = Outcome(
        commit_times=[snapshot.time for snapshot in world.commit_snapshots],
        cost_usd=compute_cost(world.take_snapshot().usage).total,
        digest=history.status_reads[-1].model_digest if has_succeeded else None,
        fault_time=scenario.faults[0].at_seconds if scenario.faults else None,
    )
    print(
        f"{case_name or 'fault-free'}, {job_options.workers} workers, seed {seed}: "
        f"{history.final_state} in {outcome.commit_times[-1]:.1f} s, ${outcome.cost_usd:.3f}, "
        f"{len(world.functions.started)} invocations, digest {outcome.digest}",
        *filter(None, [history.final_reason, *history.errors[:1]]),
        file=sys.stderr,
        flush=True,
    )
    return outcome


def count_equal_digests(pairs):
    return sum(
        outcome.digest is not None and outcome.digest == baseline.digest
        for outcome, baseline in pairs
    )


def format_values(values, digit_count):
    """Return two cells: the value of each seed, and the worst."""
    listed = ", ".join(f"{value:.{digit_count}f}" for value in values)
    return f"{listed} | **{max(values):.{digit_count}f}**"


def print_multiples(results, fleets):
    print("\n| Case | Workers | Time | Worst | Bill | Worst | Fault-free digest |")
    print("| --- | --- | --- | --- | --- | --- | --- |")
    for name, pairs in results.items():
        case = CASES[name]
        times = [
            outcome.commit_times[-1] / baseline.commit_times[-1] for outcome, baseline in pairs
        ]
        bills = [outcome.cost_usd / baseline.cost_usd for outcome, baseline in pairs]
        print(
            f"| {case.description} | {fleets[case.fleet].workers} | {format_values(times, 2)} | "
            f"{format_values(bills, 2)} | {count_equal_digests(pairs)} of {len(pairs)} |"
        )


def print_disturbed_rounds(results):
    print("\n| Fault | Its round, s | Worst | Longer than the median round, s | Worst |")
    print("| --- | --- | --- | --- | --- |")
    for name, pairs in results.items():
        if not CASES[name].has_single_fault:
            continue
        seconds = [outcome.get_disturbed_round_seconds() for outcome, _ in pairs]
        medians = [statistics.median(baseline.list_round_seconds()) for _, baseline in pairs]
        delays = [value - median for value, median in zip(seconds, medians, strict=True)]
        description = CASES[name].description
        print(f"| {description} | {format_values(seconds, 1)} | {format_values(delays, 1)} |")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=f"any of {', '.join(CASES)}; default: all")
    parser.add_argument("--seed-count", type=int, default=5)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--round-count", type=int, default=32, help="of the planned fleet")
    parser.add_argument("--wide-round-count", type=int, default=10, help="of 300 workers")
    parser.add_argument("--set", action="append", help="KEY=VALUE, for the planned fleet's job")
    parser.add_argument("--processes", type=int, default=None, help="default: one per core")
    options = parser.parse_args()
    if unknown_names := sorted(set(options.cases) - set(CASES)):
        parser.error(f"cases has the unknown names {unknown_names}")
    return options


def plan_fleet(name, options):
    if name == "wide":
        return create_fortnight_options(options.wide_round_count, WIDE_OVERRIDES, WIDE_SCALE)
    overrides = PLANNED_OVERRIDES | dict(parse_overrides(options.set))
    return create_fortnight_options(options.round_count, overrides)


def main():
    options = parse_options()
    case_names = options.cases or list(CASES)
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    fleet_names = sorted({CASES[name].fleet for name in case_names})
    fleets = {name: plan_fleet(name, options) for name in fleet_names}
    # A new process for each run returns the memory of the previous one.
    with ProcessPoolExecutor(options.processes, max_tasks_per_child=1) as executor:
        baselines = {
            (fleet, seed): executor.submit(simulate_case, fleets[fleet], seed)
            for fleet, seed in product(fleets, seeds)
        }
        runs = {name: [] for name in case_names}
        for name, seed in product(case_names, seeds):
            fleet = CASES[name].fleet
            baseline = baselines[fleet, seed].result()
            future = executor.submit(simulate_case, fleets[fleet], seed, name, baseline)
            runs[name].append((future, baseline))
    results = {
        name: [(future.result(), baseline) for future, baseline in pairs]
        for name, pairs in runs.items()
    }
    for name, job in fleets.items():
        outcomes = [baselines[name, seed].result() for seed in seeds]
        print(
            f"Simulated, {job.workers} workers of {job.memory_mb} MB, {job.rounds} rounds, a "
            f"checkpoint every {job.checkpoint_interval}. Without faults: "
            f"{statistics.mean(outcome.commit_times[-1] for outcome in outcomes):.0f} s, "
            f"${statistics.mean(outcome.cost_usd for outcome in outcomes):.3f} at list prices."
        )
    print_multiples(results, fleets)
    print_disturbed_rounds(results)
    sys.exit(int(any(count_equal_digests(pairs) < len(pairs) for pairs in results.values())))


if __name__ == "__main__":
    main()
