"""Expansion of local paths, directories and globs. A directory that cannot be read is an error."""

import os
import stat
from collections.abc import Iterator, Sequence
from functools import cache
from pathlib import Path

from scatterfit.core.input_files import InputFile
from scatterfit.data.sources.local import LocalStorage, translate_os_errors
from scatterfit.data.sources.patterns import get_natural_sort_key, has_wildcard, strip_directory
from scatterfit.data.sources.selection import FileSelector, Listing, create_metadata_listing
from scatterfit.data.sources.snapshots import LiveFile
from scatterfit.data.sources.table_formats import ICEBERG, list_marker_directories
from scatterfit.errors import InvalidInputError, InvalidJobError


def list_local_files(
    pattern: str, table_schemas: dict[str, bytes] | None = None
) -> list[InputFile]:
    """Return the data files that an absolute path, directory or glob selects, in reading order.

    Raises `InvalidInputError` if there is none, or for a table whose rows cannot be read from its
    data files alone. The files of a table need the schema that is added to `table_schemas`.
    """
    return list_local_patterns([pattern], {} if table_schemas is None else table_schemas)[0]


def list_local_patterns(
    patterns: Sequence[str],
    table_schemas: dict[str, bytes],
    live_files: dict[str, LiveFile] | None = None,
) -> list[list[InputFile]]:
    """Like `list_local_files` for each pattern, with one snapshot of each table."""
    listings = list(map(_list_pattern, patterns))
    names = [name for listing in listings for name in listing.real_directories.values()]
    for directory in sorted(list_marker_directories(names)):
        names += _list_markers(directory)
    selector = FileSelector(_LocalFileSystem(), names, table_schemas, live_files)
    return [_check_unique_files(selector.select_files(listing)) for listing in listings]


def create_repetition_error(first_name: str, second_name: str) -> InvalidJobError:
    """Return the error for a file that an input selects under both names."""
    return InvalidJobError(
        f"{first_name} is selected again as {second_name}, so its rows would repeat"
    )


def _list_pattern(pattern: str) -> Listing:
    if listing := create_metadata_listing(pattern):
        return listing
    path = Path(pattern)
    with translate_os_errors(pattern):
        if path.exists() and not path.is_dir():
            return Listing(pattern, "", "", {str(path): None}, is_single_file=True)
        # The part of the pattern that exists is literal, even if it contains brackets.
        root = next(ancestor for ancestor in (path, *path.parents) if ancestor.exists())
        directory = _format_directory(root)
        components = path.relative_to(root).parts
        names = set(_expand_directory(directory, components))
        # `a/` is no ancestor of `a/../b`.
        ancestors = [p for p in root.parents if p.parts.count("..") == root.parts.count("..")]
        directories = {*map(_format_directory, ancestors), *(n for n in names if n.endswith("/"))}
        files = dict.fromkeys(sorted(names - directories, key=get_natural_sort_key))
        real_directories = {name: _resolve_directory(name) for name in sorted(directories)}
        return Listing(pattern, directory, "/".join(components), files, real_directories)


def _expand_directory(directory: str, patterns: Sequence[str]) -> Iterator[str]:
    """Yield the files that `patterns` select, and each directory on the way with its final "/"."""
    yield directory
    pattern, *rest = patterns or ["**"]
    if pattern == "**":
        yield from _expand_directory(directory, rest) if rest else ()
        pattern, rest = "*", list(patterns)
    for path, is_directory in _match_children(directory, pattern):
        if is_directory:
            yield from _expand_directory(f"{path}/", rest)
        elif rest.count("**") == len(rest):
            yield path


def _match_children(directory: str, pattern: str) -> list[tuple[str, bool]]:
    """Return the path of each match, and whether it is a directory."""
    if not has_wildcard(pattern):
        try:
            Path(directory, pattern).lstat()
        except FileNotFoundError:
            return []
        return [(directory + pattern, Path(directory, pattern).is_dir())]
    entries = _scan_directory(directory)
    return [(e.path, e.is_dir()) for e in entries if strip_directory([pattern], [e.name]) == []]


def _scan_directory(directory: str) -> list[os.DirEntry[str]]:
    try:
        with os.scandir(directory) as entries:
            return list(entries)
    except (FileNotFoundError, NotADirectoryError):
        return []


def _list_markers(directory: str) -> list[str]:
    try:
        with translate_os_errors(directory):
            return [entry.path for entry in _scan_directory(directory)]
    except InvalidInputError:
        # Any ancestor of the input may have an unrelated, private `metadata/`.
        has_common_name = directory.endswith(f"/{ICEBERG.marker_directory}")
        if has_common_name and not Path(directory).with_name("data").exists():
            return []
        raise


def _check_unique_files(files: list[InputFile]) -> list[InputFile]:
    """Return `files`, unless symbolic links to directories lead to one of them twice."""
    resolve_directory = cache(_resolve_directory)
    unique_files: dict[str, InputFile] = {}
    for file in files:
        parent, _, base_name = file.path.rpartition("/")
        first_file = unique_files.setdefault(resolve_directory(f"{parent}/") + base_name, file)
        if first_file is not file:
            raise create_repetition_error(first_file.name, file.name)
    return files


def _resolve_directory(directory: str) -> str:
    return _format_directory(os.path.realpath(directory))


def _format_directory(path: Path | str) -> str:
    return str(path).rstrip("/") + "/"


class _LocalFileSystem(LocalStorage):
    def list_directory(self, directory: str) -> dict[str, InputFile | None]:
        files: dict[str, InputFile | None] = {}
        with translate_os_errors(directory):
            for entry in _scan_directory(directory):
                path = entry.path
                files |= self.list_directory(f"{path}/") if entry.is_dir() else {path: None}
        return files

    def describe_file(self, name: str) -> InputFile:
        with translate_os_errors(name):
            status = os.stat(name)  # noqa: PTH116 (a Path for each file is much slower)
        if not stat.S_ISREG(status.st_mode):
            raise InvalidInputError(f"{name}: not a regular file")
        local_status = (status.st_mtime_ns, status.st_ctime_ns, status.st_ino)
        return InputFile(name, status.st_size, local_status=local_status)
