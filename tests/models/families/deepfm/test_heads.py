"""Several labels, from the job to its result, its export and its gate."""

import datetime

import numpy as np
import pandas as pd
import pytest
from sklearn.metrics import log_loss
from typer.testing import CliRunner

import scatterfit
from scatterfit.cli.commands import app
from scatterfit.config.nightly import RegistryConfig
from scatterfit.core.statistics import Statistics
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.families.deepfm.heads import derive_head_settings
from scatterfit.nightly.input_checks import TrainingInput, list_rate_failures
from tests.platforms.test_toy_platform import ToyPlatform

LABELS = ["clicked", "converted"]


def generate_rows(seed, row_count=20_000):
    random = np.random.default_rng(seed)
    rows = pd.DataFrame({name: random.integers(0, 20, row_count) for name in ("site", "item")})
    return rows.assign(
        clicked=random.random(row_count) < 0.1 + 0.02 * rows.site,
        converted=random.random(row_count) < 0.7 - 0.03 * rows["item"],
        tags=[list("abc"[:count]) for count in random.integers(0, 4, row_count)],
    )


def create_job(train, holdout, **data):
    keys = {"label": LABELS, "conditional_labels": {"converted": "clicked"}} | data
    features = ["site", "item", "tags"]
    return {
        "data": {"train": train, "holdout": holdout, "categorical": features, **keys},
        "model": {"type": "deepfm", "parameter_count": 2**18, "arguments": {"hidden_widths": [8]}},
        "training": {"shard_count": 3, "round_count": 6, "tune": False},
    }


def train_night(day, train, holdout, platform, **data):
    job = create_job(train, holdout, **data) | {"registry": {}}
    return scatterfit.train(job | {"date": datetime.date(2026, 3, day)}, platform=platform)


@pytest.mark.parametrize("max_unsharded_count", [0, 10**9])
def test_metrics_are_those_of_the_export(max_unsharded_count, monkeypatch):
    name = "scatterfit.models.serving.export.MAX_UNSHARDED_PARAMETER_COUNT"
    monkeypatch.setattr(name, max_unsharded_count)
    train, holdout = generate_rows(0), generate_rows(1)
    result = scatterfit.train_reference(create_job(train, holdout), "model")
    assert result.row_count == len(train)
    assert result.labels["converted"].positive_count == (train.clicked & train.converted).sum()
    assert result.labels["clicked"].metrics == result.metrics
    model = scatterfit.load_model("model")
    for index, rows in enumerate((holdout, holdout[holdout.clicked])):
        name = LABELS[index]
        predictions = model.predict(rows.drop(columns=LABELS), label=name)
        assert np.array_equal(predictions, model.predict(rows)[:, index])
        metrics = result.labels[name].metrics
        assert metrics.log_loss == pytest.approx(log_loss(rows[name], predictions), rel=1e-4)
        assert metrics.calibration == pytest.approx(1, abs=0.05)
        assert metrics.normalized_entropy < 0.97
    with pytest.raises(InvalidInputError, match="'sold', but the model's labels are"):
        model.predict(holdout, label="sold")
    holdout[:3].to_parquet("rows.parquet")
    for options, expected in (([], slice(None)), (["--label", "converted"], 1)):
        output = CliRunner().invoke(app, ["predict", "model", "rows.parquet", *options]).stdout
        printed = np.loadtxt(output.splitlines(), delimiter="\t")
        np.testing.assert_allclose(printed, model.predict(holdout[:3])[:, expected])


@pytest.mark.parametrize("exchange", ["broadcast", "working-sets"])
def test_workers_match_the_reference(exchange, tmp_path):
    job = create_job(generate_rows(0), generate_rows(1)) | {"workers": {"update": exchange}}
    platform = ToyPlatform()
    result, expected = scatterfit.train(job, platform=platform), scatterfit.train_reference(job)
    assert (result.model_digest, result.labels) == (expected.model_digest, expected.labels)
    scatterfit.write_report(result.run_id, tmp_path / "report.html", platform=platform)
    assert "Calibration of converted" in (tmp_path / "report.html").read_text()


def test_second_head_does_not_change_the_first():
    """No hash bucket of these few values collides. Quantization would couple them."""
    train, holdout = generate_rows(0), generate_rows(1)
    single = create_job(train, holdout, label="clicked", conditional_labels={})
    jobs = [single, create_job(train, holdout)]
    for job in jobs:
        job["training"]["encoding"] = "float32"
        job["model"]["parameter_count"] = 2**22
    assert len({scatterfit.train_reference(job).metrics for job in jobs}) == 1


