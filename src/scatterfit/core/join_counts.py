"""What the label join counts."""

from bisect import bisect_right
from collections.abc import Iterable

import msgspec


class EventCounts(msgspec.Struct, frozen=True, kw_only=True):
    """The counts of one stream of events."""

    cutoff: int
    """`data.label_cutoff` or this stream's default, in microseconds since 1970."""
    event_count: int
    unmatched_event_count: int
    closed_row_count: int
    """The training rows that meet the label's condition, and are closed at the cutoff's minute."""
    closed_positive_count: int


class FrequentId(msgspec.Struct, frozen=True):
    """A value of `data.row_id` that has a large share of the records."""

    text: str | None
    """None for a missing id."""
    record_count: int
    """The records that have it."""
    total_record_count: int
    """All records that the join has read as rows."""

    def describe_effect(self) -> str:
        share = self.record_count / self.total_record_count
        subject = f"{self.record_count:,} records ({share:.0%})"
        if self.text is None:
            return f"{subject} have no data.row_id, so each is a row that no event can label"
        return (
            f"{subject} have the data.row_id {self.text!r}, so all but one were dropped as "
            "duplicates. If it is a placeholder, exclude it with data.filter or nullif"
        )


class JoinCounts(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What the join commits besides its answers."""

    row_count: int
    """The distinct rows of the training input, including open and held-out ones."""
    duplicate_row_count: int
    labels: dict[str, EventCounts]
    source_ends: tuple[int, ...]
    """For each source, the position after the rows of it and of all earlier sources."""
    frequent_ids: tuple[FrequentId, ...] = ()

    def get_cutoffs(self) -> dict[str, int]:
        """Return the cutoff of each stream."""
        return {name: counts.cutoff for name, counts in self.labels.items()}

    def list_sources(self, positions: Iterable[int]) -> range:
        """Return the sources of the rows from the first to the second of two `positions`."""
        first, last = (bisect_right(self.source_ends, position) for position in positions)
        return range(first, min(last + 1, len(self.source_ends)))
