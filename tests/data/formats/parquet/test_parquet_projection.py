"""Nested columns under a table's current schema."""

import json
import uuid

import pyarrow as pa
import pytest
from pyiceberg import types
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.transforms import IdentityTransform

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import InputFile
from scatterfit.data.arrow.parquet_projection import FIELD_ID_KEY, create_projection
from scatterfit.data.schema import format_partition_value
from scatterfit.data.sources.snapshots import ICEBERG_KEY
from scatterfit.errors import InvalidInputError


def create_field(name, kind, field_id):
    return pa.field(name, kind, metadata={FIELD_ID_KEY: str(field_id)})


def create_schema(*fields):
    struct = pa.struct(fields)
    kinds = {"s": struct, "l": pa.list_(struct), "m": pa.map_(pa.string(), struct)}
    return pa.schema(create_field(*item, index) for index, item in enumerate(kinds.items(), 1))


def project_batch(batch, schema, name="file.parquet"):
    schema = schema.with_metadata({ICEBERG_KEY: json.dumps({"names": {}, "default_ids": []})})
    config = DataConfig(train=(), table_schemas={"key": schema.serialize().to_pybytes()})
    projection = create_projection(batch.schema, InputFile(name, 1, table_key="key"), config)
    return projection.project_batch(batch, schema.names)


@pytest.mark.parametrize("start", range(4))
def test_fields_follow_their_ids_in_a_slice_of_structs_lists_and_maps(start):
    def create_rows(create_struct):
        rows = [
            {"s": create_struct(n), "l": [create_struct(n), None], "m": [("k", create_struct(n))]}
            for n in range(2)
        ]
        return [rows[0], dict.fromkeys("slm"), {"s": None, "l": [], "m": []}, rows[1]]

    stored = create_schema(create_field("a", pa.int32(), 4), create_field("b", pa.int32(), 5))
    current = create_schema(create_field("b", pa.int64(), 4), create_field("a", pa.int64(), 6))
    batch = pa.RecordBatch.from_pylist(create_rows(lambda n: {"a": n, "b": 9}), stored)
    expected = create_rows(lambda n: {"b": n, "a": None})
    assert project_batch(batch[start:], current).to_pylist() == expected[start:]


def test_partition_value_has_the_type_of_its_column():
    batch = pa.record_batch([[1]], pa.schema([create_field("a", pa.int64(), 1)]))
    kinds = {"zip": pa.string(), "hour": pa.int32(), "site": pa.string()}
    schema = pa.schema(create_field(*item, index) for index, item in enumerate(kinds.items(), 2))
    projected = project_batch(batch, schema, "site=old/file.parquet#/zip=007/hour=07/")
    assert projected.to_pylist() == [{"zip": "007", "hour": 7, "site": None}]


def test_file_without_field_ids_needs_a_name_mapping():
    with pytest.raises(InvalidInputError, match="no field ids"):
        project_batch(pa.record_batch({"a": [1]}), pa.schema([create_field("a", pa.int64(), 1)]))


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (types.BinaryType(), b"ab\xff"),
        (types.FixedType(3), b"ab\xff"),
        (types.UUIDType(), uuid.UUID(int=2**100)),
        (types.UUIDType(), uuid.UUID(int=2**100).bytes),
    ],
)
def test_binary_partition_value_has_its_bytes(kind, value):
    text = format_partition_value(IdentityTransform().to_human_string(kind, value))
    batch = pa.record_batch([[1]], pa.schema([create_field("a", pa.int64(), 1)]))
    field = create_field("key", schema_to_pyarrow(kind), 2)
    projected = project_batch(batch, pa.schema([field]), f"file.parquet#/key={text}/")
    assert projected["key"] == pa.array([getattr(value, "bytes", value)], field.type)