def test_conditional_label_may_be_the_first_and_have_small_weights():
    train, holdout = generate_rows(0), generate_rows(1)
    expected = scatterfit.train_reference(create_job(train, holdout)).labels["converted"].metrics
    train, holdout = (rows.assign(w=np.where(rows.clicked, 1, 30)) for rows in (train, holdout))
    result = scatterfit.train_reference(create_job(train, holdout, label=LABELS[::-1], weight="w"))
    assert result.metrics.log_loss == pytest.approx(expected.log_loss, rel=0.01)
    assert result.metrics.calibration == pytest.approx(1, abs=0.05)


def test_refusals():
    train, holdout = generate_rows(0), generate_rows(1)
    with pytest.raises(InvalidJobError, match=r"2 labels, but model\.type 'fm'"):
        scatterfit.train_reference(create_job(train, holdout) | {"model": {"type": "fm"}})
    with pytest.raises(InvalidInputError, match=r"label 'converted': .* 0 of them are positive"):
        scatterfit.train_reference(create_job(train.assign(converted=~train.clicked), holdout))


def test_each_head_continues_on_another_shard_count():
    platform = ToyPlatform()
    job = create_job(generate_rows(0), generate_rows(1))
    job["training"]["shard_count"] = 2
    base = scatterfit.train(job, platform=platform)
    job = create_job(generate_rows(2)[:1000], generate_rows(1)) | {"warm_start_run": base.run_id}
    job["training"]["shard_count"] = 5
    warm = scatterfit.train(job, platform=platform)
    assert warm.model_digest == scatterfit.train_reference(job, platform=platform).model_digest
    for name in LABELS:
        assert warm.labels[name].metrics.auc > base.labels[name].metrics.auc - 0.02


def test_warm_start_and_gate_of_each_head():
    platform = ToyPlatform()
    first = train_night(1, generate_rows(0), generate_rows(1), platform)
    second = train_night(2, generate_rows(2), generate_rows(3), platform)
    assert (second.warm_start_run, second.promotion.model_number) == (first.run_id, 2)
    inverted = (rows.assign(converted=~rows.converted) for rows in map(generate_rows, (4, 5)))
    failures = train_night(3, *inverted, platform).promotion.failures
    assert all(failure.startswith("label 'converted': ") for failure in failures)
    assert any("registry.min_incumbent_auc" in failure for failure in failures)
    with pytest.raises(InvalidJobError, match=r"cannot warm start .* data\.label is"):
        train_night(4, generate_rows(6), generate_rows(7), platform, label=LABELS[::-1])


def test_rare_label_with_sampled_negatives_stays_calibrated():
    def generate_rare_rows(seed):
        rows = generate_rows(seed, 200_000).assign(tags="a")
        probabilities = 0.0005 * rows["item"]
        is_converted = np.random.default_rng(seed + 2).random(len(rows)) < probabilities
        return rows.assign(converted=is_converted, probability=probabilities)

    train, holdout = generate_rare_rows(0), generate_rare_rows(1)
    result = scatterfit.train_reference(create_job(train, holdout, conditional_labels={}), "model")
    description = scatterfit.load_model("model").description
    assert derive_head_settings(description.training, description.summary, 1).negative_rate < 0.2
    label = result.labels["converted"]
    assert label.positive_count == train.converted.sum()
    assert abs(result.intercept.further_offsets[0]) < 0.2
    assert label.metrics.log_loss < 1.02 * log_loss(holdout.converted, holdout.probability)


def test_head_without_new_rows_keeps_its_predictions_and_passes_the_gate():
    platform, holdout = ToyPlatform(), generate_rows(1).assign(viewed=True)
    keys = {"label": [*LABELS, "viewed"], "conditional_labels": {"converted": "viewed"}}
    rows = generate_rows(0)
    first = train_night(1, rows.assign(viewed=rows.clicked), holdout, platform, **keys)
    job = create_job(generate_rows(2).assign(viewed=False), holdout, **keys)
    job |= {"warm_start_run": first.run_id, "registry": {}, "date": datetime.date(2026, 3, 2)}
    second = scatterfit.train(job, platform=platform)
    assert second.intercept.further_offsets == first.intercept.further_offsets
    before, after = (result.labels["converted"].metrics.log_loss for result in (first, second))
    assert after == pytest.approx(before, rel=2e-4)  # One hash bucket is also the first head's.
    assert not any("'converted'" in failure for failure in second.promotion.failures)


@pytest.mark.parametrize(
    ("counts", "is_refused"),
    [((300, 1000), True), ((1000, 300), True), ((700, 1000), False), ((3, 10), False)],
)
def test_gate_compares_the_rate_of_a_label_without_closed_holdout_rows(counts, is_refused):
    inputs = (TrainingInput(1, 1, {}, labels={"converted": Statistics(10**4, n)}) for n in counts)
    assert len(list_rate_failures(RegistryConfig(), *inputs, ["converted", "new"])) == is_refused
