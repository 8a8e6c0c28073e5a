"""A member of a JSON object has the type of a column with its values.

Each expression is a filter whose rows plain Python counts.
"""

import asyncio
import json
import random
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import pyarrow as pa
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.features import InputType
from scatterfit.config.sql.members import list_member_reads
from scatterfit.data.expressions.evaluation import Evaluator
from scatterfit.data.schema import list_job_steps
from scatterfit.errors import InvalidInputError
from scatterfit.service.submission.inputs import inspect_inputs
from tests.data.expressions.test_format_independence import create_job

ROW_COUNT = 300
RANDOM = random.Random(0)
PAIRS = [
    (RANDOM.randrange(10, 3000) / 10, RANDOM.randrange(10, 3000) / 10) for _ in range(ROW_COUNT)
]


def count_selected_rows(objects, condition, **members):
    records = [
        {"label": index % 7 % 2, "ad": index % 5, "item": item, "items": [item]} | members
        for index, item in enumerate(objects)
    ]
    Path("rows.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    data = {"train": "rows.jsonl", "numeric": [], "categorical": ["ad"], "filter": condition}
    job = {"data": data, "model": {"parameter_count": 8000}, "training": {"tune": False}}
    return scatterfit.train_reference(job).row_count


ORDERINGS = [
    "item['bid'] >= item['floor']",
    "items[1].bid >= items[1].floor",
    "greatest(item['bid'], item['floor']) = item['bid']",
    "list_max([x.floor for x in items] || [x.bid for x in items]) = items[1].bid",
]


@pytest.mark.parametrize("condition", ORDERINGS)
@pytest.mark.parametrize(("value", "count"), [("", 0), ("NULL", 0), ("5", 1)])
def test_string_among_the_numbers_of_a_member_keeps_their_order(condition, value, count):
    objects = [{"bid": bid, "floor": floor} for bid, floor in [*PAIRS, (value, value)]]
    assert count_selected_rows(objects, condition) == count + sum(a >= b for a, b in PAIRS)


@pytest.mark.parametrize("condition", ORDERINGS[:3])
def test_ordering_of_members_with_two_readings_is_refused(condition):
    objects = [{"bid": bid, "floor": floor} for bid, floor in [*PAIRS, ("-", "-")]]
    with pytest.raises(InvalidInputError, match="one result as numbers"):
        count_selected_rows(objects, condition)
    condition = "TRY_CAST(item['bid'] AS DOUBLE) >= TRY_CAST(item['floor'] AS DOUBLE)"
    assert count_selected_rows(objects, condition) == sum(a >= b for a, b in PAIRS)
    condition = "item['bid']::VARCHAR >= item['floor']::VARCHAR"
    assert count_selected_rows(objects, condition) == 1 + sum(str(a) >= str(b) for a, b in PAIRS)


@pytest.mark.parametrize(
    "condition",
    ["item['query'] LIKE 'shoes%'", "items[1].query = 'shoes red'", "item['query'] > 'm'"],
)
def test_number_among_the_strings_of_a_member_adds_no_quotes(condition):
    objects = [{"query": query} for query in ["shoes red", "hats"] * 150 + [501]]
    assert count_selected_rows(objects, condition) == 150


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("items[1].at < time", 150),
        ("item['at'] < '2026-03-01 02:30:00'", 150),
        ("item['at'] LIKE '%+09:00'", 100),
        ("item['day'] LIKE '2026-%' AND item['at'] < time", 150),
        ("left(item['day'], 4) = '2026' AND item['day'] > '2026-01-01' AND item['at'] < time", 150),
        ("strpos(item['day'], '2026') = 1 AND item['at'] < time", 150),
        (
            "strpos(item['day'], '2026') = 1 AND item['day'] > '2026-01-01' AND item['at'] < time",
            150,
        ),
    ],
)
def test_times_in_an_object_compare_as_instants(condition, expected):
    start = datetime(2026, 3, 1, tzinfo=UTC)
    zones = [UTC, timezone(timedelta(hours=9)), timezone(timedelta(hours=-5))]
    times = [(start + timedelta(minutes=i)).astimezone(zones[i % 3]) for i in range(ROW_COUNT)]
    objects = [{"at": time.isoformat(), "day": "2026-03-01"} for time in times]
    assert count_selected_rows(objects, condition, time="2026-03-01T02:30:00Z") == expected


