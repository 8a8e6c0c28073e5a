"""Finds comparisons that succeed in the engine, but not with their apparent meaning."""

import re
from collections.abc import Collection, Sequence
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.sql.analysis import Comparison, list_comparisons, list_prefix_comparisons
from scatterfit.config.sql.syntax import Expression
from scatterfit.data.arrow.columns import STRING_TYPES, ColumnTypeError
from scatterfit.data.expressions.conversion import NUMBER_PATTERN, decode_strings, get_value_type
from scatterfit.data.expressions.queries import TypedArray, run_query

_ISO_DATE = r"^\d{4}-\d\d-\d\d"
_ISO_TIME = rf"{_ISO_DATE}([T ]\d.*|[T ]|[-_/]\d\d)?$"
_ISO_LITERAL = re.compile(rf"{_ISO_TIME}|\d{{4}}-\d\d$")
_FIRST_TIME = "2000-01-01 00:00:00"
_OTHER_SEPARATORS = {"T": " ", " ": "T"}
_AFTER_YEAR = r"(0[1-9]|1[0-2])((0[1-9]|[12]\d|3[01])(([01]\d|2[0-4])\d*)?)?"
_DATE_WITH_CENTURY = re.compile(rf"(19|20)\d\d{_AFTER_YEAR}")
_MONTH_NAME = (
    "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?"
    "|oct(ober)?|nov(ember)?|dec(ember)?)"
)
_ANY_DATE = (
    r"^ *(\d{1,4}[-/._ ]\d\d?[-/._ ]\d"  # 03/17/2026
    r"|(19|20)\d\d[01]\d[0-3]\d"  # 20260317
    r"|[12]\d{9}(\d{3})*(\.\d*)?$"  # Since the Unix epoch.
    rf"|([a-z]+,? )?(\d\d?[-/. ]*{_MONTH_NAME}|{_MONTH_NAME})[-/., ]+\d)"  # Tue, 17 Mar 2026
)
OTHER_NOTATION = rf"(?i){_ANY_DATE}|^ *-?[1-9]\d{{4,}}(\.\d*)?$"
"""Unless it starts with a year and a hyphen, such a time has no text order with ISO 8601."""
_UNPADDED_DATE = r"^\d{4}/(\d/\d\d?|\d\d/\d)( |$)"
_OFFSET_TIME = re.compile(rf"{_ISO_DATE}[T ][\d:.]+ ?[+-][0:]*[1-9][\d:]*")


def is_invalid_for_numbers(comparison: Comparison) -> bool:
    """Return whether `comparison` has a date, or orders by another literal that is no number."""
    return any(
        _ISO_LITERAL.match(text) or (comparison.is_ordering and not re.match(NUMBER_PATTERN, text))
        for text in comparison.strings
    )


def is_invalid_for_times(comparison: Comparison) -> bool:
    """Return whether `comparison` needs a time where its literal is neither one nor its start."""
    for text in comparison.strings:
        if comparison.is_ordering or re.match(_ISO_DATE, text):
            readings = TypedArray(pa.array([text, text + _FIRST_TIME[len(text) :]]))
            if run_query("TRY_CAST(c0 AS TIMESTAMPTZ) IS NULL", [readings], 2).array.false_count:
                continue
            return True
    return False


def list_column_comparisons(expression: Expression, name: str) -> list[Comparison]:
    """Return the comparisons of `expression` that have the column `name` as an operand."""
    comparisons = list_comparisons(expression.sql)
    return [other for other in comparisons if expression.column_names[other.column_index] == name]


def check_date_comparisons(
    expression: Expression, arguments: Sequence[TypedArray], typed_names: Collection[str]
) -> None:
    """Raise `ColumnTypeError` if a literal date meets a column that cannot be compared with it.

    `typed_names` are the columns whose type only their file declares.
    """
    for index, is_ordering, strings in list_prefix_comparisons(expression.sql):
        array = arguments[index].array
        if get_value_type(array) in STRING_TYPES or pa.types.is_integer(array.type):
            for literal in strings:
                _check_date_notation(expression.column_names[index], array, literal, is_ordering)
    for index, is_ordering, strings in list_comparisons(expression.sql):
        name = expression.column_names[index]
        array = arguments[index].array
        is_local_time = pa.types.is_timestamp(array.type) and array.type.tz is None
        for literal in strings:
            if get_value_type(array) in STRING_TYPES:
                _check_date_notation(name, array, literal, is_ordering, needs_padding=is_ordering)
            elif is_ordering and name in typed_names and pa.types.is_integer(array.type):
                _check_digit_count(name, array, literal)
            elif is_local_time and _OFFSET_TIME.fullmatch(literal):
                raise ColumnTypeError(
                    f"column {name!r} has no time zone, so the offset of {literal!r} would be "
                    'ignored; remove it, or give the column the type "timestamp" if it is in UTC'
                )


