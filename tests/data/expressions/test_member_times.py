"""Generated jobs on the times in JSON objects give DuckDB's values.

The oracle reads each time as a string. It casts the operands of an ordering, and selects the latest
of several times with a subquery.
"""

import asyncio
import json
import random
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.data.expressions.evaluation import Evaluator
from scatterfit.data.schema import list_job_steps
from scatterfit.errors import InvalidInputError
from scatterfit.service.submission.inputs import inspect_inputs
from tests.data.expressions.test_format_independence import create_job

ROW_COUNT = 40
ZONES = [UTC, timezone(timedelta(hours=9)), timezone(timedelta(hours=-5))]
NOTATIONS = {
    "local": lambda time, rng: f"{time:%Y-%m-%dT%H:%M:%S}",
    "space": lambda time, rng: f"{time:%Y-%m-%d %H:%M:%S}",
    "utc": lambda time, rng: f"{time:%Y-%m-%dT%H:%M:%S}{rng.choice(['', '.250'])}Z",
    "zones": lambda time, rng: time.astimezone(rng.choice(ZONES)).isoformat(),
    "mixed": lambda time, rng: f"{time:%Y-%m-%d}{rng.choice('T ')}{time:%H:%M:%S}",
    "date": lambda time, rng: f"{time:%Y-%m-%d}",
    "unpadded": lambda time, rng: f"{time.year}-{time.month}-{time.day + 8 * (time.month == 3)}",
}
SORTED = "(SELECT list(t ORDER BY t::TIMESTAMPTZ {1}) FROM unnest({0}) AS u(t) WHERE t IS NOT NULL)"
LATEST_VIEW = "(SELECT arg_max(v.id, v.at::TIMESTAMPTZ) FROM unnest(views) AS u(v))"
LITERALS = ["'2026-03-01'", "'2026-03-01 02:30:00'", "'2026-03-01T11:30:00+09:00'"]
STRING_CONDITIONS = [
    *("contains({}, '-03-')", "{} >= '2026-03'", "{} <> ''", "strpos({}, 'T1') > 0"),
    *("{} LIKE '%1'", "({})[6:7] BETWEEN '03' AND '04'", "length({}) > 19", "{} IS NULL"),
    *("left({}, 7) < '2026-03'", "{} IN ('2026-03-01', 'none')", "{}::VARCHAR > '2026-02-28'"),
]
STRING_VALUES = ["{}", "substr({}, 6, 8)", "concat({}, '_')", "md5({})", "coalesce({}, 'none')"]


def apply_template(template, *operands):
    """Each operand, like the result, is a pair of the job's SQL and the oracle's."""
    return tuple(template.format(*(pair[side] for pair in operands)) for side in (0, 1))


