"""A model is computed only by its own code, and with its own settings and tensor names."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import scatterfit
from scatterfit.errors import ModelError, WorkerImageError
from scatterfit.models.pytorch.user_code import compute_builder_digests, import_builder
from tests.models.pytorch.click_jobs import create_job, edit_module

torch = pytest.importorskip("torch")
FORWARD_EDIT = ("numeric - self.mean", "numeric + self.mean")


@pytest.fixture(autouse=True)
def select_emulator_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def predict_holdout(directory):
    return scatterfit.load_model(directory, trust_code=True).predict(directory / "holdout.csv")


def test_digests_cover_local_imports_but_no_library_comment_or_main_block(tmp_path):
    (tmp_path / "parts").mkdir()
    (tmp_path / "parts/layers.py").write_text("def build():\n    from . import sizes")
    (tmp_path / "parts/sizes.py").write_text("WIDTH = 4")
    (tmp_path / "parts/unused.py").write_text("")
    (tmp_path / "net.py").write_text("import json, numpy, torch\nfrom parts.layers import build")
    digests = compute_builder_digests("net:build", str(tmp_path))
    assert list(digests) == ["net", "parts.layers", "parts.sizes"]
    source = '"""Sizes."""\nWIDTH = (4)  # Tuned.\nif __name__ == "__main__":\n    print(WIDTH)'
    (tmp_path / "parts/sizes.py").write_text(source)
    assert compute_builder_digests("net:build", str(tmp_path)) == digests
    (tmp_path / "parts/sizes.py").write_text("WIDTH = 5")
    assert compute_builder_digests("net:build", str(tmp_path)) != digests


@pytest.mark.parametrize("is_import_directory", [False, True])
def test_edited_module_on_sys_path_is_imported_again(tmp_path, monkeypatch, is_import_directory):
    monkeypatch.syspath_prepend(tmp_path)
    for value in (1, 2, 3):
        (tmp_path / "edited_values.py").write_text(f"VALUE = {value}")
        (tmp_path / "edited.py").write_text("from edited_values import *\nbuild = lambda: VALUE")
        directory = str(tmp_path) if is_import_directory else None
        assert import_builder("edited:build", directory)() == value


def test_run_stalls_until_its_edited_code_is_restored(tmp_path):
    job = create_job(tmp_path)
    expected = scatterfit.train_reference(job).model_digest
    edit_module(tmp_path, "import torch", "import torch, late_dependency")
    run_id = scatterfit.train(job).run_id
    (tmp_path / "late_dependency.py").touch()
    edit_module(tmp_path, *FORWARD_EDIT)
    result = scatterfit.resume(run_id)
    assert result.state == "stalled" and "restore module click_model" in result.reason
    edit_module(tmp_path, *reversed(FORWARD_EDIT))
    assert scatterfit.resume(run_id).model_digest == expected


def test_export_is_not_served_by_edited_code(tmp_path):
    scatterfit.train_reference(create_job(tmp_path), tmp_path)
    edit_module(tmp_path, *FORWARD_EDIT)
    with pytest.raises(WorkerImageError, match="restore module click_model"):
        predict_holdout(tmp_path)


def test_export_is_not_served_by_a_module_that_differs_between_processes(tmp_path):
    job = create_job(tmp_path)
    (tmp_path / "order").write_text("[1, 2]")
    edit_module(tmp_path, "import torch", "import json, pathlib, torch")
    edit_module(tmp_path, "[:, 1:]", "[:, json.loads(pathlib.Path('order').read_text())]")
    scatterfit.train_reference(job, tmp_path)
    (tmp_path / "order").write_text("[2, 1]")
    with pytest.raises(WorkerImageError, match="computes other outputs in this process"):
        predict_holdout(tmp_path)


def test_warm_start_matches_tensors_by_name_and_shape(tmp_path):
    job = create_job(tmp_path)
    base = scatterfit.train(job)
    job["warm_start_run"] = base.run_id
    job["training"] |= {"dense_learning_rate": 1e-9, "embedding_learning_rate": 1e-9}
    edit_module(tmp_path, 'kind == "reordered"', "True")
    loss = scatterfit.train_reference(job).metrics.log_loss
    assert loss == pytest.approx(base.metrics.log_loss, abs=1e-5)
    edit_module(tmp_path, "self.head", "self.header")
    message = r"has header.bias of shape \(1,\) .* has head.bias of shape"
    with pytest.raises(ModelError, match=message):
        scatterfit.train_reference(job)
    with pytest.raises(ModelError, match=message):
        scatterfit.export(base.run_id, "model")


def test_gate_does_not_score_the_incumbent_with_edited_code(tmp_path):
    job = create_job(tmp_path) | {"name": "clicks", "registry": {"warm_start": False}}
    job["training"]["dense_learning_rate"] = 0.01
    first = scatterfit.train(job | {"date": "2026-01-01"})
    assert first.promotion.is_promoted, first.promotion
    edit_module(tmp_path, "nn.Linear(9, output_count)", "nn.Sequential(nn.Linear(9, 1, False))")
    promotion = scatterfit.train(job | {"date": "2026-01-02"}).promotion
    assert not promotion.is_promoted
    assert "other code in module click_model" in promotion.comparison_error


@pytest.mark.parametrize(
    "statement",
    [
        "torch.set_default_dtype(torch.float64)",
        "torch.set_float32_matmul_precision('medium')",
        "torch.backends.mkldnn.enabled = False",
    ],
)
def test_settings_apply_only_to_the_module_that_selects_them(tmp_path, statement):
    from scatterfit.models.pytorch.global_state import read_settings

    settings = read_settings()
    expected = scatterfit.train_reference(create_job(tmp_path, "dcn")).model_digest
    job = create_job(tmp_path)
    imports = "from scatterfit.models.pytorch.global_state import read_settings"
    edit_module(tmp_path, "\nROW_", f"\n{imports}\n{statement}\nOWN = read_settings()\nROW_")
    edit_module(tmp_path, "        match ", "        assert read_settings() == OWN\n        match ")
    edit_module(tmp_path, "else 1), losses[task]", "else 1).float(), losses[task].float()")
    scatterfit.train_reference(job, tmp_path)
    assert len(predict_holdout(tmp_path)) == 1000
    assert read_settings() == settings
    assert scatterfit.train_reference(create_job(tmp_path, "dcn")).model_digest == expected


def test_concurrent_imports_get_the_module_of_their_own_directory(tmp_path):
    directories = [tmp_path / str(index) for index in range(4)]
    for index, directory in enumerate(directories):
        directory.mkdir()
        (directory / "racing.py").write_text(f"import time\ntime.sleep(0.05)\nvalue = {index}")
    with ThreadPoolExecutor(4) as executor:
        values = executor.map(lambda path: import_builder("racing:value", str(path)), directories)
        assert list(values) == [0, 1, 2, 3]
