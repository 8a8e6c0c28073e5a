"""Parquet files whose footer is inconsistent, that are encrypted, or whose strings expand."""

import base64

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyarrow.parquet import encryption

from scatterfit.config.data import DataConfig
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data import writers as formats
from tests.data.helpers import (
    MemoryStorage,
    create_reader,
    hash_category,
    hash_number,
    list_rows,
    read_intervals,
)

CATEGORICAL = DataConfig(train=(), categorical=("x",))
ROWS = formats.generate_rows(50)
MEMORY_POOLS = []  # A pool must outlive its buffers.
ENCODINGS = {
    "dictionary": {},
    "dictionary, then plain": {"dictionary_pagesize_limit": 1},
    "plain": {"use_dictionary": False},
    **{
        encoding: {"use_dictionary": False, "column_encoding": {"x": encoding}}
        for encoding in ("DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY")
    },
}


def read_training_rows(content, config=formats.CONFIG):
    storage = MemoryStorage(content)
    return read_intervals(create_reader(storage, config=config))[0]


def replace_last(content, old, new):
    before, separator, after = content.rpartition(old)
    assert separator
    return before + new + after


def measure_prediction(source, config):
    """Return the hashes of the first field, and the peak size of Arrow's allocations."""
    default_pool = pa.default_memory_pool()
    pool = pa.proxy_memory_pool(default_pool)
    MEMORY_POOLS.append(pool)
    pa.set_memory_pool(pool)
    try:
        hashes = [row[1] for row in list_rows(iterate_input_batches(source, config))]
    finally:
        pa.set_memory_pool(default_pool)
    return hashes, pool.max_memory()


@pytest.mark.parametrize("declared_count", [0, 20, 60])
def test_total_row_count_of_the_footer_is_ignored(tmp_path, declared_count):
    # In Thrift, FileMetaData.num_rows is a zigzag varint before the list of one row group.
    content = formats.encode_table(formats.create_table(ROWS))
    content = replace_last(content, b"\x16\x64\x19\x1c", b"\x16%c\x19\x1c" % (2 * declared_count))
    (tmp_path / "rows").write_bytes(content)
    assert pq.read_metadata(tmp_path / "rows").num_rows == declared_count
    assert read_training_rows(content) == formats.compute_expected_rows(ROWS)
    assert len(list_rows(iterate_input_batches(tmp_path / "rows", formats.CONFIG))) == 50


@pytest.mark.parametrize("declared_count", [0, 20])
def test_row_group_with_more_values_than_rows_is_rejected(declared_count):
    # RowGroup.num_rows is followed by its file offset of 4.
    content = formats.encode_table(formats.create_table(ROWS))
    content = replace_last(content, b"\x16\x64\x26\x08", b"\x16%c\x26\x08" % (2 * declared_count))
    with pytest.raises(InvalidInputError, match=f"declares {declared_count} rows, but has 50"):
        read_training_rows(content)


def test_oversized_footer_is_rejected(monkeypatch):
    monkeypatch.setattr("scatterfit.data.formats.parquet.footer.MAX_FOOTER_SIZE", 10_000)
    with pytest.raises(InvalidInputError, match=r"footer has \d+ bytes, more than the limit"):
        read_training_rows(formats.encode_table(formats.create_table(ROWS), row_group_size=1))


class MockKmsClient(encryption.KmsClient):
    def wrap_key(self, key, master_key_identifier):
        return base64.b64encode(key)


def encode_encrypted_table(column, has_plaintext_footer=True):
    configuration = encryption.EncryptionConfiguration(
        footer_key="footer", column_keys={"key": [column]}, plaintext_footer=has_plaintext_footer
    )
    properties = encryption.CryptoFactory(lambda _: MockKmsClient()).file_encryption_properties(
        encryption.KmsConnectionConfig(), configuration
    )
    return formats.encode_table(formats.create_table(ROWS), encryption_properties=properties)


