"""Fourteen healthy nights with weekends on the emulator, all of which the gate should promote.

    python -m benchmarks.order.nights [--window-days 7] [--first-weekday 5] [--no-warm-start]

A night trains on `--window-days` days, and its holdout is the day after them. Prints one line for
each night, with the calibration on the true probabilities of a later week.
"""

import argparse
import datetime
import logging
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa

import scatterfit
from benchmarks.order.daily_logs import FIRST_MONDAY, VALUE_COUNTS, WEEKLY, write_table
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from tests.jobs import INSTANT_EMULATOR

NIGHT_COUNT = 14


def train_nights(arguments, directory, platform):
    logs = replace(WEEKLY, first_weekday=arguments.first_weekday)
    day_count = arguments.window_days + NIGHT_COUNT
    paths = [directory / f"day={index}/part.parquet" for index in range(day_count)]
    for index, path in enumerate(paths):
        write_table(logs.generate_day(arguments.seed, index, arguments.day_rows), path)
    later = pa.concat_tables(
        logs.generate_day(arguments.seed, day_count + i, 20_000) for i in range(7)
    )
    for index in range(arguments.window_days, day_count):
        date = FIRST_MONDAY + datetime.timedelta(arguments.first_weekday + index)
        job = {
            "name": "nights",
            "date": date,
            "data": {
                "train": paths[index - arguments.window_days : index],
                "holdout": paths[index],
                "label": "clicked",
                "categorical": list(VALUE_COUNTS),
            },
            "registry": {"warm_start": not arguments.no_warm_start},
        }
        result = scatterfit.train(job, directory / "model", platform=platform)
        predictions = scatterfit.load_model(directory / "model").predict(later)
        print(
            f"holdout {date:%a}: calibration {result.metrics.calibration:.3f} there,",
            f"{predictions.mean() / np.mean(later['true_probability']):.3f} on a later week;",
            result.promotion.format_outcome(),
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--window-days", type=int, default=7)
    parser.add_argument("--first-weekday", type=int, default=0)
    parser.add_argument("--day-rows", type=int, default=100_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-warm-start", action="store_true")
    logging.disable(logging.WARNING)
    with (
        tempfile.TemporaryDirectory() as directory,
        open_local_emulator(Path(directory), EmulatorConfig(**INSTANT_EMULATOR)) as platform,
    ):
        train_nights(parser.parse_args(), Path(directory), platform)


if __name__ == "__main__":
    main()
