"""Converts the times of JSON objects at the operations that need a time. Elsewhere they are text.

The engine's binder finds those operands. It sees such a time with the type JSON, which stays with a
value through subscripts, lambdas and `coalesce`, but not through a function of strings or a cast.
"""

import re
from collections.abc import Iterator, Sequence
from functools import lru_cache, reduce
from typing import Any, NamedTuple

import duckdb
import pyarrow as pa
from duckdb.sqltypes import DuckDBPyType

from scatterfit.config.features import InputType
from scatterfit.config.sql.allowlist import CALENDAR_FUNCTIONS, TIME_FUNCTIONS
from scatterfit.config.sql.orderings import (
    NULL_TESTS,
    SEARCHING_FUNCTIONS,
    get_operation,
    is_ordering,
    list_compared_operands,
)
from scatterfit.config.sql.scopes import Scope, format_in_scope, iterate_scoped_nodes
from scatterfit.config.sql.trees import (
    Node,
    fill_template,
    format_tree,
    list_children,
    parse_tree,
    replace_node,
)
from scatterfit.data.arrow.columns import replace_view_types, replace_views
from scatterfit.data.arrow.lists import is_list_type
from scatterfit.data.expressions.comparisons import OTHER_NOTATION
from scatterfit.data.expressions.conversion import TIMESTAMP_REWRITES
from scatterfit.data.expressions.empty_columns import bind_type
from scatterfit.data.expressions.queries import parse_type, run_query, unify_types
from scatterfit.data.features.notations import NULL_MARKERS

ISO_FORMAT = "%Y-%m-%dT%H:%M:%S"
"""The engine's error names it if a member's time meets another notation."""

_TIME_OPERATIONS = (*CALENDAR_FUNCTIONS, *TIME_FUNCTIONS.split(), "strftime", "+", "-")
_PARSED_TEXT = reduce(
    lambda sql, rule: f"regexp_replace({sql}, '{rule[0]}', '{rule[1]}')",
    TIMESTAMP_REWRITES,
    "trim(__text)",
)
_INSTANT = f"coalesce(TRY_CAST(__text AS TIMESTAMPTZ), TRY_CAST({_PARSED_TEXT} AS TIMESTAMPTZ))"
_TIME_KEY = rf"""TRY(coalesce(
    strftime({_INSTANT}::TIMESTAMP, '%Y-%m-%dT%H:%M:%S.%f'),
    strftime(DATE '2000-01-01' + TRY_CAST(__text AS TIME), '%H:%M:%S.%f')
)) || rtrim(regexp_extract(__text, '\.\d{{6}}(\d+)', 1), '0')"""
"""A string with the order of the time `__text`, or null if it is no time."""
_NULL_TEXTS = ", ".join(f"'{marker.decode()}'" for marker in (b"", *NULL_MARKERS))
_IS_NULL_TEXT = f"trim(__text) IN ({_NULL_TEXTS})"
_HAS_OTHER_NOTATION = (
    rf"regexp_matches(__text, '{OTHER_NOTATION}') AND NOT regexp_matches(__text, '^ *\d{{4}}-')"
)
_CHECKED_TEXT = f"if({_HAS_OTHER_NOTATION}, strptime(__text, '{ISO_FORMAT}')::VARCHAR, __text)"
"""Fails for a time in another notation, such as epoch seconds. `TRY` cannot contain `error`."""
_SELECTING_FUNCTIONS = {"greatest": "list_max", "least": "list_min"}
_BRANCHING_OPERATIONS = ("CASE_EXPR", "OPERATOR_COALESCE", "if", *_SELECTING_FUNCTIONS)
_COPYING_OPERATIONS = (
    *("CASE_EXPR", "OPERATOR_COALESCE", "OPERATOR_IS_NOT_NULL", "OPERATOR_IS_NULL", "OPERATOR_TRY"),
    *("ARRAY_CONSTRUCTOR", "if", "list_value", "row", "struct_pack"),
)
"""The text of an operand can only become their result, or a part of it."""
_CONTAINER_OPERATIONS = (
    *("ARRAY_EXTRACT", "ARRAY_SLICE", "STRUCT_EXTRACT", "len", "length", "list_apply"),
    *("list_extract", "list_filter", "list_first", "list_last", "list_length", "list_reverse"),
    *("list_transform", "struct_extract"),
    *("apply", "filter", "list_reduce", "reduce"),
)
"""Likewise for the elements and members of their operands."""

