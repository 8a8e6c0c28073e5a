"""Chains of single days with a registry, and the served model's calibration on each next day.

    python -m benchmarks.order.chain_levels [--shapes weekends step] [--features weekday time]

Prints the range from the third week on. The workers run in this process.
"""

import argparse
import datetime
import logging
import os
import tempfile
from itertools import product
from pathlib import Path

import numpy as np
import pandas as pd

import scatterfit
from benchmarks.order.level_rules import FIRST_MEASURED_DAY, draw_shapes
from tests.platforms.test_toy_platform import ToyPlatform

FIRST_DATE = datetime.date(2026, 3, 2)
IDENTIFIERS = [f"id_{index}" for index in range(5)]
EFFECTS = np.random.default_rng(0).normal(0, 0.35, (len(IDENTIFIERS), 20))


def generate_day(random, day, level, row_count):
    values = random.integers(0, 20, (len(IDENTIFIERS), row_count))
    days = day + np.sort(random.random(row_count))
    logits = np.take_along_axis(EFFECTS, values, 1).sum(0) - 1.6 + 0.2 * np.cos(2 * np.pi * days)
    rows = pd.DataFrame(dict(zip(IDENTIFIERS, values, strict=True)))
    rows = rows.assign(weekday=day % 7, time=pd.Timestamp(FIRST_DATE).timestamp() + 86_400 * days)
    rows["probability"] = np.minimum(level / (1 + np.exp(-logits)), 1)
    return rows.assign(label=random.random(row_count) < rows.probability)


def train_chain(directory, levels, seed, feature="none", holdout="same day", row_count=20_000):
    """Yield each night's result, and the served model's calibration on the run's date."""
    random = np.random.default_rng(seed)
    platform = ToyPlatform()
    lag = 2 if holdout == "next day" else 1
    data = {
        "train": f"{directory}/train-{{date-{lag}}}.parquet",
        "holdout": [] if holdout == "fraction" else f"{directory}/holdout-{{date-1}}.parquet",
        "holdout_fraction": 0.2 if holdout == "fraction" else None,
        "categorical": IDENTIFIERS + ["weekday"] * (feature == "weekday"),
        "numeric": ["time"] * (feature == "time"),
    }
    job = {"name": "chain", "data": data, "registry": {}, "model": {"parameter_count": 200_000}}
    job["training"] = {"shard_count": 1, "tune": False}
    job["limits"] = {"max_cost_usd": 100}
    for day in range(len(levels) - 1):
        date = FIRST_DATE + datetime.timedelta(day)
        for name in ("train", "holdout"):
            rows = generate_day(random, day, levels[day], row_count)
            rows.to_parquet(directory / f"{name}-{date}.parquet")
        if day + 1 >= lag:
            job["date"] = date + datetime.timedelta(1)
            result = scatterfit.train(job, directory / "model", platform=platform)
            rows = generate_day(random, day + 1, levels[day + 1], row_count)
            predictions = scatterfit.load_model(directory / "model").predict(rows)
            yield result, predictions.mean() / rows.probability.mean()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="+", default=["weekends", "sine", "trend", "step"])
    parser.add_argument("--features", nargs="+", default=["none"])
    parser.add_argument("--holdouts", nargs="+", default=["same day"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--day-count", type=int, default=24)
    arguments = parser.parse_args()
    os.environ.update(AWS_ACCESS_KEY_ID="unused", AWS_SECRET_ACCESS_KEY="unused")
    logging.disable(logging.WARNING)
    for case in product(arguments.shapes, arguments.seeds, arguments.features, arguments.holdouts):
        shape, seed = case[:2]
        levels = draw_shapes(np.random.default_rng(seed))[shape][: arguments.day_count]
        with tempfile.TemporaryDirectory() as directory:
            results, ratios = zip(*train_chain(Path(directory), levels, *case[1:]), strict=True)
        ratios = ratios[FIRST_MEASURED_DAY - len(levels) :]
        refused_count = sum(not result.promotion.is_promoted for result in results)
        print(case, f"{min(ratios):.3f} to {max(ratios):.3f}, {refused_count} refused", flush=True)


if __name__ == "__main__":
    main()
