"""The input columns of derived features and crosses, which `importance` combines across rows."""

import threading
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.data.arrow.columns import replace_views
from scatterfit.data.expressions.detection import Origin

MAX_CHUNK_SIZE = 1 << 30
"""Keeps the offsets of a chunk's strings and lists within 32 bits."""

Indices = NDArray[np.int64]


class InputColumns(NamedTuple):
    """Some rows whose files agree in the type and the origin of each column."""

    rows: pa.RecordBatch
    origins: Mapping[str, Origin]


class RecordedInputs:
    """Collects columns while the reader runs, and then returns any rows of them.

    A column can be text in one file and a number in the next, and an expression reads each by its
    own rules. So the rows are kept in one *chunk* for each combination of types and origins.
    """

    def __init__(self, names: Collection[str]) -> None:
        self._names = names
        self._lock = threading.Lock()
        self._parts: dict[object, list[tuple[InputColumns, Indices]]] = {}
        self._row_count = 0
        self._size = 0
        self._chunks: list[InputColumns] = []
        self._chunk_indices = self._row_indices = np.empty(0, np.int64)

    def record_rows(
        self, arrays: Mapping[str, pa.Array], origins: Mapping[str, Origin], rows: Indices
    ) -> Indices:
        """Implements `InputRecorder`."""
        batch = pa.record_batch({name: _take_values(arrays[name], rows) for name in self._names})
        with self._lock:
            indices = np.arange(self._row_count, self._row_count + len(rows))
            self._row_count += len(rows)
            self._size += batch.nbytes
            key = (*batch.schema.types, *origins.items(), self._size // MAX_CHUNK_SIZE)
            self._parts.setdefault(key, []).append((InputColumns(batch, origins), indices))
        return indices

    def finish_recording(self) -> None:
        """Concatenate the parts of each chunk, which `iterate_pairs` requires."""
        self._chunk_indices, self._row_indices = np.empty((2, self._row_count), np.int64)
        while self._parts:
            _, parts = self._parts.popitem()
            indices = np.concatenate([part_indices for _, part_indices in parts])
            self._chunk_indices[indices] = len(self._chunks)
            self._row_indices[indices] = np.arange(len(indices))
            arrays = {
                name: pa.concat_arrays([columns.rows[name] for columns, _ in parts])
                for name in self._names
            }
            self._chunks.append(InputColumns(pa.record_batch(arrays), parts[0][0].origins))

    def iterate_pairs(
        self,
        own_indices: Indices,
        own_names: list[str],
        donor_indices: Indices,
        donor_names: list[str],
    ) -> Iterator[tuple[Indices, InputColumns, InputColumns]]:
        """Divide pairs of rows by their chunks. Yield indices of pairs, and both rows' columns."""
        keys = self._chunk_indices[own_indices] * len(self._chunks)
        keys += self._chunk_indices[donor_indices]
        order = np.argsort(keys, kind="stable")
        for pairs in np.split(order, np.flatnonzero(np.diff(keys[order])) + 1):
            own = self._take_rows(own_indices[pairs], own_names)
            yield pairs, own, self._take_rows(donor_indices[pairs], donor_names)

    def _take_rows(self, indices: Indices, names: list[str]) -> InputColumns:
        rows, origins = self._chunks[self._chunk_indices[indices[0]]]
        return InputColumns(rows.select(names).take(self._row_indices[indices]), origins)


def _take_values(array: pa.Array, rows: Indices) -> pa.Array:
    """Each batch may have its own dictionary, which can be far larger than its rows."""
    array = replace_views(array).take(rows)
    return array.dictionary_decode() if pa.types.is_dictionary(array.type) else array