_Path = tuple[str, ...]


class TimeGroup(NamedTuple):
    """The strings that have the same time type and the same kind of source."""

    type_name: str
    is_member: bool
    """False for a column of times that another operation reads as strings."""


MarkedTypes = tuple[tuple[TimeGroup, str], ...]
"""For each group that a value contains, the type of that value with JSON for the group."""


class ColumnTypes(NamedTuple):
    """The types of one argument of an expression."""

    name: str | None
    marked: MarkedTypes
    is_derived: bool


@lru_cache(maxsize=1024)
def mark_times(input_type: InputType) -> MarkedTypes:
    """Return the marked types of an input column."""

    def mark_type(kind: DuckDBPyType, path: _Path, group: TimeGroup) -> DuckDBPyType:
        if kind.id == "list":
            return duckdb.list_type(mark_type(_list_members(kind)[0][1], path, group))
        if kind.id == "struct":
            members = _list_members(kind)
            return duckdb.struct_type(
                {key: mark_type(child, (*path, key.casefold()), group) for key, child in members}
            )
        return parse_type("JSON") if groups.get(path) == group else kind

    groups = _find_string_groups(input_type)
    return tuple(
        (group, str(mark_type(parse_type(input_type.name), (), group)))
        for group in sorted(set(groups.values()))
    )


@lru_cache(maxsize=1024)
def _find_string_groups(input_type: InputType) -> dict[_Path, TimeGroup]:
    """Return by case-folded path the `time_strings` that have the type VARCHAR."""

    def iterate_paths(kind: DuckDBPyType, path: _Path) -> Iterator[_Path]:
        if kind.id in ("list", "struct"):
            for key, child in _list_members(kind):
                yield from iterate_paths(child, (*path, key) if kind.id == "struct" else path)
        elif str(kind) == "VARCHAR":
            yield path

    times = input_type.time_strings
    paths = set(iterate_paths(parse_type(input_type.name), ())) if times else ()
    return {
        tuple(map(str.casefold, time.path)): TimeGroup(time.type_name, bool(time.path))
        for time in times
        if time.path in paths
    }


def format_times(array: pa.Array, input_type: InputType) -> tuple[pa.Array, set[TimeGroup]]:
    """Return `array` with strings for the timestamps and dates where training had strings, and the
    groups of those. Their notation in training is unknown."""
    groups = _find_string_groups(input_type)
    formatted = set()

    def replace_type(kind: pa.DataType, path: _Path) -> pa.DataType:
        if is_list_type(kind):
            element = replace_type(kind.value_type, path)
            return kind if element == kind.value_type else pa.large_list(element)
        if pa.types.is_struct(kind):
            fields = (f.with_type(replace_type(f.type, (*path, f.name.casefold()))) for f in kind)
            return pa.struct(fields)
        value_type = kind.value_type if pa.types.is_dictionary(kind) else kind
        if path not in groups or not (pa.types.is_timestamp(value_type) or kind == pa.date32()):
            return kind
        formatted.add(groups[path])
        return pa.large_string()

    target = replace_type(replace_view_types(array.type), ()) if groups else array.type
    return replace_views(array).cast(target) if formatted else array, formatted


class ConvertedExpression(NamedTuple):
    """An expression with the conversions of its times."""

    sql: str
    marked: MarkedTypes
    """Of its result."""
    text_groups: frozenset[TimeGroup]
    """Those whose notation may affect the result, other than as its marked part."""


