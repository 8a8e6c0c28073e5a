"""The order of the files and their division change neither the types nor the labels."""

import asyncio
import datetime
import json
import random
from pathlib import Path

import duckdb
import pandas as pd
import pytest

import scatterfit
from scatterfit.preparation.join import creation
from scatterfit.service.submission.inputs import inspect_inputs
from tests.data.expressions.test_format_independence import create_job, read_hashed_rows
from tests.streams import create_data, generate_rows, split_streams


def write_files(directory, frame, file_count):
    Path(directory).mkdir()
    size = -(-len(frame) // file_count)
    for index in range(file_count):
        part = frame[index * size : (index + 1) * size]
        part.to_csv(f"{directory}/{index:03}.csv", index=False)
    return directory


def write_json_files(parts):
    Path("logs").mkdir()
    for index, rows in enumerate(parts):
        Path(f"logs/{index}.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))


def generate_orders(first_id, items):
    return [{"label": i % 2, "id": first_id + i, "items": items} for i in range(100)]


@pytest.mark.parametrize("empty_index", range(3))
@pytest.mark.parametrize("condition", ["lower(source) = 'ads'", "source LIKE 'A%'"])
def test_column_of_only_nan_in_one_file_has_the_type_of_the_others(empty_index, condition):
    Path("logs").mkdir()
    for index in range(3):
        sources = [float("nan")] * 4 if index == empty_index else ["Ads", "Ads", "mail", None]
        frame = pd.DataFrame({"label": [0, 1] * 2, "id": range(4), "source": sources})
        frame.to_parquet(f"logs/{index}.parquet")
    assert len(read_hashed_rows(create_job("logs", [], filter=condition))) == 4


@pytest.mark.parametrize("empty_index", range(3))
@pytest.mark.parametrize("empty_items", [[{"name": "a"}], [{"name": "a", "discount": None}], []])
def test_json_member_without_a_value_in_one_file_is_compared_as_a_number(empty_index, empty_items):
    items = [{"name": "a", "discount": 9}, {"name": "b", "discount": 25}]
    write_json_files(
        generate_orders(100 * index, empty_items if index == empty_index else items)
        for index in range(3)
    )
    condition = "list_max(list_transform(items, lambda x: x.discount)) = 25"
    assert len(read_hashed_rows(create_job("logs", [], filter=condition))) == 200


def test_json_member_without_a_value_in_the_base_is_a_number_in_the_warm_start():
    derived = {"best": "list_max(list_transform(items, lambda x: x.discount))"}
    items = [{"discount": 9}, {"discount": 25}]
    write_json_files([generate_orders(0, [{"discount": None}]), generate_orders(100, items)])
    base = asyncio.run(inspect_inputs(create_job("logs/0.jsonl", derived, derived=derived), None))
    job = create_job("logs/1.jsonl", derived, derived=derived, filter="best = 25")
    assert asyncio.run(inspect_inputs(job, None, base.train.config)).train.summary.row_count == 100


def write_times(separator):
    times = [datetime.datetime(2026, 3, 6) + datetime.timedelta(hours=i) for i in range(72)]
    lines = [f"{i % 2},{i},{time.isoformat(separator)}\n" for i, time in enumerate(times)]
    Path("logs.csv").write_text("label,id,time\n" + "".join(lines))


@pytest.mark.parametrize(
    ("separator", "condition"),
    [
        (" ", "time < '2026-03-07T12'"),
        ("T", "time < '2026-03-07 12'"),
        (" ", "time < '2026-13-03'"),
        (" ", "time <> '2026-02-30'"),
        (" ", "time < '2026-03-07T12:00' AND left(time, 4) = '2026'"),
    ],
)
def test_time_literal_is_not_compared_as_a_string_with_another_result(separator, condition):
    write_times(separator)
    with pytest.raises(scatterfit.InvalidInputError, match=r"data\.filter"):
        read_hashed_rows(create_job("logs.csv", [], filter=condition))


@pytest.mark.parametrize(
    ("condition", "row_count"),
    [("time < '2026-03-07T12:00'", 36), ("time < '2026-03-07 12'", 36), ("time >= '2026-03'", 72)],
)
def test_valid_time_literal_or_start_of_a_time_selects_its_rows(condition, row_count):
    write_times(" ")
    assert len(read_hashed_rows(create_job("logs.csv", [], filter=condition))) == row_count


@pytest.mark.parametrize("seed", range(3))
def test_join_labels_the_rows_that_duckdb_selects_whichever_file_shows_the_type(seed):
    rng = random.Random(seed)
    rows = generate_rows(6000, day_count=2, seed=seed).drop(columns="converted")
    rows["request"] = [f"{rng.randrange(10**11, 10**12)}" for _ in range(len(rows))]
    rows["publisher"] = rng.choices(["13", "14"], k=len(rows))
    start = rng.randrange(1000, 5000)
    rows.loc[start : start + 60, "request"] = "0" + rows.request[start : start + 61].str[1:]
    rows.loc[start + 200 : start + 260, "publisher"] = rng.choice(["013", "x13"])
    impressions, events = split_streams(rows.assign(converted=False))
    clicks = events["clicked"].merge(rows[["id", "request"]]).drop(columns="id")
    derived = {"id": "request || '-0'"}
    data = create_data(
        write_files("impressions", impressions.drop(columns="id"), 40),
        {"clicked": write_files("clicks", clicks, 40)},
        derived=derived,
        filter="publisher <> '13'",
        label_cutoff="2026-04-01",
    )
    data["events"]["clicked"]["derived"] = derived
    job = {"data": data, "model": {"parameter_count": 10_000}, "training": {"tune": False}}
    result = scatterfit.train_reference(job)
    expected = duckdb.sql("SELECT count(), count_if(clicked) FROM rows WHERE publisher <> '13'")
    assert [(result.row_count, result.labels["clicked"].positive_count)] == expected.fetchall()


@pytest.mark.parametrize("wider_name", ["train", "holdout"])
def test_join_and_training_filter_alike_if_only_one_sample_shows_the_type(wider_name, monkeypatch):
    rows = generate_rows(4000, day_count=2).assign(converted=False, publisher="13")
    start = 3500 if wider_name == "holdout" else 1500
    rows.loc[start : start + 199, "publisher"] = "013"
    impressions, events = split_streams(rows)
    if wider_name == "train":  # As if the join's sample had missed those rows.
        sample_types = creation.sample_types
        monkeypatch.setattr(
            creation, "sample_types", lambda files, *others: sample_types(files[:1], *others)
        )
    data = create_data(
        write_files("train", impressions.loc[:2999], 3),
        {"clicked": events["clicked"]},
        holdout=write_files("holdout", impressions.loc[3000:], 1),
        filter="publisher = '13'",
        segments=["site"],
        label_cutoff="2026-04-01",
    )
    job = {"data": data, "model": {"parameter_count": 10_000}, "training": {"tune": False}}
    result = scatterfit.train_reference(job)
    kept = rows[rows.publisher == "13"]
    assert result.labels["clicked"].positive_count == kept.loc[:2999].clicked.sum()
    assert result.labels["clicked"].unmatched_event_count == rows.clicked.sum() - kept.clicked.sum()
    assert sum(part.row_count for part in result.segment_metrics) == len(kept.loc[3000:])
