"""Several epochs on rare values do not make a network much worse than a constant."""

import pytest

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.synthetic.logs import generate_text
from scatterfit.synthetic.workload import Workload
from tests.jobs import INSTANT_EMULATOR

pytest.importorskip("torch")
NO_SHRINKAGE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a warm start's embeddings are not shrunk"
)


@pytest.mark.parametrize("epoch_count", [1, pytest.param(4, marks=NO_SHRINKAGE)])
def test_warm_start_of_dcn_is_not_worse_than_a_constant(tmp_path, epoch_count):
    paths = [tmp_path / f"{day_index}.tsv" for day_index in range(3)]
    for day_index, path in enumerate(paths):
        path.write_bytes(generate_text(Workload(click_rate=0.2), 5000 * day_index, 5000, 15_000))
    job = {
        "data": {"train": paths[0], "holdout": paths[2]},
        "model": {"type": "dcn", "parameter_count": 400_000},
        "training": {"shard_count": 1},
    }
    with open_local_emulator(tmp_path / "store", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        job["warm_start_run"] = scatterfit.train(job, platform=platform).run_id
        job["data"]["train"] = paths[1]
        job["training"]["epoch_count"] = epoch_count
        assert scatterfit.train_reference(job, platform=platform).metrics.normalized_entropy < 1.05
