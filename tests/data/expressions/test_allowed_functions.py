"""Every allowed function and operator gives DuckDB's result in every format, also in `predict`.

By default, each format gets another sample of the expressions. This command runs all of them:

    SCATTERFIT_ALL_EXPRESSIONS=1 pytest -n 4 tests/data/expressions/test_allowed_functions.py
"""

import csv
import datetime
import json
import os
import random
import re
import tomllib
from functools import cache, partial
from pathlib import Path

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

import scatterfit
from scatterfit.config.sql.allowlist import (
    FUNCTION_GROWTH_FACTORS,
    OPERATOR_TYPES,
    PLAIN_NODE_CLASSES,
)
from scatterfit.config.sql.program import MAX_DERIVED_COUNT
from tests.data.expressions.test_format_independence import (
    create_job,
    describe_values,
    read_hashed_rows,
    write_expected_rows,
    write_json_lines,
)
from tests.service.submission.test_table_selection import create_iceberg_table

PARTITION_SIZES = {"41a0": 2100, "61b0": 150, None: 150}
"""By value of `digits`. DuckDB evaluates a dictionary differently from 2,000 rows in a batch."""
ROW_COUNT = sum(PARTITION_SIZES.values())
WORDS = pa.list_(pa.string())
COLUMNS = {
    "word": (pa.string(), ["ab", "ba", "Ée"]),
    "amount": (pa.int64(), [1, 2, 7]),
    "price": (pa.float64(), [0.1, 2.5, 1 / 3]),
    "flag": (pa.bool_(), [False, True]),
    "words": (WORDS, [[], ["ab"], ["ba", None, "ab", "ba"]]),
    "tags": (WORDS, [["ab", "c"], ["ba", "d"]]),
    "amounts": (pa.list_(pa.int64()), [[1, 2], [7, 1], [2, 2]]),
    "flags": (pa.list_(pa.bool_()), [[True, False], [True, True]]),
    "groups": (pa.list_(WORDS), [[], [["ab"], [], ["ba", "c"]], [None, ["c"]]]),
    "instant": (pa.timestamp("us"), [datetime.datetime(2026, 3, day, day) for day in (1, 9)]),
    "item": (pa.struct({"ab": pa.string()}), [{"ab": "ba"}, {"ab": "c"}, {"ab": None}]),
    "labels": (pa.map_(pa.string(), pa.string()), [[], [("ab", "ba"), ("c", None)]]),
}
TYPED_NAMES = ["instant", "item", "labels"]
"""JSON has no timestamps, and tells neither structs nor maps from JSON text."""
ARGUMENT_LISTS = [
    *("groups", "words", "amounts", "flags", "word", "amount", "price", "instant", "item"),
    *("labels", "word, 'b', amount", "word PLACING digits FROM 1"),
    *("words, tags", "words, word", "amounts, amounts", "words, amount", "words, amounts"),
    *("words, flags", "word, digits", "word, amount", "amount, amount", "labels, word"),
    *("words, amount, 2", "word, amount, 2", "word, 'ab', 'c'", "word, words", "amount, 2"),
    *("words, lambda x: x <> word", "tags, lambda x, y: x || y", "words, 2", "tags, tags"),
    *("'day', instant", "'day', instant, DATE '2026-03-05'", "instant, '%d'", "'UTC', instant"),
    *("instant, INTERVAL 5 HOUR", "INTERVAL 5 HOUR, instant", "amount::VARCHAR, '%d'", "digits"),
    *("to_json(words)", "to_json(words), '$[0]'", "to_json(words), '[\"VARCHAR\"]'", "2, 7"),
    *("to_json(words), to_json(tags)", "item, 'ab'", "item, x := word", "item, {'x': word}"),
    *("row(word, 'c'), word", "row(word, 'c'), 1", "labels, labels", "labels, word, 'ba'"),
    *("map_entries(labels)", "encode(word)", "amount::INT", "amount::INT, 2", "flag, word, digits"),
    *("amount, 2, 7", "2026, amount, 7, 1, 2, 3", "word, 7, 'c'", "'{}', word", "'%s', word", ""),
    "array_value(coalesce(price, 1), 1), array_value(2::DOUBLE, 7)",
    *("('0195a0b0-0000-7000-8000-00000000' || digits)::UUID", "word IN digits", "x := word"),
]
OPERATIONS = [
    *(f"amount {operator} price" for operator in ("=", "<>", "<", "<=", ">", ">=")),
    *("word IS DISTINCT FROM 'ab'", "digits IS NOT DISTINCT FROM NULL", "amount BETWEEN 2 AND 7"),
    *("flag AND amount > 1", "flag OR amount > 1", "NOT flag", "word COLLATE NOCASE = 'AB'"),
    *("CASE WHEN flag THEN word ELSE digits END", "if(flag, amount, price)", "ARRAY[word, digits]"),
    *("words[amount]", "words[2:]", "word[:amount]", "labels['ab']", "(item).ab", "-amount"),
    *("word IN ('ab', digits)", "amount NOT IN (1, 2)", "coalesce(word, digits)", "words IS NULL"),
    *("digits IS NOT NULL", "try(digits[:3]::INT)", "TRY_CAST(price AS INT)", "instant::DATE"),
    *("to_json(words)->0", "to_json(words)->>0", "[x || word FOR x IN tags]"),
]
JOB = {
    "model": {"type": "linear", "parameter_count": 100_000},
    "training": {"shard_count": 1, "round_count": 1, "tune": False},
}


