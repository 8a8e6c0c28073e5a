"""`evaluate` gives the metrics of scikit-learn."""

from pathlib import Path

import msgspec
import numpy as np
import pytest
from sklearn import metrics as sklearn_metrics

import scatterfit
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.serving import exact_metrics
from tests import streams
from tests.jobs import run_command, run_json_command, write_job
from tests.service.serving.logs import export_model, generate_rows

BUILDER = """
import torch

class Table(torch.nn.Module):
    def __init__(self, width):
        super().__init__()
        self.table = torch.nn.Embedding(64, width)

    def forward(self, numeric, hashes):
        return self.table(hashes % 64).sum(1) / 8

def build(summary, width):
    return Table(width), torch.nn.CrossEntropyLoss() if width > 1 else torch.nn.MSELoss()
"""


def check_metrics(metrics, labels, predictions, weights=None):
    rate = np.average(labels, weights=weights)
    loss = sklearn_metrics.log_loss(labels, predictions, sample_weight=weights)
    entropy = sklearn_metrics.log_loss(labels, [rate] * len(labels), sample_weight=weights)
    auc = sklearn_metrics.roc_auc_score(labels, predictions, sample_weight=weights)
    expected = (loss, loss / entropy, auc, np.average(predictions, weights=weights) / rate)
    assert msgspec.structs.astuple(metrics)[:4] == pytest.approx(expected, rel=1e-12)


def test_weighted_metrics_and_segments_equal_scikit_learn(monkeypatch):
    monkeypatch.setattr(exact_metrics, "BLOCK_ROW_COUNT", 1000)
    data = {"weight": "weight", "weight_kind": "importance", "filter": "price > 5"}
    model = export_model("model", data | {"segments": ["ad"]})
    all_rows = generate_rows(20_000, 1)
    all_rows[:9000].to_csv("a.csv")
    all_rows[9000:].to_parquet("b.parquet")
    result = scatterfit.evaluate("model", ["a.csv", "b.parquet"])
    rows = all_rows.assign(prediction=model.predict(all_rows)).query("price > 5")
    assert (result.row_count, result.filtered_row_count) == (len(rows), 20_000 - len(rows))
    assert result.positive_count == rows.label.sum()
    check_metrics(result.metrics, rows.label, rows.prediction, rows.weight)
    *frequent, other = result.segment_metrics
    assert [item.row_count for item in frequent] == rows.ad.value_counts().iloc[:20].tolist()
    values = [int(item.value) for item in frequent]
    masks = [*(rows.ad == value for value in values), ~rows.ad.isin(values)]
    for segment, mask in zip([*frequent, other], masks, strict=True):
        check_metrics(segment.metrics, rows.label[mask], rows.prediction[mask], rows.weight[mask])
    assert scatterfit.evaluate(model, all_rows) == result
    assert scatterfit.evaluate(model, all_rows, apply_filter=False).row_count == 20_000


def test_command_repeats_the_holdout_metrics_of_training(tmp_path):
    trained = scatterfit.train_reference(write_job(tmp_path), tmp_path / "model")
    arguments = (tmp_path, "evaluate", "model", "holdout.tsv")
    result = run_json_command(*arguments)
    assert (result["row_count"], result["model_digest"]) == (500, trained.model_digest)
    assert result["metrics"] == pytest.approx(msgspec.to_builtins(trained.metrics), abs=2e-4)
    assert "\nC1 " in run_command(*arguments, "--segment", "C1").stdout


