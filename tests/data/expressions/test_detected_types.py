"""Filters on text give DuckDB's rows for the column types, or name `data.column_types`."""

import json
import random
import re
from contextlib import suppress

import duckdb
import pyarrow as pa
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.data.inspection.files import inspect_files
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidInputError
from tests.data.expressions.test_expression_sources import read_hashes
from tests.data.expressions.test_expression_types import (
    count_both_readings,
    count_values,
    write_values,
)
from tests.data.formats.text.test_damaged_text import read_text
from tests.data.helpers import MemoryStorage
from tests.jobs import INSTANT_EMULATOR


def inspect_text(text, **data):
    storage = MemoryStorage(text)
    config = DataConfig(train=(), categorical=("id",), shuffle=False, **data)
    return inspect_files(storage.files, config, storage)[0].config


def count_rows(text, **data):
    rows, skipped_count = read_text(text, inspect_text(text, **data))
    return len(rows), skipped_count


def encode_values(values, separator=","):
    rows = [("label", "x", "id"), *((index % 2, value, 1) for index, value in enumerate(values))]
    return "".join(separator.join(map(str, row)) + "\n" for row in rows).encode()


def test_yes_and_no_need_a_type_only_where_it_changes_the_rows(tmp_path):
    path = write_values(tmp_path, "csv", ["yes", "no", "no"])
    assert count_both_readings(path, "x <> 'true'", "boolean") == (2, 3)
    assert [count_values(path, text) for text in ("x = 'yes'", "x", "x = true")] == [1, 1, 1]


@pytest.mark.parametrize("kind", ["csv", "jsonl", "parquet"])
def test_integers_have_the_hash_of_bigint_in_every_format(kind, tmp_path):
    expected_count = len(duckdb.sql("FROM range(-100, 100) WHERE hash(range::BIGINT) % 3 = 0"))
    path = write_values(tmp_path, kind, range(-100, 100))
    assert count_values(path, "hash(x) % 3 = 0") == expected_count


@pytest.mark.parametrize("data", [{"filter": "x >= '20'"}, {"derived": {"id": "x >= '20'"}}])
def test_two_orders_outside_the_sample_are_refused_in_training_only(data):
    config = inspect_text(encode_values([10, 20, 30, 40]), **data)
    with pytest.raises(InvalidInputError, match=r"x = '100'.*data\.column_types\.x"):
        read_text(encode_values([10, 100]), config)
    assert len(read_hashes({"x": ["100"], "id": [1]}, config)) == 1


