"""The refusal of training labels with one class. Imports no kernel."""

from collections.abc import Iterable, Sequence

from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import count_rounds, sum_first_epoch
from scatterfit.core.statistics import Statistics
from scatterfit.errors import InvalidInputError

LABEL_BIT_COUNT = 24
"""Labels are float32, which represents integers of this many bits exactly."""
LABEL_MASK = (1 << LABEL_BIT_COUNT) - 1


def compute_label_bits(labels: Iterable[int]) -> int:
    """Return the bits that are 1 in any label, and above them those that are 0 in any label."""
    label_bits = 0
    for label in labels:
        label_bits |= (label & LABEL_MASK) | (~label & LABEL_MASK) << LABEL_BIT_COUNT
    return label_bits


def check_label_counts(
    model: ModelConfig, row_count: int, positive_rate: float, mean_weight: float
) -> None:
    """Raise `InvalidInputError` if the exact totals of the training rows show only one class.

    `positive_rate` is weighted, so a class whose rows all have the weight 0 is absent.
    """
    if not mean_weight:
        raise InvalidInputError(
            f"all {row_count} training rows have the weight 0; check data.weight"
        )
    if model.task == "binary" and positive_rate in (0, 1):
        is_weighted = mean_weight != 1
        raise InvalidInputError(
            f"all {row_count} training rows have the label {int(positive_rate)}"
            f"{' or the weight 0' if is_weighted else ''}, but a binary model needs both classes; "
            f"check data.label{', data.weight' if is_weighted else ''} and data.train"
        )


def create_sampling_error(rate: float, negative_count: int, subject: str = "") -> InvalidInputError:
    return InvalidInputError(
        f"training.negative_sampling_rate is {rate:g}, which keeps none of the {negative_count} "
        f"negative rows{subject}, but a model needs both classes; raise it, or set it to 1"
    )


def compute_unweighted_rate(summary: InputSummary) -> float:
    """Return the fraction of the rows that are positive, for task `binary`."""
    rate = summary.positive_rate
    return rate / (rate + (1 - rate) * summary.class_weight_ratio)


def check_trained_labels(
    model: ModelConfig, training: ResolvedTraining, history: Sequence[Statistics]
) -> None:
    """Raise `InvalidInputError` if `history` covers the first epoch and shows only one class.

    A sample cannot decide earlier: it may miss rare clicks, or those at the end of sorted input.
    """
    epoch_round_count = count_rounds(training, 1)
    totals = sum_first_epoch(history, training)
    is_only_counted = not (totals.row_count or totals.filtered_row_count)
    if len(history) < epoch_round_count or is_only_counted:
        return
    positive_rate = totals.positive_weight_sum / (totals.weight_sum or 1)
    mean_weight = totals.weight_sum / totals.row_count if totals.row_count else 1
    check_label_counts(model, totals.row_count, positive_rate, mean_weight)
    negative_count = totals.row_count - totals.positive_count
    if 0 < negative_count == totals.untrained_row_count and not totals.heads:
        raise create_sampling_error(training.negative_sampling_rate, negative_count)
    # Rounds of other tasks, and those that release 0.1.0 committed, have no `label_bits`.
    has_all_bits = all(part.label_bits for part in history[:epoch_round_count] if part.row_count)
    label = totals.label_bits & LABEL_MASK
    if has_all_bits and totals.label_bits == compute_label_bits([label]):
        raise InvalidInputError(
            f"all {totals.row_count} training rows have the label {label}, but a multiclass model "
            "needs at least two classes; check data.label and data.train"
        )
