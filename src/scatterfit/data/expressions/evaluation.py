"""Applies the filter and the derived columns to the columns of a batch."""

import dataclasses
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.data import Format
from scatterfit.config.features import FeatureSpec, InputType
from scatterfit.config.sql.analysis import distribute_negations, list_conjuncts, mask_conditions
from scatterfit.config.sql.program import Step, list_input_names
from scatterfit.config.sql.syntax import MIN_VALUE_SIZE, rewrite_for_version_2
from scatterfit.data.arrow.column_selection import filter_rows
from scatterfit.data.arrow.columns import STRING_TYPES, ColumnTypeError
from scatterfit.data.arrow.lists import get_list_lengths, is_list_type
from scatterfit.data.arrow.row_hashing import Arrays, HashingContext, RowFailure
from scatterfit.data.expressions.comparisons import check_date_comparisons
from scatterfit.data.expressions.conversion import (
    InvalidEncodingError,
    InvalidValuesError,
    convert_column,
    get_value_type,
)
from scatterfit.data.expressions.detection import (
    TEXT_ORIGINS,
    Origin,
    detect_structure,
    detect_type,
    has_new_members,
)
from scatterfit.data.expressions.queries import TypedArray, run_query, unify_types
from scatterfit.data.expressions.readings import check_orderings, check_readings, trace_orderings
from scatterfit.data.expressions.time_strings import (
    ColumnTypes,
    MarkedTypes,
    TimeGroup,
    convert_times,
    format_times,
    mark_times,
)
from scatterfit.data.features.columns import ExpressionError
from scatterfit.data.schema import is_optional
from scatterfit.errors import InvalidInputError

MAX_SLICE_SIZE = 128 << 20
"""Rows are evaluated in slices whose size bound is below this. A single row must fit."""

Mask = NDArray[np.bool_]

_OBJECT_TYPES = ("MAP", "STRUCT")
_ORIGINS: dict[Format, Origin] = {"parquet": "declared", "jsonl": "json"}


class EvaluatedRows(NamedTuple):
    """The rows that the filter keeps of consecutive rows."""

    arrays: dict[str, pa.Array]
    """The given columns and the derived ones."""
    row_indices: NDArray[np.int64]
    """The index of each row in the given columns, and then that of the next given row."""
    failures: list[RowFailure]
    """The given rows that are left out because an expression cannot read one of their values."""


