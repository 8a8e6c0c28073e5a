"""Whole jobs of type `deepfm`."""

import numpy as np
import pyarrow as pa
import pytest
from sklearn.metrics import log_loss

import scatterfit
from scatterfit.errors import InvalidJobError, ModelError
from tests.jobs import run_command, run_json_command, write_job
from tests.platforms.test_toy_platform import ToyPlatform


def generate_parity_table(row_count, seed):
    """The logit is a product of three signs, so no field or pair of fields predicts it."""
    random = np.random.default_rng(seed)
    keys = random.integers(0, 6, (4, row_count))
    logits = 2 * np.prod(2 * (keys[:3] % 2) - 1, axis=0) - 1
    return pa.table(
        {
            "label": random.logistic(size=row_count) < logits,
            "first": keys[0],
            "second": keys[1],
            "tags": [[key, other + 6] for key, other in keys[2:].T.tolist()],
            "noise": keys[3],
            "weight": random.choice([0.5, 2.0], row_count),
        }
    )


def create_parity_job(model_type, **training):
    data = {
        "train": generate_parity_table(150_000, 0),
        "holdout": generate_parity_table(5000, 1),
        "numeric": [],
        "categorical": ["first", "second", "tags", "noise"],
        "crosses": [["first", "noise"]],
        "weight": "weight",
    }
    model = {"type": model_type, "parameter_count": 40_000}
    return {"data": data, "model": model, "training": {"tune": False, **training}}


@pytest.mark.parametrize("shard_count", [1, 4])
def test_it_learns_a_three_way_term_that_fm_cannot(tmp_path, shard_count):
    job = create_parity_job("deepfm", shard_count=shard_count)
    metrics = scatterfit.train_reference(job, tmp_path).metrics
    baseline = scatterfit.train_reference(create_parity_job("fm", shard_count=1)).metrics
    assert metrics.log_loss < 0.7 * baseline.log_loss
    assert metrics.calibration == pytest.approx(1, abs=0.05)
    holdout = job["data"]["holdout"]
    predictions = scatterfit.load_model(tmp_path).predict(holdout)
    actual = log_loss(holdout["label"], predictions, sample_weight=holdout["weight"])
    assert actual == pytest.approx(metrics.log_loss, abs=1e-5)


@pytest.mark.parametrize(("rank", "shard_count"), [(3, 1), (12, 4)])
def test_other_rank_learns_on_working_sets_and_its_export_predicts(tmp_path, rank, shard_count):
    job = create_parity_job("deepfm", shard_count=shard_count, l2_regularization=1e-5)
    job["model"] |= {"rank": rank, "parameter_count": (1 + rank) * 140_000}  # In bfloat16.
    job["workers"] = {"update": "working-sets"} if shard_count > 1 else {}
    result = scatterfit.train(job, tmp_path / "model", platform=ToyPlatform())
    assert result.model_digest == scatterfit.train_reference(job).model_digest
    assert result.metrics.normalized_entropy < 0.7
    holdout = job["data"]["holdout"]
    predictions = scatterfit.load_model(tmp_path / "model").predict(holdout)
    actual = log_loss(holdout["label"], predictions, sample_weight=holdout["weight"])
    assert actual == pytest.approx(result.metrics.log_loss, abs=1e-5)


@pytest.mark.parametrize(("rank", "shard_count"), [(7, 1), (7, 4), (3, 1)])
def test_many_boolean_fields_do_not_diverge(rank, shard_count):
    """Most rows of a minibatch share most of their hash buckets."""
    random = np.random.default_rng(0)
    flags = random.random((60, 10_000)) < 0.1
    columns = {f"flag_{index}": values for index, values in enumerate(flags)}
    labels = random.logistic(3 * flags[:5].sum(0) - 1.5) > 0
    data = {"train": pa.table({"label": labels, **columns}), "categorical": list(columns)}
    job = {"data": data | {"holdout_fraction": 0.2}, "training": {"shard_count": shard_count}}
    loss, fm_loss = (
        scatterfit.train_reference(job | {"model": {"type": name, "rank": rank}}).metrics.log_loss
        for name in ("deepfm", "fm")
    )
    assert loss < 1.02 * fm_loss


def test_workers_match_the_reference_under_chaos_and_the_export_predicts(tmp_path):
    job = write_job(
        tmp_path,
        model={"type": "deepfm", "arguments": {"hidden_widths": [12]}},
        training={"round_count": 6, "pilot_fraction": 0.1},
        emulator={"faults": "chaos"},
    )
    assert run_json_command(tmp_path, "plan", job)["parameter_count"] == 40_000
    result = run_json_command(tmp_path, "train", job, "--output", "model")
    assert result["model_digest"] == scatterfit.train_reference(job).model_digest
    output = run_command(tmp_path, "predict", "model", "holdout.tsv").stdout
    labels = np.loadtxt(tmp_path / "holdout.tsv", usecols=0)
    actual = log_loss(labels, np.array(output.split(), float))
    assert actual == pytest.approx(result["metrics"]["log_loss"], abs=1e-5)


