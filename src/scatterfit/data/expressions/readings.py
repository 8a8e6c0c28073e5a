"""Refuses a comparison whose result depends on a type that no job or file declares."""

from collections.abc import Collection, Iterable, Mapping, Sequence

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.features import FeatureSpec, InputType
from scatterfit.config.sql.analysis import list_untyped_comparisons
from scatterfit.config.sql.orderings import Ordering, find_source_columns, list_orderings
from scatterfit.config.sql.program import Step
from scatterfit.data.expressions.conversion import decode_strings
from scatterfit.data.expressions.queries import TypedArray, run_query
from scatterfit.errors import InvalidInputError

_DESCRIPTIONS = {
    "DOUBLE": ("as numbers", '"integer", "float" or "string"'),
    "BOOLEAN": ("as booleans", '"boolean" or "string"'),
    "VARCHAR": ("without the spaces", '"string", or apply trim to the column'),
}


def check_readings(
    step: Step, texts: Mapping[str, pa.Array], types: Mapping[str, InputType], file_name: str
) -> None:
    """Raise `InvalidInputError` if a comparison of `texts` has two results for one row.

    `texts` has the strings of the columns whose type has an `implied_name`. Numbers are checked
    only in orderings, because a test of equality with a string asks for that spelling. Those that
    are read as strings are left to `check_orderings`.
    """
    for sql, indices, is_ordering in list_untyped_comparisons(step.expression.sql):
        names = [step.expression.column_names[index] for index in indices]
        if not all(name in texts for name in names):
            continue
        implied_name = types[names[0]].implied_name
        is_string = any(types[name].name == "VARCHAR" for name in names)
        if implied_name == "DOUBLE" and (is_string or not is_ordering):
            continue
        if not is_string and "'" not in sql:
            continue
        if _have_one_width([texts[name] for name in names], sql.split("'")[1::2]):
            continue
        arrays = [
            _decode_operand(texts[name] if len(names) > 1 else texts[name].unique(), types[name])
            for name in names
        ]
        if (row := _find_differing_row(sql, indices, arrays, implied_name)) >= 0:
            values = (f"{n} = {a[row].as_py()!r:.40}" for n, a in zip(names, arrays, strict=True))
            cause = _describe_readings(values, names[0], types[names[0]])
            raise InvalidInputError(f"{file_name}: {step.key}: {cause}")


def trace_orderings(
    step: Step, steps: Sequence[Step], features: FeatureSpec, typed_names: Collection[str]
) -> dict[Ordering, tuple[str, InputType]]:
    """Return the orderings of `step` whose strings may be numbers, each with such a column.

    One operand among `typed_names` decides the order of all.
    """

    def list_sources(
        reader: Step, indices: Iterable[int] | None
    ) -> list[tuple[str, InputType] | None]:
        """None stands for a value that has a declared type."""
        if indices is None:
            return [None]
        types = features.get_input_types(reader.key, reader.input_names)
        sources: list[tuple[str, InputType] | None] = []
        for index in sorted(indices):
            name = reader.expression.column_names[index]
            if derived := reader.derived_names[index]:
                other = next(other for other in steps if other.name == derived)
                sources += list_sources(other, find_source_columns(other.expression.sql))
            else:
                sources.append(None if name in typed_names else (name, types[name]))
        return sources

    orderings: dict[Ordering, tuple[str, InputType]] = {}
    for ordering in list_orderings(step.expression.sql):
        sources = list_sources(step, ordering.column_indices)
        for name, input_type in filter(None, sources) if all(sources) else ():
            if input_type.implied_name == "DOUBLE" and "VARCHAR" in input_type.name:
                orderings.setdefault(ordering, (name, input_type))
    return orderings


