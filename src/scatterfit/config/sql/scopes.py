"""Makes a part of a checked expression an expression of its own, also if it is in a lambda."""

from collections.abc import Iterator
from typing import NamedTuple

from scatterfit.config.sql.trees import (
    Node,
    format_tree,
    get_function_name,
    iterate_nodes,
    list_children,
)


class Binding(NamedTuple):
    """The parameters of a lambda: an element of the list `items`, and optionally its index."""

    items: Node
    parameters: list[Node]
    is_accumulator: bool
    """The first element stands for the accumulator of `list_reduce`."""


Scope = tuple[Binding, ...]
"""Of the lambdas around a node, the outermost first."""


def iterate_scoped_nodes(node: Node, scope: Scope = ()) -> Iterator[tuple[Node, Scope]]:
    """Yield each node after those below it, so that the caller may replace it."""
    for child in list_children(node):
        if child.get("syntax_type") == "LAMBDA_KEYWORD":
            yield from iterate_scoped_nodes(child["expr"], (*scope, *list_bindings(node, child)))
        else:
            yield from iterate_scoped_nodes(child, scope)
    yield node, scope


def list_bindings(call: Node, function: Node) -> list[Binding]:
    """Return what the lambda `function`, which is an argument of `call`, adds to a scope."""
    items = list_children(call)[0]
    parameters = [node for node in iterate_nodes(function["lhs"]) if "column_names" in node]
    if get_function_name(call).endswith("reduce"):
        return [Binding(items, parameters[:1], True), Binding(items, parameters[1:], False)]
    return [Binding(items, parameters, False)]


def format_in_scope(sql: str, scope: Scope) -> str:
    """Return SQL for the list of the values that `sql` has for all elements of `scope`."""
    sql = f"[{sql}]"
    for items, parameters, is_accumulator in reversed(scope):
        source = f"({format_tree(items)}){'[:1]' * is_accumulator}"
        names = ", ".join(map(format_tree, parameters))
        sql = f"flatten(list_transform({source}, lambda {names}: {sql}))"
    return sql
