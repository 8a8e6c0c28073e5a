"""Damaged text loses no row silently, and unusual valid text is read."""

import gzip
import json
import random
from itertools import product

import pytest
import zstandard
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.data.formats.delimited import boundaries
from scatterfit.data.sources import compression
from scatterfit.errors import InvalidInputError
from tests.data.helpers import MemoryStorage, list_rows, read_file_range

CONFIG = DataConfig(train=(), categorical=("a", "b"))
SKIPPING_CONFIG = replace(CONFIG, max_skipped_row_count=100)


def read_text(text, config=CONFIG):
    """Return the rows and the count of skipped ones."""
    batches = list(read_file_range(MemoryStorage(text), config, 0, len(text)))
    return list_rows(batches), sum(batch.skipped_row_count for batch in batches)


@pytest.mark.parametrize("encode", [bytes, gzip.compress])
@pytest.mark.parametrize("suffix", [bytes(20), bytes(9000), bytes(4096) + b"y\n0,2,z\n"], ids=len)
def test_zero_filled_text_is_refused(suffix, encode):
    with pytest.raises(InvalidInputError, match="filled with NUL bytes"):
        read_text(encode(b"label,a,b\n1,2,x" + suffix), SKIPPING_CONFIG)


@pytest.mark.parametrize("config", [CONFIG, SKIPPING_CONFIG, replace(CONFIG, quoting="none")])
@pytest.mark.parametrize(
    ("header", "row"),
    [
        (b"label,a,b\n", b"1,2,xyz\n"),
        (b"label,a,b\n", b'1,2,"x\nyz and more"\n'),
        (b"", b'{"label": 1, "a": 2, "b": "x"}\n'),
    ],
)
def test_run_of_nul_bytes_is_refused_at_any_offset(header, row, config):
    text = header + row * 100
    for start, size in product(range(100, 100 + len(row)), [8, 512]):
        with pytest.raises(InvalidInputError, match="unknown number of rows is lost"):
            read_text(text[:start] + bytes(size) + text[start + size :], config)


def test_run_of_nul_bytes_in_the_header_is_refused():
    with pytest.raises(InvalidInputError, match="filled with NUL bytes"):
        read_text(b"label,a,b,c" + bytes(100) + b"\n1,2,3,4\n")


@pytest.mark.parametrize(("column_count", "size"), [(3, 7), (33, 32)])
def test_value_may_be_padded_with_too_few_nul_bytes_to_hide_a_row(column_count, size):
    suffix = b",c" * (column_count - 3) + b"\n"
    text = b"label,a,b" + suffix + (b'1,2,"x' + bytes(size) + b'"' + suffix) * 100
    assert len(read_text(text)[0]) == 100
    assert read_text(text + b"truncated", SKIPPING_CONFIG)[1] == 1


@pytest.mark.parametrize("middle", [b"", b"0\t3\ty\n", b"\n0\t3\ty\r\n"])
def test_rows_between_stray_quotes_of_tsv_are_not_merged(middle):
    text = b'label\ta\tb\n1\t2\t"large\n' + middle + b'0\t4\t55"\n'
    with pytest.raises(InvalidInputError, match=r"line 2: .*data\.quoting"):
        read_text(text)
    rows, _ = read_text(text, replace(CONFIG, quoting="none"))
    assert len(rows) == 2 + bool(middle)


def test_quoted_value_of_tsv_may_have_tabs_and_line_feeds():
    value = b'"x\n0\t3\ty\nz"\n'
    assert read_text(b"label\ta\tb\n1\t2\t" + value) == read_text(b"label,a,b\n1,2," + value)


