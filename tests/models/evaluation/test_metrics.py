import msgspec
import numpy as np
import pytest
from sklearn.metrics import log_loss, roc_auc_score

from scatterfit.core.metrics import Metrics
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.models.evaluation.metrics import (
    combine_evaluations,
    compute_reliability,
    evaluate_logits,
)


def evaluate_shards(logits, labels, shard_count=1, weights=None):
    weights = None if weights is None else np.float32(weights)
    batch = RowBatch(np.float32(labels), np.empty((len(labels), 0), np.uint32), weights=weights)
    shards = np.array_split(np.arange(len(labels)), shard_count)
    return [
        evaluate_logits([(np.float32(logits)[rows], select_rows(batch, rows))]) for rows in shards
    ]


def compute_metrics(*arguments, **options):
    return combine_evaluations(evaluate_shards(*arguments, **options))


def generate_rows(row_count):
    random = np.random.default_rng(0)
    logits = random.normal(-2, 1, row_count).astype(np.float32)
    probabilities = 1 / (1 + np.exp(-np.float64(logits)))
    return logits, probabilities, random.random(row_count) < probabilities


def test_metrics_match_their_definitions_for_any_shard_count():
    random = np.random.default_rng(0)
    logits = random.normal(-2, 1, 3000)
    probabilities = 1 / (1 + np.exp(-logits))
    labels = random.random(3000) < probabilities
    metrics = compute_metrics(logits, labels)
    rate = labels.mean()
    loss = np.mean(np.logaddexp(0, logits) - labels * logits)
    entropy = -rate * np.log(rate) - (1 - rate) * np.log(1 - rate)
    assert metrics.log_loss == pytest.approx(loss)
    assert metrics.normalized_entropy == pytest.approx(loss / entropy)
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


@pytest.mark.parametrize("scale", [1e-38, 1e-6, 1, 1e30])
@pytest.mark.parametrize("spread", [0.0, 3.0])
def test_weighted_metrics_match_scikit_learn_for_any_scale_and_shard_count(scale, spread):
    logits, probabilities, labels = generate_rows(5000)
    factors = np.random.default_rng(1).lognormal(0, spread, 5000) * (np.arange(5000) % 7 > 0)
    weights = np.float64(np.float32(scale * factors * np.where(labels, 1, 10)))
    metrics = compute_metrics(logits, labels, weights=weights)
    rate = np.average(labels, weights=weights)
    loss = log_loss(labels, probabilities, sample_weight=weights)
    entropy = log_loss(labels, np.full(5000, rate), sample_weight=weights)
    auc = roc_auc_score(labels, logits, sample_weight=weights)
    assert metrics.log_loss == pytest.approx(loss)
    assert metrics.normalized_entropy == pytest.approx(loss / entropy)
    assert metrics.auc == pytest.approx(auc, abs=1e-4)
    assert metrics.calibration == pytest.approx(np.average(probabilities, weights=weights) / rate)
    assert compute_metrics(logits, labels, 7, weights) == metrics


def test_equal_weights_give_the_bits_of_unweighted_rows():
    logits, _, labels = generate_rows(1000)
    assert compute_metrics(logits, labels, 3, np.full(1000, 0.3)) == compute_metrics(logits, labels)


def test_rows_without_weight_define_no_metric():
    evaluations = evaluate_shards([1, 2], [0, 1], weights=[0, 0])
    assert combine_evaluations(evaluations) == Metrics()
    assert compute_reliability(evaluations) == ()
    assert compute_metrics([1, 2], [0, 1], weights=[1, 0]).auc is None


def test_reliability_of_downsampled_rows_is_that_of_all_rows():
    logits, _, labels = generate_rows(200_000)
    is_kept = labels | (np.arange(len(labels)) % 10 == 0)
    weights = np.where(labels, 1, 10)[is_kept]
    bins = compute_reliability(evaluate_shards(logits[is_kept], labels[is_kept], 3, weights))
    assert sum(part.row_count for part in bins) == is_kept.sum()
    expected_bins = compute_reliability(evaluate_shards(logits, labels))
    for part, expected in zip(bins, expected_bins, strict=True):
        assert part.mean_prediction == pytest.approx(expected.mean_prediction, rel=0.03)
        assert part.positive_rate == pytest.approx(expected.positive_rate, rel=0.06)


def test_sums_that_the_first_release_stored_are_still_combined():
    stored = msgspec.msgpack.encode([2**24, 2**29, [20480], [1]])
    assert combine_evaluations([stored]) == Metrics(log_loss=1.0)
