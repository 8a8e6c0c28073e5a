"""The interface between the protocol and a model. Imports no kernel.

The protocol moves opaque bytes. A model has `grid.shard_count` slices. Round `r`, counted from 1,
turns version `r - 1` into version `r`. Version 0 is a function of the seed and is not stored.
"""

import functools
import operator
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Protocol, runtime_checkable

import msgspec

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch

KERNEL_VERSION = 5
"""Changes with every release that computes other bits, since a run cannot mix two."""
LAYOUT_VERSION = 1
"""Changes only if a release cannot use the last version of an earlier run: the bytes of a slice
or the hashes of features have another meaning. That breaks every warm-start chain."""
LOSS_SCALE = 2**24
MAX_RELATIVE_WEIGHT = 2**16
"""Keeps the `Statistics` of one batch within 64 bits."""


class Statistics(msgspec.Struct, frozen=True, omit_defaults=True):
    """Integer totals over the training rows of some shards in one round.

    The loss and the prediction of a row are multiplied by its relative weight
    (`models/row_weights.py`), so their means are these sums over `weight_sum`.
    """

    row_count: int = 0
    positive_count: int = 0
    scaled_loss_sum: int = 0
    """The loss of each row under a model that has not trained on it, times `LOSS_SCALE`."""
    skipped_row_count: int = 0
    """Malformed rows that the job tolerates. The caller of `train_shard` fills this in."""
    scaled_prediction_sum: int = 0
    """For types `fm` and `linear`: each row's predicted probability, times `LOSS_SCALE`."""
    label_bits: int = 0
    """For task `multiclass`: the result of `compute_label_bits`. Parts combine by bitwise OR."""
    # A section's header has a fixed size. So the stored names are short, and zeros are omitted:
    # no model has both of the preceding fields.
    weight_excess: int = msgspec.field(default=0, name="excess")
    """Each row's relative weight minus 1, times `LOSS_SCALE`. So it is 0 for unweighted rows."""
    positive_excess: int = msgspec.field(default=0, name="pos_excess")
    """The part of `weight_excess` that belongs to the positive rows."""
    filtered_row_count: int = msgspec.field(default=0, name="filtered")
    """The rows that `data.filter` dropped. The caller of `train_shard` fills this in."""
    large_loss_sum: float = msgspec.field(default=0, name="l")
    """For networks: the loss of the tasks for which `scaled_loss_sum` has too few bits."""

    @property
    def loss_sum(self) -> float:
        """The weighted sum of the rows' losses."""
        return self.scaled_loss_sum / LOSS_SCALE + self.large_loss_sum

    @property
    def weight_sum(self) -> float:
        """The sum of the relative weights, which is `row_count` for unweighted rows."""
        return (self.row_count * LOSS_SCALE + self.weight_excess) / LOSS_SCALE

    @property
    def positive_weight_sum(self) -> float:
        """The part of `weight_sum` that belongs to the positive rows."""
        return (self.positive_count * LOSS_SCALE + self.positive_excess) / LOSS_SCALE


def sum_statistics(parts: Iterable[Statistics]) -> Statistics:
    """Return the statistics of all rows of `parts`."""
    parts = list(parts)
    sums = Statistics(*map(sum, zip(*map(msgspec.structs.astuple, parts), strict=True)))
    label_bits = functools.reduce(operator.or_, (part.label_bits for part in parts), 0)
    return msgspec.structs.replace(sums, label_bits=label_bits)


class Metrics(msgspec.Struct, frozen=True):
    """Weighted holdout metrics. A metric that the holdout does not define is None."""

    log_loss: float | None = None
    normalized_entropy: float | None = None
    auc: float | None = None
    calibration: float | None = None
    """The mean prediction divided by the click rate."""
    accuracy: float | None = None
    """For task `multiclass`, which also has `log_loss`."""
    rmse: float | None = None
    """For task `regression`, like `mae` and `r2`."""
    mae: float | None = None
    r2: float | None = None


class ReliabilityBin(msgspec.Struct, frozen=True, array_like=True):
    """Holdout rows with similar predictions."""

    row_count: int
    positive_count: int
    mean_prediction: float
    """Weighted, like `positive_rate` and unlike the counts."""
    positive_rate: float | None = None
    """None in what release 0.1.0 stored, where it follows from the counts."""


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


class Replica(Protocol):
    """A full copy of one version. Used by one thread at a time."""

    def load_slice(self, slice_index: int, parameters: Buffer) -> None:
        """Overwrite a slice with `SliceState.parameters`."""

    def apply_delta(self, slice_index: int, delta: Buffer) -> None:
        """Advance a slice by one version, to exactly the `parameters` that its owner stored."""

    def train_shard(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> Contribution:
        """Train on `batches` and leave the replica unchanged, also if `batches` raises.

        `history` holds the totals of all earlier rounds. The result does not depend on how the
        rows are divided into batches. There may be no rows.
        """

    def evaluate_shard(self, batches: Iterable[RowBatch]) -> Buffer:
        """Return compact sums from which `Model.compute_metrics` derives the metrics."""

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
        """

    def compute_metrics(self, evaluations: Sequence[Buffer]) -> Metrics:
        """Combine the results of `Replica.evaluate_shard`, given in shard order."""
