"""Defaults on logs with no signal, repeated rows, counts or extreme weights."""

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from tests.models import known_truth
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.submission.test_repeated_features import NAMES, label_rows, measure_gain


def generate_rows(row_count, value_count, seed, effect):
    """A user's click rate is `effect` above or below 0.1."""
    random = np.random.default_rng(seed)
    values = random.integers(0, value_count, (row_count, 3))
    labels = random.random(row_count) < 0.1 + effect * (values[:, 0] % 2 * 2 - 1)
    return pd.DataFrame(values, columns=NAMES).assign(label=labels)


def test_model_of_random_labels_is_not_worse_than_a_constant():
    train, holdout = generate_rows(3000, 100, 0, 0), generate_rows(50_000, 100, 1, 0)
    assert measure_gain(train, holdout) > -0.002


@pytest.mark.parametrize("layout", ["4 files", "16 files", "shuffled", "cumulative"])
def test_copies_of_rows_with_frequent_features_give_a_better_model_than_a_constant(layout):
    train, holdout = generate_rows(5000, 10, 0, 0.06), generate_rows(20_000, 10, 1, 0.06)
    random = np.random.default_rng(0)
    indices = {
        "4 files": np.tile(train.index, 4),
        "16 files": np.tile(train.index, 16),
        "shuffled": random.permutation(train.index.repeat(8)[300:]),
        "cumulative": np.concatenate([train.index[:end] for end in range(500, 5001, 500)]),
    }[layout]
    assert measure_gain(train.iloc[indices].reset_index(drop=True), holdout) > 0.03


@pytest.mark.parametrize("is_large", [False, True])
def test_unevenly_many_copies_with_a_row_id_give_a_better_model_than_a_constant(
    is_large, monkeypatch
):
    if is_large:
        monkeypatch.setattr("scatterfit.service.submission.joining.MAX_LOCAL_SIZE", 0)
    train, holdout = generate_rows(5000, 10, 0, 0.06), generate_rows(20_000, 10, 1, 0.06)
    random = np.random.default_rng(0)
    indices = random.permutation(train.index.repeat(random.integers(1, 9, len(train))))
    assert measure_gain(train.iloc[indices].reset_index(), holdout, row_id="index") > 0.03


def test_copies_in_partitions_that_are_a_feature_give_a_better_model_than_a_constant():
    train, holdout = generate_rows(5000, 10, 0, 0.06), generate_rows(20_000, 10, 1, 0.06)
    train = pd.concat([train.assign(region=index) for index in range(8)], ignore_index=True)
    holdout["region"] = holdout.index % 8
    assert measure_gain(train, holdout, categorical=[*NAMES, "region"]) > 0.03


def test_counts_in_a_large_input_give_most_of_the_gain_of_single_rows(tmp_path, monkeypatch):
    random = np.random.default_rng(2)
    rows, holdout = (
        label_rows(random.zipf(1.5, (200_000, 3)) % [100, 30, 4], random) for _ in range(2)
    )
    expected_gain = measure_gain(rows, holdout)
    counts = rows.value_counts().reset_index().sample(frac=1, random_state=0)
    counts.assign(unused="x" * 500).to_csv(tmp_path / "counts.csv", index=False)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    inputs = (tmp_path / "counts.csv", holdout.assign(count=1))
    with pytest.raises(InvalidInputError, match="grouped by their features and label"):
        measure_gain(*inputs, weight="count")
    gain = measure_gain(*inputs, weight="count", weight_kind="count")
    assert gain > 0.85 * expected_gain


def test_independent_holdout_of_aggregated_rows_with_determined_labels_is_accepted():
    users = np.random.default_rng(0).integers(0, 20_000, 35_000)
    rows = pd.DataFrame({"user": users, "label": users % 3 == 0})
    counts = rows[:30_000].value_counts().reset_index().sample(frac=1, random_state=0)
    holdout = rows[30_000:].assign(count=1)
    keys = {"tune": False, "categorical": ["user"], "weight": "count"}
    with pytest.raises(InvalidInputError, match=r"repeats rows .* data\.row_id"):
        measure_gain(counts, holdout, **keys)
    assert measure_gain(counts.reset_index(), holdout.reset_index(), row_id="index", **keys) > 0


