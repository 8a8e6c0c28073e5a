"""An expression reads each column with the type that the user means, or the job fails."""

import datetime
import json
import random
from decimal import Decimal

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from msgspec.structs import replace

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.config.features import InputType
from scatterfit.config.sql.analysis import distribute_negations
from scatterfit.data.arrow.columns import ColumnTypeError
from scatterfit.data.expressions.conversion import convert_column
from scatterfit.data.expressions.queries import run_query
from scatterfit.data.inspection.files import inspect_files
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.expressions.test_expression_parity import train_model
from tests.data.helpers import MemoryStorage, list_rows
from tests.data.writers import encode_table

TIMES = [datetime.datetime(2026, 2, 20, 7) + datetime.timedelta(days) for days in range(0, 40, 5)]
NOTATIONS = {
    **{
        notation: (
            [f"{time:{notation}}" for time in TIMES],
            ["'2026-03-07'", "TIMESTAMP '2026-03-12'"],
        )
        for notation in (
            *("%Y-%m-%d", "%Y-%-m-%-d", "%Y/%m/%d", "%Y.%m.%d", "%Y/%m/%d %H:%M:%S", "%Y%m%d"),
            *("%m/%d/%Y", "%d.%m.%Y", "%d-%m-%y", "%Y-%m-%dT%H:%M:%SZ"),
        )
    },
    "integers": (["-3", "2", "9", "10"], ["9", "'9'", "2.5", "'10'"]),
    "padded": (["02", "07", "10"], ["'07'", "7", "'7'"]),
    "versions": (["2.1", "2.9", "2.10", "3"], ["'2.1'", "2.5", "'2.10'"]),
}


def write_values(directory, kind, values):
    """Write a positive and a negative row for each of `values`. Return a glob of the files."""
    rows = [{"label": label, "ad_id": 1, "x": value} for value in values for label in (0, 1)]
    if kind == "partition":
        pq.write_to_dataset(pa.Table.from_pylist(rows), directory / "logs", ["x"])
        return directory / "logs/*/*.parquet"
    path = directory / f"logs.{kind}"
    if kind == "parquet":
        pq.write_table(pa.Table.from_pylist(rows), path, use_deprecated_int96_timestamps=True)
    elif kind == "csv":
        path.write_text("label,ad_id,x\n" + "".join(f"{r['label']},1,{r['x']}\n" for r in rows))
    else:
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def count_values(path, condition, **data):
    return train_model(path, categorical=["ad_id"], filter=condition, **data).row_count // 2


def count_both_readings(path, condition, number_type="float"):
    """Expect a refusal, and return the counts with `x` declared as a number and as a string."""
    with pytest.raises(InvalidInputError, match=r"another as strings; set data\.column_types\.x"):
        count_values(path, condition)
    return tuple(
        count_values(path, condition, column_types={"x": t}) for t in (number_type, "string")
    )


@pytest.mark.parametrize("kind", ["csv", "partition"])
@pytest.mark.parametrize("notation", NOTATIONS)
def test_comparison_of_text_equals_that_of_duckdb_or_is_refused(notation, kind, tmp_path):
    rng = random.Random(notation)
    values, literals = NOTATIONS[notation]
    path = write_values(tmp_path, kind, values)
    database = duckdb.connect(config={"threads": 1})
    database.execute(f"SET TimeZone = 'UTC'; CREATE TABLE logs AS FROM '{path}'")
    if "%" in notation:  # DuckDB itself compares most dates of partitions as strings.
        database.execute("CREATE OR REPLACE TABLE logs (x TIMESTAMP)")
        for value in values * 2:
            database.execute(f"INSERT INTO logs VALUES (strptime('{value}', '{notation}'))")
    is_refused = notation in ("%Y%m%d", "%m/%d/%Y", "%d.%m.%Y", "%d-%m-%y")
    for literal in literals[:1] if is_refused else literals:
        operator = rng.choice(["<", ">="]) if literal == literals[0] else "<>"
        condition = f"x {operator} {literal}"
        ((row_count,),) = database.sql(f"SELECT count(*) FROM logs WHERE {condition}").fetchall()
        if is_refused or not row_count:
            with pytest.raises(InvalidInputError, match=r"data\.filter"):
                count_values(path, condition)
        else:
            assert count_values(path, condition) == row_count // 2, condition


