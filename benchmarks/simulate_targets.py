"""Simulates the planner's fleet for a full-size job, with the planner's sizes and CPU times.

    python -m benchmarks.simulate_targets calder-fast [OPTIONS OF benchmarks.simulate_job]

The simulation has neither the client's inspection nor the join.
"""

import argparse
import sys

from benchmarks import simulate_job
from benchmarks.full_size_jobs import resolve_full_size_job
from benchmarks.plan_targets import TARGETS, print_plan
from scatterfit.cli.application import parse_overrides
from scatterfit.core.grid import create_grid, get_max_one_level_shard_count
from scatterfit.core.negative_sampling import estimate_trained_fraction
from scatterfit.core.schedule import get_pilot_fraction
from scatterfit.core.set_aside import SAMPLE_ROW_COUNT
from scatterfit.models.interface.family import load_family
from scatterfit.models.interface.sizes import KEY_SIZE
from scatterfit.planner.environment import Environment
from scatterfit.planner.exchange import list_exchange_steps
from scatterfit.planner.inputs import select_trained_rows
from scatterfit.planner.plans import create_plan
from scatterfit.planner.prediction import predict_run
from scatterfit.planner.sizes import estimate_payloads
from scatterfit.planner.steps import FleetModel
from scatterfit.protocol.control import Fleet
from scatterfit.worker.budget import plan_memory_budget

STEP_OPTIONS = {
    "encode contribution": "encode_seconds",
    "compute partial-sum": "sum_seconds",
    "compute slice": "merge_seconds",
    "apply deltas": "apply_seconds",
    "create working set": "apply_seconds",
    "list keys": "list_seconds",
    "gather rows": "gather_seconds",
}


def list_options(job, inputs, environment):
    """Return the options of `simulate_job`. Payloads have the size of the mean round."""
    training, workers = job.training, job.workers
    trained = select_trained_rows(inputs, estimate_trained_fraction(training, inputs.summary))
    train = trained.train
    count = training.shard_count
    grid = create_grid(count, get_max_one_level_shard_count(job.model.type))
    task_count = count * training.round_count
    model = load_family(job.model).profile_model(job.model, training, inputs.summary)
    fleet = FleetModel(environment, Fleet(count, workers.memory_mb, 900), grid)
    sizes = estimate_payloads(
        model, trained, grid, 1 / training.round_count, workers.has_working_sets
    )
    budget = plan_memory_budget(job, 1, workers.memory_mb)
    steps = list_exchange_steps(fleet, model, sizes, grid, budget)
    key_millions = workers.has_working_sets * sizes.touched_count / 1e6
    return {STEP_OPTIONS[s.name]: s.cpu_seconds for s in steps if s.name in STEP_OPTIONS} | {
        "shards": count,
        "max_one_level_shards": get_max_one_level_shard_count(job.model.type),
        "workers": workers.count,
        "rounds": training.round_count,
        "memory_mb": workers.memory_mb,
        "schedule": training.schedule,
        "pilot_fraction": float(get_pilot_fraction(training)),
        "checkpoint_interval": predict_run(job, inputs, environment).checkpoint_interval,
        "input_gb": train.read_bytes / 1e9,
        "holdout_gb": inputs.holdout.read_bytes / 1e9,
        "chunk_mb": train.read_bytes / train.get_count / 1e6,
        "set_aside_kb": SAMPLE_ROW_COUNT * train.record_size / task_count / 1e3,
        "contribution_mb": sizes.contribution_bytes / 1e6 - KEY_SIZE * key_millions,
        "partial_sum_mb": sizes.partial_sum_bytes / len(grid.slice_groups) / 1e6,
        "slice_mb": sizes.version_bytes / count / 1e6,
        "delta_mb": (not workers.has_working_sets) * sizes.delta_bytes / 1e6,
        "request_mb": KEY_SIZE * key_millions,
        "response_mb": sizes.response_size * key_millions,
        "union_factor": sizes.united_count / sizes.touched_count,
        "import_seconds": model.import_seconds + train.start_seconds,
        "parse_seconds": (train.parse_seconds + train.read_bytes * fleet.byte_seconds) / task_count,
        "train_seconds": train.row_count * model.train_seconds_per_row / task_count,
        "byte_scale": 1024,
    }


def create_fortnight_options(round_count, overrides=None, scale=1):
    """Return the options of `simulate_job` for `round_count` rounds of the planned size."""
    environment = Environment()
    job, inputs = resolve_full_size_job("fortnight", environment, overrides, scale)
    values = list_options(job, inputs, environment)
    fraction = round_count / values["rounds"]
    values["rounds"] = round_count
    values["input_gb"] *= fraction
    values["pilot_fraction"] /= fraction
    parser = simulate_job.create_parser()
    parser.set_defaults(**values)
    return parser.parse_args([])


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("name", choices=TARGETS)
    parser.add_argument("--set", action="append", help="KEY=VALUE, as for `scatterfit plan`")
    options, sys.argv[1:] = parser.parse_known_args()
    job_name, overrides, scale = TARGETS[options.name]
    overrides = overrides | dict(parse_overrides(options.set))
    environment = Environment()
    job, inputs = resolve_full_size_job(job_name, environment, overrides, scale)
    simulate_job.main(**list_options(job, inputs, environment))
    print_plan("planned", create_plan(job, inputs, environment), has_steps=False)


if __name__ == "__main__":
    main()
