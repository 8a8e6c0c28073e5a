"""The job keys of the networks. Imports neither PyTorch nor a kernel."""

from typing import Annotated, Any

import msgspec

from scatterfit.config.model import PinnedModule
from scatterfit.config.model_types import TypeSettings
from scatterfit.config.section import ConfigSection

Width = Annotated[int, msgspec.Meta(ge=1, le=4096)]


class LayerSizes(ConfigSection, frozen=True, kw_only=True):
    """`model.arguments` of type `dcn`. The defaults also stand in for an unknown module."""

    embedding_width: Annotated[int, msgspec.Meta(ge=1, le=128)] = 8
    cross_layer_count: Annotated[int, msgspec.Meta(ge=1, le=16)] = 1
    cross_rank: Width = 16
    hidden_widths: Annotated[tuple[Width, ...], msgspec.Meta(max_length=16)] = (64, 32)


class NetworkSettings(TypeSettings, frozen=True):
    batch_size: int
    dense_learning_rate: float
    embedding_learning_rate: float
    divergence_check_fraction: float
    pilot_fraction: float


class TorchSettings(NetworkSettings, frozen=True):
    builder: str
    arguments: dict[str, Any]
    task: str
    import_directory: str
    pinned: PinnedModule
