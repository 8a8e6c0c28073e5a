"""A range without rows has no effect on the rows with which it is concatenated."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv

import scatterfit
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.batches import concatenate_batches, create_empty_batch


@pytest.mark.parametrize("empty_index", range(3))
def test_empty_batch_keeps_the_split_hashes_and_adds_its_counts(empty_index):
    batch = RowBatch(
        np.zeros(2, np.float32), np.zeros((2, 1), np.uint32), split_hashes=np.uint64([5, 7])
    )
    batches = [batch, batch]
    batches.insert(empty_index, replace(create_empty_batch(Columns(1, 0)), skipped_row_count=3))
    result = concatenate_batches(batches)
    assert result.split_hashes.tolist() == [5, 7, 5, 7]
    assert result.skipped_row_count == 3


@pytest.mark.parametrize("empty_name", ["a.csv", "c.csv"])
def test_holdout_fraction_of_a_sampled_input_allows_a_file_without_rows(
    tmp_path, monkeypatch, empty_name
):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    random = np.random.default_rng(0)
    ads = random.integers(0, 300, 30_000)
    table = pa.table({"label": (random.random(len(ads)) < ads / 1000).astype(int), "ad": ads})
    csv.write_csv(table, tmp_path / "b.csv")
    csv.write_csv(table[:0], tmp_path / empty_name)
    data = {"train": str(tmp_path / "*.csv"), "categorical": ["ad"], "holdout_fraction": 0.2}
    result = scatterfit.train_reference({"data": data, "training": {"epoch_count": 1}})
    assert result.row_count == pytest.approx(24_000, rel=0.02)
