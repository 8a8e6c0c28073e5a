"""A keyed exchange: sources send records to the owners of their keys, and get replies.

Every shard is both a source and an owner. The protocol moves opaque bytes. Imports no kernel.
"""

import struct
from collections.abc import Iterable, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple, Protocol

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.data.order.revision import InputRevision
from scatterfit.errors import InvalidInputError

PART_HEADER_SIZE = struct.calcsize("<Q")
MAX_TASK_INPUT_SIZE = 256 << 20
"""No task reads more bytes. A larger input needs more shards, and sources must combine hot keys."""


class Answer(NamedTuple):
    summary: Buffer
    """Small, because one task reads those of all sources."""
    content: Buffer
    """What later stages read."""


class KeyedExchange(Protocol):
    """Each method is a deterministic function of its arguments. Sequences are in shard order."""

    def split_rows(self, source_index: int, batches: Iterable[RowBatch]) -> Sequence[Buffer]:
        """Return the records for each owner."""

    def reply_to_sources(self, owner_index: int, records: Sequence[Buffer]) -> Sequence[Buffer]:
        """Return a reply for each source, given the records of each."""

    def combine_replies(self, source_index: int, replies: Sequence[Buffer]) -> Answer: ...

    def revise_input(self, summaries: Sequence[Buffer]) -> InputRevision | None:
        """Return what the exchange has counted for the stages after it."""


def pack_section(parts: Sequence[Buffer], reader_input_count: int) -> bytes:
    """Join `parts` for a task that reads `reader_input_count` sections, within its size limit."""
    sizes = [memoryview(part).nbytes for part in parts]
    if sum(sizes) > (max_size := MAX_TASK_INPUT_SIZE // reader_input_count):
        raise InvalidInputError(
            f"a task has {sum(sizes):,} bytes of keys for one other task, and the limit is "
            f"{max_size:,}: the input has far more rows than estimated, or too many with one key"
        )
    return b"".join([struct.pack(f"<{1 + len(sizes)}Q", len(sizes), *sizes), *parts])


def unpack_section(section: Buffer) -> list[Buffer]:
    """Return views of the parts that `pack_section` has joined."""
    (count,) = struct.unpack_from("<Q", section)
    sizes = struct.unpack_from(f"<{count}Q", section, offset=PART_HEADER_SIZE)
    view = memoryview(section)
    offsets = accumulate(sizes, initial=PART_HEADER_SIZE * (1 + count))
    return [view[start:end] for start, end in pairwise(offsets)]
