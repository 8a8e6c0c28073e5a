"""The sample of an input that is parsed with several sets of features."""

import gzip

import numpy as np
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import RowOptions
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError
from scatterfit.nightly import comparison_rows
from scatterfit.nightly.comparison_ranges import MIN_PART_COUNT

CONFIG = DataConfig(train=(), numeric=("index",), max_skipped_row_count=1)
OPTIONS = RowOptions(has_numeric_values=True)


def sample_files(directory, other_values):
    """Sample 4 files of 1,000 rows, with and without the column `other`."""
    for file_index in range(4):
        indices = range(1000 * file_index, 1000 * (file_index + 1))
        rows = (f"{index % 2},{index},{other_values.get(index, 0)}\n" for index in indices)
        (directory / f"{file_index}.csv").write_text("label,index,other\n" + "".join(rows))
    storage = LocalStorage()
    dataset, _ = inspect_files(list_local_files(str(directory)), CONFIG, storage, OPTIONS)
    feature_sets = [(CONFIG, OPTIONS), (replace(CONFIG, numeric=("index", "other")), OPTIONS)]
    return comparison_rows.sample_same_rows(dataset, feature_sets, storage).batches


@pytest.mark.parametrize("small_input_size", [0, 10**8], ids=["ranges", "resident"])
@pytest.mark.parametrize("limit", [("MAX_DECODED_ROW_COUNT", 500), ("MAX_SAMPLE_SIZE", 10_000)])
def test_large_input_gives_the_same_spaced_rows_for_each_set(
    tmp_path, monkeypatch, small_input_size, limit
):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", small_input_size)
    monkeypatch.setattr(comparison_rows, *limit)
    first, second = (
        np.concatenate([batch.numeric_values[:, 0] for batch in batches]).tolist()
        for batches in sample_files(tmp_path, {})
    )
    assert first == second == sorted(set(first))
    assert 400 < len(first) <= 500
    assert np.diff([0, *first, 4000]).max() < 2 * 4000 / MIN_PART_COUNT


class CountingStorage(LocalStorage):
    size = 0

    def read_file(self, file, start, end):
        self.size += end - start
        return super().read_file(file, start, end)


def sample_directory(directory, monkeypatch):
    """Return about 5,000 rows, and the bytes that were read for them."""
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr(comparison_rows, "MAX_DECODED_ROW_COUNT", 5000)
    dataset, _ = inspect_files(list_local_files(str(directory)), CONFIG, LocalStorage(), OPTIONS)
    storage = CountingStorage()
    (batches,) = comparison_rows.sample_same_rows(dataset, [(CONFIG, OPTIONS)], storage).batches
    return concatenate_batches(batches), storage.size


def format_rows(label, row_count):
    return "label,index\n" + "".join(f"{label},{10**6 + index}\n" for index in range(row_count))


@pytest.mark.parametrize("name", ["a.csv", "c.csv", "e.csv"])
def test_file_of_clicks_has_its_share_of_the_sample(tmp_path, monkeypatch, name):
    (tmp_path / name).write_text(format_rows(1, 1000))
    for other_name in ("b.csv", "d.csv"):
        (tmp_path / other_name).write_text(format_rows(0, 49_500))
    rows, _ = sample_directory(tmp_path, monkeypatch)
    assert rows.labels.mean() == pytest.approx(0.01, rel=0.1)


@pytest.mark.parametrize(("max_skipped_share", "last_index"), [(1, 500_000), (0.25, 130_000)])
def test_gzip_file_is_decoded_at_most_once(tmp_path, monkeypatch, max_skipped_share, last_index):
    content = gzip.compress(format_rows(0, 500_000).encode(), 1)
    (tmp_path / "rows.csv.gz").write_bytes(content)
    monkeypatch.setattr(comparison_rows, "MAX_SKIPPED_SIZE", int(max_skipped_share * len(content)))
    rows, size = sample_directory(tmp_path, monkeypatch)
    assert size <= 1.1 * len(content)
    assert rows.row_count == pytest.approx(5000, rel=0.2)
    assert rows.numeric_values.max() - 10**6 == pytest.approx(last_index, rel=0.1)


def test_row_that_only_one_set_skips_is_an_error(tmp_path):
    with pytest.raises(
        InvalidInputError, match=r"0\.csv and 3 more: rows are malformed for only one"
    ):
        sample_files(tmp_path, {1500: "text"})