@lru_cache(maxsize=1024)
def convert_times(
    sql: str, columns: tuple[ColumnTypes, ...], finds_text_groups: bool
) -> ConvertedExpression:
    """Without `finds_text_groups`, which binds every node, `text_groups` is empty."""
    root = parse_tree(sql)
    binder = _Binder(columns)
    text_groups: set[TimeGroup] = set()
    _unmark_literal_fallbacks(root, binder)
    median_ids = set(map(id, _iterate_time_medians(root, binder)))
    time_node_ids = set(map(id, _iterate_time_branchings(root, binder)))
    for node, scope in iterate_scoped_nodes(root):
        name = get_operation(node)
        if id(node) in time_node_ids:
            branches = [(child, binder.bind_node(child, scope)) for child in list_children(node)]
            if any(_has_time_type(operand) for _, operand in branches):
                for child, operand in branches:
                    _convert_argument(child, operand)
        if name in NULL_TESTS:
            _replace_null_markers(node, scope, binder)
        if nodes := list_compared_operands(node):
            operands = [binder.bind_node(other, scope) for other in nodes]
            is_converted = _convert_comparison(node, nodes, operands, id(node) in median_ids)
            has_only_times = all(
                str(o.kind).rstrip("[]") == "VARCHAR" for o in operands if o.marked
            )
            if finds_text_groups and not (is_converted and has_only_times):
                text_groups.update(group for operand in operands for group in operand.marked)
            continue
        if name in _TIME_OPERATIONS and binder.bind_node(node, scope).kind is None:
            for child in list_children(node):
                _convert_argument(child, binder.bind_node(child, scope))
        for child in list_children(node) if finds_text_groups else ():
            operand = binder.bind_node(child, scope)
            is_container = name in _CONTAINER_OPERATIONS and str(operand.kind) != "VARCHAR"
            if not is_container and name not in _COPYING_OPERATIONS:
                text_groups.update(operand.marked)
    marked = tuple((group, str(kind)) for group, kind in binder.bind_node(root, ()).marked.items())
    return ConvertedExpression(format_tree(root), marked, frozenset(text_groups))


class _Operand(NamedTuple):
    kind: DuckDBPyType | None
    """None if the operand is invalid with the types of the columns."""
    marked: dict[TimeGroup, DuckDBPyType]
    has_input_times: bool
    """Whether it depends on an input column with marked types."""


class _Binder:
    def __init__(self, columns: Sequence[ColumnTypes]) -> None:
        self._type_names = [column.name for column in columns]
        self._marked_names = {
            group: [dict(other.marked).get(group, other.name) for other in columns]
            for column in columns
            for group, _ in column.marked
        }
        self._input_names = {
            f"c{index}" for index, c in enumerate(columns) if c.marked and not c.is_derived
        }

    def bind_node(self, node: Node, scope: Scope) -> _Operand:
        sql = f"{format_in_scope(format_tree(node), scope)}[1]"
        if (name := bind_type(sql, self._type_names)) is None:
            return _Operand(None, {}, False)
        names = {group: bind_type(sql, types) for group, types in self._marked_names.items()}
        marked = {group: parse_type(n) for group, n in names.items() if n and n != name}
        has_input_times = not self._input_names.isdisjoint(re.findall(r"\bc\d+\b", sql))
        return _Operand(parse_type(name), marked, has_input_times)


def _iterate_time_branchings(root: Node, binder: _Binder) -> Iterator[Node]:
    """Yield the `_BRANCHING_OPERATIONS` whose result an operation reads as a time."""

    def iterate_branchings(parent: Node) -> Iterator[Node]:
        for child in list_children(parent):
            if get_operation(child) in _BRANCHING_OPERATIONS:
                yield child
                yield from iterate_branchings(child)

    for node, scope in iterate_scoped_nodes(root):
        name, branchings = get_operation(node), list(iterate_branchings(node))
        if name in _TIME_OPERATIONS:
            yield from branchings
        elif branchings and name.startswith("COMPARE_"):
            operands = (binder.bind_node(child, scope) for child in list_children(node))
            yield from branchings if any(map(_has_time_type, operands)) else ()


