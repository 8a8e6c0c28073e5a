"""Sequential reading of a file's uncompressed bytes."""

import io
import re
from collections.abc import Iterator
from contextlib import suppress
from gzip import BadGzipFile
from typing import Any

from isal import igzip, isal_zlib

from scatterfit.core.buffers import Buffer
from scatterfit.errors import InvalidInputError

BLOCK_SIZE = 4 << 20
MAGIC_SIZE = 10

_PREFIX_BLOCK_SIZE = 2 << 10
_ZSTD_INPUT_SIZE = 4096
"""zstandard has no limit on the output of a call. This much input gives at most 128 MiB."""
_MAGIC_PATTERNS = {
    "gzip": re.compile(b"\x1f\x8b"),
    "zstd": re.compile(rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18"),
    "bzip2": re.compile(b"BZh[1-9]1AY&SY"),
    "xz": re.compile(b"\xfd7zXZ"),
    "zip": re.compile(b"PK\x03\x04"),
    "lz4": re.compile(b"\x04\x22\x4d\x18"),
}
_WORKBOOK_MEMBER = re.compile(rb"\[Content_Types\]|_rels/|docProps/|xl/")
"""The name of a zip file's first member, which starts at byte 30."""


def detect_compression(prefix: Buffer) -> str | None:
    """Return the name of the compression that the first bytes of a file indicate."""
    return next((name for name, magic in _MAGIC_PATTERNS.items() if magic.match(prefix)), None)


def iterate_blocks(stream: "io.BufferedReader[Any]", name: str) -> Iterator[bytes]:
    """Yield the uncompressed content of `stream` in blocks of about `BLOCK_SIZE` bytes."""
    compression = detect_compression(stream.peek(MAGIC_SIZE))
    try:
        yield from _decompress(stream, name, BLOCK_SIZE)
    except EOFError as error:
        raise InvalidInputError(f"{name}: truncated {compression} data: {error}") from error


def decompress_prefix(prefix: Buffer, name: str, max_size: int) -> tuple[bytes, int]:
    """Return nearly all content that the first bytes of a file determine, to about `max_size`.

    Also returns the bytes of `prefix` that were read for it: an incomplete zstd block has no text.
    """
    text = bytearray()
    read_size = len(prefix)
    stream = io.BufferedReader(io.BytesIO(prefix))
    with suppress(EOFError):
        for block in _decompress(stream, name, _PREFIX_BLOCK_SIZE):
            text += block
            read_size = stream.tell()
            if len(text) > max_size:
                break
    return bytes(text), read_size


def _decompress(stream: "io.BufferedReader[Any]", name: str, block_size: int) -> Iterator[bytes]:
    compression = detect_compression(stream.peek(MAGIC_SIZE))
    if compression == "zstd":
        yield from _decompress_zstd(stream, name, block_size)
        return
    if compression not in (None, "gzip"):
        is_workbook = compression == "zip" and _WORKBOOK_MEMBER.match(stream.peek(), 30)
        raise InvalidInputError(
            f"{name}: Excel workbooks (xlsx) are not supported; save the sheet as CSV"
            if is_workbook
            else f"{name}: {compression} data is not supported; use gzip or zstd"
        )
    source = igzip.IGzipFile(fileobj=stream, mode="rb") if compression else stream  # type: ignore[no-untyped-call]
    # At the end of a prefix, `read` would discard all the text that it has buffered.
    read = source.read1 if block_size == _PREFIX_BLOCK_SIZE else source.read
    try:
        while block := read(block_size):
            yield block
    except (BadGzipFile, isal_zlib.error) as error:  # type: ignore[misc]
        raise InvalidInputError(f"{name}: corrupt gzip data: {error}") from error


def _decompress_zstd(stream: io.BufferedIOBase, name: str, block_size: int) -> Iterator[bytes]:
    """Decode frame by frame, because zstandard's stream reader accepts a truncated frame."""
    import zstandard

    context = zstandard.ZstdDecompressor()
    frame = context.decompressobj()
    pieces: list[bytes] = []
    size = 0
    data = b""
    while data := data or stream.read(_ZSTD_INPUT_SIZE):
        if frame.eof:
            frame = context.decompressobj()
        try:
            pieces.append(frame.decompress(data))
        except zstandard.ZstdError as error:
            raise InvalidInputError(f"{name}: corrupt zstd data: {error}") from error
        size = size + len(pieces[-1])
        data = frame.unused_data
        if size >= block_size:
            yield b"".join(pieces)
            pieces = []
            size = 0
    if not frame.eof:
        raise EOFError("the file ends inside a frame")
    if size:
        yield b"".join(pieces)
