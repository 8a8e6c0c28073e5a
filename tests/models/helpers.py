"""Small models and rows for the tests of this directory."""

import dataclasses
from types import SimpleNamespace

import msgspec
import numpy as np

from scatterfit.config.features import Field, VectorSpec
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.model import SliceState
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import sum_statistics
from scatterfit.data.batches import select_rows
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model

SUMMARY = InputSummary(field_count=4, numeric_count=0, row_count=1000, positive_rate=0.5)


def generate_batch(row_count, seed=0, field_count=SUMMARY.field_count):
    """Return rows with skewed keys, whose label is an interaction of the first two fields."""
    keys = np.random.default_rng(seed).zipf(1.5, (row_count, field_count)) % 500
    labels = (keys[:, 0] == 1) ^ (keys[:, 1] == 1)
    hashes = (keys + 500 * np.arange(field_count)) * 2654435761 % 2**32
    return RowBatch(labels.astype(np.float32), hashes.astype(np.uint32))


def split_batch(batch, bounds):
    return [select_rows(batch, rows) for rows in np.array_split(np.arange(batch.row_count), bounds)]


def resolve_configs(model_type="fm", parameter_count=8000, shard_count=3, rank=7, **training):
    model = ModelConfig(type=model_type, parameter_count=parameter_count, rank=rank)
    return resolve_model(model, TrainingConfig(shard_count=shard_count, **training), SUMMARY)


def build_model(grid=None, **settings):
    if grid:
        settings = {"shard_count": grid.shard_count, **settings}
    model, training = resolve_configs(**settings)
    return create_model(model, training, SUMMARY, grid or create_grid(training.shard_count))


def get_parameters(replica):
    return replica.learner.export_tensors()["parameters"]


def misalign(data):
    """Return `data` as it arrives from a store: read-only, at an odd address."""
    return memoryview(b"\0" + bytes(data))[1:]


def store_state(state):
    return SliceState(misalign(state.parameters), misalign(state.optimizer_state))


def create_base(states):
    states = list(map(store_state, states))
    return SimpleNamespace(
        slice_count=len(states),
        read_state=states.__getitem__,
        read_parameters=lambda index: states[index].parameters,
    )


def train_rounds(model, grid, batch, round_count):
    """Return the replica, the slice states and the history after training on `batch`."""
    replica = model.create_replica()
    states = [None] * grid.shard_count
    history = []
    parts = iter(split_batch(batch, round_count * grid.shard_count))
    for _ in range(round_count):
        results = [replica.train_shard([next(parts)], k, history) for k in range(grid.shard_count)]
        history.append(sum_statistics(result.statistics for result in results))
        inputs = [result.sections for result in results]
        if grid.is_two_level:
            inputs = [sum_group(model, grid, inputs, shards) for shards in grid.shard_groups]
        for index, parent in enumerate(states):
            sections = [misalign(sections[index]) for sections in inputs]
            states[index], delta = model.merge_slice(index, parent, sections, history)
            replica.apply_delta(index, misalign(delta))
    return replica, states, history


def compute_vector_digest(model_type):
    """Return the digest after some rounds on rows with a vector."""
    values = np.random.default_rng(0).integers(-9, 9, (3000, 11)).astype(np.float32)
    values[::7] = np.nan
    field = Field(name="v", kind="vector", hash_key=0, vector=VectorSpec((0.3,) * 11, 13.0, 3.0))
    summary = msgspec.structs.replace(SUMMARY, vector_fields=(field,))
    model = ModelConfig(type=model_type, parameter_count=8000)
    configs = resolve_model(model, TrainingConfig(shard_count=3, round_count=3), summary)
    grid = create_grid(3)
    batch = dataclasses.replace(generate_batch(3000), vector_values=values)
    return train_rounds(create_model(*configs, summary, grid), grid, batch, 3)[0].compute_digest()


def sum_group(model, grid, inputs, shards):
    return [
        partial_sum
        for index in range(len(grid.slice_groups))
        for partial_sum in model.sum_sections(index, [misalign(inputs[k][index]) for k in shards])
    ]
