"""`data.holdout_fraction` on the result of a GROUP BY reports the metrics of new impressions."""

import numpy as np
import pandas as pd
import pytest
from sklearn.metrics import roc_auc_score

import scatterfit
from scatterfit.data.holdout.grouped_counts import measure_separation
from scatterfit.errors import InvalidInputError
from tests.platforms.test_toy_platform import ToyPlatform

COUNTS = {"holdout_fraction": 0.2, "weight": "count", "weight_kind": "count"}


def generate_impressions(row_count, day_count, seed):
    effects = np.random.default_rng(0).normal(0, 0.4, 120)
    random = np.random.default_rng(seed)
    rows = pd.DataFrame(random.integers([100, 20, day_count], size=(row_count, 3)))
    rows.columns = ["ad", "site", "day"]
    probabilities = 1 / (1 + np.exp(3 - effects[rows.ad] - effects[100 + rows.site]))
    return rows.assign(label=(random.random(row_count) < probabilities).astype(int), count=1)


@pytest.mark.parametrize(("day_count", "row_id"), [(1, None), (5, None), (24, None), (24, "id")])
def test_auc_of_the_holdout_is_that_of_new_impressions(day_count, row_id):
    rows = generate_impressions(1_000_000, day_count, 1)
    groups = rows.groupby(["day", "ad", "site", "label"], as_index=False).sum()
    data = {"train": groups, "categorical": ["ad", "site"], "holdout_fraction": 0.1}
    data |= {"weight": "count", "weight_kind": "count"}
    if row_id:
        data |= {"train": groups.assign(id=groups.index), "row_id": row_id}
    result = scatterfit.train_reference({"data": data}, "model")
    new_rows = generate_impressions(200_000, 1, 2)
    auc = roc_auc_score(new_rows.label, scatterfit.load_model("model").predict(new_rows))
    assert auc > 0.62
    assert result.metrics.auc == pytest.approx(auc, abs=0.04)


def test_days_with_both_classes_of_every_group_are_not_split():
    rows = generate_impressions(1_000_000, 1, 1)
    day = rows.groupby(["ad", "site", "label"], as_index=False).sum()
    data = {"train": pd.concat([day] * 20), "categorical": ["ad", "site"], "holdout_fraction": 0.1}
    result = scatterfit.train_reference(
        {"data": data | {"weight": "count", "weight_kind": "count"}}
    )
    assert result.metrics.auc > 0.62


def create_grouped_job(group_names, feature_names, day_count=1, **keys):
    rows = generate_impressions(200_000, day_count, 1).eval("campaign = ad // 10")
    groups = rows.groupby([*group_names, "label"], as_index=False)["count"].sum()
    data = {"train": groups.assign(id=groups.index), "categorical": feature_names}
    return {"data": data | COUNTS | keys, "training": {"tune": False, "epoch_count": 1}}


@pytest.mark.parametrize("day_count", [1, 3])
def test_row_id_is_refused_for_counts_that_are_grouped_by_the_label(day_count):
    job = create_grouped_job(["day", "ad", "site"], ["ad", "site"], day_count, row_id="id")
    with pytest.raises(InvalidInputError, match=r"grouped by their features and label.*row_id"):
        scatterfit.train_reference(job)


def test_counts_that_are_grouped_by_a_single_feature_are_refused():
    with pytest.raises(InvalidInputError, match="the only feature 'ad'"):
        scatterfit.train_reference(create_grouped_job(["ad"], ["ad"]))


@pytest.mark.parametrize("keys", [{"row_id": "id"}, {"categorical": ["ad"]}])
def test_independent_rows_with_counts_are_divided_like_other_rows(keys):
    rows = generate_impressions(40_000, 1, 1)
    rows = rows.assign(id=rows.index, count=np.random.default_rng(0).geometric(0.2, len(rows)))
    data = {"train": rows, "categorical": ["ad", "site"]} | COUNTS | keys
    job = {"data": data, "training": {"tune": False, "epoch_count": 1}}
    assert scatterfit.train_reference(job).metrics.auc > 0.56


def test_independent_rows_have_no_separation():
    for seed in range(300):
        random = np.random.default_rng(seed)
        value_count, row_count = random.choice([3, 30, 300, 3000, 30_000], 2)
        values = (value_count * random.random(row_count) ** random.choice([1, 4])).astype(np.uint64)
        logits = random.normal(random.choice([0, -2, -5]), random.choice([0, 1]), value_count)
        labels = random.random(row_count) < 1 / (1 + np.exp(-logits[values]))
        assert measure_separation(values, labels.astype(np.float32)) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a chain keeps its hash of the ids")
def test_warm_start_of_a_chain_with_row_ids_keeps_the_classes_of_a_group_together():
    platform = ToyPlatform()
    rows = generate_impressions(5000, 1, 3)
    job = create_grouped_job(["ad", "site"], ["ad", "site"], row_id="id")
    base_job = job | {"data": job["data"] | {"train": rows.assign(id=-1 - rows.index)}}
    base = scatterfit.train(base_job, platform=platform)
    job |= {"training": {}, "warm_start_run": base.run_id}
    assert scatterfit.train(job, platform=platform).metrics.auc > 0.58


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="held-out groups are never trained")
def test_holdout_has_trained_values_of_a_feature_that_determines_the_others():
    job = create_grouped_job(["ad", "campaign"], ["ad", "campaign"])
    del job["training"]
    assert scatterfit.train_reference(job).metrics.auc > 0.55
