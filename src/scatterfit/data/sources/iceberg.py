"""Reads the current snapshot of an Iceberg table. Only imported for such input."""

import io
import json
import re
import zlib
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Any, NoReturn

from pyiceberg import io as iceberg_io
from pyiceberg.avro.file import MAGIC, AvroFile
from pyiceberg.catalog import load_catalog
from pyiceberg.conversions import from_bytes
from pyiceberg.exceptions import ValidationError
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestEntry,
)
from pyiceberg.partitioning import PartitionField
from pyiceberg.schema import index_by_id
from pyiceberg.serializers import Compressor, FromByteStream
from pyiceberg.table.delete_file_index import DeleteFileIndex
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.name_mapping import MappedField
from pyiceberg.table.snapshots import Snapshot as IcebergSnapshot
from pyiceberg.table.snapshots import ancestors_of
from pyiceberg.transforms import IdentityTransform, VoidTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DateType, TimestampType, TimestamptzType

from scatterfit.data.sources.iceberg_commits import decode_ranges, read_changes
from scatterfit.data.sources.reading import map_ahead
from scatterfit.data.sources.snapshots import (
    ICEBERG_KEY,
    MICROSECONDS_PER_DAY,
    FileSystem,
    LiveFile,
    Snapshot,
    ValueRange,
    read_whole_file,
    resolve_location,
)
from scatterfit.data.sources.table_formats import ICEBERG_METADATA_NAME
from scatterfit.data.sources.table_history import Commit, LoggedFile, apply_history
from scatterfit.data.sources.table_order import needs_history
from scatterfit.errors import InvalidInputError

_METADATA_VERSION = re.compile(r"v?(\d+)(?:-[0-9a-f-]{36})?\.")


def fetch_metadata_name(catalog_name: str, identifier: str) -> str:
    """Return the path or s3:// URL of a table's current metadata file, from its catalog."""
    name = f"iceberg://{catalog_name}/{identifier}"
    try:
        location = load_catalog(catalog_name).load_table(identifier).metadata_location
    except Exception as error:  # The errors of the catalogs' clients have no common base class.
        raise InvalidInputError(f"{name}: PyIceberg cannot load the table: {error}") from None
    return resolve_location(location, name, is_in_store=location.startswith("s3"))


def read_snapshot(root: str, metadata_name: str | None, file_system: FileSystem) -> Snapshot:
    """Return the table `root` as of `metadata_name`, or else of its newest metadata file."""
    file_io = _FileIO(root, file_system)
    try:
        metadata_name = metadata_name or _find_metadata(root, file_system)
        metadata = file_io.read_metadata(metadata_name)
        snapshot = metadata.current_snapshot()
        original_root = metadata.location.rstrip("/") + "/"
        has_root = metadata_name.startswith(f"{root}metadata/")
        if has_root and snapshot and snapshot.manifest_list.startswith(f"{original_root}metadata/"):
            file_io.original_root = original_root
        manifests = snapshot.manifests(file_io) if snapshot else []
        groups = map_ahead(lambda manifest: manifest.fetch_manifest_entry(file_io), manifests)
        entries = [entry for group in groups for entry in group]
        # The library takes the end of a truncated manifest for its regular end.
        if snapshot and snapshot.summary:
            file_count = int(snapshot.summary["total-data-files"] or 0)
            file_count += int(snapshot.summary["total-delete-files"] or 0)
            if len(entries) < file_count:
                raise EOFError(f"the manifests have {len(entries)} of {file_count} files")
        files = _list_files(metadata, entries, file_io)
    except (ValidationError, ValueError, EOFError, OSError, zlib.error) as error:
        reason = " ".join(str(error).split())[:300]
        raise InvalidInputError(f"{root}: PyIceberg cannot read the metadata: {reason}") from None
    except KeyError as error:
        message = f"{root}: PyIceberg cannot read the metadata: unknown id {error}"
        raise InvalidInputError(message) from None
    fields = index_by_id(metadata.schema()).values()
    details = {
        "names": dict(_iterate_mapped_names(metadata.name_mapping() or ())),
        "default_ids": [str(f.field_id) for f in fields if f.initial_default is not None],
    }
    return Snapshot(
        files, schema_to_pyarrow(metadata.schema(), {ICEBERG_KEY: json.dumps(details).encode()})
    )


