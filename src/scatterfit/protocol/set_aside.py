"""Stores the rows that training tasks set aside. Imports no kernel.

They depend on neither a version nor a generation, so every attempt sets the same rows aside.
They are a cache: whoever finds them missing or damaged can compute them from the input.
"""

from contextlib import suppress

import xxhash

from scatterfit.core.buffers import Buffer
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.records import retry_corrupt_read
from scatterfit.protocol.run import Run
from scatterfit.storage.interface import Location

CHECKSUM_SIZE = 16


async def write_set_aside(run: Run, round_index: int, shard_index: int, payload: Buffer) -> bool:
    """Return whether this call is known to have stored `payload`."""
    if run.unconfirmed_log_name is not None:
        return False  # No committed digest covers these rows, which a later evaluation would read.
    location = run.keys.get_set_aside(round_index, shard_index)
    return await run.client.create(location, [_compute_checksum(location, payload), payload])


async def read_set_aside(run: Run, round_index: int, shard_index: int) -> Buffer | None:
    """Return the verified payload, or None if it is missing or damaged."""
    location = run.keys.get_set_aside(round_index, shard_index)
    expected_size = run.spec.set_aside.task_size if run.spec.set_aside else 0

    async def read_once() -> Buffer | None:
        if (data := await run.client.get(location, expected_size=expected_size)) is None:
            return None
        payload = memoryview(data)[CHECKSUM_SIZE:]
        if data[:CHECKSUM_SIZE] != _compute_checksum(location, payload):
            raise CorruptObjectError(f"{location.key} does not match its checksum")
        return payload

    with suppress(CorruptObjectError):
        return await retry_corrupt_read(read_once)
    return None


def _compute_checksum(location: Location, payload: Buffer) -> bytes:
    return xxhash.xxh3_128_digest(payload, xxhash.xxh3_64_intdigest(location.key.encode()))
