"""Reduces the files that a pattern matches to data: no sidecars, and a table's live files."""

import re
from collections.abc import Iterable, Sequence
from typing import NamedTuple
from urllib.parse import unquote

from msgspec.structs import replace

from scatterfit.core.input_files import InputFile
from scatterfit.data.files.patterns import get_listing_prefix, get_natural_sort_key, match_key
from scatterfit.data.files.sidecars import has_sidecar_name, is_sidecar
from scatterfit.data.files.snapshots import FileSystem, LiveFile, map_in_threads
from scatterfit.data.files.table_formats import DELTA, ICEBERG, Table, find_tables
from scatterfit.errors import InvalidInputError

_TIME_FIELD = re.compile(
    r"(.*_)?(y|year|m|month|week|d|day|date|dt|ds|h|hr|hour|minute|time|timestamp|ts)(_.*)?"
)
_DATE_VALUE = re.compile(r"\d{4}-\d\d-\d\d")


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

    @property
    def prefix(self) -> str:
        """The directory that contains all matches, unless the pattern names one file."""
        return self.directory + get_listing_prefix(self.key_pattern.rstrip("/") + "/").lstrip("/")

    def list_probed_names(self) -> list[str]:
        """Return the names that may be inside a table. A partition need not be a directory."""
        if self.is_single_file:
            return []
        return list(self.files) or [f"{self.prefix}data/"]  # Iceberg needs "data/".

    def select_names(self, names: Iterable[str]) -> list[str]:
        """Return the `names` that the pattern would select if they were files."""
        prefix = self.prefix
        return [
            name
            for name in names
            if name in self.files
            or (
                name.startswith(prefix) and match_key(self.key_pattern, name[len(self.directory) :])
            )
        ]


class FileSelector:
    """Selects from listings, with one snapshot of each table for all of them.

    `listed_names` has the markers of the tables, and the job reads the columns `column_names`.
    """

    def __init__(
        self, file_system: FileSystem, listed_names: Iterable[str], column_names: Sequence[str]
    ) -> None:
        self._file_system = file_system
        self._tables = find_tables(listed_names)
        self._column_names = column_names
        self._snapshots: dict[Table, dict[str, list[LiveFile]]] = {}

    def select_files(self, listing: Listing) -> list[InputFile]:
        """Return the data files in reading order. Raises `InvalidInputError` if there is none."""
        if listing.is_single_file:
            return self._select_single_file(listing)
        names = listing.list_probed_names()
        tables = [t for t in self._tables if any(name.startswith(t.root) for name in names)]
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

    def _select_single_file(self, listing: Listing) -> list[InputFile]:
        """A file is read as it is, unless it is the metadata of an Iceberg table."""
        for table in find_tables(listing.files):
            if table.format is ICEBERG:
                live_files = self._read_snapshot(table, metadata_name=next(iter(listing.files)))
                return self._describe_files(table, live_files, listing)
        return list(listing.files.values())

    def _remove_sidecars(self, files: list[InputFile]) -> list[InputFile]:
        candidates = list(filter(has_sidecar_name, files))
        results = map_in_threads(lambda file: is_sidecar(file, self._file_system), candidates)
        sidecars = {file for file, result in zip(candidates, results, strict=True) if result}
        return [file for file in files if file not in sidecars]

    def _select_live_files(self, table: Table, listing: Listing) -> list[InputFile]:
        if table not in self._snapshots:
            self._snapshots[table] = _index_by_alias(table, self._read_snapshot(table))
        snapshot = self._snapshots[table]
        selected = {f.name: f for alias in listing.select_names(snapshot) for f in snapshot[alias]}
        live_files = list(selected.values())
        return self._describe_files(table, live_files, listing)

    def _read_snapshot(self, table: Table, metadata_name: str | None = None) -> list[LiveFile]:
        try:
            if table.format is DELTA:
                from scatterfit.data.files import delta

                return delta.list_live_files(table.root, self._file_system)
            if table.format is ICEBERG:
                from scatterfit.data.files import iceberg

                return iceberg.list_live_files(
                    table.root, metadata_name, self._file_system, self._column_names
                )
        except ImportError as error:
            extra = "delta" if table.format is DELTA else "iceberg"
            raise InvalidInputError(
                f"{table.root}: {table.format.name} tables need "
                f"`pip install 'scatterfit[{extra}]'` ({error})"
            ) from None
        raise InvalidInputError(
            f"{table.root}: {table.format.name} tables are not supported, because their "
            "directories also have replaced and uncommitted files; export the current rows to a "
            "plain directory, or list the path of each current data file"
        )

    def _describe_files(
        self, table: Table, live_files: list[LiveFile], listing: Listing
    ) -> list[InputFile]:
        live_files = sorted(live_files, key=_get_time_order)
        for file in live_files:
            if file.unsupported_feature:
                raise InvalidInputError(
                    f"{table.root}: {table.format.name} files with {file.unsupported_feature} are "
                    f"not supported, such as {file.name}; rewrite the table's files, or export "
                    "the current rows to a plain directory"
                )
        # A live file may be outside the listed directory, or newer than the listing.
        unlisted_names = [file.name for file in live_files if file.name not in listing.files]
        unlisted_files = map_in_threads(self._file_system.describe_file, unlisted_names)
        files = listing.files | dict(zip(unlisted_names, unlisted_files, strict=True))
        return [_add_partition(files[file.name], file) for file in live_files]


def _index_by_alias(table: Table, files: list[LiveFile]) -> dict[str, list[LiveFile]]:
    """Return `files` by their names, and by the names they would have in partition directories."""
    data_directories = ("", "data/") if table.format is ICEBERG else ("",)
    files_by_alias: dict[str, list[LiveFile]] = {}
    for file in files:
        key = file.format_partition() + file.name.rpartition("/")[2]
        for alias in {file.name, *(table.root + directory + key for directory in data_directories)}:
            files_by_alias.setdefault(alias, []).append(file)
    return files_by_alias


def _get_time_order(file: LiveFile) -> tuple[object, ...]:
    """Time partitions come first, because a rewritten file is newer than its rows."""
    values = {key.lower(): value or "" for key, value in file.partition.items()}
    dates = [value for value in values.values() if _DATE_VALUE.match(value)]
    times = [value for key, value in values.items() if _TIME_FIELD.fullmatch(key)]
    time_key = get_natural_sort_key("/".join(dates + times))
    return time_key, file.commit_order, get_natural_sort_key(file.name)


def _add_partition(file: InputFile, live_file: LiveFile) -> InputFile:
    """Append the partition to a name that lacks it: readers take its values from the name."""
    partition = live_file.format_partition()
    directories = set(map(unquote, file.name.split("/")[:-1]))
    if directories.issuperset(map(unquote, partition.split("/")[:-1])):
        return file
    return replace(file, name=f"{file.name}#/{partition}", key=file.key or file.name)