def _iterate_time_medians(root: Node, binder: _Binder) -> Iterator[Node]:
    """Yield each `list_median` that is an operand of a function or a comparison of times."""
    for node, scope in iterate_scoped_nodes(root):
        name, children = get_operation(node), list_children(node)
        medians = [child for child in children if get_operation(child) == "list_median"]
        if name in _TIME_OPERATIONS and not name.endswith("strptime"):
            yield from medians
        elif medians and name.startswith("COMPARE_"):
            operands = (binder.bind_node(child, scope) for child in children)
            yield from medians if all(map(_is_time, children, operands)) else ()


def _unmark_literal_fallbacks(root: Node, binder: _Binder) -> None:
    """Cast to VARCHAR each branching of times with a literal null marker, which is then text."""
    literals = {f"'{marker.decode()}'" for marker in (b"", *NULL_MARKERS)}
    for node, scope in list(iterate_scoped_nodes(root)):
        if get_operation(node) not in ("CASE_EXPR", "OPERATOR_COALESCE", "if"):
            continue
        if literals.isdisjoint(map(format_tree, list_children(node))):
            continue
        operand = binder.bind_node(node, scope)
        if operand.marked and str(operand.kind) == "VARCHAR":
            replace_node(node, fill_template("(value)::VARCHAR", value=node))


def _replace_null_markers(node: Node, scope: Scope, binder: _Binder) -> None:
    """Make the null test `node` of a member's time agree with its comparisons about `""`."""
    children = list_children(node)
    operands = [binder.bind_node(child, scope) for child in children]
    if not any(group.is_member for operand in operands for group in operand.marked):
        return
    # Without the cast of `_apply_to_text`, the result keeps its marked type.
    template = f"list_transform([value], lambda __text: if({_IS_NULL_TEXT}, NULL, __text))[1]"
    for child, operand in zip(children[:-1] or children, operands, strict=False):
        if operand.marked and str(operand.kind) == "VARCHAR":
            replace_node(child, fill_template(template, value=child))


def _has_time_type(operand: _Operand) -> bool:
    return operand.kind is not None and operand.kind.id.startswith(("date", "time"))


def _convert_comparison(
    node: Node, nodes: list[Node], operands: list[_Operand], is_time_median: bool
) -> bool:
    """Make `node` compare the keys of its operands `nodes`, if all are times and one is a member.

    `greatest` and the functions of lists still return the original strings. The result says
    whether `node` has changed.
    """
    members = [o for o in operands if any(group.is_member for group in o.marked)]
    if not members:
        return False
    if not all(map(_is_time, nodes, operands)):
        if is_ordering(node):  # A test of equality may look for a placeholder such as 01/01/1900.
            for other, operand in zip(nodes, operands, strict=True):
                _insert_notation_check(other, operand)
        return False
    kind, marked = members[0].kind, list(members[0].marked.values())
    assert kind is not None
    name = get_operation(node)
    if name.startswith("COMPARE_"):
        template = _format_key(
            "value", kind, marked, _CHECKED_TEXT if is_ordering(node) else "__text"
        )
        if str(kind) != "VARCHAR" and any(operand.kind != kind for operand in operands):
            return False
        for operand_node in nodes:
            replace_node(operand_node, fill_template(template, value=operand_node))
        return True
    if name in SEARCHING_FUNCTIONS:
        if [str(operand.kind) for operand in operands] != ["VARCHAR[]", "VARCHAR"]:
            return False
        key = _format_key("value", parse_type("VARCHAR"), [parse_type("JSON")], "__text")
        replace_node(nodes[1], fill_template(key, value=nodes[1]))
        template = f"list_transform(items, lambda __item: {key})"
        replace_node(nodes[0], fill_template(template, items=nodes[0], value=parse_tree("__item")))
        return True
    if name in _SELECTING_FUNCTIONS:
        values = parse_tree(f"[{', '.join(map(format_tree, nodes))}]")
        replace_node(node, fill_template(f"{_SELECTING_FUNCTIONS[name]}(items)", items=values))
        nodes = list_children(node)
    elif kind.id == "list":
        kind, *marked = (_list_members(other)[0][1] for other in (kind, *marked))
    else:
        return False
    if is_time_median and str(kind) == "VARCHAR":  # It may lie between two elements.
        template = f"list_transform(items, lambda __item: {_format_cast('__item', members[0])})"
        replace_node(nodes[0], fill_template(template, items=nodes[0]))
        return True
    key = _format_key("__item", kind, marked)
    pair = f"list_transform([{key}], lambda __key: if(__key IS NULL, NULL, row(__key, __item)))[1]"
    pairs = fill_template(f"list_transform(items, lambda __item: {pair})", items=nodes[0])
    replace_node(nodes[0], pairs)
    if name.endswith("sort"):
        replace_node(node, fill_template("list_transform(pairs, lambda p: p[2])", pairs=node))
    elif not name.endswith("grade_up"):
        replace_node(node, fill_template("pair[2]", pair=node))
    return True


