"""Predicts several labels, each with the predictor of a model that has only that head."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.models.embeddings.head_rows import get_tensor_prefix, remix_hashes
from scatterfit.models.interface.family import Predictor, Tensors


@dataclass(frozen=True)
class HeadsPredictor:
    """Implements `Predictor`, with one column per head if there are several."""

    heads: Mapping[int, Predictor]
    """By label index."""

    def iterate_predictions(self, batches: Iterable[RowBatch]) -> Iterator[NDArray[np.float64]]:
        for batch in batches:
            columns = [
                next(head.iterate_predictions([remix_hashes(replace(batch, label_index=index))]))
                for index, head in self.heads.items()
            ]
            yield np.column_stack(columns) if len(columns) > 1 else columns[0]


def select_head_tensors(tensors: Tensors, label_index: int) -> Tensors:
    """Return `tensors` with those of one head under the names of a model with a single label."""
    prefix = get_tensor_prefix(label_index)
    own = {name.removeprefix(prefix): tensors[name] for name in tensors if name.startswith(prefix)}
    return tensors | own | {"bias": tensors["bias"][label_index : label_index + 1]}
