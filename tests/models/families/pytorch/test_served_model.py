"""A run that succeeds has an export that reproduces its reported metrics."""

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.core.advances import observe_advances
from scatterfit.errors import InvalidInputError, ModelError
from tests.jobs import run_command, write_job
from tests.models.families.pytorch.click_jobs import create_job, edit_module, write_clicks
from tests.models.families.pytorch.helpers import build_model, create_config, generate_batch
from tests.service.serving.logs import export_model, generate_rows

pytest.importorskip("torch")
KINDS = ("plain", "tied", "shared", "reordered", "constrained", "non_persistent", "plain_attribute")
KINDS += ("view", "cache", "bfloat16")


@pytest.mark.parametrize("shard_count", [1, 4])
@pytest.mark.parametrize("kind", ["fm", "linear", "dcn", *KINDS])
def test_predictions_for_the_holdout_have_the_reported_log_loss(tmp_path, kind, shard_count):
    model_type = "torch" if kind in KINDS else kind
    job = create_job(tmp_path, model_type, {"kind": kind}, shard_count=shard_count)
    metrics = scatterfit.train_reference(job, tmp_path / "model").metrics
    trained = scatterfit.load_model(tmp_path / "model", trust_code=model_type == "torch")
    predictions = trained.predict(tmp_path / "holdout.csv")
    labels = pd.read_csv(tmp_path / "holdout.csv").label
    log_loss = -np.log(np.where(labels, predictions, 1 - predictions)).mean()
    assert log_loss == pytest.approx(metrics.log_loss, abs=1e-5)


def test_row_has_the_same_bits_in_a_request_of_any_size(tmp_path):
    rows = generate_rows(2000)
    rows["viewed"] = [[ad, 1, 2][: index % 4] for index, ad in enumerate(rows.ad)]
    data = {"train": rows, "categorical": ["ad", "site", "viewed"]}
    model = export_model(tmp_path, data, {"type": "dcn"})
    expected = model.predict(rows[:700])
    for start, row_count in [*((row, 1) for row in range(30)), (31, 2), (40, 7), (333, 130)]:
        predictions = model.predict(rows[start : start + row_count])
        np.testing.assert_array_equal(predictions, expected[start : start + row_count])


def test_constant_non_persistent_buffer_is_not_exported(tmp_path):
    scatterfit.train_reference(create_job(tmp_path), tmp_path)
    trained = scatterfit.load_model(tmp_path, trust_code=True)
    assert trained.tensors.keys() == trained.network.module.state_dict().keys()


def test_assignment_to_parameter_data_equals_the_change_in_place(tmp_path):
    assigned, in_place = (
        scatterfit.train_reference(create_job(tmp_path, "torch", {"kind": kind}, shard_count=2))
        for kind in ("constrained", "constrained_in_place")
    )
    assert assigned.model_digest == in_place.model_digest


@pytest.mark.parametrize(
    ("kind", "message"),
    [
        ("replaced", "replaced parameter head.bias"),
        ("growing", r"changed scale from torch.float32 \(1,\) to torch.float32 \(2,\)"),
        ("random", "for the same row differ"),
        ("batch_dependent", "for the same row differ"),
    ],
)
def test_module_that_no_export_can_reproduce_fails_the_run(tmp_path, kind, message):
    with pytest.raises(ModelError, match=message):
        scatterfit.train_reference(create_job(tmp_path, "torch", {"kind": kind}))


def test_builder_of_an_export_runs_only_if_it_is_trusted(tmp_path):
    job = create_job(tmp_path)
    marker = tmp_path / "marker"
    edit_module(tmp_path, "ROW_COUNT = ", f"open({str(marker)!r}, 'w').close()\nROW_COUNT = ")
    scatterfit.train_reference(job, tmp_path / "model")
    marker.unlink()
    with pytest.raises(InvalidInputError, match=r"'click_model:build_model'.*trust_code=True"):
        scatterfit.load_model(tmp_path / "model")
    arguments = (tmp_path, "predict", "model", "holdout.csv")
    assert "click_model:build_model" in run_command(*arguments, exit_status=2).stderr
    assert not marker.exists()
    assert len(run_command(*arguments, "--trust-code").stdout.split()) == 1000


