"""Jobs with `data.vectors`, from training to the predictions for unseen items."""

import json
import tomllib
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from tests.models.serving.test_serving import run_documented_scorer
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.serving.logs import force_table_shards

LENGTH = 6
DATA = {"categorical": ["item", "segment"], "vectors": ["embedding"]}
BUILDER = """
import torch
from torch import nn

class Model(nn.Module):
    def __init__(self, length):
        super().__init__()
        self.head = nn.Linear(length, 1)

    def forward(self, numeric, hashes, vectors):
        return self.head(torch.nan_to_num(vectors, 5.0) - 5)

def build_model(summary):
    return Model(summary.dimension_count), nn.BCEWithLogitsLoss()
"""


def generate_rows(row_count, seed=0):
    """Return rows whose items occur once, and their true probabilities."""
    random = np.random.default_rng(seed)
    matrix = random.standard_normal((row_count, LENGTH))
    segments = random.integers(0, 2, row_count)
    is_missing = random.random(row_count) < 0.1
    logits = np.where(is_missing, 1.5, matrix[:, 0] + (2 * segments - 1) * matrix[:, 1]) - 1
    probabilities = 1 / (1 + np.exp(-logits))
    elements = np.float32(5 + matrix).ravel()
    labels = random.random(row_count) < probabilities
    columns = {
        "item": (seed << 32) + np.arange(row_count),
        "segment": segments,
        "embedding": pa.FixedSizeListArray.from_arrays(elements, LENGTH, mask=pa.array(is_missing)),
        "label": labels,
        "second": labels & (matrix[:, 2] > 0),
    }
    return pa.table(columns), probabilities


def train_model(model, row_count=3000, shard_count=1, **data):
    job = {
        "data": {"train": generate_rows(row_count)[0], **DATA, **data},
        "model": model,
        "training": {"tune": False, "shard_count": shard_count},
    }
    scatterfit.train_reference(job, "model")
    return scatterfit.load_model("model", trust_code=True)


@pytest.mark.parametrize(
    ("model_type", "shard_count"), [("fm", 1), ("fm", 8), ("deepfm", 1), ("deepfm", 8), ("dcn", 1)]
)
def test_unseen_items_get_their_true_probabilities(model_type, shard_count):
    if model_type == "dcn":
        pytest.importorskip("torch")
    model = train_model({"type": model_type}, 60_000, shard_count, categorical=["segment"])
    rows, probabilities = generate_rows(2000, seed=1)
    errors = abs(model.predict(rows) - probabilities)
    assert errors.mean() < 0.15 * abs(probabilities - probabilities.mean()).mean()
    assert errors[np.asarray(rows["embedding"].is_null())].max() < 0.05


@pytest.mark.parametrize("model_type", ["fm", "deepfm"])
def test_many_copies_of_one_dimension_do_not_overshoot_in_a_merge(model_type):
    random = np.random.default_rng(0)
    values = random.standard_normal(60_000)
    segments = random.integers(0, 2, len(values))
    probabilities = 1 / (1 + np.exp(1 - (2 * segments - 0.5) * values))
    elements = np.float32(np.repeat(values, 256))
    columns = {"segment": segments, "embedding": pa.FixedSizeListArray.from_arrays(elements, 256)}
    rows = pa.table(columns | {"label": random.random(len(values)) < probabilities})
    train_model({"type": model_type}, 1, 16, train=rows, categorical=["segment"])
    errors = abs(scatterfit.load_model("model").predict(rows[:2000]) - probabilities[:2000])
    assert errors.mean() < 0.07  # With the curvature of independent hash buckets, both diverge.


def test_a_warm_start_keeps_the_scale_and_refuses_another_length():
    platform = ToyPlatform()

    def train_run(name, rows, **settings):
        pq.write_table(rows, f"{name}.parquet")
        data = DATA | {"categorical": ["segment"], "train": f"{name}.parquet"}
        job = {"data": data, "model": {"type": "fm"}, "training": {"tune": False}} | settings
        return scatterfit.train(job, platform=platform, output_directory=name).run_id

    base = train_run("base", generate_rows(20_000)[0])
    rows, probabilities = generate_rows(2000, seed=1)
    train_run("next", rows, warm_start_run=base)
    models = [scatterfit.load_model(name) for name in ("base", "next")]
    base_error, error = (abs(model.predict(rows) - probabilities).mean() for model in models)
    assert error < 1.3 * base_error
    rows = rows.set_column(2, "embedding", [[[1.0, 2.0]] * len(rows)])
    with pytest.raises(scatterfit.ScatterfitError, match="embedding"):
        train_run("other", rows, warm_start_run=base)


