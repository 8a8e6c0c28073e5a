"""Struct fields, lists, weights, crosses and segments, from a table to staged parts."""

import io
from fractions import Fraction
from itertools import chain, product

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.data.arrow import row_hashing
from scatterfit.data.arrow.columns import replace_views
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.features.columns import get_columns
from scatterfit.data.features.resolution import create_feature_spec
from scatterfit.data.fingerprints import compute_fingerprints
from scatterfit.data.formats.parquet import decoding as parquet_decoding
from scatterfit.data.formats.tables import TableConverter
from scatterfit.data.inspection import files as inspection
from scatterfit.data.row_order import RowOrder
from scatterfit.data.schema import MAX_LIST_LENGTH
from scatterfit.data.sources.content import WHOLE_FILE_SIZE
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.helpers import (
    MemoryStorage,
    create_reader,
    hash_token,
    read_batches,
    read_file_range,
)

LOG_CONFIG = DataConfig(
    train=(),
    weight="weight",
    numeric=("price",),
    categorical=("tokens", "device.os", "items.id"),
    crosses=(("site", "device.os"), ("tokens", "price")),
    segments=("site",),
)


def create_config(list_names=(), **keys):
    config = DataConfig(train=(), **keys)
    return replace(config, features=create_feature_spec(config, list_names=list_names))


def convert_table(columns, config, max_skipped_count=0):
    table = pa.table(columns)
    table = table.append_column("label", pa.repeat(1, len(table)))
    converter = TableConverter(table.schema.names, "t", config, get_columns(config), True)
    return list(converter.convert_batches(table.to_batches(), 0, max_skipped_count))


def convert_frame(frame, config):
    return list_features(iterate_input_batches(frame, config))


def list_features(batches):
    """Return for each row its scalar hashes, and then a tuple for each list field."""
    rows = []
    for batch in batches:
        values = iter([] if batch.list_hashes is None else batch.list_hashes.tolist())
        for index, hashes in enumerate(batch.hashes.tolist()):
            lengths = [] if batch.list_lengths is None else batch.list_lengths[index]
            rows.append((*hashes, *(tuple(next(values) for _ in range(n)) for n in lengths)))
        assert next(values, None) is None
    return rows


def list_records(batches):
    batch = concatenate_batches(list(batches))
    others = np.column_stack((batch.labels, batch.weights, batch.segment_hashes)).tolist()
    return [(*row, *other) for row, other in zip(list_features([batch]), others, strict=True)]


def generate_log(row_count, seed=0):
    random = np.random.default_rng(seed)

    def draw_lists(create_element):
        lengths = random.integers(-1, 6, row_count)
        return [None if n < 0 else list(map(create_element, range(n))) for n in lengths]

    labels = random.random(row_count) < 0.3
    return pa.table(
        {
            "label": labels,
            "weight": np.where(labels, 1.0, 10.0),
            "price": random.random(row_count),
            "site": random.choice(["news", "shop"], row_count),
            "device": [
                None if n == 0 else {"id": random.bytes(300), "os": f"os{n}"}
                for n in random.integers(4, size=row_count)
            ],
            "tokens": draw_lists(lambda _: f"token{random.integers(50)}"),
            "items": draw_lists(lambda n: {"id": int(random.integers(1000)), "rank": n}),
        }
    )


def encode_parquet(table, **options):
    output = io.BytesIO()
    pq.write_table(table, output, **options)
    return output.getvalue()


def read_input(reader):
    return list(chain(*read_batches(reader, [Fraction(index, 7) for index in range(1, 7)])))


@pytest.mark.parametrize("create_type", [pa.list_, pa.large_list, pa.list_view, pa.large_list_view])
def test_list_has_the_hashes_of_its_present_elements(create_type):
    array = pa.array([["z"], ["a", None, "b", "a"], None, [], [""]], create_type(pa.string()))[1:]
    a, b = (hash_token(0, token) for token in (b"a", b"b"))
    config = create_config(["x"], categorical=("x",))
    assert convert_frame(pa.table({"x": array}), config) == [((a, b, a),), ((),), ((),), ((),)]


def test_fixed_size_lists_and_single_values_are_lists():
    config = create_config(["x"], categorical=("x",))
    expected = [((hash_token(0, b"7"),),), ((),)]
    for array in (pa.array([[7], None], pa.list_(pa.int8(), 1)), [7, None], ["7", ""]):
        assert convert_frame(pa.table({"x": array}), config) == expected


def test_serialized_list_is_rejected():
    with pytest.raises(InvalidInputError, match=r"column 'x' has the text .*expected a list"):
        convert_frame({"x": ["a", '["a", "b"]']}, create_config(["x"], categorical=("x",)))


