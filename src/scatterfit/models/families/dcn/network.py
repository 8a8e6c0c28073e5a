"""A deep and cross network (DCN-V2) on hashed features. Its builder is an ordinary one."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from scatterfit.config.features import VectorSpec
from scatterfit.core.rows import InputSummary
from scatterfit.data.features.vectors import MAX_DISTANCE_RATIO
from scatterfit.models.families.fm.initialization import compute_bias
from scatterfit.models.families.pytorch.type_settings import LayerSizes

MAX_INITIAL_EMBEDDING = 0.01
INITIAL_LINEAR_WEIGHT = 0.4
INITIAL_FACTOR_WEIGHT = 0.3
INITIAL_INTERACTION_WEIGHT = 0.35


class CrossLayer(nn.Module):
    """Computes `features * (U V state + b) + state`. Starts as the identity."""

    def __init__(self, width: int, rank: int) -> None:
        super().__init__()
        self.down = nn.Linear(width, rank, bias=False)
        self.up = nn.Linear(rank, width)
        nn.init.zeros_(self.up.weight)
        nn.init.zeros_(self.up.bias)

    def forward(self, features: Tensor, state: Tensor) -> Tensor:
        return torch.addcmul(state, features, self.up(self.down(state)))

    def project_output(self, features: Tensor, state: Tensor, weight: Tensor) -> Tensor:
        """Return `self(features, state) @ weight.T`, without its full-width products."""
        up_weights = torch.cat([self.up.weight.T, self.up.bias[None]]) * weight
        left = nn.functional.linear(state, torch.cat([self.down.weight, weight]))
        right = nn.functional.linear(features, up_weights)
        return (left[:, :-1] * right[:, :-1]).sum(1, keepdim=True) + left[:, -1:] + right[:, -1:]


class VectorProjection(nn.Module):
    """Maps the vectors of one field to an embedding. It centers and scales them first."""

    center: Tensor

    def __init__(self, spec: VectorSpec, width: int) -> None:
        super().__init__()
        self.scale = spec.scale
        self.register_buffer("center", torch.tensor(spec.center))
        self.linear = nn.Linear(spec.length, width, bias=False)

    def forward(self, vectors: Tensor) -> Tensor:
        offsets = torch.nan_to_num(vectors.double() - self.center)
        divisors = (offsets.norm(dim=1, keepdim=True) / MAX_DISTANCE_RATIO).clamp(min=self.scale)
        embeddings: Tensor = self.linear((offsets / divisors).float())
        return embeddings


class DeepCrossNetwork(nn.Module):
    """Cross layers and a multilayer perceptron, side by side on one embedding table."""

    def __init__(
        self,
        embeddings: Tensor,
        field_count: int,
        sizes: LayerSizes,
        vector_specs: Sequence[VectorSpec] = (),
    ) -> None:
        super().__init__()
        width = field_count * sizes.embedding_width
        self.embedding = nn.Embedding(len(embeddings), sizes.embedding_width, _weight=embeddings)
        layers = [CrossLayer(width, sizes.cross_rank) for _ in range(sizes.cross_layer_count)]
        self.inner_cross = nn.ModuleList(layers[:-1])
        self.last_cross = layers[-1]
        self.cross_output = nn.Linear(width, 1)
        self.deep = nn.Sequential()
        for hidden_width in sizes.hidden_widths:
            self.deep.extend([nn.Linear(width, hidden_width), nn.ReLU(inplace=True)])
            width = hidden_width
        self.deep.append(nn.Linear(width, 1, bias=False))
        self._initialize_as_factorization_machine(layers[0], field_count)
        self.vector_lengths = [spec.length for spec in vector_specs]
        self.projections = nn.ModuleList(
            VectorProjection(spec, sizes.embedding_width) for spec in vector_specs
        )

    def forward(
        self, numeric: Tensor, hashes: Tensor, *lists: Tensor, vectors: Tensor | None = None
    ) -> Tensor:
        """Return one logit per row. `hashes` includes the binned numeric columns."""
        features = self._embed_hashes(hashes).flatten(1)
        if lists:
            features = torch.cat([features, self._pool_lists(*lists).view(len(hashes), -1)], 1)
        if vectors is not None:
            pairs = zip(self.projections, torch.split(vectors, self.vector_lengths, 1), strict=True)
            features = torch.cat([features, *(project(values) for project, values in pairs)], 1)
        state = features
        for layer in self.inner_cross:
            state = layer(features, state)
        crossed = self.last_cross.project_output(features, state, self.cross_output.weight)
        logits: Tensor = crossed + self.cross_output.bias + self.deep(features)
        return logits.squeeze(1)

    def _embed_hashes(self, hashes: Tensor) -> Tensor:
        embeddings: Tensor = self.embedding(hashes * self.embedding.num_embeddings >> 32)
        return embeddings

    def _pool_lists(self, list_hashes: Tensor, list_offsets: Tensor) -> Tensor:
        """Return the sum of each list's embeddings, divided by the root of its length."""
        lengths = list_offsets.diff(append=list_offsets.new_tensor([len(list_hashes)]))
        sums = torch.zeros(len(lengths), self.embedding.embedding_dim)
        sums = sums.index_add(0, torch.repeat_interleave(lengths), self._embed_hashes(list_hashes))
        return sums / lengths.clamp(min=1).sqrt()[:, None]

    @torch.no_grad()
    def _initialize_as_factorization_machine(self, layer: CrossLayer, field_count: int) -> None:
        """Make the logit the sum of column 0 over the fields, plus the other sums' squares.

        Embeddings then learn interactions from the first row on, and all shards agree on what a
        column means. journal/deep-model-merge.md has the gain.
        """
        columns = torch.eye(self.embedding.embedding_dim).repeat(1, field_count)
        is_linear = columns[0]
        factors = columns[1 : 1 + layer.down.out_features]
        scale = (INITIAL_INTERACTION_WEIGHT / INITIAL_FACTOR_WEIGHT) ** 0.5
        layer.down.weight[: len(factors)] = scale * factors
        layer.up.weight[:, : len(factors)] = scale * factors.T
        layer.up.bias[:] = is_linear - 1
        weights = torch.where(is_linear > 0, INITIAL_LINEAR_WEIGHT, INITIAL_FACTOR_WEIGHT)
        self.cross_output.weight[0] = weights


def build_dcn(
    summary: InputSummary, parameter_count: int, **arguments: Any
) -> tuple[nn.Module, nn.Module]:
    """Return a network whose embedding table has `parameter_count` values, and its loss."""
    sizes = LayerSizes(**arguments)
    shape = (parameter_count // sizes.embedding_width, sizes.embedding_width)
    # Scaled integers have the same bits on every CPU, so the initial table is never transferred.
    levels = np.random.default_rng(torch.initial_seed()).integers(-128, 128, shape, np.int8)
    embeddings = torch.from_numpy(levels * np.float32(MAX_INITIAL_EMBEDDING / 128))
    vector_specs = [field.vector for field in summary.vector_fields]
    network = DeepCrossNetwork(embeddings, summary.total_field_count, sizes, vector_specs)
    nn.init.constant_(network.cross_output.bias, compute_bias(summary.positive_rate))
    return network, nn.BCEWithLogitsLoss()
