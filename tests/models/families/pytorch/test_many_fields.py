"""The default embedding learning rate on hundreds of fields."""

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.errors import ModelError
from scatterfit.models.interface.defaults import resolve_model
from tests.platforms.test_toy_platform import ToyPlatform

torch = pytest.importorskip("torch")

DCN_MODEL = {"type": "dcn"}
LINEAR_MODEL = {"type": "torch", "builder": f"{__name__}:build_linear_module"}


class LinearModule(torch.nn.Module):
    def __init__(self, mode):
        super().__init__()
        self.table = torch.nn.EmbeddingBag(2**17, 1, mode=mode, _weight=torch.zeros(2**17, 1))
        self.bias = torch.nn.Parameter(torch.tensor(-2.0))

    def forward(self, numeric, hashes):
        return self.table(hashes % 2**17)[:, 0] + self.bias


def build_linear_module(summary, mode="sum"):
    return LinearModule(mode), torch.nn.BCEWithLogitsLoss()


class PooledModule(torch.nn.Module):
    def __init__(self, pooling):
        super().__init__()
        self.pooling = pooling
        self.table = torch.nn.Embedding(2**15, 8, _weight=0.01 * torch.randn(2**15, 8))
        self.bias = torch.nn.Parameter(torch.tensor(-2.0))
        if pooling == "normalized":
            self.output = torch.nn.Sequential(torch.nn.LayerNorm(8), torch.nn.Linear(8, 1))

    def forward(self, numeric, hashes):
        rows = self.table(hashes % 2**15)
        if self.pooling == "normalized":
            return self.output(rows.sum(1))[:, 0]
        if self.pooling == "products":
            return (rows.sum(1).square() - rows.square().sum(1)).sum(1) / 2 + self.bias
        return 5 * torch.cosine_similarity(rows[:, ::2].mean(1), rows[:, 1::2].mean(1)) + self.bias


def build_pooled_module(summary, pooling):
    return PooledModule(pooling), torch.nn.BCEWithLogitsLoss()


def create_pooled_model(pooling):
    builder = f"{__name__}:build_pooled_module"
    return {"type": "torch", "builder": builder, "arguments": {"pooling": pooling}}


def generate_rows(row_count, field_count, seed):
    """Only `field_0` affects the label."""
    random = np.random.default_rng(seed)
    rows = pd.DataFrame(random.integers(100, size=(row_count, field_count))).add_prefix("field_")
    return rows.assign(label=random.random(row_count) < 0.04 + 0.12 * (rows.field_0 % 2))


def measure_holdout_gain(
    directory, model, categorical_count, numeric_count=0, shard_count=1, row_count=2000
):
    """Return the log loss of a constant minus that of the model, on independent rows."""
    field_count = categorical_count + numeric_count
    rows, holdout = (generate_rows(row_count, field_count, seed) for seed in (0, 1))
    names = list(rows.drop(columns="label"))
    data = {"train": rows, "numeric": names[:numeric_count], "categorical": names[numeric_count:]}
    job = {"data": data, "model": model, "training": {"shard_count": shard_count}}
    scatterfit.train_reference(job, directory)
    predictions = scatterfit.load_model(directory, trust_code=True).predict(holdout)
    constant_loss, model_loss = (
        -np.log(np.where(holdout.label, probability, 1 - probability)).mean()
        for probability in (rows.label.mean(), predictions)
    )
    return constant_loss - model_loss


@pytest.mark.parametrize(
    ("categorical_count", "numeric_count", "shard_count"), [(300, 0, 1), (50, 250, 4)]
)
def test_default_dcn_does_not_diverge(tmp_path, categorical_count, numeric_count, shard_count):
    gain = measure_holdout_gain(tmp_path, DCN_MODEL, categorical_count, numeric_count, shard_count)
    assert gain > -0.005


