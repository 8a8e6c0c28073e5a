"""Counts the training rows with an open window, and the positives of each of several labels."""

from collections.abc import Sequence

from scatterfit.core.labels import LabelCounts, OpenRows
from scatterfit.core.rows import RowBatch
from scatterfit.data.labels.flags import count_labels
from scatterfit.data.profile.interface import ProfiledTask, ProfileMember


class _Counter:
    def __init__(self) -> None:
        self._parts: list[OpenRows] = []

    def add_rows(self, batch: RowBatch) -> None:
        self._parts += (item for item in batch.observations if isinstance(item, OpenRows))
        if batch.label_flags is not None:
            self._parts.append(OpenRows(labels=count_labels(batch.label_flags)))

    def get_value(self) -> OpenRows:
        return OPEN_ROWS.merge_values(self._parts)


class _OpenRowsMember(ProfileMember[OpenRows]):
    name = "open_rows"
    value_type = OpenRows

    def create_counter(self, task: ProfiledTask) -> _Counter | None:
        data = task.data
        has_windows = data.label_delay_seconds is not None or data.events
        return _Counter() if has_windows or len(data.label_names) > 1 else None

    def merge_values(self, values: Sequence[OpenRows]) -> OpenRows:
        labels = zip(*(value.labels for value in values if value.labels), strict=True)
        return OpenRows(
            sum(value.row_count for value in values),
            sum(value.positive_count for value in values),
            tuple(LabelCounts(*map(sum, zip(*parts, strict=True))) for parts in labels),
        )


OPEN_ROWS = _OpenRowsMember()