@pytest.mark.parametrize("kind", ["csv", "jsonl", "partition"])
@pytest.mark.parametrize(
    ("value", "condition"),
    [
        (1_772_323_200, "x < '2026-03-22'"),
        (1_772_323_200, "coalesce(x, '0') BETWEEN '0' AND '2026-03-22'"),
        (20260322, "x <> '2026-03-22'"),
        (20260301, "length(x) = 8 AND x >= '2026-03'"),
        ("2026-03-22", "x <> '20260322'"),
        ("2026-03-22", "x < '20260301'"),
        ("17 Mar 2026", "x < '2026-03-01'"),
    ],
)
def test_failed_cast_is_not_retried_as_a_comparison_of_strings(value, condition, kind, tmp_path):
    with pytest.raises(InvalidInputError, match=r"data\.filter: .*(Conversion|Binder|strptime)"):
        count_values(write_values(tmp_path, kind, [value]), condition)


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_date_in_another_notation_needs_strptime(kind, tmp_path):
    path = write_values(tmp_path, kind, ["12/31/2025", "03/17/2026"])
    with pytest.raises(InvalidInputError, match=r"data\.derived\.is_old: .*strptime"):
        train_model(path, categorical=["is_old"], derived={"is_old": "x < '2026-03-01'"})
    assert count_values(path, "strptime(x, '%m/%d/%Y') < '2026-03-01'") == 1


def test_fraction_of_a_partition_is_a_number_only_where_a_string_fails(tmp_path):
    path = write_values(tmp_path, "partition", ["2.1", "2.10", "10.5"])
    assert (count_values(path, "x <> '2.1'"), count_values(path, "x > 2.5")) == (2, 1)


def test_offset_of_a_literal_is_not_ignored(tmp_path):
    times = [datetime.datetime(2026, 5, 2, hour) for hour in (5, 12, 14)]
    path = write_values(tmp_path, "parquet", times)
    condition = "x < '2026-05-02 06:00:00-07:00'"
    with pytest.raises(InvalidInputError, match="has no time zone"):
        count_values(path, condition)
    assert count_values(path, condition, column_types={"x": "timestamp"}) == 2


@pytest.mark.parametrize("convert", [Decimal, float, str])
def test_decimal_is_never_rounded(convert):
    input_type = InputType("DECIMAL(9,2)")
    argument = convert_column(pa.array([convert("0.3000"), None]), input_type)
    assert run_query("c0", [argument], 2).array.to_pylist() == [Decimal("0.30"), None]
    with pytest.raises(ColumnTypeError, match=r"0\.004 has more than 2 decimal places"):
        convert_column(pa.array([convert("0.004")]), input_type)


def test_null_marker_of_text_is_null_after_training_on_parquet(tmp_path):
    path = tmp_path / "logs.parquet"
    pq.write_table(pa.table({"label": [0, 1], "x": ["a", None]}), path)
    train_model(path, tmp_path / "model", categorical=["y"], derived={"y": "x IS NULL"})
    model = scatterfit.load_model(tmp_path / "model")
    expected = model.predict(path).tolist()
    assert expected[0] < expected[1]
    assert model.predict(write_values(tmp_path, "csv", ["a", r"\N"])).tolist()[::2] == expected


@pytest.mark.parametrize("name", ["is_bot", "user.is_bot"])
def test_filter_that_drops_files_older_than_a_table_column_is_refused(name, tmp_path):
    for added in ({}, {"is_bot": False}):
        rows = [{"label": i, "ad_id": 1, "user": {"id": 1, **added}, **added} for i in (0, 1)]
        write_deltalake(tmp_path, pa.Table.from_pylist(rows), mode="append", schema_mode="merge")
    with pytest.raises(InvalidInputError, match=f"drops every row.*'{name}'"):
        count_values(tmp_path, f"NOT {name}")
    assert count_values(tmp_path, f"NOT coalesce({name}, false)") == 2


def test_filter_may_drop_the_null_partition_of_a_table(tmp_path):
    rows = pa.table({"label": [0, 1, 0], "ad_id": [1] * 3, "x": ["a", "a", None]})
    write_deltalake(tmp_path, rows, partition_by=["x"])
    assert count_values(tmp_path, "x = 'a'") == 1


def inspect_values(text, values, base=None):
    config = DataConfig(train=(), categorical=("y",), derived={"y": text})
    storage = MemoryStorage(("label,x\n" + "".join(f"1,{v}\n" for v in values)).encode())
    return inspect_files(storage.files, config, storage, base=base)[0].config


