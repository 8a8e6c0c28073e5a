"""Rejects the directories of table formats, such as Delta Lake and Iceberg, as input.

Such a directory also has files that were replaced or never committed, so reading all of its files
gives rows that the table does not have. Names are absolute paths or s3:// URLs.
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from scatterfit.errors import InvalidInputError


class TableFormat(NamedTuple):
    """How the tables of one format are recognized. Paths are relative to a table's root."""

    name: str
    marker_pattern: str
    """Matches the start of a path that only such a table has."""
    marker_directory: str | None
    """The directory of that path, or None if the data files themselves match."""
    data_pattern: str = ""
    """Matches the start of a data file's path. It saves listing a directory with a common name."""


class Table(NamedTuple):
    format: TableFormat
    root: str
    """Ends with "/"."""


TABLE_FORMATS = (
    TableFormat("Delta Lake", r"_delta_log/.", "_delta_log/"),
    TableFormat("Hudi", r"\.hoodie/.", ".hoodie/"),
    TableFormat("Spark Structured Streaming", r"_spark_metadata/.", "_spark_metadata/"),
    TableFormat(
        "Iceberg",
        r"metadata/(?:v\d+|\d+-[0-9a-f-]{36})(?:\.gz)?\.metadata\.json",
        "metadata/",
        data_pattern="data/",
    ),
    TableFormat(
        "Paimon", r"schema/schema-\d+$", "schema/", data_pattern=r"(?:[^/]*=[^/]*/)*bucket-\d+/"
    ),
    TableFormat("Hive ACID", r"(?:base|(?:delete_)?delta_\d{7})_\d{7}(?:_v?\d+)*/", None),
)

_MARKER = re.compile("/(?:" + "|".join(f"({f.marker_pattern})" for f in TABLE_FORMATS) + ")")


def list_marker_directories(names: Iterable[str]) -> set[str]:
    """Return the directories that have a marker if one of the files `names` belongs to a table."""
    return {
        root + table_format.marker_directory
        for directory in {name[: name.rfind("/") + 1] for name in names}
        for root in _iterate_ancestors(directory)
        for table_format in TABLE_FORMATS
        if table_format.marker_directory
        and re.match(table_format.data_pattern, directory[len(root) :])
    }


def find_table(names: Sequence[str], listed_names: Iterable[str]) -> Table | None:
    """Return a table that contains one of the files `names` and has a marker in `listed_names`."""
    tables = {
        Table(TABLE_FORMATS[match.lastindex - 1], match.string[: match.start() + 1])
        for match in map(_MARKER.search, listed_names)
        if match and match.lastindex
    }
    return next((t for t in sorted(tables) if any(n.startswith(t.root) for n in names)), None)


def check_outside_tables(names: Sequence[str], listed_names: Iterable[str]) -> None:
    """Raise `InvalidInputError` if `find_table` finds a table."""
    if table := find_table(names, listed_names):
        raise InvalidInputError(
            f"{table.root}: {table.format.name} tables are not supported, because their "
            "directories also have replaced and uncommitted files; export the current rows to a "
            "plain directory, or list the path of each current data file"
        )


def _iterate_ancestors(directory: str) -> Iterator[str]:
    """Yield `directory` and its ancestors, up to the bucket or the root of the file system."""
    start = len("s3://") if directory.startswith("s3://") else 0
    return (directory[: start + match.end()] for match in re.finditer("/", directory[start:]))
