"""The test vectors of an export. Their values are constants, so they reveal nothing of the logs."""

from collections.abc import Mapping
from functools import cache
from typing import Any

import msgspec
import numpy as np

from scatterfit.config.features import FeatureSpec, Field
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.bins import hash_numeric_field
from scatterfit.data.features.column_kernels import classify_strings
from scatterfit.data.features.lists import (
    SHARED_HASH_KEY,
    HashLists,
    cross_hashes,
    cross_lists,
    interleave_lists,
    sort_members,
    wrap_in_lists,
)
from scatterfit.data.features.notations import CLASS_MASK, MISSING_NOTATIONS, get_value_mask
from scatterfit.data.features.profiles import create_string_column, hash_text
from scatterfit.data.features.vectors import hash_presence
from scatterfit.data.schema import MAX_LIST_LENGTH
from scatterfit.kernels.arrays import Floats

TEXTS = (
    *("", "x1", "a-longer-example", "Exämple", " padded ", "Two Words"),
    *("42", "007", "+7", "-0", "7.00", "1.50", "0.7E1", "10000169349117863715"),
    *("0.30000001192092896", "0.8968012332916260", "0.100000001490116119384765625"),
    *("True", "FALSE", "t", "f", "2024/01/02", "2024-01-02T13:00:10.500+01:00", "07:05", "2 days"),
    *("0A1B2C3D-4E5F-4A6B-8C7D-9E0F1A2B3C4D", "61626364-6566-6768-696a-6b6c6d6e6f70"),
    *(marker.decode() for marker in MISSING_NOTATIONS),
    *("T", "none", "na", "12345e67", "1.2.3", "01/02/2024"),
)
"""One for each rule of the canonical text. The last line has texts that no rule may change."""
NUMBERS = {
    **{"": np.nan, "NULL": np.nan, "NA": np.nan, "true": 1, "f": 0},
    **{"0": 0, "1": 1, "0.25": 0.25, "-3": -3, "12.5": 12.5, "640": 640, "1e6": 1e6},
}
"""The value of each text of a numeric column."""
FIRST_INSTANT_SECONDS = 2_000_000_000
"""A column of instants has the values of `NUMBERS` as the hours after this."""

Row = dict[str, str | list[str | float]]


class ScorerVector(msgspec.Struct, frozen=True):
    row: Row
    """The text of each column that a field reads, also of a derived one. A column of
    `data.vectors` has numbers, or none if the vector is missing."""
    hashes: list[list[int]]
    """For each field. Only a list can have more or less than one."""
    predictions: list[float] = []
    """One per label. Empty for a model without a hashed table."""


def create_vectors(features: FeatureSpec) -> tuple[list[ScorerVector], RowBatch]:
    """Return vectors without predictions, and their rows."""
    columns = _create_columns(features)
    fields = [_hash_field(field, features, columns) for field in features.fields]
    vectors = [
        ScorerVector(
            {name: column[row] for name, column in columns.items()},
            [hashes[offsets[row] : offsets[row + 1]].tolist() for offsets, hashes in fields],
        )
        for row in range(len(TEXTS))
    ]
    count = len(features.scalar_fields)
    hashes = np.array([field.hashes for field in fields[:count]], np.uint32)
    lengths, elements = interleave_lists(fields[count:]) if fields[count:] else (None, None)
    labels = np.zeros(len(TEXTS), np.float32)
    hashes = hashes.reshape(count, len(TEXTS)).T.copy()
    matrices = [_create_matrix(field) for field in features.vector_fields]
    return vectors, RowBatch(
        labels,
        hashes,
        list_lengths=lengths,
        list_hashes=elements,
        vector_values=np.hstack(matrices) if matrices else None,
    )


def _create_matrix(field: Field) -> Floats:
    """Return vectors around the center of `field`. Some are missing, and some exceed the norm."""
    rows = np.arange(len(TEXTS))[:, None]
    offsets = (rows + 1) * (np.arange(field.vector.length) + 3) % 17 / 8 - 1
    offsets *= np.where(rows % 7 == 6, 20, 2) * field.vector.scale / np.sqrt(field.vector.length)
    limit = np.finfo(np.float32).max
    vectors = np.clip(field.vector.center + offsets, -limit, limit)
    return np.where(rows % 5 == 0, np.nan, vectors).astype(np.float32)


def _create_columns(features: FeatureSpec) -> dict[str, list[Any]]:
    numeric_names = {field.name for field in features.fields if field.kind == "numeric"}
    names = [name for field in features.fields for name in field.members or [field.name]]
    list_names = {field.name for field in features.list_fields}
    vector_fields = {field.name: field for field in features.vector_fields}

    def create_column(name: str, first_index: int) -> list[Any]:
        if name in vector_fields:
            return [row[~np.isnan(row)].tolist() for row in _create_matrix(vector_fields[name])]
        if name in numeric_names:
            texts = _list_number_texts(features.get_value_rules(name).time_unit)
        else:
            texts = _list_accepted_texts(get_value_mask(features, name, refuses_lists=True))
        indices = [(first_index + row) % len(texts) for row in range(len(TEXTS))]
        if name in list_names:  # One list in eight has a value twice, which counts once.
            return [[*texts[i : i + i % 4], *texts[i : i + (i % 8 == 7)]] for i in indices]
        return [texts[index] for index in indices]

    return {name: create_column(name, index) for index, name in enumerate(dict.fromkeys(names))}


@cache
def _list_accepted_texts(mask: int) -> list[str]:
    """A column may refuse a class of values, such as long integers if training had instants."""
    flags = (classify_strings(*create_string_column(text.encode()), 1, 0)[0, 0] for text in TEXTS)
    pairs = zip(TEXTS, flags, strict=True)
    return [text for text, text_flags in pairs if not int(text_flags) & mask & CLASS_MASK]


def _list_number_texts(time_unit: int) -> list[str]:
    if not time_unit:
        return list(NUMBERS)
    hours = [number for number in NUMBERS.values() if not np.isnan(number)]
    return ["", *(f"{time_unit * (FIRST_INSTANT_SECONDS + 3600 * hour):.15g}" for hour in hours)]


def _hash_field(field: Field, features: FeatureSpec, columns: Mapping[str, list[Any]]) -> HashLists:
    if field.kind == "vector":
        return wrap_in_lists(hash_presence(field, _create_matrix(field)))
    if field.kind == "numeric":
        numbers = np.array([NUMBERS.get(str(text), text) for text in columns[field.name]], float)
        return wrap_in_lists(hash_numeric_field(field, numbers))
    if field.kind == "cross":
        members = [
            _hash_field(_describe_member(name, field, features), features, columns)
            for name in sort_members(field)
        ]
        if field.is_list:
            return cross_lists(field.hash_key, members, MAX_LIST_LENGTH)
        return wrap_in_lists(cross_hashes(field.hash_key, [member.hashes for member in members]))
    mask = get_value_mask(features, field.name, refuses_lists=False)
    rows = [[value] if isinstance(value, str) else value for value in columns[field.name]]
    hashes = [hash_text(field.hash_key, text.encode(), mask) for row in rows for text in row]
    offsets = np.cumsum([0, *map(len, rows)])
    lists = HashLists(offsets, np.array(hashes, np.uint64).astype(np.uint32))
    return lists.remove_hash(hash_text(field.hash_key, b"")) if field.is_list else lists


def _describe_member(name: str, cross: Field, features: FeatureSpec) -> Field:
    default = Field(name=name, kind="categorical", hash_key=SHARED_HASH_KEY, is_list=cross.is_list)
    return next((f for f in features.fields if (f.name, f.kind) == (name, "numeric")), default)
