"""The hashes of segment columns as they are spelled, and the text of their frequent values."""

import re
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.config.data import Format
from scatterfit.core.rows import RowBatch, SegmentSpelling
from scatterfit.data.arrow.columns import STRING_TYPES, hash_categories
from scatterfit.data.arrow.file_slices import iterate_file_slices
from scatterfit.data.arrow.row_hashing import Arrays, Hashes, HashingContext
from scatterfit.data.features import notations
from scatterfit.data.features.lists import SHARED_HASH_KEY
from scatterfit.data.features.profiles import hash_text
from scatterfit.data.schema import find_partition_values

MAX_NAME_COUNT = 256
"""Per column and batch. A value that is frequent in a sample is so in one of its batches."""
MAX_NAME_LENGTH = 100

_DISTINCT_MASK = sum(
    notations.NOTATIONS[name] for name in notations.DISTINCT_NOTATIONS - {"long_fraction"}
)
"""A long fraction differs from its canonical text only in its writer's precision."""
_FRACTION = re.compile(r"\d*\.\d*[1-9]\d*")
_WHOLE_NUMBER = re.compile(r"(-?\d+)(\.0)?")


def spell_segments(
    batch: RowBatch,
    arrays: Arrays,
    context: HashingContext,
    file_format: Format,
    record_indices: NDArray[np.int64],
) -> RowBatch:
    """Return `batch` with a segment hash for each spelling, and `segment_names` if requested.

    The `segment_hashes` of `batch` are those of the canonical text.
    """
    if batch.segment_hashes is None:
        return batch
    hashes = batch.segment_hashes.copy()
    names: dict[SegmentSpelling, str | None] = {}
    for index, name in enumerate(context.config.segments):
        column = _SegmentValues(arrays[name], index, context, file_format)
        canonical_hashes = batch.segment_hashes[:, index]
        if column.is_spelled:
            hashes[:, index] = column.hash_spellings()
        if context.columns.has_segment_names:
            for rows, file_context in iterate_file_slices(context, record_indices):
                part = _SegmentValues(arrays[name][rows], index, file_context, file_format)
                names.update(part.iterate_names(hashes[rows, index], canonical_hashes[rows]))
    return replace(batch, segment_hashes=hashes, segment_names=names or None)


class _SegmentValues:
    """One segment column of one batch."""

    def __init__(
        self, array: pa.Array, index: int, context: HashingContext, file_format: Format
    ) -> None:
        name = context.config.segments[index]
        kind = array.type.value_type if pa.types.is_dictionary(array.type) else array.type
        self._array = array
        self._index = index
        self._file_name = context.file_name
        self._is_text = kind in STRING_TYPES
        self.is_spelled = (
            self._is_text
            and context.features.has_spelled_segments
            and context.config.spellings.get(name) != "equal"
            and not any(f.name == name and f.kind == "numeric" for f in context.features.fields)
        )
        mask = notations.get_value_mask(context.features, name, refuses_lists=False)
        self._canonical_mask = mask & ~notations.CLASS_MASK
        self._spelled_mask = self._canonical_mask | _DISTINCT_MASK
        is_partition = bool(find_partition_values(context.file_name, [name]))
        if file_format == "jsonl" and not is_partition:  # In JSON, the number 7.0 is 7.
            self._spelled_mask &= self._canonical_mask | ~notations.WHOLE_NUMBER
        self._has_strings = is_partition or (self._is_text and file_format in ("jsonl", "parquet"))

    def hash_spellings(self) -> Hashes:
        return hash_categories(SHARED_HASH_KEY, self._array, self._spelled_mask)[0]

    def iterate_names(
        self, hashes: Hashes, canonical_hashes: Hashes
    ) -> Iterator[tuple[SegmentSpelling, str | None]]:
        """Yield the items of `RowBatch.segment_names`."""
        _, rows, counts = np.unique(hashes, return_index=True, return_counts=True)
        rows = rows[np.argsort(-counts, kind="stable")[:MAX_NAME_COUNT]]
        missing_hash = hash_text(SHARED_HASH_KEY, b"")
        for row, text in zip(rows.tolist(), _format_values(self._array, rows), strict=True):
            # Text such as 2.10 can be a version, whichever file has it.
            is_string = self._has_strings or (self._is_text and _FRACTION.fullmatch(text))
            writer = "" if is_string else self._file_name
            key = SegmentSpelling(self._index, int(hashes[row]), int(canonical_hashes[row]), writer)
            yield key, None if key.hash == missing_hash else text
            if match := _WHOLE_NUMBER.fullmatch(text):
                yield from self._iterate_unsampled_names(key, match[1])

    def _iterate_unsampled_names(
        self, key: SegmentSpelling, digits: str
    ) -> Iterator[tuple[SegmentSpelling, str]]:
        """pandas writes 7 as 7.0 only in the files with a null, which a sample may not have."""
        for text in (digits, f"{digits}.0"):
            data = text.encode()
            if hash_text(SHARED_HASH_KEY, data, self._canonical_mask) == key.canonical_hash:
                spelled_hash = hash_text(SHARED_HASH_KEY, data, _DISTINCT_MASK)
                yield key._replace(hash=spelled_hash, writer=None), text


def _format_values(array: pa.Array, rows: NDArray[np.intp]) -> list[str]:
    values = array.dictionary_decode() if pa.types.is_dictionary(array.type) else array
    return [_format_value(values[row])[:MAX_NAME_LENGTH] for row in rows.tolist()]


def _format_value(scalar: pa.Scalar) -> str:
    if pa.types.is_temporal(scalar.type) or pa.types.is_boolean(scalar.type):
        scalar = scalar.cast(pa.string())
    # A string can be invalid UTF-8 in a row that is skipped as malformed.
    if scalar.is_valid and isinstance(scalar, pa.BinaryScalar):
        return bytes(scalar.as_buffer()).decode(errors="backslashreplace")
    value = scalar.as_py()
    # pandas has floats for integers with a null.
    is_whole = isinstance(value, float) and value.is_integer() and abs(value) <= 2**53
    return str(int(value) if is_whole else value)
