"""Counts the delays of positive rows, and estimates each row's distribution from them.

An open row shows only short delays. So a bin's *hazard* is the probability of a delay in it, among
the delays that are no longer. Each positive row whose age has passed the bin's end is a *trial* of
that, and the share of all delays before a bin is the product of the later bins' complements.

The counts are an array of the model, so they grow with the input and pass along a chain.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid
from scatterfit.core.labels import BIN_STEP_COUNT, DELAY_BIN_COUNT
from scatterfit.core.model import SliceState
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.labels.intervals import (
    BIN_LEVEL_COUNT,
    MAX_LEVEL,
    STEP_LEVEL_COUNT,
    Levels,
    decode_intervals,
)
from scatterfit.exchange.dense import DenseExchange, OuterStep
from scatterfit.kernels.arrays import Floats, view_bytes
from scatterfit.models.delays.hazards import HazardModel, sum_rows
from scatterfit.models.delays.shape import STEP_COUNT, DelayShape

WARM_START_RETENTION = 0.95
"""The weight of the base's counts, so that a chain follows a change of the delays."""
PRIOR_STEP_COUNT = 1.0
TOLERATED_VARIANCE = 0.03
"""A row whose share of events has about this relative variance gets half its weight."""
MAX_EQUIVALENT_WEIGHT = 20
MIN_PROBABILITY = 1e-12
"""Keeps the odds of an interval finite if a prediction is rounded to 0 or 1."""


class Exposures(NamedTuple):
    """For each row, the share of its eventual events that precede the bounds of its interval."""

    start_shares: Floats
    end_shares: Floats
    labels: Floats
    """1 if the interval has the row's event."""
    is_closed: NDArray[np.bool_]

    def compute_equivalent_weights(self, predictions: NDArray[np.float64]) -> Floats:
        """Return the weights at which closed rows with `labels` have the same gradients."""
        start_remainders, end_remainders = (
            np.maximum(1 - predictions * shares, MIN_PROBABILITY) for shares in self[:2]
        )
        slopes = np.maximum(1 - predictions, MIN_PROBABILITY) / end_remainders
        weights = np.where(self.labels, 1, slopes * (self.end_shares - self.start_shares))
        return np.minimum(weights / start_remainders, MAX_EQUIVALENT_WEIGHT).astype(np.float32)


class DelayEstimator:
    """A task's copy of the counts. Its own rows count at once, since a round may be the first."""

    def __init__(self, shape: DelayShape, values: Floats) -> None:
        self.values = values.copy()
        self._step_counts = self.values[:STEP_COUNT]
        self._model = HazardModel(shape, self.values[STEP_COUNT:])

    @property
    def is_identified(self) -> bool:
        """Whether enough rows have closed for the shares to be more than a prior."""
        return self._model.is_identified

    def count_rows(self, batch: RowBatch) -> None:
        """Add the trials of one head's rows whose bins end within their intervals."""
        assert batch.label_intervals is not None
        rows = np.flatnonzero(batch.labels > 0)
        start_levels, end_levels, delay_steps, *_ = decode_intervals(batch.label_intervals[rows])
        delay_bins = delay_steps // BIN_STEP_COUNT
        bins = np.arange(1, DELAY_BIN_COUNT)
        bin_ends = (bins + 1) * BIN_LEVEL_COUNT
        trials = (start_levels < bin_ends) & (bin_ends <= end_levels) & (delay_bins <= bins)
        events = trials & (delay_bins == bins)
        self._step_counts += np.bincount(delay_steps[events.any(axis=1), 0], minlength=STEP_COUNT)
        self._model.add_trials(batch.hashes[rows], trials, events)

    def discount_rows(self, batch: RowBatch, trains_open_rows: bool) -> Floats:
        """Return a factor on the weight of each row, which is low if its share is uncertain.

        The open rows of a new advertiser do not tell slow conversions from rare ones. Until some
        rows have closed, no open row does, and its factor is 0.
        """
        assert batch.label_intervals is not None
        levels = decode_intervals(batch.label_intervals[:, 0]).end_levels
        rows = np.flatnonzero(levels < MAX_LEVEL)
        hazards = self._model.predict_hazards(batch.hashes[rows])
        is_later = np.arange(1, DELAY_BIN_COUNT) >= levels[rows, None] // BIN_LEVEL_COUNT
        variances = self._model.estimate_variances(batch.hashes[rows])
        ratios = sum_rows(is_later * hazards * hazards / (1 - hazards) * variances)
        ratios /= TOLERATED_VARIANCE
        factors = np.ones(batch.row_count, np.float32)
        factors[rows] = (trains_open_rows and self.is_identified) / (1 + ratios * ratios * ratios)
        return factors

    def compute_exposures(self, batch: RowBatch) -> Exposures:
        """Return those of the rows of one head."""
        assert batch.label_intervals is not None
        start_levels, end_levels, _, has_events, has_earlier_events = decode_intervals(
            batch.label_intervals[:, 0]
        )
        is_closed = end_levels == MAX_LEVEL
        rows = np.flatnonzero(~is_closed | (start_levels > 0))
        complements = 1 - self._model.predict_hazards(batch.hashes[rows])
        shares = np.ones((len(rows), DELAY_BIN_COUNT + 1))
        shares[:, 0] = 0
        shares[:, 1:-1] = complements[:, ::-1].cumprod(axis=1)[:, ::-1]
        step_counts = np.float64(PRIOR_STEP_COUNT) + self._step_counts.astype(np.float64)
        step_sums = step_counts.reshape(DELAY_BIN_COUNT, BIN_STEP_COUNT).cumsum(axis=1)

        def interpolate_shares(levels: Levels, whole_share: float) -> Floats:
            bins = np.minimum(levels[rows] // BIN_LEVEL_COUNT, DELAY_BIN_COUNT - 1)
            steps = np.minimum(levels[rows] // STEP_LEVEL_COUNT, STEP_COUNT - 1)
            remainders = steps + 1 - levels[rows] / STEP_LEVEL_COUNT
            fractions = step_sums.take(steps) - remainders * step_counts.take(steps)
            fractions /= step_sums[bins, -1]
            lower, upper = (shares[np.arange(len(rows)), bins + step] for step in (0, 1))
            values = np.full(batch.row_count, whole_share, np.float32)
            values[rows] = (1 - fractions) * lower + fractions * upper
            return values

        return Exposures(
            # A row that has had its event has nothing more to show.
            interpolate_shares(np.where(has_earlier_events, end_levels, start_levels), 0),
            interpolate_shares(end_levels, 1),
            has_events.astype(np.float32),
            is_closed,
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
