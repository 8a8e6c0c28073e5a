"""No sample depends on a row's position within a period of the input."""

import io

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileRange
from scatterfit.core.rows import RowBatch
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.row_sampling import draw_row_fractions, draw_row_indices
from scatterfit.data.sampling.sample_reads import _subsample_rows
from scatterfit.data.sampling.sample_units import spread_parts
from tests.data.helpers import MemoryStorage


def assert_even_phases(indices, period):
    counts = np.bincount(np.asarray(indices) % period, minlength=period)
    assert abs(counts - counts.mean()).max() < 5 * np.sqrt(counts.mean())


def inspect_columns(columns, **keys):
    buffer = io.BytesIO()
    csv.write_csv(pa.table(columns), buffer)
    storage = MemoryStorage(buffer.getvalue())
    return inspect_files(storage.files, DataConfig(train=(), **keys), storage, order_seed=0)[0]


@pytest.mark.parametrize("ratio", [1.5, 2, 6, 31, 64])
@pytest.mark.parametrize("period", [2, 3, 8, 31])
def test_indices_cover_every_position_of_a_period(ratio, period):
    indices = draw_row_indices(int(20_000 * ratio), 20_000)
    assert len(indices) == 20_000 and (np.diff(indices) > 0).all()
    assert_even_phases(indices, period)


def test_draw_of_a_row_does_not_depend_on_its_batch():
    np.testing.assert_array_equal(draw_row_fractions(70, 30), draw_row_fractions(0, 100)[70:])


def test_search_keeps_one_row_of_each_stride_at_any_position():
    def select_indices(batch_count):
        parts = np.array_split(np.arange(31 * 3000, dtype=np.uint32), batch_count)
        batches = (RowBatch(np.zeros(len(part), np.float32), part[:, None]) for part in parts)
        return np.concatenate([batch.hashes[:, 0] for batch in _subsample_rows(batches, 31)])

    indices = select_indices(7)
    np.testing.assert_array_equal(indices, select_indices(1))
    np.testing.assert_array_equal(indices // 31, np.arange(3000))
    assert_even_phases(indices, 31)


def test_ranges_of_one_unit_have_different_offsets_in_its_sections():
    ranges = spread_parts(FileRange(0, 0, 64_000), 64, 10, unit_index=0)
    assert [part.start // 1000 for part in ranges] == list(range(64))
    assert {part.start % 1000 // 100 for part in ranges} == set(range(10))


def test_skew_counts_the_values_of_every_position():
    indices = np.arange(120_000)
    labels = np.random.default_rng(0).integers(0, 2, len(indices))
    dataset = inspect_columns({"label": labels, "slot": indices % 12}, categorical=("slot",))
    assert dataset.skew.fields[0][0] == 12


@pytest.mark.parametrize("copied_label", [0, 1])
def test_copies_of_a_record_affect_neither_the_summary_nor_the_order(monkeypatch, copied_label):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 1000)
    random = np.random.default_rng(1)
    labels = (random.random(200_000) < 0.05).astype(int)
    labels[90_000] = copied_label
    columns = {"label": labels, "ad": random.integers(10, 99, len(labels))}
    columns["id"] = 10**6 + np.arange(len(labels))
    counts = np.where(np.arange(len(labels)) == 90_000, 150_000, 1)
    repeated = {name: column.repeat(counts) for name, column in columns.items()}
    dataset = inspect_columns(repeated, categorical=("ad",), row_id="id")
    assert dataset.summary.row_count == pytest.approx(200_000, rel=0.05)
    assert dataset.summary.positive_rate == pytest.approx(0.05, rel=0.1)
    assert not dataset.order.is_mixed
