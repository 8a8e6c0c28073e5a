"""The messages of the lookups' exchange. journal/lookup-tables.md compares their encodings.

A message is a small Parquet file, with the hashes and times in columns of their own.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.core.buffers import Buffer
from scatterfit.core.lookups import NO_ROW
from scatterfit.data.arrow.columns import STRING_TYPES, view_numbers
from scatterfit.data.arrow.lists import flatten_lists
from scatterfit.data.lookups.keys import HIGH, LOW, MIN_TIME, TIME, Integers, Keys, compute_keys
from scatterfit.data.sources.reading import map_ahead
from scatterfit.preparation.lookups.column_types import concatenate_chunks, normalize_array
from scatterfit.preparation.lookups.loading import TableRows
from scatterfit.preparation.lookups.spec import THREAD_COUNT, LookupInput
from scatterfit.preparation.lookups.table import ROW, LookupTable, wrap_indices

_PACKED_TYPES = {
    kind: pa.struct({f"packed {kind}": pa.large_binary()})
    for kind in (pa.float16(), pa.float32(), pa.float64())
}
_ELEMENT_TYPES = {packed: kind for kind, packed in _PACKED_TYPES.items()}
_INDEX_PREFIX = "index"
"""Begins the names of the integer columns, which have no dictionary."""
_SORTED_NAME = f"{_INDEX_PREFIX}0"


def encode_message(integers: Sequence[Integers], arrays: Sequence[pa.Array] = ()) -> bytes:
    """The first of `integers` is ascending, or at least mostly."""
    columns = {
        f"{_INDEX_PREFIX}{index}": wrap_indices(np.ascontiguousarray(values))
        for index, values in enumerate(integers)
    }
    columns |= {f"column{index}": array for index, array in enumerate(arrays)}
    sink = pa.BufferOutputStream()
    pq.write_table(
        pa.Table.from_arrays(list(columns.values()), list(columns)),
        sink,
        compression="zstd",
        write_statistics=False,
        use_dictionary=[
            path for index, array in enumerate(arrays) for path in _list_repetitive(index, array)
        ],
        column_encoding={
            name: "DELTA_BINARY_PACKED" if name == _SORTED_NAME else "BYTE_STREAM_SPLIT"
            for name in list(columns)[: len(integers)]
        },
    )
    return bytes(sink.getvalue())


def _list_repetitive(index: int, array: pa.Array) -> list[str]:
    """Return the Parquet path of `array`, unless a dictionary of its values would be wasted."""
    kind, path = array.type, f"column{index}"
    while pa.types.is_large_list(kind):
        kind, path = kind.value_type, f"{path}.list.element"
    return [path] if kind in STRING_TYPES or pa.types.is_integer(kind) else []


def decode_message(data: Buffer) -> tuple[list[Integers], list[pa.Array]]:
    """Return the arguments of `encode_message`."""
    table = pq.ParquetFile(pa.BufferReader(pa.py_buffer(data))).read(use_threads=False)
    arrays = [
        column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
        for column in table.columns
    ]
    count = sum(name.startswith(_INDEX_PREFIX) for name in table.column_names)
    return list(map(view_numbers, arrays[:count])), arrays[count:]


def encode_table_rows(rows: TableRows) -> bytes:
    """The owner hashes the keys again. They are usually shorter, and an error can name them."""
    return encode_message([rows.keys[:, TIME]], [*rows.key_arrays, *rows.columns.values()])


def decode_table_rows(data: Buffer, column_names: Sequence[str]) -> TableRows:
    (times,), arrays = decode_message(data)
    arrays = list(map(normalize_array, arrays))
    key_arrays = arrays[: len(arrays) - len(column_names)]
    columns = dict(zip(column_names, arrays[len(key_arrays) :], strict=True))
    return TableRows(compute_keys(key_arrays, times), key_arrays, columns)


def pack_vectors(array: pa.Array) -> pa.Array:
    """Return lists of floats as byte strings, which are gathered and encoded several times faster.

    The result is a struct whose field names the floats' type. Other arrays are unchanged.
    """
    if not (pa.types.is_large_list(array.type) and array.type.value_type in _PACKED_TYPES):
        return array
    offsets, elements = flatten_lists(array)
    if elements.null_count or not len(elements):
        return array
    width = elements.type.byte_width
    buffers = [None, pa.py_buffer(width * (offsets + elements.offset)), elements.buffers()[1]]
    strings = pa.Array.from_buffers(pa.large_binary(), len(array), buffers)
    fields = list(_PACKED_TYPES[elements.type])
    return pa.StructArray.from_arrays([strings], fields=fields, mask=array.is_null())


def _unpack_vectors(array: pa.Array) -> pa.Array:
    """The inverse of `pack_vectors`. Neither copies the floats."""
    if (kind := _ELEMENT_TYPES.get(array.type)) is None:
        return array
    strings = array.field(0)
    _, offset_buffer, data = strings.buffers()
    offsets = np.frombuffer(offset_buffer, np.int64)[strings.offset :][: len(array) + 1]
    offsets = offsets // kind.byte_width
    elements = pa.Array.from_buffers(kind, int(offsets[-1]), [None, data or pa.py_buffer(b"")])
    return pa.LargeListArray.from_arrays(offsets, elements, mask=array.is_null())


def _concatenate_packed(chunks: Sequence[pa.Array]) -> pa.Array:
    """Each owner decides by its own values whether it packs a column."""
    if len({chunk.type for chunk in chunks}) > 1:
        chunks = list(map(_unpack_vectors, chunks))
    return concatenate_chunks(chunks)


class Subset:
    """Sorted versions of a table, each with the mask of the blocks that need it."""

    def __init__(self, keys: Keys, flags: Integers, arrays: Sequence[pa.Array]) -> None:
        """Bit 0 of `flags` marks a miss, whose values are null. The other bits are the mask.

        `arrays` may be results of `pack_vectors`.
        """
        self._keys = keys
        self._flags = flags
        self._arrays = arrays

    @classmethod
    def decode_parts(cls, messages: Sequence[Buffer]) -> "Subset":
        """Return the concatenation of `messages`, whose arrays get a further row that is null."""
        integers, arrays = zip(*map_ahead(decode_message, messages, THREAD_COUNT), strict=True)
        high, low, times, flags = map(np.concatenate, zip(*integers, strict=True))
        chunks = [list(column) for column in zip(*arrays, strict=True)]
        del arrays  # Each column's chunks are freed once it is concatenated.
        del integers
        columns = [_concatenate_packed(chunks.pop(0)) for _ in range(len(chunks))]
        return cls(np.column_stack([high, low, times ^ MIN_TIME]), flags, columns)

    def encode_rows(self) -> bytes:
        """Most versions begin before all rows that need them, so `MIN_TIME` is stored as 0."""
        keys = self._keys
        integers = [keys[:, HIGH], keys[:, LOW], keys[:, TIME] ^ MIN_TIME, self._flags]
        return encode_message(integers, self._arrays)

    def select_block(self, block_index: int) -> "Subset":
        rows = np.flatnonzero(self._flags & (2 << block_index))
        indices = wrap_indices(rows)
        arrays = [array.take(indices) for array in self._arrays]
        return Subset(self._keys.take(rows, axis=0), self._flags.take(rows) & 1, arrays)

    def create_table(self, name: str, table: LookupInput) -> LookupTable:
        """This subset must be a result of `decode_parts`."""
        versions = np.empty((len(self._keys), 4), np.int64)
        versions[:, :ROW] = self._keys
        versions[:, ROW] = np.where(self._flags & 1, NO_ROW, np.arange(len(versions)))
        columns = dict(zip(table.column_names, map(_unpack_vectors, self._arrays), strict=True))
        return LookupTable(name, versions, columns, table.file_format, table.time_kind, True)
