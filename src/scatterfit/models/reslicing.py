"""Divides the base of a warm start into the slices of another shard count."""

import threading
from collections.abc import Callable, Iterator
from functools import partial
from typing import Protocol, runtime_checkable
from weakref import WeakValueDictionary

import numpy as np
from msgspec.structs import replace

from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import create_grid
from scatterfit.core.model import SliceState
from scatterfit.core.rows import InputSummary
from scatterfit.errors import ModelError
from scatterfit.exchange.dense import DenseExchange
from scatterfit.exchange.partition import split_into_blocks
from scatterfit.exchange.slice_layout import BLOCK_VALUE_COUNT
from scatterfit.exchange.stored_matrix import StoredMatrix
from scatterfit.exchange.table import TableExchange
from scatterfit.models.factory import create_model
from scatterfit.models.interface.composite import CompositeModel, Exchange, split_payloads
from scatterfit.models.interface.warm_start import BaseVersion

RowSelector = Callable[[Exchange, Exchange, range, slice, Buffer], Iterator[Buffer]]
"""Takes the base's exchange, the new one, the rows of a base slice, a part, and their payload.

Yields the new payload of that part in blocks.
"""


@runtime_checkable
class HeaderModel(Protocol):
    """A model whose `SliceState.parameters` begin with a header."""

    def get_base_header(self, parameters: Buffer) -> bytes:
        """Return the header of a base's slice. Raises `ModelError` if it names other arrays."""


@runtime_checkable
class InitializedExchange(Protocol):
    """An exchange that holds version 0 of its array, instead of computing it from a seed."""

    def discard_initial_values(self) -> None:
        """Free version 0. Only the layout of the slices is usable afterwards."""


class _SharedRead:
    """A download that happens once for all threads that hold this object."""

    def __init__(self, read: Callable[[], Buffer]) -> None:
        self._read = read
        self._lock = threading.Lock()
        self._data: Buffer | None = None

    def get_data(self) -> Buffer:
        with self._lock:
            if self._data is None:
                self._data = self._read()
            return self._data


class StoredBase(BaseVersion, Protocol):
    def read_optimizer_state(self, slice_index: int) -> Buffer: ...


class ReslicedBase:
    """Implements `BaseVersion` for `training.shard_count` slices.

    Beside its result, a read holds one section of one overlapping slice of `base` at a time, and
    unpacks only its own rows. Every row keeps its values and its optimizer state. A single shard
    has no momentum and no residuals, so these are 0 in a table that it takes over or passes on.
    """

    def __init__(
        self,
        base: StoredBase,
        model: ModelConfig,
        training: ResolvedTraining,
        summary: InputSummary,
    ) -> None:
        assert summary.base_shard_count is not None
        self.slice_count = training.shard_count
        self._base = base
        indices = summary.base_delayed_indices
        base_summary = replace(summary, delayed_indices=indices, open_fractions=(0,) * len(indices))
        self._base_model = _create_model(model, training, base_summary, summary.base_shard_count)
        self._model = _create_model(model, training, summary, self.slice_count)
        # The base has this many first arrays too. The others are delay counts, and start at 0.
        self._exchange_count = len(self._model.exchanges)
        if not summary.inherits_delays:
            self._exchange_count -= len(summary.delayed_indices)

        self._reads: WeakValueDictionary[int, _SharedRead] = WeakValueDictionary()
        self._lock = threading.Lock()

    def read_parameters(self, slice_index: int) -> Buffer:
        header = b""

        def iterate_sections(indices: list[int]) -> Iterator[Buffer]:
            nonlocal header
            for index in indices:
                with self._lock:
                    read = _SharedRead(partial(self._base.read_parameters, index))
                    read = self._reads.setdefault(index, read)
                if isinstance(self._model, HeaderModel):
                    header = self._model.get_base_header(read.get_data())
                yield memoryview(read.get_data())[len(header) :]

        parameters = self._join_rows(slice_index, iterate_sections, _select_values)
        return bytearray().join((header, parameters)) if header else parameters

    def read_state(self, slice_index: int) -> SliceState:
        iterate_sections = partial(map, self._base.read_optimizer_state)
        optimizer_state = self._join_rows(slice_index, iterate_sections, _select_state)
        return SliceState(self.read_parameters(slice_index), optimizer_state)

    def _join_rows(
        self,
        slice_index: int,
        iterate_sections: Callable[[list[int]], Iterator[Buffer]],
        select_rows: RowSelector,
    ) -> Buffer:
        shared_exchanges = self._model.exchanges[: self._exchange_count]
        exchanges = list(zip(self._base_model.exchanges, shared_exchanges, strict=False))

        # The first payload is the largest. It grows in place, after the sizes of `join_payloads`.
        sizes = np.zeros(len(self._model.exchanges) - 1, np.uint64)
        joined = bytearray(sizes.nbytes)
        outputs = [joined, *(bytearray() for _ in sizes)]

        def append_parts(base_index: int, section: Buffer) -> None:
            payloads = split_payloads(section, len(self._base_model.exchanges))
            for pair, payload, output in zip(exchanges, payloads, outputs, strict=False):
                base_rows = _get_slices(pair[0])[base_index]
                rows = _get_slices(pair[1])[slice_index]
                part = slice(*(max(row - base_rows.start, 0) for row in (rows.start, rows.stop)))
                for block in select_rows(*pair, base_rows, part, payload):
                    output += block

        overlaps = {
            index
            for base_exchange, exchange in exchanges
            for index, base_rows in enumerate(_get_slices(base_exchange))
            if _has_overlap(base_rows, _get_slices(exchange)[slice_index])
        }
        indices = sorted(overlaps) or [0]  # A slice without rows still has its header.
        sections = iterate_sections(indices)
        for index in indices:
            append_parts(index, next(sections))
        if select_rows is _select_values:
            for index in range(len(exchanges), len(outputs)):
                outputs[index] += bytes(
                    4 * len(_get_slices(self._model.exchanges[index])[slice_index])
                )
        sizes[:] = [len(joined) - sizes.nbytes, *map(len, outputs[1:])][:-1]
        joined[: sizes.nbytes] = sizes.tobytes()
        for output in outputs[1:]:
            joined += output
        return memoryview(joined)


