"""Families load lazily, and another package can add one."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import scatterfit
from scatterfit.config.model_types import BUILT_IN_TYPES, ENTRY_POINT_GROUP, load_model_type
from scatterfit.errors import InvalidInputError, InvalidJobError


@pytest.fixture
def package_directory(tmp_path, monkeypatch):
    """Install the toy family for this process and for the workers."""
    directory = tmp_path / "packages"
    metadata = directory / "toy_family-1.0.dist-info"
    metadata.mkdir(parents=True)
    (metadata / "METADATA").write_text("Name: toy_family\nVersion: 1.0\n")
    (metadata / "entry_points.txt").write_text(f"[{ENTRY_POINT_GROUP}]\nrate = toy_family:FAMILY")
    shutil.copy(Path(__file__).with_name("toy_family.py"), directory)
    monkeypatch.syspath_prepend(directory)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
    yield directory
    load_model_type.cache_clear()


def test_installed_family_trains_on_workers_exports_and_predicts(package_directory, tmp_path):
    logs = tmp_path / "logs.csv"
    logs.write_text("click,site\n" + ("1,a\n" * 3 + "0,a\n" + "1,b\n" + "0,b\n" * 4) * 400)
    data = {"train": logs, "holdout_fraction": 0.01, "label": "click", "categorical": ["site"]}
    job = {"data": data, "model": {"type": "rate"}, "training": {"shard_count": 2}}
    output_directory = tmp_path / "model"
    reference = scatterfit.train_reference(job)
    result = scatterfit.train(job, output_directory)
    assert result.state == "succeeded"
    assert result.model_digest == reference.model_digest
    predictions = scatterfit.load_model(output_directory).predict(logs)
    assert predictions[:9] == pytest.approx([0.75] * 4 + [0.2] * 5, abs=0.02)

    with pytest.raises(InvalidJobError, match=r"batch_size requires model\.type 'deepfm' or 'dcn'"):
        scatterfit.load_job(job | {"training": {"batch_size": 8}})
    shutil.rmtree(package_directory)
    load_model_type.cache_clear()
    with pytest.raises(InvalidInputError, match="unknown type 'rate'; the valid values are 'fm'"):
        scatterfit.load_model(output_directory)


def test_settings_defaults_and_sizes_import_neither_numba_nor_pytorch():
    script = f"""
import sys
from scatterfit import load_job
from scatterfit.core.rows import InputSummary
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.models.interface.family import load_family

summary = InputSummary(39, 13, 10**6, 0.03)
for name in {list(BUILT_IN_TYPES)}:
    model = dict(type=name, builder="a:b" if name == "torch" else None)
    job = load_job(dict(data=dict(train="logs"), model=model))
    tables = resolve_model(job.model, job.training, summary)
    assert load_family(job.model).profile_model(*tables, summary).version_size > 0
print(*(name for name in ("numba", "torch") if name in sys.modules))
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True).split() == []
