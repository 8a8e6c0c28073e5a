"""Refuses JSON records from which a key of the weight or the filter has disappeared."""

from collections.abc import Callable, Mapping, Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import list_null_tested_names, list_steps
from scatterfit.core.rows import RowBatch
from scatterfit.data.text.json_keys import list_filter_keys, list_weight_keys
from scatterfit.errors import InvalidInputError

MAX_GAP_ROW_COUNT = 1000
"""So many consecutive records do not lack a usual key by chance."""


class KeyGapDetector:
    """Counts the consecutive records that are dropped, or have the weight 1, for lack of a key."""

    def __init__(self, file_name: str, config: DataConfig) -> None:
        self._file_name = file_name
        self._filter_keys = list_filter_keys(config)
        self._weight_keys = list_weight_keys(config)
        self._gap_sizes: dict[str, int] = {}
        """By key, the records of the gap in which the previous batch has ended."""
        self._examples: dict[str, pa.Array] = {}
        """By key of the filter, values from all parts of a recent batch, the last one first."""
        self._null_tested_keys = list_null_tested_names(list_steps(config, [], has_filter=True))

    def record_examples(self, arrays: Mapping[str, pa.Array]) -> None:
        """Keep values for `fill_keys`, except of keys whose absence the filter tests on purpose."""
        for key in self._filter_keys:
            if key in arrays and key not in self._null_tested_keys:
                values = arrays[key].drop_null()
                count = min(len(values), MAX_GAP_ROW_COUNT)
                if 2 * count > len(self._examples.get(key, ())):
                    self._examples[key] = values.take(
                        np.linspace(len(values) - 1, 0, count, dtype=int)
                    )

    def fill_keys(self, keys: Sequence[str], row_count: int) -> dict[str, pa.Array]:
        """Return a column of values that other records have, for those `keys` that have any."""
        examples = ((key, self._examples[key]) for key in keys if key in self._examples)
        return {key: values.take(np.arange(row_count) % len(values)) for key, values in examples}

    def check_batch(
        self,
        absences: Mapping[str, NDArray[np.bool_]],
        convert_rows: Callable[[slice], RowBatch],
        is_dropped_for_absence: Callable[[slice], bool],
    ) -> None:
        """`absences` has for each key which records of the next batch lack it."""
        for key, is_absent in absences.items():
            if not len(is_absent):
                continue
            previous_size = self._gap_sizes.pop(key, 0)
            bounds = np.flatnonzero(np.diff(is_absent, prepend=False, append=False))
            starts, ends = bounds[::2], bounds[1::2]
            sizes = ends - starts + previous_size * (starts == 0)
            for index in np.flatnonzero((sizes > MAX_GAP_ROW_COUNT) | (ends == len(is_absent))):
                part = slice(int(starts[index]), int(ends[index]))
                rows = convert_rows(part)
                is_dropped = key in self._filter_keys and not rows.row_count
                is_dropped = is_dropped and is_dropped_for_absence(part)
                self._check_gap(key, int(sizes[index]), rows, is_dropped)

    def _check_gap(self, key: str, size: int, rows: RowBatch, is_dropped: bool) -> None:
        has_default_weights = rows.weights is not None and bool((rows.weights == 1).all())
        if is_dropped:
            effect = "data.filter drops them"
        elif key in self._weight_keys and rows.row_count and has_default_weights:
            effect = "they have the weight 1"
        else:
            return
        if size > MAX_GAP_ROW_COUNT:
            raise InvalidInputError(
                f"{self._file_name}: most of the first rows have the key {key!r}, but more than "
                f"{MAX_GAP_ROW_COUNT} consecutive rows lack it, so {effect}. If that is intended, "
                "list the key in data.optional_columns"
            )
        self._gap_sizes[key] = size
