import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.models.network.orthogonalization import orthogonalize_partially

SIZES = st.integers(1, 70)


@settings(deadline=None)
@given(SIZES, SIZES, st.integers(0, 8), st.integers(-30, 30), st.floats(0, 4))
def test_singular_values_grow_at_most_to_the_largest(
    row_count, column_count, iteration_count, exponent, decade_count
):
    random = np.random.default_rng(row_count)
    left, _, right = np.linalg.svd(random.normal(size=(row_count, column_count)), False)
    values = np.logspace(0, -decade_count, len(right))
    matrix = np.float32(left * values @ right * 10.0**exponent)
    orthogonalize_partially(matrix, iteration_count)
    result = left.T @ matrix @ right.T / 10.0**exponent
    new_values = result.diagonal()
    np.testing.assert_allclose(result, np.diag(new_values), atol=1e-4)
    assert (new_values > 0.99 * values).all()
    assert (new_values < np.minimum(1.01 * 1.5**iteration_count * values, 1.15)).all()


def test_small_singular_value_gets_the_full_gain():
    matrix = np.diag(np.float32([2, 0.001]))
    orthogonalize_partially(matrix, 4)
    assert matrix.diagonal() == pytest.approx([2, 0.001 * 1.5**4], rel=1e-4)


def test_zero_matrix_stays():
    matrix = np.zeros((9, 20), np.float32)
    orthogonalize_partially(matrix, 3)
    assert not matrix.any()
