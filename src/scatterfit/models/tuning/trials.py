"""One trial: the sequential learner with candidate settings, scored on rows that it has not seen.

The sample is divided into blocks in training order, and each block is scored before it is trained
on. Unlike the progressive loss, that gives no credit for memorizing the current session or hour.
"""

import math
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from scatterfit.config.model import ModelConfig, ResolvedTraining, TrainingConfig
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import sum_statistics
from scatterfit.data.batches import select_rows
from scatterfit.data.inspection.added_crosses import append_crosses
from scatterfit.data.row_weights import compute_relative_weights
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import compute_log, compute_loss, compute_probability
from scatterfit.kernels.arrays import Floats, view_read_only
from scatterfit.kernels.decorators import kernel
from scatterfit.models.evaluation.intercept import solve_offset
from scatterfit.models.families.fm.initialization import compute_bias
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.models.tuning.learners import LEARNER_TYPES, RoundLearner, TableLearner

BLOCK_COUNT = 10
FIRST_SCORED_BLOCK = 4
"""The loss of earlier blocks shows how fast a learner starts, and not where it ends."""
MIN_LEARNING_RATE = 0.0001

Cross = tuple[int, ...]
"""Indices of scalar fields."""


class Candidate(NamedTuple):
    crosses: tuple[Cross, ...] = ()
    linear_scale: float = 1.0
    factor_scale: float = 1.0
    """Both multiply the default learning rate, which depends on the number of crosses."""
    epoch_count: int = 1
    reduction: float = 1.0
    """Multiplies both scales, for rows on which they give a model worse than a constant."""


class Gain(NamedTuple):
    """A reduction of the weighted sum of the log loss."""

    total: float
    standard_error: float


class Trials:
    """Runs trials on `rows`, which are in training order. Thread-safe."""

    def __init__(
        self,
        model: ModelConfig,
        training: TrainingConfig,
        summary: InputSummary,
        rows: RowBatch,
        scored_row_count: int = 0,
    ) -> None:
        """With `scored_row_count`, the last block has that many rows, and no other is scored."""
        self._model = model
        self._training = replace(training, shard_count=1, round_count=None, epoch_count=1)
        self._summary = summary
        self.rows = rows
        self.weights = compute_relative_weights(rows, summary.unit_weight)
        self.offsets = [rows.row_count * index // BLOCK_COUNT for index in range(BLOCK_COUNT + 1)]
        self.first_scored_block = FIRST_SCORED_BLOCK
        if scored_row_count:
            self.first_scored_block = count = BLOCK_COUNT - 1
            end = rows.row_count - scored_row_count
            self.offsets[:-1] = [end * index // count for index in range(count + 1)]
        self._blocks = [select_rows(rows, slice(*bounds)) for bounds in pairwise(self.offsets)]

    def resolve_training(self, candidate: Candidate) -> ResolvedTraining:
        """Return the settings of a trial. A learning rate that the job sets is not scaled."""
        _, defaults = resolve_model(self._model, self._training, self._summarize(candidate))
        scales = {
            "linear_learning_rate": candidate.linear_scale * candidate.reduction,
            "factor_learning_rate": candidate.factor_scale * candidate.reduction,
        }
        rates = {
            key: max(round(scale * getattr(defaults, key), 4), MIN_LEARNING_RATE)
            for key, scale in scales.items()
            if getattr(self._training, key) is None
        }
        return replace(defaults, epoch_count=candidate.epoch_count, **rates)

    def compute_logits(self, candidate: Candidate) -> Floats | None:
        """Return each row's logit before its block was trained on, or None after a divergence.

        The last block is never trained on. After several epochs, only its logits are meaningful.
        """
        blocks = self._blocks[:-1] * candidate.epoch_count
        learner = self._create_learner(candidate, len(blocks))
        logits = []
        try:
            for index, block in enumerate(blocks):
                rows = append_crosses(block, candidate.crosses)
                if index < BLOCK_COUNT - 1:
                    logits.append(learner.compute_logits(rows))
                learner.train_block(rows)
            rows = append_crosses(self._blocks[-1], candidate.crosses)
            logits.append(learner.compute_logits(rows))
        except ModelError:
            return None
        return np.concatenate(logits)

    def measure_progressive_gain(self, candidate: Candidate) -> float:
        """Return the gain over a constant in the scored blocks of a candidate with one epoch.

        Each row is scored just before its own step, so the learner gets credit for following a
        drift and for values that occur in one block only.
        """
        learner = self._create_learner(candidate, BLOCK_COUNT - 1)
        blocks = (append_crosses(block, candidate.crosses) for block in self._blocks[:-1])
        history = list(map(learner.train_block, blocks))
        totals = sum_statistics(history[self.first_scored_block :])
        rate = self._summary.positive_rate
        negative_sum = totals.weight_sum - totals.positive_weight_sum
        log_likelihood = totals.positive_weight_sum * compute_log(rate)
        return -(log_likelihood + negative_sum * compute_log(1 - rate)) - totals.loss_sum

    def measure_gain(self, old: Floats, new: Floats, first_block: int) -> Gain:
        """Compare two results of `compute_logits` on the blocks from `first_block`."""
        start = self.offsets[first_block]
        arrays = (self.rows.labels, self.weights, old, new)
        return Gain(*_sum_differences(*(view_read_only(array[start:]) for array in arrays)))

    def measure_improvement(self, logits: Floats, first_block: int) -> float:
        """Return the gain of `logits` over a constant, or 0 if they are worse."""
        return max(self.compare_with_constant(logits, first_block).total, 0.0)

    def measure_centered_gain(self, logits: Floats, first_block: int) -> Gain:
        """Return the gain over a constant if each block has the mean prediction of that constant.

        Otherwise the last rows of the previous block decide that mean, unlike in a run.
        """
        logits = logits.copy()
        for start, end in pairwise(self.offsets[first_block:]):
            if (weights := self.weights[start:end]).any():
                offset = solve_offset(logits[start:end], weights, self._summary.positive_rate)
                logits[start:end] += np.float32(offset)
        return self.compare_with_constant(logits, first_block)

    def compare_with_constant(self, logits: Floats, first_block: int) -> Gain:
        constant = np.full_like(logits, compute_bias(self._summary.positive_rate))
        return self.measure_gain(constant, logits, first_block)

    def _create_learner(
        self, candidate: Candidate, round_count: int
    ) -> TableLearner | RoundLearner:
        summary = self._summarize(candidate)
        training = replace(self.resolve_training(candidate), round_count=round_count)
        model, _ = resolve_model(
            replace(self._model, parameter_count=None), self._training, summary
        )
        counts = (self._model.parameter_count, model.parameter_count)
        model = replace(model, parameter_count=min(filter(None, counts)))
        return LEARNER_TYPES[model.type](model, training, summary)

    def _summarize(self, candidate: Candidate) -> InputSummary:
        field_count = self._summary.field_count + len(candidate.crosses)
        return replace(self._summary, field_count=field_count, row_count=self.offsets[-2])


@kernel
def _sum_differences(
    labels: Floats, weights: Floats, old_logits: Floats, new_logits: Floats
) -> tuple[float, float]:
    total = 0.0
    square_sum = 0.0
    for row in range(len(labels)):
        old_loss = compute_loss(compute_probability(np.float64(old_logits[row])), labels[row])
        new_loss = compute_loss(compute_probability(np.float64(new_logits[row])), labels[row])
        difference = weights[row] * (old_loss - new_loss)
        total += difference
        square_sum += difference * difference
    return total, math.sqrt(square_sum)
