"""The product's reader of versions, without threads, and the parameters that it must return."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from threading import Lock
from typing import TYPE_CHECKING, TypeVar
from unittest.mock import patch

import xxhash

from scatterfit import reference
from scatterfit.models.interface.composite import CompositeModel
from scatterfit.protocol.run import Run
from scatterfit.service.runs.reader import VersionReader
from simulation.models import MODEL_TYPES

if TYPE_CHECKING:
    from simulation.runtime import SimulatedRuntime

Result = TypeVar("Result")


@contextmanager
def record_merged_parameters(checksums: list[list[str]]) -> Iterator[None]:
    """Fill `History.reference_checksums` from `run_reference`, without the merges of tuning."""
    merge_slice = CompositeModel.merge_slice
    lock = Lock()

    def merge_and_record(model, slice_index, *arguments):
        state, delta = merge_slice(model, slice_index, *arguments)
        with lock:
            checksums.extend([] for _ in range(len(checksums), slice_index + 1))
        checksums[slice_index].append(xxhash.xxh3_128_hexdigest(state.parameters))
        return state, delta

    recording = patch.object(CompositeModel, "merge_slice", merge_and_record)
    with patch.object(reference, "run_reference", recording(reference.run_reference)):
        yield


class SimulatedVersionReader(VersionReader):
    def __init__(self, agent: SimulatedRuntime, run: Run) -> None:
        super().__init__(run)
        self._agent = agent

    def create_model(self, base_round_index):
        world = self._agent.world
        if world.real_job is not None:
            return super().create_model(base_round_index)
        scenario = world.scenario
        return MODEL_TYPES[scenario.model](self.run.topology.grid, scenario.workload, self._agent)

    async def run_blocking(self, function: Callable[..., Result], *arguments: object) -> Result:
        return await self._agent.run_blocking(lambda: function(*arguments))
