"""Refuses integer keys that a conversion has changed in only one of the streams."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.data.features.key_kernels import recover_integers
from scatterfit.errors import InvalidInputError
from scatterfit.preparation.join.messages import LabelSummary

MIN_KEY_COUNT = 30
MAX_REMAINING_SHARE = 0.01


class KeyClasses(NamedTuple):
    """Numbers of records by their integer key."""

    signed_count: int
    """Below -2^32, which a placeholder such as -1 is not."""
    unsigned_count: int
    """From 2^63."""
    large_count: int
    """Above 2^53 in magnitude, like those of the next two."""
    unrounded_count: int
    """No notation of a double gives such a key."""
    precise_count: int
    """No double has such a value."""
    high_count: int
    """From 2^62 in magnitude."""


def count_key_classes(keys: NDArray[np.uint64]) -> KeyClasses:
    magnitudes, is_negative = recover_integers(keys)
    if magnitudes.max(initial=0) <= 2**32:  # As for all text.
        return KeyClasses(0, 0, 0, 0, 0, 0)
    large = magnitudes[magnitudes > 2**53]
    masks = (
        is_negative & (magnitudes > 2**32),
        ~is_negative & (magnitudes >= 2**63),
        large,
        ~_may_be_rounded(large),
        large >> 53 >= large & -large,
        large >> 62,
    )
    return KeyClasses(*(int(np.count_nonzero(mask)) for mask in masks))


def _may_be_rounded(magnitudes: NDArray[np.uint64]) -> NDArray[np.bool_]:
    """Return which are a double, or a double that is rounded to a power of ten in its text."""
    doubles = magnitudes.astype(np.float64).clip(max=np.nextafter(2.0**64, 0)).astype(np.uint64)
    distances = np.abs((magnitudes - doubles).view(np.int64))
    is_rounded: NDArray[np.bool_] = distances == 0
    for unit in (10, 100, 1000, 10_000):  # Doubles below 2^64 are at most 2,048 apart.
        is_rounded |= (magnitudes % unit == 0) & (2 * distances <= unit)
    return is_rounded


def _has_matches_of_exact_ids(
    events: KeyClasses, parts: Sequence[LabelSummary], own_event_count: float
) -> bool:
    """Rounded ids would match only the events whose key a double holds, and exact ones all of
    their own. The limit is the geometric mean of the two."""
    unchanged_share = 1 - events.precise_count / sum(part.event_count for part in parts)
    min_share = math.sqrt(max(MAX_REMAINING_SHARE, unchanged_share))
    return _count_matches(parts) > own_event_count * min_share


def _count_matches(parts: Sequence[LabelSummary]) -> int:
    return sum(max(part.matched_row_count, part.labelling_event_count) for part in parts)


def _has_lost_top_bit(counts: KeyClasses, other_counts: KeyClasses) -> bool:
    """Half of all random 64-bit ids are negative or from 2^63, unless `abs` or a mask applies.

    The results are uniform below 2^63, unlike a sample of the ids below any other threshold.
    """
    share, other_share = (
        (classes.signed_count + classes.unsigned_count) / max(1, classes.large_count)
        for classes in (counts, other_counts)
    )
    is_judged = min(counts.large_count, other_counts.large_count) >= 2 * MIN_KEY_COUNT
    # The limit is 5 standard deviations. `large_count` lacks 1 in 1,024 of the lower half.
    excess = abs(2 * counts.high_count - counts.large_count) - counts.large_count / 1024
    is_judged &= excess < 5 * math.sqrt(counts.large_count)
    return is_judged and share < MAX_REMAINING_SHARE and abs(other_share - 1 / 2) < 1 / 8


def check_key_classes(
    config: DataConfig,
    name: str,
    rows: KeyClasses,
    events: KeyClasses,
    parts: Sequence[LabelSummary],
    own_event_count: float,
) -> None:
    """Raise `InvalidInputError` if many keys cannot match, although others do.

    `own_event_count` estimates the events that belong to the selected rows.
    """
    key = f"data.events.{name}.key {config.events[name].key!r}"
    row_id = f"data.row_id {config.row_id!r}"
    signed_count = rows.signed_count + events.signed_count
    unsigned_count = rows.unsigned_count + events.unsigned_count
    if min(signed_count, unsigned_count) >= MIN_KEY_COUNT:
        raise InvalidInputError(
            f"{key} and {row_id} mix signed and unsigned 64-bit integers: {signed_count:,} are "
            f"negative and {unsigned_count:,} are at least 2^63, so those cannot match. Store or "
            "derive both with one type"
        )
    if _count_matches(parts) <= own_event_count * math.sqrt(1 / 2):
        for column, other_column, counts, other_counts in (
            (key, row_id, events, rows),
            (row_id, key, rows, events),
        ):
            if _has_lost_top_bit(counts, other_counts):
                raise InvalidInputError(
                    f"{column} has lost its sign or its highest bit, as by abs(): its "
                    f"{counts.large_count:,} values above 2^53 have 63 bits, but those of "
                    f"{other_column} have 64, so half cannot match. Derive both in the same way. "
                    "If the rows are a sample of the ids from 0 to 2^63, select those ids with "
                    f"data.events.{name}.filter too"
                )
    comparisons = [(key, row_id, events.unrounded_count, rows.unrounded_count, events, rows)]
    # The ids of the selected rows may differ from the others', as those of one server do.
    if not _has_matches_of_exact_ids(events, parts, own_event_count):
        comparisons += [
            (row_id, key, rows.unrounded_count, events.unrounded_count, rows, events),
            (row_id, key, rows.precise_count, events.precise_count, rows, events),
        ]
    for column, other_column, count, other_count, counts, other_counts in comparisons:
        expected_count = counts.large_count * other_count / max(1, other_counts.large_count)
        if expected_count >= MIN_KEY_COUNT and count < MAX_REMAINING_SHARE * expected_count:
            raise InvalidInputError(
                f"{column} has lost digits, as in a double: its {counts.large_count:,} values "
                f"above 2^53 are rounded, unlike those of {other_column}, so most cannot match. "
                "Write the ids as 64-bit integers or as strings"
            )
