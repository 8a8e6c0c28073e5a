"""Default jobs on logs with one file per campaign, of very unequal sizes, as JSON lines.

python -m benchmarks.quality.campaigns [--seeds 1 2] [--shard-counts 32 128]

The sequential learner is the best of a few learning rates on the same rows in random order.
`calibrations` has the mean prediction over the holdout's click rate for the five largest campaigns.
"""

import argparse
import json
import logging
import tempfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

import scatterfit
from benchmarks.order.sources import generate_crosses

CLICK_RATE = 0.05
HOLDOUT_ROW_COUNT = 800_000
RATE_SCALES = ((2, 1), (1, 2), (0.7, 0.7))


def measure_seed(directory, seed, row_count, shard_counts):
    source = generate_crosses(seed, row_count + HOLDOUT_ROW_COUNT, CLICK_RATE, 0, True)
    train, holdout = source.train[:row_count], source.train[row_count:]
    pq.write_table(train, directory / "random.parquet")
    pq.write_table(holdout, directory / "holdout.parquet")
    (directory / "campaigns").mkdir()
    campaigns = source.campaigns[:row_count]
    for campaign in np.unique(campaigns):
        path = directory / f"campaigns/campaign-{campaign}.parquet"
        pq.write_table(train.filter(campaigns == campaign), path)

    def measure_gain(name, model_type="fm", **training):
        data = {"train": directory / name, "holdout": directory / "holdout.parquet"}
        data |= {"numeric": [], "categorical": source.categorical}
        job = {"data": data, "model": {"type": model_type}, "training": training}
        metrics = scatterfit.train_reference(job, directory / "model").metrics
        return metrics.log_loss / metrics.normalized_entropy - metrics.log_loss

    def measure_sequential_gain(model_type, **training):
        return measure_gain("random.parquet", model_type, shard_count=1, **training)

    linear_gain = measure_sequential_gain("linear")
    gains = [measure_sequential_gain("fm")]
    defaults = scatterfit.load_model(directory / "model").description.training
    for linear_scale, factor_scale in RATE_SCALES:
        rates = {
            "linear_learning_rate": linear_scale * defaults.linear_learning_rate,
            "factor_learning_rate": factor_scale * defaults.factor_learning_rate,
        }
        gains.append(measure_sequential_gain("fm", **rates))
    largest = np.argsort(-np.bincount(campaigns))[:5]
    masks = source.campaigns[row_count:] == largest[:, np.newaxis]
    for shard_count in shard_counts:
        gain = measure_gain("campaigns", shard_count=shard_count)
        predictions = scatterfit.load_model(directory / "model").predict(holdout)
        ratios = (masks @ predictions) / (masks @ holdout["label"].to_numpy().astype(float))
        yield {
            "seed": seed,
            "shard_count": shard_count,
            "retained": round(gain / max(gains), 4),
            "retained_interactions": round((gain - linear_gain) / (max(gains) - linear_gain), 4),
            "calibrations": ratios.round(3).tolist(),
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2])
    parser.add_argument("--shard-counts", type=int, nargs="+", default=[32, 128])
    parser.add_argument("--row-count", type=int, default=3_200_000)
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as path:
            for line in measure_seed(Path(path), seed, arguments.row_count, arguments.shard_counts):
                print(json.dumps(line), flush=True)
