"""Refuses JSON records from which a key of the weight or the filter has disappeared."""

from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import RowBatch
from scatterfit.data.formats.jsonl.json_keys import list_filter_keys, list_weight_keys
from scatterfit.errors import InvalidInputError

MAX_GAP_ROW_COUNT = 1000
"""So many consecutive records do not lack a usual key by chance."""


class Gap(NamedTuple):
    """Consecutive records that lack one key."""

    row_count: int = 0
    has_dropped_row: bool = False
    """Whether the filter drops one of them for lack of the key."""
    default_weight_count: int = 0
    """The last records, from a batch on in which all that the filter keeps have the weight 1."""

    @property
    def affected_count(self) -> int:
        """The records that count against `MAX_GAP_ROW_COUNT`."""
        return self.row_count if self.has_dropped_row else self.default_weight_count


class KeyGapDetector:
    """Measures the gaps of consecutive batches."""

    def __init__(self, file_name: str, config: DataConfig) -> None:
        self._file_name = file_name
        self._filter_keys = list_filter_keys(config)
        self._weight_keys = list_weight_keys(config)
        self.gaps: dict[str, Gap] = {}
        """By key, the gap in which the previous batch has ended."""

    def check_batch(
        self,
        absences: Mapping[str, NDArray[np.bool_]],
        convert_rows: Callable[[slice], RowBatch],
        find_dropping_keys: Callable[[slice], Collection[str]],
    ) -> None:
        """`absences` has for each key which records of the next batch lack it."""
        for key, is_absent in absences.items():
            if not len(is_absent):
                continue
            previous = self.gaps.pop(key, Gap())
            bounds = np.flatnonzero(np.diff(is_absent, prepend=False, append=False))
            starts, ends = bounds[::2], bounds[1::2]
            sizes = ends - starts + previous.row_count * (starts == 0)
            for index in np.flatnonzero((sizes > MAX_GAP_ROW_COUNT) | (ends == len(is_absent))):
                part = slice(int(starts[index]), int(ends[index]))
                rows = convert_rows(part)
                gap = self._extend_gap(Gap() if part.start else previous, key, part, rows)
                if key in self._filter_keys and rows.excluded_row_count and not gap.has_dropped_row:
                    gap = gap._replace(has_dropped_row=key in find_dropping_keys(part))
                self._check_gap(key, gap)
                if part.stop == len(is_absent):
                    self.gaps[key] = gap

    def _extend_gap(self, gap: Gap, key: str, part: slice, rows: RowBatch) -> Gap:
        size = part.stop - part.start
        is_default = gap.default_weight_count > 0
        if rows.row_count and key in self._weight_keys:
            is_default = rows.weights is not None and bool((rows.weights == 1).all())
        count = gap.default_weight_count + size if is_default else 0
        return gap._replace(row_count=gap.row_count + size, default_weight_count=count)

    def _check_gap(self, key: str, gap: Gap) -> None:
        if gap.affected_count > MAX_GAP_ROW_COUNT:
            effect = "data.filter drops rows" if gap.has_dropped_row else "they have the weight 1"
            raise InvalidInputError(
                f"{self._file_name}: most of the first rows have the key {key!r}, but more than "
                f"{MAX_GAP_ROW_COUNT} consecutive rows lack it, so {effect}. If that is intended, "
                "list the key in data.optional_columns"
            )
