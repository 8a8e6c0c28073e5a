"""The sample of one head's training rows that a task sets aside for the intercept's fit."""

import dataclasses
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.core.set_aside import SetAsidePlan
from scatterfit.core.statistics import LOSS_SCALE, MAX_RELATIVE_WEIGHT
from scatterfit.data.batches import assemble_hashes, concatenate_batches, select_rows
from scatterfit.data.labels.flags import select_head
from scatterfit.data.position_draws import TRAINING_SAMPLE_SEED, draw_integers


class HeadSample(NamedTuple):
    rows: RowBatch | None
    """With that head's label only, or None for no rows. Its weights make it uniform."""
    running_weights: NDArray[np.int64]
    """The relative weight of all trained rows and of the positive ones, times `LOSS_SCALE`: a
    pair up to each sampled row, and the task's totals. They are free of the sample's noise."""


class HeadSampler:
    """Samples one attempt at one task, which follows `first_row_index` rows of the head.

    The reader of a job with negative sampling runs ahead of the rounds, and cannot know that
    number. Its rows have positions instead. With one shard, both make the sample independent of the
    number of rounds.
    """

    def __init__(
        self, plan: SetAsidePlan, label_index: int, shard_index: int, first_row_index: int
    ) -> None:
        self._plan = plan
        self._label_index = label_index
        self._shard_index = shard_index
        self._stride = plan.get_head_stride(label_index)
        self._row_index = first_row_index
        self._parts: list[RowBatch] = []
        self._running_weights: list[NDArray[np.int64]] = []
        self._total_weights = np.zeros((1, 2), np.int64)

    def add_rows(self, batch: RowBatch) -> None:
        batch = select_head(batch, self._label_index)
        self._sum_weights(batch, self._add_sample(batch))

    def get_sample(self) -> HeadSample:
        return HeadSample(
            concatenate_batches(self._parts) if self._parts else None,
            np.concatenate([*self._running_weights, self._total_weights]),
        )

    def _sum_weights(self, batch: RowBatch, sampled_rows: NDArray[np.int64]) -> None:
        ends = np.append(sampled_rows + 1, batch.row_count)
        positive_rows = np.flatnonzero(batch.labels > 0)
        positive_ends = np.searchsorted(positive_rows, ends)
        if batch.weights is None:
            sums = [LOSS_SCALE * ends, LOSS_SCALE * positive_ends]
        else:
            relative_weights = batch.weights.astype(np.float64) / self._plan.unit_weight
            scaled = np.rint(LOSS_SCALE * np.minimum(relative_weights, MAX_RELATIVE_WEIGHT))
            weights = scaled.astype(np.int64)
            sums = [
                np.append(0, weights.cumsum())[ends],
                np.append(0, weights[positive_rows].cumsum())[positive_ends],
            ]
        running_weights = self._total_weights + np.column_stack(sums)
        self._running_weights.append(running_weights[:-1])
        self._total_weights = running_weights[-1:]

    def _add_sample(self, batch: RowBatch) -> NDArray[np.int64]:
        """Sample one pseudorandom row of every `sample_stride`, and return the indices.

        A few heavy rows can decide a weighted mean. So a row with k times the mean weight is k
        times as likely to be sampled, and then has a k-th of its weight.
        """
        stride = self._stride
        distances: NDArray[Any]
        if batch.positions is not None:
            distances = draw_integers(batch.positions, TRAINING_SAMPLE_SEED, stride)
            rows = np.flatnonzero(distances == 0)
        else:
            start = self._row_index
            self._row_index += batch.row_count
            rows = self._choose_rows(start, self._row_index) - start
            indices = np.arange(0 if batch.weights is None else batch.row_count)
            distances = (indices - rows[(start % stride + indices) // stride]) % stride
            rows = rows[(rows >= 0) & (rows < batch.row_count)]
        if batch.weights is not None:
            ratios = batch.weights.astype(np.float64) / self._plan.mean_weight
            factors = np.floor(ratios).clip(1, stride).astype(np.float32)
            rows = np.flatnonzero(distances < factors)
            batch = dataclasses.replace(batch, weights=batch.weights / factors)
        if len(rows):
            self._parts.append(assemble_hashes(select_rows(batch, rows)))
        return rows

    def _choose_rows(self, start: int, end: int) -> NDArray[np.int64]:
        """Return a row of each stratum that the rows overlap. A fixed offset could alias."""
        stride = self._stride
        strata = np.arange(start // stride, -(-end // stride))
        if stride == 1:
            return strata
        offsets = [
            xxhash.xxh3_64_intdigest(stratum.to_bytes(8), self._shard_index) % stride
            for stratum in strata.tolist()
        ]
        return strata * stride + np.array(offsets, np.int64)
