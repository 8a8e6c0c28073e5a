"""Decides for one file or frame whether a table or the rows supply each lookup's columns."""

from collections.abc import Sequence

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import find_lookup
from scatterfit.core.rows import Columns
from scatterfit.data.schema import (
    ColumnFinder,
    accepts_any_format,
    find_partition_values,
    fold_name,
    format_names,
    get_serving_values,
    list_lookup_columns,
    list_time_sources,
)
from scatterfit.errors import InvalidInputError


def accepts_supplied_columns(config: DataConfig, is_prediction: bool) -> bool:
    """Return whether rows may have a lookup's columns, which training rows must not."""
    return config.is_holdout or accepts_any_format(config, is_prediction)


def bind_lookups(
    config: DataConfig,
    stored_names: Sequence[str],
    columns: Columns,
    file_name: str,
    is_prediction: bool,
) -> DataConfig:
    """Return `config` with only the lookups that are joined to rows with `stored_names`.

    The columns of the others are then read like any column. A lookup of the result has no `time`
    if the rows get its latest versions. Raises `InvalidInputError` if a lookup collides with a
    column of training rows, or if it has neither its columns nor a table in `columns`.
    """
    lookups = {}
    for name, column_names in list_lookup_columns(config, has_label=not is_prediction).items():
        own_names = [key for key in stored_names if find_lookup(config, key) == name]
        if own_names and not accepts_supplied_columns(config, is_prediction):
            raise InvalidInputError(
                f"{file_name}: the name of data.lookups.{name} collides with the logged column "
                f"{own_names[0]!r}; rename the lookup"
            )
        read_names = [f"{name}.{column}" for column in column_names]
        if _has_any_column(own_names, read_names):
            continue
        if name in columns.lookup_tables:
            lookups[name] = config.lookups[name]
        elif not set(read_names) <= get_serving_values(config).keys():
            raise InvalidInputError(
                f"{file_name}: the model needs the lookup {name!r}, but the rows lack its columns "
                f"{format_names(read_names)}. Add them to the rows, or pass the table with "
                f"--lookup {name}=INPUT"
            )
    if columns.time_kind is not None or _has_time(config, stored_names, file_name):
        return replace(config, lookups=lookups)
    # In a holdout, the latest versions could leak the labels, so the missing column is an error.
    if accepts_any_format(config, is_prediction):
        lookups = {
            name: replace(lookup, time=None, delay_seconds=0) for name, lookup in lookups.items()
        }
    needs_time = any(lookup.time for lookup in lookups.values())
    return replace(config, lookups=lookups, time=config.time if needs_time else None)


def _has_any_column(stored_names: Sequence[str], read_names: Sequence[str]) -> bool:
    """A stored name may be the struct that has a read column, or a flattened field of one."""
    stored = [f"{fold_name(name)}." for name in stored_names]
    read = [f"{fold_name(name)}." for name in read_names]
    return any(a.startswith(b) or b.startswith(a) for a in stored for b in read)


def _has_time(config: DataConfig, stored_names: Sequence[str], file_name: str) -> bool:
    """Of the inputs of a derived time, any suffices, so that a missing one is reported."""
    names = list_time_sources(config)
    finder = ColumnFinder(stored_names, file_name)
    is_stored = any(finder.find_path(name) is not None for name in names)
    return is_stored or bool(find_partition_values(file_name, names))
