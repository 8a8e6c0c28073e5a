"""Any division of rows into requests, in any order and form, gives the predictions of a file.

The oracle is a Parquet file in which plain Python has resolved each absent key.
"""

import json
import random
from functools import partial
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.data.features.columns import list_parent_paths
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.serving_input import iterate_input_batches
from scatterfit.service.serving.inference_protocol import decode_request, describe_signature
from tests.service.serving.logs import export_model, generate_rows

STRINGS = pa.list_(pa.string())
FLAT_TYPES = {
    "ad": pa.int64(),
    "price": pa.float64(),
    "bonus": pa.int64(),
    "region": pa.string(),
    "slot": pa.int64(),
    "viewed": STRINGS,
    "queries": STRINGS,
    "page.position": pa.int64(),
    "page.site.kind": pa.string(),
    "page.site.rank": pa.int64(),
    "cart.id": pa.list_(pa.int64()),
    "tags.color": pa.string(),
}
SITE_TYPE = pa.struct({"kind": pa.string(), "rank": pa.int64()})
NESTED_TYPES = {name: kind for name, kind in FLAT_TYPES.items() if "." not in name} | {
    "page": pa.struct({"position": pa.int64(), "site": SITE_TYPE}),
    "cart": pa.list_(pa.struct({"id": pa.int64()})),
    "tags": pa.map_(pa.string(), pa.string()),
}
SERVING_VALUES = {
    "slot": 1,
    "page.position": 2,
    "page.site.rank": 3,
    "cart.id": 1,
    "tags.color": "b",
}
DERIVED = {"count": "len(viewed)", "last": "viewed[-1]", "extra": "coalesce(bonus, 9) + slot"}


def generate_record(rng):
    def generate_object(**members):
        """Omit some keys, set some to null, and add one that the model does not read."""
        kept = {key: rng.choice([value] * 4 + [None]) for key, value in members.items()}
        kept = {key: value for key, value in kept.items() if rng.random() < 0.8}
        return kept | {"other": "a"} if rng.random() < 0.5 else kept

    def generate_words():
        return rng.choices("abcd", k=rng.randrange(4))

    site = generate_object(kind=rng.choice("abc"), rank=rng.randrange(4))
    return {"label": int(rng.random() < 0.4), "ad": rng.randrange(6)} | generate_object(
        price=rng.randrange(8) / 4,
        bonus=rng.randrange(3),
        region=rng.choice("abc"),
        slot=rng.randrange(3),
        viewed=generate_words(),
        queries=generate_words(),
        page=generate_object(position=rng.randrange(4), site=site),
        cart=[generate_object(id=rng.randrange(4)) for _ in range(rng.randrange(3))],
        tags=generate_object(color=rng.choice("abc")),
    )


def resolve_value(value, keys, default):
    if value is None or not keys:
        return value
    if isinstance(value, list):
        return [resolve_value(item, keys, default) for item in value]
    return resolve_value(value[keys[0]], keys[1:], default) if keys[0] in value else default


def flatten_records(records, serving_values):
    rows = [
        {name: resolve_value(row, name.split("."), serving_values.get(name)) for name in FLAT_TYPES}
        for row in records
    ]
    rows = [
        row | {"cart.id": [ids] if isinstance(ids := row["cart.id"], int) else ids} for row in rows
    ]
    return pa.Table.from_pylist(rows, pa.schema(FLAT_TYPES))


def write_records(path, records):
    Path(path).write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def train_model(rng, file_format, serving_values):
    records = [generate_record(rng) for _ in range(600)]
    write_records("train.jsonl", records)
    schema = pa.schema(NESTED_TYPES | {"label": pa.int64()})
    pq.write_table(pa.Table.from_pylist(records, schema), "train.parquet")
    derived = {name: DERIVED[name] for name in ["extra", *rng.sample(["count", "last"], 1)]}
    data = {
        "train": f"train.{file_format}",
        "numeric": ["price"],
        "categorical": ["ad", "viewed", *(name for name in FLAT_TYPES if "." in name), *derived],
        "crosses": [["ad", "region"], ["queries", rng.choice(["ad", "viewed"])]],
        "derived": derived,
        "serving_values": serving_values,
    }
    model = {"type": rng.choice(["linear", "fm", "deepfm"]), "parameter_count": 80_000}
    scatterfit.train_reference({"data": data, "model": model, "training": {"tune": False}}, "model")
    return scatterfit.load_model("model")


