"""The refusal of binary training labels that have only one class. Imports no kernel."""

from collections.abc import Sequence

from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.model import Statistics
from scatterfit.core.schedule import count_rounds, sum_first_epoch
from scatterfit.errors import InvalidInputError


def check_label_counts(model: ModelConfig, row_count: int, positive_count: float) -> None:
    """Raise `InvalidInputError` if the exact totals of the training rows show only one class."""
    if model.task == "binary" and positive_count in (0, row_count):
        raise InvalidInputError(
            f"all {row_count} training rows have the label {int(positive_count > 0)}, but a binary "
            "model needs both classes; check data.label and data.train"
        )


def check_trained_labels(
    model: ModelConfig, training: ResolvedTraining, history: Sequence[Statistics]
) -> None:
    """Apply `check_label_counts` once `history` covers the first epoch.

    A sample cannot decide earlier: it may miss rare clicks, or those at the end of sorted input.
    """
    if len(history) >= count_rounds(training, 1):
        totals = sum_first_epoch(history, training)
        check_label_counts(model, totals.row_count, totals.positive_count)
