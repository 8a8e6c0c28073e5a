"""Tuning as users see it: what it chooses, what it leaves alone, and what follows from it."""

import json

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv, parquet

import scatterfit
from scatterfit.cli.display import format_result
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.data.sampling import sampler as sampling
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidJobError
from scatterfit.service.submission import tuning
from tests.jobs import INSTANT_EMULATOR

ROW_COUNT = 30_000
NAMES = ["ad", "site", "device", "user"]
TRUE_CROSS = ("ad", "site")


def create_rows(seed, row_count=ROW_COUNT, cross_deviation=1.5):
    """The truth has a weight for each device, and a full-rank table of `TRUE_CROSS`."""
    generator = np.random.default_rng(seed)
    columns = generator.integers(0, [[30], [30], [3], [5000]], (4, row_count))
    weights = np.random.default_rng(99).normal(0, cross_deviation, (30, 30))
    logits = weights[columns[0], columns[1]] + 0.8 * columns[2] - 1.5
    labels = generator.random(row_count) < 1 / (1 + np.exp(-logits))
    return pa.table([labels.astype(np.int8), *columns], names=["label", *NAMES])


def create_job(train, data=None, model=None, **training):
    data = {"train": train, "categorical": NAMES} | (data or {})
    return {"data": data, "model": model or {}, "training": training}


def get_tuned(train, data=None, model=None, **training):
    return scatterfit.plan(create_job(train, data, model, **training)).tuned


def compare_losses(train, holdout, model=None):
    """Return the holdout loss with and without tuning."""
    jobs = (create_job(train, {"holdout": holdout}, model, tune=tune) for tune in (True, False))
    return [scatterfit.train_reference(job).metrics.log_loss for job in jobs]


@pytest.mark.parametrize("model", [{"type": "fm"}, {"type": "deepfm"}], ids=["fm", "deepfm"])
def test_finds_the_true_cross_and_gains_on_the_holdout(model):
    assert get_tuned(create_rows(0), model=model).crosses == (TRUE_CROSS,)
    tuned_loss, untuned_loss = compare_losses(create_rows(0), create_rows(1), model)
    assert tuned_loss < 0.95 * untuned_loss


@pytest.mark.parametrize("seed", range(3))
def test_adds_no_cross_to_an_additive_truth(seed):
    assert get_tuned(create_rows(seed, cross_deviation=0)).crosses == ()


def test_copies_of_rows_do_not_reward_memorizing():
    rows = create_rows(0, 12_000, cross_deviation=0)
    copies = rows.take(np.random.default_rng(0).permutation(36_000) % 12_000)
    tuned = get_tuned(copies)
    assert (tuned.crosses, tuned.epoch_count) == ((), None)
    tuned_loss, untuned_loss = compare_losses(copies, create_rows(1, cross_deviation=0))
    assert tuned_loss <= untuned_loss


def test_a_cross_that_only_describes_the_current_rows_is_not_selected():
    generator = np.random.default_rng(0)
    rows = create_rows(0, cross_deviation=0)
    minutes = np.arange(ROW_COUNT) // 300
    logits = generator.normal(0, 2, (100, 3))[minutes, rows["device"].to_numpy()]
    labels = generator.random(ROW_COUNT) < 1 / (1 + np.exp(-logits))
    rows = rows.set_column(0, "label", [labels]).set_column(4, "user", [minutes])
    assert get_tuned(rows, {"shuffle": False}).crosses == ()
    assert ("device", "user") in get_tuned(rows, {"shuffle": True}).crosses


def test_more_epochs_are_chosen_for_an_identifier_with_few_rows_per_value():
    generator = np.random.default_rng(0)
    columns = generator.integers(0, [[20_000], *[[8]] * 10], (11, 60_000))
    logits = generator.normal(0, 1.5, 20_000)[columns[0]] - 2
    labels = generator.random(60_000) < 1 / (1 + np.exp(-logits))
    names = [f"field_{index}" for index in range(11)]
    rows = pa.table([labels, *columns], names=["label", *names])
    data = {"categorical": names}
    assert get_tuned(rows, data, linear_learning_rate=0.1).epoch_count > 1
    for key, value in {"epoch_count": 1, "round_count": 1, "pilot_fraction": 0.1}.items():
        assert get_tuned(rows, data, linear_learning_rate=0.1, **{key: value}).epoch_count is None


def test_the_settings_of_the_job_are_kept():
    crosses = [["device", "site"]]
    training = {"linear_learning_rate": 0.01, "factor_learning_rate": 0.002}
    result = scatterfit.train_reference(
        create_job(create_rows(0), {"crosses": crosses}, **training)
    )
    assert result.settings["data"]["crosses"] == crosses
    assert result.settings["training"].items() >= training.items()
    assert result.tuned.crosses == ()


@pytest.mark.parametrize(
    ("row_count", "model_type", "tune"),
    [(ROW_COUNT, "fm", False), (ROW_COUNT, "dcn", True), (tuning.MIN_ROW_COUNT - 1, "fm", True)],
)
def test_does_not_apply(row_count, model_type, tune):
    assert get_tuned(create_rows(0, row_count), model={"type": model_type}, tune=tune) is None


def test_deepfm_gets_at_most_twice_its_default_rates():
    generator = np.random.default_rng(0)
    rows = create_rows(0, cross_deviation=0)
    logits = generator.normal(0, 30, 5000)[rows["user"].to_numpy()]
    rows = rows.set_column(0, "label", [generator.logistic(size=ROW_COUNT) < logits])
    rows = rows.set_column(4, "user", [rows["user"].to_numpy() * 2 + np.arange(ROW_COUNT) % 2])
    training = {"epoch_count": 1, "factor_learning_rate": 1e-9}
    assert get_tuned(rows, **training).linear_learning_rate > 0.33
    tuned = get_tuned(rows, model={"type": "deepfm"}, dense_learning_rate=1e-9, **training)
    default_rate = 0.33 / (len(NAMES) + len(tuned.crosses)) ** 0.5
    assert tuned.linear_learning_rate == pytest.approx(2 * default_rate, abs=1e-3)


