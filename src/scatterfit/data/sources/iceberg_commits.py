"""Reads which files a snapshot of an Iceberg table has added and removed."""

from collections.abc import Hashable, Iterable, Mapping
from typing import Any

from pyiceberg import types
from pyiceberg.conversions import from_bytes
from pyiceberg.io import FileIO
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    ManifestEntry,
    ManifestEntryStatus,
    ManifestFile,
)
from pyiceberg.table.snapshots import Snapshot

_COMPARABLE_TYPES = (
    *(types.IntegerType, types.LongType, types.FloatType, types.DoubleType, types.StringType),
    *(types.DateType, types.TimestampType, types.TimestamptzType),
)


def read_changes(
    snapshot: Snapshot, parent: Snapshot | None, file_io: FileIO
) -> tuple[list[ManifestEntry], list[ManifestEntry]]:
    """Return the added and the removed data files, with the id of the snapshot that added each.

    `parent` and that id are None if they have expired.
    """
    manifests = snapshot.manifests(file_io)
    new_manifests = [m for m in manifests if m.added_snapshot_id == snapshot.snapshot_id]
    entries = _read_entries(new_manifests, file_io)
    paths = {manifest.manifest_path for manifest in manifests}
    old_manifests = parent.manifests(file_io) if parent else []
    old_entries = _read_entries((m for m in old_manifests if m.manifest_path not in paths), file_io)
    snapshot_ids = {entry.data_file.file_path: entry.snapshot_id for entry in old_entries}
    removed = [entry for entry in entries if entry.status == ManifestEntryStatus.DELETED]
    for entry in removed:
        entry.snapshot_id = snapshot_ids.get(entry.data_file.file_path)  # type: ignore[assignment]
    return [entry for entry in entries if entry.status == ManifestEntryStatus.ADDED], removed


def _read_entries(manifests: Iterable[ManifestFile], file_io: FileIO) -> list[ManifestEntry]:
    return [
        entry
        for manifest in manifests
        for entry in manifest.fetch_manifest_entry(file_io, discard_deleted=False)
        if entry.data_file.content == DataFileContent.DATA
    ]


def decode_ranges(
    file: DataFile, field_types: Mapping[int, types.IcebergType]
) -> dict[Hashable, tuple[Any, Any]]:
    """Return `LoggedFile.ranges`, by field id."""
    uppers = file.upper_bounds or {}
    return {
        field_id: (from_bytes(kind, lower), from_bytes(kind, uppers[field_id]))
        for field_id, lower in (file.lower_bounds or {}).items()
        if field_id in uppers and isinstance(kind := field_types.get(field_id), _COMPARABLE_TYPES)
    }
