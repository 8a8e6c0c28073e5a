"""A random nested table gives DuckDB's rows and values in every format and division into files."""

import asyncio
import csv
import json
import random
import tomllib
from fractions import Fraction
from functools import partial
from itertools import groupby
from pathlib import Path

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

import scatterfit
from scatterfit.data.reader import RowReader
from scatterfit.data.sources.local import LocalStorage
from scatterfit.service.submission.inputs import inspect_inputs
from tests.data.helpers import list_rows
from tests.service.submission.test_table_selection import create_iceberg_table

ROW_COUNT = 4200
"""DuckDB evaluates a dictionary differently from 2,000 rows in a batch."""
PARTITIONS = [("2.1", "NA"), ("2.10", None)]
WORDS = ["bot", "staff", "new", "vip", "eu"]
QUERIES = ["a", " a", "a ", "  a b  ", " ", 'say "a" ', "a,b"]
FLAT_EXPRESSIONS = [
    "version || ''",
    "version <> '2.1'",
    "coalesce(region, 'unknown')",
    "region IS NULL",
    "concat('<', query, '>')",
    "concat('<', title, '>')",
    "concat('<', note, '>')",
    "printf('%.17g', bid)",
    "bid >= round(bid, 2)",
]
NESTED_EXPRESSIONS = [
    "list_has_any(segments, ['bot', 'staff'])",
    "list_has_all(segments, ['new'])",
    "segments && ['vip']",
    "segments @> ['eu', 'new']",
    "list_has_any(device.flags, ['bot'])",
    "list_has_any([query], ['a'])",
    "device.os",
    "checks.fraud.verdict",
    "checks.fraud.score + 1",
    "experiments.web.color",
    "list_max(list_transform(items, lambda x: x.discount))",
    "len(list_filter(items, lambda x: x.discount > 9))",
    "len(list_filter(items, lambda x: x.name = 'vip'))",
]


def create_schema(string=None, create_map=pa.map_):
    string = string or pa.string()
    nested = {
        "segments": pa.list_(string),
        "device": pa.struct({"os": string, "flags": pa.list_(string)}),
        "checks": create_map(pa.string(), pa.struct({"verdict": string, "score": pa.int64()})),
        "experiments": create_map(pa.string(), create_map(pa.string(), string)),
        "items": pa.list_(pa.struct({"name": string, "discount": pa.int64()})),
    }
    flat = {"version": pa.string(), "region": pa.string(), "label": pa.int64(), "id": pa.int64()}
    flat |= {"bid": pa.float64(), "query": string, "title": string, "note": string}
    return pa.schema(flat | nested)


def generate_table(seed, required_names=()):
    """The first partition has no discount."""
    rng = random.Random(seed)

    def draw_words():
        return rng.sample(WORDS, rng.randrange(4))

    def draw_row(index):
        version, region = PARTITIONS[2 * index // ROW_COUNT]
        discounts = [None] if region else [None, 9, 25, 100]
        row = {
            "bid": rng.randrange(300) / 100 * rng.choice([1, 0.9, 1.1, 1 / 3]),
            **{name: rng.choice(QUERIES) for name in ("query", "title", "note")},
            "segments": draw_words(),
            "device": {"os": rng.choice(WORDS), "flags": draw_words()},
            "checks": {
                key: {"verdict": rng.choice(WORDS), "score": rng.randrange(20)}
                for key in rng.sample(["fraud", "spam"], rng.randrange(3))
            },
            "experiments": {
                key: {rng.choice(["color", "size"]): rng.choice(WORDS)}
                for key in rng.sample(["web", "app"], rng.randrange(3))
            },
            "items": [{"name": name, "discount": rng.choice(discounts)} for name in draw_words()],
        }
        row |= {name: None for name in row if rng.random() < 0.1 and name not in required_names}
        return {"version": version, "region": region, "label": rng.randrange(2), "id": index} | row

    return pa.Table.from_pylist(list(map(draw_row, range(ROW_COUNT))), create_schema())


def write_csv(table, path):
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, table.column_names[:6], extrasaction="ignore")
        writer.writeheader()
        writer.writerows(table.to_pylist())


