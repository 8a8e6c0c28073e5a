import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from llvmlite.binding import get_host_cpu_features

from scatterfit.core.grid import create_grid
from tests.models.families.deepfm.helpers import build_model, generate_list_batch
from tests.models.helpers import compute_vector_digest, split_batch, train_rounds

BFLOAT16_PARAMETER_COUNT = 2**20 + 2**17
SCRIPT = """
from tests.models.families.deepfm.test_learner import compute_trained_digest
print(compute_trained_digest())
"""


def compute_trained_digest():
    model = build_model(widths=(40, 20), shard_count=3, round_count=6, encoding="float32")
    replica, _, _ = train_rounds(model, create_grid(3), generate_list_batch(6000), 6)
    return replica.compute_digest() + compute_vector_digest("deepfm")


def compute_contribution(replica, batches):
    contribution = replica.train_shard(batches, 0, [])
    return list(map(bytes, contribution.sections)), contribution.statistics


@pytest.mark.skipif(not get_host_cpu_features().get("avx512f"), reason="the CPU has no AVX-512")
def test_avx2_and_avx512_give_the_same_bits(tmp_path):
    """`test_factory.py` compares the host's CPU with a generic one."""
    overrides = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": ""}
    output = subprocess.check_output(
        [sys.executable, "-c", SCRIPT],
        cwd=Path(__file__).parents[4],
        env=os.environ | overrides | {"NUMBA_CACHE_DIR": str(tmp_path)},
        text=True,
    )
    assert output.strip() == compute_trained_digest()


@settings(max_examples=10, deadline=None)
@given(st.lists(st.integers(0, 20_000), max_size=5), st.sampled_from([7, 64, 1024]))
def test_contribution_does_not_depend_on_the_batches(bounds, batch_size):
    batch = generate_list_batch(20_000)
    replica = build_model(shard_count=2, batch_size=batch_size).create_replica()
    expected = compute_contribution(replica, [batch])
    assert compute_contribution(replica, split_batch(batch, sorted(bounds))) == expected


def test_logit_does_not_depend_on_the_other_rows():
    batch = generate_list_batch(150)
    learner = train_rounds(build_model(round_count=1), create_grid(1), batch, 1)[0].learner
    parts = [learner.compute_logits(part) for part in split_batch(batch, range(150))]
    assert np.concatenate(parts).tobytes() == learner.compute_logits(batch).tobytes()


@pytest.mark.parametrize("parameter_count", [8000, BFLOAT16_PARAMETER_COUNT])
@pytest.mark.parametrize("shard_count", [1, 2])
def test_failed_task_leaves_the_replica_unchanged(shard_count, parameter_count):
    batch = generate_list_batch(20_000)

    def iterate_batches():
        yield batch
        raise OSError

    replica = build_model(shard_count=shard_count, parameter_count=parameter_count).create_replica()
    expected = replica.compute_digest(), compute_contribution(replica, [batch])
    with pytest.raises(OSError):
        replica.train_shard(iterate_batches(), 0, [])
    assert (replica.compute_digest(), compute_contribution(replica, [batch])) == expected


def test_rounds_without_rows_change_nothing():
    model = build_model(shard_count=2)
    replica, _, _ = train_rounds(model, create_grid(2), generate_list_batch(0), 3)
    assert replica.compute_digest() == model.create_replica().compute_digest()


def test_other_types_do_not_import_its_kernels():
    script = """
import sys
from scatterfit.models.factory import ModelConfig, compile_kernels
import scatterfit.service.handler
compile_kernels(ModelConfig(type="linear"))
print([name for name in sys.modules if "deepfm" in name or "matrix_product" in name])
compile_kernels(ModelConfig(type="deepfm"))
print("torch" in sys.modules)
"""
    output = subprocess.check_output([sys.executable, "-c", script], text=True)
    assert output.split() == ["[]", "False"]
