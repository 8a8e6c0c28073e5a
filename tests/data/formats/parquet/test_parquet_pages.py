"""The page decoder against pyarrow, on the files of several writers and on corrupt bytes."""

import ctypes
import json
import mmap
import random
from contextlib import suppress

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileRange
from scatterfit.data.arrow import entry_hashes
from scatterfit.data.arrow.columns import hash_categories
from scatterfit.data.arrow.parquet_projection import FIELD_ID_KEY
from scatterfit.data.features.columns import get_features
from scatterfit.data.formats.parquet import decoding as parquet_decoding
from scatterfit.data.formats.parquet import pages as parquet_pages
from scatterfit.data.formats.parquet import parquet_kernels
from scatterfit.data.formats.parquet.footer import locate_leaves, read_footer
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.reader import RangeReader
from scatterfit.data.sources.reading import FileReader
from scatterfit.data.sources.snapshots import ICEBERG_KEY
from scatterfit.errors import InvalidInputError
from tests.data.helpers import MemoryStorage, list_rows, read_file_range
from tests.data.writers import encode_table

INTEGER_TYPES = [pa.type_for_alias(f"{sign}int{8 << i}") for sign in ("", "u") for i in range(4)]
TIME_TYPES = [pa.timestamp("s"), pa.timestamp("us", "UTC"), pa.date32(), pa.time32("ms")]
CODECS = ["none", "snappy", "zstd", "gzip", "brotli", "lz4"]


def generate_table(seed, row_count):
    """Return columns with few and many distinct values, runs, and none to all values null."""
    rng = np.random.default_rng(seed)

    def draw_column(entries):
        count = rng.choice([1, 2, 40, len(entries)])
        indices = rng.integers(count, size=row_count).repeat(rng.choice([1, 1, 30]))[:row_count]
        is_null = rng.random(row_count) < rng.choice([0, 0, 0.03, 0.5, 1])
        return entries.take(pa.array(indices, mask=is_null))

    integers = pa.array(rng.integers(-(2**63), 2**63, 700))
    strings = pa.array([rng.bytes(size).hex()[:size] for size in rng.integers(40, size=700)])
    small = pa.array(rng.integers(80_000, size=700), pa.int32())
    entries = [
        *(integers.cast(kind, safe=False) for kind in INTEGER_TYPES),
        *(small.cast(f"int{kind.bit_width}").cast(kind) for kind in TIME_TYPES),
        *(pa.array(rng.normal(size=700).astype(kind)) for kind in ("f4", "f8")),
        *(strings.cast(kind) for kind in (pa.string(), pa.large_string(), pa.binary())),
        strings.dictionary_encode(),
        pa.array(rng.random(700) < 0.5),
        pa.StructArray.from_arrays([strings], ["text"]),
    ]
    columns = list(map(draw_column, entries))
    fields = [
        pa.field(f"c{index}", column.type, nullable=bool(column.null_count or rng.integers(2)))
        for index, column in enumerate(columns)
    ]
    return pa.table(columns, pa.schema(fields))


def draw_options(rng):
    return {
        "compression": rng.choice(CODECS),
        "data_page_version": rng.choice(["1.0", "2.0"]),
        "version": rng.choice(["1.0", "2.6"]),
        "use_dictionary": rng.random() < 0.8,
        "dictionary_pagesize_limit": rng.choice([300, 1 << 20]),
        "data_page_size": rng.choice([200, 1 << 20]),
        "write_batch_size": rng.choice([77, 1024]),
        "write_statistics": rng.random() < 0.5,
        "write_page_checksum": rng.random() < 0.5,
        "store_schema": rng.random() < 0.7,
        "row_group_size": rng.choice([1100, None]),
    }


def decode_file(content, first_row=0, batch_size=1000, buffer_size=0):
    storage = MemoryStorage(content)
    reader = FileReader(storage.files[0], storage)
    footer = read_footer(reader)
    leaves = locate_leaves(reader, footer, [(index, ()) for index in range(len(footer.schema))])
    groups = list(range(footer.metadata.num_row_groups))
    batches = []
    span = parquet_decoding.Span(groups, reader, buffer_size)
    for part in parquet_decoding.split_span(span, footer, leaves):
        decoder = parquet_decoding.SpanDecoder(part, footer, leaves, batch_size, {}, 0)
        row_count = sum(footer.metadata.row_group(index).num_rows for index in part.group_indices)
        while first_row < row_count:
            batches.append(decoder.decode_rows(first_row, row_count).batch)
            first_row += len(batches[-1])
        first_row = 0
    return batches


