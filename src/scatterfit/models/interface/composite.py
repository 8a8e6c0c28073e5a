"""The public model interface: a model is some arrays and a learner that changes them locally.

Each array has an `Exchange`, which encodes, sums and merges its changes: `TableExchange` for a
sparse table and `DenseExchange` for a dense tensor. `CompositeModel` turns them into the `Model`
that the protocol calls.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import accumulate, pairwise
from typing import Any, Protocol, cast

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.metrics import Metrics, ReliabilityBin
from scatterfit.core.model import Contribution, Replica, SliceState, WorkingSet
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.exchange.sparse_table import DELTA_POOL
from scatterfit.exchange.table import TableExchange
from scatterfit.kernels.arrays import Floats, compute_tensor_digest
from scatterfit.kernels.pages import move_bytes


class Exchange(Protocol):
    """The stateless steps of a round for one array. See `Model` and `Replica` for the contracts."""

    def sum_sections(
        self, slice_group_index: int, sections: Sequence[Buffer]
    ) -> Sequence[Buffer]: ...

    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, Buffer]: ...

    def load_slice(self, values: NDArray[Any], slice_index: int, parameters: Buffer, /) -> None: ...

    def apply_delta(self, values: NDArray[Any], slice_index: int, delta: Buffer, /) -> None: ...


class Learner(Protocol):
    """One copy of a model, which knows nothing of slices or deltas. Starts at version 0."""

    @property
    def arrays(self) -> Sequence[NDArray[Any]]:
        """The current version, one array per exchange. The exchanges advance them in place."""

    def train_shard(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> tuple[Sequence[Sequence[Buffer]], Statistics]:
        """Like `Replica.train_shard`, but return the sections of each exchange."""

    def evaluate_shard(self, batches: Iterable[RowBatch]) -> Buffer: ...

    def export_tensors(self) -> dict[str, NDArray[Any]]:
        """Return what a prediction needs, by name. The arrays are valid until the next call."""


class InterceptLearner(Learner, Protocol):
    """The learner of a model with an `intercept_name`, whose metrics are those of logits."""

    def compute_logits(self, batch: RowBatch) -> Floats:
        """Return those of the head of `batch.label_index`."""


@dataclass(frozen=True)
class CompositeReplica:
    """Implements `Replica`."""

    exchanges: Sequence[Exchange]
    learner: Learner
    intercept_name: str | None = None
    intercept_offsets: tuple[float, ...] = ()
    """Part of the export and the digest only. `LogitTotals.shift_logits` adds it to metrics."""

    def load_slice(self, slice_index: int, parameters: Buffer) -> None:
        for exchange, values, payload in self._distribute_payload(parameters):
            exchange.load_slice(values, slice_index, payload)

    def apply_delta(self, slice_index: int, delta: Buffer) -> None:
        for exchange, values, payload in self._distribute_payload(delta):
            exchange.apply_delta(values, slice_index, payload)

    def train_shard(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> Contribution:
        sections, statistics = self.learner.train_shard(batches, shard_index, history)
        return Contribution(_join_columns(sections), statistics)

    def evaluate_shard(self, batches: Iterable[RowBatch]) -> Buffer:
        return self.learner.evaluate_shard(batches)

    def compute_digest(self) -> str:
        return compute_tensor_digest(self.export_tensors())

    def export_tensors(self) -> dict[str, NDArray[Any]]:
        tensors = self.learner.export_tensors()
        if self.intercept_name and any(self.intercept_offsets):
            intercept = tensors[self.intercept_name] + np.array(self.intercept_offsets, np.float32)
            return tensors | {self.intercept_name: intercept}
        return tensors

    def _distribute_payload(self, data: Buffer) -> Iterable[tuple[Exchange, NDArray[Any], Buffer]]:
        payloads = split_payloads(data, len(self.exchanges))
        return zip(self.exchanges, self.learner.arrays, payloads, strict=True)


@dataclass(frozen=True)
class CompositeModel:
    """Implements `Model`. Each of its payloads joins one payload per exchange."""

    exchanges: Sequence[Exchange]
    create_learner: Callable[[], Learner]
    combine_evaluations: Callable[[Sequence[Buffer]], Metrics]
    combine_bins: Callable[[Sequence[Buffer]], tuple[ReliabilityBin, ...]]
    """Both take the results of `Learner.evaluate_shard`. Only probabilities have bins."""
    intercept_name: str | None = None
    """The exported tensor that is added to every logit. If set, the run's last step fits it."""

    def create_replica(self) -> CompositeReplica:
        return CompositeReplica(self.exchanges, self.create_learner(), self.intercept_name)

    def sum_sections(self, slice_group_index: int, sections: Sequence[Buffer]) -> Sequence[Buffer]:
        parts = [split_payloads(section, len(self.exchanges)) for section in sections]
        return _join_columns(
            exchange.sum_sections(slice_group_index, [payloads[index] for payloads in parts])
            for index, exchange in enumerate(self.exchanges)
        )

    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, Buffer]:
        count = len(self.exchanges)
        parts = [split_payloads(section, count) for section in sections]
        parents: Sequence[SliceState | None] = [None] * count
        if parent is not None:
            halves = (parent.parameters, parent.optimizer_state)
            parents = list(map(SliceState, *(split_payloads(half, count) for half in halves)))
        results = []
        for index, exchange in enumerate(self.exchanges):
            inputs = [payloads[index] for payloads in parts]
            state, delta = exchange.merge_slice(slice_index, parents[index], inputs, history)
            results.append((state.parameters, state.optimizer_state, delta))
        parameters, optimizer_states, deltas = zip(*results, strict=True)
        del results, state
        join = (
            join_table_payloads if isinstance(self.exchanges[0], TableExchange) else join_payloads
        )
        old_buffers = (parent.parameters, parent.optimizer_state) if parent else (None, None)
        joined_parameters = _replace_payloads(old_buffers[0], parameters, join)
        del parameters  # At most one of the two buffers exists twice at a time.
        joined_state = _replace_payloads(old_buffers[1], optimizer_states, join)
        return SliceState(joined_parameters, joined_state), _join_deltas(deltas)

    def compute_metrics(self, evaluations: Sequence[Buffer]) -> Metrics:
        return self.combine_evaluations(evaluations)

    def compute_reliability(self, evaluations: Sequence[Buffer]) -> tuple[ReliabilityBin, ...]:
        return self.combine_bins(evaluations)


