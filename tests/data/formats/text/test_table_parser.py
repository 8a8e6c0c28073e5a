import csv
from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from scatterfit.data.arrow.usage import list_plain_names
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.delimited.parser import TextParser
from scatterfit.data.formats.text.detection import detect_schema
from scatterfit.data.formats.text.table_parser import TableParser
from scatterfit.data.malformed_rows import MalformedRowError
from scatterfit.data.schema import Schema
from scatterfit.errors import InvalidInputError
from tests.data import helpers
from tests.data.formats.test_formats import HEADER, read_all
from tests.data.helpers import MemoryStorage, list_rows
from tests.data.writers import CONFIG, ENCODERS, encode_csv, generate_rows

WEIGHTED = replace(
    CONFIG,
    weight="clicked",
    crosses=(("site", "ad_id"), ("price", "ignored")),
    segments=("price", "site"),
)
LINES = [
    b"1,2.5,7,a\n",
    b'0,,,"x\n,y"\r\n',
    b"0,1,2," + b"long" * 3000 + b"\n",
    "1,3,4,é\n".encode(),
    b"\n",
    b"1,2\n",
    b"7,1,2,a\n",
    b"1,x,2,a\n",
    b'1,2,3,"a"b\n',
    HEADER,
]


@settings(deadline=None, derandomize=True)
@given(st.lists(st.sampled_from(LINES), max_size=150), st.booleans(), st.integers(1, 30_000))
def test_rows_and_first_error_equal_those_of_the_direct_parser(lines, is_final, batch_size):
    text = b"".join(lines) + b"1,2,3,unterminated"
    schema = detect_schema(HEADER, "", CONFIG, is_prediction=False)
    columns = get_columns(CONFIG)
    results = []
    for parser in (TextParser(schema, columns), TableParser("", schema, CONFIG, columns)):
        with patch("scatterfit.data.formats.text.table_parser.BATCH_TEXT_SIZE", batch_size):
            batch, size = parser.parse_text(text, len(text), is_final, len(lines))
            error_offset = None
            try:
                parser.parse_text(text, len(text), is_final)
            except MalformedRowError as error:
                error_offset = error.offset
        results.append((list_rows([batch]), batch.skipped_row_count, size, error_offset))
    assert results[0] == results[1]


@settings(deadline=None, derandomize=True, max_examples=30)
@given(st.lists(st.sampled_from([*LINES, b"1,x,2,b\n", b"7,1,\xe9,b\n"]), max_size=150))
def test_rows_do_not_depend_on_which_columns_bypass_arrow(lines):
    config = replace(CONFIG, filter="site IS DISTINCT FROM 'b'", max_skipped_row_count=150)
    config = helpers.create_reader(MemoryStorage(HEADER + LINES[0]), config=config).dataset.config
    text = b"".join(lines)
    schema = detect_schema(HEADER, "", config, is_prediction=False)
    columns = get_columns(config)
    assert list_plain_names(config, columns, True) == ["price", "ad_id"]
    parsers = [TableParser("", schema, config, columns)]
    with patch("scatterfit.data.formats.text.table_parser.list_plain_names", return_value=[]):
        parsers.append(TableParser("", schema, config, columns))
    batches = [parser.parse_text(text, len(text), True, len(lines))[0] for parser in parsers]
    results = [(list_rows([b]), b.skipped_row_count, b.excluded_row_count) for b in batches]
    assert results[0] == results[1]


JSON_VALUES = [
    *("1", "-2.50", "1e3", "12345678901234567890", "true", "null", "NaN", "Infinity", "-Infinity"),
    *('""', '" 7 "', '"a"', '"null"', '"a\\nb"', '"\\u00e9\\"x"', '"\\ud800"', '"\\u0037"'),
    *('"2024-01-02T03:04:05Z"', '"a rather long value"', '"[1, 2]"'),
]
json_values = st.sampled_from(JSON_VALUES)
json_members = st.fixed_dictionaries(
    {}, optional={"price": json_values, "site": json_values, "ad_id": json_values}
)


