"""Quoted text that has two valid parses."""

import csv
import io
import random
from contextlib import suppress
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from scatterfit.core.input_files import FileRange
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.reader import RangeReader
from scatterfit.errors import InvalidInputError
from tests.data.formats.text.test_damaged_text import CONFIG, SKIPPING_CONFIG, read_text
from tests.data.helpers import MemoryStorage, list_rows, read_file_range
from tests.data.sampling.test_sample_coverage import inspect_contents


@pytest.mark.parametrize("middle", [b"", b"0,3,y\n"])
def test_two_parses_are_refused_although_rows_may_be_skipped(middle):
    text = b'label,a,b\n1,2,"large\n' + middle + b'0,4,55"\n'
    with pytest.raises(InvalidInputError, match=r"line 2: .* data\.quoting"):
        read_text(text, SKIPPING_CONFIG)
    for quoting, expected_count in (("none", 2 + bool(middle)), ("standard", 1)):
        rows, skipped_count = read_text(text, replace(SKIPPING_CONFIG, quoting=quoting))
        assert (len(rows), skipped_count) == (expected_count, 0)


@pytest.mark.parametrize("line_end", [b"\n", b"\r\n"])
@pytest.mark.parametrize("condition", [None, "a > 0"])
def test_rows_between_stray_quotes_of_csv_are_an_error(line_end, condition):
    text = b'a,b,label\n2,"large,1\n\n3,y,0\n4,55",0\n'.replace(b"\n", line_end)
    with pytest.raises(InvalidInputError, match=r"line 2: .* data\.quoting"):
        inspect_contents({"part": text}, replace(CONFIG, filter=condition, features=None))


@pytest.mark.parametrize(
    "value", [b"Dear all\nred, green, blue\n4, Main St, York", b"x\n0,1,2\n0,1"]
)
def test_quoted_lines_that_only_resemble_rows_are_one_value(value):
    rows, skipped_count = read_text(b'label,a,b\n1,2,"' + value + b'"\n', SKIPPING_CONFIG)
    assert (len(rows), skipped_count) == (1, 0)


def test_declared_quoting_reads_lines_that_resemble_rows_as_one_value():
    text = b'label,a,b\n1,2,"price\n1,000,000"\n'
    expected = read_text(b'{"label": 1, "a": 2, "b": "price\\n1,000,000"}')
    assert read_text(text, replace(CONFIG, quoting="standard")) == expected


def test_values_with_line_breaks_at_both_ends_are_read_with_a_large_skip_limit():
    row = b'1,2,"\n  shoes\n "\n'
    text = b"label,a,b\n" + row * 20_000
    config = replace(CONFIG, max_skipped_row_count=10**7)
    batches = read_file_range(MemoryStorage(text), config, len(text) - len(row), len(text))
    assert list_rows(batches) == read_text(b"label,a,b\n" + row)[0]


def count_scored_rows(text, quoting=None):
    storage = MemoryStorage(text)
    request = RowRequest(replace(CONFIG, quoting=quoting), get_columns(CONFIG), is_prediction=True)
    batches = RangeReader(storage.files, request, storage).read_range(FileRange(0, 0, len(text)))
    return sum(batch.row_count for batch in batches)


@pytest.mark.parametrize(
    "text",
    [
        b'a, b, label\n2, "large, 1\n4, 55", 0\n',
        b'label,a,b\r\nTrue,2,"large\r\nFalse,4,55"\r\n',
        b'label;a;b\n1.0;2;"large\n-1;400;550"\n',
        b'label,a,b\n2.5,2,"large\n,3,y\n0,4,55"\n',
        b'a,b,c,d,e\n1,2,"exact phrase",4,5\n1,2,"large,4,5\n1,2,55",4,5\n',
        b'id,a,b\n1,2,"large\n0,3,y\n0,4,55"\n',
        b'id,a,b\n1,2,"4 Main St\nYork, PA, 17401"\n',
    ],
)
def test_file_to_score_with_two_parses_needs_a_declared_quoting(text):
    with pytest.raises(InvalidInputError, match=r"data\.quoting"):
        count_scored_rows(text)
    assert count_scored_rows(text, "none") == text.count(b"\n") - 1
    assert count_scored_rows(text, "standard") == text.count(b'"') // 2