def get_intercept_learner(replica: WorkingSet) -> InterceptLearner | None:
    """Return the learner of `replica`, or None if its model has no intercept to fit."""
    if isinstance(replica, CompositeReplica) and replica.intercept_name:
        return cast(InterceptLearner, replica.learner)
    return None


def apply_intercept(replica: Replica, fit: InterceptFit | None) -> Replica:
    """Return the final model. It shares its arrays with `replica`, the last version."""
    if fit is None:
        return replica
    assert isinstance(replica, CompositeReplica)
    return replace(replica, intercept_offsets=fit.offsets)


def join_payloads(payloads: Sequence[Buffer]) -> Buffer:
    """Return the uint64 sizes of all payloads but the last, then the payloads.

    A joined payload is writable, so the next merge overwrites a joined state instead of copying it.
    """
    return payloads[0] if len(payloads) == 1 else join_split_payloads([[item] for item in payloads])


def join_split_payloads(payloads: Sequence[Sequence[Buffer]]) -> Buffer:
    """Like `join_payloads` for the concatenation of each payload's parts, with a single copy."""
    sizes = np.array([sum(map(len, parts)) for parts in payloads[:-1]], np.uint64)
    arrays = (np.frombuffer(part, np.uint8) for parts in payloads for part in parts)
    return np.concatenate([sizes.view(np.uint8), *arrays]).data  # NumPy asks for huge pages.


def _join_deltas(deltas: Sequence[Buffer]) -> Buffer:
    """Like `join_payloads`, on pages that an earlier round has faulted in."""
    if len(deltas) == 1:
        return deltas[0]
    return DELTA_POOL.join_buffers([_encode_sizes(map(len, deltas[:-1])), *deltas])


def _encode_sizes(sizes: Iterable[int]) -> bytes:
    return np.fromiter(sizes, np.uint64).tobytes()


def join_table_payloads(payloads: Sequence[Buffer]) -> Buffer:
    """Like `join_payloads`, but consume the first payload, so that a slice never exists twice."""
    table = memoryview(payloads[0])
    if len(payloads) == 1 or table.readonly:
        return join_payloads(payloads)
    sizes = _encode_sizes(map(len, payloads[:-1]))
    rest = b"".join(payloads[1:])
    joined = np.empty(len(sizes) + len(table) + len(rest), np.uint8).data
    joined[: len(sizes)] = sizes
    joined[len(sizes) + len(table) :] = rest
    move_bytes(table, joined[len(sizes) :])
    return joined


def _replace_payloads(
    joined: Buffer | None, payloads: Sequence[Buffer], join: Callable[[Sequence[Buffer]], Buffer]
) -> Buffer:
    """Return `join(payloads)`, but reuse `joined` if it is writable and has the same sizes."""
    if joined is None or memoryview(joined).readonly:
        return join(payloads)
    targets = [np.frombuffer(part, np.uint8) for part in split_payloads(joined, len(payloads))]
    if list(map(len, targets)) != list(map(len, payloads)):
        return join(payloads)
    for target, payload in zip(targets, payloads, strict=True):
        if not np.may_share_memory(target, source := np.frombuffer(payload, np.uint8)):
            target[:] = source
    return joined


def split_payloads(data: Buffer, payload_count: int) -> list[Buffer]:
    """Return views of the payloads that `join_payloads` joined."""
    sizes = np.frombuffer(data, np.uint64, payload_count - 1)
    bounds = (*accumulate(sizes.tolist(), initial=sizes.nbytes), len(data))
    return [memoryview(data)[start:end] for start, end in pairwise(bounds)]


def _join_columns(rows: Iterable[Sequence[Buffer]]) -> list[Buffer]:
    return [join_payloads(column) for column in zip(*rows, strict=True)]
