"""A key of the weight or the filter that disappears within a file of JSON records."""

import importlib
import json
import random
from itertools import product

import duckdb
import pytest

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.data.formats.jsonl import key_presence
from scatterfit.data.inspection.files import inspect_files
from scatterfit.errors import InvalidInputError
from tests.data.helpers import MemoryStorage, read_file_range

SEGMENT_FILTER = {
    "filter": "segment = 'a'",
    "derived": {"segment": "CASE WHEN kind = 1 AND NOT bot THEN 'a' ELSE 'b' END"},
}


def train_records(directory, first, later, later_count=1500, **data):
    """2,000 records have the members `first`, the next ones `later`, and the last 10 `first`."""
    members = [first] * 2000 + [later] * later_count + [first] * 10
    records = ({"label": i % 2, "user": i % 7} | extra for i, extra in enumerate(members))
    path = directory / "clicks.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    job = {
        "data": {"train": path, "categorical": ["user"], **data},
        "model": {"type": "linear", "parameter_count": 1000},
        "training": {"tune": False},
    }
    return scatterfit.train_reference(job).row_count


@pytest.mark.parametrize("batch_size", [4000, 2 << 20])
@pytest.mark.parametrize(
    ("first", "later", "data", "key"),
    [
        ({"weight": 10}, {"sample_weight": 10}, {"weight": "weight"}, "weight"),
        ({"rate": 0.1}, {}, {"weight": "w", "derived": {"w": "1 / rate"}}, "rate"),
        ({"log": {"weight": 10}}, {"log": {"w": 10}}, {"weight": "log.weight"}, "log.weight"),
        ({"log": {"weight": 10}}, {}, {"weight": "log.weight"}, "log.weight"),
        ({"is_bot": False}, {}, {"filter": "NOT is_bot"}, "is_bot"),
        ({"kind": 1, "bot": False}, {"kind": 1}, {"filter": "kind = 1 AND NOT bot"}, "bot"),
        ({"kind": 1, "bot": False}, {}, {"filter": "kind = 1 AND NOT bot"}, "(bot|kind)"),
        ({"kind": 1, "bot": False}, {"kind": 1}, {"filter": "kind = 2 OR NOT bot"}, "bot"),
        ({"bot": False}, {}, {"filter": "bot IS FALSE"}, "bot"),
        ({"bot": False}, {}, {"filter": "coalesce(NOT bot AND user >= 0, false)"}, "bot"),
        ({"kind": 1, "bot": False}, {"kind": 1}, {"filter": "bot IS FALSE OR kind = 2"}, "bot"),
        ({"kind": 1, "bot": False}, {"kind": 1}, SEGMENT_FILTER, "bot"),
    ],
)
def test_lost_key_is_refused(tmp_path, monkeypatch, batch_size, first, later, data, key):
    monkeypatch.setattr("scatterfit.data.formats.text.table_parser.BATCH_TEXT_SIZE", batch_size)
    with pytest.raises(InvalidInputError, match=rf"clicks\.jsonl: .* key '{key}'"):
        train_records(tmp_path, first, later, **data)


@pytest.mark.parametrize(
    ("first", "later", "data", "expected_count"),
    [
        ({"weight": 10}, {"weight": None}, {"weight": "weight"}, 3510),
        ({"weight": 10}, {}, {"weight": "weight", "later_count": 1000}, 3010),
        ({"weight": 10}, {}, {"weight": "weight", "optional_columns": ["weight"]}, 3510),
        ({"weight": 10, "kind": 1}, {"kind": 2}, {"weight": "weight", "filter": "kind = 1"}, 2010),
        ({"is_bot": False}, {}, {"filter": "NOT is_bot", "optional_columns": ["is_bot"]}, 2010),
        ({"kind": 1, "bot": False}, {"kind": 2}, {"filter": "NOT bot AND kind = 1"}, 2010),
        (
            {"kind": 1, "bot": False},
            {"kind": 2},
            SEGMENT_FILTER | {"optional_columns": ["bot"]},
            2010,
        ),
        (
            {"kind": 1, "bot": False},
            {"kind": 2},
            {"filter": "kind = 1 AND NOT bot OR kind = 3"},
            2010,
        ),
        (
            {"kind": 1, "bot": False},
            {"kind": 2},
            {"filter": "is_valid", "derived": {"is_valid": "kind = 1 AND NOT bot"}},
            2010,
        ),
    ],
)
def test_harmless_or_declared_absence_is_accepted(tmp_path, first, later, data, expected_count):
    assert train_records(tmp_path, first, later, **data) == expected_count


