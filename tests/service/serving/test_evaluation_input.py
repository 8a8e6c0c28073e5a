"""`evaluate` reads rows like `predict`, and like the holdout of the model's run."""

import csv
import datetime
import gzip
import json
from functools import partial
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError, InvalidJobError
from tests import streams
from tests.service.serving.logs import DATA, export_model, generate_rows
from tests.service.serving.test_evaluation import check_metrics

COLUMNS = ["label", "price", "ad", "site", "ts"]
CUTOFF = "2026-03-03"
DELAY = {"time": "ts", "label_delay_seconds": 86_400}


def generate_timed_rows(seed):
    times = pd.date_range("2026-03-01", periods=1500, freq="3min")
    return generate_rows(1500, seed).assign(ts=times)[COLUMNS]


def write_quoted_rows(rows, path):
    text = rows.to_csv(index=False, header=False, quoting=csv.QUOTE_NONNUMERIC)
    Path(path).write_text(",".join(rows.columns) + "\n" + text)


@pytest.mark.parametrize(
    ("keys", "separator"),
    [({"quoting": "none"}, "\t"), ({"delimiter": ";", "format": "csv"}, ";")],
)
def test_every_format_has_the_metrics_of_its_predictions(keys, separator):
    generate_timed_rows(0).to_csv("train", sep=separator, index=False)
    model = export_model("model", {"train": "train"} | keys | DELAY)
    rows = generate_timed_rows(1)
    rows.to_csv("same", sep=separator, index=False)
    write_quoted_rows(rows, "quoted")
    rows.to_parquet("parquet")
    rows.to_json("json", orient="records", lines=True, date_format="iso")
    is_closed = rows.ts <= "2026-03-02"
    for path in ("same", "quoted", "parquet", "json"):
        metrics = scatterfit.evaluate(model, path, label_cutoff=CUTOFF).metrics
        check_metrics(metrics, rows.label[is_closed], model.predict(path)[is_closed])


def test_criteo_text_with_named_columns_has_the_metrics_of_its_predictions():
    rows = generate_rows(1500)[COLUMNS[:-1]]
    rows.to_csv("rows.tsv", sep="\t", index=False, header=False)
    model = export_model("model", {"train": "rows.tsv", "format": "criteo"})
    for source in ("rows.tsv", rows):
        check_metrics(scatterfit.evaluate(model, source).metrics, rows.label, model.predict(source))


def test_a_window_that_cannot_be_computed_is_refused():
    rows = generate_timed_rows(1)
    model = export_model("model", {"train": rows} | DELAY)
    epoch_rows = rows.assign(ts=rows.ts.astype("int64"))
    for cutoff in (None, CUTOFF):
        with pytest.raises(InvalidInputError, match=r"data\.time 'ts' is a plain number"):
            scatterfit.evaluate(model, epoch_rows, label_cutoff=cutoff)
    with pytest.raises(InvalidInputError, match="label_cutoff needs each row's time"):
        scatterfit.evaluate(model, rows.drop(columns="ts"), label_cutoff=CUTOFF)
    with pytest.raises(InvalidJobError, match="no label has a window"):
        scatterfit.evaluate(export_model("undelayed"), rows, label_cutoff=CUTOFF)


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"categorical": ["ad", "region"]}, "distinguishes a word such as NA"),
        ({"filter": "region IS NOT NULL"}, "pandas may have read from the string 'NA'"),
    ],
)
def test_a_frame_with_lost_spellings_is_refused(keys, message):
    rows = generate_rows(1500).assign(region=["NA", "", "EU"] * 500)
    rows.to_csv("rows.csv", index=False)
    model = export_model("model", {"train": "rows.csv"} | keys)
    with pytest.raises(InvalidInputError, match=message):
        scatterfit.evaluate(model, pd.read_csv("rows.csv"))
    frame = pd.read_csv("rows.csv", keep_default_na=False)
    assert scatterfit.evaluate(model, frame) == scatterfit.evaluate(model, "rows.csv")


def test_serving_value_applies_only_to_a_file_without_the_column():
    for seed, name in enumerate(("train", "holdout")):
        records = generate_rows(1500, seed).to_dict("records")
        records = [row | {"position": row["ad"] % 3} if row["label"] else row for row in records]
        Path(name).write_text("\n".join(map(json.dumps, records)))
    data = {"train": "train", "holdout": "holdout", "serving_values": {"position": 1}}
    data |= {"numeric": ["price"], "categorical": ["site", "position"]}
    trained = scatterfit.train_reference({"data": data, "training": {"tune": False}}, "model")
    model = scatterfit.load_model("model")
    metrics = scatterfit.evaluate(model, "holdout").metrics
    assert metrics.log_loss == pytest.approx(trained.metrics.log_loss, rel=1e-4)
    lacking = generate_rows(500, 2)
    lacking.to_json("lacking", orient="records", lines=True)
    rows = pd.concat([pd.read_json("holdout", lines=True), lacking.assign(position=1)])
    metrics = scatterfit.evaluate(model, ["holdout", "lacking"]).metrics
    check_metrics(metrics, rows.label, model.predict(rows))


