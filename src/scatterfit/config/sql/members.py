"""Finds the members of structs and the columns that a checked expression reads, by their use."""

from collections.abc import Iterator
from functools import lru_cache
from typing import Literal, NamedTuple

from scatterfit.config.sql.trees import Node, get_function_name, list_children, parse_tree

MemberUse = Literal["result", "value", "string", "string_cast", "cast"]
"""A function of strings needs a "string". A cast or a null test accepts any type. The readers of
the expression decide about its "result"."""

_EXTRACTING_OPERATIONS = (
    *("ARRAY_EXTRACT", "ARRAY_SLICE", "STRUCT_EXTRACT", "array_extract", "list_element"),
    *("list_extract", "struct_extract"),
)
_SELECTING_OPERATIONS = ("CASE_EXPR", "OPERATOR_COALESCE", "OPERATOR_TRY", "if", "nullif")
_NULL_TESTS = ("OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL")
_STRING_OPERATIONS = (
    *("~~", "!~~", "~~*", "!~~*", "ends_with", "left", "lower", "ltrim", "regexp_extract"),
    *("regexp_full_match", "regexp_matches", "regexp_replace", "replace", "right", "rtrim"),
    *("split_part", "starts_with", "string_split", "strptime", "substr", "substring", "trim"),
    *("try_strptime", "upper"),
)
_CONCATENATIONS = ("||", "array_to_string", "concat", "concat_ws")
_STRING_TYPE_NAMES = ("char", "string", "text", "varchar")


class MemberRead(NamedTuple):
    """One selection of a member."""

    column_index: int | None
    """None if the struct is computed, or the parameter of a lambda."""
    path: tuple[str, ...]
    """The case-folded keys, without the indices of lists."""
    use: MemberUse


@lru_cache(maxsize=256)
def list_member_reads(sql: str) -> list[MemberRead]:
    """Return each selection of a member in `sql`, and with an empty path each whole column."""
    reads = dict.fromkeys(_iterate_reads(parse_tree(sql), (), {"result"}))
    return [read for read in reads if read.path or read.column_index is not None]


def _iterate_reads(node: Node, path: tuple[str, ...], uses: set[MemberUse]) -> Iterator[MemberRead]:
    name, children = get_function_name(node) or node["type"], list_children(node)
    if node["class"] == "COLUMN_REF":
        root, *keys = node["column_names"]
        column_index = int(root[1:]) if root.startswith("c") else None
        yield from (MemberRead(column_index, (*map(str.casefold, keys), *path), u) for u in uses)
    elif name in _EXTRACTING_OPERATIONS:
        literal = children[1].get("literal", {})
        keys = [literal["text"].casefold()] if literal.get("kind") == "STRING" else []
        yield from _iterate_reads(children.pop(0), (*keys, *path), uses)
    elif name in _SELECTING_OPERATIONS:
        # The engine casts a default such as 'unknown' only for a row that needs it.
        literals = (child.get("literal", {}) for child in children if name != "nullif")
        if any(x.get("kind") == "STRING" and not x["text"][:1].isdigit() for x in literals):
            uses = {*uses, "string"}
        yield from (read for child in children for read in _iterate_reads(child, path, uses))
        return
    else:
        yield from (MemberRead(None, path, use) for use in uses)
    for child in children:
        child_uses = {_get_operand_use(node, name, child is children[0])}
        if name in _CONCATENATIONS:  # It would write a time in another notation.
            child_uses.add("string")
        yield from _iterate_reads(child, (), child_uses)


@lru_cache(maxsize=256)
def list_integer_columns(sql: str, accepts_digits: bool) -> tuple[set[int], set[int]]:
    """Return the columns for which `sql` may tell an integer from the string of its digits, and
    those that need the type of another operand, which is no quoted literal.

    `accepts_digits` says whether the readers of the result take `'7'` for 7.
    """
    integer_indices: set[int] = set()
    unified_indices: set[int] = set()

    def visit_node(node: Node, accepts_digits: bool, is_unified: bool) -> None:
        name, children = get_function_name(node) or node["type"], list_children(node)
        if node["class"] == "COLUMN_REF" and (column := node["column_names"][0]).startswith("c"):
            integer_indices.update([int(column[1:])] * (not accepts_digits))
            unified_indices.update([int(column[1:])] * is_unified)
        branches = children if name == "OPERATOR_COALESCE" else []
        if name in ("CASE_EXPR", "if"):
            branches = [*children[1::2], children[-1]]
        is_unified |= sum(b.get("literal", {}).get("kind") != "STRING" for b in branches) > 1
        for index, child in enumerate(children):
            if any(child is branch for branch in branches):
                visit_node(child, accepts_digits, is_unified)
            else:
                is_text = _get_operand_use(node, name, index == 0).startswith("string")
                visit_node(child, is_text or name in (*_CONCATENATIONS, *_NULL_TESTS), False)

    visit_node(parse_tree(sql), accepts_digits, False)
    return integer_indices, unified_indices


def _get_operand_use(node: Node, name: str, is_first: bool) -> MemberUse:
    type_name = node.get("type_expr", {}).get("type_name", "").lower()
    if name in _STRING_OPERATIONS and is_first:
        return "string"
    if type_name in _STRING_TYPE_NAMES:
        return "string_cast"
    return "cast" if node["class"] == "CAST" or name in _NULL_TESTS else "value"
