"""How the result of a checked expression depends on its columns, which are given by index."""

import re
from collections.abc import Callable, Iterator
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
_SELECTING_FUNCTIONS = ("greatest", "if", "least", "nullif")
_EXTRACTING_FUNCTIONS = (
    *("->>", "array_extract", "element_at", "json_extract", "json_extract_string"),
    *("map_contains", "map_extract", "map_extract_value", "struct_extract"),
)
_VECTOR_FUNCTION = re.compile(
    r"(list|array)_((negative_)?(dot|inner|cross)_product|(cosine_)?distance|cosine_similarity)"
    r"|<->|<=>"
)
_PREFIX_FUNCTIONS = ("left", "ltrim", "rtrim", "trim")
_STRING_TYPE_NAMES = ("char", "string", "text", "varchar")
_JSON_PATH_KEYS = re.compile(r'\$((?:\.(?:[^.\["*\\]+(?=[.\[]|$)|"[^"*\\]+"))*)(.*)', re.DOTALL)


class Comparison(NamedTuple):
    """A comparison that has a column as an operand."""

    column_index: int
    is_ordering: bool
    strings: tuple[str, ...]
    """The other operands that are string literals."""


class Conjunct(NamedTuple):
    """One operand of the outermost AND of a filter."""

    sql: str
    column_indices: frozenset[int]
    strict_indices: frozenset[int]
    """Columns that make the result null whenever they are null."""
    is_null_test: bool
    """Whether it is `... IS NOT NULL`."""


@lru_cache(maxsize=64)
def list_conjuncts(sql: str) -> list[Conjunct]:
    """Return the conditions that must all be true for `sql` to be true."""
    return [
        Conjunct(
            format_tree(node),
            _find_columns(node),
            _find_strict_columns(node),
            node["type"] == "OPERATOR_IS_NOT_NULL",
        )
        for node in _split_conjunction(parse_tree(sql))
    ]


def split_conditions(text: str) -> tuple[str, list[str]]:
    """Return the outermost AND or OR of a job's filter and its operands, or "" and no operand."""
    root = parse_tree(text)
    if root["class"] != "CONJUNCTION":
        return "", []
    return root["type"].removeprefix("CONJUNCTION_"), list(map(format_tree, list_children(root)))


def has_conditions(sql: str) -> bool:
    """Return whether `sql` has AND, OR or CASE at any depth."""
    return any(node["class"] in ("CONJUNCTION", "CASE") for node in iterate_nodes(parse_tree(sql)))


@lru_cache(maxsize=64)
def list_nullable_columns(sql: str) -> frozenset[int]:
    """Return the columns that `sql` itself tests for null, or gives a constant default."""
    indices: set[int] = set()
    for node in iterate_nodes(parse_tree(sql)):
        if node["type"] in ("OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL", "OPERATOR_COALESCE"):
            operand, *defaults = list_children(node)
            if operand["class"] == "COLUMN_REF" and not any(map(_find_columns, defaults)):
                indices |= _find_columns(operand)
    return frozenset(indices)


@lru_cache(maxsize=64)
def distribute_negations(sql: str) -> str:
    """Apply De Morgan's laws to a condition. Below NOT, the engine evaluates every operand."""
    return _format_condition(parse_tree(sql), is_negated=False) if "NOT" in sql else sql


def _format_condition(node: Node, is_negated: bool) -> str:
    if node["type"] == "OPERATOR_NOT":
        return _format_condition(list_children(node)[0], not is_negated)
    if node["class"] != "CONJUNCTION":
        return f"NOT ({format_tree(node)})" if is_negated else format_tree(node)
    operator = " AND " if (node["type"] == "CONJUNCTION_AND") != is_negated else " OR "
    return operator.join(f"({_format_condition(c, is_negated)})" for c in list_children(node))


@lru_cache(maxsize=64)
def mask_conditions(sql: str, column_count: int) -> str:
    """Return a condition that is null if its value depends on an unknown column, or if it fails.

    Column `column_count + i` says whether column i is unknown, and with it each operand of AND,
    OR, NOT and CASE that reads it.
    """

    def format_mask(node: Node) -> str:
        masks = [f"c{column_count + index}" for index in sorted(_find_columns(node))]
        return " OR ".join(masks) or "false"

    def format_branch(condition: Node, result: Node) -> str:
        sql = format_node(condition)
        unknown = f"WHEN ({sql}) IS NULL AND ({format_mask(condition)}) THEN NULL"
        return f"{unknown} WHEN {sql} THEN {format_node(result)}"

    def format_node(node: Node) -> str:
        operands = (f"({format_node(child)})" for child in list_children(node))
        if node["type"] == "OPERATOR_NOT":
            return f"NOT {next(operands)}"
        if node["class"] == "CONJUNCTION":
            return (" AND " if node["type"] == "CONJUNCTION_AND" else " OR ").join(operands)
        if node["class"] == "CASE" or get_function_name(node) == "if":
            *branches, default = list_children(node)
            clauses = " ".join(map(format_branch, branches[::2], branches[1::2]))
            return f"CASE {clauses} ELSE {format_node(default)} END"
        return f"if({format_mask(node)}, NULL, TRY(({format_tree(node)})::BOOLEAN))"

    return format_node(parse_tree(sql))


def list_column_groups(sql: str) -> list[list[int]]:
    """Return each column of `sql` alone, or with those that it is compared with."""
    return [sorted(group) for group in _iterate_groups(parse_tree(sql))]


