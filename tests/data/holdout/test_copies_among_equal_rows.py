"""A copied holdout is refused, and a new one is not, if many training rows share their features."""

from contextlib import nullcontext

import numpy as np
import pandas as pd
import pytest

import scatterfit


def check_holdout(item_count, row_count, holdout_start, is_refused, **training):
    """Train on the first `row_count` rows. The holdout has a tenth as many."""
    random = np.random.default_rng(item_count)
    slots = random.integers(20, size=row_count + row_count // 10)
    rows = pd.DataFrame({"slot": slots, "item": random.integers(item_count, size=len(slots))})
    rows["label"] = (random.random(len(rows)) < 0.05 + slots / 200).astype(int)
    rows[:row_count].to_parquet("train.parquet")
    rows[holdout_start:][: row_count // 10].to_parquet("holdout.parquet")
    data = {"train": "train.parquet", "holdout": "holdout.parquet", "categorical": ["slot", "item"]}
    job = {"data": data, "model": {"type": "linear"}, "training": {"tune": False} | training}
    refusal = pytest.raises(scatterfit.InvalidInputError, match="repeats rows")
    with refusal if is_refused else nullcontext():
        assert scatterfit.train_reference(job).state == "succeeded"


@pytest.mark.parametrize("is_copied", [False, True])
@pytest.mark.parametrize("item_count", [4000, 10_000])
def test_negative_copy_may_have_the_features_of_a_positive_row(item_count, is_copied):
    check_holdout(item_count, 60_000, 54_000 if is_copied else 60_000, is_copied)


@pytest.mark.parametrize("is_copied", [False, True])
def test_sampled_job_decides_by_its_positive_rows(is_copied, monkeypatch):
    monkeypatch.setattr("scatterfit.core.set_aside.FINGERPRINT_COUNT", 20_000)
    holdout_start = 360_000 if is_copied else 400_000
    check_holdout(50_000, 400_000, holdout_start, is_copied, negative_sampling_rate=0.2)


def test_sampled_job_accepts_a_new_day_of_users_who_mostly_click_again(monkeypatch):
    monkeypatch.setattr("scatterfit.core.set_aside.FINGERPRINT_COUNT", 20_000)
    random = np.random.default_rng(0)
    for name in ("train", "holdout"):
        users = random.permutation(400_000)
        labels = random.random(len(users)) < np.where(users % 25 == 0, 0.7, 0.002)
        pd.DataFrame({"user": users, "label": labels}).to_parquet(name)
    data = {"train": "train", "holdout": "holdout", "categorical": ["user"]}
    training = {"tune": False, "negative_sampling_rate": 0.3}
    job = {"data": data, "model": {"type": "linear"}, "training": training}
    assert scatterfit.train_reference(job).state == "succeeded"


@pytest.mark.xfail(strict=True, reason="the chance matches of the new rows count as conflicts")
def test_holdout_of_copies_and_new_rows_is_refused():
    check_holdout(4000, 60_000, 57_000, is_refused=True)
