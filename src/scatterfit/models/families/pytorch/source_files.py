"""Finds and identifies the source files of a builder without running them."""

import ast
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache
from importlib.machinery import PathFinder
from importlib.util import resolve_name
from itertools import accumulate
from pathlib import Path

import xxhash

MAIN_TEST = "__name__ == '__main__'"


def find_builder_sources(import_path: str, search_path: Sequence[str]) -> dict[str, Path]:
    """Return the builder's module and those that it imports, other than libraries, by name."""
    module_name = import_path.partition(":")[0]
    package_name = module_name.partition(".")[0]
    sources: dict[str, Path | None] = {}
    pending_names = [module_name]
    while pending_names:
        parts = pending_names.pop().split(".")
        if parts[0] != package_name and _is_library(parts[0], search_path):
            continue
        for name in accumulate(parts, "{}.{}".format):
            if name not in sources:
                sources[name] = file = find_source_file(name, search_path)
                pending_names += _list_imported_names(name, file) if file else ()
    return {name: file for name, file in sorted(sources.items()) if file}


def find_source_file(module_name: str, search_path: Sequence[str]) -> Path | None:
    """Return the file that a new process would import as `module_name`, if that is source code."""
    top_level_name, *parts = module_name.split(".")
    for location in _find_locations(top_level_name, search_path):
        stem = location.joinpath(*parts)
        for file in (stem / "__init__.py", stem.with_suffix(".py")):
            if file.is_file():
                return file
    return None


def compute_source_digests(sources: Mapping[str, Path]) -> dict[str, str]:
    """Return digests that ignore formatting, comments, docstrings and a script's main block."""
    return {name: _compute_digest(file.read_bytes()) for name, file in sources.items()}


def _find_locations(top_level_name: str, search_path: Sequence[str]) -> list[Path]:
    """Return the directories of a package, or the file of a module."""
    if top_level_name == "__main__":
        return []
    for finder in sys.meta_path:
        if spec := finder.find_spec(top_level_name, search_path if finder is PathFinder else None):
            if spec.origin is None:  # A namespace package.
                paths = (Path(entry, top_level_name).absolute() for entry in search_path)
                return [path for path in paths if path.is_dir()]
            return list(map(Path, spec.submodule_search_locations or [spec.origin]))
    return []


def _is_library(top_level_name: str, search_path: Sequence[str]) -> bool:
    if top_level_name in sys.stdlib_module_names or top_level_name in ("scatterfit", "torch"):
        return True
    locations = _find_locations(top_level_name, search_path)
    return all(any(location.parent.glob("*.dist-info")) for location in locations)


def _list_imported_names(module_name: str, file: Path) -> Iterator[str]:
    package = module_name if file.name == "__init__.py" else module_name.rpartition(".")[0]
    for node in ast.walk(_parse_source(file.read_bytes())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            with suppress(ImportError):  # The import of the builder reports it.
                parent = resolve_name("." * node.level + (node.module or ""), package)
                yield from (f"{parent}.{alias.name}" for alias in node.names)


@lru_cache(maxsize=256)
def _parse_source(source: bytes) -> ast.AST:
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):  # The import of the builder reports it.
        return ast.Constant(source)
    tree.body = [
        node
        for node in tree.body
        if not (isinstance(node, ast.If) and ast.unparse(node.test) == MAIN_TEST) or node.orelse
    ]
    return tree


@lru_cache(maxsize=256)
def _compute_digest(source: bytes) -> str:
    return xxhash.xxh3_64_hexdigest(ascii(_normalize_node(_parse_source(source))).encode())


def _normalize_node(node: object) -> object:
    """Unlike `ast.dump`, omit the empty fields, which differ by Python version."""
    if isinstance(node, list):
        return [_normalize_node(item) for item in node if not _is_docstring(item)]
    if not isinstance(node, ast.AST):
        return node
    fields = ((name, _normalize_node(value)) for name, value in ast.iter_fields(node))
    return [type(node).__name__, *(field for field in fields if field[1] not in (None, []))]


def _is_docstring(node: object) -> bool:
    return isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant)
