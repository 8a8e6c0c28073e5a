"""Converts data frames to Arrow. Only imported for such input."""

import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from datetime import date, time, timedelta
from itertools import accumulate
from types import NoneType
from typing import Any
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.config.data import DataConfig
from scatterfit.data.arrow.selection import ColumnSelector
from scatterfit.data.features.columns import get_features
from scatterfit.data.files.local import translate_os_errors
from scatterfit.data.schema import fold_name, list_source_names
from scatterfit.errors import InvalidInputError

_LIST_TYPES = (list, tuple, set, np.ndarray)


@contextmanager
def translate_conversion_errors(name: str) -> Iterator[None]:
    """Raise Arrow's error about the values of the frame `name` as an `InvalidInputError`."""
    try:
        yield
    except (
        pa.ArrowInvalid,
        pa.ArrowTypeError,
        pa.ArrowNotImplementedError,
        OverflowError,
    ) as error:
        raise InvalidInputError(f"{name} cannot be converted to Arrow: {error}") from None


def read_frame(frame: Any, name: str, config: DataConfig, has_label: bool) -> pa.RecordBatchReader:
    """Return the job's columns of a data frame, an Arrow stream or a mapping of columns."""

    def select_names(names: list[str]) -> list[str]:
        selected_names = list_source_names(config, has_label)
        # If no column is needed, one still gives the number of rows.
        return ColumnSelector(names, name, config, selected_names).column_names or names[:1]

    polars = sys.modules.get("polars")
    if polars and isinstance(frame, polars.DataFrame):
        # Unlike the stream, this has no dictionaries of string views, which Parquet cannot write.
        return frame[select_names(frame.columns)].to_arrow().to_reader()
    pandas = sys.modules.get("pandas")
    if pandas and isinstance(frame, pandas.DataFrame):
        index_names = [key for key in frame.index.names if key and key not in frame]
        frame = frame.reset_index(index_names) if index_names else frame
    elif not isinstance(frame, Mapping):
        reader = pa.RecordBatchReader.from_stream(frame)
        names = select_names(reader.schema.names)
        schema = pa.schema(map(reader.schema.field, names))
        return pa.RecordBatchReader.from_batches(schema, (batch.select(names) for batch in reader))
    # Other columns may hold objects that Arrow cannot convert.
    names = select_names(list(map(str, frame)))
    paths = _list_map_paths(get_features(config).column_types)
    arrays = {
        str(key): _convert_column(frame[key], _select_paths(paths, key))
        for key in frame
        if str(key) in names
    }
    return pa.table(arrays).to_reader()


def write_frame(frame: Any, path: str, name: str, config: DataConfig) -> None:
    """Write the columns that the job trains on to the Parquet file `path`."""
    with translate_conversion_errors(name), translate_os_errors(name):
        table = read_frame(frame, name, config, has_label=True).read_all()
        # Row groups affect the digest of a large input, so they are those of `to_parquet`.
        pq.write_table(table, path)


def _list_map_paths(column_types: Mapping[str, str]) -> list[str]:
    """Return where expressions read maps. A dot follows each name, and a list adds none."""
    paths = []
    for name, type_name in column_types.items():
        if "MAP(" in type_name:
            from scatterfit.data.arrow.expressions.queries import parse_type

            kind = parse_type(type_name)
            paths += [f"{fold_name(name)}."] * (kind.id == "map")
            for key, child in kind.children if kind.id in ("list", "map", "struct") else ():
                paths += _list_map_paths({name + f".{key}" * (kind.id != "list"): str(child)})
    return paths


def _select_paths(paths: list[str], key: object) -> list[str]:
    prefix = f"{fold_name(str(key))}."
    return [path.removeprefix(prefix) for path in paths if path.startswith(prefix)]


