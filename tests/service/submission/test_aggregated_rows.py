"""The loss on independent rows of models that train on counts or sums of weights."""

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from tests.platforms.test_toy_platform import ToyPlatform


def create_grid(random, interaction_scale=0):
    """Return the true logits of 100 ads on 20 sites."""
    ads, sites = np.divmod(np.arange(2000), 20)
    logits = random.normal(-2.5, 0.4, 100)[ads] + random.normal(0, 0.4, 20)[sites]
    logits += random.normal(0, interaction_scale, 2000)
    return pd.DataFrame({"ad": ads, "site": sites, "logit": logits})


def create_hierarchy(random):
    """Return the true logits of 1,000 ads in 50 campaigns."""
    ads = np.arange(1000)
    logits = random.normal(-2, 0.4, 1000) + random.normal(0, 0.4, 50)[ads // 20]
    return pd.DataFrame({"ad": ads, "campaign": ads // 20, "logit": logits})


def sample_sums(population, row_count, random, weights=(1,)):
    rows = population.sample(row_count, replace=True, random_state=random, ignore_index=True)
    rows["label"] = random.random(row_count) < 1 / (1 + np.exp(-rows.pop("logit")))
    groups = rows.assign(weight=random.choice(weights, row_count)).groupby(list(rows.columns))
    return groups.sum().reset_index().sample(frac=1, random_state=0, ignore_index=True)


def create_data(rows, kind):
    keys = {"categorical": list(rows.columns[:-2]), "weight": "weight", "weight_kind": kind}
    return {"train": rows, **keys}


def measure_loss(rows, population, directory, kind="count", **training):
    scatterfit.train_reference({"data": create_data(rows, kind), "training": training}, directory)
    predictions = scatterfit.load_model(directory).predict(population)
    rates = 1 / (1 + np.exp(-population.logit))
    return -np.mean(rates * np.log(predictions) + (1 - rates) * np.log1p(-predictions))


@pytest.mark.parametrize("ascending", [False, True])
@pytest.mark.parametrize("is_large", [False, True])
def test_rows_sorted_by_count_give_the_loss_of_shuffled_rows(
    ascending, is_large, tmp_path, monkeypatch
):
    if is_large:
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    random = np.random.default_rng(1)
    population = create_grid(random)
    rows = sample_sums(population, 200_000, random)
    sorted_rows = rows.sort_values("weight", ascending=ascending, kind="stable", ignore_index=True)
    expected = measure_loss(rows, population, tmp_path / "shuffled")
    assert measure_loss(sorted_rows, population, tmp_path / "sorted") < expected + 0.001


def test_sums_of_weights_by_identifier_are_not_overfitted(tmp_path):
    random = np.random.default_rng(2)
    population = create_hierarchy(random)
    rows = sample_sums(population, 50_000, random, [1] * 90 + [10] * 9 + [100])
    expected = measure_loss(rows, population, tmp_path / "explicit", "importance", epoch_count=1)
    assert measure_loss(rows, population, tmp_path / "default", "importance") < expected + 0.002


def test_counts_with_a_minimum_above_one_get_further_epochs(tmp_path):
    random = np.random.default_rng(3)
    population = create_hierarchy(random)
    rows = sample_sums(population, 1_000_000, random)
    expected = measure_loss(rows, population, tmp_path / "explicit", epoch_count=32)
    assert measure_loss(rows, population, tmp_path / "default") < expected + 0.002


def test_counts_with_an_effect_of_each_combination_keep_their_epochs(tmp_path):
    random = np.random.default_rng(4)
    population = create_grid(random, interaction_scale=1)
    rows = sample_sums(population, 400_000, random)
    expected = measure_loss(rows, population, tmp_path / "explicit", epoch_count=32)
    assert measure_loss(rows, population, tmp_path / "default") < expected + 0.003


def test_sparse_sums_of_weights_with_skewed_traffic_are_not_overfitted(tmp_path):
    random = np.random.default_rng(937)
    logits = random.normal(-2, 0.15, 1000) + random.normal(0, 0.4, 50).repeat(20)
    shares = random.permutation(1 / np.arange(1, 1001))
    ads = random.choice(1000, 15_000, p=shares / shares.sum())
    rows = pd.DataFrame({"ad": ads, "campaign": ads // 20, "site": random.integers(0, 2, len(ads))})
    population = rows.assign(logit=logits[ads])
    rows["label"] = random.random(len(ads)) < 1 / (1 + np.exp(-logits[ads]))
    weights = random.choice([1, 10, 100], len(ads), p=[0.9, 0.09, 0.01])
    sums = rows.assign(weight=weights).groupby(list(rows.columns), as_index=False).sum()
    sums = sums.sample(frac=1, random_state=0, ignore_index=True)
    with pytest.raises(InvalidInputError, match="a few rows dominate"):
        measure_loss(sums, population, tmp_path / "sums", "importance")
    rows["weight"] = weights
    expected = measure_loss(rows, population, tmp_path / "explicit", None, epoch_count=1)
    assert measure_loss(rows, population, tmp_path / "default", None) < expected + 0.002


def create_weak_signal(random):
    ads, sites = np.divmod(np.arange(5000), 10)
    return pd.DataFrame({"ad": ads, "site": sites, "logit": random.normal(-3, 0.1, 500)[ads]})


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("size", ["small", "not read whole", "beyond the trials"])
def test_counts_with_a_weak_signal_are_not_overfitted(tmp_path, monkeypatch, seed, size):
    if size == "not read whole":
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    if size == "beyond the trials":
        monkeypatch.setattr("scatterfit.service.submission.tuning.MAX_COUNT_WORK", 1_000_000)
    random = np.random.default_rng(seed)
    population = create_weak_signal(random)
    rows = sample_sums(population, 300_000, random)
    expected = measure_loss(rows, population, tmp_path / "explicit", epoch_count=1)
    assert measure_loss(rows, population, tmp_path / "default") < expected + 0.0001


def test_warm_start_of_counts_inherits_the_limit_on_its_epochs():
    random = np.random.default_rng(0)
    population = create_weak_signal(random)
    first, second = (create_data(sample_sums(population, 300_000, random), "count") for _ in "12")
    platform = ToyPlatform()
    base = scatterfit.train({"data": first}, platform=platform)
    result = scatterfit.train({"data": second, "warm_start_run": base.run_id}, platform=platform)
    epoch_counts = [run.settings["training"]["epoch_count"] for run in (base, result)]
    assert epoch_counts[1] == epoch_counts[0] <= 2


@pytest.mark.parametrize("is_large", [False, True])
def test_head_with_a_weak_signal_keeps_its_own_epochs_on_counts(monkeypatch, is_large):
    if is_large:
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    random = np.random.default_rng(0)
    population = create_weak_signal(random).rename(columns={"logit": "weak"})
    population["strong"] = random.normal(-2, 1, 500)[population.ad]
    rows = population.sample(300_000, replace=True, random_state=random)
    for name in ("strong", "weak"):
        rows[name] = random.logistic(size=len(rows)) < rows[name]
    counts = rows.value_counts().reset_index().sample(frac=1, random_state=0)
    data = {"train": counts, "label": ["strong", "weak"], "categorical": ["ad", "site"]}
    job = {"data": data | {"weight": "count", "weight_kind": "count"}, "model": {"type": "deepfm"}}
    platform = ToyPlatform()
    base = scatterfit.train(job, platform=platform)
    job["data"]["train"] = counts[::-1]
    for result in (
        base,
        scatterfit.train(job | {"warm_start_run": base.run_id}, platform=platform),
    ):
        strong, weak = (result.tuned.get_head_values(index)["epoch_count"] for index in range(2))
        assert weak < strong == result.settings["training"]["epoch_count"]


@pytest.mark.parametrize("weights", [[1], [1] * 90 + [10] * 9 + [100]])
@pytest.mark.parametrize("logit_offset", [0, 2.5])
def test_aggregated_rows_need_their_weight_kind(weights, logit_offset):
    random = np.random.default_rng(5)
    population = create_grid(random)
    population["logit"] += logit_offset
    with pytest.raises(InvalidInputError, match=r'set data\.weight_kind = "count"'):
        scatterfit.plan(
            {"data": create_data(sample_sums(population, 100_000, random, weights), None)}
        )


@pytest.mark.parametrize(
    ("tables", "expected"),
    [
        ({"training": {"tune": False}}, (32, 96)),
        ({"training": {"tune": False, "round_count": 12}}, (4, 12)),
        ({"training": {"epoch_count": 2, "round_count": 2}}, (2, 2)),
    ],
)
def test_epochs_of_counts_respect_the_job(tables, expected):
    random = np.random.default_rng(6)
    rows = sample_sums(create_hierarchy(random), 500_000, random)
    result = scatterfit.train_reference({"data": create_data(rows, "count")} | tables)
    training = result.settings["training"]
    assert (training["epoch_count"], training["round_count"]) == expected
    assert result.row_count == len(rows)
