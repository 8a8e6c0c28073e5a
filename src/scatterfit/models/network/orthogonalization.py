"""Raises the small singular values of a matrix toward its largest one, with portable bits."""

import numpy as np

from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.matrix_product import multiply_matrices, multiply_transposed

GAIN_PER_ITERATION = 1.5
COLUMN_MULTIPLE = 16
SQUARING_COUNT = 3
"""With 64 equal singular values, the bound on the largest is then 14% too high."""


def orthogonalize_partially(matrix: Floats, iteration_count: int) -> None:
    """Apply Newton-Schulz iterations in place. The singular vectors stay.

    Each iteration multiplies a small singular value by `GAIN_PER_ITERATION`, and a large one by 1.
    """
    if len(matrix) < matrix.shape[1]:
        matrix = matrix.T
    row_count, column_count = matrix.shape
    padded = np.zeros((row_count, column_count + -column_count % COLUMN_MULTIPLE), np.float32)
    if not (scale := np.abs(matrix).max()):
        return
    padded[:, :column_count] = matrix / scale
    bound = np.float32(_bound_singular_values(padded))
    padded /= bound
    identity = np.eye(padded.shape[1], dtype=np.float32)
    for _ in range(iteration_count):
        padded = _multiply(padded, (3 * identity - _compute_gram_matrix(padded)) / 2)
    matrix[:] = padded[:, :column_count] * (bound * scale)


@kernel
def _multiply(left: Floats, right: Floats) -> Floats:
    product = np.empty((len(left), right.shape[1]), np.float32)
    multiply_matrices(left, right, product)
    return product


@kernel
def _compute_gram_matrix(matrix: Floats) -> Floats:
    product = np.empty((matrix.shape[1], matrix.shape[1]), np.float32)
    multiply_transposed(matrix, matrix, product)
    return product


@inline_kernel
def _compute_norm(matrix: Floats) -> float:
    square_sum = 0.0
    for value in matrix.flat:
        square_sum += np.float64(value) * value
    return float(np.sqrt(square_sum))


@kernel
def _bound_singular_values(matrix: Floats) -> float:
    """Return the Schatten norm of order `2 ** (SQUARING_COUNT + 2)`."""
    power = _compute_gram_matrix(matrix)
    scale = np.float32(_compute_norm(power))
    power /= scale
    for _ in range(SQUARING_COUNT):
        power = _compute_gram_matrix(power)
    root = _compute_norm(power)
    for _ in range(SQUARING_COUNT):
        root = np.sqrt(root)
    return float(np.sqrt(root * scale))
