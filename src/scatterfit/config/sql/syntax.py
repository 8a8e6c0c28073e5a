"""Parses one expression, and accepts it only if every node is on the allowlist.

The engine never runs a user's text. It runs SQL that it has generated from the checked tree, in
which the columns are `c0`, `c1` and so on.
"""

import re
from functools import lru_cache
from threading import Lock
from typing import NamedTuple

import duckdb

from scatterfit.config.sql import allowlist
from scatterfit.config.sql.trees import (
    Node,
    fill_template,
    format_tree,
    get_function_name,
    get_literal,
    iterate_nodes,
    list_children,
    parse_tree,
    replace_node,
)

MAX_EXPRESSION_LENGTH = 4096
MAX_EXPRESSION_DEPTH = 32
MIN_VALUE_SIZE = 16
"""The bytes that the engine holds for any value."""

_TOKEN = re.compile(rb"\w+|.", re.DOTALL)
_ANY_TEMPLATE = """list_reduce(
    list_transform(coalesce(items, []), lambda __item: comparison), lambda a, b: a OR b, false
)"""
"""`x = ANY(items)` as a function. The engine's own form is a join, which may reorder rows."""

_parser_lock = Lock()


class Expression(NamedTuple):
    """A checked expression. Evaluating it takes about `constant_size` bytes for a row, plus the
    size of each column's value times that column's growth factor."""

    sql: str
    column_names: tuple[str, ...]
    """The names of `c0`, `c1` and so on. A struct field is a path with dots."""
    growth_factors: tuple[int, ...]
    constant_size: int
    needs_time_zone: tuple[bool, ...]
    """False for a column of which only calendar parts are read. The engine computes those several
    times faster from a timestamp without a zone, and in UTC they are equal."""


def parse_expression(text: str) -> Expression:
    """Return the checked form of `text`, or raise `ValueError` with the cause."""
    # Files are opened in many threads at once. Without the lock, each would miss the cache and
    # open a database of its own, which costs a worker ten times the CPU time.
    with _parser_lock:
        return _parse_expression(text)


@lru_cache(maxsize=1024)
def _parse_expression(text: str) -> Expression:
    if len(text) > MAX_EXPRESSION_LENGTH:
        raise ValueError(f"{len(text)} characters exceed the limit of {MAX_EXPRESSION_LENGTH}")
    if "\0" in text:
        raise ValueError("the character NUL is not allowed")
    _check_case_operands(text)
    root = parse_tree(text)
    checker = _TreeChecker()
    checker.check_node(root, None, depth=1, factor=1, parameters=frozenset())
    factors = checker.growth_factors
    needs_time_zone = tuple(name in checker.time_zone_names for name in factors)
    sql = format_tree(root)
    return Expression(
        sql, tuple(factors), tuple(factors.values()), checker.constant_size, needs_time_zone
    )


@lru_cache(maxsize=1024)
def rewrite_for_version_2(sql: str) -> str:
    """Return `sql` such that `x AT TIME ZONE z` takes a timestamp without a zone as UTC."""
    root = parse_tree(sql)
    calls = [node for node in iterate_nodes(root) if get_function_name(node) == "timezone"]
    for argument in (argument for call in calls for argument in call["arguments"][1:]):
        argument["expression"] = fill_template("x::TIMESTAMPTZ", x=argument["expression"])
    return format_tree(root) if calls else sql


class _TreeChecker:
    """Checks a tree, renames its columns, and adds up how much each leaf can grow."""

    def __init__(self) -> None:
        self.growth_factors: dict[str, int] = {}
        self.constant_size = 0
        self.time_zone_names: set[str] = set()

    def check_node(
        self, node: Node, parent: Node | None, depth: int, factor: int, parameters: frozenset[str]
    ) -> None:
        """`factor` is the product of the growth factors of the node's ancestors, and `parameters`
        has the parameter names of the lambdas among them. `parent` skips `date_trunc`, which
        keeps the zone of its argument."""
        if depth > MAX_EXPRESSION_DEPTH:
            raise ValueError(f"the nesting exceeds the limit of {MAX_EXPRESSION_DEPTH} levels")
        _expand_shorthand(node)
        if node["class"] == "COLUMN_REF":
            self._rename_column(node, parent, factor, parameters)
        elif (literal := get_literal(node)) is not None:
            self.constant_size += factor * (MIN_VALUE_SIZE + len(literal.encode()))
        else:
            factor *= _get_growth_factor(node)
            if _is_lambda(node):
                paths = (other.get("column_names") for other in iterate_nodes(node["lhs"]))
                parameters |= {path[0].casefold() for path in paths if path}
            reader = parent if get_function_name(node) == "date_trunc" else node
            for child in list_children(node):
                self.check_node(child, reader, depth + 1, factor, parameters)

    def _rename_column(
        self, node: Node, parent: Node | None, factor: int, parameters: frozenset[str]
    ) -> None:
        first_name, *field_names = node["column_names"]
        if first_name.casefold() in parameters:
            node["column_names"] = [f"p_{first_name}", *field_names]
            return
        name = ".".join(node["column_names"])
        self.growth_factors[name] = self.growth_factors.get(name, 0) + factor
        node["column_names"] = [f"c{list(self.growth_factors).index(name)}"]
        if parent is None or not _reads_calendar_parts(parent):
            self.time_zone_names.add(name)


