"""What longer averaging gains for the calibration of campaigns, and what it costs, as JSON lines.

    python -m benchmarks.quality.segment_noise [--seeds 1 2] [--real-jobs job.toml ...]

`error` is the root mean square calibration error of the five largest campaigns on their training
rows, which is 0 at the optimum of the loss. `gain` is the holdout's improvement over a constant.
"""

import argparse
import json
import logging
import tempfile
import tomllib
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pyarrow.parquet as pq

import scatterfit
from benchmarks.order.sources import generate_crosses, generate_factorized
from scatterfit.core.statistics import sum_statistics
from scatterfit.models.embeddings.click_rate import estimate_click_rate
from scatterfit.models.embeddings.round_settings import derive_round_settings
from scatterfit.models.families.fm import gauss_newton, step_sizes

VARIANTS = [(1, 0.1, 0), (1, 0.5, 0), (32, 0, 0), (32, 0.3, 1), (32, 0.5, 0.5), (32, 0.5, 1)]
"""The shard count, the averaged fraction of the run, and the damping of several shards."""


def derive_damped_settings(fraction, damping, history, positions, *arguments):
    settings = derive_round_settings(history, positions, *arguments)
    ramp = 1 - ((1 - fraction) * len(positions) / len(history)) ** 2
    if ramp <= 0:
        return settings
    damping *= ramp * estimate_click_rate(history, positions).stationarity
    row_ratio = sum_statistics(history).weight_sum / history[-1].weight_sum
    return settings._replace(damping=max(settings.damping, damping), row_ratio=row_ratio)


def measure_variants(name, data, directory, source=None):
    for shard_count, fraction, damping in VARIANTS:
        derive_settings = partial(derive_damped_settings, fraction, damping)
        with (
            patch.object(step_sizes, "DECAY_FRACTION", fraction if shard_count == 1 else 0.1),
            patch.object(gauss_newton, "derive_round_settings", derive_settings),
        ):
            job = {"data": data, "training": {"shard_count": shard_count, "tune": source is None}}
            metrics = scatterfit.train_reference(job, directory / "model").metrics
        line = {"logs": name, "variant": [shard_count, fraction, damping]}
        line["gain"] = metrics.log_loss / metrics.normalized_entropy - metrics.log_loss
        if source and "campaign" in source.categorical:
            masks = source.campaigns == np.argsort(-np.bincount(source.campaigns))[:5, np.newaxis]
            predictions = scatterfit.load_model(directory / "model").predict(source.train)
            ratios = masks @ predictions / (masks @ source.train["label"].to_numpy().astype(float))
            line["error"] = np.sqrt(np.mean((ratios - 1) ** 2))
        print(json.dumps(line), flush=True)


def measure_seed(seed, row_count, directory):
    generators = {
        "crosses": partial(generate_crosses, has_campaign_column=True),
        "factorized": generate_factorized,
    }
    for name, generate in generators.items():
        for drift in (0, 0.3, 1):
            source = generate(seed, row_count, 0.05, drift)
            data = {"numeric": source.numeric, "categorical": source.categorical}
            for key, table in (("train", source.train), ("holdout", source.holdout)):
                data[key] = directory / f"{key}.parquet"
                pq.write_table(table, data[key])
            measure_variants(f"{name}, drift {drift}", data, directory, source)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="*", default=[1, 2, 3])
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--real-jobs", type=Path, nargs="*", default=[])
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory() as directory:
        for path in arguments.real_jobs:
            data = tomllib.loads(path.read_text())["data"]
            data |= {key: path.parent / data[key] for key in ("train", "holdout")}
            measure_variants(path.parent.name, data, Path(directory))
        for seed in arguments.seeds:
            measure_seed(seed, arguments.row_count, Path(directory))


if __name__ == "__main__":
    main()
