"""Rounds of a PyTorch model on generated batches."""

import numpy as np

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import sum_statistics
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model

SUMMARY = InputSummary(field_count=4, numeric_count=2, row_count=10_000, positive_rate=0.5)
DCN = ModelConfig(type="dcn", parameter_count=8000)


def create_config(name, task="binary", **arguments):
    if name == "mixed":
        arguments["task"] = task
    builder = f"tests.models.families.pytorch.builders:build_{name}"
    return ModelConfig(type="torch", builder=builder, task=task, arguments=arguments)


def build_model(config, grid=None, **settings):
    grid = grid or create_grid(2)
    settings = {"round_count": 6, "batch_size": 32, "dense_learning_rate": 0.02, **settings}
    training = TrainingConfig(shard_count=grid.shard_count, **settings)
    return create_model(*resolve_model(config, training, SUMMARY), SUMMARY, grid)


def generate_batch(row_count, seed, task="binary"):
    """The label follows from the first numeric value and from the last field's parity."""
    random = np.random.default_rng(seed)
    keys = random.integers(20, size=(row_count, 4))
    numeric = random.normal(size=(row_count, 2))
    scores = numeric[:, 0] + 2 * (keys[:, -1] % 2) - 1
    labels = {"binary": scores > 0, "multiclass": np.digitize(scores, [-1, 1])}.get(task, scores)
    hashes = ((keys + 20 * np.arange(4)) * 2654435761 % 2**32).astype(np.uint32)
    return RowBatch(labels.astype(np.float32), hashes, numeric.astype(np.float32))


def run_rounds(model, grid, replicas, round_count, row_count=320, task="binary"):
    """Advance `replicas`, which take turns at training, and return the last slice states."""
    history = []
    states = [None] * grid.shard_count
    for round_index in range(round_count):
        contributions = [
            replicas[index % len(replicas)].train_shard(
                [generate_batch(row_count, (round_index, index), task)], index, history
            )
            for index in range(grid.shard_count)
        ]
        history.append(sum_statistics(part.statistics for part in contributions))
        for group_index, slices in enumerate(grid.slice_groups):
            sections = [part.sections[group_index] for part in contributions]
            inputs = [sections]
            if grid.is_two_level:
                groups = [sections[shards.start : shards.stop] for shards in grid.shard_groups]
                inputs = zip(*(model.sum_sections(group_index, g) for g in groups), strict=True)
            for index, parts in zip(slices, inputs, strict=True):
                states[index], delta = model.merge_slice(index, states[index], parts, history)
                for replica in replicas:
                    replica.apply_delta(index, delta)
    return states
