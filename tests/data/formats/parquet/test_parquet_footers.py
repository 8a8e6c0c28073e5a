"""Footers that are large, corrupt, empty or have a type that pyarrow lacks."""

import io
import subprocess
import sys
import weakref
from fractions import Fraction
from pathlib import Path

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.data import reader
from scatterfit.data.formats.parquet import page_sizes as parquet_page_sizes
from scatterfit.data.holdout.split_cursor import open_split_cursor
from scatterfit.data.inspection.files import inspect_files
from scatterfit.errors import InvalidInputError
from scatterfit.planner.inputs import profile_inputs
from scatterfit.protocol.inputs import Inputs
from tests.data.helpers import (
    MemoryStorage,
    create_reader,
    list_rows,
    read_file_range,
    read_intervals,
)
from tests.data.writers import encode_table
from tests.planner.datasets import describe_parquet, plan_logs

CONFIG = DataConfig(train="unused", label="label", numeric=(), categorical=("site",))
TABLE = pa.table({"label": [0, 1] * 10, "site": ["a", "b", "c", None] * 5})


def read_rows(*contents):
    return read_intervals(create_reader(MemoryStorage(*contents), config=CONFIG))[0]


def encode_polars(frame):
    buffer = io.BytesIO()
    frame.write_parquet(buffer)
    return buffer.getvalue()


@pytest.mark.parametrize("index", range(3))
def test_file_without_rows_needs_no_columns(index):
    for empty in (pd.DataFrame([]).to_parquet(), encode_polars(pl.DataFrame())):
        contents = [encode_table(TABLE)] * 2
        expected = read_rows(*contents)
        contents.insert(index, empty)
        assert read_rows(*contents) == expected
        assert len(expected) == 40


def test_int128_column_is_refused_only_if_the_job_uses_it():
    frame = pl.from_arrow(TABLE).with_columns(wide=pl.lit(2**100, pl.Int128))
    assert read_rows(encode_polars(frame)) == read_rows(encode_table(TABLE))
    with pytest.raises(InvalidInputError, match="day_0: column 'site' has 128-bit integers"):
        read_rows(encode_polars(frame.with_columns(site="wide")))


def read_corrupt_footers():
    content = encode_table(TABLE, row_group_size=10, store_schema=False)
    footer_size = int.from_bytes(content[-8:-4], "little")
    for offset in range(len(content) - 8 - footer_size, len(content) - 8):
        for mask in (1, 2, 16):
            corrupt = bytearray(content)
            corrupt[offset] ^= mask
            try:
                outcome = len(list_rows(read_file_range(MemoryStorage(bytes(corrupt)), CONFIG)))
            except InvalidInputError as error:
                outcome = str(error).partition(":")[0]
            assert outcome in (len(TABLE), "day_0"), (offset, mask, outcome)


def test_inverted_footer_bit_gives_all_rows_or_an_error_that_names_the_file():
    module_name = "tests.data.formats.parquet.test_parquet_footers"
    code = f"import {module_name} as module; module.read_corrupt_footers()"
    subprocess.run([sys.executable, "-c", code], check=True, cwd=Path(__file__).parents[4])


def test_footers_count_against_the_cursor_cache(monkeypatch):
    unused = {f"unused_{index}": TABLE["label"] for index in range(200)}
    table = pa.table(TABLE.to_pydict() | unused)
    storage = MemoryStorage(*[encode_table(table, row_group_size=2)] * 30)
    dataset, _ = inspect_files(storage.files, CONFIG, storage)
    cursors = weakref.WeakSet()

    def open_tracked_cursor(*arguments, **options):
        cursor = open_split_cursor(*arguments, **options)
        cursors.add(cursor)
        return cursor

    monkeypatch.setattr(reader, "open_split_cursor", open_tracked_cursor)
    monkeypatch.setattr(reader, "CURSOR_CACHE_SIZE", 30 * dataset.layout.footer_size)
    rows = reader.RowReader(replace(dataset, is_resident=False), 30, storage)
    for index in range(30):
        start, middle, end = (Fraction(2 * index + step, 60) for step in range(3))
        assert len(list_rows(rows.read_rows((start, middle), (start, end), index))) == 10
    assert 3 <= len(cursors) <= 6  # A download thread may still reference a discarded one.


@pytest.mark.parametrize("sizes", [{"footer_size": 30 << 20}, {"page_size": 300 << 20}])
def test_planned_memory_includes_large_footers_and_pages(sizes):
    logs = describe_parquet(10**8, 10**5)
    larger = replace(logs, layout=replace(logs.layout, **sizes))
    assert plan_logs(larger).peak_memory_mb > plan_logs(logs).peak_memory_mb + 600


@pytest.mark.parametrize("options", [{}, {"compression": "lz4", "use_dictionary": False}])
def test_page_that_cannot_be_split_is_measured_and_limited(options, monkeypatch):
    table = pa.table({"label": [0, 1] * 1500, "site": ["x" * (9 << 20)] + ["a"] * 2999})
    storage = MemoryStorage(encode_table(table, write_statistics=False, **options))
    dataset, _ = inspect_files(storage.files, CONFIG, storage)
    assert dataset.layout.page_size == pytest.approx(9 << 20, rel=0.01)
    monkeypatch.setattr(parquet_page_sizes, "MAX_WHOLE_PAGE_SIZE", 8 << 20)
    with pytest.raises(InvalidInputError, match="day_0: column 'site' has a page of"):
        read_file_range(storage, CONFIG)


def test_planned_memory_includes_the_footers_of_the_holdout():
    logs = describe_parquet(10**8, 10**5)
    holdout = replace(logs, layout=replace(logs.layout, footer_size=30 << 20))
    assert profile_inputs(Inputs(logs, holdout)).train.decoded_size == 300 << 20


def test_late_page_that_cannot_be_split_is_limited(monkeypatch):
    monkeypatch.setattr(parquet_page_sizes, "MAX_WHOLE_PAGE_SIZE", 100_000)
    monkeypatch.setattr(parquet_page_sizes, "HEADER_READ_SIZE", 1000)
    table = pa.table({"label": [0, 1] * 1500, "site": [*map(str, range(2999)), "x" * 200_000]})
    content = encode_table(table, compression="lz4", use_dictionary=False, data_page_size=1000)
    with pytest.raises(InvalidInputError, match="has a page of"):
        read_file_range(MemoryStorage(content), CONFIG)


def test_lz4_page_that_arrow_cannot_decompress_names_other_codecs():
    """Arrow reports Hadoop's page of several chunks as it does an invalid block."""
    content = encode_table(TABLE, compression="lz4")
    offset = content.index(b"\x01\x00\x00\x00a") - 2  # The token of the block's first sequence.
    with pytest.raises(InvalidInputError, match=r"Hadoop's framing.*zstd, snappy or lz4_raw"):
        read_rows(content[:offset] + b"\xff\xff" + content[offset + 2 :])


def test_layout_has_the_largest_footer():
    table = pa.concat_tables([TABLE] * 50)
    typical, large = (encode_table(table, row_group_size=size) for size in (1000, 1))
    storage = MemoryStorage(*[typical] * 200, large, *[typical] * 200)
    layout = inspect_files(storage.files, CONFIG, storage)[0].layout
    assert layout.footer_size >= int.from_bytes(large[-8:-4], "little")
