"""The default of `training.negative_sampling_rate`. Imports no kernel.

It keeps the odds `p / variance_increase` of the negative rows whose click probability is `p`, which
costs as much information as losing that share of the input. See journal/sampling-quality.md.
"""

import math

from scatterfit.config.model import TrainingConfig
from scatterfit.core.label_counts import compute_unweighted_rate
from scatterfit.core.rows import InputSummary

SUFFICIENT_POSITIVE_COUNT = 10_000_000
"""With fewer positive rows, each one matters more, and the increase falls with their root."""
MIN_DROPPED_ROW_COUNT = 50_000_000
"""Fewer rows train in under a minute of CPU time, which is not worth any loss."""
MAX_TRAINED_FRACTION = 0.7
MIN_RATE = 0.1
"""Below this, reading the input costs more than training on it."""
MIN_UNIFORM_RATE = 0.5
"""Without a rate model, the input may have segments whose click rate is many times the mean."""


def choose_negative_rate(
    training: TrainingConfig, summary: InputSummary, max_variance_increase: float
) -> float:
    """Return the job's rate, or the default of a type that tolerates `max_variance_increase`."""
    if training.negative_sampling_rate is not None:
        return training.negative_sampling_rate
    if not _allows_default_sampling(summary):
        return 1.0
    indices = set(range(len(summary.heads) or 1)).difference(summary.conditional_label_indices)
    rate = max(_choose_head_rate(summary, index, max_variance_increase) for index in indices)
    rate = round(rate, 2)
    dropped_fraction = (1 - summary.positive_rate) * (1 - rate)
    if dropped_fraction * summary.row_count < MIN_DROPPED_ROW_COUNT:
        return 1.0
    return rate if 1 - dropped_fraction <= MAX_TRAINED_FRACTION else 1.0


def needs_rate_model(training: TrainingConfig, summary: InputSummary) -> bool:
    """A job that sets the rate gets the same model, so a result's `settings` repeat its bits."""
    has_sampled_head = 0 not in summary.conditional_label_indices and summary.positive_rate > 0
    is_sampled = has_sampled_head and training.negative_sampling_rate != 1
    return is_sampled and _allows_default_sampling(summary)


def estimate_trained_row_count(training: TrainingConfig, summary: InputSummary) -> float:
    """Return the rows that the first label keeps in one epoch. An open rate keeps all rows."""
    rate = training.negative_sampling_rate or 1.0
    return summary.row_count * (1 - (1 - compute_unweighted_rate(summary)) * (1 - rate))


def _allows_default_sampling(summary: InputSummary) -> bool:
    """With weights, the draw of one heavy row could outweigh thousands of other rows."""
    is_unweighted = (summary.mean_weight, summary.unit_weight, summary.high_weight) == (1, 1, 1)
    return is_unweighted and summary.row_count > MIN_DROPPED_ROW_COUNT


def _choose_head_rate(summary: InputSummary, label_index: int, max_increase: float) -> float:
    rows = summary.select_head(label_index)
    count_ratio = rows.row_count * rows.positive_rate / SUFFICIENT_POSITIVE_COUNT
    if not count_ratio:
        return 1.0
    odds = rows.positive_rate / (max_increase * math.sqrt(min(count_ratio, 1)))
    if label_index or summary.rate_model is None:
        return max(odds / (1 + odds), MIN_UNIFORM_RATE)
    model = summary.rate_model
    return max(model.compute_mean_rate(odds / model.mean_product), MIN_RATE)
