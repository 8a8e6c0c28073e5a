"""Every allowed function gives DuckDB's result on a batch that is large enough for dictionaries."""

import datetime
import random
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.config.sql.allowlist import FUNCTION_GROWTH_FACTORS
from scatterfit.config.sql.program import MAX_DERIVED_COUNT
from tests.data.expressions.test_format_independence import (
    compute_expected_rows,
    create_job,
    describe_values,
    read_hashed_rows,
    write_json_lines,
)

ROW_COUNT = 2100
"""DuckDB evaluates a dictionary differently from 2,000 rows in a batch."""
WORDS = pa.list_(pa.string())
COLUMNS = {
    "word": (pa.string(), ["ab", "ba", "Ée"]),
    "digits": (pa.string(), ["41a0", "61b0"]),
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


def generate_table(seed):
    rng = random.Random(seed)
    columns = {
        name: pa.array(rng.choices([*values, None], k=ROW_COUNT), kind)
        for name, (kind, values) in COLUMNS.items()
    }
    return pa.table({"label": [0, 1] * (ROW_COUNT // 2), "id": range(ROW_COUNT)} | columns)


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


def test_each_function_has_the_result_of_duckdb_in_parquet_and_json_lines():
    table = generate_table(0)
    pq.write_table(table, "logs.parquet")
    write_json_lines(table.drop_columns(TYPED_NAMES), Path("logs.jsonl"))
    all_calls = list_calls()
    text_calls = [call for call in all_calls if not any(name in call for name in TYPED_NAMES)]
    for path, calls in (("logs.parquet", all_calls), ("logs.jsonl", text_calls)):
        for start in range(0, len(calls), MAX_DERIVED_COUNT):
            derived = describe_values(calls[start : start + MAX_DERIVED_COUNT])
            rows = read_hashed_rows(create_job(path, derived, derived=derived))
            assert rows == compute_expected_rows(table, derived, "true"), derived


@pytest.mark.parametrize("path", ["logs.parquet", "logs.jsonl"])
@pytest.mark.parametrize("argument", ["word", "'É'"])
def test_error_that_cuts_a_character_names_its_expression(path, argument):
    table = generate_table(0).drop_columns(TYPED_NAMES)
    (pq.write_table if path == "logs.parquet" else write_json_lines)(table, Path(path))
    job = create_job(path, ["x"], derived={"x": f"unhex({argument})::VARCHAR || word"})
    with pytest.raises(scatterfit.InvalidInputError, match=r"data\.derived\.x: .*hex digit"):
        read_hashed_rows(job)
