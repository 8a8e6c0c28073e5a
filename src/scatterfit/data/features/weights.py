"""The values of the weight column."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def convert_weights(
    numbers: NDArray[np.floating[Any]],
) -> tuple[NDArray[np.float32], NDArray[np.bool_]]:
    """Return the weights, which are 1 where missing, and whether each is valid."""
    with np.errstate(over="ignore"):
        weights = np.where(np.isnan(numbers), 1, numbers).astype(np.float32)
    return weights, (weights >= 0) & np.isfinite(weights)
