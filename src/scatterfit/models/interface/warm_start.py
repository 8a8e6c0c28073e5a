"""A model whose version 0 is the last version of an earlier run. Imports no kernel."""

from collections.abc import Sequence
from typing import Protocol

from scatterfit.core.buffers import Buffer
from scatterfit.core.metrics import Metrics, ReliabilityBin
from scatterfit.core.model import Model, ProbabilisticModel, Replica, SliceState, WorkingSetModel
from scatterfit.core.statistics import Statistics
from scatterfit.data.sources.reading import map_ahead

READ_THREAD_COUNT = 16
MAX_READ_AHEAD_SIZE = 64 << 20
"""The bytes of the slices that are read while a replica loads an earlier one."""


class BaseVersion(Protocol):
    """Blocking, thread-safe access to the slices that a warm start begins with."""

    slice_count: int

    def read_parameters(self, slice_index: int) -> Buffer: ...

    def read_state(self, slice_index: int) -> SliceState:
        """Return buffers that are read-only or belong to the caller, which may overwrite them."""


def apply_warm_start(model: Model, base: BaseVersion | None) -> Model:
    """Return `model` with `base` as its version 0. Both must have the same slice layout."""
    if base is None:
        return model
    if isinstance(model, WorkingSetModel):
        return _WarmWorkingSetModel(model, base)
    if isinstance(model, ProbabilisticModel):
        return _WarmProbabilisticModel(model, base)
    return _WarmModel(model, base)


def remove_warm_start(model: Model) -> Model:
    """Invert `apply_warm_start`, for a replica that loads a later version anyway."""
    return model.inner if isinstance(model, _WarmModel) else model


def get_base_version(model: Model) -> BaseVersion | None:
    return model.base if isinstance(model, _WarmModel) else None


class _WarmModel:
    def __init__(self, model: Model, base: BaseVersion) -> None:
        self.inner = model
        self.base = base

    def create_replica(self) -> Replica:
        replica = self.inner.create_replica()
        parameters = self.base.read_parameters(0)
        replica.load_slice(0, parameters)
        count = min(MAX_READ_AHEAD_SIZE // max(1, len(parameters)), READ_THREAD_COUNT)
        del parameters
        indices = range(1, self.base.slice_count)
        read_parameters = self.base.read_parameters
        reads = (
            map_ahead(read_parameters, indices, count) if count else map(read_parameters, indices)
        )
        for index in indices:
            replica.load_slice(index, next(reads))
        return replica

    def sum_sections(self, slice_group_index: int, sections: Sequence[Buffer]) -> Sequence[Buffer]:
        return self.inner.sum_sections(slice_group_index, sections)

    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, Buffer]:
        parent = parent or self.base.read_state(slice_index)
        return self.inner.merge_slice(slice_index, parent, sections, history)

    def compute_metrics(self, evaluations: Sequence[Buffer]) -> Metrics:
        return self.inner.compute_metrics(evaluations)


class _WarmProbabilisticModel(_WarmModel):
    def compute_reliability(self, evaluations: Sequence[Buffer]) -> tuple[ReliabilityBin, ...]:
        assert isinstance(self.inner, ProbabilisticModel)
        return self.inner.compute_reliability(evaluations)


class _WarmWorkingSetModel(_WarmProbabilisticModel):
    def __init__(self, model: WorkingSetModel, base: BaseVersion) -> None:
        super().__init__(model, base)
        self._gather_rows = model.gather_rows
        # These steps do not depend on version 0.
        self.list_keys = model.list_keys
        self.unite_requests = model.unite_requests
        self.split_responses = model.split_responses
        self.create_working_set = model.create_working_set
        self.pack_state = model.pack_state
        self.summarize_slice = model.summarize_slice
        self.compute_digest = model.compute_digest

    def gather_rows(
        self, slice_index: int, parameters: Buffer | None, requests: Sequence[Buffer]
    ) -> Sequence[Buffer]:
        if parameters is None:
            parameters = self.base.read_parameters(slice_index)
        return self._gather_rows(slice_index, parameters, requests)
