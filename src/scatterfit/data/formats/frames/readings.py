"""Refuses a frame that two files would give, if an expression tells those files apart.

Only the alternatives that the training input had are considered.
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from typing import NamedTuple

import pyarrow as pa

from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import RowBatch
from scatterfit.data.arrow.columns import STRING_TYPES, get_plain_values
from scatterfit.data.arrow.lists import is_list_type
from scatterfit.data.arrow.observations import INTEGER_MEMBER, NULL_MEMBER, list_null_words
from scatterfit.data.batches import compute_field_hashes
from scatterfit.data.schema import fold_name
from scatterfit.errors import InvalidInputError

_JSON_READINGS = {
    NULL_MEMBER: ("a null member from an absent one", "to_json(c0)"),
    INTEGER_MEMBER: (
        "1 from 1.0",
        r"regexp_replace(json_merge_patch('{}', to_json(c0)), '\.0([,\]}])', '\1', 'g')",
    ),
}


class Reading(NamedTuple):
    """The other values that some rows of a column may stand for."""

    name: str
    is_affected: pa.BooleanArray
    values: pa.Array
    problem: str


def has_readings(features: FeatureSpec) -> bool:
    """Return whether `check_readings` can refuse any frame."""
    suffixes = (".NULL", *_JSON_READINGS)
    return bool(features.null_words) or any(p.endswith(suffixes) for p in features.object_paths)


def check_readings(
    arrays: Mapping[str, pa.Array],
    features: FeatureSpec,
    library: str,
    convert_rows: Callable[[pa.RecordBatch], RowBatch],
) -> None:
    """Raise `InvalidInputError` if another reading of the job's columns gives other features."""
    for name, array in arrays.items():
        readings = list(_iterate_json_readings(name, array, features))
        readings += _iterate_null_readings(name, array, features) if library == "pandas" else ()
        for reading in readings:
            if _changes_features(pa.record_batch(dict(arrays)), reading, convert_rows):
                raise InvalidInputError(f"the table: column {name!r} {reading.problem}")


def _changes_features(
    batch: pa.RecordBatch, reading: Reading, convert_rows: Callable[[pa.RecordBatch], RowBatch]
) -> bool:
    batch = batch.filter(reading.is_affected)
    index = batch.schema.get_field_index(reading.name)
    with suppress(InvalidInputError):  # A file with those values could not be scored.
        other = batch.set_column(index, reading.name, reading.values)
        return _encode_features(convert_rows(batch)) != _encode_features(convert_rows(other))
    return False


def _encode_features(rows: RowBatch) -> list[bytes]:
    labelled = (rows.labels, rows.label_flags, rows.weights, rows.segment_hashes)
    arrays = (compute_field_hashes(rows), rows.numeric_values, rows.vector_values, *labelled)
    return [array.tobytes() for array in arrays if array is not None]


def _iterate_null_readings(name: str, array: pa.Array, features: FeatureSpec) -> Iterator[Reading]:
    words = features.null_words.get(fold_name(name), ())
    if f"{fold_name(name)}.NULL" in features.object_paths:
        words = ("NULL", "NA")
    if not (words and array.null_count):
        return
    values = get_plain_values(array)
    if values.type in STRING_TYPES and list_null_words(values):  # pandas converts all or none.
        return
    for word in words:
        problem = (
            f"has missing values, which pandas may have read from the string {word!r} that an "
            "expression saw in training; read the file with keep_default_na=False, or write a "
            "missing value as an empty string"
        )
        yield Reading(name, array.is_null(), pa.repeat(word, array.null_count), problem)


def _iterate_json_readings(name: str, array: pa.Array, features: FeatureSpec) -> Iterator[Reading]:
    is_list = is_list_type(array.type)
    object_type = array.type.value_type if is_list else array.type
    if not pa.types.is_struct(object_type) or array.null_count == len(array):
        return
    for kind, (difference, sql) in _JSON_READINGS.items():
        if f"{fold_name(name)}.{kind}" in features.object_paths:
            from scatterfit.data.expressions.queries import TypedArray, run_query

            objects = array.drop_null()
            query = f"list_transform(c0, lambda x: {sql.replace('c0', 'x')})" if is_list else sql
            texts = run_query(query, [TypedArray(objects)], len(objects)).array
            problem = (
                f"is a struct, which does not tell {difference}, as an expression did in "
                "training; pass JSON text or dicts"
            )
            yield Reading(name, array.is_valid(), texts, problem)
