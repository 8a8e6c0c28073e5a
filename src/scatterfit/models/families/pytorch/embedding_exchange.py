"""The exchange of an embedding table, whose values are its weights and then their accumulator."""

from collections.abc import Sequence

import numpy as np

from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid
from scatterfit.core.model import SliceState
from scatterfit.core.statistics import Statistics
from scatterfit.exchange.columns import ColumnGroup, EncodingSettings, Kind
from scatterfit.exchange.partition import partition_table
from scatterfit.exchange.table import TableExchange
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.models.families.pytorch.merge_rule import INITIAL_ACCUMULATOR, ModuleRule

WHOLE_SLICE_TAG = b"slice..."
CHANGES_TAG = b"changes."


class EmbeddingExchange(TableExchange):
    """A `TableExchange` whose version 0 comes from a module.

    A builder may compute other initial weights on another CPU. Unless `is_reproducible`, the first
    delta is therefore the whole slice, so that all replicas agree from version 1 on.
    """

    def __init__(
        self,
        initial_weights: Floats,
        rule: ModuleRule,
        encoding: EncodingSettings,
        grid: Grid,
        is_reproducible: bool,
    ) -> None:
        row_count, width = initial_weights.shape
        self.shape = (row_count, width + 1)
        self._initial_weights = initial_weights
        self._is_reproducible = is_reproducible
        self._embedding_rule = rule
        encodings = (ColumnGroup(Kind.VECTOR, width, width), ColumnGroup(Kind.NON_NEGATIVE))
        partition = partition_table(row_count, grid)
        super().__init__(partition, grid, rule, encodings, self._copy_initial_rows, encoding)

    def discard_initial_values(self) -> None:
        del self._initial_weights

    def _copy_initial_rows(self, rows: Floats, indices: Indices | range, _seed: int) -> None:
        assert isinstance(indices, range)  # Only a working set has other rows.
        rows[:, :-1] = self._initial_weights[indices.start : indices.stop]
        rows[:, -1] = INITIAL_ACCUMULATOR

    def encode_changes(
        self, table: Floats, indices: Indices, new_values: Floats, shard_index: int
    ) -> list[Buffer]:
        """Return the sections of a shard that moved the rows `indices` to `new_values`."""

        def compute_local_update(entries: slice) -> Floats:
            old_values = np.take(table, indices[entries], axis=0)
            return self._embedding_rule.compute_local_update(old_values, new_values[entries])

        return self.build_sections(indices, compute_local_update, shard_index)

    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, Buffer]:
        state, delta = super().merge_slice(slice_index, parent, sections, history)
        if parent is None and not self._is_reproducible:
            return state, b"".join((WHOLE_SLICE_TAG, state.parameters))
        return state, b"".join((CHANGES_TAG, delta))

    def apply_delta(self, table: Floats, slice_index: int, delta: Buffer) -> None:
        tag = delta[: len(CHANGES_TAG)]
        payload = memoryview(delta)[len(CHANGES_TAG) :]
        if tag == WHOLE_SLICE_TAG:
            self.load_slice(table, slice_index, payload)
        else:
            super().apply_delta(table, slice_index, payload)
