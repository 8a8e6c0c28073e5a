"""Values that a job does not read, and other notations of those that it reads, refuse nothing."""

import json
from datetime import datetime
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from tests.service.serving.logs import export_model, generate_rows


def write_json_lines(records, path="rows.jsonl"):
    Path(path).write_text("".join(json.dumps(record, default=str) + "\n" for record in records))
    return path


def train_model(source, names, **keys):
    return export_model("model", {"train": source, "numeric": [], "categorical": names} | keys)


@pytest.mark.parametrize("keys", [{}, {"filter": "ad > 1"}])
@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
def test_csv_file_of_a_frame_without_columns_is_empty(keys, line_end):
    generate_rows(300).to_csv("1.csv")
    expected = train_model("1.csv", ["ad"], **keys).predict("1.csv")
    for path in ("0.csv", "2.csv"):
        pd.DataFrame([]).to_csv(path, lineterminator=line_end)
    model = train_model("?.csv", ["ad"], **keys)
    np.testing.assert_allclose(model.predict("?.csv"), expected, rtol=1e-5)


@pytest.mark.parametrize(
    ("expression", "is_refused"),
    [
        ("items[1].id", False),
        ("len([x for x in items if x.time < '2026-03-01 02:30:00'])", False),
        ("list_max([x.time for x in items]) = items[1].time", False),
        ("items[1].time", True),
        ("items[1].time[12:13]", True),
        ("items[1].time >= '2026-03' AND items[1].id > 1", True),
        ("[contains(x.time, '02:') for x in items][1]", True),
        ("items[1].id + minute(items[1].time)", False),
        ("list_sort(items)[1].id", True),
        ("concat(items[1].id, to_json(items[1]))", True),
    ],
)
def test_time_in_a_json_object_may_be_a_timestamp_in_rows_to_score(expression, is_refused):
    items = [{"time": datetime(2026, 3, 1, index % 5), "id": index % 4} for index in range(301)]
    records = [{"label": items[i]["id"] % 2, "items": items[i : i + 2]} for i in range(300)]
    model = train_model(write_json_lines(records), ["x"], derived={"x": expression})
    expected = model.predict("rows.jsonl")
    assert len(set(expected)) > 1
    table = pa.Table.from_pylist(records)
    pq.write_table(table, "rows.parquet")
    for source in (table, pl.from_arrow(table), "rows.parquet"):
        if is_refused:
            with pytest.raises(InvalidInputError, match="it has the type timestamp"):
                model.predict(source)
        else:
            np.testing.assert_array_equal(model.predict(source), expected)


