"""Converts data frames to Arrow. Only imported for such input."""

import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from datetime import date, time, timedelta
from itertools import accumulate, chain
from types import NoneType
from typing import Any
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import list_input_names, list_vector_columns
from scatterfit.data.arrow.column_selection import ColumnSelector
from scatterfit.data.arrow.columns import replace_table_views
from scatterfit.data.features.columns import (
    JSON_OBJECT_PATH,
    NESTED_ARRAY_PATH,
    get_features,
    list_flat_members,
)
from scatterfit.data.formats.frames.json_objects import (
    convert_map_entries,
    convert_pair_lists,
    format_objects,
)
from scatterfit.data.formats.frames.members import (
    ABSENT,
    get_member,
    is_json_text,
    is_missing,
    is_pair_list,
    replace_flattened_parent,
)
from scatterfit.data.formats.frames.object_columns import (
    JSON_TEXT,
    ObjectFields,
    get_object_fields,
    is_json_column,
    resolve_object_paths,
    select_members,
    select_paths,
)
from scatterfit.data.formats.frames.object_columns import TABLE_NAME as TABLE_NAME
from scatterfit.data.formats.frames.short_forms import (
    broadcast_column,
    consume_iterators,
    count_rows,
)
from scatterfit.data.formats.frames.wide_integers import narrow_wide_integers
from scatterfit.data.schema import (
    ColumnFinder,
    get_serving_values,
    list_job_steps,
    list_source_names,
)
from scatterfit.data.sources.local import translate_os_errors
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


def list_frame_names(frame: Any) -> tuple[Any, list[str]]:
    """Return `frame`, or a reader that replaces an Arrow stream, and the names of its columns."""
    if is_data_frame(frame, "polars"):
        return frame, list(frame.columns)
    if is_data_frame(frame, "pandas"):
        return frame, [str(name) for name in [*frame, *filter(None, frame.index.names)]]
    if isinstance(frame, Mapping):
        return frame, list(map(str, frame))
    reader = frame if isinstance(frame, pa.Table) else pa.RecordBatchReader.from_stream(frame)
    return reader, reader.schema.names


def read_frame(frame: Any, name: str, config: DataConfig, has_label: bool) -> pa.RecordBatchReader:
    """Return the job's columns of a data frame, an Arrow stream or a mapping of columns."""

    def select_names(names: list[str]) -> list[str]:
        selected_names = list_source_names(config, has_label)
        selector = ColumnSelector(names, name, config, selected_names)
        # If no column is needed, one still gives the number of rows.
        return selector.column_names or names[:1]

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
    columns = {str(key): frame[key] for key in frame if str(key) in names}
    return pa.table(_convert_columns(columns, config, has_label)).to_reader()


def _convert_columns(
    columns: Mapping[str, Any], config: DataConfig, has_label: bool
) -> dict[str, pa.Array]:
    """A model gets an array for each name that it reads from Python objects, and no other keys."""
    features = get_features(config)
    keys = list(columns)
    finder = ColumnFinder(keys, TABLE_NAME)
    members: dict[str, dict[str, pa.Array]] = {key: {} for key in keys}
    is_training = has_label and config.features is None
    for name in () if is_training else list_source_names(config, has_label):
        path = finder.find_path(name)
        if path is None or (path.field_name and features.version < 3):
            continue  # Only `ColumnSelector` has that version's rule for null lists.
        key = keys[path.column_index]
        if path.field_name and key in config.list_field_names():
            continue  # A feature such as `ad` is no parent of the absent column `ad.size`.
        values = columns[key]
        if isinstance(values, list | tuple) or str(getattr(values, "dtype", "")) == "object":
            is_served = path.field_name and name in get_serving_values(config)
            if is_served and (flat_keys := list_flat_members(config, key, keys)):
                rows = zip(*(_list_values(columns[flat]) for flat in flat_keys), strict=False)
                values = list(map(replace_flattened_parent, _list_values(values), rows))
            members[key][name] = _convert_member(values, name, path.field_name, config, has_label)
    arrays: dict[str, pa.Array] = {}
    for key, values in columns.items():
        paths = select_paths(features.object_paths, key)
        arrays |= members[key] or {key: _convert_column(values, paths)}
    return arrays


def _list_values(column: Any) -> Any:
    """Return Python objects, with None for a null of Arrow or a masked value."""
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return column.to_pylist()
    return column.tolist() if np.ma.isMaskedArray(column) else column


