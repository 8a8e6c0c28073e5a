"""Guesses the role of each column from its name and its type."""

import re
from collections.abc import Iterable, Iterator, Mapping

import pyarrow as pa

from scatterfit.data.arrow.columns import STRING_TYPES
from scatterfit.data.date_notations import find_time_unit, is_date_value, is_time_name
from scatterfit.data.formats.stored_schema import SERIALIZED_LIST_TYPE
from scatterfit.data.schema import fold_name, parse_partitions

FEATURE_ROLES = ("numeric", "categorical", "vectors")
OUTCOME_ROLE = "known only after the impression"
TIME_ROLE = "times (see data.time)"
ROW_ID_ROLE = "row ids (see data.row_id)"

_WORD = re.compile(r"[A-Z]?[a-z0-9]+|[A-Z0-9]+(?![a-z])")
_ROW_IDS = [
    re.compile(r"(impression|row) (uu)?id"),
    re.compile(r"(event )?(uu)?id"),
    re.compile(r"(request|auction) (uu)?id"),
]
"""From the most specific names to those that several rows may share."""
_FRAME_INDEX = re.compile(r"index level 0|")
"""The index of a data frame starts again in each frame, so it is neither an id nor a feature."""
_EVENT_TIME = re.compile(r"((event|impression|click|conversion) )?(time|timestamp|ts)")
_INSTANT = re.compile(r".* (at|timestamp)|(.* )?timestamp (s|ms|us|ns)")
_WEIGHT = re.compile(r"((row|sample|sampling|importance) )?weight")
_OUTCOME = re.compile(
    r"((is|was) )?(click(ed)?|conversion|converted|purchased?|install(ed)?)|conversion value"
)
_QUANTITY = re.compile(
    r"i[0-9]+|(n|num|number|count|total|(days|hours|minutes|seconds) since) .*"
    r"|(.* )?(count|cnt|total|sum|price|amount|cost|bid|age|duration|score|rating"
    r"|clicks|views|impressions|conversions|purchases|orders|visits|sessions"
    r"|days|minutes|seconds)( last)?( [0-9]+ ?[a-z]*| day| week| month| today)?"
)
"""The last group is the period of a count, as in `user_clicks_7d`."""


def collect_fields(file_name: str, schema: pa.Schema) -> dict[str, pa.Field]:
    """Return the partitions and the stored columns by exact name."""
    fields = list(_flatten_fields(schema))
    stored_names = {fold_name(field.name) for field in fields}
    partitions = parse_partitions(file_name)
    keys = [pa.field(key, pa.string()) for key in partitions if fold_name(key) not in stored_names]
    # Without a unit in the key, digits such as 202603 may be an identifier.
    date_names = {
        fold_name(key)
        for key, value in partitions.items()
        if is_date_value(value) and (find_time_unit(key) or value.count("-") > 1)
    }
    return {
        field.name: field.with_type(pa.date32()) if fold_name(field.name) in date_names else field
        for field in [*keys, *fields]
    }


def _flatten_fields(fields: Iterable[pa.Field]) -> Iterator[pa.Field]:
    for field in fields:
        yield from _flatten_fields(field.flatten()) if pa.types.is_struct(field.type) else [field]


def _is_fraction_type(kind: pa.DataType) -> bool:
    return bool(pa.types.is_floating(kind) or pa.types.is_decimal(kind))


def split_words(name: str) -> str:
    return " ".join(_WORD.findall(name)).lower() or name


def is_version(field: pa.Field) -> bool:
    """The strings `2.1` and `2.10` of such a column are two values, even in separate files."""
    kind = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
    return kind in STRING_TYPES and "version" in split_words(field.name).split()


def choose_role(field: pa.Field) -> str:
    """An integer is categorical by default, because binning an identifier loses all of it."""
    words = split_words(field.name)
    kind = field.type
    if kind == SERIALIZED_LIST_TYPE:
        return "serialized lists (split them in data.derived)"
    if pa.types.is_nested(kind):
        if not hasattr(kind, "value_type") or pa.types.is_nested(kind.value_type):
            return "unsupported types"
        return "vectors" if _is_fraction_type(kind.value_type) else "categorical"
    if pa.types.is_null(kind):
        return "unsupported types"
    if pa.types.is_decimal(kind) and kind.scale == 0:
        kind = pa.int64()
    is_cyclic = find_time_unit(field.name) in (None, "hour", "weekday")
    is_time = pa.types.is_timestamp(kind) or pa.types.is_date(kind)
    is_encoded = (pa.types.is_integer(kind) or kind in STRING_TYPES) and _INSTANT.fullmatch(words)
    if is_time or is_encoded or (is_time_name(field.name) and not is_cyclic):
        return TIME_ROLE
    if any(pattern.fullmatch(words) for pattern in (*_ROW_IDS, _FRAME_INDEX)):
        return ROW_ID_ROLE
    if _OUTCOME.fullmatch(words):
        return OUTCOME_ROLE
    if _WEIGHT.fullmatch(words):  # A sampling weight often depends on the label.
        return "weights (see data.weight)"
    is_quantity = pa.types.is_integer(kind) and _QUANTITY.fullmatch(words)
    is_numeric = _is_fraction_type(kind) or is_quantity or pa.types.is_temporal(kind)
    return "numeric" if is_numeric and words.split()[-1:] != ["id"] else "categorical"


def list_row_ids(fields: Mapping[str, pa.Field]) -> list[str]:
    """Return the columns that may identify a row, the most likely one first."""
    names = [name for name, field in fields.items() if choose_role(field) == ROW_ID_ROLE]
    return [name for pattern in _ROW_IDS for name in names if pattern.fullmatch(split_words(name))]


def may_span_rows(row_id: str) -> bool:
    """Return whether a column of this name may have one value in several different rows.

    A bare `id` can be a counter of each server, and a request can have several rows.
    """
    return _ROW_IDS[0].fullmatch(split_words(row_id)) is None


def list_times(fields: Mapping[str, pa.Field]) -> list[str]:
    """Return the columns that may be the time of a record. A date is too coarse for a window."""
    names = [
        name
        for name, field in fields.items()
        if choose_role(field) == TIME_ROLE and not pa.types.is_date(field.type)
    ]
    return [name for name in names if _EVENT_TIME.fullmatch(split_words(name))] or names