def generate_table(seed):
    rng = random.Random(seed)
    columns = {
        name: pa.array(rng.choices([*values, None], k=ROW_COUNT), kind)
        for name, (kind, values) in COLUMNS.items()
    }
    columns["digits"] = [value for value, size in PARTITION_SIZES.items() for _ in range(size)]
    return pa.table({"label": rng.choices([0, 1], k=ROW_COUNT), "id": range(ROW_COUNT)} | columns)


@cache
def list_calls():
    """Return a call of each function, with the first arguments that give DuckDB a value."""
    database = duckdb.connect(config={"threads": 1})
    database.register("source", generate_table(0))
    database.execute("CREATE TABLE logs AS FROM source LIMIT 100")

    def is_valid(call):
        try:
            values = database.sql(f"SELECT DISTINCT ({call})::VARCHAR FROM logs").fetchall()
            if values == [(None,)]:
                return False
            return bool(create_job("logs", ["x"], derived={"x": call}))
        except (duckdb.Error, UnicodeDecodeError, scatterfit.InvalidJobError):
            return False

    rows = database.sql("SELECT function_name FROM duckdb_functions()").fetchall()
    calls = {}
    for name in sorted(FUNCTION_GROWTH_FACTORS.keys() & {name for (name,) in rows}):
        function = name if name.isidentifier() else f'"{name}"'
        calls[name] = next(filter(is_valid, (f"{function}({a})" for a in ARGUMENT_LISTS)), None)
    assert [name for name in calls if calls[name] is None] == []
    return list(calls.values())


def write_csv(table, path):
    with path.open("w", newline="", encoding="utf-8") as file:
        csv.writer(file).writerows([table.column_names, *map(dict.values, table.to_pylist())])


def write_records(table, path):
    path.write_text("".join(json.dumps(row, default=str) + "\n" for row in table.to_pylist()))


def split_partitions(table):
    start = 0
    for value, size in PARTITION_SIZES.items():
        yield value, table.slice(start, size)
        start += size


def write_partitions(write_file, table, directory):
    for value, part in split_partitions(table):
        path = Path(directory, f"digits={value or '__HIVE_DEFAULT_PARTITION__'}", "part")
        path.parent.mkdir(parents=True)
        write_file(part.drop_columns("digits"), path)
    return directory


def write_delta(table, directory):
    for _, part in split_partitions(table):
        write_deltalake(directory, part, mode="append", partition_by=["digits"])
    return directory


def write_iceberg(table, directory):
    iceberg_table = create_iceberg_table(directory, table.schema, ["digits"])
    for _, part in split_partitions(table):
        iceberg_table.append(part)
    return directory


def create_views(table, _):
    string = pa.string_view()
    types = {"word": string, "digits": string, "item": pa.struct({"ab": string})}
    types |= {"words": pa.list_view(string), "tags": pa.large_list_view(string)}
    types |= {"groups": pa.list_(pa.list_view(string)), "amounts": pa.list_view(pa.int64())}
    types |= {"labels": pa.map_(string, string)}
    schema = pa.schema((field.name, types.get(field.name, field.type)) for field in table.schema)
    return pa.Table.from_pylist(table.to_pylist(), schema)


def write_views(table, path):
    """pyarrow cannot write a struct of views in several batches."""
    pq.write_table(create_views(table, None), path, write_batch_size=ROW_COUNT)


