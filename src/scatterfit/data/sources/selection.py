"""Reduces the files that a pattern matches to data: no sidecars, and a table's live files."""

import glob
import hashlib
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import NamedTuple
from urllib.parse import quote

from msgspec.structs import replace

from scatterfit.core.input_files import InputFile
from scatterfit.data.schema import format_partition_value, parse_partitions
from scatterfit.data.sources.partition_order import sort_live_files
from scatterfit.data.sources.partitions import PartitionIndex, is_partition_pattern, parse_keys
from scatterfit.data.sources.patterns import (
    get_listing_prefix,
    get_natural_sort_key,
    strip_directory,
)
from scatterfit.data.sources.reading import map_ahead
from scatterfit.data.sources.sidecars import has_sidecar_name, is_sidecar
from scatterfit.data.sources.snapshots import FileSystem, LiveFile, Snapshot, UnsupportedTableError
from scatterfit.data.sources.table_formats import (
    DELTA,
    ICEBERG,
    ICEBERG_METADATA_NAME,
    Table,
    TableFormat,
    check_plain_names,
    find_tables,
)
from scatterfit.data.sources.unfinished_writes import remove_unfinished_files
from scatterfit.errors import InvalidInputError

_METADATA_PATTERN = re.compile(
    rf"(?P<name>(?P<root>.*?/)(?:metadata/)?{ICEBERG_METADATA_NAME})(?:/(?P<rest>.*))?"
)


class Listing(NamedTuple):
    """What one path, directory, glob or URL matches."""

    pattern: str
    directory: str
    """The literal start of `pattern`. It ends with "/"."""
    key_pattern: str
    """The rest of `pattern`."""
    files: Mapping[str, InputFile | None]
    """The matches by name, in natural order, as in `FileSystem.list_directory`."""
    real_directories: Mapping[str, str] = {}
    """Each local directory on the way to a match, sorted, and its path without symbolic links."""
    is_single_file: bool = False
    table: Table | None = None
    """Set if the pattern starts with the metadata file of an Iceberg table."""

    @property
    def prefix(self) -> str:
        """The directory that contains all matches, unless the pattern names one file."""
        return self.directory + get_listing_prefix(self.key_pattern.rstrip("/") + "/").lstrip("/")

    def list_probed_names(self) -> list[str]:
        """Return the names that may be inside a table. A partition need not be a directory."""
        if self.is_single_file or self.table:
            return []
        return list(self.files) or [self.prefix]

    def find_table_paths(
        self, root: str, has_keys: Callable[[list[str]], bool]
    ) -> dict[str, list[str]]:
        """Return the directories through which the pattern selects from the table `root`.

        Each has the components of the equivalent pattern below `root`. A table that a wildcard
        reaches without a matching file must pass `has_keys`, as in `PartitionIndex`.
        """
        patterns = (glob.escape(self.directory) + self.key_pattern).rstrip("/").split("/")
        paths: dict[str, list[str]] = {}
        outer_directory = None
        for directory, real_directory in (self.real_directories or {root: root}).items():
            is_nested = outer_directory and directory.startswith(outer_directory)
            if is_nested or not real_directory.startswith(root):
                continue
            outer_directory = directory
            rest = strip_directory(patterns, directory.split("/")[:-1])
            if rest is not None and (
                self.prefix.startswith(directory)
                or self.table
                or any(name.startswith(directory) for name in self.files)
                or (is_partition_pattern(rest, directory) and has_keys(rest))
            ):
                paths[directory] = glob.escape(real_directory[len(root) :]).split("/")[:-1] + rest
        return paths


def create_metadata_listing(pattern: str) -> Listing | None:
    """Return the listing of a pattern that starts with an Iceberg metadata file, or else None."""
    if not (match := _METADATA_PATTERN.fullmatch(pattern)):
        return None
    table = Table(ICEBERG, match["root"], match["name"])
    return Listing(pattern, table.root, match["rest"] or "", {}, table=table)


@contextmanager
def translate_import_errors(table_format: TableFormat, name: str) -> Iterator[None]:
    """Raise an `InvalidInputError` if the library for the table `name` is not installed."""
    try:
        yield
    except ImportError as error:
        extra = "delta" if table_format is DELTA else "iceberg"
        raise InvalidInputError(
            f"{name}: {table_format.name} tables need `pip install 'scatterfit[{extra}]'` ({error})"
        ) from None


class _OpenTable(NamedTuple):
    partitions: PartitionIndex
    table_key: str
    column_names: set[str]


