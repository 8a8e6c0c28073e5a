from dataclasses import replace

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.model import WorkingSetModel
from scatterfit.core.statistics import sum_statistics
from scatterfit.errors import ModelError
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.models.interface.warm_start import apply_warm_start
from tests.models.helpers import (
    SUMMARY,
    build_model,
    create_base,
    generate_batch,
    get_parameters,
    misalign,
    split_batch,
    store_state,
    sum_group,
    train_rounds,
)

ROUND_COUNT = 3
LARGE_TABLE_ENCODING = EncodingSettings(
    has_short_mantissas=True,
    has_bfloat16_values=True,
    sampling_threshold=0.25,
    delta_row_fraction=0.2,
)


def generate_rows(row_count, seed, has_lists=False, has_weights=False):
    batch = generate_batch(row_count, seed)
    random = np.random.default_rng(seed)
    if has_weights:
        batch = replace(batch, weights=random.integers(0, 4, row_count).astype(np.float32))
    if has_lists:
        lengths = random.integers(0, 5, (row_count, 2), np.int32)
        hashes = random.zipf(1.3, lengths.sum()) % 999 * 2246822519 % 2**32
        batch = replace(batch, list_lengths=lengths, list_hashes=hashes.astype(np.uint32))
    return batch


def pull_working_sets(model, grid, states, batches):
    """Return one working set per shard, through relays if the grid has two levels."""

    def gather_rows(index, request):
        parameters = states[index] and states[index].parameters
        return misalign(model.gather_rows(index, parameters, [misalign(request)])[0])

    requests = [model.list_keys([batch]) for batch in batches]
    responses = [[] for _ in batches]
    for group_index, slices in enumerate(grid.slice_groups):
        for shards in grid.shard_groups:
            column = [misalign(requests[index][group_index]) for index in shards]
            if grid.is_two_level:
                unions = list(map(gather_rows, slices, model.unite_requests(group_index, column)))
                results = model.split_responses(group_index, unions, column)
            else:
                results = [gather_rows(group_index, request) for request in column]
            for index, response in zip(shards, results, strict=True):
                responses[index].append(misalign(response))
    return list(map(model.create_working_set, responses))


def train_working_sets(model, grid, batch):
    """Like `train_rounds`. The second round starts from packed states."""
    states = [None] * grid.shard_count
    history = []
    parts = iter(split_batch(batch, ROUND_COUNT * grid.shard_count))
    for _ in range(ROUND_COUNT):
        batches = [next(parts) for _ in states]
        working_sets = pull_working_sets(model, grid, states, batches)
        results = [
            item.train_shard([batches[k]], k, history) for k, item in enumerate(working_sets)
        ]
        history.append(sum_statistics(result.statistics for result in results))
        inputs = [result.sections for result in results]
        if grid.is_two_level:
            inputs = [sum_group(model, grid, inputs, shards) for shards in grid.shard_groups]
        for index, sections in enumerate(zip(*inputs, strict=True)):
            states[index], _ = model.merge_slice(index, states[index], sections, history)
            if len(history) == 1:
                states[index] = store_state(model.pack_state(index, states[index]))
    return states, history


