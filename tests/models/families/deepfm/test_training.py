"""One step of the kernel against PyTorch's autograd."""

from dataclasses import replace
from itertools import cycle

import numpy as np
import pytest

from scatterfit.models.families.deepfm.dense_step import create_dense_state
from scatterfit.models.families.deepfm.layers import export_layers, initialize_layers
from scatterfit.models.families.deepfm.logits import DeepFmPredictor
from scatterfit.models.families.deepfm.training import train_batch
from scatterfit.models.families.fm.shape import create_fm_shape
from scatterfit.models.families.fm.step_sizes import StepSize, derive_step_settings
from scatterfit.models.families.fm.undo_log import create_undo_log
from scatterfit.models.network.rounds import list_round_plans
from tests.models.families.deepfm.helpers import SUMMARY, generate_list_batch, resolve_configs

torch = pytest.importorskip("torch")
STEP_SIZE = 0.125
CONSTANT_STEP = StepSize(*np.float32([0, STEP_SIZE**-2, 0]))


def compute_torch_logits(tables, layers, bias, batch):
    """`tables` has one copy of the table per field."""

    def compute_indices(hashes):
        return hashes.astype(np.int64) * tables.shape[1] >> 32

    fields = tables[np.arange(SUMMARY.field_count), compute_indices(batch.hashes)]
    if batch.list_hashes is not None:
        lists = np.split(compute_indices(batch.list_hashes), batch.list_lengths.cumsum()[:-1])
        pairs = zip(cycle(tables[SUMMARY.field_count :]), map(np.unique, lists))
        pooled = [table[rows].sum(0) / max(len(rows), 1) ** 0.5 for table, rows in pairs]
        fields = torch.cat(
            [fields, torch.stack(pooled).view(batch.row_count, -1, tables.shape[2])], 1
        )
    pairs = (fields[..., 1:] @ fields[..., 1:].transpose(1, 2)).triu(1).sum((1, 2))
    values = fields.flatten(1)
    for index in range(len(layers) // 2):
        inputs = values.relu() if index else values
        values = inputs @ layers[f"layers.{index}.weight"] + layers[f"layers.{index}.bias"]
    return bias + fields[..., 0].sum(1) + pairs + values[:, 0]


def compute_table_change(embeddings, logits, batch):
    """Return the sum of implicit steps, row by row, on the linearized errors."""
    change = torch.zeros_like(embeddings[0], dtype=torch.float64)
    for logit, label, weight in zip(logits, batch.labels, batch.weights, strict=True):
        slopes = torch.autograd.grad(logit, embeddings, retain_graph=True)[0].double()
        probability = logit.sigmoid().item()
        curvature = weight * probability * (1 - probability)
        error = weight * (probability - label) + curvature * (slopes * change).sum()
        change -= slopes.sum(0) * error / (1 / STEP_SIZE + curvature * slopes.square().sum())
    return change


@pytest.mark.parametrize("has_lists", [False, True])
@pytest.mark.parametrize(
    ("hidden_widths", "rank"),
    [((64, 32), 7), ((5,), 7), ((33, 7, 18), 7), ((20,), 1), ((20, 9), 18)],
)
def test_logits_and_gradients_match_autograd(hidden_widths, rank, has_lists):
    shape = create_fm_shape(rank)
    width = shape.parameter_count
    batch = generate_list_batch(59)
    if not has_lists:
        batch = replace(batch, list_lengths=None, list_hashes=None)
    widths = (width * (SUMMARY.field_count + has_lists * SUMMARY.list_count), *hidden_widths, 1)
    random = np.random.default_rng(0)
    table = np.zeros((100, shape.column_count), np.float32)
    table[:, :width] = random.normal(0, 0.3, (100, width))
    network = initialize_layers(widths, seed=0)
    layers = {}
    for name, values in export_layers(network, widths).items():
        values += random.normal(0, 0.05, values.shape)
        layers[name] = torch.tensor(values, requires_grad=True)
    _, training = resolve_configs()
    settings = derive_step_settings(training, SUMMARY)
    settings = settings._replace(linear=CONSTANT_STEP, factor=CONSTANT_STEP)
    plan = list_round_plans(training, SUMMARY)[0]._replace(warmup_step_count=1.0, batch_size=64)

    embeddings = torch.tensor(table[:, :width]).repeat(widths[0] // width, 1, 1).requires_grad_()
    logits = compute_torch_logits(embeddings, layers, float(settings.bias), batch)
    loss = torch.nn.functional.binary_cross_entropy_with_logits(
        logits, torch.tensor(batch.labels), torch.tensor(batch.weights), reduction="sum"
    )
    expected_change = compute_table_change(embeddings, logits, batch)
    loss.backward()

    predictor = DeepFmPredictor(table, network, float(settings.bias), width)
    np.testing.assert_allclose(predictor.compute_logits(batch), logits.detach(), atol=1e-5)
    dense = create_dense_state(network, np.zeros_like(network.parameters), plan.batch_size)
    log = create_undo_log(table, shape)
    statistics = train_batch(dense, settings, plan, table, batch, 0, log, width)
    assert statistics.loss_sum == pytest.approx(loss.item(), rel=1e-5)
    np.testing.assert_allclose(
        table[:, :width] - embeddings.data[0].numpy(), expected_change, atol=3e-5 * STEP_SIZE
    )
    gradients = export_layers(network._replace(parameters=dense.gradients), widths)
    for name, values in gradients.items():
        assert values.any()
        np.testing.assert_allclose(values, layers[name].grad, atol=3e-5, err_msg=name)
        values[:] = 0
    assert not dense.gradients.any(), "a padding unit has a gradient"
