"""How the result of a checked expression depends on its columns, which are given by index."""

from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

from scatterfit.config.sql.trees import (
    Node,
    format_tree,
    get_function_name,
    iterate_nodes,
    list_children,
    parse_tree,
)

_RELATING_FUNCTIONS = (
    *("-", "array_contains", "array_has", "array_has_any", "array_position", "contains"),
    *("date_diff", "date_sub", "datediff", "datesub", "list_contains", "list_has"),
    *("list_has_any", "list_position", "list_transform", "map_contains"),
)


class Conjunct(NamedTuple):
    """One operand of the outermost AND of a filter."""

    sql: str
    column_indices: frozenset[int]
    strict_indices: frozenset[int]
    """Columns that make the result null whenever they are null."""


@lru_cache(maxsize=64)
def list_conjuncts(sql: str) -> list[Conjunct]:
    """Return the conditions that must all be true for `sql` to be true."""
    return [
        Conjunct(format_tree(node), _find_columns(node), _find_strict_columns(node))
        for node in _split_conjunction(parse_tree(sql))
    ]


def list_column_groups(sql: str) -> list[list[int]]:
    """Return each column of `sql` alone, or with those that it is compared with."""
    return [sorted(group) for group in _iterate_groups(parse_tree(sql))]


def _split_conjunction(node: Node) -> Iterator[Node]:
    if node["type"] != "CONJUNCTION_AND":
        yield node
        return
    for child in list_children(node):
        yield from _split_conjunction(child)


def _find_columns(root: Node) -> frozenset[int]:
    names = (node["column_names"][0] for node in iterate_nodes(root) if "column_names" in node)
    return frozenset(int(name[1:]) for name in names if name.startswith("c"))


def _find_strict_columns(node: Node) -> frozenset[int]:
    if node["class"] == "COLUMN_REF":
        return _find_columns(node)
    children = list_children(node)
    if node["type"] in ("COMPARE_IN", "COMPARE_NOT_IN", "COMPARE_BETWEEN"):
        return _find_strict_columns(children[0])
    is_strict = (
        node["type"] in ("OPERATOR_NOT", "OPERATOR_CAST")
        or (node["class"] == "COMPARISON" and "DISTINCT" not in node["type"])
        or (node.get("is_operator") and get_function_name(node) != "||")
    )
    return frozenset().union(*map(_find_strict_columns, children if is_strict else []))


def _iterate_groups(node: Node) -> Iterator[frozenset[int]]:
    children = list_children(node)
    is_relation = node["type"].startswith("COMPARE_") or (
        get_function_name(node) in _RELATING_FUNCTIONS
    )
    operand_count = sum(bool(_find_columns(child)) for child in children)
    if node["class"] == "COLUMN_REF" or (is_relation and operand_count > 1):
        yield _find_columns(node)
        return
    for child in children:
        yield from _iterate_groups(child)
