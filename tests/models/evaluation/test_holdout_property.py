"""A run fails if its holdout shows a head to be clearly worse than a constant, and only then."""

import contextlib

import numpy as np
import pytest

import scatterfit
from scatterfit.errors import ModelError
from scatterfit.models.evaluation.constant_comparison import check_holdout_loss
from scatterfit.models.evaluation.scored_rows import SCORED_ROW, sum_scored_rows
from tests.models import known_truth

MODULE_SOURCE = """
from torch import nn

class Model(nn.Sequential):
    def forward(self, numeric, hashes):
        return super().forward(hashes % 20_000)

def compute_margin_loss(outputs, labels):
    differences = outputs[labels > 0].reshape(-1, 1) - outputs[labels == 0].reshape(1, -1)
    return (20 - differences).relu().mean() if differences.numel() else 0 * outputs.sum()

def build_model(summary, has_bias=True, deviation=0.01, is_regression=False, is_ranking=False):
    table = nn.Embedding(20_000, 8)
    nn.init.normal_(table.weight, std=deviation)
    output = nn.Linear(8 * summary.field_count, 1, bias=has_bias)
    loss = nn.MSELoss() if is_regression else nn.BCEWithLogitsLoss()
    return Model(table, nn.Flatten(), output), compute_margin_loss if is_ranking else loss
"""
MODULE = {"type": "torch", "builder": "linear_module:build_model"}
MODELS = {
    "fm": {"type": "fm"},
    "linear": {"type": "linear"},
    "deepfm": {"type": "deepfm"},
    "second head": {"type": "deepfm"},
    "dcn": {"type": "dcn", "parameter_count": 100_000},
    "module": MODULE,
    "module without an intercept": MODULE | {"arguments": {"has_bias": False}},
}
ROW_COUNT = 2000


def create_job(directory, model, random, deviation, **training):
    """Return the job, and the true logits of its holdout."""
    rows = known_truth.generate_table(random, 2 * ROW_COUNT, [10, 300, 1000, 1000, 1000], 0)
    logits = deviation * known_truth.sum_effects(random, rows.to_numpy().T[:1]) - 1
    data = {"categorical": list(rows)}
    rows["label"] = known_truth.draw_labels(random, logits)
    if model["type"] in ("dcn", "torch"):
        pytest.importorskip("torch")
    if model["type"] == "torch":
        (directory / "linear_module.py").write_text(MODULE_SOURCE)
        model = model | {"import_directory": str(directory)}
    data |= {"train": rows[:ROW_COUNT], "holdout": rows[ROW_COUNT:]}
    training = {"shard_count": 1, "tune": False} | training
    return {"data": data, "model": model, "training": training}, logits[ROW_COUNT:]


@pytest.mark.parametrize("name", MODELS)
@pytest.mark.parametrize(("deviation", "epoch_count"), [(1.5, 1), (0, 1), (0.2, 8)])
def test_run_fails_only_with_a_bad_model_and_succeeds_only_with_a_usable_one(
    tmp_path, name, deviation, epoch_count
):
    random = np.random.default_rng([len(name), epoch_count])
    job, logits = create_job(tmp_path, MODELS[name], random, deviation, epoch_count=epoch_count)
    data = job["data"]
    if name == "second head":
        data |= {key: data[key].eval("first = field_0 < 5") for key in ("train", "holdout")}
        data["label"] = ["first", "label"]
    has_failed = False
    try:
        scatterfit.train_reference(job, "model")
    except ModelError as error:
        assert "training.epoch_count" in str(error)
        has_failed = True
        job["training"]["divergence_check_fraction"] = 0
        scatterfit.train_reference(job, "model")
    predictions = scatterfit.load_model("model", trust_code=True).predict(data["holdout"])
    ratio = known_truth.measure_loss_ratio(predictions.reshape(ROW_COUNT, -1)[:, -1], logits)
    assert ratio > 1.02 if has_failed else ratio < 1.07


NO_ROWS = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no rows are scored")


@pytest.mark.parametrize(
    ("has_holdout", "has_bias"),
    [(False, True), (True, True), (True, False), pytest.param(False, False, marks=NO_ROWS)],
)
def test_undertrained_module_fails(tmp_path, has_holdout, has_bias):
    model = MODULE | {"arguments": {"deviation": 2.0, "has_bias": has_bias}}
    job, _ = create_job(tmp_path, model, np.random.default_rng(0), 0.5)
    if not has_holdout:
        del job["data"]["holdout"]
    with pytest.raises(ModelError, match=r"does not fit its training rows .* training.epoch_count"):
        scatterfit.train_reference(job)


def test_module_with_a_ranking_loss_need_not_be_calibrated(tmp_path):
    model = MODULE | {"arguments": {"is_ranking": True}}
    job, _ = create_job(tmp_path, model, np.random.default_rng(0), 1.5, epoch_count=12)
    metrics = scatterfit.train_reference(job).metrics
    assert metrics.auc > 0.7
    assert metrics.normalized_entropy > 1.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a binary task has this check")
def test_regression_that_is_worse_than_a_constant_on_its_holdout_does_not_succeed(tmp_path):
    model = MODULE | {"task": "regression", "arguments": {"is_regression": True}}
    job, _ = create_job(tmp_path, model, np.random.default_rng(0), 0.2, epoch_count=8)
    with contextlib.suppress(ModelError):
        assert scatterfit.train_reference(job).metrics.r2 > -0.1


@pytest.mark.parametrize("weight_deviation", [0, 2])
@pytest.mark.parametrize("value_count", [3, 1000])
def test_noise_of_a_small_holdout_does_not_fail_a_calibrated_model(value_count, weight_deviation):
    random = np.random.default_rng(0)
    for _ in range(60):
        rows = np.zeros(random.choice([10, 100, 1000, 5000]), SCORED_ROW)
        effects = random.normal(random.choice([0, -2, -5]), random.random(), value_count)
        rows["logit"] = random.choice(effects, len(rows))
        rows["is_positive"] = known_truth.draw_labels(random, rows["logit"])
        rows["weight"] = random.lognormal(0, weight_deviation, len(rows))
        check_holdout_loss(rows, [], sum_scored_rows(rows), 0.0)
