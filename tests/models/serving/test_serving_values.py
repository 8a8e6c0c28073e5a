import asyncio
import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.job import load_job
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.serving import serving_values
from scatterfit.service.submission import freezing
from scatterfit.service.submission.inputs import inspect_inputs

VALUES = {"position": 1, "floor": 0.5, "is_top": True, "slot": "banner"}
ADS = [1, 2, 3]


def create_rows():
    random = np.random.default_rng(3)
    positions = random.integers(1, 4, 2000)
    return {
        "label": random.random(2000) < 0.6 / positions,
        "ad": random.integers(9, size=2000),
        "position": positions,
        "floor": positions / 2,
        "is_top": positions == 1,
        "slot": np.where(positions == 1, "banner", "list"),
        "page": [{"rank": rank, "site": 1} for rank in positions.tolist()],
    }


def train_model(rows=None, **data):
    pq.write_table(pa.table(rows or create_rows()), "logs.parquet")
    job = {"data": {"train": "logs.parquet", **data}, "model": {"parameter_count": 8000}}
    scatterfit.train_reference(job, "model")
    return scatterfit.load_model("model")


def iterate_inputs(columns):
    table = pa.table(columns)
    pq.write_table(table, "rows.parquet")
    Path("rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in table.to_pylist()))
    yield from (columns, table, table.to_pandas(), "rows.parquet", "rows.jsonl")
    if "page" not in columns:
        pyarrow.csv.write_csv(table, "rows.csv")
        yield "rows.csv"


@pytest.mark.parametrize(
    "derived", [{}, {"score": "CASE WHEN is_top AND slot = 'banner' THEN position + floor END"}]
)
def test_absent_columns_get_their_serving_values_in_every_format(derived):
    model = train_model(
        numeric=["floor", *derived],
        categorical=["ad", "position", "is_top", "slot"],
        crosses=[["ad", "position"]] * len(derived),
        derived=derived,
        serving_values=VALUES,
    )
    columns = {"ad": ADS} | {name: [value] * 3 for name, value in VALUES.items()}
    expected = model.predict(columns)
    for rows in iterate_inputs({"ad": ADS}):
        np.testing.assert_array_equal(model.predict(rows), expected)
    given = {"ad": ADS, "position": [3, None, 2]}
    for rows in iterate_inputs(given):
        np.testing.assert_array_equal(model.predict(rows), model.predict(columns | given))
        assert (model.predict(rows) != expected).all()


@pytest.mark.parametrize("page", [{}, {"page": [{"site": 1}] * 3}])
def test_absent_struct_field_gets_its_serving_value(page):
    model = train_model(
        categorical=["ad", "page.rank", "next"],
        derived={"next": "page.rank + 1"},
        serving_values={"page.rank": 2},
    )
    expected = model.predict({"ad": ADS, "page": [{"rank": 2}] * 3})
    for rows in iterate_inputs({"ad": ADS} | page):
        np.testing.assert_array_equal(model.predict(rows), expected)


def test_training_needs_the_real_column():
    rows = {name: create_rows()[name] for name in ("label", "ad")}
    with pytest.raises(InvalidInputError, match="no column is named 'position'"):
        train_model(rows, categorical=["ad", "position"], serving_values={"position": 1})


def test_derived_column_is_refused_with_its_inputs():
    with pytest.raises(InvalidJobError, match=r"derived 'next', expected \['position'\]"):
        train_model(
            categorical=["next"], derived={"next": "position + 1"}, serving_values={"next": 1}
        )


@pytest.mark.parametrize(
    ("name", "data"),
    [
        ("floor", {"numeric": ["floor"]}),
        ("slot", {"categorical": ["ad", "is_top", "slot"]}),
        ("position", {"numeric": ["next"], "derived": {"next": "position + 1"}}),
        ("page.rank", {"numeric": ["page.rank"]}),
    ],
)
def test_submission_refuses_exactly_the_values_that_the_export_would(name, data, monkeypatch):
    monkeypatch.setattr(serving_values, "check_trained_serving_values", lambda *arguments: None)
    data = {"categorical": ["ad", "is_top"], **data}
    refusals = []
    for value in ("abc", "1,5", "[1,2]", 0.5, 2, True, "NA", ""):
        values = {"is_top": True, name: value}
        with monkeypatch.context() as patch:
            patch.setattr(freezing, "_check_serving_values", lambda job: None, raising=False)
            model = train_model(**data, serving_values=values)  # As an earlier release did.
        job = {"data": {"train": "logs.parquet", **data, "serving_values": values}}
        job["training"] = {"tune": False}
        try:
            model.predict({"ad": ADS})
        except InvalidInputError:
            refusals.append(value)
            with pytest.raises(InvalidJobError, match=f"data.serving_values.{name} is") as error:
                scatterfit.plan(job)
            assert "partition" not in str(error.value)
        else:
            scatterfit.plan(job)
    assert refusals


@pytest.mark.parametrize(
    ("expression", "other_values"),
    [
        ("CASE WHEN is_top THEN 0 ELSE CAST(slot AS INT) END", {}),
        ("CASE WHEN is_top THEN 0 ELSE CAST(slot AS INT) END", {"is_top": False}),
        ("CASE WHEN is_first THEN 0 ELSE CAST(slot AS INT) END", {}),
        ("CASE WHEN is_top THEN '0' ELSE slot END", {}),
    ],
)
def test_submission_accepts_a_value_whose_error_depends_on_another_column(expression, other_values):
    rows = create_rows()
    rows["slot"] = np.where(rows["is_top"], "banner", rows["position"].astype(str))
    model = train_model(
        rows,
        numeric=["rank"],
        categorical=["ad", "is_first"],
        derived={"rank": expression, "is_first": "is_top"},
        serving_values={"slot": "banner", **other_values},
    )
    request = {"ad": ADS, "is_top": [True] * 3}
    expected = model.predict(request | {"slot": ["banner"] * 3})
    np.testing.assert_array_equal(model.predict(request), expected)


@pytest.mark.parametrize("derived", [{"best": "list_min(items.position)"}, {}])
def test_submission_accepts_a_value_for_the_elements_of_a_list(derived):
    rows = create_rows()
    rows["items"] = [[{"id": 1, "position": rank}] for rank in rows["position"].tolist()]
    names = ["ad", *(derived or ["items.position"])]
    values = {"items.position": 1}
    model = train_model(rows, categorical=names, derived=derived, serving_values=values)
    items = [{"id": 1}, {"id": 1, "position": 1}, {"id": 1, "position": 2}]
    absent, first, second = model.predict([{"ad": 1, "items": [item]} for item in items])
    assert absent == first != second


@pytest.mark.parametrize(
    ("data", "trained_values", "untrained_values"),
    [
        ({"categorical": ["ad", "slot"]}, {"slot": "list"}, {"slot": "List"}),
        ({"categorical": ["ad", "slot"]}, {"slot": "banner"}, {"slot": ""}),
        ({"categorical": ["ad"], "numeric": ["position"]}, {"position": 3.0}, {"position": 0}),
        ({"categorical": ["ad", "page.rank"]}, {"page.rank": 1}, {"page.rank": 4}),
        (
            {"categorical": ["ad", "next"], "derived": {"next": "position + 1"}},
            {"position": 1},
            {"position": 4},
        ),
        (
            {"categorical": ["ad"], "crosses": [["position", "is_top"]]},
            {"position": 1, "is_top": True},
            {"position": 2, "is_top": True},
        ),
    ],
)
def test_value_that_no_training_row_has_is_refused(data, trained_values, untrained_values):
    train_model(**data, serving_values=trained_values)
    with pytest.raises(InvalidJobError, match="none of 2,000 inspected training rows"):
        train_model(**data, serving_values=untrained_values)


def test_chain_continues_on_rows_without_its_serving_value(caplog):
    data = {"categorical": ["ad", "position"], "serving_values": {"position": 1}}
    base = train_model(**data).description.data
    pq.write_table(pa.table(create_rows() | {"position": [2] * 2000}), "later.parquet")

    def inspect_night(base, position):
        table = data | {"train": "later.parquet", "serving_values": {"position": position}}
        asyncio.run(inspect_inputs(load_job({"data": table}), None, base))
        return [message for message in caplog.messages if "serving_values" in message]

    assert not inspect_night(base, 1) and not inspect_night(base, 3)
    with pytest.raises(InvalidJobError, match="position is 0"):
        inspect_night(base, 0)
    assert inspect_night(replace(base, serving_values={"position": 0}), 0)
