import random
import re
from functools import partial

import numpy as np
import pytest
from hypothesis import assume, example, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from scatterfit.core.rows import Columns
from scatterfit.data.formats.delimited import criteo, row_kernels, text_kernels
from scatterfit.data.formats.delimited.parser import TextParser, estimate_row_count, view_bytes
from scatterfit.data.malformed_rows import MalformedRowError
from scatterfit.data.schema import MAX_ROW_SIZE, create_criteo_schema
from scatterfit.data.warmup import compile_kernels
from tests.data.helpers import (
    COLUMNS,
    compute_expected_rows,
    hash_number,
    join_lines,
    list_rows,
    make_line,
)

parse_lines = partial(criteo.parse_lines, columns=COLUMNS)
tokens = st.one_of(
    st.binary(max_size=40).map(lambda token: token.translate(None, b"\t\n\r")),
    st.text(" -.001", max_size=10).map(str.encode),
    st.sampled_from([b"true", b"TRUE", b"False", b" false", b"truE1"]),
)
numbers = st.one_of(
    st.just(""),
    st.integers(-1000, 10**9).map(str),
    st.integers(-(10**30), 10**30).map(str),
    st.floats(allow_subnormal=False).map(repr),
    st.decimals(-(10**6), 10**6, places=3).map(str),
).map(str.encode)


def parse_number_hash(text):
    return parse_lines(make_line(number=text)).hashes[0, 0]


@settings(deadline=None, derandomize=True)
@given(st.data(), st.integers(0, 20), st.integers(0, 30))
def test_hashes_match_the_specification(data, numeric_count, categorical_count):
    assume(numeric_count + categorical_count)
    fields = [numbers] * numeric_count + [tokens] * categorical_count
    rows = st.tuples(st.sampled_from([b"0", b"1"]), *fields)
    lines = data.draw(st.lists(rows.map(b"\t".join), max_size=4))
    batch = parse_lines(join_lines(lines), columns=Columns(len(fields), numeric_count))
    assert list_rows([batch]) == compute_expected_rows(lines, numeric_count)


@settings(deadline=None, derandomize=True, max_examples=1000)
@given(st.text("0123456789+-.eE:/x", min_size=1, max_size=9))
@example("00:00")
@example("23:59:59")
@example("24:00")
def test_number_syntax_matches_python(text):
    try:
        expected = hash_number(0, text)
    except ValueError:
        is_time = re.fullmatch(r"([01]\d|2[0-3])(:[0-5]\d){1,2}", text)
        message = "has another unit" if is_time else "invalid number"
        with pytest.raises(MalformedRowError, match=message):
            parse_number_hash(text.encode())
    else:
        assert parse_number_hash(text.encode()) == expected


@pytest.mark.parametrize(
    "spellings",
    [
        (b"260", b"260.0", b"2.6e2", b"+260", b" 260 ", b"000000000260", b"260." + b"0" * 400),
        (b"0", b"-0", b"-0.0", b"0e999999999999", b"1e-999"),
        (b"", b"nan", b"NaN", b"NULL", b"NA", b"n/a", b"None", b"\\N", b" "),
        (b"inf", b"Infinity", b"1e999", b"9" * 400),
    ],
)
def test_spellings_of_one_number_have_one_hash(spellings):
    assert len({parse_number_hash(text) for text in spellings}) == 1


def test_small_integers_and_missing_values_have_distinct_hashes():
    texts = [b"", *(b"%d" % value for value in range(-8, 9))]
    assert len({parse_number_hash(text) for text in texts}) == len(texts)


def test_hashes_of_sequential_identifiers_are_uniform():
    text = join_lines(make_line(token=b"%08x" % index) for index in range(65536))
    counts = np.bincount(parse_lines(text).hashes[:, -1] >> 22, minlength=1024)
    assert 0.8 * 64 < counts.var() < 1.2 * 64


def test_label_spellings():
    labels = [b"0", b"-1", b"false", b"FALSE", b"0.0", b"1", b"+1", b"True", b"1.0"]
    assert parse_lines(join_lines(map(make_line, labels))).labels.tolist() == [0] * 5 + [1] * 4


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        (make_line(label=b"2"), "invalid label '2'"),
        (make_line(label=b""), "invalid label ''"),
        (make_line(label=b"0.5"), "invalid label '0.5'"),
        (make_line(label=b"nan"), "invalid label 'nan'"),
        (make_line(number=b"12a"), "invalid number '12a' in column 2"),
        (make_line(number=b"\xb1"), "invalid number"),
        (make_line() + b"\t", "expected 40 tab-separated fields, found 41"),
        (b"1" + b"\t" * 5000, "found 5001"),
        (b"1,2,3", "found 1"),
        (make_line(token=b"x" * MAX_ROW_SIZE), "longer than the limit"),
    ],
    ids=range(10),
)
@pytest.mark.parametrize("following_row_count", [0, 5])
def test_malformed_row_has_its_offset_and_cause(line, cause, following_row_count):
    with pytest.raises(MalformedRowError, match=cause) as caught:
        parse_lines(b"\n".join([make_line(), line, *[make_line()] * following_row_count]))
    assert caught.value.offset == len(make_line()) + 1


