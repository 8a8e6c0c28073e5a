"""Simulates the Calder job with one lever of the exchange turned off at a time.

Run it from the repository root: `python -m benchmarks.exchange_levers [LEVER...]`.
"""

import argparse
import contextlib
import math
import statistics
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from unittest.mock import patch

from benchmarks import simulate_job
from scatterfit.core.billing import compute_cost
from simulation.world import simulate

FLOAT32 = "--contribution-mb 59 --partial-sum-mb 19 --delta-mb 250 --slice-mb 2 --byte-scale 1024"
LEVERS = {
    "none": ("", {}),
    "two-levels": ("--max-one-level-shards 300", {}),
    "quantization": (FLOAT32, {}),
    "entropy-coding": ("--contribution-mb 6 --partial-sum-mb 2.4 --delta-mb 11.3", {}),
    "bundle-copies": ("", {"protocol.topology.READERS_PER_BUNDLE": 300}),
    "striping": ("--buckets 1", {}),
    "hedging": ("", {"storage.hedging.MAX_HEDGE_BURST": 0}),
    "fixed-slots": ("", {"protocol.outputs._add_margin": lambda size: 0}),
    "probe": ("", {"worker.rounds.waiting.MIN_PROBE_SECONDS": math.inf}),
    "predicted-attempt": ("", {"worker.rounds.waiting.FIRST_ATTEMPT_FACTOR": 0}),
    "prefetch": ("", {"worker.rounds.scheduler.PREFETCHED_ROUND_COUNT": 0}),
    "launch-tree": ("", {"fleet.launch.MAX_DIRECT_INVOCATION_COUNT": math.inf}),
}


def simulate_without(lever, seed):
    arguments, replacements = LEVERS[lever]
    options = simulate_job.create_parser().parse_args([*arguments.split(), f"--seed={seed}"])
    with contextlib.ExitStack() as stack:
        for name, value in replacements.items():
            stack.enter_context(patch(f"scatterfit.{name}", value))
        world = simulate(simulate_job.create_scenario(options))
    rounds = list(pairwise(world.commit_snapshots))[2:-1]
    round_seconds = statistics.mean(after.time - before.time for before, after in rounds)
    request_usd = statistics.mean(
        compute_cost(after.usage).requests - compute_cost(before.usage).requests
        for before, after in rounds
    )
    total_usd = compute_cost(world.take_snapshot().usage).total
    return (
        f"| {lever} | {round_seconds:.2f} s | ${request_usd:.4f} "
        f"| {world.commit_snapshots[-1].time:.1f} s | ${total_usd:.3f} |"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("levers", nargs="*", default=list(LEVERS), help=", ".join(LEVERS))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--process-count", type=int, default=4)
    arguments = parser.parse_args()
    print("| Turned off | Round | Requests of a round | Job | Bill |")
    with ProcessPoolExecutor(arguments.process_count) as executor:
        seeds = [arguments.seed] * len(arguments.levers)
        for row in executor.map(simulate_without, arguments.levers, seeds):
            print(row, flush=True)


if __name__ == "__main__":
    main()