@pytest.mark.parametrize(
    ("column", "has_plaintext_footer", "message"),
    [
        ("site", True, "column 'site' is encrypted"),
        ("site", False, "footer is encrypted"),
        ("clicked", False, "footer is encrypted"),
    ],
)
def test_encrypted_file_is_rejected(tmp_path, column, has_plaintext_footer, message):
    content = encode_encrypted_table(column, has_plaintext_footer)
    (tmp_path / "rows").write_bytes(content)
    with pytest.raises(InvalidInputError, match=message):
        read_training_rows(content)
    with pytest.raises(InvalidInputError, match=message):
        list(iterate_input_batches(tmp_path / "rows", formats.CONFIG))


def test_encrypted_column_may_be_ignored(tmp_path):
    expected = formats.compute_expected_rows(ROWS)
    assert read_training_rows(encode_encrypted_table("ignored")) == expected
    (tmp_path / "rows").write_bytes(encode_encrypted_table("clicked"))
    assert len(list_rows(iterate_input_batches(tmp_path / "rows", formats.CONFIG))) == 50


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("short_row_count", [0, 10_000])
def test_long_strings_are_decoded_in_bounded_memory(tmp_path, encoding, short_row_count):
    """200 MB of strings, with or without short ones before them."""
    entries = [b"a", b"b" * 10_000]
    indices = np.repeat([0, 1], [short_row_count, 20_000])
    table = pa.table({"x": pa.array(entries).take(indices)})
    pq.write_table(table, tmp_path / "rows", compression="zstd", **ENCODINGS[encoding])
    hashes, peak_size = measure_prediction(tmp_path / "rows", CATEGORICAL)
    assert hashes == np.array([hash_category(0, entry) for entry in entries])[indices].tolist()
    assert peak_size < 100e6


@pytest.mark.parametrize("entry_count", [2, 30_000], ids=["small", "larger than the batch"])
@pytest.mark.parametrize("is_numeric", [False, True])
def test_dictionary_entries_are_not_repeated_in_memory(entry_count, is_numeric):
    entries = pa.array(["7" + " " * 10_000, *map(str, range(1, entry_count))])
    table = pa.table({"x": pa.DictionaryArray.from_arrays([0] * 20_000 + [None], entries)})
    config = DataConfig(train=(), numeric=("x",)) if is_numeric else CATEGORICAL
    hashes, peak_size = measure_prediction(table, config)
    hash_value = hash_number if is_numeric else hash_category
    assert hashes == [hash_value(0, b"7")] * 20_000 + [hash_value(0, b"")]
    assert peak_size < 10e6


@pytest.mark.parametrize("kind", [pa.string(), pa.large_string(), pa.binary(), pa.binary(5)])
@pytest.mark.parametrize("row_group_size", [700, 9000])
def test_dictionary_and_stepped_columns_stay_aligned(monkeypatch, kind, row_group_size):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.formats.parquet.decoding.MAX_STRING_BATCH_SIZE", 20_000)
    values = [(row % 2, b"x%04d" % (row % 7), b"x%04x" % row) for row in range(18_000)]
    labels, few, many = zip(*values, strict=True)
    table = pa.table({"many": pa.array(many, kind), "label": labels, "few": pa.array(few, kind)})
    storage = MemoryStorage(formats.encode_table(table, row_group_size=row_group_size))
    reader = create_reader(storage, config=DataConfig(train=(), categorical=("few", "many")))
    first, second = read_intervals(reader, [0.3])
    assert first + second == [
        [label, hash_category(0, few), hash_category(1, many)] for label, few, many in values
    ]


def test_values_that_make_huge_pages_are_rejected(tmp_path):
    table = pa.table({"x": [b"a" * 2**20] * 65})
    pq.write_table(table, tmp_path / "rows", compression="zstd", use_dictionary=False)
    with pytest.raises(InvalidInputError, match=r"column 'x' has \d+ uncompressed bytes"):
        list(iterate_input_batches(tmp_path / "rows", CATEGORICAL))
