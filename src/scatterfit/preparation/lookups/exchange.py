"""The `KeyedExchange` that reduces large tables to what each block of rows needs.

It decides no row's version. Readers do, with the same search as in a whole table, so the result
depends on neither the shard count nor the blocks. See docs/design/lookups.md.
"""

import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import groupby
from typing import cast

import msgspec
import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer, join_parts, split_parts
from scatterfit.core.rows import RowBatch
from scatterfit.data.lookups.keys import HIGH, Integers
from scatterfit.data.profile.lookups import check_match_rate
from scatterfit.data.schema import list_lookup_columns
from scatterfit.data.sources.reading import map_ahead
from scatterfit.errors import InvalidInputError
from scatterfit.preparation.keyed_exchange import Split
from scatterfit.preparation.lookups.blocks import BlockOrigin
from scatterfit.preparation.lookups.loading import (
    TableDecoder,
    concatenate_columns,
    concatenate_rows,
    describe_key,
    index_rows,
)
from scatterfit.preparation.lookups.messages import (
    Subset,
    decode_table_rows,
    encode_table_rows,
    pack_vectors,
)
from scatterfit.preparation.lookups.reading import TableOrigin, name_lookup
from scatterfit.preparation.lookups.requests import (
    COUNT,
    MASK,
    RequestCollector,
    Requests,
    assign_owners,
    decode_requests,
    encode_requests,
    select_versions,
)
from scatterfit.preparation.lookups.row_selection import RowSelector
from scatterfit.preparation.lookups.spec import THREAD_COUNT, LookupInput
from scatterfit.preparation.lookups.table import ROW, Versions, mark_ties, wrap_indices

MAX_KEY_SIZE = 256 << 20
"""The decoded bytes of one key's versions in the replies of its owner, or in one answer."""
MAX_UNCHECKED_VERSION_COUNT = 64

MatchCounts = list[tuple[int, int]]
"""For each table, the requested rows and those whose key has a version that is early enough."""


class LookupExchange:
    """A record, a reply and a block of an answer each have one part for each table, in order."""

    def __init__(
        self,
        config: DataConfig,
        tables: Mapping[str, LookupInput],
        shard_count: int,
        block_count: int,
        selector: RowSelector | None,
    ) -> None:
        """`tables` are the exchanged ones. Without `selector`, all training rows are looked up."""
        self._config = config
        self._tables = tables
        self._shard_count = shard_count
        self._block_count = block_count
        self._selector = selector

    def split_rows(self, source_index: int, batches: Iterable[RowBatch]) -> Split:
        """`batches` are those of `iterate_source_rows`."""
        rows: dict[str, list[bytes]] = {}
        collectors = [RequestCollector() for _ in self._tables]
        for name, group in groupby(batches, _get_table_name):
            if name is None:
                self._collect_keys(group, collectors)
            else:
                rows[name] = self._split_table(name, group)
        columns = [rows.pop(name, [b""] * self._shard_count) for name in self._tables]
        columns += (self._split_requests(c.finish_requests()) for c in collectors)
        return Split(list(_join_by_owner(columns)), b"")

    def _split_table(self, name: str, batches: Iterable[RowBatch]) -> list[bytes]:
        """Even an owner without rows gets the types, so that all owners unify the same ones."""
        table = self._tables[name]
        decoder = TableDecoder(self._config.lookups[name], table.column_names, table.time_kind)
        with name_lookup(name):
            if not (parts := list(decoder.decode_batches(batches))):
                return [b""] * self._shard_count
            rows = concatenate_rows(parts)
        high_words = rows.keys[:, HIGH]
        owners = np.where(high_words > 0, assign_owners(high_words, self._shard_count), -1)
        order = owners.astype(np.int16).argsort(kind="stable")  # Ties keep the listing's order.
        bounds = owners.take(order).searchsorted(np.arange(self._shard_count + 1))
        shares = np.split(order, bounds)[1:-1]
        return list(map_ahead(lambda s: encode_table_rows(rows.take_rows(s)), shares, THREAD_COUNT))

    def _collect_keys(
        self, batches: Iterable[RowBatch], collectors: list[RequestCollector]
    ) -> None:
        for batch in batches:
            origin = cast(BlockOrigin, batch.observations[0])
            if batch.lookup_keys is None or not batch.row_count:
                continue
            keys = batch.lookup_keys
            if self._selector and origin.dataset_index == 0:
                keys = self._selector.select_keys(batch)
            for index, collector in enumerate(collectors):
                collector.add_keys(keys[:, index], origin.block_index)

    def _split_requests(self, requests: Requests) -> list[bytes]:
        owners = assign_owners(requests[:, HIGH], self._shard_count)
        bounds = owners.searchsorted(np.arange(self._shard_count + 1))
        return list(map_ahead(encode_requests, np.split(requests, bounds)[1:-1], THREAD_COUNT))

    def reply_to_sources(self, owner_index: int, records: Sequence[Buffer]) -> list[Buffer]:
        """The last part of a reply has its `MatchCounts`."""
        parts = list(zip(*map(split_parts, records), strict=True))
        columns = []
        counts = []
        for index, name in enumerate(self._tables):
            with name_lookup(name):
                owner = _Owner(self._config, name, self._tables[name], parts[index])
                requests = parts[len(self._tables) + index]
                replies = list(map_ahead(owner.reply_to_source, requests, THREAD_COUNT))
            columns.append([message for message, _ in replies])
            counts.append([pair for _, pair in replies])
            del owner, replies
        summaries = list(map(msgspec.msgpack.encode, zip(*counts, strict=True)))
        return list(_join_by_owner([*columns, summaries]))

    def combine_replies(
        self, source_index: int, retained: Buffer, replies: Sequence[Buffer]
    ) -> list[Buffer]:
        """Return the `MatchCounts`, and then a section for each block."""
        *parts, summaries = zip(*map(split_parts, replies), strict=True)
        columns = list(map(self._split_subset, parts))
        return [msgspec.msgpack.encode(_sum_counts(summaries)), *_join_by_owner(columns)]

    def _split_subset(self, messages: Sequence[Buffer]) -> list[bytes]:
        subset = Subset.decode_parts(messages)
        blocks = range(self._block_count)
        return list(map_ahead(lambda i: subset.select_block(i).encode_rows(), blocks, THREAD_COUNT))

    def revise_input(self, summaries: Sequence[Buffer]) -> None:
        """Refuse a key that matches almost nothing. The counts include a holdout and duplicates."""
        for name, counts in zip(self._tables, _sum_counts(summaries), strict=True):
            if name in list_lookup_columns(self._config, has_label=True):
                check_match_rate(self._config, name, *counts, is_exact=False)