def test_shortest_rows_fit_the_output():
    assert len(parse_lines(join_lines([b"\t" * 38] * 500), has_label=False).labels) == 500


def test_output_grows_if_later_rows_are_shorter():
    lines = [make_line(token=b"x" * 50_000)] * 4
    lines += [make_line(number=b"%d" % index) for index in range(700)]
    expected = compute_expected_rows(lines, COLUMNS.numeric_count)
    assert list_rows([parse_lines(join_lines(lines))]) == expected


LINES = {
    b"0,7,8,a": None,
    b'1,"-3",0.5,"a, ""b"""': None,
    b"true,,1e3,an.identifier.of.28.letters": None,
    b'0,1,2,"' + b"x" * 40_000 + b'"': None,
    b"": None,
    b"2,x,y,a": "invalid label '2'",
    b'0,"x",y,a': "invalid number 'x' in column 2",
    b"0,1,y,a": "invalid number 'y' in column 3",
    b"0,x,a": "found 3",
}


@settings(deadline=None, derandomize=True)
@given(st.lists(st.tuples(st.sampled_from(list(LINES)), st.sampled_from([1, 2, 63])), max_size=8))
def test_rows_and_errors_do_not_depend_on_the_other_rows_of_a_block(runs):
    def parse_text(lines, max_skipped_count):
        text = join_lines(lines)
        return parser.parse_text(text, len(text), True, max_skipped_count)[0]

    schema = replace(create_criteo_schema(3), delimiter=",", quoting="standard")
    parser = TextParser(schema, Columns(3, 2))
    lines = [line for line, count in runs for _ in range(count)]
    invalid_indices = [index for index, line in enumerate(lines) if LINES[line]]
    batch = parse_text(lines, len(invalid_indices))
    assert list_rows([batch]) == list_rows([parse_text([line], 1) for line in lines])
    assert batch.skipped_row_count == len(invalid_indices)
    for skipped_count, index in list(enumerate(invalid_indices))[::20]:
        with pytest.raises(MalformedRowError, match=LINES[lines[index]]) as caught:
            parse_text(lines, skipped_count)
        assert caught.value.offset == sum(len(line) + 1 for line in lines[:index])


def test_every_buffer_type_uses_one_signature():
    compile_kernels()
    for buffer_type in (bytes, bytearray, memoryview):
        assert len(parse_lines(buffer_type(make_line())).labels) == 1
    assert len(row_kernels.parse_rows.signatures) == 1
    assert len(text_kernels.count_line_feeds.signatures) == 1


@pytest.mark.parametrize("field_count", [1, 39])
def test_excess_delimiters_write_nothing_past_the_separators(field_count):
    parser = TextParser(create_criteo_schema(field_count), Columns(field_count, 0))
    size = len(parser.workspace.separators)
    memory = np.zeros((size + 64, text_kernels.BLOCK_ROW_COUNT), np.int64)
    parser.workspace = parser.workspace._replace(separators=memory[:size])
    for delimiter_count in range(field_count + 1, 200):
        text = join_lines([b"0" + b"\t" * delimiter_count])
        with pytest.raises(MalformedRowError, match=f"found {delimiter_count + 1}"):
            parser.parse_text(text, len(text), True)
    assert not memory[size:].any()


@pytest.mark.parametrize("seed", range(5))
def test_quoted_rows_equal_plain_ones_when_the_row_estimate_is_too_low(seed):
    rng = random.Random(seed)
    sizes = [rng.randrange(60, 200) for _ in range(1500)] + [rng.randrange(9) for _ in range(9000)]
    values = [b"x%bx" % bytes(rng.choices(b'aaaaaaaaaaaaaaaaaaaa,"\\', k=size)) for size in sizes]
    text = b"\n".join(b'1,"%b"' % value.replace(b'"', b'""') for value in values)
    assert estimate_row_count(view_bytes(text), 2) < len(values)
    schema = replace(create_criteo_schema(1), delimiter=",", quoting="standard")
    batch, _ = TextParser(schema, Columns(1, 0)).parse_text(text, len(text), True)
    assert list_rows([batch]) == compute_expected_rows([b"1\t" + value for value in values], 0)
