"""Reads the current snapshot of an Iceberg table. Only imported for such input."""

import io
import re
import zlib
from collections.abc import Sequence
from typing import NoReturn

from pyiceberg import io as iceberg_io
from pyiceberg.exceptions import ValidationError
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestEntry
from pyiceberg.schema import Schema, index_by_name
from pyiceberg.serializers import FromInputFile
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.transforms import VoidTransform

from scatterfit.data.files.snapshots import (
    FileSystem,
    LiveFile,
    map_in_threads,
    read_whole_file,
    resolve_location,
)
from scatterfit.data.schema import fold_name
from scatterfit.errors import InvalidInputError

_METADATA_FILE = re.compile(r"(?:v(\d+)|(\d+)-[0-9a-f-]{36})(?:\.gz)?\.metadata\.json")
_PATH_FIELD_ID = 2147483546
"""The column `file_path` of a position delete file."""


def list_live_files(
    root: str, metadata_name: str | None, file_system: FileSystem, column_names: Sequence[str]
) -> list[LiveFile]:
    """Return the data files of the table `root`, as of `metadata_name` or its newest metadata.

    Raises `InvalidInputError` if it is unreadable. The job reads the columns `column_names`.
    """
    metadata_name = metadata_name or _find_metadata(root, file_system)
    file_io = _FileIO(root, file_system)
    try:
        metadata = FromInputFile.table_metadata(file_io.new_input(metadata_name))
        file_io.original_root = metadata.location.rstrip("/") + "/"
        snapshot = metadata.current_snapshot()
        manifests = snapshot.manifests(file_io) if snapshot else []
        groups = map_in_threads(lambda manifest: manifest.fetch_manifest_entry(file_io), manifests)
    except (ValidationError, ValueError, EOFError, OSError, zlib.error) as error:
        reason = " ".join(str(error).split())[:300]
        raise InvalidInputError(f"{metadata_name}: invalid Iceberg metadata: {reason}") from None
    entries = [entry for group in groups for entry in group]
    converter = _EntryConverter(metadata, entries, column_names)
    files = [
        converter.convert_entry(entry, file_io.resolve_name(entry.data_file.file_path))
        for entry in entries
        if entry.data_file.content == DataFileContent.DATA
    ]
    # The library takes the end of a truncated manifest for its regular end.
    file_count = snapshot.summary["total-data-files"] if snapshot and snapshot.summary else None
    if file_count is not None and len(entries) < int(file_count):
        raise InvalidInputError(
            f"{metadata_name}: invalid Iceberg metadata: the manifests have {len(entries)} files, "
            f"but the snapshot has {file_count}"
        )
    return files


def _find_metadata(root: str, file_system: FileSystem) -> str:
    names_by_version: dict[int, list[str]] = {}
    for file in file_system.list_directory(f"{root}metadata/"):
        if match := _METADATA_FILE.fullmatch(file.name.removeprefix(f"{root}metadata/")):
            names_by_version.setdefault(int(match[1] or match[2]), []).append(file.name)
    newest_names = names_by_version.get(max(names_by_version, default=0), [])
    # A failed commit repeats the newest version, and a table that was created again repeats 0.
    if len(newest_names) != 1 or len(names_by_version.get(0, [])) > 1:
        raise InvalidInputError(
            f"{root}: only the catalog can tell which metadata file of this Iceberg table is "
            "current; use the path of that file, the table's metadata_location, as the input"
        )
    return newest_names[0]


