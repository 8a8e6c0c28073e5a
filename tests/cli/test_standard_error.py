"""A standard error that cannot be written affects neither the result nor the exit status."""

import json
import os
import subprocess

import pytest

import scatterfit
from tests.jobs import COMMAND, write_job


@pytest.fixture(params=["full", "broken"])
def descriptor(request):
    if request.param == "full":
        writer = os.open("/dev/full", os.O_WRONLY)
    else:
        reader, writer = os.pipe()
        os.close(reader)
    yield writer
    os.close(writer)


def test_train_exports_its_model(tmp_path, descriptor):
    job = write_job(tmp_path, training={"shard_count": 1})
    command = [*COMMAND, "train", job, "--json", "--output", tmp_path / "model"]
    process = subprocess.run(command, stdout=subprocess.PIPE, stderr=descriptor, check=True)
    assert json.loads(process.stdout)["state"] == "succeeded"
    assert len(scatterfit.load_model(tmp_path / "model").predict(tmp_path / "holdout.tsv")) == 500


def test_invalid_job_keeps_its_exit_status(descriptor):
    assert subprocess.run([*COMMAND, "train", "absent.toml"], stderr=descriptor).returncode == 2
