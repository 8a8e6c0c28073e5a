"""Expressions over columns that are empty, absent or late give DuckDB's values on typed rows."""

import random
from datetime import date
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.config.features import InputType
from scatterfit.data.inspection.files import inspect_files
from tests.data.expressions.test_format_independence import (
    create_job,
    read_hashed_rows,
    write_expected_rows,
    write_json_lines,
)
from tests.data.formats.text.test_damaged_text import read_text
from tests.data.helpers import MemoryStorage

ROW_COUNT = 200
LATE_NAMES = ["deal", "rebate", "fee", "new_id", "coupon", "is_test", "end_day", "end_time"]
CATEGORICAL_EXPRESSIONS = [
    "coalesce(deal, bid)",
    "coalesce(bid, deal)",
    "coalesce(deal, rebate, fee, bid * 2)",
    "coalesce(deal, doubled)",
    "coalesce(any_id, 0)",
    "greatest(deal, bid, floor)",
    "least(bid, deal, floor)",
    "list_max([deal, bid, floor])",
    "CASE WHEN deal > 0 THEN deal ELSE bid END",
    "if(is_test, deal, floor)",
    "nullif(bid, deal)",
    "deal IS DISTINCT FROM bid",
    "coalesce(deal, 0) > 20",
    "bid * coalesce(rebate, 1)",
    "floor(coalesce(deal, 0))",
    "coalesce(new_id, old_id)",
    "coalesce(new_id, 0)",
    "coalesce(new_id, id) // 2",
    "coalesce(new_id, 0) % 10",
    "coalesce(new_id, old_id) > old_id",
    "concat(coalesce(new_id, id), '_', coalesce(deal, bid))",
    "concat(coupon, '_', id)",
    "coalesce(coupon, 'none')",
    "CASE WHEN bid > floor THEN coupon END",
    "coalesce(coupon LIKE 'a%', false) OR greatest(deal, bid, floor) = bid",
    "coalesce(end_day, day)::VARCHAR",
    "coalesce(is_test, false)",
    "NOT is_test OR bid > floor",
    "end_day - day",
    "end_time >= day",
    "hour(end_time - INTERVAL 8 HOUR)",
]
NUMERIC_EXPRESSIONS = ["coalesce(deal, 0)", "deal * 2", "id * rebate", "coalesce(discount, 0) + 1"]
HELPER_COLUMNS = {
    "doubled": "bid * 2",
    "discount": "rebate * 100",
    "any_id": "coalesce(new_id, id)",
}
CONDITION = "greatest(deal, bid, floor) > floor"
WRITERS = {"csv": pa.csv.write_csv, "jsonl": write_json_lines, "parquet": pq.write_table}


def generate_table(seed):
    """The columns `LATE_NAMES` have values only in the second half."""
    rng = random.Random(seed)

    def draw_row(index):
        row = {name: rng.randrange(10, 3000) / 8 for name in ("bid", "floor", "deal", "rebate")}
        row |= {name: rng.randrange(2**62) for name in ("old_id", "new_id")}
        row |= {name: str(date(2026, 3, rng.randrange(1, 30))) for name in ("day", "end_day")}
        row["end_time"] = f"{row['end_day']} {rng.randrange(24):02}:30:00"
        row |= {"fee": 0.5, "coupon": rng.choice(["a1", "b2"]), "is_test": rng.random() < 0.5}
        row |= {name: None for name in LATE_NAMES if index < ROW_COUNT or rng.random() < 0.3}
        return {"label": rng.randrange(2), "id": index} | row

    return pa.Table.from_pylist(list(map(draw_row, range(2 * ROW_COUNT))))


def parse_dates(table):
    for name, kind in {"day": "date32", "end_day": "date32", "end_time": "timestamp[s]"}.items():
        if name in table.column_names and table[name].type == pa.string():
            table = table.drop_columns(name).append_column(name, table[name].cast(kind))
    return table


def write_table(table, path):
    """A column without a value has no type, as in a table of Python objects."""
    table = pa.Table.from_pylist(table.to_pylist())
    Path(path).parent.mkdir(exist_ok=True)
    kind = Path(path).suffix[1:]
    WRITERS[kind](table if kind == "jsonl" else parse_dates(table), Path(path))


def train_expected_model(table, categorical, numeric):
    """Train on the results of DuckDB, and return the job."""
    source = parse_dates(table)
    write_expected_rows(source, HELPER_COLUMNS | categorical | numeric, CONDITION)
    job = create_job("expected.parquet", categorical, numeric=list(numeric))
    scatterfit.train_reference(job, "expected")
    return job


@pytest.mark.parametrize(
    ("seed", "kind", "layout"),
    [
        (seed, *case)
        for seed, case in enumerate(
            (kind, layout) for kind in WRITERS for layout in ("empty", "absent", "late")
        )
    ],
)
def test_column_without_values_adapts_to_the_other_operands(seed, kind, layout):
    table = generate_table(seed)
    early_rows = table[:ROW_COUNT]
    write_table(early_rows.drop_columns(LATE_NAMES * (layout != "empty")), f"logs/0.{kind}")
    if layout == "late":
        write_table(table[ROW_COUNT:], f"logs/1.{kind}")
    categorical = {f"x{index}": text for index, text in enumerate(CATEGORICAL_EXPRESSIONS)}
    numeric = {f"y{index}": text for index, text in enumerate(NUMERIC_EXPRESSIONS)}
    derived = HELPER_COLUMNS | categorical | numeric
    data = {"derived": derived, "filter": CONDITION, "optional_columns": LATE_NAMES}
    job = create_job("logs", categorical, numeric=list(numeric), **data)
    expected_job = train_expected_model(
        table if layout == "late" else early_rows, categorical, numeric
    )
    assert read_hashed_rows(job) == read_hashed_rows(expected_job)
    scatterfit.train_reference(job, "model")
    write_expected_rows(parse_dates(table), HELPER_COLUMNS | categorical | numeric, "true")
    expected = scatterfit.load_model("expected").predict("expected.parquet").tolist()
    model = scatterfit.load_model("model")
    for other_kind in WRITERS:
        write_table(table, f"rows.{other_kind}")
        assert model.predict(f"rows.{other_kind}").tolist() == expected


