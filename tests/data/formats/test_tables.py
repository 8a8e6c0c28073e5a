import datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.data.arrow.columns import hash_categories
from scatterfit.errors import InvalidInputError, StoreUnavailableError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.helpers import MemoryStorage, hash_category, hash_number, list_rows, read_file_range
from tests.data.writers import encode_table

CATEGORICAL = DataConfig(train=(), categorical=("x",))
NUMERIC = DataConfig(train=(), numeric=("x",))
NOON = datetime.datetime(2024, 1, 2, 12, 0, 10)


def hash_column(array, config):
    """Hash `array` as a slice of a longer array, which has a non-zero offset."""
    table = pa.table({"x": pa.concat_arrays([array, array])[len(array) :]})
    return [row[1] for row in list_rows(iterate_input_batches(table, config))]


@pytest.mark.parametrize(
    ("array", "texts"),
    [
        (pa.array([-(2**63), None, 0]), ["-9223372036854775808", "", "0"]),
        (pa.array([2**64 - 1], pa.uint64()), ["18446744073709551615"]),
        (pa.array([260.0, np.nan, None, 1.5]), ["260", "", "", "1.5"]),
        (pa.array([True, None, False]), ["True", "", "false"]),
        (pa.array(["7", None, "7", "8"]).dictionary_encode(), ["7", "", "7", "8"]),
        (pa.array([None, None], pa.string()).dictionary_encode(), ["", ""]),
        (pa.array(["12345678901234", None], pa.string_view()), ["12345678901234", ""]),
        (pa.array([b"12", None], pa.binary(2)), ["12", ""]),
        (pa.array([Decimal("260.00"), None]), ["260", ""]),
        (pa.nulls(2), ["", ""]),
    ],
)
def test_values_hash_like_their_text(array, texts):
    assert hash_column(array, CATEGORICAL) == [hash_category(0, text.encode()) for text in texts]
    if not pa.types.is_fixed_size_binary(array.type):
        numbers = [{"True": "1", "false": "0"}.get(text, text) for text in texts]
        assert hash_column(array, NUMERIC) == [hash_number(0, text) for text in numbers]


def test_list_may_hold_unsigned_64_bit_identifiers():
    rows = list_rows(iterate_input_batches({"x": [2**64 - 1, None]}, CATEGORICAL))
    assert [row[1] for row in rows] == [
        hash_category(0, b"%d" % (2**64 - 1)),
        hash_category(0, b""),
    ]


@pytest.mark.parametrize("kind", [pa.timestamp("s"), pa.timestamp("ns"), pa.date32()])
def test_times_hash_like_iso_text(kind):
    value = NOON.date() if kind == pa.date32() else NOON
    expected = hash_category(0, str(value).encode())
    assert hash_column(pa.array([value], kind), CATEGORICAL) == [expected]


@pytest.mark.parametrize(
    ("values", "config", "message"),
    [
        ([[1]], CATEGORICAL, "column 'x' has lists"),
        ([{"a": 1}], CATEGORICAL, "column 'x' has the nested type"),
        ([1e19], CATEGORICAL, "too large to be exact identifiers"),
        ([NOON], NUMERIC, "column 'x' has type timestamp"),
        (["1", "2x"], NUMERIC, "row 2: invalid number '2x' in column 'x'"),
    ],
)
def test_invalid_column_is_rejected(values, config, message):
    with pytest.raises(InvalidInputError, match=message):
        hash_column(pa.array(values), config)


@pytest.mark.parametrize("max_span_size", [1, 10**9], ids=["streamed", "prefetched"])
def test_parquet_reads_only_the_needed_columns_and_row_groups(max_span_size, monkeypatch):
    monkeypatch.setattr("scatterfit.data.formats.parquet.cursor.MAX_SPAN_SIZE", max_span_size)
    monkeypatch.setattr("scatterfit.data.formats.parquet.cursor.READ_SIZE", 1)
    rng = np.random.default_rng(0)
    table = pa.table(
        {"label": [1] * 4000, "x": range(4000), "blob": [rng.bytes(1000) for _ in range(4000)]}
    )
    storage = MemoryStorage(encode_table(table, row_group_size=1000))
    start, end = (storage.files[0].size * row_index // 4000 for row_index in (1500, 2100))
    batches = read_file_range(storage, CATEGORICAL, start, end)
    assert list_rows(batches) == [[1, hash_category(0, b"%d" % row)] for row in range(1500, 2100)]
    assert sum(storage.read_sizes) < storage.files[0].size / 10


@pytest.mark.parametrize("successful_read_count", range(4))
def test_failed_read_is_not_reported_as_corrupt_parquet(successful_read_count, monkeypatch):
    monkeypatch.setattr("scatterfit.data.formats.parquet.cursor.MAX_SPAN_SIZE", 1)
    monkeypatch.setattr("scatterfit.data.formats.parquet.cursor.READ_SIZE", 1)
    monkeypatch.setattr("scatterfit.data.sources.content.WHOLE_FILE_SIZE", 0)
    storage = MemoryStorage(encode_table(pa.table({"label": [1] * 10**5, "x": range(10**5)})))
    read_file = storage.read_file

    def read_or_fail(*arguments):
        if len(storage.read_sizes) == successful_read_count:
            raise StoreUnavailableError("outage")
        return read_file(*arguments)

    storage.read_file = read_or_fail
    with pytest.raises(StoreUnavailableError):
        read_file_range(storage, CATEGORICAL)


def test_string_view_in_a_large_dictionary_is_text():
    text = "\x01" + 15 * "a"  # As binary, these 16 bytes would be a UUID.
    array = pa.DictionaryArray.from_arrays([0], pa.array([text, "unused"], pa.string_view()))
    assert hash_categories(0, array)[0] == hash_categories(0, pa.array([text]))[0]