@pytest.mark.parametrize("head", [b'"id",a,b\n1,2,x\n', b'id,a,b\n1,2,"x, y"\n'])
def test_file_that_certainly_has_quoting_may_have_lines_with_all_columns(head):
    assert count_scored_rows(head + b'1,2,"large\n0,3,y\n0,4,55"\n') == 2


def test_malformed_row_is_no_evidence_of_quoting():
    with pytest.raises(InvalidInputError, match=r"line 3: .* data\.quoting"):
        read_text(b'label,a,b\n1,"x"\n1,2,"large\n0,4,55"\n', SKIPPING_CONFIG)


@pytest.mark.parametrize("row_count", [1, 99])
@pytest.mark.parametrize("street", ["rue de Rivoli, Paris", "MG Road, Pune, MH, 411001"])
def test_address_whose_second_line_has_all_columns_is_a_value(street, row_count):
    names = ["label", "a", "b", "c", "d"][: street.count(",") + 2]
    stream = io.StringIO()
    writer = csv.DictWriter(stream, names, restval=1)
    writer.writeheader()
    writer.writerows({names[-1]: f"Shop\n{index + 1}, {street}"} for index in range(row_count))
    assert count_scored_rows(stream.getvalue().encode(), "standard") == row_count


def test_addresses_of_one_form_are_values():
    assert count_scored_rows(b"label,a,b\n" + b'1,2,"4 Main St\nYork, PA, 17401"\n' * 9) == 9


@pytest.mark.parametrize("seed", range(20))
def test_free_text_of_a_quoting_writer_is_read(seed):
    generator = random.Random(seed)
    names = ["a", "b", "c", "label", "d", "e"][: 2 + seed % 5]
    generator.shuffle(names)
    stream = io.StringIO()
    writer = csv.DictWriter(stream, names, restval=1)
    writer.writeheader()
    for _ in range(2000):
        writer.writerow({"b": "".join(generator.choices(["word", "12", ", ", "\n"], k=8))})
    assert count_scored_rows(stream.getvalue().encode()) == 2000


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("template", "limit"),
    [(b'1,%d,"\n shoes\n "\n', 10**7), (b'1,%d,"\n shoes\n "\n', 30_000), (b'1,%d,"\n1,2,"\n', 0)],
)
def test_shuffled_ranges_with_two_parses_have_each_row_once(monkeypatch, seed, template, limit):
    monkeypatch.setattr("scatterfit.data.formats.delimited.boundaries._SCAN_READ_SIZE", 300_000)
    text = b"label,a,b\n" + b"".join(template % index for index in range(150_000))
    config = replace(CONFIG, max_skipped_row_count=limit, quoting="standard")
    storage = MemoryStorage(text)
    reader = RangeReader(storage.files, RowRequest(config, get_columns(config)), storage)
    generator = random.Random(seed)
    bounds = [0, *sorted(generator.sample(range(len(text)), 30)), len(text)]
    ranges = [FileRange(0, *pair) for pair in pairwise(bounds)]
    batches = {part: reader.read_range(part) for part in generator.sample(ranges, len(ranges))}
    hashes = np.concatenate([batch.hashes for part in ranges for batch in batches[part]])
    expected = [batch.hashes for batch in reader.read_range(FileRange(0, 0, len(text)))]
    assert len(hashes) == 150_000
    assert np.array_equal(hashes, np.concatenate(expected))


@pytest.mark.parametrize("delimiter", [",", ", ", "\t"])
def test_rows_of_a_writer_without_quoting_are_all_read_or_refused(delimiter):
    generator = random.Random(delimiter)
    for _ in range(200):
        rows = [generator.choices(["1", "x", '"x', 'x"', '"x"'], k=3) for _ in range(3)]
        text = "".join(f"{delimiter.join(row)}\n" for row in [["id", "a", "b"], *rows]).encode()
        assert count_scored_rows(text, "none") == 3
        with suppress(InvalidInputError):
            assert count_scored_rows(text) == 3, text
