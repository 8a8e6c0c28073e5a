"""`init` prints a job that trains."""

import tomllib
from pathlib import Path

import deltalake
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from tests.jobs import run_command, run_json_command, write_job

ODD_NAME = 'a "b"\x1b # c'
WRITERS = {
    "rows.csv.gz": lambda rows, path: rows.to_csv(path, sep=";", lineterminator="\r\n"),
    "rows.jsonl": lambda rows, path: rows.to_json(
        path, orient="records", lines=True, date_format="iso"
    ),
    "rows.parquet": lambda rows, path: rows.to_parquet(path, partition_cols=["site"]),
    "table": lambda rows, path: deltalake.write_deltalake(path, rows, partition_by=["site"]),
}


def generate_rows(row_count=2000):
    random = np.random.default_rng(0)
    rows = pd.DataFrame(random.integers(0, 9, (row_count, 2)), columns=["adId", "visit_count"])
    return rows.assign(
        impression_id=range(row_count),
        seen_at=pd.date_range("2026-03-01", periods=row_count, freq="s", unit="us"),
        price=random.random(row_count),
        site=random.choice(["a", "b"], row_count),
        Clicked=(random.random(row_count) < 0.1 + 0.5 * (rows.adId % 2)).astype(int),
    )


@pytest.mark.parametrize("name", WRITERS)
def test_job_has_the_features_and_learns(name):
    rows = generate_rows()
    expected = {"adId", "site"}
    if "csv" not in name:
        rows = rows.assign(device=[{"os": "x"}] * 2000, tags=[[1, 2]] * 2000, grid=[[[1]]] * 2000)
        rows = rows.assign(embedding=[[0.25, -0.5]] * 2000)
        expected |= {"device.os", "tags"}
    WRITERS[name](rows, name)
    job = tomllib.loads(text := scatterfit.init(name, "clicked"))
    assert job["data"]["numeric"] == ["visit_count", "price"]
    assert set(job["data"]["categorical"]) == expected
    assert "'seen_at'" in text and job["data"]["row_id"] == "impression_id"
    assert scatterfit.train_reference(job).metrics.auc > 0.7


@pytest.mark.parametrize("name", WRITERS)
def test_serialized_lists_are_left_out(name):
    rows = generate_rows()
    rows["tags"] = [str(["a", "b", "c"][: count % 4]) for count in rows.visit_count]
    rows["ids"] = [f"{{{ad},7}}" if ad else None for ad in rows.adId]
    rows["title"] = [f"[sale] {ad}" if ad else "[1, 2]" for ad in rows.adId]
    expected = {"adId", "site", "title"}
    if "csv" not in name:
        rows["user"] = [{"country": "a", "tags": tags} for tags in rows.tags]
        expected.add("user.country")
    WRITERS[name](rows, name)
    job = tomllib.loads(text := scatterfit.init(name, "clicked"))
    assert set(job["data"]["categorical"]) == expected
    assert "serialized lists (split them in data.derived): 'tags', 'ids'" in text
    assert scatterfit.train_reference(job | {"training": {"tune": False}}).metrics.auc > 0.7


@pytest.mark.parametrize("text", ["n/a", "#N/A", "<NA>", "inf", "-Infinity"])
def test_numbers_with_a_null_marker_or_infinity_are_numeric(text):
    rows = generate_rows()
    rows.assign(price=[text, *rows.price[1:]]).to_csv("rows.csv", index=False)
    job = tomllib.loads(scatterfit.init("rows.csv", "clicked"))
    assert job["data"]["numeric"] == ["visit_count", "price"]
    assert scatterfit.train_reference(job | {"training": {"tune": False}}).metrics.auc > 0.7


def test_printed_job_trains_on_workers(tmp_path):
    generate_rows().rename(columns={"adId": ODD_NAME}).to_csv(tmp_path / "a.csv", index=False)
    text = run_command(tmp_path, "init", "a.csv", "--label", "Clicked").stdout
    (tmp_path / "job.toml").write_text(text)
    assert run_json_command(tmp_path, "train", "job.toml")["metrics"]["auc"] > 0.7


def test_criteo_text_needs_no_columns(tmp_path):
    write_job(tmp_path)
    assert scatterfit.train_reference(
        tomllib.loads(scatterfit.init(tmp_path / "train.tsv"))
    ).metrics


@pytest.mark.parametrize(
    "text", ["", "\n", "a,b\n1,2\n", "label\n1\n", "1,2\n", '{"a":' * 500, "\0\1", '"a\n' * 9]
)
def test_input_without_the_label_or_a_feature_is_refused(text):
    Path("rows").write_text(text)
    with pytest.raises(InvalidInputError, match="rows"):
        scatterfit.init("rows")


