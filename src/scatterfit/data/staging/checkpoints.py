"""The saved progress of a staging task, from which a successor continues.

Checkpoints of one task are numbered from 0 and never replaced. Each is complete by itself and is
written after the parts that it names, so it is valid whichever attempt wrote it.
"""

from bisect import bisect_left

import msgspec
import xxhash

from scatterfit.core.input_files import InputStorage, StagedPart
from scatterfit.data.staging.inflate import RestartPoint
from scatterfit.data.stream import TextPosition

_CHECKSUM_SIZE = 8


class Cursor(msgspec.Struct, frozen=True):
    """The first input of a staging task that is not parsed yet."""

    unit_index: int = 0
    row_offset: int = 0
    """The number of rows of a Parquet unit that are parsed."""
    text_position: TextPosition = TextPosition()
    restart_point: RestartPoint | None = None
    """The gzip decoder's state at `text_position`."""


class Checkpoint(msgspec.Struct, frozen=True):
    """All rows before `cursor`."""

    cursor: Cursor = Cursor()
    parts: tuple[StagedPart, ...] = ()
    skipped_row_count: int = 0


def write_checkpoint(task_name: str, checkpoint: Checkpoint, storage: InputStorage) -> None:
    """Store the checkpoint that follows the last of its parts."""
    name = _get_name(task_name, len(checkpoint.parts) - 1)
    payload = msgspec.msgpack.encode(checkpoint)
    storage.write_part(name, _compute_checksum(name, payload) + payload)


def read_latest_checkpoint(task_name: str, storage: InputStorage) -> Checkpoint:
    """Return the latest intact checkpoint, or an empty one, in a logarithmic number of reads."""

    def is_missing(number: int) -> bool:
        return storage.find_part(_get_name(task_name, number)) is None

    bound = 0
    while not is_missing(bound):
        bound = 2 * bound + 1
    for number in reversed(range(bisect_left(range(bound), True, bound // 2, key=is_missing))):
        name = _get_name(task_name, number)
        data = bytes(storage.find_part(name) or b"")
        if data[:_CHECKSUM_SIZE] == _compute_checksum(name, data[_CHECKSUM_SIZE:]):
            return msgspec.msgpack.decode(data[_CHECKSUM_SIZE:], type=Checkpoint)
    return Checkpoint()


def _get_name(task_name: str, number: int) -> str:
    return f"{task_name}-checkpoint-{number}"


def _compute_checksum(name: str, payload: bytes) -> bytes:
    return xxhash.xxh3_64_digest(name.encode() + payload)