FILE_FORMATS = {
    "parquet": partial(write_partitions, pq.write_table),
    "plain": partial(write_partitions, partial(pq.write_table, use_dictionary=False)),
    "csv": partial(write_partitions, write_csv),
    "jsonl": partial(write_partitions, write_records),
    "delta": write_delta,
    "iceberg": write_iceberg,
    "view files": partial(write_partitions, write_views),
}
FORMATS = FILE_FORMATS | {
    "arrow": lambda table, _: table,
    "views": create_views,
    "pandas": lambda table, _: table.to_pandas(types_mapper=pd.ArrowDtype),
    "polars": lambda table, _: pl.from_arrow(table),
}
"""Each function takes a table and a directory, and returns a value for `data.train`."""
OMITTED_NAMES = {
    "csv": [name for name, (kind, _) in COLUMNS.items() if pa.types.is_nested(kind)],
    "jsonl": ["item", "labels"],
}
"""CSV has no nested types, and JSON tells neither structs nor maps from JSON text."""


def test_expressions_have_every_allowed_function_and_operator():
    query = f"SELECT {', '.join(OPERATIONS + list_calls())}"
    ((tree,),) = duckdb.execute("SELECT json_serialize_sql(?)", [query]).fetchall()
    names = set(re.findall(r'"(?:class|type)":"(\w+)"', tree))
    names.add("COMPARE_NOT_IN")  # The parser may write `NOT IN` as a negation of `IN`.
    assert {*OPERATOR_TYPES, *PLAIN_NODE_CLASSES, "CAST"} <= names


def check_expressions(table, source, expressions):
    """The oracle is a model without expressions, whose columns DuckDB has computed."""
    derived = describe_values(expressions)
    write_expected_rows(table, derived, "true")
    scatterfit.train_reference(create_job("expected.parquet", derived), "expected")
    expected_model = scatterfit.load_model("expected")
    expected = expected_model.predict("expected.parquet")
    data = {"train": source, "categorical": ["id", *derived], "derived": derived, "shuffle": False}
    scatterfit.train_reference(JOB | {"data": data}, "model")
    model = scatterfit.load_model("model")
    np.testing.assert_array_equal(model.parameters, expected_model.parameters, str(derived))
    for rows in (source, table):
        np.testing.assert_array_equal(model.predict(rows), expected, str(derived))
    for count in (1, 50):
        predictions = model.predict(table[:count].to_pylist())
        np.testing.assert_array_equal(predictions, expected[:count], str(derived))


@pytest.mark.parametrize(("seed", "name"), list(enumerate(FORMATS)))
def test_training_and_prediction_have_the_results_of_duckdb(seed, name):
    omitted_names = OMITTED_NAMES.get(name, [])
    table = generate_table(seed).drop_columns(omitted_names)
    expressions = [
        text
        for text in list_calls() + OPERATIONS
        if set(re.findall(r"\w+", text)).isdisjoint(omitted_names)
    ]
    if not os.environ.get("SCATTERFIT_ALL_EXPRESSIONS"):
        expressions = expressions[seed :: len(FORMATS)]
    source = FORMATS[name](table, "logs")
    for start in range(0, len(expressions), MAX_DERIVED_COUNT):
        check_expressions(table, source, expressions[start : start + MAX_DERIVED_COUNT])


@pytest.mark.parametrize("name", FILE_FORMATS)
def test_job_of_init_trains(name):
    table = generate_table(0).drop_columns(OMITTED_NAMES.get(name, []))
    job = tomllib.loads(scatterfit.init(FORMATS[name](table, "logs"), "label")) | JOB
    assert scatterfit.train_reference(job).row_count == pytest.approx(0.9 * ROW_COUNT, rel=0.03)


@pytest.mark.parametrize("path", ["logs.parquet", "logs.jsonl"])
@pytest.mark.parametrize("argument", ["word", "'É'"])
def test_error_that_cuts_a_character_names_its_expression(path, argument):
    table = generate_table(0).drop_columns(TYPED_NAMES)
    (pq.write_table if path == "logs.parquet" else write_json_lines)(table, Path(path))
    job = create_job(path, ["x"], derived={"x": f"unhex({argument})::VARCHAR || word"})
    with pytest.raises(scatterfit.InvalidInputError, match=r"data\.derived\.x: .*hex digit"):
        read_hashed_rows(job)
