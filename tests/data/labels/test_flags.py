"""The rows of each head, for any combination of flags and in every input format."""

import numpy as np
import pandas as pd
import pytest
from hypothesis import given
from hypothesis import strategies as st

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileRange, InputFile
from scatterfit.core.labels import OPEN, POSITIVE, TRAINED
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.labels.flags import add_label_flags, finish_labels, select_head
from scatterfit.data.profile.interface import ProfiledTask
from scatterfit.data.profile.open_rows import OPEN_ROWS
from scatterfit.data.reader import RangeReader
from scatterfit.data.sources.local import LocalStorage

CONFIG = DataConfig(
    train=(),
    label=("clicked", "converted"),
    conditional_labels={"converted": "clicked"},
    numeric_field_count=0,
    categorical_field_count=1,
)
FLAGS = st.sampled_from([label | state for label in (0, POSITIVE) for state in (0, OPEN, TRAINED)])
WRITERS = {
    "csv": lambda rows, path: rows.to_csv(path, index=False),
    "criteo": lambda rows, path: rows.to_csv(path, sep="\t", index=False, header=False),
    "jsonl": lambda rows, path: rows.to_json(path, orient="records", lines=True),
    "parquet": lambda rows, path: rows.to_parquet(path),
}


@given(st.lists(st.tuples(FLAGS, FLAGS), max_size=12))
def test_each_head_gets_its_closed_new_rows(rows):
    batch = RowBatch(np.zeros(len(rows), np.float32), np.arange(len(rows))[:, None])
    for index in range(2):
        batch = add_label_flags(batch, 2, index, np.array([row[index] for row in rows]))
    batch = finish_labels(batch, CONFIG, None)
    expected = [
        [(index, click) for index, (click, _) in enumerate(rows) if click < 2],
        [(index, sale) for index, (click, sale) in enumerate(rows) if click % TRAINED == 1 >= sale],
    ]
    for index in range(2):
        head = select_head(batch, index)
        assert list(zip(head.hashes[:, 0], head.labels, strict=True)) == expected[index]
    counter = OPEN_ROWS.create_counter(ProfiledTask(CONFIG, None, 1, 0))
    counter.add_rows(batch)
    open_count, positive_count = counter.get_value().labels[1]
    assert open_count == sum(sale & OPEN > 0 for _, sale in rows)
    assert positive_count == sum(click & sale & POSITIVE for click, sale in rows if sale < TRAINED)
    assert batch.row_count + batch.excluded_row_count == len(rows)


@pytest.mark.parametrize("file_format", WRITERS)
def test_label_columns_in_every_format(file_format, tmp_path):
    rows = pd.DataFrame({"clicked": [0, 1, 1, 0], "converted": [1, 1, 0, 0], "C1": list("abcd")})
    path = tmp_path / "rows"
    WRITERS[file_format](rows, path)
    file = InputFile(str(path), path.stat().st_size)
    reader = RangeReader([file], RowRequest(CONFIG, get_columns(CONFIG)), LocalStorage())
    batch = concatenate_batches(reader.read_range(FileRange(0, 0, file.size)))
    assert select_head(batch, 0).labels.tolist() == [0, 1, 1, 0]
    assert select_head(batch, 1).labels.tolist() == [1, 0]
