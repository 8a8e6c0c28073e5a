"""Finds an integer partition whose order matters, although its name does not say it is a time.

Campaigns or buckets differ from each other in no particular order. Along a time, neighbors agree
more than distant partitions about which feature values have many clicks.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from scatterfit.data.batches import compute_field_hashes
from scatterfit.data.dataset import Dataset
from scatterfit.data.sampling.sample_scales import RowSample
from scatterfit.data.schema import fold_name, list_source_names
from scatterfit.data.times.ambiguity import create_order_error

MIN_PARTITION_COUNT = 8
"""Fewer partitions are often in such an order by chance."""
MAX_BIN_COUNT = 12
MIN_CORRELATION = 0.7
MIN_Z_SCORE = 4

_HASH_BIT_COUNT = 16


def check_integer_partitions(
    dataset: Dataset, samples: Sequence[RowSample], partitions: Mapping[str, list[str]]
) -> None:
    """Raise `InvalidInputError` if the rows drift along one of `partitions` that is no feature."""
    feature_names = set(map(fold_name, list_source_names(dataset.config, has_label=False)))
    for key, texts in partitions.items():
        if fold_name(key) in feature_names or not all(t.isdecimal() and len(t) < 19 for t in texts):
            continue
        values, ranks = np.unique(list(map(int, texts)), return_inverse=True)
        bins = ranks * min(len(values), MAX_BIN_COUNT) // len(values)
        if len(values) >= MIN_PARTITION_COUNT and _has_drift(_compute_residuals(samples, bins)):
            cause = f"the labels change gradually along the partition {key!r}, as along a time"
            raise create_order_error(dataset.files, cause, f"{key!r} if it is one")


def _compute_residuals(
    samples: Sequence[RowSample], file_bins: NDArray[np.int64]
) -> NDArray[np.float64]:
    """Return, by bin and hash, the labels beyond what the bin and the hash each explain."""
    counts, sums = np.zeros((2, file_bins.max() + 1, 1 << _HASH_BIT_COUNT))
    for sample in samples:
        hashes = compute_field_hashes(sample.rows) >> (32 - _HASH_BIT_COUNT)
        labels = np.repeat(sample.rows.labels.astype(np.float64), hashes.shape[1])
        np.add.at(counts[file_bins[sample.file_index]], hashes.ravel(), 1.0)
        np.add.at(sums[file_bins[sample.file_index]], hashes.ravel(), labels)
    for axis in (1, 0):
        totals = counts.sum(axis, keepdims=True)
        sums -= counts * sums.sum(axis, keepdims=True) / np.maximum(totals, 1)
    # A value that few bins have, such as an advertiser, says nothing about the others.
    is_shared = 2 * np.count_nonzero(counts, axis=0) > len(counts)
    return np.asarray(sums / np.sqrt(np.maximum(counts, 1)))[:, is_shared]


def _has_drift(residuals: NDArray[np.float64]) -> bool:
    norms = np.sqrt((residuals**2).sum(axis=1))
    bins = np.flatnonzero(norms > 1e-6)
    if len(bins) < MIN_PARTITION_COUNT:
        return False
    first, second = (bins[indices] for indices in np.triu_indices(len(bins), 1))
    products = (residuals[first] * residuals[second]).sum(axis=1)
    similarities = products / (norms[first] * norms[second])
    threshold = max(MIN_CORRELATION, MIN_Z_SCORE / math.sqrt(len(first)))
    return bool(
        np.ptp(similarities) and np.corrcoef(similarities, first - second)[0, 1] > threshold
    )
