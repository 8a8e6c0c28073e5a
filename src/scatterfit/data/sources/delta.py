"""Reads the current snapshot of a Delta Lake table. Only imported for such input."""

import json
import re
import tempfile
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from scatterfit.core.input_files import InputFile
from scatterfit.data.sources.delta_details import DeltaStatistics, index_origins
from scatterfit.data.sources.partition_order import has_day_partition
from scatterfit.data.sources.reading import map_ahead
from scatterfit.data.sources.snapshots import (
    FileSystem,
    LiveFile,
    Snapshot,
    UnsupportedTableError,
    list_time_names,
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
"""A table may have these enabled. A deletion vector is refused where a selected file has one."""
MAX_COMMIT_COUNT = 10_000
"""The newest commits that are read for the order of a table without a day partition."""

_COMMIT_FILE = re.compile(r"\d{20}\.json")
_LOG_FILE = re.compile(
    r"(?P<version>\d{20})"
    r"(?P<checkpoint>\.checkpoint(\.\d{10}\.(?P<part_count>\d{10})|\.[0-9a-f-]{36})?)?"
    r"\.(json|parquet)"
)
_ABSOLUTE_LOCATION = re.compile(r"/|\w+:/")


def read_snapshot(root: str, file_system: FileSystem) -> Snapshot:
    """Return the table `root`. Raises `InvalidInputError` if it is unreadable."""
    log_directory = f"{root}_delta_log/"
    # The library reads a copy of the log, so it needs no credentials and sends no request.
    with tempfile.TemporaryDirectory() as directory:
        try:
            listing = file_system.list_directory(log_directory)
            log = {name.removeprefix(log_directory): file for name, file in listing.items()}
            _copy_log(log_directory, log, Path(directory, "_delta_log"), file_system)
            table = DeltaTable(directory)
            _check_features(table, root)
            files = _list_files(table, _read_commits(log_directory, log, file_system))
            files = [file._replace(name=_resolve_path(root, file.name)) for file in files]
            return Snapshot(files, pa.schema(table.schema().to_arrow()))
        except (DeltaError, OSError, ValueError) as error:
            reason = str(error).replace(f"{directory}/", root).partition("\n")[0]
            raise InvalidInputError(f"{root}: cannot read the Delta Lake log: {reason}") from None


def _list_files(table: DeltaTable, commits: Iterator[bytes]) -> list[LiveFile]:
    """The names are the decoded paths of the log. `commits` is read only if it is needed."""
    actions = pa.table(table.get_add_actions())
    statistics = {"min", "max", "null_count"}.intersection(actions.column_names)
    rows = actions.drop_columns(statistics).to_pylist()
    time_names = list_time_names(pa.schema(table.schema().to_arrow()))
    find_bounds = DeltaStatistics(actions).find_bounds
    files = [
        _convert_action(row)._replace(
            time_names=time_names, find_bounds=partial(find_bounds, index)
        )
        for index, row in enumerate(rows)
    ]
    origins = {} if has_day_partition(files) else index_origins(commits)
    return [
        file._replace(commit_order=origins[file.name][:1], origin=origins[file.name][1])
        if file.name in origins
        else file
        for file in files
    ]


def _read_commits(
    log_directory: str, log: Mapping[str, InputFile | None], file_system: FileSystem
) -> Iterator[bytes]:
    def read_commit(key: str) -> bytes:
        try:
            file = log[key] or file_system.describe_file(log_directory + key)
            return read_whole_file(file, file_system)
        except InvalidInputError:  # It expires meanwhile. The snapshot's own files have been read.
            return b""

    keys = sorted(filter(_COMMIT_FILE.fullmatch, log))
    yield from map_ahead(read_commit, keys[-MAX_COMMIT_COUNT:])


def _copy_log(
    log_directory: str,
    files: Mapping[str, InputFile | None],
    destination: Path,
    file_system: FileSystem,
) -> None:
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
        raise UnsupportedTableError(
            f"{root}: Delta Lake tables with {', '.join(features)} are not supported; export the "
            "current rows to a plain directory",
            table.metadata().partition_columns,
        )


def _resolve_path(root: str, path: str) -> str:
    is_absolute = _ABSOLUTE_LOCATION.match(path)
    return resolve_location(path, root, root.startswith("s3://")) if is_absolute else root + path


def _convert_action(action: dict[str, Any]) -> LiveFile:
    partition = action.get("partition") or {}
    return LiveFile(
        unquote(action["path"]),
        action["size_bytes"],
        {key: _format_value(value) for key, value in partition.items()},
        (-1, action["modification_time"]),  # An expired commit precedes all logged ones.
        "a deletion vector" if action.get("deletion_vector") else None,
    )


def _format_value(value: object) -> str | None:
    if isinstance(value, bytes):
        return value.decode(errors="backslashreplace")
    if isinstance(value, bool):
        return str(value).lower()
    return None if value in (None, "") else str(value)  # Delta Lake reads "" as null.