def test_lost_key_is_refused_despite_a_null_test_of_another_key(tmp_path):
    condition = "user IS NOT NULL AND (bot IS FALSE OR kind = 2)"
    with pytest.raises(InvalidInputError, match="key 'bot'"):
        train_records(tmp_path, {"kind": 1, "bot": False}, {"kind": 1}, filter=condition)


@pytest.mark.parametrize(
    "condition",
    [
        "ad.id IS NOT NULL AND (bot IS FALSE OR kind = 2)",
        "ad.id NOTNULL OR kind = 2",
        "next_id IS NOT NULL OR kind = 2",
        "NOT is_unknown OR kind = 2",
    ],
)
def test_optional_key_with_a_null_test_may_disappear(tmp_path, condition):
    first = {"kind": 1, "bot": False, "ad": {"id": 1}}
    derived = {"next_id": "ad.id + 1", "is_unknown": "ad.id IS NULL"}
    data = {"filter": condition, "derived": derived, "optional_columns": ["ad", "bot"]}
    assert train_records(tmp_path, first, {"kind": 1}, **data) == 2010


def test_lost_key_is_refused_in_a_range_that_starts_inside_the_gap():
    first = b'{"label": 1, "kind": 1, "bot": false}\n' * 2000
    text = first + b'{"label": 0, "kind": 1}\n' * 2000
    config = DataConfig(train=(), categorical=("kind",), filter="bot IS FALSE OR kind = 2")
    sample = MemoryStorage(first + first.replace(b'"label": 1', b'"label": 0'))
    config = inspect_files(sample.files, config, sample)[0].config
    with pytest.raises(InvalidInputError, match="key 'bot'"):
        list(read_file_range(MemoryStorage(text), config, len(first) + 100, len(text)))


@pytest.mark.parametrize("batch_size", [40_000, 2 << 20])
def test_lost_key_is_refused_although_the_filter_drops_its_first_values(
    tmp_path, monkeypatch, batch_size
):
    monkeypatch.setattr("scatterfit.data.formats.text.table_parser.BATCH_TEXT_SIZE", batch_size)
    records = [
        {"label": i % 2, "kind": 1} | ({"second": i} if i < 3000 else {}) for i in range(6000)
    ]
    path = tmp_path / "clicks.jsonl"
    path.write_text("\n".join(map(json.dumps, records)))
    data = {
        "train": path,
        "categorical": ["kind"],
        "filter": "(second > 2500 AND kind = 1) IS TRUE",
    }
    with pytest.raises(InvalidInputError, match="key 'second'"):
        scatterfit.train_reference({"data": data})


def test_lost_key_is_refused_despite_a_null_test_of_a_case(tmp_path):
    data = {"filter": "kind IS NOT NULL", "derived": {"kind": "CASE WHEN NOT bot THEN 1 END"}}
    with pytest.raises(InvalidInputError, match="key 'bot'"):
        train_records(tmp_path, {"bot": False}, {}, **data)


def encode_records(members):
    records = ({"label": index % 2, "user": 1} | extra for index, extra in enumerate(members))
    return "".join(json.dumps(record) + "\n" for record in records).encode()


def count_rows(first, later, range_size=1 << 20, **data):
    """Inspect the records `first`, and read all records in ranges with separate cursors."""
    sample = MemoryStorage(encode_records(first))
    config = DataConfig(train=(), categorical=("user",), **data)
    config = inspect_files(sample.files, config, sample)[0].config
    text = encode_records(first + later)
    storage = MemoryStorage(text)
    return sum(
        batch.row_count
        for start in range(0, len(text), range_size)
        for batch in read_file_range(storage, config, start, min(start + range_size, len(text)))
    )


