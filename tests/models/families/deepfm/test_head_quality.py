"""Each head is about as good as a job on its label alone, in any order of labels and rows."""

import numpy as np
import pytest

import scatterfit
from scatterfit.config.job import apply_tuned_settings, describe_settings, load_job
from scatterfit.config.model import TunedHead, TunedSettings
from scatterfit.data.inspection import order_choice
from scatterfit.errors import InvalidJobError
from tests.models import known_truth

LABELS = ["clicked", "converted"]
HOLDOUT_ROW_COUNT = 30_000


def generate_rows(row_count, has_interaction=False):
    """Return the training rows, and the holdout with each label's true logits."""
    random = np.random.default_rng(0)
    count = row_count + HOLDOUT_ROW_COUNT
    value_counts = [1000, 300] if has_interaction else [100, 30]
    rows = known_truth.generate_table(random, count, value_counts, 0.5)
    columns = rows.to_numpy().T
    click_logits = known_truth.sum_effects(random, columns) - 2
    click_logits += has_interaction * 2 * known_truth.multiply_factors(random, *columns)
    conversion_logits = 0.6 * known_truth.sum_effects(random, columns) - 1.5
    rows["clicked"] = known_truth.draw_labels(random, click_logits)
    rows["converted"] = rows.clicked & known_truth.draw_labels(random, conversion_logits)
    holdout = rows.assign(clicked_logit=click_logits, converted_logit=conversion_logits)
    return rows[:row_count], holdout[row_count:]


def measure_shares(train, holdout, labels, training):
    """Return each label's share of the possible gain. A single label gets its own rows only."""
    data = {"train": train, "label": labels, "categorical": ["field_0", "field_1"]}
    if len(labels) > 1:
        data["conditional_labels"] = {"converted": "clicked"}
    job = {"data": data, "model": {"type": "deepfm"}, "training": training}
    scatterfit.train_reference(job, "model")
    predictions = scatterfit.load_model("model").predict(holdout).reshape(len(holdout), -1)
    shares = {}
    for index, label in enumerate(labels):
        is_scored = (holdout.clicked | (label == "clicked")).to_numpy()
        logits = holdout[f"{label}_logit"][is_scored]
        shares[label] = known_truth.measure_gain_share(predictions[is_scored, index], logits)
    return shares


def measure_single_shares(train, holdout, training):
    clicks = train[train.clicked].reset_index(drop=True)
    shares = measure_shares(train, holdout, ["clicked"], training)
    return shares | measure_shares(clicks, holdout, ["converted"], training)


def check_shares(shares, expected, tolerance=0.05):
    for label in LABELS:
        assert expected[label] > 0.3
        assert shares[label] > expected[label] - tolerance, label


@pytest.mark.parametrize("labels", [LABELS, LABELS[::-1]], ids="-".join)
def test_each_head_is_tuned_like_a_job_of_its_own(labels):
    train, holdout = generate_rows(120_000, has_interaction=True)
    training = {"shard_count": 1}
    expected = measure_single_shares(train, holdout, training)
    check_shares(measure_shares(train, holdout, labels, training), expected)


@pytest.mark.parametrize("labels", [LABELS, LABELS[::-1]], ids="-".join)
def test_negative_sampling_keeps_the_rows_of_a_conditional_head(labels):
    train, holdout = generate_rows(60_000)
    training = {"shard_count": 1, "tune": False}
    expected = measure_shares(train, holdout, labels, training)["converted"]
    shares = measure_shares(train, holdout, labels, training | {"negative_sampling_rate": 0.03})
    assert shares["converted"] > expected - 0.02


@pytest.mark.parametrize("labels", [LABELS, LABELS[::-1]], ids="-".join)
@pytest.mark.parametrize("sort_keys", [["clicked"], ["converted"], LABELS], ids="-".join)
@pytest.mark.parametrize("is_ascending", [False, True])
def test_rows_may_be_sorted_by_any_label(labels, sort_keys, is_ascending):
    train, holdout = generate_rows(60_000)
    training = {"shard_count": 4, "tune": False}
    expected = measure_shares(train, holdout, labels, training)
    train = train.sort_values(sort_keys, ascending=is_ascending, kind="stable", ignore_index=True)
    check_shares(measure_shares(train, holdout, labels, training), expected)


@pytest.mark.parametrize("labels", [LABELS, LABELS[::-1]], ids="-".join)
@pytest.mark.parametrize("sort_keys", [["clicked"], LABELS], ids="-".join)
def test_rows_beyond_the_memory_may_be_sorted_by_any_label(labels, sort_keys, monkeypatch):
    monkeypatch.setattr(order_choice, "MAX_RESIDENT_SIZE", 0)
    train, holdout = generate_rows(1_500_000)
    train = train.sort_values(sort_keys, kind="stable")
    train.astype(int).to_csv("train.csv", index=False)
    shares = measure_shares("train.csv", holdout, labels, {"shard_count": 4, "tune": False})
    assert min(shares.values()) > 0.9


def test_head_values_apply_only_to_keys_that_tuning_has_chosen():
    heads = TunedHead(0.4, 0.1, 1), TunedHead(0.2, 0.1, 4)
    tuned = TunedSettings(row_count=9, linear_learning_rate=0.4, heads=heads)
    assert tuned.get_head_values(1) == {"linear_learning_rate": 0.2}
    assert tuned.describe() == "linear_learning_rate = 0.4 (by label: [0.4, 0.2]) (on 9 rows)"


def describe_tuned_job(*linear_rates):
    data = {"train": "logs", "label": LABELS, "categorical": ["ad"]}
    job = load_job({"data": data, "model": {"type": "deepfm"}})
    heads = tuple(TunedHead(rate, 0.1, 1) for rate in linear_rates)
    tuned = TunedSettings(row_count=9, linear_learning_rate=max(linear_rates), heads=heads)
    return describe_settings(apply_tuned_settings(job, tuned))


def test_settings_have_the_values_of_each_head_if_they_differ():
    assert load_job(describe_tuned_job(0.4, 0.4)).training.linear_learning_rate == 0.4
    heads = describe_tuned_job(0.4, 0.2)["training"]["tuned"]["heads"]
    assert [head["linear_learning_rate"] for head in heads] == [0.4, 0.2]


def test_settings_with_different_heads_repeat_their_run():
    train, _ = generate_rows(120_000, has_interaction=True)
    train.to_parquet("train.parquet")
    data = {"train": "train.parquet", "label": LABELS, "categorical": ["field_0", "field_1"]}
    result = scatterfit.train_reference({"data": data, "model": {"type": "deepfm"}})
    assert result.tuned.has_different_heads
    assert scatterfit.train_reference(result.settings).model_digest == result.model_digest


@pytest.mark.parametrize(
    ("table", "key", "value"),
    [
        ("training", "linear_learning_rate", 0.3),
        ("training", "tune", True),
        ("data", "label", [*LABELS, "liked"]),
    ],
)
def test_settings_that_contradict_their_tuned_heads_are_refused(table, key, value):
    settings = describe_tuned_job(0.4, 0.2)
    assert load_job(settings).training.tuned.has_different_heads
    settings[table][key] = value
    with pytest.raises(InvalidJobError, match=r"training\.tuned is set by tuning"):
        load_job(settings)
