import numpy as np
import pytest
from sklearn import metrics as expected

from scatterfit.core.metrics import Metrics
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.models.families.pytorch.tasks import TASKS


def compute_metrics(name, outputs, labels, weights=None):
    """Evaluate two uneven shards and an empty one."""
    task = TASKS[name]
    batch = RowBatch(labels, np.empty((len(labels), 0), np.uint32), weights=weights)
    selections = np.split(np.arange(len(labels)), [7, 30])
    pairs = [(outputs[rows], select_rows(batch, rows)) for rows in selections]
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


@pytest.mark.parametrize("scale", [1e-30, 1, 1e30])
def test_weighted_metrics_match_scikit_learn(scale):
    random = np.random.default_rng(0)
    weights = np.float32(scale * random.lognormal(size=100) * (np.arange(100) >= 7))
    logits = np.float32(random.normal(size=(100, 3)))
    labels = np.float32(random.integers(3, size=100))

    def approximate(score, predictions):
        return pytest.approx(score(labels, predictions, sample_weight=np.float64(weights)))

    values = logits[:, 0]
    metrics = compute_metrics("regression", values, labels, weights)
    assert metrics.rmse == approximate(expected.root_mean_squared_error, values)
    assert metrics.mae == approximate(expected.mean_absolute_error, values)
    assert metrics.r2 == approximate(expected.r2_score, values)
    assert compute_metrics("regression", values, np.full_like(labels, 0.1), weights).r2 is None
    metrics = compute_metrics("multiclass", logits, labels, weights)
    probabilities = TASKS["multiclass"].compute_predictions(logits)
    assert metrics.log_loss == approximate(expected.log_loss, probabilities)
    assert metrics.accuracy == approximate(expected.accuracy_score, logits.argmax(axis=1))
