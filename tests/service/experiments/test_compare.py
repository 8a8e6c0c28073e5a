"""`compare` against the models' own predictions, on every kind of input."""

import json

import numpy as np
import pyarrow as pa
import pytest
from scipy import stats
from typer.testing import CliRunner

import scatterfit
from scatterfit.cli.commands import app
from scatterfit.errors import InvalidInputError, InvalidJobError
from tests import streams
from tests.service.serving.logs import export_model, generate_rows

WITHOUT_AD = {"categorical": ["site"]}


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def compute_losses(model, rows, label="label", **keys):
    predictions = model.predict(rows, **keys)
    return -np.log(np.where(rows[label], predictions, 1 - predictions))


def check_log_loss(metrics, a_losses, b_losses):
    expected = stats.ttest_rel(b_losses, a_losses).confidence_interval()
    assert metrics.row_count == len(a_losses)
    assert metrics.log_loss.a == pytest.approx(a_losses.mean())
    assert metrics.log_loss.interval == pytest.approx(tuple(expected), rel=1e-4)


@pytest.mark.parametrize("kind", ["frame", "stream", "csv", "parquet", "jsonl"])
def test_models_with_different_filters_are_paired_on_their_common_rows(kind):
    a = export_model("a", {"filter": "site <> 'a.com'"})
    b = export_model("b", WITHOUT_AD | {"filter": "price < 100"})
    rows = generate_rows(9000, seed=1)
    source = rows if kind == "frame" else pa.Table.from_pandas(rows).to_reader()
    if kind in ("csv", "parquet", "jsonl"):
        source = [f"{index}.{kind}" for index in range(3)]
        for index, path in enumerate(source):
            part = rows[3000 * index : 3000 * (index + 1)]
            if kind == "jsonl":
                part.to_json(path, orient="records", lines=True)
            else:
                getattr(part, f"to_{kind}")(path, index=False)
    result = scatterfit.compare(a, b, source, segments=["site"])
    is_in_a, is_in_b = rows.site != "a.com", rows.price < 100
    assert result.unpaired_row_count == (is_in_a ^ is_in_b).sum()
    rows = rows[is_in_a & is_in_b]
    losses = [compute_losses(model, rows) for model in (a, b)]
    check_log_loss(result.labels["label"], *losses)
    assert {segment.value for segment in result.segments["label"]} == {"b.org", "c.net"}
    for segment in result.segments["label"]:
        check_log_loss(segment.metrics, *(part[rows.site == segment.value] for part in losses))


def test_each_head_is_compared_on_its_closed_rows():
    data = streams.create_data(
        *streams.split_streams(streams.generate_rows(8000)),
        ["clicked", "converted"],
        conditional_labels={"converted": "clicked"},
    )
    for seed, name in enumerate("ab"):
        job = {"data": data, "model": {"type": "deepfm"}, "training": {"seed": seed, "tune": False}}
        scatterfit.train_reference(job, name)
    rows = streams.generate_rows(5000, seed=1)
    impressions, events = streams.split_streams(rows)
    for name, frame in events.items():
        frame.to_parquet(name)
    cutoff = streams.START + 12 * streams.DAY
    keys = {"events": {name: name for name in events}, "label_cutoff": str(cutoff)}
    result = scatterfit.compare("a", "b", impressions, segments=["site"], **keys)
    closed = {
        "clicked": rows[rows.ts <= cutoff - streams.DAY / 24],
        "converted": rows[(rows.clicked > 0) & (rows.ts <= cutoff - 7 * streams.DAY)],
    }
    for name, part in closed.items():
        models = map(scatterfit.load_model, "ab")
        predictions = [model.predict(part, label=name) for model in models]
        losses = [-np.log(np.where(part[name], p, 1 - p)) for p in predictions]
        check_log_loss(result.labels[name], *losses)
        assert sum(item.metrics.row_count for item in result.segments[name]) == len(part)


def test_group_makes_copies_count_once_and_leaves_missing_values_apart():
    a, b = export_model("a"), export_model("b", WITHOUT_AD)
    rows = generate_rows(3000, seed=1)
    expected = scatterfit.compare(a, b, rows).labels["label"]
    copied = scatterfit.compare(a, b, rows.loc[rows.index.repeat(4)], group="id")
    unknown = rows.assign(user=rows.id.astype("Int64").where(rows.index % 2 == 0))
    for result in (copied, scatterfit.compare(a, b, unknown, group="user")):
        assert result.segments == {"label": []}
        for name, paired in result.labels["label"].get_differences().items():
            assert paired.interval == pytest.approx(getattr(expected, name).interval)


def test_weights_are_those_of_the_first_model(caplog):
    a, b = export_model("a", {"weight": "weight"}), export_model("b")
    rows = generate_rows(3000, seed=1)
    loss = scatterfit.compare(a, b, rows).labels["label"].log_loss
    assert loss.b == pytest.approx(np.average(compute_losses(b, rows), weights=rows.weight))
    assert "both are weighted by 'weight'" in caplog.text


def test_models_of_different_labels_or_rows_are_refused():
    def export_derived(name, expression):
        return export_model(name, {"label": "goal", "derived": {"goal": expression}})

    rows = generate_rows(1000, seed=1)
    a = export_derived("a", "label = 1")
    with pytest.raises(InvalidJobError, match=r"data.label is \['goal'\] and \['label'\]"):
        scatterfit.compare(a, export_model("b"), "missing.csv")
    with pytest.raises(InvalidJobError, match="label 'goal' differs in"):
        scatterfit.compare(a, export_derived("b", "label = 1 AND weight > 0"), rows)
    a, b = (export_model(name, {"filter": f"ad % 2 = {i}"}) for i, name in enumerate("ab"))
    with pytest.raises(InvalidInputError, match="none of them is the same; use --no-filter"):
        scatterfit.compare(a, b, rows)
    assert scatterfit.compare(a, b, rows, apply_filter=False).row_count == 1000


def test_command_says_which_model_is_better():
    export_model("a", WITHOUT_AD)
    export_model("b")
    generate_rows(5000, seed=1).to_csv("rows.csv", index=False)

    def run_command(*arguments):
        result = CliRunner().invoke(app, ["compare", *arguments, "rows.csv", "--segment", "site"])
        assert result.exit_code == 0, result.output
        return result.stdout

    assert "B is better" in run_command("a", "b") and "A is better" not in run_command("a", "b")
    assert "A is better" in run_command("b", "a")
    assert "within the noise" in run_command("a", "a") and "better" not in run_command("a", "a")
    loss = json.loads(run_command("a", "b", "--json"))["labels"]["label"]["log_loss"]
    assert loss["interval"][0] < loss["difference"] == loss["b"] - loss["a"] < loss["interval"][1]
