"""Train seeded ordinary jobs. Run this file with the interpreter of each version to compare."""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd

import scatterfit

ROW_COUNT = 200_000


def generate_rows(random, first_day, end_day, get_offset):
    """Return rows in time order. `get_offset` maps fractional days to a logit offset."""
    days = np.sort(random.uniform(first_day, end_day, ROW_COUNT))
    site, campaign = random.zipf(1.3, ROW_COUNT) % 500, random.integers(0, 16, ROW_COUNT)
    effects = np.random.default_rng(0).normal(0, 0.5, (2, 500))
    logits = -2.5 + effects[0, site] + effects[1, campaign] + get_offset(days)
    label = (random.random(ROW_COUNT) < 1 / (1 + np.exp(-logits))).astype(int)
    rows = pd.DataFrame({"label": label, "site": site, "campaign": campaign})
    return rows.assign(
        bucket=site % 16,
        price=random.lognormal(2, 1, ROW_COUNT).round(2),
        version=random.choice(["2.1", "2.10", "2.9", "3.0"], ROW_COUNT),
        title=random.choice(["red, large", 'a 5" screen', "two\nlines", "plain"], ROW_COUNT),
        timestamp=(1772409600 + days * 86400).astype(int),
        date=(np.datetime64("2026-03-02") + days.astype(int)).astype(str),
    )


def generate_cases(random):
    """Yield the name, training rows, holdout rows, layout and `data` keys of each job."""
    rows, holdout = (generate_rows(random, *days, np.zeros_like) for days in ((0, 7), (7, 8)))
    yield "bucket", rows, holdout, "bucket", {}
    yield "campaign", rows, holdout, "campaign", {}
    yield "label-sorted", rows.sort_values("label", kind="stable"), holdout, "parquet", {}
    yield "timestamp", rows, holdout, "date", {"numeric": ["price", "timestamp"]}
    yield "pandas CSV", rows, holdout, "csv", {"categorical": ["site", "version", "title"]}
    sample = rows[(rows.label == 1) | (random.random(ROW_COUNT) < 0.5)]
    weighted = sample.assign(weight=2 - sample.label)
    yield "downsampled", weighted, holdout.assign(weight=1), "date", {"weight": "weight"}
    for delay in (0.25, 1.5):
        arrival = rows.timestamp + random.exponential(delay * 86400, ROW_COUNT)
        faded = rows.assign(label=rows.label * (arrival < rows.timestamp.max()))
        yield f"fading {delay}", faded, holdout, "date", {}
    periods = [("drift", 14, lambda days: days * 0.03)]
    for zone in (0, 8, 16):
        periods.append((f"daily {zone}", 1, lambda d, z=zone: np.sin((d + z / 24) * 2 * np.pi) / 2))
    for count in range(14, 21):
        periods.append((f"weekly {count}", count, lambda days: -0.25 * (days % 7 >= 5)))
    for name, count, get_offset in periods:
        rows = generate_rows(random, 0, count, get_offset)
        yield name, rows, generate_rows(random, count, count + 1, get_offset), "date", {}


def write_rows(rows, directory, layout):
    directory.mkdir()
    if layout == "csv":
        rows.to_csv(directory / "rows.csv", index=False)
    elif layout == "parquet":
        rows.to_parquet(directory / "rows.parquet", index=False)
    else:
        for value, part in rows.groupby(layout):
            write_rows(part.drop(columns=layout), directory / f"{layout}={value}", "parquet")
    return str(directory)


def run_cases(seed):
    for name, rows, holdout, layout, keys in generate_cases(np.random.default_rng(seed)):
        with tempfile.TemporaryDirectory() as directory:
            data = {"numeric": ["price"], "categorical": ["site", "campaign"], **keys}
            data["train"] = write_rows(rows, Path(directory, "train"), layout)
            data["holdout"] = write_rows(holdout, Path(directory, "holdout"), layout)
            start_time = time.monotonic()
            try:
                metrics = scatterfit.train_reference({"data": data}).metrics
                outcome = f"{metrics.log_loss:.4f} / {metrics.calibration:.3f}"
            except Exception as error:
                outcome = repr(error)
            print(f"{name} | {seed} | {outcome} / {time.monotonic() - start_time:.1f}", flush=True)


if __name__ == "__main__":
    run_cases(int(sys.argv[1]))
