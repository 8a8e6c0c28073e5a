import gzip
import json
import math
from contextlib import nullcontext
from itertools import chain, cycle

import pyarrow as pa
import pytest
from msgspec.structs import replace

from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.jsonl.json_lines import JsonDecoder
from scatterfit.data.formats.text.detection import detect_schema, read_schema
from scatterfit.data.formats.text.factory import create_parser
from scatterfit.data.schema import MAX_JSON_ROW_SIZE
from scatterfit.data.sources.content import PlainContent
from scatterfit.data.sources.reading import FileReader
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.formats.test_formats import read_all
from tests.data.helpers import MemoryStorage, fix_logarithmic_bins, list_rows
from tests.data.writers import (
    CONFIG,
    compute_expected_rows,
    encode_json_lines,
    encode_table,
    generate_rows,
)

ROW = {"clicked": 1, "price": 2.5, "ad_id": 7, "site": "a"}
LINE = json.dumps(ROW).encode() + b"\n"


@pytest.fixture(autouse=True, params=[1, 10**6], ids=["one row a batch", "one batch"])
def _any_batch_size(request, monkeypatch):
    monkeypatch.setattr("scatterfit.data.formats.text.table_parser.BATCH_TEXT_SIZE", request.param)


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


@pytest.mark.parametrize("encode", [bytes, gzip.compress])
def test_key_must_be_in_some_row_of_every_file_unless_it_is_optional(encode):
    renamed = LINE.replace(b"site", b"Site")
    storage = MemoryStorage(*[LINE] * 33, encode(renamed), *[LINE] * 6, b"")
    with pytest.raises(InvalidInputError, match=r"day_33: no row .* has the key 'site'.*'Site'"):
        read_all(storage)
    assert read_all(storage, replace(CONFIG, optional_columns=("site",))).row_count == 40


@pytest.mark.parametrize(
    ("parents", "is_accepted"),
    [
        ([None, {}, []], True),
        ([{"name": "a"}] * 5000 + [{"id": None}], True),
        ([None, [{"id": 7}]], True),
        ([None] * 5000 + [{"ID": 7}], False),
        (['{"id": 7}'], False),
    ],
)
def test_parent_with_content_must_have_the_key(parents, is_accepted):
    text = b"{truncated\n" + encode_json_lines([ROW | {"ad": parent} for parent in parents])
    storage = MemoryStorage(text)
    content = PlainContent(FileReader(storage.files[0], storage))
    config = replace(CONFIG, categorical=("ad.id",), format="jsonl")
    expectation = pytest.raises(InvalidInputError, match=r"has the key 'ad\.id'")
    with nullcontext() if is_accepted else expectation:
        assert read_schema(content, config, False).format == "jsonl"


def test_empty_array_is_a_missing_parent():
    rows = [ROW | {"ad": parent} for parent in ({"id": 7}, [], {}, None)]
    batch = read_all(
        MemoryStorage(encode_json_lines(rows)), replace(CONFIG, categorical=("ad.id", "site"))
    )
    assert list_rows([batch]) == compute_expected_rows([ROW] + [ROW | {"ad_id": None}] * 3)


def test_key_with_dots_precedes_the_path():
    variants = [{"ad.id": 7}, {"ad": {"id": 7}}, {"ad.id": 7, "ad": {"id": 8}}]
    text = encode_json_lines([ROW | variant for variant in variants])
    batch = read_all(MemoryStorage(text), replace(CONFIG, categorical=("ad.id", "site")))
    assert list_rows([batch]) == compute_expected_rows([ROW] * 3)


def test_expression_input_tells_json_strings_and_absent_keys():
    text = b'{"clicked": 1, "a": "17.10", "b": 17.10, "c": ["1"], "d": null}'
    config = replace(CONFIG, numeric=(), categorical=("a",), optional_columns=("d", "e"))
    schema = detect_schema(text, "", replace(config, filter="d > e"), is_prediction=False)
    decoder = JsonDecoder("", list("abcde"), dict.fromkeys("abcde", ""), schema.absent_keys)
    _, table = decoder.decode_text(text, len(text), True, 0)
    expected = [pa.string(), pa.large_string(), pa.large_list(pa.string()), pa.string(), pa.null()]
    assert [table[name].type for name in "abcde"] == expected


def test_object_is_not_a_feature():
    with pytest.raises(InvalidInputError, match="day_0: column 'site' has a JSON object"):
        read_all(MemoryStorage(encode_json_lines([ROW, ROW | {"site": {"id": 1}}])))


