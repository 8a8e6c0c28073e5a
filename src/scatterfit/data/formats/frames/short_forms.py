"""The short forms of a request: lists of dicts, matrices, and one value for all rows."""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence, Sized
from itertools import accumulate, chain, filterfalse, islice
from operator import itemgetter
from typing import Any

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import list_input_names
from scatterfit.data.features.columns import is_rarely_missing, is_sparse_column, list_flat_members
from scatterfit.data.formats.frames.members import replace_flattened_parent
from scatterfit.data.formats.frames.object_columns import TABLE_NAME, select_members
from scatterfit.data.schema import (
    ColumnFinder,
    fold_name,
    format_names,
    list_job_steps,
    list_source_names,
)
from scatterfit.errors import InvalidInputError

_LIST_TYPES = (list, tuple, set, np.ndarray)
_MAX_LISTED_KEY_COUNT = 1000


def convert_rows(source: Any, config: DataConfig, has_label: bool = False) -> Any:
    """Return a list of dicts or a matrix as a mapping of columns, and anything else unchanged."""
    if isinstance(source, list | tuple) and source and isinstance(source[0], Mapping):
        return _add_sparse_columns(_transpose_rows(source, config, has_label), len(source), config)
    if not isinstance(source, np.ndarray) or source.ndim != 2:
        return source
    names = list_source_names(config, has_label=False)
    if source.shape[1] != len(names):
        raise InvalidInputError(
            f"the array has {source.shape[1]} columns, expected {len(names)}: {format_names(names)}"
        )
    return dict(zip(names, source.T, strict=True))


def _transpose_rows(
    rows: Sequence[Any], config: DataConfig, has_label: bool
) -> dict[Any, Sequence[Any]]:
    """As in JSON lines, a row that lacks a key has its serving value, or else a missing value.

    Labelled rows have a serving value only if all of them lack its key.
    """
    keys = list(rows[0])
    if len(keys) > 1 and set(map(type, rows)) == {dict} and len(set(map(len, rows))) == 1:
        try:
            return dict(zip(keys, zip(*map(itemgetter(*keys), rows), strict=True), strict=True))
        except KeyError:
            pass
    for row in rows:
        if not isinstance(row, Mapping):
            raise InvalidInputError(f"a row is {row!r:.40}, expected a dict like the first one")
    keys = list(islice(dict.fromkeys(chain.from_iterable(rows)), _MAX_LISTED_KEY_COUNT))
    names = list_source_names(config, has_label=True)
    defaults = {name: str(value) for name, value in config.serving_values.items()}
    read_keys = [*map(_list_prefixes, names), _list_flattened_keys(keys, config)]
    rows = _select_keys(rows, dict.fromkeys(chain.from_iterable(read_keys)))
    columns: dict[Any, Sequence[Any]] = {
        key: [row.get(key, None if has_label else defaults.get(key)) for row in rows]
        for key in dict.fromkeys(chain.from_iterable(rows))
    }
    for name in names:
        parents = [key for key in _list_prefixes(name)[:-1] if key in columns]
        # A feature such as `ad` is not the parent of the flat column `ad.size`.
        parents = [k for k in parents if k not in names or not all(map(_is_leaf, columns[k]))]
        has_several_keys = len(parents) + (name in columns) > 1
        if has_several_keys or (parents and name in defaults):  # A row may lack the parent.
            objects = (
                _replace_flattened_parents(rows, parents, columns, config)
                if name in defaults
                else rows
            )
            members = select_members(objects, name, name, config, defaults.get(name), has_label)
            columns[name] = [
                row.get(name, member) for row, member in zip(rows, members, strict=True)
            ]
    # An error about an absent column lists these keys.
    folded_keys = set(map(fold_name, columns))
    other_keys = [key for key in keys if fold_name(str(key)) not in folded_keys]
    return dict.fromkeys(other_keys, [None] * len(rows)) | columns or {"": [None] * len(rows)}


def _replace_flattened_parents(
    rows: Sequence[Any], parents: Iterable[str], keys: Collection[str], config: DataConfig
) -> Sequence[Any]:
    for parent in parents:
        if flat_keys := list_flat_members(config, parent, keys):
            rows = [
                row | {parent: replace_flattened_parent(row[parent], map(row.get, flat_keys))}
                if parent in row
                else row
                for row in rows
            ]
    return rows