def encode_column(rng, name, values):
    """A padded tensor has no null list, and no trailing null element."""
    is_padded = all(isinstance(row, list) and None not in row[-1:] for row in values)
    if not is_padded or rng.random() < 0.2:
        return {"name": name, "datatype": "BYTES", "shape": [len(values)], "data": values}
    width = max(map(len, values)) + rng.randrange(2)
    data = [row + [rng.choice(["", None])] * (width - len(row)) for row in values]
    return {"name": name, "datatype": "BYTES", "shape": [len(values), width], "data": data}


def serve_columns(model, rng, columns):
    inputs = [encode_column(rng, name, values) for name, values in columns.items()]
    body = json.dumps({"inputs": inputs}).encode()
    return model.predict(decode_request(body, None, describe_signature(model.description))[1])


def list_sources(rng, records, table):
    """Return the forms of `records`, of which `table` has the resolved columns."""
    flat_rows = table.to_pylist()
    columns = {name: table[name] for name in table.column_names}
    # A file must have each required key in some row, which a null row provides.
    null_row = dict.fromkeys(["ad", *NESTED_TYPES])
    return {
        "records": records,
        "mixed records": [rng.choice(pair) for pair in zip(records, flat_rows, strict=True)],
        "upper case": [
            {rng.choice([key, key.upper()]): value for key, value in row.items()} for row in records
        ],
        "file": write_records("rows.jsonl", [*records, null_row, COMPLETE_RECORD]),
        "lists": table.to_pydict(),
        "Arrow table": table,
        "Arrow columns": columns,
        "Polars columns": pl.from_arrow(table).to_dict(),
        "pandas": pd.DataFrame(table.to_pydict(), dtype=object),
        "masked arrays": {name: mask_nulls(values) for name, values in table.to_pydict().items()},
    }


def mask_nulls(values):
    """Return a column as DuckDB's `fetchnumpy` does."""
    return np.ma.array(np.fromiter(values, object), mask=[value is None for value in values])


COMPLETE_RECORD = {
    "page": {"position": 1, "site": {"kind": "a", "rank": 1}},
    "tags": {"color": "a"},
}


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("file_format", ["parquet", "jsonl"])
def test_row_has_the_prediction_of_the_file_in_any_request(file_format, seed):
    rng = random.Random(f"{file_format} {seed}")
    serving_values = dict(rng.sample(sorted(SERVING_VALUES.items()), 3 + 2 * seed))
    model = train_model(rng, file_format, serving_values)
    records = [generate_record(rng) for _ in range(90)]
    table = flatten_records(records, serving_values)
    pq.write_table(table, "rows.parquet")
    expected = model.predict("rows.parquet")
    assert len(set(expected)) > 80
    unsent = rng.sample(range(len(records)), len(records))
    while unsent:
        indices = [unsent.pop() for _ in range(min(rng.choice([1, 1, 1, 2, 3, 12]), len(unsent)))]
        part = [records[index] for index in indices]
        flat = table.take(indices)
        for form, source in list_sources(rng, part, flat).items():
            predictions = model.predict(source)[: len(part) if form == "file" else None]
            np.testing.assert_array_equal(predictions, expected[indices], f"{form}: {part}")
        columns = flat.to_pydict()
        np.testing.assert_array_equal(serve_columns(model, rng, columns), expected[indices])
        if all({"page", "tags"} <= row.keys() for row in part):
            nested = {key: [row[key] for row in part] for key in ("page", "tags")}
            nested |= {key: columns[key] for key in columns if key.split(".")[0] not in nested}
            np.testing.assert_array_equal(serve_columns(model, rng, nested), expected[indices])
            frame = pd.DataFrame(nested, dtype=object)
            np.testing.assert_array_equal(model.predict(frame), expected[indices], str(part))
    labels = np.array([row["label"] for row in records])
    loss = -np.log(np.where(labels, expected, 1 - expected)).mean()
    labelled = table.append_column("label", pa.array(labels))
    for source in (labelled, labelled.to_pylist()):
        assert scatterfit.evaluate(model, source).metrics.log_loss == pytest.approx(loss)


