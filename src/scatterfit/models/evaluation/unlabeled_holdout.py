"""Finds the rows of `data.holdout_fraction` that may precede the start of a label.

A shard reads its rows in input order, and marks those before its first positive training row. Only
the samples of all shards show whether the label starts late, and so whether the marks apply.
"""

from collections.abc import Iterator

import numpy as np

from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.data.holdout.set_aside import SetAsideRows
from scatterfit.data.holdout.training_sample import HeadSample

LabelIndices = tuple[int, ...]


class HoldoutMarker:
    """Takes the tasks of one shard in the order of their rounds."""

    def __init__(self, label_count: int) -> None:
        self._pending_indices = tuple(range(label_count))

    def split_holdout(self, task: SetAsideRows) -> Iterator[tuple[LabelIndices, RowBatch]]:
        """Yield consecutive parts of `task.holdout`, each with the labels that have not started."""
        row_count = task.holdout.row_count if task.holdout else 0
        starts = [
            (round(share * row_count), index)
            for index in self._pending_indices
            if (share := _measure_negative_prefix(task.samples[index])) is not None
        ]
        start = 0
        for end, started_index in (*sorted(starts), (row_count, None)):
            if task.holdout and end > start:
                yield self._pending_indices, select_rows(task.holdout, slice(start, end))
            self._pending_indices = tuple(i for i in self._pending_indices if i != started_index)
            start = end


def _measure_negative_prefix(sample: HeadSample) -> float | None:
    """Return the share of the task's weight before its first positive row, or None without one."""
    weights, positive_weights = sample.running_weights.T
    if not positive_weights[-1]:
        return None
    return float(weights[np.argmax(positive_weights > 0)] / weights[-1])
