"""Compares the bill with `limits.max_cost_usd` over simulated fleet shapes and faults.

Run it from the repository root: `python -m benchmarks.simulate_limits --help`.
"""

import argparse
import itertools
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from simulation.limit_scenarios import FAULT_PROFILES, SHAPES, create_cost_scenario
from simulation.world import simulate


def measure_cost_ratio(seconds, case):
    scenario = create_cost_scenario(*case, seconds)
    world = simulate(scenario)
    history = world.history
    violations = history.limit_violations + [error.splitlines()[-1] for error in history.errors]
    if not world.limits.is_stopped_for_cost():
        violations.append(f"ended with {history.final_reason}")
    return world.limits.compute_bill() / scenario.limits.max_cost_usd, violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed-count", type=int, default=5, help="for each shape and profile")
    parser.add_argument(
        "--seconds", type=float, default=90, help="the fleet time that the limit buys"
    )
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--faults", nargs="+", choices=FAULT_PROFILES, default=FAULT_PROFILES)
    parser.add_argument("--processes", type=int, default=None, help="default: one per core")
    options = parser.parse_args()
    seeds = range(options.seed_count)
    cases = list(itertools.product(options.shapes, options.faults, seeds))
    with ProcessPoolExecutor(options.processes) as executor:
        results = executor.map(partial(measure_cost_ratio, options.seconds), cases)
        outcomes = dict(zip(cases, results, strict=True))
    print("The lowest and the highest bill, as a multiple of max_cost_usd:\n")
    print("| Fleet |", " | ".join(options.faults), "|\n|" + " --- |" * (1 + len(options.faults)))
    for shape in options.shapes:
        ratios = [[outcomes[shape, name, seed][0] for seed in seeds] for name in options.faults]
        print(f"| {shape} |", " | ".join(f"{min(r):.2f} to {max(r):.2f}" for r in ratios), "|")
    failed_cases = [case for case in cases if outcomes[case][1]]
    for case in failed_cases:
        print(case, outcomes[case][1])
    print(f"\n{len(failed_cases)} of {len(cases)} simulated runs have a violation")
    sys.exit(1 if failed_cases else 0)


if __name__ == "__main__":
    main()
