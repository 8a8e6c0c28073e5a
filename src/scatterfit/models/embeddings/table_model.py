"""A model with one table that no process needs to hold as a whole."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.model import SliceState
from scatterfit.core.rows import RowBatch
from scatterfit.exchange.dense import DenseExchange
from scatterfit.exchange.partition import split_into_blocks
from scatterfit.exchange.requests import RowRequests
from scatterfit.kernels.arrays import DIGEST_BLOCK_ROW_COUNT, Floats, compute_tensor_digest
from scatterfit.kernels.digests import TABLE_NAME, compute_checksum_digest, sum_row_hashes
from scatterfit.models.interface.composite import (
    CompositeModel,
    CompositeReplica,
    Learner,
    apply_intercept,
    join_payloads,
    join_split_payloads,
    join_table_payloads,
    split_payloads,
)


class _ChecksumReplica(CompositeReplica):
    def compute_digest(self) -> str:
        tensors = self.export_tensors()
        return compute_checksum_digest(tensors, sum_row_hashes(tensors[TABLE_NAME], 0))


@dataclass(frozen=True, kw_only=True)
class TableModel(CompositeModel):
    """Implements `WorkingSetModel`. The first exchange is the table's, and the others are dense."""

    requests: RowRequests
    create_compact_learner: Callable[[Sequence[Buffer]], Learner]
    """Takes the table's responses. The learner's dense arrays are those of version 0."""
    exported_column_count: int
    has_row_checksum: bool
    """Whether the digest is `compute_checksum_digest`."""

    def create_replica(self) -> CompositeReplica:
        replica = super().create_replica()
        return _ChecksumReplica(**vars(replica)) if self.has_row_checksum else replica

    def list_keys(self, batches: Iterable[RowBatch]) -> Sequence[Buffer]:
        return self.requests.list_keys(batches)

    def unite_requests(
        self, slice_group_index: int, requests: Sequence[Buffer]
    ) -> Sequence[Buffer]:
        return self.requests.unite_requests(slice_group_index, requests)

    def split_by_slice(self, requests: Sequence[Buffer]) -> list[Buffer]:
        """Return the result of `list_keys` as one request per slice."""
        groups = (self.unite_requests(index, [request]) for index, request in enumerate(requests))
        return [request for group in groups for request in group]

    def gather_rows(
        self, slice_index: int, parameters: Buffer | None, requests: Sequence[Buffer]
    ) -> Sequence[Buffer]:
        table = None
        if parameters is None:
            dense = [exchange.get_initial_slice(slice_index) for exchange in self._list_dense()]
        else:
            table, *dense = self._split_payloads(parameters)
        responses = self.requests.gather_rows(slice_index, table, requests)
        return [
            join_split_payloads([parts, *([payload] for payload in dense)]) for parts in responses
        ]

    def split_responses(
        self, slice_group_index: int, responses: Sequence[Buffer], requests: Sequence[Buffer]
    ) -> Sequence[Buffer]:
        table, *dense = zip(*map(self._split_payloads, responses), strict=True)
        results = self.requests.split_responses(slice_group_index, table, requests)
        return [join_split_payloads([parts, *dense]) for parts in results]

    def create_working_set(self, responses: Sequence[Buffer]) -> CompositeReplica:
        table, *dense = zip(*map(self._split_payloads, responses), strict=True)
        learner = self.create_compact_learner(table)
        for values, parts in zip(learner.arrays[1:], dense, strict=True):
            values[:] = np.frombuffer(b"".join(parts), values.dtype)
        return CompositeReplica(self.exchanges, learner, self.intercept_name)

    def pack_state(self, slice_index: int, state: SliceState) -> SliceState:
        return self._convert_table(self.requests.layout.pack_state, slice_index, state)

    def unpack_state(self, slice_index: int, state: SliceState) -> SliceState:
        """Invert `pack_state`."""
        return self._convert_table(self.requests.layout.unpack_state, slice_index, state)

    def export_rows(self, slice_index: int, parameters: Buffer) -> Iterator[tuple[int, Floats]]:
        """Yield a slice of the exported table in blocks, each after the index of its first row."""
        rows = self.requests.partition.slices[slice_index]
        layout = self.requests.layout
        values = layout.open_values(rows, self._split_payloads(parameters)[0])
        for block in split_into_blocks(range(len(rows)), DIGEST_BLOCK_ROW_COUNT):
            table = np.empty((len(block), layout.value_count), np.float32)
            layout.load_rows(values, block.start, table)
            yield rows[block.start], table[:, : self.exported_column_count].copy()

    def summarize_slice(self, slice_index: int, parameters: Buffer) -> Buffer:
        return self.summarize_rows(self.export_rows(slice_index, parameters), parameters)

    def summarize_rows(self, blocks: Iterable[tuple[int, Floats]], parameters: Buffer) -> Buffer:
        """Like `summarize_slice`, given the result of `export_rows`."""
        if not self.has_row_checksum:
            return bytes(parameters)
        checksum = sum(sum_row_hashes(rows, first_row) for first_row, rows in blocks) % 2**64
        return join_payloads(
            [checksum.to_bytes(8, "little"), *self._split_payloads(parameters)[1:]]
        )

    def export_small_tensors(
        self, summaries: Sequence[Buffer], intercept: InterceptFit | None
    ) -> dict[str, NDArray[Any]]:
        """Return all exported tensors but the table. A slice may replace its summary."""
        responses = []
        for index, request in enumerate(self.split_by_slice(self.list_keys([]))):
            (parts,) = self.requests.gather_rows(index, None, [request])
            dense = self._split_payloads(summaries[index])[1:]
            responses.append(join_payloads([b"".join(parts), *dense]))
        replica = apply_intercept(self.create_working_set(responses), intercept)
        assert isinstance(replica, CompositeReplica)
        return {
            name: tensor for name, tensor in replica.export_tensors().items() if name != TABLE_NAME
        }

    def compute_digest(self, summaries: Sequence[Buffer], intercept: InterceptFit | None) -> str:
        tensors = self.export_small_tensors(summaries, intercept)
        if self.has_row_checksum:
            parts = (self._split_payloads(summary)[0] for summary in summaries)
            checksum = sum(int.from_bytes(part, "little") for part in parts)
            return compute_checksum_digest(tensors, checksum)
        blocks = (rows for item in enumerate(summaries) for _, rows in self.export_rows(*item))
        return compute_tensor_digest({**tensors, TABLE_NAME: blocks})

    def _list_dense(self) -> list[DenseExchange]:
        return [exchange for exchange in self.exchanges if isinstance(exchange, DenseExchange)]

    def _split_payloads(self, data: Buffer) -> list[Buffer]:
        return split_payloads(data, len(self.exchanges))

    def _convert_table(
        self,
        convert: Callable[[range, SliceState], SliceState],
        slice_index: int,
        state: SliceState,
    ) -> SliceState:
        parameters, owner_state = map(
            self._split_payloads, (state.parameters, state.optimizer_state)
        )
        rows = self.requests.partition.slices[slice_index]
        table = convert(rows, SliceState(parameters[0], owner_state[0]))
        return SliceState(
            self._replace_table(state.parameters, table.parameters),
            self._replace_table(state.optimizer_state, table.optimizer_state),
        )

    def _replace_table(self, joined: Buffer, table: Buffer) -> Buffer:
        """Return `joined` with `table` as its first payload, without a copy if it already is."""
        previous, *dense = self._split_payloads(joined)
        old, new = (np.frombuffer(data, np.uint8) for data in (previous, table))
        if (old.ctypes.data, len(old)) == (new.ctypes.data, len(new)):
            return joined
        return join_table_payloads([table, *dense])
