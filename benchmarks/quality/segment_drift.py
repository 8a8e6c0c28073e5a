"""The error of large campaigns in time order, and rules that could lower it, as JSON lines.

    python -m benchmarks.quality.segment_drift [--row-count 400000] [--seeds 1 2]

An `error` is the root mean square calibration error of the five largest campaigns on later rows,
against their true probabilities. `counting` is that of their exact training click rates.
"""

import argparse
import json
import logging
import tempfile
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pyarrow.parquet as pq

import scatterfit
from benchmarks.order.sources import generate_crosses
from scatterfit.models.embeddings.round_settings import average_rounds, derive_round_settings
from scatterfit.models.families.fm import gauss_newton

MAX_DEVIATION_COUNTS = {"default": 0, "within 1": 1, "within 2": 2, "averaged": 1000}
"""A hash bucket is averaged while its round's error is within this many standard deviations."""


def derive_both_settings(history, positions, *arguments):
    settings = derive_round_settings(history, positions, *arguments)
    return settings, average_rounds(settings, history, len(positions))


def merge_selectively(merge_rows, max_count, values, state, totals, groups, both_settings):
    is_averaged = np.abs(totals[:, 0]) < max_count * np.sqrt(totals[:, state.shape[1]])
    for mask, settings in zip((~is_averaged, is_averaged), both_settings, strict=True):
        merge_rows(values, state, totals * mask[:, np.newaxis], groups, settings)


def measure_rules(seed, row_count, drift, directory):
    source = generate_crosses(seed, row_count, 0.05, drift, has_campaign_column=True)
    data = {"numeric": [], "categorical": source.categorical, "shuffle": False}
    for key, table in (("train", source.train), ("holdout", source.holdout)):
        data[key] = directory / f"{key}.parquet"
        pq.write_table(table, data[key])
    largest = np.argsort(-np.bincount(source.campaigns))[:5]

    def compute_rates(table, values):
        campaigns = table["campaign"].to_numpy()
        return np.bincount(campaigns, values)[largest] / np.bincount(campaigns)[largest]

    def compute_error(table, values):
        expected = compute_rates(source.holdout, source.probabilities[row_count:])
        return np.sqrt(np.mean((compute_rates(table, values) / expected - 1) ** 2))

    yield {"rule": "counting", "error": compute_error(source.train, source.train["label"])}
    job = {"data": data, "training": {"shard_count": 32, "tune": False}}
    job["model"] = {"parameter_count": 1_000_000}
    for name, max_count in MAX_DEVIATION_COUNTS.items():
        merge_rows = partial(merge_selectively, gauss_newton._merge_rows, max_count)
        with patch.multiple(
            gauss_newton, derive_round_settings=derive_both_settings, _merge_rows=merge_rows
        ):
            metrics = scatterfit.train_reference(job, directory / "model").metrics
        predictions = scatterfit.load_model(directory / "model").predict(source.holdout)
        gain = metrics.log_loss / metrics.normalized_entropy - metrics.log_loss
        yield {"rule": name, "error": compute_error(source.holdout, predictions), "gain": gain}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4])
    parser.add_argument("--row-count", type=int, default=400_000)
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory() as path:
        for seed in arguments.seeds:
            for drift in (0, 0.3, 1):
                for line in measure_rules(seed, arguments.row_count, drift, Path(path)):
                    print(json.dumps({"seed": seed, "drift": drift} | line), flush=True)