def _list_flattened_keys(keys: Sequence[Any], config: DataConfig) -> list[str]:
    """Return those of `keys` that may be flattened members, which `ColumnSelector` checks."""
    dotted_keys = [key for key in keys if isinstance(key, str) and "." in key]
    names = list_input_names(list_job_steps(config, has_label=True)) if dotted_keys else []
    parents = [name.partition(".")[0] for name in config.serving_values if "." in name]
    prefixes = tuple(f"{fold_name(name)}." for name in (*names, *parents))
    return [key for key in dotted_keys if fold_name(key).startswith(prefixes)]


def _is_leaf(value: Any) -> bool:
    return not isinstance(value, (Mapping, *_LIST_TYPES))


def _list_prefixes(name: str) -> list[str]:
    """Return the keys under which a row may have the column `name`, ending with that name."""
    return list(accumulate(name.split("."), "{}.{}".format))


def _select_keys(rows: Sequence[Any], keys: Collection[str]) -> list[dict[str, Any]]:
    """Return `rows` with only `keys`. Letter case is ignored in a row that lacks the exact key."""
    folded_keys = {fold_name(key): key for key in keys}
    names = {
        row_key: name
        for row_key in set(chain.from_iterable(rows))
        if (name := row_key if row_key in keys else folded_keys.get(fold_name(str(row_key))))
    }
    return [
        {name: row.get(name, row[key]) for key in row if (name := names.get(key))} for row in rows
    ]


def _add_sparse_columns(
    columns: dict[Any, Sequence[Any]], row_count: int, config: DataConfig
) -> dict[Any, Sequence[Any]]:
    """A key that was never missing in training stays required, so that a misspelling fails."""
    names = [name for name in list_source_names(config, has_label=False) if name not in columns]
    finder = ColumnFinder(list(map(str, columns)) if names else [], TABLE_NAME)
    absent_names = [name for name in names if finder.find_path(name) is None]
    for name in filterfalse(config.serving_values.__contains__, absent_names):
        if is_sparse_column(config, name) and not (
            is_rarely_missing(config, name) and _has_unread_key(columns, config)
        ):
            columns[name] = [None] * row_count
    for name in config.serving_values.keys() & absent_names:
        if not columns.keys().isdisjoint(_list_prefixes(name)):  # An added null is no parent.
            columns[name] = [str(config.serving_values[name])] * row_count
    return columns


def _has_unread_key(keys: Iterable[Any], config: DataConfig) -> bool:
    names = list_source_names(config, has_label=True)
    known_keys = {"", *map(fold_name, chain.from_iterable(map(_list_prefixes, names)))}
    return any(fold_name(str(key)) not in known_keys for key in keys)


def count_rows(columns: Iterable[Any]) -> int | None:
    """Return the length of the first column that has a value for each row, if there is one."""
    for column in columns:
        is_sequence = type(column) is list or (type(column) is np.ndarray and column.ndim)
        if is_sequence and len(column) > 1:
            return len(column)  # The abstract classes below take microseconds.
        if isinstance(column, Mapping):
            if (row_count := count_rows(column.values())) is not None:
                return row_count
        elif isinstance(column, Sized) and not (_is_scalar(column) or _is_one_list(column)):
            return len(column)
    return None


def consume_iterators(column: Any) -> Any:
    """Return `column` in a form that `count_rows` can measure."""
    if isinstance(column, Mapping):
        return {key: consume_iterators(member) for key, member in column.items()}
    return list(column) if isinstance(column, Iterator) else column


def broadcast_column(column: Any, row_count: int) -> Any:
    """Repeat a scalar, a dict of scalars, or the only list of a column. Splits a matrix by row."""
    if isinstance(column, np.ndarray) and column.ndim != 1:
        column = list(column) if column.ndim else column[()]
    if _is_scalar(column):
        return [column] * row_count
    if isinstance(column, Mapping):
        return {key: broadcast_column(member, row_count) for key, member in column.items()}
    return list(column) * row_count if _is_one_list(column) else column


def _is_scalar(value: Any) -> bool:
    if isinstance(value, Mapping):
        return all(map(_is_scalar, value.values()))
    if isinstance(value, np.ndarray):
        return value.ndim == 0
    return isinstance(value, str | bytes) or not isinstance(value, Iterable)


def _is_one_list(column: Any) -> bool:
    is_sequence = isinstance(column, list | tuple | np.ndarray)
    is_one_list = is_sequence and len(column) == 1 and isinstance(column[0], _LIST_TYPES)
    return is_one_list and not _is_scalar(column[0])  # NumPy's masked value is an array too.
