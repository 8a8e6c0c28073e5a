"""Keys of `[data]` whose meaning depends on each other."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.data.sampling import sampler as sampling
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.writers import CONFIG

ROWS = [{"label": int(index % 3 == 0), "ad_id": index % 7} for index in range(300)]


def train_digest(train, **data):
    tables = {
        "data": {"train": str(train), "categorical": ["ad_id"]} | data,
        "model": {"parameter_count": 2000},
        "training": {"shard_count": 1, "round_count": 2},
    }
    return scatterfit.train_reference(tables).model_digest


def write_parquet(path, rows):
    pq.write_table(pa.Table.from_pylist(rows), path)


def write_json_lines(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))


@pytest.mark.parametrize("small_input_size", [0, sampling.SMALL_INPUT_SIZE])
@pytest.mark.parametrize(
    ("weight", "cause"),
    [
        ("0", "have the weight 0"),
        ("label", "have the label 1 or the weight 0"),
        ("1 - label", "have the label 0 or the weight 0"),
    ],
)
def test_class_without_weight_is_refused(tmp_path, monkeypatch, small_input_size, weight, cause):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", small_input_size)
    write_parquet(tmp_path / "rows", ROWS)
    with pytest.raises(InvalidInputError, match=f"all 300 training rows {cause}"):
        train_digest(tmp_path, weight="weight", derived={"weight": weight})


@pytest.mark.parametrize("write_rows", [write_parquet, write_json_lines])
def test_fields_of_an_optional_struct_are_optional(tmp_path, write_rows):
    write_rows(tmp_path / "rows", ROWS)
    data = {"categorical": ["ad_id", "device.os"]}
    expected = train_digest(tmp_path, optional_columns=["device.os"], **data)
    assert train_digest(tmp_path, optional_columns=["device"], **data) == expected
    with pytest.raises(InvalidInputError, match=r"'device\.os'"):
        train_digest(tmp_path, optional_columns=["dev"], **data)


def test_line_of_only_delimiters_is_a_row_to_predict(tmp_path):
    (tmp_path / "rows.csv").write_text("price,ad_id,site\n1,2,a\n,,\n")
    assert sum(batch.row_count for batch in iterate_input_batches(tmp_path, CONFIG)) == 2
