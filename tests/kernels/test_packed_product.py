"""The int16 products against NumPy's int64 and float64, at extreme scales and at the bounds."""

import numba
import numpy as np
import pytest

from scatterfit.kernels.packed_product import (
    multiply_packed,
    multiply_packed_masked,
    pack_factors,
    pack_rows,
)
from tests.kernels.helpers import create_masks


@numba.njit
def multiply_all_terms(left, right, result, row_scales, column_scales):
    multiply_packed(left, right, result, row_scales, column_scales)


@numba.njit
def multiply_selected_terms(factors, right, result, masks, scales):
    multiply_packed_masked(factors, right, result, masks, scales)


def pack_matrix(values):
    packed = np.empty((len(values), values.shape[1] // 2), np.float32)
    scales = np.empty((1, len(values)), np.float32)
    pack_rows(values, packed, scales)
    return packed, scales


def unpack_integers(packed):
    halves = packed.view(np.int16).reshape(len(packed), -1, 8, 2)
    return halves.transpose(0, 1, 3, 2).reshape(len(packed), -1).astype(np.int64)


def generate_matrix(kind, shape, random):
    """Parallel rows reach the bound of the forward product, and single values that of int16."""
    values = {
        "normal": random.standard_normal(shape),
        "constant": np.ones(shape),
        "single": np.broadcast_to(np.arange(shape[1]) == 3, shape),
        "heavy_tailed": random.standard_cauchy(shape),
    }[kind]
    values = values * random.choice([-1, 1], (shape[0], 1))
    values = values * 10 ** random.uniform(-9, 9, (shape[0], 1))
    values[-1] = 0
    return np.float32(values)


KINDS = ["normal", "constant", "single", "heavy_tailed"]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("row_count", "depth"), [(2, 16), (11, 160), (64, 2048)])
def test_product_is_exact_in_integers_and_close_to_the_real_one(kind, row_count, depth):
    random = np.random.default_rng(0)
    inputs = generate_matrix(kind, (row_count, depth), random)
    weights = generate_matrix(kind, (48, depth), random)
    (left, row_scales), (right, column_scales) = pack_matrix(inputs), pack_matrix(weights)
    actual = np.empty((row_count, len(weights)), np.float32)
    multiply_all_terms(left, right.T.copy(), actual, row_scales, column_scales)

    integers = unpack_integers(left) @ unpack_integers(right).T
    np.testing.assert_array_equal(actual, np.float32(integers) * row_scales.T * column_scales)
    inputs, weights = np.float64(inputs), np.float64(weights)
    norms = np.outer(np.linalg.norm(inputs, axis=1), np.linalg.norm(weights, axis=1))
    assert (abs(actual - inputs @ weights.T) <= depth**0.5 / 30_000 * norms).all()


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("depth", "width"), [(8, 16), (64, 160), (72, 464), (256, 272)])
@pytest.mark.parametrize("is_aligned", [False, True])
def test_masked_product_is_exact_in_integers_and_close_to_the_real_one(
    kind, depth, width, is_aligned
):
    random = np.random.default_rng(0)
    matrix = generate_matrix(kind, (depth, width), random)
    right, term_scales = pack_matrix(matrix)
    values = generate_matrix("normal", (5, depth), random)
    if is_aligned:  # All terms of column 3 are then equal, which gives the largest sum.
        values[:] = np.sign(matrix[:, 3]) / term_scales
    else:
        values[random.random(values.shape) < 0.6] = 0
    factors, scales = np.empty_like(values), np.empty((1, len(values)), np.float32)
    pack_factors(values, term_scales, factors, scales)
    actual = np.empty((len(values), width), np.float32)
    multiply_selected_terms(factors, right, actual, create_masks(values != 0), scales)

    terms = factors.view(np.int16)[:, ::2, np.newaxis] * unpack_integers(right)
    np.testing.assert_array_equal(actual, np.float32((terms + 2**14 >> 15).sum(1)) * scales.T)
    values, matrix = np.float64(values), np.float64(matrix)
    bounds = abs(values) @ (np.linalg.norm(matrix, axis=1) + 1e-12)
    assert ((depth + 1) / 30_000 * bounds >= abs(actual - values @ matrix).T).all()


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e30])
def test_row_without_a_finite_norm_gives_no_finite_product(value):
    """Training then reports a divergence."""
    inputs = np.ones((2, 16), np.float32)
    inputs[0, 5] = value
    left, row_scales = pack_matrix(inputs)
    right, column_scales = pack_matrix(np.ones((16, 16), np.float32))
    actual = np.empty((2, 16), np.float32)
    multiply_all_terms(left, right.T.copy(), actual, row_scales, column_scales)
    assert not np.isfinite(actual[0]).any()
    np.testing.assert_allclose(actual[1], 16, rtol=1e-3)
