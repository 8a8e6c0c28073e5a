import numba
import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.kernels.matrix_product import multiply_matrices, multiply_transposed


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
