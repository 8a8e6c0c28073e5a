"""The request kernel gives the hashes of `TableConverter`, or for an unusual request none."""

import datetime
import random
from decimal import Decimal
from enum import IntEnum, StrEnum
from uuid import UUID

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec, Field, ValueRules
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.features.notations import DISTINCT_NOTATIONS
from scatterfit.data.formats.requests.encoding import RequestEncoder
from scatterfit.models.serving.serving_input import iterate_input_batches, prepare_config

SMALL_INTEGERS = [0, 1, 7, -1, -33, 127, 200, 70_000, -(2**31), 2**24 + 1, 1_772_000_000]
NUMBER_TEXTS = ["", "7", "007", " 1.50", "NA", "true", "1e3", "2026-03-01", "1772000000000"]
POOLS = [
    SMALL_INTEGERS,
    [5, 2**40, -(2**63), 2**53 + 1, 10**18],
    [5, 2**63, 2**64 - 1],
    [-1, 2**63],
    [0.0, -0.0, 7.0, np.nan, 2.0**24],
    [0.5, 3.0, 1e30, np.inf, 2.0**53],
    [3, 4.0, 2**53 + 1],
    [True, False],
    NUMBER_TEXTS,
    NUMBER_TEXTS,
    ["a", "São Paulo", "x" * 40, "y" * 300, "z" * 70_000, "P1D", "\\N", "\0", "[1, 2]", " {"],
    [datetime.timedelta(days=1), datetime.timedelta(seconds=-5)],
    [datetime.datetime(2026, 3, 1, 12), datetime.date(2026, 3, 1), datetime.time(12)],
    [Decimal("1.50"), Decimal(7)],
    [b"bytes", 1, "1", True, 1.5],
    [np.int64(3), np.uint8(7)],
    [UUID(int=7), UUID(bytes=b"printable-bytes!")],
    [b"7", b"\xff", bytearray(b"a")],
    [Decimal(2**60 + 1), Decimal("1E+3"), Decimal("-0.00")],
    [*StrEnum("Site", ["a", "null"])],
    [*IntEnum("Slot", ["top", "side"])],
]
DTYPES = ["i8", "u8", "i4", "u4", "i2", "u1", "f8", "f4", "?", "U", "O"]


def create_config(rng=None):
    """Without `rng`, every column has the default rules."""
    bins = {"boundaries": (0.1, 7.0, 1e9), "cycle_hour_count": 24, "units_per_hour": 3600}
    crosses = (("id", "price"), ("site", "id"), ("tags", "price", "site"))
    keys = [
        {"name": "count", "kind": "numeric"},
        {"name": "price", "kind": "numeric", "bin_indices": (0, 4, 1, 2), **bins},
        {"name": "id", "kind": "categorical"},
        *({"name": str(cross), "kind": "cross", "members": cross} for cross in crosses[:2]),
        {"name": "tags", "kind": "categorical", "is_list": True},
        {"name": "lists", "kind": "cross", "members": crosses[2], "is_list": True},
    ]
    rules = {}
    version = rng.randint(1, 5) if rng else 5
    if rng and version > 1:
        rules["count"] = ValueRules(time_unit=rng.choice([0, 1, 1000]))
        for name in ("id", "site", "tags"):
            notations = tuple(rng.sample(sorted(DISTINCT_NOTATIONS), rng.choice([0, 0, 9])))
            kind = rng.choice(["text", "word", "integer", "instant"])
            rules[name] = ValueRules(kept_notations=notations, kind=kind)
    fields = tuple(Field(hash_key=index + 2, **item) for index, item in enumerate(keys))
    features = FeatureSpec(version=version, fields=fields, value_rules=rules)
    columns = {"numeric": ("count", "price"), "categorical": ("id", "tags"), "crosses": crosses}
    return DataConfig(train=(), features=features, serving_values={"site": "a"}, **columns)


def draw_column(rng, row_count, is_list):
    pool = rng.choice(POOLS)
    pool = rng.sample(pool, rng.randint(1, len(pool))) + [None] * rng.randint(0, 1)
    if is_list:
        lists = [None, [], *(rng.choices(pool, k=length) for length in (1, 3, 17))]
        return rng.choices(lists, k=rng.choice([1, row_count, row_count]))
    values = rng.choices(pool, k=row_count)
    try:
        with np.errstate(all="ignore"):
            return rng.choice([values, values, values[0], np.array(values, rng.choice(DTYPES))])
    except (TypeError, ValueError, OverflowError):
        return values


def check_request(config, request):
    """Return whether the kernel supports `request`."""
    encoded = RequestEncoder(prepare_config(config)).encode_request(request)
    if rows := encoded and encoded.hash_rows():
        expected = concatenate_batches(list(iterate_input_batches(request, config)))
        for name in ("hashes", "list_lengths", "list_hashes"):
            np.testing.assert_array_equal(getattr(rows, name), getattr(expected, name))
    return rows is not None


def create_columns(row_count):
    columns = {"count": 3, "price": 2.5, "id": 8, "site": "b", "tags": ["x", "y"], "other": None}
    return {name: [value] * row_count for name, value in columns.items()}


@pytest.mark.parametrize("seed", range(4))
def test_supported_request_has_the_hashes_of_the_table_converter(seed):
    rng = random.Random(seed)
    outcomes = []
    for _ in range(500):
        config, row_count = create_config(rng), rng.choice([1, 2, 3, 20, 40])
        name = rng.choice(["count", "price", "id", "site", "tags"])
        column = draw_column(rng, row_count, rng.random() < (0.7 if name == "tags" else 0.03))
        columns = create_columns(row_count) | {name: column}
        outcomes.append(check_request(config, columns))
        try:
            table = pa.table(columns)
        except (TypeError, OverflowError, pa.ArrowException):
            continue
        rows = slice(start := rng.randrange(row_count), rng.randint(start + 1, row_count))
        batch = pa.RecordBatch.from_struct_array(table.to_struct_array().chunk(0)[rows])
        outcomes += [check_request(config, table[rows]), check_request(config, batch)]
        outcomes.append(check_request(config, pd.DataFrame(columns)))
    assert 0.4 < np.mean(outcomes) < 0.9


def test_ordinary_requests_are_supported():
    columns = create_columns(300) | {"id": list(range(300)), "price": [None, 1, 2.5] * 100}
    table = pa.table(columns)
    context = {"count": 4, "SITE": np.str_("b"), "tags": [["x", "z"]], "id": np.arange(300)[::-1]}
    for request in (
        columns,
        table,
        table.drop_columns("site"),
        pd.DataFrame(columns),
        table.to_pandas().astype({"price": "f4"}),
        pl.from_arrow(table),
        context | {"price": np.ones((300, 2), np.float32)[:, 0]},
        pa.table(
            columns | {"id": np.arange(-150, 150, dtype="i2"), "count": np.full(300, 200, "u1")}
        ),
        columns | {"tags": np.arange(900).reshape(300, 3)},
        {"count": 1, "price": None, "id": "Paris", "tags": "x"},
    ):
        assert check_request(create_config(), request)
