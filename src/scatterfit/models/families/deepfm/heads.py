"""The network of one label, and its schedule. journal/heads.md has the measurements."""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.label_counts import compute_unweighted_rate
from scatterfit.core.negative_sampling import list_negative_rates
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import HEAD_SCALE, HeadSums, Statistics, sum_statistics
from scatterfit.data.batches import select_rows
from scatterfit.data.labels.intervals import mark_trained_intervals
from scatterfit.data.row_weights import get_row_indices
from scatterfit.exchange.dense import DenseExchange
from scatterfit.kernels.arrays import Floats
from scatterfit.models.delays.counts import DelayEstimator, DelayExchange, Exposures
from scatterfit.models.families.deepfm.dense_step import create_dense_state, store_layers
from scatterfit.models.families.deepfm.layers import Network, copy_aligned
from scatterfit.models.families.deepfm.training import train_batch
from scatterfit.models.families.fm.step_sizes import StepSettings, derive_step_settings
from scatterfit.models.families.fm.undo_log import UndoLog
from scatterfit.models.network.rounds import DECAY_FRACTION, RoundPlan

MIN_EARLY_DECAY = 0.2
"""A head's last rows are only estimated, so any rows after them must still be learned."""
MIN_WEIGHT_FACTOR = 0.05
"""Minibatches of rows that are discounted further would only shrink RMSProp's second moments."""
MIN_MISSING_POSITIVE_COUNT = 20
"""If this many positive rows are expected before the first one, the label starts late."""
LATE_LABEL_RATE_RATIO = 0.25
"""Until then, predictions move toward this fraction of the head's positive rate instead of 0."""

RowDistribution = Literal["spread", "last", "unknown"]
"""Whether every round has its share of a head's rows, or the last rounds have nearly all."""


@dataclass(frozen=True)
class HeadSpec:
    step_settings: StepSettings
    embedding_width: int
    distribution: RowDistribution
    plans: Sequence[RoundPlan]
    """Those of a model that has only this head's rows. They end with the head's last epoch."""
    parameter_exchange: DenseExchange
    moment_exchange: DenseExchange
    summary: InputSummary
    """That of this head's closed rows."""
    delay_exchange: DelayExchange | None = None
    """Only for a delayed label."""
    has_closed_rows: bool = True
    """A chain whose range ends before any window would never correct its delays, so it trains no
    open row."""


class Head:
    """The dense arrays of one version."""

    def __init__(self, spec: HeadSpec, initial_network: Network) -> None:
        self.spec = spec
        self.network = initial_network._replace(parameters=copy_aligned(initial_network.parameters))
        self.second_moments = np.zeros_like(initial_network.parameters)
        exchange = spec.delay_exchange
        self.delay_counts = np.zeros(exchange.shape.value_count if exchange else 0, np.float32)

    def create_estimator(self) -> DelayEstimator | None:
        exchange = self.spec.delay_exchange
        return DelayEstimator(exchange.shape, self.delay_counts) if exchange else None


