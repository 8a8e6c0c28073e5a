"""The exchange of a table whose owners visit only the rows that a round has updated."""

from collections.abc import Iterable, Sequence

import numpy as np

from scatterfit.core.buffers import Buffer
from scatterfit.core.model import SliceState
from scatterfit.core.statistics import Statistics
from scatterfit.exchange.keys import encode_keys, read_keys
from scatterfit.exchange.sparse_rows import (
    PayloadReader,
    check_consumed,
    derive_seed,
    open_payloads,
)
from scatterfit.exchange.stored_matrix import StoredMatrix
from scatterfit.exchange.table import TableExchange
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.page_pool import PagePool

MAX_BLOCK_COUNT = 256
"""Every payload pays a fixed time per block, so the blocks of a larger table grow instead."""
MERGED_ROW_COUNT = 4096
"""The rows whose temporary matrices stay in the L2 cache."""
DELTA_POOL = PagePool()


class SparseTableExchange(TableExchange):
    """For a rule that leaves a row without an update unchanged.

    A delta has the keys and the new values of all updated rows, so a residual is only what
    rounding to bfloat16 has removed. The rule's state starts as 0 in a warm start too.
    """

    has_narrow_rows = True

    @property
    def _has_residuals(self) -> bool:
        return self.is_bfloat16

    def _choose_block_row_count(self) -> int:
        return max(
            super()._choose_block_row_count(), self.partition.row_count // MAX_BLOCK_COUNT + 1
        )

    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, Buffer]:
        rows = self.partition.slices[slice_index]
        readers = open_payloads(sections)
        values, state = self.layout.open_state(rows, parent)
        if parent is not None and len(history) == 1:
            state.bits[:, : self._rule.state_column_count] = 0
        description = f"slice {slice_index}"
        delta: list[Buffer] = []
        for block in self._blocks[slice_index]:
            offsets, totals = self._sum_sparse_block(block, self._read_entries(block, readers))
            offsets += np.uint32(block.start - rows.start)
            for start in range(0, len(offsets), MERGED_ROW_COUNT):
                part = slice(start, start + MERGED_ROW_COUNT)
                self._merge_rows(values, state, offsets[part], totals[part], history, description)
                delta += offsets[start].tobytes(), encode_keys(offsets[part] - offsets[start])
                delta.append(self.layout.encode_values(values, offsets[part]).get_bytes())
        check_consumed(readers)
        if len(history) == self._settings.last_round_index:
            state.bits[:] = 0
        return SliceState(values.get_bytes(), state.get_bytes()), DELTA_POOL.join_buffers(delta)

    def apply_delta(self, table: Floats, slice_index: int, delta: Buffer) -> None:
        rows = self.partition.slices[slice_index]
        reader = PayloadReader(delta)
        while not reader.is_consumed:
            start = int.from_bytes(reader.read_bytes(4).data, "little")
            offsets = read_keys(reader, max(len(rows) - start, 0))
            values = self.layout.read_values(reader, len(offsets))
            values.scatter_rows(table[rows.start + start :], offsets)

    def _sum_partially(
        self, block: range, readers: Iterable[PayloadReader]
    ) -> tuple[Indices, Floats, int]:
        offsets, totals = self._sum_sparse_block(block, self._read_entries(block, readers))
        return offsets, totals, derive_seed(totals.reshape(-1))

    def _merge_rows(
        self,
        values: StoredMatrix,
        state: StoredMatrix,
        offsets: Indices,
        totals: Floats,
        history: Sequence[Statistics],
        description: str,
    ) -> None:
        targets = values.read_rows(offsets, 0, self.layout.value_count)
        self._apply_rule(targets, state, offsets, totals, history, description)
        values.write_rows(offsets, 0, targets)
        if self._has_residuals:
            targets -= values.read_rows(offsets, 0, self.layout.value_count)
            state.write_rows(offsets, self._rule.state_column_count, targets)
