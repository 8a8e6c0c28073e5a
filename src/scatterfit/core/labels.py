"""The state of a row's labels, and what a run counts and reports for each. Imports no kernel."""

from typing import NamedTuple

import msgspec

from scatterfit.core.metrics import Metrics

POSITIVE = 1
"""A bit of `RowBatch.label_flags`. A head trains on and scores only rows with no other bit."""
UNMET = 2
"""The label's condition is 0, or its window is open."""
OPEN = 4
"""The label's window ends after the cutoff."""
TRAINED = 8
"""An earlier run of the chain has trained the label's head on this row."""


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


class LabelResult(msgspec.Struct, frozen=True, kw_only=True):
    """The result of a run for one label."""

    positive_count: int
    """The training rows whose label is positive, including immature ones."""
    immature_row_count: int
    """The training rows whose `data.label_delay_seconds` end after `data.label_cutoff`."""
    metrics: Metrics
    """The quality of the final model on the holdout rows that are not immature."""
