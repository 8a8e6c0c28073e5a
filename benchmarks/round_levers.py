"""Simulates a steady round of the fortnight job for several shard counts, round counts and grids.

    python -m benchmarks.round_levers 64x128 64x128:1 32x64 --memory-mb 1769

A case is SHARDSxROUNDS, and `:1` selects one merge level. Sizes and CPU times are those that
`benchmarks.working_sets.step_costs` measures for one head, scaled to the rows of a task.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from unittest.mock import patch

from scatterfit.config.job import LimitsConfig
from scatterfit.core.billing import compute_cost
from simulation.models import AppendingReplica
from simulation.scenario import Scenario, Workload
from simulation.world import simulate

KEY_EXPONENT = 0.854
"""8 times the rows have 5.9 times the keys."""
MEASURED_ROUNDS = range(6, 14)


def create_workload(shard_count, round_count, cpu_factor):
    rows = 64 * 128 / (shard_count * round_count)
    keys = rows**KEY_EXPONENT
    key_seconds = {"encode": 0.11, "sum": 0.083, "merge": 0.062, "gather": 0.058}
    key_seconds |= {"relay": 0.04, "apply": 0.034, "list": 0.042}
    return Workload(
        byte_scale=256,
        parameter_count=50_000_000,
        input_bytes=45.8e6 * rows,
        chunk_bytes=15e6,
        contribution_bytes=4e6 * keys,
        partial_sum_bytes=3.3e6 * keys,
        request_bytes=1.5e6 * keys,
        response_bytes=14.2e6 * keys,
        union_factor=shard_count ** (KEY_EXPONENT / 2),
        parse_seconds=0.3 * rows * cpu_factor,
        train_seconds=0.9 * rows * cpu_factor,
        **{f"{name}_seconds": value * keys * cpu_factor for name, value in key_seconds.items()},
    )


def add_stragglers(fraction):
    """Lengthen each training by an exponential time, whose mean is `fraction` of it."""
    train_shard = AppendingReplica.train_shard

    def train_slowly(replica, *arguments):
        runtime = replica._runtime
        seconds = fraction * replica._workload.train_seconds
        random = runtime.world.create_random(f"{runtime.launcher_id}/{len(arguments[-1])}")
        runtime.charge_cpu(seconds * random.expovariate(1))
        return train_shard(replica, *arguments)

    return patch.object(AppendingReplica, "train_shard", train_slowly)


def simulate_case(options, case):
    shard_count, round_count = map(int, case.removesuffix(":1").split("x"))
    scenario = Scenario(
        seed=options.seed,
        model="sized",
        workload=create_workload(shard_count, round_count, options.cpu_factor),
        shard_count=shard_count,
        round_count=MEASURED_ROUNDS.stop + 4,
        checkpoint_interval=100,
        has_working_sets=True,
        max_one_level_shard_count=shard_count if case.endswith(":1") else 32,
        memory_mb=options.memory_mb,
        bucket_count=8,
        limits=LimitsConfig(max_cost_usd=100),
    )
    with add_stragglers(options.straggler_fraction):
        snapshots = simulate(scenario).commit_snapshots
    start, end = (
        (item.time, compute_cost(item.usage), item.usage.requests)
        for item in (snapshots[MEASURED_ROUNDS.start], snapshots[MEASURED_ROUNDS.stop])
    )
    count = len(MEASURED_ROUNDS)
    seconds = (end[0] - start[0]) / count
    function_usd = (end[1].functions - start[1].functions) * round_count / count
    request_usd = (end[1].requests - start[1].requests) * round_count / count
    return (
        f"{case:9} round: {seconds:5.2f} s, {(end[2].get - start[2].get) // count:5} GET, "
        f"{(end[2].put - start[2].put) // count:3} PUT; all rounds: {seconds * round_count:.0f} s, "
        f"${function_usd + request_usd:.3f} (requests ${request_usd:.3f})"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--memory-mb", type=int, default=1769)
    parser.add_argument("--cpu-factor", type=float, default=1.0)
    parser.add_argument("--straggler-fraction", type=float, default=0.1)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    with ProcessPoolExecutor(4) as executor:
        print(*executor.map(partial(simulate_case, options), options.cases), sep="\n")


if __name__ == "__main__":
    main()
