"""The rows of a task and the size of a window stay right if the layout's estimates are wrong."""

import gzip
from fractions import Fraction
from itertools import pairwise

import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.data.order.mixing import shuffle_window
from scatterfit.data.reader import RowReader
from scatterfit.data.row_order import RowOrder
from scatterfit.data.sources.compression import decompress_blocks
from tests.data.helpers import MemoryStorage, create_reader, list_rows, read_batches

CONFIG = DataConfig(train=(), label="clicked", numeric=(), categorical=("id",))
COMPRESSORS = {"gzip": lambda text: gzip.compress(text, 1), "zstd": zstandard.compress}


def encode_rows(row_count, token_size=0, label=None):
    """Return CSV text whose unused random tokens lower its compression ratio."""
    generator = np.random.default_rng(0)
    return b"clicked,id,token,padding\n" + b"".join(
        b"%d,%d,%s,%s\n"
        % (
            i % 2 if label is None else label,
            i,
            generator.bytes(token_size).hex().encode(),
            b"x" * 60,
        )
        for i in range(row_count)
    )


@pytest.mark.parametrize("compression", COMPRESSORS)
def test_equal_ranges_have_equal_row_counts_in_files_with_other_ratios(compression):
    texts = [encode_rows(20_000, 60), encode_rows(20_000, 60), encode_rows(40_000, 4)]
    storage = MemoryStorage(*map(COMPRESSORS[compression], texts))
    dataset = replace(create_reader(storage, config=CONFIG).dataset, is_resident=False)
    last_share = Fraction(storage.files[-1].size, dataset.size)
    positions = [1 - last_share * index / 4 for index in range(1, 5)]
    parts = read_batches(RowReader(dataset, 1, storage), positions)
    row_counts = [sum(batch.row_count for batch in batches) for batches in parts]
    assert sum(row_counts) == 80_000
    assert row_counts[1:] == pytest.approx([10_000] * 4, rel=0.1)


@pytest.mark.parametrize("compression", COMPRESSORS)
def test_pieces_do_not_depend_on_the_downloaded_blocks(compression):
    text = encode_rows(4000, 60)
    content = COMPRESSORS[compression](text) * 2
    expected = list(decompress_blocks([content], "logs"))
    assert b"".join(piece.data for piece in expected) == text * 2

    @settings(deadline=None, derandomize=True, max_examples=30)
    @given(st.sets(st.integers(10, len(content)), max_size=8))
    def check_division(offsets):
        bounds = pairwise([0, *sorted(offsets), len(content)])
        assert list(decompress_blocks((content[a:b] for a, b in bounds), "logs")) == expected

    check_division()


@pytest.mark.parametrize("error_factor", [5, 1000])
def test_a_window_is_bounded_if_its_rows_were_underestimated(monkeypatch, error_factor):
    window_size = 8000
    for name in ("order.plan.WINDOW_SIZE", "order.mixing.WINDOW_SIZE"):
        monkeypatch.setattr(f"scatterfit.data.{name}", window_size)
    monkeypatch.setattr("scatterfit.data.order.mixing.MAX_WINDOW_SIZE", 2 * window_size)
    storage = MemoryStorage(encode_rows(45_000, label=0), encode_rows(5000, label=1))
    dataset = create_reader(storage, config=CONFIG, order=RowOrder(file_groups=(0, 1))).dataset
    layout = replace(dataset.layout, row_size=dataset.layout.row_size * error_factor)
    reader = RowReader(replace(dataset, layout=layout, is_resident=False), 1, storage)
    (batches,) = read_batches(reader)
    assert sum(batch.row_count for batch in batches) == 50_000
    assert max(batch.size for batch in batches) <= 2 * window_size + dataset.parsed_row_size
    if error_factor == 5:
        rates = [batch.labels.mean() for batch in batches if batch.row_count]
        assert rates == pytest.approx([0.1] * len(rates), abs=0.01)


def test_a_bounded_window_does_not_depend_on_the_batch_size(monkeypatch):
    monkeypatch.setattr("scatterfit.data.order.mixing.MAX_WINDOW_SIZE", 200)
    lengths = np.random.default_rng(0).integers(0, 60, (100, 1), np.int32)
    rows = RowBatch(
        labels=np.arange(100, dtype=np.float32),
        hashes=np.zeros((100, 1), np.uint32),
        list_lengths=lengths,
        list_hashes=np.arange(lengths.sum(), dtype=np.uint32),
    )
    orders = []
    for size in (1, 7, 100):
        step = [(0, select_rows(rows, slice(i, i + size))) for i in range(0, 100, size)]
        batches = shuffle_window([step], Columns(1, 0, list_count=1), [0])
        orders.append([label for batch in batches for label in batch.labels])
    assert orders[0] == orders[1] == orders[2] != sorted(orders[0]) == list(range(100))


def test_a_shard_reads_ahead_into_a_round_in_which_it_has_no_rows(monkeypatch):
    monkeypatch.setattr("scatterfit.data.order.alignment.MIN_LARGE_FILE_SIZE", 1)
    storage = MemoryStorage(*[gzip.compress(encode_rows(100))] * 4)
    dataset = replace(create_reader(storage, config=CONFIG).dataset, is_resident=False)
    training = ResolvedTraining(shard_count=3, round_count=6, schedule="strided")
    reader = RowReader(dataset, 3, storage)
    row_counts = [
        len(list_rows(reader.read_round(training, round_index, shard_index, reads_ahead=True)))
        for round_index in range(1, 7)
        for shard_index in range(3)
    ]
    assert (sum(row_counts), min(row_counts)) == (400, 0)


@pytest.mark.parametrize("order", [RowOrder(file_groups=(0, 1)), RowOrder(shuffles_blocks=True)])
def test_the_round_count_does_not_affect_the_order_of_one_shard(order):
    storage = MemoryStorage(encode_rows(900), encode_rows(300))
    dataset = replace(create_reader(storage, config=CONFIG, order=order).dataset, is_resident=False)
    orders = []
    for round_count in (2, 5):
        training = ResolvedTraining(shard_count=1, round_count=round_count, schedule="equal")
        reader = RowReader(dataset, 1, storage)
        rounds = (reader.read_round(training, index + 1, 0) for index in range(round_count))
        orders.append([row for batches in rounds for row in list_rows(batches)])
    assert orders[0] == orders[1]
    assert len(orders[0]) == 1200
