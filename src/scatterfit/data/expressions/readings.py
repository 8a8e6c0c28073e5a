"""Refuses a comparison whose result depends on a type that no job or file declares."""

from collections.abc import Mapping, Sequence

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.features import InputType
from scatterfit.config.sql.analysis import list_untyped_comparisons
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
    only in orderings, because a test of equality with a string asks for that spelling.
    """
    for sql, indices, is_ordering in list_untyped_comparisons(step.expression.sql):
        names = [step.expression.column_names[index] for index in indices]
        if not all(name in texts for name in names):
            continue
        implied_name = types[names[0]].implied_name
        has_string = "'" in sql or any(types[name].name == "VARCHAR" for name in names)
        if not has_string or (implied_name == "DOUBLE" and not is_ordering):
            continue
        if _have_one_width([texts[name] for name in names], sql.split("'")[1::2]):
            continue
        arrays = [
            _decode_operand(texts[name] if len(names) > 1 else texts[name].unique(), types[name])
            for name in names
        ]
        if (row := _find_differing_row(sql, indices, arrays, implied_name)) >= 0:
            values = (f"{n} = {a[row].as_py()!r:.40}" for n, a in zip(names, arrays, strict=True))
            kind, column_types = _DESCRIPTIONS[implied_name]
            raise InvalidInputError(
                f"{file_name}: {step.key}: for {' and '.join(values)}, a comparison has one result "
                f"{kind} and another as strings; set data.column_types.{names[0]} to "
                f"{column_types}"
            )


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