def test_each_head_has_its_closed_rows_from_columns_or_from_events():
    data = streams.create_data(
        *streams.split_streams(streams.generate_rows(8000)),
        ["clicked", "converted"],
        conditional_labels={"converted": "clicked"},
    )
    scatterfit.train_reference({"data": data, "model": {"type": "deepfm"}}, "model")
    rows = streams.generate_rows(5000, seed=1)
    predictions = scatterfit.load_model("model").predict(rows)

    def check_heads(result, *masks):
        for index, (name, head) in enumerate(result.labels.items()):
            assert head.row_count == masks[index].sum()
            check_metrics(head.metrics, rows[name][masks[index]], predictions[masks[index], index])

    result = scatterfit.evaluate("model", rows.drop(columns=["id", "ts"]), segments=["site"])
    check_heads(result, rows.id >= 0, rows.clicked)
    impressions, events = streams.split_streams(rows)
    for name, frame in (events | {"impressions": impressions}).items():
        frame.to_parquet(name)
    cutoff = streams.START + 12 * streams.DAY
    result = scatterfit.evaluate(
        "model", "impressions", events={name: name for name in events}, label_cutoff=str(cutoff)
    )
    is_closed = rows.ts <= cutoff - streams.DAY / 24
    check_heads(result, is_closed, rows.clicked & (rows.ts <= cutoff - 7 * streams.DAY))
    assert result.immature_row_count == (~is_closed).sum()
    assert result.filtered_row_count == len(impressions) - len(rows) > 0
    with pytest.raises(InvalidInputError, match="no column is named 'clicked'"):
        scatterfit.evaluate("model", "impressions")


def test_label_delay_excludes_open_rows_unless_the_input_has_no_time():
    data = {"time": "ts", "label": "clicked", "label_delay_seconds": 86_400}
    data |= {"train": streams.generate_rows(4000), "categorical": streams.FEATURES}
    scatterfit.train_reference({"data": data, "training": {"tune": False}}, "model")
    rows = streams.generate_rows(3000, seed=1)
    result = scatterfit.evaluate("model", rows)
    assert result.row_count == pytest.approx(3000 * 13 / 14, rel=0.02)
    assert result.row_count + result.immature_row_count == 3000
    assert scatterfit.evaluate("model", rows, label_cutoff="2027-01-01").row_count == 3000
    assert scatterfit.evaluate("model", rows.drop(columns="ts")).row_count == 3000
    with pytest.raises(InvalidInputError, match="--label-cutoff"):
        scatterfit.evaluate("model", rows[:100])
    rows[:2500].drop(columns="ts").to_parquet("large")
    rows[2500:].to_parquet("small")
    with pytest.raises(InvalidInputError, match="no column is named 'ts'"):
        scatterfit.evaluate("model", ["large", "small"])


@pytest.mark.parametrize(("task", "width"), [("regression", 1), ("multiclass", 2)])
def test_other_tasks_equal_scikit_learn(task, width):
    pytest.importorskip("torch")
    Path("evaluated_table.py").write_text(BUILDER)
    table = {"type": "torch", "builder": "evaluated_table:build", "arguments": {"width": width}}
    model = export_model("model", model=table | {"task": task})
    rows = generate_rows(1500, 1)
    metrics = scatterfit.evaluate("model", rows, trust_code=True).metrics
    arguments = rows.label, model.predict(rows)
    if task == "regression":
        assert metrics.rmse == pytest.approx(sklearn_metrics.root_mean_squared_error(*arguments))
        assert metrics.r2 == pytest.approx(sklearn_metrics.r2_score(*arguments))
    else:
        assert metrics.log_loss == pytest.approx(sklearn_metrics.log_loss(*arguments))
        assert metrics.accuracy == pytest.approx((arguments[1].argmax(1) == rows.label).mean())


def test_unusable_input_is_refused(model_directory):
    rows = generate_rows(50)
    for source, message in [(rows.drop(columns="label"), "'label'"), (rows[:0], "empty")]:
        with pytest.raises(InvalidInputError, match=message):
            scatterfit.evaluate(model_directory, source)
    with pytest.raises(InvalidJobError, match="events has 'label'"):
        scatterfit.evaluate(model_directory, rows, events={"label": "clicks"})
    assert scatterfit.evaluate(model_directory, rows[rows.label == 0]).metrics.auc is None
