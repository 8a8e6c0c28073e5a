"""The totals of training rows that each contribution and manifest has. Imports no kernel."""

import functools
import operator
from collections.abc import Iterable

import msgspec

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
    run_task_count: int = msgspec.field(default=0, name="r")
    """The tasks that have found a run of one label. The caller of `train_shard` fills this in."""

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
