"""Applies the filter and the derived columns to the columns of a batch."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.config.sql.program import Step, list_input_names
from scatterfit.config.sql.syntax import MIN_VALUE_SIZE
from scatterfit.data.arrow.columns import STRING_TYPES, ColumnTypeError
from scatterfit.data.arrow.expressions.conversion import convert_column
from scatterfit.data.arrow.expressions.queries import run_query
from scatterfit.data.arrow.lists import get_list_lengths, is_list_type
from scatterfit.data.arrow.selection import take_rows
from scatterfit.data.features.columns import ExpressionError

MAX_SLICE_SIZE = 128 << 20
"""Rows are evaluated in slices whose size bound is below this. A single row must fit."""

Arrays = Mapping[str, pa.Array]


class EvaluatedRows(NamedTuple):
    """The rows that the filter keeps of consecutive rows."""

    arrays: dict[str, pa.Array]
    """The given columns and the derived ones."""
    row_indices: NDArray[np.int64]
    """The index of each row in the given columns, and then that of the next given row."""


def evaluate_steps(
    steps: Sequence[Step], types: Mapping[str, str], arrays: Arrays, rows: range, file_name: str
) -> Iterator[EvaluatedRows]:
    """Yield the results for `rows` of `arrays`, in at least one slice and in bounded memory.

    `types` has the `ColumnType` of each input. Raises `ExpressionError`.
    """
    columns = {name: array[rows.start : rows.stop] for name, array in arrays.items()}
    value_sizes = {name: _measure_values(columns[name]) for name in list_input_names(steps)}
    step_sizes = [_bound_row_size(step, value_sizes) for step in steps]
    if sum(step_sizes) * len(rows) <= MAX_SLICE_SIZE:
        yield _Evaluation(steps, types, columns, rows, file_name).run_steps()
    elif len(rows) > 1:
        for half in (rows[: len(rows) // 2], rows[len(rows) // 2 :]):
            yield from evaluate_steps(steps, types, arrays, half, file_name)
    else:
        index = step_sizes.index(max(step_sizes))
        cause = f"a row could take {sum(step_sizes)} bytes, more than the limit of {MAX_SLICE_SIZE}"
        raise ExpressionError(f"{file_name}: {steps[index].key}: {cause}", index, {})


class _Evaluation:
    """The state of one slice between two steps."""

    def __init__(
        self,
        steps: Sequence[Step],
        types: Mapping[str, str],
        arrays: Arrays,
        rows: range,
        file_name: str,
    ) -> None:
        self._steps = steps
        self._types = types
        self._file_name = file_name
        self._inputs = arrays
        self._arrays = dict(arrays)
        self._converted: dict[str, pa.Array] = {}
        self._derived: dict[str, pa.Array] = {}
        self._row_indices = np.arange(rows.start, rows.stop + 1)

    def run_steps(self) -> EvaluatedRows:
        for index, step in enumerate(self._steps):
            try:
                self._run_step(step)
            except (ColumnTypeError, duckdb.Error) as error:
                message = f"{self._file_name}: {step.key}: {self._describe_error(step, error)}"
                sample = {name: self._inputs[name] for name in list_input_names(self._steps)}
                raise ExpressionError(message, index, sample) from None
        return EvaluatedRows(self._arrays | self._derived, self._row_indices)

    def _run_step(self, step: Step) -> None:
        arguments = [
            self._convert_input(name) if derived_name is None else self._derived[derived_name]
            for name, derived_name in zip(
                step.expression.column_names, step.derived_names, strict=True
            )
        ]
        result = run_query(step.expression.sql, arguments, len(self._row_indices) - 1)
        if step.name is not None:
            self._derived[step.name] = result
        elif result.type != pa.bool_():
            raise ColumnTypeError(f"the result has the type {result.type}, expected a boolean")
        elif result.true_count < len(result):
            indices = pc.indices_nonzero(result).to_numpy().astype(np.int64)
            self._row_indices = self._row_indices[np.append(indices, -1)]
            self._arrays = take_rows(self._arrays, indices)
            self._derived = take_rows(self._derived, indices)
            self._converted.clear()

    def _convert_input(self, name: str) -> pa.Array:
        if name not in self._types:
            raise ColumnTypeError(f"the feature spec has no type for column {name!r}")
        if name not in self._converted:
            try:
                self._converted[name] = convert_column(self._arrays[name], self._types[name])
            except ColumnTypeError as error:
                raise ColumnTypeError(f"cannot convert column {name!r}: {error}") from None
        return self._converted[name]

    def _describe_error(self, step: Step, error: Exception) -> str:
        # The engine's further lines quote the generated query.
        cause = str(error).partition("\n")[0][:300].removesuffix(".")
        known_names = [name for name in step.input_names if name in self._types]
        types = ", ".join(f"{name!r} as {self._types[name]}" for name in known_names)
        return f"{cause}. It reads {types}; see data.column_types" if types else cause


def _bound_row_size(step: Step, value_sizes: Mapping[str, int]) -> int:
    value_size = max((value_sizes[name] for name in step.input_names), default=0)
    return step.size_bound.growth_factor * value_size + step.size_bound.constant_size


def _measure_values(array: pa.Array) -> int:
    """Return an upper bound on the bytes of one value."""
    if pa.types.is_dictionary(array.type):
        if array.dictionary.type not in STRING_TYPES:
            return MIN_VALUE_SIZE
        sizes = pc.binary_length(array.dictionary.cast(pa.large_binary())).take(array.indices)
    elif array.type in STRING_TYPES:
        sizes = pc.binary_length(array.cast(pa.large_binary()))
    elif is_list_type(array.type):
        length = int(get_list_lengths(array).max(initial=0))
        return MIN_VALUE_SIZE + length * _measure_values(array.flatten())
    else:
        return MIN_VALUE_SIZE
    return MIN_VALUE_SIZE + (pc.max(sizes).as_py() or 0)
