"""Where a dotted name has its serving value, for each layout of training and of a request.

A row that has the name keeps its value, also null. The name is missing below a null in place of an
object from which training read it. Any other row has the serving value.
"""

import json
import random
from itertools import accumulate, islice, product
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from scatterfit.service.serving.inference_protocol import decode_request, describe_signature
from tests.service.serving.logs import export_model

SERVING_VALUE = 1
NEIGHBORS = {"scalar": "a.com", "object": {"id": 2}, "list": [{"id": 2}]}
"""Values of a prefix of a name that do not contain that name."""


class Layout(NamedTuple):
    """How the training rows have one name."""

    keys: tuple[str, ...]
    """The nested keys, which may contain dots."""
    neighbor: str | None
    """What a shorter key has beside the last key with a dot: one of `NEIGHBORS`, or a copy."""

    @property
    def name(self):
        return ".".join(self.keys)

    def list_parents(self):
        return list(accumulate(self.keys[:-1], "{}.{}".format))


def list_divisions(parts):
    """Return each way to join adjacent `parts` with dots."""
    if not parts:
        return [()]
    ends = range(1, len(parts) + 1)
    return [(".".join(parts[:end]), *rest) for end in ends for rest in list_divisions(parts[end:])]


def list_layouts(is_flat):
    layouts = []
    for depth, neighbor in product((1, 2, 3), (None, "copy", *NEIGHBORS)):
        for first, *rest in list_divisions("abcd"[: depth + 1]):
            has_dots = len(rest) < depth
            if (has_dots or not neighbor) and not (
                is_flat and (rest or neighbor not in (None, "scalar"))
            ):
                layouts.append(Layout((f"n{len(layouts)}{first}", *rest), neighbor))
    return layouts


def nest_value(keys, value):
    return {keys[0]: nest_value(keys[1:], value)} if keys else value


def generate_training_members(rng, layout):
    value = rng.choice([0, 1, 2, 3, None])
    dotted_index = max((i for i, key in enumerate(layout.keys) if "." in key), default=None)
    member = value
    for index, key in reversed(list(enumerate(layout.keys))):
        is_parent = index < len(layout.keys) - 1
        member = {key: None if is_parent and rng.random() < 0.1 else member}
        if layout.neighbor and index == dotted_index:
            prefix, _, last = key.rpartition(".")
            copy = nest_value((last, *layout.keys[index + 1 :]), value)
            member[prefix] = rng.choice([NEIGHBORS.get(layout.neighbor, copy), None])
    return member


def write_json_lines(path, records):
    Path(path).write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def train_model(rng, layouts, file_format, derived=()):
    records = [{"label": rng.randrange(2), "ad": 1} for _ in range(200)]
    for record, layout in product(records, layouts):
        record |= generate_training_members(rng, layout)
    frame = pd.DataFrame(records)
    frame.to_csv("train.csv", index=False)
    pq.write_table(pa.Table.from_pylist(records), "train.parquet")
    write_json_lines("train.jsonl", records)
    names = [layout.name for layout in layouts]
    data = {"numeric": [], "categorical": ["ad", *names, *derived], "derived": dict(derived)}
    data["train"] = frame if file_format == "frame" else f"train.{file_format}"
    data["serving_values"] = dict.fromkeys(names, SERVING_VALUE)
    data["optional_columns"] = ["page"] if derived else []
    return export_model("model", data, {"type": "linear", "parameter_count": 80_000})


def list_request_shapes(layout):
    """Return the keys and the innermost value of each type that a request may have."""
    parts = layout.name.split(".")
    shapes = [(keys, 2) for keys in list_divisions(parts)]
    for end, (kind, value) in product(range(1, len(parts)), NEIGHBORS.items()):
        # A list in place of a parent makes the name a list, which the model refuses.
        if kind != "list" or ".".join(parts[:end]) not in layout.list_parents():
            shapes += [(keys, value) for keys in list_divisions(parts[:end])]
    return shapes


def list_request_members(keys, value):
    """Return the complete members, and those that are null or absent at each level."""
    nulls = [nest_value(keys[: index + 1], None) for index in range(len(keys))]
    absences = [nest_value(keys[:index], {}) for index in range(len(keys))]
    return [nest_value(keys, value), *nulls, *absences]


def resolve_value(members, name, parents, prefix=""):
    """The oracle. `parents` are the objects from which training read `name`."""
    for key, value in members.items():
        path = prefix + key
        if path == name or (value is None and path in parents):
            return value
        if isinstance(value, dict) and name.startswith(f"{path}."):
            return resolve_value(value, name, parents, f"{path}.")
    return SERVING_VALUE


def resolve_columns(records, layouts):
    columns = {"ad": [1] * len(records)}
    for layout in layouts:
        name, parents = layout.name, layout.list_parents()
        columns[name] = [resolve_value(record, name, parents) for record in records]
    return columns


