"""The interface between the protocol and a model. Imports no kernel.

The protocol moves opaque bytes. A model has `grid.shard_count` slices. Round `r`, counted from 1,
turns version `r - 1` into version `r`. Version 0 is a function of the seed and is not stored.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Protocol, runtime_checkable

from scatterfit.core.buffers import Buffer
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.metrics import Metrics, ReliabilityBin
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics


@runtime_checkable
class ProbabilisticModel(Protocol):
    """A `Model` that predicts probabilities."""

    def compute_reliability(self, evaluations: Sequence[Buffer]) -> tuple[ReliabilityBin, ...]:
        """Return the bins of a reliability diagram, from the input of `compute_metrics`."""


@dataclass(frozen=True)
class Contribution:
    sections: Sequence[Buffer]
    """One per slice group of the grid."""
    statistics: Statistics


@dataclass(frozen=True)
class SliceState:
    """One slice of one version."""

    parameters: Buffer
    """What every replica holds."""
    optimizer_state: Buffer
    """What only the slice's owner needs, such as momentum and quantization residuals."""


class WorkingSet(Protocol):
    """The part of one version that some rows use. Used by one thread at a time."""

    def train_shard(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> Contribution:
        """Train on `batches` and leave the replica unchanged, also if `batches` raises.

        `history` holds the totals of all earlier rounds. The result does not depend on how the
        rows are divided into batches. There may be no rows.
        """

    def evaluate_shard(self, batches: Iterable[RowBatch]) -> Buffer:
        """Return compact sums from which `Model.compute_metrics` derives the metrics."""


class Replica(WorkingSet, Protocol):
    """A full copy of one version, which accepts any rows."""

    def load_slice(self, slice_index: int, parameters: Buffer) -> None:
        """Overwrite a slice with `SliceState.parameters`."""

    def apply_delta(self, slice_index: int, delta: Buffer) -> None:
        """Advance a slice by one version, to exactly the `parameters` that its owner stored."""

    def compute_digest(self) -> str:
        """Return a digest of the parameter values only."""


class Model(Protocol):
    """The stateless, thread-safe steps of a round. A reproducible failure is a `ModelError`."""

    def create_replica(self) -> Replica:
        """Return version 0."""

    def sum_sections(self, slice_group_index: int, sections: Sequence[Buffer]) -> Sequence[Buffer]:
        """Sum the sections of one shard group and return one partial sum per slice of the group."""

    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, Buffer]:
        """Return the next state of a slice and the delta that leads to it.

        `parent` is None for version 0. `sections` are partial sums if the grid has two levels and
        contribution sections otherwise. `history` ends with the totals of this round.

        The call consumes `parent`: it may overwrite its writable buffers, also if it raises.
        The delta determines every changed parameter, so a chain of the deltas' digests identifies
        a slice's parameters without a pass over them.
        """

    def compute_metrics(self, evaluations: Sequence[Buffer]) -> Metrics:
        """Combine the results of `Replica.evaluate_shard`, given in shard order."""


@runtime_checkable
class WorkingSetModel(Model, Protocol):
    """A `Model` that needs no replica, and computes the same bits without one.

    A *request* lists keys, which are rows of the table. A *response* has the keys of a request,
    their values, and the dense parameters of the same slices.
    """

    def list_keys(self, batches: Iterable[RowBatch]) -> Sequence[Buffer]:
        """Return one request per slice group for the keys that `batches` use. Keeps no batch."""

    def unite_requests(
        self, slice_group_index: int, requests: Sequence[Buffer]
    ) -> Sequence[Buffer]:
        """Return the union of `requests` to one slice group, as one request per slice of it."""

    def gather_rows(
        self, slice_index: int, parameters: Buffer | None, requests: Sequence[Buffer]
    ) -> Sequence[Buffer]:
        """Return the response to each request to one slice. None shares memory with `parameters`.

        `parameters` is `SliceState.parameters`, or None for version 0. `requests` come from
        `unite_requests`, or from `list_keys` if the grid has one level.
        """

    def split_responses(
        self, slice_group_index: int, responses: Sequence[Buffer], requests: Sequence[Buffer]
    ) -> Sequence[Buffer]:
        """Return the response to each of `requests`, given each slice's response to their union."""

    def create_working_set(self, responses: Sequence[Buffer]) -> WorkingSet:
        """`responses` cover all slices in order: one per slice group, or one per slice.

        The working set raises `ModelError` for a row with a key that `responses` lack.
        """

    def pack_state(self, slice_index: int, state: SliceState) -> SliceState:
        """Return `state` without the rows that are still initial, if that halves its size.

        The result may share memory with `state`. Every method accepts it in place of `state`.
        """

    def summarize_slice(self, slice_index: int, parameters: Buffer) -> Buffer:
        """Return what `compute_digest` needs of a slice. It omits the rows of a large table."""

    def compute_digest(self, summaries: Sequence[Buffer], intercept: InterceptFit | None) -> str:
        """Return `Replica.compute_digest` of the version with these slices and this intercept."""