def test_struct_field_equals_a_flat_column_in_any_frame():
    config = create_config(categorical=("a.b.c",))
    expected = convert_frame({"a.b.c": ["x", None, None, None]}, config)
    values = [{"B": {"c": "x"}}, {"B": {"c": None}}, {"B": None}, None]
    frames = [
        pa.table({"a": values}),
        pd.DataFrame({"a": values}),
        {"a": {"b": {"c": ["x", None, None, None]}}},
        {"a": [{"b": {"c": "other"}}] * 4, "a.b.c": ["x", None, None, None]},
        pd.DataFrame({"a.b.c": ["x", None, None, None], "y": 0}).set_index("a.b.c"),
    ]
    for frame in frames:
        assert convert_frame(frame, config) == expected


def test_missing_struct_field_is_an_error_unless_optional():
    config = DataConfig(train=(), categorical=("device.model",))
    storage = MemoryStorage(encode_parquet(generate_log(5)))
    with pytest.raises(InvalidInputError, match="'device' has the fields 'id', 'os'"):
        create_reader(storage, config=config)
    reader = create_reader(storage, config=replace(config, optional_columns=("device.model",)))
    assert list_features(read_input(reader)) == [(hash_token(0, b""),)] * 5


def test_cross_depends_on_each_member_and_not_on_their_order():
    columns = {"a": ["x", "y", "x", None], "b": ["y", "x", "x", "x"], "c": [0] * 4}
    first, second = (
        [row[-1] for row in convert_frame(columns, create_config(categorical=names, crosses=(c,)))]
        for names, c in [(("c",), ("a", "b")), (("a",), ("b", "a"))]
    )
    assert first == second
    assert len(set(first)) == 4


def test_cross_of_lists_is_the_cross_of_each_combination():
    keys = {"numeric": ("n",), "crosses": (("a", "n", "b"),)}
    lists = {"a": [["x", "y"], [], ["x"]], "b": [[1, 2, 3], [1], [4]], "n": [0.5, 1, 9]}
    rows = convert_frame(lists, create_config(["a", "b"], **keys))
    for row, a, b, n in zip(rows, *lists.values(), strict=True):
        flat = [{"a": [x], "b": [y], "n": [n]} for x, y in product(a, b)]
        assert row[-1] == tuple(convert_frame(f, create_config(**keys))[0][-1] for f in flat)


def test_cross_of_lists_is_empty_if_a_member_is_missing():
    config = create_config(["a"], categorical=("c",), crosses=(("a", "b"),))
    for a, b in [(None, "x"), ([], "x"), ([1], None)]:
        assert convert_frame({"a": [a], "b": [b], "c": [0]}, config)[0][-1] == ()


@pytest.mark.parametrize(
    ("lengths", "message"),
    [
        ((MAX_LIST_LENGTH + 1, 0), "row 2: the list 'a' has 1025 values"),
        ((40, 30), r"row 2: the cross 'a\*b' has 1200 values, more than the limit of 1024"),
    ],
)
def test_row_with_too_many_values_is_malformed(lengths, message):
    config = create_config(["a", "b"], categorical=("a",), crosses=(("a", "b"),))
    columns = {"a": [[1] * MAX_LIST_LENGTH, [1] * lengths[0]], "b": [[2], [2] * lengths[1]]}
    with pytest.raises(InvalidInputError, match=message):
        convert_table(columns, config)
    (batch,) = convert_table(columns, config, max_skipped_count=1)
    assert batch.list_lengths.tolist() == [[MAX_LIST_LENGTH] * 2]
    assert batch.skipped_row_count == 1


def test_batches_have_a_bounded_number_of_list_values(monkeypatch):
    config = create_config(["a", "b"], numeric=("n",), crosses=(("a", "b"),))
    columns = {"a": [list(range(10))] * 100, "b": [list(range(10))] * 100, "n": ["1"] * 100}
    expected = list_features(convert_table(columns, config))
    monkeypatch.setattr(row_hashing, "MAX_BATCH_LIST_VALUE_COUNT", 1000)
    batches = convert_table(columns, config)
    assert max(batch.list_value_count for batch in batches) <= 1100
    assert list_features(batches) == expected
    with pytest.raises(InvalidInputError, match="row 100: invalid number"):
        convert_table(columns | {"n": ["1"] * 99 + ["x"]}, config)


def test_row_group_of_huge_lists_is_rejected_before_decoding(monkeypatch):
    monkeypatch.setattr(parquet_decoding, "MAX_UNSTEPPED_VALUE_COUNT", 100)
    storage = MemoryStorage(encode_parquet(pa.table({"label": [1], "x": [[0] * 5000]})))
    with pytest.raises(InvalidInputError, match="'x' has 5000 list values in a row group"):
        create_reader(storage, config=DataConfig(train=(), categorical=("x",)))


@pytest.mark.parametrize("weight", [-1.0, np.inf, 1e39, "heavy"])
def test_weight_must_be_finite_and_not_negative(weight):
    config = create_config(categorical=("x",), weight="w")
    (batch,) = convert_table({"x": [1] * 4, "w": [None, 0, 2.5, np.nan]}, config)
    assert batch.weights.tolist() == [1, 0, 2.5, 1]
    with pytest.raises(InvalidInputError, match=r"row 1: invalid .* in column 'w'"):
        convert_table({"x": [1], "w": [weight]}, config)


