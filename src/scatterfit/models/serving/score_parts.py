"""Turns rows into Parquet files of their kept columns and predictions."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, islice, starmap

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.data.arrow.lists import is_list_type
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.serving.export import ModelDescription, TrainedModel, predict_batches
from scatterfit.models.serving.part_checksums import BLANK_CHECKSUM, CHECKSUM_KEY, fill_checksum

GROUPS_PER_PART = 8

_PLAIN_TYPES = {pa.large_string(): pa.string(), pa.string_view(): pa.string()}


def list_kept_batches(batch: RowBatch) -> list[pa.RecordBatch]:
    """Return the columns `FeatureSpec.kept_names` of consecutive parts of `batch`."""
    return [item for item in batch.observations if isinstance(item, pa.RecordBatch)]


def create_schema(
    description: ModelDescription, kept_names: Sequence[str], samples: Sequence[pa.RecordBatch]
) -> pa.Schema:
    """Return the schema of the output. A kept column gets a type that fits all `samples`."""
    names = description.list_prediction_names()
    if repeated_names := set(names).intersection(kept_names):
        raise InvalidJobError(f"cannot keep {min(repeated_names)!r}: a prediction has that name")
    schemas = [pa.schema((name, pa.null()) for name in kept_names)]
    schemas += (pa.schema((f.name, _get_plain_type(f.type)) for f in s.schema) for s in samples)
    schemas = _promote_to_strings(schemas)
    try:
        kept = [_unify_fields(name, schemas) for name in schemas[0].names]
    except pa.ArrowException as error:
        raise InvalidInputError(f"a kept column has different types: {error}") from None
    kind = pa.list_(pa.float64()) if description.model.task == "multiclass" else pa.float64()
    fields = [(field.name, _replace_null_type(field.type)) for field in kept]
    return pa.schema(fields + [(name, kind) for name in names])


def measure_row_size(schema: pa.Schema, samples: Sequence[pa.RecordBatch]) -> float:
    """Return the bytes of a row's kept columns. A sample may have a far larger dictionary."""
    arrays = (_cast_column(s[name], schema.field(name)) for s in samples for name in s.column_names)
    return float(sum(array.nbytes for array in arrays) / max(1, sum(map(len, samples))))


