"""Counts the rows of a training task that are in long runs of positive labels."""

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.label_counts import MAX_HARMLESS_RUN_LENGTH


class PositiveRunCounter:
    """The result does not depend on the division of the rows into batches."""

    def __init__(self) -> None:
        self._closed_count = 0
        self._open_length = 0

    def add_labels(self, labels: NDArray[np.float32]) -> None:
        """Count the task's next rows."""
        # The first run continues the open one, and the last one stays open. Both may be empty.
        is_positive = np.concatenate([[False, True], labels == 1, [True, False]])
        changes = np.flatnonzero(is_positive[1:] != is_positive[:-1])
        lengths = changes[1::2] - changes[::2]
        lengths[0] += self._open_length - 1
        self._open_length = int(lengths[-1]) - 1
        self._closed_count += int(lengths[:-1].sum(where=lengths[:-1] > MAX_HARMLESS_RUN_LENGTH))

    def get_count(self) -> int:
        """Return `Statistics.run_row_count`."""
        is_long = self._open_length > MAX_HARMLESS_RUN_LENGTH
        return self._closed_count + is_long * self._open_length