def check_against_pyarrow(content, rng):
    first_row = rng.choice([0, rng.randrange(1100)])
    batches = decode_file(content, first_row, rng.choice([333, 5000]), rng.choice([0, 10, 900]))
    expected = pq.read_table(pa.BufferReader(content))[first_row:]
    for name in expected.column_names:
        values = [value for batch in batches for value in batch[name].to_pylist()]
        assert values == expected[name].to_pylist(), name
    return sum(
        field.type.index_type == pa.uint32()
        for field in batches[0].schema
        if pa.types.is_dictionary(field.type)
    )


@pytest.fixture(autouse=True)
def decode_all_pages(monkeypatch):
    monkeypatch.setattr(parquet_decoding, "MIN_PAGED_ROW_COUNT", 0)


@pytest.mark.parametrize("seed", range(12))
def test_files_of_pyarrow_are_decoded_as_by_pyarrow(seed, monkeypatch):
    rng = random.Random(seed)
    monkeypatch.setattr(parquet_pages, "MAX_QUEUED_SIZE", rng.choice([500, 1 << 20]))
    options = draw_options(rng)
    paged_count = check_against_pyarrow(encode_table(generate_table(seed, 2500), **options), rng)
    assert paged_count == (0 if options["compression"] == "lz4" else 18)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("writer", ["polars", "duckdb"])
def test_files_of_other_writers_are_decoded_as_by_pyarrow(writer, seed, tmp_path):
    rng = random.Random(seed)
    table = generate_table(seed, 2500)
    path = tmp_path / "rows.parquet"
    codec = rng.choice(CODECS[1:5])
    if writer == "polars":
        pl.from_arrow(table).write_parquet(path, compression=codec, data_page_size=1000)
    else:
        options = f"COMPRESSION {codec}, PARQUET_VERSION V{1 + seed % 2}"
        duckdb.execute(f"COPY (FROM \"table\") TO '{path}' ({options})")
    assert check_against_pyarrow(path.read_bytes(), rng) >= 8


@pytest.mark.parametrize("seed", [*range(6), 111])
def test_corrupt_pages_are_refused_or_decoded_as_by_pyarrow(seed):
    rng = random.Random(seed)
    table = generate_table(seed, 300)
    for _ in range(100):
        options = draw_options(rng) | {"compression": rng.choice(["none", *CODECS[:4]])}
        content = bytearray(encode_table(table.select([rng.randrange(18)]), **options))
        end = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
        for _ in range(rng.choice([1, 1, 5])):
            content[rng.randrange(4, min(end, rng.choice([40, end])))] = rng.getrandbits(8)
        with suppress(pa.ArrowException, OSError):
            arrays = [batch[0].dictionary_decode() for batch in decode_file(bytes(content))]
            assert sum(map(len, arrays)) == len(table)
            expected = pq.read_table(pa.BufferReader(content), page_checksum_verification=True)[0]
            assert serialize_values(pa.concat_arrays(arrays)) == serialize_values(expected)


def serialize_values(array):
    """Return comparable values, also of invalid UTF-8, invalid times and NaN."""
    array = array.combine_chunks() if isinstance(array, pa.ChunkedArray) else array
    if pa.types.is_primitive(array.type):
        return array.view(pa.binary(array.type.byte_width)).to_pylist()
    return array.cast(pa.large_binary()).to_pylist()


