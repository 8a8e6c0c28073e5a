"""Compares the tails of simulated runs on hosts with recorded speeds with those of the real runs.

    python -m benchmarks.real_speeds.fidelity

It simulates the first recorded run on the production worker: 48 workers of 1,769 MB, whose median
tasks take as long as they did there. It exits with 1 if a statistic is over 20% from that run's.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from benchmarks import simulate_job
from benchmarks.real_speeds import tails

TOLERANCE = 0.2
TAIL_SHARE = "The tail's share of the rounds' time"
RECORDED_TAIL_SHARE = ((461 - 272) + (252 - 132)) / (461 + 252)
"""From the seconds at which 90% and all of the first run's contributions and merges had ended."""
ROUND_INPUT_GB = 391 / 111
RECORDED_JOB = {
    "shards": 48,
    "max_one_level_shards": 48,
    "memory_mb": 1769,
    "lifetime_seconds": 675,  # What the join left of the first invocations' 900 s.
    "buckets": 23,
    "input_buckets": 24,
    "schedule": "equal",
    "pilot_fraction": 0,
    "holdout_gb": 0.15,
    "checkpoint_interval": 16,
    "contribution_mb": 13,
    "request_mb": 4,
    "response_mb": 27,
    "slice_mb": 150,
    "delta_mb": 0,
    "parse_seconds": 0.5,
    "train_seconds": 1.3,
    "encode_seconds": 0.1,
    "list_seconds": 0.1,
    "merge_seconds": 0.17,
    "gather_seconds": 0.1,
    "byte_scale": 1024,
    "host_speeds": "recorded",
}
"""The sizes and CPU times give the first run's median times of training, merges and uploads."""


def simulate_run(round_count, seed):
    parser = simulate_job.create_parser()
    parser.set_defaults(
        **RECORDED_JOB, seed=seed, rounds=round_count, input_gb=ROUND_INPUT_GB * round_count
    )
    world = simulate_job.run_simulation(parser.parse_args([]))
    reports = [runtime.report for runtime in world.functions.started if runtime.report]
    seconds = tails.collect_task_seconds(reports, round_count)
    tail_share = tails.measure_tail_share(tails.collect_end_times(reports, round_count))
    medians = ", ".join(f"{name} {np.median(array):.2f} s" for name, array in seconds.items())
    end_time = world.commit_snapshots[-1].time
    print(f"seed {seed}: {end_time:.0f} s, {len(reports)} invocations, medians: {medians}")
    return tails.measure_tails(seconds) | {TAIL_SHARE: tail_share}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed-count", type=int, default=5)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--round-count", type=int, default=111, help="6 minutes for each seed")
    parser.add_argument("--processes", type=int, default=None, help="default: one per core")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    with ProcessPoolExecutor(options.processes) as executor:
        simulated = list(executor.map(partial(simulate_run, options.round_count), seeds))
    recorded = {name: tails.measure_tails(run) for name, run in tails.read_recorded_runs().items()}
    first_run = recorded.pop("defaults") | {TAIL_SHARE: RECORDED_TAIL_SHARE}
    print("| Statistic | First run | Other runs | Simulated mean | Simulated range | Error |")
    print("| --- | --- | --- | --- | --- | --- |")
    errors = []
    for name, expected in first_run.items():
        values = [statistics[name] for statistics in simulated]
        others = ", ".join(f"{run[name]:.2f}" for run in recorded.values() if name in run)
        errors.append(np.mean(values) / expected - 1)
        print(
            f"| {name} | {expected:.2f} | {others} | {np.mean(values):.2f} | "
            f"{min(values):.2f} to {max(values):.2f} | {errors[-1]:+.0%} |"
        )
    sys.exit(int(max(map(abs, errors)) > TOLERANCE))


if __name__ == "__main__":
    main()