@lru_cache(maxsize=1024)
def list_comparisons(sql: str) -> list[Comparison]:
    """Return an entry for each column of each comparison in `sql`."""
    return _collect_comparisons(sql, _find_unchanged_columns)


@lru_cache(maxsize=1024)
def list_prefix_comparisons(sql: str) -> list[Comparison]:
    """Like `list_comparisons`, for operands that are the start of a column's text."""
    return _collect_comparisons(sql, _find_prefix_columns)


def _collect_comparisons(
    sql: str, find_columns: Callable[[Node], frozenset[int]]
) -> list[Comparison]:
    comparisons = []
    for node in iterate_nodes(parse_tree(sql)):
        operands = list_children(node) if node["type"].startswith("COMPARE_") else []
        literals = [operand["literal"] for operand in operands if "literal" in operand]
        strings = tuple(literal["text"] for literal in literals if literal["kind"] == "STRING")
        indices = [index for operand in operands for index in find_columns(operand)]
        comparisons += [Comparison(index, _is_ordering(node), strings) for index in indices]
    return comparisons


@lru_cache(maxsize=1024)
def list_untyped_comparisons(sql: str) -> list[tuple[str, list[int], bool]]:
    """Return (SQL, columns, whether it orders) for each comparison of only columns and strings."""
    return [
        (format_tree(node), sorted(_find_columns(node)), _is_ordering(node))
        for node in iterate_nodes(parse_tree(sql))
        if node["type"].startswith("COMPARE_")
        and _find_columns(node)
        and all(
            _find_unchanged_columns(operand) or operand.get("literal", {}).get("kind") == "STRING"
            for operand in list_children(node)
        )
    ]


def _is_ordering(node: Node) -> bool:
    return "THAN" in node["type"] or "BETWEEN" in node["type"]


def mentions_name(sql: str, name: str) -> bool:
    """Return whether `name` is a word of `sql`, as is each struct member that it selects."""
    spellings = {name, name.replace("'", "''"), name.replace('"', '""')}
    pattern = rf"(?<!\w)({'|'.join(map(re.escape, spellings))})(?!\w)"
    return bool(name and re.search(pattern, sql, re.IGNORECASE))


@lru_cache(maxsize=256)
@lru_cache(maxsize=1024)
def list_vector_operands(sql: str) -> frozenset[int]:
    """Return the columns that reach a function which needs lists of one length without nulls."""
    nodes = iterate_nodes(parse_tree(sql))
    calls = (node for node in nodes if _VECTOR_FUNCTION.fullmatch(get_function_name(node)))
    return frozenset(index for call in calls for index in _find_columns(call))


def list_field_reads(sql: str) -> list[tuple[int, str]]:
    """Return each use of a column with the field that it is reduced to, such as ".a.b", or ""."""
    return list(_iterate_field_reads(parse_tree(sql), ""))


def _iterate_field_reads(node: Node, suffix: str) -> Iterator[tuple[int, str]]:
    if node["class"] == "COLUMN_REF":
        yield from ((index, suffix) for index in _find_columns(node))
    path = get_extracted_literal(node)
    suffix = "" if path is None else _prepend_path(path, suffix)
    for child in list_children(node):
        yield from _iterate_field_reads(child, suffix)


def get_extracted_literal(node: Node) -> str | None:
    """Return the quoted key or path that `node` selects of its first operand, if it does."""
    children = list_children(node)
    is_extraction = len(children) == 2 and (
        node["type"] in ("ARRAY_EXTRACT", "STRUCT_EXTRACT")
        or node.get("syntax_type") == "SINGLE_ARROW"
        or get_function_name(node) in _EXTRACTING_FUNCTIONS
    )
    literal = children[1].get("literal", {}) if is_extraction else {}
    return str(literal["text"]) if literal.get("kind") == "STRING" else None


def _prepend_path(path: str, suffix: str) -> str:
    """`path` is a key, a JSON pointer or a JSONPath, which counts up to an index or a wildcard."""
    if match := _JSON_PATH_KEYS.fullmatch(path):
        return match[1].replace('"', "") + ("" if match[2] else suffix)
    if path.startswith("/"):
        return path.replace("/", ".").replace("~1", "/").replace("~0", "~") + suffix
    return "" if path in ("", "*") or '"' in path else f".{path}{suffix}"


def _find_unchanged_columns(node: Node) -> frozenset[int]:
    """Return the columns whose value may be the value of `node`."""
    if node["class"] == "COLUMN_REF":
        return _find_columns(node)
    is_selection = node["type"] in ("OPERATOR_COALESCE", "CASE_EXPR") or (
        get_function_name(node) in _SELECTING_FUNCTIONS
    )
    children = list_children(node) if is_selection else []
    return frozenset().union(*map(_find_unchanged_columns, children))


def _find_prefix_columns(node: Node) -> frozenset[int]:
    """Return the columns that `node` casts to a string, trims or truncates."""
    name, children = get_function_name(node), list_children(node)
    if name in ("substr", "substring"):
        is_prefix = any(start.get("literal", {}).get("text") == "1" for start in children[1:2])
    else:
        type_name = node.get("type_expr", {}).get("type_name", "")
        is_prefix = name in _PREFIX_FUNCTIONS or type_name.lower() in _STRING_TYPE_NAMES
    if not (is_prefix and children):
        return frozenset()
    return _find_unchanged_columns(children[0]) | _find_prefix_columns(children[0])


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
