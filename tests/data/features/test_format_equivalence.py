"""The same rows give the same predictions, whichever tool wrote them and whichever reads them."""

import datetime
import json
import random
import uuid
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.json
import pyarrow.parquet as pq
import pytest

from scatterfit.errors import InvalidInputError
from tests.models.serving.test_serving import train_model

ROW_COUNT = 200
START = datetime.datetime(2026, 3, 28)
PARIS_WINTER = datetime.timezone(datetime.timedelta(hours=1))
INSTANTS = [START + datetime.timedelta(hours=9 * index, milliseconds=index) for index in range(6)]
INSTANT_TYPES = [pa.timestamp("ms"), pa.timestamp("ns", "UTC"), pa.timestamp("us", "Europe/Paris")]
INSTANT_WRITERS = [
    "{:%Y-%m-%d %H:%M:%S.%f}".format,
    "{:%Y-%m-%dT%H:%M:%S.%fZ}".format,
    lambda value: value.replace(tzinfo=datetime.UTC).astimezone(PARIS_WINTER).isoformat(),
]
# For each column: its values, its Arrow types and its notations. The first of each is the plainest.
COLUMNS = {
    "hour": ([0, 7, 23], [pa.int64(), pa.int8(), pa.float32()], [str, "{:02d}".format]),
    "ad_id": (
        [-5, 0, 10**7, 123_456_789],
        [pa.int64(), pa.float64(), pa.decimal128(38, 10)],
        [str, "{:012d}".format, "{:+d}".format, "{:.1f}".format, "{:.8E}".format],
    ),
    "user_id": ([2**53 + 1, 2**53, 2**63 - 1], [pa.int64(), pa.decimal128(38, 0)], [str]),
    "token": (["12345e67", "0123abcd", "São Paulo"], [pa.string(), pa.large_binary()], [str]),
    "floor": (
        [0.1, 2.5, 19.99, 1e-7],
        [pa.float64(), pa.float32(), pa.decimal128(38, 8)],
        [str, "{:.8f}".format, "{:.17g}".format, lambda value: str(float(np.float32(value)))],
    ),
    "is_new": (
        [True, False],
        [pa.bool_(), pa.int8()],
        [str, "{:d}".format, lambda value: str(value).upper(), lambda value: "ft"[value]],
    ),
    "day": (
        [START, START + datetime.timedelta(days=1)],
        [pa.date32(), *INSTANT_TYPES],
        ["{:%Y-%m-%d}".format, "{:%Y/%m/%d}".format, *INSTANT_WRITERS],
    ),
    "instant": (INSTANTS, INSTANT_TYPES, INSTANT_WRITERS),
    "slot": (
        [datetime.time(7, 5), datetime.time(0)],
        [pa.time64("us"), pa.time32("ms")],
        [str, "{:%H:%M}".format],
    ),
    "device": (
        [uuid.uuid5(uuid.NAMESPACE_DNS, name) for name in "abc"],
        [pa.uuid(), pa.binary(16)],
        [str, lambda value: str(value).upper()],
    ),
    "price": (
        [0.1, 4.0, 4.9, 1e7],
        [pa.float64(), pa.float32(), pa.decimal128(38, 2)],
        [str, "{:.3E}".format],
    ),
    "created": (INSTANTS, INSTANT_TYPES, INSTANT_WRITERS),
}
NUMERIC = ["price", "created"]
NULL_MARKERS = ["", "\\N", "NULL", "NA", "NaN", "None", "<NA>", "NaT"]
PANDAS_ROUNDING_ERROR = "column 'user_id' has type double and values too large to be exact"


def generate_columns(rng):
    """Every second data set has nulls among its 64-bit identifiers, which pandas then rounds."""
    columns = {
        name: rng.choices([*values, None], k=ROW_COUNT) for name, (values, _, _) in COLUMNS.items()
    }
    if rng.random() < 0.5:
        columns["user_id"] = rng.choices(COLUMNS["user_id"][0], k=ROW_COUNT)
    columns["hour"] = sorted(rng.choices(COLUMNS["hour"][0], k=ROW_COUNT))
    return columns


