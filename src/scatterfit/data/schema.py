"""The structure of one input file, and where the columns of a job are in it."""

from collections.abc import Sequence
from urllib.parse import unquote

import msgspec

from scatterfit.config.data import DataConfig, Format, Quoting
from scatterfit.errors import InvalidInputError

HEADER_READ_SIZE = 4 << 10
"""Of a large input, inspection first reads this much of every file."""
OVERLAP_SIZE = 4096
"""The bytes that are read past a range of text, which usually complete its last row."""
MAX_ROW_SIZE = 65536
"""The limit on a text row, in bytes."""
MAX_COLUMN_COUNT = 10_000

_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"
_MAX_LISTED_COUNT = 12

Source = int | str
"""A column's index in a file, or the value that a partition directory gives to all its rows."""


class HeaderSignature(msgspec.Struct, frozen=True, array_like=True):
    """Identifies a row that has a file's column names as its values, in any order."""

    hash_sum: int
    initials: bytes
    """The first bytes of the names, which rule out nearly every row without hashing it."""


class Schema(msgspec.Struct, frozen=True, omit_defaults=True):
    """What inspection learns about a file. The first two attributes apply to every format."""

    format: Format
    is_compressed: bool = False
    """Whether the file as a whole is gzip or zstd data."""
    delimiter: str = "\t"
    quoting: Quoting = "none"
    header_size: int = 0
    column_count: int = 0
    label: Source | None = None
    """None if the rows have no label."""
    fields: tuple[Source, ...] = ()
    row_group_sizes: tuple[int, ...] = ()
    """The row count of each row group of a Parquet file that is not compressed as a whole."""
    header_signature: HeaderSignature | None = None
    """None if a repeated header cannot be recognized."""


def create_criteo_schema(field_count: int, has_label: bool = True) -> Schema:
    """Return the schema of tab-separated rows without a header."""
    column_count = has_label + field_count
    fields = tuple(range(has_label, column_count))
    return Schema(
        "criteo", column_count=column_count, label=0 if has_label else None, fields=fields
    )


def match_columns(
    names: Sequence[str], config: DataConfig, file_name: str, has_label: bool
) -> tuple[Source | None, tuple[Source, ...]]:
    """Return the sources of the label and of the fields, in a file with the columns `names`.

    Letter case and surrounding spaces are ignored if no name matches exactly.
    """
    pairs = [directory.split("=", 1) for directory in file_name.split("/")[:-1] if "=" in directory]
    partitions = {unquote(key): unquote(value) for key, value in pairs}
    exact_indices: dict[str, list[int]] = {}
    folded_indices: dict[str, list[int]] = {}
    for index, name in enumerate(names):
        exact_indices.setdefault(name, []).append(index)
        folded_indices.setdefault(fold_name(name), []).append(index)
    sources: list[Source] = []
    missing_names = []
    for name in [config.label] * has_label + config.list_field_names():
        indices = exact_indices.get(name) or folded_indices.get(fold_name(name), [])
        if len(indices) > 1:
            raise InvalidInputError(f"{file_name}: {len(indices)} columns are named {name!r}")
        if indices:
            sources += indices
        elif name in partitions:
            sources.append("" if partitions[name] == _HIVE_NULL else partitions[name])
        else:
            missing_names.append(name)
    if missing_names:
        raise InvalidInputError(
            f"{file_name}: no column is named {_list_names(missing_names)}. The columns are "
            f"{_list_names(names)}; the job selects from them with data.label, data.numeric and "
            "data.categorical"
        )
    if has_label and isinstance(sources[0], int) and sources[0] in sources[1:]:
        raise InvalidInputError(
            f"{file_name}: the label column {names[sources[0]]!r} is also listed as a feature"
        )
    return (sources[0] if has_label else None), tuple(sources[has_label:])


def fold_name(name: str) -> str:
    """Return the form in which column names are compared when none matches exactly."""
    return name.strip().casefold()


def _list_names(names: Sequence[str]) -> str:
    listed = ", ".join(repr(name[:60]) for name in names[:_MAX_LISTED_COUNT])
    excess_count = len(names) - _MAX_LISTED_COUNT
    return f"{listed} and {excess_count} more" if excess_count > 0 else listed
