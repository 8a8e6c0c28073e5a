"""Toy models. Each implements `scatterfit.core.model.Model` and charges CPU time."""

from __future__ import annotations

import struct
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING

import xxhash

from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid
from scatterfit.core.metrics import Metrics
from scatterfit.core.model import Contribution, SliceState
from scatterfit.core.statistics import Statistics
from simulation.inputs import Batch
from simulation.scenario import Workload

if TYPE_CHECKING:
    from simulation.runtime import SimulatedRuntime

ENTRY = struct.Struct("<iiiQQ")
"""Round index, shard index, slice index, attempt id and the digest of the parent version."""
WORD_SIZE = 8


def hash_values(*values: object) -> int:
    return xxhash.xxh3_64_intdigest(repr(values).encode())


class AppendingReplica:
    """The parameters of a slice are the concatenation of its deltas."""

    def __init__(self, model: ToyModel) -> None:
        self._model = model
        self._runtime = model.runtime
        self._workload = model.workload
        self._slices = [b""] * model.grid.shard_count

    def load_slice(self, slice_index: int, parameters: Buffer) -> None:
        self._slices[slice_index] = b""
        self.apply_delta(slice_index, parameters)

    def apply_delta(self, slice_index: int, delta: Buffer) -> None:
        self._runtime.charge_cpu(self._workload.apply_seconds / len(self._slices))
        self._slices[slice_index] += bytes(delta[: self._model.max_kept_size])

    def train_shard(
        self, batches: Iterable[Batch], shard_index: int, history: Sequence[Statistics]
    ) -> Contribution:
        self._runtime.charge_cpu(self._workload.encode_seconds)
        checksums = [batch.checksum for batch in batches]
        parent = int(self.compute_digest(), 16)
        sections = self._model.create_sections(len(history) + 1, shard_index, parent, checksums)
        # Two more rows give every contribution both classes.
        return Contribution(sections, Statistics(row_count=len(checksums) + 2, positive_count=1))

    def evaluate_shard(self, batches: Iterable[Batch]) -> bytes:
        return self.compute_digest().encode()

    def compute_digest(self) -> str:
        return xxhash.xxh3_64_hexdigest(b"".join(self._slices))


class ToyModel(ABC):
    max_kept_size: int | None = None
    replica_type = AppendingReplica

    def __init__(self, grid: Grid, workload: Workload, runtime: SimulatedRuntime) -> None:
        self.grid = grid
        self.workload = workload
        self.runtime = runtime

    @abstractmethod
    def create_sections(
        self, round_index: int, shard_index: int, parent: int, checksums: list[int]
    ) -> list[bytes]:
        """Return a contribution's sections. `parent` is the digest of the replica."""

    @abstractmethod
    def split_sum(self, slice_group_index: int, sections: Sequence[Buffer]) -> list[bytes]:
        """Return one partial sum per slice of the group."""

    @abstractmethod
    def create_delta(self, sections: Sequence[Buffer], optimizer_state: bytes) -> bytes:
        """Return the bytes that a merge appends to its slice."""

    def create_replica(self) -> AppendingReplica:
        self.runtime.charge_cpu(self.workload.create_replica_seconds)
        return self.replica_type(self)

    def sum_sections(self, slice_group_index: int, sections: Sequence[Buffer]) -> list[bytes]:
        self.runtime.charge_cpu(self.workload.sum_seconds)
        return self.split_sum(slice_group_index, sections)

    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, bytes]:
        self.runtime.charge_merge(self.workload.merge_seconds)
        delta = self.create_delta(sections, bytes(parent.optimizer_state) if parent else b"")
        state = self.create_state(parent, delta)
        for buffer in (parent.parameters, parent.optimizer_state) if parent else ():
            if not memoryview(buffer).readonly:  # A merge may overwrite its parent.
                memoryview(buffer)[:] = b"\xff" * len(buffer)
        return state, delta

    def create_state(self, parent: SliceState | None, delta: bytes) -> SliceState:
        parameters = (bytes(parent.parameters) if parent else b"") + delta
        return SliceState(bytearray(parameters), bytearray(xxhash.xxh3_64_digest(parameters)))

    def compute_metrics(self, evaluations: Sequence[Buffer]) -> Metrics:
        """The log loss is the number of distinct versions that were evaluated."""
        return Metrics(log_loss=float(len(set(map(bytes, evaluations)))))


