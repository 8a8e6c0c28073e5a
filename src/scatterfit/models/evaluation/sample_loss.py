"""The last version's loss on a sample of its last training rows, for the divergence guard."""

import math
from collections.abc import Sequence
from itertools import compress
from typing import Protocol, runtime_checkable

import msgspec

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.model import WorkingSet
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import count_rounds
from scatterfit.core.statistics import Statistics, select_head_history, sum_statistics
from scatterfit.data.batches import concatenate_batches
from scatterfit.models.evaluation.logit_sums import select_head_sums
from scatterfit.models.interface.composite import (
    CompositeReplica,
)


class CustomLoss(msgspec.Struct, frozen=True, array_like=True):
    """The weighted means of the loss function that a user's module is trained with."""

    final: float
    initial: float
    """Of the untrained module."""
    constant: float
    task: str


class SampleLoss(msgspec.Struct, frozen=True, array_like=True):
    """The last version's result on one shard's sample of training rows."""

    sums: bytes
    row_count: int
    weight_sum: float
    positive_weight_sum: float
    max_weight: float
    custom: CustomLoss | None = None


@runtime_checkable
class CustomLossLearner(Protocol):
    """A `Learner` whose loss function need not be the log loss."""

    def measure_custom_loss(self, rows: RowBatch) -> CustomLoss | None: ...


def select_checked_head(
    history: Sequence[Statistics], training: ResolvedTraining, label_index: int
) -> tuple[list[Statistics], ResolvedTraining]:
    """Return one head's history, and a `training` that checks as many of its rows as of all."""
    head_history = select_head_history(history, label_index)
    ratio = sum_statistics(history).row_count / (sum_statistics(head_history).row_count or 1)
    fraction = min(1.0, (training.divergence_check_fraction or 0) * ratio)
    return head_history, msgspec.structs.replace(training, divergence_check_fraction=fraction)


def find_first_checked_round(history: Sequence[Statistics], training: ResolvedTraining) -> int:
    """Return the first of the last rounds of epoch 1 that have `divergence_check_fraction` of it.

    If the check is disabled, that is the round after the epoch.
    """
    row_counts = [totals.row_count for totals in history[: count_rounds(training, 1)]]
    remaining_count = (training.divergence_check_fraction or 0) * sum(row_counts)
    while row_counts and remaining_count > 0:
        remaining_count -= row_counts.pop()
    return len(row_counts) + 1


def measure_sample_loss(replica: WorkingSet, batches: Sequence[RowBatch]) -> SampleLoss:
    """Evaluate one or more batches of one head's training rows."""
    rows = concatenate_batches(batches)
    weights = [1.0] * rows.row_count if rows.weights is None else rows.weights.tolist()
    learner = replica.learner if isinstance(replica, CompositeReplica) else None
    (sums,) = select_head_sums([replica.evaluate_shard([rows])], rows.label_index)
    return SampleLoss(
        bytes(sums),
        rows.row_count,
        math.fsum(weights),
        math.fsum(compress(weights, rows.labels.tolist())),
        max(weights),
        learner.measure_custom_loss(rows) if isinstance(learner, CustomLossLearner) else None,
    )