def _convert_column(values: Any, map_paths: list[str]) -> pa.Array:
    if isinstance(values, Mapping):  # The columns of a struct.
        fields = [_convert_column(values[key], _select_paths(map_paths, key)) for key in values]
        return pa.table(fields, list(map(str, values))).to_struct_array()
    if isinstance(values, str | bytes) or not isinstance(values, Iterable):
        raise pa.ArrowTypeError(f"{values!r:.40} is one value, expected a list with one per row")
    is_typed = isinstance(values, pa.Array | pa.ChunkedArray) or (
        getattr(values, "dtype", object) != np.dtype(object)
    )
    if is_typed:
        return pa.array(values, from_pandas=True)
    return _convert_objects(list(values), map_paths)


def _convert_objects(values: list[Any], map_paths: list[str]) -> pa.Array:
    """Convert each value as if it were alone. Values of several types become their text.

    Arrow would infer one type from the first values, and so round an integer among floats, cut
    a datetime among dates, and split a string among lists into its characters.
    """
    kinds = set(map(type, values)) - {NoneType}
    if len(kinds) > 1:
        values = [None if _is_missing(value) else value for value in values]
        kinds = set(map(type, values)) - {NoneType}
    if "" in map_paths and all(map(_is_map, values)):
        return _convert_maps(values, _select_paths(map_paths, "value"))
    if kinds == {np.ndarray}:
        dtypes = {value.dtype for value in values if value is not None}
        if len(dtypes) == 1 and np.dtype(object) not in dtypes:
            return pa.array(values, from_pandas=True)
    if any(issubclass(kind, _LIST_TYPES) for kind in kinds):
        lists = [v if isinstance(v, _LIST_TYPES) else [v] * (v is not None) for v in values]
        elements = _convert_objects([element for value in lists for element in value], map_paths)
        offsets = [0, *accumulate(map(len, lists))]
        return pa.LargeListArray.from_arrays(offsets, elements, mask=_find_nulls(values))
    if kinds and all(issubclass(kind, Mapping) for kind in kinds):
        keys = list(dict.fromkeys(key for value in values for key in value or ()))
        if not keys:  # Without a field, `from_arrays` has no length.
            return pa.array([None if value is None else {} for value in values], pa.struct([]))
        fields = [
            _convert_objects([(v or {}).get(key) for v in values], _select_paths(map_paths, key))
            for key in keys
        ]
        return pa.StructArray.from_arrays(fields, list(map(str, keys)), mask=_find_nulls(values))
    if kinds == {int, float} and all(abs(v) < 2**53 for v in values if type(v) is int):
        return pa.array(values, pa.float64())
    if len(kinds) <= 1:
        with suppress(OverflowError):  # An identifier can exceed int64.
            return pa.array(values, from_pandas=True)
    return pa.array(list(map(_format_value, values)), pa.large_string())


def _is_map(value: Any) -> bool:
    if isinstance(value, list):
        return all(isinstance(pair, tuple) and len(pair) == 2 for pair in value)
    return value is None or isinstance(value, Mapping)


def _convert_maps(values: list[Any], value_paths: list[str]) -> pa.Array:
    """Convert dicts or lists of pairs. A struct would lose each row's key order and null values."""
    maps = [value.items() if isinstance(value, Mapping) else value or () for value in values]
    keys = _convert_objects([key for pairs in maps for key, _ in pairs], [])
    items = _convert_objects([item for pairs in maps for _, item in pairs], value_paths)
    entries = pa.StructArray.from_arrays([keys, items], ["key", "value"])
    offsets = [0, *accumulate(map(len, maps))]
    return pa.LargeListArray.from_arrays(offsets, entries, mask=_find_nulls(values))


def _is_missing(value: Any) -> bool:
    is_nan = isinstance(value, float | np.floating) and value != value
    return bool(is_nan or type(value).__name__ in ("NAType", "NaTType"))


def _find_nulls(values: list[Any]) -> pa.Array:
    return pa.array([value is None for value in values], pa.bool_())


def _format_value(value: Any) -> str | bytes | None:
    if value is None or isinstance(value, str | bytes):
        return value
    if isinstance(value, timedelta):
        return str(value.total_seconds())
    if type(value) is int or isinstance(value, date | time | UUID):
        return str(value)
    return str(pa.scalar(value).cast(pa.string()))
