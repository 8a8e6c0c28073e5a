"""Carries the numbers of malformed and of filtered rows into `Statistics`. Imports no kernel."""

from collections.abc import Iterable, Iterator
from typing import TypeVar

from msgspec.structs import replace

from scatterfit.core.labels import OpenRows
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics

Item = TypeVar("Item")

LABEL_RUN = "label run"
"""The observation that the counted labels have a run, which may restart the training."""


class DroppedRowCounter:
    """Counts the rows that the reader dropped in one attempt at one shard."""

    def __init__(self) -> None:
        self.skipped_count = 0
        self.filtered_count = 0
        self._has_run = False

    def observe_batches(self, items: Iterable[Item]) -> Iterator[Item]:
        """Yield `items` unchanged. Only a `RowBatch` has counts."""
        for item in items:
            if isinstance(item, RowBatch):
                self.skipped_count += item.skipped_row_count
                self.filtered_count += item.excluded_row_count - sum(
                    rows.row_count for rows in item.observations if isinstance(rows, OpenRows)
                )
                self._has_run |= LABEL_RUN in item.observations
            yield item

    def add_counts(self, statistics: Statistics) -> Statistics:
        """Return `statistics` with the counts of the batches that were consumed."""
        return replace(
            statistics,
            skipped_row_count=self.skipped_count,
            filtered_row_count=self.filtered_count,
            run_task_count=int(self._has_run),
        )
