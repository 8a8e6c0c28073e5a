"""The sample of an input that is parsed with several sets of features."""

import numpy as np
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.model import TrainingConfig, resolve_training
from scatterfit.core.rows import RowOptions
from scatterfit.data.files.listing import list_local_files
from scatterfit.data.files.local import LocalStorage
from scatterfit.data.inspection.files import inspect_files
from scatterfit.errors import InvalidInputError
from scatterfit.nightly import comparison_rows

CONFIG = DataConfig(train=(), numeric=("index",), max_skipped_row_count=1)
TRAINING = resolve_training(TrainingConfig(shard_count=1), round_count=1)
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
    return comparison_rows.sample_same_rows(dataset, TRAINING, feature_sets, storage)


@pytest.mark.parametrize("small_input_size", [0, 10**8], ids=["ranges", "resident"])
@pytest.mark.parametrize("limit", [("MAX_DECODED_ROW_COUNT", 500), ("MAX_SAMPLE_SIZE", 10_000)])
def test_large_input_gives_the_same_spaced_rows_for_each_set(
    tmp_path, monkeypatch, small_input_size, limit
):
    monkeypatch.setattr("scatterfit.data.inspection.sampling.SMALL_INPUT_SIZE", small_input_size)
    monkeypatch.setattr(comparison_rows, *limit)
    first, second = (
        np.concatenate([batch.numeric_values[:, 0] for batch in batches]).tolist()
        for batches in sample_files(tmp_path, {})
    )
    assert first == second == sorted(set(first))
    assert 400 < len(first) <= 500
    assert np.diff([0, *first, 4000]).max() < 2 * 4000 / comparison_rows.PART_COUNT


def test_row_that_only_one_set_skips_is_an_error(tmp_path):
    with pytest.raises(
        InvalidInputError, match=r"0\.csv and 3 more: rows are malformed for only one"
    ):
        sample_files(tmp_path, {1500: "text"})
