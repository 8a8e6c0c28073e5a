"""With defaults, shards retain the gain of one shard, whatever the shape of the rows."""

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.core.rows import InputSummary, RowBatch, RowOverlap
from scatterfit.data.inspection.row_overlap import measure_overlap
from scatterfit.errors import ModelError
from scatterfit.models.families.deepfm.merge_rule import _derive_collinearities
from tests.models import known_truth
from tests.platforms.test_toy_platform import ToyPlatform

ROW_COUNT = 200_000
HOLDOUT_ROW_COUNT = 10_000


def generate_rows(shape, row_count):
    """Return the features, and the true logits."""
    random = np.random.default_rng(0)
    if shape == "flags":
        flags = (random.random((row_count, 100)) < 0.1).astype(np.int8)
        return pd.DataFrame(flags).add_prefix("flag_"), 3.0 * flags[:, :5].sum(axis=1) - 1.5
    rows = known_truth.generate_table(random, row_count, [2000, 50, 20, 5, 3], 1.5)
    logits = known_truth.sum_effects(random, rows.to_numpy().T) - 1.5
    if shape.endswith("lists"):
        lengths = random.poisson(60, row_count)
        lengths *= random.random(row_count) < (0.1 if shape == "some long lists" else 1)
        tags = known_truth.draw_zipf(random, lengths.sum(), 300, 0.5)
        row_indices = np.repeat(np.arange(row_count), lengths)
        logits += np.bincount(row_indices, random.normal(0, 0.1, 300)[tags], row_count)
        rows["tags"] = np.split(tags, lengths.cumsum()[:-1])
    return rows, logits


@pytest.mark.parametrize(
    ("shape", "model", "row_count", "shard_count"),
    [
        ("long lists", {"type": "deepfm"}, ROW_COUNT, 16),
        ("some long lists", {"type": "deepfm"}, ROW_COUNT, 16),
        ("skewed", {"type": "deepfm", "rank": 64}, ROW_COUNT, 16),
        ("flags", {"type": "deepfm"}, 10_000, 32),
        ("flags", {"type": "fm"}, 80_000, 32),
        ("flags", {"type": "fm"}, 80_000, 128),
    ],
    ids=str,
)
def test_shards_retain_the_gain_of_one_shard(shape, model, row_count, shard_count):
    rows, logits = generate_rows(shape, row_count + HOLDOUT_ROW_COUNT)
    labels = known_truth.draw_labels(np.random.default_rng(1), logits)
    data = {"train": rows.assign(label=labels)[:row_count], "categorical": list(rows)}
    shares = []
    for count in (1, shard_count):
        job = {
            "data": data,
            "model": model | {"parameter_count": 20_000 * (1 + model.get("rank", 7))},
            "training": {"shard_count": count, "tune": False},
        }
        scatterfit.train_reference(job, f"model-{count}")
        predictions = scatterfit.load_model(f"model-{count}").predict(rows[row_count:])
        shares.append(known_truth.measure_gain_share(predictions, logits[row_count:]))
    assert shares[0] > 0.85
    assert shares[1] > 0.95 * shares[0]


def measure_share(rows, logits, labels, **training):
    """The last `HOLDOUT_ROW_COUNT` rows are scored."""
    train = rows.assign(label=labels)[:-HOLDOUT_ROW_COUNT]
    job = {
        "data": {"train": train, "categorical": list(rows), "shuffle": False},
        "model": {"type": "deepfm", "parameter_count": 40_000},
        "training": {"tune": False, "encoding": "float32", **training},
    }
    scatterfit.train_reference(job, "model")
    predictions = scatterfit.load_model("model").predict(rows[-HOLDOUT_ROW_COUNT:])
    return known_truth.measure_gain_share(predictions, logits[-HOLDOUT_ROW_COUNT:])


def generate_strong_signal(row_count, value_counts, mean_logit):
    random = np.random.default_rng(0)
    rows = known_truth.generate_table(random, row_count + HOLDOUT_ROW_COUNT, value_counts, 1.0)
    logits = 2 * known_truth.sum_effects(random, rows.to_numpy().T) + mean_logit
    return rows, logits, known_truth.draw_labels(random, logits)