class JobGenerator:
    def __init__(self, rng):
        self.rng = rng
        self.derived = {}

    def draw_name(self, pair):
        if self.rng.random() < 0.6:
            return pair
        name = f"derived{len(self.derived)}"
        self.derived[name] = pair[0]
        return name, f"({pair[1]})"

    def draw_comparison(self, operand, other=None):
        others = [*LITERALS, "logged", "item['end']", "TIMESTAMP '2026-03-01 01:00:00'"]
        other = other or (self.rng.choice(others),) * 2
        template = self.rng.choice(["{0} < {1}", "{1} <= {0}", "{0} BETWEEN '2026-02-28' AND {1}"])
        instants = (f"({pair[1]})::TIMESTAMPTZ" for pair in (operand, other))
        return template.format(operand[0], other[0]), template.format(*instants)

    def draw_list(self):
        element = ("x.at",) * 2
        match self.rng.randrange(5):
            case 0:
                pair = apply_template("[x.at for x in views if {}]", self.draw_comparison(element))
            case 1:
                condition = self.draw_condition(element)
                pair = apply_template("[x.at for x in list_filter(views, lambda x: {})]", condition)
            case 2:
                job_sql, oracle_sql = self.draw_list()
                pair = f"list_sort({job_sql})", f"coalesce({SORTED.format(oracle_sql, 'ASC')}, [])"
            case _:
                pair = ("list_transform(views, lambda view: view.at)",) * 2
        return self.draw_name(pair)

    def draw_time(self):
        match self.rng.randrange(8):
            case 0:
                name, order = self.rng.choice([("greatest", "DESC"), ("least", "ASC")])
                other = (self.rng.choice(["item['end']", "logged"]),) * 2
                job_sql, oracle_sql = apply_template("{}, {}", self.draw_time(), other)
                pair = f"{name}({job_sql})", SORTED.format(f"[{oracle_sql}]", order) + "[1]"
            case 1:
                name, order = self.rng.choice([("list_max", "DESC"), ("list_min", "ASC")])
                job_sql, oracle_sql = self.draw_list()
                pair = f"{name}({job_sql})", SORTED.format(oracle_sql, order) + "[1]"
            case 2:
                pair = apply_template("({})[-1]", self.draw_list())
            case 3:
                template = self.rng.choice(["coalesce({}, item['at'])", "nullif({}, '')"])
                pair = apply_template(template, self.draw_time())
            case _:
                pair = (self.rng.choice(["item['at']", "item['end']", "views[1].at"]),) * 2
        return self.draw_name(pair)

    def draw_condition(self, operand):
        conditions = [
            self.draw_comparison(operand),
            apply_template(self.rng.choice(STRING_CONDITIONS), operand),
        ]
        self.rng.shuffle(conditions)
        return apply_template(self.rng.choice(["{}", "{} AND {}", "({} OR {})"]), *conditions)

    def draw_feature(self, operand):
        match self.rng.randrange(6):
            case 0:
                return apply_template("array_to_string({}, ',')", self.draw_list())
            case 1:
                return self.draw_comparison(operand, self.draw_time())
            case 2:
                template = self.rng.choice(["{{'at': x.at, 'id': x.id}}", "(x.at, x.id)"]).format()
                field = "['id']" if "{" in template else "[2]"
                return f"list_max([{template} for x in views]){field}", LATEST_VIEW
            case _:
                return apply_template(self.rng.choice(STRING_VALUES), operand)


def generate_case(seed):
    """Return the records, the derived columns, the filter and the oracle's query."""
    rng = random.Random(seed)
    format_time = rng.choice(list(NOTATIONS.values()))
    start = datetime(2026, 2, 27, 12, tzinfo=UTC)

    def draw_record(index):
        times = [start + timedelta(minutes=m) for m in rng.sample(range(3 * 1440), 6)]
        at, end, logged, *texts = (format_time(time, rng) for time in times)
        views = [{"at": text, "id": text[-9:]} for text in texts[: 1 + index % 3]]
        item = {"at": at, "end": end if index % 5 else None}
        return {"label": index % 2, "id": index, "logged": logged, "item": item, "views": views}

    records = list(map(draw_record, range(ROW_COUNT)))
    generator = JobGenerator(rng)
    operand = generator.draw_time()
    condition = apply_template("{} OR id < 2", generator.draw_condition(operand))
    feature = generator.draw_feature(operand)
    query = f"SELECT id, {feature[1]} FROM logs WHERE {condition[1]} ORDER BY id"
    return records, generator.derived | {"feature": feature[0]}, condition[0], query


def compute_expected_rows(records, query):
    database = duckdb.connect(config={"threads": 1})
    database.register("logs", pa.Table.from_pylist(records))
    return database.execute(f"SET TimeZone = 'UTC'; {query}").fetchall()


