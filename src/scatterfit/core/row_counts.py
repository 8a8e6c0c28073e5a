"""Exact counts and checksums of rows, which no order, file name or format changes."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import chain, islice
from typing import NamedTuple, TypeVar

import msgspec

CHECKSUM_MODULUS = 2**52
MAX_KEY_COUNT = 4096
"""Of more hours or files, only the last ones are kept."""
SAMPLE_SIZE = 256
MAX_SAMPLED_DAY_COUNT = 32
PROFILE_KEY = "row_counts"

_Value = TypeVar("_Value")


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


class HashSample(NamedTuple):
    """The `SAMPLE_SIZE` lowest terms of a `RowCount.value_checksum`, each at most twice."""

    row_count: int = 0
    """The rows from which it was drawn."""
    hashes: tuple[int, ...] = ()

    @property
    def limit(self) -> int:
        """The sample has every row whose hash is at most this."""
        return self.hashes[-1] if len(self.hashes) == SAMPLE_SIZE else CHECKSUM_MODULUS


class RowCounts(msgspec.Struct, frozen=True):
    """The rows that a run has read, including those that a fraction holds out."""

    hours: dict[int, RowCount] = {}
    """By hours since 1970. Empty if the files have no instants."""
    files: dict[int, RowCount] = {}
    """By file index."""
    samples: dict[int, HashSample] = {}
    """By days since 1970. Day 0 has the rows of files without instants."""
    time_samples: dict[int, HashSample] = {}
    """Like `samples`, but of the hashes of the times alone."""


def sum_counts(counts: Iterable[RowCount]) -> RowCount:
    return RowCount(*(sum(values) % CHECKSUM_MODULUS for values in zip(*counts, strict=True)))


def merge_counts(parts: Iterable[Mapping[int, RowCount]]) -> dict[int, RowCount]:
    """Return the sum for each of the `MAX_KEY_COUNT` highest keys."""
    return {key: sum_counts(counts) for key, counts in _group_by_key(parts)[-MAX_KEY_COUNT:]}


def merge_samples(parts: Iterable[Mapping[int, HashSample]]) -> dict[int, HashSample]:
    """Return the sample of all rows for each of the last `MAX_SAMPLED_DAY_COUNT` days."""
    days = _group_by_key(parts)[-MAX_SAMPLED_DAY_COUNT:]
    return {day: _merge_day(samples) for day, samples in days}


def _group_by_key(parts: Iterable[Mapping[int, _Value]]) -> list[tuple[int, list[_Value]]]:
    """Return the values of each key, in the order of the keys."""
    groups = defaultdict(list)
    for part in parts:
        for key, value in part.items():
            groups[key].append(value)
    return sorted(groups.items())


def _merge_day(samples: list[HashSample]) -> HashSample:
    if len(samples) == 1:
        return samples[0]
    hashes = sorted(chain.from_iterable(sample.hashes for sample in samples))
    kept = (value for i, value in enumerate(hashes) if i < 2 or value != hashes[i - 2])
    return HashSample(sum(s.row_count for s in samples), tuple(islice(kept, SAMPLE_SIZE)))


def subtract_count(total: RowCount, part: RowCount) -> RowCount:
    """The result has a negative `row_count` if `part` has more rows."""
    checksums = ((a - b) % CHECKSUM_MODULUS for a, b in zip(total[1:], part[1:], strict=True))
    return RowCount(total.row_count - part.row_count, *checksums)