def test_typed_file_without_a_field_has_the_predictions_of_its_rows():
    rng = random.Random(0)
    model = train_model(rng, "parquet", SERVING_VALUES)
    types = NESTED_TYPES | {
        "page": pa.struct({"other": pa.string(), "site": pa.struct({"kind": pa.string()})}),
        "cart": pa.list_(pa.struct({"other": pa.string()})),
    }
    table = pa.Table.from_pylist([generate_record(rng) for _ in range(60)], pa.schema(types))
    records = [row | {"tags": row["tags"] and dict(row["tags"])} for row in table.to_pylist()]
    records = [row | {"tags": {} if row["tags"] == [] else row["tags"]} for row in records]
    expected = model.predict(flatten_records(records, SERVING_VALUES))
    pq.write_table(table, "rows.parquet")
    frame = pl.from_arrow(table)
    for source in (table.to_pylist(), frame.to_dicts(), "rows.parquet", table, frame):
        np.testing.assert_array_equal(model.predict(source), expected)


@pytest.mark.xfail(strict=True, reason="a table cannot tell an absent parent from a null one")
def test_table_of_records_keeps_the_serving_value_of_an_absent_parent():
    rows = generate_rows(1000)
    rows = rows.assign(page=[{"position": ad % 3} for ad in rows.ad])
    data = {"numeric": [], "categorical": ["ad", "page.position"], "train": rows}
    model = export_model("model", data | {"serving_values": {"page.position": 1}})
    records = [{"ad": 1, "page": {"site": "a"}}, {"ad": 2}]
    table = pa.Table.from_pylist(records)
    np.testing.assert_array_equal(model.predict(table), model.predict(records))


def test_one_table_stands_for_records_with_an_absent_and_with_a_null_parent():
    rows = generate_rows(1000)
    rows = rows.assign(page=[{"position": ad % 3} if ad % 4 else None for ad in rows.ad])
    data = {"numeric": [], "categorical": ["ad", "page.position"], "train": rows}
    model = export_model("model", data | {"serving_values": {"page.position": 1}})
    first = {"ad": 1, "page": {"position": 2}}
    absent, null = [first, {"ad": 4}], [first, {"ad": 4, "page": None}]
    assert pa.Table.from_pylist(absent).equals(pa.Table.from_pylist(null), check_metadata=True)
    served, missing = model.predict({"ad": 4, "page.position": [1, None]})
    assert model.predict(absent)[1] == served != missing == model.predict(null)[1]
    assert model.predict(pa.Table.from_pylist(null))[1] == missing


@pytest.mark.parametrize("key", ["position", "other"])
def test_data_frame_with_null_parents_has_the_predictions_of_its_file(key):
    def write_rows(path, key):
        rows.assign(page=[{key: ad % 3} if ad % 2 else None for ad in rows.ad]).to_parquet(path)
        return path

    rows = generate_rows(1000)
    data = {"categorical": ["page.position"], "serving_values": {"page.position": 1}}
    model = export_model("model", data | {"train": write_rows("train.parquet", "position")})
    path = write_rows("rows.parquet", key)
    np.testing.assert_array_equal(model.predict(pd.read_parquet(path)), model.predict(path))
    typed_frame = pd.read_parquet(path, dtype_backend="pyarrow")
    np.testing.assert_array_equal(model.predict(typed_frame), model.predict(path))
    positions = [(ad % 3 if key == "position" else 1) if ad % 2 else None for ad in rows.ad]
    expected = model.predict({"price": rows.price, "page.position": positions})
    frame = pd.read_parquet(path)
    np.testing.assert_array_equal(model.predict(frame), expected)
    loss = -np.log(np.where(rows.label, expected, 1 - expected)).mean()
    for source in (frame, frame.to_dict("records"), path):
        assert scatterfit.evaluate(model, source).metrics.log_loss == pytest.approx(loss)
    records = frame.to_dict("records")
    for create_source in (list, pd.DataFrame, pl.DataFrame, pa.Table.from_pylist):
        for size in (1, 2, 12):
            parts = [create_source(records[start : start + size]) for start in range(0, 12, size)]
            predictions = np.concatenate(list(map(model.predict, parts)))
            np.testing.assert_array_equal(predictions, expected[:12])
    is_null = frame.page.isna()
    nulls = frame[is_null]
    nulls.to_parquet("nulls.parquet")
    for source in (nulls, nulls.assign(page=np.nan), pa.table(nulls), "nulls.parquet"):
        np.testing.assert_array_equal(model.predict(source), expected[is_null])


