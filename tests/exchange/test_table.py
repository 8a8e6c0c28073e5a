import numpy as np
import pytest

from scatterfit.core.grid import create_grid
from scatterfit.core.model import SliceState
from scatterfit.errors import ModelError
from scatterfit.exchange import sparse_rows
from scatterfit.exchange import table as table_exchange
from scatterfit.exchange.columns import ColumnGroup, EncodingSettings, Kind
from scatterfit.exchange.partition import partition_table
from tests.models.helpers import misalign, sum_group

ENCODINGS = (ColumnGroup(Kind.VECTOR, 11, weight_column=11), ColumnGroup(Kind.NON_NEGATIVE))
GRID = create_grid(4, max_one_level_shard_count=1)
ROW_COUNT = 4001
INDICES = np.arange(ROW_COUNT, dtype=np.uint32)


class SumRule:
    update_encodings = ENCODINGS
    squared_error_column = 11
    state_column_count = 1

    def merge_rows(self, values, state, totals, history):
        values += totals
        state += 1


class Table:
    """Runs rounds in which every shard has the same local update."""

    def __init__(self, **settings):
        self.exchange = table_exchange.TableExchange(
            partition_table(ROW_COUNT, GRID),
            GRID,
            SumRule(),
            ENCODINGS,
            lambda rows, indices, seed: None,
            EncodingSettings(**settings),
        )
        self.rows = np.zeros((ROW_COUNT, 16), np.float32)
        self.states = [None] * 4

    def run_round(self, local_update):
        """Return the size of a contribution and of all deltas."""
        sections = self.exchange.build_sections(
            INDICES[: len(local_update)], local_update.__getitem__, 0
        )
        inputs = [sum_group(self.exchange, GRID, [sections] * 4, k) for k in GRID.shard_groups]
        delta_size = 0
        for index, partial_sums in enumerate(zip(*inputs, strict=True)):
            parent = self.states[index]
            self.states[index], delta = self.exchange.merge_slice(index, parent, partial_sums, [])
            self.exchange.apply_delta(self.rows, index, misalign(delta))
            delta_size += len(delta)
        loaded = np.zeros_like(self.rows)
        for index, state in enumerate(self.states):
            self.exchange.load_slice(loaded, index, misalign(state.parameters))
        assert loaded.tobytes() == self.rows.tobytes()
        assert not self.rows[:, 12:].any()
        return sum(map(len, sections)), delta_size


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(table_exchange, "MAX_BLOCK_VALUE_COUNT", 12 * 300)


def generate_local_update():
    local_update = np.random.default_rng(0).normal(size=(ROW_COUNT, 12)).astype(np.float32)
    local_update[:, -1] = 0.04
    return local_update


def test_float32_is_exact():
    table = Table(is_quantized=False, sampling_threshold=1.0)
    local_update = generate_local_update()
    table.run_round(local_update)
    np.testing.assert_array_equal(table.rows[:, :12], 4 * local_update)


def test_omitted_changes_arrive_in_later_rounds():
    full = Table()
    sparse = Table(delta_row_fraction=0.25)
    local_update = generate_local_update()
    _, full_size = full.run_round(local_update)
    _, sparse_size = sparse.run_round(local_update)
    assert 0.25 < sparse_size / full_size < 0.3  # The gaps of a full block take no bytes.
    is_sent = sparse.rows.any(axis=1)
    norms = np.linalg.norm(local_update, axis=1)
    assert norms[is_sent].mean() > 1.25 * norms[~is_sent].mean()
    for _ in range(12):
        full.run_round(local_update[:0])
        sparse.run_round(local_update[:0])
    np.testing.assert_allclose(sparse.rows[:, :11], full.rows[:, :11], atol=0.1)
    assert np.linalg.norm(full.rows[:, :12] - 4 * local_update) < 0.2 * np.linalg.norm(
        4 * local_update
    )