def write_json_lines(table, path):
    rows = table.to_pylist(maps_as_pydicts="strict")
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))


def write_entry_lists(table, path):
    def create_entry_list(key, value):
        return pa.list_(pa.struct({"key": key, "value": value}))

    schema = create_schema(create_map=create_entry_list)
    pq.write_table(pa.Table.from_pylist(table.to_pylist(), pa.schema(list(schema)[2:])), path)


def write_partitions(write_file, table):
    keys = zip(table["version"].to_pylist(), table["region"].to_pylist(), strict=True)
    start = 0
    for (version, region), group in groupby(keys):
        directory = Path(f"logs/version={version}/region={region or '__HIVE_DEFAULT_PARTITION__'}")
        directory.mkdir(parents=True)
        part = table.slice(start, len(list(group)))
        write_file(part.drop_columns(["version", "region"]), directory / "part")
        start += len(part)


WRITERS = {
    "parquet": partial(write_partitions, pq.write_table),
    "plain parquet": partial(write_partitions, partial(pq.write_table, use_dictionary=False)),
    "entry lists": partial(write_partitions, write_entry_lists),
    "csv": partial(write_partitions, write_csv),
    "json lines": partial(write_partitions, write_json_lines),
    "one json file": lambda table: write_json_lines(table, Path("logs")),
    "delta": lambda table: write_deltalake("logs", table, partition_by=["version", "region"]),
    "iceberg": lambda table: create_iceberg_table("logs", table.schema, ["region"]).append(table),
}


def create_job(train, names, **data):
    data |= {"train": train, "categorical": ["id", *names], "shuffle": False}
    training = {"shard_count": 1, "round_count": 1, "tune": False}
    model = {"type": "linear", "parameter_count": 100_000}
    return scatterfit.load_job({"data": data, "model": model, "training": training})


def read_hashed_rows(job):
    dataset = asyncio.run(inspect_inputs(job, None)).train
    reader = RowReader(dataset, 1, LocalStorage())
    return sorted(list_rows(reader.read_rows((Fraction(0), Fraction(1)))))


def describe_values(expressions):
    """A feature has the exact text of its expression's value."""
    return {f"x{i}": f"concat('<', ({text})::VARCHAR, '>')" for i, text in enumerate(expressions)}


def write_expected_rows(table, derived, condition):
    columns = ", ".join(f"{text} AS {name}" for name, text in derived.items())
    database = duckdb.connect(config={"threads": 1})
    database.register("source", table)
    database.execute("CREATE TABLE logs AS FROM source")
    expected = database.sql(f"SELECT label, id, {columns} FROM logs WHERE {condition}")
    pq.write_table(expected.to_arrow_table(), "expected.parquet")


def compute_expected_rows(table, derived, condition):
    write_expected_rows(table, derived, condition)
    return read_hashed_rows(create_job("expected.parquet", derived))


@pytest.mark.parametrize(("seed", "name"), list(enumerate(WRITERS)))
def test_training_and_prediction_read_the_values_of_duckdb(seed, name):
    # pyiceberg writes a null list or map of structs as an empty one.
    table = generate_table(seed, ["checks", "items"] * (name == "iceberg"))
    WRITERS[name](table)
    derived = describe_values(FLAT_EXPRESSIONS + NESTED_EXPRESSIONS * (name != "csv"))
    condition = "length(note) > 1 OR region IS NULL"
    job = create_job("logs", derived, derived=derived, filter=condition)
    assert read_hashed_rows(job) == compute_expected_rows(table, derived, condition)
    scatterfit.train_reference(job, "model")
    model = scatterfit.load_model("model")
    expected = model.predict(table).tolist()
    assert sorted(model.predict("logs").tolist()) == sorted(expected)
    for frame in (table.to_pandas(), pl.from_arrow(table)) if name == "parquet" else ():
        assert model.predict(frame).tolist() == expected


SUBSCRIPTS = [
    "checks['fraud']['verdict']",
    "checks['spam']['score'] + 1",
    "experiments['web']['color']",
    "device['os']",
]
JSON_PATHS = ["checks->>'$.fraud.verdict'", "checks IS NULL"]
NESTED_JSON_PATHS = ["experiments->>'$.web.color'"]