@pytest.mark.parametrize(
    ("text", "base_values", "values"),
    [
        ("x || '_'", ["123"], ["123.0", ""]),
        ("x || '_'", ["123", "0.5"], ["123"]),
        ("x || '_'", ["123"], ["123", "abc"]),
        ("x * 2", ["123"], ["123", "0.5"]),
    ],
)
def test_warm_start_keeps_the_values_of_a_derived_feature(text, base_values, values):
    base = inspect_values(text, base_values)
    configs = (base, inspect_values(text, values, base))
    expected, rows = (list_rows(iterate_input_batches({"x": [123]}, config)) for config in configs)
    assert rows[0][1:] == expected[0][1:]


@pytest.mark.parametrize(
    ("derived", "base_type", "new_type", "value", "expected"),
    [
        ({"y": "x > 5"}, "DECIMAL(5,2)", "DECIMAL(12,2)", 1299, True),
        ({"y": "x > 5"}, "DECIMAL(5,2)", "DOUBLE", 5.001, True),
        ({"y": "x > 5"}, "INTEGER", "DOUBLE", 5.5, True),
        ({"y": "x[1]"}, "INTEGER[]", "BIGINT[]", [2**40], 2**40),
        ({"y": "x > 5"}, "DECIMAL(12,2)", "DECIMAL(5,2)", 1299, True),
        ({"y": "x[1]"}, "BIGINT[]", "SMALLINT[]", [2**40], 2**40),
        ({"y": "x // 2"}, "INTEGER", "DOUBLE", 7, 3),
        ({"z": "x + 1", "y": "z || '_'"}, "INTEGER", "DOUBLE", 7, "8_"),
    ],
)
def test_warm_start_adopts_a_wider_type_that_changes_no_value(
    derived, base_type, new_type, value, expected
):
    job_config = DataConfig(train=(), categorical=("y",), derived=derived)
    config = None
    for name in (base_type, new_type):
        query = f"SELECT 1 AS label, {[7] if '[' in name else 7}::{name} AS x"
        storage = MemoryStorage(encode_table(duckdb.connect().sql(query).to_arrow_table()))
        config = inspect_files(storage.files, job_config, storage, base=config)[0].config
    (row,) = list_rows(iterate_input_batches({"x": [value]}, config))
    (expected_row,) = list_rows(
        iterate_input_batches({"y": [expected]}, replace(config, derived={}))
    )
    assert row[1:] == expected_row[1:]


def test_warm_start_keeps_the_hash_of_a_float_that_became_a_double():
    job_config = DataConfig(train=(), categorical=("y",), derived={"y": "coalesce(x, 0)"})
    config = None
    hashes = []
    for name in ("FLOAT", "DOUBLE"):
        query = f"SELECT 1 AS label, (range / 7)::FLOAT::{name} AS x FROM range(20)"
        storage = MemoryStorage(encode_table(duckdb.connect().sql(query).to_arrow_table()))
        dataset, rows = inspect_files(storage.files, job_config, storage, base=config)
        config = dataset.config
        hashes.append(rows.hashes.tolist())
    assert hashes[0] == hashes[1]


def test_warm_start_refuses_types_that_change_a_derived_feature():
    base = inspect_values("x || '_'", ["123"])
    with pytest.raises(InvalidInputError, match=r"derived\.y: .*'123_' becomes '123\.0_'"):
        inspect_values("x || '_'", ["123.0", "0.5"], base)


def load_feature(text, **data):
    data = {"train": "logs", "categorical": ["y"], "derived": {"y": text}} | data
    return scatterfit.load_job({"data": data})


@pytest.mark.parametrize(
    "text", ["e['{}']", "(e).{}", "struct_extract(E, '{}')", "e->>'$.{}'", "e->'{}'", "e.{}.a"]
)
def test_feature_may_read_only_other_fields_of_the_parent_of_the_label(text):
    assert load_feature(text.format("slot"), label="e.clicked").data.label == "e.clicked"
    with pytest.raises(InvalidJobError, match=r"the label 'e\.clicked'"):
        load_feature(text.format("clicked"), label="e.clicked")


@pytest.mark.parametrize("text", ["to_json(e)", "map_values(e)", "e[key]", "e->>'$.*'", "e[1]"])
def test_feature_must_not_read_the_whole_parent_of_the_label(text):
    with pytest.raises(InvalidJobError, match=r"the label 'e\.clicked'"):
        load_feature(text, label="e.clicked")