@pytest.mark.parametrize("data", [{"filter": "rate > 0"}, {"weight": "rate"}])
def test_gap_is_measured_across_short_ranges(data):
    first = [{"rate": 2}] * 300
    expected_count = 600 if "filter" in data else 2600
    later = [{}] * 1000 + first + [{}] * 1000
    assert count_rows(first, later, 5000, **data) == expected_count
    with pytest.raises(InvalidInputError, match="key 'rate'"):
        count_rows(first, [{}] * 1001 + first, 5000, **data)


@pytest.mark.parametrize("range_size", [1 << 20, 5000])
def test_lost_key_is_refused_if_only_the_end_of_its_gap_is_dropped(range_size):
    first, later = [{"kind": 1, "bot": False}] * 300, [{"kind": 2}] * 1500 + [{"kind": 1}] * 500
    with pytest.raises(InvalidInputError, match="key 'bot'"):
        count_rows(first, later, range_size, filter="bot IS FALSE OR kind = 2")


def test_lost_key_is_refused_although_the_filter_keeps_some_rows_of_the_gap():
    first, later = [{"kind": 1, "bot": False}] * 300, [{"kind": 1}, {"kind": 2}] * 600
    with pytest.raises(InvalidInputError, match="key 'bot'"):
        count_rows(first, later, filter="bot IS FALSE OR kind = 2")


def test_gap_with_rows_that_lack_another_key_needs_an_optional_key():
    first = [{"kind": 1, "bot": False, "price": 1}] * 300
    later = [{"kind": 2, "price": 1}, {"kind": 2}] * 600
    condition = "kind = 1 AND NOT bot OR kind = 2 AND price > 0"
    with pytest.raises(InvalidInputError, match=r"data\.optional_columns"):
        count_rows(first, later, filter=condition)
    assert count_rows(first, later, filter=condition, optional_columns=("bot",)) == 900


@pytest.mark.parametrize(
    "condition",
    [
        "coalesce(geo, country) = 'de'",
        "coalesce(geo, coalesce(country, '')) = 'de'",
        "coalesce(CASE WHEN geo = 'de' THEN 2 END, user) = 2",
        "nullif(geo, 'us') IS NOT NULL",
        "list_position(['de'], geo) IS NOT NULL",
        "geo = ANY(['de', 'fr'])",
        "len(list_filter(['de'], lambda x: x = geo AND x <> '')) > 0",
    ],
)
def test_lost_key_is_refused_in_a_function(condition):
    with pytest.raises(InvalidInputError, match="key 'geo'"):
        count_rows(
            [{"geo": "de", "country": "de"}] * 300, [{"country": None}] * 1001, filter=condition
        )


def test_operand_that_the_filter_does_not_evaluate_may_fail():
    first, later = [{"code": "1", "bot": False}] * 299, [{"code": "x"}] * 1001
    condition = "code <> 'x' AND code::INTEGER = 1 AND NOT bot"
    assert count_rows(first + later[:1], later, filter=condition) == 299


def draw_condition(generator, depth):
    if not depth:
        return generator.choice(["bot", "kind = 1", "kind = 2", "price > 1", "kind < price"])
    templates = ["{} AND {}", "{} OR {}", "NOT {}", "{} IS FALSE", "{} IS NOT TRUE"]
    templates += ["coalesce({}, false)", "if({}, {}, {})", "CASE WHEN {} THEN 1 END IS NOT NULL"]
    operands = (f"({draw_condition(generator, generator.randrange(depth))})" for _ in range(3))
    return generator.choice(templates).format(*operands)


@pytest.mark.parametrize("seed", range(30))
def test_lost_keys_are_refused_if_their_values_can_change_the_result_of_duckdb(monkeypatch, seed):
    # A first import of `table_parser` during the patch would keep the patched value.
    importlib.import_module("scatterfit.data.formats.text.table_parser")
    monkeypatch.setattr(key_presence, "MAX_GAP_ROW_COUNT", 2)
    condition = f"kind = 0 OR ({draw_condition(random.Random(seed), 3)})"
    query = f"SELECT 1 FROM (VALUES (?, ?::BOOL, ?::INT)) t(kind, bot, price) WHERE {condition}"
    first = [{"kind": 0, "bot": False, "price": 1}] * 10
    for kind in (1, 2):
        values = product([kind], [None, False, True], [None, 0, 2, 3])
        is_kept = [bool(duckdb.execute(query, row).fetchall()) for row in values]
        data = {"filter": condition, "optional_columns": ("bot", "price")}
        assert count_rows(first, [{"kind": kind}] * 3, **data) == 10 + 3 * is_kept[0]
        if len(set(is_kept)) > 1:
            with pytest.raises(InvalidInputError, match="consecutive rows lack it"):
                count_rows(first, [{"kind": kind}] * 3, filter=condition)