def train_printed_job(source):
    """Return the `[data]` table that `init` prints, after a check that its model learns."""
    job = tomllib.loads(scatterfit.init(source, "clicked"))
    assert scatterfit.train_reference(job | {"training": {"tune": False}}).metrics.auc > 0.7
    return job["data"]


WHOLE_FLOATS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a quantity")


@pytest.mark.parametrize("name", [pytest.param("rows.csv.gz", marks=WHOLE_FLOATS), "rows.parquet"])
def test_roles_of_integers_do_not_depend_on_their_stored_type(name):
    rows = generate_rows().rename(columns={"adId": "CAMPAIGN"})
    for column in ("CAMPAIGN", "visit_count"):
        rows[column] = rows[column].mask(rows.index == 7)
        if "parquet" in name:
            rows[column] = rows[column].astype(pd.ArrowDtype(pa.decimal128(38, 0)))
    rows["level"] = rows.index % 5 * 1.0
    rows["discount"] = (rows.level / 2).mask(rows.index == 7)
    WRITERS[name](rows, name)
    data = train_printed_job(name)
    assert data["numeric"] == ["visit_count", "price", "level", "discount"]
    assert set(data["categorical"]) == {"CAMPAIGN", "site"}


@pytest.mark.parametrize("name", ["rows.csv.gz", "rows.jsonl", "rows.parquet"])
@pytest.mark.parametrize("lacking_index", [None, 0, 18])
def test_column_that_a_file_lacks_is_optional(name, lacking_index):
    Path("logs").mkdir()
    Path("logs/empty.csv").touch()
    Path("logs/a-frame.csv").write_text('""\n')
    rows = generate_rows().assign(coupon="spring")
    for index in range(20):
        part = rows[100 * index : 100 * index + (100 if index == 19 else 80)]
        part = part.drop(columns="coupon") if index == lacking_index else part
        path = f"logs/part-{index:02}-{name}"
        part.to_parquet(path) if "parquet" in name else WRITERS[name](part, path)
    data = train_printed_job("logs")
    assert "coupon" in data["categorical"]
    assert data.get("optional_columns") == (None if lacking_index is None else ["coupon"])


@pytest.mark.parametrize("name", ["rows.csv.gz", "rows.jsonl", "rows.parquet"])
def test_columns_that_differ_in_letter_case_are_distinct(name):
    rows = generate_rows().rename(columns={"Clicked": "clicked"})
    WRITERS[name](rows.assign(Clicked=rows.index % 2, ADID=rows.index % 3), name)
    data = train_printed_job(name)
    assert data["label"] == "clicked"
    assert {"adId", "ADID"} <= set(data["categorical"])
    assert "after the impression: 'Clicked'" in scatterfit.init(name, "clicked")
    with pytest.raises(InvalidInputError, match="2 columns are named 'CLICKED'"):
        scatterfit.init(name, "CLICKED")


@pytest.mark.parametrize("is_table", [False, True])
@pytest.mark.parametrize(
    ("key", "value", "is_feature"),
    [
        ("ingestion_date", "2026-03-01", False),
        ("date_key", "20260301", False),
        ("p", "2026-03-01", False),
        ("campaign", "20260301", True),
        ("release", "2026.03", True),
        ("load_hour", "07", True),
    ],
)
def test_date_partition_is_left_out(key, value, is_feature, is_table):
    rows = generate_rows().assign(**{key: value})
    if is_table:
        deltalake.write_deltalake("logs", rows, partition_by=[key])
    else:
        rows.to_parquet("logs", partition_cols=[key])
    data = tomllib.loads(scatterfit.init("logs", "clicked"))["data"]
    assert (key in data["categorical"]) == is_feature


def test_weights_and_integer_times_are_left_out():
    rows = generate_rows()
    rows = rows.assign(sample_weight=10.0 - 9 * rows.Clicked, createdAt=1_772_323_200 + rows.index)
    rows.assign(item_weight=rows.price, seat=rows.adId).to_csv("rows.csv", index=False)
    data = tomllib.loads(text := scatterfit.init("rows.csv", "clicked"))["data"]
    assert data["numeric"] == ["visit_count", "price", "item_weight"]
    assert data["categorical"] == ["adId", "site", "seat"]
    assert "'sample_weight'" in text and "'createdAt'" in text


