"""The daily levels of one label along a chain. See journal/chains-on-raw-streams.md.

A level is stored as a mean prediction on *probe* rows, so it is independent of the model. Each run
scores those rows, and so obtains the offset with which it would fit each earlier day.
"""

import msgspec

from scatterfit.config.data import DataConfig

MAX_LAG_DAY_COUNT = 3
"""Logs that are older than this and their label delay are unrelated to the run's date."""


class DayLevel(msgspec.Struct, frozen=True, array_like=True):
    day: int
    """Since 1970 UTC."""
    probe_rate: float
    """The mean prediction on the probe of its weekday, of a model that fits the day's labels."""
    variance: float
    """The sampling variance of `log_odds`."""
    log_odds: float
    """Of the day's positive rate."""


class LevelHistory(msgspec.Struct, frozen=True, omit_defaults=True):
    days: tuple[DayLevel, ...] = ()
    probes: dict[int, bytes] = {}
    """Encoded training rows by `DayLevel.day % 7`."""
    serving_day: int | None = None
    """Only in a spec: the date of the run that continues this history."""


def get_label_delay_seconds(data: DataConfig, label: str) -> float:
    if label in data.events:
        return data.events[label].window_microseconds[1] / 1e6
    return data.label_delay_seconds or 0


def has_level_histories(data: DataConfig) -> bool:
    """The gate records the levels of a single label without a delay (`nightly/levels.py`)."""
    return bool(data.events or data.label_delay_seconds) or len(data.label_names) > 1
