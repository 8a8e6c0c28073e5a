"""All payloads of one sparse table, for any columns: sections, partial sums, slices and deltas.

Every step works on one block of rows at a time, so its temporary matrices fit in the CPU's cache
whatever the size of a slice is.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, pairwise
from typing import Protocol

import numpy as np

from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid
from scatterfit.core.model import SliceState
from scatterfit.core.statistics import Statistics
from scatterfit.exchange.columns import (
    NARROW_VALUE_COUNT,
    ColumnEncodings,
    EncodingSettings,
    count_columns,
)
from scatterfit.exchange.delta import DeltaCodec
from scatterfit.exchange.float32_rows import scatter_rows
from scatterfit.exchange.keys import KeySet
from scatterfit.exchange.partition import TablePartition, split_into_blocks
from scatterfit.exchange.sampling import sample_rows
from scatterfit.exchange.slice_layout import Initializer, SliceLayout
from scatterfit.exchange.sparse_rows import (
    EMPTY_BLOCK,
    OpenBlock,
    PayloadReader,
    RowCodec,
    check_consumed,
    derive_seed,
    open_block,
    open_payloads,
)
from scatterfit.exchange.stored_matrix import StoredMatrix
from scatterfit.kernels.arrays import Floats, Indices, check_finite, view_read_only

MAX_BLOCK_VALUE_COUNT = 2**19
SPAN_VALUE_COUNT = 2**16
"""The update of consecutive blocks is computed together until it has about this many values."""
MAX_SPARSE_ENTRY_FRACTION = 0.5
"""A block with fewer entries per row is summed in a matrix of only the rows that have one."""


class TableRule(Protocol):
    """The part of a merge rule that the exchange needs. Matrices have one row per table row."""

    update_encodings: ColumnEncodings
    squared_error_column: int | None
    """The update column with the sum of the squared errors, or None to disable row sampling.
    It may follow the columns of `update_encodings`, and is then not encoded."""
    state_column_count: int

    def merge_rows(
        self, values: Floats, state: Floats, totals: Floats, history: Sequence[Statistics]
    ) -> None:
        """Advance `values` and the owner's `state`, which starts as 0, in place.

        `totals` is the sum of all local updates, and 0 for a row that is in none. A quantized
        exchange rounds `state` to bfloat16 after every round.
        """


class TableExchange:
    """Stateless and thread-safe.

    `SliceState.parameters` is the matrix of values. `SliceState.optimizer_state` is the matrix of
    the rule's state. With quantization it is bfloat16, and each row ends with the residuals: what
    the rule has added to the values and no delta has carried yet.
    """

    has_narrow_rows = False
    """Whether `SliceLayout.has_narrow_rows` is set for bfloat16 values of that width."""

    def __init__(
        self,
        partition: TablePartition,
        grid: Grid,
        rule: TableRule,
        value_encodings: ColumnEncodings,
        initialize_rows: Initializer,
        settings: EncodingSettings,
        seed: int = 0,
    ) -> None:
        """If `settings.is_bfloat16`, `initialize_rows` must round its values to bfloat16."""
        self.partition = partition
        self._grid = grid
        self._rule = rule
        self._settings = settings
        value_count = count_columns(value_encodings)
        state_count = rule.state_column_count + value_count * settings.is_quantized
        self.layout = SliceLayout(
            value_count,
            state_count,
            has_bfloat16_values=settings.is_bfloat16,
            has_bfloat16_state=settings.is_quantized,
            initializer=initialize_rows,
            seed=seed,
            has_narrow_rows=self.has_narrow_rows
            and settings.is_bfloat16
            and value_count == NARROW_VALUE_COUNT,
        )
        self.is_bfloat16 = settings.is_bfloat16
        self._update_codec = RowCodec(rule.update_encodings, settings)
        self._delta_codec = DeltaCodec(value_encodings, settings)
        max_row_count = self._choose_block_row_count()
        self._blocks = [split_into_blocks(rows, max_row_count) for rows in partition.slices]

    def initialize_rows(self, rows: Floats, first_row: int) -> None:
        """Write version 0 into the first columns of `rows`, which must be 0."""
        self.layout.initialize_rows(rows, range(first_row, first_row + len(rows)))

    def build_sections(
        self, indices: Indices, compute_local_update: Callable[[slice], Floats], shard_index: int
    ) -> list[Buffer]:
        """Return one section per slice group for a local update of the ascending `indices`.

        `compute_local_update` returns the rows of a part of `indices`. It is called for
        consecutive parts that are not empty.
        """

        def build_rows(rows: range) -> tuple[Indices, Floats] | None:
            entries = slice(*indices.searchsorted(np.array([rows.start, rows.stop], np.uint32)))
            is_empty = entries.start == entries.stop
            return None if is_empty else (indices[entries], compute_local_update(entries))

        return self.stream_sections(build_rows, shard_index, len(indices))

    def stream_sections(
        self,
        build_rows: Callable[[range], tuple[Indices, Floats] | None],
        shard_index: int,
        max_entry_count: int,
    ) -> list[Buffer]:
        """Like `build_sections`. `build_rows` returns the indices and update of a range, if any.

        `max_entry_count` bounds the indices of all ranges, and affects no result.
        """
        column = self._rule.squared_error_column
        settings = self._settings
        threshold = settings.sampling_threshold * (settings.is_quantized and column is not None)
        description = f"the contribution of shard {shard_index}"

        def encode_span(blocks: Sequence[range]) -> Iterator[bytes]:
            if (entries := build_rows(range(blocks[0].start, blocks[-1].stop))) is None:
                yield from [EMPTY_BLOCK] * len(blocks)
                return
            indices, local_update = entries
            if threshold:  # Sampling must not hide a non-finite row.
                check_finite(local_update, description)
            ends = indices.searchsorted(np.array([block.stop for block in blocks], np.uint32))
            for block, (start, end) in zip(blocks, pairwise([0, *ends.tolist()]), strict=True):
                offsets = indices[start:end] - np.uint32(block.start)
                rows = local_update[start:end]
                yield self._encode_update(offsets, rows, threshold, derive_seed(rows), description)

        blocks = list(chain.from_iterable(self._blocks))
        value_count = max(max_entry_count, 1) * self._update_codec.column_count
        span_length = max(len(blocks) * SPAN_VALUE_COUNT // value_count, 1)
        spans = split_into_blocks(range(len(blocks)), span_length)
        encoded = chain.from_iterable(encode_span(blocks[s.start : s.stop]) for s in spans)

        def encode_section(group: range) -> Buffer:
            group_blocks = [block for index in group for block in self._blocks[index]]
            return self._update_codec.join_blocks(group_blocks, lambda _: next(encoded))

        return list(map(encode_section, self._grid.slice_groups))

    def sum_sections(self, slice_group_index: int, sections: Sequence[Buffer]) -> Sequence[Buffer]:
        """Return one partial sum per slice of the group."""
        group = self._grid.slice_groups[slice_group_index]
        readers = open_payloads(sections)

        def encode_slice(index: int) -> Buffer:
            def encode_block(block: range) -> bytes:
                offsets, totals, seed = self._sum_partially(block, readers)
                description = f"a partial sum of slice {index}"
                return self._encode_update(offsets, totals, 0.0, seed, description)

            return self._update_codec.join_blocks(self._blocks[index], encode_block)

        partial_sums = list(map(encode_slice, group))
        check_consumed(readers)
        return partial_sums

    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, Buffer]:
        """Return the next state of a slice and its delta. Overwrites a writable `parent`."""
        rows = self.partition.slices[slice_index]
        readers = open_payloads(sections)
        values, state = self.layout.open_state(rows, parent)

        def advance_block(block: range) -> bytes:
            offsets = np.arange(block.start - rows.start, block.stop - rows.start, dtype=np.uint32)
            totals = self._sum_block(block, self._read_entries(block, readers))
            description = f"slice {slice_index}"
            new_values = values.read_rows(offsets, 0, self.layout.value_count)
            targets = new_values.copy()
            self._apply_rule(targets, state, offsets, totals, history, description)
            delta = self._delta_codec.encode_block(new_values, targets, description)
            self._delta_codec.apply_block(new_values, PayloadReader(delta))
            check_finite(new_values, description)
            values.write_rows(offsets, 0, new_values)
            if self._has_residuals:
                residuals = np.subtract(targets, new_values, out=targets)
                check_finite(residuals, f"the optimizer state of {description}")
                state.write_rows(offsets, self._rule.state_column_count, residuals)
            return delta

        delta = self._delta_codec.row_codec.join_blocks(self._blocks[slice_index], advance_block)
        check_consumed(readers)
        return SliceState(values.get_bytes(), state.get_bytes()), delta

    def load_slice(self, table: Floats, slice_index: int, parameters: Buffer) -> None:
        """Overwrite the first columns of a slice of `table` with `SliceState.parameters`."""
        rows = self.partition.slices[slice_index]
        values = self.layout.open_values(rows, parameters)
        for block in self._blocks[slice_index]:
            self.layout.load_rows(values, block.start - rows.start, table[block.start : block.stop])

    def apply_delta(self, table: Floats, slice_index: int, delta: Buffer) -> None:
        """Advance the first columns of a slice of `table`, which is in C order."""
        reader = PayloadReader(delta)
        for block in self._blocks[slice_index]:
            self._delta_codec.apply_block(table[block.start : block.stop], reader)
        reader.check_consumed()

    def _choose_block_row_count(self) -> int:
        """The boundaries of the blocks determine the bits."""
        return max(1, MAX_BLOCK_VALUE_COUNT // self._update_codec.column_count)

    @property
    def _has_residuals(self) -> bool:
        return self._settings.is_quantized

    def _apply_rule(
        self,
        targets: Floats,
        state: StoredMatrix,
        offsets: Indices,
        totals: Floats,
        history: Sequence[Statistics],
        description: str,
    ) -> None:
        """Advance `targets`, a copy of the values of the rows `offsets`, and the rule's `state`."""
        check_finite(totals, f"the sum of the contributions to {description}")
        state_count = self._rule.state_column_count
        rule_state = state.read_rows(offsets, 0, state_count)
        if self._has_residuals:
            targets += state.read_rows(offsets, state_count, self.layout.value_count)
        self._rule.merge_rows(targets, rule_state, totals, history)
        check_finite(targets, description)
        check_finite(rule_state, f"the optimizer state of {description}")
        state.write_rows(offsets, 0, rule_state)

    def _read_entries(self, block: range, readers: Iterable[PayloadReader]) -> list[OpenBlock]:
        return [open_block(len(block), reader) for reader in readers]

    def _sum_block(self, block: range, entries: Iterable[OpenBlock]) -> Floats:
        totals = np.zeros((len(block), self._update_codec.column_count), np.float32)
        for item in entries:
            self._update_codec.add_rows(totals, item)
        return totals

    def _sum_sparse_block(self, block: range, entries: list[OpenBlock]) -> tuple[Indices, Floats]:
        """Return the offsets of the rows that have an entry, and those rows of `_sum_block`."""
        key_set = KeySet(len(block))
        for indices, _ in entries:
            key_set.add_keys(indices)
        offsets = key_set.sort_keys()
        moved = (OpenBlock(key_set.find_keys(indices), reader) for indices, reader in entries)
        return offsets, self._sum_block(range(len(offsets)), moved)

    def _sum_partially(
        self, block: range, readers: Iterable[PayloadReader]
    ) -> tuple[Indices, Floats, int]:
        """Return offsets that cover all entries, their sums, and the seed of the dense sums."""
        entries = self._read_entries(block, readers)
        if sum(len(item.indices) for item in entries) > MAX_SPARSE_ENTRY_FRACTION * len(block):
            totals = self._sum_block(block, entries)
            return np.arange(len(block), dtype=np.uint32), totals, derive_seed(totals)
        offsets, totals = self._sum_sparse_block(block, entries)
        dense_totals = self._sum_block(block, ())
        scatter_rows(dense_totals, offsets, view_read_only(totals), False)
        return offsets, totals, derive_seed(dense_totals)

    def _encode_update(
        self, indices: Indices, local_update: Floats, threshold: float, seed: int, description: str
    ) -> bytes:
        if not len(indices):
            return EMPTY_BLOCK
        column = self._rule.squared_error_column or 0
        indices, columns = sample_rows(indices, local_update, column, float(threshold), seed)
        rows = columns[: self._update_codec.column_count].T
        return self._update_codec.encode_block(indices, rows, seed, description)
