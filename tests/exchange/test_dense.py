import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from scatterfit.core.grid import create_grid
from scatterfit.core.statistics import Statistics
from scatterfit.errors import ModelError
from scatterfit.exchange.dense import DenseExchange, OuterStep
from scatterfit.models.interface.composite import join_payloads, split_payloads


def merge_changes(initial_values, step, rounds):
    """`rounds` has, for each round, a change and a row count for each of two shards."""
    exchange = DenseExchange("x", initial_values, step, create_grid(2))
    values = initial_values.copy()
    states = [None, None]
    for shards in rounds:
        sections = [exchange.encode_sections(values, values + x, count) for x, count in shards]
        history = [Statistics(row_count=sum(count for _, count in shards))]
        for index, inputs in enumerate(zip(*sections, strict=True)):
            states[index], delta = exchange.merge_slice(index, states[index], inputs, history)
            exchange.apply_delta(values, index, delta)
    return values.tolist()


@pytest.mark.parametrize("dtype", [np.float16, np.float32, np.float64, np.int8, np.int64])
def test_mean_is_weighted_by_rows(dtype):
    assert merge_changes(np.arange(3, dtype=dtype), OuterStep(), [[(8, 100), (-4, 300)]]) == [
        -1,
        0,
        1,
    ]


def test_outer_step_is_nesterov_momentum():
    rounds = [[(1, 5), (1, 5)], [(0, 5), (0, 5)]]
    assert merge_changes(np.zeros(1, np.float32), OuterStep(2, 0.5), rounds) == [3 + 0.5]


def test_overflow_is_refused():
    with pytest.raises(ModelError, match="non-finite"):
        merge_changes(np.full(2, 3e38, np.float32), OuterStep(10), [[(1e37, 1), (1e37, 1)]])


@given(st.lists(st.binary(max_size=20), min_size=1, max_size=5))
def test_payloads_survive_joining(payloads):
    assert list(map(bytes, split_payloads(join_payloads(payloads), len(payloads)))) == payloads
