"""The faults that alter bytes."""

import contextlib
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
    path = bucket.path / bucket.get_file_name(key)
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        data = bytearray(file.read())
        data[::CORRUPTION_STRIDE] = bytes(byte ^ 0xFF for byte in data[::CORRUPTION_STRIDE])
        file.seek(0)
        file.write(data)


def change_object(bucket: Bucket, key: str) -> None:
    """Replace the object by one with its lines reversed. A hard-linked source stays intact."""
    path, staged = bucket.path / bucket.get_file_name(key), StagedFile(bucket.directory)
    with contextlib.suppress(FileNotFoundError):
        staged.append(reversed(path.read_bytes().splitlines(keepends=True)))
        staged.sync()
        staged.publish(path, is_exclusive=False)
    staged.discard()
