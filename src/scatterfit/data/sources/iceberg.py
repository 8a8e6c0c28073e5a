"""Reads the current snapshot of an Iceberg table. Only imported for such input."""

import io
import json
import zlib
from collections.abc import Iterable, Iterator
from functools import cache, partial
from typing import Any, NoReturn

import pyarrow as pa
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
    ManifestEntryStatus,
)
from pyiceberg.partitioning import PartitionField
from pyiceberg.schema import index_by_id, index_by_name
from pyiceberg.serializers import Compressor, FromByteStream
from pyiceberg.table.delete_file_index import DeleteFileIndex
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.name_mapping import MappedField
from pyiceberg.table.snapshots import ancestors_of
from pyiceberg.transforms import IdentityTransform, VoidTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DateType, PrimitiveType, TimestampType, TimestamptzType
from pyiceberg.utils.config import Config

from scatterfit.config.times import MICROSECONDS_PER_DAY
from scatterfit.data.schema import ColumnFinder
from scatterfit.data.sources.iceberg_version import find_hinted_metadata
from scatterfit.data.sources.reading import map_ahead
from scatterfit.data.sources.snapshots import (
    ICEBERG_KEY,
    ColumnBounds,
    FileSystem,
    LiveFile,
    Origin,
    Snapshot,
    list_time_names,
    read_whole_file,
    resolve_location,
)
from scatterfit.errors import InvalidInputError

_BOUND_TYPES = {
    **dict.fromkeys(("date", "timestamp", "timestamptz"), pa.timestamp("us")),
    **dict.fromkeys(("int", "long"), pa.int64()),
    "double": pa.float64(),
    "string": pa.string(),
}


def resolve_catalog_name(name: str) -> str:
    """PyIceberg names a catalog of its environment variables with a hyphen for each underscore."""
    hyphenated_name = name.replace("_", "-")
    get_properties = Config().get_catalog_config
    return hyphenated_name if get_properties(hyphenated_name) and not get_properties(name) else name


def fetch_metadata_name(catalog_name: str, identifier: str) -> str:
    """Return the path or s3:// URL of a table's current metadata file, from its catalog."""
    name = f"iceberg://{catalog_name}/{identifier}"
    try:
        catalog = load_catalog(resolve_catalog_name(catalog_name))
        location = catalog.load_table(identifier).metadata_location
    except Exception as error:  # The errors of the catalogs' clients have no common base class.
        raise InvalidInputError(f"{name}: PyIceberg cannot load the table: {error}") from None
    return resolve_location(location, name, is_in_store=location.startswith("s3"))


def read_snapshot(root: str, metadata_name: str | None, file_system: FileSystem) -> Snapshot:
    """Return the table `root` as of `metadata_name`, or else of its version hint."""
    file_io = _FileIO(root, file_system)
    try:
        metadata_name = metadata_name or find_hinted_metadata(root, file_system)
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
    return [
        converter.convert_entry(entry, file_io.resolve_name(entry.data_file.file_path))
        for entry in entries
    ]


def _iterate_mapped_names(fields: Iterable[MappedField]) -> Iterator[tuple[int | None, list[str]]]:
    for field in fields:
        yield field.field_id, field.names
        yield from _iterate_mapped_names(field.fields)


def _rank_snapshots(metadata: TableMetadata, entries: list[ManifestEntry]) -> dict[int | None, int]:
    """Return a rank for each snapshot id, oldest first. Format version 1 has no sequence numbers.

    Of an expired snapshot, only the position of its entries remains: writers put the newest first.
    """
    ancestor_ids = [s.snapshot_id for s in ancestors_of(metadata.current_snapshot(), metadata)]
    ids = dict.fromkeys([*ancestor_ids, *(entry.snapshot_id for entry in entries)])
    return {snapshot_id: -index for index, snapshot_id in enumerate(ids)}


def _is_equivalent(field: PartitionField, other: PartitionField) -> bool:
    return (field.source_id, field.transform) == (other.source_id, other.transform)


class _EntryConverter:
    """Converts the manifest entries of one snapshot."""

    def __init__(self, metadata: TableMetadata, entries: list[ManifestEntry]) -> None:
        self._specs = metadata.specs()
        self._snapshot_ranks = _rank_snapshots(metadata, entries)
        self._summaries = {s.snapshot_id: s.summary for s in metadata.snapshots}
        self._schema = metadata.schema()
        self._time_names = list_time_names(schema_to_pyarrow(self._schema))
        field_ids = index_by_name(self._schema)
        self._field_ids = list(field_ids.values())
        self._find_field_index = cache(ColumnFinder(list(field_ids), metadata.location).find_index)
        # A partition field may refer to a column that only an older schema has.
        self._types = {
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
        return LiveFile(
            name,
            file.file_size_in_bytes,
            partition,
            (number, self._snapshot_ranks[entry.snapshot_id]),
            feature,
            bounds,
            self._find_origin(entry),
            self._time_names,
            partial(self._find_bounds, file),
        )

    def _find_origin(self, entry: ManifestEntry) -> Origin:
        if entry.snapshot_id not in self._summaries:
            # Without a sequence number, a rewritten manifest has lost the order of the commits.
            is_moved = entry.status == ManifestEntryStatus.EXISTING and not entry.sequence_number
            return "copy" if is_moved else "insert"
        summary = self._summaries[entry.snapshot_id]
        removed_count = int(summary["deleted-data-files"] or 0) if summary else 0
        if not (summary and removed_count) or summary["replace-partitions"]:
            return "insert"
        return "merge" if removed_count > int(summary["added-data-files"] or 0) else "copy"

    def _find_bounds(self, file: DataFile, name: str) -> ColumnBounds | None:
        if (index := self._find_field_index(name)) is None:
            return None
        field_id = self._field_ids[index]
        kind = self._types[field_id]
        bounds = [(b or {}).get(field_id) for b in (file.lower_bounds, file.upper_bounds)]
        if not all(bounds) or not (isinstance(kind, PrimitiveType) and str(kind) in _BOUND_TYPES):
            return None
        unit = MICROSECONDS_PER_DAY if isinstance(kind, DateType) else 1
        lower, upper = (from_bytes(kind, bound or b"") * unit for bound in bounds)
        has_nulls = (file.null_value_counts or {}).get(field_id) != 0
        return ColumnBounds(lower, upper, _BOUND_TYPES[str(kind)], has_nulls)

    def _get_key(self, field: PartitionField) -> str | None:
        """Return the current name of a partition field, or None if it was removed."""
        if isinstance(field.transform, IdentityTransform):
            return self._schema.find_column_name(field.source_id)
        return None if isinstance(field.transform, VoidTransform) else field.name

    def _format_value(self, field: PartitionField, value: Any) -> str | None:
        if value is None:
            return None
        return field.transform.to_human_string(self._types[field.source_id], value)

    def _compute_bounds(self, field: PartitionField, file: DataFile) -> tuple[str, str] | None:
        """Return the range of a time partition in a file that is older than that `field`."""
        kind = self._types[field.source_id]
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
