"""A model is computed only by its own code, and with its own settings and tensor names."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.model import ModelConfig, PinnedModule, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.errors import ModelError, WorkerImageError
from scatterfit.models import factory
from scatterfit.models.families.pytorch.user_code import compute_builder_digests, import_builder
from scatterfit.models.interface.composite import CompositeModel
from scatterfit.models.interface.defaults import resolve_model
from tests.models.families.pytorch.click_jobs import create_job, edit_module

torch = pytest.importorskip("torch")
SUMMARY = InputSummary(field_count=3, numeric_count=1, row_count=2, positive_rate=0.5)
BATCH = RowBatch(np.float32([0, 1]), np.uint32([[0, 1, 2], [3, 4, 5]]), np.float32([[1], [2]]))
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
    edit_module(tmp_path, "= 500", "= 600")
    with pytest.raises(ModelError, match=r"ads.weight of shape \(600, 4\).* \(500, 4\)"):
        scatterfit.train_reference(job)
    edit_module(tmp_path, "= 600", "= 500")
    edit_module(tmp_path, "self.head", "self.header")
    message = r"has header.bias of shape \(1,\) .* has head.bias of shape"
    with pytest.raises(ModelError, match=message):
        scatterfit.train_reference(job)
    with pytest.raises(ModelError, match=message):
        scatterfit.export(base.run_id, "model")


def create_model(directory, pinned, **arguments):
    """Return the model of a spec with exactly this `model.pinned`."""
    config = ModelConfig(
        type="torch",
        builder="click_model:build_model",
        import_directory=str(directory),
        arguments=arguments,
    )
    config, training = resolve_model(config, TrainingConfig(), SUMMARY)
    return factory.create_model(replace(config, pinned=pinned), training, SUMMARY, create_grid(1))


def train_first_slice(model, merge_slice):
    contribution = model.create_replica().train_shard([BATCH], 0, ())
    state, _ = merge_slice(0, None, contribution.sections, [contribution.statistics])
    return state.parameters


def test_run_of_a_client_without_the_source_is_pinned_by_its_first_round(tmp_path):
    create_job(tmp_path)
    model = create_model(tmp_path, PinnedModule())
    parameters = train_first_slice(model, model.merge_slice)
    edit_module(tmp_path, "positive_weight=1.0", "positive_weight=2.0")
    replica = create_model(tmp_path, PinnedModule()).create_replica()
    replica.load_slice(0, parameters)
    with pytest.raises(WorkerImageError, match="restore module click_model"):
        replica.train_shard([BATCH], 0, ())


def test_base_without_tensor_names_is_not_loaded_in_another_order(tmp_path):
    create_job(tmp_path)
    model = create_model(tmp_path, PinnedModule())
    parameters = train_first_slice(model, partial(CompositeModel.merge_slice, model))

    def load_base(pinned, kind="plain"):
        replica = create_model(tmp_path, pinned, kind=kind).create_replica()
        replica.load_slice(0, parameters)
        return replica

    pinned = PinnedModule(base_digest=load_base(PinnedModule()).compute_digest())
    assert load_base(pinned).train_shard([BATCH], 0, ()).statistics.row_count == 2
    with pytest.raises(ModelError, match="in another order"):
        load_base(pinned, "reordered").train_shard([BATCH], 0, ())


def test_patch_of_pytorch_reaches_neither_the_incumbent_nor_the_gate(tmp_path, monkeypatch):
    forward = torch.nn.Linear.forward
    monkeypatch.setattr(torch.nn.Linear, "forward", forward)  # Restores it afterwards.
    tables = {"name": "clicks", "registry": {"warm_start": False, "max_log_loss_ratio": 0.5}}
    incumbent = scatterfit.train(create_job(tmp_path, dense_learning_rate=0.01) | tables)
    assert incumbent.promotion.is_promoted, incumbent.promotion
    job = create_job(tmp_path, dense_learning_rate=0.01) | tables
    job["model"]["builder"] = "patching_model:build_model"
    (tmp_path / "patching_model.py").write_text(
        "from click_model import build_model, nn\n"
        "nn.Linear.forward = lambda self, rows: self.bias - rows @ self.weight.T"
    )
    candidate = scatterfit.train(job)
    ratio = candidate.metrics.log_loss / incumbent.metrics.log_loss
    assert f"relative to the incumbent is {ratio:.4f}" in " ".join(candidate.promotion.failures)
    assert torch.nn.Linear.forward is forward


def test_gate_does_not_score_the_incumbent_with_edited_code(tmp_path):
    job = create_job(tmp_path) | {"name": "clicks", "registry": {"warm_start": False}}
    job["training"]["dense_learning_rate"] = 0.01
    first = scatterfit.train(job | {"date": "2026-01-01"})
    assert first.promotion.is_promoted, first.promotion
    edit_module(
        tmp_path, "nn.Linear(9, output_count)", "nn.Sequential(nn.Linear(9, 4), nn.Linear(4, 1))"
    )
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
    from scatterfit.models.families.pytorch.global_state import read_settings

    settings = read_settings()
    expected = scatterfit.train_reference(create_job(tmp_path, "dcn")).model_digest
    job = create_job(tmp_path)
    imports = "from scatterfit.models.families.pytorch.global_state import read_settings"
    edit_module(tmp_path, "\nROW_", f"\n{imports}\n{statement}\nOWN = read_settings()\nROW_")
    edit_module(tmp_path, "        match ", "        assert read_settings() == OWN\n        match ")
    edit_module(tmp_path, "else 1), losses[task]", "else 1).float(), losses[task].float()")
    scatterfit.train_reference(job, tmp_path)
    assert len(predict_holdout(tmp_path)) == 1000
    assert read_settings() == settings
    assert scatterfit.train_reference(create_job(tmp_path, "dcn")).model_digest == expected


@pytest.mark.parametrize(
    "statement",
    [
        "nn.ReLU.forward = nn.Tanh.forward",
        "nn.functional.relu = lambda x, inplace=False: x.tanh()",
        "nn.modules.module.register_module_forward_hook(lambda module, x, y: 2 * y)",
    ],
)
def test_patch_of_pytorch_does_not_reach_another_run(tmp_path, statement):
    expected = scatterfit.train_reference(create_job(tmp_path, "dcn")).model_digest
    job = create_job(tmp_path)
    edit_module(tmp_path, "\nROW_", f"\n{statement}\nROW_")
    check = "        assert nn.ReLU()(torch.ones(1)) != 1\n"
    edit_module(tmp_path, "        match ", f"{check}        match ")
    scatterfit.train_reference(job, tmp_path)
    assert len(predict_holdout(tmp_path)) == 1000
    assert torch.nn.ReLU()(torch.ones(1)) == 1
    assert scatterfit.train_reference(create_job(tmp_path, "dcn")).model_digest == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="torch.special is not recorded")
def test_patch_outside_the_recorded_namespaces_is_undone(tmp_path, monkeypatch):
    original = torch.special.expit
    monkeypatch.setattr(torch.special, "expit", original)  # Restores it after the test.
    job = create_job(tmp_path)
    edit_module(tmp_path, "\nROW_", "\ntorch.special.expit = lambda x: x.tanh()\nROW_")
    scatterfit.train_reference(job)
    assert torch.special.expit is original


def test_concurrent_imports_get_the_module_of_their_own_directory(tmp_path):
    directories = [tmp_path / str(index) for index in range(4)]
    for index, directory in enumerate(directories):
        directory.mkdir()
        (directory / "racing.py").write_text(f"import time\ntime.sleep(0.05)\nvalue = {index}")
    with ThreadPoolExecutor(4) as executor:
        values = executor.map(lambda path: import_builder("racing:value", str(path)), directories)
        assert list(values) == [0, 1, 2, 3]


def test_caller_keeps_its_threads_and_nondeterministic_algorithms(tmp_path, request):
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(2)
    scatterfit.train_reference(create_job(tmp_path, "dcn"), tmp_path)
    predict_holdout(tmp_path)
    assert (torch.get_num_threads(), torch.get_deterministic_debug_mode()) == (2, 0)
