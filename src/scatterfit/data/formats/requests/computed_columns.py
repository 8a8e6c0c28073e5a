"""The columns of a request that `hash_request` cannot take from the request itself.

Those are the looked-up and the derived ones, and for each vector whether it is present.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import find_lookup, list_key_names
from scatterfit.config.sql.program import list_input_names
from scatterfit.core.rows import Columns
from scatterfit.data.arrow.columns import ColumnTypeError, view_numbers
from scatterfit.data.arrow.entry_hashes import EntryCache
from scatterfit.data.arrow.row_hashing import HashingContext
from scatterfit.data.arrow.vectors import parse_vectors
from scatterfit.data.formats.frames.conversion import TABLE_NAME
from scatterfit.data.schema import ColumnPath, list_job_steps, list_lookup_columns
from scatterfit.kernels.arrays import Floats, view_read_only
from scatterfit.kernels.decorators import kernel

_STORED_TYPE = pa.large_list(pa.float32())
"""That of a table's vectors, for which `parse_vectors` would take a tenth of a request's time."""


class ComputedColumns(NamedTuple):
    arrays: list[pa.Array]
    """In the order of `list_computed_names`."""
    vector_values: Floats | None


def list_computed_names(config: DataConfig, hashed_names: Sequence[str]) -> list[str]:
    """Return those of `hashed_names` that are computed. `config` has only the joined lookups."""
    return [
        name
        for name in hashed_names
        if name in config.derived or name in config.vectors or find_lookup(config, name)
    ]


class ColumnComputer:
    """Computes the columns `names` for the requests with one set of keys. Thread-safe."""

    def __init__(
        self,
        config: DataConfig,
        columns: Columns,
        sources: Mapping[str, ColumnPath | str],
        names: Sequence[str],
    ) -> None:
        """`config` is a result of `bind_lookups`, and none of its lookups has a derived key."""
        self._names = names
        self._vector_fields = columns.features.vector_fields
        steps = list_job_steps(config, has_label=False)
        lookup_names = list_lookup_columns(config, has_label=False)
        read_names = {*list_input_names(steps), *list_key_names(config, lookup_names)}
        read_names.update(name for name in config.vectors if name not in config.derived)
        self.input_names = [name for name in sources if name in read_names]
        """The columns of the request that `compute_columns` needs."""
        self._attacher = None
        if lookup_names:
            from scatterfit.data.lookups.attachment import LookupAttacher  # Loads its kernels.

            self._attacher = LookupAttacher(config, columns.lookup_tables, False, TABLE_NAME, ())
        self._evaluator = None
        if steps:
            from scatterfit.data.expressions.evaluation import create_evaluator  # Loads DuckDB.

            features = columns.features
            context = HashingContext(
                config, columns, features, False, TABLE_NAME, str, EntryCache()
            )
            formats = self._attacher.formats if self._attacher else {}
            self._evaluator = create_evaluator(steps, context, sources, "parquet", formats)

    def compute_columns(self, inputs: Mapping[str, pa.Array], row_count: int) -> ComputedColumns:
        """Raises `ValueError` or `InvalidInputError` unless all rows are valid."""
        for name, array in inputs.items():  # A struct needs `check_readings`.
            if isinstance(array, pa.ChunkedArray | pa.StructArray) or len(array) != row_count:
                raise ValueError(f"column {name!r} is not a flat array of {row_count} rows")
        arrays = dict(inputs)
        if self._attacher:
            arrays |= self._attacher.look_up_rows(arrays).arrays
        if self._evaluator:
            (result,) = self._evaluator.evaluate_rows(arrays, range(row_count))
            if result.failures:
                raise ValueError("an expression cannot read a row")
            arrays |= result.arrays
        matrices = []
        for field in self._vector_fields:
            matrices.append(_convert_vectors(arrays[field.name], field.vector.length))
            arrays[field.name] = _mark_present_vectors(matrices[-1])
        computed = [_decode_dictionary(arrays[name]) for name in self._names]
        return ComputedColumns(computed, np.hstack(matrices) if matrices else None)


def _convert_vectors(array: pa.Array, length: int) -> Floats:
    if len(array) and array.type == _STORED_TYPE and not (elements := array.flatten()).null_count:
        offsets = np.frombuffer(array.buffers()[1], np.int64, len(array) + 1, 8 * array.offset)
        matrix = np.empty((len(array), length), np.float32)
        if _copy_vectors(view_read_only(offsets), view_read_only(view_numbers(elements)), matrix):
            return matrix
    try:
        matrix, is_valid = parse_vectors(array).create_matrix(length)
    except ColumnTypeError as error:
        raise ValueError(str(error)) from None
    if not is_valid.all():
        raise ValueError(f"a vector does not have {length} finite numbers")
    return matrix


@kernel
def _copy_vectors(offsets: NDArray[np.int64], elements: Floats, matrix: Floats) -> bool:
    """Return False unless each list is empty or a row of finite values, and no null has any."""
    length = matrix.shape[1]
    if offsets[-1] - offsets[0] != len(elements):
        return False
    for row in range(len(matrix)):
        count = offsets[row + 1] - offsets[row]
        if count and count != length:
            return False
        for column in range(length):
            matrix[row, column] = elements[offsets[row] - offsets[0] + column] if count else np.nan
            if count and not np.isfinite(matrix[row, column]):
                return False
    return True


def _mark_present_vectors(matrix: Floats) -> pa.Array:
    """Return 1 or NaN for each row, whose hashes as categories are those of `hash_presence`."""
    flags = np.where(np.isnan(matrix[:, 0]), np.nan, 1.0)
    return pa.Array.from_buffers(pa.float64(), len(flags), [None, pa.py_buffer(flags)])


def _decode_dictionary(array: pa.Array) -> pa.Array:
    return array.dictionary_decode() if isinstance(array, pa.DictionaryArray) else array
