import json

import numpy as np
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.serving import export
from scatterfit.models.serving.export import describe_model, export_model, load_model
from tests.models.helpers import SUMMARY, build_model, get_parameters, resolve_configs


def write_export(directory, **settings):
    replica = build_model(**settings).create_replica()
    data = DataConfig(train="/private/logs")
    export_model(
        directory,
        replica,
        describe_model(*resolve_configs(**settings), SUMMARY, data, {"run_id": "a"}),
    )
    return replica


@pytest.mark.parametrize("model_type", ["fm", "linear"])
def test_export_replaces_an_export_and_keeps_other_files(tmp_path, model_type):
    (tmp_path / "notes.txt").write_text("keep")
    write_export(tmp_path, seed=1)
    replica = write_export(tmp_path, model_type=model_type)
    np.testing.assert_array_equal(load_model(tmp_path).parameters, get_parameters(replica))
    text = (tmp_path / "model.json").read_text()
    assert json.loads(text)["model_digest"] == replica.compute_digest()
    assert "/private" not in text
    names = {path.name for path in tmp_path.iterdir()}
    assert names == {"notes.txt", "model.json", "model.safetensors"}


@pytest.mark.parametrize("name", ["model.json", "model.safetensors", ""])
def test_export_does_not_overwrite_an_unrelated_file(tmp_path, name):
    path = tmp_path / "output" / name
    path.parent.mkdir(exist_ok=True)
    path.write_text("{}")
    with pytest.raises(InvalidJobError, match="cannot export"):
        write_export(tmp_path / "output")
    assert path.read_text() == "{}"


@pytest.mark.parametrize(
    "damage", [lambda data: b"", lambda data: data[:-9], lambda data: data[:-4] + b"abcd"]
)
def test_damaged_export_is_rejected(tmp_path, damage):
    write_export(tmp_path)
    path = tmp_path / "model.safetensors"
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(InvalidInputError, match="is not a valid exported model"):
        load_model(tmp_path)


def test_missing_export_and_other_format_version_are_rejected(tmp_path, monkeypatch):
    with pytest.raises(InvalidInputError, match="is missing"):
        load_model(tmp_path)
    write_export(tmp_path)
    monkeypatch.setattr(export, "FORMAT_VERSION", 0)
    with pytest.raises(InvalidInputError, match="the format version is 1, expected"):
        load_model(tmp_path)
