"""Expansion of local paths, directories and globs."""

import glob
import os
import stat
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NoReturn

from scatterfit.core.input_files import InputFile
from scatterfit.data.files.local import LocalStorage, translate_os_errors
from scatterfit.data.files.patterns import is_hidden, match_key, select_keys
from scatterfit.data.files.selection import FileSelector, Listing, create_metadata_listing
from scatterfit.data.files.table_formats import list_marker_directories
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
    patterns: Sequence[str], table_schemas: dict[str, bytes]
) -> list[list[InputFile]]:
    """Like `list_local_files` for each pattern, with one snapshot of each table."""
    listings = list(map(_list_pattern, patterns))
    names = [name for listing in listings for name in listing.list_probed_names()]
    for directory in list_marker_directories(names):
        with suppress(OSError), os.scandir(directory) as entries:  # Nearly all do not exist.
            names += (entry.path for entry in entries)
    selector = FileSelector(_LocalFileSystem(), names, table_schemas)
    return list(map(selector.select_files, listings))


def _list_pattern(pattern: str) -> Listing:
    if listing := create_metadata_listing(pattern):
        return listing
    path = Path(pattern)
    with translate_os_errors(pattern):
        if path.exists() and not path.is_dir():
            return Listing(pattern, "", "", {str(path): _describe_file(path)}, is_single_file=True)
        # The part of the pattern that exists is literal, even if it contains brackets.
        root = next(ancestor for ancestor in (path, *path.parents) if ancestor.exists())
        key_pattern = "/".join(path.relative_to(root).parts)
        keys = select_keys(key_pattern, _iterate_candidates(root, key_pattern))
        resolve_directory = cache(os.path.realpath)  # A symbolic link may lead into a table.
        files: dict[str, InputFile] = {}
        for key in keys:
            file = _describe_file(f"{str(root).rstrip('/')}/{key}")
            parent, _, base_name = file.name.rpartition("/")
            name = f"{resolve_directory(parent + '/').rstrip('/')}/{base_name}"
            if files.setdefault(name, file) is not file:
                raise create_repetition_error(files[name].name, file.name)
        return Listing(pattern, str(root.resolve()).rstrip("/") + "/", key_pattern, files)


def create_repetition_error(first_name: str, second_name: str) -> InvalidJobError:
    """Return the error for a file that an input selects under both names."""
    return InvalidJobError(
        f"{first_name} is selected again as {second_name}, so its rows would repeat"
    )


class _LocalFileSystem(LocalStorage):
    def list_directory(self, directory: str) -> list[InputFile]:
        with translate_os_errors(directory):
            return [_describe_file(path) for path in Path(directory).rglob("*") if path.is_file()]

    def describe_file(self, name: str) -> InputFile:
        with translate_os_errors(name):
            return _describe_file(Path(name))


def _iterate_candidates(root: Path, key_pattern: str) -> Iterator[str]:
    """Yield a superset of the selected files, relative to `root`."""
    for match in glob.iglob(key_pattern or "*", root_dir=root, recursive=True):  # noqa: PTH207
        if not (root / match).is_dir():
            yield match
        elif match_key(key_pattern, Path(match).as_posix()):
            for directory, children, names in os.walk(
                root / match, onerror=_raise_error, followlinks=True
            ):
                children[:] = [child for child in children if not is_hidden(child)]
                parent = Path(directory).relative_to(root)
                yield from (f"{parent}/{name}" for name in names)


def _raise_error(error: OSError) -> NoReturn:
    raise error


def _describe_file(path: Path | str) -> InputFile:
    status = os.stat(path)  # noqa: PTH116 (a Path for each file is much slower)
    if not stat.S_ISREG(status.st_mode):
        raise InvalidInputError(f"{path}: not a regular file")
    return InputFile(name=str(path), size=status.st_size)