@pytest.mark.parametrize("config", [CONFIG, SKIPPING_CONFIG])
def test_values_with_line_breaks_at_both_ends_need_no_long_lookbehind(config, monkeypatch):
    monkeypatch.delattr(boundaries, "_scan_preceding_text")
    row = b'1,2,"\n  shoes\n "\n'
    text = b"label,a,b\n" + row * 20_000
    for size in range(len(row), 3 * len(row)):
        batches = read_file_range(MemoryStorage(text), config, len(text) - size, len(text))
        assert list_rows(batches) == read_text(b"label,a,b\n" + row * (size // len(row)))[0]


@pytest.mark.parametrize("following_count", [1, 2])
@pytest.mark.parametrize("encode", [bytes, lambda text: text + b"\n"])
def test_record_joined_to_a_truncated_one_is_skipped_and_counted(following_count, encode):
    row = {"label": 1, "c": {"a": 1}, "d": [{"e": 1}, {"a": "{}"}], "a": 2.5, "b": 'x{"'}
    record = json.dumps(row).encode()
    for size in range(1, len(record)):
        text = encode(record + record[:size] + record * following_count)
        rows, skipped_count = read_text(text, SKIPPING_CONFIG)
        is_delimited = record[:size].rstrip().endswith(b"}")
        assert rows == read_text(record)[0] * (following_count + is_delimited), record[:size]
        assert 2 - is_delimited <= skipped_count <= 3  # The value of `c` may be a record too.


@pytest.mark.parametrize("suffix", [b"}", b"]}", b', "b": 3}', b" x"])
def test_valid_object_at_the_start_of_a_malformed_line_is_no_row(suffix):
    record = b'{"label": 1, "a": 1, "b": 2}'
    text = record + b"\n" + record + suffix + b"\n"
    assert read_text(text, SKIPPING_CONFIG) == (read_text(record)[0], 1)


@pytest.mark.parametrize("key", ["label", "price", "weight"])
@pytest.mark.parametrize("value", [{}, [], [1], {"$numberDouble": "NaN"}])
def test_object_or_array_as_a_number_is_a_malformed_row(key, value):
    config = replace(CONFIG, numeric=("price",), weight="weight")
    row = {"label": 1, "price": 2, "weight": 1, "a": 1, "b": 2}
    text = "\n".join(map(json.dumps, [row, row | {key: value}, row])).encode()
    with pytest.raises(InvalidInputError, match=r"line 2: invalid (label|number)"):
        read_text(text, config)
    rows, skipped_count = read_text(text, replace(config, max_skipped_row_count=1))
    assert (len(rows), skipped_count) == (2, 1)


@pytest.mark.parametrize(
    "text", [b'label,a,b,"c\nd"\r1,2,x,3\r0,2,y,3\r', b'label,a,b\r1,2,55"\r0,2,"x\n""y"\r1,2,z\r']
)
def test_cr_line_ends_are_detected_beside_quotes(text):
    assert read_text(text) == read_text(text.replace(b"\r", b"\n"))


def test_gzip_header_may_cross_a_chunk():
    plain = gzip.compress(b"text", mtime=0)
    member = (
        plain[:3] + bytes([gzip.FNAME | gzip.FCOMMENT]) + plain[4:10] + b"ab\0cd\0" + plain[10:]
    )
    for size in range(1, len(member)):
        padded = plain.ljust(compression._INPUT_SIZES["gzip"] - size, b"\0")
        pieces = compression.decompress_blocks([padded + member], "")
        assert b"".join(piece.data for piece in pieces) == b"texttext"
        with pytest.raises(InvalidInputError, match="truncated"):
            list(compression.decompress_blocks([padded + member[:size]], ""))


def compress_with_long_window(window_log):
    frame = bytearray(
        zstandard.ZstdCompressor(write_content_size=False).compress(b"label,a,b\n1,2,3")
    )
    frame[5] = (window_log - 10) << 3  # The window descriptor.
    return bytes(frame)


def test_zstd_window_of_2_gib_is_read():
    assert read_text(compress_with_long_window(31)) == read_text(b"label,a,b\n1,2,3")


def test_zstd_window_above_the_limit_is_named():
    with pytest.raises(InvalidInputError, match="window exceeds the limit of 2 GiB"):
        read_text(compress_with_long_window(32))


def test_element_of_a_truncated_line_is_no_record():
    row = {"label": 1, "a": 1, "b": 2, "history": [{"a": 3, "label": 0}] * 3}
    line = json.dumps(row).encode() + b"\n"
    expected, _ = read_text(line * 2)
    for size in range(1, len(line) - 1):
        text = line + line[:size] + b"\n" + line
        rows, skipped_count = read_text(text, SKIPPING_CONFIG)
        assert rows == expected
        assert skipped_count == 1 or line[:size].rstrip(b", ").endswith(b"}")


@pytest.mark.parametrize("members", [b"", b', "history": []', b', "history": null'])
@pytest.mark.parametrize("bracket", [b"", b"["])
@pytest.mark.parametrize("separator", [b"", b"\n"])
def test_object_that_may_be_nested_or_a_record_is_counted_and_no_row(members, bracket, separator):
    line = b'{"label": 1, "a": 1, "b": 2' + members + b"}" + separator
    text = line + b'{"label": 0, "history": ' + bracket + line
    assert read_text(text, SKIPPING_CONFIG) == (read_text(line)[0], 2)
    assert read_text(text + line, SKIPPING_CONFIG) == (read_text(line * 2)[0], 2)
    with pytest.raises(InvalidInputError, match="expected a JSON object"):
        read_text(text, replace(CONFIG, max_skipped_row_count=1))


@pytest.mark.parametrize("separator", [b"\n", b",\n", b","])
def test_every_record_on_the_line_of_a_truncated_one_is_counted(separator):
    row = {"label": 1, "time": "12:30", "c": {"d": [1, 2]}, "a": 2, "b": "x"}
    truncated = json.dumps(row).encode()
    record = json.dumps(row, sort_keys=True).encode() + separator
    for size in range(1, len(truncated)):
        text = record + truncated[:size] + record * 2
        row_count = 3 if truncated[:size].endswith(b"}") else 1 + (b"\n" in separator)
        expected = read_text(record * row_count)[0], 4 - row_count
        assert read_text(text, SKIPPING_CONFIG) == expected, truncated[:size]


def draw_record(generator, depth=0):
    """The key `a` has the depth."""
    record = {"label": 1, "a": depth, "b": 2}
    for key in generator.sample(["previous", "history", "context"], generator.randrange(4)):
        items = [draw_record(generator, depth + 1) for _ in range(generator.randrange(3 - depth))]
        item = items[0] if items else None
        record[key] = {"previous": item, "history": items, "context": {"last": item}}[key]
    return record


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("separator", [b"", b"\n"])
def test_truncated_recursive_record_adds_no_row_and_hides_none(seed, separator):
    generator = random.Random(seed)
    first, second = (json.dumps(draw_record(generator)).encode() + b"\n" for _ in range(2))
    expected, _ = read_text(second)
    for size in range(1, len(first) - 1):
        rows, count = read_text(second + first[:size] + separator + second, SKIPPING_CONFIG)
        assert rows == expected * len(rows), first[:size]
        assert len(rows) + count >= 3
        assert len(rows) + count == 3 or first[:size].rstrip(b", ").endswith(b"}")


def test_nested_record_with_a_scalar_at_its_own_path_is_no_row():
    line = b'{"label": 1, "a": 1, "b": 2, "parent": 17}\n'
    text = line + b'{"label": 0, "parent": ' + line
    assert read_text(text, SKIPPING_CONFIG)[0] == read_text(line)[0]


def test_sparse_record_after_a_truncated_one_is_read_or_counted():
    text = b'{"label": 1, "a": 1, "b": 2}\n{"label": 0, "c": {"label": 1}\n'
    rows, skipped_count = read_text(text, SKIPPING_CONFIG)
    assert len(rows) + skipped_count == 3