@pytest.mark.parametrize(
    ("model_type", "task"),
    [("dcn", "binary"), ("torch", "binary"), ("torch", "multiclass"), ("torch", "regression")],
)
def test_diverged_network_fails_unless_the_guard_is_disabled(tmp_path, model_type, task):
    job = create_job(
        tmp_path, model_type, {"task": task}, shard_count=4, embedding_learning_rate=60
    )
    with pytest.raises(ModelError, match=r"diverged: .*embedding_learning_rate"):
        scatterfit.train_reference(job)
    job["training"]["divergence_check_fraction"] = 0
    metrics = scatterfit.train_reference(job).metrics
    assert metrics.r2 < -0.2 if task == "regression" else metrics.log_loss > 0.75


@pytest.mark.parametrize("offset", [0, -0.5])
def test_regression_whose_last_labels_are_delayed_has_not_diverged(tmp_path, offset):
    training = {"round_count": 20, "divergence_check_fraction": 0.04}
    job = create_job(tmp_path, "torch", {"task": "regression"}, **training)
    job["data"]["shuffle"] = False
    write_clicks(tmp_path / "train.csv", 40_000, 0)
    for name in ("train.csv", "holdout.csv"):
        rows = pd.read_csv(tmp_path / name)
        labels = rows.label * (rows.ad % 3) ** 2 * (rows.index < 38_000) + offset
        rows.assign(label=labels).to_csv(tmp_path / name, index=False)
    assert scatterfit.train_reference(job).metrics.r2 > 0.1


def test_diverged_network_that_memorizes_its_last_rows_fails(tmp_path):
    training = {"shard_count": 1, "round_count": 12, "embedding_learning_rate": 0.5}
    training["divergence_check_fraction"] = 0.3
    model = {"type": "dcn", "parameter_count": 1_000_000}
    job = write_job(tmp_path, 12_000, model=model, training=training)
    with pytest.raises(ModelError, match="diverged: the progressive loss of the last"):
        scatterfit.train_reference(job)


@pytest.mark.parametrize("shard_count", [1, 4])
def test_dcn_with_several_epochs_is_not_worse_than_a_constant(tmp_path, shard_count):
    model = {"type": "dcn", "parameter_count": 400_000}
    job = write_job(tmp_path, model=model, training={"shard_count": shard_count, "epoch_count": 3})
    assert scatterfit.train_reference(job).metrics.normalized_entropy < 1.05


def test_dcn_with_several_epochs_learns_an_interaction_of_frequent_values():
    random = np.random.default_rng(0)
    rows = pd.DataFrame(random.integers(0, [200, 100], (40_000, 2)), columns=["user", "item"])
    factors = random.normal(0, 1, (2, 200, 3))
    logits = 1.2 * (factors[0, rows.user] * factors[1, rows["item"]]).sum(1)
    rows["label"] = random.logistic(size=len(rows)) < logits
    job = {
        "data": {"train": rows[:30_000], "holdout": rows[30_000:], "categorical": ["user", "item"]},
        "model": {"type": "dcn"},
        "training": {"epoch_count": 10, "shard_count": 4},
    }
    assert scatterfit.train_reference(job).metrics.normalized_entropy < 0.87


def test_progressive_loss_of_a_regression_on_large_labels_is_not_clipped(tmp_path):
    job = create_job(tmp_path, "torch", {"task": "regression"}, shard_count=2)
    rows = pd.read_csv(tmp_path / "train.csv")
    rows.assign(label=1e9 + 1e3 * rows.label).to_csv(tmp_path / "train.csv", index=False)
    assert scatterfit.train_reference(job).progressive_losses == pytest.approx([1e18] * 6, rel=1e-4)


def test_each_step_within_one_batch_counts_as_an_advance():
    advances = []
    with observe_advances(lambda: advances.append(True)):
        build_model(create_config("mixed")).create_replica().train_shard(
            [generate_batch(320, 0)], 0, ()
        )
    assert len(advances) == 9


def test_deliberately_miscalibrated_module_has_not_diverged(tmp_path):
    job = create_job(tmp_path, "torch", {"positive_weight": 10.0}, dense_learning_rate=0.02)
    assert scatterfit.train_reference(job).metrics.normalized_entropy > 1.3


def test_task_of_one_row_trains_a_module_with_batch_normalization():
    replica = build_model(create_config("mixed")).create_replica()
    assert replica.train_shard([generate_batch(1, 0)], 0, ()).statistics.row_count == 1
