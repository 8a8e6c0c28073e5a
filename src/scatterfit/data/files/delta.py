"""Reads the current snapshot of a Delta Lake table. Only imported for such input."""

import re
import tempfile
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from scatterfit.data.files.snapshots import (
    FileSystem,
    LiveFile,
    map_in_threads,
    read_whole_file,
    resolve_location,
)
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
"""A table may have these enabled. The first two are refused where they are in use."""

_LOG_FILE = re.compile(
    r"(?P<version>\d{20})"
    r"(?P<checkpoint>\.checkpoint(\.\d{10}\.(?P<part_count>\d{10})|\.[0-9a-f-]{36})?)?"
    r"\.(json|parquet)"
)
_ABSOLUTE_LOCATION = re.compile(r"/|\w+:/")


def list_live_files(root: str, file_system: FileSystem) -> list[LiveFile]:
    """Return the data files of the table `root`. Raises `InvalidInputError` if it is unreadable."""
    # The library reads a copy of the log, so it needs no credentials and sends no request.
    with tempfile.TemporaryDirectory() as directory:
        _copy_log(f"{root}_delta_log/", Path(directory, "_delta_log"), file_system)
        try:
            table = DeltaTable(directory)
            _check_features(table, root)
            actions = pa.table(table.get_add_actions())
        except (DeltaError, OSError) as error:
            reason = str(error).replace(f"{directory}/", root).partition("\n")[0]
            raise InvalidInputError(f"{root}: cannot read the Delta Lake log: {reason}") from None
    statistics = {"min", "max", "null_count"}.intersection(actions.column_names)
    return [_convert_action(row, root) for row in actions.drop_columns(statistics).to_pylist()]


def _copy_log(log_directory: str, destination: Path, file_system: FileSystem) -> None:
    files = {
        f.name.removeprefix(log_directory): f for f in file_system.list_directory(log_directory)
    }
    matches = list(filter(None, map(_LOG_FILE.fullmatch, files)))
    first_version = _find_checkpoint_version(matches)
    keys = [match.string for match in matches if match["version"] >= first_version]
    keys += (key for key in files if re.fullmatch(r"_sidecars/[^/]+", key))
    (destination / "_sidecars").mkdir(parents=True)

    def copy_file(key: str) -> None:
        (destination / key).write_bytes(read_whole_file(files[key], file_system))

    map_in_threads(copy_file, keys)


def _find_checkpoint_version(matches: Sequence[re.Match[str]]) -> str:
    """Return the version of the last complete checkpoint, or "". Older files are redundant."""
    counts = Counter((m["version"], int(m["part_count"] or 1)) for m in matches if m["checkpoint"])
    return max((key[0] for key, count in counts.items() if count >= key[1]), default="")


def _check_features(table: DeltaTable, root: str) -> None:
    protocol = table.protocol()
    features = sorted(set(protocol.reader_features or ()) - READER_FEATURES)
    if protocol.min_reader_version > MAX_READER_VERSION:
        features.append(f"reader version {protocol.min_reader_version}")
    if table.metadata().configuration.get("delta.columnMapping.mode", "none") != "none":
        features.append("column mapping")
    if features:
        raise InvalidInputError(
            f"{root}: Delta Lake tables with {', '.join(features)} are not supported; export the "
            "current rows to a plain directory"
        )


def _convert_action(action: dict[str, Any], root: str) -> LiveFile:
    path = unquote(action["path"])
    partition = action.get("partition") or {}
    return LiveFile(
        resolve_location(path, root) if _ABSOLUTE_LOCATION.match(path) else root + path,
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