class _EntryConverter:
    """Converts the manifest entries of one snapshot."""

    def __init__(
        self, metadata: TableMetadata, entries: list[ManifestEntry], column_names: Sequence[str]
    ) -> None:
        self._specs = metadata.specs()
        self._snapshots = {snapshot.snapshot_id: snapshot for snapshot in metadata.snapshots}
        # A partition field may refer to a column that only an older schema has.
        self._types = {
            field_id: schema.find_type(field_id)
            for schema in metadata.schemas
            for field_id in index_by_name(schema).values()
        }
        self._schema = metadata.schema()
        self._schema_changes = {
            schema.schema_id: _describe_schema_change(schema, self._schema, column_names)
            for schema in metadata.schemas
        }
        self._deletes: dict[object, list[ManifestEntry]] = {}
        for entry in entries:
            if entry.data_file.content != DataFileContent.DATA:
                self._deletes.setdefault(self._get_scope(entry.data_file), []).append(entry)

    def convert_entry(self, entry: ManifestEntry, name: str) -> LiveFile:
        file = entry.data_file
        snapshot = self._snapshots.get(entry.snapshot_id or 0)
        schema_id = snapshot.schema_id if snapshot else None
        # If its snapshot has expired, the file may have any schema.
        schema_ids = self._schema_changes if schema_id is None else [schema_id]
        features = [self._describe_deletes(entry), *map(self._schema_changes.get, schema_ids)]
        if file.file_format != FileFormat.PARQUET:
            features.append(f"the format {file.file_format.name}")
        commit_order = (entry.sequence_number or 0, snapshot.timestamp_ms if snapshot else 0)
        feature = next(filter(None, features), None)
        return LiveFile(name, self._convert_partition(file), commit_order, feature)

    def _convert_partition(self, file: DataFile) -> dict[str, str | None]:
        partition = {}
        for index, field in enumerate(self._specs[file.spec_id].fields):
            if isinstance(field.transform, VoidTransform):
                continue
            value = file.partition[index]
            text = field.transform.to_human_string(self._types[field.source_id], value)
            is_identity = str(field.transform) == "identity"
            column_name = self._schema.find_column_name(field.source_id) if is_identity else None
            partition[column_name or field.name] = None if value is None else text
        return partition

    def _get_scope(self, file: DataFile) -> object:
        """Return the partition that a delete file applies to, or None for the whole table."""
        partition = self._convert_partition(file)
        return (file.spec_id, *partition.values()) if partition else None

    def _describe_deletes(self, entry: ManifestEntry) -> str | None:
        """Return the kind of a delete file that may apply to the data file of `entry`."""
        path = entry.data_file.file_path.encode()
        scopes = dict.fromkeys([self._get_scope(entry.data_file), None])
        for delete in (delete for scope in scopes for delete in self._deletes.get(scope, ())):
            file = delete.data_file
            sequence_gap = (delete.sequence_number or 0) - (entry.sequence_number or 0)
            if file.content == DataFileContent.EQUALITY_DELETES:
                if sequence_gap > 0:
                    return "equality deletes"
                continue
            lower_bound = (file.lower_bounds or {}).get(_PATH_FIELD_ID, path)
            upper_bound = (file.upper_bounds or {}).get(_PATH_FIELD_ID, path)
            if sequence_gap >= 0 and lower_bound <= path <= upper_bound:
                is_vector = file.file_format == FileFormat.PUFFIN
                return "a deletion vector" if is_vector else "position deletes"
        return None


def _describe_schema_change(old: Schema, current: Schema, names: Sequence[str]) -> str | None:
    """Return why a column of `names` cannot be read by name from a file with the schema `old`."""
    old_ids, current_ids = (
        {fold_name(name): field_id for name, field_id in index_by_name(schema).items()}
        for schema in (old, current)
    )
    for name in names:
        old_id = old_ids.get(fold_name(name))
        current_id = current_ids.get(fold_name(name))
        if old_id == current_id:
            continue
        if old_id is not None or current_id in old_ids.values():
            return f"the renamed or dropped column {name!r}"
        if current_id is not None and current.find_field(current_id).initial_default is not None:
            return f"a default value for the added column {name!r}"
    return None


class _FileIO(iceberg_io.FileIO):
    """Reads through `file_system`, so no property of the table can choose an endpoint or code."""

    def __init__(self, root: str, file_system: FileSystem) -> None:
        super().__init__()
        self._root = root
        self._file_system = file_system
        self.original_root = root
        """The root in the table's metadata, which differs if the table was moved or copied."""

    def resolve_name(self, location: str) -> str:
        if location.startswith(self.original_root):
            return self._root + location.removeprefix(self.original_root)
        return resolve_location(location, self._root)

    def new_input(self, location: str) -> iceberg_io.InputFile:
        file = self._file_system.describe_file(self.resolve_name(location))
        return _MemoryFile(location, read_whole_file(file, self._file_system))

    def new_output(self, location: object) -> NoReturn:
        raise io.UnsupportedOperation("input tables are read-only")

    delete = new_output


class _MemoryFile(iceberg_io.InputFile):
    def __init__(self, location: str, content: bytes) -> None:
        super().__init__(location)
        self._content = content

    def __len__(self) -> int:
        return len(self._content)

    def exists(self) -> bool:
        return True

    def open(self, seekable: bool = True) -> io.BytesIO:
        return io.BytesIO(self._content)
