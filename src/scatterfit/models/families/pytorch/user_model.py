"""The model of a user's module. Its slices and deltas begin with a header that identifies it.

A process therefore never loads the values of one tensor into another, whether they come from
another worker, from the base of a warm start or from a run whose builder has since been edited.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import cast

import msgspec
import numpy as np
from msgspec.structs import replace

from scatterfit.config.model import ModelConfig, PinnedModule
from scatterfit.core.buffers import Buffer
from scatterfit.core.model import Contribution, SliceState
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.errors import ModelError, WorkerImageError
from scatterfit.models.families.pytorch.learner import TorchLearner
from scatterfit.models.families.pytorch.network import Network
from scatterfit.models.families.pytorch.probe import check_probe_outputs
from scatterfit.models.families.pytorch.tensor_groups import convert_to_array
from scatterfit.models.families.pytorch.user_code import list_edited_modules
from scatterfit.models.interface.composite import CompositeModel, CompositeReplica, split_payloads
from scatterfit.models.interface.family import Tensors

HEADER_TAG = b"module.."
"""The slices of earlier releases have no header, and begin with a much smaller uint64."""
ALIGNMENT = 8
REMEDY = "Restore the code of model.builder, or train without a warm start"


class ModuleHeader(msgspec.Struct, frozen=True):
    layout: list[str]
    """The result of `TensorGroups.describe_layout`."""
    pinned: PinnedModule
    """With the writer's own source digests and probe outputs. A client may lack the source."""


@dataclass(frozen=True, kw_only=True)
class UserReplica(CompositeReplica):
    model: "UserModel"
    writers: list[PinnedModule] = field(default_factory=list)
    """The distinct modules of the workers that have merged this run's slices."""

    def load_slice(self, slice_index: int, parameters: Buffer) -> None:
        try:
            super().load_slice(slice_index, self._remove_header(parameters))
        except ValueError as error:  # Without a header, only the sizes show a difference.
            raise ModelError(
                f"the module has other tensors than the stored model ({error}). {REMEDY}"
            ) from error

    def apply_delta(self, slice_index: int, delta: Buffer) -> None:
        super().apply_delta(slice_index, self._remove_header(delta))

    def train_shard(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> Contribution:
        self._check_writers()
        if not history:
            self._check_unnamed_base()
        return super().train_shard(batches, shard_index, history)

    def evaluate_shard(self, batches: Iterable[RowBatch]) -> Buffer:
        self._check_writers()
        return super().evaluate_shard(batches)

    def complete_export(self, model: ModelConfig) -> tuple[ModelConfig, Tensors]:
        """Add the workers' pin, and the non-persistent buffers that a builder lacks."""
        pinned = next(iter(self.writers), model.get_pinned())
        digests = pinned.source_digests | model.get_pinned().source_digests
        pinned = replace(pinned, source_digests=digests)
        module = cast(TorchLearner, self.learner).load_served_network().module
        persistent_names = module.state_dict().keys()
        buffers = {
            name: convert_to_array(buffer).copy()
            for name, buffer in module.named_buffers()
            if name not in persistent_names
        }
        initial = dict(self.model.build_network().module.named_buffers()) if buffers else {}
        return replace(model, pinned=pinned), {
            name: values
            for name, values in buffers.items()
            if name in initial  # Any other is a cache that `forward` fills.
            and not np.allclose(values, convert_to_array(initial[name]), 1e-6, 0, equal_nan=True)
        }

    def _remove_header(self, data: Buffer) -> Buffer:
        header, payload = _split_header(data)
        if header is not None:
            is_base = header.pinned.chain_index != self.model.header.pinned.chain_index
            _check_layout(self.model.header.layout, header.layout, is_base)
            if not is_base and header.pinned not in self.writers:
                self.writers.append(header.pinned)
        return payload

    def _check_writers(self) -> None:
        own = self.model.header.pinned
        for writer in self.writers:
            if names := list_edited_modules(own, writer):
                raise WorkerImageError(
                    f"the run was trained with other code: restore module {', '.join(names)}"
                )
            check_probe_outputs(own.probe_outputs, writer.probe_outputs, self.model.config)

    def _check_unnamed_base(self) -> None:
        if (expected := self.model.header.pinned.base_digest) and self.compute_digest() != expected:
            raise ModelError(
                "the module registers other tensors than the base of the warm start, or the same "
                f"ones in another order. {REMEDY}"
            )


@dataclass(frozen=True, kw_only=True)
class UserModel(CompositeModel):
    config: ModelConfig
    header: ModuleHeader
    build_network: Callable[[], Network]

    def create_replica(self) -> UserReplica:
        return UserReplica(**vars(super().create_replica()), model=self)

    def get_base_header(self, parameters: Buffer) -> bytes:
        header, payload = _split_header(parameters)
        if header is not None:
            _check_layout(self.header.layout, header.layout, is_base=True)
        return bytes(parameters[: len(parameters) - len(payload)])

    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, Buffer]:
        if parent is not None:
            parent = SliceState(_split_header(parent.parameters)[1], parent.optimizer_state)
        state, delta = super().merge_slice(slice_index, parent, sections, history)
        parameters = _prepend_header(self.header, state.parameters)
        return SliceState(parameters, state.optimizer_state), _prepend_header(self.header, delta)


def _prepend_header(header: ModuleHeader, payload: Buffer) -> Buffer:
    text = msgspec.json.encode(header)
    text += b" " * (-len(text) % ALIGNMENT)
    return bytearray().join((HEADER_TAG, len(text).to_bytes(8, "little"), text, payload))


def _split_header(data: Buffer) -> tuple[ModuleHeader | None, Buffer]:
    view = memoryview(data)
    if view[: len(HEADER_TAG)] != HEADER_TAG:
        return None, data
    text, payload = split_payloads(view[len(HEADER_TAG) :], 2)
    return msgspec.json.decode(text, type=ModuleHeader), payload


def _check_layout(layout: list[str], stored_layout: list[str], is_base: bool) -> None:
    if layout == stored_layout:
        return
    own, stored = (
        next((entry for entry in first if entry not in second), "no tensor")
        for first, second in ((layout, stored_layout), (stored_layout, layout))
    )
    if own == stored:  # Only the order differs.
        own, stored = next((a, b) for a, b in zip(layout, stored_layout, strict=True) if a != b)
    raise ModelError(
        f"the module has {own} where the {'base of the warm start' if is_base else 'stored model'} "
        f"has {stored}. {REMEDY}"
    )
