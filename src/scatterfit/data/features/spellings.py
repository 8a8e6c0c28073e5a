"""Finds spellings such as `007` and `7`, or `NA` and an empty value, that one file has merged.

Parsers keep a few `Marks` of each column, and its values are compared only if those allow a merge.
"""

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec
from scatterfit.core.profile import ObservedValues
from scatterfit.data.features import notations
from scatterfit.data.features.canonical_kernels import hash_short_value, parse_keyword
from scatterfit.data.features.column_kernels import classify_strings
from scatterfit.data.features.value_kernels import trim_spaces
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.intrinsics import load_byte, load_word

Marks = NDArray[np.int64]
"""Two masks: a bit for the size of each token, and the flags of null markers and padded digits."""

_ZERO, _NINE, _MINUS, _PLUS = b"09-+"


@inline_kernel
def get_size_bit(start: int, end: int) -> int:
    return 1 << min(end - start, 62)


@inline_kernel_without_refcounts
def mark_token(marks: Marks, start: int, end: int) -> None:
    """Add a token that is not evidently canonical."""
    start, end = trim_spaces(start, end)
    marks[0] |= get_size_bit(start, end)
    first = start + int(load_byte(start) in (_MINUS, _PLUS))
    if end - first > 1 and load_byte(first) == _ZERO and _ZERO <= load_byte(first + 1) <= _NINE:
        marks[1] |= notations.PADDED_INTEGER
    elif end - start <= 8:
        marks[1] |= parse_keyword(start, end)[1]


@kernel
def mark_strings(offsets: NDArray[np.int64], data: NDArray[np.uint8]) -> Marks:
    """Return the marks of a column."""
    base = int(np.int64(data.ctypes.data))
    marks = np.zeros(2, np.int64)
    for row in range(len(offsets) - 1):
        start = base + offsets[row]
        end = base + offsets[row + 1]
        if hash_short_value(0, load_word(start), end - start)[1]:
            marks[0] |= get_size_bit(start, end)
        else:
            mark_token(marks, start, end)
    return marks


def may_have_merges(marks: Marks, mask: int) -> bool:
    """Return whether a column with the value mask `mask` may merge two watched spellings."""
    sizes, flags = marks.tolist()
    markers = flags & ~mask & notations.NULL_WORDS
    has_two_nulls = markers.bit_count() + (sizes & 1) > 1 and mask & notations.WATCHES_NULL_WORDS
    has_two_widths = (sizes >> 1).bit_count() > 1 and mask & notations.WATCHES_PADDING
    return bool(has_two_nulls or (has_two_widths and flags & notations.PADDED_INTEGER))


def observe_merges(
    features: FeatureSpec, name: str, offsets: NDArray[np.int64], data: NDArray[np.uint8]
) -> ObservedValues:
    """Return the watched notations that a sample of these strings would have kept."""
    mask = notations.get_value_mask(features, name, refuses_lists=False)
    merged = 0
    if may_have_merges(mark_strings(offsets, data), mask):
        merged = find_merged_notations(classify_strings(offsets, data, len(offsets), mask))
    merged &= features.watched_notations.get(name, 0)
    return ObservedValues("merges", name, notations.name_notations([merged]))


def find_merged_notations(records: NDArray[uint64]) -> int:
    """Return the notations that must keep their spelling for `ValueSample.records` to differ."""
    flags = records[:, 0].view(np.int64)
    _, canonical, spelled = records.T
    is_rewritten = canonical != spelled
    if not is_rewritten.any():
        return 0
    is_missing = flags & notations.MISSING != 0
    rows = np.flatnonzero((flags != 0) & ~is_missing)
    rows = rows[np.argsort(canonical[rows])]
    left, right = rows[:-1], rows[1:]
    is_merged = (canonical[left] == canonical[right]) & (spelled[left] != spelled[right])
    merged = np.isin(canonical, canonical[left[is_merged]]) & is_rewritten
    markers = int(np.bitwise_or.reduce(flags[is_missing])) & ~notations.CLASS_MASK
    if is_rewritten[is_missing].all():
        markers &= markers - 1  # Without empty values, the first marker is the writer's null.
    return int(np.bitwise_or.reduce(flags[merged])) | markers & notations.NULL_WORDS
