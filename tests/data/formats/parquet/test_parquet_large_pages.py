"""Pages that are decoded in parts."""

import random
import tracemalloc

import numpy as np
import pyarrow as pa
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileRange
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.formats.parquet import decoding as parquet_decoding
from scatterfit.data.formats.parquet import large_pages as parquet_large_pages
from scatterfit.data.formats.parquet import pages as parquet_pages
from scatterfit.data.formats.parquet import streams as parquet_streams
from scatterfit.data.reader import RangeReader
from scatterfit.data.sources.reading import FileReader
from scatterfit.errors import InvalidInputError
from tests.data.formats.parquet import test_parquet_pages as whole_pages
from tests.data.helpers import MemoryStorage, fix_logarithmic_bins, read_file_range
from tests.data.writers import encode_table

CONFIG = DataConfig(train="unused", label="label", numeric=(), categorical=("site",))
ONE_PAGE = {"data_page_size": 1 << 30, "max_rows_per_page": 1 << 30, "write_statistics": False}


@pytest.fixture
def rng(seed, monkeypatch):
    """Split every page, into parts of a random size."""
    rng = random.Random(seed)
    monkeypatch.setattr(parquet_decoding, "MIN_PAGED_ROW_COUNT", 0)
    monkeypatch.setattr(parquet_pages, "MAX_UNSPLIT_PAGE_SIZE", 0)
    monkeypatch.setattr(parquet_large_pages, "PART_SIZE", rng.choice([30, 2000]))
    monkeypatch.setattr(parquet_large_pages, "MAX_PART_ROW_COUNT", rng.choice([13, 64, 999]))
    monkeypatch.setattr(parquet_streams, "BLOCK_SIZE", rng.choice([50, 3000]))
    monkeypatch.setattr(parquet_streams, "DOWNLOAD_SIZE", rng.choice([70, 5000]))
    return rng


@pytest.mark.parametrize("seed", range(15))
def test_split_pages_are_decoded_as_by_pyarrow(seed, rng):
    options = whole_pages.draw_options(rng) | {"compression": whole_pages.CODECS[seed % 5]}
    content = encode_table(whole_pages.generate_table(seed, 2500), **options)
    assert whole_pages.check_against_pyarrow(content, rng) == 18


@pytest.mark.parametrize("seed", range(4))
def test_split_pages_of_fastparquet_are_decoded_as_by_pyarrow(seed, rng, tmp_path):
    fastparquet = pytest.importorskip("fastparquet")
    frame = whole_pages.generate_table(seed, 2500).select([3, 13, 14, 17]).to_pandas()
    path = tmp_path / "rows.parquet"
    fastparquet.write(str(path), frame, compression=[None, "SNAPPY", "ZSTD", "GZIP"][seed])
    assert whole_pages.check_against_pyarrow(path.read_bytes(), rng) == 4


@pytest.mark.usefixtures("rng")
@pytest.mark.parametrize("seed", range(6))
def test_corrupt_split_pages_are_refused_or_decoded_as_by_pyarrow(seed):
    whole_pages.test_corrupt_pages_are_refused_or_decoded_as_by_pyarrow(seed)


def decompress_snappy(body, size):
    storage = MemoryStorage(body)
    reader = FileReader(storage.files[0], storage)
    return list(parquet_streams.decompress_blocks(reader, range(len(body)), "SNAPPY", size))


def test_snappy_blocks_have_a_bounded_size():
    generator = random.Random(0)
    words = [generator.randbytes(size) for size in (*range(1, 300), 70_000)]
    data = b"".join(generator.choices(words, k=8000))
    blocks = decompress_snappy(pa.compress(data, "snappy", asbytes=True), len(data))
    assert b"".join(blocks) == data
    assert max(map(len, blocks)) < 2 * parquet_streams.BLOCK_SIZE < len(data)


def test_snappy_copy_from_before_the_window_is_decompressed():
    data = random.Random(0).randbytes(600_000)
    literals = b"".join(b"\xec" + data[start : start + 60] for start in range(0, len(data), 60))
    copy = b"\xff" + len(data).to_bytes(4, "little")
    body = parquet_streams.encode_varint(len(data) + 64) + literals + copy
    assert b"".join(decompress_snappy(body, len(data) + 64)) == data + data[:64]


@pytest.mark.parametrize("codec", ["snappy", "zstd"])
def test_memory_is_a_fraction_of_the_page_size(codec):
    row_count = 250_000  # Long values, since each row of a row group takes memory too.
    sites = pa.array([f"s{index:0251}" for index in range(50)]).take(np.arange(row_count) % 50)
    table = pa.table({"label": np.zeros(row_count, bool), "site": sites})
    storage = MemoryStorage(
        encode_table(table, compression=codec, use_dictionary=False, **ONE_PAGE)
    )
    config = fix_logarithmic_bins(CONFIG)
    reader = RangeReader(storage.files, RowRequest(config, get_columns(config)), storage)

    def count_rows():
        size = storage.files[0].size
        batches = reader.open_cursor(FileRange(0, 0, size)).read_rows(0, size)
        return sum(batch.row_count for batch in batches)

    assert count_rows() == row_count  # Also loads the kernels.
    tracemalloc.start()
    try:
        count_rows()
        assert tracemalloc.get_traced_memory()[1] < sites.nbytes / 4
    finally:
        tracemalloc.stop()


def test_value_above_the_limit_is_refused_with_its_file_and_column():
    sites = ["a"] * 3000
    sites[1500] = "x" * (parquet_large_pages.MAX_VALUE_SIZE + 1)
    table = pa.table({"label": [0] * 3000, "site": sites})
    content = encode_table(table, compression="zstd", use_dictionary=False, write_statistics=False)
    with pytest.raises(InvalidInputError, match=r"day_0: .*'site' has a value of 67108865 bytes"):
        read_file_range(MemoryStorage(content), CONFIG)
