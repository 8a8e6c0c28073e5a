"""The short forms of a request: lists of dicts, matrices, and one value for all rows."""

from collections.abc import Iterable, Iterator, Mapping, Sequence, Sized
from itertools import chain
from operator import itemgetter
from typing import Any

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.data.schema import format_names, list_source_names
from scatterfit.errors import InvalidInputError

_LIST_TYPES = (list, tuple, set, np.ndarray)


def convert_rows(source: Any, config: DataConfig) -> Any:
    """Return a list of dicts or a matrix as a mapping of columns, and anything else unchanged."""
    if isinstance(source, list | tuple) and source and isinstance(source[0], Mapping):
        return _transpose_rows(source, config.serving_values)
    if not isinstance(source, np.ndarray) or source.ndim != 2:
        return source
    names = list_source_names(config, has_label=False)
    if source.shape[1] != len(names):
        raise InvalidInputError(
            f"the array has {source.shape[1]} columns, expected {len(names)}: {format_names(names)}"
        )
    return dict(zip(names, source.T, strict=True))


def _transpose_rows(rows: Sequence[Any], defaults: Mapping[str, Any]) -> dict[Any, Sequence[Any]]:
    """As in JSON lines, a row that lacks a key has its serving value, or else a missing value."""
    keys = list(rows[0])
    if len(keys) > 1 and set(map(type, rows)) == {dict} and len(set(map(len, rows))) == 1:
        try:
            return dict(zip(keys, zip(*map(itemgetter(*keys), rows), strict=True), strict=True))
        except KeyError:
            pass
    for row in rows:
        if not isinstance(row, Mapping):
            raise InvalidInputError(f"a row is {row!r:.40}, expected a dict like the first one")
    keys = list(dict.fromkeys(chain.from_iterable(rows)))
    return {key: [row.get(key, defaults.get(key)) for row in rows] for key in keys}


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
    return is_sequence and len(column) == 1 and isinstance(column[0], _LIST_TYPES)