@pytest.mark.parametrize("file_format", ["parquet", "jsonl"])
@pytest.mark.parametrize(
    "expression", ["page['site']['kind']", "page->>'$.site.kind'", "page.site IS NULL"]
)
def test_flattened_members_of_an_object_that_an_expression_reads_are_refused(
    file_format, expression
):
    rng = random.Random(0)
    pages = [None, {"site": None}, *({"site": {"kind": kind}} for kind in "abc")]
    records = [{"label": rng.randrange(2), "ad": 1, "page": page} for page in pages * 60]
    write_records("train.jsonl", records)
    pq.write_table(pa.Table.from_pylist(records), "train.parquet")
    data = {"train": f"train.{file_format}", "numeric": [], "categorical": ["ad", "x"]}
    data["categorical"] += ["page.site.kind"] * (file_format == "parquet")
    model = export_model("model", data | {"derived": {"x": expression}})
    records = records[:5]
    frame = pd.json_normalize(records)
    frame.to_parquet("flat.parquet")
    frame.to_csv("flat.csv", index=False)
    frame.to_json("flat.jsonl", orient="records", lines=True)
    rows = [row.dropna().to_dict() for _, row in frame.iterrows()]
    sources = [frame, frame.to_dict("list"), pa.table(frame), pl.from_pandas(frame)]
    sources += ["flat.parquet", "flat.csv", "flat.jsonl"]
    for source in (*sources, frame.to_dict("records"), rows, [*records, *rows]):
        for read_rows in (model.predict, partial(scatterfit.evaluate, model)):
            with pytest.raises(InvalidInputError, match=r"'page(\.site)?'"):
                read_rows(source)
    # A request may have the members both in their object and in flat columns.
    frame = pd.DataFrame(records).join(frame["page.site.kind"])
    expected = model.predict(records)
    frame.to_json("both.jsonl", orient="records", lines=True)
    frame.to_parquet("both.parquet")
    texts = frame.page.map(json.dumps, na_action="ignore")
    frame.assign(page=texts).to_csv("both.csv", index=False)
    for path in ["both.jsonl", "both.parquet"] + ["both.csv"] * ("page.site" not in expression):
        np.testing.assert_array_equal(model.predict(path), expected)
    for source in (frame, frame.to_dict("records")):
        np.testing.assert_array_equal(model.predict(source), expected)
        predictions = [model.predict(source[index : index + 1])[0] for index in range(5)]
        np.testing.assert_array_equal(predictions, expected)


SPARSE_KEY = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="an export lists no unused columns"
)


@pytest.mark.parametrize("name", ["site", "page.site"])
@pytest.mark.parametrize("null_count", [1, pytest.param(600, marks=SPARSE_KEY)])
def test_renamed_key_is_refused_although_training_had_nulls(name, null_count):
    rows = generate_rows(2000)
    sites = [None] * null_count + rows.site[null_count:].tolist()
    rows = rows.assign(site=sites, page=[{"site": site} for site in sites])
    model = export_model("model", {"train": rows, "numeric": [], "categorical": ["ad", name]})
    first = {"ad": 1} if name == "site" else {"ad": 1, "page": {}}
    assert model.predict([first]) == model.predict({"ad": 1, name: [None]})
    renamed = {"ad": 1, "site_name": "a.com", "page": {"site_name": "a.com"}}
    with pytest.raises(InvalidInputError, match=f"'{name}'"):
        model.predict([first, *[renamed] * 50])


