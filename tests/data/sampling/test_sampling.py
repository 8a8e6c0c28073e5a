import gzip
import io

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.data.inspection.files import inspect_files
from tests.data.helpers import MemoryStorage, generate_lines

ROW_COUNT = 24_000
CONFIG = DataConfig(train=(), label="clicked", numeric=("minute",), categorical=("hour",))


def encode_day(group_count):
    minutes = np.arange(ROW_COUNT) * 1440 // ROW_COUNT
    clicks = np.random.default_rng(0).random(ROW_COUNT) < 0.1
    stream = io.BytesIO()
    table = pa.table({"clicked": clicks, "minute": minutes, "hour": minutes // 60})
    pq.write_table(table, stream, row_group_size=ROW_COUNT // group_count)
    return stream.getvalue()


@pytest.mark.parametrize("day_count", [1, 7, 30])
@pytest.mark.parametrize("group_count", [1, 3, 6])
def test_download_of_one_day_covers_all_hours(monkeypatch, day_count, group_count):
    content = encode_day(group_count)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.MAX_DOWNLOAD_SIZE", len(content))
    storage = MemoryStorage(*[content] * day_count)
    dataset, rows = inspect_files(storage.files, CONFIG, storage)
    assert len(np.unique(rows.hashes[:, 1])) == 24
    assert dataset.config.features.fields[0].boundaries[-1] > 1380
    # The samples are binned without being decoded again.
    _, decoded_rows = inspect_files(storage.files, dataset.config, storage)
    np.testing.assert_array_equal(rows.hashes, decoded_rows.hashes)


def test_reduced_effort_downloads_only_the_start_of_a_compressed_file(monkeypatch):
    content = gzip.compress(b"\n".join(generate_lines(4000)) + b"\n") * 50
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.MAX_DOWNLOAD_SIZE", len(content))
    storage = MemoryStorage(content, content)
    dataset, _ = inspect_files(storage.files, DataConfig(train=()), storage, effort=0.25)
    assert dataset.summary.row_count == pytest.approx(400_000, rel=0.05)
    assert sum(storage.read_sizes) < len(content) / 2
