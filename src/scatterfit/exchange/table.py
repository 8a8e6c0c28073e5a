"""All payloads of one sparse table, for any columns: sections, partial sums, slices and deltas.

Every step works on one block of rows at a time, so its temporary matrices fit in the CPU's cache
whatever the size of a slice is.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Protocol

import numpy as np

from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid
from scatterfit.core.model import SliceState
from scatterfit.core.statistics import Statistics
from scatterfit.exchange.columns import ColumnEncodings, EncodingSettings, count_columns
from scatterfit.exchange.delta import DeltaCodec
from scatterfit.exchange.partition import TablePartition, split_into_blocks
from scatterfit.exchange.sampling import sample_rows
from scatterfit.exchange.sparse_rows import EMPTY_BLOCK, PayloadReader, RowCodec, derive_seed
from scatterfit.exchange.stored_matrix import StoredMatrix
from scatterfit.kernels.arrays import Floats, Indices, check_finite

MAX_BLOCK_VALUE_COUNT = 2**19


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

    def __init__(
        self,
        partition: TablePartition,
        grid: Grid,
        rule: TableRule,
        value_encodings: ColumnEncodings,
        initialize_values: Callable[[Floats, int], None],
        settings: EncodingSettings,
    ) -> None:
        """`initialize_values(rows, first_row)` writes version 0 into rows that are 0.

        If `settings.is_bfloat16`, its values must be rounded to bfloat16.
        """
        self._partition = partition
        self._grid = grid
        self._rule = rule
        self._settings = settings
        self._initialize_values = initialize_values
        self._value_count = count_columns(value_encodings)
        self.is_bfloat16 = settings.is_bfloat16
        self._update_codec = RowCodec(rule.update_encodings, settings)
        self._delta_codec = DeltaCodec(value_encodings, settings)
        max_row_count = max(1, MAX_BLOCK_VALUE_COUNT // self._update_codec.column_count)
        self._blocks = [split_into_blocks(rows, max_row_count) for rows in partition.slices]

    def initialize_rows(self, rows: Floats, first_row: int) -> None:
        """Write version 0 into the first columns of `rows`, which must be 0."""
        self._initialize_values(rows, first_row)

    def build_sections(
        self, indices: Indices, compute_local_update: Callable[[slice], Floats], shard_index: int
    ) -> list[Buffer]:
        """Return one section per slice group for a local update of the ascending `indices`.

        `compute_local_update` returns the rows of a part of `indices`. It is called once for
        each block with entries.
        """

        def build_block(block: range) -> tuple[Indices, Floats] | None:
            entries = slice(*indices.searchsorted(np.array([block.start, block.stop], np.uint32)))
            is_empty = entries.start == entries.stop
            return None if is_empty else (indices[entries], compute_local_update(entries))

        return self.stream_sections(build_block, shard_index)

    def stream_sections(
        self, build_block: Callable[[range], tuple[Indices, Floats] | None], shard_index: int
    ) -> list[Buffer]:
        """Like `build_sections`. `build_block` returns a block's indices and update, if any."""
        column = self._rule.squared_error_column
        settings = self._settings
        threshold = settings.sampling_threshold * (settings.is_quantized and column is not None)
        description = f"the contribution of shard {shard_index}"

        def encode_block(block: range) -> bytes:
            if (entries := build_block(block)) is None:
                return EMPTY_BLOCK
            indices, local_update = entries
            offsets = indices - np.uint32(block.start)
            return self._encode_update(offsets, local_update, threshold, description)

        def encode_section(group: range) -> Buffer:
            blocks = [block for index in group for block in self._blocks[index]]
            return self._update_codec.join_blocks(blocks, encode_block)

        return list(map(encode_section, self._grid.slice_groups))

    def sum_sections(self, slice_group_index: int, sections: Sequence[Buffer]) -> Sequence[Buffer]:
        """Return one partial sum per slice of the group."""
        group = self._grid.slice_groups[slice_group_index]
        readers = _open_payloads(sections)

        def encode_slice(index: int) -> Buffer:
            def encode_block(block: range) -> bytes:
                indices = np.arange(len(block), dtype=np.uint32)
                totals = self._sum_block(block, readers)
                return self._encode_update(indices, totals, 0.0, f"a partial sum of slice {index}")

            return self._update_codec.join_blocks(self._blocks[index], encode_block)

        partial_sums = list(map(encode_slice, group))
        _check_consumed(readers)
        return partial_sums

    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, Buffer]:
        """Return the next state of a slice and its delta. Overwrites a writable `parent`."""
        rows = self._partition.slices[slice_index]
        readers = _open_payloads(sections)
        stored_values, stored_state = self._open_slice(len(rows), parent)

        def advance_block(block: range) -> bytes:
            part = slice(block.start - rows.start, block.stop - rows.start)
            values = stored_values.read_block(part)
            state = stored_state.read_block(part)
            if parent is None:
                self.initialize_rows(values, block.start)
            totals = self._sum_block(block, readers)
            delta = self._merge_block(values, state, totals, history, f"slice {slice_index}")
            stored_values.write_block(part, values)
            stored_state.write_block(part, state)
            return delta

        delta = self._delta_codec.row_codec.join_blocks(self._blocks[slice_index], advance_block)
        _check_consumed(readers)
        return SliceState(stored_values.get_bytes(), stored_state.get_bytes()), delta

    def load_slice(self, table: Floats, slice_index: int, parameters: Buffer) -> None:
        """Overwrite the first columns of a slice of `table` with `SliceState.parameters`."""
        rows = self._partition.slices[slice_index]
        values = StoredMatrix((len(rows), self._value_count), self.is_bfloat16, parameters)
        for block in self._blocks[slice_index]:
            part = slice(block.start - rows.start, block.stop - rows.start)
            table[block.start : block.stop, : self._value_count] = values.read_block(part)

    def apply_delta(self, table: Floats, slice_index: int, delta: Buffer) -> None:
        """Advance the first columns of a slice of `table`, which is in C order."""
        reader = PayloadReader(delta)
        for block in self._blocks[slice_index]:
            self._delta_codec.apply_block(table[block.start : block.stop], reader)
        reader.check_consumed()

    def _open_slice(self, row_count: int, state: SliceState | None) -> list[StoredMatrix]:
        """Return the writable matrices of `state`, or zeros."""
        is_quantized = self._settings.is_quantized
        values = None
        owner_state = None
        if state is not None:
            values, owner_state = map(_ensure_writable, (state.parameters, state.optimizer_state))
        widths = self._value_count, self._rule.state_column_count + self._value_count * is_quantized
        return [
            StoredMatrix((row_count, widths[0]), self.is_bfloat16, values),
            StoredMatrix((row_count, widths[1]), is_quantized, owner_state),
        ]

    def _merge_block(
        self,
        values: Floats,
        state: Floats,
        totals: Floats,
        history: Sequence[Statistics],
        description: str,
    ) -> bytes:
        """Advance `values` and `state` in place, and return the delta."""
        check_finite(totals, f"the sum of the contributions to {description}")
        stored_state, residuals = np.hsplit(state, [self._rule.state_column_count])
        targets = values + residuals if residuals.size else values.copy()
        rule_state = stored_state.copy()
        self._rule.merge_rows(targets, rule_state, totals, history)
        delta = self._delta_codec.encode_block(values, targets, description)
        self._delta_codec.apply_block(values, PayloadReader(delta))
        check_finite(values, description)
        stored_state[:] = rule_state
        if residuals.size:
            np.subtract(targets, values, out=residuals)
        check_finite(state, f"the optimizer state of {description}")
        return delta

    def _sum_block(self, block: range, readers: Iterable[PayloadReader]) -> Floats:
        totals = np.zeros((len(block), self._update_codec.column_count), np.float32)
        for reader in readers:
            self._update_codec.add_block(totals, reader)
        return totals

    def _encode_update(
        self, indices: Indices, local_update: Floats, threshold: float, description: str
    ) -> bytes:
        if threshold:  # Sampling must not hide a non-finite row.
            check_finite(local_update, description)
        seed = derive_seed(local_update)
        column = self._rule.squared_error_column or 0
        indices, columns = sample_rows(indices, local_update, column, float(threshold), seed)
        rows = columns[: self._update_codec.column_count].T
        return self._update_codec.encode_block(indices, rows, seed, description)


def _ensure_writable(data: Buffer) -> Buffer:
    return bytearray(data) if memoryview(data).readonly else data


def _open_payloads(payloads: Iterable[Buffer]) -> list[PayloadReader]:
    return list(map(PayloadReader, payloads))


def _check_consumed(readers: Iterable[PayloadReader]) -> None:
    for reader in readers:
        reader.check_consumed()
