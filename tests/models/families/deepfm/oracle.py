"""Training of type `deepfm` in float64, with the derivatives of PyTorch's autograd."""

import numpy as np
import torch

MIN_SECOND_MOMENT = 1e-10
WEIGHT_DECAY = 0.002


def list_hash_buckets(batch, hash_bucket_count):
    """Return the distinct hash buckets of each field of each row, and their weights."""
    fields = (batch.hashes.astype(np.int64) * hash_bucket_count >> 32)[..., np.newaxis]
    rows = [list(row) for row in fields]
    if batch.list_hashes is not None:
        elements = batch.list_hashes.astype(np.int64) * hash_bucket_count >> 32
        lists = np.split(elements, batch.list_lengths.cumsum()[:-1])
        indices = np.repeat(range(batch.row_count), batch.list_lengths.shape[1])
        for index, values in zip(indices, lists, strict=True):
            rows[index].append(np.unique(values))
    rows = [[(field, np.ones(len(field)) / max(len(field), 1) ** 0.5) for field in r] for r in rows]
    if dimensions := batch.vector_dimensions:
        ends = dimensions.lengths.cumsum()[:-1]
        vectors = np.split(dimensions.hashes.astype(np.int64) * hash_bucket_count >> 32, ends)
        for row, values in zip(rows, np.float64(batch.vector_values), strict=True):
            row += zip(vectors, np.split(values, ends), strict=True)
    return rows


def compute_logits(fields, layers, bias):
    pairs = (fields[..., 1:] @ fields[..., 1:].transpose(1, 2)).triu(1).sum((1, 2))
    values = fields.flatten(1)
    for index in range(len(layers) // 2):
        inputs = values.relu() if index else values
        values = inputs @ layers[f"layers.{index}.weight"] + layers[f"layers.{index}.bias"]
    return bias + fields[..., 0].sum(1) + pairs + values[:, 0]


def estimate_inverse_root(values):
    """RMSProp's approximation, which `test_vector.py` compares with the exact function."""
    return (0x5F37642F - (np.float32(values).view(np.uint32) >> 1)).view(np.float32)


class Oracle:
    """Has the attributes `parameters`, `accumulators`, `curvatures`, `layers` and `moments`."""

    def __init__(self, table, width, layers, moments, settings):
        columns = np.split(np.float64(table), [width, width + 2, width + 4], axis=1)
        self.parameters, self.accumulators, self.curvatures, _ = columns
        self.layers = {name: np.float64(values) for name, values in layers.items()}
        self.moments = {name: np.float64(values) for name, values in moments.items()}
        self.settings = settings
        self.loss_sum = self.prediction_sum = 0.0

    def run_forward_pass(self, batch):
        rows = list_hash_buckets(batch, len(self.parameters))
        pooled = [[values @ self.parameters[field] for field, values in row] for row in rows]
        fields = torch.tensor(np.array(pooled), requires_grad=True)
        layers = {name: torch.tensor(v, requires_grad=True) for name, v in self.layers.items()}
        return rows, fields, layers, compute_logits(fields, layers, float(self.settings.bias))

    def take_step(
        self, batch, negative_rates, step_scale, dense_step_size, moment_weight, exposures=None
    ):
        rows, fields, layers, logits = self.run_forward_pass(batch)
        labels, weights = np.float64(batch.labels), np.float64(batch.weights)
        predictions = logits.detach().sigmoid().numpy()
        target_logits = logits
        if exposures is not None:
            labels = np.float64(exposures.labels)
            start, end = (logits.sigmoid() * torch.tensor(shares) for shares in exposures[:2])
            target_logits = ((end - start) / (1 - start)).logit()
        (chain_factors,) = torch.autograd.grad(target_logits.sum(), logits, retain_graph=True)
        chain_factors = chain_factors.numpy()
        gradients = chain_factors * (target_logits.detach().sigmoid().numpy() - labels)
        gradient_ratios = 1 if exposures is None else gradients / (predictions - labels)
        total_weights = weights * gradient_ratios / np.where(labels, 1, negative_rates)
        self.loss_sum -= total_weights @ np.log(np.where(labels, predictions, 1 - predictions))
        self.prediction_sum += total_weights @ predictions

        sampled_logits = target_logits - torch.tensor(np.log(np.float64(negative_rates)))
        slopes = torch.autograd.grad(logits.sum(), fields, retain_graph=True)[0].numpy()
        probabilities = sampled_logits.detach().sigmoid().numpy()
        errors = weights * chain_factors * (probabilities - labels)
        curvatures = weights * chain_factors**2 * probabilities * (1 - probabilities)
        old_parameters = self.parameters.copy()
        dimension_count = len(batch.vector_dimensions.hashes) if batch.vector_dimensions else 0
        for row, *terms in zip(rows, slopes, errors, curvatures, weights, strict=True):
            self._update_row(row, *terms, step_scale, old_parameters, dimension_count)

        torch.nn.functional.binary_cross_entropy_with_logits(
            sampled_logits, torch.tensor(labels), torch.tensor(weights), reduction="sum"
        ).backward()
        share = 1 if exposures is None else np.mean(exposures.end_shares - exposures.start_shares)
        for name, values in self.layers.items():
            gradient, moments = layers[name].grad.numpy(), self.moments[name]
            moments += moment_weight * (gradient**2 + share * (MIN_SECOND_MOMENT - moments))
            direction = (
                gradient * estimate_inverse_root(moments) + share**0.5 * WEIGHT_DECAY * values
            )
            values -= step_scale * dense_step_size * direction

    def _update_row(
        self, row, slopes, error, curvature, weight, step_scale, old_parameters, dimension_count
    ):
        """Take an implicit AdaGrad step on the row's error, linearized at `old_parameters`."""
        indices, values = map(np.concatenate, zip(*row, strict=True))
        lengths = [len(field) for field, _ in row]
        slopes = np.repeat(slopes, lengths, axis=0) * values[:, np.newaxis]
        sizes = np.empty_like(slopes)
        for value, (index, slope) in enumerate(zip(indices, slopes, strict=True)):
            self.curvatures[index] += curvature * np.array([slope[0] ** 2, np.mean(slope[1:] ** 2)])
            sizes[value] = step_scale * self._compute_step_sizes(index)
        error += curvature * np.sum(slopes * (self.parameters - old_parameters)[indices])
        error /= 1 + curvature * np.sum(sizes * slopes**2)
        np.subtract.at(self.parameters, indices, error * sizes * slopes)
        penalty = step_scale * weight * self.settings.l2_regularization
        is_dimension = np.arange(len(indices)) >= len(indices) - dimension_count
        for index, share in zip(indices, np.where(is_dimension, values**2, 1), strict=True):
            self.parameters[index] /= 1 + share * penalty * self._compute_step_sizes(index)

    def _compute_step_sizes(self, index):
        groups = zip(
            (self.settings.linear, self.settings.factor),
            self.accumulators[index] + self.curvatures[index],
            strict=True,
        )
        sizes = [(size.scale * total + size.offset) ** -0.5 for size, total in groups]
        return np.repeat(sizes, [1, self.parameters.shape[1] - 1])
