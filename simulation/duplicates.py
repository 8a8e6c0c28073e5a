"""A toy keyed exchange, which finds the records whose key an earlier record has."""

from __future__ import annotations

import struct
from collections.abc import Iterable, Sequence
from random import Random
from typing import TYPE_CHECKING

from msgspec.structs import replace

from scatterfit.core.buffers import Buffer
from scatterfit.data.dataset import Dataset
from scatterfit.data.order.revision import InputRevision
from scatterfit.preparation.keyed_exchange import Answer, Split

if TYPE_CHECKING:
    from simulation.inputs import Batch

RECORD = struct.Struct("<II")
"""A key, and its position in its source."""
KEYS_PER_BATCH = 12


def list_keys(batches: Iterable[Batch]) -> list[int]:
    """A few keys are far more frequent than the others."""
    generators = (Random(batch.checksum) for batch in batches)
    return [int(1000 ** random.random()) for random in generators for _ in range(KEYS_PER_BATCH)]


def encode_positions(positions: Sequence[int]) -> bytes:
    return struct.pack(f"<{len(positions)}I", *positions)


def compute_expected_answers(sources: Iterable[Iterable[Batch]]) -> tuple[list[bytes], int]:
    """Return each source's answer and the number of distinct keys, from one pass with no owners."""
    seen_keys: set[int] = set()
    answers = []
    for batches in sources:
        positions = []
        for position, key in enumerate(list_keys(batches)):
            if key in seen_keys:
                positions.append(position)
            seen_keys.add(key)
        answers.append(encode_positions(positions))
    return answers, len(seen_keys)


class DuplicateSearch:
    """A `KeyedExchange`. A reply is the number of first records, and the others' positions."""

    def __init__(self, shard_count: int, train: Dataset | None) -> None:
        """Without `train`, the exchange revises no input."""
        self._shard_count = shard_count
        self._train = train

    def split_rows(self, source_index: int, batches: Iterable[Batch]) -> Split:
        """The source retains the positions of its own repeated keys."""
        parts = [b""] * self._shard_count
        sent_keys: set[int] = set()
        repeated_positions = []
        for position, key in enumerate(list_keys(batches)):
            if key in sent_keys:
                repeated_positions.append(position)
            else:
                parts[key % self._shard_count] += RECORD.pack(key, position)
                sent_keys.add(key)
        return Split(list(parts), encode_positions(repeated_positions))

    def reply_to_sources(self, owner_index: int, records: Sequence[Buffer]) -> list[bytes]:
        seen_keys: set[int] = set()
        replies = []
        for part in records:
            earlier_count = len(seen_keys)
            positions = []
            for key, position in RECORD.iter_unpack(part):
                assert key % self._shard_count == owner_index
                if key in seen_keys:
                    positions.append(position)
                seen_keys.add(key)
            replies.append(encode_positions([len(seen_keys) - earlier_count, *positions]))
        return replies

    def combine_replies(
        self, source_index: int, retained: Buffer, replies: Sequence[Buffer]
    ) -> Answer:
        values = [struct.unpack(f"<{len(reply) // 4}I", reply) for reply in replies]
        positions = [position for reply in values for position in reply[1:]]
        positions = sorted([*positions, *struct.unpack(f"<{len(retained) // 4}I", retained)])
        first_count = sum(reply[0] for reply in values)
        return Answer(encode_positions([first_count]), encode_positions(positions))

    def revise_input(self, summaries: Sequence[Buffer]) -> InputRevision | None:
        if self._train is None:
            return None
        row_count = sum(int.from_bytes(summary, "little") for summary in summaries)
        return InputRevision(replace(self._train.summary, row_count=row_count), self._train.order)
