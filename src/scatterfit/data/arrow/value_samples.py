"""The classes and spellings of the values in a batch, which only inspection asks for."""

from collections.abc import Iterator, Mapping

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.config.data import Format
from scatterfit.core.rows import ValueSample
from scatterfit.data.arrow.columns import STRING_TYPES, get_plain_values, get_strings
from scatterfit.data.arrow.file_slices import iterate_file_slices
from scatterfit.data.arrow.lists import is_list_type
from scatterfit.data.arrow.row_hashing import Arrays, HashingContext
from scatterfit.data.features.column_kernels import MAX_CLASSIFIED_COUNT, classify_strings
from scatterfit.data.features.notations import (
    FRACTION,
    LONG_FRACTION,
    MISSING,
    WHOLE_NUMBER,
    get_value_mask,
)
from scatterfit.data.schema import ColumnPath, find_partition_values
from scatterfit.errors import InvalidInputError


def sample_values(
    arrays: Arrays,
    sources: Mapping[str, ColumnPath | str],
    context: HashingContext,
    file_format: Format,
    record_indices: NDArray[np.int64],
) -> Iterator[ValueSample]:
    """Yield a sample of each hashed column and file. `sources` are the `ColumnSelector`'s."""
    for rows, file_context in iterate_file_slices(context, record_indices):
        file_arrays = {name: array[rows] for name, array in arrays.items()}
        yield from _sample_file(file_arrays, sources, file_context, file_format)


def _sample_file(
    arrays: Arrays,
    sources: Mapping[str, ColumnPath | str],
    context: HashingContext,
    file_format: Format,
) -> Iterator[ValueSample]:
    config = context.config
    features = context.features
    numeric_names = [field.name for field in features.fields if field.kind == "numeric"]
    names = [field.name for field in features.fields if field.kind == "categorical"]
    names += (name for cross in config.crosses for name in cross if name not in numeric_names)
    columns = [(name, True) for name in numeric_names]
    columns += (
        (name, False) for name in dict.fromkeys([*names, *config.segments]) if name in arrays
    )
    for name, is_numeric in columns:
        array = arrays[name]
        is_partition = isinstance(sources.get(name), str) or _is_stored_partition(
            array, name, context, file_format
        )
        if is_partition and array.type == pa.null():  # It is a spelling beside the partition `NA`.
            array = array.cast(pa.string())
        is_list = is_list_type(array.type)
        values = get_plain_values(array.flatten() if is_list else array)
        if is_numeric or not (values.type in STRING_TYPES or pa.types.is_floating(values.type)):
            values = values.drop_null()[:MAX_CLASSIFIED_COUNT]
        if is_list:  # A missing element is left out, so it merges with the absence of an element.
            values = pa.concat_arrays([values, pa.nulls(1, values.type)])
        if pa.types.is_timestamp(values.type):
            values = values.view(pa.timestamp(values.type.unit))
        mask = get_value_mask(features, name, refuses_lists=False)
        records = classify_strings(*get_strings(values), len(values), mask)
        # The decoder of JSON gives only lists of strings the type `pa.string()`.
        has_json_numbers = file_format == "jsonl" and values.type == pa.large_string()
        has_floats = has_json_numbers or pa.types.is_floating(values.type)
        if is_list and has_floats and not is_numeric and name not in config.derived:
            _check_not_vectors(ValueSample(name, False, context.file_name, records))
        if file_format == "jsonl" and not is_partition:  # In JSON, the number 7.0 is 7.
            is_whole = records[:, 0] & WHOLE_NUMBER != 0
            records[is_whole, 2] = records[is_whole, 1]
        file_name = "" if is_partition else context.file_name
        sample = ValueSample(name, is_numeric, file_name, records)
        if values.type not in STRING_TYPES:
            yield sample._replace(storage="typed")
        elif file_format in ("jsonl", "parquet"):
            yield sample._replace(storage="string")
        else:
            yield sample


def _is_stored_partition(
    array: pa.Array, name: str, context: HashingContext, file_format: Format
) -> bool:
    """A table presents a partition value as a stored column, and Polars stores it in each file."""
    text = find_partition_values(context.file_name, [name]).get(name)
    if text is None or context.config.table_schemas:
        return text is not None
    if file_format != "parquet" or (values := get_plain_values(array)).type not in STRING_TYPES:
        return False
    distinct_values = values.cast(pa.large_binary()).fill_null(b"").unique().to_pylist()
    return bool(distinct_values == [text.encode(errors="surrogateescape")])


def _check_not_vectors(sample: ValueSample) -> None:
    """Refuse lists of mostly fractions, whose positions and magnitudes a set of hashes loses."""
    fraction_count = np.count_nonzero(sample.flags & (FRACTION | LONG_FRACTION))
    if 2 * fraction_count > np.count_nonzero(sample.flags & MISSING == 0):
        raise InvalidInputError(
            f"{sample.file_name}: the categorical column {sample.name!r} has lists of floats, "
            "each of which would be a category. List it in data.vectors, or in data.derived, "
            f"select elements such as {sample.name}[1] as numeric columns, or keep the categories "
            f"with {sample.name}::VARCHAR[]"
        )
