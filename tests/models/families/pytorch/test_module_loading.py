"""Loading an export inside a builder, and loading an export without a pin."""

import numpy as np
import pytest

import scatterfit
from scatterfit.config.model import ModelConfig
from scatterfit.core.rows import InputSummary
from scatterfit.models.families.pytorch.user_code import ModuleSource
from tests.models.families.pytorch.click_jobs import create_job, edit_module

torch = pytest.importorskip("torch")


def test_builder_can_use_an_export_and_keeps_its_settings(tmp_path):
    scatterfit.train_reference(create_job(tmp_path, "dcn"), tmp_path / "base")
    job = create_job(tmp_path)
    expected = scatterfit.train_reference(job).model_digest
    statements = f"""import scatterfit
    torch.backends.mha.set_fastpath_enabled(False)
    base = scatterfit.load_model({str(tmp_path / "base")!r})
    assert base.network.settings["mha"]
    assert len(base.predict({job["data"]["holdout"]!r})) == 1000
    losses = """
    edit_module(tmp_path, "losses = ", statements)
    assert scatterfit.train_reference(job, tmp_path / "model").model_digest == expected
    assert not scatterfit.load_model(tmp_path / "model", trust_code=True).network.settings["mha"]
    assert torch.backends.mha.get_fastpath_enabled()


@pytest.mark.parametrize("is_shared", [False, True])
def test_export_without_a_pin_keeps_its_strides_unless_storage_is_shared(is_shared):
    from scatterfit.models.families.pytorch.model import load_network

    def build_model(summary):
        first = torch.zeros(2, 2)
        second = first if is_shared else first.clone()
        return torch.nn.ParameterDict({"first": first, "second": second.T}), torch.nn.MSELoss()

    tensors = {"first": np.eye(2, dtype=np.float32), "second": np.ones((2, 2), np.float32)}
    config = ModelConfig(type="torch", builder="module:build_model")
    network = load_network(ModuleSource(build_model), config, InputSummary(1, 0, 1, 0), 0, tensors)
    assert network.module["second"].is_contiguous() == is_shared
    np.testing.assert_equal(network.export_tensors(), tensors)