@settings(deadline=None, derandomize=True, max_examples=300)
@given(st.lists(json_members, max_size=2), st.sampled_from([1, 70]), st.booleans())
def test_json_rows_do_not_depend_on_which_members_bypass_arrow(records, repeat_count, has_label):
    members = ("".join(f', "{key}": {value}' for key, value in r.items()) for r in records)
    text = "".join(f'{{"clicked": 1{rest}}}\n' for rest in members).encode() * repeat_count
    config = helpers.fix_logarithmic_bins(CONFIG)
    arguments = ("", Schema("jsonl", label=0 if has_label else None), config, get_columns(config))
    parsers = [TableParser(*arguments)]
    with patch("scatterfit.data.formats.text.table_parser.list_plain_names", return_value=[]):
        parsers.append(TableParser(*arguments))
    first, second = (parser.parse_text(text, len(text), True, 140)[0] for parser in parsers)
    assert first.hashes.tolist() == second.hashes.tolist()
    assert first.skipped_row_count == second.skipped_row_count


@pytest.mark.parametrize("small_input_size", [0, 10**8])
@pytest.mark.parametrize("name", ["csv", "quoted csv", "semicolons", "gzip", "jsonl"])
def test_weights_and_crosses_equal_those_of_parquet(name, small_input_size, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", small_input_size)
    rows = [row | {"price": index % 7 / 2} for index, row in enumerate(generate_rows(200))]
    batch = read_all(MemoryStorage(ENCODERS[name](rows), b""), WEIGHTED)
    expected = read_all(MemoryStorage(ENCODERS["parquet"](rows)), WEIGHTED)
    assert list_rows([batch]) == list_rows([expected])
    assert batch.hashes.shape == (200, 5)
    assert batch.segment_hashes.tolist() == expected.segment_hashes.tolist()
    assert batch.weights.tolist() == [row["clicked"] for row in rows]


def test_criteo_text_takes_crosses():
    storage = MemoryStorage(helpers.join_lines(helpers.generate_lines(50)))
    config = replace(helpers.CONFIG, crosses=(("C1", "C2"),))
    batch = read_all(storage, config)
    assert [row[:-1] for row in list_rows([batch])] == list_rows(
        [read_all(storage, helpers.CONFIG)]
    )
    assert len(np.unique(batch.hashes[:, -1])) > 20


def test_short_rows_after_long_ones_exceed_the_estimated_capacity():
    rows = [{"clicked": 1, "site": "x" * 9000}] * 20 + [{"clicked": 0}] * 5000
    batch = read_all(MemoryStorage(encode_csv(rows, quoting=csv.QUOTE_MINIMAL)), WEIGHTED)
    assert batch.labels.tolist() == [1] * 20 + [0] * 5000


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        (b"1,2,3,\xe9\n", "invalid UTF-8"),
        (b"1,\xe9,3,a\n", "invalid number"),
        (b"\xe9,2,3,a\n", "invalid label"),
        (b"1,2,3\n", "expected 4 comma-separated fields, found 3"),
        (b'1,"2,5",3,a\n', "invalid number '2,5' in column 'price'; .* decimal comma"),
        (b"1,2,3," + b"x" * 70_000 + b"\n", "the row is longer than the limit"),
    ],
)
def test_error_names_the_line(line, cause):
    storage = MemoryStorage(HEADER + b'1,2,3,"a\nb"\n' + line + b"1,2\n")
    with pytest.raises(InvalidInputError, match=f"day_0: line 4: {cause}"):
        read_all(storage, replace(CONFIG, segments=("site",)))


def test_invalid_weight_is_a_malformed_row_and_a_missing_one_is_1():
    storage = MemoryStorage(HEADER + b"1,2.5,3,a\n0,-1,3,a\n0,,3,a\n")
    config = replace(CONFIG, weight="price")
    with pytest.raises(InvalidInputError, match="day_0: line 3: invalid weight '-1'"):
        read_all(storage, config)
    batch = read_all(storage, replace(config, max_skipped_row_count=1))
    assert (batch.weights.tolist(), batch.skipped_row_count) == ([2.5, 1], 1)