@pytest.mark.parametrize("condition", ["items[1].id = 1", "item['id'] = 1"])
@pytest.mark.parametrize(
    "members",
    [
        [{"hash": 1}, {"hash": 2**64 - 1}],
        [{"headers": {"Agent": "a"}}, {"headers": {"agent": "a"}}],
        [{"Agent": "a", "": 1}, {"agent": "a"}],
    ],
)
def test_unread_member_may_have_any_value(condition, members):
    objects = [{"id": index % 4} | members[index % 2] for index in range(ROW_COUNT)]
    assert count_selected_rows(objects, condition) == 75


def test_member_keeps_the_digits_of_an_unsigned_integer():
    objects = [{"hash": 2**64 - 1 - index} for index in range(ROW_COUNT)]
    assert count_selected_rows(objects, "items[1].hash % 2 = 1") == 150


@pytest.mark.parametrize("object_count", [3, 7])
def test_expression_may_read_many_objects_and_columns(object_count):
    names = [f"object{index}" for index in range(object_count)]
    rows = [
        {"label": i % 2, "ad": i % 3, "site": i % 4}
        | {name: {"size": i % 5, "at": "2026-01-01 10:00:00", "id": "a"} for name in names}
        for i in range(200)
    ]
    Path("many.jsonl").write_text("\n".join(map(json.dumps, rows)))
    condition = " AND ".join([*(f"{name}['size'] > 1" for name in names), "ad > 0", "site > 0"])
    data = {"train": "many.jsonl", "categorical": ["ad"], "filter": condition}
    expected = sum(i % 5 > 1 and i % 3 > 0 and i % 4 > 0 for i in range(200))
    assert scatterfit.train_reference({"data": data}).row_count == expected


def test_words_of_a_member_may_be_sorted_beside_a_few_numbers():
    objects = [{"tags": ["3d", "80", "9", *(f"topic_{i}" for i in range(5))]}] * ROW_COUNT
    assert count_selected_rows(objects, "list_sort(item['tags'])[1] = '3d'") == ROW_COUNT


def write_items(file_name, items):
    """Row i has i % 3 valid elements before its own, so elements and rows have other indices."""
    records = [
        {"label": index % 7 % 2, "id": index, "born": "2026-03-01", "item": item}
        | {"items": [items[0]] * (index % 3) + [item]}
        for index, item in enumerate(items)
    ]
    Path(file_name).write_text("".join(json.dumps(record) + "\n" for record in records))


def inspect_feature(expression, items, base=None, **data):
    write_items("rows.jsonl", items)
    derived = {"feature": expression}
    job = create_job("rows.jsonl", derived, derived=derived, **data)
    return asyncio.run(inspect_inputs(job, None, base)).train.config


def evaluate_feature(config, items):
    """Return the values of the feature, and the indices of the malformed rows."""
    texts = [json.dumps(item) for item in items]
    arrays = {
        "born": pa.array(["2026-03-01"] * len(items)),
        "item": pa.array(texts, pa.large_string()),
        "items": pa.array(
            [texts[:1] * (index % 3) + [text] for index, text in enumerate(texts)],
            pa.list_(pa.large_string()),
        ),
    }
    steps = list_job_steps(config, has_label=True)
    origins = dict.fromkeys(arrays, "json")
    evaluator = Evaluator(steps, config.features, "", origins, (), skips_malformed_rows=True)
    (rows,) = evaluator.evaluate_rows(arrays, range(len(items)))
    for failure in rows.failures:
        assert all("0000-00-00" in failure.describe(rank) for rank in range(len(failure.rows)))
    return rows.arrays["feature"].to_pylist(), [i for f in rows.failures for i in f.rows.tolist()]


@pytest.mark.parametrize(
    ("expression", "values", "malformed_rows"),
    [
        ("year(TRY_CAST(item['born'] AS DATE))", [1980, None, 1980, 1980, None], []),
        ("year(TRY_CAST(nullif(items[-1].born, '') AS DATE))", [1980, None, 1980, 1980, None], []),
        ("[year(TRY(x.born::DATE)) for x in items][-1]", [1980, None, 1980, 1980, None], []),
        ("items[-1].id + day(born::DATE)", [8] * 5, []),
        ("item['id'] + year(items[-1].born)", [1987] * 3, [1, 4]),
        ("year(item['born'])", [1980] * 3, [1, 4]),
    ],
)
def test_invalid_member_affects_only_a_row_that_needs_its_type(expression, values, malformed_rows):
    valid, invalid = ({"id": 7, "born": text} for text in ("1980-01-02", "0000-00-00"))
    config = inspect_feature(expression, [valid] * 50, filter="born::DATE > '2026-01-01'")
    items = [valid, invalid, valid, valid, invalid]
    assert evaluate_feature(config, items) == (values, malformed_rows)