def test_serving_value_applies_to_a_struct_without_the_field():
    def add_context(rows, **fields):
        return rows.assign(context=pd.DataFrame({"page": rows.site} | fields).to_dict("records"))

    rows = generate_rows(1500)
    data = {"train": add_context(rows, position=rows.label), "categorical": ["context.position"]}
    model = export_model("model", data | {"serving_values": {"context.position": 1}})
    expected = model.predict(add_context(rows, position=1))
    check_metrics(scatterfit.evaluate(model, add_context(rows)).metrics, rows.label, expected)


def test_derived_column_that_training_has_not_used_is_a_segment_and_a_kept_column(platform):
    model = export_model("model", {"derived": {"is_costly": "price > 10"}})
    rows = generate_rows(1500, 1)
    rows.to_csv("rows.csv", index=False)
    expected = (rows.price > 10).value_counts().to_dict()
    segments = scatterfit.evaluate(model, "rows.csv", segments=["is_costly"]).segment_metrics
    assert {item.value == "true": item.row_count for item in segments} == expected
    scatterfit.score("model", "rows.csv", "scores", keep_columns=["is_costly"], platform=platform)
    assert pd.read_parquet("scores").is_costly.value_counts().to_dict() == expected


@pytest.mark.parametrize("keys", [{"time": "ts"}, {"row_id": "id"}])
def test_compressed_file_without_rows_has_every_column(keys):
    Path("logs").mkdir()
    Path("logs/0.json.gz").write_bytes(gzip.compress(b""))
    rows = generate_timed_rows(0).assign(id=range(1500))
    rows.to_json("logs/1.json.gz", orient="records", lines=True, date_format="iso")
    model = export_model("model", {"train": "logs", **DATA} | keys)
    assert model.description.summary.row_count == len(rows)


def test_catalog_table_on_the_local_disk_needs_no_platform(monkeypatch):
    catalogs = pytest.importorskip("pyiceberg.catalog.sql")
    from scatterfit.data.sources import iceberg

    directory = Path.cwd()
    catalog = catalogs.SqlCatalog(
        "local", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}/warehouse"
    )
    monkeypatch.setattr(iceberg, "load_catalog", lambda _: catalog)
    catalog.create_namespace("ads")
    rows = generate_rows(500, 1)
    table = pa.table(rows)
    catalog.create_table("ads.clicks", table.schema).append(table)
    model = export_model("model")
    url = "iceberg://local/ads.clicks"
    assert not Path(".scatterfit").exists()
    check_metrics(scatterfit.evaluate(model, url).metrics, rows.label, model.predict(url))


def test_unused_derived_segment_keeps_the_check_for_lost_spellings():
    rows = generate_rows(1500)
    rows.assign(region=["NA" if ad % 2 else "EU" for ad in rows.ad]).to_csv("rows", index=False)
    derived = {"area": "coalesce(region, 'unknown')", "is_costly": "price > 50"}
    model = export_model("model", {"train": "rows", "categorical": ["area"], "derived": derived})
    with pytest.raises(InvalidInputError, match="keep_default_na"):
        scatterfit.evaluate(model, pd.read_csv("rows"), segments=["is_costly"])


def test_unused_derived_segment_reads_a_column_of_dicts():
    rows = generate_rows(1500)
    rows["device"] = [{"country": site} for site in rows.site]
    model = export_model("model", {"train": rows, "derived": {"country": "device['country']"}})
    for source in (rows, rows.to_dict("records")):
        segments = scatterfit.evaluate(model, source, segments=["country"]).segment_metrics
        assert {item.value: item.row_count for item in segments} == dict(rows.site.value_counts())


