import numba
import numpy as np

from scatterfit.kernels.vector import estimate_inverse_root, load_vector, store_vector


@numba.njit
def estimate_inverse_roots(values):
    results = np.empty_like(values)
    for row in range(len(values)):
        store_vector(results, row, 0, estimate_inverse_root(load_vector(values, row, 0)))
    return results


def test_inverse_root_is_within_its_tolerance():
    values = np.geomspace(1e-37, 1e38, 80_000, dtype=np.float32).reshape(-1, 8)
    np.testing.assert_allclose(estimate_inverse_roots(values), values**-0.5, rtol=0.035)
