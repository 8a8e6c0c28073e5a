"""A large Parquet file takes one request for its footer, and few for its columns."""

import gzip
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileRange, InputFile
from scatterfit.data.formats.interface import Layout
from scatterfit.data.sources.local import LocalStorage
from scatterfit.preparation.join.reading import iterate_keys
from scatterfit.preparation.join.spec import KeyInput

ROW_COUNT = 150_000


class CountingStorage(LocalStorage):
    request_count = 0

    def read_file(self, file, start, end):
        self.request_count += 1
        return super().read_file(file, start, end)


def write_rows(name, gap_type):
    """The id and the label are 1.2 MB each, with an unneeded column between them."""
    random = np.random.default_rng(0)
    columns = {"id": random.integers(2**62, size=ROW_COUNT)}
    columns["gap"] = random.integers(2**30, size=ROW_COUNT).astype(gap_type)
    columns["label"] = random.integers(2, size=ROW_COUNT)
    pq.write_table(pa.table(columns), name, compression="none", use_dictionary=False)


def read_keys(name):
    """Return the keys and the number of requests."""
    file = InputFile(name, Path(name).stat().st_size)
    config = DataConfig(train=(), row_id="id", label="label", categorical=("id",))
    stream = KeyInput(
        files=(file,),
        config=config,
        requires_times=False,
        layout=Layout(format="parquet", read_fraction=0.7),
    )
    storage = CountingStorage()
    batches = iterate_keys(stream, [FileRange(0, 0, file.size)], storage)
    return np.concatenate([batch.row_keys for batch in batches]), storage.request_count


@pytest.mark.parametrize(
    ("name", "gap_type", "expected_count"),
    [("rows.parquet", np.int32, 2), ("rows.parquet", np.int64, 3), ("rows", np.int32, 3)],
)
def test_request_count(name, gap_type, expected_count):
    write_rows(name, gap_type)
    keys, request_count = read_keys(name)
    assert (len(keys), request_count) == (ROW_COUNT, expected_count)


def test_other_content_under_the_name_of_parquet_is_detected():
    write_rows("plain", np.int32)
    Path("rows.parquet").write_bytes(gzip.compress(Path("plain").read_bytes(), 1))
    assert np.array_equal(read_keys("rows.parquet")[0], read_keys("plain")[0])