def test_segment_is_the_exact_value_also_of_a_binned_member():
    config = create_config(numeric=("n",), crosses=(("n", "x"),), segments=("n", "x"))
    (batch,) = convert_table({"n": [1000, 1001], "x": ["a", None]}, config)
    expected = [[b"1000", b"a"], [b"1001", b""]]
    assert batch.segment_hashes.tolist() == [[hash_token(0, v) for v in row] for row in expected]
    assert len(convert_frame({"n": [1], "x": ["a"]}, replace(config, segments=("y",)))) == 1


@pytest.mark.parametrize("is_small", [True, False])
@pytest.mark.parametrize(
    "order",
    [RowOrder(), RowOrder(shuffles_blocks=True), RowOrder(interleaves_labels=True)],
    ids=["file order", "shuffled", "interleaved"],
)
def test_input_has_the_rows_of_its_table(monkeypatch, is_small, order):
    if not is_small:
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 1)
    monkeypatch.setattr(parquet_decoding, "MIN_PAGED_ROW_COUNT", 100)
    table = generate_log(3000)
    storage = MemoryStorage(encode_parquet(table, row_group_size=700))
    reader = create_reader(storage, 2, LOG_CONFIG, order=order)
    dataset = reader.dataset
    converter = TableConverter(table.schema.names, "", dataset.config, dataset.columns, True)
    expected = converter.convert_batch(table.to_batches()[0], 0)
    arrange = sorted if order.is_mixed else list
    assert arrange(list_records(read_input(reader))) == arrange(list_records([expected]))
    summary = dataset.summary
    tolerance = 1e-3 if is_small else 0.1
    assert summary.list_count == 3
    assert summary.mean_weight == pytest.approx(expected.weights.mean(), rel=tolerance)
    assert summary.positive_rate == pytest.approx(
        np.average(table["label"], weights=table["weight"]), rel=tolerance
    )
    assert summary.mean_list_value_count == pytest.approx(
        expected.list_value_count / 3000, rel=tolerance
    )
    assert summary.unit_weight > 1
    assert dataset.parsed_row_size == pytest.approx(expected.size / 3000, rel=0.1)


def test_other_struct_fields_are_not_downloaded():
    storage = MemoryStorage(encode_parquet(generate_log(12_000)))
    assert storage.files[0].size > WHOLE_FILE_SIZE
    dataset, _ = inspection.inspect_files(storage.files, LOG_CONFIG, storage)
    storage.read_sizes.clear()
    read_file_range(storage, dataset.config)
    assert sum(storage.read_sizes) < storage.files[0].size / 4


def test_rows_that_are_sorted_by_their_only_list_are_shuffled():
    random = np.random.default_rng(0)
    tags = [[index // 2000, -1] for index in range(40_000)]
    table = pa.table({"label": random.random(len(tags)) < 0.3, "tags": tags})
    storage = MemoryStorage(encode_parquet(table))
    config = DataConfig(train=(), categorical=("tags",))
    reader = create_reader(storage, 1, config, order_seed=0)
    assert reader.dataset.order.reason == "rows are grouped by 'tags'"
    batches = read_input(reader)
    features = reader.dataset.config.features
    assert len({*np.concatenate([compute_fingerprints(b, features) for b in batches])}) == 20


@pytest.mark.parametrize(
    ("crosses", "message"),
    [
        ((("a",),), "two or more distinct columns"),
        ((("a", "A"),), "two or more distinct columns"),
        ((("a", "Label"),), "has the label column"),
        ((("a", "b"), ("b", "a")), "listed more than once"),
    ],
)
def test_invalid_cross_is_rejected(crosses, message):
    with pytest.raises(ValueError, match=message):
        DataConfig(train=(), categorical=("a",), crosses=crosses)


def test_views_are_replaced_in_slices_at_every_depth():
    lists = pa.ListViewArray.from_arrays(
        [3, 0, 0, 1],
        [1, 2, 2, 3],
        pa.array(list("abcd"), pa.string_view()),
        mask=pa.array([False, False, True, False]),
    )
    mask = pa.array([False, True, False, False])
    arrays = [
        lists,
        pa.StructArray.from_arrays([lists], ["words"], mask=mask),
        pa.ListArray.from_arrays([0, 1, 1, 3, 4], lists, mask=mask),
        pa.FixedSizeListArray.from_arrays(lists, 1, mask=mask),
        pa.MapArray.from_arrays([0, 1, 1, 3, 4], list("wxyz"), lists, mask=mask),
    ]
    for array in (array[start:] for array in arrays for start in range(5)):
        replaced = replace_views(array)
        replaced.validate(full=True)
        assert "view" not in str(replaced.type)
        assert replaced.to_pylist() == array.to_pylist()
