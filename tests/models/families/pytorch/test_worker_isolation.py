"""What a builder does to a worker's interpreter does not reach another run."""

import pytest

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from tests.jobs import INSTANT_EMULATOR
from tests.models.families.pytorch.click_jobs import create_job, edit_module

pytest.importorskip("torch")

PATCHES = """
import builtins, os
if "AWS_LAMBDA_RUNTIME_API" in os.environ:
    assert not hasattr(builtins, "MARKER") and "MARKER" not in os.environ
    builtins.MARKER = os.environ["MARKER"] = "1"
    with open(__file__ + ".pids", "a") as file:
        print(os.getpid(), file=file)
    nn.ReLU.forward = nn.Tanh.forward
    nn.modules.module.register_module_forward_hook(lambda module, inputs, output: output * 0.5)
"""


@pytest.fixture
def platform(tmp_path):
    config = EmulatorConfig(**INSTANT_EMULATOR, concurrency_quota=1)
    with open_local_emulator(tmp_path / "store", config) as platform:
        yield platform


def test_patches_and_global_hooks_do_not_reach_the_next_run_of_a_process(tmp_path, platform):
    def train_job(job):
        job = job | {"workers": {"count": 1, "memory_mb": 3008}}
        result = scatterfit.train(job, platform=platform)
        assert result.state == "succeeded", result.reason
        return result.model_digest

    dcn_job = create_job(tmp_path, "dcn")
    job = create_job(tmp_path)
    edit_module(tmp_path, "\nROW_", f"{PATCHES}\nROW_")
    assert train_job(job) == train_job(job)
    first_pid, second_pid = (tmp_path / "click_model.py.pids").read_text().split()
    assert first_pid == second_pid
    assert train_job(dcn_job) == scatterfit.train_reference(dcn_job).model_digest
