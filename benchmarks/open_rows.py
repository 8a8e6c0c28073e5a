"""Measures what training on open rows gains, from scratch and along a nightly chain.

    python -m benchmarks.open_rows DIRECTORY --row-count 20000000 --speedup 10 --night-count 10

Each run sees only the files that have arrived before its date, and has the documented nightly
ranges. Its model is scored by the generator's true probabilities on the impressions of that date.
A segment has 1% of the conversions. The advertisers with shorter delays are one too.
"""

import argparse
import datetime
import json
import os
import shutil
import tomllib
from contextlib import chdir
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

import scatterfit
from benchmarks.true_loss import MIN_SEGMENT_SHARE, SEGMENT_NAMES, compute_losses
from scatterfit.synthetic.streams.deliveries import is_in_window
from scatterfit.synthetic.streams.tables import generate_labelled_table
from scatterfit.synthetic.streams.timeline import count_earlier_rows
from scatterfit.synthetic.streams.workload import DAY_MS, FIRST_DAY

FIRST_RUN_DAY = 15
MAX_SCORED_ROW_COUNT = 1_000_000


def deliver_files(directory, date):
    for path in directory.glob("train/*/dt=*"):
        target = path.relative_to(directory)
        if path.name < f"dt={date}" and not target.exists():
            shutil.copytree(path, target, copy_function=os.link)


def score_head(segments, truth, weights, predictions):
    """`weights` is the probability that a row counts for the head."""
    rate = np.average(truth, weights=weights)
    loss = np.average(compute_losses(truth, predictions), weights=weights)
    calibrations = {}
    for name, values in segments.items():
        codes = np.unique(values, return_inverse=True)[1]
        expected, predicted = (np.bincount(codes, weights * p) for p in (truth, predictions))
        calibrations[name] = (predicted / expected)[expected >= MIN_SEGMENT_SHARE * expected.sum()]
    values = np.concatenate(list(calibrations.values()))
    return {
        "improvement": round(1000 * (compute_losses(rate, rate) - loss), 3),
        "calibration": round(np.average(predictions, weights=weights) / rate, 3),
        "segment_range": [round(values.min(), 3), round(values.max(), 3)],
        "fast_and_slow": calibrations["speed"].round(3).tolist(),
    }


def score_model(workload, day):
    start, end = count_earlier_rows(workload, np.array([day, day + 1]) * DAY_MS)
    indices = np.arange(start, end, 1 + (end - start) // MAX_SCORED_ROW_COUNT)
    table = generate_labelled_table(workload, indices)
    segments = {name: table[name].to_numpy() for name in SEGMENT_NAMES}
    segments["speed"] = table["advertiser_id"].to_numpy() % 2
    model = scatterfit.load_model("model")
    weights = np.ones(len(table))
    scores = {}
    for label, event in (("clicked", "click"), ("converted", "conversion")):
        truth = table[f"{event}_probability"].to_numpy().astype(np.float64)
        truth *= is_in_window(workload, f"{event}s", indices).mean()
        scores[label] = score_head(segments, truth, weights, model.predict(table, label=label))
        weights = truth
    return scores


def create_job(directory, lateness_hours, shard_count):
    job = tomllib.loads((directory / "job.toml").read_text())
    job["model"]["parameter_count"] = 20_000_000
    job["training"] = {"shard_count": shard_count, "tune": False}
    job["workers"] = {"memory_mb": 3008}
    del job["data"]["holdout"]
    job["data"]["train_range"] = ["{date-15}", "{date-1}"]
    job["data"]["holdout_range"] = ["{date-1}", "{date}"]
    job["data"]["events"]["converted"]["lateness_seconds"] = 3600 * lateness_hours
    return job


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--row-count", type=int, default=20_000_000, help="of all days")
    parser.add_argument("--night-count", type=int, default=10, help="after the first run")
    parser.add_argument("--speedup", type=int, default=10)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--shard-count", type=int, default=1)
    parser.add_argument("--lateness-hours", type=int, default=24, help="168 trains no open row")
    parser.add_argument("--skips-chain", action="store_true", help="only the runs from scratch")
    arguments = parser.parse_args()
    last_day = FIRST_RUN_DAY + arguments.night_count
    workload = scatterfit.StreamWorkload(
        row_count=arguments.row_count,
        day_count=last_day,
        seed=arguments.seed,
        conversion_speedup=arguments.speedup,
    )
    directory = arguments.directory.absolute()
    if not directory.exists():
        scatterfit.generate_logs(directory, workload.row_count, workload=workload)
    job = create_job(directory, arguments.lateness_hours, arguments.shard_count)

    def train_model(title, day, **tables):
        date = FIRST_DAY.date() + datetime.timedelta(day)
        deliver_files(directory, date)
        result = scatterfit.train(job | {"date": date} | tables, "model")
        report = {"run": title, "day": day, "is_warm_start": bool(result.warm_start_run)}
        report["holdout_calibration"] = result.labels["converted"].metrics.calibration
        if result.promotion and not result.promotion.is_promoted:
            print(json.dumps(report | {"failures": result.promotion.failures}), flush=True)
        else:
            print(json.dumps(report | score_model(workload, day)), flush=True)

    with TemporaryDirectory(dir=directory) as run_directory, chdir(run_directory):
        for day in () if arguments.skips_chain else range(FIRST_RUN_DAY, last_day + 1):
            train_model("chain", day, registry={})
        if arguments.night_count:
            train_model("scratch, 14 days", last_day, name="recent", registry={})
            job["data"]["train_range"][0] = f"{{date-{last_day}}}"
            train_model("scratch, all days", last_day, name="all", registry={})


if __name__ == "__main__":
    main()