@pytest.mark.parametrize("model_type", ["linear", "fm", "deepfm"])
def test_every_form_of_the_rows_and_the_documented_scorer_agree(model_type):
    labels = ["label", "second"] if model_type == "deepfm" else "label"
    model = train_model({"type": model_type}, label=labels)
    rows = generate_rows(50, seed=1)[0].select([*DATA["categorical"], "embedding"])
    expected = model.predict(rows)
    matrix = np.array([vector or [np.nan] * LENGTH for vector in rows["embedding"].to_pylist()])
    pq.write_table(rows, "rows.parquet")
    columns = rows.to_pydict()
    forms = [rows.to_pylist(), columns, columns | {"embedding": matrix}, rows.to_pandas()]
    for form in [*forms, "rows.parquet"]:
        np.testing.assert_array_equal(model.predict(form), expected)
    with pytest.raises(InvalidInputError, match="'embedding' has a vector of length 5"):
        model.predict(columns | {"embedding": matrix[:, 1:]})

    vectors = json.loads(Path("model/model.json").read_text())["test_vectors"]
    rows = [vector["row"] for vector in vectors]
    predictions = np.array([vector["predictions"] for vector in vectors])
    np.testing.assert_array_equal(model.predict(rows), predictions.squeeze())
    for index, column in enumerate(predictions.T):
        np.testing.assert_allclose(run_documented_scorer("model", rows, index), column, rtol=1e-5)


def test_large_lists_of_float32_predict_like_other_lists():
    model = train_model({"type": "fm"})
    vectors = [[1.0] * LENGTH, None, [], [2.5] * LENGTH, [np.nan] + [3.0] * (LENGTH - 1), [1.0]]
    columns = {"item": range(6), "segment": [0] * 6, "embedding": vectors}
    table = pa.table(columns)
    rows = table.set_column(2, "embedding", table["embedding"].cast(pa.large_list(pa.float32())))
    for part in (slice(0, 4), slice(1, 3), slice(2, 5)):
        np.testing.assert_array_equal(model.predict(rows[part]), model.predict(table[part]))
    with pytest.raises(InvalidInputError, match="embedding"):
        model.predict(rows)


def test_table_shards_predict_the_same_bits(monkeypatch):
    rows, _ = generate_rows(50, seed=1)
    settings = {"type": "deepfm", "parameter_count": 8000}
    expected = train_model(settings, label=["label", "second"]).predict(rows)
    force_table_shards(monkeypatch)
    model = train_model(settings, label=["label", "second"])
    assert model.mapped_table is not None
    np.testing.assert_array_equal(model.predict(rows), expected)


def test_a_module_gets_the_stored_values():
    pytest.importorskip("torch")
    Path("vector_module.py").write_text(BUILDER)
    model = train_model({"type": "torch", "builder": "vector_module:build_model"}, 60_000)
    rows, _ = generate_rows(50, seed=1)
    matrix = np.array([vector or [5] * LENGTH for vector in rows["embedding"].to_pylist()])
    logits = (matrix - 5) @ model.tensors["head.weight"][0] + model.tensors["head.bias"]
    np.testing.assert_allclose(model.predict(rows), 1 / (1 + np.exp(-logits)), rtol=1e-5)


def test_holdout_fraction_splits_by_the_vectors_alone():
    rows = generate_rows(2000)[0].drop_null()
    data = {"train": pa.concat_tables([rows, rows]), "vectors": ["embedding"]}
    result = scatterfit.train_reference({"data": data | {"holdout_fraction": 0.2}})
    assert result.row_count % 2 == 0
    assert result.row_count == pytest.approx(1.6 * len(rows), rel=0.05)


def test_init_proposes_only_lists_of_one_length():
    rows, _ = generate_rows(300)
    prices = [[1.5] * (1 + index % 3) for index in range(len(rows))]
    pq.write_table(rows.drop_columns("second").append_column("prices", [prices]), "rows.parquet")
    text = scatterfit.init("rows.parquet")
    assert tomllib.loads(text)["data"]["vectors"] == ["embedding"]
    assert "no vectors of one length: 'prices'" in text
