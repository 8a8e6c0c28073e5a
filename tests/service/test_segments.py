"""Segment metrics, from the job to the result, the terminal and the report."""

import json

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv, parquet
from sklearn.metrics import log_loss, roc_auc_score

import scatterfit
from scatterfit.cli.display import print_result
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.data.features.segments import MAX_SEGMENT_COUNT
from scatterfit.emulator.launcher import open_local_emulator
from tests.jobs import INSTANT_EMULATOR

CAMPAIGN = "<script>alert(1)</script>\nsale"


def create_rows(seed, row_count, campaign_factor):
    """`CAMPAIGN` has 3% of the rows. Half of the negatives are dropped."""
    random = np.random.default_rng(seed)
    campaigns = random.integers(0, 40, row_count).astype(str).astype(object)
    campaigns[random.random(row_count) < 0.03] = CAMPAIGN
    pages = random.choice(np.array([None, "home", "search"]), row_count, p=[0.2, 0.5, 0.3])
    rates = np.where(pages == "search", 0.3, 0.15)
    labels = random.random(row_count) < rates * np.where(campaigns == CAMPAIGN, campaign_factor, 1)
    table = pa.table(
        {"label": 1 * labels, "weight": 2 - labels, "campaign": campaigns, "page": pages}
    )
    return table.filter(labels | (random.random(row_count) < 0.5))


@pytest.fixture
def job(tmp_path):
    parquet.write_table(create_rows(0, 60_000, 1), tmp_path / "train.parquet")
    parquet.write_table(create_rows(1, 60_000, 1 / 4.5), tmp_path / "holdout.parquet")
    data = {
        "train": tmp_path / "train.parquet",
        "holdout": tmp_path / "holdout.parquet",
        "weight": "weight",
        "categorical": ["page"],
        "segments": ["campaign", "page"],
    }
    model = {"type": "linear", "parameter_count": 5000}
    return {"data": data, "model": model, "training": {"shard_count": 3, "round_count": 3}}


def test_segment_shows_an_overpredicted_campaign_behind_a_good_calibration(job, tmp_path):
    result = scatterfit.train_reference(job, tmp_path / "model")
    assert result.metrics.calibration == pytest.approx(1, abs=0.06)
    campaigns = [segment for segment in result.segment_metrics if segment.column == "campaign"]
    assert [segment.is_other for segment in campaigns] == [False] * MAX_SEGMENT_COUNT + [True]
    worst = max(campaigns, key=lambda segment: segment.metrics.calibration)
    assert worst.value == CAMPAIGN
    assert worst.metrics.calibration == pytest.approx(4.5, rel=0.25)

    holdout = parquet.read_table(job["data"]["holdout"])
    frame = holdout.to_pandas()
    frame["prediction"] = scatterfit.load_model(tmp_path / "model").predict(holdout)
    assert sum(segment.row_count for segment in campaigns) == len(frame)
    for segment in campaigns[:-1]:
        rows = frame[frame.campaign == segment.value]
        loss = log_loss(rows.label, rows.prediction, sample_weight=rows.weight)
        auc = roc_auc_score(rows.label, rows.prediction, sample_weight=rows.weight)
        assert segment.row_count == len(rows)
        assert segment.metrics.log_loss == pytest.approx(loss)
        assert segment.metrics.auc == pytest.approx(auc, abs=0.01)


def test_text_has_the_segments_of_parquet(job, tmp_path):
    expected = scatterfit.train_reference(job).segment_metrics
    assert [segment.value for segment in expected[-3:]] == ["home", "search", None]
    csv.write_csv(parquet.read_table(job["data"]["holdout"]), tmp_path / "holdout.csv")
    job["data"]["holdout"] = tmp_path / "holdout.csv"
    assert scatterfit.train_reference(job).segment_metrics == expected


def test_workers_match_the_reference_and_every_output_has_the_segments(job, tmp_path, capsys):
    with open_local_emulator(tmp_path / "emulator", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        result = scatterfit.train(job, platform=platform)
        scatterfit.write_report(result.run_id, tmp_path / "report.html", platform=platform)
    reference = scatterfit.train_reference(job)
    assert result.segment_metrics == reference.segment_metrics
    assert result.metrics == reference.metrics

    fields = json.loads(result.encode_json())
    assert CAMPAIGN in [segment["value"] for segment in fields["segment_metrics"]]
    assert fields["total_seconds"] > fields["wall_seconds"]
    assert fields["settings"]["workers"]["memory_mb"] > 0
    assert scatterfit.train_reference(fields["settings"]).model_digest == result.model_digest

    print_result(result, is_json=False)
    assert "\n<script>alert(1)</script>\\u000asale  " in capsys.readouterr().out
    page = (tmp_path / "report.html").read_text()
    assert "&lt;script&gt;alert(1)" in page
    assert "<script" not in page


@pytest.mark.parametrize("model_type", ["linear", "dcn"])
def test_segments_add_up_to_a_holdout_fraction(job, model_type):
    if model_type == "dcn":
        pytest.importorskip("torch")
    del job["data"]["holdout"]
    job["data"] |= {"holdout_fraction": 0.2, "segments": ["page"], "weight": None}
    job["model"] = {"type": model_type, "parameter_count": 200_000}
    result = scatterfit.train_reference(job)
    row_counts = [segment.row_count for segment in result.segment_metrics]
    losses = [segment.metrics.log_loss for segment in result.segment_metrics]
    assert (
        sum(row_counts) + result.row_count == parquet.read_metadata(job["data"]["train"]).num_rows
    )
    assert np.average(losses, weights=row_counts) == pytest.approx(result.metrics.log_loss)
