"""Recognizes the directories of table formats, such as Delta Lake and Iceberg.

Such a directory also has files that were replaced or never committed, so reading all of its files
gives rows that the table does not have. Names are absolute paths or s3:// URLs.
"""

import re
from collections.abc import Iterable, Iterator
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
    file_pattern: str | None = None
    """Matches the usual path of a data file, for which an unlistable marker is an error."""


class Table(NamedTuple):
    format: TableFormat
    root: str
    """Ends with "/"."""
    metadata_name: str | None = None
    """The metadata file of an Iceberg table, if the input names it."""


ICEBERG_METADATA_NAME = r"(?:v\d+|(?:v?\d+-)?[0-9a-f-]{36})(?:\.gz)?\.metadata\.json(?:\.gz)?"

DELTA = TableFormat(
    "Delta Lake", r"_delta_log/.", "_delta_log/", file_pattern=r"(?:[^/]*=[^/]*/)+[^/]*\.parquet"
)
ICEBERG = TableFormat(
    "Iceberg",
    f"metadata/{ICEBERG_METADATA_NAME}",
    "metadata/",
    # The names of Iceberg's own writers, and those of Trino and Athena.
    file_pattern=(
        r"data/(?:.*/)?(?:(?:\d{5}-\d+|\d{8}_\d{6}_\w+)-[0-9a-f-]{36}[^/]*|\d{5,6}-\d+-[^/]+-\d{5})"
        r"\.parquet"
    ),
)
# Of several formats with the same root, the first one counts: the others are derived from it.
TABLE_FORMATS = (
    TableFormat("Hudi", r"\.hoodie/.", ".hoodie/"),
    TableFormat(
        "Paimon", r"schema/schema-\d+$", "schema/", data_pattern=r"(?:[^/]*=[^/]*/)*bucket-\d+/"
    ),
    TableFormat("Hive ACID", r"(?:base|(?:delete_)?delta_\d{7})_\d{7}(?:_v?\d+)*/", None),
    DELTA,
    ICEBERG,
    TableFormat("Spark Structured Streaming", r"_spark_metadata/.", "_spark_metadata/"),
)

_MARKER = re.compile("/(?:" + "|".join(f"({f.marker_pattern})" for f in TABLE_FORMATS) + ")")
_ICEBERG_DATA_FILE = re.compile(
    r"/data/(?:(?:[^/]*=[^/]*|[01]{4,8})/)*(?:[01]{8}-)?\d{5,6}-\d+-[0-9a-f-]{36}[^/]*\.parquet\Z"
)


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


def check_unlisted_marker(directory: str, names: Iterable[str]) -> None:
    """Raise `InvalidInputError` if `names` may be in a table with the marker `directory`."""
    for table_format in TABLE_FORMATS:
        root = directory.removesuffix(table_format.marker_directory or "")
        if root == directory or not table_format.file_pattern:
            continue
        for name in filter(
            re.compile(re.escape(root) + table_format.file_pattern).fullmatch, names
        ):
            raise create_unlisted_error(name, table_format, directory)


def create_unlisted_error(
    name: str, table_format: TableFormat, directory: str
) -> InvalidInputError:
    return InvalidInputError(
        f"{name} may be a replaced file of a table in the {table_format.name} format, and the "
        f"credentials may not list {directory}; allow s3:ListBucket for that prefix, even if it "
        "is empty"
    )


def check_plain_names(names: Iterable[str]) -> None:
    """Raise `InvalidInputError` if files outside all known tables have the layout of Iceberg."""
    for match in filter(None, map(_ICEBERG_DATA_FILE.search, names)):
        raise InvalidInputError(
            f"{match.string} may be a replaced file of an Iceberg table whose metadata is not in "
            f"{match.string[: match.start()]}/metadata/, as with write.metadata.path; use "
            "iceberg://CATALOG/NAMESPACE.TABLE or the table's metadata_location as the input, or "
            "give a copy of the current files a directory name other than data"
        )


def find_tables(listed_names: Iterable[str]) -> list[Table]:
    """Return the tables that have a marker in `listed_names`, ordered by root."""
    markers = {
        (match.string[: match.start() + 1], match.lastindex - 1)
        for match in map(_MARKER.search, listed_names)
        if match and match.lastindex
    }
    indices_by_root = dict(sorted(markers, reverse=True))
    return [Table(TABLE_FORMATS[index], root) for root, index in sorted(indices_by_root.items())]


def _iterate_ancestors(directory: str) -> Iterator[str]:
    """Yield `directory` and its ancestors, up to the bucket or the root of the file system."""
    start = len("s3://") if directory.startswith("s3://") else 0
    return (directory[: start + match.end()] for match in re.finditer("/", directory[start:]))
