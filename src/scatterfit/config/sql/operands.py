"""What the operations around a column in a checked expression require of its type."""

from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

from scatterfit.config.sql.trees import (
    Node,
    format_tree,
    get_function_name,
    list_children,
    parse_tree,
)

_UNIFYING_OPERATIONS = (
    *("OPERATOR_COALESCE", "ARRAY_CONSTRUCTOR", "CASE_EXPR", "if", "greatest", "least", "nullif"),
    *("list_value", "+", "-", "*", "abs", "round"),
)
"""Their operands have a common type, and their result has one value for 7 and for 7.0."""
_FLOAT_OPERATIONS = (
    *("OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL", "/", "ceil", "ceiling", "floor", "sqrt"),
)
"""Their result has one value and one type for 7 and for 7.0."""
_LOGICAL_OPERATIONS = ("CONJUNCTION_AND", "CONJUNCTION_OR", "OPERATOR_NOT")


class ColumnUse(NamedTuple):
    """One occurrence of a column in an expression."""

    column_index: int
    operand_groups: tuple[str, ...]
    """SQL with the common type of the column and the operands around it, the outermost first."""
    accepts_floats: bool
    """Whether the result is the same if an integer in the column is read as a float."""


@lru_cache(maxsize=256)
def list_column_uses(sql: str, accepts_floats: bool) -> list[ColumnUse]:
    """`accepts_floats` says whether the readers of the result take 7.0 for 7."""
    return list(_iterate_uses(parse_tree(sql), (), accepts_floats))


def _iterate_uses(node: Node, groups: tuple[str, ...], accepts_floats: bool) -> Iterator[ColumnUse]:
    if node["class"] == "COLUMN_REF" and node["column_names"][0].startswith("c"):
        yield ColumnUse(int(node["column_names"][0][1:]), groups, accepts_floats)
    name = get_function_name(node) or node["type"]
    operands = list_children(node)
    if name in ("CASE_EXPR", "if"):
        for condition in operands[:-1:2]:
            yield from _iterate_uses(condition, ("true",), False)
        operands = [*operands[1::2], operands[-1]]
    if name.startswith("COMPARE_"):
        groups = (_format_group(operands),)
        accepts_floats = "THAN" in name or "BETWEEN" in name  # Equality may compare identifiers.
    elif name in _UNIFYING_OPERATIONS:
        groups = (*groups, _format_group(operands))
    else:
        groups = ("true",) if name in _LOGICAL_OPERATIONS else ()
        accepts_floats = name in _FLOAT_OPERATIONS
    for operand in operands:
        yield from _iterate_uses(operand, groups, accepts_floats)


def _format_group(operands: list[Node]) -> str:
    return f"coalesce({', '.join(map(format_tree, operands))})"
