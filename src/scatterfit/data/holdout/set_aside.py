"""The rows that a training task sets aside for the evaluation round, which decodes no input twice.

They are a function of the task's rows in their order, however those are divided into batches.
"""

import dataclasses
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.profile import InputProfile
from scatterfit.core.rows import RowBatch
from scatterfit.core.set_aside import SetAsidePlan, get_max_fingerprint_count
from scatterfit.core.statistics import Statistics
from scatterfit.data.batches import (
    assemble_hashes,
    concatenate_batches,
    count_dropped_rows,
    select_rows,
)
from scatterfit.data.features.columns import get_features
from scatterfit.data.holdout.overlap import EncodedSample, OverlapSample
from scatterfit.data.holdout.split import select_held_out
from scatterfit.data.holdout.training_sample import HeadSample, HeadSampler
from scatterfit.data.profile.interface import ProfiledTask
from scatterfit.data.profile.lookups import check_requested
from scatterfit.data.profile.members import TaskProfiler

_EncodedBatch = dict[str, tuple[str, tuple[int, ...], memoryview]]
"""The data type, the shape and the bytes of each array."""


class EncodedSetAside(NamedTuple):
    """One of `RowBatch.observations`: the result of the `RowSplitter` in a task's reader."""

    payload: bytes


class _EncodedRows(msgspec.Struct, array_like=True):
    round_index: int
    samples: list[tuple[_EncodedBatch, bytes]]
    holdout: _EncodedBatch
    overlap_sample: EncodedSample
    profile: InputProfile
    probes: list[dict[int, bytes]] = []


@dataclasses.dataclass(frozen=True)
class SetAsideRows:
    """What one task has set aside. Rows are in training order, and None stands for no rows."""

    round_index: int
    samples: list[HeadSample]
    """For each label, a sample of the rows that the task has trained on."""
    holdout: RowBatch | None
    """Rows of `data.holdout_fraction`, which no task has trained on."""
    overlap_sample: EncodedSample
    """Training rows for the comparison with a separate holdout."""
    profile: InputProfile
    probes: Sequence[dict[int, RowBatch]] = ()
    """Only of a run's first task: the `LevelHistory.probes` of each label."""

    def list_batches(self) -> list[RowBatch]:
        """Return all rows that the evaluation scores."""
        probes = (rows for head in self.probes for rows in head.values())
        return list(filter(None, (*(head.rows for head in self.samples), self.holdout, *probes)))


