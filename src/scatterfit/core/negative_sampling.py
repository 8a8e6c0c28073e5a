"""The mean rate at which each head keeps its negative rows. Imports no kernel.

`data/negatives/` draws the rows. See journal/negative-sampling.md.
"""

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.label_counts import compute_unweighted_rate, create_sampling_error
from scatterfit.core.rows import InputSummary

NEGATIVES_PER_POSITIVE = 25
"""Sampling a head's negative rows down to this ratio adds 4% to the variance of its estimates."""
MIN_SAMPLED_FRACTION = 1 / 16
"""Of all rows. Fewer would save little."""


def list_negative_rates(training: ResolvedTraining, summary: InputSummary) -> list[float]:
    """Return for each label the fraction of its head's negative rows that are trained on.

    `training.negative_sampling_rate` drops rows without a click, and a conditional head has none.
    A further head also has a rate of its own, so that a rare label adds little to the cost.
    """
    rates = []
    for label_index, rows in enumerate(_list_head_summaries(summary)):
        is_conditional = label_index in summary.conditional_label_indices
        rate = 1.0 if is_conditional else float(training.negative_sampling_rate)
        if label_index:
            min_rate = MIN_SAMPLED_FRACTION * summary.row_count / max(rows.row_count, 1)
            rate = min(rate, max(NEGATIVES_PER_POSITIVE * compute_unweighted_rate(rows), min_rate))
        rates.append(rate)
    return rates


def has_negative_sampling(training: ResolvedTraining, summary: InputSummary) -> bool:
    """Return whether any head trains on only some of its negative rows."""
    return min(list_negative_rates(training, summary)) < 1


def list_trained_fractions(training: ResolvedTraining, summary: InputSummary) -> list[float]:
    """Return for each label the expected share of all rows on which its head trains."""
    fractions = []
    heads = _list_head_summaries(summary)
    for index, rate in enumerate(list_negative_rates(training, summary)):
        rows = heads[index]
        positive_rate = compute_unweighted_rate(rows)
        row_count = rows.row_count + summary.count_open_rows(index)
        head_fraction = min(row_count / summary.row_count, 1) if summary.row_count else 1.0
        fractions.append(head_fraction * (1 - (1 - positive_rate) * (1 - rate)))
    return fractions


def estimate_trained_fraction(training: ResolvedTraining, summary: InputSummary) -> float:
    """Return the share of all rows on which any head trains, which the reader keeps.

    The heads share one draw per row, so the largest sample has most rows of the others.
    """
    return max(list_trained_fractions(training, summary))


def check_negative_rates(training: ResolvedTraining, summary: InputSummary) -> None:
    """Raise `InvalidInputError` if the job's rate is expected to leave a head no negative row."""
    heads = _list_head_summaries(summary)
    for label_index, rate in enumerate(list_negative_rates(training, summary)):
        rows = heads[label_index]
        negative_count = round(rows.row_count * (1 - compute_unweighted_rate(rows)))
        # After a warm start, one of several heads may have few new rows or none.
        is_optional = summary.is_warm_start and len(heads) > 1
        is_job_rate = rate == training.negative_sampling_rate
        if is_job_rate and 0 < rate * negative_count < 1 and not is_optional:
            subject = f" of data.label[{label_index}]" if len(heads) > 1 else ""
            raise create_sampling_error(rate, negative_count, subject)


def _list_head_summaries(summary: InputSummary) -> list[InputSummary]:
    return [summary.select_head(index) for index in range(len(summary.heads) or 1)]
