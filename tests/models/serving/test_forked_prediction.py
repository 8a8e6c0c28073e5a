"""A server may load a model, and load it again in the processes that it forks."""

import subprocess
import sys

import pytest

import scatterfit
from tests.jobs import write_job

PROGRAM = """
import multiprocessing, scatterfit, torch

def predict_holdout():
    return scatterfit.load_model("model").predict("holdout.tsv").tolist()

torch.set_num_threads(2)
expected = predict_holdout()
with multiprocessing.get_context("fork").Pool(1) as pool:
    assert pool.apply_async(predict_holdout).get(60) == expected
"""


def test_forked_process_loads_a_network(tmp_path):
    pytest.importorskip("torch")
    model = {"type": "dcn", "parameter_count": 2_000_000}
    job = write_job(tmp_path, model=model, training={"shard_count": 1})
    scatterfit.train_reference(job, tmp_path / "model")
    command = [sys.executable, "-c", PROGRAM]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stderr
