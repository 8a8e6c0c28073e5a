"""The sums of each period are exact and bounded, however the rows are divided."""

from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest

from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.data.profile.period_labels import MAX_PERIOD_COUNT, PERIOD_LABELS, WEIGHT_SCALE


def count_parts(batch, parts):
    task = SimpleNamespace(
        data=SimpleNamespace(label_names=["label"]),
        plan=SimpleNamespace(unit_weight=1, sample_stride=2),
    )
    counter = PERIOD_LABELS[0].create_counter(task)
    for rows in parts:
        counter.add_rows(select_rows(batch, rows))
    return counter.get_value()


@pytest.mark.parametrize("hour_count", [0, 1, 300, 1025, 50_000])
@pytest.mark.parametrize("has_weights", [False, True])
def test_sums_equal_those_of_pandas_for_any_division(hour_count, has_weights):
    random = np.random.default_rng(hour_count)
    hours = hour_count * random.random(9000)
    labels, weights = random.integers(0, [[2], [9]], (2, len(hours))).astype(np.float32)
    batch = RowBatch(
        labels,
        np.zeros((len(hours), 0)),
        weights=weights if has_weights else None,
        times=3.6e9 * hours,
    )
    weights = weights if has_weights else np.ones_like(weights)
    tasks = np.array_split(random.permutation(len(hours)), 5)
    total = PERIOD_LABELS[0].merge_values([count_parts(batch, np.array_split(t, 3)) for t in tasks])
    assert total == count_parts(batch, [slice(None)])
    assert len(total.sums) <= MAX_PERIOD_COUNT
    rows = pd.DataFrame({"all": weights, "positive": weights * labels}, dtype=float)
    expected = (WEIGHT_SCALE * rows).groupby(hours // total.hour_count).sum().query("all > 0")
    assert total.sums == {period: tuple(sums) for period, *sums in expected.itertuples()}
