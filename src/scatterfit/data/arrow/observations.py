"""What the columns of training have, and a data frame or Python objects cannot represent."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.data import Format
from scatterfit.config.features import FeatureSpec
from scatterfit.core.profile import ObservedValues
from scatterfit.core.rows import ValueSample
from scatterfit.data.arrow.columns import STRING_TYPES, get_plain_values, get_strings
from scatterfit.data.arrow.lists import is_list_type
from scatterfit.data.arrow.maps import flatten_map, is_map_type
from scatterfit.data.arrow.row_hashing import Arrays
from scatterfit.data.features.columns import (
    JSON_OBJECT_PATH,
    LIST_PATH,
    MISSING_PATH,
    NESTED_ARRAY_PATH,
    PARENT_PATH,
)
from scatterfit.data.features.fractions import list_watched_names, observe_fractions
from scatterfit.data.features.notations import NULL_MARKERS
from scatterfit.data.features.spellings import ObservedSpellings, SpellingObserver
from scatterfit.data.schema import fold_name

NULL_MEMBER = "JSON.null"
INTEGER_MEMBER = "JSON.integer"

_MEMBER_PATTERNS = {
    JSON_OBJECT_PATH: "^.",
    NESTED_ARRAY_PATH: r"\[\s*\[",
    NULL_MEMBER: r'"\s*:\s*null',
    INTEGER_MEMBER: r"[:,\[]\s*-?\d+\s*[,\]}]",
}
_NULL_WORDS = [word.decode() for word in NULL_MARKERS if word != rb"\N"]
"""pandas reads these as null, and an expression as strings."""


def observe_columns(
    batch: pa.RecordBatch, features: FeatureSpec, has_expressions: bool, file_format: Format
) -> Iterator[ObservedValues]:
    """Yield the `object_paths` and the `null_words` of the stored columns."""
    types = features.column_types
    string_names = {fold_name(name) for name in types if types[name].startswith("VARCHAR")}
    for name, array in zip(map(fold_name, batch.schema.names), batch.columns, strict=True):
        # NaN is a missing value of a feature, so only an expression tells it from null.
        if paths := set(_iterate_object_paths(array, has_expressions)):
            yield ObservedValues("object_paths", name, paths)
        if file_format == "jsonl" and (name in string_names or "." in name):
            yield ObservedValues("object_paths", name.partition(".")[0], ["JSON"])
        if file_format == "jsonl" and name in string_names and is_list_type(array.type):
            elements = array.flatten()
            if elements.type in STRING_TYPES:
                kinds = {*_list_member_kinds(name, elements, features)} - {JSON_OBJECT_PATH}
                yield ObservedValues("object_paths", name, kinds)
        if name not in string_names or array.type not in STRING_TYPES:
            continue
        if file_format == "jsonl":
            yield ObservedValues("object_paths", name, _list_member_kinds(name, array, features))
        elif file_format != "parquet":
            yield ObservedValues("null_words", name, list_null_words(array))


def observe_inputs(arrays: Arrays, features: FeatureSpec) -> Iterator[ObservedValues]:
    """Yield the `object_paths` of the selected columns that no field's profile describes."""
    for name in filter(arrays.__contains__, {*features.column_types, *features.cross_only_names}):
        array = arrays[name]
        paths = [MISSING_PATH] * _has_nulls(array) + [LIST_PATH] * is_list_type(array.type)
        if paths:
            yield ObservedValues("object_paths", fold_name(name), paths)


def observe_parents(paths: Iterable[tuple[str, Sequence[str]]]) -> Iterator[ObservedValues]:
    """Yield the `object_paths` of `list_tracked_names`, given the keys that lead to each."""
    for name, keys in paths:
        parents = map(fold_name, accumulate(keys[:-1], "{}.{}".format))
        yield ObservedValues(
            "object_paths", fold_name(name), [f"{PARENT_PATH}.{parent}" for parent in parents]
        )


def _has_nulls(array: pa.Array) -> bool:
    """`null_count` ignores a dictionary's null entry, to which Parquet's nulls are decoded."""
    has_null_entry = pa.types.is_dictionary(array.type) and array.dictionary.null_count
    return bool(array.null_count or (has_null_entry and get_plain_values(array).null_count))


def list_null_words(strings: pa.Array) -> list[str]:
    is_word = pc.is_in(strings, pa.array(_NULL_WORDS, strings.type))
    return list(strings.filter(is_word).unique().to_pylist())


def observe_categories(
    arrays: Arrays, features: FeatureSpec, samples: Sequence[ValueSample]
) -> Iterator[ObservedValues]:
    """Yield the `fractions` of the hashed columns."""
    for name in filter(arrays.__contains__, list_watched_names(features, samples)):
        if (values := _list_strings(arrays[name])) is not None:
            yield observe_fractions(name, *get_strings(values))


def observe_spellings(
    arrays: Arrays, features: FeatureSpec, observer: SpellingObserver
) -> Iterator[ObservedSpellings]:
    for name in filter(features.watched_notations.__contains__, arrays):
        if (values := _list_strings(arrays[name])) is not None:
            offsets, data = get_strings(values)
            if is_list_type(arrays[name].type):  # A missing element merges with an absent one.
                offsets = np.append(offsets, offsets[-1])
            yield observer.observe_strings(name, offsets, data)


def _list_strings(array: pa.Array) -> pa.Array | None:
    """Return None for another type, whose values have only one reading."""
    array = array.flatten() if is_list_type(array.type) else array
    kind = array.type.value_type if pa.types.is_dictionary(array.type) else array.type
    return get_plain_values(array) if kind in STRING_TYPES else None


def _iterate_object_paths(array: pa.Array, finds_nan: bool) -> Iterator[str]:
    children = []
    kind = array.type.value_type if pa.types.is_dictionary(array.type) else array.type
    if pa.types.is_floating(kind):
        if finds_nan and pc.is_nan(get_plain_values(array).cast(pa.float64())).true_count:
            yield "NaN"
    elif is_map_type(array.type):
        yield "MAP"
        children = [("value", flatten_map(array)[2])]
    elif is_list_type(array.type):
        children = [("[]", array.flatten())]
    elif pa.types.is_struct(array.type):
        children = list(zip(array.type.names, array.flatten(), strict=True))
    for name, child in children:
        paths = _iterate_object_paths(child, finds_nan)
        yield from (f"{fold_name(name)}.{path}" for path in paths)


def _list_member_kinds(name: str, texts: pa.Array, features: FeatureSpec) -> list[str]:
    """Return the keys of `_MEMBER_PATTERNS` that occur in JSON objects, unless they are known."""
    kinds = [kind for kind in _MEMBER_PATTERNS if f"{name}.{kind}" not in features.object_paths]
    if not kinds:
        return []
    objects = texts.filter(pc.starts_with(texts, "{")).cast(pa.large_binary())
    masks = {kind: pc.match_substring_regex(objects, _MEMBER_PATTERNS[kind]) for kind in kinds}
    return [kind for kind, mask in masks.items() if mask.true_count]
