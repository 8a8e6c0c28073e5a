"""Typed rows get the predictions of their JSON lines, or are refused if a time may be read."""

import json
from datetime import datetime, timedelta
from pathlib import Path
from random import Random

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.serving.logs import export_model

UNREAD = [
    "items[1].id",
    "items[-1]['ID'] + items[len(items) - 1].id",
    "items[items[1].id].page.id",
    "concat(len(items), items[2] IS NULL, items[1].page IS NOT NULL)",
    "list_sum(list_transform(items, lambda item: item.id + item['page'].id))",
    "list_sum([1 for item in items if item.id > 1])",
    "list_sum([list_sum([x.id * y.id for y in items]) for x in items])",
    "user['id'] + len(user['visits'])",
]
READ = [
    "list_sort(items)[1].id",
    "list_sort(list_transform(items, lambda item: item))[1].id",
    "list_sort(list_transform(items, lambda item: item.page))[1].id",
    "list_max(list_filter(items, lambda item: item.id > 0)).id",
    "list_sort(items[1:3])[1].id",
    "nullif(items[1], items[2]).id",
    "(CASE WHEN items[1] < items[2] THEN items[1] ELSE items[2] END).id",
    "greatest(items[1].page, items[2].page).id",
    "concat(items[1].id, len(to_json(items[1])), to_json(items[1].page))",
    "len(items[1].page::VARCHAR) + items[1].id + len(list_distinct(items))",
    "concat(items[1].id, user['visits'][1])",
    "concat(items[1].id, items[1].time IS NULL)",
]


def generate_records():
    rng = Random(0)

    def draw_time():
        return rng.choice([None, *(datetime(2026, 3, 1) + timedelta(hours=h) for h in range(3))])

    def draw_item():
        page = {"time": draw_time(), "id": rng.randrange(3)}
        return {"time": draw_time(), "id": rng.randrange(1, 4), "page": rng.choice([page, None])}

    def draw_record():
        items = [rng.choice([draw_item()] * 9 + [None]) for _ in range(rng.randrange(5))]
        user = {"id": rng.randrange(3), "visits": [draw_time() for _ in range(rng.randrange(3))]}
        return {
            "label": rng.randrange(2),
            "items": rng.choice([items] * 9 + [None]),
            "user": rng.choice([user] * 9 + [None]),
        }

    return [draw_record() for _ in range(400)]


def train_model(derived):
    records = generate_records()
    Path("rows.jsonl").write_text("".join(json.dumps(r, default=str) + "\n" for r in records))
    table = pa.Table.from_pylist(records)
    pq.write_table(table, "rows.parquet")
    data = {"train": "rows.jsonl", "numeric": [], "categorical": ["x"], "derived": derived}
    sources = (table, pl.from_arrow(table), "rows.parquet", records)
    return export_model("model", data), (*sources, pd.read_parquet("rows.parquet"))


@pytest.mark.parametrize("expression", [*UNREAD, *READ])
def test_typed_rows_have_the_predictions_of_json_lines_or_are_refused(expression):
    model, sources = train_model({"x": expression})
    expected = model.predict("rows.jsonl")
    assert len(set(expected)) > 1
    for source in sources:
        try:
            np.testing.assert_array_equal(model.predict(source), expected)
        except InvalidInputError:
            assert expression in READ


def test_filtered_objects_may_have_an_unread_time():
    model, sources = train_model({"x": "list_filter(items, lambda item: item.id > 1)[1].id"})
    np.testing.assert_array_equal(model.predict(sources[0]), model.predict("rows.jsonl"))


def test_time_that_another_expression_orders_is_not_cleared():
    model, sources = train_model({"oldest": "list_sort(items)[1].id", "x": "items[1].id + oldest"})
    with pytest.raises(InvalidInputError, match="it has the type timestamp"):
        model.predict(sources[0])


def test_kept_column_has_its_unread_times():
    train_model({"x": "items[1].id"})
    options = {"keep_columns": ["items"], "platform": ToyPlatform()}
    scatterfit.score("model", "rows.parquet", "scores", **options)
    kept = pq.read_table("scores")["items"].to_pylist()
    assert kept == [record["items"] for record in generate_records()]