def test_variants_of_the_job_hold_out_the_same_rows():
    generate_rows().rename(columns={"impression_id": "rowUuid"}).to_json(
        "rows.jsonl", orient="records", lines=True
    )
    job = tomllib.loads(scatterfit.init("rows.jsonl", "clicked")) | {"training": {"tune": False}}
    assert job["data"]["row_id"] == "rowUuid"
    first, second = (
        scatterfit.train_reference(job | {"data": job["data"] | keys})
        for keys in ({}, {"numeric": []})
    )
    assert (first.row_count, first.positive_count) == (second.row_count, second.positive_count)


@pytest.mark.parametrize(
    ("columns", "expected"),
    [
        ({"request_id": np.arange(2000)}, "request_id"),
        ({"request_id": np.arange(2000) // 4}, None),
        ({"request_id": np.arange(2000), "id": np.arange(2000)}, "id"),
        ({"id": np.arange(2000) % 1000}, None),  # Each file numbers its own rows.
        ({"id": np.arange(2000) % 50, "auction_id": np.arange(2000)}, "auction_id"),
        ({"row_id": np.maximum(np.arange(2000), 100)}, None),  # A placeholder.
        ({"row_id": [None, None, *map(str, range(1998))]}, "row_id"),
        ({"__index_level_0__": np.arange(2000)}, None),
    ],
)
def test_row_id_is_set_only_if_it_drops_nothing_but_copies(columns, expected):
    rows = generate_rows().drop(columns="impression_id").assign(**columns)
    Path("logs").mkdir()
    rows[:1000].to_csv("logs/first.csv", index=False)
    rows[900:].to_csv("logs/second.csv", index=False)
    text = scatterfit.init("logs", "clicked")
    assert tomllib.loads(text)["data"].get("row_id") == expected
    assert ("Without data.row_id" in text) == (expected is None)


@pytest.mark.parametrize("name", ["request_id", "id", "event_id"])
def test_id_that_rows_may_share_is_not_trusted_beyond_the_sample(name, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 1000)
    generate_rows().rename(columns={"impression_id": name}).to_csv("rows", index=False)
    assert "row_id" not in tomllib.loads(scatterfit.init("rows", "clicked"))["data"]


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize("kind", ["counter", "text counter", "random", "random text"])
def test_counter_is_not_trusted_beyond_the_sample(kind, suffix, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 1000)
    rows = generate_rows()
    ids = np.random.default_rng(0).integers(2**62, size=len(rows))
    ids = rows.index if "counter" in kind else ids
    rows["impression_id"] = [f"imp-{value:08x}" for value in ids] if "text" in kind else ids
    getattr(rows, f"to_{suffix}")("rows", index=False)
    data = tomllib.loads(scatterfit.init("rows", "clicked"))["data"]
    assert data.get("row_id") == (None if "counter" in kind else "impression_id")
    assert "derived" not in data


def test_counts_are_numeric_and_outcomes_are_left_out():
    rows = generate_rows()
    counts = dict.fromkeys(["user_clicks_7d", "itemViews", "days_since_visit"], rows.adId)
    rows = rows.assign(**counts, is_purchased=0, orders_region=rows.adId)
    rows["stay_ms"] = rows.price.where(rows.Clicked == 1)
    rows["is_rare"] = rows.index == rows.Clicked.argmax()
    rows.to_parquet("rows.parquet")
    data = tomllib.loads(text := scatterfit.init("rows.parquet", "clicked"))["data"]
    assert data["numeric"] == ["visit_count", "price", *counts]
    assert data["categorical"] == ["adId", "site", "orders_region", "is_rare"]
    assert "after the impression: 'is_purchased', 'stay_ms'" in text


def write_streams():
    """Write four days of impressions, clicks and orders. Return the number of each event."""
    rows = generate_rows(4000).assign(request_id=np.arange(4000) // 2)
    rows["event_time"] = pd.date_range("2026-03-01", "2026-03-05", 4000, unit="us")
    rows.drop(columns="Clicked").to_parquet("impressions.parquet")
    clicks = rows.loc[rows.Clicked == 1, ["request_id", "impression_id", "event_time"]]
    clicks.rename(columns={"event_time": "clicked_at"}).to_csv("clicks.csv", index=False)
    clicks[::2].to_parquet("orders.parquet")
    return len(clicks), len(clicks[::2])


def test_job_from_raw_streams_trains_on_their_events():
    click_count, order_count = write_streams()
    options = ["--events", "clicked=clicks.csv", "--events", "ordered=orders.parquet"]
    job = tomllib.loads(run_command(Path.cwd(), "init", "impressions.parquet", *options).stdout)
    assert (job["data"]["row_id"], job["data"]["time"]) == ("impression_id", "event_time")
    del job["data"]["holdout_fraction"]
    labels = scatterfit.train_reference(job | {"training": {"tune": False}}).labels
    assert {name: label.positive_count for name, label in labels.items()} == {
        "clicked": click_count,
        "ordered": order_count,
    }


TIMES = pd.date_range("2026-03-01", "2026-03-02", 2000, unit="us")


@pytest.mark.parametrize(
    ("columns", "expected"),
    [
        ({"shown_at": TIMES.strftime("%Y-%m-%dT%H:%M:%SZ")}, "shown_at"),
        ({"shown_at": TIMES.astype("int64")}, None),
        ({"timestamp_us": TIMES.astype("int64")}, None),
        ({"registered_at": TIMES, "shown_at": TIMES}, None),
        ({"registered_at": TIMES, "event_time": TIMES}, "event_time"),
    ],
)
def test_time_of_a_join_is_never_a_date_or_one_of_several_columns(columns, expected):
    write_streams()
    Path("rows/dt=2026-03-01").mkdir(parents=True)
    rows = generate_rows(len(TIMES)).drop(columns=["Clicked", "seen_at"]).assign(**columns)
    rows.to_parquet("rows/dt=2026-03-01/part.parquet")
    text = scatterfit.init("rows", events={"clicked": "clicks.csv"})
    data = tomllib.loads(text)["data"]
    assert data.get("time") == expected
    assert ("# Set 'data.time'" in text) == (expected is None)
    assert not columns.keys() & {*data["categorical"], *data["numeric"]}


def test_streams_that_cannot_be_joined_are_refused():
    write_streams()
    with pytest.raises(InvalidInputError, match="--events LABEL=INPUT"):
        scatterfit.init("impressions.parquet")
    with pytest.raises(InvalidInputError, match="also selects the events"):
        scatterfit.init("*.parquet", events={"ordered": "orders.parquet"})
    Path("other.csv").write_text("token,time\n1,2026-03-01\n")
    with pytest.raises(InvalidInputError, match="share no column"):
        scatterfit.init("impressions.parquet", events={"clicked": "other.csv"})


def test_stream_keeps_its_spelling_of_the_key_and_a_label_column_shows_outcomes():
    rows = generate_rows(4000).assign(ts=pd.date_range("2026-03-01", "2026-03-05", 4000, unit="s"))
    rows.assign(stay_ms=rows.price * rows.Clicked).to_parquet("rows")
    orders = rows.loc[rows.Clicked == 1, ["impression_id", "ts"]]
    orders.rename(columns=str.upper).to_json(
        "orders", orient="records", lines=True, date_format="iso"
    )
    job = tomllib.loads(scatterfit.init("rows", "clicked", events={"ordered": "orders"}))
    assert job["data"]["events"]["ordered"]["key"] == "IMPRESSION_ID"
    assert "stay_ms" not in job["data"]["numeric"]


def write_lookup_inputs():
    rows = generate_rows().assign(user_id=np.arange(2000) % 50)
    rows.to_parquet("rows.parquet")
    ads = pd.DataFrame({"id": range(9), "brand": list("abcabcabc"), "price": np.arange(9) / 2})
    ads.assign(created_at=pd.Timestamp("2026-01-01")).to_csv("ads.csv", index=False)
    times = pd.to_datetime(["2026-02-01"] * 50 + ["2026-03-01 00:10"] * 50, format="ISO8601")
    users = pd.DataFrame({"user_id": np.arange(100) % 50, "tier": np.arange(100) % 3})
    users.assign(updated_at=times).to_parquet("users.parquet")


def test_job_joins_lookup_tables():
    write_lookup_inputs()
    tables = {"ads": "ads.csv", "profile": "users.parquet"}
    text = scatterfit.init("rows.parquet", "clicked", lookups=tables)
    data = (job := tomllib.loads(text))["data"]
    assert data["lookups"]["ads"]["keys"] == {"adId": "id"}
    assert data["lookups"]["profile"]["keys"] == {"user_id": "user_id"}
    assert "time" not in data["lookups"]["ads"]
    assert (data["time"], data["lookups"]["profile"]["time"]) == ("seen_at", "updated_at")
    assert data["categorical"][-2:] == ["ads.brand", "profile.tier"]
    assert data["numeric"][-1] == "ads.price"
    assert "'ads.created_at'" in text
    assert {lookup.match_rate for lookup in scatterfit.train_reference(job).lookups.values()} == {1}


def test_lookup_without_an_evident_key_is_refused():
    write_lookup_inputs()
    with pytest.raises(InvalidInputError, match=r"ads\.csv: .* data\.lookups\.offer\.keys"):
        scatterfit.init("rows.parquet", "clicked", lookups={"offer": "ads.csv"})
