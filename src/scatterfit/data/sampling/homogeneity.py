"""Decides whether a few units represent an input."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.data.sampling.sample_scales import RowSample

COMPARED_ROW_COUNT = 256
MAX_KEPT_SHARE_VARIATION = 0.25
MAX_RANK_DEVIATION = 0.15
"""A sample's mean rank among all values of a field, from 0 to 1, is this close to 0.5."""


def are_samples_alike(samples: Sequence[RowSample]) -> bool:
    """Return False if the filter or a field, such as the hour, depends on the position."""
    samples = [sample for sample in samples if sample.decoded_row_count and not sample.is_probe]
    shares = [sample.rows.row_count / sample.decoded_row_count for sample in samples]
    if not any(shares) or np.std(shares) > MAX_KEPT_SHARE_VARIATION * np.mean(shares):
        return False
    columns = zip(*(_list_columns(s.rows) for s in samples if s.rows.row_count), strict=True)
    return all(_measure_rank_deviation(parts) <= MAX_RANK_DEVIATION for parts in columns)


def _list_columns(rows: RowBatch) -> list[NDArray[Any]]:
    stride = 1 + rows.row_count // COMPARED_ROW_COUNT
    arrays = (values for values in (rows.hashes, rows.numeric_values) if values is not None)
    return [column for values in arrays for column in values[::stride].T]


def _measure_rank_deviation(parts: Sequence[NDArray[Any]]) -> float:
    parts = [np.sort(part) for part in parts]
    pool = np.sort(np.concatenate(parts))
    ranks = (np.mean(pool.searchsorted(part) + pool.searchsorted(part, "right")) for part in parts)
    return max(abs(float(rank) / (2 * len(pool)) - 0.5) for rank in ranks)
