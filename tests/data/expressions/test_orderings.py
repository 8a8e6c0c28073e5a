"""An ordering of undeclared strings is refused if and only if DuckDB has two results for it."""

import json
import random

import duckdb
import pyarrow as pa
import pytest
from msgspec.structs import replace

from scatterfit.errors import InvalidInputError
from scatterfit.nightly.comparison_config import combine_configs
from tests.data.expressions.test_detected_types import count_rows, inspect_text
from tests.data.formats.text.test_damaged_text import read_text

DERIVED = {"first": "coalesce(x, y)", "z": "first"}
CONDITIONS = [
    "greatest(x, y) = x",
    "least(x, y) = x",
    "greatest(unset, x, y) = x",
    "greatest(rare, x) = x",
    "list_max([x, y]) = x",
    "list_min(ARRAY[x, y]) = x",
    "array_sort([x, y], 'DESC')[1] = x",
    "list_reverse_sort([x, y])[1] = x",
    "list_grade_up([x, y])[1] = 1",
    "list_median([x, y, '4']) = x",
    "list_max(pair) = x",
    "list_min(list_filter(pair, lambda item: item IS NOT NULL)) = x",
    "[x] < [y]",
    "rare > x",
    "rare > rare_too",
    "z > y",
    "CASE WHEN kind = 'view' THEN x END > y",
    "len(list_filter(pair, lambda item: item > y)) > 0",
    "[greatest(item, y) for item in pair][1] = x",
    "list_max([item for item in pair if item IS NOT NULL]) = x",
    "list_reduce(pair, lambda a, b: least(a, b)) = x",
    "x > ANY(pair)",
    "list_bool_or([list_bool_or([a > b for b in pair[2:]]) for a in pair[:1]])",
]
REFUSAL = r"another as strings; set data\.column_types"


def generate_records(values):
    """The first two rows have `-`, as have most in the rare columns."""
    rng = random.Random(0)
    records = []
    for index in range(60):
        x, y, *rare = rng.choices(values, k=4) if index > 1 else "----"
        rare = rare if index % 4 == 3 else "--"
        record = {"label": index % 2, "id": index, "kind": "view", "unset": None, "x": x, "y": y}
        records.append(record | {"rare": rare[0], "rare_too": rare[1], "pair": [x, y]})
    return records


def count_expected_rows(records, condition, type_name):
    names = ("unset", "x", "y", "rare", "rare_too")
    casts = [f"TRY_CAST({name} AS {type_name}) AS {name}" for name in names]
    casts.append(f"TRY_CAST(pair AS {type_name}[]) AS pair")
    database = duckdb.connect(config={"threads": 1})
    database.register("logs", pa.Table.from_pylist(records))
    source = f"SELECT * REPLACE ({', '.join(casts)}) FROM logs"
    return len(
        database.sql(f"FROM (SELECT *, coalesce(x, y) AS z FROM ({source})) WHERE {condition}")
    )


def count_kept_rows(records, condition, **data):
    text = "".join(json.dumps(record) + "\n" for record in records).encode()
    return count_rows(text, filter=condition, derived=DERIVED, **data)[0]


@pytest.mark.parametrize("condition", CONDITIONS)
def test_ordering_needs_a_declared_type_only_if_it_has_two_results(condition):
    condition = f"id > 1 AND {condition}"
    records = generate_records(["2.5", "9", "10", "31.5", "100"])
    counts = [count_expected_rows(records, condition, name) for name in ("VARCHAR", "DOUBLE")]
    assert counts[0] != counts[1]
    with pytest.raises(InvalidInputError, match=REFUSAL):
        count_kept_rows(records, condition)
    types = {"pair": "string[]"} if "pair" in condition else {}
    types |= {"rare" if "rare" in condition else "x": "string"}
    assert count_kept_rows(records, condition, column_types=types) == counts[0]
    records = generate_records(["2.5", "3", "4.25", "9"])
    assert count_kept_rows(records, condition) == count_expected_rows(records, condition, "VARCHAR")


def test_null_for_the_placeholder_does_not_decide_the_order():
    records = generate_records(["9", "10"])
    with pytest.raises(InvalidInputError, match=REFUSAL):
        count_kept_rows(records, "greatest(nullif(x, '-'), nullif(y, '-')) = x")


@pytest.mark.parametrize("type_name", ["VARCHAR", "DOUBLE"])
def test_cast_decides_the_order(type_name):
    records = generate_records(["9", "10"])
    condition = f"greatest(TRY_CAST(x AS {type_name}), TRY_CAST(y AS {type_name})) = '9'"
    assert count_kept_rows(records, condition) == count_expected_rows(records, condition, "VARCHAR")


@pytest.mark.parametrize("condition", ["greatest(x, id) = id", "least(id, x) = id"])
def test_quoted_digits_beside_a_number_are_numbers(condition):
    records = generate_records(["9", "10", "31"])[2:]
    assert count_kept_rows(records, condition) == count_expected_rows(records, condition, "DOUBLE")


def test_trained_feature_keeps_its_order_in_the_gate_and_in_evaluation():
    old_text = b"label,x,y\n0,-,-\n1,2,3\n0,4,5\n"
    text = old_text + b"1,9,10\n"
    derived = {"id": "greatest(x, y)"}
    incumbent = inspect_text(old_text, derived=derived)
    with pytest.raises(InvalidInputError, match=REFUSAL):
        read_text(text, incumbent)
    candidate = inspect_text(text, derived=derived, column_types={"x": "string"})
    evaluated = replace(incumbent, features=replace(incumbent.features, accepts_any_format=True))
    for config in (combine_configs(candidate, incumbent), evaluated):
        assert read_text(text, config) == read_text(text, candidate)


@pytest.mark.parametrize(
    "condition",
    [
        "left(x, 2) > left(y, 2)",
        "(to_json(pair)->>0) > (to_json(pair)->>1)",
        "len([item for item in string_split(x || ',' || y, ',') if item > y]) > 0",
        "[item::VARCHAR > y for item in pair][1]",
    ],
)
def test_string_that_an_expression_computes_has_the_order_of_text(condition):
    """Such a function returns a string in every format, so DuckDB has only one result."""
    records = generate_records(["9", "10"])
    assert count_kept_rows(records, condition) == count_expected_rows(records, condition, "VARCHAR")