def _convert_member(
    values: Any, name: str, path: str | None, config: DataConfig, has_label: bool
) -> pa.Array:
    features = get_features(config)
    values = values.tolist() if np.ma.isMaskedArray(values) else values
    if path is not None:
        default = get_serving_values(config).get(name)
        values = select_members(values, name, path, config, default, has_label)
    is_untyped = has_label and name not in features.column_types
    if is_untyped and name in list_input_names(list_job_steps(config, has_label)):
        return _convert_column(values, [])  # For a segment whose expression training has not used.
    if features.column_types.get(name, "").endswith("[][]"):  # Its pairs are lists, and no map.
        values = [list(map(list, v)) if is_pair_list(v) else v for v in values]
    if name in features.column_types and is_json_column(features, name):
        from scatterfit.config.sql.json_parents import (  # Loads DuckDB.
            format_root_path,
            list_parent_suffixes,
        )

        is_list = features.column_types[name].endswith("]")
        root = format_root_path(name)
        parents = {key.rpartition(".")[0] for key in features.json_keys.get(name, ()) if "." in key}
        suffixes = (
            *list_parent_suffixes(list_job_steps(config, has_label), name),
            *(f"{root}.{parent}" for parent in parents),
        )
        paths = select_paths(features.object_paths, name)
        may_be_array = NESTED_ARRAY_PATH in paths or JSON_OBJECT_PATH not in paths
        fields = get_object_fields(features, name)
        values = values if is_list else map(convert_map_entries, values)
        values = [
            format_objects(convert_pair_lists(v, fields, may_be_array, suffixes, root))
            for v in values
        ]
    return convert_named_column(values, name, config)


def convert_named_column(values: Any, name: str, config: DataConfig) -> pa.Array:
    """Convert `values` with the maps, members and NaN that the column `name` had in training."""
    features = get_features(config)
    paths = select_paths(features.object_paths, name)
    paths += resolve_object_paths(features, name)[0] if "." in name else ()
    array = _convert_column(values, paths, get_object_fields(features, name))
    is_list = isinstance(array, pa.ListArray | pa.LargeListArray)
    if is_list and array.values.null_count and name in list_vector_columns(config):
        return _replace_missing_vectors(array)
    return array


def _replace_missing_vectors(vectors: pa.Array) -> pa.Array:
    """A matrix has no null rows, so a row in which every element is missing stands for one."""
    lengths = vectors.value_lengths().fill_null(0).to_numpy()
    is_present = vectors.flatten().is_valid().to_numpy(zero_copy_only=False)
    rows = np.arange(len(vectors))
    is_missing_row = (lengths > 0) & ~np.isin(rows, rows.repeat(lengths)[is_present])
    return vectors.take(pa.array(rows, mask=is_missing_row))


def _broadcast_columns(frame: Mapping[Any, Any], names: list[str]) -> dict[Any, Any]:
    """Other columns than `names` give the row count only if none of those does."""
    columns = {key: consume_iterators(frame[key]) for key in frame if str(key) in names}
    row_count = count_rows([*columns.values(), *frame.values()])
    row_count = 1 if row_count is None else row_count
    return {key: broadcast_column(column, row_count) for key, column in columns.items()}


def write_frame(
    frame: Any, path: str, name: str, config: DataConfig, has_label: bool = True
) -> None:
    """Write the columns that the job trains on to the Parquet file `path`."""
    with translate_conversion_errors(name), translate_os_errors(name):
        table = read_frame(frame, name, config, has_label).read_all()
        table = replace_table_views(table)
        # Row groups affect the digest of a large input, so they are those of `to_parquet`.
        pq.write_table(table, path)


def is_data_frame(frame: Any, library: str) -> bool:
    """This imports nothing. Another thread may be in the middle of importing `library`."""
    return isinstance(frame, getattr(sys.modules.get(library), "DataFrame", ()))


def _convert_polars_frame(frame: Any, paths: Sequence[str]) -> pa.Table:
    for column in frame.get_columns():
        if (narrow := narrow_wide_integers(column)) is not column:
            frame = frame.with_columns(narrow)
    # Unlike the stream, this has no dictionaries of string views, which Parquet cannot write.
    table = frame.to_arrow()
    for index, column in enumerate(frame.get_columns()):
        if column.dtype == sys.modules["polars"].Object:
            array = _convert_column(column, select_paths(paths, column.name))
            table = table.set_column(index, column.name, array)
    return table


def _convert_column(values: Any, paths: list[str], fields: ObjectFields | None = None) -> pa.Array:
    library = type(values).__module__.partition(".")[0]
    if library == "polars":
        is_object = values.dtype == sys.modules["polars"].Object  # Polars exports their addresses.
        values = values.to_list() if is_object else narrow_wide_integers(values).to_arrow()
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    categories = getattr(getattr(values, "dtype", None), "categories", None)
    if getattr(categories, "inferred_type", None) in ("interval", "period"):  # As from `pd.cut`.
        values = values.map(str, na_action="ignore")
    if isinstance(values, Mapping):  # The columns of a struct.
        arrays = [_convert_column(values[key], select_paths(paths, key)) for key in values]
        return pa.table(arrays, list(map(str, values))).to_struct_array()
    if library == "pandas":  # NaN is its notation for null.
        paths = [path for path in paths if path != "NaN"]
    if getattr(values, "dtype", object) != np.dtype(object):
        return pa.array(values, from_pandas="NaN" not in paths)
    values = values.tolist() if np.ma.isMaskedArray(values) else list(values)
    return _convert_objects(values, paths, fields)


