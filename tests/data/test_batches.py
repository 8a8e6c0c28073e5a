import dataclasses

import numpy as np
import pytest

from scatterfit.core.rows import Columns, RowBatch, RowOptions
from scatterfit.data import batches

ROW_COUNT = 10


@pytest.fixture(params=[False, True], ids=["hashes", "numeric values"])
def columns(request):
    return Columns(5, 2, RowOptions(has_numeric_values=request.param))


def generate_batch(columns):
    random = np.random.default_rng(0)
    return RowBatch(
        random.random(ROW_COUNT, np.float32),
        random.integers(2**32, size=(ROW_COUNT, columns.field_count), dtype=np.uint32),
        random.random((ROW_COUNT, 2), np.float32) if columns.value_count else None,
    )


def assert_equal_batches(actual, expected):
    """Compares every declared column, so an operation that drops a new one fails."""
    for field in dataclasses.fields(RowBatch):
        name = field.name
        np.testing.assert_array_equal(getattr(actual, name), getattr(expected, name), strict=True)


def test_slices_concatenate_to_the_batch_and_sum_their_skipped_rows(columns):
    batch = dataclasses.replace(generate_batch(columns), skipped_row_count=3)
    slices = [
        batches.select_rows(batch, slice(4), skipped_row_count=1),
        batches.collect_batches([], columns),
        batches.select_rows(batch, slice(4, 6)),
        batches.select_rows(batch, np.arange(ROW_COUNT) >= 6, skipped_row_count=2),
    ]
    assert [part.row_count for part in slices] == [4, 0, 2, 4]
    assert_equal_batches(batches.concatenate_batches(slices), batch)


def test_inverse_permutation_restores_the_batch(columns):
    batch = generate_batch(columns)
    order = np.random.default_rng(1).permutation(ROW_COUNT)
    permuted = batches.select_rows(batch, order)
    assert permuted.labels.tolist() == batch.labels[order].tolist()
    assert_equal_batches(batches.select_rows(permuted, np.argsort(order)), batch)


@pytest.mark.parametrize("rows", [slice(2, 7), slice(7, 2), [9, 0, 0, 4], np.arange(10) % 3 == 0])
def test_selected_rows_keep_their_lists_and_weights(columns, rows):
    random = np.random.default_rng(2)
    lengths = random.integers(4, size=(ROW_COUNT, 2), dtype=np.int32)
    owners = np.repeat(np.arange(ROW_COUNT, dtype=np.uint32), lengths.sum(axis=1))
    weights = np.arange(ROW_COUNT, dtype=np.float32)
    batch = dataclasses.replace(
        generate_batch(columns), weights=weights, list_lengths=lengths, list_hashes=owners
    )
    selected = batches.select_rows(batch, rows)
    doubled = batches.concatenate_batches([selected, selected])
    assert selected.weights.tolist() == weights[rows].tolist()
    expected = np.repeat(doubled.weights, doubled.list_lengths.sum(axis=1))
    assert doubled.list_hashes.tolist() == expected.tolist()


def test_rows_have_the_declared_record_size(columns):
    assert generate_batch(columns).size == ROW_COUNT * columns.record_size