def test_member_of_a_derived_struct_has_the_type_of_a_column():
    items = [{"id": 1, "at": f"2026-03-01T05:00:00+0{i % 2 * 9}:00"} for i in range(100)]
    write_items("rows.jsonl", items)
    derived = {"newest": "[x for x in items if x.id > 0][-1]"}
    data = {"train": "rows.jsonl", "categorical": ["id"], "derived": derived}
    data["filter"] = "(newest).at < '2026-03-01T01:00:00Z' OR id < 2"
    assert scatterfit.train_reference({"data": data}).row_count == 51


@pytest.mark.parametrize("other_size", [1, "large"])
@pytest.mark.parametrize("coupon", [None, 5])
@pytest.mark.parametrize(
    ("member", "expected"),
    [("sku", '"A-1"'), ("day", "2026-03-01")],
)
def test_warm_start_keeps_the_member_types_of_the_base(member, expected, coupon, other_size):
    """The base has the types of release 785eb06d. `other_size` may contradict one of them."""
    item = {"sku": "A-1", "day": "2026-03-01", "size": 1, "coupon": None}
    expression = f"items[-1].{member}"
    base = inspect_feature(expression, [item, item | {"sku": 7}] * 25)
    name = 'STRUCT(sku JSON, "day" VARCHAR, size BIGINT, coupon VARCHAR)[]'
    types = {key: {"items": InputType(name)} for key in base.features.expression_types}
    base = replace(base, features=replace(base.features, expression_types=types))
    items = [item, item | {"sku": 7, "coupon": coupon, "size": other_size}] * 25
    config = inspect_feature(expression, items, base)
    assert evaluate_feature(config, [item]) == ([expected], [])