def _list_files(
    metadata: TableMetadata, entries: list[ManifestEntry], file_io: "_FileIO"
) -> list[LiveFile]:
    converter = _EntryConverter(metadata, entries)
    entries = [entry for entry in entries if entry.data_file.content == DataFileContent.DATA]
    files = [
        converter.convert_entry(entry, file_io.resolve_name(entry.data_file.file_path))
        for entry in entries
    ]
    if not needs_history(files):
        return files
    snapshots = list(ancestors_of(metadata.current_snapshot(), metadata))
    files = [
        file._replace(ranges=dict(converter.iterate_ranges(entry.data_file)))
        for file, entry in zip(files, entries, strict=True)
    ]
    removals = [
        (s, parent)
        for parent, s in pairwise([None, *reversed(snapshots)])
        if s and s.summary and s.summary["deleted-data-files"]
    ]
    commits = map_ahead(lambda pair: _read_commit(*pair, converter, file_io), removals)
    return apply_history(files, commits)


def _read_commit(
    snapshot: IcebergSnapshot,
    parent: IcebergSnapshot | None,
    converter: "_EntryConverter",
    file_io: "_FileIO",
) -> Commit:
    def convert_entry(entry: ManifestEntry) -> LoggedFile:
        file = entry.data_file
        name = file_io.resolve_name(file.file_path)
        ranges = decode_ranges(file, converter.types)
        times = dict(converter.iterate_ranges(file))
        return LoggedFile(name, converter.get_order(entry), file.record_count, ranges, times)

    order = converter.get_order(snapshot)
    try:
        added, removed = read_changes(snapshot, parent, file_io)
    except InvalidInputError:  # A copy of a table may have only the files of its current snapshot.
        return Commit(order, [], [])
    return Commit(order, list(map(convert_entry, added)), list(map(convert_entry, removed)))


def _iterate_mapped_names(fields: Iterable[MappedField]) -> Iterator[tuple[int | None, list[str]]]:
    for field in fields:
        yield field.field_id, field.names
        yield from _iterate_mapped_names(field.fields)


def _find_metadata(root: str, file_system: FileSystem) -> str:
    """Return the metadata file with the highest version, unless another one may be current."""
    versions: dict[int, list[str]] = {}
    for name in file_system.list_directory(f"{root}metadata/"):
        if re.fullmatch(ICEBERG_METADATA_NAME, key := name.removeprefix(f"{root}metadata/")):
            match = _METADATA_VERSION.match(key)
            versions.setdefault(int(match[1]) if match else 0, []).append(name)
    newest_names = versions.get(max(versions, default=0), [])
    # Another history at this location repeats a version, or starts or ends a sequence of them.
    candidates = [
        name
        for version, names in sorted(versions.items())
        if len(names) > 1 or not (version - 1 in versions and version + 1 in versions)
        for name in names
    ]
    file_io = _FileIO(root, file_system)

    def read_identity(name: str) -> tuple[object, int]:
        metadata = file_io.read_metadata(name)
        # The library invents a UUID for a table of format version 1 that has none.
        has_uuid = "table_uuid" in metadata.model_fields_set
        return has_uuid and metadata.table_uuid, metadata.last_updated_ms

    if len(newest_names) == 1:
        uuids, times = zip(*map_ahead(read_identity, candidates), strict=True)
        if len(set(uuids)) == 1 and times[-1] == max(times):
            return newest_names[0]
    raise InvalidInputError(
        f"{root}: the current snapshot of this Iceberg table is ambiguous, because a commit "
        "failed, the table was created again or its metadata files have no version numbers; use "
        "iceberg://CATALOG/NAMESPACE.TABLE or the table's metadata_location as the input"
    )


def _rank_snapshots(metadata: TableMetadata, entries: list[ManifestEntry]) -> dict[int | None, int]:
    """Return a rank for each snapshot id, oldest first. Format version 1 has no sequence numbers.

    Of an expired snapshot, only the position of its entries remains: writers put the newest first.
    None stands for an expired snapshot without a live file.
    """
    ancestor_ids = [s.snapshot_id for s in ancestors_of(metadata.current_snapshot(), metadata)]
    ids = dict.fromkeys([*ancestor_ids, None, *(entry.snapshot_id for entry in entries)])
    return {snapshot_id: -index for index, snapshot_id in enumerate(ids)}


def _is_equivalent(field: PartitionField, other: PartitionField) -> bool:
    return (field.source_id, field.transform) == (other.source_id, other.transform)


