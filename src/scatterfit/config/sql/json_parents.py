"""Finds the keys whose values the expressions of a job read as JSON objects."""

import re
from collections.abc import Iterable
from functools import lru_cache
from itertools import pairwise

from scatterfit.config.sql.analysis import get_extracted_literal
from scatterfit.config.sql.program import Step
from scatterfit.config.sql.trees import Node, iterate_nodes, list_children, parse_tree

_PATH_COMPONENT = re.compile(r'\."([^"]*)"|\.([^.\[]+)|\[[^\]]*\]')

Keys = tuple[str, ...]
"""The root path of a column, if it is known, and then the selected keys, with "" for each index."""


def format_root_path(name: str) -> str:
    """Return the path of the column `name`. Each key below it appends a dot and that key."""
    return f"\0{name}"


def list_parent_suffixes(steps: Iterable[Step], name: str) -> set[str]:
    """Return the end of each path below which a step that depends on `name` selects another key.

    It is the whole path if that is known from the column on. A path has no indices of arrays.
    """
    results: dict[str | None, Keys] = {}
    suffixes: set[str] = set()
    for step in (step for step in steps if name in step.input_names):
        columns = zip(step.expression.column_names, step.derived_names, strict=True)
        column_keys = tuple(
            results.get(derived, ()) if derived else (format_root_path(column), "")
            for column, derived in columns
        )
        parents, result = _trace_keys(step.expression.sql, column_keys)
        suffixes |= parents
        results |= {step.name: result} if step.name else {}
    return suffixes


@lru_cache(maxsize=256)
def _trace_keys(sql: str, column_keys: tuple[Keys, ...]) -> tuple[frozenset[str], Keys]:
    """Return the suffixes of the parents, and the keys of the result."""

    def list_path(node: Node) -> Keys:
        if node["class"] == "COLUMN_REF" and (column := node["column_names"][0]).startswith("c"):
            return column_keys[int(column[1:])]
        if (literal := get_extracted_literal(node)) is None:
            return ()
        return (*list_path(list_children(node)[0]), *_split_path(literal))

    root = parse_tree(sql)
    suffixes = (
        _format_suffix(keys[: index + 1])
        for keys in map(list_path, iterate_nodes(root))
        for index, (parent, key) in enumerate(pairwise(keys))
        if parent and key
    )
    return frozenset(filter(None, suffixes)), list_path(root)


def _format_suffix(keys: Keys) -> str:
    """Only the keys after the last wildcard are known."""
    suffix = ""
    for key in filter(None, keys):
        separator = "" if key.startswith(format_root_path("")) else "."
        suffix = "" if key == "*" else suffix + separator + key
    return suffix


def _split_path(path: str) -> list[str]:
    """Return the keys of a key, a JSON pointer or a JSONPath, with "" for each index."""
    if path.startswith("$"):
        return ["".join(groups) for groups in _PATH_COMPONENT.findall(path)]
    if path.startswith("/"):
        keys = (key.replace("~1", "/").replace("~0", "~") for key in path[1:].split("/"))
        return ["" if key.isdecimal() else key for key in keys]
    return [path]
