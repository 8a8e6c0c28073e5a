"""The predictions of an exported `fm` or `linear` model."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.kernels.arrays import Floats
from scatterfit.models.evaluation.metrics import compute_probabilities
from scatterfit.models.families.fm.logits import compute_logits
from scatterfit.models.families.fm.shape import RowShape


@dataclass(frozen=True)
class HashedPredictor:
    """Implements `TablePredictor`."""

    parameters: Floats
    shape: RowShape
    bias: float

    def replace_table(self, table: Floats) -> "HashedPredictor":
        return replace(self, parameters=table)

    def iterate_predictions(self, batches: Iterable[RowBatch]) -> Iterator[NDArray[np.float64]]:
        for batch in batches:
            logits = compute_logits(self.parameters, self.shape, self.bias, batch)
            yield compute_probabilities(logits)
