"""Prints the planner's fleets for the full-size jobs. All figures are projected, at list prices.

python -m benchmarks.plan_targets
python -m benchmarks.plan_targets fortnight --steps --set training.shard_count=64
"""

import argparse

from benchmarks.full_size_jobs import resolve_full_size_job
from scatterfit.cli.application import parse_overrides
from scatterfit.cli.display import format_bill, format_requests
from scatterfit.planner.environment import LAMBDA_ENVIRONMENT, Environment
from scatterfit.planner.plans import create_plan

LARGE_FLEET = {"training.shard_count": 300, "workers.count": 300, "workers.memory_mb": 3008}
TARGETS = {
    "fortnight": ("fortnight", {}, 1),
    "calder": ("calder", {}, 1),
    "calder-fast": ("calder", {"limits.deadline_seconds": 55}, 1),
    "calder-300": ("calder", LARGE_FLEET, 1),
    "calder-deepfm": ("calder", {"model.type": "deepfm", "limits.deadline_seconds": 600}, 1),
    "calder-tenfold": ("calder", {"limits.deadline_seconds": 900}, 10),
}
"""The job, its overrides and its scale."""


def print_plan(name, plan, has_steps):
    print(
        f"{name}: {plan.shard_count} shards, {plan.round_count} rounds, {plan.worker_count} x "
        f"{plan.memory_mb} MB (peak {plan.peak_memory_mb}), {plan.update}, "
        f"{plan.total_seconds:.0f} s (run {plan.wall_seconds:.0f}), {format_bill(plan.cost_usd)}"
    )
    for fleet in plan.fleets if len(plan.fleets) > 1 else ():
        print(
            f"  {fleet.stage}: {fleet.worker_count} x {fleet.memory_mb} MB (peak "
            f"{fleet.peak_memory_mb}), {fleet.seconds:.0f} s, ${fleet.cost_usd:.4f}"
        )
    if has_steps:
        print(", ".join(f"{step} {seconds:.1f}" for step, seconds in plan.step_seconds.items()))
        print(format_requests(plan.requests))
    if has_steps and plan.join_cost_usd:
        print("join:", format_bill(plan.join_cost_usd))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(TARGETS), help=" ".join(TARGETS))
    parser.add_argument("--set", action="append", help="KEY=VALUE, as for `scatterfit plan`")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the row count")
    parser.add_argument("--steps", action="store_true", help="also print the time of each step")
    parser.add_argument("--aws", action="store_true", help="assume Lambda's CPU, and TLS")
    options = parser.parse_args()
    environment = LAMBDA_ENVIRONMENT if options.aws else Environment()
    for name in options.names:
        job_name, overrides, scale = TARGETS[name]
        overrides = overrides | dict(parse_overrides(options.set))
        job, inputs = resolve_full_size_job(job_name, environment, overrides, scale * options.scale)
        print_plan(name, create_plan(job, inputs, environment), options.steps)


if __name__ == "__main__":
    main()