def format_columns(columns, choose):
    texts = {}
    for name, values in columns.items():
        write = choose(COLUMNS[name][2])
        marker = choose(NULL_MARKERS)
        texts[name] = [marker if value is None else write(value) for value in values]
    return pd.DataFrame(texts)


def convert_value(value, kind):
    if isinstance(value, uuid.UUID):
        return value.bytes
    if value is not None and pa.types.is_decimal(kind):
        return Decimal(str(value))
    return int(value) if isinstance(value, bool) and kind != pa.bool_() else value


def create_table(columns, rng):
    kinds = {name: rng.choice(COLUMNS[name][1]) for name in columns}
    return pa.table(
        {
            name: pa.array([convert_value(value, kind) for value in columns[name]], kind)
            for name, kind in kinds.items()
        }
    )


def write_delimited(path, columns, rng):
    delimiter = rng.choice(",\t")
    format_columns(columns, rng.choice).to_csv(path, sep=delimiter, index=False)
    return {
        "pandas": pd.read_csv(path, sep=delimiter),
        "polars": pl.read_csv(path, separator=delimiter, infer_schema_length=None),
        "polars with dates": pl.read_csv(
            path, separator=delimiter, infer_schema_length=None, try_parse_dates=True
        ),
        "arrow": pyarrow.csv.read_csv(
            path, parse_options=pyarrow.csv.ParseOptions(delimiter=delimiter)
        ),
    }


def write_json_lines(path, columns, rng):
    native_names = ["hour", "ad_id", "user_id", "floor", "is_new", "price"]
    texts = format_columns(columns, rng.choice).to_dict("list")
    texts |= {name: columns[name] for name in native_names if rng.random() < 0.7}
    rows = [dict(zip(texts, row, strict=True)) for row in zip(*texts.values(), strict=True)]
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return {
        "pandas": pd.read_json(path, lines=True, dtype=False),
        "polars": pl.read_ndjson(path, infer_schema_length=None),
        "arrow": pyarrow.json.read_json(path),
    }


def write_parquet(path, columns, rng):
    flags = ["use_deprecated_int96_timestamps", "store_schema", "use_dictionary"]
    pq.write_table(create_table(columns, rng), path, **{f: rng.random() < 0.5 for f in flags})
    return {
        "pandas": pd.read_parquet(path),
        "polars": pl.read_parquet(path),
        "arrow": pq.read_table(path),
    }


def write_partitions(path, columns, rng):
    table = create_table(columns, rng).drop_columns("hour")
    key = rng.choice(["hour", "Hour"])
    for hour in set(columns["hour"]):
        directory = path / f"{key}={hour:02d}"
        directory.mkdir(parents=True)
        rows = table.slice(columns["hour"].index(hour), columns["hour"].count(hour))
        pq.write_table(rows, directory / "0.parquet")
    return {
        "pandas": pd.read_parquet(path),
        "polars": pl.read_parquet(path, hive_partitioning=True),
        "arrow": pq.read_table(path),
    }


def format_plainly(columns):
    return format_columns(columns, lambda choices: choices[0])


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    directory = tmp_path_factory.mktemp("logs")
    rng = random.Random(0)
    frame = format_plainly(generate_columns(rng))
    frame.assign(label=rng.choices([0, 1], k=ROW_COUNT)).to_csv(directory / "logs", index=False)
    categorical = [name for name in COLUMNS if name not in NUMERIC]
    return train_model(
        directory / "logs", directory / "model", numeric=NUMERIC, categorical=categorical
    )


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(
    "write", [write_delimited, write_json_lines, write_parquet, write_partitions]
)
def test_every_writer_and_reader_gives_equal_predictions(model, tmp_path, write, seed):
    rng = random.Random(seed)
    columns = generate_columns(rng)
    expected = model.predict(format_plainly(columns))
    assert len(set(expected)) == ROW_COUNT
    sources = {"file": tmp_path / "rows"} | write(tmp_path / "rows", columns, rng)
    for reader, source in sources.items():
        if reader == "pandas" and source["user_id"].dtype == float:
            with pytest.raises(InvalidInputError, match=PANDAS_ROUNDING_ERROR):
                model.predict(source)
            source = source.assign(user_id=pd.array(columns["user_id"], "Int64"))
        np.testing.assert_array_equal(model.predict(source), expected, err_msg=reader)


