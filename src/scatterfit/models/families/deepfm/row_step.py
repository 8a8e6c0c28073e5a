"""What a row's step on the table shares between all ranks. See journal/deepfm.md.

The steps of a minibatch's rows on a shared hash bucket would overshoot together. So each row's
error includes the first-order effect of the earlier rows' steps and of its own.
"""

from typing import NamedTuple

import numpy as np

from scatterfit.kernels.arithmetic import ONE
from scatterfit.kernels.arrays import Floats, allocate_aligned
from scatterfit.kernels.decorators import inline_kernel_without_refcounts
from scatterfit.kernels.vector import LANE_COUNT


class RowTerms(NamedTuple):
    error: np.float32
    curvature: np.float32
    """Both are weighted, and from the forward pass."""
    step_scale: np.float32


class StepScratch(NamedTuple):
    slopes: Floats
    """Per hash bucket of a row, the derivatives of the logit by its parameters."""
    pairs: Floats
    """Per hash bucket, one column for each parameter group. Row 0 has the sum of its squared
    slopes, and row 1 its accumulator and then its step size."""


def allocate_step_scratch(max_value_count: int, width: int) -> StepScratch:
    count = max_value_count + LANE_COUNT
    return StepScratch(allocate_aligned(count, width), allocate_aligned(2, 2 * count))


@inline_kernel_without_refcounts
def compute_implicit_error(
    terms: RowTerms, logit_change: np.float32, response: np.float32
) -> np.float32:
    """Return the row's linearized error after its own step.

    `logit_change` is that since the forward pass, and `response` the sum of step size times
    curvature over the row's parameters.
    """
    return np.float32((terms.error + terms.curvature * logit_change) / (ONE + response))
