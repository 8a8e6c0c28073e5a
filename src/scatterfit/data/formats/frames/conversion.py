"""Converts data frames to Arrow. Only imported for such input."""

import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from datetime import date, time, timedelta
from functools import cache
from itertools import accumulate
from types import NoneType
from typing import Any
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.config.data import DataConfig
from scatterfit.data.arrow.column_selection import ColumnSelector
from scatterfit.data.arrow.columns import replace_view_types
from scatterfit.data.features.columns import get_features
from scatterfit.data.formats.frames.json_objects import (
    find_replacing_keys,
    has_value,
    list_object_keys,
    select_members,
)
from scatterfit.data.formats.frames.short_forms import (
    broadcast_column,
    consume_iterators,
    count_rows,
)
from scatterfit.data.json_paths import check_renamed_key, split_sibling_keys
from scatterfit.data.schema import (
    ColumnFinder,
    fold_name,
    get_serving_values,
    is_optional,
    list_source_names,
)
from scatterfit.data.sources.local import translate_os_errors
from scatterfit.errors import InvalidInputError

TABLE_NAME = "the table"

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

    paths = get_features(config).object_paths
    if is_data_frame(frame, "polars"):
        return _convert_polars_frame(frame[select_names(frame.columns)], paths).to_reader()
    if is_data_frame(frame, "pandas"):
        index_names = [key for key in frame.index.names if key and key not in frame]
        frame = frame.reset_index(index_names) if index_names else frame
    elif not isinstance(frame, Mapping):
        reader = pa.RecordBatchReader.from_stream(frame)
        names = select_names(reader.schema.names)
        schema = pa.schema(map(reader.schema.field, names))
        return pa.RecordBatchReader.from_batches(schema, (batch.select(names) for batch in reader))
    # Other columns may hold objects that Arrow cannot convert.
    names = select_names(list(map(str, frame)))
    if isinstance(frame, Mapping):
        frame = _broadcast_columns(frame, names)
    arrays: dict[str, pa.Array] = {}
    for key in frame:
        if str(key) in names:
            members = _convert_members(frame[key], str(key), names, config, has_label)
            arrays |= members or {str(key): convert_named_column(frame[key], key, config)}
    return pa.table(arrays).to_reader()


def convert_named_column(values: Any, key: object, config: DataConfig) -> pa.Array:
    """Convert `values` with the maps and the NaN that the column `key` had in training."""
    return _convert_column(values, _select_paths(get_features(config).object_paths, key))


def _broadcast_columns(frame: Mapping[Any, Any], names: list[str]) -> dict[Any, Any]:
    """Other columns than `names` give the row count only if none of those does."""
    columns = {key: consume_iterators(frame[key]) for key in frame if str(key) in names}
    row_count = count_rows([*columns.values(), *frame.values()])
    row_count = 1 if row_count is None else row_count
    return {key: broadcast_column(column, row_count) for key, column in columns.items()}


def write_frame(frame: Any, path: str, name: str, config: DataConfig) -> None:
    """Write the columns that the job trains on to the Parquet file `path`."""
    with translate_conversion_errors(name), translate_os_errors(name):
        table = read_frame(frame, name, config, has_label=True).read_all()
        table = table.cast(pa.schema(replace_view_types(pa.struct(table.schema))))
        # Row groups affect the digest of a large input, so they are those of `to_parquet`.
        pq.write_table(table, path)


def _convert_members(
    values: Any, key: str, keys: list[str], config: DataConfig, has_label: bool
) -> dict[str, pa.Array]:
    """Return the job's columns in the Python objects `values` if training read JSON, or none."""
    features = get_features(config)
    has_objects = isinstance(values, list | tuple) or str(getattr(values, "dtype", "")) == "object"
    if not has_objects or "JSON" not in _select_paths(features.object_paths, key):
        return {}
    required_names = {profile.name for profile in features.profiles if not profile.missing_share}
    finder = ColumnFinder(keys, TABLE_NAME)
    get_object_keys = cache(lambda: list_object_keys(values))
    arrays = {}
    for name in list_source_names(config, has_label):
        if (path := finder.find_path(name)) and keys[path.column_index] == key:
            is_list = features.column_types.get(name, "").endswith("[]")
            known_keys = features.json_keys.get(name.removesuffix(f".{path.field_name}"), ())
            members = select_members(values, path.field_name, is_list, known_keys)
            is_absent = all(member is None for member in members)
            if is_absent and (value := get_serving_values(config).get(name)):
                arrays[name] = pa.repeat(value, len(members))
                continue
            if is_absent and (name in required_names or any(map(_is_json_text, values))):
                # The selector raises an error for a renamed key, and for unparsed objects.
                batch = pa.record_batch({key: _convert_column(values, [])})
                ColumnSelector([key], TABLE_NAME, config, [name]).select_columns(batch)
            field = path.field_name or ""
            if field in known_keys and not is_optional(name, config):
                if not has_value(members):
                    new_keys = find_replacing_keys(get_object_keys(), field, known_keys)
                    check_renamed_key(TABLE_NAME, name, new_keys)
                elif features.version >= 5 and any(member is None for member in members):
                    _check_partial_rename(values, name, field, known_keys)
            arrays[name] = _convert_objects(members, [])
    return arrays


def _check_partial_rename(values: Any, name: str, field: str, known_keys: Sequence[str]) -> None:
    """A new key that occurs beside `field` was added. Any other one may be its new name."""
    new_keys, added_keys = split_sibling_keys(values, field)
    if field in added_keys:
        check_renamed_key(TABLE_NAME, name, new_keys.difference(known_keys, added_keys))


