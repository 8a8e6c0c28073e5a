"""Which of a worker's objects are short-lived. Only their writer knows their sizes."""

from collections import Counter

from scatterfit.core.billing import Usage
from scatterfit.protocol.garbage import RETAINED_ROUND_COUNT


class StorageLedger:
    """An intermediate object counts as stored for a day until the run is due to delete it.

    That is no later than the end of this invocation. If it ends first, the bill is too high.
    """

    def __init__(self, usage: Usage) -> None:
        self._usage = usage
        self._round_sizes: Counter[int] = Counter()
        self._swept_size = 0

    def add_collected_output(self, round_index: int, size: int) -> None:
        self._round_sizes[round_index] += size

    def add_swept_object(self, size: int) -> None:
        self._swept_size += size

    def record_commit(self, round_index: int) -> None:
        """Count the outputs that `collect_garbage` deletes before this commit.

        This commit's deletion may still be in flight, and a cancellation would interrupt it.
        """
        for index in list(self._round_sizes):
            if index < round_index - RETAINED_ROUND_COUNT:
                self._usage.short_lived_bytes += self._round_sizes.pop(index)

    def record_completion(self) -> None:
        """Count all other objects, which are deleted at the end of the run or of this fleet."""
        self._usage.short_lived_bytes += self._round_sizes.total() + self._swept_size
        self._round_sizes.clear()
        self._swept_size = 0
