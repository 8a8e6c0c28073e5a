import gzip
from fractions import Fraction
from itertools import chain, pairwise
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.config.data import DataConfig
from scatterfit.data.input_index import build_input_index, list_chunks, read_chunk
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.staging.shards import stage_shard
from scatterfit.errors import CorruptObjectError, InvalidInputError
from tests.data import helpers
from tests.data.helpers import CONFIG, MemoryStorage, create_input_index, join_lines, read_intervals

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
        patch("scatterfit.data.input_index.CHUNK_SIZE", 1500),
        patch("scatterfit.data.staging.shards.PART_SIZE", 3000),
        patch("scatterfit.data.staging.parts.BLOCK_ROW_COUNT", 4),
        patch("scatterfit.data.files.compression.BLOCK_SIZE", 700),
        patch("scatterfit.data.files.reading.READ_SIZE", 900),
    ):
        yield


@settings(deadline=None, derandomize=True)
@given(draw_contents(), positions, st.integers(1, 8))
def test_large_input_gives_each_row_once_in_order(contents, positions, shard_count):
    storage = MemoryStorage(*contents)
    with patch("scatterfit.data.inspection.files.SMALL_INPUT_SIZE", 0):
        input_index = create_input_index(storage, shard_count)
    assert list(chain(*read_intervals(input_index, storage, positions))) == EXPECTED_ROWS


@settings(deadline=None, derandomize=True)
@given(draw_contents(), positions, st.integers(1, 8))
def test_small_input_is_split_by_row_index(contents, positions, shard_count):
    storage = MemoryStorage(*contents)
    input_index = create_input_index(storage, shard_count)
    assert read_intervals(input_index, storage, positions) == [
        [row for index, row in enumerate(EXPECTED_ROWS) if start <= Fraction(index, 60) < end]
        for start, end in pairwise([0, *sorted(positions), 1])
    ]


@pytest.mark.parametrize("small_input_size", [0, 10**6])
def test_configured_field_counts(small_input_size):
    config = DataConfig(train="unused", numeric_field_count=2, categorical_field_count=1)
    lines = [b"\t".join(line.split(b"\t")[:4]) for line in LINES]
    storage = MemoryStorage(join_lines(lines[:30]), gzip.compress(join_lines(lines[30:])))
    with patch("scatterfit.data.inspection.files.SMALL_INPUT_SIZE", small_input_size):
        input_index = create_input_index(storage, config=helpers.fix_logarithmic_bins(config))
    assert read_intervals(input_index, storage) == [helpers.compute_expected_rows(lines, 2)]


def test_three_rows_over_96_intervals():
    storage = MemoryStorage(join_lines(LINES[:3]))
    positions = [Fraction(index, 96) for index in range(1, 96)]
    intervals = read_intervals(create_input_index(storage, 8), storage, positions)
    assert [rows for rows in intervals if rows] == [[row] for row in EXPECTED_ROWS[:3]]


def test_each_chunk_is_bounded_and_takes_one_read():
    storage = MemoryStorage(join_lines(LINES))
    input_index = create_input_index(storage)
    chunks = list_chunks(input_index, Fraction(0), Fraction(1))
    storage.read_sizes.clear()
    read_intervals(input_index, storage)
    assert len(storage.read_sizes) == len(chunks)
    assert max(chunk.size for chunk in chunks) <= 1500


def test_staging_is_balanced_and_repeatable():
    storage = MemoryStorage(*[gzip.compress(join_lines(LINES))] * 8)
    dataset = inspect_files(storage.files, CONFIG, storage)
    for shard_index in range(4):
        storage.read_sizes.clear()
        description = stage_shard(dataset, shard_index, 4, storage)
        assert sum(storage.read_sizes) == 2 * storage.files[0].size
        assert stage_shard(dataset, shard_index, 4, storage) == description


@pytest.mark.parametrize(
    "corrupt",
    [
        lambda data: data[:9] + bytes([data[9] ^ 1]) + data[10:],
        lambda data: data[:-1],
        lambda data: b"",
        lambda data: data[648:1296] + data[:648] + data[1296:],
    ],
    ids=["flipped bit", "truncated", "empty", "swapped blocks"],
)
def test_corrupt_part_is_detected(corrupt):
    storage = MemoryStorage(join_lines(LINES))
    input_index = create_input_index(storage)
    name = input_index.segments[0].part.name
    storage.parts[name] = corrupt(storage.parts[name])
    with pytest.raises(CorruptObjectError, match=name):
        read_intervals(input_index, storage)


def test_incomplete_staging_is_rejected():
    storage = MemoryStorage(join_lines(LINES))
    dataset = inspect_files(storage.files, CONFIG, storage)
    first, second = (stage_shard(dataset, index, 2, storage) for index in range(2))
    for staged in ([], [first], [second, second], [first, b"{"]):
        with pytest.raises(CorruptObjectError):
            build_input_index(dataset, staged)


def test_input_that_changed_after_inspection_is_rejected():
    storage = MemoryStorage(join_lines(LINES))
    dataset = inspect_files(storage.files, CONFIG, storage)
    storage.contents["day_0"] = join_lines([b"\n" * len(LINES[0]), *LINES[1:]])
    with pytest.raises(InvalidInputError, match="day_0: the input changed"):
        build_input_index(dataset, [stage_shard(dataset, 0, 1, storage)])


@settings(deadline=None, derandomize=True, max_examples=20)
@given(st.fractions(0, 1))
def test_text_is_downloaded_once_and_before_the_kernels_are_needed(position):
    storage = MemoryStorage(join_lines(LINES))
    events = []
    with patch("scatterfit.data.inspection.files.SMALL_INPUT_SIZE", 0):
        input_index = create_input_index(storage)
    chunks = list_chunks(input_index, Fraction(0), position) + list_chunks(
        input_index, position, Fraction(1)
    )
    storage.read_sizes = events
    batches = [
        read_chunk(input_index, chunk, storage, lambda: events.append("wait")) for chunk in chunks
    ]
    assert helpers.list_rows(batches) == EXPECTED_ROWS
    assert [event == "wait" for event in events] == [False, True] * len(chunks)
