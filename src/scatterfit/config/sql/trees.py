"""Converts between SQL text and DuckDB's syntax trees."""

import json
from collections.abc import Iterable, Iterator
from typing import Any

from scatterfit.config.sql.database import open_connection

Node = dict[str, Any]


def parse_tree(text: str) -> Node:
    """Return the tree of one expression, or raise `ValueError` with the cause."""
    document = _parse_select(text)
    statements = document["statements"]
    nodes: list[Node] = statements[0]["node"].get("select_list", []) if statements else []
    if len(nodes) != 1 or nodes[0]["alias"] or document != _build_select(nodes[0]):
        raise ValueError("expected one expression, without an alias, a clause or a statement")
    return nodes[0]


def format_tree(node: Node) -> str:
    """Return the SQL of the expression `node`."""
    sql = _call_function("json_deserialize_sql", json.dumps(_build_select(node)))
    return sql.removeprefix("SELECT ")


def fill_template(template: str, **arguments: Node) -> Node:
    """Return the tree of `template`, with the columns that `arguments` names replaced."""
    root = parse_tree(template)
    for node in list(iterate_nodes(root)):
        if node["class"] == "COLUMN_REF" and node["column_names"][0] in arguments:
            replace_node(node, arguments[node["column_names"][0]])
    return root


def replace_node(node: Node, replacement: Node) -> None:
    """Overwrite `node` in its tree."""
    content = dict(replacement)
    node.clear()
    node.update(content)


def list_children(node: Node) -> list[Node]:
    """Return the expressions directly below `node`."""
    return list(_find_nodes(node.values()))


def iterate_nodes(node: Node) -> Iterator[Node]:
    """Yield `node` and all expressions below it."""
    yield node
    for child in list_children(node):
        yield from iterate_nodes(child)


def get_function_name(node: Node) -> str:
    """Return the name of the function or operator that `node` calls, or an empty string."""
    return str(node.get("function_name", "")).lower()


def get_literal(node: Node) -> str | None:
    """Return the text of a literal, or None for any other node."""
    return str(node["literal"]["text"]) if node["class"] == "CONSTANT" else None


def _find_nodes(values: Iterable[Any]) -> Iterator[Node]:
    for value in values:
        if isinstance(value, list):
            yield from _find_nodes(value)
        elif isinstance(value, dict):
            yield from [value] if "class" in value else _find_nodes(value.values())


def _parse_select(text: str) -> Node:
    document: Node = json.loads(_call_function("json_serialize_sql", f"SELECT {text}"))
    if document["error"]:
        cause = document["error_message"].split(". Use ")[0]
        raise ValueError(f"invalid expression: {cause}")
    return document


def _build_select(node: Node) -> Node:
    document = _parse_select("NULL")
    document["statements"][0]["node"]["select_list"] = [node]
    return document


def _call_function(name: str, argument: str) -> str:
    with open_connection() as connection:
        return str(connection.execute(f"SELECT {name}(?::VARCHAR)", [argument]).fetchall()[0][0])
