"""No run succeeds with a head that is clearly worse than a constant, and healthy runs pass."""

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError, ModelError
from tests.models import known_truth

FIELD_NAMES = ["field_0", "field_1"]


def generate_rows(row_count, deviation=1.0, value_counts=(300, 20), seed=0):
    random = np.random.default_rng(seed)
    rows = known_truth.generate_table(random, row_count, value_counts, 0.7)
    rows["logit"] = deviation * known_truth.sum_effects(random, rows.to_numpy().T) - 2
    return rows.assign(label=known_truth.draw_labels(random, rows.logit))


def create_job(train, model_type="fm", training=(), **data):
    return {
        "data": {"train": train, "categorical": FIELD_NAMES, **data},
        "model": {"type": model_type},
        "training": {"shard_count": 4, "tune": False, **dict(training)},
    }


@pytest.mark.parametrize("model_type", ["fm", "deepfm"])
@pytest.mark.parametrize("is_ascending", [False, True])
def test_sorted_labels_in_file_order_fail_or_give_a_usable_model(model_type, is_ascending):
    rows = generate_rows(300_000)
    rows = rows.sort_values("label", ascending=is_ascending, kind="stable", ignore_index=True)
    try:
        scatterfit.train_reference(create_job(rows, model_type, shuffle=False), "model")
    except (ModelError, InvalidInputError):
        return
    predictions = scatterfit.load_model("model").predict(rows)
    assert known_truth.measure_gain_share(predictions, rows.logit) > -0.5


def test_model_that_is_worse_than_a_constant_on_its_holdout_fails():
    rows = generate_rows(60_000, 0.2, (20_000, 5000))
    training = {"epoch_count": 8, "shard_count": 1, "linear_learning_rate": 1.0}
    job = create_job(rows[:30_000], training=training, holdout=rows[30_000:])
    with pytest.raises(ModelError, match=r"worse than a constant: .* 30000 holdout rows"):
        scatterfit.train_reference(job)
    job["training"]["divergence_check_fraction"] = 0
    assert scatterfit.train_reference(job).metrics.normalized_entropy > 1.1


@pytest.mark.parametrize("kept_fraction", [0.1, 0])
def test_holdout_that_has_lost_clicks_does_not_fail_a_good_model(kept_fraction):
    rows = generate_rows(100_000, 2)
    holdout = rows[50_000:]
    holdout = holdout.assign(label=holdout.label & (holdout.index % 10 < 10 * kept_fraction))
    assert scatterfit.train_reference(create_job(rows[:50_000], holdout=holdout)).intercept


def test_model_that_follows_a_change_of_all_effects_passes():
    rows = generate_rows(300_000, 2, (20, 5))
    later_logits = -4 - rows.logit[200_000:]
    rows.loc[200_000:, "label"] = known_truth.draw_labels(np.random.default_rng(1), later_logits)
    scatterfit.train_reference(create_job(rows, training={"shard_count": 1}), "model")
    predictions = scatterfit.load_model("model").predict(rows[200_000:])
    assert known_truth.measure_gain_share(predictions, later_logits) > 0.3


def test_small_model_that_is_worse_than_a_constant_only_on_outdated_rows_passes():
    random = np.random.default_rng(0)
    rows = known_truth.generate_table(random, 10_000, [40, 20], 0)
    logits = 1.5 * known_truth.sum_effects(random, [rows.field_0.to_numpy()])
    labels = known_truth.draw_labels(random, np.where(rows.index < 4700, -logits, logits) - 1)
    training = {"shard_count": 1, "epoch_count": 2}
    scatterfit.train_reference(
        create_job(rows.assign(label=labels), training=training, shuffle=False), "model"
    )
    predictions = scatterfit.load_model("model").predict(rows)
    assert known_truth.measure_gain_share(predictions, logits - 1) > 0.3


@pytest.mark.parametrize("are_labels_missing", [False, True])
def test_holdout_excuses_a_small_fall_but_not_missing_labels(are_labels_missing):
    rows = generate_rows(300_000)
    days = 14 * rows.index / 250_000
    rows["time"] = pd.Timestamp("2026-03-02") + pd.to_timedelta(days, "D")
    is_lost = (days >= 12) & (days < 14) & (are_labels_missing | (rows.index % 3 == 0))
    rows["label"] &= ~is_lost
    job = create_job(rows[:250_000], holdout=rows[250_000:], time="time")
    if are_labels_missing:
        with pytest.raises(InvalidInputError, match=r"data\.label_delay_seconds"):
            scatterfit.train_reference(job)
    else:
        assert scatterfit.train_reference(job).metrics.normalized_entropy < 0.92


@pytest.mark.parametrize("mean_logit", [-5.5, 5.5])
@pytest.mark.parametrize("seed", range(2))
def test_intercept_of_memorized_rows_keeps_the_calibration_of_new_rows(seed, mean_logit):
    random = np.random.default_rng(seed)
    rows = known_truth.generate_table(random, 400_000, [3000, 500], 0.7)
    logits = 2.5 * known_truth.multiply_factors(random, *rows.to_numpy().T) + mean_logit
    rows["label"] = known_truth.draw_labels(random, logits)
    rates = {"linear_learning_rate": 0.8, "factor_learning_rate": 0.7}
    training = rates | {"epoch_count": 2, "shard_count": 1}
    job = create_job(rows[:300_000], training=training, crosses=[FIELD_NAMES])
    offset = scatterfit.train_reference(job, "model").intercept.offset
    predictions = scatterfit.load_model("model").predict(rows[300_000:])
    rare_logits = -np.sign(mean_logit) * np.log(predictions / (1 - predictions))
    true_rate = np.mean(1 / (1 + np.exp(np.sign(mean_logit) * logits[300_000:])))
    before, after = (
        abs(np.mean(1 / (1 + np.exp(-rare_logits - shift))) / true_rate - 1)
        for shift in (np.sign(mean_logit) * offset, 0)
    )
    assert after < before + 0.03