def _insert_notation_check(node: Node, operand: _Operand) -> None:
    """Make the string `node`, which is ordered against a member, fail in another notation."""
    if operand.marked or str(operand.kind) != "VARCHAR":
        return
    if node["class"] == "CONSTANT":
        sql = _apply_to_text(_HAS_OTHER_NOTATION, format_tree(node))
        if not run_query(sql, [], 1).array.true_count:
            return
    template = _apply_to_text(_CHECKED_TEXT, "value")
    replace_node(node, fill_template(template, value=node))


def _is_time(node: Node, operand: _Operand) -> bool:
    """A literal such as `2026-03` is no time, and neither is a string that a function computes."""
    if node.get("literal", {}).get("kind") == "STRING":
        sql = _apply_to_text(_TIME_KEY, format_tree(node))
        return not run_query(sql, [], 1).array.null_count
    is_null = operand.kind is not None and operand.kind.id == "null"
    return bool(operand.marked) or is_null or _has_time_type(operand)


def _format_key(
    sql: str, kind: DuckDBPyType, marked: Sequence[DuckDBPyType], text: str = _CHECKED_TEXT
) -> str:
    """Return the sort key of the value `sql`. Any other string than a time or a null marker has
    the key `text`, which applies to `__text`."""
    if all(str(other) == str(kind) for other in marked):
        return sql
    if str(kind) == "VARCHAR":
        key = f"coalesce({_TIME_KEY}, {text})"
        return _apply_to_text(f"if({_IS_NULL_TEXT}, NULL, {key})", sql)
    if kind.id not in ("list", "struct", "tuple"):
        return sql
    children = zip(*([child for _, child in _list_members(t)] for t in (kind, *marked)))  # noqa: B905
    if kind.id == "list":
        element, *others = next(children)
        key = _format_key("__value", element, others, text)
        return f"list_transform({sql}, lambda __value: {key})"
    keys = (
        _format_key(f"struct_extract_at(__value, {index})", member, others, text)
        for index, (member, *others) in enumerate(children, 1)
    )
    key = f"if(__value IS NULL, NULL, row({', '.join(keys)}))"
    return f"list_transform([{sql}], lambda __value: {key})[1]"


def _convert_argument(node: Node, operand: _Operand) -> None:
    """Cast a time of a derived column. For an input column, inference tries a type with times,
    with which an invalid one makes only its row malformed."""
    if operand.has_input_times or str(operand.kind) != "VARCHAR" or not operand.marked:
        return
    replace_node(node, fill_template(_format_cast("value", operand), value=node))


def _format_cast(sql: str, operand: _Operand) -> str:
    """Return the string `sql` as the time type of `operand`."""
    type_name = reduce(unify_types, (group.type_name for group in operand.marked))
    time = "__text" if type_name == "TIME" else f"coalesce({_INSTANT}, __text::TIMESTAMPTZ)"
    return _apply_to_text(f"if({_IS_NULL_TEXT}, NULL, {time}::{type_name})", sql)


def _apply_to_text(template: str, sql: str) -> str:
    """Return `template` with `sql` as `__text`, which the engine then evaluates only once."""
    return f"list_transform([({sql})::VARCHAR], lambda __text: {template})[1]"


def _list_members(kind: DuckDBPyType) -> list[tuple[str, Any]]:
    return list(kind.children)
