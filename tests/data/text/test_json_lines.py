import gzip
import json

import pyarrow as pa
import pytest
from msgspec.structs import replace

from scatterfit.data.prediction import iterate_input_batches
from scatterfit.errors import InvalidInputError
from tests.data.formats import CONFIG, compute_expected_rows, encode_json_lines, encode_table
from tests.data.helpers import MemoryStorage, list_rows
from tests.data.test_formats import read_all

ROW = {"clicked": 1, "price": 2.5, "ad_id": 7, "site": "a"}
LINE = json.dumps(ROW).encode() + b"\n"


@pytest.fixture(autouse=True, params=[1, 10**6], ids=["one row a batch", "one batch"])
def _any_batch_size(request, monkeypatch):
    monkeypatch.setattr("scatterfit.data.text.table_parser.BATCH_TEXT_SIZE", request.param)


def test_json_type_of_a_value_does_not_matter():
    variants = [{"ad_id": "7"}, {"ad_id": 7.0}, {"price": "2.5"}, {"clicked": True}, {}]
    text = encode_json_lines([ROW | variant for variant in variants])
    assert list_rows([read_all(MemoryStorage(text))]) == compute_expected_rows([ROW] * 5)


def test_identifiers_keep_all_digits_and_absent_keys_are_missing():
    rows = [ROW | {"ad_id": value} for value in (2**64 - 1, -(2**63), 2**70 + 1)]
    text = encode_json_lines([*rows, {"clicked": 0}])
    missing = {"clicked": 0, "price": None, "ad_id": None, "site": ""}
    assert list_rows([read_all(MemoryStorage(text))]) == compute_expected_rows([*rows, missing])


def test_key_may_need_escapes():
    text = LINE.replace(b"site", rb"\"site\\")
    batch = read_all(MemoryStorage(text), replace(CONFIG, categorical=("ad_id", '"site\\')))
    assert list_rows([batch]) == compute_expected_rows([ROW])


def test_byte_order_mark_crlf_and_blank_lines():
    text = b"\xef\xbb\xbf\r\n" + LINE[:-1] + b"\r\n \n\n\xef\xbb\xbf" + LINE[:-1]
    assert list_rows([read_all(MemoryStorage(text))]) == compute_expected_rows([ROW] * 2)


def test_nested_objects_and_arrays_equal_those_of_parquet():
    rows = [
        {"clicked": 0, "device": None, "tokens": None, "items": []},
        {"clicked": 1, "device": {"os": "ios"}, "tokens": ["a", "b"], "items": [{"id": 3}]},
        {"clicked": 0, "device": {}, "tokens": [], "items": [{"id": 4}, {}, {"id": 5}]},
    ]
    config = replace(CONFIG, numeric=(), categorical=("device.os", "tokens", "items.id"))
    batch = read_all(MemoryStorage(encode_json_lines(rows)), config)
    expected = read_all(MemoryStorage(encode_table(pa.Table.from_pylist(rows))), config)
    assert list_rows([batch]) == list_rows([expected])
    assert batch.list_lengths.tolist() == [[0, 0], [2, 1], [0, 2]]
    assert batch.list_hashes.tolist() == expected.list_hashes.tolist()


def test_scalar_in_a_list_column_is_a_list_of_one():
    text = encode_json_lines([ROW | {"site": "a"}, ROW | {"site": ["a"]}])
    first, second = read_all(MemoryStorage(text)).list_hashes
    assert first == second


def test_key_must_be_in_some_sampled_row_unless_it_is_optional():
    text = LINE.replace(b"site", b"Site")
    with pytest.raises(
        InvalidInputError, match=r"day_0: no sampled row has the key 'site'.*'Site'"
    ):
        read_all(MemoryStorage(text, b""))
    assert read_all(MemoryStorage(text, gzip.compress(LINE))).row_count == 2
    assert read_all(MemoryStorage(text), replace(CONFIG, optional_columns=("site",))).row_count == 1


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        (LINE[:20] + b"\n", "expected one JSON object per line"),
        (b"[1]\n", "expected one JSON object per line"),
        (LINE[:-1] + LINE, "expected one JSON object per line"),
        (LINE.replace(b'"a"', b'"\xe9"'), "(?i:.*utf-8)"),
        (b"{}\n", "invalid label None"),
        (LINE.replace(b"2.5", b'"x"'), "invalid number 'x' in column 'price'"),
    ],
)
def test_malformed_line_is_reported_or_skipped(line, cause):
    storage = MemoryStorage(LINE + b"\n" + line + LINE)
    with pytest.raises(InvalidInputError, match=f"day_0: line 3: {cause}"):
        read_all(storage)
    batch = read_all(storage, replace(CONFIG, max_skipped_row_count=1))
    assert (batch.row_count, batch.skipped_row_count) == (2, 1)


def test_overlong_line_is_not_skipped():
    text = LINE + encode_json_lines([ROW | {"site": "x" * 70_000}]) + LINE
    with pytest.raises(InvalidInputError, match="line 2: the row is longer than the limit"):
        read_all(MemoryStorage(text), replace(CONFIG, max_skipped_row_count=5))


@pytest.mark.parametrize("partition", ["site=a", "Site=a"])
def test_prediction_needs_no_label_and_reads_partition_directories(tmp_path, partition):
    path = tmp_path / partition / "rows.json"
    path.parent.mkdir()
    path.write_bytes(b'{"price": 2.5, "ad_id": 7}\n{"price": 2.5, "ad_id": 7, "site": "b"}')
    rows = list_rows(iterate_input_batches(path, CONFIG))
    expected = compute_expected_rows([ROW, ROW | {"site": "b"}])
    assert [row[1:] for row in rows] == [row[1:] for row in expected]


@pytest.mark.parametrize(
    "expression",
    [
        "device.os = 'ios'",
        "array_contains(viewed, ad_id)",
        "len(viewed)",
        "ad_id % 2",
        "NOT is_bot",
    ],
)
def test_expression_equals_that_on_parquet(expression):
    rows = [
        {"clicked": 0, "ad_id": None, "device": None, "viewed": None, "is_bot": None},
        {"clicked": 1, "ad_id": 7, "device": {"os": "ios"}, "viewed": [7, 8], "is_bot": True},
        {"clicked": 0, "ad_id": 8, "device": {}, "viewed": [], "is_bot": False},
        {"clicked": 1, "ad_id": 9, "device": {"os": "web"}, "viewed": [1], "is_bot": False},
    ]
    config = replace(CONFIG, numeric=(), categorical=("result",), derived={"result": expression})
    expected = read_all(MemoryStorage(encode_table(pa.Table.from_pylist(rows))), config)
    batch = read_all(MemoryStorage(encode_json_lines(rows)), config)
    assert list_rows([batch]) == list_rows([expected])
