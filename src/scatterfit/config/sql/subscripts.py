"""Finds the parts of its columns on which the result of a checked expression can depend."""

from collections.abc import Iterator
from enum import Enum
from functools import lru_cache

from scatterfit.config.sql.trees import Node, get_function_name, list_children, parse_tree


class Selection(Enum):
    """A step of a path that is no literal key."""

    INDEX = "any element of a list, or a computed key"
    SHAPE = "the length of a list, and whether a value is null"


ReadPath = tuple[str | Selection, ...]
"""Everything below the end of the path is read. Its keys are case-folded."""

_SUBSCRIPTS = ("ARRAY_EXTRACT", "STRUCT_EXTRACT", "list_extract", "struct_extract")
_SHAPE_TESTS = ("OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL", "len", "length")
_TRANSFORMS = ("list_apply", "list_transform")


@lru_cache(maxsize=256)
def list_read_paths(sql: str, column_index: int) -> frozenset[ReadPath]:
    """Return a path for each use of a column. Any operation not listed here reads all of it."""
    return frozenset(_iterate_paths(parse_tree(sql), f"c{column_index}", ()))


def _iterate_paths(node: Node, root_name: str, path: ReadPath) -> Iterator[ReadPath]:
    """`path` is what the parent of `node` reads of its value."""
    if node["class"] == "COLUMN_REF":
        name, *keys = map(str.casefold, node["column_names"])
        yield from [(*keys, *path)] * (name == root_name)
        return
    children = list_children(node)
    for index, child in enumerate(children):
        for child_path in [()] if index else _list_operand_paths(node, children, path):
            yield from _iterate_paths(child, root_name, child_path)


def _list_operand_paths(node: Node, children: list[Node], path: ReadPath) -> list[ReadPath]:
    """Return what `node` reads of its first operand."""
    name = get_function_name(node) or node["type"]
    if name in _SUBSCRIPTS:
        literal = children[1].get("literal", {})
        key = literal["text"].casefold() if literal.get("kind") == "STRING" else Selection.INDEX
        return [(key, *path)]
    if name in _SHAPE_TESTS:
        return [(Selection.SHAPE,)]
    if name in _TRANSFORMS and (parameter := children[-1].get("lhs", {}).get("column_names")):
        paths = _iterate_paths(children[-1]["expr"], parameter[0].casefold(), ())
        return [(Selection.SHAPE,), *((Selection.INDEX, *other) for other in paths)]
    return [()]