@pytest.mark.parametrize(
    "text",
    [
        *("repeat(x, 100_000)", "repeat(x, '1e5')", "lpad(x, '0xffff', 'a')"),
        *("printf('%s %*d', x, x, 1)", "printf('%.*f', x, 1.0)", "format('{:{}}', 1, x)"),
    ],
)
def test_size_limit_knows_every_notation(text):
    with pytest.raises(InvalidJobError, match=r"could take|must be a literal"):
        load_feature(text)


@pytest.mark.parametrize("text", ["printf('%d*%d %%*', x, x)", "format('{{{}}}{}', x, x)"])
def test_format_without_a_width_argument_is_allowed(text):
    assert load_feature(text).data.derived == {"y": text}


def test_cast_that_no_row_reaches_is_not_evaluated(tmp_path):
    assert count_values(write_values(tmp_path, "parquet", [1]), "NOT (x IS NULL AND 'NA')") == 1
    with pytest.raises(InvalidInputError, match="Could not convert"):
        count_values(write_values(tmp_path, "parquet", [1, None]), "NOT (x IS NULL AND 'NA')")


def test_distributed_negations_keep_the_value_of_a_condition():
    rng = random.Random(0)

    def draw_condition(depth):
        if not depth:
            return rng.choice(["c0", "c1 > 0", "c0 IS NOT NULL", "c1 NOT IN (1, c0)", "c0 = c1"])
        first, second = (draw_condition(rng.randrange(depth)) for _ in range(2))
        return f"{'NOT ' * rng.randrange(3)}({first} {rng.choice(['AND', 'OR'])} {second})"

    database = duckdb.connect(config={"threads": 1})
    rows = "unnest([0, 1, 2, NULL]) a(c0), unnest([0, 1, 2, NULL]) b(c1)"
    for sql in (draw_condition(3) for _ in range(100)):
        query = f"FROM {rows} WHERE ({sql}) IS DISTINCT FROM ({distribute_negations(sql)})"
        assert not database.sql(query).fetchall(), sql


@pytest.mark.parametrize(
    ("data", "message"),
    [
        ({"weight": ""}, r"data\.weight is empty"),
        ({"categorical": ["Y"]}, r"data\.derived\.y differs from the column 'Y' only in letter"),
    ],
)
def test_empty_or_ambiguous_column_name_is_refused(data, message):
    with pytest.raises(InvalidJobError, match=message):
        load_feature("left(y, 5)", **data)


def test_duration_has_one_value_in_a_frame_and_in_its_csv_file(tmp_path):
    durations = pd.to_timedelta([3600.5, 90_000, -30, None], unit="s")
    frame = pd.DataFrame({"label": [0, 1, 1, 0], "x": durations})
    frame.to_parquet(tmp_path / "logs.parquet")
    frame.to_csv(tmp_path / "logs.csv", index=False)
    derived = {"y": "x::VARCHAR"}
    train_model(tmp_path / "logs.parquet", tmp_path / "model", categorical=["y"], derived=derived)
    model = scatterfit.load_model(tmp_path / "model")
    assert model.predict(tmp_path / "logs.csv").tolist() == model.predict(frame).tolist()


@pytest.mark.parametrize(("value", "text"), [(r"\N", r"\N"), (Decimal("0.10"), "0.104")])
def test_feature_version_3_keeps_its_conversions(value, text, tmp_path):
    path = write_values(tmp_path, "parquet", [value])
    storage = MemoryStorage(path.read_bytes())
    config = DataConfig(train=(), categorical=("y",), derived={"y": "x || '_'"})
    config = inspect_files(storage.files, config, storage)[0].config
    config = replace(config, features=replace(config.features, version=3))
    sources = (path, write_values(tmp_path, "csv", [text]))
    expected, rows = (list_rows(iterate_input_batches(source, config)) for source in sources)
    assert rows[0][1:] == expected[0][1:]


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("x <> 2", 4),
        ("x >= 2.5", 1),
        ("greatest(x, '3') = 3", 3),
        ("x <> '10.0' AND x <> 2", 3),
        ("x || '_' = '2.10_'", 1),
        ("x::VARCHAR = '2.10'", 1),
        ("hash(coalesce(x, 'unknown')) = hash('2.10')", 1),
    ],
)
def test_decimal_partition_is_a_number_unless_it_is_used_as_text(condition, expected, tmp_path):
    path = write_values(tmp_path, "partition", ["1.5", "2.1", "2.10", "10.0"])
    assert count_values(path, condition) == expected


