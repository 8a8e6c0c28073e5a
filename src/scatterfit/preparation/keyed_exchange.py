"""A keyed exchange: sources send records to the owners of their keys, and get replies.

Every shard is both a source and an owner. The protocol moves opaque bytes. Imports no kernel.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.data.order.revision import InputRevision
from scatterfit.errors import InvalidInputError

MAX_TASK_INPUT_SIZE = 768 << 20
"""No task reads more bytes. Half of it is reserved for hot keys and for errors of the estimate."""


class Answer(NamedTuple):
    summary: Buffer
    """Small, because one task reads those of all sources."""
    content: Buffer
    """What later stages read."""


class KeyedExchange(Protocol):
    """Each method is a deterministic function of its arguments. Sequences are in shard order."""

    def split_rows(self, source_index: int, batches: Iterable[RowBatch]) -> Iterable[Buffer]:
        """Return the records for each owner."""

    def reply_to_sources(self, owner_index: int, records: Sequence[Buffer]) -> Sequence[Buffer]:
        """Return a reply for each source, given the records of each."""

    def combine_replies(self, source_index: int, replies: Sequence[Buffer]) -> Answer: ...

    def revise_input(self, summaries: Sequence[Buffer]) -> InputRevision | None:
        """Return what the exchange has counted for the stages after it."""


def check_input_size(size: int) -> None:
    """Raise `InvalidInputError` if a task that has read `size` bytes so far exceeds the limit."""
    if size > MAX_TASK_INPUT_SIZE:
        raise InvalidInputError(
            f"a task of the join has more than the limit of {MAX_TASK_INPUT_SIZE:,} bytes of keys. "
            "Either one value of data.row_id has tens of millions of records, which a filter can "
            "exclude, or the input has far more rows than its sample suggests"
        )
