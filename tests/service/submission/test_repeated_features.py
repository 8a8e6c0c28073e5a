"""Defaults for logs in which rows with equal features are copies, counts or independent."""

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.data.holdout.split import has_independent_repeats
from scatterfit.service.submission.tuning import EPOCH_COUNTS

EFFECTS = np.random.default_rng(0).normal(0, 0.6, (3, 2000))
NAMES = ["user", "ad", "site"]


def label_rows(values, random):
    rates = 1 / (1 + np.exp(2 - EFFECTS[np.arange(3), values].sum(axis=1)))
    return pd.DataFrame(values, columns=NAMES).assign(label=random.random(len(values)) < rates)


def measure_gain(train, holdout, tune=True, **data):
    data = {"train": train, "holdout": holdout, "categorical": NAMES} | data
    result = scatterfit.train_reference({"data": data, "training": {"tune": tune}})
    return 1 - result.metrics.normalized_entropy


def test_tuning_does_not_reward_memorizing_copies_from_other_servers():
    random = np.random.default_rng(1)
    rows, holdout = (
        label_rows(random.integers(0, [2000, 200, 50], (20_000, 3)), random) for _ in range(2)
    )
    rows = pd.concat([rows] * 3).sample(frac=1, random_state=0)
    inputs = [part.assign(server=random.integers(0, 50, len(part))) for part in (rows, holdout)]
    tuned, default = (
        measure_gain(*inputs, tune, categorical=[*NAMES, "server"]) for tune in (True, False)
    )
    assert tuned > 0.8 * default


def test_counts_as_weights_give_most_of_the_gain_of_single_rows():
    random = np.random.default_rng(2)
    rows, holdout = (
        label_rows(random.zipf(1.5, (200_000, 3)) % [100, 30, 4], random) for _ in range(2)
    )
    counts = rows.value_counts().reset_index().sample(frac=1, random_state=0)
    gain = measure_gain(counts, holdout.assign(count=1), weight="count", weight_kind="count")
    assert gain > 0.85 * measure_gain(rows, holdout)


def measure_epoch_ratio(job):
    """Return the gain of the default epochs over that of one."""
    tuned, single = (
        1 - scatterfit.train_reference(job | tables).metrics.normalized_entropy
        for tables in ({}, {"training": {"epoch_count": 1}})
    )
    return tuned / abs(single)


def create_sum_job(value_count, weights, interaction=0.0):
    random = np.random.default_rng(5)

    def generate_rows():
        values = random.integers(0, value_count, (100_000, 3))
        effects = EFFECTS[np.arange(3), values]
        logits = effects.sum(axis=1) + interaction * (-1) ** values[:, :2].sum(axis=1) - 2
        labels = random.random(len(values)) < 1 / (1 + np.exp(-logits))
        return pd.DataFrame(values, columns=NAMES).assign(label=labels, weight=1)

    rows = generate_rows().assign(weight=random.choice(weights, 100_000))
    sums = rows.groupby([*NAMES, "label"], as_index=False).sum().sample(frac=1, random_state=0)
    data = {"train": sums, "holdout": generate_rows(), "categorical": NAMES, "weight": "weight"}
    return {"data": data | {"weight_kind": "importance"}}


def test_sums_of_unequal_weights_are_not_overfitted():
    assert measure_epoch_ratio(create_sum_job(24, [1] * 90 + [10] * 9 + [100])) > 0.95


@pytest.mark.parametrize("value_count", [3, 20, 1000])
def test_other_heavy_tailed_weights_get_no_further_epochs(value_count):
    random = np.random.default_rng(3)
    rows = label_rows(random.integers(0, value_count, (10_000, 3)), random)
    rows["weight"] = random.lognormal(0, 1.5, len(rows))
    job = {"data": {"train": rows, "categorical": NAMES, "weight": "weight"}}
    assert scatterfit.train_reference(job).tuned is None


@pytest.mark.parametrize("weighting", ["none", "percent", "by class", "by row", "by count"])
def test_soft_labels_are_not_taken_for_counts(weighting):
    random = np.random.default_rng(4)
    rows = label_rows(random.integers(0, 2000, (5000, 3)), random)
    rates = 0.02 + 0.96 * rows.label
    weights = {
        "none": 1,
        "percent": 100,
        "by class": 10 - 9 * rows.label,
        "by count": random.geometric(0.5, len(rows)),
        "by row": random.lognormal(0, 1, len(rows)),
    }[weighting]
    positives = rows.assign(label=1, weight=weights * rates)
    train = pd.concat([positives, rows.assign(label=0, weight=weights * (1 - rates))])
    data = {"train": train.sort_index(kind="stable"), "categorical": NAMES, "weight": "weight"}
    tuned = scatterfit.train_reference({"data": data}).tuned
    assert tuned is None or (tuned.epoch_count or 1) <= max(EPOCH_COUNTS)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("repeats", "expected"), [("independent", True), ("copies", False), ("few values", False)]
)
def test_small_sample_shows_whether_most_values_repeat_independently(repeats, expected, seed):
    random = np.random.default_rng(seed)
    values = random.integers(0, 10**6, 50_000)
    labels = values % 2 if repeats == "copies" else random.integers(0, 2, len(values))
    if repeats == "few values":
        values = np.append(random.zipf(1.2, 1000), -np.arange(49_000))
    assert has_independent_repeats(np.uint64(values), np.float32(labels), 5 * 10**6) == expected
