"""Reads the current snapshot of a Delta Lake table. Only imported for such input."""

import json
import re
import tempfile
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from scatterfit.core.input_files import InputFile
from scatterfit.data.files.reading import map_ahead
from scatterfit.data.files.snapshots import (
    FileSystem,
    LiveFile,
    Snapshot,
    ValueRange,
    read_whole_file,
    resolve_location,
)
from scatterfit.data.files.table_order import format_partition_time
from scatterfit.errors import InvalidInputError

MAX_READER_VERSION = 3
READER_FEATURES = {
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantType",
}
"""A table may have these enabled. A deletion vector is refused where a selected file has one."""

_LOG_FILE = re.compile(
    r"(?P<version>\d{20})"
    r"(?P<checkpoint>\.checkpoint(\.\d{10}\.(?P<part_count>\d{10})|\.[0-9a-f-]{36})?)?"
    r"\.(json|parquet)"
)
_ABSOLUTE_LOCATION = re.compile(r"/|\w+:/")


def read_snapshot(root: str, file_system: FileSystem) -> Snapshot:
    """Return the table `root`. Raises `InvalidInputError` if it is unreadable."""
    # The library reads a copy of the log, so it needs no credentials and sends no request.
    with tempfile.TemporaryDirectory() as directory:
        try:
            _copy_log(f"{root}_delta_log/", Path(directory, "_delta_log"), file_system)
            table = DeltaTable(directory)
            _check_features(table, root)
            actions = pa.table(table.get_add_actions())
            schema = pa.schema(table.schema().to_arrow())
        except (DeltaError, OSError, ValueError) as error:
            reason = str(error).replace(f"{directory}/", root).partition("\n")[0]
            raise InvalidInputError(f"{root}: cannot read the Delta Lake log: {reason}") from None
    statistics = {"min", "max", "null_count"}.intersection(actions.column_names)
    files = [_convert_action(row, root) for row in actions.drop_columns(statistics).to_pylist()]
    if not any(map(format_partition_time, files)):
        files = [f._replace(ranges=r) for f, r in zip(files, _list_ranges(actions), strict=True)]
    return Snapshot(files, schema)


def _list_ranges(actions: pa.Table) -> list[dict[str, ValueRange]]:
    """Return `LiveFile.ranges` for each action."""
    columns = actions.flatten()
    ranges: list[dict[str, ValueRange]] = [{} for _ in range(len(actions))]
    for field in columns.schema:
        prefix, _, name = field.name.partition(".")
        is_time = pa.types.is_temporal(field.type)
        has_bounds = prefix == "min" and f"max.{name}" in columns.column_names
        if has_bounds and (is_time or pa.types.is_integer(field.type)):
            kind = f"int{field.type.bit_width}"
            bounds = (columns[f"{key}.{name}"].cast(kind).to_pylist() for key in ("min", "max"))
            for file_ranges, lower, upper in zip(ranges, *bounds, strict=True):
                if None not in (lower, upper):
                    file_ranges[name] = ValueRange(lower, upper, is_time)
    return ranges


def _copy_log(log_directory: str, destination: Path, file_system: FileSystem) -> None:
    listing = file_system.list_directory(log_directory)
    files = {name.removeprefix(log_directory): file for name, file in listing.items()}

    def describe_file(key: str) -> InputFile:
        return files[key] or file_system.describe_file(log_directory + key)

    matches = [
        match
        for match in map(_LOG_FILE.fullmatch, files)
        if match and (not match["checkpoint"] or describe_file(match.string).size)
    ]
    first_version = _find_checkpoint_version(matches)
    matches = [match for match in matches if match["version"] >= first_version]
    (destination / "_sidecars").mkdir(parents=True)

    def copy_files(keys: list[str]) -> None:
        contents = map_ahead(lambda key: read_whole_file(describe_file(key), file_system), keys)
        for key, content in zip(keys, contents, strict=True):
            (destination / key).write_bytes(content)

    copy_files([match.string for match in matches])
    checkpoints = [destination / match.string for match in matches if match["checkpoint"]]
    sidecars = {f"_sidecars/{name}" for path in checkpoints for name in _list_sidecars(path)}
    copy_files(sorted(sidecars.intersection(files)))


def _list_sidecars(checkpoint: Path) -> list[str]:
    if checkpoint.suffix == ".json":
        actions = list(map(json.loads, checkpoint.read_bytes().splitlines()))
    else:
        actions = pq.ParquetFile(checkpoint).read(["sidecar"]).to_pylist()
    paths = [action["sidecar"]["path"] for action in actions if action.get("sidecar")]
    return [unquote(path).rpartition("/")[2] for path in paths]


def _find_checkpoint_version(matches: Sequence[re.Match[str]]) -> str:
    """Return the version of the last complete checkpoint, or "". Older files are redundant."""
    counts = Counter((m["version"], int(m["part_count"] or 1)) for m in matches if m["checkpoint"])
    return max((key[0] for key, count in counts.items() if count >= key[1]), default="")


def _check_features(table: DeltaTable, root: str) -> None:
    protocol = table.protocol()
    features = sorted(set(protocol.reader_features or ()) - READER_FEATURES)
    if protocol.min_reader_version > MAX_READER_VERSION:
        features.append(f"reader version {protocol.min_reader_version}")
    if table.metadata().configuration.get("delta.columnMapping.mode", "none") == "id":
        features.append("column mapping by id")
    if features:
        raise InvalidInputError(
            f"{root}: Delta Lake tables with {', '.join(features)} are not supported; export the "
            "current rows to a plain directory"
        )


def _convert_action(action: dict[str, Any], root: str) -> LiveFile:
    path = unquote(action["path"])
    is_absolute = _ABSOLUTE_LOCATION.match(path)
    partition = action.get("partition") or {}
    return LiveFile(
        resolve_location(path, root, root.startswith("s3://")) if is_absolute else root + path,
        action["size_bytes"],
        {key: _format_value(value) for key, value in partition.items()},
        (action["modification_time"],),
        "a deletion vector" if action.get("deletion_vector") else None,
    )


def _format_value(value: object) -> str | None:
    if isinstance(value, bytes):
        return value.decode(errors="backslashreplace")
    if isinstance(value, bool):
        return str(value).lower()
    return None if value is None else str(value)
