"""Streaming decompression of gzip and zstd files, which are recognized by their first bytes."""

import re
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import chain
from typing import Any, NamedTuple

from scatterfit.core.buffers import Buffer
from scatterfit.core.memory import check_free_memory
from scatterfit.errors import InvalidInputError

MAGIC_SIZE = 10
MAX_USUAL_WINDOW_SIZE = 8 << 20
"""That of zstd without `--long` or `--ultra`."""

_INPUT_SIZES = {"gzip": 128 << 10, "zstd": 4 << 10}
"""The bytes for one call of a decompressor. They expand to at most about 128 MiB."""
_MAX_FRAME_HEADER_SIZE = 18
_WINDOW_STEP_SIZE = 4 << 20
_WINDOW_INPUT_SIZE = 512
"""The bytes between two checks of a large window's memory. They expand to at most 16 MiB."""
_WINDOW_MARGIN_SIZE = 64 << 20
"""Covers a step of each other stream too."""
_PADDING = b"\0\r\n"
"""What some writers put after a gzip member."""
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


class Piece(NamedTuple):
    """Uncompressed bytes, which are never empty."""

    data: Buffer
    stored_end: int
    """The stored bytes that had been consumed when `data` was complete."""


def detect_compression(prefix: Buffer) -> str | None:
    """Return the name of the compression that the first bytes of a file indicate."""
    return next((name for name, magic in _MAGIC_PATTERNS.items() if magic.match(prefix)), None)


def get_large_window_size(prefix: Buffer) -> int:
    """Return the window size of a file's first zstd frame, or 0 unless it is unusually large."""
    if detect_compression(prefix) != "zstd":
        return 0
    import zstandard

    with suppress(zstandard.ZstdError):  # Decompression reports it.
        size = zstandard.get_frame_parameters(prefix).window_size
        return size if size > MAX_USUAL_WINDOW_SIZE else 0
    return 0


def decompress_blocks(blocks: Iterable[Buffer], name: str) -> Iterator[Piece]:
    """Yield the content of a file. If it is compressed, the division into `blocks` has no effect.

    The first block has at least `MAGIC_SIZE` bytes, or the whole file. Checksums are verified
    only at the end of a gzip member or a zstd frame.
    """
    remaining_blocks = iter(blocks)
    first_block = next(remaining_blocks, b"")
    compression = detect_compression(first_block)
    blocks = filter(len, chain([first_block], remaining_blocks))
    if compression is None:
        return _pass_blocks(blocks)
    if compression in _INPUT_SIZES:
        return (piece for piece in _decompress_members(blocks, name, compression) if piece.data)
    if compression == "zip" and _WORKBOOK_MEMBER.match(first_block, 30):
        raise InvalidInputError(
            f"{name}: Excel workbooks (xlsx) are not supported; save the sheet as CSV"
        )
    raise InvalidInputError(f"{name}: {compression} data is not supported; use gzip or zstd")


def _pass_blocks(blocks: Iterable[Buffer]) -> Iterator[Piece]:
    end = 0
    for block in blocks:
        end += len(block)
        yield Piece(block, end)


def _split_evenly(blocks: Iterable[Buffer], size: int) -> Iterator[Buffer]:
    """Yield the bytes of `blocks` in chunks of `size`, of which only the last may be shorter."""
    remainder = b""
    for data in blocks:
        block = memoryview(data)
        start = -len(remainder) % size
        remainder += block[:start]
        if len(remainder) == size:
            yield remainder
            remainder = b""
        end = start + max(0, len(block) - start) // size * size
        yield from (block[offset : offset + size] for offset in range(start, end, size))
        remainder += block[end:]
    if remainder:
        yield remainder


class _WindowCheck:
    """Checks the memory for one zstd frame's window, which takes only what its content fills."""

    def __init__(self, name: str) -> None:
        self._subject = f"{name}: the zstd window"
        self._header = b""
        self._window_size = self._filled_size = self._checked_size = self._max_step_size = 0

    def decompress_step(self, decompressor: Any, stored: Buffer) -> tuple[bytes, bytes]:
        """Return the content of the frame's next bytes, and those of them that follow the frame.

        Raises `MemoryLimitError` before the content exhausts the memory.
        """
        if missing_size := _MAX_FRAME_HEADER_SIZE - len(self._header):
            self._header += stored[:missing_size]
            self._window_size = get_large_window_size(self._header)
        input_size = _WINDOW_INPUT_SIZE if self._filled_size < self._window_size else len(stored)
        first_size = self._filled_size
        parts: list[bytes] = []
        offset = 0
        while offset < len(stored) and not decompressor.eof:
            self._check_memory()
            parts.append(decompressor.decompress(stored[offset : offset + input_size]))
            offset += input_size
            self._filled_size += len(parts[-1])
            self._max_step_size = max(self._max_step_size, self._filled_size - first_size)
        return b"".join(parts), decompressor.unused_data + stored[offset:]

    def _check_memory(self) -> None:
        if self._checked_size <= self._filled_size < self._window_size:
            unfilled_size = self._window_size - self._filled_size
            # A step's content is in the window, in its piece, in a block and in the parser's text.
            size = min(_WINDOW_MARGIN_SIZE + 4 * self._max_step_size, unfilled_size)
            check_free_memory(size, self._subject, unfilled_size - size)
            self._checked_size = self._filled_size + _WINDOW_STEP_SIZE


def _decompress_members(blocks: Iterable[Buffer], name: str, compression: str) -> Iterator[Piece]:
    create_decompressor, error_type = _load_codec(compression)
    decompressor = create_decompressor()
    window_check = _WindowCheck(name)
    header = b""
    for chunk, end in _pass_blocks(_split_evenly(blocks, _INPUT_SIZES[compression])):
        data = header + chunk if header else chunk
        header = b""
        while data:
            if decompressor.eof:
                data = bytes(data).lstrip(_PADDING)
                if not data or (compression == "gzip" and _may_end_in_header(data)):
                    header = data
                    break
                decompressor = create_decompressor()
                window_check = _WindowCheck(name)
            try:
                content, data = window_check.decompress_step(decompressor, data)
            except error_type as error:
                raise InvalidInputError(f"{name}: {_describe_error(error, compression)}") from error
            yield Piece(content, end - len(data))
    if header or not decompressor.eof:
        raise InvalidInputError(f"{name}: truncated {compression} data: the file ends too early")


def _may_end_in_header(data: bytes) -> bool:
    """ISA-L fails on a gzip header with several optional fields, unless one call has all of it."""
    probe = zlib.decompressobj(16 + zlib.MAX_WBITS)
    with suppress(zlib.error):
        return len(data) < _INPUT_SIZES["gzip"] and not (probe.decompress(data, 1) or probe.eof)
    return False


def _describe_error(error: Exception, compression: str) -> str:
    if "requires too much memory" in str(error):
        return "the zstd window exceeds the limit of 2 GiB; compress with at most --long=31"
    return f"corrupt {compression} data: {error}"


def _load_codec(compression: str) -> tuple[Callable[[], Any], Any]:
    """Return a factory of decompressors for one member or frame each, and their error type."""
    if compression == "gzip":
        from isal import isal_zlib

        return lambda: isal_zlib.decompressobj(16 + isal_zlib.MAX_WBITS), isal_zlib.error
    import zstandard

    decompressor = zstandard.ZstdDecompressor(max_window_size=1 << zstandard.WINDOWLOG_MAX)
    return decompressor.decompressobj, zstandard.ZstdError
