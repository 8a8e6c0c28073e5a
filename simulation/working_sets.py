"""Working sets of the toy models. A key is a batch's checksum, and all parameters are dense."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import msgspec

from scatterfit.core.buffers import Buffer
from scatterfit.core.model import Contribution, SliceState
from scatterfit.core.statistics import Statistics
from scatterfit.errors import ModelError
from simulation.inputs import Batch
from simulation.models import AppendingReplica, ToyModel, sum_first_words


class Response(NamedTuple):
    keys: list[int]
    slices: list[bytes]


def _decode_keys(request: Buffer) -> list[int]:
    return msgspec.msgpack.decode(request, type=list[int])


def _decode_responses(responses: Sequence[Buffer]) -> Response:
    """Return the keys that all `responses` have, and their slices."""
    parts = [msgspec.msgpack.decode(response, type=Response) for response in responses]
    keys = set.intersection(*(set(part.keys) for part in parts))
    return Response(sorted(keys), [parameters for part in parts for parameters in part.slices])


class ToyWorkingSet:
    """Refuses a batch whose key it lacks, as the product's models do."""

    def __init__(self, replica: AppendingReplica, keys: list[int]) -> None:
        self._replica = replica
        self._keys = keys

    def train_shard(
        self, batches: Iterable[Batch], shard_index: int, history: Sequence[Statistics]
    ) -> Contribution:
        return self._replica.train_shard(self._check_keys(batches), shard_index, history)

    def evaluate_shard(self, batches: Iterable[Batch]) -> bytes:
        return self._replica.evaluate_shard(batches)

    def _check_keys(self, batches: Iterable[Batch]) -> Iterator[Batch]:
        for batch in batches:
            if batch.checksum not in self._keys:
                raise ModelError(f"the working set lacks key {batch.checksum}")
            yield batch


class ToyWorkingSetModel:
    """Adds the methods of `WorkingSetModel` to `model`, and removes its replica."""

    def __init__(self, model: ToyModel) -> None:
        self._model = model
        self.sum_sections = model.sum_sections
        self.merge_slice = model.merge_slice
        self.compute_metrics = model.compute_metrics

    def create_replica(self) -> AppendingReplica:
        raise AssertionError("a worker with working sets has created a replica")

    def list_keys(self, batches: Iterable[Batch]) -> list[bytes]:
        request = msgspec.msgpack.encode(sorted({batch.checksum for batch in batches}))
        return [request] * len(self._model.grid.slice_groups)

    def unite_requests(self, slice_group_index: int, requests: Sequence[Buffer]) -> list[bytes]:
        union = msgspec.msgpack.encode(sorted(set().union(*map(_decode_keys, requests))))
        return [union] * len(self._model.grid.slice_groups[slice_group_index])

    def gather_rows(
        self, slice_index: int, parameters: Buffer | None, requests: Sequence[Buffer]
    ) -> list[bytes]:
        slices = [bytes(parameters or b"")]
        return [msgspec.msgpack.encode((_decode_keys(request), slices)) for request in requests]

    def split_responses(
        self, slice_group_index: int, responses: Sequence[Buffer], requests: Sequence[Buffer]
    ) -> list[bytes]:
        keys, slices = _decode_responses(responses)
        return [
            msgspec.msgpack.encode(([key for key in _decode_keys(request) if key in keys], slices))
            for request in requests
        ]

    def create_working_set(self, responses: Sequence[Buffer]) -> Any:
        keys, slices = _decode_responses(responses)
        return ToyWorkingSet(self._load_replica(slices), keys)

    def pack_state(self, slice_index: int, state: SliceState) -> SliceState:
        return state

    def summarize_slice(self, slice_index: int, parameters: Buffer) -> bytes:
        return bytes(parameters[: self._model.max_kept_size])

    def compute_digest(self, summaries: Sequence[Buffer], intercept: None) -> str:
        return self._load_replica(summaries).compute_digest()

    def _load_replica(self, slices: Sequence[Buffer]) -> AppendingReplica:
        replica = self._model.replica_type(self._model)
        for index, parameters in zip(range(self._model.grid.shard_count), slices, strict=True):
            replica.load_slice(index, parameters)
        return replica


class SizedWorkingSetModel(ToyWorkingSetModel):
    """Requests and responses with the sizes of the workload. A response sums its slices' words."""

    def list_keys(self, batches: Iterable[Batch]) -> list[bytes]:
        if isinstance(batches, list):  # Otherwise `run_on_rows` has charged for each batch.
            self._model.runtime.charge_cpu(self._model.workload.list_seconds)
        return self._create_messages(self._model.workload.request_bytes, self._group_count)

    def unite_requests(self, slice_group_index: int, requests: Sequence[Buffer]) -> list[bytes]:
        count = len(self._model.grid.slice_groups[slice_group_index])
        return self._create_messages(self._model.workload.request_bytes, count, is_per_slice=True)

    def gather_rows(
        self, slice_index: int, parameters: Buffer | None, requests: Sequence[Buffer]
    ) -> list[bytes]:
        workload = self._model.workload
        self._model.runtime.charge_merge(workload.gather_seconds)
        word = sum_first_words([parameters or b""])
        return self._create_messages(
            workload.response_bytes, len(requests), word, is_per_slice=True
        )

    def split_responses(
        self, slice_group_index: int, responses: Sequence[Buffer], requests: Sequence[Buffer]
    ) -> list[bytes]:
        self._model.runtime.charge_cpu(self._model.workload.relay_seconds)
        word = sum_first_words(responses)
        return self._create_messages(self._model.workload.response_bytes, len(requests), word)

    def create_working_set(self, responses: Sequence[Buffer]) -> AppendingReplica:
        empty_slices = [b""] * (self._model.grid.shard_count - 1)
        return self._load_replica([sum_first_words(responses), *empty_slices])

    @property
    def _group_count(self) -> int:
        return len(self._model.grid.slice_groups)

    def _create_messages(
        self, shard_bytes: float, count: int, word: bytes = b"", is_per_slice: bool = False
    ) -> list[bytes]:
        grid, workload = self._model.grid, self._model.workload
        size = shard_bytes / self._group_count
        if is_per_slice and grid.is_two_level:
            size = shard_bytes * workload.union_factor / grid.shard_count
        return [word.ljust(round(size / workload.byte_scale), b"\0")] * count