@pytest.mark.parametrize("training", [{}, {"epoch_count": 2, "round_count": 12}], ids=str)
def test_small_shards_of_deepfm_retain_the_gain_of_one_shard(training):
    data = generate_strong_signal(100_000, [3, 8, 30, 200, 3000] * 4, -2.3)
    expected = measure_share(*data, shard_count=1, **training)
    assert measure_share(*data, shard_count=64, **training) > 0.95 * expected > 0.7


def test_several_epochs_on_small_shards_learn_an_interaction():
    random = np.random.default_rng(0)
    rows = known_truth.generate_table(random, 50_000 + HOLDOUT_ROW_COUNT, [100, 60], 0)
    logits = 1.2 * known_truth.multiply_factors(random, *rows.to_numpy().T) - 1.5
    data = rows, logits, known_truth.draw_labels(random, logits)
    training = {"epoch_count": 2, "factor_learning_rate": 0.4}  # Tuning raises the rate too.
    expected = measure_share(*data, shard_count=1, **training)
    assert measure_share(*data, shard_count=16, **training) > 0.9 * expected > 0.6


def test_small_tasks_of_deepfm_keep_the_sampled_fraction_of_negative_rows():
    data = generate_strong_signal(10_000, [3, 8, 30], -1)
    expected = measure_share(*data, shard_count=1, negative_sampling_rate=0.01)
    assert measure_share(*data, shard_count=64, negative_sampling_rate=0.01) > 0.9 * expected > 0.5


@pytest.mark.parametrize(("start_fraction", "shard_count"), [(0.5, 32), (0.85, 1)])
def test_deepfm_learns_a_label_that_starts_late(start_fraction, shard_count):
    random = np.random.default_rng(0)
    rows = known_truth.generate_table(random, ROW_COUNT + HOLDOUT_ROW_COUNT, [2000, 50, 5], 1.1)
    logits = 1.2 * known_truth.sum_effects(random, rows.to_numpy().T) - 4.2
    labels = known_truth.draw_labels(random, logits) & (rows.index >= start_fraction * ROW_COUNT)
    assert measure_share(rows, logits, labels, shard_count=shard_count) > 0.5


@pytest.mark.xfail(strict=True, raises=ModelError, reason="the last rounds overshoot the step")
def test_second_label_that_starts_in_the_last_tenth_does_not_diverge():
    rows, logits, labels = generate_strong_signal(ROW_COUNT, [2000, 50, 5], -3)
    is_converted = (rows.index % 5 == 0) & (rows.index >= 0.9 * len(logits))
    train = rows.assign(clicked=labels, converted=labels & is_converted)
    data = {"train": train, "categorical": list(rows), "label": ["clicked", "converted"]}
    training = {"shard_count": 32, "tune": False}
    job = {"data": data, "model": {"type": "deepfm"}, "training": training}
    scatterfit.train_reference(job, "model")
    predictions = scatterfit.load_model("model").predict(rows, label="converted")
    rates = 1 / 5 / (1 + np.exp(-logits))
    assert known_truth.measure_gain_share(predictions, np.log(rates / (1 - rates))) > 0.1


