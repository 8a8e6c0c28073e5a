import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.core.grid import create_grid
from scatterfit.core.statistics import Statistics
from scatterfit.models.network.layer_exchange import LayerExchange, WeightMatrix
from scatterfit.models.network.orthogonalization import orthogonalize_partially
from tests.models.network.helpers import create_plan


def merge_changes(changes, matrices, shard_count):
    """Return version 1 of a vector of zeros, and the size of its largest slice."""
    grid = create_grid(shard_count)
    values = np.zeros_like(changes)
    exchange = LayerExchange(values.copy(), matrices, [create_plan(8, iteration_count=3)], grid)
    sections = enumerate(exchange.encode_sections(values, changes, 1))
    sums = [part for index, section in sections for part in exchange.sum_sections(index, [section])]
    for index, part in enumerate(sums):
        _, delta = exchange.merge_slice(index, None, [part], [Statistics(row_count=1)])
        exchange.apply_delta(values, index, delta)
    return values, max(map(len, sums))


@settings(max_examples=40, deadline=None)
@given(st.lists(st.tuples(*[st.integers(1, 30)] * 3), min_size=1, max_size=4), st.integers(1, 70))
def test_each_matrix_is_orthogonalized_as_a_whole(layouts, shard_count):
    matrices = []
    for gap, *shape in layouts:
        matrices.append(WeightMatrix(gap - 1 + (matrices[-1].stop if matrices else 0), *shape))
    changes = np.random.default_rng(0).standard_normal(matrices[-1].stop, np.float32)
    expected = changes.copy()
    for matrix in (matrix for matrix in matrices if min(matrix[1:]) >= 8):
        orthogonalize_partially(expected[matrix.start : matrix.stop].reshape(matrix[1:]), 3)
    np.testing.assert_array_equal(merge_changes(changes, matrices, shard_count)[0], expected)


def test_large_matrix_has_several_owners():
    changes = np.ones(1024 * 256, np.float32)
    values, slice_size = merge_changes(changes, [WeightMatrix(0, 1024, 256)], 16)
    assert slice_size == changes.nbytes // 8
    np.testing.assert_allclose(values, 1, rtol=1e-4)
