import errno
import os
import signal
import subprocess
import sys
from unittest.mock import Mock

import numpy as np
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.serving import export
from tests.jobs import COMMAND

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


def test_signal_during_an_export_is_delivered_after_both_files(tmp_path, monkeypatch):
    write_export(tmp_path)
    replace_file = os.replace
    monkeypatch.setattr(
        os,
        "replace",
        lambda *arguments: (replace_file(*arguments), signal.raise_signal(signal.SIGTERM)),
    )
    handler = signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        with pytest.raises(SystemExit):
            write_export(tmp_path, seed=1)
    finally:
        signal.signal(signal.SIGTERM, handler)
    digest = scatterfit.load_model(tmp_path).description.model_digest
    assert digest in (tmp_path / "model.json").read_text()


def test_unbuffered_predict_reports_a_partial_write(tmp_path):
    write_export(tmp_path)
    (tmp_path / "rows.csv").write_text("ad,price\n" + "a,1\n" * 2000)
    scatterfit.load_model(tmp_path).predict(tmp_path / "rows.csv")  # Fills the kernel cache.
    with (tmp_path / "output").open("wb") as output:
        process = subprocess.run(
            ["sh", "-c", 'ulimit -f 8 && exec "$@"', "sh", *COMMAND, "predict", ".", "rows.csv"],
            cwd=tmp_path,
            env=os.environ | {"PYTHONUNBUFFERED": "1", "PYTHONDONTWRITEBYTECODE": "1"},
            stdout=output,
            stderr=subprocess.PIPE,
        )
    assert process.returncode and b"File too large" in process.stderr


KILLED_EXPORT = """
import os, pathlib, signal, sys
from tests.models.serving.test_export_integrity import write_export

def replace_and_kill(source, destination, replace_file=os.replace):
    replace_file(source, destination)
    if pathlib.Path(destination).name == sys.argv[2]:
        os.kill(os.getpid(), signal.SIGKILL)

os.replace = replace_and_kill
write_export(pathlib.Path(sys.argv[1]), seed=1)
"""


@pytest.mark.parametrize("file_name", ["model.safetensors", "model.json"])
def test_killed_export_leaves_no_description_of_another_model(tmp_path, pytestconfig, file_name):
    write_export(tmp_path)
    command = [sys.executable, "-c", KILLED_EXPORT, tmp_path, file_name]
    assert subprocess.run(command, cwd=pytestconfig.rootpath).returncode == -signal.SIGKILL
    digest = scatterfit.load_model(tmp_path).description.model_digest
    assert all(digest in path.read_text() for path in tmp_path.glob("model.json"))
    assert write_export(tmp_path, seed=2) in (tmp_path / "model.json").read_text()


def test_disk_that_fills_at_the_second_file_keeps_the_earlier_export(tmp_path, monkeypatch):
    digest = write_export(tmp_path)
    monkeypatch.setattr(os, "fsync", Mock(side_effect=[None, OSError(errno.ENOSPC, "disk full")]))
    with pytest.raises(InvalidJobError, match="disk full"):
        write_export(tmp_path, seed=1)
    assert scatterfit.load_model(tmp_path).description.model_digest == digest
    assert digest in (tmp_path / "model.json").read_text()
    assert list(tmp_path.glob(".model.*")) == []