class FileSelector:
    """Selects from listings, with one snapshot of each table for all of them.

    `listed_names` has the markers of the tables. The schema of each table that is read is added to
    `table_schemas`, which becomes `DataConfig.table_schemas`. Its selected files are added to
    `live_files`, by `InputFile.name`.
    """

    def __init__(
        self,
        file_system: FileSystem,
        listed_names: Iterable[str],
        table_schemas: dict[str, bytes],
        live_files: dict[str, LiveFile] | None = None,
    ) -> None:
        self._file_system = file_system
        self._tables = find_tables(listed_names)
        self._table_schemas = table_schemas
        self._live_files = {} if live_files is None else live_files
        self._open_tables: dict[Table, _OpenTable] = {}

    def select_files(self, listing: Listing) -> list[InputFile]:
        """Return the data files in reading order. Raises `InvalidInputError` if there is none."""
        if listing.is_single_file:
            return [self._describe_file(name, listing) for name in listing.files]
        candidates = [listing.table] if listing.table else self._tables
        paths = {
            table: listing.find_table_paths(table.root, partial(self._has_keys, table))
            for table in candidates
        }
        tables = [table for table in candidates if paths[table]]
        roots = tuple(directory for table in tables for directory in paths[table])
        files = [self._describe_file(n, listing) for n in listing.files if not n.startswith(roots)]
        check_plain_names(file.name for file in files)
        files = remove_unfinished_files(files, listing.pattern, self._file_system)
        groups = [(file.name, [file]) for file in self._remove_sidecars(files)]
        for table in tables:
            live_files = self._select_live_files(table, paths[table].values(), listing)
            groups.append((min(paths[table]), live_files))
        if tables:
            groups.sort(key=lambda group: get_natural_sort_key(group[0]))
        if selected := [file for _, group in groups for file in group]:
            return selected
        kind = "URL" if listing.pattern.startswith("s3://") else "path"
        scope = f" in the current snapshot of the {tables[0].format.name} table" if tables else ""
        raise InvalidInputError(f"{listing.pattern}: no input file matches this {kind}{scope}")

    def _remove_sidecars(self, files: list[InputFile]) -> list[InputFile]:
        candidates = list(filter(has_sidecar_name, files))
        results = map_ahead(lambda file: is_sidecar(file, self._file_system), candidates)
        sidecars = {file for file, result in zip(candidates, results, strict=True) if result}
        return [file for file in files if file not in sidecars] if sidecars else files

    def _describe_file(self, name: str, listing: Listing) -> InputFile:
        return listing.files.get(name) or self._file_system.describe_file(name)

    def _select_live_files(
        self, table: Table, paths: Iterable[list[str]], listing: Listing
    ) -> list[InputFile]:
        open_table = self._get_open_table(table)
        live_files = [file for path in paths for file in open_table.partitions.select_files(path)]
        live_files = sort_live_files(live_files)
        for file in live_files:
            if file.unsupported_feature:
                raise InvalidInputError(
                    f"{table.root}: {table.format.name} files with {file.unsupported_feature} are "
                    f"not supported, such as {file.name}; rewrite the table's files, or export "
                    "the current rows to a plain directory"
                )
        # A live file may be outside the listed directory, or newer than the listing.
        unlisted_names = [file.name for file in live_files if not listing.files.get(file.name)]
        unlisted_files = map_ahead(self._file_system.describe_file, unlisted_names)
        files = [
            _attach_table(listing.files.get(file.name) or next(unlisted_files), file, open_table)
            for file in live_files
        ]
        self._live_files.update(zip((file.name for file in files), live_files, strict=True))
        return files

    def _has_keys(self, table: Table, patterns: list[str]) -> bool:
        try:
            return self._get_open_table(table).partitions.has_keys(patterns)
        except UnsupportedTableError as error:
            return parse_keys(patterns).issubset(error.partition_keys)

    def _get_open_table(self, table: Table) -> _OpenTable:
        if table not in self._open_tables:
            self._open_tables[table] = self._open_table(table)
        return self._open_tables[table]

    def _open_table(self, table: Table) -> _OpenTable:
        with translate_import_errors(table.format, table.root):
            snapshot = self._read_snapshot(table)
        content = snapshot.schema.serialize().to_pybytes()
        key = hashlib.sha256(content).hexdigest()[:10]
        self._table_schemas[key] = content
        return _OpenTable(PartitionIndex(table.root, snapshot), key, set(snapshot.schema.names))

    def _read_snapshot(self, table: Table) -> Snapshot:
        if table.format is DELTA:
            from scatterfit.data.sources import delta

            return delta.read_snapshot(table.root, self._file_system)
        if table.format is ICEBERG:
            from scatterfit.data.sources import iceberg

            return iceberg.read_snapshot(table.root, table.metadata_name, self._file_system)
        raise UnsupportedTableError(
            f"{table.root}: {table.format.name} tables are not supported, because their "
            "directories also have replaced and uncommitted files; export the current rows to a "
            "plain directory, or list the path of each current data file"
        )


def _attach_table(file: InputFile, live_file: LiveFile, table: _OpenTable) -> InputFile:
    """Readers take partition values from the name, so they are appended if it has others."""
    if file.size != live_file.size:
        raise InvalidInputError(
            f"{file.name}: the file has {file.size} bytes, but {live_file.size} according to its "
            "table, so it was truncated or replaced"
        )
    file = replace(file, table_key=table.table_key)
    partition = live_file.partition
    directories = parse_partitions(file.name.rpartition("#/")[2])
    keys = table.column_names.intersection(directories).union(partition)
    if all(directories.get(key) == (partition.get(key) or "") for key in keys):
        return file
    suffix = "".join(
        f"{quote(key, safe='')}={format_partition_value(value)}/"
        for key, value in partition.items()
    )
    return replace(file, name=f"{file.name}#/{suffix}", key=file.path)
