"""After a random history, a table has the rows of its own library's scan, or is refused by name.

Rows are compared through a model in which every value of every column changes the prediction.
"""

import datetime
import random
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from pyiceberg.exceptions import ResolveError
from pyiceberg.io.pyarrow import pyarrow_to_schema
from pyiceberg.schema import index_by_id
from pyiceberg.transforms import BucketTransform, DayTransform, IdentityTransform
from pyiceberg.types import DoubleType, FloatType, IntegerType, LongType, StringType

import scatterfit
from scatterfit.errors import InvalidInputError
from tests.service.submission.hinting_catalog import HintingCatalog

NAMES = ["a", "b", "c-d", "e"]
"""The names that columns and struct fields move between."""
FEATURES = ["key", "dt", "site", *(parent + name for parent in ("", "s.", "l.") for name in NAMES)]
DAYS = [datetime.date(2026, 3, day) for day in (1, 2, 3)]
SITES = ["a b", "a/b=%41", "007", None]
STRUCT = pa.struct({"a": pa.int32(), "b": pa.string()})
SCHEMA = pa.schema(
    {
        "key": pa.int64(),
        "dt": pa.date32(),
        "time": pa.timestamp("us"),
        "site": pa.string(),
        "a": pa.int32(),
        "c-d": pa.float32(),
        "s": STRUCT,
        "l": pa.list_(STRUCT),
    }
)
STEP_COUNT = 12


def draw_value(rng, kind):
    if rng.random() < 0.1:
        return None
    if pa.types.is_struct(kind):
        return {field.name: draw_value(rng, field.type) for field in kind}
    if pa.types.is_list(kind) or pa.types.is_large_list(kind):
        return [draw_value(rng, kind.value_type) for _ in range(rng.randrange(3))]
    number = rng.randrange(5)
    if pa.types.is_floating(kind):
        return number + 0.1
    return number if pa.types.is_integer(kind) else f"v{number}"


def draw_rows(rng, schema, row_count=12):
    days = rng.sample(DAYS, rng.choice([1, 2]))
    rows = []
    for _ in range(row_count):
        day = rng.choice(days)
        time = datetime.datetime.combine(day, datetime.time(rng.randrange(24)))
        row = {"key": rng.randrange(20), "dt": day, "time": time, "site": rng.choice(SITES)}
        rows.append({field.name: draw_value(rng, field.type) for field in schema} | row)
    return pa.Table.from_pylist(rows, schema)


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    rng = random.Random(0)
    texts = [*(f"{kind}{n}" for n in range(5) for kind in ("", "v")), *map(str, DAYS), *SITES]
    texts += [f"{n}.1" for n in range(5)] + [str(n) for n in range(5, 20)]

    def draw_struct():
        return {name: rng.choice(texts) for name in NAMES}

    rows = [
        {name: rng.choice(texts) for name in ("key", "dt", "site")}
        | {"label": index % 2, "s": draw_struct(), "l": [draw_struct()], **draw_struct()}
        for index in range(2000)
    ]
    directory = tmp_path_factory.mktemp("model")
    data = {"categorical": FEATURES, "optional_columns": FEATURES}
    job = {
        "data": {"train": pa.Table.from_pylist(rows), "shuffle": False, **data},
        "model": {"parameter_count": 80_000},
        "training": {"shard_count": 1, "round_count": 1},
    }
    scatterfit.train_reference(job, directory / "model")
    return scatterfit.load_model(directory / "model")


def assert_same_rows(model, path, expected):
    if not len(expected):
        with pytest.raises(InvalidInputError, match="no input file"):
            model.predict(path)
        return
    assert np.array_equal(np.sort(model.predict(path)), np.sort(model.predict(expected)))


