"""The time from which the window of a label column is open at `data.label_cutoff`."""

from scatterfit.config.data import DataConfig
from scatterfit.config.times import parse_instant


def get_open_start(config: DataConfig) -> int | None:
    """Return the first time whose window is open, or None. Inspection sets the default cutoff."""
    if config.label_cutoff is None or config.label_delay_seconds is None:
        return None
    return parse_instant(config.label_cutoff) - round(1e6 * config.label_delay_seconds) + 1


def has_window(config: DataConfig, label: str) -> bool:
    """Return whether the job declares when `label` is complete."""
    return config.label_delay_seconds is not None or label in config.events