@pytest.mark.parametrize("file_format", ["jsonl", "parquet"])
@pytest.mark.parametrize("is_list", [False, True])
def test_rarely_missing_member_is_required_only_beside_an_unknown_key(file_format, is_list):
    def create_geo(has_city):
        return {"country": rng.choice("ab"), "zip": 1} | ({"city": "c"} if has_city else {})

    def create_row(geo):
        return {"ad": 1, "geo": [geo] if is_list else geo}

    rng = random.Random(0)
    geos = [create_geo(index != 5) for index in range(2000)]
    if is_list:
        geos = [[create_geo(True), create_geo(rng.random() < 0.7)] for _ in geos]
    records = [{"label": rng.randrange(2), "ad": rng.randrange(3), "geo": geo} for geo in geos]
    write_records("train.jsonl", records)
    pq.write_table(pa.Table.from_pylist(records), "train.parquet")
    data = {"train": f"train.{file_format}", "numeric": []}
    model = export_model("model", data | {"categorical": ["ad", "geo.country", "geo.city"]})
    expected = model.predict([create_row({"country": "a", "city": None})])
    assert expected != model.predict([create_row({"country": "a", "city": "c"})])
    row = create_row({"country": "a"})
    assert model.predict([row]) == expected
    assert model.predict({"ad": [1], "geo": [row["geo"]]}) == expected
    if file_format == "jsonl":  # Its unread keys are recorded.
        assert model.predict([create_row({"country": "a", "zip": 1})]) == expected
    with pytest.raises(InvalidInputError, match=r"'geo\.city'"):
        model.predict([create_row({"country": "a", "town": "c"}), row])


def test_key_that_is_read_at_another_level_is_unknown():
    item = {"item_id": "a", "seller": {"id": 1, "rank": 2}}
    records = [{"label": index % 2, "items": [item]} for index in range(2000)]
    pq.write_table(pa.Table.from_pylist(records), "train.parquet")
    names = ["items.item_id", "items.seller.id", "items.seller.rank"]
    model = export_model("model", {"train": "train.parquet", "numeric": [], "categorical": names})
    for name, renamed in [
        ("items.item_id", {"id": "a", "seller": {"id": 1, "rank": 2}}),
        ("items.item_id", {"seller": {"id": 1, "rank": 2, "item_id": "a"}}),
        ("items.seller.id", {"item_id": "a", "id": 1, "seller": {"rank": 2}}),
    ]:
        with pytest.raises(InvalidInputError, match=f"'{name}'"):
            model.predict([{"items": [renamed]}])
    for omitted, null in [
        ({"seller": item["seller"]}, item | {"item_id": None}),
        (item | {"seller": {"rank": 2}}, item | {"seller": {"id": None, "rank": 2}}),
        ({"item_id": "a"}, item | {"seller": None}),
    ]:
        assert model.predict([{"items": [omitted]}]) == model.predict([{"items": [null]}])


def test_all_rows_of_a_request_may_lack_a_sparse_key():
    rows = generate_rows(2000)
    model = export_model("model", {"train": rows.assign(site=rows.site[600:])})
    records = rows[:100].drop(columns="site").to_dict("records")
    expected = model.predict(rows[:100].assign(site=None))
    np.testing.assert_array_equal(model.predict(records), expected)


@pytest.mark.parametrize(
    "keys",
    [{"crosses": [["ad", "coupon"]]}, {"derived": {"site": "coalesce(coupon, 'a.com')"}}],
)
def test_sparse_input_of_a_cross_may_be_absent_after_training_on_parquet(keys):
    rows = generate_rows(2000)
    rows.assign(coupon=rows.site[1000:]).to_parquet("train.parquet")
    model = export_model("model", {"train": "train.parquet"} | keys)
    row = {"ad": 1, "price": 1, "site": "a.com"}
    assert model.predict([row]) == model.predict([row | {"coupon": None}])
    model = export_model("complete", {"train": rows.assign(coupon=rows.site)} | keys)
    with pytest.raises(InvalidInputError, match="'coupon'"):
        model.predict([row])


def test_feature_is_not_the_parent_of_a_flat_column_with_its_prefix():
    rows = generate_rows(1000).rename(columns={"site": "ad.size"})
    model = export_model("model", {"train": rows, "numeric": [], "categorical": ["ad", "ad.size"]})
    expected = model.predict({"ad": [1, 2], "ad.size": ["a.com", None]})
    records = [{"ad": 1, "ad.size": "a.com"}, {"ad": 2}]
    np.testing.assert_array_equal(model.predict(records), expected)


def test_null_feature_does_not_replace_the_serving_value_of_a_flat_column_with_its_prefix():
    rows = generate_rows(1000).rename(columns={"site": "ad.size"})
    data = {"numeric": [], "categorical": ["ad", "ad.size"], "serving_values": {"ad.size": "a.com"}}
    model = export_model("model", data | {"train": rows})
    columns = {"ad": [1, None]}
    expected = model.predict(columns | {"ad.size": "a.com"})
    for source in (columns, pd.DataFrame(columns), pa.table(columns)):
        np.testing.assert_array_equal(model.predict(source), expected)


