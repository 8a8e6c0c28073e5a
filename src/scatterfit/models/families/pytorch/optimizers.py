"""The local steps: row-wise AdaGrad for embedding tables, and Adam for dense parameters."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from scatterfit.kernels.arithmetic import prefetch_row
from scatterfit.kernels.arrays import Floats, Indices, allocate_rows
from scatterfit.kernels.decorators import kernel

FIRST_MOMENT_DECAY = 0.9
SECOND_MOMENT_DECAY = 0.99
EPSILON = 1e-8
MIN_NORMAL_MOMENT = 1e-30
"""Smaller moments become 0, since arithmetic on subnormal numbers is slow on some CPUs."""
PREFETCH_DISTANCE = 32
TOUCHED = -1


class TableOptimizer:
    """Trains `parameter`, a working copy of a table. A table's last column is its accumulator."""

    def __init__(self, parameter: Tensor) -> None:
        self._weights = allocate_rows(*parameter.shape)
        parameter.data = torch.from_numpy(self._weights)
        self._state = allocate_rows(len(parameter), 2)
        # 0 for an untouched row, TOUCHED between steps, and 1 plus a gradient index within a step.
        self._markers = self._state.view(np.int32)

    def load_table(self, table: Floats) -> None:
        """Overwrite the working copy, and mark all rows as untouched."""
        _load_table(table, self._weights, self._state)

    def apply_gradient(self, gradient: Tensor, scale: float, learning_rate: float) -> None:
        """Take one step on `scale * gradient`, which is dense if the module reads the weight."""
        if not gradient.is_sparse:
            gradient = gradient.to_sparse(1)
        indices = np.ascontiguousarray(gradient._indices().numpy()[0])
        rows = np.ascontiguousarray(gradient._values().numpy())
        state = (self._weights, self._state, self._markers)
        _apply_adagrad(*state, indices, rows, np.float32(scale), np.float32(learning_rate))

    def read_touched_rows(self) -> tuple[Indices, Floats]:
        """Return the ascending indices of the touched rows, and their values."""
        indices = np.flatnonzero(self._markers[:, 1] != 0)
        columns = (self._weights.take(indices, axis=0), self._state.take(indices, axis=0)[:, :1])
        return indices.astype(np.uint32), np.hstack(columns)


class DenseOptimizer:
    """Adam for one task. The second moments belong to the version, and the first start at 0."""

    def __init__(self, parameters: list[Tensor], second_moments: Floats) -> None:
        self.second_moments = np.maximum(second_moments, 0)
        """One per parameter value, then the denominator of their bias correction."""
        self._first_moments = np.zeros_like(second_moments)
        self._parameters = [parameter.detach().numpy().reshape(-1) for parameter in parameters]

    def apply_gradients(self, gradients: list[Tensor | None], learning_rate: float) -> None:
        first = self._first_moments
        second = self.second_moments
        start = 0
        first[-1] += (1 - FIRST_MOMENT_DECAY) * (1 - first[-1])
        second[-1] += (1 - SECOND_MOMENT_DECAY) * (1 - second[-1])
        step = np.float32(learning_rate * np.sqrt(second[-1]) / first[-1])
        for values, gradient in zip(self._parameters, gradients, strict=True):
            if gradient is not None:
                flat_gradient = np.ascontiguousarray(gradient.to_dense().numpy()).reshape(-1)
                _apply_adam(values, flat_gradient, first[start:], second[start:], step)
            start += len(values)


@kernel
def _load_table(table: Floats, weights: Floats, state: Floats) -> None:
    width = weights.shape[1]
    for row in range(len(table)):
        for column in range(width):
            weights[row, column] = table[row, column]
        state[row, 0] = table[row, width]
        state[row, 1] = 0


@kernel
def _apply_adagrad(
    weights: Floats,
    state: Floats,
    markers: NDArray[np.int32],
    indices: NDArray[np.int64],
    gradients: Floats,
    scale: np.float32,
    learning_rate: np.float32,
) -> None:
    """Sum the gradients of each row in order, then step once per row."""
    width = weights.shape[1]
    row_count = 0
    rows = np.empty_like(indices)
    sums = np.empty_like(gradients)
    for entry in range(len(indices)):
        prefetch_row(state, indices[min(entry + PREFETCH_DISTANCE, len(indices) - 1)])
        row = np.uint64(indices[entry])
        if markers[row, 1] <= 0:
            rows[row_count] = row
            for column in range(width):
                sums[row_count, column] = gradients[entry, column]
            markers[row, 1] = row_count = row_count + 1
        else:
            index = np.uint64(markers[row, 1] - 1)
            for column in range(width):
                sums[index, column] += gradients[entry, column]
    for entry in range(row_count):
        row = np.uint64(rows[entry])
        square_sum = np.float32(0)
        for column in range(width):
            square_sum += sums[entry, column] * sums[entry, column]
        state[row, 0] += square_sum * scale * scale / np.float32(width)
        markers[row, 1] = TOUCHED
        step = learning_rate * scale / np.sqrt(state[row, 0])
        for column in range(width):
            weights[row, column] -= step * sums[entry, column]


@kernel
def _apply_adam(
    values: Floats, gradient: Floats, first: Floats, second: Floats, step: np.float32
) -> None:
    zero = np.float32(0)
    limit = np.float32(MIN_NORMAL_MOMENT)
    for index in range(len(values)):
        slope = gradient[index]
        mean = first[index] + np.float32(1 - FIRST_MOMENT_DECAY) * (slope - first[index])
        square = second[index] + np.float32(1 - SECOND_MOMENT_DECAY) * (
            slope * slope - second[index]
        )
        first[index] = zero if abs(mean) < limit else mean
        second[index] = zero if square < limit else square
        values[index] -= step * mean / (np.sqrt(square) + np.float32(EPSILON))
