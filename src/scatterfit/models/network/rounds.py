"""The step sizes and the merge settings of each round. See journal/network-merge-rule.md."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import get_round_fraction, is_pilot_round
from scatterfit.kernels.arithmetic import compute_exp, compute_log
from scatterfit.kernels.decorators import kernel
from scatterfit.models.network.orthogonalization import GAIN_PER_ITERATION

WARMUP_STEP_COUNT = 200.0
MAX_WARMUP_FRACTION = 0.02
MAX_SHARD_WARMUP_FRACTION = 0.2
"""Of the steps of all shards, and of one shard. A warm-up of only a few steps can diverge."""
DECAY_FRACTION = 0.15
FINAL_DECAY = 0.02
LOCAL_DECAY_FRACTION = 0.005
OWNER_DECAY_FRACTION = 0.3
"""These replace `DECAY_FRACTION` for the table, if its owners decay the steps of frequent rows."""
DENSE_RATE_EXPONENT = 0.3
"""The dense step size grows with this power of the shard count, since the mean has less noise."""
MAX_MOMENTUM = 0.7
SETTLING_ROUND_COUNT = 4
"""A run of this many rounds ends before an overshoot decays, so it gets no momentum."""


class RoundPlan(NamedTuple):
    """A *step* is one minibatch of one shard. The step counts are those that the input predicts."""

    shard_count: int
    """The shards that have rows."""
    batch_size: int
    earlier_step_count: float
    step_count: float
    remaining_step_count: float
    """With the steps of this round."""
    warmup_step_count: float
    decay_step_count: float
    """Step sizes fall linearly over this many last steps."""
    dense_step_size: float
    momentum: float
    orthogonalization_count: int
    """The Newton-Schulz iterations on the step of a weight matrix."""
    negative_target: float = 0.0
    """The probability toward which type `deepfm` moves the prediction of a negative row."""
    frequent_step_scale: float = 1.0
    """The owner's factor on the step of a frequent hash bucket."""


def list_round_plans(training: ResolvedTraining, summary: InputSummary) -> list[RoundPlan]:
    assert training.batch_size
    assert training.dense_learning_rate
    epoch_step_count = max(summary.row_count, 1) / training.batch_size
    remaining_count = total_count = training.epoch_count * epoch_step_count
    earlier_count = 0.0
    plans = []
    for round_index in range(1, training.round_count + 1):
        shard_count = 1 if is_pilot_round(training, round_index) else training.shard_count
        step_count = float(get_round_fraction(training, round_index)) * epoch_step_count
        momentum = min(1 - 1 / math.sqrt(shard_count), MAX_MOMENTUM)
        momentum = min(momentum, max(0.0, 1 - SETTLING_ROUND_COUNT / training.round_count))
        warmup_count = min(WARMUP_STEP_COUNT, MAX_WARMUP_FRACTION * total_count)
        warmup_count = min(warmup_count, MAX_SHARD_WARMUP_FRACTION * total_count / shard_count)
        rate_scale = _compute_power(float(shard_count), DENSE_RATE_EXPONENT)
        plan = RoundPlan(
            shard_count=shard_count,
            batch_size=training.batch_size,
            earlier_step_count=earlier_count,
            step_count=step_count / shard_count,
            remaining_step_count=remaining_count / shard_count,
            warmup_step_count=warmup_count,
            decay_step_count=DECAY_FRACTION * total_count / shard_count,
            dense_step_size=training.dense_learning_rate * rate_scale,
            # A warm start must not inherit a velocity, and nothing corrects the last overshoot.
            momentum=momentum if 1 < round_index < training.round_count else 0.0,
            orthogonalization_count=_count_iterations(shard_count) if momentum else 0,
        )
        plans.append(plan)
        earlier_count += plan.step_count
        remaining_count -= step_count
    return plans


def move_decay_to_owners(plans: Sequence[RoundPlan]) -> list[RoundPlan]:
    """Return plans in which rare hash buckets take full steps until almost the last row.

    The decay removes the noise of parameters that have converged. For any other, it only discards
    the newest rows. See journal/sampling-quality.md.
    """

    def revise_plan(plan: RoundPlan) -> RoundPlan:
        total_count = plan.decay_step_count / DECAY_FRACTION
        remaining_fraction = (plan.remaining_step_count - plan.step_count / 2) / total_count
        dense_scale = min(max(remaining_fraction / DECAY_FRACTION, FINAL_DECAY), 1.0)
        owner_scale = min(max(remaining_fraction / OWNER_DECAY_FRACTION, FINAL_DECAY), 1.0)
        return plan._replace(
            decay_step_count=LOCAL_DECAY_FRACTION * total_count,
            dense_step_size=dense_scale * plan.dense_step_size,
            frequent_step_scale=owner_scale,
        )

    return list(map(revise_plan, plans))


@kernel
def compute_step_scale(plan: RoundPlan, step_index: float) -> float:
    """Return the factor on all step sizes of a task's step `step_index`, counted from 0."""
    warmup = (plan.earlier_step_count + step_index + 1) / plan.warmup_step_count
    decay = (plan.remaining_step_count - min(step_index, plan.step_count)) / plan.decay_step_count
    return min(warmup, 1.0) * min(max(decay, FINAL_DECAY), 1.0)


@kernel
def _count_iterations(shard_count: int) -> int:
    """Together, they multiply a small singular value by about the root of `shard_count`."""
    return int(compute_log(float(shard_count)) / 2 / compute_log(GAIN_PER_ITERATION) + 0.5)


@kernel
def _compute_power(base: float, exponent: float) -> float:
    """Unlike `**`, this does not depend on libm."""
    return compute_exp(exponent * compute_log(base))