@pytest.mark.parametrize("expressions", [SUBSCRIPTS, JSON_PATHS, NESTED_JSON_PATHS])
def test_model_of_json_objects_reads_maps(expressions):
    table = generate_table(0)
    write_json_lines(table, Path("logs"))
    derived = describe_values([*expressions, "upper(query)"])
    scatterfit.train_reference(create_job("logs", derived, derived=derived), "model")
    model = scatterfit.load_model("model")
    table = table[:300]
    pq.write_table(table, "maps.parquet")
    write_entry_lists(table, "entries.parquet")
    frame = pl.from_arrow(table)
    sources = {
        "maps": "maps.parquet",
        "entries": "entries.parquet",
        "entry rows": pq.read_table("entries.parquet").to_pylist(),
        "Arrow": table,
        "pairs": table.to_pylist(),
        "pandas": table.to_pandas(),
        "Polars": frame,
        "Polars columns": frame.to_dict(),
        "Polars rows": frame.to_dicts(),
        "masked arrays": duckdb.sql("FROM 'maps.parquet'").fetchnumpy(),
    }
    expected = model.predict("logs")[:300].tolist()
    # Nested lists of entries may be maps or arrays, unless the expression has a type for them.
    ambiguous_forms = ["entry rows"] * (expressions != JSON_PATHS)
    ambiguous_forms += ["entries"] * (expressions == NESTED_JSON_PATHS)
    for form in ambiguous_forms:
        with pytest.raises(scatterfit.InvalidInputError):
            model.predict(sources.pop(form))
    for form, source in sources.items():
        assert model.predict(source).tolist() == expected, form


def test_json_paths_enter_an_array_of_objects():
    table = generate_table(0)
    write_json_lines(table, Path("logs"))
    expressions = [
        "items->>'$[0].name'",
        "items->1->>'discount'",
        "json_extract_string(items, '$[*].name')",
        "items[1]->>'name'",
        "(items->>'$[0].name') || items[2].name",
        "list_transform(items, lambda x: x->>'name')",
        "len(list_filter(items, lambda x: x.name = 'vip')) + json_array_length(items)",
        "list_reverse(items)->>'$[0].name'",
        "segments->>'$[0]'",
    ]
    derived = describe_values(expressions)
    job = create_job("logs", derived, derived=derived)
    assert read_hashed_rows(job) == compute_expected_rows(table, derived, "true")
    scatterfit.train_reference(job, "model")
    model = scatterfit.load_model("model")
    expected = model.predict("logs").tolist()
    for source in (table, pl.from_arrow(table), table.to_pylist(), table[:1].to_pylist()):
        assert model.predict(source).tolist() == expected[: len(source)]


def test_list_of_structs_that_has_widened_the_integers_of_json_is_refused():
    rows = [{"label": i % 2, "id": i, "items": [{"price": [1, 1.5][i % 2]}]} for i in range(99)]
    Path("logs").write_text("".join(json.dumps(row) + "\n" for row in rows))
    derived = describe_values(["items->>'$[0].price'"])
    scatterfit.train_reference(create_job("logs", derived, derived=derived), "model")
    model = scatterfit.load_model("model")
    assert model.predict(rows).tolist() == model.predict("logs").tolist()
    with pytest.raises(scatterfit.InvalidInputError, match=r"does not tell 1 from 1\.0"):
        model.predict(pa.Table.from_pylist(rows))


