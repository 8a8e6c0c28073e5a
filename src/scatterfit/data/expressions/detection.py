"""Finds the SQL type of a column: the one that its source declares, or else that of its text."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, Literal

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.features import InputType, TimeString
from scatterfit.config.sql.analysis import mentions_name
from scatterfit.config.sql.members import MemberRead
from scatterfit.data.arrow.columns import STRING_TYPES, ColumnTypeError
from scatterfit.data.arrow.lists import is_list_type
from scatterfit.data.arrow.maps import flatten_map
from scatterfit.data.expressions.conversion import (
    NUMBER_PATTERN,
    InvalidValuesError,
    convert_column,
    decode_strings,
    decode_tokens,
    get_value_type,
)
from scatterfit.data.expressions.queries import TypedArray, get_type_name, parse_type, run_query

Origin = Literal["declared", "text", "partition", "json"]
"""Where a column comes from. Text is that of a delimited file."""
TEXT_ORIGINS = frozenset(("text", "partition"))

NULL_TYPE = '"NULL"'
"""The type of text that has had no value yet."""

_IMPLIED_PATTERNS = {
    "DOUBLE": NUMBER_PATTERN,
    "BOOLEAN": "(?i)^ *(yes|no) *$",
    "VARCHAR": "^ ",
}
_INTEGER = r"-?(0|[1-9]\d*)"
_DATE = r"\d{4}-\d\d?-\d\d?"
_NUMBER_PATTERNS = {
    "BIGINT": _INTEGER,
    "HUGEINT": r"-?(0|[1-9]\d{0,37})",
    "VARCHAR": _INTEGER,
    "DOUBLE": rf"({_INTEGER}(\.\d*)?|-?\.\d+)(e[+-]?\d+)?|-?inf(inity)?",
    "BOOLEAN": "true|false|t|f",
}
TIME_PATTERNS = {
    "DATE": _DATE,
    "TIMESTAMP": rf"{_DATE}([T ][\d:.]+)?",
    "TIMESTAMP WITH TIME ZONE": rf"{_DATE}.*",
    "TIME": r"([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d+)?",
}
_TIME_START = re.compile(rf"\s*({_DATE}|\d\d:\d\d:)")


def detect_type(array: pa.Array, origin: Origin) -> str:
    """Return the type with which DuckDB reads the values of `array` from their file."""
    kind = get_value_type(array)
    if pa.types.is_map(kind):
        keys, values = (detect_type(entries, origin) for entries in flatten_map(array)[1:])
        return f"MAP({keys}, {values})"
    if is_list_type(kind):
        return f"{detect_type(array.flatten(), origin)}[]"
    if pa.types.is_struct(kind):
        types = [parse_type(detect_type(field, origin)) for field in array.flatten()]
        return str(duckdb.struct_type(dict(zip(kind.names, types, strict=True))))
    if origin != "declared" and kind in STRING_TYPES:
        return _detect_text_type(array, is_quoted=origin == "json" and kind == pa.string())
    if pa.types.is_timestamp(kind) and kind.unit != "ns":
        kind = pa.timestamp("us", kind.tz)
    elif pa.types.is_decimal256(kind):
        kind = pa.decimal128(kind.precision, kind.scale) if kind.precision <= 38 else pa.float64()
    return get_type_name(pa.float32() if kind == pa.float16() else kind)


def detect_implied_type(samples: Sequence[pa.Array]) -> str:
    """Return `InputType.implied_name`: the type that most strings of `samples` may have."""
    strings = pa.chunked_array(samples, pa.large_string())
    for name, pattern in _IMPLIED_PATTERNS.items():
        if (pc.mean(pc.match_substring_regex(strings, pattern)).as_py() or 0) > 0.5:
            return name
    return ""


def has_implied_numbers(samples: Sequence[pa.Array]) -> bool:
    """A placeholder such as `-` may be in most rows, so the distinct strings count too."""
    return "DOUBLE" in map(detect_implied_type, (samples, [texts.unique() for texts in samples]))


def flatten_strings(array: pa.Array) -> pa.Array | None:
    """Return the strings of a column of strings, or of lists of them."""
    while is_list_type(array.type):
        array = array.flatten()
    if get_value_type(array) not in STRING_TYPES:
        return None
    return decode_strings(_remove_invalid_strings(array))


def _remove_invalid_strings(array: pa.Array) -> pa.Array:
    """Invalid UTF-8 has no type. The expression then reports its row as malformed."""
    try:
        decode_strings(array)
    except InvalidValuesError as error:
        return array.filter(~error.is_invalid)
    return array


def detect_structure(arrays: Sequence[pa.Array]) -> str:
    """Return the `json_structure` of the JSON objects in `arrays`, or "" for other values."""
    strings = [texts for array in arrays if (texts := flatten_strings(array)) is not None]
    argument = [TypedArray(pa.concat_arrays(strings or [pa.nulls(0, pa.string())]))]
    try:
        structure = str(run_query("json_group_structure(c0::JSON)", argument, 0).array[0].as_py())
    except duckdb.Error:
        return ""
    return structure if structure.startswith("{") else ""


def parse_objects(arrays: Sequence[pa.Array]) -> list[Any] | None:
    """Return the distinct JSON objects of `arrays`, with the text of each number.

    The result is None for a syntax that only DuckDB accepts.
    """
    strings = [texts for array in arrays if (texts := flatten_strings(array)) is not None]
    texts = pa.chunked_array(strings, pa.large_string()).drop_null().unique().to_pylist()
    decoder = json.JSONDecoder(parse_int=str, parse_float=str, parse_constant=str)
    try:
        return list(map(decoder.decode, texts))
    except (ValueError, RecursionError):
        return None


def detect_time_strings(objects: list[Any]) -> tuple[TimeString, ...]:
    """Return the members of `objects` whose strings would give a column a time type."""
    members: dict[tuple[str, ...], set[str]] = defaultdict(set)
    pending: list[tuple[tuple[str, ...], Any]] = [((), objects)]
    while pending:
        path, value = pending.pop()
        if isinstance(value, dict):
            pending += [((*path, key), member) for key, member in value.items()]
        elif isinstance(value, list):
            pending += [(path, item) for item in value]
        elif isinstance(value, str) and path:
            members[path].add(value)
    times = (
        TimeString(path, _detect_text_type(pa.array(texts, pa.string()), is_quoted=True))
        for path, texts in sorted(members.items())
        if any(map(_TIME_START.match, texts))
    )
    return tuple(time for time in times if time.type_name in TIME_PATTERNS)


def list_structures(
    structure: str, objects: list[Any] | None, sql: str, reads: Sequence[MemberRead]
) -> tuple[list[str], bool]:
    """Return the variants to try of the `structure` of the JSON `objects`, and whether the
    strings of a selected member may be numbers.

    In the first, each member that `reads` select without a cast has the type that its values would
    have as a column. The second keeps the members that `sql` does not name as JSON, because a
    struct cannot hold all objects.
    The next two have DuckDB's types. A time is a string, except in the last variant, which
    functions of times need. A selected member with only nulls adds variants for numbers and one
    for a Boolean.
    """

    numeric_paths = []
    value_kinds = set()

    def detect_members(
        kind: Any, values: list[Any], path: tuple[str, ...], has_all_times: bool, empty_type: str
    ) -> Any:
        if isinstance(kind, dict):
            objects = [value for value in values if isinstance(value, dict)]
            return kind | {
                key: detect_members(
                    kind[key],
                    [o.get(key) for o in objects],
                    (*path, key.casefold()),
                    has_all_times,
                    empty_type,
                )
                for key in kind
                if mentions_name(sql, key)
            }
        if isinstance(kind, list):
            items = [item for value in values if isinstance(value, list) for item in value]
            return [
                detect_members(element, items, path, has_all_times, empty_type) for element in kind
            ]
        is_nested = any(isinstance(value, dict | list) for value in values)
        uses = {
            read.use
            for read in reads
            if read.path == (path[-len(read.path) :] if read.column_index is None else path)
        }
        if "value" in uses and not is_nested:
            value_kinds.add(kind)
            if kind == "NULL" and "string" not in uses:
                return empty_type
        if is_nested or not uses or kind not in ("JSON", "UBIGINT", "VARCHAR"):
            return kind
        if "value" not in uses and kind != "UBIGINT":  # An integer only gets a wider type.
            return kind if uses == {"cast"} else "VARCHAR"
        texts = pa.array([str(value) for value in values if value is not None], pa.string())
        if has_implied_numbers([decode_strings(texts)]):
            numeric_paths.append(path)
        if "string" in uses and kind != "UBIGINT":
            return "VARCHAR"
        name = _detect_text_type(texts, kind == "VARCHAR").replace(NULL_TYPE, "VARCHAR")
        return "VARCHAR" if name in TIME_PATTERNS and not has_all_times else name

    def skip_members(kind: Any) -> Any:
        if not isinstance(kind, dict):
            return list(map(skip_members, kind)) if isinstance(kind, list) else kind
        counts = Counter(map(str.casefold, kind))
        return {
            key: skip_members(kind[key]) if is_named else "JSON"
            for key in kind
            if (is_named := mentions_name(sql, key)) or (key and counts[key.casefold()] == 1)
        }

    sampled = detected = timed = json.loads(structure)
    filled = []
    if objects is not None:
        with suppress(ValueError, RecursionError):
            detected, timed = (
                detect_members(sampled, objects, (), f, "NULL") for f in (False, True)
            )
            # DOUBLE would round an identifier, and BIGINT only refuses a later fraction.
            is_float = value_kinds & {"BIGINT", "DOUBLE", "HUGEINT", "UBIGINT"} == {"DOUBLE"}
            empty_types = ["DOUBLE" if is_float else "BIGINT", "BOOLEAN", "DOUBLE"]
            empty_types *= "NULL" in value_kinds
            filled = [detect_members(sampled, objects, (), False, name) for name in empty_types]
    variants = (detected, skip_members(detected), sampled, skip_members(sampled), timed, *filled)
    return list(dict.fromkeys(map(json.dumps, variants))), bool(numeric_paths)


def has_new_members(sampled: str, detected: str, counts_absent: bool) -> bool:
    """Return whether the structure `detected` has a value where `sampled` has only nulls.

    With `counts_absent`, so does any member that `sampled` lacks.
    """

    def compare_members(old: Any, new: Any) -> bool:
        if isinstance(old, list) and isinstance(new, list):
            return any(map(compare_members, old, new))
        if isinstance(old, dict) and isinstance(new, dict):
            return any(compare_members(old[k], new[k]) if k in old else counts_absent for k in new)
        return bool(old == "NULL" != new)

    return compare_members(*(json.loads(text or NULL_TYPE) for text in (sampled, detected)))


def _detect_text_type(array: pa.Array, is_quoted: bool) -> str:
    strings = decode_tokens(_remove_invalid_strings(array)).drop_null().unique()
    if not len(strings):
        return NULL_TYPE
    for name, pattern in (({} if is_quoted else _NUMBER_PATTERNS) | TIME_PATTERNS).items():
        if not pc.match_substring_regex(strings, f"^({pattern})$", ignore_case=True).false_count:
            try:
                convert_column(strings, InputType(name))
            except ColumnTypeError:
                continue
            return name
    return "VARCHAR"


def convert_structure(structure: str) -> list[str]:
    """Return the struct type of a result of `detect_structure`, if it has one."""
    literal = structure.replace('"UBIGINT"', '"BIGINT"').replace("'", "''")
    try:
        name = run_query(f"from_json('{{}}', '{literal}')", [], 1).type_name
    except duckdb.Error:
        return []
    return [name.replace(NULL_TYPE, "VARCHAR")] if name and name.startswith("STRUCT") else []
