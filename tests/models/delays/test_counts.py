"""The estimated shares of events against the distributions that generated the delays."""

import numpy as np
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig, EventsConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.input_files import InputFile
from scatterfit.core.labels import OPEN, POSITIVE
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.labels.flags import select_head
from scatterfit.data.labels.intervals import add_label_intervals
from scatterfit.models.delays.counts import WARM_START_RETENTION, DelayEstimator, DelayExchange
from scatterfit.models.delays.shape import create_delay_shape

CARDINALITIES = (3, 10**6, 200, 40)
SHAPE = create_delay_shape(len(CARDINALITIES), 10**7)
CONFIG = replace(
    DataConfig(train="rows", label=("clicked", "converted")),
    conditional_labels={"converted": "clicked"},
    events={
        "converted": EventsConfig(
            input="events", key="id", time="ts", window_seconds=(0, 1), lateness_seconds=0
        )
    },
)


def generate_conversions(row_count, is_open, means_by_parity, seed):
    """Return converted rows, and the true share of events by their age.

    `means_by_parity` is indexed by the parity of field 2, and of fields 0 and 3 if it is nested.
    """
    random = np.random.default_rng(seed)
    values = random.integers(0, CARDINALITIES, (row_count, len(CARDINALITIES)))
    hashes = np.uint32((values + 1) * 2654435761 % 2**32)
    means = np.array(means_by_parity)[tuple(values.T[[2, 0, 3][: np.ndim(means_by_parity)]] % 2)]
    delays = -means * np.log1p(random.random(row_count) * np.expm1(-1 / means))
    ages = random.uniform(0.1, 1, row_count) + (not is_open)
    flags = np.tile(np.uint8([POSITIVE, POSITIVE | OPEN * is_open]), (row_count, 1))
    rows = RowBatch(np.ones(row_count, np.float32), hashes, times=-1e6 * ages, label_flags=flags)
    rows = add_label_intervals(
        rows, CONFIG, "converted", InputFile("", 0), (0, ()), (1e6 * delays).take
    )
    return select_head(rows, 1, has_open_rows=True), np.expm1(-ages / means) / np.expm1(-1 / means)


def count_delays(batch_count, row_count, means):
    estimator = DelayEstimator(SHAPE, np.zeros(SHAPE.value_count, np.float32))
    for seed in range(batch_count):
        estimator.count_rows(generate_conversions(row_count, False, means, seed)[0])
    return estimator


def measure_error(estimator, means):
    rows, expected = generate_conversions(5000, True, means, 1000)
    return np.sqrt(np.mean((estimator.compute_exposures(rows).end_shares - expected) ** 2))


@pytest.mark.parametrize(
    ("means", "row_count", "max_error"),
    [
        ((0.035, 0.35), 2000, 0.035),
        ((0.035, 0.35), 100, 0.1),
        ((0.2, 0.2), 100, 0.02),
        (((0.015, 0.07), (0.15, 0.7)), 2000, 0.04),
        (((0.015, 0.6), (0.6, 0.6)), 2000, 0.09),  # 600 pairs of values share 2,048 slots.
        ((((0.02, 0.05), (0.06, 0.15)), ((0.1, 0.25), (0.3, 0.75))), 2000, 0.05),
    ],
)
def test_shares_approach_those_of_each_rows_segment(means, row_count, max_error):
    """One distribution for all rows would have an error of 0.14 with the different means."""
    estimator = count_delays(20, row_count, means)
    assert measure_error(estimator, means) < max_error
    assert measure_error(DelayEstimator(SHAPE, estimator.values), means) < max_error


def test_open_rows_correct_the_shares_without_a_bias_toward_short_delays():
    means = (0.035, 0.35)
    estimator = count_delays(1, 100, means)
    assert measure_error(estimator, means) > 0.12
    for seed in range(1, 20):
        estimator.count_rows(generate_conversions(2000, True, means, seed)[0])
    assert measure_error(estimator, means) < 0.06


def test_merge_adds_the_shards_and_discounts_only_a_base():
    exchange = DelayExchange(SHAPE, create_grid(1))
    parts = [count_delays(1, count, (0.1, 0.3)).values for count in (50, 70)]
    sections = [exchange.encode_sections(np.zeros_like(part), part, 1)[0] for part in parts]
    state, _ = exchange.merge_slice(0, None, sections, [Statistics(9)])
    state, delta = exchange.merge_slice(0, state, sections[:1], [Statistics(9)] * 2)
    expected = 2 * parts[0] + parts[1]
    np.testing.assert_allclose(np.frombuffer(delta, np.float32), expected, atol=1e-5)
    _, delta = exchange.merge_slice(0, state, [b""], [Statistics(9)])
    np.testing.assert_allclose(
        np.frombuffer(delta, np.float32), WARM_START_RETENTION * expected, atol=1e-5
    )
