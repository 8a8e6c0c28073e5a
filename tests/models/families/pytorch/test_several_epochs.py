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
from tests.models import known_truth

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
    job["training"]["embedding_learning_rate"] = 0.06  # The default rate would be limited.
    with pytest.raises(scatterfit.errors.ModelError, match=r"worse than a constant.*epoch_count"):
        scatterfit.train_reference(job)


@pytest.mark.parametrize("is_linear", [False, True])
def test_module_is_not_worse_than_a_constant(tmp_path, is_linear):
    _, train, holdout = write_days(tmp_path)
    job = create_overfitted_job(tmp_path, train, holdout=holdout)
    job["model"]["arguments"] = {"is_linear": is_linear}
    job["training"]["divergence_check_fraction"] = 0
    assert scatterfit.train_reference(job).metrics.normalized_entropy < 1.05


def create_linear_job(directory, value_counts, deviation, **training):
    random = np.random.default_rng(0)
    rows = known_truth.generate_table(random, 20_000, value_counts, 0.8)
    logits = deviation * known_truth.sum_effects(random, rows.to_numpy().T) - 1.5
    train = rows.assign(label=known_truth.draw_labels(random, logits))
    job = create_overfitted_job(
        directory, train[:5000], holdout=train[5000:], categorical=list(rows)
    )
    job["model"]["arguments"] = {"is_linear": True}
    job["training"] = {
        "epoch_count": 8,
        "batch_size": 64,
        "divergence_check_fraction": 0,
    } | training
    return job


def test_linear_module_keeps_its_rate_on_frequent_values(tmp_path):
    """A raised rate has no limit, and this one equals the default as a float32."""
    jobs = (
        create_linear_job(tmp_path, [100, 50], 2, embedding_learning_rate=rate)
        for rate in (None, 0.05 + 1e-12)
    )
    assert len({scatterfit.train_reference(job).model_digest for job in jobs}) == 1


@pytest.mark.parametrize(
    ("deviation", "max_entropy"),
    [
        (2, 0.97),
        (0.3, 1.06),
        pytest.param(
            0.3,
            1.005,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="no unseen rows judge later epochs"
            ),
        ),
    ],
)
def test_linear_module_does_not_memorize_rare_values(tmp_path, deviation, max_entropy):
    job = create_linear_job(tmp_path, [3000, 100] * 10, deviation)
    assert scatterfit.train_reference(job).metrics.normalized_entropy < max_entropy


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
