"""The buffers of a table's `SliceState`, dense or packed.

A *packed* matrix has one bit per row, and then the rows whose bit is set. The others are initial:
version 0 for values, and 0 for the owner's state. Packed values start with the seed of their
version 0, since a warm start may have another. A packed matrix is smaller than the dense one.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.model import SliceState
from scatterfit.exchange.columns import MAX_PACKED_FRACTION, NARROW_ROW_SIZE
from scatterfit.exchange.narrow_rows import NarrowRows, encode_narrow_rows
from scatterfit.exchange.partition import split_into_blocks
from scatterfit.exchange.sparse_rows import PayloadReader
from scatterfit.exchange.stored_matrix import StoredMatrix
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.pages import map_pages

BLOCK_VALUE_COUNT = 2**17
SEED_SIZE = 8
ALL_ROWS = slice(None)

SentRows = StoredMatrix | NarrowRows
Initializer = Callable[[Floats, Indices | range, int], None]
"""`initialize(rows, indices, seed)` writes version 0 of the rows `indices` over zeros."""


@dataclass(frozen=True)
class SliceLayout:
    """A `range` of `rows` is the part of the table that a slice covers."""

    value_count: int
    state_count: int
    """With the residuals."""
    has_bfloat16_values: bool
    has_bfloat16_state: bool
    initializer: Initializer
    seed: int
    has_narrow_rows: bool
    """If so, a version's values are the stored ones as `NarrowRows`, except for their owner."""

    def initialize_rows(self, rows: Floats, indices: Indices | range) -> None:
        """Write version 0 of the table rows `indices` into `rows`, which must be 0."""
        self.initializer(rows, indices, self.seed)

    def open_values(
        self, rows: range, parameters: Buffer | None, selection: slice = ALL_ROWS
    ) -> StoredMatrix:
        """Return the dense values of `SliceState.parameters`, or those of version 0.

        Only the slice's rows `selection` are returned, and only those are unpacked.
        """
        shape = len(rows), self.value_count
        if _is_dense(parameters, shape, self.has_bfloat16_values):
            return _view_rows(StoredMatrix(shape, self.has_bfloat16_values, parameters), selection)
        selected = rows[selection]
        values = StoredMatrix((len(selected), self.value_count), self.has_bfloat16_values, None)
        layout = self
        if parameters is not None:
            layout = replace(self, seed=int.from_bytes(parameters[:SEED_SIZE], "little"))
            parameters = memoryview(parameters)[SEED_SIZE:]
        for part in self._split_rows(len(selected)):
            values.write_block(part, layout._create_initial_rows(selected[part]))
        return _unpack_rows(values, parameters, len(rows), selection)

    def open_owner_state(
        self, rows: range, owner_state: Buffer | None, selection: slice = ALL_ROWS
    ) -> StoredMatrix:
        """Like `open_values`, for `SliceState.optimizer_state`."""
        shape = len(rows), self.state_count
        if _is_dense(owner_state, shape, self.has_bfloat16_state):
            return _view_rows(StoredMatrix(shape, self.has_bfloat16_state, owner_state), selection)
        zeros = StoredMatrix((len(rows[selection]), shape[1]), self.has_bfloat16_state, None)
        return _unpack_rows(zeros, owner_state, len(rows), selection)

    def open_state(
        self, rows: range, state: SliceState | None
    ) -> tuple[StoredMatrix, StoredMatrix]:
        """Return both dense, writable matrices. They share a buffer that is dense and writable."""
        parameters = owner_state = None
        if state is not None:
            parameters, owner_state = map(
                _ensure_writable, (state.parameters, state.optimizer_state)
            )
        return self.open_values(rows, parameters), self.open_owner_state(rows, owner_state)

    def unpack_state(self, rows: range, state: SliceState) -> SliceState:
        """Invert `pack_state`."""
        return SliceState(*(matrix.get_bytes() for matrix in self.open_state(rows, state)))

    def pack_state(self, rows: range, state: SliceState) -> SliceState:
        """Return `state` with each matrix packed if that halves its size."""
        values, owner_state = self.open_state(rows, state)
        is_changed = np.zeros(len(rows), np.bool_)
        for part in self._split_rows(len(rows)):
            offsets = np.arange(part.start, part.stop, dtype=np.uint32)
            indices = offsets + np.uint32(rows.start)
            is_changed[part] = self._find_changed(values.take_rows(offsets), indices)
        parameters = _pack_rows(values, is_changed, self.seed.to_bytes(SEED_SIZE, "little"))
        del is_changed  # A byte for each row is an eighth of a linear model's slice.
        return SliceState(parameters, _pack_rows(owner_state, owner_state.find_nonzero()))

    def encode_changed(
        self, rows: range, values: StoredMatrix, offsets: Indices
    ) -> tuple[NDArray[np.bool_], SentRows]:
        """Return which of the slice's rows `offsets` differ from version 0, and their values."""
        sent_rows = self.encode_values(values, offsets)
        is_changed = self._find_changed(sent_rows, offsets + np.uint32(rows.start))
        if not is_changed.all():
            sent_rows = sent_rows.take_rows(list_flagged(is_changed))
        return is_changed, sent_rows

    def encode_values(self, values: StoredMatrix, offsets: Indices) -> SentRows:
        """Return the version's values of the slice's rows `offsets`."""
        if self.has_narrow_rows:
            return encode_narrow_rows(values, offsets)
        return values.take_rows(offsets)

    def read_values(self, reader: PayloadReader, row_count: int) -> SentRows:
        """Return the next result of `encode_values`."""
        if self.has_narrow_rows:
            data = reader.read_bytes(row_count * NARROW_ROW_SIZE)
            return NarrowRows(data.reshape(row_count, NARROW_ROW_SIZE))
        return _read_matrix(reader, (row_count, self.value_count), self.has_bfloat16_values)

    def load_rows(self, values: StoredMatrix, first_offset: int, table: Floats) -> None:
        """Write the version's values from `first_offset` on into the first columns of `table`."""
        if self.has_narrow_rows:
            indices = np.arange(len(table), dtype=np.uint32)
            narrow_rows = encode_narrow_rows(values, indices + np.uint32(first_offset))
            narrow_rows.scatter_rows(table, indices)
        else:
            part = slice(first_offset, first_offset + len(table))
            table[:, : self.value_count] = values.read_block(part)

    def _find_changed(self, values: SentRows, indices: Indices) -> NDArray[np.bool_]:
        """Return whether each row of `values` differs from version 0 of its table row."""
        # An initial linear weight is 0, so few other rows need the comparison.
        is_changed = values.find_nonzero_first_values()
        candidates = list_flagged(~is_changed)
        for part in self._split_rows(len(candidates)):
            compared = candidates[part]
            initial_rows = self._create_initial_rows(indices.take(compared))
            is_changed[compared] = values.compare_rows(compared, initial_rows)
        return is_changed

    def _create_initial_rows(self, indices: Indices | range) -> Floats:
        initial_rows = np.zeros((len(indices), self.value_count), np.float32)
        self.initialize_rows(initial_rows, indices)
        return initial_rows

    def _split_rows(self, row_count: int) -> list[slice]:
        blocks = split_into_blocks(range(row_count), BLOCK_VALUE_COUNT // self.value_count + 1)
        return [slice(block.start, block.stop) for block in blocks]


def read_flags(reader: PayloadReader, count: int) -> NDArray[np.bool_]:
    """Return the next result of `np.packbits`, unpacked."""
    return np.unpackbits(reader.read_bytes(-(-count // 8)), count=count).view(np.bool_)


def list_flagged(flags: NDArray[np.bool_]) -> Indices:
    return np.flatnonzero(flags).astype(np.uint32)


def _get_dense_size(shape: tuple[int, int], is_bfloat16: bool) -> int:
    return shape[0] * shape[1] * (2 if is_bfloat16 else 4)


def _is_dense(data: Buffer | None, shape: tuple[int, int], is_bfloat16: bool) -> bool:
    return data is not None and len(data) >= _get_dense_size(shape, is_bfloat16)


def _read_matrix(reader: PayloadReader, shape: tuple[int, int], is_bfloat16: bool) -> StoredMatrix:
    data = reader.read_bytes(_get_dense_size(shape, is_bfloat16)).data
    return StoredMatrix(shape, is_bfloat16, data)


def _pack_rows(matrix: StoredMatrix, is_stored: NDArray[np.bool_], header: bytes = b"") -> Buffer:
    header += np.packbits(is_stored).tobytes()
    size = len(header) + matrix.bits[: np.count_nonzero(is_stored)].nbytes
    if size >= MAX_PACKED_FRACTION * matrix.bits.nbytes:
        return matrix.get_bytes()
    packed = map_pages(size)
    packed.write(header)
    for start in range(0, len(is_stored), BLOCK_VALUE_COUNT):
        offsets = list_flagged(is_stored[start : start + BLOCK_VALUE_COUNT]) + np.uint32(start)
        packed.write(matrix.take_rows(offsets).get_bytes())
    return memoryview(packed)


def _view_rows(matrix: StoredMatrix, selection: slice) -> StoredMatrix:
    matrix.bits = matrix.bits[selection]
    return matrix


def _unpack_rows(
    matrix: StoredMatrix, packed: Buffer | None, row_count: int, selection: slice
) -> StoredMatrix:
    """Overwrite what `packed` stores of `matrix`, which is `selection` of `row_count` rows."""
    if packed is not None:
        reader = PayloadReader(packed)
        is_stored = read_flags(reader, row_count)
        shape = int(np.count_nonzero(is_stored)), matrix.bits.shape[1]
        stored = _read_matrix(reader, shape, matrix.is_bfloat16).bits
        start = np.count_nonzero(is_stored[: selection.start or 0])
        offsets = list_flagged(is_stored[selection])
        matrix.bits[offsets] = stored[start : start + len(offsets)]
        reader.check_consumed()
    return matrix


def _ensure_writable(data: Buffer) -> Buffer:
    return bytearray(data) if memoryview(data).readonly else data
