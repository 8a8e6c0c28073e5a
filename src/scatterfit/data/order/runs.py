"""Decides from the label counts of a whole input which runs are read beside the other rows."""

from collections.abc import Sequence
from itertools import groupby

import numpy as np
from numpy.typing import NDArray

from scatterfit.data.order.label_ranges import MIN_EXCESS_COUNT, LabelRange, compute_min_run_rate
from scatterfit.data.row_order import SPREAD_SUBGROUP, RowOrder

Mask = NDArray[np.bool_]

STRETCH_FRACTION = 1 / 16
"""Runs within this fraction of the rows harm the model together."""
LATE_FRACTION = 1 / 4
MAX_HARMLESS_SHARE = 0.05
"""Of the rarer label. The model forgets such runs, except in the last `LATE_FRACTION`."""
MAX_HARMLESS_LATE_SHARE = 0.01
MAX_HARMLESS_LATE_COUNT = 256
MAX_SHUFFLED_RUN_RATE = 0.9
"""Shuffled blocks mix a run with a lower rate well enough, such as a successful campaign."""
MIN_SURPLUS_RATIO = 4
"""The density of runs in a period over that in the other periods."""
MIN_EXPECTED_GAP_COUNT = 20
"""The rows of the rarer label that a range without them would have at the mean rate."""


class LabelRuns:
    """The runs among `ranges`, which cover an input in file order. A `Mask` selects ranges."""

    def __init__(self, ranges: Sequence[LabelRange], rarer_label: int, order: RowOrder) -> None:
        self._ranges = ranges
        self._rarer_label = rarer_label
        self._order = order
        self._row_counts = np.array([r.row_count for r in ranges])
        self._counts = np.array([r.count_label(rarer_label) for r in ranges])
        self._rate = int(self._counts.sum()) / int(self._row_counts.sum())
        self._periods, groups = np.transpose([order.locate_file(r.file_range[0]) for r in ranges])
        # A partition with a high rate, such as a placement, is read beside the others anyway.
        rates = self._compute_rates(groups, True)
        min_rates = np.array(list(map(compute_min_run_rate, np.maximum(rates, self._rate))))
        self._is_run: Mask = np.array([r.label == rarer_label for r in ranges])
        self._is_run &= self._counts > min_rates * self._row_counts
        self.is_spread: Mask = self._is_run & self._mark_periods_with_surplus()
        """The runs that belong to all periods, such as late clicks."""

    def is_harmful(self) -> bool:
        """Return whether the runs that the order does not mix would make the model worse."""
        is_unmixed = self._is_run & (not self._order.interleaves_labels)
        if self._order.shuffles_blocks:
            is_unmixed &= self._counts > MAX_SHUFFLED_RUN_RATE * self._row_counts
        indices = np.argsort(self._periods, kind="stable")
        ends = self._row_counts[indices].cumsum() / self._row_counts.sum()
        sums = np.append(0, (self._counts * (is_unmixed | self.is_spread))[indices].cumsum())
        counts = sums[1:] - sums[np.searchsorted(ends, ends - STRETCH_FRACTION)]
        total = int(self._counts.sum())
        is_late = ends > 1 - LATE_FRACTION
        is_late |= self._order.shuffles_blocks or bool(self._order.file_groups)
        max_late_count = max(MAX_HARMLESS_LATE_COUNT, MAX_HARMLESS_LATE_SHARE * total)
        is_harmful = (counts > MAX_HARMLESS_SHARE * total) | (is_late & (counts > max_late_count))
        return bool((is_harmful & (counts > MIN_EXCESS_COUNT)).any())

    def list_subgroups(self, max_count: int) -> list[int | None]:
        """Return the subgroup of each range. Only the `max_count` largest sequences get one."""
        labels = [
            SPREAD_SUBGROUP if is_spread else r.label
            for r, is_spread in zip(self._ranges, self.is_spread, strict=True)
        ]
        sequences = []
        for label, group in groupby(range(len(labels)), labels.__getitem__):
            indices = list(group)
            if label == 1 - self._rarer_label:
                count = self._row_counts[indices].sum() * self._rate
                count *= count >= MIN_EXPECTED_GAP_COUNT
            else:
                count = self._counts[indices] @ self._is_run[indices]
            sequences += [(count, indices)] * bool(count)
        kept = {index for _, indices in sorted(sequences)[-max_count:] for index in indices}
        return [label if index in kept else None for index, label in enumerate(labels)]

    def _mark_periods_with_surplus(self) -> Mask:
        """Select the periods with unusually many runs, which their other rows do not lack."""
        periods = self._periods
        rates = self._compute_rates(periods, True)
        is_nearer_without = (
            rates * self._compute_rates(periods, ~self._is_run) > self._rate * self._rate
        )
        counts = np.bincount(periods, self._counts * self._is_run)
        row_counts = np.bincount(periods, self._row_counts)
        expected_counts = (counts.sum() - counts) * row_counts
        is_unusual = counts * (row_counts.sum() - row_counts) > MIN_SURPLUS_RATIO * expected_counts
        return np.asarray(is_nearer_without & is_unusual[periods])

    def _compute_rates(
        self, keys: NDArray[np.int64], is_counted: Mask | bool
    ) -> NDArray[np.float64]:
        """Return for each range the rate of the counted rows with its key, or the mean rate."""
        counts = np.bincount(keys, self._counts * is_counted)
        row_counts = np.bincount(keys, self._row_counts * is_counted)
        return np.where(row_counts, counts / row_counts.clip(1), self._rate)[keys]
