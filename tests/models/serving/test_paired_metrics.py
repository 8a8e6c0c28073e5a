"""Paired intervals against a jackknife over scikit-learn's metrics, and against a known truth."""

from functools import partial

import numpy as np
import pytest
from scipy import special, stats
from sklearn import metrics

from scatterfit.models.serving.exact_metrics import ScoredRows
from scatterfit.models.serving.paired_metrics import Units, compare_rows

ORACLES = {
    "binary": {
        "log_loss": metrics.log_loss,
        "auc": metrics.roc_auc_score,
        "calibration": lambda y, p, sample_weight: sample_weight @ p / (sample_weight @ y),
    },
    "regression": {"rmse": metrics.root_mean_squared_error, "mae": metrics.mean_absolute_error},
    "multiclass": {
        "log_loss": metrics.log_loss,
        "accuracy": lambda y, p, **keys: metrics.accuracy_score(y, p.argmax(axis=1), **keys),
    },
}


def generate_rows(random, group_count, group_size, task="binary"):
    """The rows of a group share an effect, and an error of the second model."""
    groups = np.repeat(np.arange(group_count), group_size)
    effects, errors = random.normal(size=(2, group_count))[:, groups]
    truth = effects + random.normal(-1.5, 0.7, len(groups))
    outputs = [truth + random.normal(0, 0.5, len(groups)), 0.8 * truth + 0.4 * errors]
    if task == "regression":
        labels = truth + random.normal(size=len(groups))
    elif task == "multiclass":
        labels = np.digitize(truth + random.logistic(size=len(groups)), [-2, 0])
        outputs = [special.softmax(np.outer(x + 1, [-1, 0, 1]), axis=1) for x in outputs]
    else:
        labels = random.random(len(groups)) < special.expit(truth)
        outputs = [special.expit(x.round(1)) for x in outputs]  # With ties.
    weights = random.choice([0.5, 1, 2], len(groups)).astype(np.float32)
    return [ScoredRows(x, labels.astype(np.float32), weights) for x in outputs], groups


@pytest.mark.parametrize("task", ORACLES)
@pytest.mark.parametrize("group_size", [1, 5])
def test_intervals_equal_a_jackknife(task, group_size):
    (a, b), groups = generate_rows(np.random.default_rng(0), 200, group_size, task)
    result = compare_rows(a, b, task, Units(groups if group_size > 1 else None))
    assert result.get_differences().keys() == ORACLES[task].keys()
    for name, compute_metric in ORACLES[task].items():

        def compute_difference(rows, compute_metric=compute_metric):
            compute = partial(compute_metric, a.labels[rows], sample_weight=a.weights[rows])
            return compute(b.predictions[rows]) - compute(a.predictions[rows])

        paired = getattr(result, name)
        assert paired.difference == pytest.approx(compute_difference(groups >= 0), abs=1e-6)
        deviation = np.sqrt(199 * np.var([compute_difference(groups != g) for g in range(200)]))
        margin = paired.interval[1] - paired.difference
        assert margin == pytest.approx(stats.t.ppf(0.975, 199) * deviation, rel=0.04)
        assert paired.difference - paired.interval[0] == pytest.approx(margin)


@pytest.mark.parametrize("group_size", [1, 8])
def test_intervals_cover_the_true_difference(group_size):
    random = np.random.default_rng(0)
    truth = compare_rows(*generate_rows(random, 1_500_000, 1)[0], "binary", Units())
    covered = []
    for _ in range(500):
        rows, groups = generate_rows(random, 4000 // group_size, group_size)
        result = compare_rows(*rows, "binary", Units(groups if group_size > 1 else None))
        pairs = zip(
            result.get_differences().values(), truth.get_differences().values(), strict=True
        )
        covered.append([p.interval[0] <= t.difference <= p.interval[1] for p, t in pairs])
    assert np.mean(covered, axis=0) == pytest.approx([0.95] * 3, abs=0.02001)


def test_counts_give_the_intervals_of_repeated_rows():
    random = np.random.default_rng(0)
    counts = random.integers(0, 6, 300)
    rows = generate_rows(random, 300, 1)[0]
    counted = [part._replace(weights=counts.astype(np.float32)) for part in rows]
    indices = np.repeat(np.arange(300), counts)
    repeated = [part._replace(weights=np.ones(300)).select_rows(indices) for part in rows]
    result = compare_rows(*counted, "binary", Units(are_weights_counts=True))
    for name, expected in compare_rows(*repeated, "binary", Units()).get_differences().items():
        assert getattr(result, name).interval == pytest.approx(expected.interval)


def test_few_positive_rows_or_groups_give_no_interval():
    rows, groups = generate_rows(np.random.default_rng(0), 9, 200)
    assert compare_rows(*rows, "binary", Units(groups)).log_loss.interval is None
    rare = [part._replace(labels=(np.arange(1800) < 9).astype(np.float32)) for part in rows]
    paired = compare_rows(*rare, "binary", Units()).log_loss
    assert paired.interval is None and paired.is_within_noise
