"""Decides whether a few units represent an input."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.data.sampling.sample_scales import MAX_Z_SCORE, RowSample

COMPARED_ROW_COUNT = 256
MAX_KEPT_SHARE_VARIATION = 0.25
MAX_RATE_DEVIATION = 0.5
MAX_RANK_DEVIATION = 0.15
"""A sample's mean rank among all values of a field, from 0 to 1, is this close to 0.5."""


def are_samples_alike(samples: Sequence[RowSample]) -> bool:
    """Return False if the filter, the label or a field, such as the hour, varies by position."""
    samples = [sample for sample in samples if sample.decoded_row_count]
    shares = [sample.rows.row_count / sample.decoded_row_count for sample in samples]
    if not any(shares) or np.std(shares) > MAX_KEPT_SHARE_VARIATION * np.mean(shares):
        return False
    if not _are_rates_alike(samples):
        return False
    columns = zip(*(_list_columns(s.rows) for s in samples if s.rows.row_count), strict=True)
    return all(_measure_rank_deviation(parts) <= MAX_RANK_DEVIATION for parts in columns)


def _are_rates_alike(samples: Sequence[RowSample]) -> bool:
    counts = np.array([np.count_nonzero(sample.rows.labels > 0) for sample in samples])
    row_counts = np.array([sample.rows.row_count for sample in samples])
    expected = row_counts * counts.sum() / row_counts.sum()
    tolerances = MAX_Z_SCORE * np.sqrt(expected) + MAX_RATE_DEVIATION * expected
    return bool((abs(counts - expected) <= tolerances).all())


def _list_columns(rows: RowBatch) -> list[NDArray[Any]]:
    arrays = (rows.labels[:, None], rows.hashes, rows.numeric_values)
    heads = (values[:COMPARED_ROW_COUNT] for values in arrays if values is not None)
    return [column for values in heads for column in values.T]


def _measure_rank_deviation(parts: Sequence[NDArray[Any]]) -> float:
    parts = [np.sort(part) for part in parts]
    pool = np.sort(np.concatenate(parts))
    ranks = (np.mean(pool.searchsorted(part) + pool.searchsorted(part, "right")) for part in parts)
    return max(abs(float(rank) / (2 * len(pool)) - 0.5) for rank in ranks)
