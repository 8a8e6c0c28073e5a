"""Retained improvement of the defaults against a tuned sequential pass, as JSON lines.

python -m benchmarks.quality.retained [WORKLOAD...] [--shard-counts 8 32 128 300]

A workload is a name from `workloads.py`, or a number, which seeds a random one.
"""

import argparse
import json
import os
import random
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product

from msgspec.structs import asdict, replace

from benchmarks.quality.workloads import REPORT_WORKLOADS, WORKLOADS, draw_workload, train_model
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.models.interface.defaults import resolve_model

RATE_SCALES = ((1, 1), (0.7, 1), (2, 1), (1.4, 1.4), (1, 0.5), (1, 1.4), (0.7, 0.7), (0.5, 1))
"""Multiples of the default linear and factor learning rates. Each is the best on some workload."""


def list_sequential_settings(workload, row_count):
    """Return the `[training]` keys of a sequential pass for each of `RATE_SCALES`."""
    summary = InputSummary(workload.field_count, 0, row_count, workload.click_rate)
    _, defaults = resolve_model(ModelConfig(), TrainingConfig(shard_count=1), summary)
    return [
        {
            "shard_count": 1,
            "round_count": 1,
            "linear_learning_rate": linear_scale * defaults.linear_learning_rate,
            "factor_learning_rate": factor_scale * defaults.factor_learning_rate,
        }
        for linear_scale, factor_scale in RATE_SCALES
    ]


def select_workload(name, click_rate):
    workload = WORKLOADS.get(name) or draw_workload(random.Random(int(name)), int(name))
    return replace(workload, click_rate=click_rate or workload.click_rate)


def submit_case(executor, name, shard_count, arguments):
    """Start the sharded and the sequential runs. Each has one thread, to avoid the GIL."""
    workload = select_workload(name, arguments.click_rate)
    row_count = shard_count * arguments.rows_per_shard
    model = ModelConfig(type=arguments.type)
    submit_run = partial(executor.submit, train_model, workload, row_count, 1, model)
    sharded = [
        submit_run(shard_count=shard_count, round_count=count) for count in arguments.round_counts
    ]
    grid = list_sequential_settings(workload, row_count)[: arguments.tuning_count]
    sequential = [submit_run(**settings) for settings in grid]
    case = {"workload": name, "rows": row_count, "shards": shard_count}
    return case | asdict(workload), sharded, sequential


def print_case(case, sharded, sequential):
    default = sequential[0].result()
    best = max(future.result().improvement for future in sequential)
    best_expected = max(future.result().expected_improvement for future in sequential)
    for result in (future.result() for future in sharded):
        record = {
            "rounds": result.training.round_count,
            "retained_percent": round(100 * result.improvement / best, 2),
            "expected_percent": round(100 * result.expected_improvement / best_expected, 2),
            "calibration": round(result.calibration, 3),
            "sequential_default_percent": round(100 * default.improvement / best, 2),
            "sequential_calibration": round(default.calibration, 3),
        }
        print(json.dumps(case | record), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=list(REPORT_WORKLOADS))
    parser.add_argument("--shard-counts", type=int, nargs="+", default=[8, 32, 128, 300])
    parser.add_argument("--round-counts", type=int, nargs="+", default=[None])
    parser.add_argument("--rows-per-shard", type=int, default=100_000)
    parser.add_argument("--tuning-count", type=int, default=len(RATE_SCALES))
    parser.add_argument("--click-rate", type=float)
    parser.add_argument("--type", default="fm")
    parser.add_argument("--process-count", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.process_count) as executor:
        cases = product(arguments.shard_counts, arguments.workloads)
        for case in [submit_case(executor, name, count, arguments) for count, name in cases]:
            print_case(*case)