def inspect_records(records, derived, condition, base=None):
    Path("rows.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    job = create_job("rows.jsonl", ["feature"], derived=derived, filter=condition)
    return asyncio.run(inspect_inputs(job, None, base)).train.config


def compute_rows(records, config):
    text = pa.large_string()
    arrays = {name: pa.array([row[name] for row in records]) for name in ("id", "logged")}
    arrays["item"] = pa.array([json.dumps(row["item"]) for row in records], text)
    arrays["views"] = pa.array([[*map(json.dumps, r["views"])] for r in records], pa.list_(text))
    steps = list_job_steps(config, has_label=True)
    evaluator = Evaluator(steps, config.features, "", dict.fromkeys(arrays, "json"), ())
    (rows,) = evaluator.evaluate_rows(arrays, range(len(records)))
    return list(zip(*(rows.arrays[name].to_pylist() for name in ("id", "feature")), strict=True))


@pytest.mark.parametrize("seed", range(10))
def test_times_are_instants_in_an_ordering_and_strings_elsewhere(seed):
    records, derived, condition, query = generate_case(seed)
    rows = compute_rows(records, inspect_records(records, derived, condition))
    assert rows == compute_expected_rows(records, query), (derived, condition)


def create_record(at, end, index=0):
    views = [{"at": text, "id": name} for name, text in (("at", at), ("end", end))]
    item = {"at": at, "end": end}
    return {"label": index % 2, "id": index, "logged": end, "item": item, "views": views}


EARLY, LATE = "2026-03-01T10:00:00+09:00", "2026-03-01T02:30:00Z"
RECORDS = [create_record(EARLY, LATE, index) for index in range(ROW_COUNT)]
DERIVED = {"viewed": "item['at']", "latest": "list_max([x.at for x in views])"}


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("item['at'] = '2026-03-01 01:00:00' AND viewed NOT IN (latest, '2026-03-01')", True),
        ("CASE viewed WHEN '2026-03-01T01:00:00Z' THEN viewed END", EARLY),
        ("latest > ANY([x.at for x in views])", True),
        ("list_reduce([x.at for x in views], lambda a, b: greatest(a, b))", LATE),
        ("list_grade_up([x.at for x in views], 'DESC')", [2, 1]),
        ("array_reverse_sort(views)[1].id", "end"),
        ("[viewed] < [latest] AND (viewed, 1) < (latest, 0)", True),
        ("greatest(viewed, logged, NULL) || viewed", LATE + EARLY),
        ("viewed::VARCHAR > latest AND viewed > left(logged, 13)", True),
        ("date_diff('minute', viewed, latest) || right(latest, 1)", "90Z"),
        ("strftime(list_median([x.at for x in views]), '%H:%M')", "01:45"),
        ("date_diff('minute', coalesce(viewed, logged), logged)", 90),
        ("date_diff('minute', greatest(viewed, item['end']), logged)", 0),
        ("date_diff('minute', if(id = 0, least(viewed, logged), latest), logged)", 90),
        ("coalesce(viewed, logged) < logged - INTERVAL 1 HOUR", True),
        ("coalesce(viewed, logged)", EARLY),
        ("list_position([x.at for x in views], '2026-03-01 02:30:00')", 2),
        ("list_contains([x.at for x in views], '2026-03')", False),
        ("list_median([x.at for x in views]) = '2026-03-01 01:45:00'", True),
        ("left(list_median([x.at for x in views]), 10)", "2026-03-01"),
        ("list_median([x.at for x in views]) > '2026-03'", True),
        ("epoch(logged - viewed) + hour(item['end'])", 5402),
    ],
)
def test_each_operation_decides_whether_its_operand_is_a_time(expression, expected):
    config = inspect_records(RECORDS, DERIVED | {"feature": expression}, None)
    assert compute_rows(RECORDS[:1], config) == [(0, expected)]


@pytest.mark.parametrize(
    ("at", "end", "expected"),
    [
        ("0000-00-00", LATE, True),
        ("unknown", LATE, False),
        ("2026-03-01 10:00:00 +09:00", "2026-03-01T02", True),
        ("2026-03-01T02:30:00.000000001Z", "2026-03-01T02:30:00.00000001Z", True),
    ],
)
def test_later_string_may_have_another_notation_or_be_no_time(at, end, expected):
    config = inspect_records(RECORDS, {"feature": "item['at'] < item['end']"}, None)
    assert compute_rows([create_record(at, end)], config) == [(0, expected)]


@pytest.mark.parametrize("at", [1772330400, 1772330400000, "1772330400", "03/01/2026", 915148800.5])
def test_member_in_another_notation_is_refused(at):
    derived = {"feature": "item['at'] < logged"}
    record = create_record(at, LATE) | {"views": []}
    with pytest.raises(InvalidInputError, match=str(at)):
        compute_rows([record], inspect_records(RECORDS, derived, None))
    config = inspect_records(RECORDS, {"feature": "TRY(item['at'] < logged)"}, None)
    assert compute_rows([record], config) == [(0, None)]