def test_nan_is_missing_and_infinity_is_a_number():
    rows = [ROW | {"price": value, "unused": value} for value in (math.nan, math.inf, -math.inf)]
    text = encode_json_lines([row | {"ad_id": math.nan} for row in rows])
    expected = compute_expected_rows([row | {"ad_id": None} for row in rows])
    assert list_rows([read_all(MemoryStorage(text))]) == expected


@pytest.mark.parametrize("separator", [b"", b" ", b"\\n", b",", b",\n", b"\r", b"\n\x1e"])
def test_records_may_have_any_separator_and_a_malformed_one_is_skipped_alone(separator):
    rows = generate_rows(6)
    records = encode_json_lines(rows).splitlines()
    records.insert(3, b'{"items": [{"id": 1}, {"id": undefined}, {"id": 3}]}')
    storage = MemoryStorage(separator.join([*records, b""]))
    batch = read_all(storage, replace(CONFIG, max_skipped_row_count=5))
    assert (list_rows([batch]), batch.skipped_row_count) == (compute_expected_rows(rows), 1)


def parse_ranges(text, range_size):
    """Enter each range at its first line, and supply the text in pieces of growing size."""
    config = fix_logarithmic_bins(CONFIG)
    schema = detect_schema(text, "", config, is_prediction=False)
    parser = create_parser("", schema, config, get_columns(config))
    offset = 0
    for start in range(0, len(text), range_size):
        if start and not schema.is_sequential:
            offset = text.find(b"\n", start - 1) + 1 or len(text)
        end = read_end = min(start + range_size, len(text))
        while offset < end:
            batch, size = parser.parse_text(
                text[offset:read_end], end - offset, read_end >= len(text)
            )
            yield batch
            offset += size
            read_end += read_end - end + 50


@pytest.mark.parametrize("range_size", [97, 1000, 10**6])
@pytest.mark.parametrize("separators", [[b""], [b"\n"], [b"\n", b"", b""]])
def test_ranges_give_each_row_once(range_size, separators):
    rows = generate_rows(20)
    rows[17]["ignored"] = "x" * 70_000
    records = encode_json_lines(rows).splitlines()
    text = b"".join(chain(*zip(records, cycle(separators))))
    schema = detect_schema(text, "", CONFIG, is_prediction=False)
    assert schema.is_sequential == (separators == [b""])
    assert list_rows(parse_ranges(text, range_size)) == compute_expected_rows(rows)


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        (LINE[:20] + b"\n", "expected a JSON object: unexpected end of line at byte 20"),
        (b"[1]\n", r"expected a JSON object: unexpected '\[1\]' at byte 0"),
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


@pytest.mark.parametrize("separator", [b"", b"\n"])
def test_overlong_record_is_not_skipped(separator):
    text = LINE + encode_json_lines([ROW | {"ignored": "x" * MAX_JSON_ROW_SIZE}]) + LINE
    storage = MemoryStorage(text.replace(b"\n", separator))
    with pytest.raises(InvalidInputError, match="the row is longer than the limit of 16777216"):
        read_all(storage, replace(CONFIG, max_skipped_row_count=5))


@pytest.mark.parametrize("compress", [bytes, gzip.compress])
def test_long_first_record_is_read_and_checked(compress):
    rows = [ROW | {"trace": "x" * 1_200_000}, ROW]
    storage = MemoryStorage(compress(encode_json_lines(rows)))
    assert list_rows([read_all(storage)]) == compute_expected_rows(rows)
    with pytest.raises(InvalidInputError, match="has the key 'other'"):
        read_all(storage, replace(CONFIG, categorical=("ad_id", "other")))


def test_overlong_first_record_is_refused():
    text = encode_json_lines([ROW | {"trace": "x" * (MAX_JSON_ROW_SIZE + (2 << 20))}, ROW])
    with pytest.raises(InvalidInputError, match="the row is longer than the limit of 16777216"):
        read_all(MemoryStorage(text))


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
        "len(items.id)",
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
    for row, items in zip(rows, [[], [{"id": 3}], [], [{"id": 4}, {}]], strict=True):
        row["items"] = items
    config = replace(CONFIG, numeric=(), categorical=("result",), derived={"result": expression})
    expected = read_all(MemoryStorage(encode_table(pa.Table.from_pylist(rows))), config)
    batch = read_all(MemoryStorage(encode_json_lines(rows)), config)
    assert list_rows([batch]) == list_rows([expected])
