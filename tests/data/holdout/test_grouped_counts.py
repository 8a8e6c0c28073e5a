"""`data.holdout_fraction` on the result of a GROUP BY reports the metrics of new impressions."""

import numpy as np
import pandas as pd
import pytest
from sklearn.metrics import roc_auc_score

import scatterfit


def generate_impressions(row_count, day_count, seed):
    effects = np.random.default_rng(0).normal(0, 0.4, 120)
    random = np.random.default_rng(seed)
    rows = pd.DataFrame(random.integers([100, 20, day_count], size=(row_count, 3)))
    rows.columns = ["ad", "site", "day"]
    probabilities = 1 / (1 + np.exp(3 - effects[rows.ad] - effects[100 + rows.site]))
    return rows.assign(label=(random.random(row_count) < probabilities).astype(int), count=1)


SPLIT_BY_ID = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="row_id separates the classes of a group"
)


@pytest.mark.parametrize(
    ("day_count", "row_id"),
    [(1, None), (5, None), (24, None), pytest.param(1, "id", marks=SPLIT_BY_ID)],
)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="held-out groups are never trained")
def test_holdout_of_a_single_feature_has_trained_values():
    rows = generate_impressions(200_000, 1, 1)[["ad", "label", "count"]]
    data = {"train": rows.groupby(["ad", "label"], as_index=False).sum(), "categorical": ["ad"]}
    data |= {"holdout_fraction": 0.2, "weight": "count", "weight_kind": "count"}
    assert scatterfit.train_reference({"data": data}).metrics.auc > 0.55