class HeadTask:
    """Trains a copy of a head's dense arrays in the round of `plan`, if there is one."""

    def __init__(
        self, head: Head, history: Sequence[Statistics], step_settings: StepSettings
    ) -> None:
        """`history` has the totals of this head's rows."""
        self._head = head
        self._plan = plan_head_round(head.spec, history)
        self._earlier_totals = sum_statistics(history)
        self._step_settings = step_settings
        batch_size = head.spec.plans[0].batch_size
        self._dense = create_dense_state(head.network, head.second_moments, batch_size)
        self._delays = head.create_estimator()
        self._exposures: deque[Exposures | None] = deque()
        self._row_count = 0
        self.totals = Statistics()
        """An interval counts as the part of a closed row that it is worth."""

    def prepare_rows(self, batch: RowBatch) -> RowBatch:
        """Return the rows for a later `train_rows`, which gets them with the table's hashes."""
        exposures = None
        if self._plan and self._delays and batch.label_intervals is not None:
            batch = select_rows(batch, mark_trained_intervals(batch.label_intervals[:, 0]))
            if self._plan.dense_step_size:  # Later epochs would count each delay again.
                self._delays.count_rows(batch)
            factors = self._delays.discount_rows(batch, self._head.spec.has_closed_rows)
            weights = factors if batch.weights is None else factors * batch.weights
            batch = select_rows(replace(batch, weights=weights), factors >= MIN_WEIGHT_FACTOR)
            exposures = self._delays.compute_exposures(batch)
        self._exposures.append(exposures)
        return batch

    def train_rows(self, table: Floats, batch: RowBatch, log: UndoLog) -> Statistics:
        exposures = self._exposures.popleft()
        if self._plan is None or not batch.row_count:
            return Statistics()
        steps, row_index = self._step_settings, self._row_count
        width = self._head.spec.embedding_width
        plan = self._plan._replace(negative_target=self._choose_negative_target(batch))
        part = train_batch(self._dense, steps, plan, table, batch, row_index, log, width, exposures)
        self._row_count += batch.row_count
        self.totals = sum_statistics((self.totals, part))
        return part

    def _choose_negative_target(self, batch: RowBatch) -> float:
        """On one class, RMSProp drives the logits to where the merge finds no curvature.

        It would overshoot at the first positive rows. See journal/bugs/late-label-diverges.md.
        """
        summary = self._head.spec.summary
        totals = sum_statistics((self._earlier_totals, self.totals))
        task_row_count = int(get_row_indices(batch, self._row_count)[-1]) + 1
        row_count = self._earlier_totals.row_count + task_row_count
        expected_count = row_count * compute_unweighted_rate(summary)
        is_late = expected_count >= MIN_MISSING_POSITIVE_COUNT and not totals.positive_weight_sum
        # A run of kernel version 6 has no overlap, and must keep its bits.
        if not is_late or batch.labels.any() or summary.overlap is None:
            return 0.0
        rate = LATE_LABEL_RATE_RATIO * summary.positive_rate
        return rate / (rate + (1 - rate) * self._step_settings.negative_rate)

    def encode_sections(self, row_count: int) -> list[list[Buffer]]:
        """`row_count` is the shard's weight in the merge."""
        head, dense = self._head, self._dense
        store_layers(dense)
        return [
            head.spec.parameter_exchange.encode_sections(
                head.network.parameters, dense.network.parameters, row_count
            ),
            head.spec.moment_exchange.encode_sections(
                head.second_moments, dense.second_moments, row_count
            ),
        ]

    def encode_delays(self) -> list[list[Buffer]]:
        """Return the sections of the delay counts, if the head has any."""
        exchange = self._head.spec.delay_exchange
        if exchange is None or self._delays is None:
            return []
        return [exchange.encode_sections(self._head.delay_counts, self._delays.values, 1)]

    def compute_sums(self, unit_weight: float) -> HeadSums:
        """Return `totals` for weights in units of `unit_weight`, with a single rounding."""
        totals = self.totals
        scale = HEAD_SCALE * self._head.spec.step_settings.unit_weight / unit_weight
        sums = (totals.weight_sum, totals.positive_weight_sum, totals.loss_sum)
        return HeadSums(*(round(scale * value) for value in sums))


def derive_head_settings(
    training: ResolvedTraining, summary: InputSummary, label_index: int
) -> StepSettings:
    """Return the settings of one head's steps, with its own negative sampling rate."""
    settings = derive_step_settings(training, summary.select_head(label_index), is_pilot=True)
    return settings._replace(negative_rate=list_negative_rates(training, summary)[label_index])


def plan_head_round(spec: HeadSpec, history: Sequence[Statistics]) -> RoundPlan | None:
    """Return the plan of the round after `history`, which has the totals of this head's rows.

    Those may lie in a part of the input, as closed rows do. So the head's step sizes follow its own
    progress. They decay no later than those of the run, which the merge rule assumes. The
    result is None after the head's last epoch.
    """
    if len(history) >= len(spec.plans):
        return None
    plan = spec.plans[len(history)]
    if spec.distribution == "spread":
        return plan
    counts = [totals.row_count / plan.batch_size for totals in history]
    earlier_counts = (count / p.shard_count for count, p in zip(counts, spec.plans, strict=False))
    remaining_count = plan.decay_step_count / DECAY_FRACTION - math.fsum(counts) / plan.shard_count
    plan = plan._replace(earlier_step_count=math.fsum(earlier_counts))
    min_count = MIN_EARLY_DECAY * plan.decay_step_count
    if spec.distribution == "last":  # The run's remaining share says nothing about its rows.
        min_count *= len(history) + 1 < len(spec.plans)
        step_count = max(remaining_count - min_count, 0.0)
        return plan._replace(step_count=step_count, remaining_step_count=step_count + min_count)
    remaining_count = max(remaining_count, min_count + plan.step_count)
    return plan._replace(remaining_step_count=min(remaining_count, plan.remaining_step_count))