def check_orderings(
    step: Step,
    orderings: Mapping[Ordering, tuple[str, InputType]],
    arguments: Sequence[TypedArray],
    file_name: str,
) -> None:
    """Raise `InvalidInputError` if one of `orderings` has another result on numbers for a row."""
    names = {f"c{index}": name for index, name in enumerate(step.expression.column_names)}
    for ordering, source in orderings.items():
        row_count = len(arguments[0].array)
        try:
            operands = [run_query(sql, arguments, row_count) for sql in ordering.operands]
        except duckdb.Error:  # The expression evaluates an operand only under a condition.
            continue
        if ordering.is_in_lambda:
            operands = [TypedArray(o.array.flatten(), str(o.type_name)[:-2]) for o in operands]
        if (row := _find_reordered_row(ordering.sql, operands)) >= 0:
            values = (
                f"{names.get(sql, 'an operand')} = {operand.array[row].as_py()!r:.40}"
                for sql, operand in zip(ordering.operands, operands, strict=True)
                if not sql.startswith("'")
            )
            raise InvalidInputError(
                f"{file_name}: {step.key}: {_describe_readings(values, *source)}"
            )


def _describe_readings(values: Iterable[str], name: str, input_type: InputType) -> str:
    kind, column_types = _DESCRIPTIONS[input_type.implied_name]
    if input_type.name.startswith("STRUCT"):
        remedy = f"convert the members of {name!r} with TRY_CAST(... AS DOUBLE) or with ::VARCHAR"
    elif input_type.name.endswith("[]"):
        remedy = f'set data.column_types.{name} to "integer[]", "float[]" or "string[]"'
    else:
        remedy = f"set data.column_types.{name} to {column_types}"
    return (
        f"for {' and '.join(values)}, a comparison has one result {kind} and another as strings; "
        f"{remedy}"
    )


def _find_reordered_row(sql: str, operands: Sequence[TypedArray]) -> int:
    """Return the first row for which `sql` differs on strings and on their numbers, or -1."""
    row_count = len(operands[0].array)
    type_names = [str(operand.type_name) for operand in operands]
    if any(name.rstrip("[]") != "VARCHAR" for name in type_names):
        return -1
    if set(type_names) == {"VARCHAR"} and _have_one_width([o.array for o in operands], ()):
        return -1
    casts = [f"TRY_CAST(c0 AS {name.replace('VARCHAR', 'DOUBLE')})" for name in type_names]
    numbers = [run_query(cast, [o], row_count) for cast, o in zip(casts, operands, strict=True)]
    results = [run_query(sql, items, row_count) for items in (operands, numbers)]
    differences = run_query(f"TRY_CAST(c0 AS {results[1].type_name}) <> c1", results, row_count)
    return int(pc.index(differences.array, True).as_py())


def _have_one_width(arrays: Sequence[pa.Array], literals: Sequence[str]) -> bool:
    """Return whether all operands are digits of one width, which have only one order."""
    widths = set(map(len, literals))
    for array in arrays:
        values = array.dictionary if pa.types.is_dictionary(array.type) else array
        strings = values if values.type == pa.large_string() else decode_strings(values)
        if pc.ascii_is_decimal(strings).false_count:
            return False
        widths.update(pc.min_max(pc.binary_length(strings)).as_py().values())
    return len(widths) == 1 and all(map(str.isdecimal, literals))


def _decode_operand(array: pa.Array, input_type: InputType) -> pa.Array:
    strings = decode_strings(array)
    return strings if input_type.name == "VARCHAR" else pc.ascii_trim_whitespace(strings)


def _find_differing_row(
    sql: str, indices: Sequence[int], arrays: Sequence[pa.Array], implied_name: str
) -> int:
    """Return the first row for which `sql` differs on strings and on `implied_name`, or -1."""
    row_count = len(arrays[0])
    results = []
    for cast in ("c0", f"TRY_CAST(trim(c0) AS {implied_name})"):
        arguments = [TypedArray(pa.nulls(row_count))] * (max(indices) + 1)
        for index, array in zip(indices, arrays, strict=True):
            arguments[index] = run_query(cast, [TypedArray(array)], row_count)
        try:
            results.append(run_query(sql, arguments, row_count).array)
        except duckdb.Error:  # A literal rules out this type.
            return -1
    return int(pc.index(pc.not_equal(*results), True).as_py())