@pytest.mark.parametrize("names", [[], ["params.key", "params.value.id"]])
@pytest.mark.parametrize("keys", [{}, {"serving_values": {"params.slot.id": 1}}])
def test_list_of_entries_is_a_map_in_json_lines_too(names, keys):
    def create_entries(index):
        values = {"ad": {"id": index % 3}, "slot": {"id": index % 4}, "a.b": {"id": index % 2}}
        values = values | {"slot": None} if index % 7 == 0 else values
        entries = [{"key": key, "value": value} for key, value in values.items()]
        return entries[: index % 5] if index % 11 else None

    records = [{"label": index % 3 % 2, "params": create_entries(index)} for index in range(300)]
    pq.write_table(pa.Table.from_pylist(records), "rows.parquet")
    names = ["params.ad.id", "params.slot.id", "params.a.b.id", *names]
    model = train_model("rows.parquet", names, **keys)
    expected = model.predict("rows.parquet")
    assert len(set(expected)) > 20
    np.testing.assert_array_equal(model.predict(write_json_lines(records)), expected)
    for source in (records, pa.Table.from_pylist(records), pd.read_parquet("rows.parquet")):
        np.testing.assert_array_equal(model.predict(source), expected)
    for index, record in enumerate(records[:15]):
        assert model.predict(write_json_lines([record])) == expected[index]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("data.position", {"x": 3}),
        ("data.position", [{"x": 3}]),
        ("data.position", [3, 5]),
        ("position", {"x": 3}),
        ("position", [3, 5]),
        ("slot", {"x": 3}),
        ("slot", [3, 5]),
        ("length", [3, 5]),
    ],
)
def test_events_that_the_filter_drops_may_have_any_value(name, value):
    def create_records(value):
        for index in range(300):
            event, position = ("view", 10 ** (index % 4)) if index % 5 else ("click", value)
            members = {"position": position}
            yield {"event": event, "label": index % 4 // 3, "data": members} | members

    keys = {
        "derived": {"slot": "data.position % 7", "length": "len(position)"},
        "filter": "event = 'view'",
    }
    requests = list(create_records(None))
    expected = train_model(write_json_lines(requests), [name], **keys).predict(requests)
    model = train_model(write_json_lines(create_records(value)), [name], **keys)
    is_view = [request["event"] == "view" for request in requests]  # A null list has no weight.
    np.testing.assert_allclose(model.predict(requests)[is_view], expected[is_view], rtol=1e-5)
    assert scatterfit.evaluate(model, "rows.jsonl").row_count == 240
    if name.endswith("position") and value == [3, 5]:
        assert len(model.predict("rows.jsonl")) == 300
    if name != "slot" and value != [3, 5]:
        with pytest.raises(InvalidInputError, match="has a JSON object"):
            train_model("rows.jsonl", [name], filter="event <> 'purchase'")


@pytest.mark.parametrize("dropped_name", ["0.jsonl", "2.jsonl"])
def test_file_of_dropped_events_may_have_lists_under_the_input_of_an_expression(dropped_name):
    write_json_lines([{"event": "click", "label": 0, "position": [3, 5]}] * 50, dropped_name)
    write_json_lines(
        [{"event": "view", "label": i % 2, "position": i} for i in range(300)], "1.jsonl"
    )
    model = train_model("?.jsonl", ["x"], derived={"x": "position % 2"}, filter="event = 'view'")
    first, second, third = model.predict("1.jsonl")[:3]
    assert first == third < second


def test_input_of_an_expression_is_a_list_if_the_kept_rows_have_no_value():
    tags = [["a", "b"], None]
    records = [{"id": i, "label": i // 2 % 2, "tags": tags[i % 2]} for i in range(300)]
    source = write_json_lines(records)
    model = train_model(source, ["x"], derived={"x": "tags[1]"}, filter="id % 2 = 1")
    assert len(model.predict(source)) == 300


@pytest.mark.parametrize("source", ["rows.jsonl", "rows.parquet"])
def test_field_below_the_value_of_entries_is_a_list(source):
    entries = [{"key": "ad", "value": {"id": index % 4}} for index in range(301)]
    records = [{"label": index % 2, "params": entries[index : index + 2]} for index in range(300)]
    pq.write_table(pa.Table.from_pylist(records), "rows.parquet")
    write_json_lines(records)
    model = train_model(source, ["params.value.id"])
    expected = model.predict({"params.value.id": [[i % 4, (i + 1) % 4] for i in range(300)]})
    assert len(set(expected)) == 4
    for rows in ("rows.jsonl", "rows.parquet", records, pl.read_parquet("rows.parquet")):
        np.testing.assert_array_equal(model.predict(rows), expected)


def test_serving_value_does_not_replace_a_json_key_in_another_letter_case():
    records = [{"label": index % 2, "Page": {"Position": index % 4}} for index in range(300)]
    keys = {"serving_values": {"page.position": 1}}
    model = train_model(pd.DataFrame(records), ["page.position"], **keys)
    with pytest.raises(InvalidInputError, match=r"'Page\.Position' instead of 'page\.position'"):
        model.predict(write_json_lines(records))
    expected = model.predict({"page.position": [1]})
    assert model.predict(write_json_lines([{"Page": {"Site": 2}}])) == expected