def test_kernels_stay_inside_their_buffers():
    """Each input ends before an unreadable page, and each output before a sentinel."""
    rng = np.random.default_rng(0)
    memory = np.frombuffer(mmap.mmap(-1, 2 * mmap.PAGESIZE), np.uint8)
    guard_address = ctypes.c_void_p(memory.ctypes.data + mmap.PAGESIZE)
    assert ctypes.CDLL(None).mprotect(guard_address, mmap.PAGESIZE, 0) == 0
    accepted_count = 0
    for _ in range(10_000):
        data = memory[mmap.PAGESIZE - rng.integers(120) : mmap.PAGESIZE]
        data[:] = rng.integers(rng.choice([4, 34, 256]), size=len(data))
        data[rng.random(len(data)) < rng.choice([0, 0.8])] = 0
        data.flags.writeable = False
        count = rng.integers(40)
        fields = np.full((3, parquet_kernels.FIELD_COUNT), 7)
        assert parquet_kernels.parse_header(data, fields[:2]) <= len(data)
        indices = np.full(count + 1, 77, np.uint32)
        levels = data if rng.integers(2) else np.frombuffer(b"\x7e\x01", np.uint8)
        state = np.zeros(4, np.int64)
        is_plain = rng.random() < 0.2
        if parquet_kernels.decode_indices(levels, data, is_plain, 50, 1, state, indices[:-1]):
            accepted_count += indices[:-1].any()
            assert indices[:-1].max(initial=0) <= 50
        offsets, text = parquet_kernels.split_strings(data, count // 8)
        assert offsets[-1] + 4 * (len(offsets) - 2) <= len(data) <= len(text) - 16
        assert (fields[2].min(), fields[2].max(), indices[-1]) == (7, 7, 77)
    assert accepted_count > 200


def test_page_with_a_wrong_checksum_is_refused():
    table = pa.table({"label": [1] * 100, "x": ["abc"] * 100})
    content = encode_table(table, compression="none", write_page_checksum=True)
    storage = MemoryStorage(content.replace(b"abc", b"abd", 1))
    with pytest.raises(InvalidInputError, match="column 'x' has a page with a wrong CRC"):
        read_file_range(storage, DataConfig(train=(), categorical=("x",)))


def test_skipped_pages_are_not_decompressed(monkeypatch):
    table = pa.table({"x": range(10_000)})
    options = {"use_dictionary": False, "write_batch_size": 100, "data_page_size": 1}
    content = encode_table(table, compression="zstd", data_page_version="1.0", **options)
    calls = []
    decompress = pa.decompress
    monkeypatch.setattr(pa, "decompress", lambda *a, **k: calls.append(a) or decompress(*a, **k))
    (batch,) = decode_file(content, first_row=9850)
    assert batch["x"].to_pylist() == list(range(9850, 10_000))
    assert len(calls) == 2


@pytest.mark.parametrize("version", [1, 3])
@pytest.mark.parametrize("seed", range(8))
def test_rows_and_errors_equal_those_of_pyarrow(seed, version, monkeypatch):
    rng = random.Random(seed)
    values = {
        "label": [0, 1],
        "number": [None, 1.5, -3.0, float("nan")],
        "text": [None, "7", " 2.50", "true"],
        "identifier": [None, 7.0, 0.25],
        "token": [None, b"", b"007", b"a b"],
    }
    columns = {name: rng.choices(choices, k=3000) for name, choices in values.items()}
    invalid_values = {"label": 5, "text": "2x", "identifier": 1e19, "token": b"\xff"}
    for name in rng.sample(sorted(invalid_values), seed % 3):
        columns[name][rng.randrange(3000)] = invalid_values[name]
    table = pa.table(columns | {"token": pa.array(columns["token"]).view(pa.string())})
    storage = MemoryStorage(encode_table(table, **draw_options(rng)))
    config = DataConfig(
        train=(),
        numeric=("number", "text"),
        categorical=("identifier", "token"),
        max_skipped_row_count=seed // 4,
    )
    config = replace(config, features=replace(get_features(config), version=version))
    monkeypatch.setattr("scatterfit.data.formats.tables.BATCH_VALUE_COUNT", 2000)
    start = rng.randrange(storage.files[0].size // 2)
    results = []
    for row_count in (0, 10**9):
        monkeypatch.setattr(parquet_decoding, "MIN_PAGED_ROW_COUNT", row_count)
        try:
            results.append(list_rows(read_file_range(storage, config, start)))
        except InvalidInputError as error:
            results.append(str(error))
    assert results[0] == results[1]


def read_ranges(storage, request, offsets):
    """Return the rows of three ranges with gaps between them, read by one cursor."""
    cursor = RangeReader(storage.files, request, storage).open_cursor(FileRange(0, *offsets[::5]))
    ranges = zip(offsets[::2], offsets[1::2], strict=True)
    return list_rows([batch for pair in ranges for batch in cursor.read_rows(*pair)])


@pytest.mark.parametrize("seed", range(12))
def test_hashes_of_plain_columns_equal_those_of_pyarrow(seed, monkeypatch):
    rng = random.Random(seed)
    table = generate_table(seed, 2500).drop_columns("c19")
    numeric_names = rng.sample(table.column_names[:14], 5)
    names = [name for name in table.column_names if name not in numeric_names]
    config = DataConfig(
        train=(),
        numeric=tuple(numeric_names),
        categorical=tuple(rng.sample(names, rng.choice([2, 3, 14]))),
        filter=rng.choice([None, "c0 IS NULL OR c0 > 0 OR label = 1"]),
    )
    table = table.append_column("label", pa.array(rng.choices([0, 1], k=len(table))))
    storage = MemoryStorage(encode_table(table, **draw_options(rng) | {"compression": "snappy"}))
    monkeypatch.setattr(
        "scatterfit.data.formats.tables.BATCH_VALUE_COUNT", rng.choice([4000, 10**6])
    )
    monkeypatch.setattr(
        "scatterfit.data.formats.parquet.cursor.MAX_SPAN_SIZE", rng.choice([-(2**30), 2**30])
    )
    request = inspect_files(storage.files, config, storage)[0].request
    hashed_counts = []
    hash_rows = parquet_pages.PageDecoder.hash_rows
    monkeypatch.setattr(
        parquet_pages.PageDecoder,
        "hash_rows",
        lambda *arguments: hashed_counts.append(arguments[2]) or hash_rows(*arguments),
    )
    offsets = sorted(rng.sample(range(storage.files[0].size), 6))
    rows = read_ranges(storage, request, offsets)
    assert sum(hashed_counts) >= 2 * len(rows) > 0
    monkeypatch.setattr(parquet_decoding, "MIN_PAGED_ROW_COUNT", 10**9)
    assert rows == read_ranges(storage, request, offsets)


@pytest.mark.parametrize("names", [("x", "X"), ("x", "x.y"), ("x.y",)])
def test_column_with_several_uses_or_an_absent_field_is_not_plain(names, monkeypatch):
    storage = MemoryStorage(encode_table(pa.table({"label": [0, 1], "x": ["a", "b"]})))
    config = DataConfig(train=(), categorical=names, optional_columns=names)
    rows = list_rows(read_file_range(storage, config))
    monkeypatch.setattr(parquet_decoding, "MIN_PAGED_ROW_COUNT", 10**9)
    assert rows == list_rows(read_file_range(storage, config))


def test_plain_columns_of_a_table_follow_their_field_ids_and_types():
    def create_schema(*columns):
        fields = [pa.field(*c, metadata={FIELD_ID_KEY: str(i)}) for i, c in enumerate(columns)]
        return pa.schema(fields, {ICEBERG_KEY: json.dumps({"names": {}, "default_ids": []})})

    values = [[0, 1], ["a", None], ["b", "c"], [0.1, 2.0]]
    stored = create_schema(("label", "int32"), ("x", "string"), ("y", "string"), ("z", "float"))
    current = create_schema(("label", "int32"), ("y", "string"), ("x", "string"), ("z", "double"))
    table = pa.table(values, stored)
    schemas = {"key": current.serialize().to_pybytes()}
    config = DataConfig(train=(), categorical=("x", "y", "z"), table_schemas=schemas)
    storage = MemoryStorage(encode_table(table))
    storage.files = [replace(storage.files[0], table_key="key")]
    rewritten = MemoryStorage(encode_table(table.rename_columns(current.names).cast(current)))
    expected = list_rows(read_file_range(rewritten, config))
    assert list_rows(read_file_range(storage, config)) == expected


def test_dictionary_is_hashed_once_and_unused_entries_are_not_refused():
    entries = pa.array([1.0, 2.0, 1e19])
    sizes = []

    def hash_array(array):
        sizes.append(len(array))
        return hash_categories(0, array)

    cache = entry_hashes.EntryCache()
    for dictionary in (entries[:2], entries[:2], entries):
        array = pa.DictionaryArray.from_arrays([1, 0, 1, 1], dictionary)
        hashes = cache.hash_array("x", hash_array, array)[0]
        assert hashes.tolist() == hash_categories(0, pa.array([2, 1, 2, 2]))[0].tolist()
    assert sizes == [2, 3, 4]


@pytest.mark.parametrize("store_schema", [False, True])
def test_json_column_keeps_its_type(store_schema):
    table = pa.table({"x": pa.array(['{"id": 1}'] * 1000, pa.json_())})
    batches = decode_file(encode_table(table, store_schema=store_schema))
    assert pa.Table.from_batches(batches) == table
