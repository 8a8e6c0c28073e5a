"""Drops the negative rows of one task that no head trains on.

A hash of the seed, the epoch and `RowBatch.positions` decides, so the sample depends on neither
the shards, the rounds nor the division into batches. All heads compare that one hash with their
own rate, which makes the union of their samples as small as possible.
"""

import dataclasses
from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.labels import POSITIVE, UNSAMPLED
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import HEAD_SCALE, LOSS_SCALE, HeadSums, Statistics, sum_statistics
from scatterfit.data.batches import assemble_hashes, count_dropped_rows, select_fields, select_rows
from scatterfit.data.negatives.rates import compute_negative_rates, list_rate_fields
from scatterfit.data.row_weights import compute_relative_weights, count_rows, scale_weights
from scatterfit.kernels.arithmetic import hash_key
from scatterfit.kernels.arrays import Bytes, Floats, Indices
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel

Integers = NDArray[np.int64]

_DRAW_SALT = np.uint64(0xC2B2AE3D27D4EB4F)
"""Without it, seed 0 would repeat the draws of whatever else has hashed the rows' indices."""


class NegativeSampler:
    """Samples the rows of one attempt at one task, which it takes in training order."""

    def __init__(
        self, training: ResolvedTraining, summary: InputSummary, epoch_index: int = 0
    ) -> None:
        self._training = training
        self._summary = summary
        self._salt = np.uint64(training.seed << 32 | epoch_index)
        label_count = len(summary.heads) or 1
        self._row_count = 0
        self._head_row_counts = np.zeros(label_count, np.int64)
        self._dropped = Statistics()
        self._unsampled_weights = [0] * label_count
        """Of each head's negative rows that it does not train on, times `LOSS_SCALE`."""

    def sample_batches(self, batches: Iterable[RowBatch]) -> Iterator[RowBatch]:
        """Yield the rows that any head trains on, and then an empty batch with `get_totals`."""
        rows = None
        for batch in batches:
            rows = self.sample_batch(batch)
            yield rows
        if rows is not None:
            no_rows = select_rows(rows, np.arange(0))
            yield dataclasses.replace(no_rows, observations=(self.get_totals(),))

    def sample_batch(self, batch: RowBatch) -> RowBatch:
        """Return the rows that any head trains on. Rows without positions count from 0."""
        positions = batch.positions
        if positions is None:
            positions = self._row_count + np.arange(batch.row_count)
        self._row_count += batch.row_count
        rate_hashes = select_fields(batch, list_rate_fields(self._training, self._summary))
        rates = compute_negative_rates(self._training, self._summary, rate_hashes)
        flags = batch.label_flags
        if flags is None:
            flags = (batch.labels > 0).view(np.uint8).reshape(-1, 1)
        flags, row_indices, kept_rows = _draw_rows(
            positions, self._salt, flags, rates, self._head_row_counts
        )
        self._count_unsampled_rows(batch, flags, kept_rows)
        rows = select_rows(dataclasses.replace(batch, positions=None, label_flags=None), kept_rows)
        return dataclasses.replace(
            count_dropped_rows(assemble_hashes(rows), batch),
            label_flags=None if batch.label_flags is None else flags.take(kept_rows, axis=0),
            negative_rates=rates.take(kept_rows, axis=0, mode="clip"),
            row_indices=row_indices,
        )

    def get_totals(self) -> Statistics:
        """Return what a learner adds to the totals of its rows to get those of all rows."""
        totals = replace(self._dropped, untrained_row_count=self._dropped.row_count)
        if len(self._unsampled_weights) == 1:
            return totals
        weights = (round(weight * HEAD_SCALE / LOSS_SCALE) for weight in self._unsampled_weights)
        return replace(totals, heads=tuple(HeadSums(weight, 0, 0) for weight in weights))

    def _count_unsampled_rows(self, batch: RowBatch, flags: Bytes, kept_rows: Integers) -> None:
        weights = None
        if batch.weights is not None:
            weights = compute_relative_weights(batch, self._summary.unit_weight)
        total = count_rows(batch.labels, weights)
        kept = count_rows(batch.labels[kept_rows], None if weights is None else weights[kept_rows])
        dropped = Statistics(
            total.row_count - kept.row_count,
            total.positive_count - kept.positive_count,
            weight_excess=total.weight_excess - kept.weight_excess,
            positive_excess=total.positive_excess - kept.positive_excess,
        )
        self._dropped = sum_statistics((self._dropped, dropped))
        if batch.label_flags is None:
            return
        for label_index, column in enumerate(flags.T.copy()):
            is_unsampled = column == UNSAMPLED
            if weights is None:
                weight = LOSS_SCALE * int(np.count_nonzero(is_unsampled))
            else:
                weight = int(scale_weights(weights[is_unsampled]).sum())
            self._unsampled_weights[label_index] += weight


@kernel
def _draw_rows(
    positions: Integers, salt: np.uint64, flags: Bytes, rates: Floats, head_row_counts: Integers
) -> tuple[Bytes, Indices, Integers]:
    """Return `flags` with `UNSAMPLED`, and the `RowBatch.row_indices` and indices of the kept rows.

    `head_row_counts` has the earlier rows of each head, and advances. The loops have no branches,
    because a draw is unpredictable.
    """
    row_count, label_count = flags.shape
    assert label_count == rates.shape[1] == len(head_row_counts)
    key = hash_key(salt, _DRAW_SALT)
    draws = np.empty(row_count, np.float64)
    for row in range(row_count):
        draws[row] = np.uint32(hash_key(np.uint64(positions[row]), key) >> np.uint64(32)) * 2.0**-32
    drawn_flags = flags.copy()
    is_kept = np.zeros(row_count, np.bool_)
    for label_index in range(label_count):
        _mark_unsampled_rows(draws, rates[:, label_index], drawn_flags[:, label_index], is_kept)
    kept_rows = np.empty(row_count, np.int64)
    kept_count = 0
    for row in range(row_count):
        kept_rows[np.uint64(kept_count)] = row
        kept_count += is_kept[row]
    row_indices = np.empty((kept_count, label_count), np.uint32)
    head_indices = np.empty(row_count, np.uint32)
    for label_index in range(label_count):
        head_row_count = head_row_counts[label_index]
        for row in range(row_count):
            head_indices[row] = head_row_count
            head_row_count += flags[row, label_index] <= POSITIVE
        head_row_counts[label_index] = head_row_count
        for index in range(kept_count):
            row_indices[index, label_index] = head_indices[np.uint64(kept_rows[index])]
    return drawn_flags, row_indices, kept_rows[:kept_count]


@inline_kernel_without_refcounts
def _mark_unsampled_rows(
    draws: NDArray[np.float64], rates: Floats, flags: Bytes, is_kept: NDArray[np.bool_]
) -> None:
    """Update the `flags` of one head, and add the rows that it trains on to `is_kept`."""
    rate_stride = np.uint64(len(rates) > 1)
    for row in range(len(flags)):
        is_unsampled = (flags[row] == 0) & (draws[row] >= rates[np.uint64(row) * rate_stride])
        flag = flags[row] | UNSAMPLED * is_unsampled
        flags[row] = flag
        is_kept[row] |= flag <= POSITIVE
