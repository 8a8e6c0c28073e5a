"""The weights and sampling rates of rows, as training and its statistics use them."""

from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import LOSS_SCALE, MAX_RELATIVE_WEIGHT, Statistics
from scatterfit.kernels.arrays import Floats


def compute_relative_weights(batch: RowBatch, unit_weight: float) -> Floats:
    """Return each row's weight in units of `InputSummary.unit_weight`, or 1 without weights."""
    if batch.weights is None:
        return np.ones(batch.row_count, np.float32)
    weights = batch.weights.astype(np.float64) / unit_weight
    return np.minimum(weights, MAX_RELATIVE_WEIGHT).astype(np.float32)


def scale_weights(relative_weights: Floats) -> NDArray[np.int64]:
    """Return the weights times `LOSS_SCALE`, whose sums do not depend on the order."""
    scaled: Floats = np.rint(relative_weights * np.float32(LOSS_SCALE))
    return scaled.astype(np.int64)


def get_negative_rates(batch: RowBatch) -> Floats:
    """Return the `RowBatch.negative_rates` of one head's rows, which are 1 without sampling."""
    if batch.negative_rates is None:
        return np.ones(batch.row_count, np.float32)
    return batch.negative_rates[:, 0]


def get_row_indices(batch: RowBatch, earlier_row_count: int) -> NDArray[np.int64]:
    """Return the index of each of one head's rows in its task, before sampling.

    `earlier_row_count` is the number of rows in the head's earlier batches of the task.
    """
    if batch.row_indices is None:
        return np.arange(earlier_row_count, earlier_row_count + batch.row_count)
    return batch.row_indices[:, 0].astype(np.int64)


def collect_unsampled_totals(
    batches: Iterable[RowBatch], totals: list[Statistics]
) -> Iterator[RowBatch]:
    """Yield `batches`, and append the totals of the rows that sampling has dropped from them."""
    for batch in batches:
        totals += (item for item in batch.observations if isinstance(item, Statistics))
        yield batch


def count_rows(labels: Floats, relative_weights: Floats | None) -> Statistics:
    """Return the counts and the weight sums of rows. None gives each row the weight 1."""
    is_positive = labels > 0
    positive_count = int(np.count_nonzero(is_positive))
    if relative_weights is None:
        return Statistics(len(labels), positive_count)
    excesses = scale_weights(relative_weights) - LOSS_SCALE
    return Statistics(
        row_count=len(labels),
        positive_count=positive_count,
        weight_excess=int(excesses.sum()),
        positive_excess=int(excesses[is_positive].sum()),
    )
