"""What a run counts and reports for each label. Imports no kernel."""

import msgspec

from scatterfit.core.metrics import Metrics


class OpenRows(msgspec.Struct, frozen=True):
    """Rows that the reader has left out, because their label may still change."""

    row_count: int = 0
    positive_count: int = 0


class LabelResult(msgspec.Struct, frozen=True, kw_only=True):
    """The result of a run for one label."""

    positive_count: int
    """The training rows whose label is positive, including immature ones."""
    immature_row_count: int
    """The training rows whose `data.label_delay_seconds` end after `data.label_cutoff`."""
    metrics: Metrics
    """The quality of the final model on the holdout rows that are not immature."""
