"""Finds the keys whose values the expressions of a job read as JSON objects."""

import re
from collections.abc import Iterable
from functools import lru_cache
from itertools import pairwise

from scatterfit.config.sql.analysis import get_extracted_literal
from scatterfit.config.sql.program import Step
from scatterfit.config.sql.trees import Node, iterate_nodes, list_children, parse_tree

_PATH_COMPONENT = re.compile(r'\."([^"]*)"|\.([^.\[]+)|\[[^\]]*\]')


def list_parent_keys(steps: Iterable[Step], name: str) -> set[str]:
    """Return each key below which a step that depends on the column `name` selects another key."""
    results: dict[str | None, str] = {}
    keys: set[str] = set()
    for step in (step for step in steps if name in step.input_names):
        column_keys = tuple(results.get(derived, "") for derived in step.derived_names)
        parents, result = _trace_keys(step.expression.sql, column_keys)
        keys |= parents
        results |= {step.name: result} if step.name else {}
    return keys


@lru_cache(maxsize=256)
def _trace_keys(sql: str, column_keys: tuple[str, ...]) -> tuple[frozenset[str], str]:
    """Return the parent keys, and the key of the result. A value without a key has ""."""

    def list_path(node: Node) -> list[str]:
        if node["class"] == "COLUMN_REF" and (column := node["column_names"][0]).startswith("c"):
            return [column_keys[int(column[1:])]]
        if (literal := get_extracted_literal(node)) is None:
            return [""]
        return [*list_path(list_children(node)[0]), *_split_path(literal)]

    root = parse_tree(sql)
    pairs = (pair for node in iterate_nodes(root) for pair in pairwise(list_path(node)))
    return frozenset(parent for parent, key in pairs if parent and key), list_path(root)[-1]


def _split_path(path: str) -> list[str]:
    """Return the keys of a key, a JSON pointer or a JSONPath, with "" for each index."""
    if path.startswith("$"):
        return ["".join(groups) for groups in _PATH_COMPONENT.findall(path)]
    if path.startswith("/"):
        keys = (key.replace("~1", "/").replace("~0", "~") for key in path[1:].split("/"))
        return ["" if key.isdecimal() else key for key in keys]
    return [path]
