"""Carries the number of malformed rows from batches into `Statistics`. Imports no kernel."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from scatterfit.core.model import Statistics
from scatterfit.core.rows import RowBatch


class SkippedRowCounter:
    """Counts the skipped rows of one attempt at one shard."""

    def __init__(self) -> None:
        self.count = 0

    def observe_batches(self, batches: Iterable[RowBatch]) -> Iterator[RowBatch]:
        """Yield `batches` unchanged."""
        for batch in batches:
            self.count += batch.skipped_row_count
            yield batch

    def add_count(self, statistics: Statistics) -> Statistics:
        """Return `statistics` with the count of the batches that were consumed."""
        return replace(statistics, skipped_row_count=self.count)
