"""Measures the calibration of both heads on raw streams, from scratch and along a nightly chain.

    python -m benchmarks.stream_calibration DIRECTORY --row-count 10000000

Each night sees only the files that have arrived before its date. Its model is judged on the
impressions of that date, with their complete labels and with their true probabilities.
"""

import argparse
import datetime
import json
import tomllib
from contextlib import chdir
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

import scatterfit
from benchmarks.open_rows import deliver_files
from scatterfit.synthetic.streams.deliveries import is_in_window
from scatterfit.synthetic.streams.tables import generate_labelled_table
from scatterfit.synthetic.streams.timeline import count_earlier_rows
from scatterfit.synthetic.streams.workload import DAY_MS, FIRST_DAY


def measure_calibration(workload, day):
    indices = np.arange(*count_earlier_rows(workload, np.array([day, day + 1]) * DAY_MS))
    table = generate_labelled_table(workload, indices)
    model = scatterfit.load_model("model")
    results = {}
    for label, event in (("clicked", "click"), ("converted", "conversion")):
        total = float(model.predict(table, label=label).sum())
        probabilities = table[f"{event}_probability"].to_numpy()
        expected_count = float(probabilities @ is_in_window(workload, f"{event}s", indices))
        is_positive = table[label].to_numpy() > 0
        results[label] = {
            "on_labels": round(total / is_positive.sum(), 3),
            "on_probabilities": round(total / expected_count, 3),
            "positive_count": int(is_positive.sum()),
        }
        table = table.filter(is_positive)
        indices = indices[is_positive]
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--row-count", type=int, default=10_000_000)
    parser.add_argument("--day-count", type=int, default=21)
    parser.add_argument("--first-day", type=int, default=15)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--without", nargs="*", default=[], help="Categorical features.")
    arguments = parser.parse_args()
    workload = scatterfit.StreamWorkload(
        row_count=arguments.row_count, day_count=arguments.day_count, seed=arguments.seed
    )
    directory = arguments.directory.absolute()
    if not directory.exists():
        scatterfit.generate_logs(directory, workload.row_count, workload=workload)
    job = tomllib.loads((directory / "job.toml").read_text()) | {"registry": {}}
    job["model"]["parameter_count"] = 10_000_000
    for name in arguments.without:
        job["data"]["categorical"].remove(name)
    del job["data"]["holdout"]
    job["data"]["train_range"] = ["{date-15}", "{date-1}"]
    job["data"]["holdout_range"] = ["{date-1}", "{date}"]
    with TemporaryDirectory(dir=directory) as run_directory, chdir(run_directory):
        for day in range(arguments.first_day, workload.day_count + 1):
            date = FIRST_DAY.date() + datetime.timedelta(day)
            deliver_files(directory, date)
            result = scatterfit.train(job | {"date": date}, "model")
            night = {
                "day": day,
                "is_warm_start": bool(result.warm_start_run),
                "failures": result.promotion.failures if result.promotion else result.reason,
                "holdout_calibration": round(result.metrics.calibration, 3),
                "basis": result.intercept.basis,
            }
            assert result.promotion and result.promotion.is_promoted, night
            print(json.dumps(night | measure_calibration(workload, day)), flush=True)


if __name__ == "__main__":
    main()
