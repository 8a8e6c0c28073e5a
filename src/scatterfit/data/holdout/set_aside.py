"""The rows that a training task sets aside for the evaluation round, which decodes no input twice.

They are a function of the task's rows in their order, however those are divided into batches.
"""

import dataclasses
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.profile import InputProfile
from scatterfit.core.rows import RowBatch
from scatterfit.core.set_aside import SetAsidePlan, get_max_fingerprint_count
from scatterfit.core.statistics import LOSS_SCALE, MAX_RELATIVE_WEIGHT, Statistics
from scatterfit.data.batches import concatenate_batches, count_dropped_rows, select_rows
from scatterfit.data.features.columns import get_features
from scatterfit.data.holdout.overlap import EncodedSample, OverlapSample
from scatterfit.data.holdout.split import select_held_out
from scatterfit.data.profile.interface import ProfiledTask
from scatterfit.data.profile.members import TaskProfiler

_EncodedBatch = dict[str, tuple[str, tuple[int, ...], memoryview]]
"""The data type, the shape and the bytes of each array."""


class _EncodedRows(msgspec.Struct, array_like=True):
    round_index: int
    sample: _EncodedBatch
    holdout: _EncodedBatch
    overlap_sample: EncodedSample
    running_weights: bytes
    profile: InputProfile


@dataclasses.dataclass(frozen=True)
class SetAsideRows:
    """What one task has set aside. Rows are in training order, and None stands for no rows."""

    round_index: int
    sample: RowBatch | None
    """A sample of the rows that the task has trained on. Its weights make it uniform."""
    running_weights: NDArray[np.int64]
    """The relative weight of all trained rows and of the positive ones, times `LOSS_SCALE`: a
    pair up to each sampled row, and the task's totals. They are free of the sample's noise."""
    holdout: RowBatch | None
    """Rows of `data.holdout_fraction`, which no task has trained on."""
    overlap_sample: EncodedSample
    """Training rows for the comparison with a separate holdout."""
    profile: InputProfile


class RowSplitter:
    """Divides the rows of one attempt at the task that follows the rounds of `history`."""

    def __init__(
        self, plan: SetAsidePlan, data: DataConfig, shard_index: int, history: Sequence[Statistics]
    ) -> None:
        self._plan = plan
        self._features = get_features(data)
        self._holdout_fraction = data.holdout_fraction or 0.0
        self._shard_index = shard_index
        self._round_index = len(history) + 1
        # With one shard, this makes the sample independent of the number of rounds.
        self._row_index = sum(statistics.row_count for statistics in history)
        self._sample: list[RowBatch] = []
        self._running_weights: list[NDArray[np.int64]] = []
        self._total_weights = np.zeros((1, 2), np.int64)
        self._holdout: list[RowBatch] = []
        max_count = get_max_fingerprint_count(plan.shard_count)
        self._overlap_sample = OverlapSample(plan.fingerprint_fraction, max_count)
        self._profiler = TaskProfiler(ProfiledTask(data, plan, self._round_index, shard_index))
        self.is_first_epoch = self._round_index <= plan.round_count
        """Later epochs leave out the held-out rows again, and set nothing aside."""

    def split_batches(self, batches: Iterable[RowBatch]) -> Iterator[RowBatch]:
        """Yield the rows to train on."""
        return map(self.split_batch, batches)

    def split_batch(self, batch: RowBatch) -> RowBatch:
        """Return the rows to train on among the task's next rows."""
        if self._holdout_fraction:
            is_evaluated = select_held_out(batch, self._plan.evaluated_fraction)
            is_trained = ~select_held_out(batch, self._holdout_fraction)
            batch = dataclasses.replace(batch, split_hashes=None)
            if self.is_first_epoch:
                _append_rows(self._holdout, batch, np.flatnonzero(is_evaluated))
            batch = count_dropped_rows(select_rows(batch, np.flatnonzero(is_trained)), batch)
        if self.is_first_epoch:
            sampled_rows = self._add_sample(batch)
            self._sum_weights(batch, sampled_rows)
            self._profiler.add_rows(batch)
            self._overlap_sample.add_rows(batch, self._features)
        return batch

    def encode_rows(self) -> bytes:
        """Return what was set aside, for `decode_set_aside`."""
        overlap_sample = self._overlap_sample.encode_sample()
        sample, holdout = map(_encode_batches, (self._sample, self._holdout))
        weights = np.concatenate([*self._running_weights, self._total_weights]).tobytes()
        profile = self._profiler.get_profile()
        rows = _EncodedRows(self._round_index, sample, holdout, overlap_sample, weights, profile)
        return msgspec.msgpack.encode(rows)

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
        stride = self._plan.sample_stride
        start = self._row_index
        self._row_index += batch.row_count
        rows = self._choose_rows(start, self._row_index) - start
        if batch.weights is None:
            rows = rows[(rows >= 0) & (rows < batch.row_count)]
        else:
            indices = np.arange(batch.row_count)
            distances = (indices - rows[(start % stride + indices) // stride]) % stride
            ratios = batch.weights.astype(np.float64) / self._plan.mean_weight
            factors = np.floor(ratios).clip(1, stride).astype(np.float32)
            rows = np.flatnonzero(distances < factors)
            batch = dataclasses.replace(batch, weights=batch.weights / factors)
        _append_rows(self._sample, batch, rows)
        return rows

    def _choose_rows(self, start: int, end: int) -> NDArray[np.int64]:
        """Return a row of each stratum that the rows overlap. A fixed offset could alias."""
        stride = self._plan.sample_stride
        strata = np.arange(start // stride, -(-end // stride))
        if stride == 1:
            return strata
        offsets = [
            xxhash.xxh3_64_intdigest(stratum.to_bytes(8), self._shard_index) % stride
            for stratum in strata.tolist()
        ]
        return strata * stride + np.array(offsets, np.int64)


def decode_set_aside(data: Buffer) -> SetAsideRows:
    rows = msgspec.msgpack.decode(data, type=_EncodedRows)
    return SetAsideRows(
        rows.round_index,
        _decode_batch(rows.sample),
        np.frombuffer(rows.running_weights, np.int64).reshape(-1, 2),
        _decode_batch(rows.holdout),
        rows.overlap_sample,
        rows.profile,
    )


def _append_rows(batches: list[RowBatch], batch: RowBatch, rows: NDArray[np.int64]) -> None:
    if len(rows):
        batches.append(select_rows(batch, rows))


def _encode_batches(batches: Sequence[RowBatch]) -> _EncodedBatch:
    arrays = vars(concatenate_batches(batches)) if batches else {}
    return {
        name: (array.dtype.str, array.shape, array.ravel().view(np.uint8).data)
        for name, array in arrays.items()
        if isinstance(array, np.ndarray)
    }


def _decode_batch(encoded: _EncodedBatch) -> RowBatch | None:
    """The copies are aligned and writable, as the signatures of the kernels require."""
    arrays: dict[str, Any] = {
        name: np.frombuffer(data, dtype).reshape(shape).copy()
        for name, (dtype, shape, data) in encoded.items()
    }
    return RowBatch(**arrays) if arrays else None
