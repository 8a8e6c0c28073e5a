"""A user's module gets the fitted intercept if it has one, and is trained with the log loss."""

import numpy as np
import pytest

import scatterfit
from tests.service.test_calibration import create_job, generate_day, generate_days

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


class ClampedModel(Model):
    def forward(self, numeric, hashes):
        return super().forward(numeric, hashes).clamp(min=-2.3)


def build_model(summary, is_scaled=False, positive_weight=1.0, mask_kind=None, is_clamped=False):
    model = MaskedModel(mask_kind) if mask_kind else Model(is_scaled)
    model = ClampedModel(False) if is_clamped else model
    return model, nn.BCEWithLogitsLoss(pos_weight=torch.tensor(positive_weight))
"""


def train_module(directory, **arguments):
    (directory / "shifted_model.py").write_text(SOURCE)
    job = create_job(generate_days(0, 14), generate_day(14))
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the offset precedes the clamp")
def test_metrics_of_a_clamped_logit_are_those_of_the_export(tmp_path):
    result, model = train_module(tmp_path, is_clamped=True)
    holdout = generate_day(14)
    calibration = model.predict(holdout).mean() / np.mean(holdout["label"])
    assert result.metrics.calibration == pytest.approx(calibration, rel=1e-4)
