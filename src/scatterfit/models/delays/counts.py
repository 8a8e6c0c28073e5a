"""Counts the delays of positive rows, and estimates each row's distribution from them.

An open row shows only short delays. So a bin's *hazard* is the probability of a delay in it, among
the delays that are no longer. Each positive row whose age has passed the bin's end is a *trial* of
that, and the share of all delays before a bin is the product of the later bins' complements.

The counts are an array of the model, so they grow with the input and pass along a chain. They are
kept for all rows, and for each value of the field on which the delays depend most. Only sequential
sums and basic IEEE 754 operations are used.
"""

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
from scatterfit.models.delays.shape import HAZARD_COUNT, DelayShape

PRIOR_HAZARDS = (0.3, 0.15, 0.1, 0.07, 0.05, 0.04, 0.03)
PRIOR_TRIAL_COUNT = 4.0
"""Until rows show otherwise, most events are expected early in the window."""
MIN_DEVIATION_COUNT = 4.0
"""A field is chosen if its slots differ by this many standard deviations more than by chance."""
VARIANCE_FLOOR = 0.5
"""Keeps a slot with a few trials of a low hazard from passing for a large difference."""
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
    """The trials by hazard, and then those with a delay in its bin."""
    slots: Floats
    """The same by slot."""
    variances: Floats
    residuals: Floats
    """By field and slot, the sums over all trials, relative to the hazards of all rows."""


class _Fit(NamedTuple):
    trial_count: float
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
        """Add the trials of one head's rows whose bins end within their intervals."""
        assert batch.label_intervals is not None
        rows = np.flatnonzero(batch.labels > 0)
        start_levels, end_levels, delay_bins, *_ = decode_intervals(batch.label_intervals[rows])
        bins = np.arange(1, DELAY_BIN_COUNT)
        bin_ends = (bins + 1) * BIN_LEVEL_COUNT
        is_trial = (start_levels < bin_ends) & (bin_ends <= end_levels) & (delay_bins <= bins)
        outcomes = np.stack([is_trial, is_trial & (delay_bins == bins)], axis=1).astype(np.float32)
        counts, hashes = self._counts, batch.hashes[rows]
        counts.totals[:] += np.count_nonzero(outcomes, axis=0)
        hazards = _estimate_hazards(counts)
        field_count, slot_count = counts.variances.shape
        indices = slot_count * np.arange(field_count) + _locate_slots(hashes, slot_count)
        variances = _sum_values(is_trial * hazards * (1 - hazards))
        _add_values(counts.variances, indices, variances[:, None])
        residuals = _sum_values(outcomes[:, 1] - is_trial * hazards)
        _add_values(counts.residuals, indices, residuals[:, None])
        is_stale = _sum_values(counts.totals[0]) > REFIT_GROWTH * self._fit.trial_count
        field_index = _choose_field(counts) if is_stale else self._fit.field_index
        if field_index is not None:
            slots = _locate_slots(hashes[:, field_index, None], len(counts.slots))
            indices = 2 * HAZARD_COUNT * slots + np.arange(2 * HAZARD_COUNT)
            _add_values(counts.slots, indices, outcomes.reshape(indices.shape))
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

        # A row that has had its event has nothing more to show.
        levels = np.where(
            intervals.has_earlier_events, intervals.end_levels, intervals.start_levels
        )
        return Exposures(
            interpolate_shares(levels),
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
    end = 2 * (1 + shape.slot_count) * HAZARD_COUNT
    outcomes = values[:end].reshape(-1, 2, HAZARD_COUNT)
    screening = values[end:].reshape(2, shape.field_count, shape.screening_slot_count)
    return _Counts(outcomes[0], outcomes[1:], *screening)


def _fit_delays(counts: _Counts) -> _Fit:
    """Shrink each slot's hazards toward those of all rows, the more the less the slots differ."""
    field_index = _choose_field(counts)
    hazards = _estimate_hazards(counts)[:, None]
    if field_index is not None:
        trials, events = counts.slots.transpose(1, 2, 0).astype(np.float64, order="C")
        variances = trials * hazards * (1 - hazards)
        excesses, _ = _measure_excess(variances, events - trials * hazards)
        # In a beta mixture, the share 1 / (1 + shrinkage) of a trial's variance is between slots.
        weights = np.maximum(trials - 1, 0) * variances / (variances + VARIANCE_FLOOR)
        between = np.maximum(excesses / np.maximum(_sum_values(weights), 1), MIN_PROBABILITY)
        shrinkages = np.maximum(1 / between - 1, MIN_SHRINKAGE_COUNT)[:, None]
        hazards = (events + shrinkages * hazards) / (trials + shrinkages)
    shares = np.ones((DELAY_BIN_COUNT + 1, hazards.shape[1]))
    shares[0] = 0
    for index in range(HAZARD_COUNT, 0, -1):
        shares[index] = shares[index + 1] * (1 - hazards[index - 1])
    return _Fit(float(_sum_values(counts.totals[0])), field_index, shares.T)


def _choose_field(counts: _Counts) -> int | None:
    """Return the field whose slots differ most in their delays, if that is significant."""
    excesses, freedoms = _measure_excess(counts.variances, counts.residuals)
    # The second term covers the long tail of a chi-squared variable with few degrees of freedom.
    excesses *= excesses > MIN_DEVIATION_COUNT * (np.sqrt(2 * freedoms) + 2)
    return int(excesses.argmax()) if excesses.any() else None


def _measure_excess(variances: NDArray[Any], residuals: NDArray[Any]) -> tuple[Reals, Reals]:
    """Return by row the chi-squared sum of the slots beyond its degrees of freedom, and those."""
    variances = variances.astype(np.float64)
    means = _sum_values(residuals) / (_sum_values(variances) + VARIANCE_FLOOR)
    residuals = residuals - variances * means[:, None]
    floored = variances + VARIANCE_FLOOR
    freedoms = np.maximum(_sum_values(variances / floored) - 1, 0)
    return _sum_values(residuals * residuals / floored) - freedoms, freedoms


def _estimate_hazards(counts: _Counts) -> Reals:
    trials, events = counts.totals.astype(np.float64)
    prior_events = PRIOR_TRIAL_COUNT * np.array(PRIOR_HAZARDS)
    return np.asarray((events + prior_events) / (trials + PRIOR_TRIAL_COUNT))


def _add_values(target: Floats, indices: NDArray[np.int64], values: NDArray[Any]) -> None:
    """Add in sequence to the flat `indices`, to whose shape `values` are broadcast."""
    values = np.broadcast_to(values.astype(np.float32), indices.shape)
    np.add.at(target.ravel(), indices.ravel(), values.ravel())


def _sum_values(values: NDArray[Any]) -> Any:
    """Sum along the last axis in sequence. The order of `sum` depends on the CPU."""
    return values.cumsum(axis=-1, dtype=np.float64)[..., -1]


def _locate_slots(hashes: Indices, slot_count: int) -> NDArray[np.int64]:
    return hashes.astype(np.int64) * slot_count >> 32