@pytest.mark.parametrize("range_size", [5000, 1 << 20])
@pytest.mark.parametrize(
    ("first", "later", "condition", "expected_count"),
    [
        ({"old": False}, {"new": True}, "NOT coalesce(old, false)", 1500),
        ({"old": "7"}, {}, "nullif(old, '') IS NOT NULL", 300),
        ({"old": "7"}, {}, "try_cast(old AS INTEGER) IS NOT NULL", 300),
        ({"old": False}, {"new": False}, "NOT (old IS NULL OR old)", 300),
        ({"old": "de", "new": "us"}, {"new": "de"}, "coalesce(old, new) = 'de'", 1500),
        ({"old": 9, "new": 1}, {"new": 9}, "old > 5 OR new > 50", 300),
    ],
)
def test_key_that_the_filter_handles_may_disappear_only_if_it_is_optional(
    range_size, first, later, condition, expected_count
):
    arguments = [first] * 300, [later] * 1200, range_size
    with pytest.raises(InvalidInputError, match=r"key 'old'.*data\.optional_columns"):
        count_rows(*arguments, filter=condition)
    assert count_rows(*arguments, filter=condition, optional_columns=("old",)) == expected_count


@pytest.mark.parametrize("range_size", [5000, 1 << 20])
@pytest.mark.parametrize(
    ("condition", "expected_count"),
    [("error IS NULL", 1400), ("coalesce(error, 0) < 9", 1500), ("NOT (error IS NULL)", 100)],
)
def test_sparse_key_that_the_filter_expects_to_be_null_may_have_long_gaps(
    range_size, condition, expected_count
):
    first = [{"error": 1}, {}, {}] * 100
    assert count_rows(first, [{}] * 1200, range_size, filter=condition) == expected_count


def test_key_of_a_minority_of_the_rows_must_not_disappear():
    first = [{"kind": 1, "bot": False}, {"kind": 2}, {"kind": 2}] * 100
    later = [{"kind": 1}, {"kind": 2}, {"kind": 2}] * 400
    assert count_rows(first, first * 4, 5000, filter="kind = 1 AND NOT bot") == 500
    with pytest.raises(InvalidInputError, match="key 'bot'"):
        count_rows(first, later, filter="kind = 1 AND NOT bot")


def test_optional_key_that_the_first_rows_have_replaces_no_other():
    first, later = [{"bot": False, "vip": False}] * 300, [{"vip": False}] * 1001
    with pytest.raises(InvalidInputError, match="key 'bot'"):
        count_rows(first, later, filter="NOT bot OR vip", optional_columns=("vip",))


def test_lost_key_of_a_time_range_is_refused(tmp_path):
    data = {"time": "day", "train_range": ["2026-03-01", "2026-03-02"]}
    with pytest.raises(InvalidInputError, match="key 'day'"):
        train_records(tmp_path, {"day": "2026-03-01"}, {"date": "2026-03-01"}, **data)


@pytest.mark.xfail(strict=True, reason="only a key that is usual in the first records is watched")
def test_renamed_rare_key_of_the_filter_is_refused(tmp_path):
    keys = ["is_bot"] * 2000 + ["bot"] * 2000
    records = (
        {"label": index % 2, "user": index % 7} | ({} if index % 20 else {key: True})
        for index, key in enumerate(keys)
    )
    path = tmp_path / "clicks.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    data = {"train": path, "categorical": ["user"], "filter": "is_bot IS NOT TRUE"}
    with pytest.raises(InvalidInputError, match="key 'is_bot'"):
        scatterfit.train_reference({"data": data, "training": {"tune": False}})