class TraceModel(ToyModel):
    """Each attempt writes other bytes, and a slice lists every contribution that it includes."""

    def create_sections(
        self, round_index: int, shard_index: int, parent: int, checksums: list[int]
    ) -> list[bytes]:
        attempt_id = self.runtime.random.getrandbits(64)
        groups = self.grid.slice_groups
        return [
            ENTRY.pack(round_index, shard_index, group.start, attempt_id, parent)
            for group in groups
        ]

    def split_sum(self, slice_group_index: int, sections: Sequence[Buffer]) -> list[bytes]:
        entries = list(ENTRY.iter_unpack(b"".join(sections)))
        return [
            b"".join(ENTRY.pack(*entry[:2], entry[2] + offset, *entry[3:]) for entry in entries)
            for offset in range(len(self.grid.slice_groups[slice_group_index]))
        ]

    def create_delta(self, sections: Sequence[Buffer], optimizer_state: bytes) -> bytes:
        return b"".join(sections)


class SumModel(ToyModel):
    """Deterministic: a delta is a sum of hashes of the rows, the parent and the optimizer state."""

    def create_sections(
        self, round_index: int, shard_index: int, parent: int, checksums: list[int]
    ) -> list[bytes]:
        value = hash_values(round_index, shard_index, parent, checksums)
        return [
            b"".join(_encode_word(value * (2 * index + 1)) for index in group)
            for group in self.grid.slice_groups
        ]

    def split_sum(self, slice_group_index: int, sections: Sequence[Buffer]) -> list[bytes]:
        rows = (memoryview(bytes(section)).cast("Q") for section in sections)
        return [_encode_word(sum(column)) for column in zip(*rows, strict=True)]

    def create_delta(self, sections: Sequence[Buffer], optimizer_state: bytes) -> bytes:
        addends = (*sections, optimizer_state)
        return _encode_word(sum(int.from_bytes(addend, "little") for addend in addends))


class SizedReplica(AppendingReplica):
    """Keeps the last word of each slice. The digest is their sum, which relays can compute too."""

    def apply_delta(self, slice_index: int, delta: Buffer) -> None:
        self._slices[slice_index] = b""
        super().apply_delta(slice_index, delta)

    def compute_digest(self) -> str:
        return sum_first_words(self._slices).hex()


class SizedModel(ToyModel):
    """Payloads with the sizes of the workload, for cost studies.

    Each is one word and zeros. The words make the digest depend on every row and every merge.
    """

    max_kept_size = WORD_SIZE
    replica_type = SizedReplica

    def create_sections(
        self, round_index: int, shard_index: int, parent: int, checksums: list[int]
    ) -> list[bytes]:
        word = _encode_word(hash_values(round_index, shard_index, parent, checksums))
        count = len(self.grid.slice_groups)
        return self._create_payloads(word, self.workload.contribution_bytes / count, count)

    def split_sum(self, slice_group_index: int, sections: Sequence[Buffer]) -> list[bytes]:
        count = len(self.grid.slice_groups[slice_group_index])
        size = self.workload.partial_sum_bytes / count
        return self._create_payloads(sum_first_words(sections), size, count)

    def create_delta(self, sections: Sequence[Buffer], optimizer_state: bytes) -> bytes:
        word = _encode_word(hash_values(sum_first_words([*sections, optimizer_state])))
        return self._create_payloads(word, self.workload.delta_bytes, 1)[0]

    def create_state(self, parent: SliceState | None, delta: bytes) -> SliceState:
        state_bytes = max(0, self.workload.slice_bytes - self.workload.delta_bytes)
        if parent is None and self.workload.response_bytes:  # It omits the initial rows.
            state_bytes = min(state_bytes, self.workload.response_bytes)
        return SliceState(*self._create_payloads(delta[:WORD_SIZE], state_bytes / 2, 2))

    def _create_payloads(self, word: bytes, simulated_size: float, count: int) -> list[bytes]:
        return [word.ljust(round(simulated_size / self.workload.byte_scale), b"\0")] * count


MODEL_TYPES: dict[str, type[ToyModel]] = {"trace": TraceModel, "sum": SumModel, "sized": SizedModel}


def compute_reference_digest(
    shard_count: int, round_count: int, list_batches: Callable[[int, int], list[Batch]]
) -> str:
    """Return the digest of `SumModel` from its formula, with no grid and no replica."""
    slices = [b""] * shard_count
    for round_index in range(1, round_count + 1):
        parent = xxhash.xxh3_64_intdigest(b"".join(slices))
        total = 0
        for shard_index in range(shard_count):
            checksums = [batch.checksum for batch in list_batches(round_index, shard_index)]
            total += hash_values(round_index, shard_index, parent, checksums)
        for index, parameters in enumerate(slices):
            state = xxhash.xxh3_64_digest(parameters) if parameters else b""
            slices[index] += _encode_word(total * (2 * index + 1) + int.from_bytes(state, "little"))
    return xxhash.xxh3_64_hexdigest(b"".join(slices))


def sum_first_words(payloads: Iterable[Buffer]) -> bytes:
    return _encode_word(sum(int.from_bytes(payload[:WORD_SIZE], "little") for payload in payloads))


def _encode_word(value: int) -> bytes:
    return (value % 2**64).to_bytes(WORD_SIZE, "little")
