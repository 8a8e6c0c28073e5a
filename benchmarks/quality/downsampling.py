"""Calibration on full logs after training on the default workload's downsampled, weighted rows.

    python -m benchmarks.quality.downsampling [--seeds 11 12 13] [--negative-rate 0.1]

The calibration is relative to the true probabilities, so it has none of the holdout's label noise.
"""

import argparse
import json
import math
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np

from benchmarks.quality.workloads import (
    create_reader,
    create_round_reader,
    describe_holdout,
    generate_batches,
)
from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary
from scatterfit.data.batches import concatenate_batches, select_rows
from scatterfit.data.sampling.weights import profile_weights
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.reference import run_rounds
from scatterfit.synthetic.workload import Workload

HOLDOUT_ROW_COUNT = 400_000


def generate_weighted_rows(workload, row_count, negative_rate):
    random = np.random.default_rng(workload.seed)
    batches = []
    for batch in generate_batches(workload, range(row_count), row_count):
        weights = np.where(batch.labels, 1, 1 / negative_rate).astype(np.float32)
        is_kept = random.random(batch.row_count) < 1 / weights
        batches.append(select_rows(replace(batch, weights=weights), is_kept))
    return concatenate_batches(batches)


def measure_calibrations(arguments, seed):
    workload = Workload(seed=seed)
    rows = generate_weighted_rows(workload, arguments.row_count, arguments.negative_rate)
    summary = InputSummary(
        field_count=workload.field_count,
        numeric_count=workload.numeric_field_count,
        row_count=rows.row_count,
        positive_rate=float(np.average(rows.labels, weights=rows.weights.astype(float))),
        mean_weight=float(rows.weights.mean(dtype=float)),
        **profile_weights(rows.labels, rows.weights)._asdict(),
    )

    def read_train(interval):
        yield select_rows(rows, slice(*(math.ceil(end * rows.row_count) for end in interval)))

    read_holdout = create_reader(workload, HOLDOUT_ROW_COUNT, True)
    _, rate_ratio = describe_holdout(workload, HOLDOUT_ROW_COUNT)
    for count in arguments.shard_counts:
        model, training = resolve_model(ModelConfig(), TrainingConfig(shard_count=count), summary)
        grid = create_grid(count)
        instance = create_model(model, training, summary, grid)
        readers = create_round_reader(read_train, training), read_holdout
        metrics = run_rounds(instance, training, grid, *readers, 1, DataConfig(train=())).metrics
        calibration = round(float(metrics.calibration * rate_ratio), 3)
        print(json.dumps({"seed": seed, "shards": count, "calibration": calibration}), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=8_000_000, help="before downsampling")
    parser.add_argument("--negative-rate", type=float, default=0.1)
    parser.add_argument("--seeds", type=int, nargs="+", default=[11, 12, 13])
    parser.add_argument("--shard-counts", type=int, nargs="+", default=[1, 8, 64])
    arguments = parser.parse_args()
    with ProcessPoolExecutor(len(arguments.seeds)) as executor:
        list(executor.map(partial(measure_calibrations, arguments), arguments.seeds))
