import gzip
from fractions import Fraction
from itertools import chain, pairwise
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.config.data import DataConfig
from scatterfit.errors import InvalidInputError
from tests.data import helpers
from tests.data.helpers import MemoryStorage, create_reader, join_lines, read_intervals

LINES = helpers.generate_lines(60)
EXPECTED_ROWS = helpers.compute_expected_rows(LINES)
positions = st.lists(st.fractions(0, 1), max_size=12)


@st.composite
def draw_contents(draw):
    """Return `LINES` as files with any boundaries, line endings and compression."""
    boundaries = sorted(draw(st.lists(st.integers(0, len(LINES)), max_size=5)))
    contents = []
    for start, end in pairwise([0, *boundaries, len(LINES)]):
        separator = draw(st.sampled_from([b"\n", b"\r\n", b"\n\n", b"\r\n\r\n"]))
        text = draw(st.sampled_from([b"", helpers.BYTE_ORDER_MARK]))
        text += separator.join(LINES[start:end]) + draw(st.sampled_from([b"", separator]))
        if draw(st.booleans()):
            offset = draw(st.integers(0, len(text)))
            text = gzip.compress(text[:offset], mtime=0) + gzip.compress(text[offset:], mtime=0)
        contents.append(text)
    return contents


@pytest.fixture(scope="module", autouse=True)
def reduce_sizes():
    with (
        patch("scatterfit.data.sources.content.DECOMPRESSED_BLOCK_SIZE", 700),
        patch("scatterfit.data.sources.content.READ_SIZE", 900),
        patch("scatterfit.data.sources.content.FIRST_READ_SIZE", 100),
        patch("scatterfit.data.sources.content.WHOLE_FILE_SIZE", 100),
        patch("scatterfit.data.sources.content.OVERLAP_SIZE", 100),
    ):
        yield


@settings(deadline=None, derandomize=True)
@given(draw_contents(), positions, st.integers(1, 8))
def test_large_input_gives_each_row_once_in_order(contents, positions, shard_count):
    storage = MemoryStorage(*contents)
    with patch("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0):
        reader = create_reader(storage, shard_count)
    assert list(chain(*read_intervals(reader, positions))) == EXPECTED_ROWS


@settings(deadline=None, derandomize=True)
@given(draw_contents(), positions, st.integers(1, 8))
def test_small_input_is_split_by_row_index(contents, positions, shard_count):
    storage = MemoryStorage(*contents)
    reader = create_reader(storage, shard_count)
    assert read_intervals(reader, positions) == [
        [row for index, row in enumerate(EXPECTED_ROWS) if start <= Fraction(index, 60) < end]
        for start, end in pairwise([0, *sorted(positions), 1])
    ]


@pytest.mark.parametrize("small_input_size", [0, 10**6])
def test_configured_field_counts(small_input_size):
    config = DataConfig(train="unused", numeric_field_count=2, categorical_field_count=1)
    lines = [b"\t".join(line.split(b"\t")[:4]) for line in LINES]
    storage = MemoryStorage(join_lines(lines[:30]), gzip.compress(join_lines(lines[30:])))
    with patch("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", small_input_size):
        reader = create_reader(storage, config=helpers.fix_logarithmic_bins(config))
    assert read_intervals(reader) == [helpers.compute_expected_rows(lines, 2)]


def test_three_rows_over_96_intervals():
    storage = MemoryStorage(join_lines(LINES[:3]))
    positions = [Fraction(index, 96) for index in range(1, 96)]
    intervals = read_intervals(create_reader(storage, 8), positions)
    assert [rows for rows in intervals if rows] == [[row] for row in EXPECTED_ROWS[:3]]


def test_input_that_changed_after_inspection_is_rejected():
    storage = MemoryStorage(join_lines(LINES))
    reader = create_reader(storage)
    storage.contents["day_0"] = join_lines([b"\n" * len(LINES[0]), *LINES[1:]])
    with pytest.raises(InvalidInputError, match="day_0: the input changed"):
        read_intervals(reader)
