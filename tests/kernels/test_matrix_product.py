import numba
import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.kernels.matrix_product import (
    multiply_masked,
    multiply_matrices,
    multiply_transposed,
)
from tests.kernels.helpers import create_masks


@numba.njit
def multiply_both_ways(left, transposed_left, right, results):
    multiply_matrices(left, right, results[0])
    multiply_transposed(transposed_left, right, results[1])


@settings(deadline=None)
@given(st.integers(0, 30), st.integers(0, 20), st.sampled_from([16, 32, 48, 80]))
def test_product_of_integers_is_exact_and_stays_within_its_view(row_count, depth, column_count):
    random = np.random.default_rng(0)
    left = np.float32(random.integers(-9, 9, (row_count, depth + 3)))[:, :depth]
    right = np.float32(random.integers(-9, 9, (depth, column_count + 5)))[:, 5:]
    actual = np.full((2, row_count + 2, column_count + 2), 0.5, np.float32)
    expected = actual.copy()
    expected[:, 1:-1, 1:-1] = left @ right
    multiply_both_ways(left, left.T.copy(), right, actual[:, 1:-1, 1:-1])
    np.testing.assert_array_equal(actual, expected)


@numba.njit
def multiply_selected_terms(left, right, result, masks):
    multiply_masked(left, right, result, masks)


@settings(deadline=None)
@given(st.integers(0, 30), st.integers(0, 140), st.integers(1, 11), st.floats(0, 1))
def test_masked_product_has_the_bits_of_the_dense_one(row_count, depth, line_count, density):
    random = np.random.default_rng(0)
    left = random.standard_normal((row_count, depth), np.float32)
    is_selected = random.random(left.shape) < density
    right = random.standard_normal((depth, 16 * line_count), np.float32)
    actual, expected = np.full((2, 2, row_count + 2, 16 * line_count + 2), 0.5, np.float32)
    selected = np.where(is_selected, left, np.float32(0))
    multiply_both_ways(selected, selected.T.copy(), right, expected[:, 1:-1, 1:-1])
    multiply_selected_terms(left, right, actual[0, 1:-1, 1:-1], create_masks(is_selected))
    assert actual[0].tobytes() == expected[0].tobytes()
