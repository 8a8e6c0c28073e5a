"""The source files that a kernel depends on. Every worker reads them at its cold start."""

import functools
import re
from pathlib import Path
from typing import NamedTuple

import xxhash

# A literal line feed is found several times faster than `^`.
_IMPORT = re.compile(r"\n(?:from ([\w.]+) import (\([^)]*\)|.*)|import ([\w.]+))")


class Sources(NamedTuple):
    paths: list[Path]
    digest: str


@functools.cache
def collect_sources(module_name: str, file: str) -> Sources:
    """Describe a module and what it imports from its top-level package, directly or not."""
    root = Path(file).parents[module_name.count(".")]
    package = module_name.partition(".")[0]
    digests: dict[Path, bytes] = {}
    pending = [Path(file)]
    while pending:
        if (path := pending.pop()) not in digests:
            digests[path], imported_paths = _read_module(root, package, path)
            pending += imported_paths
    return Sources(list(digests), xxhash.xxh3_128_hexdigest(b"".join(digests.values())))


@functools.cache
def _read_module(root: Path, package: str, path: Path) -> tuple[bytes, list[Path]]:
    """Return the digest of a file, and the files of `package` that it imports at its top level."""
    source = path.read_bytes()
    imported_paths = []
    for parent, members, name in _IMPORT.findall(f"\n{source.decode()}"):
        if (parent or name).partition(".")[0] == package:
            imported_paths.append(imported := _find_module(root, parent or name))
            if imported is None or imported.name == "__init__.py":  # Members may be modules.
                names = (f"{parent}.{member}" for member in re.findall(r"\w+", members))
                imported_paths += (_find_module(root, name) for name in names)
    return xxhash.xxh3_128_digest(source), list(filter(None, imported_paths))


@functools.cache
def _find_module(root: Path, name: str) -> Path | None:
    base = name.replace(".", "/")
    paths = (root / f"{base}{suffix}" for suffix in (".py", "/__init__.py"))
    return next(filter(Path.is_file, paths), None)
