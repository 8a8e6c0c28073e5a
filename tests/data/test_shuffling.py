from contextlib import suppress
from fractions import Fraction
from itertools import chain, pairwise
from unittest.mock import patch

import pytest
import xxhash
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from scatterfit.data.input_index import build_input_index
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.row_order import RowOrder
from scatterfit.data.staging.shards import stage_shard
from tests.data.formats import CONFIG, ENCODERS, compute_expected_rows, generate_rows
from tests.data.helpers import MemoryStorage, create_input_index, read_intervals

ROWS = generate_rows(300)
FILE_ROWS = [ROWS[start:end] for start, end in pairwise([0, 90, 100, 220, 300])]


class CrashError(Exception):
    pass


def stage_with_crashes(dataset, shard_index, shard_count, storage, lifetimes):
    """Crash after one checkpoint with each of `lifetimes`, and then finish."""

    def crash():
        raise CrashError

    for lifetime_seconds in lifetimes:
        with suppress(CrashError):
            stage_shard(dataset, shard_index, shard_count, storage, lifetime_seconds, crash)
    return stage_shard(dataset, shard_index, shard_count, storage)


@settings(deadline=None, derandomize=True, max_examples=40)
@given(
    names=st.lists(st.sampled_from(["csv", "gzip", "zstd", "parquet"]), min_size=4, max_size=4),
    flags=st.sampled_from([(True, False), (False, True), (True, True)]),
    period_starts=st.sampled_from([(0,), (0, 2), (0, 1, 2, 3)]),
    small_input_size=st.sampled_from([0, 10**8]),
    positions=st.lists(st.fractions(0, 1), max_size=5),
    shard_count=st.integers(1, 5),
    lifetimes=st.lists(st.floats(1e-4, 1e-3), max_size=4),
    chunk_size=st.integers(20, 2000),
)
def test_order_is_independent_of_parts_chunks_and_crashes(
    names, flags, period_starts, small_input_size, positions, shard_count, lifetimes, chunk_size
):
    contents = [ENCODERS[name](rows) for name, rows in zip(names, FILE_ROWS, strict=True)]
    order = RowOrder(
        interleaves_labels=flags[0], shuffles_blocks=flags[1], period_starts=period_starts
    )
    with (
        patch("scatterfit.data.inspection.files.SMALL_INPUT_SIZE", small_input_size),
        patch("scatterfit.data.input_index.WINDOW_SIZE", 800),
        patch("scatterfit.data.shuffling.MIN_BLOCK_COUNT", 64),
    ):
        storage = MemoryStorage(*contents)
        input_index = create_input_index(storage, 1, CONFIG, order=order)
        expected = read_intervals(input_index, storage, positions)
        storage = MemoryStorage(*contents)
        storage.write_part = storage.parts.setdefault
        with (
            patch("scatterfit.data.input_index.CHUNK_SIZE", chunk_size),
            patch("scatterfit.data.files.compression.BLOCK_SIZE", chunk_size),
        ):
            dataset = input_index.dataset
            staged = [
                stage_with_crashes(dataset, index, shard_count, storage, lifetimes)
                for index in range(shard_count)
            ]
            assert (
                read_intervals(build_input_index(dataset, staged), storage, positions) == expected
            )
    rows = list(chain(*expected))
    assert rows != compute_expected_rows(ROWS)
    for start, end in pairwise([*period_starts, len(FILE_ROWS)]):
        period_rows = compute_expected_rows(list(chain(*FILE_ROWS[start:end])))
        assert sorted(rows[: len(period_rows)]) == sorted(period_rows)
        rows = rows[len(period_rows) :]
    assert not rows


@pytest.mark.parametrize("shuffles_blocks", [False, True])
def test_every_interval_has_its_share_of_rare_positive_rows(monkeypatch, shuffles_blocks):
    rows = [{**row, "clicked": int(index >= 970)} for index, row in enumerate(generate_rows(1000))]
    storage = MemoryStorage(ENCODERS["gzip"](rows))
    order = RowOrder(interleaves_labels=True, shuffles_blocks=shuffles_blocks)
    monkeypatch.setattr("scatterfit.data.dataset.MAX_RESIDENT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.shuffling.MIN_BLOCK_COUNT", 32)
    input_index = create_input_index(storage, 2, CONFIG, order=order)
    intervals = read_intervals(input_index, storage, [Fraction(index, 4) for index in range(1, 4)])
    assert all(6 <= sum(row[0] for row in interval) <= 8 for interval in intervals)


def test_logs_sorted_by_label_and_key_give_an_interval_both_labels_of_most_keys(monkeypatch):
    monkeypatch.setattr("scatterfit.data.dataset.MAX_RESIDENT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.shuffling.MIN_BLOCK_COUNT", 32)
    lines = [
        f"{label},1,{key},a\n" * count
        for label, count in [(0, 3880), (1, 120)]
        for key in range(20)
    ]
    storage = MemoryStorage(("clicked,price,ad_id,site\n" + "".join(lines)).encode())
    order = RowOrder(interleaves_labels=True, shuffles_blocks=True)
    input_index = create_input_index(storage, 1, CONFIG, order=order)
    rows = read_intervals(input_index, storage, [Fraction(7, 8)])[1]
    assert len({(row[0], row[2]) for row in rows}) == 2 * 20


def test_stored_run_with_shuffle_seed_keeps_its_released_order():
    storage = MemoryStorage(ENCODERS["csv"](generate_rows(3000)))
    dataset = replace(inspect_files(storage.files, CONFIG, storage), shuffle_seed=5)
    input_index = build_input_index(dataset, [stage_shard(dataset, 0, 1, storage)])
    rows = read_intervals(input_index, storage)
    assert xxhash.xxh3_64_hexdigest(repr(rows).encode()) == "585eebd05eccafa5"
