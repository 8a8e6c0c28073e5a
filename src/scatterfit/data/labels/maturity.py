"""The time from which the window of a label column is open at `data.label_cutoff`."""

from collections.abc import Mapping

from scatterfit.config.data import DataConfig
from scatterfit.config.times import parse_instant
from scatterfit.data.order.intervals import Intervals
from scatterfit.data.order.times import MAX_TIME


def list_closed_times(config: DataConfig, cutoffs: Mapping[str, int]) -> list[Intervals]:
    """Return the times at which each label and its condition are closed.

    `config` is inspected, and `cutoffs` has the cutoff of each event stream.
    """
    open_start = get_open_start(config)
    ends = dict.fromkeys(config.label_columns, MAX_TIME if open_start is None else open_start)
    for name, events in config.events.items():
        ends[name] = cutoffs[name] - events.window_microseconds[1] + 1
    return [
        ((-MAX_TIME, min(ends[name], ends[config.conditional_labels.get(name, name)])),)
        for name in config.label_names
    ]


def list_delayed_labels(config: DataConfig) -> list[str]:
    """Return the labels whose heads can train on open rows, since the join knows their delays."""
    return [
        name
        for name, events in config.events.items()
        if name in config.conditional_labels and events.window_microseconds[1] > 0
    ]


def get_open_start(config: DataConfig) -> int | None:
    """Return the first time whose window is open, or None. Inspection sets the default cutoff."""
    if config.label_cutoff is None or config.label_delay_seconds is None:
        return None
    return parse_instant(config.label_cutoff) - round(1e6 * config.label_delay_seconds) + 1


def get_leading_index(config: DataConfig) -> int:
    """Return the index of the unconditional label with the shortest window.

    Along a chain, its head is the first to train on each row.
    """

    def get_window_seconds(name: str) -> float:
        events = config.events.get(name)
        return events.window_seconds[1] if events else config.label_delay_seconds or 0

    names = (name for name in config.label_names if name not in config.conditional_labels)
    return config.label_names.index(min(names, key=get_window_seconds))


def has_window(config: DataConfig, label: str) -> bool:
    """Return whether the job declares when `label` is complete."""
    return config.label_delay_seconds is not None or label in config.events