def inspect_lines(lines, base=None, **data):
    storage = MemoryStorage("".join(f"{line}\n" for line in ("label,deal,bid", *lines)).encode())
    config = DataConfig(train=(), categorical=("y",), shuffle=False, **data)
    dataset, rows = inspect_files(storage.files, config, storage, base=base)
    return dataset.config, rows.hashes.tolist()


def test_empty_column_adapts_if_another_column_needs_another_type():
    condition = "greatest(deal, bid, 9.75) = bid AND left(label, 1) <> 'x'"
    lines = ["1,,9.5", "0,,10", "1,,100"]
    config, rows = inspect_lines(lines, derived={"y": "bid"}, filter=condition)
    assert len(rows) == 2
    assert len(read_text(b"label,deal,bid\n1,2.5,10\n1,10.5,10\n", config)[0]) == 1


def test_empty_column_can_hold_the_literal_that_it_is_compared_with():
    derived = {"y": "coalesce(nullif(deal, '-'), bid)"}
    config, _ = inspect_lines(["1,,9.5", "0,,10"], derived=derived)
    first, second = read_text(b"label,deal,bid\n1,2.5,10\n1,-,2.5\n", config)[0]
    assert first == second


@pytest.mark.parametrize("base_type", ["VARCHAR", "DOUBLE"])
def test_warm_start_keeps_the_types_of_a_feature_whose_column_is_still_empty(base_type):
    """Earlier releases chose VARCHAR, with which the feature is `2_` instead of `2.0_`."""
    lines, derived = ["1,,2", "0,,2.50"], {"y": "coalesce(deal, bid) || '_'"}
    declared = dict.fromkeys(("deal", "bid"), {"VARCHAR": "string", "DOUBLE": "float"}[base_type])
    _, expected = inspect_lines(lines, derived=derived, column_types=declared)
    base, _ = inspect_lines(lines, derived=derived)
    types = {"data.derived.y": dict.fromkeys(declared, InputType(base_type, is_text=True))}
    base = replace(base, features=replace(base.features, expression_types=types))
    assert inspect_lines(lines, base, derived=derived)[1] == expected


@pytest.mark.xfail(
    strict=True, raises=scatterfit.InvalidInputError, reason="no sampled value has a fraction"
)
def test_empty_column_beside_an_integer_accepts_a_later_fraction():
    write_table(generate_table(0)[:ROW_COUNT], "logs/0.csv")
    job = create_job("logs", ["x"], derived={"x": "coalesce(deal, 0)"})
    scatterfit.train_reference(job, "model")
    assert len(scatterfit.load_model("model").predict([{"id": 1, "deal": 9.5}])) == 1


def test_empty_column_beside_integers_accepts_a_later_string():
    write_table(generate_table(0)[:ROW_COUNT], "logs/0.csv")
    job = create_job("logs", ["x"], derived={"x": "coalesce(coupon, id)"})
    scatterfit.train_reference(job, "model")
    assert len(scatterfit.load_model("model").predict([{"id": 1, "coupon": "9f1c-7"}])) == 1


@pytest.mark.parametrize(
    "derived",
    [
        {"y": "coalesce(deal, bid)"},
        {"y": "concat(if(deal IS NULL, bid, deal), '_')"},
        {"user": "coalesce(deal, bid)", "y": "lower(user)"},
    ],
)
def test_empty_column_beside_integers_reads_later_integers_and_strings(derived):
    config, _ = inspect_lines(["1,,7", "0,NULL,8"], derived=derived)
    lines = b"label,deal,bid\n1,,7\n1,7.0,8\n1,NA,7\n1, 7,8\n1,9f1c-7,7\n1,9f1c-7,8\n"
    rows = read_text(lines, config)[0]
    assert rows == [rows[0]] * 4 + [rows[4]] * 2
    assert rows[0] != rows[4]


def test_holdout_may_have_the_first_strings_of_a_column_beside_integers():
    rows = [{"label": i % 2, "id": i % 7, "uuid": None} for i in range(ROW_COUNT)]
    write_table(pa.Table.from_pylist(rows), "logs/0.csv")
    write_table(pa.Table.from_pylist([row | {"uuid": "9f1c-7"} for row in rows]), "test/0.csv")
    job = create_job("logs", ["x"], derived={"x": "coalesce(uuid, id)"}, holdout="test")
    assert scatterfit.train_reference(job).row_count == ROW_COUNT


@pytest.mark.parametrize(
    "derived",
    [{"y": "greatest(deal, bid, '9.75')"}, {"price": "coalesce(deal, bid)", "y": "price > '9.75'"}],
)
def test_warm_start_orders_the_numbers_that_an_earlier_release_read_as_strings(derived):
    lines = ["1,,9.5", "0,,10", "1,,100"]
    base, expected = inspect_lines(lines, derived=derived)
    strings = {
        "deal": InputType("VARCHAR", True),
        "bid": InputType("VARCHAR", True, True, "DOUBLE"),
    }
    types = base.features.expression_types | {f"data.derived.{next(iter(derived))}": strings}
    base = replace(base, features=replace(base.features, expression_types=types))
    assert inspect_lines(lines, base, derived=derived)[1] == expected
