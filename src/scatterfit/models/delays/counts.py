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
from scatterfit.core.labels import DELAY_BIN_COUNT
from scatterfit.core.model import SliceState
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.labels.intervals import BIN_LEVEL_COUNT, MAX_LEVEL, Levels, decode_intervals
from scatterfit.exchange.dense import DenseExchange, OuterStep
from scatterfit.kernels.arrays import Floats, view_bytes
from scatterfit.models.delays.hazards import HazardModel
from scatterfit.models.delays.shape import DelayShape

WARM_START_RETENTION = 0.95
"""The weight of the base's counts, so that a chain follows a change of the delays."""
MIN_PROBABILITY = 1e-12
"""Keeps the odds of an interval finite if a prediction is rounded to 0 or 1."""


class Exposures(NamedTuple):
    """For each row, the share of its eventual events that precede the bounds of its interval."""

    start_shares: Floats
    end_shares: Floats
    labels: Floats
    """1 if the interval has the row's event."""
    is_closed: NDArray[np.bool_]


class DelayEstimator:
    """A task's copy of the counts. Its own rows count at once, since a round may be the first."""

    def __init__(self, shape: DelayShape, values: Floats) -> None:
        self.values = values.copy()
        self._model = HazardModel(shape, self.values)

    def count_rows(self, batch: RowBatch) -> None:
        """Add the trials of one head's rows whose bins end within their intervals."""
        assert batch.label_intervals is not None
        rows = np.flatnonzero(batch.labels > 0)
        start_levels, end_levels, delay_bins, *_ = decode_intervals(batch.label_intervals[rows])
        bins = np.arange(1, DELAY_BIN_COUNT)
        bin_ends = (bins + 1) * BIN_LEVEL_COUNT
        trials = (start_levels < bin_ends) & (bin_ends <= end_levels) & (delay_bins <= bins)
        self._model.add_trials(batch.hashes[rows], trials, trials & (delay_bins == bins))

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

        def interpolate_shares(levels: Levels, whole_share: float) -> Floats:
            bins = np.minimum(levels[rows] // BIN_LEVEL_COUNT, DELAY_BIN_COUNT - 1)
            fractions = levels[rows] / BIN_LEVEL_COUNT - bins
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
