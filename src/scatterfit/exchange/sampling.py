"""The choice of the rows that a contribution or a partial sum contains."""

import numpy as np

from scatterfit.exchange.quantization import MAX_DITHER, compute_dither
from scatterfit.kernels.arithmetic import ONE
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.transposition import gather_four_columns
from scatterfit.kernels.vector import LANE_COUNT, load_vector, store_vector

MIN_PROBABILITY = np.float32(1 / 16)


@kernel
def sample_rows(
    indices: Indices, rows: Floats, squared_error_column: int, threshold: float, seed: int
) -> tuple[Indices, Floats]:
    """Return the indices and the transposed rows of a sample whose sum is unbiased.

    A row is kept with probability `sqrt(row[squared_error_column]) / threshold`, which adds at
    most about `threshold**2 / 4` to the variance of a single error. With a `threshold` of 0,
    exactly the nonzero rows are kept.
    """
    count = 0
    row_bits = rows.view(np.uint32)
    positions = np.empty(len(rows), np.uint32)
    weights = np.empty(len(rows), np.float32)
    if threshold:
        for entry in range(len(rows)):
            weights[entry] = rows[entry, squared_error_column]
        for entry in range(len(rows)):  # This loop is vectorized.
            probability = np.sqrt(weights[entry]) * np.float32(1 / threshold)
            probability = max(probability, MIN_PROBABILITY) if probability < ONE else ONE
            dither = np.float32(np.int32(compute_dither(seed, -1 - entry)))
            is_kept = dither < probability * np.float32(MAX_DITHER + 1)
            weights[entry] = np.float32(is_kept) / probability
    else:
        for entry in range(len(rows)):
            bits = np.uint32(0)
            for column in range(rows.shape[1]):
                bits |= row_bits[entry, column]
            weights[entry] = bits != 0
    for entry in range(len(rows)):
        weight = weights[entry]
        positions[count] = entry
        weights[count] = weight
        count += weight > 0
    columns = np.empty((rows.shape[1], count), np.float32)
    vector_end = count & -LANE_COUNT if rows.shape[1] >= 4 else 0
    weight_row = weights.reshape(1, -1)
    for start in range(0, vector_end, LANE_COUNT):
        factors = load_vector(weight_row, 0, start)
        for group_start in range(0, rows.shape[1], 4):
            column = min(group_start, rows.shape[1] - 4)
            vectors = gather_four_columns(rows, (positions, start), column)
            for offset in range(4):
                store_vector(columns, column + offset, start, vectors[offset] * factors)
    for column in range(rows.shape[1]):
        for entry in range(np.uint32(vector_end), np.uint32(count)):
            columns[column, entry] = rows[positions[entry], column] * weights[entry]
    for entry in range(count):
        positions[entry] = indices[positions[entry]]
    return positions[:count], columns
