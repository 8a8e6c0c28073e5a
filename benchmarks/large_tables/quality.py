"""Prints the expected holdout log loss on a scaled copy of the fortnight job, for each case.

    python -m benchmarks.large_tables.quality 50:1 1000:1 1000:64 --scale 50

A case is `MILLION_PARAMETERS:SHARD_COUNT[:ROUND_COUNT]`. `--scale` divides the rows, the users, the
items and the parameters. The loss is that at the best intercept, under the true probabilities.
"""

import argparse
import json

import numpy as np

from benchmarks.large_tables.rows import FIELD_COUNT, generate_rows, iterate_batches
from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import get_shard_interval
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.reference import run_rounds
from scatterfit.synthetic.streams.tables import list_holdout_indices
from scatterfit.synthetic.streams.workload import StreamWorkload


def compute_expected_loss(logits, probabilities):
    logits = logits.astype(np.float64)
    for _ in range(8):
        predictions = 1 / (1 + np.exp(-logits))
        logits -= (predictions - probabilities).sum() / (predictions * (1 - predictions)).sum()
    return float((np.logaddexp(0, logits) - probabilities * logits).mean())


def measure_case(workload, model, shard_count, round_count=None):
    holdout, probabilities = generate_rows(workload, list_holdout_indices(workload, 1_000_000))
    summary = InputSummary(FIELD_COUNT, 0, workload.row_count, float(probabilities.mean()))
    training = TrainingConfig(shard_count=shard_count, round_count=round_count)
    model, training = resolve_model(model, training, summary)
    grid = create_grid(shard_count)

    def read_round(round_index, shard_index):
        interval = get_shard_interval(training, round_index, shard_index)
        return iterate_batches(workload, *(int(bound * workload.row_count) for bound in interval))

    instance = create_model(model, training, summary, grid)
    result = run_rounds(instance, training, grid, read_round, None, 1, DataConfig(train=()))
    loss = compute_expected_loss(result.replica.learner.compute_logits(holdout), probabilities)
    return {"round_count": training.round_count, "loss": round(loss, 6)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--type", default="deepfm")
    parser.add_argument("--scale", type=int, default=50)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    workload = StreamWorkload(row_count=5_000_000_000 // arguments.scale, seed=arguments.seed)
    for case in arguments.cases:
        millions, *counts = map(int, case.split(":"))
        model = ModelConfig(
            type=arguments.type, parameter_count=millions * 10**6 // arguments.scale
        )
        result = {"type": arguments.type, "case": case} | measure_case(workload, model, *counts)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
