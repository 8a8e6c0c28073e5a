"""Models and inputs at s3:// URLs."""

import pickle
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from scatterfit.service.serving import store_access
from tests.service.serving.logs import (
    BUCKET,
    export_model,
    force_table_shards,
    generate_rows,
    upload_files,
)


@pytest.mark.parametrize("is_sharded", [False, True])
def test_urls_give_the_bits_of_local_files(platform, monkeypatch, is_sharded):
    if is_sharded:
        force_table_shards(monkeypatch)
    local_model = export_model("model")
    generate_rows(300, 1).to_csv("0.csv.gz")
    generate_rows(200, 2).to_parquet("1.parquet")
    paths = ["0.csv.gz", "1.parquet"]
    model_url = upload_files(platform, Path("model").iterdir(), f"model-{is_sharded}")
    input_url = upload_files(platform, paths, "rows")
    for url in (model_url, Path(model_url), f"{model_url}/model.safetensors"):
        model = scatterfit.load_model(url, platform=platform)
        assert (model.mapped_table is not None) == is_sharded
        np.testing.assert_array_equal(model.predict(input_url), local_model.predict(paths))
    mixed_sources = [paths[0], f"{input_url}/*.parquet"]
    np.testing.assert_array_equal(model.predict(mixed_sources), local_model.predict(paths))
    result = scatterfit.evaluate(model_url, input_url, platform=platform)
    assert result == scatterfit.evaluate("model", paths)


def test_export_that_is_replaced_during_its_download_is_read_again(platform, monkeypatch):
    export_model("old")
    expected = export_model("new", seed=1).description
    url = upload_files(platform, Path("old").iterdir(), "replaced")
    load_export = store_access.load_stored_export

    def replace_and_load(*arguments):
        monkeypatch.undo()
        upload_files(platform, Path("new").iterdir(), "replaced")
        return load_export(*arguments)

    monkeypatch.setattr(store_access, "load_stored_export", replace_and_load)
    assert scatterfit.load_model(url, platform=platform).description == expected


def test_missing_or_damaged_export_is_refused(platform, model_directory):
    for url in (f"s3://{BUCKET}/absent", "s3://absent/model"):
        with pytest.raises(InvalidInputError, match=r"model\.safetensors is missing"):
            scatterfit.load_model(url, platform=platform)
    content = (model_directory / "model.safetensors").read_bytes()
    for damaged in (b"", content[:-1], content[:-1] + b"\x55"):
        Path("model.safetensors").write_bytes(damaged)
        url = upload_files(platform, ["model.safetensors"], "damaged")
        with pytest.raises(InvalidInputError, match="not a valid exported model"):
            scatterfit.load_model(url, platform=platform)


def test_used_model_can_be_pickled(monkeypatch):
    force_table_shards(monkeypatch)
    model = export_model("model")
    rows = generate_rows(5).to_dict("list")
    expected = model.predict(rows)
    np.testing.assert_array_equal(pickle.loads(pickle.dumps(model)).predict(rows), expected)


def test_frame_is_refused_in_place_of_paths():
    with pytest.raises(InvalidInputError, match="expected paths or URLs, but got a DataFrame"):
        scatterfit.score("model", pd.DataFrame({"ad": [1]}), "scores")
