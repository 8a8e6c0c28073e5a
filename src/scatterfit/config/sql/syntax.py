"""Parses one expression, and accepts it only if every node is on the allowlist.

The engine never runs a user's text. It runs SQL that it has generated from the checked tree, in
which the columns are `c0`, `c1` and so on.
"""

import json
import re
from collections.abc import Iterator
from functools import lru_cache
from typing import Any, NamedTuple

import duckdb

from scatterfit.config.sql import allowlist
from scatterfit.config.sql.database import open_connection

MAX_EXPRESSION_LENGTH = 4096
MAX_EXPRESSION_DEPTH = 32
MIN_VALUE_SIZE = 16
"""The bytes that the engine holds for any value."""

_Node = dict[str, Any]
_TOKEN = re.compile(rb"\w+|.", re.DOTALL)


class Expression(NamedTuple):
    """A checked expression. Evaluating it takes at most `constant_size` bytes for a row, plus the
    size of each column's value times that column's growth factor."""

    sql: str
    column_names: tuple[str, ...]
    """The names of `c0`, `c1` and so on. A struct field is a path with dots."""
    growth_factors: tuple[int, ...]
    constant_size: int


@lru_cache(maxsize=1024)
def parse_expression(text: str) -> Expression:
    """Return the checked form of `text`, or raise `ValueError` with the cause."""
    if len(text) > MAX_EXPRESSION_LENGTH:
        raise ValueError(f"{len(text)} characters exceed the limit of {MAX_EXPRESSION_LENGTH}")
    if "\0" in text:
        raise ValueError("the character NUL is not allowed")
    _check_case_operands(text)
    document = _parse_select(text)
    statements = document["statements"]
    nodes = statements[0]["node"].get("select_list", []) if statements else []
    if len(nodes) != 1 or nodes[0]["alias"] or document != _build_select(nodes[0]):
        raise ValueError("expected one expression, without an alias, a clause or a statement")
    checker = _TreeChecker()
    checker.check_node(nodes[0], depth=1, factor=1)
    sql = _call_function("json_deserialize_sql", json.dumps(document)).removeprefix("SELECT ")
    factors = checker.growth_factors
    return Expression(sql, tuple(factors), tuple(factors.values()), checker.constant_size)


class _TreeChecker:
    """Checks a tree, renames its columns, and adds up how much each leaf can grow."""

    def __init__(self) -> None:
        self.growth_factors: dict[str, int] = {}
        self.constant_size = 0

    def check_node(self, node: _Node, depth: int, factor: int) -> None:
        """`factor` is the product of the growth factors of the node's ancestors."""
        if depth > MAX_EXPRESSION_DEPTH:
            raise ValueError(f"the nesting exceeds the limit of {MAX_EXPRESSION_DEPTH} levels")
        if node["class"] == "COLUMN_REF":
            name = ".".join(node["column_names"])
            self.growth_factors[name] = self.growth_factors.get(name, 0) + factor
            node["column_names"] = [f"c{list(self.growth_factors).index(name)}"]
        elif node["class"] == "CONSTANT":
            self.constant_size += factor * (MIN_VALUE_SIZE + len(_get_literal(node).encode()))
        else:
            factor *= _get_growth_factor(node)
            for child in _iterate_children(list(node.values())):
                self.check_node(child, depth + 1, factor)
            if node.get("function_name") == "timezone":
                _convert_to_instant(node)


def _get_growth_factor(node: _Node) -> int:
    """Return how much larger than its children a node can be, if it is allowed."""
    kind = node["class"]
    if kind == "FUNCTION":
        return _get_function_growth_factor(node)
    if kind == "CAST":
        is_fixed = node["type_expr"]["type_name"].lower() in allowlist.FIXED_SIZE_TYPE_NAMES
        return 1 if is_fixed else allowlist.CAST_GROWTH_FACTOR
    if kind == "TYPE":
        name = ".".join(node["qualified_name"]["path"]).lower()
        if name not in allowlist.FIXED_SIZE_TYPE_NAMES + allowlist.VARIABLE_SIZE_TYPE_NAMES:
            raise ValueError(f"the type {name!r} is not allowed")
    elif kind not in allowlist.PLAIN_NODE_CLASSES and node["type"] not in allowlist.OPERATOR_TYPES:
        name = node["type"] if kind == "OPERATOR" else kind
        raise ValueError(f"the construct {name.lower()!r} is not allowed")
    # The engine evaluates the operand of BETWEEN twice.
    return 2 if kind == "BETWEEN" else 1


def _get_function_growth_factor(node: _Node) -> int:
    name = ".".join(node["qualified_name"]["path"]).lower()
    if name not in allowlist.FUNCTION_GROWTH_FACTORS:
        raise ValueError(
            f"the function {name!r} is not allowed, because an expression must depend on its row "
            "alone, give the same bits on every CPU and take bounded memory"
        )
    arguments = node["arguments"]
    if any(argument["name"] for argument in arguments):
        raise ValueError(f"the function {name!r} takes no named argument")
    if name in allowlist.REPLACING_FUNCTIONS and len(arguments) > 2:
        replacement = arguments[2]["expression"]
        limit = allowlist.MAX_REPLACEMENT_SIZE
        if replacement["class"] != "CONSTANT" or len(_get_literal(replacement).encode()) > limit:
            raise ValueError(
                f"the replacement in {name!r} must be a literal of up to {limit} bytes"
            )
    return allowlist.FUNCTION_GROWTH_FACTORS[name]


def _convert_to_instant(node: _Node) -> None:
    """Make `x AT TIME ZONE z` the local time of the instant `x`, which is stored without a zone."""
    for argument in node["arguments"][1:]:
        cast = _parse_select("NULL::TIMESTAMPTZ")["statements"][0]["node"]["select_list"][0]
        argument["expression"] = cast | {"child": argument["expression"]}


def _iterate_children(values: list[Any]) -> Iterator[_Node]:
    for value in values:
        if isinstance(value, list):
            yield from _iterate_children(value)
        elif isinstance(value, dict):
            yield from [value] if "class" in value else _iterate_children(list(value.values()))


def _check_case_operands(text: str) -> None:
    """Refuse a CASE in the operand of another. The parser copies an operand for each WHEN, so its
    tree would grow exponentially before any node is checked."""
    source = text.encode()
    depth = 0
    operand_depth = None
    previous = b""
    for offset, _ in duckdb.tokenize(text):
        token = next(_TOKEN.finditer(source, offset))[0].lower()
        depth += (token in (b"(", b"[", b"{")) - (token in (b")", b"]", b"}"))
        if token == b"case" and previous != b".":
            if operand_depth is not None:
                raise ValueError("the operand of CASE must not contain another CASE")
            operand_depth = depth
        elif token == b"when" and previous != b"." and depth == operand_depth:
            operand_depth = None
        previous = token


def _parse_select(text: str) -> _Node:
    """Return the tree of `SELECT text`."""
    document: _Node = json.loads(_call_function("json_serialize_sql", f"SELECT {text}"))
    if document["error"]:
        cause = document["error_message"].split(". Use ")[0]
        raise ValueError(f"invalid expression: {cause}")
    return document


def _build_select(node: _Node) -> _Node:
    document = _parse_select("NULL")
    document["statements"][0]["node"]["select_list"] = [node]
    return document


def _call_function(name: str, argument: str) -> str:
    with open_connection() as connection:
        return str(connection.execute(f"SELECT {name}(?::VARCHAR)", [argument]).fetchall()[0][0])


def _get_literal(node: _Node) -> str:
    return str(node["literal"]["text"])
