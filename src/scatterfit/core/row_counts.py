"""Exact counts and checksums of rows, which no order, file name or format changes."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec

CHECKSUM_MODULUS = 2**52
MAX_KEY_COUNT = 4096
"""Of more hours or files, only the last ones are kept."""
PROFILE_KEY = "row_counts"


class RowCount(NamedTuple):
    """Describes a multiset of rows. That of a union is the sum."""

    row_count: int = 0
    time_checksum: int = 0
    """0 if all times are whole hours, such as dates."""
    value_checksum: int = 0
    """Of the rows' times, labels and features."""

    @property
    def has_checksum(self) -> bool:
        """Whether more than the number of rows is known."""
        return bool(self.time_checksum or self.value_checksum)


class RowCounts(msgspec.Struct, frozen=True):
    """The rows that a run has read, including those that a fraction holds out."""

    hours: dict[int, RowCount] = {}
    """By hours since 1970. Empty if the files have no instants."""
    files: dict[int, RowCount] = {}
    """By file index."""


def sum_counts(counts: Iterable[RowCount]) -> RowCount:
    return RowCount(*(sum(values) % CHECKSUM_MODULUS for values in zip(*counts, strict=True)))


def merge_counts(parts: Iterable[Mapping[int, RowCount]]) -> dict[int, RowCount]:
    """Return the sum for each of the `MAX_KEY_COUNT` highest keys."""
    groups = defaultdict(list)
    for part in parts:
        for key, count in part.items():
            groups[key].append(count)
    return {key: sum_counts(groups[key]) for key in sorted(groups)[-MAX_KEY_COUNT:]}


def subtract_count(total: RowCount, part: RowCount) -> RowCount:
    """The result has a negative `row_count` if `part` has more rows."""
    checksums = ((a - b) % CHECKSUM_MODULUS for a, b in zip(total[1:], part[1:], strict=True))
    return RowCount(total.row_count - part.row_count, *checksums)
