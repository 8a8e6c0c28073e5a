"""Simulates the fortnight job's training with and without the choice of hosts and the spares.

    python -m benchmarks.real_speeds.worker_policies --seed-count 5

This runs the production worker. A toy exchange precedes the training, so that the warm-ups can
time their hosts. Time and bill count from its commit, but the bill includes the warm-ups. Both are
multiples of those of even hosts without either mechanism. See journal/host-choice.md.
"""

import dataclasses
import math
import statistics
from concurrent.futures import ProcessPoolExecutor
from itertools import product

from benchmarks import simulate_job
from benchmarks.simulated_schedule import install_schedule
from benchmarks.working_sets.fortnight import SETTINGS
from scatterfit.core.billing import USD_PER_GB_SECOND, compute_cost
from simulation.world import simulate

SLOW_RATIO = "scatterfit.worker.liveness.speed.SLOW_RATIO"
POLICIES = {
    "neither": (1, {SLOW_RATIO: math.inf}),
    "spares": (1, {}),
    "choice": (2, {SLOW_RATIO: math.inf}),
    "both": (2, {}),
}
"""The warm-ups for each worker, and the replaced constants."""


def simulate_policy(options, policy, has_recorded_speeds, seed):
    """Return the seconds, the dollars and the number of spares."""
    warm_ups_per_worker, constants = POLICIES[policy]
    scenario = dataclasses.replace(
        simulate_job.create_scenario(options),
        seed=seed,
        has_recorded_speeds=has_recorded_speeds,
        exchange_shard_count=16,
        exchange_fleet=(1, 1024),
        warm_ups_per_worker=warm_ups_per_worker,
        constants=constants,
    )
    with install_schedule(options):
        world = simulate(scenario)
    assert world.history.final_state == "succeeded", world.history.final_reason
    first, *_, last = world.commit_snapshots
    workers = [worker for worker in world.functions.started if worker.invocation]
    warm_up_gb_seconds = sum(
        (worker.end_time - worker.start_time) * worker.memory_mb / 1024
        for worker in workers
        if worker.invocation.is_warm_up
    )
    usd = compute_cost(world.take_snapshot().usage).total - compute_cost(first.usage).total
    spare_count = sum(worker.invocation.predecessor_id is not None for worker in workers)
    return last.time - first.time, usd + warm_up_gb_seconds * USD_PER_GB_SECOND, spare_count


def main():
    parser = simulate_job.create_parser()
    parser.description = __doc__
    parser.set_defaults(**SETTINGS)
    parser.add_argument("--seed-count", type=int, default=5)
    parser.add_argument("--policies", nargs="+", default=list(POLICIES), choices=POLICIES)
    parser.add_argument("--processes", type=int, default=None, help="default: one per core")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.seed_count)
    cases = [("neither", False, 0), ("both", False, 0), *product(options.policies, [True], seeds)]
    with ProcessPoolExecutor(options.processes, max_tasks_per_child=1) as executor:
        futures = {case: executor.submit(simulate_policy, options, *case) for case in cases}
    even_seconds, even_usd, _ = futures["neither", False, 0].result()
    print(f"even hosts: {even_seconds:.0f} s, ${even_usd:.3f}")
    for policy, is_uneven in dict.fromkeys(case[:2] for case in cases[1:]):
        results = [f.result() for case, f in futures.items() if case[:2] == (policy, is_uneven)]
        times = [seconds / even_seconds for seconds, _, _ in results]
        bills = [usd / even_usd for _, usd, _ in results]
        print(
            f"{policy}, {'recorded' if is_uneven else 'even'} speeds: time "
            f"{statistics.mean(times):.2f} (worst {max(times):.2f}), bill "
            f"{statistics.mean(bills):.2f} (worst {max(bills):.2f}), successors "
            f"{[count for _, _, count in results]}"
        )


if __name__ == "__main__":
    main()