def test_bfloat16_values_accumulate_changes_below_their_precision():
    table = Table(has_bfloat16_values=True, vector_bit_count=8)
    table.run_round(np.full((10, 12), 64, np.float32))
    for _ in range(40):
        table.run_round(np.full((10, 12), 0.1, np.float32))
    assert len(table.states[0].parameters) == 1000 * 12 * 2
    full = Table(vector_bit_count=8)
    full.run_round(np.full((10, 12), 64, np.float32))
    np.testing.assert_allclose(table.rows[:10, :12], full.rows[:10, :12] + 16, atol=2)


def test_equal_changes_are_not_omitted_forever():
    table = Table(delta_row_fraction=0.1)
    table.run_round(np.ones((ROW_COUNT, 12), np.float32))
    for _ in range(9):
        table.run_round(generate_local_update()[:0])
    assert table.rows[:, 0].all()


def test_sampling_is_unbiased_and_keeps_rows_with_large_errors():
    table = Table(sampling_threshold=0.8)
    local_update = abs(generate_local_update())
    local_update[::10, -1] = 1
    size, _ = table.run_round(local_update)
    assert 0.3 < size / Table().run_round(local_update)[0] < 0.4
    assert table.rows[::10].any(axis=1).all()
    np.testing.assert_allclose(
        table.rows[:, :12].sum(axis=0), 4 * local_update.sum(axis=0), rtol=0.1
    )


def test_sampling_does_not_hide_a_non_finite_row():
    local_update = generate_local_update()
    local_update[7, 0] = np.inf
    local_update[7, -1] = 0
    with pytest.raises(ModelError, match="contribution of shard 0 has non-finite"):
        Table(sampling_threshold=1.0).run_round(local_update)


@pytest.mark.parametrize("settings", [{"is_quantized": False}, {"has_bfloat16_values": True}])
def test_a_merge_overwrites_a_writable_parent_and_copies_a_read_only_one(settings):
    exchange = Table(**settings).exchange
    section = exchange.build_sections(INDICES, generate_local_update().__getitem__, 0)[0]
    sections = exchange.sum_sections(0, [section])[:1]
    parent, _ = exchange.merge_slice(0, None, sections, [])
    read_only_parent = SliceState(bytes(parent.parameters), bytes(parent.optimizer_state))
    expected, expected_delta = exchange.merge_slice(0, read_only_parent, sections, [])
    assert read_only_parent == parent != expected
    assert exchange.merge_slice(0, parent, sections, []) == (expected, expected_delta)
    assert parent == expected


@pytest.mark.parametrize("is_quantized", [False, True])
def test_payloads_in_mapped_pages_have_the_same_bytes(monkeypatch, is_quantized):
    """An update of every row has the largest possible size."""
    expected = Table(is_quantized=is_quantized)
    table = Table(is_quantized=is_quantized)
    local_update = generate_local_update()
    expected_sizes = expected.run_round(local_update)
    monkeypatch.setattr(sparse_rows, "MAX_COPIED_SIZE", 0)
    assert table.run_round(local_update) == expected_sizes
    assert table.states == expected.states


def test_state_of_another_encoding_is_rejected():
    state, _ = Table(is_quantized=False).exchange.merge_slice(0, None, [], [])
    with pytest.raises(ModelError, match="a payload of 4000 bytes is truncated"):
        Table().exchange.merge_slice(0, state, [], [])


@pytest.mark.parametrize("settings", [{"is_quantized": False}, {"sampling_threshold": 1.0}])
def test_sections_do_not_depend_on_the_blocks_of_a_span(settings, monkeypatch):
    monkeypatch.setattr(table_exchange, "MAX_BLOCK_VALUE_COUNT", 1000)
    exchange = Table(**settings).exchange
    local_update = generate_local_update()
    sections = []
    for value_count in (1, 7000, 10**9):
        monkeypatch.setattr(table_exchange, "SPAN_VALUE_COUNT", value_count)
        sections.append(exchange.build_sections(INDICES, local_update.__getitem__, 0))
    assert sections[0] == sections[1] == sections[2]