def _check_digit_count(name: str, array: pa.Array, literal: str) -> None:
    """Refuse to order 20260228235959 and '20260301' as numbers."""
    lower, upper = map(str, pc.min_max(array).as_py().values())
    are_dates = all(
        _DATE_WITH_CENTURY.fullmatch(text) and len(text) % 2 == 0
        for text in (lower, upper, literal)
    )
    are_dates &= literal[:2] in (lower[:2], upper[:2])  # An identifier may resemble a date.
    if are_dates and len(lower) == len(upper) != len(literal):
        raise ColumnTypeError(
            f"{lower} in column {name!r} and the date {literal!r} have different numbers of "
            "digits, and would be compared as numbers; write the date as the column does"
        )


def _list_texts(array: pa.Array) -> pa.Array:
    """Return the distinct strings or integers of `array` as strings."""
    values = array.unique()
    return values.cast(pa.string()) if pa.types.is_integer(values.type) else decode_strings(values)


def _format_day_pattern(iso_time: str) -> str:
    """Return a pattern that the other notations of a day contain, or "" if it is no day."""
    try:
        time = datetime.fromisoformat(iso_time[:10]).replace(tzinfo=UTC)
    except ValueError:
        return ""
    name = _MONTH_NAME.removeprefix("(").split("|")[time.month - 1][:3]
    month = f"(0?{time.month}|{name}[a-z]*)"
    day = f"0?{time.day}"
    # The first five digits of a Unix time change every 28 hours, and its zone is unknown.
    epochs = "|".join(str(int(time.timestamp()) // 10**5 + offset) for offset in range(-1, 3))
    parts = f"{month}[-/._, ]+{day}|{day}[-/._ ]+{month}|{day}{name}[a-z]*"
    return rf"(?i)^{time:%Y%m%d}|^({epochs})\d{{5}}|(^|\D)({parts})(\D|$)"


def _check_date_notation(
    name: str, array: pa.Array, literal: str, is_ordering: bool, needs_padding: bool = False
) -> None:
    """Refuse dates of which either the values or the literal, but not both, follow ISO 8601.

    A test of equality is wrong only if they are the same day. With `needs_padding`, also refuse
    values such as `2026/3/7`, which sorts after `2026/3/10`.
    """
    if _ISO_LITERAL.match(literal):
        values = _list_texts(array)
        is_other = pc.invert(pc.match_substring_regex(values, _ISO_DATE))
        # On the literal's own day, a space sorts before "T" whatever the time.
        if literal[11:] and (separator := _OTHER_SEPARATORS.get(literal[10])):
            is_other = pc.or_(is_other, pc.starts_with(values, literal[:10] + separator))
        values = values.filter(is_other)
        if not is_ordering:
            day_pattern = _format_day_pattern(literal)
            values = values.filter(pc.match_substring_regex(values, day_pattern))
        pattern = _ANY_DATE
    elif re.match(_ANY_DATE, literal, re.IGNORECASE) and not re.match(_ISO_DATE, literal):
        values = _list_texts(array)
        if not is_ordering:
            values = values.filter(pc.match_substring_regex(values, _ISO_TIME))
            days = pc.utf8_slice_codeunits(values, 0, 10)
            matches = [
                day
                for day in days.unique().to_pylist()
                if re.search(_format_day_pattern(day), literal)
            ]
            values = values.filter(pc.is_in(days, pa.array(matches, days.type)))
        pattern = f"{_ISO_TIME}|{_UNPADDED_DATE}" if needs_padding else _ISO_TIME
    else:
        return
    if len(values := values.filter(pc.match_substring_regex(values, pattern, ignore_case=True))):
        raise ColumnTypeError(
            f"{values[0].as_py()!r:.40} in column {name!r} and the date {literal!r:.40} have "
            "different notations, and would be compared as strings; write the date as the column "
            "does, or parse the column with strptime"
        )
