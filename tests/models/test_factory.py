import os
import subprocess
import sys
from pathlib import Path

from scatterfit.core.grid import create_grid
from tests.models.helpers import build_model, compute_vector_digest, generate_batch, train_rounds

SCRIPT = """
import gc
from numba.core.dispatcher import Dispatcher
from scatterfit.config.model import ModelConfig
from scatterfit.models.factory import compile_kernels
from tests.models.test_factory import describe_training

def count_signatures():
    return sum(len(item.signatures) for item in gc.get_objects() if isinstance(item, Dispatcher))

compile_kernels(ModelConfig(type="fm"))
compile_kernels(ModelConfig(type="linear"))
compile_kernels(ModelConfig(type="deepfm"))
compile_kernels(ModelConfig(rank=3))
signature_count = count_signatures()
print(describe_training())
assert count_signatures() == signature_count, "a kernel was compiled after compile_kernels"
"""


def describe_training():
    results = []
    for settings in ({}, {"model_type": "linear"}, {"rank": 16}, {"model_type": "deepfm"}):
        for grid in (create_grid(1), create_grid(4), create_grid(4, max_one_level_shard_count=1)):
            model = build_model(grid, parameter_count=2**20 + 2**17, **settings)
            replica, _, history = train_rounds(model, grid, generate_batch(6000), 3)
            metrics = model.compute_metrics([replica.evaluate_shard([generate_batch(500, seed=1)])])
            results.append((replica.compute_digest(), history, metrics))
    return repr([*results, *map(compute_vector_digest, ("fm", "linear", "deepfm"))])


def test_generic_cpu_gives_the_same_bits_without_further_compilation(tmp_path):
    overrides = {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    result = subprocess.run(
        [sys.executable, "-c", SCRIPT],
        cwd=Path(__file__).parents[2],
        env=os.environ | overrides,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    assert result.stdout.strip() == describe_training()