@pytest.mark.parametrize(
    "condition",
    [
        "item['at'] >= '20260301'",
        "viewed > '03/01/2026'",
        "len([x for x in views if x.at BETWEEN '2026' AND '1772330400']) > 0",
        "item['at'] < logged",
        "greatest(latest, logged) IS NOT NULL",
    ],
)
@pytest.mark.parametrize("logged", [1772330400, "1772330400"])
def test_operand_in_another_notation_is_refused(condition, logged):
    records = [record | {"logged": logged} for record in RECORDS]
    with pytest.raises(InvalidInputError, match=r"1772330400|20260301|03/01/2026"):
        inspect_records(records, DERIVED | {"feature": "id"}, f"{condition} OR id < 2")


@pytest.mark.xfail(strict=True, reason="journal/bugs/derived-time-member-is-no-string.md")
@pytest.mark.parametrize(
    ("operand", "at"),
    [("left(item['at'], 10)", EARLY), ("item['at']", "n.d."), ("item['at']", "03/01/2026")],
)
def test_text_of_a_member_is_not_ordered_against_another_notation(operand, at):
    records = [create_record(at, LATE), *RECORDS]
    with pytest.raises(InvalidInputError):
        inspect_records(records, {"feature": f"{operand} >= '20260301'"}, None)


@pytest.mark.xfail(strict=True, reason="journal/bugs/derived-time-member-is-no-string.md")
@pytest.mark.parametrize(
    ("at", "feature"), [(1772330400, "item['at'] < logged"), (LATE, "item['at'] = '20260301'")]
)
def test_sampled_epoch_number_or_equality_with_another_notation_is_refused(at, feature):
    records = [create_record(at, LATE) | {"views": []}, *RECORDS]
    with pytest.raises(InvalidInputError, match="feature"):
        inspect_records(records, {"feature": feature}, None)


@pytest.mark.parametrize("code", ["94107", "2.10.1", "1234567890"])
def test_member_may_have_codes_beside_dates(code):
    records = [create_record(code, "2026-03-20", index) for index in range(ROW_COUNT)]
    conditions = [
        f"views[1].at = '{code}' AND list_contains([x.at for x in views], '{code}')",
        "len([x for x in views if x.id = 'end' AND x.at >= '2026-03-15']) = 1",
        "item['end'] <> '01/01/1900'",
    ]
    config = inspect_records(records, {"feature": " AND ".join(conditions)}, None)
    assert compute_rows(records[:1], config) == [(0, True)]


@pytest.mark.xfail(strict=True, reason="journal/bugs/times-are-ordered-against-epoch-text.md")
def test_column_of_times_is_not_ordered_against_epoch_numbers():
    records = [record | {"epoch": 1772330400, "year": 2026} for record in RECORDS]
    with pytest.raises(InvalidInputError, match="different notations"):
        inspect_records(records, {"feature": "id"}, "logged > epoch")
    inspect_records(records, {"feature": "id"}, "logged > year")


@pytest.mark.parametrize("marker", ["", "NULL", "NA"])
@pytest.mark.parametrize(
    "expression",
    [
        "(item['at'] < logged) IS NULL AND (viewed > logged - INTERVAL 7 DAY) IS NULL",
        "least(viewed, item['end']) = logged AND greatest(viewed, item['end']) = logged",
        "item['at'] IS NULL AND NOT (viewed IS NOT NULL) AND coalesce(viewed, logged) = logged",
        "coalesce(item['at'], '2026-03-01T10:00:00+09:00') < item['end']",
        "list_min([x.at for x in views]) = logged AND latest = logged",
    ],
)
def test_null_marker_is_no_time(expression, marker):
    record = create_record(marker, LATE)
    config = inspect_records([record, *RECORDS], DERIVED | {"feature": expression}, None)
    assert compute_rows([record], config) == [(0, True)]


@pytest.mark.parametrize(
    "expression",
    [
        "coalesce(item['at'], '') < '2026-03-15' AND coalesce(viewed, '') <> item['end']",
        "CASE WHEN viewed IS NULL THEN '' ELSE viewed END < logged",
        "coalesce(item['at'], 'NA') IS NOT NULL",
    ],
)
def test_literal_default_of_a_time_is_no_null_marker(expression):
    record = create_record(None, LATE)
    config = inspect_records([record, *RECORDS], DERIVED | {"feature": expression}, None)
    assert compute_rows([record], config) == [(0, True)]