@pytest.mark.parametrize(
    ("values", "condition", "expected"),
    [
        (["1.5", "2.0", "2.5"], "x = 2", 1),
        (["1.5", "2.0", "2.5"], "x NOT IN ('2', '2.5')", 2),
        (["0.25", "0.5", "0.75"], "x >= '0.5'", 2),
        (["2.8", "2.9", "2.10"], "x >= '2.9'", 1),
        (["2.10", "2.11", "2.31"], "x >= '2.2'", 1),
        (["1.9", "2.8", "2.9"], "x < '2.10'", 1),
        (["2.10", "2.50", "2.90"], "x >= '2.50'", 2),
        (["2.10", "2.50", "2.90"], "x >= 2.5", 2),
        (["2.05", "2.10", "2.50", "2.90"], "x >= '2.5'", 2),
        (["2.9", "2.11", "3.1"], "x < '3.0'", 2),
        (["2.8", "2.9", "2.10"], "string_split(x, '.')::INTEGER[] >= [2, 9]", 2),
    ],
)
def test_decimal_partition_is_compared_if_its_readings_agree(values, condition, expected, tmp_path):
    assert count_values(write_values(tmp_path, "partition", values), condition) == expected


@pytest.mark.parametrize("kind", ["csv", "jsonl", "partition"])
@pytest.mark.parametrize(
    ("values", "condition", "expected"),
    [
        (["1.5", "2.5", "10.0"], "x >= '2.5'", (2, 1)),
        ([14102401, 14102500, 14102501], "x >= '141025'", (3, 2)),
        ([20010101, 20010102, 20060101], "x > '200501'", (3, 1)),
        ([2, 9, 10], "coalesce(x, '0') BETWEEN '1' AND '5'", (1, 2)),
    ],
)
def test_values_with_two_orders_need_a_declared_type(kind, values, condition, expected, tmp_path):
    assert count_both_readings(write_values(tmp_path, kind, values), condition) == expected


@pytest.mark.parametrize("kind", ["csv", "partition"])
def test_compact_dates_may_be_ordered_as_strings(kind, tmp_path):
    path = write_values(tmp_path, kind, [20260301, 20260303, 20260401])
    assert count_values(path, "x >= '20260302' AND x LIKE '202603%'") == 1


@pytest.mark.parametrize("value", ["2026.1.2", "2026/03/01"])
def test_string_that_resembles_a_date_keeps_its_text(value, tmp_path):
    assert count_values(write_values(tmp_path, "csv", [value]), f"x || '_' = '{value}_'") == 1


@pytest.mark.parametrize(
    "values", [("marketing-1", "2026-03-01"), ("may-1", "2026-03-01_sale", "20260301_sale")]
)
def test_names_are_not_dates_in_different_notations(values, tmp_path):
    path = write_values(tmp_path, "parquet", values)
    for value in values:
        assert count_values(path, f"x = '{value}'") == 1


def test_cancellation_error_of_a_float_is_no_decimal_place():
    argument = convert_column(pa.array([20 - 19.99, 0.1 + 0.2 - 0.3]), InputType("DECIMAL(9,2)"))
    assert run_query("c0", [argument], 2).array.to_pylist() == [Decimal("0.01"), 0]


@pytest.mark.parametrize("condition", ["x IS NOT NULL", "x > 0 AND x IS NOT NULL"])
def test_null_test_may_drop_files_older_than_a_table_column(condition, tmp_path):
    for added in ({}, {"x": [1, 1]}):
        rows = pa.table({"label": [0, 1], "ad_id": [1, 1], **added})
        write_deltalake(tmp_path, rows, mode="append", schema_mode="merge")
    assert count_values(tmp_path, condition) == 1


@pytest.mark.parametrize("path", ["$.{}[0].id", "/{}/b", "$.{}.*", '$."{}".a', "{}"])
@pytest.mark.parametrize("key", ["items", "clicked:source"])
def test_leading_keys_of_a_json_path_decide_whether_it_reads_the_label(path, key):
    assert load_feature(f"e->>'{path.format(key)}'", label="e.clicked").data.label == "e.clicked"
    with pytest.raises(InvalidJobError, match=r"the label 'e\.clicked'"):
        load_feature(f"e->>'{path.format('clicked')}'", label="e.clicked")