@pytest.mark.parametrize("first_value", [300, "a"])
@pytest.mark.parametrize(
    "expression",
    ["slot['sizes'][1][2]", "slot->>'$.sizes[0][1]'", "slots[1]['sizes'][1][2]", "sizes[1][2]"],
)
def test_pairs_are_arrays_where_training_had_arrays(expression, first_value):
    records = []
    for index in range(300):
        second_value = index % 3 * type(first_value)(1)
        slot = {"sizes": [(first_value, second_value)] * 2}
        records.append({"label": index % 3 % 2, "id": 1, "slot": slot, "slots": [slot], **slot})
    Path("logs.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    job = create_job("logs.jsonl", ["x"], derived={"x": expression})
    scatterfit.train_reference(job, "model")
    model = scatterfit.load_model("model")
    expected = model.predict("logs.jsonl").tolist()
    assert len(set(expected)) == 3
    assert model.predict(records).tolist() == expected


@pytest.mark.parametrize(
    "derived",
    [
        {"x": "slot->>'$.tags.color'"},
        {"x": "concat(slot->'tags'->>'color', slot->>'/sizes/0/1')"},
        {"x": "slots->>'$[0].tags.color'"},
        {"x": "[item->>'/tags/color' for item in slots][1]"},
        {"tags": "slot->'tags'", "x": "tags->>'color'"},
        {"x": "json_keys(slot, 'tags')[1] || (slot->>'$.tags.*')[1]"},
    ],
)
def test_pairs_are_a_map_beside_a_member_with_arrays(derived):
    def create_record(tags, label=0):
        slot = {"sizes": [(300, 250)], "tags": tags}
        return {"label": label, "id": 1, "slot": slot, "slots": [slot]}

    records = [create_record({"color": color}, int(color == "a")) for color in "abc" * 100]
    Path("logs.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    scatterfit.train_reference(create_job("logs.jsonl", ["x"], derived=derived), "model")
    model = scatterfit.load_model("model")
    request = [create_record([("color", color)]) for color in "ab"]
    expected = model.predict("logs.jsonl")[:2].tolist()
    assert model.predict(request).tolist() == expected != expected[::-1]


@pytest.mark.parametrize("empty_value", [None, [], [None]])
def test_nested_parent_of_the_null_type_has_missing_fields(empty_value):
    value = {"country": "a"} if empty_value is None else [{"country": "a"}]
    rows = [
        {"label": i % 2, "id": i, "device": {"os": "b", "geo": value if i < 60 else empty_value}}
        for i in range(90)
    ]
    Path("logs").mkdir()
    pq.write_table(pa.Table.from_pylist(rows[:60]), "logs/0.parquet")
    pq.write_table(pa.Table.from_pylist(rows[60:]), "logs/1.parquet")
    pq.write_table(pa.Table.from_pylist(rows), "typed.parquet")
    names = ["device.os", "device.geo.country"]
    expected = read_hashed_rows(create_job("typed.parquet", names))
    assert read_hashed_rows(create_job("logs", names)) == expected


@pytest.mark.parametrize("name", WRITERS)
def test_job_of_init_trains(name):
    WRITERS[name](generate_table(0, ["checks", "items"] * (name == "iceberg")))
    job = tomllib.loads(scatterfit.init("logs", "label")) | {"training": {"tune": False}}
    assert scatterfit.train_reference(job).row_count == pytest.approx(0.9 * ROW_COUNT, rel=0.03)
    if name == "iceberg":  # Its stored `version` is 2.1 in one file, and 2.10 in another.
        assert job["data"].pop("spellings") == {"version": "distinct"}
        with pytest.raises(scatterfit.InvalidInputError, match=r'Set data\.spellings\."version"'):
            scatterfit.train_reference(job)


def test_views_are_read_at_every_depth():
    table = generate_table(0)
    rows = table.to_pylist()
    views = pa.Table.from_pylist(rows, create_schema(pa.string_view()))
    derived = describe_values(FLAT_EXPRESSIONS + NESTED_EXPRESSIONS)
    data = {"categorical": list(derived), "derived": derived, "filter": "id % 3 > 0"}
    job = {"model": {"type": "linear", "parameter_count": 100_000}, "training": {"tune": False}}
    result = scatterfit.train_reference(job | {"data": data | {"train": views}}, "model")
    expected = scatterfit.train_reference(job | {"data": data | {"train": table}})
    assert result.model_digest == expected.model_digest
    model = scatterfit.load_model("model")
    assert model.predict(views).tolist() == model.predict(table).tolist()


@pytest.mark.parametrize("name", ["parquet", "csv", "json lines", "delta"])
def test_partitions_with_two_spellings_are_two_features(name):
    WRITERS[name](generate_table(0))
    rows = read_hashed_rows(create_job("logs", ["version", "region"]))
    assert [len({row[index] for row in rows}) for index in (2, 3)] == [2, 2]


def test_null_elements_of_a_duckdb_frame_are_missing():
    query = "SELECT i % 2 AS label, i AS id, [i % 5, nullif(i % 3, 0)] AS ids FROM range(99) t(i)"
    pq.write_table(duckdb.sql(query).to_arrow_table(), "logs.parquet")
    scatterfit.train_reference(create_job("logs.parquet", ["ids"]), "model")
    model = scatterfit.load_model("model")
    assert model.predict(duckdb.sql(query).df()).tolist() == model.predict("logs.parquet").tolist()


def test_field_of_a_derived_column_is_refused_instead_of_read_from_the_stored_one():
    derived = {"device": "coalesce(device, legacy_device)"}
    with pytest.raises(scatterfit.InvalidJobError, match=r"write device\['os'\]"):
        scatterfit.plan(create_job("logs", [], derived=derived, filter="device.os <> 'bot'"))


@pytest.mark.parametrize("gap_start", [5000, 9500, 14_000])
def test_long_gaps_of_a_key_that_the_filter_does_not_need_are_accepted(gap_start, monkeypatch):
    monkeypatch.setattr("scatterfit.data.formats.text.table_parser.BATCH_TEXT_SIZE", 30_000)
    rows = [{"label": i % 2, "id": i, "kind": "ad", "bot": i % 9 == 0} for i in range(16_000)]
    rows[gap_start : gap_start + 1500] = [{"kind": "heartbeat", "host": "a" * 60}] * 1500
    Path("logs").write_text("".join(json.dumps(row) + "\n" for row in rows))
    job = create_job("logs", [], filter="kind = 'ad' AND NOT bot")
    assert len(read_hashed_rows(job)) == sum(row.get("bot") is False for row in rows)


MANY_KEYS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no keys are recorded")


@pytest.mark.parametrize("key_count", [3, pytest.param(300, marks=MANY_KEYS)])
@pytest.mark.parametrize(
    ("expression", "members"),
    [("json_keys(slot, 'tags')", {"sizes": [[300, 250]]}), ("json_keys(slots[1], 'tags')", {})],
)
def test_pairs_are_a_map_for_a_function_that_reads_it_whole(expression, members, key_count):
    def create_record(tags, label=0):
        slot = members | {"tags": tags}
        return {"label": label, "id": 1, "slot": slot, "slots": [slot]}

    records = [create_record({f"k{i % key_count}": 1}, int(i % 3 == 0)) for i in range(300)]
    Path("logs.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    scatterfit.train_reference(create_job("logs.jsonl", ["x"], derived={"x": expression}), "model")
    model = scatterfit.load_model("model")
    assert model.predict([create_record([("k0", 1)])]) == model.predict(records[:1])


@pytest.mark.parametrize(
    "derived",
    [
        {"x": "concat(slot->>'$.geo.country', slot->>'$.history.geo[0][1]')"},
        {"x": "concat(slot->>'/geo/country', slot->'history'->>'geo')"},
        {"x": "concat(page->>'$.history.geo.country', slot->>'$.history.geo[0][1]')"},
        {"geo": "slot->'geo'", "x": "concat(geo->>'country', slot->>'$.history.geo[0][1]')"},
    ],
)
def test_pairs_are_an_array_although_another_path_has_an_object_with_their_key(derived):
    geo = {"geo": {"country": "US"}}
    slots = (geo | {"history": {"geo": [("city", index % 2)]}} for index in range(300))
    records = [
        {"label": index % 2, "id": 1, "slot": slot, "page": {"history": geo}}
        for index, slot in enumerate(slots)
    ]
    Path("logs.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    scatterfit.train_reference(create_job("logs.jsonl", ["x"], derived=derived), "model")
    model = scatterfit.load_model("model")
    expected = model.predict("logs.jsonl")[:2].tolist()
    assert model.predict(records[:2]).tolist() == expected != expected[::-1]