class _Owner:
    """One owner's share of one table."""

    def __init__(
        self, config: DataConfig, name: str, table: LookupInput, messages: Sequence[Buffer]
    ) -> None:
        self._lookup = config.lookups[name]
        # Sources have ascending shares of the listing, whose order decides between equal times.
        decode_rows = partial(decode_table_rows, column_names=table.column_names)
        self._parts = list(map_ahead(decode_rows, filter(len, messages), THREAD_COUNT))
        row_count = sum(len(part.keys) for part in self._parts)
        self._row_size = sum(part.size for part in self._parts) / max(1, row_count)
        versions = index_rows(self._lookup, self._parts)
        is_tied = mark_ties(versions)
        self._versions: Versions = versions[~is_tied] if is_tied.any() else versions
        columns = concatenate_columns(self._parts, table.column_names)
        self._arrays = list(map(pack_vectors, columns.values()))
        self._lock = threading.Lock()
        self._sent_counts: dict[int, int] = {}
        """By the `HIGH` of a key with several versions in a reply, those of all replies."""

    def reply_to_source(self, message: Buffer) -> tuple[bytes, tuple[int, int]]:
        """Return the encoded `Subset` for a source's requests, and an element of `MatchCounts`."""
        requests = decode_requests(message)
        versions, request_indices = select_versions(self._versions, requests)
        rows = versions[:, ROW]
        is_matched = np.zeros(len(requests), np.bool_)
        is_matched[request_indices[rows >= 0]] = True
        counts = int(requests[:, COUNT].sum()), int(requests[is_matched, COUNT].sum())
        if len(versions) - len(requests) > MAX_UNCHECKED_VERSION_COUNT:
            with self._lock:
                self._check_sizes(requests, versions, request_indices)
        indices = wrap_indices(np.where(rows < 0, len(self._arrays[0]) - 1, rows))
        flags = requests[:, MASK].take(request_indices) << 1 | (rows < 0)
        subset = Subset(versions, flags, [array.take(indices) for array in self._arrays])
        return subset.encode_rows(), counts

    def _check_sizes(self, requests: Requests, versions: Versions, indices: Integers) -> None:
        """If the logs are in no order of time, each block needs all versions of a frequent key."""
        counts = np.bincount(indices)
        index = int(counts.argmax())
        high, count = int(requests[index, HIGH]), int(counts[index])
        self._sent_counts[high] = self._sent_counts.get(high, 0) + count
        copy_count = max(self._sent_counts[high], count * int(requests[index, MASK]).bit_count())
        if copy_count * self._row_size > MAX_KEY_SIZE:
            row = int(versions[indices.searchsorted(index, "right") - 1, ROW])
            raise InvalidInputError(
                f"the key {describe_key(self._lookup, self._parts, row)} has {count:,} versions "
                f"within the times of one part of the rows, and its copies exceed the limit of "
                f"{MAX_KEY_SIZE:,} bytes. Keep fewer of its versions, store the rows in time "
                "order, or derive a key that is null for it"
            )


def _get_table_name(batch: RowBatch) -> str | None:
    origin = batch.observations[0]
    return origin.lookup_name if isinstance(origin, TableOrigin) else None


def _join_by_owner(columns: Sequence[list[bytes]]) -> Iterator[Buffer]:
    """Yield the first elements of `columns` as one buffer, and so on. Frees each once copied."""
    while columns[0]:
        yield join_parts([column.pop(0) for column in columns])


def _sum_counts(summaries: Sequence[Buffer]) -> MatchCounts:
    counts = [msgspec.msgpack.decode(summary, type=MatchCounts) for summary in summaries]
    return [(keyed, matched) for keyed, matched in np.sum(counts, axis=0).tolist()]
