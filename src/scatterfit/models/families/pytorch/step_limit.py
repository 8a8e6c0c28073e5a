"""Limits the embedding rate of a user's module by the measured slopes of its logit.

All embeddings of a row correct the same error, so their steps add up over the fields and over the
epochs, by an amount that depends on how the module pools them. See
journal/bugs/module-diverges-on-hundreds-of-fields.md.
"""

import math
from collections.abc import Sequence

import numpy as np
from torch import Tensor

from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.rows import InputSummary
from scatterfit.models.families.pytorch.type_settings import (
    DEFAULT_EMBEDDING_LEARNING_RATE,
    MAX_CONSTANT_RATE_FIELD_COUNT,
    NetworkSettings,
)

MAX_LOGIT_STEP = 2.0
"""The change of a row's logit by the first AdaGrad step of all its embeddings, in one epoch."""


def choose_max_logit_step(
    model: ModelConfig, training: ResolvedTraining, summary: InputSummary
) -> float | None:
    """Return None for no limit, which includes a job that has raised the rate."""
    is_raised = NetworkSettings.read(training).embedding_learning_rate > (
        DEFAULT_EMBEDDING_LEARNING_RATE
    )
    # A run of kernel version 6 has no overlap, and must keep its bits.
    if is_raised or model.task != "binary" or summary.overlap is None:
        return None
    # The epochs of counts only replace the steps that grouping has removed.
    step_count = max(training.epoch_count * min(summary.mean_weight / summary.unit_weight, 1), 1)
    if step_count == 1 and summary.total_field_count <= MAX_CONSTANT_RATE_FIELD_COUNT:
        return None
    return MAX_LOGIT_STEP / math.sqrt(step_count)


def compute_max_rate(
    max_logit_step: float, gradients: Sequence[Tensor | None], errors: Tensor | None
) -> float:
    """`gradients` are those of the tables for one minibatch, and `errors` that of its logits."""
    step_sum = 0.0
    for gradient in gradients:
        if gradient is not None and gradient.is_sparse:  # A dense one may include a penalty.
            rows = gradient._values().numpy()
            step_sum += float(np.sqrt(rows.shape[1] * np.square(rows).sum(axis=1)).sum())
    error_sum = 0.0 if errors is None else errors.abs().sum().item()
    return max_logit_step * error_sum / step_sum if error_sum and step_sum else math.inf
