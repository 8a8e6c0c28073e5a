"""Finds comparisons that succeed in the engine, but not with their apparent meaning."""

import re
from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.sql.analysis import (
    Comparison,
    find_text_columns,
    list_comparisons,
    list_prefix_comparisons,
)
from scatterfit.config.sql.syntax import Expression
from scatterfit.data.arrow.columns import STRING_TYPES, ColumnTypeError
from scatterfit.data.arrow.expressions.conversion import decode_strings, get_value_type
from scatterfit.data.arrow.expressions.queries import TypedArray

_ISO_DATE = r"^\d{4}-\d\d-\d\d"
_ISO_TIME = rf"{_ISO_DATE}([T ]\d.*|[T ]|[-_/]\d\d)?$"
_ISO_LITERAL = re.compile(rf"{_ISO_TIME}|\d{{4}}-\d\d$")
_COMPACT_DATE = re.compile(r"(19|20)\d\d([01]\d(\d\d){0,4})?")
_MONTH_NAME = (
    "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?"
    "|oct(ober)?|nov(ember)?|dec(ember)?)"
)
_ANY_DATE = (
    r"^(\d{1,4}[-/._ ]\d\d?[-/._ ]\d"  # 03/17/2026
    r"|(19|20)\d\d[01]\d[0-3]\d"  # 20260317
    r"|[12]\d{9}(\d{3})*(\.\d*)?$"  # Since the Unix epoch.
    rf"|([a-z]+,? )?(\d\d?[-/. ]*{_MONTH_NAME}|{_MONTH_NAME})[-/., ]+\d)"  # Tue, 17 Mar 2026
)
_UNPADDED_DATE = r"^\d{4}/(\d/\d\d?|\d\d/\d)( |$)"
_OFFSET_TIME = re.compile(rf"{_ISO_DATE}[T ][\d:.]+ ?[+-][0:]*[1-9][\d:]*")


def has_numeric_comparison(expression: Expression, name: str, samples: Sequence[pa.Array]) -> bool:
    """Return whether `expression` needs the numeric order of `name`, or compares it with a date.

    Dates of one width, such as 20260317, have the same order as strings.
    """
    comparisons = list_column_comparisons(expression, name)
    if any(_ISO_LITERAL.match(text) for other in comparisons for text in other.strings):
        return True
    if not (orderings := [other for other in comparisons if other.is_ordering]):
        return False
    texts = {text for ordering in orderings for text in ordering.strings}
    for array in samples:
        values = decode_strings(array) if get_value_type(array) in STRING_TYPES else array
        texts.update(map(str, values.drop_null().unique().to_pylist()))
    return len(set(map(len, texts))) > 1 or not all(map(_COMPACT_DATE.fullmatch, texts))


def is_used_as_text(expression: Expression, name: str) -> bool:
    """Return whether `name` is compared only with string literals, or else becomes text."""
    if comparisons := list_column_comparisons(expression, name):
        return all(comparison.strings for comparison in comparisons)
    return name in (expression.column_names[i] for i in find_text_columns(expression.sql))


def list_column_comparisons(expression: Expression, name: str) -> list[Comparison]:
    """Return the comparisons of `expression` that have the column `name` as an operand."""
    comparisons = list_comparisons(expression.sql)
    return [other for other in comparisons if expression.column_names[other.column_index] == name]


def check_date_comparisons(expression: Expression, arguments: Sequence[TypedArray]) -> None:
    """Raise `ColumnTypeError` if a literal date meets a column that cannot be compared with it."""
    for index, _, strings, _ in list_prefix_comparisons(expression.sql):
        array = arguments[index].array
        if get_value_type(array) in STRING_TYPES or pa.types.is_integer(array.type):
            for literal in strings:
                _check_date_notation(expression.column_names[index], array, literal)
    for index, is_ordering, strings, _ in list_comparisons(expression.sql):
        name = expression.column_names[index]
        array = arguments[index].array
        is_local_time = pa.types.is_timestamp(array.type) and array.type.tz is None
        for literal in strings:
            if get_value_type(array) in STRING_TYPES:
                _check_date_notation(name, array, literal, is_ordering)
            elif is_local_time and _OFFSET_TIME.fullmatch(literal):
                raise ColumnTypeError(
                    f"column {name!r} has no time zone, so the offset of {literal!r} would be "
                    'ignored; remove it, or give the column the type "timestamp" if it is in UTC'
                )


def _list_texts(array: pa.Array) -> pa.Array:
    """Return the distinct strings or integers of `array` as strings."""
    values = array.unique()
    return values.cast(pa.string()) if pa.types.is_integer(values.type) else decode_strings(values)


def _check_date_notation(
    name: str, array: pa.Array, literal: str, is_ordering: bool = False
) -> None:
    """Refuse dates of which either the values or the literal, but not both, follow ISO 8601.

    With `is_ordering`, also refuse values such as `2026/3/7`, which sorts after `2026/3/10`.
    """
    if _ISO_LITERAL.match(literal):
        values = _list_texts(array)
        values = values.filter(pc.invert(pc.match_substring_regex(values, _ISO_DATE)))
        pattern = _ANY_DATE
    elif re.match(_ANY_DATE, literal, re.IGNORECASE) and not re.match(_ISO_DATE, literal):
        values = _list_texts(array)
        pattern = f"{_ISO_TIME}|{_UNPADDED_DATE}" if is_ordering else _ISO_TIME
    else:
        return
    if len(values := values.filter(pc.match_substring_regex(values, pattern, ignore_case=True))):
        raise ColumnTypeError(
            f"{values[0].as_py()!r:.40} in column {name!r} and the date {literal!r:.40} have "
            "different notations, and would be compared as strings; write the date as the column "
            "does, or parse the column with strptime"
        )