def iterate_parts(
    description: ModelDescription,
    batches: Iterable[tuple[TrainedModel, RowBatch]],
    encoded_schema: bytes,
    part_row_count: int,
) -> Iterator[tuple[Buffer, int]]:
    """Yield the content and the row count of each file. Neither depends on the sizes of batches.

    Each of `batches` has rows, and comes with the model that predicts them.
    """
    schema = pa.ipc.read_schema(pa.py_buffer(encoded_schema))
    tables = starmap(partial(_score_batch, schema), batches)
    groups = _regroup_rows(tables, schema, max(1, part_row_count // GROUPS_PER_PART))
    for first_group in groups:
        sink = pa.BufferOutputStream()
        row_count = 0
        with _open_writer(sink, schema, description.list_prediction_names()) as writer:
            for group in chain([first_group], islice(groups, GROUPS_PER_PART - 1)):
                writer.write_table(group.combine_chunks())
                row_count += len(group)
            writer.add_key_value_metadata({CHECKSUM_KEY: BLANK_CHECKSUM})
        content = memoryview(sink.getvalue()).cast("B")
        fill_checksum(content)
        yield content, row_count
        del content


def _open_writer(
    sink: pa.NativeFile, schema: pa.Schema, prediction_names: Sequence[str]
) -> pq.ParquetWriter:
    """Ids and predictions seldom repeat, so no column has a dictionary.

    No codec shrinks predictions by much, and deltas are both smaller and faster for integers.
    """
    integer_names = [field.name for field in schema if pa.types.is_integer(field.type)]
    plain_names = {*integer_names, *prediction_names}
    return pq.ParquetWriter(
        sink,
        schema,
        use_dictionary=False,
        compression={name: "none" if name in plain_names else "snappy" for name in schema.names},
        column_encoding=dict.fromkeys(integer_names, "DELTA_BINARY_PACKED"),
    )


def _unify_fields(name: str, schemas: Sequence[pa.Schema]) -> pa.Field:
    """Return the common field of the column `name`. Instants in different time zones get UTC."""
    kinds = [field.type for schema in schemas for field in schema if field.name == name]

    def unify_types(time_zone: str | None) -> pa.Field:
        columns = [pa.schema([(name, _get_plain_type(kind, time_zone))]) for kind in kinds]
        return pa.unify_schemas(columns, promote_options="permissive").field(0)

    try:
        return unify_types(None)
    except pa.ArrowException:
        return unify_types("UTC")


def _get_plain_type(kind: pa.DataType, time_zone: str | None = None) -> pa.DataType:
    """Remove what depends on a file's encoding or reader. `time_zone` replaces that of instants."""
    get_type = partial(_get_plain_type, time_zone=time_zone)
    if pa.types.is_dictionary(kind):
        return get_type(kind.value_type)
    if pa.types.is_struct(kind):
        return pa.struct([(field.name, get_type(field.type)) for field in kind])
    if pa.types.is_map(kind):
        return pa.map_(get_type(kind.key_type), get_type(kind.item_type))
    if is_list_type(kind):
        return pa.list_(get_type(kind.value_type))
    if time_zone and pa.types.is_timestamp(kind) and kind.tz:
        return pa.timestamp(kind.unit, time_zone)
    return _PLAIN_TYPES.get(kind, kind)


def _promote_to_strings(schemas: Sequence[pa.Schema]) -> list[pa.Schema]:
    """Text files have no types, so a column that has strings in one file has them in all."""
    string_types = (pa.string(), pa.list_(pa.string()))
    kinds = {f.name: f.type for schema in schemas for f in schema if f.type in string_types}

    def promote_field(field: pa.Field) -> pa.Field:
        kind = kinds.get(field.name, field.type)
        is_same_shape = is_list_type(kind) == is_list_type(field.type)
        value_type = field.type.value_type if is_list_type(field.type) else field.type
        is_plain = pa.types.is_primitive(value_type) or pa.types.is_decimal(value_type)
        return field.with_type(kind) if is_same_shape and is_plain else field

    return [pa.schema(map(promote_field, schema)) for schema in schemas]


def _replace_null_type(kind: pa.DataType) -> pa.DataType:
    return pa.string() if pa.types.is_null(kind) else kind


def _score_batch(schema: pa.Schema, model: TrainedModel, batch: RowBatch) -> pa.Table:
    predictions = predict_batches(model, [batch])
    if model.description.model.task == "multiclass":
        values = _wrap_values(predictions.reshape(-1))
        columns = [pa.FixedSizeListArray.from_arrays(values, predictions.shape[1])]
    else:
        columns = list(map(_wrap_values, predictions.reshape(batch.row_count, -1).T))
    parts = list_kept_batches(batch)
    kept_columns = [
        pa.chunked_array([_cast_column(part[field.name], field) for part in parts])
        for field in islice(schema, len(schema) - len(columns))
    ]
    return pa.Table.from_arrays(kept_columns + columns, schema=schema)


def _wrap_values(values: NDArray[np.float64]) -> pa.Array:
    """`pa.array` would import pandas."""
    buffer = pa.py_buffer(np.ascontiguousarray(values))
    return pa.Array.from_buffers(pa.float64(), len(values), [None, buffer])


def _cast_column(array: pa.Array, field: pa.Field) -> pa.Array:
    """Refuses a cast that changes a value, such as that of the text 007 to an integer."""
    try:
        plain = array.cast(_get_plain_type(array.type))
        result = plain.cast(field.type)
        is_same = plain.type == field.type or plain.null_count == len(plain)
        is_same |= (plain.type, field.type) == (pa.float32(), pa.float64())  # NaN equals nothing.
        is_same |= field.type == pa.string() and pa.types.is_floating(plain.type)
        if not (is_same or result.cast(plain.type).equals(plain)):
            raise pa.ArrowInvalid("that would change a value")
        result.validate(full=True)  # The parsers of text do not check UTF-8.
    except pa.ArrowException as error:
        raise InvalidInputError(
            f"cannot write the kept column {field.name!r} of type {array.type} as {field.type}, "
            f"its type in the sampled files: {error}"
        ) from None
    return result


def _regroup_rows(
    tables: Iterable[pa.Table], schema: pa.Schema, row_count: int
) -> Iterator[pa.Table]:
    pending = pa.Table.from_batches([], schema)
    for table in tables:
        pending = pa.concat_tables([pending, table])
        while len(pending) >= row_count:
            yield pending[:row_count]
            pending = pending[row_count:]
    if len(pending):
        yield pending