@pytest.mark.xfail(strict=True, reason="journal/bugs/derived-time-member-is-no-string.md")
def test_derived_median_of_times_is_their_midpoint():
    derived = {"middle": "list_median([x.at for x in views])", "feature": "minute(middle)"}
    assert compute_rows(RECORDS[:1], inspect_records(RECORDS, derived, None)) == [(0, 45)]


def test_grade_of_times_is_not_checked_as_numbers():
    views = [{"at": LATE, "id": 1}, {"at": "2026-03-01T01:00:00Z", "id": 2}]
    records = [record | {"views": views} for record in RECORDS]
    derived = {"feature": "views[list_grade_up([x.at for x in views])[-1]].id"}
    assert compute_rows(records[:1], inspect_records(records, derived, None)) == [(0, 1)]
    records = [record | {"views": [{"at": "9"}, {"at": "10"}]} for record in RECORDS]
    with pytest.raises(InvalidInputError, match="one result as numbers"):
        inspect_records(records, {"feature": "list_grade_up([x.at for x in views])[1]"}, None)


def test_export_orders_the_times_of_files_and_dicts_alike():
    records = [create_record(*[EARLY, LATE][:: 1 - i % 2 * 2], i) for i in range(ROW_COUNT)]
    derived = DERIVED | {"feature": "viewed < latest"}
    inspect_records(records, derived, None)
    scatterfit.train_reference(create_job("rows.jsonl", ["feature"], derived=derived), "model")
    model = scatterfit.load_model("model")
    rows = [record | {"id": 0} for record in records[:2]]
    same_instants = [create_record("2026-03-01T01:00:00Z", LATE), rows[1]]
    assert model.predict(rows).tolist() == model.predict(same_instants).tolist()
    assert model.predict(records).tolist() == model.predict("rows.jsonl").tolist()


@pytest.mark.parametrize(
    ("feature", "value", "row_count"),
    [("greatest(viewed, logged)", EARLY, 0), ("viewed", EARLY, 1)],
)
def test_warm_start_from_an_earlier_release_changes_no_feature(feature, value, row_count):
    """A new filter compares instants, unless an inherited feature compares the same strings."""
    derived = DERIVED | {"feature": feature}
    base = inspect_records(RECORDS, derived, None)
    types = {
        key: {name: replace(input_type, time_strings=()) for name, input_type in inputs.items()}
        for key, inputs in base.features.expression_types.items()
    }
    base = replace(base, features=replace(base.features, expression_types=types))
    config = inspect_records(RECORDS, derived, "viewed < logged OR id > 0", base)
    assert compute_rows(RECORDS[:2], config) == [(0, value)] * row_count + [(1, value)]


@pytest.mark.parametrize(("zone", "list_type"), [("UTC", pa.list_), ("Asia/Tokyo", pa.list_view)])
def test_model_of_strings_compares_the_timestamps_of_a_table(zone, list_type):
    records = [create_record(*[EARLY, LATE][:: 1 - i % 2 * 2], i) for i in range(ROW_COUNT)]
    derived = DERIVED | {
        "times": "[x.at for x in views]",
        "first": "list_position(times, list_reduce(times, lambda a, b: least(a, b)))",
        "feature": "(viewed < logged AND hour(latest) = 2)::INTEGER + 2 * first",
    }
    inspect_records(records, derived, None)
    scatterfit.train_reference(create_job("rows.jsonl", ["feature"], derived=derived), "model")
    model = scatterfit.load_model("model")
    kind = pa.timestamp("ns", zone)
    item = pa.struct({"at": kind, "end": kind})
    views = pa.list_(pa.struct({"at": kind, "id": pa.string()}))
    schema = pa.schema({"id": pa.int64(), "logged": kind, "item": item, "views": views})
    table = pa.Table.from_pylist(records).select(schema.names).cast(schema)
    lists = pa.array(table["views"].to_pylist(), list_type(views.value_type))
    table = table.set_column(3, "views", lists)
    assert model.predict(table[1:]).tolist() == model.predict("rows.jsonl")[1:].tolist()
