"""Evaluates a user's loss function for the divergence guard."""

import math
from collections.abc import Iterable
from dataclasses import replace

import numpy as np
import torch

from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.data.row_weights import compute_relative_weights
from scatterfit.errors import ModelError
from scatterfit.kernels.arrays import Floats
from scatterfit.models.evaluation.sample_loss import CustomLoss
from scatterfit.models.families.fm.initialization import compute_bias
from scatterfit.models.families.pytorch.global_state import apply_settings
from scatterfit.models.families.pytorch.network import Network
from scatterfit.models.families.pytorch.user_code import translate_errors


def compare_losses(
    trained: Network, untrained: Network, rows: RowBatch, summary: InputSummary, batch_size: int
) -> CustomLoss:
    """Return the losses of both networks and of a constant output on `rows`."""
    task = trained.config.task
    constants = [
        (_fill_constant(outputs, task, rows, summary), batch)
        for outputs, batch in trained.iterate_outputs([rows], batch_size)
    ]
    constant_loss = _average_loss(trained, constants, summary)
    if task == "regression":
        # Rows whose labels have not arrived yet make the constant look better than it is.
        shift = math.fsum(rows.labels.tolist()) / rows.row_count - summary.positive_rate
        label = summary.positive_rate + math.sqrt(summary.label_variance + shift * shift)
        typical = (
            (outputs, replace(batch, labels=np.full_like(batch.labels, label)))
            for outputs, batch in constants
        )
        constant_loss = max(constant_loss, _average_loss(trained, typical, summary))
    return CustomLoss(
        final=_average_loss(trained, trained.iterate_outputs([rows], batch_size), summary),
        initial=_average_loss(untrained, untrained.iterate_outputs([rows], batch_size), summary),
        constant=constant_loss,
        task=task,
    )


def _fill_constant(outputs: Floats, task: str, rows: RowBatch, summary: InputSummary) -> Floats:
    if task == "multiclass":
        counts = 1 + np.bincount(rows.labels.astype(np.int64), minlength=outputs.shape[1])
        return np.full_like(outputs, np.log(counts / counts.sum()))
    mean_label = summary.positive_rate
    return np.full_like(outputs, compute_bias(mean_label) if task == "binary" else mean_label)


def _average_loss(
    network: Network, batches: Iterable[tuple[Floats, RowBatch]], summary: InputSummary
) -> float:
    """Return infinity if the loss is not defined for these outputs."""
    loss_sum = 0.0
    weight_sum = 0.0
    try:
        for outputs, batch in batches:
            weights = compute_relative_weights(batch, summary.unit_weight)
            with apply_settings(network.settings), translate_errors("computing the loss"):
                loss = network.compute_loss(torch.tensor(outputs), batch, weights)
            loss_sum += batch.row_count * loss.item()
            weight_sum += float(weights.sum())
    except ModelError:
        return math.inf
    return loss_sum / weight_sum if weight_sum else 0.0