def iterate_forms(model, records, schema):
    """Yield the name of each form, its source, and its rows, in which it may have filled nulls."""
    yield "dicts", records, records
    yield "JSON lines", write_json_lines("rows.jsonl", records), records
    columns = {key: [record.get(key) for record in records] for key in schema.names}
    rows = [{key: record.get(key) for key in columns} for record in records]
    yield "pandas", pd.DataFrame(records, columns=schema.names), rows
    shape = [len(records)]
    inputs = [{"name": k, "datatype": "BYTES", "shape": shape, "data": columns[k]} for k in columns]
    body = json.dumps({"inputs": inputs}).encode()
    yield "serve", decode_request(body, None, describe_signature(model.description))[1], rows
    inferred = pa.table(columns)
    yield "inferred Arrow", inferred, inferred.to_pylist()
    table = pa.Table.from_pylist(records, schema)
    pq.write_table(table, "rows.parquet")
    yield "Parquet", "rows.parquet", table.to_pylist()
    yield "Polars", pl.from_arrow(table), table.to_pylist()


def iterate_requests(rng, model, layouts):
    """Yield the forms of rows in which each name has each shape and state, and of single rows."""
    shapes = [list_request_shapes(layout) for layout in layouts]
    for index in range(max(map(len, shapes))):
        states = [list_request_members(*options[index % len(options)]) for options in shapes]
        records = [{"ad": 1} for _ in range(max(map(len, states)))]
        for (row, record), members in product(enumerate(records), states):
            record |= members[row % len(members)]
        schema = pa.Table.from_pylist(records[:1]).schema
        yield from iterate_forms(model, records, schema)
        yield from iterate_forms(model, [rng.choice(records[1:])], schema)


@pytest.mark.parametrize("file_format", ["jsonl", "parquet", "frame", "csv"])
def test_serving_value_follows_one_rule_in_each_layout_and_form(file_format):
    rng = random.Random(file_format)
    layouts = list_layouts(is_flat=file_format == "csv")
    model = train_model(rng, layouts, file_format)
    for layout in layouts:
        columns = {"ad": 1, layout.name: [None, SERVING_VALUE, 2]}
        assert len(set(model.predict(columns))) == 3
    # Training converts a data frame to Parquet.
    request_count = 28 if file_format == "frame" else None
    for form, source, rows in islice(iterate_requests(rng, model, layouts), request_count):
        expected = model.predict(resolve_columns(rows, layouts))
        np.testing.assert_array_equal(model.predict(source), expected, f"{form}: {rows}")


@pytest.mark.parametrize("file_format", ["jsonl", "parquet"])
def test_each_name_has_its_own_parents(file_format):
    """An expression reads `page` too, so that a request of dicts may omit it."""
    layouts = [Layout(("page", "rank"), None), Layout(("page.position",), None)]
    model = train_model(random.Random(0), layouts, file_format, {"x": "page IS NULL"})
    records = [{"ad": 1} | members for members in list_request_members(("page", "rank"), 2)]
    schema = pa.Table.from_pylist(records).schema
    for part in (records, *([record] for record in records)):
        for form, source, rows in iterate_forms(model, part, schema):
            pages = [row.get("page") and {"rank": 0} for row in rows]
            expected = model.predict(resolve_columns(rows, layouts) | {"page": pages})
            np.testing.assert_array_equal(model.predict(source), expected, f"{form}: {rows}")


@pytest.mark.parametrize("file_format", ["jsonl", "parquet"])
@pytest.mark.parametrize("parents", [("page",), ("ctx", "page")])
def test_null_that_flattening_leaves_of_an_object_is_no_null_parent(file_format, parents):
    """`site` is nested in training and `id` is flat. The model does not read `url`."""
    rng = random.Random(0)
    prefix = ".".join(parents)
    name = f"{prefix}.position"

    def generate_record():
        page = {"position": rng.randrange(3), "site": rng.choice("ab")}
        members = nest_value(parents, rng.choice([page, page, None]))
        return {"label": rng.randrange(2), f"{prefix}.id": 7} | members

    records = [generate_record() for _ in range(200)]
    pq.write_table(pa.Table.from_pylist(records), "train.parquet")
    write_json_lines("train.jsonl", records)
    data = {"numeric": [], "categorical": [name, f"{prefix}.site", f"{prefix}.id"]}
    data |= {"train": f"train.{file_format}", "serving_values": {name: SERVING_VALUE}}
    model = export_model("model", data)
    pages = [{"site": "a"}, {"url": "a.com"}, None]
    requests = [{f"{prefix}.id": 7} | nest_value(parents, page) for page in pages]
    columns = {name: [1, 1, None], f"{prefix}.site": ["a", None, None], f"{prefix}.id": 7}
    expected = model.predict(columns)
    frame = pd.json_normalize(requests)
    for indices in ([0, 1, 2], [0], [1], [2]):
        part = frame.iloc[indices].reset_index(drop=True)
        rows = json.loads(part.to_json(orient="records"))
        sparse_rows = [row | {f"other_{index}": 1} for index, row in enumerate(rows)]
        sources = [part, part.to_dict("records"), sparse_rows]
        sources += [source for _, source, _ in iterate_forms(model, rows, pa.table(part).schema)]
        for source in sources:
            np.testing.assert_array_equal(model.predict(source), expected[indices], str(source))