def check_partition(model, root, key, expected):
    """Return whether every day of the partition field `key` was selected rather than refused."""
    is_selected = True
    for day in DAYS:
        try:
            assert_same_rows(model, f"{root}/{key}={day}", expected.filter(pc.field("dt") == day))
        except (InvalidInputError, AssertionError) as error:  # The latter for an empty day.
            if f"not partitioned by {key!r}" not in str(error):
                raise
            is_selected = False
    return is_selected


def change_iceberg_schema(rng, table):
    parent = rng.choice([(), (), ("s",), ("l", "element")])
    schema = table.schema()
    struct = schema.find_type(".".join(parent)) if parent else schema
    fields = [field for field in struct.fields if field.name in NAMES]
    free_names = [name for name in NAMES if name not in {field.name for field in fields}]
    field = rng.choice(fields)
    path = (*parent, field.name)
    wider_type = {IntegerType(): LongType(), FloatType(): DoubleType()}.get(field.field_type)
    action = rng.choice(["add", "rename", "drop", "widen"])
    with table.update_schema() as update:
        if action == "add" and free_names:
            update.add_column((*parent, rng.choice(free_names)), StringType())
        elif action == "rename" and free_names:
            update.rename_column(path, rng.choice(free_names))
        elif action == "drop" and len(fields) > 1:
            update.delete_column(path)
        elif wider_type:
            update.update_column(path, wider_type)


def change_iceberg_partitions(rng, table):
    source, transform, name = rng.choice(
        [
            ("dt", IdentityTransform(), "dt"),
            ("time", DayTransform(), "time_day"),
            ("site", IdentityTransform(), "site"),
            ("key", BucketTransform(2), "key_bucket"),
        ]
    )
    with table.update_spec() as update:
        if name in {field.name for field in table.spec().fields}:
            update.remove_field(name)
        else:
            update.add_field(source, transform, name)


def add_iceberg_file(rng, table, path):
    """Add a file without field ids, which the name mapping resolves."""
    if table.spec().is_unpartitioned():
        schema = table.schema().as_arrow()
        pq.write_table(draw_rows(rng, pa.schema(map(remove_field_ids, schema))), path)
        table.add_files([path.as_uri()])


def remove_field_ids(field):
    kind = field.type
    if pa.types.is_struct(kind):
        kind = pa.struct(map(remove_field_ids, kind))
    elif kind.num_fields:
        kind = pa.list_(remove_field_ids(kind.value_field))
    return pa.field(field.name, kind)


def has_ambiguous_names(table, directory):
    """Return whether the name mapping gives a current field to two columns of an added file."""
    for task in table.scan().plan_files():
        path = task.file.file_path.removeprefix("file://")
        if path.startswith(f"{directory}/added-"):
            schema = pyarrow_to_schema(pq.read_schema(path), table.name_mapping())
            structs = [schema, schema.find_type("s"), schema.find_type("l.element")]
            ids = [field.field_id for struct in structs for field in struct.fields]
            if any(ids.count(field_id) > 1 for field_id in index_by_id(table.schema())):
                return True
    return False


