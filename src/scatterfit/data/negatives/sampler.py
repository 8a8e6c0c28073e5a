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
from scatterfit.data.batches import assemble_hashes, count_dropped_rows, select_rows
from scatterfit.data.labels.flags import Flags, get_head_flags
from scatterfit.data.labels.intervals import decode_intervals, select_open_rows
from scatterfit.data.negatives.rates import compute_negative_rates
from scatterfit.data.position_draws import draw_integers
from scatterfit.data.row_weights import compute_relative_weights, count_rows, scale_weights
from scatterfit.kernels.arrays import Indices

Integers = NDArray[np.int64]

_NO_ROWS = np.empty(0, np.int64)


class NegativeSampler:
    """Samples the rows of one attempt at one task, which it takes in training order."""

    def __init__(
        self, training: ResolvedTraining, summary: InputSummary, epoch_index: int = 0
    ) -> None:
        self._training = training
        self._summary = summary
        self._seed = np.uint64(training.seed << 32 | epoch_index)
        label_count = len(summary.heads) or 1
        self._row_count = 0
        self._head_row_counts = [0] * label_count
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
        draws = draw_integers(positions, self._seed, 2**32)
        rates = compute_negative_rates(self._training, self._summary, batch)
        heads = [get_head_flags(batch, index) for index in range(len(rates))]
        is_kept = np.zeros(batch.row_count, np.bool_)
        open_rows = []
        for index, (flags, head_rates) in enumerate(zip(heads, rates, strict=True)):
            is_delayed = index in self._summary.delayed_indices
            open_rows.append(select_open_rows(batch, index, flags) if is_delayed else _NO_ROWS)
            sampled_rows = open_rows[index]
            if head_rates.min() < 1:
                is_dropped = draws >= head_rates * np.float32(2**32)
                flags |= np.uint8(UNSAMPLED) * ((flags == 0) & is_dropped)
                sampled_rows = _sample_open_rows(batch, index, flags, sampled_rows, is_dropped)
            is_kept |= flags <= POSITIVE
            is_kept[sampled_rows] = True
        kept_rows = np.flatnonzero(is_kept)
        self._count_unsampled_rows(batch, heads, kept_rows)
        rows = select_rows(dataclasses.replace(batch, positions=None, label_flags=None), kept_rows)
        kept_flags = np.column_stack([flags.take(kept_rows) for flags in heads])
        kept_rates = [head_rates.take(kept_rows, mode="clip") for head_rates in rates]
        row_indices = [
            self._index_rows(index, flags, open_rows[index], kept_rows)
            for index, flags in enumerate(heads)
        ]
        return dataclasses.replace(
            count_dropped_rows(assemble_hashes(rows), batch),
            label_flags=None if batch.label_flags is None else kept_flags,
            negative_rates=np.column_stack(kept_rates),
            row_indices=np.column_stack(row_indices),
        )

    def get_totals(self) -> Statistics:
        """Return what a learner adds to the totals of its rows to get those of all rows."""
        totals = replace(self._dropped, untrained_row_count=self._dropped.row_count)
        if len(self._unsampled_weights) == 1:
            return totals
        weights = (round(weight * HEAD_SCALE / LOSS_SCALE) for weight in self._unsampled_weights)
        return replace(totals, heads=tuple(HeadSums(weight, 0, 0) for weight in weights))

    def _index_rows(
        self, label_index: int, flags: Flags, open_rows: Integers, kept_rows: Integers
    ) -> Indices:
        """Return how many rows of one head precede each of `kept_rows` in the task."""
        is_used = flags & ~np.uint8(POSITIVE | UNSAMPLED) == 0
        is_used[open_rows] = True
        used_count = int(np.count_nonzero(is_used))
        indices = kept_rows.astype(np.uint32)
        if used_count < len(flags):
            indices = is_used.cumsum(dtype=np.uint32).take(kept_rows) - is_used.take(kept_rows)
        indices += np.uint32(self._head_row_counts[label_index] % 2**32)
        self._head_row_counts[label_index] += used_count
        return indices

    def _count_unsampled_rows(
        self, batch: RowBatch, heads: list[Flags], kept_rows: Integers
    ) -> None:
        weights = None
        if batch.weights is not None:
            weights = compute_relative_weights(batch, self._summary.unit_weight)
        total = count_rows(batch.labels, weights)
        kept = count_rows(
            batch.labels.take(kept_rows), None if weights is None else weights[kept_rows]
        )
        dropped = Statistics(
            total.row_count - kept.row_count,
            total.positive_count - kept.positive_count,
            weight_excess=total.weight_excess - kept.weight_excess,
            positive_excess=total.positive_excess - kept.positive_excess,
        )
        self._dropped = sum_statistics((self._dropped, dropped))
        if batch.label_flags is None:
            return
        for label_index, column in enumerate(heads):
            if label_index in self._summary.delayed_indices:  # Only the learner knows their worth.
                continue
            is_unsampled = column == UNSAMPLED
            if weights is None:
                weight = LOSS_SCALE * int(np.count_nonzero(is_unsampled))
            else:
                weight = int(scale_weights(weights[is_unsampled]).sum())
            self._unsampled_weights[label_index] += weight


def _sample_open_rows(
    batch: RowBatch, label_index: int, flags: Flags, rows: Integers, is_dropped: NDArray[np.bool_]
) -> Integers:
    """Return which of one head's open `rows` are kept, and mark the others in its `flags`.

    Such a row is negative unless its interval has the event.
    """
    if batch.label_intervals is None:
        return rows
    has_events = decode_intervals(batch.label_intervals[rows, label_index]).has_events
    is_unsampled = is_dropped[rows] & ~has_events
    flags[rows[is_unsampled]] |= np.uint8(UNSAMPLED)
    return np.asarray(rows[~is_unsampled])
