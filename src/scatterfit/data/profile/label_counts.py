"""Collects the label counts of all blocks, from which a restart is decided."""

from collections.abc import Sequence
from itertools import chain

from scatterfit.core.rows import RowBatch
from scatterfit.data.order.label_ranges import LabelRange, merge_ranges
from scatterfit.data.profile.interface import ProfiledRun, ProfiledTask, ProfileMember


class _RangeCollector:
    def __init__(self) -> None:
        self._ranges: list[LabelRange] = []

    def add_rows(self, batch: RowBatch) -> None:
        self._ranges += (item for item in batch.observations if isinstance(item, LabelRange))

    def get_value(self) -> list[LabelRange] | None:
        return merge_ranges(self._ranges) or None


class _LabelCounts(ProfileMember[list[LabelRange]]):
    name = "label_ranges"
    value_type = list[LabelRange]

    def create_counter(self, task: ProfiledTask) -> _RangeCollector:
        return _RangeCollector()

    def merge_values(self, values: Sequence[list[LabelRange]]) -> list[LabelRange]:
        return merge_ranges(chain.from_iterable(values))

    def finish_value(self, value: list[LabelRange], run: ProfiledRun) -> None:
        """A run that has a result does not need them any more."""


LABEL_COUNTS = _LabelCounts()
