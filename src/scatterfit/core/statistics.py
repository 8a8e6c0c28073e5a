"""The totals of training rows that each contribution and manifest has. Imports no kernel."""

import functools
import math
import operator
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import msgspec

LOSS_SCALE = 2**24
MAX_RELATIVE_WEIGHT = 2**16
"""Keeps the `Statistics` of one batch within 64 bits."""
HEAD_SCALE = 2**10
"""Lower than `LOSS_SCALE`, so that the sums of four heads fit in a section's header."""


class HeadSums(NamedTuple):
    """Weighted sums over the rows of one head, times `HEAD_SCALE`."""

    weight: int
    positive_weight: int
    loss: int


class Statistics(msgspec.Struct, frozen=True, omit_defaults=True):
    """Integer totals over the training rows of some shards in one round.

    The loss and the prediction of a row are multiplied by its relative weight
    (`data/row_weights.py`), so their means are these sums over `weight_sum`.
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
    heads: tuple[HeadSums, ...] = msgspec.field(default=(), name="h")
    """For several labels. The losses are then only in here."""
    untrained_row_count: int = msgspec.field(default=0, name="u")
    """The part of `row_count` that the first head has not trained on, as after negative sampling.
    A header may store the fields by position, so a new one comes last."""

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

    def select_head(self, label_index: int) -> "Statistics":
        """Return the totals of one head's rows. With weights, their counts are estimates."""
        if not self.heads:
            return self
        weight, positive, loss = (LOSS_SCALE // HEAD_SCALE * s for s in self.heads[label_index])
        rows_per_weight = self.row_count / (self.weight_sum or 1) / LOSS_SCALE
        row_count = round(weight * rows_per_weight)
        positive_count = round(positive * rows_per_weight)
        return Statistics(
            row_count,
            positive_count,
            loss,
            weight_excess=weight - row_count * LOSS_SCALE,
            positive_excess=positive - positive_count * LOSS_SCALE,
            filtered_row_count=self.filtered_row_count + self.row_count - row_count,
            run_task_count=self.run_task_count,
        )


_SUMMED_NAMES = sorted(set(Statistics.__struct_fields__) - {"label_bits", "heads"})
_get_summed_values = operator.attrgetter(*_SUMMED_NAMES)


def sum_statistics(parts: Iterable[Statistics]) -> Statistics:
    """Return the statistics of all rows of `parts`."""
    parts = list(parts)
    columns = zip(*map(_get_summed_values, parts), strict=True)
    sums: dict[str, Any] = dict(zip(_SUMMED_NAMES, map(sum, columns), strict=False))
    head_parts = zip(*(part.heads for part in parts if part.heads), strict=True)
    heads = tuple(HeadSums(*map(sum, zip(*head, strict=True))) for head in head_parts)
    label_bits = functools.reduce(operator.or_, (part.label_bits for part in parts), 0)
    return Statistics(**sums, label_bits=label_bits, heads=heads)


def select_head_history(history: Iterable[Statistics], label_index: int) -> list[Statistics]:
    """Return the totals of each round for the rows of one head."""
    return [totals.select_head(label_index) for totals in history]


def compute_late_entropy(history: Sequence[Statistics]) -> float | None:
    """Return the normalized progressive loss of the last rounds that hold a third of the rows.

    Each row is scored before it is trained on, so labels without signal give at least about 1.
    """
    total_row_count = sum_statistics(history).row_count
    late = Statistics()
    for statistics in reversed(history):
        if 3 * late.row_count < total_row_count:
            late = sum_statistics([late, statistics])
    if late.positive_weight_sum in (0, late.weight_sum):
        return None
    rate = late.positive_weight_sum / late.weight_sum
    entropy = -rate * math.log(rate) - (1 - rate) * math.log(1 - rate)
    return late.scaled_loss_sum / LOSS_SCALE / late.weight_sum / entropy
