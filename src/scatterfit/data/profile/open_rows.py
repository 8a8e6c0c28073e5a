"""Counts the training rows that `data.label_delay_seconds` has left out."""

from collections.abc import Sequence

from scatterfit.core.labels import OpenRows
from scatterfit.core.rows import RowBatch
from scatterfit.data.profile.interface import ProfiledTask, ProfileMember


class _Counter:
    def __init__(self) -> None:
        self._parts: list[OpenRows] = []

    def add_rows(self, batch: RowBatch) -> None:
        self._parts += (item for item in batch.observations if isinstance(item, OpenRows))

    def get_value(self) -> OpenRows:
        return OPEN_ROWS.merge_values(self._parts)


class _OpenRowsMember(ProfileMember[OpenRows]):
    name = "open_rows"
    value_type = OpenRows

    def create_counter(self, task: ProfiledTask) -> _Counter | None:
        return None if task.data.label_delay_seconds is None else _Counter()

    def merge_values(self, values: Sequence[OpenRows]) -> OpenRows:
        return OpenRows(
            sum(value.row_count for value in values), sum(value.positive_count for value in values)
        )


OPEN_ROWS = _OpenRowsMember()