@pytest.mark.parametrize(
    "training", [{}, {"round_count": 1}, {"shard_count": 8}, {"epoch_count": 2}], ids=str
)
def test_holdout_fraction_of_a_label_that_starts_late_is_calibrated(training):
    rows, logits, labels = generate_strong_signal(40_000, [200, 50, 5], -3)
    train = rows.assign(label=labels & (rows.index >= 0.6 * len(logits)))
    data = {"train": train, "categorical": list(rows), "holdout_fraction": 0.1}
    data["segments"] = ["field_2"]
    result = scatterfit.train_reference({"data": data, "training": {"tune": False} | training})
    assert result.metrics.calibration == pytest.approx(1, abs=0.25)
    row_count = sum(segment.row_count for segment in result.segment_metrics)
    assert row_count == pytest.approx(0.1 * 0.4 * len(rows), rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only input order marks the rows")
def test_holdout_fraction_of_a_late_label_in_shuffled_rows_is_calibrated():
    rows, logits, labels = generate_strong_signal(40_000, [200, 50, 5], -3)
    times = pd.date_range("2027-01-01", periods=len(rows), freq="30s")
    train = rows.assign(label=labels & (rows.index >= 0.6 * len(logits)), time=times)
    data = {"train": train, "categorical": list(rows), "time": "time", "shuffle": True}
    job = {"data": data | {"holdout_fraction": 0.1}, "training": {"tune": False}}
    assert scatterfit.train_reference(job).metrics.calibration == pytest.approx(1, abs=0.25)


UNSEEN_ROWS = pytest.mark.xfail(strict=True, raises=ModelError, reason="it may have memorized them")


@pytest.mark.parametrize("has_holdout", [True, pytest.param(False, marks=UNSEEN_ROWS)])
def test_small_deepfm_whose_label_starts_late_succeeds(has_holdout):
    random = np.random.default_rng(0)
    rows = known_truth.generate_table(random, 8000, [100, 20, 5], 0)
    logits = known_truth.sum_effects(random, rows.to_numpy().T) - 2
    labels = known_truth.draw_labels(random, logits)
    data = {"train": rows.assign(label=labels & (rows.index > 5600)), "categorical": list(rows)}
    if has_holdout:
        data["holdout"] = rows.assign(label=known_truth.draw_labels(random, logits))
    job = {"data": data, "model": {"type": "deepfm"}}
    assert scatterfit.train_reference(job, "model").state == "succeeded"
    assert known_truth.measure_gain_share(scatterfit.load_model("model").predict(rows), logits) > 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a start in the second half is detected"
)
def test_label_that_starts_in_the_first_half_gets_its_later_rate():
    rows, logits, labels = generate_strong_signal(40_000, [200, 50, 5], -3)
    train = rows.assign(label=labels & (rows.index >= 0.4 * len(logits)))
    data = {"train": train, "categorical": list(rows), "holdout_fraction": 0.1}
    result = scatterfit.train_reference({"data": data, "training": {"tune": False}}, "model")
    assert result.metrics.calibration == pytest.approx(1, abs=0.1)
    predictions = scatterfit.load_model("model").predict(rows)
    assert predictions.mean() == pytest.approx(labels.mean(), rel=0.1)


def test_late_label_does_not_excuse_a_model_that_has_memorized_its_rows():
    random = np.random.default_rng(0)
    rows = known_truth.generate_table(random, 10_000, [5, 50, 500, 3000, 3000] * 2, 0)
    labels = known_truth.draw_labels(random, known_truth.sum_effects(random, rows.to_numpy().T) - 1)
    train = rows.assign(label=labels & (rows.index > 7000))
    training = {"shard_count": 1, "linear_learning_rate": 3.0, "factor_learning_rate": 1.0}
    data = {"train": train, "categorical": list(rows), "shuffle": False}
    with pytest.raises(ModelError, match="diverged"):
        scatterfit.train_reference({"data": data, "training": training})


UNTIMED_ROWS = pytest.mark.xfail(
    strict=True, raises=(AssertionError, ModelError), reason="the rows look grouped by the label"
)


@pytest.mark.parametrize("shuffle", [False, pytest.param(None, marks=UNTIMED_ROWS)])
def test_frequent_label_that_starts_in_the_last_tenth_gets_its_later_rate(shuffle):
    rows, logits, labels = generate_strong_signal(40_000, [200, 50, 5], -2)
    train = rows.assign(label=labels & (rows.index >= 0.93 * len(logits)))
    holdout = rows.assign(label=known_truth.draw_labels(np.random.default_rng(1), logits))
    data = {"train": train, "holdout": holdout, "categorical": list(rows), "shuffle": shuffle}
    scatterfit.train_reference({"data": data, "training": {"tune": False}}, "model")
    predictions = scatterfit.load_model("model").predict(rows)
    assert predictions.mean() == pytest.approx(labels.mean(), rel=0.25)


