"""The statistics of the predictions that training made for rows before it learned from them."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.core.statistics import LOSS_SCALE, Statistics
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import compute_loss
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel

Predictions = NDArray[np.float64]


def create_divergence_error() -> ModelError:
    return ModelError("training diverged to a non-finite logit; lower the learning rates")


def add_progressive_sums(
    counts: Statistics,
    labels: Floats,
    weights: Floats,
    negative_rates: Floats,
    predictions: Predictions,
) -> Statistics:
    """Return `counts` with both sums. A sampled negative row also stands for the dropped ones."""
    loss, prediction = _sum_rows(labels, weights, negative_rates, predictions)
    return msgspec.structs.replace(counts, scaled_loss_sum=loss, scaled_prediction_sum=prediction)


@kernel
def _sum_rows(
    labels: Floats, weights: Floats, negative_rates: Floats, predictions: Predictions
) -> tuple[int, int]:
    """Each term is rounded, so the sums do not depend on how the rows are divided into batches."""
    losses, weighted_predictions = np.empty(len(labels)), np.empty(len(labels))
    for row in range(len(labels)):  # AVX2 vectorizes this loop, but no conversion to int64.
        label, weight, prediction = labels[row], weights[row], predictions[row]
        negative_rate = np.float64(negative_rates[row])
        rate = 1.0 if label else negative_rate
        losses[row] = weight * compute_loss(prediction, label) / rate * LOSS_SCALE
        weighted_predictions[row] = weight * prediction / rate * LOSS_SCALE
    loss_sum = prediction_sum = 0
    for row in range(len(labels)):
        loss_sum += int(losses[row] + 0.5)
        prediction_sum += int(weighted_predictions[row] + 0.5)
    return loss_sum, prediction_sum