@pytest.mark.parametrize(
    ("model_type", "rank"), [("fm", 7), ("fm", 3), ("linear", 7), ("deepfm", 7)]
)
@settings(max_examples=25, deadline=None, derandomize=True)
@given(
    shard_count=st.integers(1, 7),
    parameter_count=st.sampled_from([16, 1000, 50_001]),
    row_count=st.sampled_from([5, 900]),
    flags=st.sets(st.sampled_from(["levels", "large", "lists", "weights", "warm", "checksum"])),
)
def test_working_sets_compute_the_bits_of_replicas(
    model_type, rank, shard_count, parameter_count, row_count, flags
):
    grid = create_grid(shard_count, 1 if "levels" in flags else 32)
    summary = msgspec.structs.replace(SUMMARY, list_count=2 * ("lists" in flags))
    encoding = LARGE_TABLE_ENCODING if "large" in flags and shard_count > 1 else None

    def create_seeded_model(seed):
        config = ModelConfig(type=model_type, parameter_count=parameter_count, rank=rank)
        training = TrainingConfig(
            shard_count=shard_count, round_count=6, linear_learning_rate=0.01, seed=seed
        )
        model = create_model(*resolve_model(config, training, summary), summary, grid, encoding)
        return replace(model, has_row_checksum="checksum" in flags)

    rows = [generate_rows(row_count, seed, "lists" in flags, "weights" in flags) for seed in (0, 1)]
    model = broadcast_model = cold_model = create_seeded_model(0)
    if "warm" in flags:
        base_model = create_seeded_model(1)
        _, base, _ = train_rounds(base_model, grid, rows[1], 2)
        broadcast_model = apply_warm_start(cold_model, create_base(base))
        packed = (base_model.pack_state(*item) for item in enumerate(base))
        model = apply_warm_start(cold_model, create_base(packed))
    assert isinstance(model, WorkingSetModel)

    replica, expected_states, expected_history = train_rounds(
        broadcast_model, grid, rows[0], ROUND_COUNT
    )
    states, history = train_working_sets(model, grid, rows[0])

    assert history == expected_history
    assert states == expected_states
    summaries = [model.summarize_slice(k, state.parameters) for k, state in enumerate(states)]
    assert model.compute_digest(summaries, None) == replica.compute_digest()
    holdout = split_batch(rows[1], shard_count)
    for working_set, batch in zip(
        pull_working_sets(model, grid, states, holdout), holdout, strict=True
    ):
        assert working_set.evaluate_shard([batch]) == replica.evaluate_shard([batch])


def test_working_set_refuses_a_key_that_was_not_requested():
    grid = create_grid(1)
    (working_set,) = pull_working_sets(build_model(grid), grid, [None], [generate_batch(3)])
    with pytest.raises(ModelError, match="does not list"):
        working_set.train_shard([generate_batch(300, seed=1)], 0, [])


@pytest.mark.parametrize("slice_indices", [[0, 1], [0, 1, 2, 2]])
def test_working_set_needs_one_response_per_slice(slice_indices):
    model = build_model()
    requests = model.list_keys([generate_batch(50)])
    responses = [model.gather_rows(index, None, [requests[index]])[0] for index in slice_indices]
    with pytest.raises(ModelError):
        model.create_working_set(responses)


@pytest.mark.parametrize("model_type", ["fm", "deepfm"])
def test_initial_rows_are_neither_stored_nor_sent(model_type):
    grid = create_grid(2)
    model = build_model(grid, model_type=model_type, parameter_count=2_000_000)
    replica, states, _ = train_rounds(model, grid, generate_batch(500), 1)
    packed = [store_state(model.pack_state(*item)) for item in enumerate(states)]
    assert len(packed[0].parameters) < len(states[0].parameters) / 20
    assert len(packed[0].optimizer_state) < len(states[0].optimizer_state) / 20
    assert model.unpack_state(0, packed[0]) == states[0]
    blocks = [rows for k in (0, 1) for _, rows in model.export_rows(k, packed[k].parameters)]
    assert np.array_equal(np.concatenate(blocks), get_parameters(replica))
    hashes = np.random.default_rng(0).integers(0, 2**31, (10_000, 4), np.uint32)
    requests = model.list_keys([replace(generate_batch(10_000), hashes=hashes)])
    assert len(model.gather_rows(0, states[0].parameters, requests[:1])[0]) < 2 * hashes.size


def test_deepfm_merges_in_place_and_only_the_updated_rows():
    grid = create_grid(2)
    model = build_model(grid, model_type="deepfm", parameter_count=2_000_000, round_count=8)
    replica, states, history = train_rounds(model, grid, generate_batch(900), 2)
    before = get_parameters(replica).copy()
    batch = generate_batch(5, seed=1)
    contribution = replica.train_shard([batch], 0, history)
    history.append(contribution.statistics)
    state, delta = model.merge_slice(0, states[0], contribution.sections[:1], history)
    replica.apply_delta(0, delta)
    assert state.parameters is states[0].parameters
    assert state.optimizer_state is states[0].optimizer_state
    changed = set(np.flatnonzero((get_parameters(replica) != before).any(axis=1)))
    assert changed
    assert changed <= set((batch.hashes.astype(np.int64) * len(before) >> 32).flat)
