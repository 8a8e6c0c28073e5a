"""Several epochs on rare values do not make a network much worse than a constant."""

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.model import ModelConfig
from scatterfit.core.rows import InputSummary
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.synthetic.logs import generate_text
from scatterfit.synthetic.workload import Workload
from tests.jobs import INSTANT_EMULATOR

pytest.importorskip("torch")
MODULE_SOURCE = """
from torch import nn

class Model(nn.Sequential):
    def forward(self, numeric, hashes):
        return super().forward(hashes % 100_000)

def build_model(summary, is_linear=False):
    table = nn.Embedding(100_000, 8)
    nn.init.normal_(table.weight, std=0.01)
    layers = nn.Flatten(), nn.Linear(8 * summary.field_count, 32), nn.ReLU(), nn.Linear(32, 1)
    if is_linear:
        layers = nn.Flatten(), nn.Linear(8 * summary.field_count, 1)
    return Model(table, *layers), nn.BCEWithLogitsLoss()
"""


def write_days(directory):
    paths = [directory / f"{day_index}.tsv" for day_index in range(3)]
    for day_index, path in enumerate(paths):
        path.write_bytes(generate_text(Workload(click_rate=0.2), 5000 * day_index, 5000, 15_000))
    return paths


def measure_warm_start(directory, days, epoch_count, **data):
    job = {
        "data": {"train": days[0], "holdout": days[2], **data},
        "model": {"type": "dcn", "parameter_count": 400_000},
        "training": {"shard_count": 1},
    }
    with open_local_emulator(directory / "store", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        job["warm_start_run"] = scatterfit.train(job, platform=platform).run_id
        job["data"]["train"] = days[1]
        job["training"]["epoch_count"] = epoch_count
        return scatterfit.train(job, platform=platform).metrics.normalized_entropy


@pytest.mark.parametrize("epoch_count", [1, 4])
def test_warm_start_of_dcn_is_not_worse_than_a_constant(tmp_path, epoch_count):
    assert measure_warm_start(tmp_path, write_days(tmp_path), epoch_count) < 1.05


def test_warm_start_of_dcn_keeps_what_its_base_has_learned_about_rare_users(tmp_path):
    random = np.random.default_rng(0)
    rows = pd.DataFrame(random.integers(0, [5000, 100], (65_000, 2)), columns=["user", "item"])
    rows["label"] = random.logistic(1, size=len(rows)) < random.normal(0, 1.5, 5000)[rows.user]
    days = rows[:50_000], rows[50_000:55_000], rows[55_000:]
    assert measure_warm_start(tmp_path, days, 6, categorical=["user", "item"]) < 0.9


def create_overfitted_job(directory, train, **data):
    (directory / "hidden_layers.py").write_text(MODULE_SOURCE)
    builder = {"builder": "hidden_layers:build_model", "import_directory": str(directory)}
    return {
        "data": {"train": train, **data},
        "model": {"type": "torch", **builder},
        "training": {"shard_count": 1, "epoch_count": 8, "round_count": 8},
    }


def test_module_that_is_worse_than_a_constant_on_its_holdout_fails(tmp_path):
    _, train, holdout = write_days(tmp_path)
    job = create_overfitted_job(tmp_path, train, holdout=holdout)
    job["model"]["arguments"] = {"is_linear": True}
    with pytest.raises(scatterfit.errors.ModelError, match=r"worse than a constant.*epoch_count"):
        scatterfit.train_reference(job)


LINEAR_MODULE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a linear module needs its epochs"
)


@pytest.mark.parametrize("is_linear", [False, pytest.param(True, marks=LINEAR_MODULE)])
def test_module_is_not_worse_than_a_constant(tmp_path, is_linear):
    _, train, holdout = write_days(tmp_path)
    job = create_overfitted_job(tmp_path, train, holdout=holdout)
    job["model"]["arguments"] = {"is_linear": is_linear}
    job["training"]["divergence_check_fraction"] = 0
    assert scatterfit.train_reference(job).metrics.normalized_entropy < 1.05


@pytest.mark.parametrize(
    "curve", [lambda x: x, lambda x: x.clamp(-1, 1), lambda x: 3 * (x / 3).tanh()]
)
@pytest.mark.parametrize("is_combined", [False, True])
def test_only_a_table_that_feeds_a_hidden_layer_is_damped(is_combined, curve):
    import torch
    from torch import nn

    from scatterfit.models.families.pytorch.network import Network
    from scatterfit.models.families.pytorch.probe import find_deep_tables
    from scatterfit.models.families.pytorch.tensor_groups import prepare_module

    class WideAndDeep(nn.Module):
        def __init__(self):
            super().__init__()
            self.wide = nn.EmbeddingBag(100, 1, mode="sum")
            self.deep = nn.Embedding(100, 4)
            self.hidden = nn.Sequential(nn.LayerNorm(8), nn.Linear(8, 8), nn.ReLU(), nn.Dropout())
            self.output = nn.Linear(8 + is_combined, 1)

        def forward(self, numeric, hashes):
            wide, hidden = self.wide(hashes % 100), self.hidden(self.deep(hashes % 100).flatten(1))
            if is_combined:
                return curve(self.output(torch.cat([wide, hidden], 1)))
            return curve(wide + self.output(hidden))

    network = Network(WideAndDeep(), nn.BCEWithLogitsLoss(), ModelConfig(), {})
    groups = prepare_module(network.module, is_sorted=True)
    assert find_deep_tables(network, groups, InputSummary(2, 0, 100, 0.1)) == {"deep.weight"}