@pytest.mark.parametrize("seed", [*range(6), 38, 44])
def test_iceberg_table_has_the_rows_of_pyiceberg(seed, model, tmp_path):
    rng = random.Random(seed)
    catalog = HintingCatalog("test", warehouse=tmp_path.as_uri())
    catalog.create_namespace("logs")
    properties = {"write.object-storage.enabled": str(seed % 3 == 0)}
    table = catalog.create_table("logs.clicks", SCHEMA, properties=properties)
    if seed % 2:
        table.update_spec().add_identity("dt").commit()

    def draw_current_rows():
        return draw_rows(rng, pa.schema(map(remove_field_ids, table.schema().as_arrow())))

    table.append(draw_current_rows())
    for step in range(STEP_COUNT):
        action = rng.choice(["append", "append", "overwrite", "add", "partition", *["schema"] * 4])
        if action == "append":
            table.append(draw_current_rows())
        elif action == "overwrite":
            with suppress(ResolveError):  # The scan below then fails too.
                table.overwrite(draw_current_rows(), f"key = {rng.randrange(20)}")
            old_ids = [snapshot.snapshot_id for snapshot in table.snapshots()[:-1]]
            table.maintenance.expire_snapshots().by_ids(old_ids).commit()
        elif action == "add":
            add_iceberg_file(rng, table, tmp_path / f"added-{step}.parquet")
        elif action == "partition":
            change_iceberg_partitions(rng, table)
        else:
            change_iceberg_schema(rng, table)
    root = table.location().removeprefix("file://")
    try:
        expected = table.scan().to_arrow()
    except ResolveError:  # The name mapping gave a column of an added file to another field.
        expected = None
    if expected is None or has_ambiguous_names(table, tmp_path):
        with pytest.raises(InvalidInputError, match=r"mapping is ambiguous|a column has type"):
            model.predict(root)
        return
    assert_same_rows(model, root, expected)
    assert_same_rows(model, table.metadata_location.removeprefix("file://"), expected)
    for key in ("dt", "time_day"):
        is_in_all_specs = all(
            key in {field.name for field in table.specs()[task.file.spec_id].fields}
            for task in table.scan().plan_files()
        )
        assert check_partition(model, root, key, expected) or not is_in_all_specs


def add_delta_field(rng, schema):
    """Return `schema` with one more column or struct field, if the drawn name is free."""
    field = pa.field(rng.choice(NAMES), pa.string())
    if rng.random() < 0.5:
        return schema if field.name in schema.names else schema.append(field)
    struct = schema.field("s").type
    fields = [*struct, *[field] * (field.name not in struct.names)]
    return schema.set(schema.get_field_index("s"), pa.field("s", pa.struct(fields)))


@pytest.mark.parametrize("seed", range(8))
def test_delta_table_has_the_rows_of_deltalake(seed, model, tmp_path):
    rng = random.Random(seed)
    root = str(tmp_path / "table")
    schema = SCHEMA
    is_mapped = seed % 2
    partition_choices = [[], ["dt"], ["site", "dt"], ["dt", "key"]]
    configuration = {"delta.columnMapping.mode": "name"} if is_mapped else None
    options = {"partition_by": rng.choice(partition_choices), "configuration": configuration}
    write_deltalake(root, draw_rows(rng, schema), **options)
    for _ in range(STEP_COUNT):
        action = rng.choice(["append", "append", "overwrite", "schema", "schema", "other"])
        names = [name for name in schema.names if name in NAMES]
        if action == "append":
            write_deltalake(root, draw_rows(rng, schema), mode="append")
        elif action == "overwrite":
            rows = draw_rows(rng, schema).filter(pc.field("key") < 8)
            write_deltalake(root, rows, mode="overwrite", predicate="key < 8")
        elif action == "schema" and is_mapped and names and rng.random() < 0.5:
            name = rng.choice(names)
            DeltaTable(root).alter.drop_columns([name])
            schema = schema.remove(schema.get_field_index(name))
        elif action == "schema" and not is_mapped:
            schema = add_delta_field(rng, schema)
            write_deltalake(root, draw_rows(rng, schema), mode="append", schema_mode="merge")
        elif rng.random() < 0.3 and not is_mapped:
            options = {"schema_mode": "overwrite", "partition_by": rng.choice(partition_choices)}
            write_deltalake(root, draw_rows(rng, schema), mode="overwrite", **options)
        else:
            DeltaTable(root).delete(f"key = {rng.randrange(20)}")
            DeltaTable(root).create_checkpoint()
    table = DeltaTable(root)
    expected = pa.table(QueryBuilder().register("t", table).execute("SELECT * FROM t").read_all())
    assert_same_rows(model, root, expected)
    is_partitioned = "dt" in table.metadata().partition_columns
    days = pa.Table.from_pylist(expected.to_pylist(), schema)
    assert check_partition(model, root, "dt", days) == is_partitioned
