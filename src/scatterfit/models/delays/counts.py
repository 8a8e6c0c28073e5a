"""Counts the delays of closed positive rows, and estimates each row's distribution from them.

The counts are an array of the model, so they grow with the input and pass along a chain. They have
a histogram of all delays, one for each value of the field on which the delays depend most, and the
sums from which that field is chosen. Only sequential sums and basic IEEE 754 operations are used.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid
from scatterfit.core.labels import DELAY_BIN_COUNT
from scatterfit.core.model import SliceState
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.labels.intervals import BIN_LEVEL_COUNT, MAX_LEVEL, Levels, decode_intervals
from scatterfit.exchange.dense import DenseExchange, OuterStep
from scatterfit.kernels.arrays import Floats, Indices, view_bytes
from scatterfit.models.delays.shape import DelayShape

PRIOR_COUNTS = (2.0, 0.8, 0.4, 0.3, 0.2, 0.1, 0.1, 0.1)
"""Until rows have closed, most events are expected early in the window."""
MIN_DEVIATION_COUNT = 4.0
"""A field is chosen if its slots differ by this many standard deviations more than by chance."""
MIN_SHRINKAGE_COUNT = 1.0
REFIT_GROWTH = 1.1
"""A task estimates the distributions again when the counts have grown by this factor."""
WARM_START_RETENTION = 0.95
"""The weight of the base's counts, so that a chain follows a change of the delays."""
MIN_PROBABILITY = 1e-12
"""Keeps the odds of an interval finite if a prediction is rounded to 0 or 1."""

Reals = NDArray[np.float64]


class Exposures(NamedTuple):
    """For each row, the share of its eventual events that precede the bounds of its interval."""

    start_shares: Floats
    end_shares: Floats
    labels: Floats
    """1 if the interval has the row's event."""
    is_closed: NDArray[np.bool_]


class _Counts(NamedTuple):
    """Views of the model's array."""

    totals: Floats
    """By bin."""
    histograms: Floats
    """By slot and bin."""
    screening_counts: Floats
    screening_sums: Floats
    """By field and slot, the number of delays and the sum of their bins."""


class _Fit(NamedTuple):
    event_count: float
    field_index: int | None
    shares: Reals
    """By slot, the cumulative distribution at the bounds of the bins. One row without a field."""


class DelayEstimator:
    """A task's copy of the counts. Its own rows count at once, since a round may be the first."""

    def __init__(self, shape: DelayShape, values: Floats) -> None:
        self.values = values.copy()
        self._counts = _view_counts(shape, self.values)
        self._fit = _fit_delays(self._counts)

    def count_rows(self, batch: RowBatch) -> None:
        """Add the closed positive rows of one head."""
        assert batch.label_intervals is not None
        rows = np.flatnonzero(batch.labels > 0)
        intervals = decode_intervals(batch.label_intervals[rows, 0])
        is_closed = intervals.end_levels == MAX_LEVEL
        bins, hashes = intervals.delay_bins[is_closed], batch.hashes[rows[is_closed]]
        counts = self._counts
        field_count, slot_count = counts.screening_counts.shape
        slots = (slot_count * np.arange(field_count) + _locate_slots(hashes, slot_count)).ravel()
        ones = np.ones(len(slots), np.float32)
        np.add.at(counts.screening_counts.ravel(), slots, ones)
        np.add.at(counts.screening_sums.ravel(), slots, bins.astype(np.float32).repeat(field_count))
        counts.totals[:] += np.bincount(bins, minlength=DELAY_BIN_COUNT)
        is_stale = _sum_values(counts.totals) > REFIT_GROWTH * self._fit.event_count
        field_index = _choose_field(counts) if is_stale else self._fit.field_index
        if field_index is not None:
            slots = _locate_slots(hashes[:, field_index], len(counts.histograms))
            np.add.at(counts.histograms.ravel(), DELAY_BIN_COUNT * slots + bins, np.float32(1))
        if is_stale:
            self._fit = _fit_delays(counts)

    def compute_exposures(self, batch: RowBatch) -> Exposures:
        """Return those of the rows of one head."""
        assert batch.label_intervals is not None
        intervals = decode_intervals(batch.label_intervals[:, 0])
        _, field_index, shares = self._fit
        slots = np.zeros(batch.row_count, np.int64)
        if field_index is not None:
            slots = _locate_slots(batch.hashes[:, field_index], len(shares))

        def interpolate_shares(levels: Levels) -> Floats:
            bins = np.minimum(levels // BIN_LEVEL_COUNT, DELAY_BIN_COUNT - 1)
            fractions = levels / BIN_LEVEL_COUNT - bins
            values = (1 - fractions) * shares[slots, bins] + fractions * shares[slots, bins + 1]
            return np.asarray(values, np.float32)

        return Exposures(
            interpolate_shares(intervals.start_levels),
            interpolate_shares(intervals.end_levels),
            intervals.has_events.astype(np.float32),
            intervals.end_levels == MAX_LEVEL,
        )


class DelayExchange(DenseExchange):
    """Adds up the counts of all shards, which encode them with the `row_count` 1."""

    def __init__(self, shape: DelayShape, grid: Grid) -> None:
        super().__init__(
            "the delay counts", np.zeros(shape.value_count, np.float32), OuterStep(), grid
        )
        self.shape = shape

    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, Buffer]:
        values = self._sum_changes(sections, len(self.partition.slices[slice_index]))
        is_changed = len(history) == 1 or values.any()
        if parent is not None:
            retention = np.float32(WARM_START_RETENTION if len(history) == 1 else 1)
            values += retention * np.frombuffer(parent.parameters, np.float32)
        parameters = view_bytes(values)
        return SliceState(parameters, b""), parameters if is_changed else b""