class RowSplitter:
    """Divides the rows of one attempt at the task that follows the rounds of `history`.

    With negative sampling, the reader has divided them already, and this passes on its result.
    """

    def __init__(
        self,
        plan: SetAsidePlan,
        data: DataConfig,
        shard_index: int,
        history: Sequence[Statistics],
        round_index: int | None = None,
    ) -> None:
        """A reader runs ahead of the rounds, and so passes `round_index` instead of `history`."""
        self._plan = plan
        self._features = get_features(data)
        self._holdout_fraction = data.holdout_fraction or 0.0
        self._shard_index = shard_index
        self._round_index = round_index or len(history) + 1
        self._samplers = []
        for label_index in range(len(data.label_names)):
            row_index = sum(totals.select_head(label_index).row_count for totals in history)
            self._samplers.append(HeadSampler(plan, label_index, shard_index, row_index))
        self._encoded: EncodedSetAside | None = None
        self._holdout: list[RowBatch] = []
        max_count = get_max_fingerprint_count(plan.shard_count)
        self._overlap_sample = OverlapSample(plan.fingerprint_fraction, max_count)
        self._profiler = TaskProfiler(ProfiledTask(data, plan, self._round_index, shard_index))
        self.is_first_epoch = self._round_index <= plan.round_count
        """Later epochs leave out the held-out rows again, and set nothing aside."""

    def split_batches(self, batches: Iterable[RowBatch]) -> Iterator[RowBatch]:
        """Yield the rows to train on."""
        return map(self.split_batch, batches)

    def split_batch(
        self, batch: RowBatch, sample_batch: Callable[[RowBatch], RowBatch] | None = None
    ) -> RowBatch:
        """Return the rows to train on among the task's next rows, after `sample_batch`."""
        if batch.negative_rates is not None:
            encoded = (item for item in batch.observations if isinstance(item, EncodedSetAside))
            self._encoded = next(encoded, self._encoded)
            return batch
        if self._holdout_fraction:
            is_evaluated = select_held_out(batch, self._plan.evaluated_fraction)
            is_trained = ~select_held_out(batch, self._holdout_fraction)
            batch = dataclasses.replace(batch, split_hashes=None, value_hashes=None)
            if self.is_first_epoch:
                _append_rows(self._holdout, batch, np.flatnonzero(is_evaluated))
            batch = count_dropped_rows(select_rows(batch, np.flatnonzero(is_trained)), batch)
        sampled = sample_batch(batch) if sample_batch else batch
        check_requested(sampled)
        if self.is_first_epoch:
            for sampler in self._samplers:
                sampler.add_rows(batch)
            self._profiler.add_rows(batch, sampled)
            self._overlap_sample.add_rows(batch, self._features, self._plan.overlap_stride)
        return sampled

    def encode_rows(self) -> bytes:
        """Return what was set aside, for `decode_set_aside`."""
        if self._encoded is not None:
            return self._encoded.payload
        overlap_sample = self._overlap_sample.encode_sample()
        samples = [
            (_encode_batch(rows), weights.tobytes())
            for rows, weights in map(HeadSampler.get_sample, self._samplers)
        ]
        holdout = _encode_batch(concatenate_batches(self._holdout) if self._holdout else None)
        profile = self._profiler.get_profile()
        rows = _EncodedRows(self._round_index, samples, holdout, overlap_sample, profile)
        if (self._round_index, self._shard_index) == (1, 0):
            rows.probes = [history.probes for history in self._plan.level_histories]
        return msgspec.msgpack.encode(rows)


def decode_set_aside(data: Buffer) -> SetAsideRows:
    rows = msgspec.msgpack.decode(data, type=_EncodedRows)
    return SetAsideRows(
        rows.round_index,
        [_decode_sample(*sample, index) for index, sample in enumerate(rows.samples)],
        _decode_batch(rows.holdout),
        rows.overlap_sample,
        rows.profile,
        [
            {weekday: unpack_batch(data, index) for weekday, data in probes.items()}
            for index, probes in enumerate(rows.probes)
        ],
    )


def pack_batch(batch: RowBatch) -> bytes:
    """Return the arrays that a model reads, for `unpack_batch`."""
    batch = dataclasses.replace(batch, times=None, row_keys=None)
    return msgspec.msgpack.encode(_encode_batch(batch))


def unpack_batch(data: bytes, label_index: int = 0) -> RowBatch:
    batch = _decode_batch(msgspec.msgpack.decode(data, type=_EncodedBatch), label_index)
    assert batch is not None
    return batch


def _append_rows(batches: list[RowBatch], batch: RowBatch, rows: NDArray[np.int64]) -> None:
    if len(rows):
        batches.append(assemble_hashes(select_rows(batch, rows)))


def _encode_batch(batch: RowBatch | None) -> _EncodedBatch:
    arrays = vars(batch) if batch else {}
    if batch:
        check_requested(batch)
    return {
        name: (array.dtype.str, array.shape, array.ravel().view(np.uint8).data)
        for name, array in arrays.items()
        if isinstance(array, np.ndarray) and name not in ("positions", "lookup_flags")
    }


def _decode_sample(rows: _EncodedBatch, weights: bytes, label_index: int) -> HeadSample:
    running_weights = np.frombuffer(weights, np.int64).reshape(-1, 2)
    return HeadSample(_decode_batch(rows, label_index), running_weights)


def _decode_batch(encoded: _EncodedBatch, label_index: int = 0) -> RowBatch | None:
    """The copies are aligned and writable, as the signatures of the kernels require."""
    arrays: dict[str, Any] = {
        name: np.frombuffer(data, dtype).reshape(shape).copy()
        for name, (dtype, shape, data) in encoded.items()
    }
    return RowBatch(**arrays, label_index=label_index) if arrays else None