def _convert_objects(values: list[Any], paths: list[str], fields: ObjectFields | None) -> pa.Array:
    """Convert each value as if it were alone. Values of several types become their text.

    Arrow would infer one type from the first values, and so round an integer among floats, cut
    a datetime among dates, and split a string among lists into its characters. Without `fields`,
    as in training, a struct has every key of any object.
    """
    kinds = set(map(type, values)) - {NoneType}
    if any(issubclass(kind, np.ma.MaskedArray) for kind in kinds):  # DuckDB's lists with a null.
        values = [value.tolist() if np.ma.isMaskedArray(value) else value for value in values]
        return _convert_objects(values, paths, fields)
    is_nan_null = "NaN" not in paths
    if len(kinds) > 1 or "MAP" in paths:
        values = [None if is_missing(value, is_nan_null) else value for value in values]
        kinds = set(map(type, values)) - {NoneType}
    has_pairs = kinds == {list} and any(values)  # pandas has lists of pairs for maps.
    if ("MAP" in paths or has_pairs) and all(map(_is_map, values)):
        return _convert_maps(values, select_paths(paths, "value"), fields)
    if kinds == {np.ndarray}:
        dtypes = {value.dtype for value in values if value is not None}
        if len(dtypes) == 1 and dtypes.pop().kind not in "OM":
            return pa.array(values, from_pandas="[].NaN" not in paths)
    if any(issubclass(kind, _LIST_TYPES) for kind in kinds):
        if fields == {} and (text := next(filter(is_json_text, values), None)):
            raise pa.ArrowTypeError(f"a column has both lists and the serialized list {text!r:.40}")
        lists = [v if isinstance(v, _LIST_TYPES) else [v] * (v is not None) for v in values]
        elements = [element for value in lists for element in value]
        array = _convert_objects(elements, select_paths(paths, "[]"), fields)
        offsets = [0, *accumulate(map(len, lists))]
        return pa.LargeListArray.from_arrays(offsets, array, mask=_find_nulls(values))
    if any(issubclass(kind, Mapping) for kind in kinds):
        if fields == JSON_TEXT:
            return _convert_objects(list(map(format_objects, values)), paths, fields)
        return _convert_structs(values, paths, fields)
    if kinds == {np.datetime64}:  # Arrow converts days only in a typed array.
        return pa.array(np.array([np.datetime64(value) for value in values]), from_pandas=True)
    if kinds == {int, float} and all(abs(v) < 2**53 for v in values if type(v) is int):
        return pa.array(values, pa.float64())
    if len(kinds) <= 1:
        with suppress(OverflowError):  # An identifier can exceed int64.
            return pa.array(values, from_pandas=is_nan_null)
    return pa.array(list(map(_format_value, values)), pa.large_string())


def _convert_structs(
    values: list[Any], paths: list[str], fields: Mapping[str, ObjectFields] | None
) -> pa.Array:
    for value in values:
        if not isinstance(value, dict | NoneType | Mapping):
            raise pa.ArrowTypeError(f"a column has both objects and the value {value!r:.40}")
    objects = [value or {} for value in values]
    keys = list(dict.fromkeys(chain.from_iterable(objects)) if fields is None else fields)
    if not keys:  # Without a field, `from_arrays` has no length.
        return pa.array([None if value is None else {} for value in values], pa.struct([]))
    arrays = []
    for key in keys:
        if fields is None:
            members = [value.get(key) for value in objects]
        else:
            members = [get_member(value, key, ignores_case=True) for value in objects]
            members = [None if member is ABSENT else member for member in members]
        member_fields = None if fields is None else fields[key]
        arrays.append(_convert_objects(members, select_paths(paths, key), member_fields))
    return pa.StructArray.from_arrays(arrays, list(map(str, keys)), mask=_find_nulls(values))


def _is_map(value: Any) -> bool:
    if isinstance(value, list):
        return all(isinstance(pair, tuple) and len(pair) == 2 for pair in value)
    return value is None or isinstance(value, Mapping)


def _convert_maps(
    values: list[Any], value_paths: list[str], fields: ObjectFields | None
) -> pa.Array:
    """Convert dicts or lists of pairs. A struct would lose each row's key order and null values."""
    maps = [value.items() if isinstance(value, Mapping) else value or () for value in values]
    keys = _convert_objects([key for pairs in maps for key, _ in pairs], [], None)
    items = _convert_objects([item for pairs in maps for _, item in pairs], value_paths, fields)
    offsets = [0, *accumulate(map(len, maps))]
    keys = keys if len(keys) else pa.array([], pa.string())  # Keys cannot have the null type.
    return pa.MapArray.from_arrays(offsets, keys, items, mask=_find_nulls(values))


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
