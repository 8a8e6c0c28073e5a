import gc
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.models.factory import create_model
from scatterfit.models.interface import warm_start
from scatterfit.models.interface.composite import split_payloads
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.models.interface.family import load_family
from scatterfit.models.interface.warm_start import apply_warm_start
from scatterfit.models.reslicing import reslice_base
from tests.models.helpers import SUMMARY, generate_batch, misalign, train_rounds


def create_job(model_type, shard_count, parameter_count=40_000, **keys):
    model = ModelConfig(type=model_type, parameter_count=parameter_count)
    training = TrainingConfig(shard_count=shard_count, round_count=6, **keys)
    tables = resolve_model(model, training, SUMMARY)
    grid = create_grid(shard_count)
    return SimpleNamespace(tables=tables, grid=grid, model=create_model(*tables, SUMMARY, grid))


def reslice_states(states, job, read_indices=None):
    def read_parameters(index):
        if read_indices is not None:
            read_indices.append(index)
        return misalign(states[index].parameters)

    base = SimpleNamespace(
        read_parameters=read_parameters,
        read_optimizer_state=lambda index: misalign(states[index].optimizer_state),
    )
    return reslice_base(base, *job.tables, replace(SUMMARY, base_shard_count=len(states)))


def join_arrays(model, sections):
    payloads = (split_payloads(section, len(model.exchanges)) for section in sections)
    return list(map(b"".join, zip(*payloads, strict=True)))


@settings(max_examples=20, deadline=None, derandomize=True)
@given(
    st.sampled_from(["fm", "linear", "deepfm"]),
    st.lists(st.integers(2, 12), min_size=2, max_size=2, unique=True),
    st.sampled_from([64, 40_000, 2_000_000]),
    st.sampled_from(["quantized", "float32"]),
)
def test_every_row_keeps_its_values_and_its_optimizer_state(model_type, counts, size, encoding):
    old, new = (
        create_job(model_type, count, size, encoding=encoding, seed=count) for count in counts
    )
    _, states, _ = train_rounds(old.model, old.grid, generate_batch(600), 2)
    base = reslice_states([old.model.pack_state(*item) for item in enumerate(states)], new)
    resliced = list(map(base.read_state, range(counts[1])))
    for name in ("parameters", "optimizer_state"):
        expected = join_arrays(old.model, [getattr(state, name) for state in states])
        assert join_arrays(new.model, [getattr(state, name) for state in resliced]) == expected


@pytest.mark.parametrize("model_type", ["fm", "deepfm", "dcn"])
@pytest.mark.parametrize("counts", [(1, 3), (3, 1), (3, 7)])
def test_warm_start_begins_with_the_exported_tensors_of_its_base(model_type, counts):
    if model_type == "dcn":
        pytest.importorskip("torch")
    # A replica of a large `deepfm` rounds its owner's values, but only with several shards.
    size = 40_000 if model_type == "deepfm" else 2_000_000
    old, new = (create_job(model_type, count, size) for count in counts)
    rows = generate_batch(600)
    expected, states, _ = train_rounds(old.model, old.grid, rows, 2)
    model = apply_warm_start(new.model, reslice_states(states, new))
    for name, tensor in model.create_replica().export_tensors().items():
        tolerance = 2**-8 if counts[0] == 1 else 0  # Several shards store bfloat16.
        np.testing.assert_allclose(tensor, expected.export_tensors()[name], tolerance)
    assert train_rounds(model, new.grid, rows, 1)[0].compute_digest() != expected.compute_digest()


def test_an_owner_reads_only_the_slices_that_overlap_its_own():
    old, new = create_job("fm", 12), create_job("fm", 5)
    read_indices = []
    _, states, _ = train_rounds(old.model, old.grid, generate_batch(600), 1)
    reslice_states(states, new, read_indices).read_state(1)
    assert read_indices == [2, 3, 4]


@pytest.mark.parametrize("model_type", ["fm", "deepfm"])
@pytest.mark.parametrize("counts", [(1, 8), (2, 16), (8, 1), (16, 2)])
def test_a_read_allocates_neither_a_whole_base_slice_nor_its_result_twice(model_type, counts):
    old, new = (create_job(model_type, count, 16_000_000) for count in counts)
    _, states, _ = train_rounds(old.model, old.grid, generate_batch(600), 1)
    base = reslice_states([old.model.pack_state(*item) for item in enumerate(states)], new)
    base.read_parameters(0)  # Loads the kernels.
    tracemalloc.start()
    try:
        size = len(base.read_parameters(0))
        _, peak_size = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    unpacked_size = size * min(1, counts[1] / counts[0]) * (2 if counts[0] == 1 else 1)  # float32
    block_size = 4 << 20
    assert peak_size < 1.3 * size + unpacked_size + block_size


def test_resliced_base_holds_no_initial_weights_of_a_module():
    torch = pytest.importorskip("torch")

    def measure_tables():
        gc.collect()
        tensors = (item for item in gc.get_objects() if type(item) is torch.Tensor)
        return sum(tensor.nbytes for tensor in tensors)

    job = create_job("dcn", 1, 4_000_000)
    initial_size = measure_tables()
    base = reslice_states([None] * 3, job)
    assert base.slice_count == 1
    assert initial_size > 10_000_000 > measure_tables() - initial_size


@pytest.mark.parametrize(("slice_size", "max_held_count"), [(1000, 1), (40, 3)])
def test_a_replica_reads_ahead_in_its_base_by_bytes(slice_size, max_held_count, monkeypatch):
    monkeypatch.setattr(warm_start, "MAX_READ_AHEAD_SIZE", 100)
    read_indices = []
    loaded_indices = []

    def read_parameters(index):
        read_indices.append(index)
        return bytes([index]) * slice_size

    def load_slice(index, parameters):
        assert parameters[0] == index
        assert len(read_indices) - len(loaded_indices) <= max_held_count
        loaded_indices.append(index)

    model = SimpleNamespace(create_replica=lambda: SimpleNamespace(load_slice=load_slice))
    base = SimpleNamespace(slice_count=20, read_parameters=read_parameters)
    apply_warm_start(model, base).create_replica()
    assert loaded_indices == list(range(20))


@pytest.mark.parametrize("model_type", ["fm", "linear", "deepfm", "dcn"])
@pytest.mark.parametrize("shard_count", [1, 3])
@pytest.mark.parametrize("encoding", ["quantized", "float32"])
def test_the_planner_knows_the_bytes_of_a_stored_table(model_type, shard_count, encoding):
    if model_type == "dcn":
        pytest.importorskip("torch")
    job = create_job(model_type, shard_count, 2_000_000, encoding=encoding)
    _, states, _ = train_rounds(job.model, job.grid, generate_batch(600), 1)
    sizes = load_family(job.tables[0]).estimate_sizes(*job.tables)
    size = sum(len(state.parameters) + len(state.optimizer_state) for state in states)
    assert sizes.hash_bucket_count * sizes.version_size == pytest.approx(size, rel=0.1)


def test_packing_holds_one_flag_for_each_row_at_a_time():
    row_count = 16_000_000
    job = create_job("linear", 1, row_count)
    _, (state,), _ = train_rounds(job.model, job.grid, generate_batch(600), 1)
    job.model.pack_state(0, state)  # Loads the kernels.
    tracemalloc.start()
    try:
        job.model.pack_state(0, state)
        _, peak_size = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_size < 1.8 * row_count
