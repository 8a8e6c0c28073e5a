"""The retained gain of logs with late clicks, bursts and fading labels, as Markdown rows.

    python -m benchmarks.order.late_clicks [--cases NAME...] [--rows 2000000] [--shards 1 8]

Every input is read as one of many gigabytes, unless `--small` is given. A cell has the gain over a
constant as a fraction of that of the unchanged rows, and `*` if the training has restarted.
The loss uses the true probabilities of a later day.
"""

import argparse
import logging
import logging.handlers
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

DAY_COUNT = 14
DAILY = "dt=2026-03-{day:02}/part"
REGIONS = "dt=2026-03-{day:02}/region={region}/part"
CASES = {
    "10% at 0.97": (DAILY, 0.1, 1, [0.97]),
    "30% at 0.5": (DAILY, 0.3, 1, [0.52]),
    "15% at 0.9, impure": (DAILY, 0.15, 0.3, [0.9]),
    "15% at the end, impure": (DAILY, 0.15, 0.3, [1]),
    "15% at the end, at twice the rate": (DAILY, 0.15, 0.14, [1]),
    "15% at the end, at 3.5 times the rate": (DAILY, 0.15, 0.23, [1]),
    "15% at the end, impure, regions": (REGIONS, 0.15, 0.3, [1]),
    "10% at the end, regions": (REGIONS, 0.1, 1, [1]),
    "30% after each day": (DAILY, 0.3, 1, np.arange(1, DAY_COUNT + 1) / DAY_COUNT),
    "burst of 0.5% at the end": (DAILY, 0.005, 1, [1]),
    "burst of 3% at 0.14": (DAILY, 0.03, 1, [0.14]),
    "fading labels": (DAILY, 0, 1, [1]),
}
"""The paths, the share of the clicks that is moved, their rate there, and their new positions."""


def generate_rows(arguments, mean_delay_days=0):
    logs = DailyLogs(weekend_effect=0.2, drift=arguments.drift, mean_delay_days=mean_delay_days)
    count = arguments.rows // DAY_COUNT
    days = [logs.generate_day(arguments.seed, day, count) for day in range(DAY_COUNT + 1)]
    return pa.concat_tables(days[:-1]).drop_columns("true_probability"), days[-1]


def write_case(rows, directory, file_format, template, share, rate, targets):
    """Each moved row goes to the first of `targets` that follows it, or else to the last one."""
    random = np.random.default_rng(0)
    labels = rows["clicked"].to_numpy()
    other_share = share * (1 / rate - 1) * labels.mean() / (1 - labels.mean())
    is_moved = random.random(len(rows)) < np.where(labels, share, other_share)
    positions = np.arange(len(rows)) / len(rows)
    indices = np.searchsorted(targets, positions).clip(max=len(targets) - 1)
    positions[is_moved] = np.take(targets, indices[is_moved]) - 1e-12
    regions = np.maximum(random.integers(0, 2, len(rows)), is_moved) * ("region" in template)
    codes = 2 * (positions * DAY_COUNT).astype(int) + regions
    order = np.argsort(positions, kind="stable")
    for code in np.unique(codes):
        name = template.format(day=1 + code // 2, region=code % 2)
        write_table(rows.take(order[codes[order] == code]), directory / name, file_format)


def measure_gain(directory, later, shard_count):
    """Return the gain, which is NaN after an error, and whether the training has restarted."""
    notes = logging.handlers.BufferingHandler(1000)
    logging.getLogger("scatterfit").handlers = [notes]
    data = {"train": directory / "logs", "label": "clicked", "categorical": list(VALUE_COUNTS)}
    try:
        job = {"data": data, "training": {"shard_count": shard_count, "tune": False}}
        scatterfit.train_reference(job, directory / "model")
    except scatterfit.errors.ScatterfitError:
        return np.nan, False
    rates = later["true_probability"].to_numpy()
    loss = compute_loss(scatterfit.load_model(directory / "model").predict(later), rates)
    gain = compute_loss(np.full_like(rates, rates.mean()), rates) - loss
    return gain, any("restarts" in record.getMessage() for record in notes.buffer)


def measure_case(arguments, case, mean_delay_days=0):
    rows, later = generate_rows(arguments, mean_delay_days)
    with tempfile.TemporaryDirectory() as name:
        write_case(rows, Path(name) / "logs", arguments.format, *case)
        return [measure_gain(Path(name), later, count) for count in arguments.shards]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--format", choices=["text", "gzip", "parquet"], default="parquet")
    parser.add_argument("--shards", nargs="+", type=int, default=[1, 8])
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--drift", type=float, default=0)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--small", action="store_true")
    arguments = parser.parse_args()
    if not arguments.small:
        order_choice.MAX_RESIDENT_SIZE = sampling.SMALL_INPUT_SIZE = 0
    expected = [gain for gain, _ in measure_case(arguments, (DAILY, 0, 1, [1]))]
    for name in arguments.cases:
        results = measure_case(arguments, CASES[name], name == "fading labels")
        cells = [
            f"{gain / expected_gain:.1%}{'*' * has_restarted}"
            for (gain, has_restarted), expected_gain in zip(results, expected, strict=True)
        ]
        print("|", " | ".join([name, *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