def test_two_orders_that_only_a_worker_finds_fail_the_run(tmp_path, monkeypatch):
    for name, value in {"SMALL_INPUT_SIZE": 0, "SAMPLE_COUNT": 1, "MAX_EFFORT": 1}.items():
        monkeypatch.setattr(f"scatterfit.data.sampling.sampler.{name}", value)
    values = random.Random(0).choices(range(10, 99), k=600_000)
    values[170_000] = 100
    (tmp_path / "logs.csv").write_bytes(encode_values(values))
    data = {"train": tmp_path / "logs.csv", "categorical": ["id"], "derived": {"id": "x >= '20'"}}
    job = {
        "data": data | {"shuffle": False},
        "model": {"type": "linear", "parameter_count": 1000},
        "training": {"tune": False, "shard_count": 1, "round_count": 1},
        "emulator": INSTANT_EMULATOR,
    }
    with open_local_emulator(tmp_path / "emulator", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        run_id = scatterfit.submit(job, platform=platform).run_id
        result = scatterfit.resume(run_id, platform=platform)
    assert (result.state, result.exit_status) == ("failed", 2)
    assert re.search(r"x = '100'.*data\.column_types\.x", result.reason)


def test_string_after_a_space_is_not_silently_unequal():
    text = encode_values(["US", "US", "DE", "DE"], ", ")
    with pytest.raises(InvalidInputError, match=r"x = ' US'.*data\.column_types\.x"):
        count_rows(text, filter="x <> 'US'")
    assert count_rows(text, filter="trim(x) <> 'US'") == (2, 0)
    assert count_rows(text, filter="x <> 'US'", column_types={"x": "string"}) == (4, 0)


def test_identifiers_of_which_some_are_digits_are_ordered_as_strings():
    assert count_rows(encode_values(["1234", "0a1f", "9c00", "ff10"]), filter="x < '8'") == (2, 0)


@pytest.mark.parametrize("other", ["", "NULL"])
@pytest.mark.parametrize("condition", ["x < '2026-03-11'", "dayofweek(x) < 2"])
def test_date_after_a_space_is_a_date(condition, other):
    text = encode_values(["2026-03-01", "2026-03-02", "2026-03-20", other], ", ")
    assert count_rows(text, filter=condition) == (2, 0)


@pytest.mark.parametrize(
    ("values", "data"),
    [
        ([7, 8, "12a", 1], {"filter": "x > 5"}),
        ([7.5, 8, "12a", 1], {"filter": "x > 5"}),
        ([7, 8, "12a", 1], {"filter": "x > 5", "column_types": {"x": "integer"}}),
        ([7, 8, "12a"], {"derived": {"id": "x * 2"}}),
        (["2026-03-01", "2026-03-02", "12a", "2026-03-20"], {"filter": "x < '2026-03-11'"}),
    ],
)
def test_invalid_value_of_an_expression_is_a_malformed_row(values, data):
    text = encode_values(values, ", ")
    with pytest.raises(InvalidInputError, match=r"line 4: .*'x': '12a' is not a"):
        count_rows(text, **data)
    assert count_rows(text, max_skipped_row_count=1, **data) == (2, 1)


def test_error_names_the_first_malformed_row_above_the_limit():
    config = inspect_text(encode_values([7, 8]), filter="x > 5")
    text = b"label,x,id\n1,a,1\n1,2,1\nb,7,1\n1,c,1\n1,7,1\n"
    for limit, line_number in enumerate([2, 4, 5]):
        with pytest.raises(InvalidInputError, match=f"line {line_number}: "):
            read_text(text, replace(config, max_skipped_row_count=limit))


def test_number_outside_the_sampled_type_is_not_skipped():
    config = inspect_text(encode_values([7, 8]), filter="x > 5", max_skipped_row_count=9)
    with pytest.raises(InvalidInputError, match=r"data\.column_types"):
        read_text(encode_values([7, 7.5]), config)


def draw_condition(generator, values):
    first, second = generator.choices(values, k=2)
    left = generator.choice(["x", "x", "coalesce(x, y)"])
    right = generator.choice(["y", f"'{first}'", first])
    operator = generator.choice(["<", "<=", ">", ">=", f"BETWEEN '{second}' AND"])
    return f"id < 2 OR {left} {operator} {right}"


@pytest.mark.parametrize("kind", ["csv", "jsonl", "quoted jsonl"])
@pytest.mark.parametrize("template", ["{}", "0{}", "{}.5"])
def test_ordering_is_refused_only_if_duckdb_has_two_results(kind, template):
    generator = random.Random(kind + template)
    database = duckdb.connect(config={"threads": 1})
    for _ in range(8):
        values = [template.format(generator.randrange(5, 30)) for _ in range(4)]
        rows = [[str(i % 2), str(i), *generator.choices(values, k=2)] for i in range(2, 12)]
        rows += [[str(i), str(i), *rows[0][2:]] for i in range(2)]
        records = [dict(zip(["label", "id", "x", "y"], row, strict=True)) for row in rows]
        text = encode_records(records, kind)
        condition = draw_condition(generator, values)
        database.register("logs", pa.Table.from_pylist(records))
        expected = {}
        for column_type, name in (("float", "DOUBLE"), ("string", "VARCHAR")):
            source = f"SELECT id::INT AS id, x::{name} AS x, y::{name} AS y FROM logs"
            with suppress(duckdb.BinderException):
                expected[column_type] = database.sql(
                    f"SELECT id FROM ({source}) WHERE {condition}"
                ).fetchall()
        has_strings = "'" in condition or kind == "quoted jsonl" or template == "0{}"
        if not has_strings or expected.get("string", expected["float"]) == expected["float"]:
            assert count_rows(text, filter=condition)[0] == len(expected["float"]), condition
            continue
        with pytest.raises(InvalidInputError, match=r"another as strings; set data\.column_types"):
            count_rows(text, filter=condition)
        for column_type, ids in expected.items():
            types = {name: column_type for name in "xy" if name in condition}
            assert count_rows(text, filter=condition, column_types=types)[0] == len(ids), condition


def encode_records(records, kind):
    if kind == "csv":
        rows = [records[0], *(record.values() for record in records)]
        return "".join(",".join(row) + "\n" for row in rows).encode()
    text = "\n".join(map(json.dumps, records))
    return (re.sub(r'"([1-9][\d.]*|0)"', r"\1", text) if kind == "jsonl" else text).encode()
