"""Small raw streams with a known join, as data frames."""

import numpy as np
import pandas as pd

START = pd.Timestamp("2026-03-02", tz="UTC")
DAY = pd.Timedelta(days=1)
WINDOW_SECONDS = {"clicked": 3600, "converted": 7 * 86_400}
FEATURES = ["ad", "site"]


def generate_rows(row_count, day_count=14, seed=0):
    """Return impressions in time order, with their complete labels."""
    random = np.random.default_rng(seed)
    seconds = np.sort(random.integers(0, day_count * 86_400, row_count))
    rows = pd.DataFrame(random.integers(0, 30, (row_count, 2)), columns=FEATURES)
    rows["id"] = (seed << 32) + np.arange(row_count)
    rows["ts"] = START + pd.to_timedelta(seconds, "s")
    rows["clicked"] = random.random(row_count) < 0.1 + 0.3 * (rows.ad % 2)
    rows["converted"] = rows.clicked & (random.random(row_count) < 0.2 + 0.4 * (rows.site % 2))
    return rows


def draw_conversion_delays(rows, seed=0):
    """Return truncated exponential delays in seconds, with a mean of 6 or 60 hours by the ad."""
    means = 3600 * np.where(rows.ad // 2 % 2, 60, 6)
    fractions = np.random.default_rng(seed).random(len(rows))
    return np.floor(-means * np.log1p(fractions * np.expm1(-WINDOW_SECONDS["converted"] / means)))


def split_streams(rows):
    """Return the impressions without labels and with duplicates, and the events of each label."""
    random = np.random.default_rng(0)
    events = {}
    for name, seconds in WINDOW_SECONDS.items():
        positives = rows.loc[rows[name], ["id", "ts"]]
        delays = pd.to_timedelta(random.integers(0, seconds, len(positives)), "s")
        events[name] = positives.assign(ts=positives.ts + delays).sort_values("ts")
    copy_counts = 1 + (random.random(len(rows)) < 0.05)
    return rows.loc[rows.index.repeat(copy_counts)].drop(columns=list(events)), events


def create_data(train, events, label="clicked", **keys):
    """Return a `[data]` table. `events` has the input of each label."""
    tables = {
        name: {"input": events[name], "key": "id", "time": "ts", "window_seconds": [0, seconds]}
        for name, seconds in WINDOW_SECONDS.items()
        if name in events
    }
    data = {"train": train, "time": "ts", "row_id": "id", "label": label, "categorical": FEATURES}
    return data | {"events": tables} | keys