class _EntryConverter:
    """Converts the manifest entries of one snapshot."""

    def __init__(self, metadata: TableMetadata, entries: list[ManifestEntry]) -> None:
        self._specs = metadata.specs()
        self._snapshot_ranks = _rank_snapshots(metadata, entries)
        self._schema = metadata.schema()
        # A partition field may refer to a column that only an older schema has.
        self.types = {
            field_id: field.field_type
            for schema in (*metadata.schemas, self._schema)
            for field_id, field in index_by_id(schema).items()
        }
        # A name means the newest field that has had it.
        specs = (*self._specs.values(), metadata.spec())
        self._fields = {self._get_key(field): field for spec in specs for field in spec.fields}
        self._deletes = DeleteFileIndex()
        self._global_delete_sequence_number = 0
        for entry in entries:
            file = entry.data_file
            is_global = self._specs[file.spec_id].is_unpartitioned()
            if file.content == DataFileContent.EQUALITY_DELETES and is_global:
                number = max(self._global_delete_sequence_number, entry.sequence_number or 0)
                self._global_delete_sequence_number = number
            elif file.content != DataFileContent.DATA:
                self._deletes.add_delete_file(entry, file.partition)

    def convert_entry(self, entry: ManifestEntry, name: str) -> LiveFile:
        file = entry.data_file
        number = entry.sequence_number or 0
        deletes = self._deletes.for_data_file(number, file, file.partition)
        feature = None
        if deletes or number < self._global_delete_sequence_number:
            feature = "delete files or a deletion vector"
        elif file.file_format != FileFormat.PARQUET:
            feature = f"the format {file.file_format.name}"
        partition = {
            key: self._format_value(field, file.partition[index])
            for index, field in enumerate(self._specs[file.spec_id].fields)
            if (key := self._get_key(field)) and _is_equivalent(field, self._fields[key])
        }
        bounds = {
            key: key_bounds
            for key, field in self._fields.items()
            if key and key not in partition and (key_bounds := self._compute_bounds(field, file))
        }
        partition |= {key: lower for key, (lower, upper) in bounds.items() if lower == upper}
        order = self.get_order(entry)
        return LiveFile(name, file.file_size_in_bytes, partition, order, feature, bounds)

    def get_order(self, entry: ManifestEntry | IcebergSnapshot) -> tuple[int, int]:
        ranks = self._snapshot_ranks
        return entry.sequence_number or 0, ranks.get(entry.snapshot_id, ranks[None])

    def iterate_ranges(self, file: DataFile) -> Iterator[tuple[str, ValueRange]]:
        for field in self._schema.fields:
            kind = field.field_type
            bounds = [(b or {}).get(field.field_id) for b in (file.lower_bounds, file.upper_bounds)]
            if all(bounds) and isinstance(kind, DateType | TimestampType | TimestamptzType):
                lower, upper = (int.from_bytes(b or b"", "little", signed=True) for b in bounds)
                unit = MICROSECONDS_PER_DAY if isinstance(kind, DateType) else 1
                yield field.name, ValueRange(lower * unit, upper * unit)

    def _get_key(self, field: PartitionField) -> str | None:
        """Return the current name of a partition field, or None if it was removed."""
        if isinstance(field.transform, IdentityTransform):
            return self._schema.find_column_name(field.source_id)
        return None if isinstance(field.transform, VoidTransform) else field.name

    def _format_value(self, field: PartitionField, value: Any) -> str | None:
        if value is None:
            return None
        return field.transform.to_human_string(self.types[field.source_id], value)

    def _compute_bounds(self, field: PartitionField, file: DataFile) -> tuple[str, str] | None:
        """Return the range of a time partition in a file that is older than that `field`."""
        kind = self.types[field.source_id]
        bounds = [(b or {}).get(field.source_id) for b in (file.lower_bounds, file.upper_bounds)]
        has_nulls = (file.null_value_counts or {}).get(field.source_id) != 0
        if not isinstance(kind, DateType | TimestampType | TimestamptzType):
            return None
        if has_nulls or None in bounds or not field.transform.preserves_order:
            return None
        transform = field.transform.transform(kind)
        values = (transform(from_bytes(kind, bound or b"")) for bound in bounds)
        lower, upper = (field.transform.to_human_string(kind, value) for value in values)
        return lower, upper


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
        return resolve_location(location, self._root, self._root.startswith("s3://"))

    def read_metadata(self, name: str) -> TableMetadata:
        # The library lacks the older suffix, which Iceberg's Java library still reads.
        compressor = Compressor.get_compressor(
            name.replace(".metadata.json.gz", ".gz.metadata.json")
        )
        return FromByteStream.table_metadata(self.new_input(name).open(), compression=compressor)

    def new_input(self, location: str) -> iceberg_io.InputFile:
        file = self._file_system.describe_file(self.resolve_name(location))
        content = read_whole_file(file, self._file_system)
        if content.startswith(MAGIC):  # The library decodes past the end of a truncated block.
            with AvroFile[Record](_MemoryFile(location, content)) as avro_file:
                if not content.endswith(avro_file.header.sync):
                    raise EOFError(f"a truncated Avro file: {file.name}")
        return _MemoryFile(location, content)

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