def iterate_forms(records):
    """Yield `records` in each form that keeps their values, with or without a shared key order."""
    table = pa.Table.from_pylist(records)
    pq.write_table(table, "rows.parquet")
    yield from (records, table, table.to_pydict(), pd.DataFrame(records), pl.from_arrow(table))
    yield from ("rows.parquet", write_records("rows.jsonl", records))
    yield [record | {f"other_{index}": 1} for index, record in enumerate(records)]


def assert_predictions_in_any_form(model, records, expected):
    for indices in (range(len(records)), *([index] for index in range(len(records)))):
        for source in iterate_forms([records[index] for index in indices]):
            np.testing.assert_array_equal(model.predict(source), expected[indices], str(source))


def train_position_model(rows, file_format, **keys):
    rows.to_csv("train.csv", index=False)
    rows.to_parquet("train.parquet")
    rows.to_json("train.jsonl", orient="records", lines=True)
    data = {"numeric": [], "categorical": ["ad", "page.position"]}
    data |= {"train": rows if file_format == "frame" else f"train.{file_format}"}
    return export_model("model", data | {"serving_values": {"page.position": 1}} | keys)


PAGE_USES = {
    "unread": {},
    "feature": {"categorical": ["page", "page.position"]},
    "cross": {"crosses": [["ad", "page"]]},
    "expression": {"categorical": ["x", "page.position"], "derived": {"x": "lower(page)"}},
}


@pytest.mark.parametrize("use", PAGE_USES)
@pytest.mark.parametrize("file_format", ["csv", "jsonl", "parquet", "frame"])
def test_value_without_an_object_is_no_parent_of_a_flat_column(file_format, use):
    rows = generate_rows(600)
    rows = rows.assign(page=rows.site[100:], **{"page.position": rows.ad % 3})
    model = train_position_model(rows, file_format, **PAGE_USES[use])
    columns = [["a.com", None, ""]]
    columns += [[7, None], [["a", None], [], None]] * (use == "unread")
    for pages in columns:
        records = [{"ad": 1, "page": page} for page in pages]
        expected = model.predict([record | {"page.position": 1} for record in records])
        assert_predictions_in_any_form(model, records, expected)
    if use == "unread":
        records = [{"ad": 1, "page": page} for page in ({"position": 2}, {"position": None}, None)]
        expected = model.predict({"ad": 1, "page.position": [2, None, 1]})
        assert_predictions_in_any_form(model, records, expected)


NO_PARENTS = pytest.mark.xfail(strict=True, reason="feature version 5 records no parents")


def list_version_5_parents(model):
    config = model.description.data
    config = replace(config, features=replace(config.features, version=5))
    return list_parent_paths(config, "page.position")


@pytest.mark.parametrize(
    ("use", "null_count"),
    [
        *((use, 50) for use in ("feature", "cross", "expression")),
        ("unread", 0),
        pytest.param("unread", 50, marks=NO_PARENTS),
    ],
)
def test_scalar_is_no_parent_in_feature_version_5(use, null_count):
    rows = generate_rows(600)
    rows = rows.assign(page=rows.site[100:], **{"page.position": rows.ad[null_count:] % 3})
    assert not list_version_5_parents(train_position_model(rows, "csv", **PAGE_USES[use]))


def test_object_with_nulls_is_a_parent_in_feature_version_5():
    rows = generate_rows(600)
    rows = rows.assign(page=[{"position": ad % 3} if ad % 4 else None for ad in rows.ad])
    assert list_version_5_parents(train_position_model(rows, "parquet")) == {"position"}


@pytest.mark.parametrize("file_format", ["jsonl", "parquet"])
def test_list_feature_is_no_parent_of_a_flat_column(file_format):
    rows = generate_rows(600)
    pages = [["a", "b"][: ad % 3] for ad in rows.ad]
    rows = rows.assign(page=pages, **{"page.position": rows.ad % 3})
    model = train_position_model(rows, file_format, **PAGE_USES["feature"])
    records = [{"page": page} for page in (["a", "b"], [], None)]
    expected = model.predict([record | {"page.position": 1} for record in records])
    assert_predictions_in_any_form(model, records, expected)


