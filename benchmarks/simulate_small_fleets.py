"""Simulates small detached fleets whose invocations all die within 20 s, with three seeds each.

Run it from the repository root: `python -m benchmarks.simulate_small_fleets`.
"""

import math
from itertools import product

from simulation.faults import Fault
from simulation.scenario import Scenario, Workload
from simulation.world import simulate


def describe_outcome(worker_count, task_seconds, seed):
    scenario = Scenario(
        seed=seed,
        shard_count=worker_count,
        round_count=6,
        workload=Workload(train_seconds=task_seconds, input_bytes=1280),
        faults=(Fault("kill", methods=("start",), max_count=math.inf, max_delay_seconds=20),),
        fault_end_seconds=math.inf,
        is_client_attached=False,
        max_resume_count=0,
    )
    world = simulate(scenario)
    state = world.history.final_state
    return f"{world.commit_snapshots[-1].time:.0f} s" if state == "succeeded" else state


if __name__ == "__main__":
    for worker_count, task_seconds in product((2, 4, 8), (2, 8)):
        outcomes = [describe_outcome(worker_count, task_seconds, seed) for seed in range(3)]
        print(f"{worker_count} workers, tasks of {task_seconds} s: {outcomes}", flush=True)
