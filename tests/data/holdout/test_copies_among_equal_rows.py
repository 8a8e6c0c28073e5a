"""A copied holdout is refused, and a new one is not, if many training rows share their features."""

from contextlib import nullcontext

import numpy as np
import pandas as pd
import pytest

import scatterfit


@pytest.mark.parametrize("is_copied", [False, True])
@pytest.mark.parametrize("item_count", [4000, 10_000])
def test_negative_copy_may_have_the_features_of_a_positive_row(item_count, is_copied):
    random = np.random.default_rng(item_count)
    slots = random.integers(20, size=66_000)
    rows = pd.DataFrame({"slot": slots, "item": random.integers(item_count, size=len(slots))})
    rows["label"] = (random.random(len(rows)) < 0.05 + slots / 200).astype(int)
    rows[:60_000].to_parquet("train.parquet")
    (rows[54_000:60_000] if is_copied else rows[60_000:]).to_parquet("holdout.parquet")
    data = {"train": "train.parquet", "holdout": "holdout.parquet", "categorical": ["slot", "item"]}
    job = {"data": data, "model": {"type": "linear"}, "training": {"tune": False}}
    refusal = pytest.raises(scatterfit.InvalidInputError, match="repeats rows")
    with refusal if is_copied else nullcontext():
        assert scatterfit.train_reference(job).state == "succeeded"