@pytest.mark.parametrize("file_format", ["jsonl", "parquet", "frame"])
def test_trained_parent_hides_the_serving_value_only_where_it_is_null(file_format):
    rows = generate_rows(600)
    rows = rows.assign(page=[{"position": ad % 3} if ad % 4 else None for ad in rows.ad])
    model = train_position_model(rows, file_format)
    expected = model.predict({"ad": 1, "page.position": [1, None]})
    assert expected[0] != expected[1]
    for page in ("a.com", 7, {"other": 1}):
        records = [{"ad": 1, "page": page}, {"ad": 1, "page": None}]
        assert_predictions_in_any_form(model, records, expected)


def test_flat_column_with_the_prefix_of_an_expression_input_is_no_member():
    rows = generate_rows(1000)
    pages = [
        {"kind": site} if ad % 2 else None for ad, site in zip(rows.ad, rows.site, strict=True)
    ]
    rows = rows.assign(page=pages, site=rows.site[500:], **{"page.id": 7, "site.id": 8})
    data = {"categorical": ["x", "page.id"], "derived": {"x": "concat(page['kind'], site)"}}
    rows.to_json("rows.jsonl", orient="records", lines=True)
    for train in (rows, "rows.jsonl"):
        model = export_model("model", data | {"train": train})
        np.testing.assert_array_equal(model.predict(rows), model.predict(train))


def test_object_as_a_string_does_not_depend_on_json_whitespace():
    names = ["a b", 'a" b\\', "é/€ 😀", "<a>\n\x01", "\\u00e9 ", ""]
    items = [{"id": index, name: [name, {"b": 1.5}, None]} for index, name in enumerate(names)]
    records = [{"label": index % 7 == 0, "items": [items[index % 6]]} for index in range(300)]
    data = {"numeric": [], "categorical": ["x"], "derived": {"x": "concat(items[1], 'a')"}}
    model = export_model("model", data | {"train": write_records("rows.jsonl", records)})
    expected = model.predict(records)
    assert len(set(expected)) == len(names)
    np.testing.assert_array_equal(model.predict("rows.jsonl"), expected)
    for separators, is_ascii in (((",", ":"), False), ((" ,\t", " : "), True)):
        lines = [json.dumps(row, separators=separators, ensure_ascii=is_ascii) for row in records]
        text = "\n".join(lines).replace("/", "\\/").replace("<", "\\u003C")
        Path("rows.jsonl").write_text(text, "utf-8")
        np.testing.assert_array_equal(model.predict("rows.jsonl"), expected)
    config = model.description.data
    config = replace(config, features=replace(config.features, version=5))
    stored, compact = (
        next(iterate_input_batches(rows, config)) for rows in ("rows.jsonl", records)
    )
    assert (stored.hashes != compact.hashes).all()  # An earlier export keeps the stored text.


def nest_value(rng, keys, value):
    """Return objects with `value` at the path `keys`, of which random ones are joined by dots."""
    count = rng.randint(1, len(keys))
    return {".".join(keys[:count]): nest_value(rng, keys[count:], value) if keys[count:] else value}


@pytest.mark.parametrize("keys", [{}, {"serving_values": {"a.b.c.d": 1}}])
def test_json_keys_may_have_dots_at_any_depth(keys):
    rng = random.Random(0)
    values = rng.choices([0, 1, 2, 3, None], k=3000)
    labels = [int(rng.random() < 0.1 + 0.2 * (value or 0)) for value in values]
    pd.DataFrame({"label": labels, "a.b.c.d": values}).to_parquet("flat.parquet")
    pairs = zip(labels, values, strict=True)
    records = [{"label": label} | nest_value(rng, "abcd", value) for label, value in pairs]
    data = {"numeric": [], "categorical": ["a.b.c.d"], "filter": "a.b.c.d IS DISTINCT FROM 3"}
    expected_model = export_model("flat", data | keys | {"train": "flat.parquet"})
    model = export_model("model", data | keys | {"train": write_records("rows.jsonl", records)})
    expected = expected_model.predict("flat.parquet")
    assert len(set(expected)) == 5
    for source in ("rows.jsonl", records):
        np.testing.assert_array_equal(model.predict(source), expected)
