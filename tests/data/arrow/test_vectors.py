"""`data.vectors` in every format, and the center and scale that inspection chooses."""

import csv
import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.data.arrow.columns import ColumnTypeError
from scatterfit.data.arrow.vectors import parse_vectors
from scatterfit.data.fingerprints import compute_fingerprints
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError

CONFIG = DataConfig(train=(), categorical=("site",), vectors=("vector",))
NAN = float("nan")


def generate_vectors(row_count=400):
    matrix = np.random.default_rng(0).normal(3, 0.1, (row_count, 5)).astype(np.float32)
    vectors = matrix.tolist()
    vectors[:4] = [None, [], [1, 2, NAN, 4, 5], [1, None, 3, 4, 5]]
    matrix[:4] = np.nan
    return vectors, matrix


def write_rows(vectors, file_format):
    columns = {"label": [i % 2 for i in range(len(vectors))], "site": ["a"] * len(vectors)}
    if file_format.startswith("parquet"):
        kind = pa.large_list(pa.float64()) if "64" in file_format else pa.list_(pa.float32())
        pq.write_table(pa.table(columns | {"vector": pa.array(vectors, kind)}), "rows")
        return
    rows = list(zip(*columns.values(), vectors, strict=True))
    names = [*columns, "vector"]
    if file_format == "jsonl":
        lines = (json.dumps(dict(zip(names, row, strict=True))) for row in rows)
        Path("rows").write_text("\n".join(lines))
        return
    with Path("rows").open("w") as file:
        csv.writer(file, delimiter="," if file_format == "csv" else "\t").writerows([names, *rows])


def inspect_rows(config=CONFIG):
    return inspect_files(list_local_files(str(Path("rows").absolute())), config, LocalStorage())


@pytest.mark.parametrize("file_format", ["parquet", "parquet64", "jsonl", "csv", "tsv"])
def test_every_format_gives_the_same_values(file_format):
    vectors, expected = generate_vectors()
    write_rows(vectors, file_format)
    dataset, rows = inspect_rows()
    np.testing.assert_array_equal(rows.vector_values, expected)
    assert len(set(rows.hashes[:4, 1])) == len(set(rows.hashes[4:, 1])) == 1
    assert rows.hashes[0, 1] != rows.hashes[4, 1]
    (field,) = dataset.summary.vector_fields
    present = np.float64(expected[4:])
    np.testing.assert_allclose(field.vector.center, present.mean(0), rtol=1e-9)
    assert field.vector.scale == pytest.approx(present.var(0).sum() ** 0.5)
    assert len(set(compute_fingerprints(rows, dataset.config.features))) == len(vectors) - 3


@pytest.mark.parametrize("file_format", ["parquet", "jsonl", "csv"])
@pytest.mark.parametrize(
    ("vector", "message"),
    [
        ([1.0, 2.0], "column 'vector' has a vector of length 2, but .* have length 5"),
        ([1, 2, 3, 4, 1e300], "invalid vector .* in column 'vector', expected finite numbers"),
    ],
)
def test_an_invalid_vector_is_a_malformed_row(file_format, vector, message):
    vectors, _ = generate_vectors()
    write_rows([*vectors, vector], file_format)
    with pytest.raises(InvalidInputError, match=message):
        inspect_rows()
    assert inspect_rows(replace(CONFIG, max_skipped_row_count=1))[1].row_count == len(vectors)


def test_a_column_without_vectors_is_refused():
    write_rows([None] * 10, "parquet")
    with pytest.raises(InvalidInputError, match="'vector', but that column is missing in all 10"):
        inspect_rows()


def test_outliers_and_a_default_vector_do_not_decide_the_scale():
    vectors, matrix = generate_vectors()
    write_rows([*vectors, [1e30] * 5, *[[3.0] * 5] * 2000], "parquet")
    (field,) = inspect_rows()[0].summary.vector_fields
    assert field.vector.scale == pytest.approx(matrix[4:].var(0).sum() ** 0.5, rel=0.05)
    np.testing.assert_allclose(field.vector.center, 3, atol=0.01)


@pytest.mark.parametrize(("rank", "expected"), [(1, 0.5), (16, 1.0)])
def test_correlated_dimensions_get_a_smaller_norm(rank, expected):
    random = np.random.default_rng(0)
    basis = np.linalg.qr(random.standard_normal((256, rank)))[0]
    write_rows((random.standard_normal((2000, rank)) @ basis.T).tolist(), "parquet")
    (field,) = inspect_rows()[0].summary.vector_fields
    assert field.vector.norm == pytest.approx(expected, rel=0.1)


@pytest.mark.parametrize(
    "array",
    [
        pa.array([[0, 0], [1, -2], None], pa.list_(pa.int8(), 2)),
        pa.array([[0, 0], [1, -2], [None]], pa.list_view(pa.float64())),
        pa.array([[0, 0], [1, -2], None], pa.list_(pa.int8())).cast(pa.list_(pa.float16())),
        pa.array(["", "[ 1. -2.]", "NULL"]).dictionary_encode(),
        pa.array(["", "{1,-2e0}", "[nan, nan]"], pa.string_view()),
        pa.FixedShapeTensorArray.from_numpy_ndarray(np.array([[0, 0], [1, -2], [NAN, 0]])),
    ],
)
def test_other_types_and_notations(array):
    matrix, is_valid = parse_vectors(array[1:]).create_matrix(2)
    np.testing.assert_array_equal(matrix, [[1, -2], [NAN, NAN]])
    assert is_valid.all()


@pytest.mark.parametrize("values", [[1.5], [[[1.0]]], [{"x": 1.0}]])
def test_other_types_are_refused(values):
    with pytest.raises(ColumnTypeError, match="expected lists of numbers"):
        parse_vectors(pa.array(values))


@pytest.mark.parametrize(
    "keys",
    [{"numeric": ("vector",)}, {"crosses": (("site", "vector"),)}, {"segments": ("vector",)}],
)
def test_a_vector_has_no_other_role(keys):
    with pytest.raises(ValueError, match="has 'vector', which is listed in vectors"):
        DataConfig(train=(), vectors=("vector",), **keys)