@pytest.mark.parametrize("text", ["x::TEXT", "substr(x::TEXT, 1, 10)", "left(trim(x::TEXT), 10)"])
@pytest.mark.parametrize("value", [20260301, "2026/03/01 10:00"])
def test_prefix_of_a_date_in_another_notation_is_refused(text, value, tmp_path):
    condition = f"{text} >= '2026-03-03'"
    with pytest.raises(InvalidInputError, match="different notations"):
        count_values(write_values(tmp_path, "parquet", [value]), condition)
    assert count_values(write_values(tmp_path, "parquet", TIMES), condition) == 5


def test_dates_without_leading_zeros_are_not_ordered_as_strings(tmp_path):
    path = write_values(tmp_path, "csv", ["2026/3/7", "2026/3/8", "2026/3/12", "2026/11/12"])
    assert count_values(path, "x >= '2026/3/10'") == 2


@pytest.mark.parametrize(
    ("values", "literal"),
    [
        ([14102401, 14102500, 14102501], "14102500"),
        ([14102401, 14102500, 14102501], "141025"),
        ([20260228070001, 20260301070000, 20260301070001], "20260301"),
        ([1772323101, 1772323200, 1772323201], "1772323200"),
    ],
)
def test_times_of_one_width_may_be_ordered_and_sliced(values, literal, tmp_path):
    condition = f"x >= '{literal}' AND right(x, 2) <> '00'"
    column_types = {} if len(literal) == len(str(values[0])) else {"x": "string"}
    path = write_values(tmp_path, "csv", values)
    assert count_values(path, condition, column_types=column_types) == 1


def test_equality_ignores_other_notations_of_other_days(tmp_path):
    values = ["brand", "2026-03-01", "1736402918", "May 2026 promo", "1.2.3"]
    path = write_values(tmp_path, "parquet", values)
    assert [count_values(path, f"x <> '{value}'") for value in values[1:3]] == [4, 4]


@pytest.mark.parametrize(
    "text",
    ["03/01/2026", "1.3.26", "2026/3/1 7:00", "Sun, 01 Mar 2026", "March 1, 2026", "1772323200000"],
)
def test_equality_refuses_another_notation_of_the_same_day(text, tmp_path):
    path = write_values(tmp_path, "parquet", ["brand", "2026-03-01", text])
    for literal in ("2026-03-01", text):
        with pytest.raises(InvalidInputError, match="different notations"):
            count_values(path, f"x <> '{literal}'")


@pytest.mark.parametrize("kind", ["csv", "jsonl", "partition", "parquet"])
def test_compact_time_is_not_compared_with_a_shorter_date_as_a_number(kind, tmp_path):
    path = write_values(tmp_path, kind, [20260228235959, 20260301000000, 20260302070000])
    if kind == "parquet":
        with pytest.raises(InvalidInputError, match="different numbers of digits"):
            count_values(path, "x >= '20260301'")
    else:
        assert count_both_readings(path, "x >= '20260301'", "integer") == (3, 2)
    assert count_values(path, "x >= '20260301000000'") == 2
    assert count_values(path, "x >= '20000000'") == 3


def test_stored_hour_without_a_century_is_not_compared_with_a_shorter_date(tmp_path):
    path = write_values(tmp_path, "parquet", [14102401, 14102500, 14102501])
    with pytest.raises(InvalidInputError, match="different numbers of digits"):
        count_values(path, "x >= '141025'")
    assert count_values(path, "x >= '141025'", column_types={"x": "string"}) == 2
    assert [count_values(path, f"x >= {bound}") for bound in ("'14102500'", 141025)] == [2, 3]


@pytest.mark.parametrize("kind", ["csv", "parquet"])
@pytest.mark.parametrize(
    ("values", "literal"),
    [
        ([10010001, 10010002, 20010001], "100500"),
        ([10010101, 10010102, 10060101], "100501"),
        ([20010001, 20010002, 20060001], "200501"),
        ([20010135, 20010136, 20060139], "200501"),
    ],
)
def test_identifiers_are_compared_with_a_shorter_literal_as_numbers(
    values, literal, kind, tmp_path
):
    column_types = {} if kind == "parquet" else {"x": "integer"}
    path = write_values(tmp_path, kind, values)
    assert count_values(path, f"x > '{literal}'", column_types=column_types) == 3