def _expand_shorthand(node: Node) -> None:
    """Rewrite `x.f()` and `x = ANY(list)` as function calls, and name the fields of a struct."""
    if node["class"] == "FUNCTION":
        *receiver_path, name = node["qualified_name"]["path"]
        if receiver_path:
            receiver = parse_tree("x") | {"column_names": receiver_path}
            arguments = [{"name": "", "expression": receiver}, *node["arguments"]]
            node.update(schema="", catalog="", qualified_name={"path": [name]}, arguments=arguments)
        for argument in node["arguments"] if get_function_name(node) == "struct_pack" else []:
            path = argument["expression"].get("column_names", [""])
            argument["name"] = argument["name"] or path[-1]
    elif node["class"] == "SUBQUERY" and node["subquery_type"] == "ANY":
        calls = node["subquery"]["node"].get("select_list", [])
        if len(calls) != 1 or get_function_name(calls[0]) != "unnest" or not calls[0]["arguments"]:
            return
        expected = parse_tree("x = ANY(y)")["subquery"]["node"] | {"select_list": calls}
        if node["subquery"]["node"] == expected:
            comparison = fill_template("x = __item", x=node["child"])
            comparison["type"] = node["comparison_type"]
            items = calls[0]["arguments"][0]["expression"]
            replace_node(node, fill_template(_ANY_TEMPLATE, items=items, comparison=comparison))


def _is_lambda(node: Node) -> bool:
    """The JSON operator `->` has the same node class."""
    return node.get("syntax_type") == "LAMBDA_KEYWORD"


def _reads_calendar_parts(node: Node) -> bool:
    """Return whether `node` has one value for an instant and for its time in UTC without a zone."""
    name = get_function_name(node)
    if name not in ("date_part", "strftime"):
        return name in allowlist.CALENDAR_FUNCTIONS or _get_cast_type(node) == "date"
    literals = [get_literal(child) for child in list_children(node)]
    return any(text and not re.search("z|julian", text, re.IGNORECASE) for text in literals)


def _get_cast_type(node: Node) -> str | None:
    return node["type_expr"]["type_name"].lower() if node["class"] == "CAST" else None


def _get_growth_factor(node: Node) -> int:
    """Return how much larger than its children a node can be, if it is allowed."""
    kind = node["class"]
    if kind == "FUNCTION":
        return _get_function_growth_factor(node)
    if kind == "CAST":
        is_variable = _get_cast_type(node) in allowlist.VARIABLE_SIZE_TYPE_NAMES
        return allowlist.CAST_GROWTH_FACTOR if is_variable else 1
    if kind == "TYPE":
        if node["type_name"].lower() == "array":
            raise ValueError("an array type with a fixed size is not allowed; cast to a list")
    elif kind not in allowlist.PLAIN_NODE_CLASSES and node["type"] not in allowlist.OPERATOR_TYPES:
        name = node["type"] if kind == "OPERATOR" else kind
        raise ValueError(f"the construct {name.lower()!r} is not allowed")
    if _is_lambda(node):
        return allowlist.LAMBDA_GROWTH_FACTOR
    # The engine evaluates the operand of BETWEEN twice.
    return 2 if kind == "BETWEEN" else 1


def _get_function_growth_factor(node: Node) -> int:
    name = get_function_name(node)
    if name not in allowlist.FUNCTION_GROWTH_FACTORS:
        raise ValueError(
            f"the function {name!r} is not allowed, because an expression must depend on its row "
            "alone and give the same bits on every CPU"
        )
    arguments = [argument["expression"] for argument in node["arguments"]]
    if name.endswith(("_apply", "_filter", "_transform", "_reduce")) and any(
        argument.get("syntax_type") == "SINGLE_ARROW" for argument in arguments[1:]
    ):
        raise ValueError(f"write the lambda of {name!r} as `lambda x: ...` instead of `x -> ...`")
    is_replacing = name in allowlist.REPLACING_FUNCTIONS
    indices = slice(2, 3) if is_replacing else allowlist.SIZE_ARGUMENTS.get(name, slice(0))
    factor = allowlist.FUNCTION_GROWTH_FACTORS[name]
    for literal in map(get_literal, arguments[indices]):
        if literal is None:
            raise ValueError(f"the argument that sets the size of {name!r} must be a literal")
        sizes = [2 + len(literal.encode())] if is_replacing else re.findall(r"\d+", literal)
        factor = max(factor, sum(map(int, sizes)))
    return factor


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
