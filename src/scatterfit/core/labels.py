"""The state of a row's labels, and what a run counts and reports for each. Imports no kernel."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from scatterfit.core.intercept import InterceptFit
from scatterfit.core.level_history import LevelHistory
from scatterfit.core.metrics import Metrics, ReliabilityBin

POSITIVE = 1
"""A bit of `RowBatch.label_flags`. A head counts and scores only rows with no other bit."""
UNMET = 2
"""The label's condition is 0, or its window is open."""
OPEN = 4
"""The label's window ends after the cutoff. See also `RowBatch.label_intervals`."""
TRAINED = 8
"""An earlier run of the chain has trained the label's head on this row."""
UNSAMPLED = 16
"""Negative sampling has dropped this row for the label's head, and kept it for another one."""
DELAY_BIN_COUNT = 8
"""The delays of a label's events are counted in this many parts of its window."""
BIN_STEP_COUNT = 16
"""Within a bin, all rows share one histogram, which resolves a fixed delay such as a trial's."""

_BINARY_METRIC_NAMES = ("log_loss", "normalized_entropy", "auc", "calibration")


class TrainedCutoff(NamedTuple):
    """A chain has trained a head on the events up to `cutoff` of the rows between two times."""

    start_time: float
    end_time: float
    cutoff: int


class LabelCounts(NamedTuple):
    """Of the rows that are not `TRAINED` for one label."""

    open_count: int = 0
    positive_count: int = 0


class OpenRows(msgspec.Struct, frozen=True, omit_defaults=True):
    """Rows that the reader has left out, because each of their new labels may still change."""

    row_count: int = 0
    positive_count: int = 0
    labels: tuple[LabelCounts, ...] = ()
    """Only for several labels. In a profile, they include the rows that were not left out."""


class HeadEvaluation(msgspec.Struct, frozen=True):
    """The fields of an `Evaluation` that each head has."""

    metrics: Metrics
    reliability: tuple[ReliabilityBin, ...] = ()
    intercept: InterceptFit | None = None
    level_history: LevelHistory | None = None
    open_metrics: Metrics | msgspec.UnsetType = msgspec.UNSET
    """Only if a delayed label has no closed holdout row: those of the open ones."""


class LabelResult(msgspec.Struct, frozen=True, kw_only=True):
    """The result of a run for one label."""

    positive_count: int
    """The training rows whose label is positive, including immature ones."""
    immature_row_count: int
    """The training rows whose window or `data.label_delay_seconds` ends after the cutoff."""
    unmatched_event_count: int = 0
    """The records of `data.events` that label no row."""
    metrics: Metrics
    """The quality of the final model on the holdout rows that are not immature."""
    has_open_metrics: bool = False
    """Whether all holdout rows are immature, so that `metrics` compares the events that they have
    so far with the model's probability of an event by the cutoff."""


def tabulate_labels(labels: Mapping[str, LabelResult] | None) -> list[list[str]]:
    """Return a header and one row of text per label, or nothing unless there are several."""
    if labels is None or len(labels) == 1:
        return []
    header = ["label", "positives", "immature rows", "unmatched events"]
    table = [header + [name.replace("_", " ") for name in _BINARY_METRIC_NAMES]]
    for name, label in labels.items():
        counts = (label.positive_count, label.immature_row_count, label.unmatched_event_count)
        values = (getattr(label.metrics, name) for name in _BINARY_METRIC_NAMES)
        cells = ["-" if value is None else f"{value:.5f}" for value in values]
        title = f"{name} (so far)" if label.has_open_metrics else name
        table.append([title, *(f"{count:,}" for count in counts), *cells])
    return table