def test_very_heavy_row_does_not_lower_the_prediction_of_another_value(tmp_path):
    indices = np.arange(200_000)
    rows = pd.DataFrame({"ad": indices // 2 % 2, "label": indices % 2, "count": 1})
    rows.loc[100_000, "count"] = len(rows)
    data = {"train": rows, "categorical": ["ad"], "weight": "count"}
    for kind in (None, "importance", "count"):
        with pytest.raises(InvalidInputError, match=r"a few rows dominate .* data\.weight"):
            scatterfit.plan({"data": data | {"weight_kind": kind}})
    rows.loc[100_000, "count"] = 20  # The remedy of the error.
    divided = rows.loc[[*indices, *[100_000] * 9999]].sample(frac=1, random_state=0)
    scatterfit.train_reference(
        {"data": data | {"train": divided, "weight_kind": "count"}}, tmp_path
    )
    predictions = scatterfit.load_model(tmp_path).predict({"ad": [0, 1]})
    assert predictions == pytest.approx([1 / 6, 1 / 2], abs=0.05)


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="counted rows look like copies")
def test_independent_holdout_of_aggregated_rows_is_accepted_without_a_row_id():
    users = np.random.default_rng(0).integers(0, 20_000, 35_000)
    rows = pd.DataFrame({"user": users, "label": users % 3 == 0})
    counts = rows[:30_000].value_counts().reset_index().sample(frac=1, random_state=0)
    keys = {"tune": False, "categorical": ["user"], "weight": "count", "weight_kind": "count"}
    assert measure_gain(counts, rows[30_000:].assign(count=1), **keys) > 0


def generate_weak_signal(row_count, field_count, deviation):
    """Return the features, the true logits and the labels of `row_count` and 5,000 more rows."""
    random = np.random.default_rng(0)
    rows = known_truth.generate_table(random, row_count + 5000, [100] * field_count, 0)
    logits = deviation * known_truth.sum_effects(random, rows.to_numpy().T[:10]) - 2.3
    return rows, logits, known_truth.draw_labels(random, logits)


@pytest.mark.parametrize(
    ("model_type", "row_count", "field_count", "training"),
    [
        ("fm", 5000, 100, {"shard_count": 8}),
        ("linear", 5000, 100, {}),
        ("deepfm", 5000, 100, {}),
        pytest.param(
            "fm",
            5000,
            30,
            {"epoch_count": 8},
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="several epochs get no reduction"
            ),
        ),
        pytest.param(
            "fm",
            900,
            100,
            {},
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="under 1,000 rows have no trials"
            ),
        ),
        ("fm", 50_000, 500, {}),
    ],
    ids=str,
)
def test_noise_fields_do_not_give_a_model_worse_than_a_constant(
    model_type, row_count, field_count, training
):
    """The trials of the last case have only a part of the rows."""
    rows, logits, labels = generate_weak_signal(row_count, field_count, 0.3)
    data = {"train": rows.assign(label=labels)[:row_count], "categorical": list(rows)}
    job = {"data": data, "model": {"type": model_type}, "training": training}
    scatterfit.train_reference(job, "model")
    predictions = scatterfit.load_model("model").predict(rows[row_count:])
    min_share = -0.25 if row_count < 50_000 else -1  # The possible gain is 1.2% of the loss.
    assert known_truth.measure_gain_share(predictions, logits[row_count:]) > min_share


