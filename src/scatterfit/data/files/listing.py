"""Expansion of paths, directories and globs, with the same rules on disk and in a bucket."""

import glob
import os
import re
import stat
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from fnmatch import fnmatchcase
from pathlib import Path
from typing import NoReturn

from scatterfit.core.input_files import InputFile
from scatterfit.data.files.table_formats import check_outside_tables, list_marker_directories
from scatterfit.errors import InvalidInputError

_WILDCARD = re.compile(r"[*?\[]")
_DIGITS = re.compile(r"([0-9]+)")


@contextmanager
def translate_os_errors(name: str) -> Iterator[None]:
    """Raise an `OSError` from the input `name` as an `InvalidInputError`."""
    try:
        yield
    except OSError as error:
        raise InvalidInputError(f"{error.filename or name}: {error.strerror or error}") from error


def list_local_files(pattern: str) -> list[InputFile]:
    """Return the files that an absolute path, directory or glob selects, in natural order.

    Raises `InvalidInputError` if a directory or glob selects files of a table format.
    """
    path = Path(pattern)
    with translate_os_errors(pattern):
        if path.exists() and not path.is_dir():
            return [_describe_file(path)]
        # The part of the pattern that exists is literal, even if it contains brackets.
        root = next(ancestor for ancestor in (path, *path.parents) if ancestor.exists())
        key_pattern = "/".join(path.relative_to(root).parts)
        keys = select_keys(key_pattern, _iterate_candidates(root, key_pattern))
        if not keys:
            raise InvalidInputError(f"{pattern}: no input file matches this path")
        files = [_describe_file(root / key) for key in keys]
    _check_local_tables(files)
    return files


def get_listing_prefix(key_pattern: str) -> str:
    """Return the prefix, empty or ending in "/", of all keys that `key_pattern` can select."""
    literal = _WILDCARD.split(key_pattern, maxsplit=1)[0]
    return literal[: literal.rfind("/") + 1]


def select_keys(key_pattern: str, keys: Iterable[str]) -> list[str]:
    """Return the keys that match `key_pattern` or are under a match, in natural order.

    `*`, `?` and `[...]` match within one path component, and `**` matches any number of
    components. A hidden component is selected only by a pattern with the same first character.
    """
    patterns = key_pattern.rstrip("/").split("/") if key_pattern else []
    selected = {key for key in keys if not key.endswith("/") and _match(patterns, key.split("/"))}
    return sorted(selected, key=_get_natural_sort_key)


def _match(patterns: Sequence[str], components: Sequence[str]) -> bool:
    if not patterns:
        return not any(map(_is_hidden, components))
    if patterns[0] == "**" and _match(patterns[1:], components):
        return True
    if not components:
        return False
    pattern = patterns[0]
    component = components[0]
    if _is_hidden(component) and pattern[:1] != component[0]:
        return False
    if pattern == "**":
        return _match(patterns, components[1:])
    is_match = component == pattern or fnmatchcase(component, pattern)
    return is_match and _match(patterns[1:], components[1:])


def _is_hidden(component: str) -> bool:
    """Follow Spark: `_SUCCESS` is a marker, but `_date=1` is a partition directory."""
    return component.startswith(".") or (component.startswith("_") and "=" not in component)


def _get_natural_sort_key(key: str) -> tuple[list[list[int | str]], str]:
    components = [_DIGITS.split(component) for component in key.split("/")]
    return [
        [int(run) if index % 2 else run for index, run in enumerate(runs)] for runs in components
    ], key


def _iterate_candidates(root: Path, key_pattern: str) -> Iterator[str]:
    """Yield a superset of the selected files, relative to `root`."""
    for match in glob.iglob(key_pattern or "*", root_dir=root, recursive=True):  # noqa: PTH207
        if not (root / match).is_dir():
            yield match
        elif _match(key_pattern.split("/") if key_pattern else [], Path(match).parts):
            for directory, children, names in os.walk(
                root / match, onerror=_raise_error, followlinks=True
            ):
                children[:] = [child for child in children if not _is_hidden(child)]
                yield from (Path(directory, name).relative_to(root).as_posix() for name in names)


def _check_local_tables(files: Sequence[InputFile]) -> None:
    """Refuse files in the directory of a table format, also behind a symbolic link."""
    parents = {file.name.rpartition("/")[0] + "/" for file in files}
    directories = [os.path.realpath(parent).rstrip("/") + "/" for parent in parents]
    listed_names = list(directories)
    for directory in list_marker_directories(directories):
        with suppress(OSError), os.scandir(directory) as entries:  # Nearly all do not exist.
            listed_names += (entry.path for entry in entries)
    check_outside_tables(directories, listed_names)


def _raise_error(error: OSError) -> NoReturn:
    raise error


def _describe_file(path: Path) -> InputFile:
    status = path.stat()
    if not stat.S_ISREG(status.st_mode):
        raise InvalidInputError(f"{path}: not a regular file")
    return InputFile(name=str(path), size=status.st_size)
