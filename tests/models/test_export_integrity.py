import numpy as np

import scatterfit
from scatterfit.errors import InvalidInputError
from scatterfit.models import export

ROWS = {"ad": ["a", "b"], "price": [1, 9]}


def write_export(directory, seed=0):
    (directory / "logs.csv").write_text("label,ad,price\n" + "1,a,1\n0,b,9\n" * 20)
    data = {"train": directory / "logs.csv", "categorical": ["ad"], "numeric": ["price"]}
    job = {"data": data, "model": {"parameter_count": 800}, "training": {"seed": seed}}
    return scatterfit.train_reference(job, directory).model_digest


def test_flipped_bit_in_the_header_is_refused_or_has_no_effect(tmp_path):
    write_export(tmp_path)
    expected = scatterfit.load_model(tmp_path).predict(ROWS)
    path = tmp_path / "model.safetensors"
    content = path.read_bytes()
    for offset in range(8 + int.from_bytes(content[:8], "little")):
        damaged = bytearray(content)
        damaged[offset] ^= 1 << offset % 3
        path.write_bytes(damaged)
        try:
            trained = scatterfit.load_model(path)
        except InvalidInputError:
            continue
        np.testing.assert_array_equal(trained.predict(ROWS), expected)


def test_load_returns_one_model_if_an_export_replaces_the_file(tmp_path, monkeypatch):
    digests = [write_export(tmp_path)]
    monkeypatch.setattr(
        export, "check_expressions", lambda _: digests.append(write_export(tmp_path, seed=1))
    )
    assert scatterfit.load_model(tmp_path).description.model_digest == digests[0] != digests[1]
