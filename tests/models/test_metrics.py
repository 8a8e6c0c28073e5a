import numpy as np
import pytest

from scatterfit.core.model import Metrics
from scatterfit.models.metrics import combine_evaluations, evaluate_logits


def compute_metrics(logits, labels, shard_count=1):
    columns = (np.array_split(np.float32(column), shard_count) for column in (logits, labels))
    return combine_evaluations([evaluate_logits([part]) for part in zip(*columns, strict=True)])


def test_metrics_match_their_definitions_for_any_shard_count():
    random = np.random.default_rng(0)
    logits = random.normal(-2, 1, 3000)
    probabilities = 1 / (1 + np.exp(-logits))
    labels = random.random(3000) < probabilities
    metrics = compute_metrics(logits, labels)
    rate = labels.mean()
    log_loss = np.mean(np.logaddexp(0, logits) - labels * logits)
    entropy = -rate * np.log(rate) - (1 - rate) * np.log(1 - rate)
    assert metrics.log_loss == pytest.approx(log_loss)
    assert metrics.normalized_entropy == pytest.approx(log_loss / entropy)
    assert metrics.calibration == pytest.approx(probabilities.mean() / rate)
    assert metrics.auc == pytest.approx(np.mean(logits[labels, None] > logits[~labels]), abs=1e-4)
    assert compute_metrics(logits, labels, shard_count=7) == metrics


def test_undefined_metrics_are_none():
    assert compute_metrics([], []) == Metrics()
    assert compute_metrics([0], [0]) == Metrics(log_loss=pytest.approx(np.log(2)))
    assert compute_metrics([0], [1]).auc is None


def test_ties_and_extreme_logits():
    assert compute_metrics([1, 1], [0, 1]).auc == 0.5
    metrics = compute_metrics([1e30, -1e30], [0, 1])
    assert (metrics.auc, metrics.log_loss) == (0, pytest.approx(20))
