"""The section in which an owner sends a response: the digests of its slices, and the response.

A model's response repeats its request, which is a tenth of its bytes and which the reader has sent
itself. So a section may have the bytes before and after the request, and the request's checksum.
"""

from collections.abc import Sequence

import xxhash

from scatterfit.core.buffers import Buffer, join_parts, split_parts
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.outputs import split_digests

MAX_REQUEST_OFFSET = 1024
"""Only the sizes of a model's payloads precede the request."""


def encode_response(digests: bytes, response: Buffer, omitted_request: Buffer = b"") -> bytes:
    """Return the section. It has the whole `response` if that does not repeat the request."""
    view = memoryview(response)
    size = len(omitted_request)
    start = bytes(view[: MAX_REQUEST_OFFSET + size]).find(omitted_request)
    if not size or start < 0:
        return join_parts([digests, view])
    checksum = xxhash.xxh3_128_digest(omitted_request)
    return join_parts([digests, view[:start], view[start + size :], checksum])


def list_slice_digests(sections: Sequence[Buffer]) -> tuple[str, ...]:
    return tuple(split_digests(b"".join(split_parts(section)[0] for section in sections)))


def can_decode_response(section: Buffer, request: Buffer) -> bool:
    """Return whether `section` omits no request, or this one."""
    parts = split_parts(section)
    return len(parts) == 2 or parts[-1] == xxhash.xxh3_128_digest(request)


def decode_response(section: Buffer, request: Buffer = b"") -> Buffer:
    """Invert `encode_response`. Raises `CorruptObjectError` if it has omitted another request."""
    if not can_decode_response(section, request):
        raise CorruptObjectError("a response does not match the request of its contribution")
    _, start, *rest = split_parts(section)
    return b"".join((start, request, rest[0])) if rest else start
