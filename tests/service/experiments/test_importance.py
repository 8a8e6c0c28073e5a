"""`importance` against the model's predictions for frames whose columns pandas has permuted."""

import json
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from scipy import special, stats
from sklearn import metrics
from typer.testing import CliRunner

import scatterfit
from scatterfit.cli.commands import app
from scatterfit.errors import InvalidJobError
from scatterfit.service.experiments import permuted_rows
from tests import streams
from tests.service.serving.logs import export_model, generate_rows
from tests.service.serving.test_evaluation import BUILDER

DERIVED_DATA = {
    "numeric": ["price", "ratio"],
    "categorical": ["ad", "site", "is_expensive"],
    "derived": {"ratio": "price / (ad + 1)", "is_expensive": "ratio > 10 AND site <> 'b.org'"},
    "crosses": [["ad", "site"], ["price", "slot"], ["is_expensive", "slot"]],
    "filter": "price < 100",
}


@pytest.fixture(autouse=True)
def prepare_test(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(permuted_rows, "BLOCK_VALUE_COUNT", 1 << 14)


def generate_slot_rows(row_count, seed=0):
    rows = generate_rows(row_count, seed)
    return rows.assign(slot=(rows.ad + rows.id % 2) % 4)


def permute_columns(rows, names, seed=0):
    donors = np.random.default_rng(seed).permutation(len(rows))
    return rows.assign(**{name: rows[name].iloc[donors].set_axis(rows.index) for name in names})


def compute_losses(model, rows, label="label"):
    predictions = model.predict(rows, label=label)
    return -np.log(np.where(rows[label], predictions, 1 - predictions))


def check_field(head, name, losses, permuted_losses):
    [field] = [field for field in head.fields if field.name == name]
    expected = stats.ttest_rel(permuted_losses, losses).confidence_interval()
    assert head.row_count == len(losses)
    assert head.log_loss == pytest.approx(losses.mean())
    assert field.log_loss_increase == pytest.approx((permuted_losses - losses).mean(), abs=1e-8)
    assert field.interval == pytest.approx(tuple(expected), rel=1e-4, abs=1e-8)


def check_columns(head, model, rows, names, label="label", seed=0):
    losses = compute_losses(model, rows, label)
    for name in names:
        permuted = permute_columns(rows, [name], seed)
        check_field(head, name, losses, compute_losses(model, permuted, label))


@pytest.mark.parametrize("kind", ["frame", "stream", "csv", "parquet", "jsonl", "mixed"])
def test_derived_columns_and_crosses_follow_a_field_but_the_filter_does_not(kind):
    model = export_model("model", DERIVED_DATA | {"train": generate_slot_rows(4000)})
    rows = generate_slot_rows(6000, seed=1).sort_values("price").astype({"site": "category"})
    source = rows if kind == "frame" else pa.Table.from_pandas(rows).to_reader()
    if kind not in ("frame", "stream"):
        kinds = ["csv", "parquet", "jsonl"] if kind == "mixed" else [kind] * 3
        source = [f"{index}.{suffix}" for index, suffix in enumerate(kinds)]
        for index, path in enumerate(source):
            part = rows[2000 * index : 2000 * (index + 1)]
            if kinds[index] == "jsonl":
                part.to_json(path, orient="records", lines=True)
            else:
                getattr(part, f"to_{kinds[index]}")(path, index=False)
    result = scatterfit.importance(model, source, seed=3, segments=["site"])
    rows = rows[rows.price < 100]
    head = result.labels["label"]
    check_columns(head, model, rows, ["price", "ad", "site", "slot"], seed=3)
    increases = [field.log_loss_increase for field in head.fields]
    assert len(increases) == 9 and increases == sorted(increases, reverse=True)
    losses = [compute_losses(model, part) for part in (rows, permute_columns(rows, ["site"], 3))]
    assert len(result.segments["label"]) == 3
    for segment in result.segments["label"]:
        check_field(segment.importance, "site", *(x[rows.site == segment.value] for x in losses))


def test_derived_field_and_cross_are_permuted_without_their_inputs():
    def add_copies(rows):
        return rows.assign(ad_copy=rows.ad, ad_member=rows.ad)

    def export_derived(input_name):
        data = {
            "train": add_copies(generate_rows(4000)),
            "categorical": ["ad", "parity", "total"],
            "derived": {"price": "-price", "parity": f"{input_name} % 2", "total": "parity + ad"},
            "crosses": [["ad_member", "site"]],
        }
        return export_model(input_name, data)

    # The second model derives `parity` from a copy of `ad`, which a frame can permute alone.
    model, oracle = export_derived("ad"), export_derived("ad_copy")
    rows = add_copies(generate_rows(3000, seed=1))
    losses = compute_losses(model, rows)
    assert (losses == compute_losses(oracle, rows)).all()
    head = scatterfit.importance(model, rows).labels["label"]
    check_columns(head, model, rows, ["price", "ad"])
    [cross] = [field.name for field in head.fields if field.kind == "cross"]
    for name, columns in [("parity", ["ad_copy"]), (cross, ["ad_member", "site"])]:
        check_field(head, name, losses, compute_losses(oracle, permute_columns(rows, columns)))


def test_expression_that_fails_on_values_of_two_rows_gives_null():
    def add_limit(rows):
        return rows.assign(high=rows.price + rows.ad % 2)

    data = {"train": add_limit(generate_rows(4000)), "numeric": ["price", "gap"]}
    model = export_model("model", data | {"derived": {"gap": "sqrt(high - price)"}})
    rows = add_limit(generate_rows(3000, seed=1))
    permuted = permute_columns(rows, ["price"])
    permuted["high"] = permuted.high.where(permuted.high >= permuted.price)
    head = scatterfit.importance(model, rows).labels["label"]
    check_field(head, "price", compute_losses(model, rows), compute_losses(model, permuted))


@pytest.mark.parametrize("model_type", ["fm", "deepfm", "dcn"])
def test_lists_vectors_and_numeric_values(model_type):
    if model_type == "dcn":
        pytest.importorskip("torch")

    def add_lists(rows):
        return rows.assign(
            tags=[[f"t{ad + index}" for index in range(ad % 4)] for ad in rows.ad],
            words=[[site] * (index % 3) for index, site in enumerate(rows.site)],
            vector=[[ad % 2, ad / 9, 1.0] if ad % 7 else None for ad in rows.ad],
        )

    data = {
        "train": add_lists(generate_rows(3000)),
        "numeric": ["size", "price"],
        "categorical": ["site", "tags", "words"],
        "vectors": ["vector"],
        "derived": {"size": "len(tags) * price + coalesce(vector[1], 0)"},
        "crosses": [["tags", "site"]],
    }
    model = export_model("model", data, {"type": model_type, "parameter_count": 80_000})
    rows = add_lists(generate_rows(2000, seed=1))
    head = scatterfit.importance(model, rows).labels["label"]
    check_columns(head, model, rows, ["price", "site", "tags", "words", "vector"])


def create_items():
    ads = np.arange(28)
    return pd.DataFrame({"id": ads, "brand": ads % 2, "cost": ads * 3.5})


def export_lookup_model(directory):
    create_items().to_csv("items.csv", index=False)
    data = {
        "numeric": ["price", "item.cost", "margin"],
        "categorical": ["ad", "site", "item.brand"],
        "derived": {"margin": "price - item.cost"},
        "crosses": [["item.brand", "site"]],
        "lookups": {"item": {"input": "items.csv", "keys": {"ad": "id"}}},
    }
    return export_model(directory, data)


def join_items(rows):
    items = create_items().astype({"brand": "Int64"}).add_prefix("item.")
    return rows.merge(items, "left", left_on="ad", right_on="item.id").drop(columns="item.id")


def test_lookup_is_permuted_as_a_whole_and_its_key_selects_the_original_row():
    model = export_lookup_model("model")
    rows = generate_rows(3000, seed=1)
    joined = join_items(rows)
    permuted = permute_columns(joined, ["item.brand", "item.cost"])
    for source, lookups in [(rows, {"item": "items.csv"}), (joined, None)]:
        head = scatterfit.importance(model, source, lookups=lookups).labels["label"]
        check_columns(head, model, joined, ["ad", "price", "item.brand", "item.cost"])
        check_field(head, "item", compute_losses(model, joined), compute_losses(model, permuted))


def test_struct_member_serving_value_and_skipped_rows():
    def add_struct(rows):
        return rows.assign(user=[{"age": ad % 5, "rank": ad % 2} for ad in rows.ad])

    data = {
        "train": add_struct(generate_slot_rows(4000)),
        "categorical": ["user.age", "slot", "mix"],
        "derived": {"mix": "user['age'] * user['rank'] + SLOT + (PRICE > 50)::INT"},
        "serving_values": {"slot": 1, "SLOT": 1},
        "weight": "weight",
        "max_skipped_row_count": 1000,
    }
    model = export_model("model", data)
    rows = add_struct(generate_rows(3000, seed=1)).assign(weight=lambda x: np.sign(x.id % 9 - 0.5))
    rows.to_parquet("rows.parquet")
    head = scatterfit.importance(model, "rows.parquet").labels["label"]
    rows = rows[rows.weight > 0]
    check_columns(head, model, rows, ["price"])
    losses = compute_losses(model, rows)
    users = zip(rows.user, permute_columns(rows, ["user"]).user, strict=True)
    permuted = rows.assign(user=[user | {"age": donor["age"]} for user, donor in users])
    check_field(head, "user.age", losses, compute_losses(model, permuted))
    [slot] = [field for field in head.fields if field.name == "slot"]
    assert slot.log_loss_increase == 0


def test_each_head_of_event_streams_is_permuted_within_its_closed_rows():
    data = streams.create_data(
        *streams.split_streams(streams.generate_rows(8000)),
        ["clicked", "converted"],
        conditional_labels={"converted": "clicked"},
    )
    data["crosses"] = [data["categorical"][:2]]
    job = {"data": data, "model": {"type": "deepfm"}, "training": {"tune": False}}
    scatterfit.train_reference(job, "model")
    rows = streams.generate_rows(5000, seed=1)
    impressions, events = streams.split_streams(rows)
    for name, frame in events.items():
        frame.to_parquet(name)
    cutoff = streams.START + 12 * streams.DAY
    keys = {"events": {name: name for name in events}, "label_cutoff": str(cutoff)}
    result = scatterfit.importance("model", impressions, **keys)
    closed = {
        "clicked": rows[rows.ts <= cutoff - streams.DAY / 24],
        "converted": rows[(rows.clicked > 0) & (rows.ts <= cutoff - 7 * streams.DAY)],
    }
    model = scatterfit.load_model("model")
    for name, part in closed.items():
        check_columns(result.labels[name], model, part, data["categorical"], name)


def test_weights_and_groups():
    model = export_model("model", {"weight": "weight"})
    rows = generate_rows(3000, seed=1).assign(user=lambda x: x.id % 300)
    differences = compute_losses(model, permute_columns(rows, ["ad"])) - compute_losses(model, rows)
    increase = np.average(differences, weights=rows.weight)
    sums = (rows.weight * (differences - increase)).groupby(rows.user).sum() / rows.weight.sum()
    margin = stats.t.ppf(0.975, 299) * np.sqrt((sums**2).sum() * 300 / 299)
    field = scatterfit.importance(model, rows, group="user").labels["label"].fields[0]
    assert (field.name, field.log_loss_increase) == ("ad", pytest.approx(increase))
    assert field.interval == pytest.approx((increase - margin, increase + margin), rel=1e-4)


@pytest.mark.parametrize(("task", "width"), [("regression", 1), ("multiclass", 2)])
def test_other_tasks_report_their_own_loss(task, width):
    pytest.importorskip("torch")
    Path("permuted_table.py").write_text(BUILDER)
    table = {"type": "torch", "builder": "permuted_table:build", "arguments": {"width": width}}
    model = export_model("model", model=table | {"task": task})

    def compute_loss(rows):
        metric = metrics.root_mean_squared_error if task == "regression" else metrics.log_loss
        return metric(rows.label, model.predict(rows))

    rows = generate_rows(2000, seed=1)
    loss, permuted_loss = compute_loss(rows), compute_loss(permute_columns(rows, ["ad"]))
    head = scatterfit.importance(model, rows).labels["label"]
    [field] = [field for field in head.fields if field.name == "ad"]
    name = "rmse" if task == "regression" else "log_loss"
    assert getattr(head, name) == pytest.approx(loss)
    assert getattr(field, f"{name}_increase") == pytest.approx(permuted_loss - loss, abs=1e-6)


def test_criteo_layout_with_a_cross():
    def write_rows(rows, path):
        rows[["label", "price", "ad", "site"]].to_csv(path, sep="\t", header=False, index=False)
        return path

    data = {"format": "criteo", "numeric_field_count": 1, "categorical_field_count": 2}
    data |= {"train": write_rows(generate_rows(4000), "train.tsv"), "crosses": [["C1", "C2"]]}
    scatterfit.train_reference({"data": data, "training": {"tune": False}}, "model")
    rows = generate_rows(3000, seed=1)
    head = scatterfit.importance("model", write_rows(rows, "rows.tsv")).labels["label"]
    rows = rows.rename(columns={"price": "I1", "ad": "C1", "site": "C2"})
    check_columns(head, scatterfit.load_model("model"), rows, ["I1", "C1", "C2"])


def test_fields_are_ordered_as_their_true_effects_and_noise_is_covered():
    effects = {"hour": 1.2, "strong": 0.8, "medium": 0.5, "weak": 0.25}
    noise_names = [f"noise{index}" for index in range(4)]

    def generate_log(row_count, seed):
        random = np.random.default_rng(seed)
        rows = pd.DataFrame(
            {n: random.integers(0, 24, row_count) for n in [*effects, *noise_names]}
        )
        logits = sum(effect * (rows[name] % 2 * 2 - 1) for name, effect in effects.items())
        rows["label"] = (random.random(row_count) < special.expit(logits - 1.5)).astype(int)
        return rows.sort_values("hour")

    data = {
        "train": generate_log(30_000, 0),
        "numeric": [],
        "categorical": [*noise_names, *effects],
    }
    model = export_model("model", data)
    is_covered = []
    for seed in range(1, 51):
        fields = scatterfit.importance(model, generate_log(10_000, seed)).labels["label"].fields
        assert [field.name for field in fields[:4]] == list(effects)
        is_covered += [field.interval[0] <= 0 <= field.interval[1] for field in fields[4:]]
    assert np.mean(is_covered) == pytest.approx(0.95, abs=0.04)


def test_command_prints_a_table_or_json():
    export_lookup_model("model")
    generate_rows(3000, seed=1).to_csv("rows.csv", index=False)

    def run_command(*options):
        arguments = ["importance", "model", "rows.csv", "--lookup", "item=items.csv", *options]
        result = CliRunner().invoke(app, arguments)
        assert result.exit_code == 0, result.output
        return result.stdout

    text = run_command("--segment", "site", "--group", "id")
    assert "within the noise" in text and "by site" in text and "lookup" in text
    assert run_command("--json") == run_command("--json") != run_command("--json", "--seed", "1")
    field = json.loads(run_command("--json"))["labels"]["label"]["fields"][0]
    assert field.keys() == {"name", "kind", "log_loss_increase", "interval"}
    assert 0 < field["interval"][0] < field["log_loss_increase"] < field["interval"][1]
    with pytest.raises(InvalidJobError, match="seed is -1"):
        scatterfit.importance("model", "rows.csv", seed=-1)


def test_compare_reads_segments_and_groups_from_a_lookup_of_model_b():
    a, b = export_model("a"), export_lookup_model("b")
    rows = generate_rows(3000, seed=1)
    joined = join_items(rows).assign(brand=lambda x: x["item.brand"], cost=lambda x: x["item.cost"])
    expected = scatterfit.compare(a, b, joined, segments=["brand", "site"], group="cost")
    keys = {"segments": ["item.brand", "site"], "group": "item.cost"}
    result = scatterfit.compare(a, b, rows, lookups={"item": "items.csv"}, **keys)
    assert [item.column for item in result.segments["label"]] == ["item.brand"] * 3 + ["site"] * 3
    interval = expected.labels["label"].log_loss.interval
    assert result.labels["label"].log_loss.interval == pytest.approx(interval)
    for item, other in zip(result.segments["label"], expected.segments["label"], strict=True):
        assert (item.value, item.metrics.row_count) == (other.value, other.metrics.row_count)
        assert item.metrics.log_loss.difference == pytest.approx(other.metrics.log_loss.difference)


@pytest.mark.parametrize(
    ("field", "data"),
    [
        ("items.price", {"numeric": ["x"], "derived": {"x": "items[1].price"}}),
        ("device.tier", {"numeric": ["x"], "derived": {"d": "device", "x": "d['tier']"}}),
        ("ad", {"vectors": ["x"], "derived": {"x": "[ad, price]"}}),
    ],
)
def test_whole_structs_and_derived_vectors_follow_the_field(field, data):
    rows = generate_rows(4000)
    rows["items"] = [[{"price": ad % 2}] for ad in rows.ad]
    rows["device"] = [{"tier": ad % 2} for ad in rows.ad]
    job = {"data": {"train": rows, "categorical": [field]} | data, "training": {"tune": False}}
    scatterfit.train_reference(job, "model")
    model = scatterfit.load_model("model")
    column = field.partition(".")[0]
    donors = np.random.default_rng(0).permutation(len(rows))
    permuted = rows.assign(**{column: rows[column].to_numpy()[donors]})
    before, after = (scatterfit.evaluate(model, part).metrics.log_loss for part in (rows, permuted))
    fields = scatterfit.importance(model, rows).labels["label"].fields
    (increase,) = (item.log_loss_increase for item in fields if item.name == field)
    assert increase == pytest.approx(after - before) and increase > 0.01


def test_a_cross_member_that_spells_a_field_in_another_case_is_that_field():
    rows = generate_rows(4000)
    data = {"train": rows, "categorical": ["ad"], "numeric": ["price"]}
    job = {"data": data | {"crosses": [["AD", "price"]]}, "training": {"tune": False}}
    scatterfit.train_reference(job, "model")
    fields = scatterfit.importance(scatterfit.load_model("model"), rows).labels["label"].fields
    assert sorted(item.kind for item in fields) == ["categorical", "cross", "numeric"]