@pytest.mark.parametrize(
    "expression", ["coalesce(item['day'], 'unknown')", "if(ad < 9, item['day'], 'unknown')"]
)
def test_default_word_of_a_date_member_is_valid_in_later_rows(expression):
    rows = [{"label": i % 2, "ad": 1, "item": {"day": f"2026-01-0{1 + i % 4}"}} for i in range(200)]
    Path("rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    data = {"train": "rows.jsonl", "categorical": ["day"], "derived": {"day": expression}}
    scatterfit.train_reference({"data": data}, "model")
    rows = [{"ad": 9, "item": {"day": day}} for day in (None, "unknown")]
    first, second = scatterfit.load_model("model").predict(rows)
    assert first == second


def test_column_that_needs_another_type_fits_beside_an_object_and_other_columns():
    objects = [{"born": "1980-01-01", "id": "a"}] * ROW_COUNT
    condition = "left(zip, 1) = '1' AND item['born'] > '1970-01-01' AND country = 'us' AND rank > 1"
    assert count_selected_rows(objects, condition, zip=12345, country="us", rank=2) == ROW_COUNT


@pytest.mark.parametrize(
    "condition",
    [
        "substr(copy, 12, 2) = '10'",
        "split_part(viewed_at::VARCHAR, 'T', 2) LIKE '10%'",
        "concat(item['at'], '') LIKE '%T10%'",
        "item['at'] || '' LIKE '%T10%'",
        "array_to_string([x.at for x in [item]], ',') LIKE '%T10%'",
        "viewed_at[12:13] = '10' AND contains(copy, 'T') AND copy <> ''",
        "hour(item['at']) = 10",
        "viewed_at IS NOT NULL AND copy < '2026-01-01 11:00:00'",
    ],
)
def test_time_member_has_the_type_that_the_readers_of_its_derived_column_need(condition):
    times = (f"2026-01-01T{10 + index % 3}:00:00" for index in range(ROW_COUNT))
    rows = [{"label": i % 2, "ad": 1, "item": {"at": time}} for i, time in enumerate(times)]
    Path("rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    derived = {"viewed_at": "item['at']", "copy": "viewed_at"} if "item" not in condition else {}
    data = {"train": "rows.jsonl", "categorical": ["ad", *derived], "filter": condition}
    result = scatterfit.train_reference({"data": data | {"derived": derived}})
    assert result.row_count == ROW_COUNT // 3


def test_invalid_date_in_a_warm_start_changes_no_other_date():
    items = [{"day": "2026-3-1"}, {"day": "2026-3-2"}] * 25
    base = inspect_feature("items[-1].day", items)
    config = inspect_feature("items[-1].day", [*items, {"day": "0000-00-00"}], base)
    assert evaluate_feature(config, items) == evaluate_feature(base, items)


def test_warm_start_selects_a_new_member_of_an_inherited_object():
    def inspect_members(item, base, **derived):
        write_items("rows.jsonl", [item] * 50)
        data = {"item": "list_filter(items, lambda x: x.sku >= 0)[1]"} | derived
        job = create_job("rows.jsonl", derived, derived=data)
        return asyncio.run(inspect_inputs(job, None, base)).train.config

    base = inspect_members({"sku": 1}, None, sku="item['sku']")
    config = inspect_members({"sku": 1, "brand": "a"}, base, sku="item['sku']", b="item['brand']")
    assert "b" in config.derived
    derived = {"text": "to_json(item)::VARCHAR"}
    base = inspect_members({"sku": 1}, None, **derived)
    with pytest.raises(InvalidInputError, match="brand"):  # The member would change `text`.
        inspect_members({"sku": 1, "brand": "a"}, base, **derived, b="item['brand']")


def test_reads_of_a_long_concatenation_are_listed_once():
    sql = " || ".join(f"coalesce(c{index}['a'], 'none')" for index in range(40))
    assert len(list_member_reads(sql)) == 2 * 40


@pytest.mark.parametrize(
    ("expression", "condition"),
    [
        ("list_max([x.at for x in [item]])", "viewed::VARCHAR LIKE '%T10%'"),
        ("greatest(item['at'], '2020-01-01')", "substr(viewed, 12, 2) = '10'"),
        ("'x' || list_max([x.at for x in [item]])", "viewed LIKE '%T10%'"),
        ("item['at']", "viewed[12:13] BETWEEN '09' AND '10'"),
        ("list_max([x.at for x in [item]])", "viewed < '2026-01-01 11:00:00'"),
        ("item['at']", "viewed >= '2026-01' AND contains(viewed, 'T10')"),
    ],
)
def test_ordered_time_member_stays_a_string_if_its_result_is_read_as_one(expression, condition):
    times = (f"2026-01-01T{10 + index % 3}:00:00" for index in range(ROW_COUNT))
    rows = [{"label": i % 2, "ad": 1, "item": {"at": time}} for i, time in enumerate(times)]
    Path("rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    data = {"train": "rows.jsonl", "categorical": ["ad"], "derived": {"viewed": expression}}
    data["filter"] = condition
    assert scatterfit.train_reference({"data": data}).row_count == ROW_COUNT // 3


@pytest.mark.parametrize(
    ("expression", "deal", "expected"),
    [
        ("coalesce(item['deal'], item['bid'])", 2.25, [9.5, 2.25]),
        ("coalesce(item['deal'], item['id'])", 2**60 + 3, [2**60 + 1, 2**60 + 3]),
        ("coalesce(item['deal'], 0) > 5", 10, [False, True]),
        ("[x.bid - coalesce(x.deal, 0) for x in items][-1]", 0.5, [9.5, 9]),
        ("coalesce(item['deal'], false)", True, [False, True]),
        ("coalesce(item['deal'], 'none')", "a", ["none", "a"]),
    ],
)
def test_member_with_only_nulls_takes_a_type_that_its_expression_accepts(
    expression, deal, expected
):
    item = {"id": 2**60 + 1, "bid": 9.5, "deal": None}
    config = inspect_feature(expression, [item] * 50)
    assert evaluate_feature(config, [item, item | {"deal": deal}]) == (expected, [])


@pytest.mark.parametrize(
    ("selection", "expression"),
    [("items[-1]", "selected['sku']"), ("items[-1:]", "[x.sku for x in selected][1]")],
)
def test_later_expression_selects_a_member_of_a_derived_object(selection, expression):
    items = [{"sku": f"sku{index % 3}"} for index in range(50)]
    write_items("rows.jsonl", items)
    derived = {"selected": selection, "feature": expression}
    job = create_job("rows.jsonl", ["feature"], derived=derived)
    config = asyncio.run(inspect_inputs(job, None)).train.config
    assert evaluate_feature(config, items) == ([item["sku"] for item in items], [])


def test_member_with_only_nulls_keeps_a_column_of_floats():
    rows = [
        {"label": i % 2, "id": 0, "bid": i % 2 + 0.5, "user": {"deal": None}} for i in range(50)
    ]
    Path("rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    job = create_job("rows.jsonl", ["price"], derived={"price": "coalesce(user['deal'], bid)"})
    scatterfit.train_reference(job, "model")
    model = scatterfit.load_model("model")
    expected = model.predict("rows.jsonl")[:2].tolist()
    assert expected[0] != expected[1]
    assert model.predict([rows[0], rows[0] | {"user": {"deal": 1.5}}]).tolist() == expected
