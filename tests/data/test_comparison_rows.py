"""The sample of an input that is parsed with several sets of features."""

import numpy as np
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import RowOptions
from scatterfit.data import comparison_rows
from scatterfit.data.files.listing import list_local_files
from scatterfit.data.files.local import LocalStorage
from scatterfit.data.inspection.files import inspect_files
from scatterfit.errors import InvalidInputError

CONFIG = DataConfig(train=(), numeric=("index",), max_skipped_row_count=1)
OPTIONS = RowOptions(has_numeric_values=True)


def sample_files(directory, other_values):
    """Sample 4 files of 1,000 rows, with and without the column `other`."""
    for file_index in range(4):
        indices = range(1000 * file_index, 1000 * (file_index + 1))
        rows = (f"{index % 2},{index},{other_values.get(index, 0)}\n" for index in indices)
        (directory / f"{file_index}.csv").write_text("label,index,other\n" + "".join(rows))
    storage = LocalStorage()
    dataset = inspect_files(list_local_files(str(directory)), CONFIG, storage, OPTIONS)
    feature_sets = [(CONFIG, OPTIONS), (replace(CONFIG, numeric=("index", "other")), OPTIONS)]
    return comparison_rows.sample_same_rows(dataset, feature_sets, storage)


@pytest.mark.parametrize(
    ("max_parsed_row_count", "expected"),
    [
        (3000, [*range(0, 1000, 5), *range(2000, 3000, 5)]),
        (500, [*range(0, 500, 2)]),
    ],
)
def test_large_input_gives_the_same_spaced_rows_for_each_set(
    tmp_path, monkeypatch, max_parsed_row_count, expected
):
    monkeypatch.setattr(comparison_rows, "MAX_PARSED_ROW_COUNT", max_parsed_row_count)
    monkeypatch.setattr(comparison_rows, "MAX_SAMPLE_SIZE", 9000)
    for batches in sample_files(tmp_path, {}):
        assert (
            np.concatenate([batch.numeric_values[:, 0] for batch in batches]).tolist() == expected
        )


def test_row_that_only_one_set_skips_is_an_error(tmp_path):
    with pytest.raises(InvalidInputError, match=r"1\.csv: rows are malformed for only one"):
        sample_files(tmp_path, {1500: "text"})
