"""Whole jobs through the command line, on the emulator."""

import os
import shutil
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest
from llvmlite.binding import get_host_cpu_features

import scatterfit
from tests.jobs import run_command, run_json_command, write_job

EXAMPLES = Path(__file__).parents[4] / "examples"
requires_torch = pytest.mark.skipif(not find_spec("torch"), reason="PyTorch is not installed")


@requires_torch
def test_dcn_matches_the_reference_under_chaos_and_predicts(tmp_path):
    job = write_job(tmp_path, model={"type": "dcn"}, emulator={"faults": "chaos"})
    result = run_json_command(tmp_path, "train", job, "--output", "model")
    assert result["model_digest"] == scatterfit.train_reference(job).model_digest
    output = run_command(tmp_path, "predict", "model", "holdout.tsv").stdout
    predictions = np.array(output.split(), float)
    labels = np.loadtxt(tmp_path / "holdout.tsv", usecols=0)
    log_loss = -np.log(np.where(labels, predictions, 1 - predictions)).mean()
    assert log_loss == pytest.approx(result["metrics"]["log_loss"], abs=1e-5)


@requires_torch
def test_regression_example_matches_the_reference_and_exports_a_state_dict(tmp_path):
    from safetensors.torch import load_file

    names = shutil.ignore_patterns("data", "model", ".scatterfit")
    directory = shutil.copytree(EXAMPLES / "delivery_time", tmp_path / "example", ignore=names)
    subprocess.run([sys.executable, directory / "generate.py", "--row-count=40000"], check=True)
    job = scatterfit.load_job(directory / "job.toml")
    result = run_json_command(tmp_path, "train", directory / "job.toml", "--output", "model")
    assert result["model_digest"] == scatterfit.train_reference(job).model_digest
    assert result["metrics"]["r2"] > 0.6
    trained = scatterfit.load_model(tmp_path / "model", trust_code=True)
    trained.network.module.load_state_dict(load_file(tmp_path / "model/model.safetensors"))
    holdout = directory / "data/holdout.csv"
    errors = trained.predict(holdout) - np.loadtxt(holdout, delimiter=",", skiprows=1, usecols=0)
    assert abs(errors).mean() == pytest.approx(result["metrics"]["mae"], rel=1e-4)


def test_dcn_example_is_a_valid_job():
    assert scatterfit.load_job(EXAMPLES / "dcn/job.toml").model.type == "dcn"


@requires_torch
@pytest.mark.parametrize("fault", ["build", "exception"])
def test_exception_in_user_code_fails_the_run_once(tmp_path, fault):
    shutil.copy(Path(__file__).with_name("builders.py"), tmp_path / "my_model.py")
    model = {"type": "torch", "builder": "my_model:build_faulty", "arguments": {"fault": fault}}
    job = write_job(tmp_path, model=model, training={"shard_count": 2})
    result = run_json_command(tmp_path, "train", job, exit_status=1)
    assert (result["state"], result["version"]) == ("failed", 0)
    assert result["invocation_count"] <= 4
    status = run_json_command(tmp_path, "status", result["run_id"], exit_status=1)
    assert "Traceback" in status["reason"] and "my_model.py" in status["reason"]


def test_fm_never_imports_torch(tmp_path, monkeypatch):
    """Workers inherit PYTHONPATH, so the import would fail in them too."""
    (tmp_path / "torch.py").write_text("raise AssertionError('torch was imported')")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    result = run_json_command(tmp_path, "train", write_job(tmp_path), "--output", "model")
    assert result["state"] == "succeeded"
    assert len(run_command(tmp_path, "predict", "model", "holdout.tsv").stdout.split()) == 500


def test_missing_torch_is_explained(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "torch", None)
    with pytest.raises(scatterfit.errors.InvalidJobError, match=r"scatterfit\[torch\]"):
        scatterfit.train_reference(write_job(tmp_path, model={"type": "dcn"}))


@requires_torch
@pytest.mark.skipif(not get_host_cpu_features().get("avx2"), reason="the CPU has no AVX2")
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="PyTorch selects its kernels")
def test_dcn_has_the_same_digest_on_two_cpu_types(tmp_path, monkeypatch):
    job = write_job(tmp_path, 500, model={"type": "dcn"}, training={"tune": False})
    digests = set()
    for capability in ("default", "avx2"):
        monkeypatch.setenv("ATEN_CPU_CAPABILITY", capability)
        digests.add(run_json_command(tmp_path, "reference", job)["model_digest"])
    if len(digests) > 1:  # An `AssertionError` means that the command failed.
        pytest.fail(f"the digests differ: {digests}")