def test_holdout_fraction_omits_earlier_rows_only_for_the_label_that_starts_late():
    rows, logits, labels = generate_strong_signal(40_000, [200, 50, 5], -3)
    train = rows.assign(clicked=labels, converted=labels & (rows.index >= 0.6 * len(logits)))
    data = {"train": train, "categorical": list(rows), "label": ["clicked", "converted"]}
    data |= {"holdout_fraction": 0.1, "segments": ["field_2"]}
    job = {"data": data, "model": {"type": "deepfm"}}
    result = scatterfit.train_reference(job | {"training": {"shard_count": 2, "tune": False}})
    calibrations = [label.metrics.calibration for label in result.labels.values()]
    assert calibrations == pytest.approx([1, 1], abs=0.25)
    row_count = sum(segment.row_count for segment in result.segment_metrics)
    assert row_count == pytest.approx(0.1 * len(rows), rel=0.1)


def test_warm_start_without_positive_rows_of_a_label_does_not_raise_its_predictions():
    rows, _, labels = generate_strong_signal(10_000, [200, 50, 5], -3)

    def create_job(is_converted):
        train = rows.assign(clicked=labels, converted=is_converted)
        data = {"train": train, "categorical": list(rows), "label": ["clicked", "converted"]}
        return {"data": data, "model": {"type": "deepfm"}, "training": {"tune": False}}

    platform = ToyPlatform()
    base = scatterfit.train(create_job(rows.index % 50 == 0), platform=platform)
    job = create_job(False) | {"warm_start_run": base.run_id}
    scatterfit.train_reference(job, "model", platform=platform)
    assert scatterfit.load_model("model").predict(rows, label="converted").mean() < 1 / 50


def test_later_epochs_of_deepfm_are_stable_under_a_weekly_cycle():
    random = np.random.default_rng(0)
    rows, logits = pd.DataFrame(), np.zeros(200_000)
    for name, count in {"ad_id": 2000, "site_id": 30, "position": 5}.items():
        rows[name] = known_truth.draw_zipf(random, len(logits), count, 1)
        logits += random.normal(size=count)[rows[name]]
    is_weekend = np.arange(len(rows)) / 150_000 * 21 % 7 >= 5
    logits = 0.3 * (logits - logits.mean()) / logits.std() - 2 - 0.4 * is_weekend
    train = rows.assign(label=known_truth.draw_labels(random, logits))[:150_000]
    job = {
        "data": {"train": train, "categorical": list(rows)},
        "model": {"type": "deepfm", "parameter_count": 100_000},
        "training": {"epoch_count": 5, "shard_count": 16, "tune": False},
    }
    assert max(scatterfit.train_reference(job).progressive_losses) < 0.45


def test_only_rows_that_share_many_fields_raise_the_collinearities():
    def derive_values(overlap, rank=7):
        return _derive_collinearities(InputSummary(40, 0, 10**6, 0.1, overlap=overlap), rank)

    assert derive_values(None, rank=64) == derive_values(RowOverlap(4, 0)) == (50, 120)
    linear, factor = derive_values(RowOverlap(33, 0))
    assert linear >= 2.5 * 40
    assert factor >= 14 * 40


def test_overlap_is_that_of_all_pairs_of_rows():
    random = np.random.default_rng(0)
    hashes = random.integers(0, [1, 2, 9], (60, 3), np.uint32)
    lists = [set(random.choice(8, random.integers(6), replace=False)) for _ in hashes]
    lengths = np.array([[len(values)] for values in lists], np.int32)
    elements = np.array([value for values in lists for value in values], np.uint32)
    rows = RowBatch(np.zeros(60, np.float32), hashes, list_lengths=lengths, list_hashes=elements)
    shared_counts = [
        (hashes[first] == hashes[second]).sum() + len(lists[first] & lists[second]) / lengths.mean()
        for first in range(60)
        for second in range(first)
    ]
    overlap = measure_overlap(rows)
    assert overlap.shared_field_count == pytest.approx(np.mean(shared_counts))
    assert overlap.value_count_variance == pytest.approx(lengths.var())
