"""The faults that alter or lose bytes."""

import contextlib
from collections.abc import Callable
from random import Random

from scatterfit.emulator.http import Response
from scatterfit.emulator.store.disk import Bucket, StagedFile

CORRUPTION_STRIDE = 64
"""A single byte could fall into padding, which no reader checks."""


def damage_body(response: Response, fault: str, generator: Random) -> Response:
    """Return `response` with a body that ends early, or that has one inverted bit."""
    assert isinstance(response.body, bytes)
    if fault == "truncated_body":
        body = response.body[: generator.randrange(len(response.body))]
    else:
        body = flip_bit(response.body, generator)
    return Response(response.status, body, response.headers, fault == "truncated_body")


def flip_bit(data: bytes, generator: Random) -> bytes:
    """Return the non-empty `data` with one inverted bit."""
    changed = bytearray(data)
    index = generator.randrange(len(changed))
    changed[index] ^= 1 << generator.randrange(8)
    return bytes(changed)


def corrupt_object(bucket: Bucket, key: str) -> None:
    """Invert bytes throughout the stored object."""

    def invert_bytes(data: bytes) -> bytes:
        changed = bytearray(data)
        changed[::CORRUPTION_STRIDE] = bytes(byte ^ 0xFF for byte in data[::CORRUPTION_STRIDE])
        return bytes(changed)

    _replace_object(bucket, key, invert_bytes)


def change_object(bucket: Bucket, key: str) -> None:
    """Replace the object by one with its lines reversed."""
    _replace_object(bucket, key, lambda data: b"".join(reversed(data.splitlines(keepends=True))))


def delete_object(bucket: Bucket, key: str) -> None:
    (bucket.path / bucket.get_file_name(key)).unlink(missing_ok=True)


def _replace_object(bucket: Bucket, key: str, transform: Callable[[bytes], bytes]) -> None:
    """Write a new file, so that a user's file that is hard-linked into the store stays intact."""
    path = bucket.path / bucket.get_file_name(key)
    staged = StagedFile(bucket.directory)
    with contextlib.suppress(FileNotFoundError):
        staged.append([transform(path.read_bytes())])
        staged.sync()
        staged.publish(path, is_exclusive=False)
    staged.discard()
