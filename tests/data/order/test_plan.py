"""Any division of an input into tasks gives each row once, whatever the cursors and the order."""

import gzip
from collections import Counter
from fractions import Fraction
from itertools import pairwise
from unittest.mock import patch

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.input_files import FileRange
from scatterfit.data.dataset import Dataset
from scatterfit.data.reader import RowReader
from scatterfit.data.row_order import SPREAD_SUBGROUP, RowOrder
from scatterfit.errors import InvalidInputError
from tests.data import writers as formats
from tests.data.helpers import MemoryStorage, create_reader, fix_logarithmic_bins, list_rows

CONFIG = fix_logarithmic_bins(formats.CONFIG)
ROWS = formats.generate_rows(240)
EXPECTED_ROWS = formats.compute_expected_rows(ROWS)
ENCODERS = formats.ENCODERS | {
    "firehose": lambda rows: formats.encode_json_lines(rows).replace(b"}\n", b"}"),
    "gzip with line feeds between members": lambda rows: b"".join(
        gzip.compress(formats.encode_json_lines([row])) + b"\n" for row in rows
    ),
}
trainings = st.builds(
    ResolvedTraining,
    shard_count=st.integers(1, 5),
    round_count=st.integers(1, 6),
    schedule=st.sampled_from(["equal", "strided"]),
)