def reslice_base(
    base: StoredBase | None, model: ModelConfig, training: ResolvedTraining, summary: InputSummary
) -> BaseVersion | None:
    """Return `base` with the slices of `training.shard_count`."""
    if base is None or not summary.count_resliced_shards(training.shard_count):
        return base
    return ReslicedBase(base, model, training, summary)


def _create_model(
    model: ModelConfig, training: ResolvedTraining, summary: InputSummary, shard_count: int
) -> CompositeModel:
    training = replace(training, shard_count=shard_count)
    instance = create_model(model, training, summary, create_grid(shard_count))
    assert isinstance(instance, CompositeModel)
    # Only the layouts are read, for a worker's whole life. Several heads can share an exchange.
    for exchange in dict.fromkeys(instance.exchanges):
        if isinstance(exchange, InitializedExchange):
            exchange.discard_initial_values()
    return instance


def _has_overlap(first: range, second: range) -> bool:
    return max(first.start, second.start) < min(first.stop, second.stop)


def _get_slices(exchange: Exchange) -> tuple[range, ...]:
    if isinstance(exchange, TableExchange | DenseExchange):
        return exchange.partition.slices
    raise ModelError(
        f"a model with a {type(exchange).__name__} must keep the training.shard_count of its base"
    )


def _select_values(
    base_exchange: Exchange, exchange: Exchange, rows: range, part: slice, payload: Buffer
) -> Iterator[Buffer]:
    if not (isinstance(base_exchange, TableExchange) and isinstance(exchange, TableExchange)):
        yield _select_dense_values(rows, part, payload)
        return
    values = base_exchange.layout.open_values(rows, payload, part)
    if values.is_bfloat16 == exchange.is_bfloat16:
        yield values.get_bytes()
        return
    row_count, value_count = values.bits.shape
    for block in split_into_blocks(range(row_count), BLOCK_VALUE_COUNT // value_count + 1):
        converted = StoredMatrix((len(block), value_count), exchange.is_bfloat16, None)
        converted.write_block(slice(None), values.read_block(slice(block.start, block.stop)))
        yield converted.get_bytes()


def _select_state(
    base_exchange: Exchange, exchange: Exchange, rows: range, part: slice, payload: Buffer
) -> Iterator[Buffer]:
    if not (isinstance(base_exchange, TableExchange) and isinstance(exchange, TableExchange)):
        yield _select_dense_values(rows, part, payload)
    elif 1 in (len(base_exchange.partition.slices), len(exchange.partition.slices)):
        yield exchange.layout.open_owner_state(rows, None, part).get_bytes()
    else:
        yield base_exchange.layout.open_owner_state(rows, payload, part).get_bytes()


def _select_dense_values(rows: range, part: slice, payload: Buffer) -> bytes:
    """The payload is empty for a velocity without momentum."""
    value_size = len(payload) // max(len(rows), 1)
    return bytes(payload[part.start * value_size : part.stop * value_size])
