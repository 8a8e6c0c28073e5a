"""Reduces the files that a pattern matches to data: no sidecars, and a table's live files."""

import glob
import hashlib
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import NamedTuple
from urllib.parse import quote

from msgspec.structs import replace

from scatterfit.core.input_files import InputFile
from scatterfit.data.files.partitions import PartitionIndex, get_time_order
from scatterfit.data.files.patterns import get_listing_prefix, get_natural_sort_key, strip_directory
from scatterfit.data.files.reading import map_ahead
from scatterfit.data.files.sidecars import has_sidecar_name, is_sidecar
from scatterfit.data.files.snapshots import FileSystem, LiveFile, Snapshot
from scatterfit.data.files.table_formats import DELTA, ICEBERG, Table, TableFormat, find_tables
from scatterfit.data.schema import format_partition_value, parse_partitions
from scatterfit.errors import InvalidInputError

_METADATA_PATTERN = re.compile(
    r"(?P<name>(?P<root>.*?/)(?:metadata/)?(?:v\d+|\d+-[0-9a-f-]{36})(?:\.gz)?\.metadata\.json)"
    r"(?:/(?P<rest>.*))?"
)


class Listing(NamedTuple):
    """What one path, directory, glob or URL matches."""

    pattern: str
    directory: str
    """The literal start of `pattern`, without symbolic links. It ends with "/"."""
    key_pattern: str
    """The rest of `pattern`."""
    files: dict[str, InputFile]
    """In natural order, by the name that has no symbolic link to a directory."""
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
    `table_schemas`, which becomes `DataConfig.table_schemas`.
    """

    def __init__(
        self, file_system: FileSystem, listed_names: Iterable[str], table_schemas: dict[str, bytes]
    ) -> None:
        self._file_system = file_system
        self._tables = find_tables(listed_names)
        self._table_schemas = table_schemas
        self._open_tables: dict[Table, _OpenTable] = {}

    def select_files(self, listing: Listing) -> list[InputFile]:
        """Return the data files in reading order. Raises `InvalidInputError` if there is none."""
        if listing.is_single_file:
            return list(listing.files.values())
        names = listing.list_probed_names()
        tables = [t for t in self._tables if any(name.startswith(t.root) for name in names)]
        tables = [listing.table] if listing.table else tables
        roots = tuple(table.root for table in tables)
        files = [file for name, file in listing.files.items() if not name.startswith(roots)]
        groups = [(file.name, [file]) for file in self._remove_sidecars(files)]
        if tables:
            groups += ((table.root, self._select_live_files(table, listing)) for table in tables)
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

    def _select_live_files(self, table: Table, listing: Listing) -> list[InputFile]:
        if table not in self._open_tables:
            self._open_tables[table] = self._open_table(table)
        open_table = self._open_tables[table]
        pattern = glob.escape(listing.directory) + listing.key_pattern
        rest = strip_directory(pattern.rstrip("/").split("/"), table.root.split("/")[:-1])
        if rest is None:  # A wildcard matched a symbolic link into the table.
            live_files = [f for f in open_table.partitions.files if f.name in listing.files]
        else:
            live_files = open_table.partitions.select_files(rest)
        live_files.sort(key=get_time_order)
        for file in live_files:
            if file.unsupported_feature:
                raise InvalidInputError(
                    f"{table.root}: {table.format.name} files with {file.unsupported_feature} are "
                    f"not supported, such as {file.name}; rewrite the table's files, or export "
                    "the current rows to a plain directory"
                )
        # A live file may be outside the listed directory, or newer than the listing.
        unlisted_names = [file.name for file in live_files if file.name not in listing.files]
        unlisted_files = map_ahead(self._file_system.describe_file, unlisted_names)
        files = listing.files | dict(zip(unlisted_names, unlisted_files, strict=True))
        return [_attach_table(files[file.name], file, open_table) for file in live_files]

    def _open_table(self, table: Table) -> _OpenTable:
        with translate_import_errors(table.format, table.root):
            snapshot = self._read_snapshot(table)
        content = snapshot.schema.serialize().to_pybytes()
        key = hashlib.sha256(content).hexdigest()[:10]
        self._table_schemas[key] = content
        names = set(snapshot.schema.names)
        return _OpenTable(PartitionIndex(table.root, snapshot.files, names), key, names)

    def _read_snapshot(self, table: Table) -> Snapshot:
        if table.format is DELTA:
            from scatterfit.data.files import delta

            return delta.read_snapshot(table.root, self._file_system)
        if table.format is ICEBERG:
            from scatterfit.data.files import iceberg

            return iceberg.read_snapshot(table.root, table.metadata_name, self._file_system)
        raise InvalidInputError(
            f"{table.root}: {table.format.name} tables are not supported, because their "
            "directories also have replaced and uncommitted files; export the current rows to a "
            "plain directory, or list the path of each current data file"
        )


def _attach_table(file: InputFile, live_file: LiveFile, table: _OpenTable) -> InputFile:
    """Readers take partition values from the name, so they are appended if it has others."""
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