@pytest.fixture(scope="module", autouse=True)
def reduce_sizes():
    with (
        patch("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0),
        patch("scatterfit.data.sampling.sampler.MAX_EFFORT", 1),
        patch("scatterfit.data.sampling.sampler.SAMPLE_COUNT", 4),
        patch("scatterfit.data.sources.content.DECOMPRESSED_BLOCK_SIZE", 300),
        patch("scatterfit.data.sources.content.READ_SIZE", 700),
        patch("scatterfit.data.sources.content.FIRST_READ_SIZE", 100),
        patch("scatterfit.data.sources.content.WHOLE_FILE_SIZE", 100),
        patch("scatterfit.data.reader.WHOLE_FILE_SIZE", 100),
        patch("scatterfit.data.sources.content.OVERLAP_SIZE", 20),
        patch("scatterfit.data.formats.parquet.cursor.READ_SIZE", 700),
        patch("scatterfit.data.order.plan.WINDOW_SIZE", 500),
        patch("scatterfit.data.order.plan.MIN_BLOCK_COUNT", 16),
    ):
        yield


def create_dataset(encodings, expansion=None):
    size = len(ROWS) // len(encodings)
    parts = [ROWS[start : start + size] for start in range(0, len(ROWS), size)]
    storage = MemoryStorage(*(ENCODERS[name](p) for name, p in zip(encodings, parts, strict=True)))
    dataset = create_reader(storage, config=CONFIG).dataset
    layout = replace(dataset.layout, expansion=expansion or dataset.layout.expansion)
    return replace(dataset, layout=layout), storage


def read_tasks(dataset, training, storage, is_cached, reads_ahead=False):
    """Return the rows of each task, by round and then by shard."""
    reader = RowReader(dataset, training.shard_count, storage)
    tasks = []
    for round_index in range(1, training.round_count + 1):
        for shard_index in range(training.shard_count):
            if not is_cached:
                reader = RowReader(dataset, training.shard_count, storage)
            batches = reader.read_round(training, round_index, shard_index, reads_ahead)
            tasks.append(list_rows(batches))
    return tasks


def count_rows(tasks):
    return Counter(tuple(row) for rows in tasks for row in rows)


@st.composite
def draw_order(draw, files):
    index = draw(st.integers(0, len(files) - 1))
    offsets = draw(st.sets(st.integers(0, files[index].size), max_size=4))
    parts = [FileRange(index, *pair) for pair in pairwise(sorted({0, *offsets, files[index].size}))]
    return RowOrder(
        file_periods=tuple(draw(st.integers(0, 2)) for _ in files),
        file_groups=tuple(draw(st.integers(0, 2)) for _ in files),
        file_labels=tuple(draw(st.integers(0, 1)) for _ in files),
        ranges=tuple(
            (r, draw(st.integers(0, SPREAD_SUBGROUP if r.start else 1)), draw(st.integers(1, 9999)))
            for r in parts
        ),
        shuffles_blocks=draw(st.booleans()),
        seed=draw(st.integers(0, 9)),
    )


@settings(deadline=None, derandomize=True, max_examples=60)
@given(
    st.lists(st.sampled_from(list(ENCODERS)), min_size=1, max_size=4),
    trainings,
    st.sampled_from([None, 0.3, 7.7]),
    st.data(),
)
def test_tasks_have_each_row_once_with_or_without_cursors(encodings, training, expansion, data):
    dataset, storage = create_dataset(encodings, expansion)
    if data.draw(st.booleans()):
        dataset = replace(dataset, order=data.draw(draw_order(dataset.files)))
    dataset = msgspec.json.decode(msgspec.json.encode(dataset), type=Dataset)
    tasks = read_tasks(dataset, training, storage, is_cached=True)
    assert tasks == read_tasks(dataset, training, storage, is_cached=False)
    assert tasks == read_tasks(dataset, training, storage, is_cached=True, reads_ahead=True)
    assert count_rows(tasks) == count_rows([EXPECTED_ROWS])
    if not dataset.order.is_mixed and (training.shard_count == 1 or training.schedule == "equal"):
        assert [row for rows in tasks for row in rows] == EXPECTED_ROWS


@settings(deadline=None, derandomize=True, max_examples=30)
@given(st.lists(st.sampled_from(list(ENCODERS)), min_size=2, max_size=4), trainings, st.data())
def test_tasks_have_each_row_once_with_any_file_scales(encodings, training, data):
    dataset, storage = create_dataset(encodings)
    scales = tuple(data.draw(st.integers(1, 9999)) for _ in encodings)
    dataset = replace(dataset, file_scales=scales)
    if data.draw(st.booleans()):
        dataset = replace(dataset, order=data.draw(draw_order(dataset.files)))
    dataset = msgspec.json.decode(msgspec.json.encode(dataset), type=Dataset)
    tasks = read_tasks(dataset, training, storage, is_cached=True, reads_ahead=True)
    assert tasks == read_tasks(dataset, training, storage, is_cached=False)
    assert count_rows(tasks) == count_rows([EXPECTED_ROWS])


@pytest.mark.parametrize("encoding", ["gzip", "zstd", "parquet"])
def test_a_shard_that_continues_downloads_each_byte_once(encoding):
    dataset, storage = create_dataset([encoding] * 2)
    sizes = []
    for round_count in (1, 9):
        storage.read_sizes.clear()
        training = ResolvedTraining(shard_count=1, round_count=round_count, schedule="equal")
        read_tasks(dataset, training, storage, is_cached=True)
        sizes.append(sum(storage.read_sizes))
    assert sizes[1] <= sizes[0] + 8 * 20  # Each further round adds one `OVERLAP_SIZE`.


def test_a_parquet_file_that_is_needed_whole_takes_one_request():
    dataset, storage = create_dataset(["parquet"] * 2)
    training = ResolvedTraining(shard_count=1, round_count=1, schedule="equal")
    request_counts = []
    for read_fraction in (1, 0.5):
        storage.read_sizes.clear()
        dataset = replace(dataset, layout=replace(dataset.layout, read_fraction=read_fraction))
        assert read_tasks(dataset, training, storage, is_cached=True) == [EXPECTED_ROWS]
        request_counts.append(len(storage.read_sizes))
    assert request_counts[0] == len(dataset.files) < request_counts[1]


@patch("scatterfit.data.order.alignment.MIN_LARGE_FILE_SIZE", 1)
@pytest.mark.parametrize("shard_count", [2, 3, 7])
def test_tasks_that_are_aligned_with_files_have_each_row_once(shard_count):
    dataset, storage = create_dataset(["gzip", "zstd", "gzip", "gzip"])
    training = ResolvedTraining(
        shard_count=shard_count, round_count=6, schedule="strided", pilot_fraction=0.01
    )
    tasks = read_tasks(dataset, training, storage, is_cached=True, reads_ahead=True)
    assert tasks == read_tasks(dataset, training, storage, is_cached=False)
    assert count_rows(tasks) == count_rows([EXPECTED_ROWS])


def test_an_abandoned_task_leaves_no_cursor_behind():
    dataset, storage = create_dataset(["gzip"])
    training = ResolvedTraining(shard_count=1, round_count=3, schedule="equal")
    expected = read_tasks(dataset, training, storage, is_cached=False)
    reader = RowReader(dataset, 1, storage)
    assert list_rows(reader.read_round(training, 1, 0)) == expected[0]
    next(reader.read_round(training, 2, 0))
    assert [list_rows(reader.read_round(training, index, 0)) for index in (2, 3)] == expected[1:]


@pytest.mark.parametrize("expansion", [0.5, 100])
def test_the_last_range_verifies_the_checksum_whatever_the_expansion(expansion):
    dataset, storage = create_dataset(["gzip"], expansion)
    content = storage.contents["day_0"]
    storage.contents["day_0"] = content[:-8] + bytes(4) + content[-4:]
    with pytest.raises(InvalidInputError, match="day_0: corrupt gzip"):
        list(RowReader(dataset, 1, storage).read_rows((Fraction(9, 10), Fraction(1))))


def test_partitions_are_read_side_by_side_within_their_period():
    dataset, storage = create_dataset(["csv"] * 4)
    order = RowOrder(file_periods=(0, 0, 1, 1), file_groups=(0, 1, 0, 1))
    training = ResolvedTraining(shard_count=1, round_count=8, schedule="equal")
    first, *_, last = read_tasks(replace(dataset, order=order), training, storage, is_cached=True)
    assert count_rows([first]) <= count_rows([EXPECTED_ROWS[:20], EXPECTED_ROWS[60:80]])
    assert count_rows([last]) <= count_rows([EXPECTED_ROWS[160:180], EXPECTED_ROWS[220:]])
    assert min(len(first), len(last)) > 20
