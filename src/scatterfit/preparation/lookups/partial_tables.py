"""What inspection's rows get from a table that the client cannot hold."""

import threading
from collections.abc import Callable, Sequence

import numpy as np
import pyarrow as pa

from scatterfit.core.lookups import NO_ROW
from scatterfit.data.lookups.keys import HIGH, LOW, Integers, Keys
from scatterfit.preparation.lookups.table import ROW, LookupTable

SUBSTITUTE_MISS_PERIOD = 64
MAX_REQUESTED_KEY_COUNT = 1 << 21
"""For one scan. Further keys are requested again by the next attempt."""


class SubstituteTable:
    """Gives each key one of the rows of `sample`.

    The values then have about the right types and distributions, but say nothing about a label.
    """

    def __init__(self, sample: LookupTable) -> None:
        self._rows = sample
        self.file_format = sample.file_format
        self.time_kind = sample.time_kind
        self.max_time = sample.max_time

    def search_keys(self, keys: Keys) -> Integers:
        if not len(versions := self._rows.versions):
            return np.full(len(keys), NO_ROW)
        is_missed = (keys[:, HIGH] == 0) | (keys[:, LOW] % SUBSTITUTE_MISS_PERIOD == 0)
        return np.where(is_missed, NO_ROW, versions[(keys[:, HIGH] >> 1) % len(versions), ROW])

    def take_columns(
        self, indices: Integers, names: Sequence[str] | None = None
    ) -> dict[str, pa.Array]:
        return self._rows.take_columns(indices, names)


class ScannedTable(SubstituteTable):
    """Has the real rows of the keys that earlier attempts have requested. Records all others."""

    def __init__(self, sample: LookupTable, scan_table: Callable[[Keys], LookupTable]) -> None:
        """`scan_table` returns all versions of its keys."""
        super().__init__(sample)
        self._scan_table = scan_table
        self._loaded_keys: Keys = np.empty((0, 3), np.int64)
        self._loaded_words: Integers = np.zeros(1, np.int64)
        """The sorted `HIGH` of those keys, after that of a missing key."""
        self._requests: list[Keys] = []
        self._request_count = 0
        self._has_substitutes = True
        self._lock = threading.Lock()

    @property
    def has_requests(self) -> bool:
        """Whether a row has got a wrong value since the last scan."""
        return bool(self._requests)

    def search_keys(self, keys: Keys) -> Integers:
        indices = self._loaded_words.searchsorted(keys[:, HIGH], "right") - 1
        is_loaded = self._loaded_words[indices] == keys[:, HIGH]
        if not is_loaded.all():
            self._add_requests(_select_distinct(keys[~is_loaded]))
        substitutes = super().search_keys(keys) if self._has_substitutes else NO_ROW
        return np.where(is_loaded, self._rows.search_keys(keys), substitutes)

    def _add_requests(self, keys: Keys) -> None:
        with self._lock:
            if self._request_count >= 2 * MAX_REQUESTED_KEY_COUNT:
                return
            self._requests.append(keys)
            self._request_count += len(keys)
            if self._request_count >= 2 * MAX_REQUESTED_KEY_COUNT:
                self._requests = [_select_distinct(np.concatenate(self._requests))]
                if len(self._requests[0]) < MAX_REQUESTED_KEY_COUNT:
                    self._request_count = len(self._requests[0])

    def load_requested_rows(self, has_failed: bool) -> None:
        """A substitute may have failed an expression, so after a failure other keys get nulls."""
        self._loaded_keys = _select_distinct(np.concatenate([self._loaded_keys, *self._requests]))
        self._loaded_words = np.append(0, self._loaded_keys[:, HIGH])
        self._requests, self._request_count = [], 0
        self._rows = self._scan_table(self._loaded_keys)
        self._has_substitutes = not has_failed


def _select_distinct(keys: Keys) -> Keys:
    """The result is sorted."""
    return keys[np.unique(keys[:, HIGH], return_index=True)[1]]
