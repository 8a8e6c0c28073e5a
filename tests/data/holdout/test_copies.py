"""Copies are found among rows with frequent features, and independent rows are never copies."""

import numpy as np
import pytest

from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.data.fingerprints import compute_fingerprints
from scatterfit.data.holdout.copies import CopyHasher, count_copies, find_original_rows

FEATURES = Columns(1, 0).features
ROW_COUNT = 50_000


def create_rows(values, labels, weights=None):
    hashes = np.uint32(values)[:, None] * np.uint32(0x9E3779B1)
    return RowBatch(np.float32(labels), hashes, weights=weights)


@pytest.mark.parametrize("order", ["random", "skewed", "panel", "by label", "sorted files"])
@pytest.mark.parametrize("rates", [(0.002, 0.01), (0.5, 0.5), (0.02, 0.98), (0, 1)])
@pytest.mark.parametrize("value_count", [1, 2, 100, 5000])
def test_independent_rows_have_no_copies(value_count, rates, order):
    random = np.random.default_rng(value_count)
    indices = np.arange(ROW_COUNT)
    values = {"panel": indices, "skewed": random.zipf(1.3, ROW_COUNT)}
    values = values.get(order, random.integers(0, 10**9, ROW_COUNT)) % value_count
    labels = random.random(ROW_COUNT) < np.take(rates, values % 2)
    sort_keys = {"by label": [labels], "sorted files": [labels, values, indices // 5000]}
    rows = select_rows(create_rows(values, labels), np.lexsort(sort_keys.get(order, [indices])))
    assert count_copies(rows, compute_fingerprints(rows, FEATURES)) == 1
    assert np.array_equal(find_original_rows(rows, FEATURES), indices)


def test_daily_counts_of_the_same_combinations_are_no_copies():
    indices = np.arange(7 * 2000)
    counts = np.float32(np.random.default_rng(0).poisson(30, len(indices)))
    rows = create_rows(indices // 2 % 1000, indices % 2, counts)
    assert count_copies(rows, compute_fingerprints(rows, FEATURES)) == 1
    assert np.array_equal(find_original_rows(rows, FEATURES), indices)


@pytest.mark.parametrize("seed", range(5))
def test_overlapping_ranges_have_their_first_occurrence_as_the_original(seed):
    random = np.random.default_rng(seed)
    rows = create_rows(random.integers(0, 500, 10_000), random.random(10_000) < 0.1)
    ranges = [np.arange(start, start + 3000) for start in random.integers(0, 7000, 8)]
    indices = np.concatenate([np.arange(10_000), *ranges])
    assert np.mean(find_original_rows(select_rows(rows, indices), FEATURES) == indices) > 0.97


@pytest.mark.parametrize("copy_count", [2, 3, 12])
def test_shuffled_copies_get_the_same_hashes_in_any_batches(copy_count):
    random = np.random.default_rng(copy_count)
    rows = create_rows(random.integers(0, 500, 3000), random.random(3000) < 0.1)
    rows = select_rows(rows, random.permutation(3000 * copy_count) % 3000)
    fingerprints = compute_fingerprints(rows, FEATURES)
    assert count_copies(rows, fingerprints) == copy_count
    expected = CopyHasher(copy_count).hash_rows(rows, fingerprints)
    assert set(np.unique(expected, return_counts=True)[1]) == {copy_count}
    hasher = CopyHasher(copy_count)
    parts = slice(0), slice(1), slice(1, 2000), slice(2000, None)
    hashes = [hasher.hash_rows(select_rows(rows, part), fingerprints[part]) for part in parts]
    assert np.array_equal(np.concatenate(hashes), expected)
