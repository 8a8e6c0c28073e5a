"""The probability with which each head keeps a row if it is negative."""

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.negative_sampling import list_negative_rates
from scatterfit.core.rows import InputSummary


def list_rate_fields(training: ResolvedTraining) -> tuple[int, ...]:
    """Return the indices of the scalar fields that the rates depend on, in every row."""
    return ()


def compute_negative_rates(
    training: ResolvedTraining, summary: InputSummary, hashes: NDArray[np.uint32]
) -> NDArray[np.float32]:
    """Return rates in (0, 1] by row and label. A result with one row applies to all rows.

    `hashes` has one column for each of `list_rate_fields`. A rate must not depend on the label.
    """
    return np.array([list_negative_rates(training, summary)], np.float32)