@dataclasses.dataclass(frozen=True)
class Evaluator:
    """Evaluates `steps` on the batches of one file or table."""

    steps: Sequence[Step]
    features: FeatureSpec
    file_name: str
    origins: Mapping[str, Origin]
    """For each input column."""
    optional_names: Collection[str]
    """The input columns that the file may lack."""
    added_names: Collection[str] = ()
    """The columns that the file lacks because it is older than they are in its table."""
    skips_malformed_rows: bool = False
    """Whether a malformed row is in `EvaluatedRows.failures`, instead of an `ExpressionError`."""
    checks_readings: bool = False
    """Whether to apply `check_readings`. Serving computes a derived column as training did."""
    typed_names: Collection[str] = ()
    """The input columns whose type the job or the file declares."""

    def evaluate_rows(self, arrays: Arrays, rows: range) -> Iterator[EvaluatedRows]:
        """Yield the results for `rows` of `arrays`, in at least one slice and in bounded memory.

        Raises `ExpressionError` if an expression fails, or if the values contradict the
        provisional types of inspection.
        """
        for state, inputs in self._split_rows(arrays, rows):
            yield self._run_steps(state, inputs)

    def list_filter_outcomes(
        self, arrays: Arrays, row_count: int, absences: Mapping[str, Mask]
    ) -> set[bool | None]:
        """Return the results of the filter, with None if one depends on an absent value.

        `absences` has for some columns which rows lack them. `evaluate_rows` must have succeeded.
        """
        if self.features.is_type_survey:
            return set()
        if all(step.name for step in self.steps):
            return {True}
        outcomes: set[bool | None] = set()
        for state, _ in self._split_rows(arrays, range(row_count)):
            unknowns: dict[str, Mask] = {}
            for step in self.steps:
                types = self.features.get_input_types(step.key, step.input_names)
                sql, arguments = state.bind_step(step, types)
                masks = np.zeros((len(arguments), row_count), np.bool_)
                for index, name in enumerate(step.expression.column_names):
                    derived = step.derived_names[index]
                    masks[index] = unknowns[derived] if derived else absences.get(name, False)
                rows = state.row_indices[:-1]
                if step.name is None:
                    outcomes.update(_evaluate_masked(sql, arguments, masks[:, rows]).to_pylist())
                    break
                state.derived[step.name] = result = run_query(sql, arguments, len(rows))
                unknowns[step.name] = np.logical_or.reduce(masks)
                if result.type_name == "BOOLEAN":
                    is_null = _evaluate_masked(sql, arguments, masks[:, rows]).is_null()
                    unknowns[step.name][rows] &= is_null.to_numpy(zero_copy_only=False)
        return outcomes

    def _split_rows(self, arrays: Arrays, rows: range) -> Iterator[tuple["_Slice", Arrays]]:
        """Yield each slice with its input columns."""
        columns = {name: array[rows.start : rows.stop] for name, array in arrays.items()}
        inputs = {name: columns[name] for name in list_input_names(self.steps)}
        value_sizes = {name: _measure_values(array) for name, array in inputs.items()}
        step_sizes = [_bound_row_size(step, value_sizes) for step in self.steps]
        if sum(step_sizes) * len(rows) <= MAX_SLICE_SIZE:
            yield _Slice(columns, rows, self), inputs
        elif len(rows) > 1:
            for half in (rows[: len(rows) // 2], rows[len(rows) // 2 :]):
                yield from self._split_rows(arrays, half)
        else:
            key = self.steps[step_sizes.index(max(step_sizes))].key
            raise InvalidInputError(
                f"{self.file_name}: {key}: a row could take {sum(step_sizes)} bytes, more than "
                f"the limit of {MAX_SLICE_SIZE}"
            )

    def _run_steps(self, state: "_Slice", inputs: Arrays) -> EvaluatedRows:
        absent_names = {name for name in self.optional_names if inputs[name].type == pa.null()}
        absent_names.update(self.added_names)
        for step in self.steps:
            types = self.features.get_input_types(step.key, step.input_names)
            try:
                if self.features.is_provisional:
                    self._check_sampled_types(step, inputs)
                if self.features.is_type_survey:
                    state.keep_rows(pa.repeat(False, state.row_count))
                    state.derived |= {step.name: TypedArray(pa.nulls(0))} if step.name else {}
                    continue
                sql, arguments = state.bind_step(step, types)
                # Serving computes a derived column as training did, whatever it compares.
                if step.name is None or self.features.is_provisional:
                    expression = step.expression._replace(sql=sql)
                    check_date_comparisons(expression, arguments, _list_typed_names(step, types))
                if self.checks_readings and (texts := state.select_ambiguous_texts(step, types)):
                    check_readings(step, texts, types, self.file_name)
                # `evaluate` cannot declare a type for the derived columns of a trained model.
                if self.checks_readings and not (step.name and self.features.accepts_any_format):
                    orderings = trace_orderings(step, self.steps, self.features, self.typed_names)
                    check_orderings(step, orderings, arguments, self.file_name)
                if step.name is not None:
                    state.derived[step.name] = run_query(sql, arguments, state.row_count)
                    continue
                if absent_names:
                    self._check_absent_columns(step, sql, arguments, absent_names)
                state.keep_rows(_evaluate_condition(sql, arguments, state.row_count))
            except (ColumnTypeError, duckdb.Error, pa.ArrowInvalid) as error:
                sample = {name: (array, self.origins[name]) for name, array in inputs.items()}
                message = f"{self.file_name}: {step.key}: {_describe_error(error, types)}"
                raise ExpressionError(message, sample) from None
        derived = {name: result.array for name, result in state.derived.items()}
        return EvaluatedRows(state.arrays | derived, state.row_indices, state.failures)

    def _check_sampled_types(self, step: Step, inputs: Arrays) -> None:
        """A conversion may succeed although these values would have led to another type."""
        for name in step.direct_input_names:
            sampled = self.features.column_types.get(name)
            detected = detect_type(inputs[name], self.origins[name])
            if sampled is None or unify_types(sampled, detected) != sampled:
                raise ColumnTypeError(f"column {name!r} has the type {detected}")
            if (structure := self.features.object_structures.get(name)) is not None:
                members = detect_structure([inputs[name]])
                if has_new_members(structure, members, self.features.is_type_survey):
                    raise ColumnTypeError(f"column {name!r} has the members {members:.200}")

    def _check_absent_columns(
        self, step: Step, condition: str, arguments: Sequence[TypedArray], absent_names: set[str]
    ) -> None:
        """Refuse a filter that no row of this file can pass, if only the conditions on absent
        columns drop a row."""
        sources = {other.name: set(other.input_names) for other in self.steps}
        columns = zip(step.expression.column_names, step.derived_names, strict=True)
        names = [{name} if derived is None else sources[derived] for name, derived in columns]
        absent = {index for index, inputs in enumerate(names) if inputs and inputs <= absent_names}
        nulls = {i for i in absent if arguments[i].array.null_count == len(arguments[i].array)}
        row_count = len(arguments[0].array) if arguments else 0
        failed_names: set[str] = set()
        other_conditions = ["true"]
        for sql, indices, strict_indices, is_null_test in list_conjuncts(condition):
            if is_null_test and all(names[i].issubset(self.added_names) for i in indices):
                other_conditions.append(sql)
            elif strict_indices & nulls or (
                indices
                and indices <= absent
                and not _evaluate_condition(sql, arguments, row_count).true_count
            ):
                failed_names.update(*(names[index] for index in indices & absent))
            else:
                other_conditions.append(sql)
        remainder = " AND ".join(f"({sql})" for sql in other_conditions)
        if failed_names and _evaluate_condition(remainder, arguments, row_count).true_count:
            name = min(failed_names)
            raise InvalidInputError(
                f"{self.file_name}: data.filter drops every row, because the file lacks the "
                f"optional column {name!r}. Give it a default with coalesce({name}, ...), or "
                "remove such files from the input"
            )


def create_evaluator(
    steps: Sequence[Step],
    context: HashingContext,
    sources: Mapping[str, object],
    file_format: Format,
    lookup_formats: Mapping[str, Format] | None = None,
) -> Evaluator:
    """`sources` has a string for each column that a partition directory gives.

    `lookup_formats` has the format of each looked-up column's table.
    """
    names = list_input_names(steps)
    origins: dict[str, Origin] = {
        name: "partition"
        if isinstance(sources.get(name), str)
        else _ORIGINS.get((lookup_formats or {}).get(name, file_format), "text")
        for name in names
    }
    optional_names = [name for name in names if is_optional(name, context.config)]
    return Evaluator(
        steps,
        context.features,
        context.file_name,
        origins,
        optional_names,
        skips_malformed_rows=True,
        checks_readings=context.has_label,
        typed_names={*context.config.column_types, *(n for n in names if origins[n] == "declared")},
    )


class _Slice:
    """The state of consecutive rows between two steps."""

    def __init__(self, arrays: Arrays, rows: range, evaluator: Evaluator) -> None:
        self.arrays = dict(arrays)
        self._origins = evaluator.origins
        self._skips_rows = evaluator.skips_malformed_rows
        self._is_provisional = evaluator.features.is_provisional
        self._is_exact = evaluator.features.version >= 4
        self.derived: dict[str, TypedArray] = {}
        self.row_indices = np.arange(rows.start, rows.stop + 1)
        self.failures: list[RowFailure] = []
        self._marked_types: dict[str | None, MarkedTypes] = {}
        self._features = evaluator.features
        self._formatted_names: dict[TimeGroup, str] = {}
        """For each group of times that the source stores as timestamps or dates, its column."""
        self._converted: dict[tuple[str, InputType], TypedArray] = {}

    @property
    def row_count(self) -> int:
        return len(self.row_indices) - 1

    def bind_step(self, step: Step, types: Mapping[str, InputType]) -> tuple[str, list[TypedArray]]:
        """Return the SQL of `step` and its arguments, after removing the malformed rows."""
        expression = step.expression
        columns = zip(
            expression.column_names, step.derived_names, expression.needs_time_zone, strict=True
        )
        row_count = self.row_count
        arguments = [
            self.derived[derived] if derived else self._convert_input(name, types, needs_time_zone)
            for name, derived, needs_time_zone in columns
        ]
        if self.row_count < row_count:
            return self.bind_step(step, types)
        if any(input_type.is_version_2 for input_type in types.values()):
            return rewrite_for_version_2(expression.sql), arguments
        return self._convert_times(step, types, arguments), arguments

    def _convert_times(
        self, step: Step, types: Mapping[str, InputType], arguments: Sequence[TypedArray]
    ) -> str:
        """Return the SQL of `step`, and record which strings of its result are times."""
        inputs = zip(step.expression.column_names, step.derived_names, arguments, strict=True)
        columns = tuple(
            ColumnTypes(
                argument.type_name,
                self._marked_types.get(derived, ()) if derived else mark_times(types[name]),
                bool(derived),
            )
            for name, derived, argument in inputs
        )
        if not any(column.marked for column in columns):
            return step.expression.sql
        converted = convert_times(step.expression.sql, columns, bool(self._formatted_names))
        self._marked_types[step.name] = converted.marked
        groups = set(converted.text_groups)
        if self._formatted_names and step.name in _list_text_outputs(self._features):
            groups.update(dict(converted.marked))
        if sources := [name for group, name in self._formatted_names.items() if group in groups]:
            raise ColumnTypeError(
                f"cannot convert column {sources[0]!r}: it has the type "
                "timestamp or date where training had strings, whose text this expression reads"
            )
        return converted.sql

    def select_ambiguous_texts(self, step: Step, types: Mapping[str, InputType]) -> Arrays:
        """Return the input columns of `step` that may be strings or have another type."""
        return {
            name: self.arrays[name]
            for name in step.direct_input_names
            if types[name].implied_name and get_value_type(self.arrays[name]) in STRING_TYPES
        }

    def keep_rows(self, is_kept: pa.Array) -> None:
        if is_kept.true_count == self.row_count:
            return
        indices = pc.indices_nonzero(is_kept).to_numpy().astype(np.int64)
        self.row_indices = self.row_indices[np.append(indices, -1)]
        self.arrays = {name: filter_rows(array, is_kept) for name, array in self.arrays.items()}
        self.derived = {
            name: result._replace(array=result.array.filter(is_kept))
            for name, result in self.derived.items()
        }
        self._converted.clear()

    def _convert_input(
        self, name: str, types: Mapping[str, InputType], needs_time_zone: bool
    ) -> TypedArray:
        if name not in types:
            raise ColumnTypeError(f"the feature spec has no type for column {name!r}")
        input_type = types[name]
        if self._is_exact and self._origins[name] in TEXT_ORIGINS:
            input_type = replace(input_type, is_text=True)
        if input_type.name == "TIMESTAMP WITH TIME ZONE" and not needs_time_zone:
            input_type = replace(input_type, name="TIMESTAMP")
        if (name, input_type) not in self._converted:
            array, groups = format_times(self.arrays[name], input_type)
            self._formatted_names |= dict.fromkeys(groups, name)
            try:
                self._converted[name, input_type] = convert_column(
                    array, input_type, self._is_exact
                )
            except ColumnTypeError as error:
                is_nested = input_type.name.endswith("]") or input_type.name.startswith(
                    _OBJECT_TYPES
                )
                # Inspection revises the type of a member that has an invalid value.
                is_row_error = input_type.name.startswith("STRUCT") and not self._is_provisional
                is_row_error |= not is_nested or isinstance(error, InvalidEncodingError)
                if not (
                    is_row_error and self._skips_rows and isinstance(error, InvalidValuesError)
                ):
                    raise ColumnTypeError(f"cannot convert column {name!r}: {error}") from None
                self._remove_malformed_rows(name, error)
                return self._convert_input(name, types, needs_time_zone)
        return self._converted[name, input_type]

    def _remove_malformed_rows(self, name: str, error: InvalidValuesError) -> None:
        def describe_row(index: int) -> str:
            cause = error.describe_value(index)
            return f"cannot convert column {name!r}: {cause}; see data.column_types"

        self.failures.append(
            RowFailure(self.row_indices[:-1][error.is_invalid], describe_row, [name])
        )
        self.keep_rows(pa.array(~error.is_invalid))


def _list_text_outputs(features: FeatureSpec) -> set[str]:
    """Return the columns whose strings are hashed or written, instead of parsed as times."""
    names = {field.name for field in features.fields if field.kind != "numeric"}
    names.update(features.cross_only_names, features.kept_names)
    return names.union(segment.name for segment in features.segments)


def _list_typed_names(step: Step, types: Mapping[str, InputType]) -> set[str]:
    """Return the columns that are derived, or whose type only their file declares."""
    text_names = (n for n in step.direct_input_names if types[n].is_text or types[n].implied_name)
    return set(step.expression.column_names).difference(text_names)


def _evaluate_condition(sql: str, arguments: Sequence[TypedArray], row_count: int) -> pa.Array:
    """As in a WHERE clause, an operand of AND only sees the rows that passed the earlier ones."""
    sql = distribute_negations(sql)
    return run_query(f"CASE WHEN {sql} THEN true ELSE false END", arguments, row_count).array


def _evaluate_masked(sql: str, arguments: Sequence[TypedArray], is_unknown: Mask) -> pa.Array:
    """`is_unknown` is indexed by argument and row. A result that depends on one is null."""
    masks = [TypedArray(pa.array(mask)) for mask in is_unknown]
    sql = mask_conditions(sql, len(arguments))
    return run_query(sql, [*arguments, *masks], is_unknown.shape[1]).array


def _describe_error(error: Exception, types: Mapping[str, InputType]) -> str:
    # The engine's further lines quote the generated query.
    cause = str(error).partition("\n")[0][:300].removesuffix(".")
    columns = ", ".join(f"{name!r} as {input_type.name}" for name, input_type in types.items())
    return f"{cause}. It reads {columns}; see data.column_types" if columns else cause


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
    elif pa.types.is_map(array.type):
        return _measure_values(array.cast(pa.list_(array.type.field(0))))
    elif pa.types.is_struct(array.type):
        return sum(map(_measure_values, array.flatten()))
    else:
        return MIN_VALUE_SIZE
    return MIN_VALUE_SIZE + (pc.max(sizes).as_py() or 0)
