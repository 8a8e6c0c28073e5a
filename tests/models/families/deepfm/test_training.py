"""Several steps of the kernel against float64 steps on the derivatives of PyTorch's autograd."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pytest

from scatterfit.core.rows import RowBatch, VectorDimensions
from scatterfit.core.statistics import LOSS_SCALE
from scatterfit.data.batches import select_rows
from scatterfit.models.delays.counts import Exposures
from scatterfit.models.families.deepfm import packed_layer
from scatterfit.models.families.deepfm.dense_step import create_dense_state, store_layers
from scatterfit.models.families.deepfm.layers import export_layers, initialize_layers
from scatterfit.models.families.deepfm.logits import DeepFmPredictor
from scatterfit.models.families.deepfm.training import train_batch
from scatterfit.models.families.fm.shape import create_fm_shape
from scatterfit.models.families.fm.step_sizes import derive_step_settings
from scatterfit.models.families.fm.undo_log import create_undo_log
from scatterfit.models.network.rounds import list_round_plans
from tests.models.families.deepfm.helpers import SUMMARY, resolve_configs

pytest.importorskip("torch")
from tests.models.families.deepfm.oracle import Oracle

HASH_BUCKET_COUNT = 50
"""So few that the fields of one row often share a hash bucket."""
EARLIER_STEP_COUNT = 4.0
WARMUP_STEP_COUNT = 20.0


class Case(NamedTuple):
    hidden_widths: tuple[int, ...] = (64, 32)
    rank: int = 7
    field_count: int = 3
    list_count: int = 0
    batch_size: int = 64
    l2_regularization: float = 0.0
    is_sampled: bool = False
    has_exposures: bool = False
    vector_lengths: tuple[int, ...] = ()


CASES = [
    Case(),
    Case(field_count=20, is_sampled=True),
    Case(field_count=1, hidden_widths=(1,), batch_size=1),
    Case(field_count=0, list_count=1, hidden_widths=(5,), batch_size=7),
    Case(field_count=11, list_count=2, hidden_widths=(33, 7, 18), l2_regularization=0.1),
    Case(field_count=29, list_count=3, hidden_widths=(150, 90), batch_size=130, is_sampled=True),
    Case(rank=1, hidden_widths=(20,), l2_regularization=0.1),
    Case(rank=18, list_count=2, hidden_widths=(20, 9), is_sampled=True),
    Case(has_exposures=True),
    Case(field_count=5, list_count=1, is_sampled=True, has_exposures=True),
    Case(vector_lengths=(16,), hidden_widths=(20,), is_sampled=True),
    Case(vector_lengths=(1, 5), list_count=2, hidden_widths=(20,), l2_regularization=0.1),
    Case(vector_lengths=(3, 6), list_count=1, rank=4, hidden_widths=(20,), l2_regularization=0.1),
]


def generate_rows(case, random):
    """Return two minibatches and a shorter one."""
    count = 2 * case.batch_size + case.batch_size // 2 + 1
    batch = RowBatch(
        np.float32(random.random(count) < 0.3),
        random.integers(0, 2**32, (count, case.field_count), np.uint32),
        weights=np.float32(random.choice([0, 0.5, 1, 3], count)),
    )
    if case.list_count:
        lengths = random.integers(0, 6, (count, case.list_count), np.int32)
        elements = random.integers(0, 2**32, lengths.sum(), np.uint32)
        batch = replace(batch, list_lengths=lengths, list_hashes=elements)
    if case.vector_lengths:
        values = np.float32(random.normal(0, 0.4, (count, sum(case.vector_lengths))))
        values[::5] = 0
        hashes = random.integers(0, 2**32, values.shape[1], np.uint32)
        dimensions = VectorDimensions(hashes, np.int32(case.vector_lengths))
        batch = replace(batch, vector_values=values, vector_dimensions=dimensions)
    if case.is_sampled:
        rates = np.float32(random.uniform(0.05, 1, (count, 1)))
        indices = random.integers(1, 4, (count, 1)).cumsum(0)
        batch = replace(batch, negative_rates=rates, row_indices=np.uint32(indices))
    return batch


def generate_exposures(batch, random):
    start_shares, end_shares = np.float32(np.sort(random.random((2, batch.row_count)), axis=0))
    is_closed = random.random(batch.row_count) < 0.3
    end_shares[is_closed] = 1
    start_shares[::2] = 0
    labels = batch.labels * (random.random(batch.row_count) < 0.7)
    return Exposures(start_shares, end_shares, labels, is_closed)


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize("case", CASES)
def test_steps_match_autograd(case, is_packed, monkeypatch):
    if not is_packed:
        monkeypatch.setattr(packed_layer, "MAX_INPUT_WIDTH", 0)

    def assert_similar_change(actual, expected, initial, name):
        errors, changes = abs(actual - expected), abs(expected - initial)
        assert changes.any(), name
        # Rounding to int16 switches a few ReLUs whose sums are close to 0, and only those differ.
        tolerance = 0.1 if is_packed else 0.001
        assert np.linalg.norm(errors) < tolerance * np.linalg.norm(changes), name
        assert np.median(errors) <= 0.01 * np.median(changes), name

    random = np.random.default_rng(0)
    batch = generate_rows(case, random)
    shape = create_fm_shape(case.rank)
    width = shape.parameter_count
    field_count = case.field_count + case.list_count + len(case.vector_lengths)
    widths = (width * field_count, *case.hidden_widths, 1)
    table = np.zeros((HASH_BUCKET_COUNT, shape.column_count), np.float32)
    table[:, :width] = random.normal(0, 0.5 / field_count**0.5, (len(table), width))
    table[:, width : width + 2] = random.uniform(0, 3, (len(table), 2))
    network = initialize_layers(widths, seed=0)
    moments = np.zeros_like(network.parameters)
    layers = export_layers(network, widths)
    layer_moments = export_layers(network._replace(parameters=moments), widths)
    for name, values in layers.items():
        values += random.normal(0.02, 0.05, values.shape)
        layer_moments[name][:] = random.uniform(0.01, 0.1, values.shape)
    _, training = resolve_configs(l2_regularization=case.l2_regularization)
    settings = derive_step_settings(training, SUMMARY)
    plan = list_round_plans(training, SUMMARY)[0]._replace(
        batch_size=case.batch_size,
        earlier_step_count=EARLIER_STEP_COUNT,
        warmup_step_count=WARMUP_STEP_COUNT,
    )

    exposures = generate_exposures(batch, random) if case.has_exposures else None
    oracle = Oracle(table, width, layers, layer_moments, settings)
    logits = DeepFmPredictor(table, network, float(settings.bias), width).compute_logits(batch)
    np.testing.assert_allclose(logits, oracle.run_forward_pass(batch)[-1].detach(), atol=2e-5)
    indices = batch.row_indices[:, 0] if case.is_sampled else np.arange(batch.row_count)
    rates = batch.negative_rates[:, 0] if case.is_sampled else np.ones(batch.row_count)
    for start in range(0, batch.row_count, case.batch_size):
        rows = slice(start, start + case.batch_size)
        # In units of minibatches of the input, which also has the rows that sampling has dropped.
        first, end = (indices[rows][[0, -1]] + [0, 1]) / case.batch_size + EARLIER_STEP_COUNT
        scale = (first + 1) / WARMUP_STEP_COUNT
        step = scale, plan.dense_step_size, (end - first) / end
        part = exposures and Exposures(*(values[rows] for values in exposures))
        oracle.take_step(select_rows(batch, rows), rates[rows], *step, part)

    initial_table = table.copy()
    dense = create_dense_state(network, moments, case.batch_size)
    assert dense.packed.is_enabled == is_packed
    log = create_undo_log(table, shape)
    statistics = train_batch(dense, settings, plan, table, batch, 0, log, width, exposures)
    assert statistics.loss_sum == pytest.approx(oracle.loss_sum, rel=2e-4)
    assert statistics.scaled_prediction_sum / LOSS_SCALE == pytest.approx(
        oracle.prediction_sum, rel=2e-4
    )
    assert_similar_change(table[:, :width], oracle.parameters, initial_table[:, :width], "table")
    assert_similar_change(table[:, width + 2 : width + 4], oracle.curvatures, 0, "curvatures")
    np.testing.assert_array_equal(table[:, width : width + 2], oracle.accumulators)
    store_layers(dense)
    actual_moments = export_layers(network._replace(parameters=dense.second_moments), widths)
    for name, values in export_layers(dense.network, widths).items():
        assert_similar_change(values, oracle.layers[name], layers[name], name)
        assert_similar_change(actual_moments[name], oracle.moments[name], layer_moments[name], name)
        values[:] = 0
    assert not dense.network.parameters.any(), "a padding unit has changed"
