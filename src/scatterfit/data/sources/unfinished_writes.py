"""Leaves out the files of writes that are in progress, have failed or were replaced."""

import re
from collections.abc import Sequence

import msgspec

from scatterfit.core.input_files import InputFile
from scatterfit.data.sources.reading import map_ahead
from scatterfit.data.sources.snapshots import FileSystem, read_whole_file
from scatterfit.errors import InvalidInputError

_TEMPORARY_SUFFIXES = ("._COPYING_", ".tmp", ".partial", "_.gstmp", ".filepart", ".crdownload")
"""Of Hadoop, Flume, rclone, gsutil, WinSCP and Chrome, which rename a file once it is complete."""
_DOWNLOAD = re.compile(r"(?P<target>.*)\.(part|(?=\w*[A-F])(?=\w*[a-f])[\dA-Fa-f]{8})")
"""Of Firefox, Transmission and the AWS CLI, whose digits mix letter cases, unlike those of an id.
Complete files, such as Dask's `0.part`, match too."""
_SUFFIXED_FILE = re.compile(
    r".*\.(csv|tsv|txt|log|json|jsonl|ndjson|parquet|pq|gz|zst|bz2|xz)\.(part|(?P<id>\w{8}))",
    re.IGNORECASE,
)
_HEXADECIMAL = re.compile(r"[\dA-Fa-f]+")
_STAGING_DIRECTORY = "+tmp"
"""Of Kafka's HDFS sink."""
_TRANSACTION_FILE = re.compile(r"(?P<directory>.*/)(?P<name>part-[^/]*?tid-(?P<id>\d+)-[^/]*)")
_TRANSACTION_MARKER = re.compile(r"_(?P<state>started|committed)_(?P<id>\w+)")


class _Commit(msgspec.Struct):
    """The names of the files that a Databricks transaction has changed in one directory."""

    added: frozenset[str] = frozenset()
    removed: frozenset[str] = frozenset()


def remove_unfinished_files(
    files: Sequence[InputFile], pattern: str, file_system: FileSystem
) -> list[InputFile]:
    """Return the complete ones of the `files` that `pattern` matches. It may ask for a suffix."""
    suffixes = tuple(suffix for suffix in _TEMPORARY_SUFFIXES if not pattern.endswith(suffix))
    files = [file for file in files if not file.name.endswith(suffixes)]
    if _STAGING_DIRECTORY not in pattern:
        files = [file for file in files if f"/{_STAGING_DIRECTORY}/" not in file.name]
    if not pattern.endswith(".part"):
        downloads = _find_downloads({file.name for file in files})
        files = [file for file in files if file.name not in downloads]
    names = (file.name for file in files if "tid-" in file.name)
    matches = list(filter(None, map(_TRANSACTION_FILE.fullmatch, names)))
    directories = sorted({match["directory"] for match in matches})
    results = map_ahead(lambda directory: _read_commits(directory, file_system), directories)
    commits = dict(zip(directories, results, strict=True))
    excluded_names = {m.string for m in matches if not _is_committed(m, commits[m["directory"]])}
    return [file for file in files if file.name not in excluded_names]


def _find_downloads(names: set[str]) -> set[str]:
    """Return the temporary `names`, whose target exists or has a known format.

    Beside suffixes of 8 characters that the AWS CLI cannot have written, one in its notation may be
    a complete file's random id.
    """
    matches = list(filter(None, map(_DOWNLOAD.fullmatch, names)))
    others = names.difference(match.string for match in matches) if matches else ()
    suffixes = (match["id"] for match in map(_SUFFIXED_FILE.fullmatch, others) if match)
    has_ids = any(suffix and not _HEXADECIMAL.fullmatch(suffix) for suffix in suffixes)

    def has_known_format(name: str) -> bool:
        match = _SUFFIXED_FILE.fullmatch(name)
        return match is not None and not (has_ids and match["id"])

    return {m.string for m in matches if m["target"] in names or has_known_format(m.string)}


def _is_committed(file: re.Match[str], commits: dict[str, _Commit]) -> bool:
    """A transaction without any marker is complete, because `VACUUM` deletes old markers."""
    if file["id"] in commits and file["name"] not in commits[file["id"]].added:
        return False
    return not any(file["name"] in commit.removed for commit in commits.values())


def _read_commits(directory: str, file_system: FileSystem) -> dict[str, _Commit]:
    """Return the commit of each transaction by its id. It is empty for one that only started."""
    commits: dict[str, _Commit] = {}
    for name, file in file_system.list_directory(directory).items():
        if not (marker := _TRANSACTION_MARKER.fullmatch(name.removeprefix(directory))):
            continue
        commits.setdefault(marker["id"], _Commit())
        if marker["state"] == "committed":
            content = read_whole_file(file or file_system.describe_file(name), file_system)
            try:
                commits[marker["id"]] = msgspec.json.decode(content, type=_Commit)
            except msgspec.DecodeError as error:
                raise InvalidInputError(f"{name}: not a valid commit marker: {error}") from None
    return commits