def _is_json_text(value: Any) -> bool:
    return isinstance(value, str | bytes) and value.lstrip()[:1] in ("{", "[", b"{", b"[")


def is_data_frame(frame: Any, library: str) -> bool:
    """This imports nothing. Another thread may be in the middle of importing `library`."""
    return isinstance(frame, getattr(sys.modules.get(library), "DataFrame", ()))


def _convert_polars_frame(frame: Any, paths: Sequence[str]) -> pa.Table:
    # Unlike the stream, this has no dictionaries of string views, which Parquet cannot write.
    table = frame.to_arrow()
    for index, column in enumerate(frame.get_columns()):
        if column.dtype == sys.modules["polars"].Object:  # Polars exports their addresses.
            array = _convert_column(column.to_list(), _select_paths(paths, column.name))
            table = table.set_column(index, column.name, array)
    return table


def _select_paths(paths: Sequence[str], key: object) -> list[str]:
    prefix = f"{fold_name(str(key))}."
    return [path.removeprefix(prefix) for path in paths if path.startswith(prefix)]


def _convert_column(values: Any, paths: list[str]) -> pa.Array:
    categories = getattr(getattr(values, "dtype", None), "categories", None)
    if getattr(categories, "inferred_type", None) in ("interval", "period"):  # As from `pd.cut`.
        values = values.map(str, na_action="ignore")
    if isinstance(values, Mapping):  # The columns of a struct.
        fields = [_convert_column(values[key], _select_paths(paths, key)) for key in values]
        return pa.table(fields, list(map(str, values))).to_struct_array()
    is_typed = isinstance(values, pa.Array | pa.ChunkedArray) or (
        getattr(values, "dtype", object) != np.dtype(object)
    )
    if type(values).__module__.partition(".")[0] == "pandas":  # NaN is its notation for null.
        paths = [path for path in paths if path != "NaN"]
    if is_typed:
        return pa.array(values, from_pandas="NaN" not in paths)
    return _convert_objects(values.tolist() if np.ma.isMaskedArray(values) else list(values), paths)


def _convert_objects(values: list[Any], paths: list[str]) -> pa.Array:
    """Convert each value as if it were alone. Values of several types become their text.

    Arrow would infer one type from the first values, and so round an integer among floats, cut
    a datetime among dates, and split a string among lists into its characters.
    """
    kinds = set(map(type, values)) - {NoneType}
    if any(issubclass(kind, np.ma.MaskedArray) for kind in kinds):  # DuckDB's lists with a null.
        values = [value.tolist() if np.ma.isMaskedArray(value) else value for value in values]
        return _convert_objects(values, paths)
    is_nan_null = "NaN" not in paths
    if len(kinds) > 1 or "MAP" in paths:
        values = [None if _is_missing(value, is_nan_null) else value for value in values]
        kinds = set(map(type, values)) - {NoneType}
    has_pairs = kinds == {list} and any(values)  # pandas has lists of pairs for maps.
    if ("MAP" in paths or has_pairs) and all(map(_is_map, values)):
        return _convert_maps(values, _select_paths(paths, "value"))
    if kinds == {np.ndarray}:
        dtypes = {value.dtype for value in values if value is not None}
        if len(dtypes) == 1 and np.dtype(object) not in dtypes:
            return pa.array(values, from_pandas="[].NaN" not in paths)
    if any(issubclass(kind, _LIST_TYPES) for kind in kinds):
        lists = [v if isinstance(v, _LIST_TYPES) else [v] * (v is not None) for v in values]
        elements = [element for value in lists for element in value]
        array = _convert_objects(elements, _select_paths(paths, "[]"))
        offsets = [0, *accumulate(map(len, lists))]
        return pa.LargeListArray.from_arrays(offsets, array, mask=_find_nulls(values))
    if kinds and all(issubclass(kind, Mapping) for kind in kinds):
        keys = list(dict.fromkeys(key for value in values for key in value or ()))
        if not keys:  # Without a field, `from_arrays` has no length.
            return pa.array([None if value is None else {} for value in values], pa.struct([]))
        fields = [
            _convert_objects([(v or {}).get(key) for v in values], _select_paths(paths, key))
            for key in keys
        ]
        return pa.StructArray.from_arrays(fields, list(map(str, keys)), mask=_find_nulls(values))
    if kinds == {np.datetime64}:  # Arrow converts days only in a typed array.
        return pa.array(np.array([np.datetime64(value) for value in values]), from_pandas=True)
    if kinds == {int, float} and all(abs(v) < 2**53 for v in values if type(v) is int):
        return pa.array(values, pa.float64())
    if len(kinds) <= 1:
        with suppress(OverflowError):  # An identifier can exceed int64.
            return pa.array(values, from_pandas=is_nan_null)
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
    offsets = [0, *accumulate(map(len, maps))]
    keys = keys if len(keys) else pa.array([], pa.string())  # Keys cannot have the null type.
    return pa.MapArray.from_arrays(offsets, keys, items, mask=_find_nulls(values))


def _is_missing(value: Any, is_nan_null: bool) -> bool:
    is_nan = is_nan_null and isinstance(value, float | np.floating) and value != value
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
    if isinstance(value, np.timedelta64):
        return str(value / np.timedelta64(1, "s"))
    return str(pa.scalar(value).cast(pa.string()))
