"""The refusal of training labels with one class or an unexpected rate. Imports no kernel."""

from collections.abc import Iterable, Sequence

from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.schedule import count_rounds, sum_first_epoch
from scatterfit.core.statistics import Statistics
from scatterfit.errors import InvalidInputError

LABEL_BIT_COUNT = 24
"""Labels are float32, which represents integers of this many bits exactly."""
LABEL_MASK = (1 << LABEL_BIT_COUNT) - 1
MAX_RATE_ERROR_FACTOR = 8
MIN_COMPARED_RATE = 1e-4
"""Training treats all lower rates alike."""
MIN_COMPARED_COUNT = 50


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


def check_assumed_rate(
    model: ModelConfig,
    training: ResolvedTraining,
    history: Sequence[Statistics],
    rate: float,
    class_weight_ratio: float,
) -> None:
    """Raise `InvalidInputError` if the first epoch contradicts the positive `rate` of the sample.

    The bias and the step limits follow from that rate, so the model would be worse. A few heavy
    rows can decide a weighted rate by chance, so the unweighted counts must contradict it too.
    """
    totals = sum_first_epoch(history, training)
    if model.task != "binary" or len(history) < count_rounds(training, 1) or not totals.weight_sum:
        return
    exact_rate = totals.positive_weight_sum / totals.weight_sum
    unweighted_rate = rate / (rate + (1 - rate) * class_weight_ratio)
    pairs = [(rate, exact_rate), (unweighted_rate, totals.positive_count / totals.row_count)]
    min_rate = max(MIN_COMPARED_RATE, MIN_COMPARED_COUNT / totals.row_count)
    if all(max(pair) > MAX_RATE_ERROR_FACTOR * max(min(pair), min_rate) for pair in pairs):
        raise InvalidInputError(
            f"{exact_rate:.3%} of the training rows are positive, but training was set up for the "
            f"{rate:.3%} of the sample, so a small part of data.train has most rows of one label; "
            "write the logs in time order, if necessary under one directory for each label"
        )


def check_trained_labels(
    model: ModelConfig, training: ResolvedTraining, history: Sequence[Statistics]
) -> None:
    """Raise `InvalidInputError` if `history` covers the first epoch and shows only one class.

    A sample cannot decide earlier: it may miss rare clicks, or those at the end of sorted input.
    """
    epoch_round_count = count_rounds(training, 1)
    if len(history) < epoch_round_count:
        return
    totals = sum_first_epoch(history, training)
    positive_rate = totals.positive_weight_sum / (totals.weight_sum or 1)
    mean_weight = totals.weight_sum / totals.row_count if totals.row_count else 1
    check_label_counts(model, totals.row_count, positive_rate, mean_weight)
    # Rounds of other tasks, and those that release 0.1.0 committed, have no `label_bits`.
    has_all_bits = all(part.label_bits for part in history[:epoch_round_count] if part.row_count)
    label = totals.label_bits & LABEL_MASK
    if has_all_bits and totals.label_bits == compute_label_bits([label]):
        raise InvalidInputError(
            f"all {totals.row_count} training rows have the label {label}, but a multiclass model "
            "needs at least two classes; check data.label and data.train"
        )
