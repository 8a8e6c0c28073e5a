"""Estimates the hazards of each row's delay from sums over trials. See `counts.py` for both terms.

A row's hazard is that of all rows, times one factor for each of `TERMS`. A factor is the ratio of
the events in the row's slot to those that the earlier factors have predicted, shrunk toward 1. So
the sums of all shards can be added. Only sequential sums and basic IEEE 754 operations are used.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.models.delays.shape import HAZARD_COUNT, MAX_FIELD_COUNT, TERMS, DelayShape

PRIOR_HAZARDS = (0.3, 0.15, 0.1, 0.07, 0.05, 0.04, 0.03)
PRIOR_TRIAL_COUNT = 4.0
"""Until rows show otherwise, most events are expected early in the window."""
MIN_TRIAL_COUNT = 20
MAX_HAZARD = 0.95
MIN_DEVIATION_COUNT = 4.0
"""A field is chosen if its slots differ by this many standard deviations more than by chance."""
INCUMBENT_ADVANTAGE = 2.0
"""A new choice starts without counts, so it must explain this many times as much."""
VARIANCE_FLOOR = 0.5
"""Keeps a slot with a few trials of a low hazard from passing for a large difference."""
SHRINKAGE_RANGE = (0.3, 1e9)
"""Of the events that are added to both sides of a ratio."""
REFIT_GROWTH = 1.1
"""The fields and the factors are estimated again when the trials have grown by this factor."""
CROSS_MULTIPLIER = np.uint32(0x85EBCA6B)

Reals = NDArray[np.float64]


class HazardModel:
    """Adds to the sums in `values`, which has the arrays of `shape.list_array_shapes`."""

    def __init__(self, shape: DelayShape, values: Floats) -> None:
        shapes = shape.list_array_shapes()
        parts = np.split(values, np.cumsum(list(map(math.prod, shapes)))[:-1])
        # The totals have the trials and their events, and a table has the predicted and the actual
        # events. A tenure counts the trials during which a field was chosen.
        self._totals, self._tenures, self._screening, *self._tables = map(np.reshape, parts, shapes)
        self._fitted_count = 0.0
        self._fields: list[int] = []
        self._factors: list[Reals] = []
        self._estimate_totals()
        for rank in range(MAX_FIELD_COUNT):
            if not self._choose_field(rank):
                break
            self._factors += map(self._fit_factors, _list_terms(rank))

    def predict_hazards(self, hashes: Indices) -> Reals:
        """Return `HAZARD_COUNT` values for each row of `hashes`."""
        hazards = np.tile(self._hazards, (len(hashes), 1))
        for index in range(len(self._factors)):
            hazards = self._apply_term(index, hashes, hazards)
        return hazards

    @property
    def is_identified(self) -> bool:
        """Whether every hazard has enough trials. Those of the last one are closed rows."""
        return bool(self._totals[0].min() >= MIN_TRIAL_COUNT)

    def estimate_variances(self, hashes: Indices) -> Reals:
        """Return the relative variance of each result of `predict_hazards`."""
        variances = np.zeros((len(hashes), HAZARD_COUNT))
        for index, factors in enumerate(self._factors):
            variances += factors[1].take(self._locate_term_slots(index, hashes), axis=0)
        return variances

    def add_trials(self, hashes: Indices, trials: NDArray[np.bool_], events: NDArray[Any]) -> None:
        """`trials` and `events` have `HAZARD_COUNT` Booleans for each row of `hashes`."""
        self._totals += np.count_nonzero([trials, events], axis=1)
        if is_stale := sum_rows(self._totals[0]) > REFIT_GROWTH * self._fitted_count:
            self._estimate_totals()
            self._fields, self._factors = [], []
        hazards = np.tile(self._hazards, (len(hashes), 1))
        field_count, slot_count = self._screening.shape[2:]
        slots = slot_count * np.arange(field_count) + _locate_slots(hashes, slot_count)
        for rank, (variances, residuals) in enumerate(self._screening):
            _add_values(variances, slots, sum_rows(trials * hazards * (1 - hazards))[:, None])
            _add_values(residuals, slots, sum_rows(events - trials * hazards)[:, None])
            if not (self._choose_field(rank) if is_stale else rank < len(self._fields)):
                break
            self._tenures[rank, self._fields[rank]] += np.count_nonzero(trials)
            for index in _list_terms(rank):
                starts = 2 * HAZARD_COUNT * self._locate_term_slots(index, hashes)
                indices = starts[:, None] + np.arange(2 * HAZARD_COUNT)
                _add_values(self._tables[index], indices, np.hstack([trials * hazards, events]))
                if is_stale:
                    self._factors.append(self._fit_factors(index))
                hazards = self._apply_term(index, hashes, hazards)

    def _estimate_totals(self) -> None:
        trials, events = self._totals.astype(np.float64)
        prior_events = PRIOR_TRIAL_COUNT * np.array(PRIOR_HAZARDS)
        self._hazards = (events + prior_events) / (trials + PRIOR_TRIAL_COUNT)
        self._fitted_count = float(sum_rows(trials))

    def _choose_field(self, rank: int) -> bool:
        """Append the field that explains most of what the earlier ones leave, if any does."""
        excesses, freedoms = _measure_excess(*self._screening[rank])
        # The second term covers the tail of a chi-squared variable with few degrees of freedom.
        excesses *= excesses > MIN_DEVIATION_COUNT * (np.sqrt(2 * freedoms) + 2)
        excesses[self._fields] = 0
        if not excesses.any():
            return False
        tenures = self._tenures[rank]
        excesses[tenures == tenures.max()] *= INCUMBENT_ADVANTAGE
        self._fields.append(int(excesses.argmax()))
        return True

    def _fit_factors(self, index: int) -> Reals:
        """Return them and their relative variances, by slot and hazard.

        They are closer to 1, and more certain, the less the slots differ.
        """
        predicted, events = self._tables[index].transpose(1, 2, 0).astype(np.float64, order="C")
        dispersions = 1 - self._hazards
        variances = predicted * dispersions[:, None]
        excesses, _ = _measure_excess(variances, events - predicted)
        # If the true factors have the variance `v`, the expected excess is `v` times this.
        sensitivities = sum_rows(predicted * predicted / (variances + VARIANCE_FLOOR))
        shrinkages = dispersions * (sensitivities + 1) / np.maximum(excesses, 1e-9)
        shrinkages = shrinkages.clip(*SHRINKAGE_RANGE)[:, None]
        factors = (events + shrinkages) / (predicted + shrinkages)
        return np.ascontiguousarray(np.stack([factors.T, 1 / (events + shrinkages).T]))

    def _apply_term(self, index: int, hashes: Indices, hazards: Reals) -> Reals:
        factors = self._factors[index][0].take(self._locate_term_slots(index, hashes), axis=0)
        return np.asarray(np.minimum(hazards * factors, MAX_HAZARD))

    def _locate_term_slots(self, index: int, hashes: Indices) -> NDArray[np.int64]:
        crossed = np.zeros(len(hashes), np.uint32)
        for rank in TERMS[index][0]:
            crossed = crossed * CROSS_MULTIPLIER ^ hashes[:, self._fields[rank]]
        return _locate_slots(crossed, len(self._tables[index]))


def sum_rows(values: NDArray[Any]) -> Any:
    """Sum along the last axis in sequence. The order of `sum` depends on the CPU."""
    return values.cumsum(axis=-1, dtype=np.float64)[..., -1]


def _list_terms(rank: int) -> list[int]:
    """Return the indices of the `TERMS` that the field of `rank` completes."""
    return [index for index, (ranks, _) in enumerate(TERMS) if ranks[-1] == rank]


def _measure_excess(variances: NDArray[Any], residuals: NDArray[Any]) -> tuple[Reals, Reals]:
    """Return by row the chi-squared sum of the slots beyond its degrees of freedom, and those."""
    variances = variances.astype(np.float64)
    means = sum_rows(residuals) / (sum_rows(variances) + VARIANCE_FLOOR)
    residuals = residuals - variances * means[:, None]
    floored = variances + VARIANCE_FLOOR
    freedoms = np.maximum(sum_rows(variances / floored) - 1, 0)
    return sum_rows(residuals * residuals / floored) - freedoms, freedoms


def _add_values(target: Floats, indices: NDArray[np.int64], values: NDArray[Any]) -> None:
    """Add in sequence to the flat `indices`, to whose shape `values` are broadcast."""
    values = np.broadcast_to(values.astype(np.float32), indices.shape)
    np.add.at(target.ravel(), indices.ravel(), values.ravel())


def _locate_slots(hashes: Indices, slot_count: int) -> NDArray[np.int64]:
    return hashes.astype(np.int64) * slot_count >> 32
