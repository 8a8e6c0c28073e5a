from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from scatterfit.core.grid import create_grid
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.errors import ModelError, StoreUnavailableError
from tests.models.families.pytorch.helpers import (
    DCN,
    build_model,
    create_config,
    generate_batch,
    run_rounds,
)

torch = pytest.importorskip("torch")
MIXED = create_config("mixed")
GRID = create_grid(2)


def train_to_bytes(replica, batches, shard_index=0, history=()):
    contribution = replica.train_shard(batches, shard_index, history)
    return [bytes(section) for section in contribution.sections], contribution.statistics


@pytest.mark.parametrize("config", [DCN, MIXED])
def test_task_does_not_depend_on_earlier_tasks_or_batch_boundaries(config):
    model = build_model(config)
    batch = generate_batch(161, 0)
    expected = train_to_bytes(model.create_replica(), [batch])

    def fail_after_one_batch():
        yield generate_batch(200, 2)
        raise StoreUnavailableError("interrupted")

    replica = model.create_replica()
    digest = replica.compute_digest()
    replica.train_shard([generate_batch(100, 1)], 1, ())
    replica.evaluate_shard([batch])
    with pytest.raises(StoreUnavailableError):
        replica.train_shard(fail_after_one_batch(), 0, ())
    columns = (
        np.split(array, [0, 7, 150]) for array in (batch.labels, batch.hashes, batch.numeric_values)
    )
    assert train_to_bytes(replica, list(map(RowBatch, *columns))) == expected
    assert replica.compute_digest() == digest


def test_random_numbers_follow_from_round_and_shard_also_in_threads():
    model = build_model(MIXED)
    batches = [generate_batch(320, 0)]
    state = torch.get_rng_state()
    with ThreadPoolExecutor(3) as executor:
        results = list(
            executor.map(lambda _: train_to_bytes(model.create_replica(), batches), range(3))
        )
    assert results[0] == results[1] == results[2]
    assert torch.equal(torch.get_rng_state(), state)
    replica = model.create_replica()
    loss_sum = results[0][1].scaled_loss_sum
    assert train_to_bytes(replica, batches, shard_index=1)[1].scaled_loss_sum != loss_sum


@pytest.mark.parametrize("grid", [create_grid(1), create_grid(3), create_grid(6, 1)])
@pytest.mark.parametrize("encoding", ["quantized", "float32"])
def test_replicas_match_the_slices_even_if_the_builder_is_not_reproducible(grid, encoding):
    config = create_config("mixed", is_seeded=False)
    model = build_model(config, grid, encoding=encoding)
    replicas = [
        model.create_replica(),
        build_model(config, grid, encoding=encoding).create_replica(),
    ]
    assert replicas[0].compute_digest() != replicas[1].compute_digest()
    states = run_rounds(model, grid, replicas, 2, row_count=64)
    loaded = model.create_replica()
    for index, state in enumerate(states):
        loaded.load_slice(index, state.parameters)
    assert replicas[0].compute_digest() == replicas[1].compute_digest() == loaded.compute_digest()


def test_each_kind_of_tensor_is_merged_by_its_rule():
    from tests.models.families.pytorch.builders import LARGE_INTEGER

    model = build_model(MIXED)
    replica = model.create_replica()
    old = {name: array.copy() for name, array in replica.learner.export_tensors().items()}
    run_rounds(model, GRID, [replica], 3)
    new = replica.learner.export_tensors()
    assert new["call_count"] == LARGE_INTEGER + 30
    assert new["normalization.num_batches_tracked"] == 30
    assert new["has_trained"]
    np.testing.assert_allclose(new["normalization.running_var"], 1, atol=0.2)
    for name in ("frozen_table.weight", "unused.weight", "mask"):
        np.testing.assert_array_equal(new[name], old[name])
    for first, second in (("table", "shared_bag"), ("tied_table", "tied_head")):
        np.testing.assert_array_equal(new[f"{first}.weight"], new[f"{second}.weight"])
        assert (new[f"{first}.weight"] != old[f"{first}.weight"]).any()
    assert np.count_nonzero((new["table.weight"] != old["table.weight"]).any(axis=1)) <= 80


def test_embedding_tables_travel_sparsely():
    sections, _ = train_to_bytes(build_model(MIXED).create_replica(), [generate_batch(64, 0)])
    assert sum(map(len, sections)) < 5000 * 4


@pytest.mark.parametrize(
    ("task", "metric", "minimum"),
    [("binary", "auc", 0.97), ("multiclass", "accuracy", 0.85), ("regression", "r2", 0.9)],
)
def test_each_task_is_learned(task, metric, minimum):
    model = build_model(create_config("mixed", task), embedding_learning_rate=0.1)
    replica = model.create_replica()
    run_rounds(model, GRID, [replica], 6, task=task)
    batches = [[generate_batch(500, 99, task)], []]
    metrics = model.compute_metrics([replica.evaluate_shard(part) for part in batches])
    assert getattr(metrics, metric) > minimum


def test_round_without_rows_changes_nothing():
    model = build_model(MIXED)
    replica = model.create_replica()
    digest = replica.compute_digest()
    run_rounds(model, GRID, [replica], 1, row_count=0)
    assert replica.compute_digest() == digest
    assert replica.train_shard([], 0, ()).statistics == Statistics()


def test_table_with_a_dense_gradient_is_trained():
    replica = (model := build_model(create_config("faulty", fault="regularized"))).create_replica()
    old_weights = replica.learner.export_tensors()["table.weight"].copy()
    run_rounds(model, GRID, [replica], 1, row_count=2)
    assert (replica.learner.export_tensors()["table.weight"] != old_weights).any(axis=1).all()


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("build", r"(?s)building the module raised KeyError.*builders.py.*raised in the builder"),
        ("exception", r"(?s)training the module raised ZeroDivisionError.*in forward"),
        ("exit", "raised SystemExit"),
        ("no_loss", "must return"),
        ("float64", "table.weight is torch.float64"),
        ("shape", r"shape \(32, 2\)"),
        ("loss", "the loss of a minibatch is nan"),
        ("dense_gradient", "non-finite"),
        ("table_gradient", "non-finite"),
        ("buffer", "buffers has non-finite"),
    ],
)
def test_fault_in_user_code_is_a_model_error(fault, message):
    with pytest.raises(ModelError, match=message):
        replica = build_model(create_config("faulty", fault=fault)).create_replica()
        replica.train_shard([generate_batch(32, 0)], 0, ())


def test_label_that_is_not_a_class_index_is_named():
    replica = build_model(create_config("mixed", "multiclass")).create_replica()
    with pytest.raises(ModelError, match="is not a class index from 0 to 2"):
        replica.train_shard([generate_batch(32, 0, "regression")], 0, ())
