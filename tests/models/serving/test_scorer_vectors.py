"""The test vectors of an export agree with `predict` and with the documented scorer."""

import json
from pathlib import Path

import numpy as np
import pytest

from scatterfit.data.features.notations import NOTATIONS
from tests.models.serving.test_serving import read_python_block, run_documented_scorer
from tests.service.serving.logs import export_model, force_table_shards, generate_rows


def export_vectors(model_type, seed=0, **data):
    rows = generate_rows(3000, seed)
    rows["tags"] = [[f"tag{ad}", f"tag{seed}"] for ad in rows.ad]
    rows["time"] = 1_772_000_000_000 + 1000 * (seed + 600 * rows.index)
    rows["hour"] = [f"2026-03-01 0{ad % 9}:00:00" for ad in rows.ad]
    rows["second"] = rows.index % 3 == 0
    data |= {
        "train": rows,
        "numeric": ["price", "time"],
        "categorical": ["ad", "tags", "hour"],
        "crosses": [["site", "price"], ["tags", "ad", "price"]],
    }
    model = export_model("model", data, {"type": model_type, "parameter_count": 8000})
    return model, json.loads(Path("model/model.json").read_text())


@pytest.mark.parametrize("model_type", ["linear", "fm", "deepfm"])
def test_vectors_have_the_documented_hashes_and_the_bits_of_predict(monkeypatch, model_type):
    if is_deep := model_type == "deepfm":
        force_table_shards(monkeypatch)
    model, description = export_vectors(model_type, label=["label", "second"][: 1 + is_deep])
    features, vectors = description["data"]["features"], description["test_vectors"]
    specification = {}
    exec(read_python_block("reference/feature-hashing.md", "Specification"), specification)
    list_hashes = specification["list_hashes"]
    for vector in vectors:
        expected = [list_hashes(field, features, vector["row"]) for field in features["fields"]]
        assert vector["hashes"] == expected
    rows = [vector["row"] for vector in vectors]
    Path("rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    predictions = np.squeeze([vector["predictions"] for vector in vectors])
    np.testing.assert_array_equal(model.predict("rows.jsonl"), predictions)
    if not is_deep:
        np.testing.assert_allclose(run_documented_scorer("model", rows), predictions, rtol=1e-5)


def test_documented_scorer_has_the_network_of_each_label_and_the_serving_values():
    model, description = export_vectors(
        "deepfm", label=["label", "second"], serving_values={"ad": 1}
    )
    rows = [vector["row"] for vector in description["test_vectors"]]
    rows = [{name: value for name, value in row.items() if name != "ad"} for row in rows]
    for index, expected in enumerate(model.predict(rows).T):
        np.testing.assert_allclose(run_documented_scorer("model", rows, index), expected, rtol=1e-5)


def test_each_categorical_column_has_every_notation_in_a_form_that_it_rewrites():
    specification = {}
    exec(read_python_block("reference/feature-hashing.md", "Specification"), specification)
    vectors = export_vectors("linear")[1]["test_vectors"]
    for name in ("ad", "site"):
        texts = [vector["row"][name] for vector in vectors]
        pairs = [specification["classify_text"](text, ()) for text in texts]
        rewritten = {pair[0] for pair, text in zip(pairs, texts, strict=True) if pair[1] != text}
        assert rewritten == {name for name in NOTATIONS if not name.startswith("version_")}


def test_rows_do_not_depend_on_the_logs():
    first, second = (export_vectors("fm", seed)[1]["test_vectors"] for seed in (0, 1))
    assert [vector["row"] for vector in first] == [vector["row"] for vector in second]
    assert first != second