@pytest.mark.xfail(
    strict=True, raises=(AssertionError, ModelError), reason="a module's default rate is constant"
)
def test_module_that_sums_500_fields_does_not_diverge(tmp_path):
    assert measure_holdout_gain(tmp_path, LINEAR_MODEL, 500) > -0.005


@pytest.mark.parametrize(
    ("model", "field_count"),
    [
        (LINEAR_MODEL | {"arguments": {"mode": "mean"}}, 120),
        (LINEAR_MODEL, 100),
        (create_pooled_model("cosine"), 42),
        (create_pooled_model("normalized"), 120),
    ],
    ids=["mean", "sum", "cosine", "normalized"],
)
def test_module_without_an_overshoot_keeps_the_default_rate(model, field_count):
    def compute_digest(rate):
        rows = generate_rows(500, field_count, 0)
        data = {"train": rows, "categorical": list(rows.drop(columns="label"))}
        training = {"embedding_learning_rate": rate, "round_count": 1}
        training["divergence_check_fraction"] = 0
        job = {"data": data, "model": model, "training": training}
        return scatterfit.train_reference(job).model_digest

    # No rule for the default rate applies to this one, which equals it as a float32.
    assert compute_digest(None) == compute_digest(0.05 + 1e-12)


def test_module_whose_progressive_loss_is_worse_than_a_constant_fails_or_is_usable(tmp_path):
    try:
        gain = measure_holdout_gain(tmp_path, create_pooled_model("products"), 56, row_count=20_000)
    except ModelError as error:
        assert "training.embedding_learning_rate" in str(error)
    else:
        assert gain > -0.015  # 5% of a constant's loss.


def test_dcn_on_100_fields_is_not_worse_than_a_constant(tmp_path):
    assert measure_holdout_gain(tmp_path, DCN_MODEL, 100, row_count=10_000) > -0.005


def test_fm_on_1000_fields_is_not_worse_than_a_constant(tmp_path):
    assert measure_holdout_gain(tmp_path, {"type": "fm"}, 500, 500, row_count=5000) > -0.002


@pytest.mark.parametrize(
    ("model", "field_count", "numeric_count", "list_count", "job_rate", "expected_rate"),
    [
        (DCN_MODEL, 1, 0, 0, None, 0.05),
        (DCN_MODEL, 40, 20, 0, None, 0.05),
        (DCN_MODEL, 100, 50, 0, None, 0.02),
        (DCN_MODEL, 100, 50, 100, None, 0.01),
        (DCN_MODEL, 1000, 500, 0, None, 0.002),
        (DCN_MODEL, 1000, 500, 0, 0.05, 0.05),
        (LINEAR_MODEL, 1000, 500, 0, None, 0.05),
    ],
)
def test_default_rate_follows_the_field_count(
    model, field_count, numeric_count, list_count, job_rate, expected_rate
):
    summary = InputSummary(field_count, numeric_count, 10_000, 0.1, list_count=list_count)
    training = TrainingConfig(embedding_learning_rate=job_rate)
    _, training = resolve_model(ModelConfig(**model), training, summary)
    assert training.embedding_learning_rate == expected_rate


@pytest.mark.parametrize(
    ("base_rate", "expected_rate"), [(0.05, 0.05), (0.1, 0.05), (0.001, 2 / 60), (None, 2 / 60)]
)
def test_warm_start_keeps_a_higher_rate_of_its_base(base_rate, expected_rate):
    def create_job(seed, **training):
        rows = generate_rows(300, 60, seed)
        data = {"train": rows, "categorical": list(rows.drop(columns="label"))}
        model = DCN_MODEL | {"parameter_count": 8000}
        return {"data": data, "model": model, "training": {"round_count": 1} | training}

    platform = ToyPlatform()
    base = scatterfit.train(create_job(0, embedding_learning_rate=base_rate), platform=platform)
    job = create_job(1) | {"warm_start_run": base.run_id}
    settings = scatterfit.train_reference(job, platform=platform).settings
    assert settings["training"]["embedding_learning_rate"] == pytest.approx(expected_rate)