@pytest.mark.parametrize("name", [name for name in COLUMNS if name not in NUMERIC])
def test_list_elements_are_equal_as_text_and_as_typed_values(tmp_path, name):
    values, kinds, writers = COLUMNS[name]
    rows = [{"label": index % 2, "x": list(map(writers[-1], values[index:]))} for index in range(4)]
    (tmp_path / "logs").write_text("".join(json.dumps(row) + "\n" for row in rows * 20))
    model = train_model(tmp_path / "logs", tmp_path / "model", categorical=["x"])
    expected = model.predict(tmp_path / "logs")[:4]
    assert len(set(expected)) > 2
    for kind in kinds:
        elements = pa.array([convert_value(value, kind) for value in values], kind)
        offsets = np.cumsum([0, *(len(row["x"]) for row in rows)])
        elements = pa.concat_arrays([elements[index:] for index in range(4)])
        path = tmp_path / "rows"
        pq.write_table(pa.table({"x": pa.ListArray.from_arrays(offsets, elements)}), path)
        # The default backend of pandas cannot read a list of UUIDs.
        frame = pd.read_parquet(path, **{"dtype_backend": "pyarrow"} if name == "device" else {})
        for source in (path, frame, pl.read_parquet(path), pq.read_table(path)):
            np.testing.assert_array_equal(model.predict(source), expected)


def test_identifiers_beyond_64_bits_may_be_mixed_with_text(model):
    frame = format_plainly(generate_columns(random.Random(0)))[:3]
    actual = model.predict(frame.assign(ad_id=[10**7, "-5", 2**70]))
    expected = model.predict(frame.assign(ad_id=["10000000", "-5", str(2**70)]))
    np.testing.assert_array_equal(actual, expected)


@pytest.mark.parametrize("value", [b"\xe9t\xe9", b"a longer value, \xe9t\xe9"])
def test_invalid_utf8_is_a_malformed_row(tmp_path, value):
    (tmp_path / "logs").write_bytes(b"label\tx\n1\ta\n0\t%s\n0\tb\n" % value)
    with pytest.raises(InvalidInputError, match=r"line 3: invalid UTF-8 b'.*\\xe9' in column 2"):
        train_model(tmp_path / "logs", tmp_path / "model", categorical=["x"])
    model = train_model(
        tmp_path / "logs", tmp_path / "model", categorical=["x"], max_skipped_row_count=1
    )
    strings = pa.array([b"a", value]).view(pa.string())
    for array in (strings, strings.dictionary_encode()):
        with pytest.raises(InvalidInputError, match=r"row 2: invalid UTF-8 b'.*' in column 'x'"):
            model.predict(pa.table({"x": array}))


def test_invalid_utf8_in_a_list_names_its_row(tmp_path):
    elements = pa.array([b"a", b"b", b"c", b"\xe9"]).view(pa.string())
    lists = pa.ListArray.from_arrays([0, 2, 2, 4], elements)
    pq.write_table(pa.table({"label": [0, 1, 0], "x": lists}), tmp_path / "logs")
    with pytest.raises(InvalidInputError, match=r"row 3: invalid UTF-8 b'\\xe9' in column 'x'"):
        train_model(tmp_path / "logs", tmp_path / "model", categorical=["x"])
