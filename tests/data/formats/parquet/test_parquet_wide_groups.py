"""A row group with many columns is downloaded concurrently, and its pages are planned for."""

import threading

import numpy as np
import pyarrow as pa
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.data.formats.parquet import chunk_streams, cursor, decoding
from scatterfit.data.inspection.files import inspect_files
from scatterfit.planner.inputs import profile_dataset
from tests.data.helpers import MemoryStorage, hash_category, list_rows, read_file_range
from tests.data.writers import encode_table

NAMES = tuple(f"id_{index}" for index in range(40))
CONFIG = DataConfig(train=(), label="label", numeric=(), categorical=NAMES)
ROW_COUNT = 40_000


def generate_table():
    ids = np.random.default_rng(0).integers(0, 2**40, (len(NAMES), ROW_COUNT))
    return pa.table({"label": np.arange(ROW_COUNT) % 2, **dict(zip(NAMES, ids, strict=True))})


@pytest.mark.parametrize(
    "options",
    [
        {"dictionary_pagesize_limit": 100_000},
        {"use_dictionary": False},
        {"use_dictionary": False, "column_encoding": "DELTA_BINARY_PACKED"},
    ],
    ids=["dictionary", "plain", "decoded by pyarrow"],
)
@pytest.mark.parametrize("first_row", [0, 25_000])
def test_the_decoding_thread_does_not_request_each_page(options, first_row, monkeypatch):
    monkeypatch.setattr(cursor, "MAX_SPAN_SIZE", 1)
    monkeypatch.setattr(cursor, "READ_SIZE", 1)
    monkeypatch.setattr(chunk_streams, "MIN_BLOCK_SIZE", 50_000)
    table = generate_table()
    storage = MemoryStorage(encode_table(table, data_page_size=80_000, **options))
    size = storage.files[0].size
    read_file = storage.read_file
    thread_ids = []

    def record_thread(*arguments):
        thread_ids.append(threading.get_ident())
        return read_file(*arguments)

    storage.read_file = record_thread
    rows = list_rows(read_file_range(storage, CONFIG, size * first_row // ROW_COUNT))
    assert thread_ids.count(threading.get_ident()) < len(NAMES) / 2 < len(thread_ids) / 4
    assert sum(storage.read_sizes) < 2 * size
    assert rows[::997] == [
        [label, *(hash_category(index, b"%d" % value) for index, value in enumerate(ids))]
        for label, *ids in table[first_row:].to_pandas().to_numpy()[::997].tolist()
    ]


@pytest.mark.parametrize(("row_group_size", "is_wide"), [(ROW_COUNT, True), (2000, False)])
def test_the_pages_of_all_columns_are_planned(row_group_size, is_wide, monkeypatch):
    usual_size = 2 << 20
    monkeypatch.setattr(decoding, "_USUAL_COLUMN_SIZE", usual_size)
    storage = MemoryStorage(encode_table(generate_table(), row_group_size=row_group_size))
    dataset, _ = inspect_files(storage.files, CONFIG, storage)
    dictionary_size = 8 * ROW_COUNT * len(NAMES)
    assert (usual_size + profile_dataset(dataset).decoded_size > dictionary_size) == is_wide
