"""A member of a JSON object has the type of a column with its values.

Each expression is a filter whose rows plain Python counts.
"""

import json
import random
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import pytest

import scatterfit
from scatterfit.errors import InvalidInputError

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
    ],
)
def test_times_in_an_object_compare_as_instants(condition, expected):
    start = datetime(2026, 3, 1, tzinfo=UTC)
    zones = [UTC, timezone(timedelta(hours=9)), timezone(timedelta(hours=-5))]
    times = [(start + timedelta(minutes=i)).astimezone(zones[i % 3]) for i in range(ROW_COUNT)]
    objects = [{"at": time.isoformat()} for time in times]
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
