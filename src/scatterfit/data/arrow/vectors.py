"""Converts a column of `data.vectors` to a matrix."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.data.arrow.columns import (
    STRING_TYPES,
    ColumnTypeError,
    convert_numbers,
    get_null_mask,
    replace_views,
    view_numbers,
)
from scatterfit.data.arrow.lists import get_list_lengths, is_list_type
from scatterfit.data.features.notations import NULL_MARKERS
from scatterfit.kernels.arrays import Floats

_DELIMITERS = "[]{}() \t\r\n"
"""Those around a list in JSON, in Python, NumPy, PostgreSQL and DuckDB."""
_SEPARATOR = r"\s*[,;|]\s*|\s+"


class ParsedVectors(NamedTuple):
    """The lists of one column, whatever their lengths."""

    lengths: NDArray[np.int64]
    """0 for a missing vector: null, an empty list, or a list of only nulls and NaN."""
    starts: NDArray[np.int64]
    elements: Floats
    """NaN if missing, and infinite if invalid or too large for a float32."""

    def find_usual_length(self) -> int:
        """Return the most frequent length, or 0 if all vectors are missing."""
        return int(np.bincount(self.lengths[self.lengths > 0], minlength=1).argmax())

    def create_matrix(self, length: int) -> tuple[Floats, NDArray[np.bool_]]:
        """Return a row for each vector, and whether it is missing or has `length` finite numbers.

        A vector that has a missing element, or is invalid, is NaN in all columns.
        """
        has_length = (self.lengths == length) & (length > 0)
        if has_length.all() and len(self.elements) == length * len(self.lengths):
            matrix = self.elements.reshape(len(self.lengths), length)
        else:
            matrix = np.full((len(self.lengths), length), np.nan, np.float32)
            matrix[has_length] = self.elements[self.starts[has_length, None] + np.arange(length)]
        is_valid = has_length | (self.lengths == 0)
        if not np.isfinite(self.elements).all():
            is_valid &= ~np.isinf(matrix).any(axis=1)
            matrix = np.where(np.isfinite(matrix).all(axis=1, keepdims=True), matrix, np.nan)
        return matrix, is_valid


def parse_vectors(array: pa.Array) -> ParsedVectors:
    """Read lists of numbers, or their text. Raises `ColumnTypeError` for any other type."""
    array = _convert_to_lists(array)
    lengths = get_list_lengths(array)
    starts = np.cumsum(lengths) - lengths
    elements = _convert_elements(array.flatten())
    if (is_missing := np.isnan(elements)).any():
        missing_counts = np.append(0, np.cumsum(is_missing))
        is_empty = missing_counts[starts + lengths] - missing_counts[starts] == lengths
        lengths = np.where(is_empty, 0, lengths)
    return ParsedVectors(lengths, starts, elements)


def _convert_to_lists(array: pa.Array) -> pa.Array:
    if isinstance(array.type, pa.BaseExtensionType):  # Such as Arrow's tensors.
        array = array.storage
    array = replace_views(array)
    if pa.types.is_dictionary(array.type):
        array = array.dictionary_decode()
    if is_list_type(array.type):
        return array
    if array.type in STRING_TYPES:
        return _split_texts(array)
    if pc.all(array.is_null(nan_is_null=True), min_count=0).as_py():  # Such a batch has any type.
        return pa.nulls(len(array), pa.list_(pa.float32()))
    raise ColumnTypeError(f"has type {array.type}, expected lists of numbers")


def _split_texts(texts: pa.Array) -> pa.Array:
    """The ASCII functions accept invalid UTF-8, which then makes only its own row invalid."""
    texts = texts.cast(pa.large_binary()).view(pa.large_string())
    texts = pc.ascii_trim(texts, _DELIMITERS).view(pa.large_binary())
    is_null = pc.is_in(texts, pa.array([b"", *NULL_MARKERS], pa.large_binary()))
    return pc.split_pattern_regex(pc.if_else(is_null, None, texts), _SEPARATOR)


def _convert_elements(elements: pa.Array) -> Floats:
    if pa.types.is_nested(elements.type) or pa.types.is_temporal(elements.type):
        raise ColumnTypeError(f"has lists of {elements.type}, expected lists of numbers")
    if elements.type == pa.float32():
        values = view_numbers(elements)
        return np.where(get_null_mask(elements), np.nan, values) if elements.null_count else values
    numbers, is_valid = convert_numbers(elements)
    with np.errstate(over="ignore"):
        return (numbers if is_valid is None else np.where(is_valid, numbers, np.inf)).astype("f4")
