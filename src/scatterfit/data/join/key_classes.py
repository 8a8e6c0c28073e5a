"""Refuses integer keys that a conversion has changed in only one of the streams."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.data.features.key_kernels import recover_integers
from scatterfit.errors import InvalidInputError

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
    odd_count: int
    """No notation of a double gives such a key."""
    precise_count: int
    """No double has such a value."""


def count_key_classes(keys: NDArray[np.uint64]) -> KeyClasses:
    magnitudes, is_negative = recover_integers(keys)
    large = magnitudes[magnitudes > 2**53]
    masks = (
        is_negative & (magnitudes > 2**32),
        ~is_negative & (magnitudes >= 2**63),
        large,
        large & 1,
        large >> 53 >= large & -large,
    )
    return KeyClasses(*(int(np.count_nonzero(mask)) for mask in masks))


def check_key_classes(config: DataConfig, name: str, rows: KeyClasses, events: KeyClasses) -> None:
    """Raise `InvalidInputError` if many keys cannot match, although others do."""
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
    for column, other_column, count, other_count, counts, other_counts in (
        (key, row_id, events.odd_count, rows.odd_count, events, rows),
        (row_id, key, rows.precise_count, events.precise_count, rows, events),
    ):
        expected_count = counts.large_count * other_count / max(1, other_counts.large_count)
        if expected_count >= MIN_KEY_COUNT and count < MAX_REMAINING_SHARE * expected_count:
            raise InvalidInputError(
                f"{column} has lost digits, as in a double: its {counts.large_count:,} values "
                f"above 2^53 are rounded, unlike those of {other_column}, so most cannot match. "
                "Write the ids as 64-bit integers or as strings"
            )
