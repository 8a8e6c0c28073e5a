"""A user's module gets the fitted intercept if it has one, and is trained with the log loss."""

import numpy as np
import pandas as pd
import pytest

import scatterfit
from tests.service.test_calibration import FEATURES, create_job, generate_day, generate_days

pytest.importorskip("torch")

SOURCE = """
import torch
from torch import nn


class Model(nn.Module):
    def __init__(self, is_scaled):
        super().__init__()
        self.table = nn.EmbeddingBag(10_000, 1, mode="sum")
        nn.init.zeros_(self.table.weight)
        self.scale = nn.Parameter(torch.ones(1))
        self.shift = nn.Parameter(torch.tensor(-2.0))
        self.is_scaled = is_scaled

    def forward(self, numeric, hashes):
        sums = self.table(hashes % 10_000)
        if self.is_scaled:
            return self.scale * (sums + self.shift)
        return self.scale * sums + self.shift


class MaskedModel(Model):
    def __init__(self, mask_kind):
        super().__init__(False)
        self.attention = nn.MultiheadAttention(2, 1, batch_first=True)
        mask = nn.Transformer.generate_square_subsequent_mask(2)
        self.register_buffer("mask", mask if mask_kind == "float" else mask != 0)

    def forward(self, numeric, hashes):
        inputs = torch.ones(len(hashes), 2, 2)
        outputs, _ = self.attention(inputs, inputs, inputs, attn_mask=self.mask)
        return super().forward(numeric, hashes) + 0.01 * outputs[:, 1, :1]


class TransformedModel(Model):
    def __init__(self, output):
        super().__init__(False)
        self.output = output

    def forward(self, numeric, hashes):
        logits = super().forward(numeric, hashes)
        names = {"torch": torch, "logits": logits, "numeric": numeric, "shift": self.shift}
        return eval(self.output, names)


def build_model(summary, is_scaled=False, positive_weight=1.0, mask_kind=None, output=None):
    model = MaskedModel(mask_kind) if mask_kind else Model(is_scaled)
    model = TransformedModel(output) if output else model
    return model, nn.BCEWithLogitsLoss(pos_weight=torch.tensor(positive_weight))
"""


def train_module(directory, **arguments):
    (directory / "shifted_model.py").write_text(SOURCE)
    job = create_job(generate_days(0, 14), generate_day(14))
    if "output" in arguments:
        job["data"] |= {
            "categorical": FEATURES[:-1],
            "numeric": FEATURES[-1:],
            "segments": ["id_0"],
        }
    job["model"] = {
        "type": "torch",
        "builder": "shifted_model:build_model",
        "import_directory": str(directory),
        "arguments": arguments,
    }
    result = scatterfit.train_reference(job, directory / "model")
    return result, scatterfit.load_model(directory / "model", trust_code=True)


@pytest.mark.parametrize("arguments", [{}, {"mask_kind": "float"}, {"mask_kind": "bool"}], ids=str)
def test_logs_that_end_on_a_weekend_predict_the_next_week(tmp_path, arguments):
    result, model = train_module(tmp_path, **arguments)
    holdout, later = generate_day(14), generate_days(15, 22)
    assert model.predict(later).mean() == pytest.approx(np.mean(later["probability"]), rel=0.025)
    calibration = model.predict(holdout).mean() / np.mean(holdout["label"])
    assert result.metrics.calibration == pytest.approx(calibration, rel=1e-4)
    assert result.intercept.training_calibration_before > 1.05


@pytest.mark.parametrize("arguments", [{"is_scaled": True}, {"positive_weight": 3.0}])
def test_other_loss_or_scaled_bias_is_left_as_trained(tmp_path, arguments):
    assert train_module(tmp_path, **arguments)[0].intercept is None


def check_metrics(metrics, predictions, labels, tolerance=1e-4):
    """The AUC is the Mann-Whitney statistic, in which tied rows have their mean rank."""
    positive_count = labels.sum()
    rank_sum = (
        pd.Series(predictions).rank()[labels].sum() - positive_count * (positive_count + 1) / 2
    )
    log_loss = -np.log(np.where(labels, predictions, 1 - predictions)).mean()
    assert metrics.calibration == pytest.approx(predictions.mean() / labels.mean(), rel=tolerance)
    assert metrics.log_loss == pytest.approx(log_loss, rel=tolerance)
    assert metrics.auc == pytest.approx(
        rank_sum / positive_count / (~labels).sum(), abs=5 * tolerance
    )


@pytest.mark.parametrize(
    ("output", "has_intercept"),
    [
        ("logits.clamp(min=-2.3)", True),
        ("logits.clamp(-2.6, 3).squeeze()", True),
        ("torch.logit(logits.sigmoid(), eps=0.08)", True),
        ("30 * torch.tanh(logits / 30)", True),
        ("logits - 95 * numeric.frac().ceil()", True),  # Only the probe's rows have fractions.
        ("torch.where(numeric > 25, logits - shift - 2, logits)", False),
    ],
)
def test_metrics_are_those_of_the_export(tmp_path, output, has_intercept):
    result, model = train_module(tmp_path, output=output)
    holdout = generate_day(14).to_pandas()
    predictions, labels = model.predict(holdout), holdout.label.to_numpy() > 0
    assert (result.intercept is not None) == has_intercept
    check_metrics(result.metrics, predictions, labels)
    for segment in result.segment_metrics[:5]:
        rows = holdout.id_0.to_numpy() == int(segment.value)
        check_metrics(segment.metrics, predictions[rows], labels[rows], tolerance=3e-3)
