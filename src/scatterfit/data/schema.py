"""The structure of one input file, and where the columns of a job are in it."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple
from urllib.parse import quote, unquote

import msgspec

from scatterfit.config.data import DataConfig, Format, Quoting
from scatterfit.config.features import FeatureSpec
from scatterfit.config.lookups import (
    find_lookup,
    group_by_lookup,
    list_key_names,
    list_read_lookups,
    resolve_input_names,
)
from scatterfit.config.sql.program import Step, list_input_names, list_steps
from scatterfit.errors import InvalidInputError

MAX_ROW_SIZE = 65536
"""The limit on a row of delimited text, in bytes."""
MAX_JSON_ROW_SIZE = 16 << 20
"""The limit on a JSON record, and on a line of several records."""
MAX_COLUMN_COUNT = 10_000
MAX_LIST_LENGTH = 1024
"""The limit on the values that one list field, or one cross of lists, has in a row."""

_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"
_MAX_LISTED_COUNT = 12

Source = int | str
"""A column's index in a file, or the value that a partition directory gives to all its rows."""


class Schema(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the first bytes of a text file say about it."""

    format: Format
    is_sequential: bool = False
    """Whether line feeds do not delimit the rows, so that parsing must begin at the first row."""
    has_cr_line_ends: bool = False
    """Whether the lines of delimited text end with CR alone."""
    delimiter: str = "\t"
    quoting: Quoting = "none"
    may_be_unquoted: bool = False
    """Whether neither the job nor the first bytes rule out that quotes are ordinary characters."""
    is_quoting_inherited: bool = False
    """Whether this is a file to score, and `quoting` is the nonstandard one of training."""
    header_size: int = 0
    column_count: int = 0
    label: Source | None = None
    """None if the rows have no label."""
    label_index: int = -1
    """The column with the name of the label, even if the label is not read, or -1."""
    fields: tuple[Source, ...] = ()
    column_names: tuple[str, ...] = ()
    """The columns of delimited text."""
    absent_keys: tuple[str, ...] = ()
    """The optional columns that a job with a filter reads in expressions, and that no row at the
    start of these JSON lines has."""
    usual_keys: tuple[str, ...] = ()
    """The keys of the filter, weight and time that are neither optional nor rare at the start."""
    nullable_keys: tuple[str, ...] = ()
    """Those that the job tests for null or gives a default. Only a renamed one is refused."""
    first_keys: frozenset[str] = frozenset()
    """With `nullable_keys`, all dotted keys at the start."""


def create_criteo_schema(field_count: int, has_label: bool = True) -> Schema:
    """Return the schema of tab-separated rows without a header."""
    column_count = has_label + field_count
    fields = tuple(range(has_label, column_count))
    return Schema(
        "criteo", column_count=column_count, label=0 if has_label else None, fields=fields
    )


def list_stored_fields(config: DataConfig) -> list[str]:
    """Return the features that are columns of the rows, as those of the Criteo layout are."""
    names = [name for name in config.list_field_names() if name not in config.derived]
    return [name for name in names if not find_lookup(config, name)]


def name_criteo_columns(config: DataConfig) -> DataConfig:
    """Return a table that finds `data.time` and `data.row_id` even if its features are replaced.

    In the Criteo layout, the labels and the features define the positions of the columns.
    """
    fields = list_stored_fields(config)
    keys = [name for name in (config.time, config.row_id) if name]
    keys += list_key_names(config, config.lookups)
    sources = keys + list_input_names(list_steps(config, keys, has_filter=False))
    is_default = config.format is None and not config.has_column_names
    if config.column_names or not (
        config.format == "criteo" or (is_default and {*sources} & {*fields})
    ):
        return config
    return msgspec.structs.replace(config, column_names=(*config.label_columns, *fields))


class ColumnPath(NamedTuple):
    """A stored column, or a struct field inside it."""

    column_index: int
    field_name: str | None = None
    """The rest of a dotted name, which is resolved against the column's type."""


class ColumnFinder:
    """Finds the columns of a file, or the fields of a struct, by name.

    Letter case and surrounding spaces are ignored if no name matches exactly.
    """

    def __init__(self, names: Sequence[str], file_name: str) -> None:
        self._file_name = file_name
        self._exact_indices: dict[str, list[int]] = {}
        self._folded_indices: dict[str, list[int]] = {}
        for index, name in enumerate(names):
            self._exact_indices.setdefault(name, []).append(index)
            self._folded_indices.setdefault(fold_name(name), []).append(index)

    def find_index(self, name: str) -> int | None:
        """Return the index of the column `name`. Raises `InvalidInputError` if it is ambiguous."""
        indices = self._exact_indices.get(name) or self._folded_indices.get(fold_name(name), [])
        if len(indices) > 1:
            raise InvalidInputError(f"{self._file_name}: {len(indices)} columns are named {name!r}")
        return indices[0] if indices else None

    def find_path(self, name: str) -> ColumnPath | None:
        """Return the column `name`, or else the one that is its longest prefix before a dot."""
        prefix = name
        while (index := self.find_index(prefix)) is None:
            prefix, dot, _ = prefix.rpartition(".")
            if not dot:
                return None
        return ColumnPath(index, None if prefix == name else name[len(prefix) + 1 :])


def list_source_names(config: DataConfig, has_label: bool) -> list[str]:
    """Return the columns that a job reads of its rows. Without the label, it applies no filter."""
    names = list_job_inputs(config, has_label)
    return [name for name in names if not find_lookup(config, name)] if config.lookups else names


def list_lookup_columns(config: DataConfig, has_label: bool) -> dict[str, list[str]]:
    """Like `list_source_names`, the columns that it reads of each table of `data.lookups`."""
    return group_by_lookup(config, list_job_inputs(config, has_label)) if config.lookups else {}


def list_job_inputs(config: DataConfig, has_label: bool) -> list[str]:
    """Return the columns of `list_source_names`, and the looked-up ones such as `item.price`."""
    return resolve_input_names(config, _list_used_names(config, has_label), has_filter=has_label)


def list_job_steps(config: DataConfig, has_label: bool) -> list[Step]:
    """Return the expressions that a job evaluates."""
    return list_steps(config, _list_used_names(config, has_label), has_filter=has_label)


def list_time_sources(config: DataConfig) -> list[str]:
    """Return the columns of the input on which `data.time` depends."""
    if config.time in config.derived:
        return list_input_names(list_steps(config, [config.time], has_filter=False))
    return [] if config.time is None else [config.time]


def _list_used_names(config: DataConfig, has_label: bool) -> list[str]:
    """Return the columns that are hashed. Without the label, it needs no weight or segment."""
    names = config.list_feature_columns()
    names += config.features.kept_names if config.features else ()
    if has_label:
        names = [
            *config.label_columns,
            *names,
            *filter(None, [config.weight, config.time, config.row_id]),
            *config.segments,
        ]
    names += list_key_names(config, list_read_lookups(config, names, has_filter=has_label))
    return list(dict.fromkeys(names))


def find_partition_values(file_name: str, names: Iterable[str]) -> dict[str, str]:
    """Return the values that directories give to `names`, which match as in `ColumnFinder`."""
    partitions = parse_partitions(file_name)
    folded_partitions = {fold_name(key): value for key, value in partitions.items()}
    return {
        name: partitions.get(name, folded_partitions[fold_name(name)])
        for name in names
        if fold_name(name) in folded_partitions
    }


def copy_format_rules(features: FeatureSpec, config: DataConfig) -> FeatureSpec:
    """Return `features` with the fields by which `config` detects the format of a file."""
    if not (config.features and config.features.accepts_any_format):
        return features
    delimiters = config.features.delimiters
    return msgspec.structs.replace(features, accepts_any_format=True, delimiters=delimiters)


def accepts_any_format(config: DataConfig, is_prediction: bool) -> bool:
    """Return whether the files may have another format, delimiter and quoting than in training."""
    return is_prediction or bool(config.features and config.features.accepts_any_format)


def get_serving_values(config: DataConfig) -> dict[str, str]:
    """Return the text that stands for each column that rows to score may lack."""
    return config.features.default_values if config.features else {}


def find_default_values(file_name: str, names: Sequence[str], config: DataConfig) -> dict[str, str]:
    """Return the values of `names` for rows that lack them. A directory's takes precedence."""
    values = {name: value for name, value in get_serving_values(config).items() if name in names}
    return values | find_partition_values(file_name, names)


def parse_partitions(file_name: str) -> dict[str, str]:
    """Return the values of directories such as `site=a.com` by key. A missing value is ""."""
    pairs = [directory.split("=", 1) for directory in file_name.split("/")[:-1] if "=" in directory]
    return {unquote(key): "" if value == _HIVE_NULL else unquote(value) for key, value in pairs}


def format_partition_value(value: str | None) -> str:
    """Return `value` as in a Hive directory."""
    return _HIVE_NULL if value is None else quote(value, safe="")


def is_optional(name: str, config: DataConfig) -> bool:
    """Return whether a file may lack the column `name`. An optional struct has optional fields."""
    return any(f"{name}.".startswith(f"{optional}.") for optional in config.optional_columns)


def resolve_sources(
    names: Sequence[str],
    selected_names: Sequence[str],
    config: DataConfig,
    file_name: str,
    has_structs: bool,
) -> dict[str, ColumnPath | str]:
    """Return where each of `selected_names` is in a file with the columns `names`.

    A string is the value of all rows: that of a partition directory, or "" for a missing value.
    """
    partition_values = find_partition_values(file_name, selected_names)
    finder = ColumnFinder(names, file_name)
    sources: dict[str, ColumnPath | str] = {}
    for name in selected_names:
        path = finder.find_path(name)
        if path is not None and path.field_name is None:
            sources[name] = path
        elif name in partition_values:
            sources[name] = partition_values[name]
        elif path is not None and has_structs:
            sources[name] = path
        elif is_optional(name, config):
            sources[name] = get_serving_values(config).get(name, "")
    if missing_names := [name for name in selected_names if name not in sources]:
        raise InvalidInputError(
            f"{file_name}: no column is named {format_names(missing_names)}. The columns are "
            f"{format_names(names)}; the job selects from them with data.label, data.numeric and "
            "data.categorical. If only some files lack a column, list it in data.optional_columns"
        )
    for label in map(sources.get, config.label_columns):
        if isinstance(label, ColumnPath) and label in map(sources.get, config.list_field_names()):
            raise InvalidInputError(
                f"{file_name}: the label column {names[label.column_index]!r} is also listed as a "
                "feature"
            )
    return sources


def resolve_columns(
    names: Sequence[str], selected_names: Sequence[str], config: DataConfig, file_name: str
) -> dict[str, Source]:
    """Like `resolve_sources`, for delimited text."""
    sources = resolve_sources(names, selected_names, config, file_name, has_structs=False)
    return {
        name: source if isinstance(source, str) else source.column_index
        for name, source in sources.items()
    }


def match_columns(
    names: Sequence[str], config: DataConfig, file_name: str, has_label: bool
) -> tuple[Source | None, tuple[Source, ...]]:
    """Return the sources of the label and of the stored fields, in text with the columns `names`.

    Raises `InvalidInputError` if any column that the job reads is absent.
    """
    sources = resolve_columns(names, list_source_names(config, has_label), config, file_name)
    fields = tuple(sources[name] for name in config.list_field_names() if name in sources)
    return (sources.get(config.first_label, "") if has_label else None), fields


def fold_name(name: str) -> str:
    """Return the form in which column names are compared when none matches exactly."""
    return name.strip().casefold()


def format_names(names: Sequence[str]) -> str:
    """Return the first few of `names`, for an error message."""
    listed = ", ".join(repr(name[:60]) for name in names[:_MAX_LISTED_COUNT])
    excess_count = len(names) - _MAX_LISTED_COUNT
    return f"{listed} and {excess_count} more" if excess_count > 0 else listed
