"""A keyed exchange: sources send records to the owners of their keys, and get replies.

Every shard is both a source and an owner. The protocol moves opaque bytes. Imports no kernel.
"""

import mmap
from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.data.order.revision import InputRevision
from scatterfit.errors import InvalidInputError

MAX_TASK_INPUT_SIZE = 1536 << 20
"""No task reads more bytes. Half of it is reserved for errors of the estimate."""

_FIRST_PART_CAPACITY = 1 << 16


class PartBuffer:
    """The growing part of one owner.

    It has its own mapping, so growing it copies nothing, only its written pages take memory, and
    they return to the system when the part has been uploaded. In the heap, the parts of all owners
    would be interleaved, and joining each would double the task's memory.
    """

    def __init__(self) -> None:
        self._memory = mmap.mmap(-1, _FIRST_PART_CAPACITY, flags=mmap.MAP_PRIVATE)

    @property
    def size(self) -> int:
        return self._memory.tell()

    def append_bytes(self, data: Buffer) -> None:
        memory = self._memory
        if (size := memory.tell() + len(data)) > len(memory):
            memory.resize(2 * size)
        memory.write(data)

    def finish_part(self, last_data: Buffer = b"") -> memoryview:
        self.append_bytes(last_data)
        return memoryview(self._memory)[: self._memory.tell()]


class Split(NamedTuple):
    parts: list[Buffer]
    """The records for each owner. No key may have a large share of a part."""
    retained: Buffer
    """What the source stores for its own answer, such as the other records of a frequent key."""


class Answer(NamedTuple):
    summary: Buffer
    """Small, because one task reads those of all sources."""
    content: Buffer
    """What later stages read."""


class KeyedExchange(Protocol):
    """Each method is a deterministic function of its arguments. Sequences are in shard order."""

    def split_rows(self, source_index: int, batches: Iterable[RowBatch]) -> Split: ...

    def reply_to_sources(self, owner_index: int, records: Sequence[Buffer]) -> Sequence[Buffer]:
        """Return a reply for each source, given the records of each."""

    def combine_replies(
        self, source_index: int, retained: Buffer, replies: Sequence[Buffer]
    ) -> Sequence[Buffer]:
        """Return an `Answer`, or its summary and several sections of content."""

    def revise_input(self, summaries: Sequence[Buffer]) -> InputRevision | None:
        """Return what the exchange has counted for the stages after it."""


def check_input_size(size: int) -> None:
    """Raise `InvalidInputError` if a task that has read `size` bytes so far exceeds the limit."""
    if size > MAX_TASK_INPUT_SIZE:
        raise InvalidInputError(
            f"a task of the join has more than the limit of {MAX_TASK_INPUT_SIZE:,} bytes of keys. "
            "The input has far more rows than its sample suggests; set workers.count to a higher "
            "number, which gives the join more tasks"
        )