@pytest.mark.parametrize("shard_count", [1, 4])
def test_negative_sampling_keeps_the_losses_of_all_rows(shard_count):
    full, sampled = (
        scatterfit.train_reference(
            create_parity_job("deepfm", shard_count=shard_count, negative_sampling_rate=rate)
        )
        for rate in (1.0, 0.4)
    )
    assert sampled.model_digest != full.model_digest
    assert sampled.row_count == full.row_count
    assert sampled.metrics.log_loss == pytest.approx(full.metrics.log_loss, rel=0.03)
    assert sampled.progressive_losses[-1] == pytest.approx(full.progressive_losses[-1], rel=0.1)
    assert abs(sampled.intercept.offset) < 0.2


@pytest.mark.parametrize("shard_count", [1, 4])
@pytest.mark.parametrize("penalty", [0.1, 1.0])
def test_l2_regularization_reaches_the_penalized_optimum(tmp_path, penalty, shard_count):
    random = np.random.default_rng(0)
    keys = np.arange(60_000) % 2
    rows = pa.table({"label": random.random(len(keys)) < 0.1 + 0.8 * keys, "key": keys})
    training = {"l2_regularization": penalty, "dense_learning_rate": 1e-9, "tune": False}
    job = {
        "data": {"train": rows, "categorical": ["key"]},
        "model": {"type": "deepfm", "arguments": {"hidden_widths": [1] * 8}},  # The output is 0.
        "training": training | {"shard_count": shard_count},
    }
    scatterfit.train_reference(job, tmp_path)
    prediction = scatterfit.load_model(tmp_path).predict(rows[:2])[1]
    weight = np.log(prediction / (1 - prediction))
    assert penalty * weight == pytest.approx(0.9 - prediction, rel=0.1)


def test_reference_shows_the_loss_of_each_round(tmp_path):
    job = write_job(tmp_path, model={"type": "deepfm"}, training={"round_count": 3})
    statuses = []
    result = scatterfit.train_reference(job, on_progress=statuses.append)
    assert [status.version for status in statuses] == [1, 2, 3]
    line = f"round 3/3: progressive loss {result.progressive_losses[-1]:.5f}"
    assert line in run_command(tmp_path, "reference", job).stderr


def test_further_epochs_overfit_no_more_than_those_of_fm(tmp_path):
    training = {"shard_count": 1, "round_count": 4, "epoch_count": 4, "tune": False}
    losses = {}
    for model_type in ("fm", "deepfm"):
        model = {"type": model_type, "parameter_count": 800_000}
        job = write_job(tmp_path, 15_000, model=model, training=training)
        losses[model_type] = scatterfit.train_reference(job).metrics.log_loss
    assert losses["deepfm"] < 1.03 * losses["fm"]


@pytest.mark.parametrize("round_count", [1, 6])
def test_divergence_names_the_dense_learning_rate(tmp_path, round_count):
    training = {"dense_learning_rate": 3, "round_count": round_count}
    job = write_job(tmp_path, model={"type": "deepfm"}, training=training)
    with pytest.raises(ModelError, match=r"diverged.*training\.dense_learning_rate"):
        scatterfit.train_reference(job)


@pytest.mark.parametrize(
    ("model", "training", "message"),
    [
        ({"arguments": {"hidden_widths": []}}, {}, "hidden_widths"),
        ({"arguments": {"cross_rank": 4}}, {}, "unknown key `cross_rank`"),
        ({}, {"embedding_learning_rate": 0.1}, "training.embedding_learning_rate requires"),
        ({}, {"batch_size": 1025}, "training.batch_size is 1025"),
    ],
)
def test_unsupported_setting_is_refused_by_name(tmp_path, model, training, message):
    job = write_job(tmp_path, model={"type": "deepfm", **model}, training=training)
    with pytest.raises(InvalidJobError, match=message):
        scatterfit.train_reference(job)


def test_rule_of_large_shards_learns_and_workers_match_the_reference(monkeypatch):
    job = create_parity_job("deepfm", shard_count=4, schedule="ramped")
    small_digest = scatterfit.train_reference(job).model_digest
    monkeypatch.setattr("scatterfit.models.network.defaults.LARGE_SHARD_ROW_COUNT", 1000)
    result = scatterfit.train(job, platform=ToyPlatform())
    assert small_digest != result.model_digest == scatterfit.train_reference(job).model_digest
    assert result.metrics.normalized_entropy < 0.7
