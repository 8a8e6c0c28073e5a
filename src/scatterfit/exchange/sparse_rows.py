"""Blocks of sparse table rows, for any columns. A payload is a concatenation of blocks.

A block is its entry count and the size of its gaps, the gaps between its ascending row indices,
and its rows: either float32, or the maximum of each field and then one plane per byte of a row.
The gaps and the planes are entropy-coded.
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
import xxhash

from scatterfit.core.buffers import Buffer
from scatterfit.errors import ModelError
from scatterfit.exchange.block_kernels import (
    HEADER_SIZE,
    add_quantized_block,
    decode_indices,
    encode_indices,
    encode_quantized_block,
)
from scatterfit.exchange.columns import ColumnEncodings, EncodingSettings, Kind, count_columns
from scatterfit.exchange.float32_rows import scatter_rows
from scatterfit.kernels.arrays import (
    Bytes,
    Floats,
    Indices,
    check_finite,
    create_non_finite_error,
    view_bytes,
    view_rows,
)
from scatterfit.kernels.pages import map_pages

EMPTY_BLOCK = bytes(HEADER_SIZE)
SHORT_MANTISSA_BIT_COUNTS = {Kind.SIGNED: 2, Kind.NON_NEGATIVE: 0, Kind.VECTOR: 3}
MAX_COPIED_SIZE = 4 * 2**20
"""A payload that turns out larger gets pages of its own, into which its blocks are written."""


def derive_seed(rows: Floats) -> int:
    """Return a positive seed that depends on `rows`, so that no two shards share their dither."""
    return xxhash.xxh3_64_intdigest(rows.data) % 0xFFFFFFFF + 1


class PayloadReader:
    """Consumes a payload from its start."""

    def __init__(self, payload: Buffer) -> None:
        self._data = np.frombuffer(memoryview(payload).toreadonly(), np.uint8)
        self._offset = 0

    def read_bytes(self, size: int) -> Bytes:
        start = self._offset
        self._offset = self._offset + size
        if self._offset > len(self._data):
            raise ModelError(f"a payload of {len(self._data)} bytes is truncated")
        return self._data[start : self._offset]

    def get_unread_bytes(self) -> Bytes:
        return self._data[self._offset :]

    def skip_decoded(self, size: int) -> None:
        """Consume what a kernel has decoded of `get_unread_bytes`. It reports an error as -1."""
        if size < 0:
            raise ModelError(f"a payload of {len(self._data)} bytes is truncated or malformed")
        self._offset += size

    @property
    def is_consumed(self) -> bool:
        return self._offset == len(self._data)

    def check_consumed(self) -> None:
        if not self.is_consumed:
            raise ModelError(f"a payload has {len(self._data)} bytes, expected {self._offset}")


def open_payloads(payloads: Iterable[Buffer]) -> list[PayloadReader]:
    return list(map(PayloadReader, payloads))


def check_consumed(readers: Iterable[PayloadReader]) -> None:
    for reader in readers:
        reader.check_consumed()


class OpenBlock(NamedTuple):
    """A block whose row indices are decoded. Its rows are the next bytes of `reader`."""

    indices: Indices
    reader: PayloadReader


def open_block(row_count: int, reader: PayloadReader) -> OpenBlock:
    return OpenBlock(_read_indices(row_count, reader), reader)


class RowCodec:
    """Encodes and decodes blocks with the columns of `encodings`. Thread-safe."""

    def __init__(self, encodings: ColumnEncodings, settings: EncodingSettings) -> None:
        self.column_count = count_columns(encodings)
        self._is_quantized = settings.is_quantized
        self._bit_count = settings.vector_bit_count
        fields: list[tuple[int, int, int, int]] = []
        starts = accumulate((group.width for group in encodings), initial=0)
        for (kind, width, _), start in zip(encodings, starts, strict=False):
            bit_count = SHORT_MANTISSA_BIT_COUNTS[kind] if settings.has_short_mantissas else 3
            if kind is Kind.VECTOR:
                fields.append((kind, start, width, bit_count))
            else:
                fields += [(kind, column, 1, bit_count) for column in range(start, start + width)]
        self._fields = np.array(fields, np.int64)
        widths = (group.width for group in encodings if group.kind is Kind.VECTOR)
        self._plane_count = len(fields) + sum(-(-width * self._bit_count // 8) for width in widths)

    def encode_block(self, indices: Indices, rows: Floats, seed: int, description: str) -> bytes:
        """Return the block that has `rows` at `indices`.

        Rounding is to the nearest level if `seed` is 0, and otherwise stochastic and unbiased.
        Raises `ModelError`, with `description`, for a non-finite value.
        """
        if not len(indices):
            return EMPTY_BLOCK
        if not self._is_quantized:
            check_finite(rows, description)
            return b"".join((encode_indices(indices).data, view_bytes(rows)))
        columns = np.ascontiguousarray(rows.T)
        block = encode_quantized_block(
            indices, columns, self._fields, self._bit_count, self._plane_count, seed
        )
        if not len(block):
            raise create_non_finite_error(description)
        return block.tobytes()

    def join_blocks(self, blocks: Sequence[range], encode: Callable[[range], bytes]) -> Buffer:
        """Return the payload of `encode(block)` for each range of table rows, called in order."""
        row_size = 1 + (self._plane_count if self._is_quantized else 4 * self.column_count)
        header_size = HEADER_SIZE + 2 * len(self._fields) + row_size  # One byte for each plane.
        max_size = sum(header_size + len(block) * row_size for block in blocks)
        encoded = map(encode, blocks)
        parts: list[bytes] = []
        size = 0
        while size <= MAX_COPIED_SIZE:
            if (part := next(encoded, None)) is None:
                return b"".join(parts)
            parts.append(part)
            size += len(part)
        payload = map_pages(max_size)
        for part in parts:
            payload.write(part)
        parts.clear()
        for part in encoded:
            payload.write(part)
        return memoryview(payload)[: payload.tell()].toreadonly()

    def add_block(self, table: Floats, reader: PayloadReader, is_bfloat16: bool = False) -> None:
        """Add the next block to the first columns of `table`. Raises `ModelError` if invalid.

        With `is_bfloat16`, the sums with a quantized block are rounded to that precision.
        """
        self.add_rows(table, open_block(len(table), reader), is_bfloat16)

    def add_rows(self, table: Floats, block: OpenBlock, is_bfloat16: bool = False) -> None:
        """Like `add_block`. The caller may have replaced the indices by other rows of `table`."""
        indices, reader = block
        if not self._is_quantized:
            scatter_rows(table, indices, self._read_float32_rows(len(indices), reader), True)
        elif len(indices):
            layout = (self._fields, self._bit_count, self._plane_count)
            data = reader.get_unread_bytes()
            reader.skip_decoded(add_quantized_block(table, indices, data, *layout, is_bfloat16))

    def read_float32_block(self, row_count: int, reader: PayloadReader) -> tuple[Indices, Floats]:
        """Return the indices and rows of the next block, which is not quantized."""
        indices = _read_indices(row_count, reader)
        return indices, self._read_float32_rows(len(indices), reader)

    def _read_float32_rows(self, row_count: int, reader: PayloadReader) -> Floats:
        data = reader.read_bytes(4 * row_count * self.column_count)
        return view_rows(data.data, row_count, self.column_count)


def _read_indices(row_count: int, reader: PayloadReader) -> Indices:
    indices, entry_count, size = decode_indices(reader.get_unread_bytes(), row_count)
    reader.skip_decoded(size)
    if len(indices) != entry_count:
        raise ModelError(f"the gaps of a block do not encode {entry_count} row indices")
    if len(indices) and (last_index := indices[-1]) >= row_count:
        raise ModelError(f"a block has row index {last_index} in a range of {row_count} rows")
    return indices
