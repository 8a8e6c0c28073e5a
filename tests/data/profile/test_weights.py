"""Which weights need `data.weight_kind`, and which are refused as dominated by a few rows."""

from contextlib import suppress

import numpy as np
import pandas as pd
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.core.rows import RowBatch
from scatterfit.data.inspection.sortedness import are_values_sorted
from scatterfit.data.profile.weights import WEIGHTS, WeightCounter, check_dominance
from scatterfit.errors import InvalidInputError

ROW_COUNT = 40_000
DOMINANCE = r"a few rows dominate the weights of data\.weight \('weight'\)"


def generate_rows(seed, row_count=ROW_COUNT):
    random = np.random.default_rng(seed)
    columns = {"ad": random.integers(0, 50, row_count), "label": random.random(row_count) < 0.1}
    return pd.DataFrame(columns).astype(int), random


def create_job(train):
    data = {"train": train, "categorical": ["ad"], "weight": "weight"}
    return {"data": data, "model": {"type": "linear"}, "training": {"tune": False}}


def count_weights(rows):
    labels, weights = np.array(rows, np.float32).reshape(-1, 2).T.copy()
    counter = WeightCounter()
    counter.add_rows(RowBatch(labels, np.empty((len(labels), 0), np.uint32), weights=weights))
    return counter.get_value()


@pytest.mark.parametrize(
    "weighting", ["tenth", "extreme", "by ad", "all by ad", "price", "tenth and price", "decay"]
)
def test_ordinary_weights_need_no_key(weighting):
    rows, random = generate_rows(0)
    prices = np.ceil(random.lognormal(3, 1, ROW_COUNT))
    rows["weight"] = {
        "tenth": 10 - 9 * rows.label,
        "extreme": np.where(rows.label, 1, 50_000),
        "by ad": np.where(rows.label, 1, 1 + rows.ad),
        "all by ad": 1 + rows.ad,
        "price": prices,
        "tenth and price": prices * (10 - 9 * rows.label),
        "decay": np.exp2(np.linspace(-14, 0, ROW_COUNT)),
    }[weighting]
    assert scatterfit.plan(create_job(rows)).row_order == "file order"


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("tail", ["Pareto", "lognormal"])
def test_heavy_tails_are_refused_until_they_are_capped(tmp_path, tail, seed):
    rows, random = generate_rows(seed)
    is_pareto = tail == "Pareto"
    rows["weight"] = (
        1 + random.pareto(1, ROW_COUNT) if is_pareto else random.lognormal(0, 3, ROW_COUNT)
    )
    job = create_job(rows)
    with pytest.raises(InvalidInputError, match=DOMINANCE):
        scatterfit.plan(job)
    job["data"]["derived"] = {"weight": "least(weight, 20)"}
    scatterfit.train_reference(job, tmp_path)
    assert scatterfit.load_model(tmp_path).predict(rows).mean() == pytest.approx(0.1, rel=0.08)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a standard error of 5% is accepted")
def test_tail_just_below_the_threshold_is_refused_or_calibrated(tmp_path):
    rows, random = generate_rows(21, 200_000)
    rows["weight"] = random.lognormal(0, 2, len(rows))
    with suppress(InvalidInputError):
        scatterfit.train_reference(create_job(rows), tmp_path)
        assert scatterfit.load_model(tmp_path).predict(rows).mean() == pytest.approx(0.1, rel=0.05)


def test_tasks_find_a_heavy_row_that_the_sample_misses(tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SAMPLE_COUNT", 16)
    rows = generate_rows(0, 200_000)[0].assign(weight=1)
    rows.loc[123_456, "weight"] = 100_000
    rows.to_csv(tmp_path / "logs.csv", index=False)
    job = create_job(tmp_path / "logs.csv")
    scatterfit.plan(job)
    with pytest.raises(InvalidInputError, match=DOMINANCE):
        scatterfit.train_reference(job)


WEIGHT = st.floats(0, allow_infinity=False, width=32)


@settings(deadline=None, derandomize=True)
@given(st.lists(st.tuples(st.booleans(), WEIGHT)), st.integers(0, 9))
def test_counts_do_not_depend_on_the_division_of_the_rows(rows, index):
    merged = WEIGHTS.merge_values([count_weights(rows[:index]), count_weights(rows[index:])])
    assert merged == count_weights(rows)
    assert sum(merged.values()) == sum(weight > 0 for _, weight in rows)


@settings(deadline=None, derandomize=True)
@given(WEIGHT, WEIGHT, st.integers(0, 500), st.integers(0, 500))
def test_one_weight_for_each_class_never_dominates(first, second, first_count, second_count):
    counts = count_weights([(0, first)] * first_count + [(1, second)] * second_count)
    assert check_dominance(counts, DataConfig(train=(), weight="weight")) is None


@pytest.mark.parametrize("part_count", [1, 14])
@pytest.mark.parametrize("exponent", [1.1, 2, 4])
def test_sorted_counts_are_told_from_shuffled_ones(part_count, exponent):
    weights = np.random.default_rng(0).zipf(exponent, (part_count, 2000)).astype(np.float32)
    assert not are_values_sorted(weights.ravel())
    assert are_values_sorted(np.sort(weights).ravel())
    assert are_values_sorted(np.sort(weights).ravel()[::-1])
