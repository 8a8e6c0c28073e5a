"""Finds the operations of a checked expression whose result depends on the order of values."""

from copy import deepcopy
from functools import lru_cache
from typing import NamedTuple

from scatterfit.config.sql.scopes import (
    Scope,
    format_in_scope,
    iterate_scoped_nodes,
    list_bindings,
)
from scatterfit.config.sql.trees import (
    Node,
    format_tree,
    get_function_name,
    iterate_nodes,
    list_children,
    parse_tree,
    replace_node,
)

_ORDERING_LIST_FUNCTIONS = (
    *("grade_up", "list_grade_up", "list_max", "list_median", "list_min", "list_reverse_sort"),
    "list_sort",
)
SEARCHING_FUNCTIONS = ("list_contains", "list_has", "list_indexof", "list_position")
"""They test the elements of a list for equality with a value."""
NULL_TESTS = ("OPERATOR_COALESCE", "OPERATOR_IS_NOT_NULL", "OPERATOR_IS_NULL")
_MERGING_OPERATIONS = (
    *("ARRAY_CONSTRUCTOR", "OPERATOR_COALESCE", "greatest", "least", "list_append"),
    *("list_cat", "list_concat", "list_prepend", "list_value"),
)
"""Their result consists of values of any operand."""
_MAPPING_FUNCTIONS = ("apply", "list_apply", "list_reduce", "list_transform", "reduce")
"""Their result consists of values of their lambda."""
_NARROWING_OPERATIONS = (
    *("ARRAY_EXTRACT", "ARRAY_SLICE", "OPERATOR_TRY", "STRUCT_EXTRACT", "flatten", "list_distinct"),
    *("list_element", "list_extract", "list_filter", "list_first", "list_last", "list_reverse"),
    *("list_slice", "ltrim", "nullif", "rtrim", "struct_extract", "trim"),
    *_ORDERING_LIST_FUNCTIONS,
)
"""Their result consists of values of the first operand."""


class Ordering(NamedTuple):
    """An operation that orders only literals and the values of columns."""

    sql: str
    """The operation, with its operands as the columns."""
    operands: tuple[str, ...]
    column_indices: frozenset[int]
    """The columns whose values it orders."""
    is_in_lambda: bool
    """If so, each of `operands` gives the list of its values for the elements of a row."""


@lru_cache(maxsize=1024)
def list_orderings(sql: str) -> list[Ordering]:
    """Omits those of a computed value, such as `x::VARCHAR`, whose type the expression states."""
    orderings = []
    for node, scope in iterate_scoped_nodes(parse_tree(sql)):
        if indices := _merge_sources(_list_ordered_operands(node), scope):
            template = deepcopy(node)
            if get_operation(node).endswith("grade_up"):  # Its result hides which casts are null.
                template |= {
                    "function_name": "list_sort",
                    "qualified_name": {"path": ["list_sort"]},
                }
            operands = []
            for index, operand in enumerate(_list_ordered_operands(template)):
                text = format_tree(operand)
                operands.append(format_in_scope(text, scope) if scope else text)
                replace_node(operand, parse_tree(f"c{index}"))
            orderings.append(Ordering(format_tree(template), tuple(operands), indices, bool(scope)))
    return orderings


@lru_cache(maxsize=1024)
def find_source_columns(sql: str) -> frozenset[int] | None:
    """Return the columns whose values `sql` selects, or None if it computes a value."""
    return _find_sources(parse_tree(sql), ())


def list_compared_operands(node: Node) -> list[Node]:
    """Return the operands that `node` orders or tests for equality."""
    is_comparison = (
        node["type"].startswith("COMPARE_") or get_operation(node) in SEARCHING_FUNCTIONS
    )
    return list_children(node) if is_comparison else _list_ordered_operands(node)


@lru_cache(maxsize=1024)
def has_comparisons(sql: str) -> bool:
    """Return whether any node of `sql` has `list_compared_operands` or is among `NULL_TESTS`."""
    nodes = iterate_nodes(parse_tree(sql))
    return any(list_compared_operands(node) or node["type"] in NULL_TESTS for node in nodes)


def is_ordering(node: Node) -> bool:
    """Return whether the result of `node` depends on the order of its operands."""
    return bool(_list_ordered_operands(node))


def get_operation(node: Node) -> str:
    """Return the type of `node`, or the name of its function with `list_` for `array_`."""
    return get_function_name(node).replace("array_", "list_") or str(node["type"])


def _list_ordered_operands(node: Node) -> list[Node]:
    name = get_operation(node)
    if name in _ORDERING_LIST_FUNCTIONS:
        return list_children(node)[:1]
    orders_all = "THAN" in name or name in ("COMPARE_BETWEEN", "greatest", "least")
    return list_children(node) if orders_all else []


def _find_sources(node: Node, scope: Scope) -> frozenset[int] | None:
    name, children = get_operation(node), list_children(node)
    if node["class"] == "COLUMN_REF":
        column = node["column_names"][0]
        is_column = column.startswith("c")
        return frozenset([int(column[1:])]) if is_column else _find_parameter_sources(column, scope)
    if node["class"] == "CONSTANT":
        return frozenset()
    if name in ("CASE_EXPR", "if"):
        return _merge_sources([*children[1::2], children[-1]], scope)
    if name in _MAPPING_FUNCTIONS and len(children) > 1 and "lhs" in children[1]:
        return _find_sources(children[1]["expr"], (*scope, *list_bindings(node, children[1])))
    if name == "struct_pack" and [a["name"] for a in node["arguments"]] == ["filter", "result"]:
        return _find_sources(children[1], scope)  # The parser's form of `[x for x in y if z]`.
    if name in _NARROWING_OPERATIONS:
        return _merge_sources(children[:1], scope)
    return _merge_sources(children, scope) if name in _MERGING_OPERATIONS else None


def _find_parameter_sources(name: str, scope: Scope) -> frozenset[int] | None:
    for depth in reversed(range(len(scope))):
        names = [parameter["column_names"][0].casefold() for parameter in scope[depth].parameters]
        if name.casefold() in names:
            is_element = name.casefold() == names[0]
            return _find_sources(scope[depth].items, scope[:depth]) if is_element else None
    return None


def _merge_sources(nodes: list[Node], scope: Scope) -> frozenset[int] | None:
    sources = [_find_sources(node, scope) for node in nodes]
    return None if None in sources else frozenset().union(*filter(None, sources))