@pytest.mark.parametrize("layout", ["independent", "changing rate", "sessions"])
@pytest.mark.parametrize("epoch_count", [1, 2])
def test_small_input_with_a_signal_keeps_the_default_rates(layout, epoch_count):
    rows, logits, _ = generate_weak_signal(5000, 10, 1.0)
    random = np.random.default_rng(1)
    if layout == "changing rate":
        logits = logits + 1.5 * (rows.index // 1000 % 2)
    if layout == "sessions":  # No later block has the ids that decide the labels.
        rows["field_0"] = rows.index // 50
        logits = random.normal(-1, 2, 200)[rows.field_0]
    train = rows.assign(label=known_truth.draw_labels(random, logits))
    data = {"train": train, "categorical": list(rows), "shuffle": False}
    job = {"data": data, "training": {"epoch_count": epoch_count}}
    assert scatterfit.train_reference(job).tuned is None


@pytest.mark.parametrize("layout", ["short-lived ids", "reversed effects", "interaction"])
def test_several_epochs_keep_the_default_rates_if_any_unseen_rows_show_a_gain(layout):
    random = np.random.default_rng(0)
    rows = known_truth.generate_table(random, 10_000, [40, 20, 20], 0)
    if layout == "short-lived ids":  # Only random rows show the gain.
        rows["field_0"] = rows.index // 50
    logits = 1.5 * known_truth.sum_effects(random, [rows.field_0.to_numpy()])
    if layout == "reversed effects":
        logits *= np.where(rows.index < 3500, -1, 1)
    if layout == "interaction":  # The first epoch gains nothing.
        logits = 1.5 * known_truth.multiply_factors(random, *rows.to_numpy().T[:2])
    train = rows.assign(label=known_truth.draw_labels(random, logits - 1))
    data = {"train": train, "categorical": list(rows), "shuffle": False}
    assert scatterfit.train_reference({"data": data, "training": {"epoch_count": 8}}).tuned is None


def test_several_epochs_keep_the_default_rates_for_pairs_of_a_positive_and_a_negative_row():
    random = np.random.default_rng(0)
    rows = known_truth.generate_table(random, 60_000, [3000, 5], 0.7)
    logits = 0.7 * known_truth.sum_effects(random, rows.to_numpy().T) - 1.5
    counts = rows.assign(label=known_truth.draw_labels(random, logits)).value_counts().reset_index()
    data = {"train": counts.sample(frac=1, random_state=0), "categorical": list(rows)}
    data |= {"weight": "count", "weight_kind": "importance"}
    assert scatterfit.train_reference({"data": data, "training": {"epoch_count": 8}}).tuned is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a small sample decides too little")
@pytest.mark.parametrize(("field_count", "epoch_count"), [(500, 1), (30, 8)])
def test_noise_fields_of_a_large_input_do_not_give_a_model_worse_than_a_constant(
    field_count, epoch_count, monkeypatch
):
    """The sample of the trials has a tenth of the rows."""
    monkeypatch.setattr("scatterfit.service.submission.tuning._choose_sample_size", lambda _: 1200)
    rows, logits, labels = generate_weak_signal(12_000, field_count, 0.3)
    data = {"train": rows.assign(label=labels)[:12_000], "categorical": list(rows)}
    scatterfit.train_reference({"data": data, "training": {"epoch_count": epoch_count}}, "model")
    predictions = scatterfit.load_model("model").predict(rows[12_000:])
    assert known_truth.measure_gain_share(predictions, logits[12_000:]) > -0.25


def test_warm_start_does_not_inherit_reduced_rates():
    def create_job(seed, **training):
        data = {"train": generate_rows(3000, 100, seed, 0), "categorical": NAMES}
        return {"data": data, "training": training}

    platform = ToyPlatform()
    base = scatterfit.train(create_job(0), platform=platform)
    job = create_job(1) | {"warm_start_run": base.run_id}
    results = (
        scatterfit.train_reference(job, platform=platform),
        scatterfit.train_reference(create_job(1, tune=False)),
    )
    rate, default_rate = (r.settings["training"]["linear_learning_rate"] for r in results)
    assert base.tuned.linear_learning_rate < rate == default_rate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a warm start has no trials")
def test_warm_start_on_noise_fields_is_not_worse_than_a_constant():
    rows, logits, labels = generate_weak_signal(6000, 100, 0.3)
    days = (rows.assign(label=labels)[start : start + 3000] for start in (0, 3000))
    base, job = ({"data": {"train": day, "categorical": list(rows)}} for day in days)
    platform = ToyPlatform()
    job["warm_start_run"] = scatterfit.train(base, platform=platform).run_id
    scatterfit.train_reference(job, "model", platform=platform)
    predictions = scatterfit.load_model("model").predict(rows[6000:])
    assert known_truth.measure_gain_share(predictions, logits[6000:]) > -0.25
