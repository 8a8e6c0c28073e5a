"""Finds comparisons that succeed in the engine, but not with their apparent meaning."""

import re
from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.sql.analysis import list_comparisons
from scatterfit.config.sql.syntax import Expression
from scatterfit.data.arrow.columns import STRING_TYPES, ColumnTypeError
from scatterfit.data.arrow.expressions.conversion import decode_strings, get_value_type
from scatterfit.data.arrow.expressions.queries import TypedArray

_ISO_DATE = r"^\d{4}-\d\d-\d\d"
_ISO_PREFIX = re.compile(r"\d{4}-\d\d(-\d\d|$)")
_MONTH_NAME = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
_ANY_DATE = (
    r"^(\d{1,4}[-/._ ]\d\d?[-/._ ]\d"  # 03/17/2026
    r"|(19|20)\d\d[01]\d[0-3]\d"  # 20260317
    r"|[12]\d{9}(\d{3})*(\.\d*)?$"  # Since the Unix epoch.
    rf"|([a-z]+,? )?(\d\d?[-/. ]*{_MONTH_NAME}|{_MONTH_NAME})[-/., ]+\d)"  # Tue, 17 Mar 2026
)
_OFFSET_TIME = re.compile(rf"{_ISO_DATE}[T ][\d:.]+ ?[+-][0:]*[1-9][\d:]*")


def has_numeric_comparison(expression: Expression, name: str) -> bool:
    """Return whether `expression` orders the number `name`, or compares it with a date."""
    return any(
        is_ordering or any(map(_ISO_PREFIX.match, strings))
        for index, is_ordering, strings in list_comparisons(expression.sql)
        if expression.column_names[index] == name
    )


def check_date_comparisons(expression: Expression, arguments: Sequence[TypedArray]) -> None:
    """Raise `ColumnTypeError` if a literal date meets a column that cannot be compared with it."""
    for index, _, strings in list_comparisons(expression.sql):
        name = expression.column_names[index]
        array = arguments[index].array
        is_local_time = pa.types.is_timestamp(array.type) and array.type.tz is None
        for literal in strings:
            if get_value_type(array) in STRING_TYPES:
                _check_date_notation(name, array, literal)
            elif is_local_time and _OFFSET_TIME.fullmatch(literal):
                raise ColumnTypeError(
                    f"column {name!r} has no time zone, so the offset of {literal!r} would be "
                    'ignored; remove it, or give the column the type "timestamp" if it is in UTC'
                )


def _check_date_notation(name: str, array: pa.Array, literal: str) -> None:
    """Refuse dates of which either the values or the literal, but not both, follow ISO 8601."""
    is_iso_literal = bool(_ISO_PREFIX.match(literal))
    if not (is_iso_literal or re.match(_ANY_DATE, literal, re.IGNORECASE)):
        return
    values = decode_strings(array.unique())
    is_date = pc.match_substring_regex(values, _ANY_DATE, ignore_case=True)
    is_other = pc.not_equal(pc.match_substring_regex(values, _ISO_DATE), is_iso_literal)
    if len(values := values.filter(pc.and_(is_date, is_other))):
        raise ColumnTypeError(
            f"{values[0].as_py()!r:.40} in column {name!r} and the date {literal!r:.40} have "
            "different notations, and would be compared as strings; write the date as the column "
            "does, or parse the column with strptime"
        )