def _view_counts(shape: DelayShape, values: Floats) -> _Counts:
    end = (1 + shape.slot_count) * DELAY_BIN_COUNT
    histograms = values[:end].reshape(-1, DELAY_BIN_COUNT)
    screening = values[end:].reshape(2, shape.field_count, shape.screening_slot_count)
    return _Counts(histograms[0], histograms[1:], *screening)


def _fit_delays(counts: _Counts) -> _Fit:
    """Shrink each slot's histogram toward that of all rows, the more the less the slots differ."""
    field_index = _choose_field(counts)
    histograms = _estimate_distribution(counts)[None]
    if field_index is not None:
        slots = counts.histograms.astype(np.float64)
        sizes = _sum_values(slots)
        variance = _compute_variance(histograms[0])
        excess, _ = _measure_excess(
            sizes, _sum_values(slots * np.arange(DELAY_BIN_COUNT)), variance
        )
        # In a Dirichlet mixture, the share 1 / (1 + shrinkage) of the variance is between slots.
        share = max(excess / (variance * max(_sum_values(sizes), 1)), 1e-9)
        histograms = slots + max(1 / share - 1, MIN_SHRINKAGE_COUNT) * histograms
    sums = np.pad(histograms.cumsum(axis=1), ((0, 0), (1, 0)))
    return _Fit(float(_sum_values(counts.totals)), field_index, sums / sums[:, -1:])


def _choose_field(counts: _Counts) -> int | None:
    """Return the field that explains most of the delays' variance, if that is significant."""
    if not len(counts.screening_counts):
        return None
    variance = _compute_variance(_estimate_distribution(counts))
    excesses, freedoms = _measure_excess(counts.screening_counts, counts.screening_sums, variance)
    # The second term covers the long tail of a chi-squared variable with few degrees of freedom.
    noise = MIN_DEVIATION_COUNT * (np.sqrt(2 * freedoms) + math.sqrt(MIN_DEVIATION_COUNT))
    excesses *= excesses > variance * noise
    return int(excesses.argmax()) if excesses.any() else None


def _measure_excess(sizes: NDArray[Any], sums: NDArray[Any], variance: float) -> tuple[Any, Any]:
    """Return the sum of squares between the slots beyond chance, and its degrees of freedom."""
    sizes = sizes.astype(np.float64)
    mean = _sum_values(sums) / np.maximum(_sum_values(sizes), 1)
    residuals = sums - sizes * mean[..., None]
    # A warm start leaves fractions of old delays, each of which has less than a whole variance.
    freedoms = np.maximum(_sum_values(np.minimum(sizes, 1)) - 1, 0)
    return _sum_values(residuals * residuals / np.maximum(sizes, 1)) - variance * freedoms, freedoms


def _estimate_distribution(counts: _Counts) -> Reals:
    histogram = counts.totals + np.array(PRIOR_COUNTS)
    return np.asarray(histogram / _sum_values(histogram))


def _compute_variance(distribution: Reals) -> float:
    deviations = np.arange(DELAY_BIN_COUNT) - _sum_values(distribution * np.arange(DELAY_BIN_COUNT))
    return float(_sum_values(distribution * deviations * deviations))


def _sum_values(values: NDArray[Any]) -> Any:
    """Sum along the last axis in sequence. The order of `sum` depends on the CPU."""
    return values.cumsum(axis=-1, dtype=np.float64)[..., -1]


def _locate_slots(hashes: Indices, slot_count: int) -> NDArray[np.int64]:
    return hashes.astype(np.int64) * slot_count >> 32
