"""The metrics of a delayed label on holdout rows that are still open, by their label so far."""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from scatterfit.config.data import MAX_LABEL_COUNT
from scatterfit.core.buffers import Buffer
from scatterfit.core.metrics import Metrics
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.kernels.arithmetic import compute_log, compute_probability
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel
from scatterfit.models.delays.counts import MIN_PROBABILITY, Exposures
from scatterfit.models.evaluation.intercept import predict_rate, solve_offset
from scatterfit.models.evaluation.logit_sums import select_head_sums, sum_totals
from scatterfit.models.evaluation.metrics import derive_metrics

PROBE_OFFSET = 0.25
"""The rows are also scored with this offset, which shows how they follow the fitted intercept."""


def split_open_rows(
    logits: Floats, rows: RowBatch, exposures: Exposures, scores_open_rows: bool
) -> Iterator[tuple[Floats, RowBatch]]:
    """Yield the closed rows of one head with their `logits`, and the open ones as further heads."""
    is_open = ~exposures.is_closed
    if not is_open.all():
        yield logits[~is_open], select_rows(rows, ~is_open)
    if not scores_open_rows:
        return
    shares = exposures.start_shares[is_open], exposures.end_shares[is_open]
    open_rows = replace(select_rows(rows, is_open), labels=exposures.labels[is_open])
    for index, offset in zip(_list_indices(rows.label_index), (0.0, PROBE_OFFSET), strict=True):
        interval_logits = _compute_interval_logits(logits[is_open], offset, *shares)
        yield interval_logits, replace(open_rows, label_index=index)


def derive_open_metrics(sums: Sequence[Buffer], label_index: int, offset: float) -> Metrics | None:
    """Return the metrics with `offset` in the head's intercept, or None without open rows."""
    totals, probe = (sum_totals(select_head_sums(sums, i)) for i in _list_indices(label_index))
    logits, weights = totals.list_bins()
    if not weights.any():
        return None
    probe_logits, probe_weights = probe.list_bins()
    probe_rate = predict_rate(probe_logits, probe_weights.sum(axis=0), 0)
    slope = solve_offset(logits, weights.sum(axis=0), probe_rate) / PROBE_OFFSET
    return derive_metrics(totals.shift_logits(slope * offset))


def _list_indices(label_index: int) -> tuple[int, int]:
    """Return the keys of `LogitSums.further_heads` that have a head's open rows."""
    return label_index + MAX_LABEL_COUNT, label_index + 2 * MAX_LABEL_COUNT


@kernel
def _compute_interval_logits(
    logits: Floats, offset: float, start_shares: Floats, end_shares: Floats
) -> Floats:
    """Return the log odds of an event in each row's interval, given that it had no earlier one."""
    results = np.empty_like(logits)
    for row in range(len(logits)):
        prediction = compute_probability(logits[row] + offset)
        mass = max(prediction * (end_shares[row] - start_shares[row]), MIN_PROBABILITY)
        results[row] = compute_log(mass / max(1 - prediction * end_shares[row], MIN_PROBABILITY))
    return results


def compile_open_holdout_kernels() -> None:
    values = np.zeros(1, np.float32)
    _compute_interval_logits(values, 0.0, values, values)