def test_a_linear_model_gets_no_cross():
    tuned = get_tuned(create_rows(0), model={"type": "linear"})
    assert (tuned.crosses, tuned.factor_learning_rate) == ((), None)


def test_a_job_must_not_set_the_tuned_settings():
    with pytest.raises(InvalidJobError, match=r"training\.tuned is set by tuning"):
        scatterfit.load_job(create_job("logs", tuned={"row_count": 1}))


def test_the_format_and_the_thread_count_do_not_change_the_model(tmp_path, monkeypatch):
    rows = create_rows(0)
    parquet.write_table(rows, tmp_path / "rows.parquet", row_group_size=7000)
    csv.write_csv(rows, tmp_path / "rows.csv")
    (tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows.to_pylist())))
    results = []
    for thread_count, suffix in enumerate(["parquet", "csv", "jsonl"], 1):
        monkeypatch.setattr(tuning, "MAX_THREAD_COUNT", thread_count)
        result = scatterfit.train_reference(create_job(tmp_path / f"rows.{suffix}"))
        results.append((result.tuned, result.model_digest))
    assert results == results[:1] * 3


def test_the_tuned_settings_give_the_same_model_when_a_job_declares_them():
    rows = create_rows(0).append_column("tags", [[[1, index % 7] for index in range(ROW_COUNT)]])
    data = {"categorical": ["tags", "ad", "device"], "numeric": ["site"], "segments": ["device"]}
    data["holdout"] = rows.set_column(3, "device", [np.arange(ROW_COUNT) % 3 + 3])[:2000]
    result = scatterfit.train_reference(create_job(rows, data))
    assert ("site", "ad") in result.tuned.crosses
    assert '["site","ad"]' in format_result(result)
    data["crosses"] = result.tuned.crosses
    declared = create_job(rows, data, tune=False, **result.tuned.get_training_values())
    assert scatterfit.train_reference(declared).model_digest == result.model_digest
    assert scatterfit.plan(declared | {"training": result.settings["training"]}).tuned is None


@pytest.mark.parametrize("data", [{}, {"shuffle": True}])
def test_the_sample_has_exactly_the_rows_that_are_not_held_out(monkeypatch, data):
    samples = []
    create_trials = tuning.Trials

    def record_sample(*arguments):
        samples.append(arguments[-1])
        return create_trials(*arguments)

    monkeypatch.setattr(tuning, "Trials", record_sample)
    job = create_job(create_rows(0), data | {"holdout_fraction": 0.25})
    result = scatterfit.train_reference(job)
    assert result.tuned.crosses == (TRUE_CROSS,)
    assert samples[0].row_count == result.row_count < 0.8 * ROW_COUNT
    assert samples[0].labels.sum() == result.positive_count


def test_a_large_input_is_tuned_on_a_longer_sample_unless_that_is_too_small_a_part(
    tmp_path, monkeypatch
):
    csv.write_csv(create_rows(0, 150_000), tmp_path / "rows.csv")
    monkeypatch.setattr(sampling, "SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr(sampling, "SAMPLE_ROW_COUNT", 64)
    monkeypatch.setattr(tuning, "MIN_SAMPLE_WORK", 8 * ROW_COUNT)
    tuned = get_tuned(tmp_path / "rows.csv")
    assert (tuned.crosses, tuned.epoch_count) == ((TRUE_CROSS,), None)
    assert tuned.row_count == pytest.approx(ROW_COUNT, rel=0.1)
    monkeypatch.setattr(tuning, "MIN_SAMPLE_FRACTION", 0.3)
    assert get_tuned(tmp_path / "rows.csv") is None


def test_workers_serving_and_a_warm_start_use_the_tuned_settings(tmp_path):
    holdout = create_rows(1, 5000)
    job = create_job(create_rows(0), {"holdout": holdout}, shard_count=2, round_count=2)
    with open_local_emulator(tmp_path / "store", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        base = scatterfit.train(job, tmp_path / "model", platform=platform)

        def continue_chain(data=None, **training):
            night = create_job(create_rows(2, cross_deviation=0), data, **training)
            night["warm_start_run"] = base.run_id
            return scatterfit.train_reference(night, platform=platform)

        inherited = continue_chain()
        overridden = continue_chain({"categorical": ["ad", "device"]}, factor_learning_rate=0.01)
        untuned = continue_chain(tune=False)
    assert base.tuned.crosses == (TRUE_CROSS,)
    assert base.tuned.factor_learning_rate is not None
    assert base.tuned == scatterfit.plan(job).tuned == inherited.tuned
    assert base.model_digest == scatterfit.train_reference(job).model_digest
    for table, key in (("data", "crosses"), ("training", "factor_learning_rate")):
        assert inherited.settings[table][key] == base.settings[table][key]
    assert overridden.settings["training"]["factor_learning_rate"] == 0.01
    assert overridden.settings["data"]["crosses"] == untuned.settings["data"]["crosses"] == []
    model = scatterfit.load_model(tmp_path / "model")
    assert model.description.training.tuned == base.tuned
    predictions = model.predict(holdout.drop_columns("label"))
    losses = -np.log(np.where(holdout["label"], predictions, 1 - predictions))
    assert losses.mean() == pytest.approx(base.metrics.log_loss, rel=1e-4)
