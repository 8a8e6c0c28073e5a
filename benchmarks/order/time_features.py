"""Loss of logs with separated labels and a time feature, or with a filter for a few days.

    python -m benchmarks.order.time_features [--layouts label-date] [--format gzip] [--shards 1 8]

Every input is read as a large one. The loss uses the true probabilities of a later day, and `mixed`
is that of the same kept rows in one file in time order.
"""

import argparse
import logging
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa

import scatterfit
from benchmarks.order.calibration import compute_loss
from benchmarks.order.compare import write_table
from benchmarks.order.daily_logs import VALUE_COUNTS, DailyLogs
from scatterfit.data.inspection import order_choice
from scatterfit.data.sampling import sampler as sampling

LAYOUTS = {
    "mixed": "part",
    "daily": "part-{day}",
    "label-date": "clicked={clicked}/day_{day}/part",
    "label-date-hour": "clicked={clicked}/day_{day}/hour={hour}/part",
    "label-date-server": "clicked={clicked}/server={server}/day_{day}/part",
    "label-date-parts": "clicked={clicked}/day_{day}/part-{server}",
    "label-undated": "clicked={clicked}/part-{day}",
    "label-single": "clicked={clicked}/part",
    "sorted-daily": "day_{day}",
    "sorted-single": "part",
}


def generate_rows(arguments, day_indices):
    """Return days in the order of arrival, which is up to `--jitter` minutes late."""
    logs = DailyLogs(bias=-2.5, weekend_effect=0.3)
    days = []
    for index in day_indices:
        day = logs.generate_day(arguments.seed, index, arguments.day_rows)
        random = np.random.default_rng([arguments.seed, index, 1])
        minutes = np.sort(random.random(len(day))) * 1440
        odds = 1 / (1 / day["true_probability"].to_numpy() - 1)
        odds *= np.exp(arguments.amplitude * np.sin(2 * np.pi * minutes / 1440))
        columns = {name: day[name] for name in VALUE_COUNTS} | {
            "clicked": (random.random(len(day)) < odds / (1 + odds)).astype(int),
            "true_probability": odds / (1 + odds),
            "day": np.full(len(day), index),
            "hour": minutes.astype(int) // 60,
            "minute": minutes.astype(int),
            "server": random.integers(0, 3, len(day)),
        }
        arrivals = minutes + arguments.jitter * random.random(len(day))
        days.append(pa.table(columns).take(np.argsort(arrivals)))
    return pa.concat_tables(days)


def write_layout(rows, layout, directory, file_format):
    template = LAYOUTS[layout]
    rows = rows.drop_columns("true_probability")
    rows = rows.sort_by("clicked") if layout.startswith("sorted") else rows
    keys = {name: rows[name].to_numpy() for name in rows.column_names if f"{{{name}}}" in template}
    codes = sum((key * 100**rank for rank, key in enumerate(keys.values())), np.zeros(len(rows)))
    order = np.argsort(codes, kind="stable")
    for indices in np.split(order, np.flatnonzero(np.diff(codes[order])) + 1):
        name = template.format(**{name: key[indices[0]] for name, key in keys.items()})
        write_table(rows.take(indices), directory / name, file_format)


def compare_layouts(arguments, directory):
    rows = generate_rows(arguments, range(14))
    later = generate_rows(arguments, [14])
    data = {"label": "clicked", "categorical": [*VALUE_COUNTS, *arguments.categorical]}
    data["numeric"] = arguments.numeric
    if arguments.days:
        data["filter"] = f"day IN ({', '.join(map(str, arguments.days))})"
    is_kept = np.isin(rows["day"], arguments.days or range(14))
    for layout in ["mixed", *arguments.layouts]:
        written = rows.filter(is_kept) if layout == "mixed" else rows
        write_layout(written, layout, directory / layout, arguments.format)
        cells = []
        for count in arguments.shards:
            job = {
                "data": data | {"train": str(directory / layout)},
                "training": {"shard_count": count},
            }
            try:
                scatterfit.train_reference(job, directory / "model")
            except scatterfit.errors.ScatterfitError as error:
                cells.append(str(error))
                continue
            predictions = scatterfit.load_model(directory / "model").predict(later)
            cells.append(f"{compute_loss(predictions, later['true_probability'].to_numpy()):.4f}")
        print("|", " | ".join([arguments.format, layout, *cells]), "|", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS)[2:])
    parser.add_argument("--format", choices=["text", "gzip", "parquet"], default="text")
    parser.add_argument("--shards", nargs="+", type=int, default=[1, 8])
    parser.add_argument("--numeric", nargs="*", default=["minute"])
    parser.add_argument("--categorical", nargs="*", default=[])
    parser.add_argument("--days", nargs="+", type=int, help="the days that a filter keeps")
    parser.add_argument("--day-rows", type=int, default=200_000)
    parser.add_argument("--amplitude", type=float, default=0.7, help="of the daily logit")
    parser.add_argument("--jitter", type=float, default=0)
    parser.add_argument("--seed", type=int, default=1)
    order_choice.MAX_RESIDENT_SIZE = sampling.SMALL_INPUT_SIZE = 0
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory() as directory:
        compare_layouts(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