@pytest.mark.parametrize("name", ["position", "page.position"])
def test_labelled_dicts_have_a_serving_value_only_if_all_lack_its_key(name):
    rows = generate_rows(1500)
    bare_records = rows.to_dict("records")
    member = {"position": 2} if name == "position" else {"page": {"position": 2}}
    records = [row | (member if row["ad"] % 2 else {}) for row in bare_records]
    Path("rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in records))
    data = {"train": "rows.jsonl", "categorical": [name], "serving_values": {name: 2}}
    model = export_model("model", data)
    for source, positions in (
        (records, [2 if ad % 2 else None for ad in rows.ad]),
        (bare_records, 2),
    ):
        expected = model.predict({"price": rows.price, name: positions})
        check_metrics(scatterfit.evaluate(model, source).metrics, rows.label, expected)


def test_label_cutoff_may_be_a_date_or_a_timestamp():
    rows = generate_timed_rows(1)
    model = export_model("model", {"train": rows} | DELAY)
    for cutoff in (
        datetime.date(2026, 3, 3),
        datetime.datetime.fromisoformat("2026-03-03T02:00+02:00"),
        pd.Timestamp(CUTOFF),
    ):
        result = scatterfit.evaluate(model, rows, label_cutoff=cutoff)
        assert result.row_count == (rows.ts <= "2026-03-02").sum()


def test_integer_segments_with_nulls_have_their_names_in_a_pandas_frame():
    rows = generate_rows(1500).assign(slot=[0, 10, None] * 500, bid=[0.5, 2, -3] * 500)
    result = scatterfit.evaluate(export_model("model"), rows, segments=["slot", "bid"])
    assert {item.value for item in result.segment_metrics} == {
        "0",
        "10",
        None,
        "0.5",
        "2",
        "-3",
    }


def export_stream_model(rows, events, **keys):
    data = streams.create_data(streams.split_streams(rows)[0], {"clicked": events})
    data["events"]["clicked"] |= keys
    job = {"date": datetime.date(2026, 3, 9), "data": data, "training": {"tune": False}}
    scatterfit.train_reference(job | {"model": {"parameter_count": 8000}}, "model")
    return scatterfit.load_model("model")


@pytest.mark.parametrize(
    ("keys", "name"),
    [
        ({"format": "jsonl"}, "json"),
        ({"format": "parquet"}, "parquet"),
        ({"delimiter": ";", "column_names": ["id", "ts"], "quoting": "none"}, "headerless"),
    ],
)
def test_events_may_have_any_format(keys, name):
    rows = streams.generate_rows(3000)
    impressions, events = streams.split_streams(rows)
    clicks = events["clicked"]
    clicks.to_json("json", orient="records", lines=True, date_format="iso")
    clicks.to_parquet("parquet")
    clicks.to_csv("headerless", sep=";", header=False, index=False)
    write_quoted_rows(clicks[["ts", "id"]], "csv")
    model = export_stream_model(rows, name, **keys)
    for path in (name, "json", "parquet", "csv"):
        result = scatterfit.evaluate(model, impressions, events={"clicked": path})
        assert result.positive_count == rows.clicked[: result.row_count].sum() > 700


@pytest.mark.parametrize(
    "keys",
    [
        {"filter": "ts < '{date}' AND kind = ANY(['click']) AND ts > '2020-01-01'"},
        {"filter": "kind = 'click' AND day < {date:%Y%m%d}"},
        {"filter": "is_known AND kind = 'click'", "derived": {"is_known": "ts < '{date}'"}},
        {"filter": "kind = 'click' AND (ts < '{date}' OR ts IS NULL)"},
        {"filter": "is_click", "derived": {"is_click": "kind = 'click' AND ts < '{date}'"}},
        {"filter": "(kind = 'click' AND ts < '{date}') OR (kind = 'tap' AND ts < '{date}')"},
    ],
)
def test_later_rows_are_evaluated_without_the_dated_conditions_on_events(keys):
    rows = streams.generate_rows(6000)
    clicks = streams.split_streams(rows)[1]["clicked"].assign(kind="click")
    events = pd.concat([clicks, rows[["id", "ts"]].assign(kind="view")]).sort_values("ts")
    events.assign(day=events.ts.dt.strftime("%Y%m%d").astype(int)).to_parquet("events")
    model = export_stream_model(rows[rows.ts < "2026-03-09"], "events", **keys)
    rows = rows[rows.ts.between("2026-03-10", "2026-03-14")]
    evaluate = partial(scatterfit.evaluate, model, rows, events={"clicked": "events"})
    check_metrics(evaluate(apply_filter=False).metrics, rows.clicked, model.predict(rows))
    with pytest.raises(InvalidInputError, match="--no-filter"):
        evaluate()


@pytest.mark.parametrize(
    "condition",
    [
        "CASE WHEN kind = 'click' THEN ts < '{date}' END",
        "kind = 'click' OR ts < '{date}'",
        "NOT (kind = 'view' OR ts >= '{date}')",
    ],
)
def test_inseparable_dated_condition_on_events_is_not_ignored(condition):
    rows = streams.generate_rows(3000)
    streams.split_streams(rows)[1]["clicked"].assign(kind="click").to_parquet("events")
    model = export_stream_model(rows[rows.ts < "2026-03-09"], "events", filter=condition)
    with pytest.raises(scatterfit.InvalidJobError, match="cannot separate"):
        scatterfit.evaluate(model, rows, events={"clicked": "events"}, apply_filter=False)
    assert scatterfit.evaluate(model, rows, apply_filter=False).row_count == len(rows)
