"""Compares the JSON decoder with Python's `json` module on random, partly corrupt records."""

import json
import random

import pyarrow as pa
import pytest

from scatterfit.data.formats.jsonl.json_lines import JsonDecoder

KEYS = ["a", "b", "", "é/😀", 'q"\\', "a_long_key_name_1_suffix", "a_long_key_name_2_suffix"]
NAMES = [*KEYS, "a.a", "a.b", "b.a.b"]
CHARACTERS = 'ab ,:{}[]"\\/\b\f\n\r\t\0\x7f\x80é\u07ff\u0800€\uffff😀\U0010ffff'
SCALARS = "null true false NaN Infinity -Infinity 0 -0 7 -1.50 1e5 0.1E-07 1234567890123456789012"
FRAGMENTS = [bytes([byte]) for byte in b'{}[]",:\\u0-+.eE \t\r\0\x1f\xffn'] + [
    rb"\ud83d",
    rb"\udc00",
]


def generate_value(rng, depth):
    kind = rng.randrange(5 if depth else 2)
    if kind == 0:
        return rng.choice(SCALARS.split())
    if kind == 1:
        text = "".join(rng.choices(CHARACTERS, k=rng.choice([0, 1, 7, 8, 20])))
        return json.dumps(text, ensure_ascii=rng.random() < 0.5)
    if kind == 2:
        items = [generate_value(rng, depth - 1) for _ in range(rng.randrange(3))]
        return f"[{join_tokens(rng, items, ',')}]"
    return generate_object(rng, depth - 1)


def generate_object(rng, depth):
    keys = rng.choices([*KEYS, "a", "a", "b", "b", "unused"], k=rng.randrange(5))
    keys = [json.dumps(key, ensure_ascii=rng.random() < 0.5) for key in keys]
    members = [join_tokens(rng, [key, generate_value(rng, depth)], ":") for key in keys]
    return f"{{{join_tokens(rng, members, ',')}}}"


def join_tokens(rng, tokens, separator):
    space = rng.choice(["", "", " ", "\t\r "])
    return space + f"{space}{separator}{space}".join(tokens) + space


def corrupt_record(rng, record):
    index = rng.randrange(1, len(record))
    return record[:index] + rng.choice([b"", *FRAGMENTS]) + record[index + rng.randrange(2) :]


def load_record(record):
    """Return the first value of `record` with every number as its text, or None if invalid."""
    decoder = json.JSONDecoder(
        parse_int=str, parse_float=str, parse_constant=lambda text: None if text == "NaN" else text
    )
    try:
        value, end = decoder.raw_decode(text := record.decode(errors="surrogateescape"))
    except ValueError:
        return None
    return value if text[end:].lstrip(" \t\r,")[:1] in ("", "{") else None


def list_leaves(value, path):
    """Return the values at `path` other than null, through any arrays."""
    if isinstance(value, list):
        return [leaf for item in value for leaf in list_leaves(item, path)]
    if path:
        return list_leaves(value.get(path[0]), path[1:]) if isinstance(value, dict) else []
    return [] if value is None else [value]


def convert_to_python(array):
    """Unlike `to_pylist`, this accepts invalid UTF-8."""
    if not pa.types.is_large_list(array.type):
        return array.cast(pa.large_binary()).to_pylist()
    return [convert_to_python(item.values) if item.is_valid else None for item in array]


def check_row(columns, row, record):
    for name, column in columns.items():
        expected_leaves = list_leaves(record, name.split("."))
        for leaf, expected in zip(list_leaves(column[row], []), expected_leaves, strict=True):
            if isinstance(expected, dict):
                assert load_record(leaf) == expected
            elif isinstance(expected, bool):
                assert leaf == json.dumps(expected).encode()
            elif any("\ud800" <= character <= "\udfff" for character in expected):
                with pytest.raises(UnicodeDecodeError):
                    leaf.decode()
            else:
                assert leaf == expected.encode()


def decode_records(text):
    decoder = JsonDecoder("", NAMES, dict.fromkeys(NAMES, ""))
    rows, arrays = decoder.decode_text(text, len(text), True, len(text))
    return rows, {name: convert_to_python(arrays[name]) for name in NAMES}


@pytest.mark.parametrize("seed", range(5))
def test_decoder_accepts_the_same_records_with_the_same_values(seed):
    rng = random.Random(seed)
    records = [generate_object(rng, 3).encode() for _ in range(1000)]
    records = [corrupt_record(rng, record) if rng.random() < 0.5 else record for record in records]
    rows, columns = decode_records(b"\n".join(records))
    row_indices = {offset: row for row, offset in enumerate(rows.row_offsets.tolist())}
    assert rows.skipped_count >= sum(load_record(record) is None for record in records)
    offset = 0
    for record in records:
        expected = load_record(record)
        assert (offset in row_indices) == (expected is not None), record
        if expected is not None:
            check_row(columns, row_indices[offset], expected)
        offset += len(record) + 1


@pytest.mark.parametrize("separator", [b"", b"\\n", b",", b"\r\n", b"\n\xef\xbb\xbf"])
def test_rows_and_errors_do_not_depend_on_where_the_text_is_cut(separator):
    rng = random.Random(separator)
    records = [generate_object(rng, 2).encode() for _ in range(12)]
    text = separator.join(corrupt_record(rng, r) if rng.random() < 0.3 else r for r in records)
    decoder = JsonDecoder("", [], {})

    def list_offsets(start, end):
        rows, _ = decoder.decode_text(text[start:end], end - start, end == len(text), len(text))
        return (start + rows.row_offsets).tolist(), rows.skipped_count, start + rows.size

    expected, expected_skipped_count, _ = list_offsets(0, len(text))
    assert len(expected) + expected_skipped_count > 6
    for end in range(len(text)):
        first, first_count, size = list_offsets(0, end)
        second, second_count, _ = list_offsets(size, len(text))
        assert (first + second, first_count + second_count) == (expected, expected_skipped_count)


@pytest.mark.parametrize(("depth", "error_count"), [(64, 0), (65, 1), (100_000, 1)])
def test_nesting_is_limited(depth, error_count):
    rows, _ = decode_records(b'{"a": %b%b}' % (b"[" * depth, b"]" * depth))
    assert rows.skipped_count == error_count
