import numpy as np
import pytest

from scatterfit.core.model import Metrics
from scatterfit.models.pytorch.tasks import TASKS


def compute_metrics(name, outputs, labels):
    """Evaluate two uneven shards and an empty one."""
    task = TASKS[name]
    pairs = list(zip(np.split(outputs, [7, 30]), np.split(labels, [7, 30]), strict=True))
    shards = (pairs[:2], [], pairs[2:])
    return task.combine_evaluations([task.evaluate_outputs(shard) for shard in shards])


def test_regression_metrics_are_exact_for_labels_with_a_large_mean():
    random = np.random.default_rng(0)
    labels = (1e6 + np.sort(random.normal(size=100))).astype(np.float32)
    outputs = labels + random.normal(0, 0.5, 100).astype(np.float32)
    metrics = compute_metrics("regression", outputs, labels)
    errors = np.float64(outputs) - labels
    assert metrics.rmse == pytest.approx(np.sqrt(np.mean(errors**2)))
    assert metrics.mae == pytest.approx(np.mean(abs(errors)))
    assert metrics.r2 == pytest.approx(1 - np.mean(errors**2) / np.float64(labels).var())


def test_multiclass_metrics_match_the_predictions():
    random = np.random.default_rng(0)
    logits = 1000 + random.normal(size=(100, 3))
    classes = random.integers(3, size=100)
    metrics = compute_metrics("multiclass", np.float32(logits), np.float32(classes))
    probabilities = TASKS["multiclass"].compute_predictions(np.float32(logits))
    np.testing.assert_allclose(probabilities.sum(axis=1), 1)
    assert metrics.log_loss == pytest.approx(-np.log(probabilities[range(100), classes]).mean())
    assert metrics.accuracy == pytest.approx(np.mean(logits.argmax(axis=1) == classes))


@pytest.mark.parametrize("name", TASKS)
def test_empty_holdout_defines_no_metric(name):
    assert TASKS[name].combine_evaluations([TASKS[name].evaluate_outputs([])]) == Metrics()
