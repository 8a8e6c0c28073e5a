"""A gzip decoder that can restart in the middle of a file, as in zlib's example `zran.c`.

Python's bindings can neither stop at the end of a deflate block nor start at a bit offset, so
this calls zlib through ctypes. It is slower than ISA-L and only used for files that are too large
to be decoded again from their start. See journal/resumable-staging.md.
"""

import ctypes
import struct
import sys
import zlib
from collections.abc import Iterator
from ctypes import c_char_p, c_int, c_uint, c_ulong, c_void_p

import msgspec
from isal import isal_zlib

from scatterfit.data.files import compression
from scatterfit.data.files.reading import FileReader
from scatterfit.errors import InvalidInputError

_WINDOW_SIZE = 32 << 10
_INPUT_SIZE = 1 << 20
_GZIP_MODE = 31
_RAW_MODE = -15
_Z_OK = 0
_Z_STREAM_END = 1
_Z_BUF_ERROR = -5
_IS_LAST_BLOCK = 64
_IS_BLOCK_END = 128
_TRAILER = struct.Struct("<II")


class RestartPoint(msgspec.Struct, frozen=True):
    """The decoder's state between two deflate blocks of one gzip member."""

    stored_offset: int
    bit_count: int
    """The number of unread bits in the byte before `stored_offset`."""
    window: bytes
    member_crc: int
    member_size: int


class _ZStream(ctypes.Structure):
    _fields_ = (
        *(("next_in", c_void_p), ("avail_in", c_uint), ("total_in", c_ulong)),
        *(("next_out", c_void_p), ("avail_out", c_uint), ("total_out", c_ulong)),
        *(("msg", c_char_p), ("state", c_void_p)),
        *(("zalloc", c_void_p), ("zfree", c_void_p), ("opaque", c_void_p)),
        *(("data_type", c_int), ("adler", c_ulong), ("reserved", c_ulong)),
    )


def iterate_gzip_blocks(
    reader: FileReader, point: RestartPoint | None
) -> Iterator[tuple[bytes, RestartPoint | None]]:
    """Yield the content after `point` in blocks, each with the point at its end if there is one."""
    decoder = _Decoder(reader, point)
    try:
        yield from decoder.iterate_blocks()
    finally:
        decoder.call_zlib("inflateEnd")


class _Decoder:
    def __init__(self, reader: FileReader, point: RestartPoint | None) -> None:
        self._zlib = ctypes.CDLL("libz.dylib" if sys.platform == "darwin" else "libz.so.1")
        self._zlib.zlibVersion.restype = c_char_p
        self._name = reader.file.name
        self._state = _ZStream()
        self._input = b""
        self._output = ctypes.create_string_buffer(2 * compression.BLOCK_SIZE)
        self._is_resumed = point is not None
        point = point or RestartPoint(0, 0, b"", 0, 0)
        self._input_end = point.stored_offset
        self._window = point.window
        self._crc = point.member_crc
        self._member_size = point.member_size
        self._stream = reader.open_stream(point.stored_offset - bool(point.bit_count))
        version = self._zlib.zlibVersion()
        self.call_zlib("inflateInit2_", _RAW_MODE, version, ctypes.sizeof(_ZStream))
        if point.bit_count:
            bits = self._stream.read(1)[0] >> (8 - point.bit_count)
            self.call_zlib("inflatePrime", point.bit_count, bits)
        self.call_zlib("inflateSetDictionary", point.window, len(point.window))

    def call_zlib(self, function_name: str, *arguments: object) -> int:
        status: int = getattr(self._zlib, function_name)(ctypes.byref(self._state), *arguments)
        if status not in (_Z_OK, _Z_STREAM_END, _Z_BUF_ERROR):
            cause = (self._state.msg or b"zlib status %d" % status).decode()
            raise InvalidInputError(f"{self._name}: corrupt gzip data: {cause}")
        return status

    def iterate_blocks(self) -> Iterator[tuple[bytes, RestartPoint | None]]:
        state = self._state
        pieces = []
        size = 0
        has_member = self._is_resumed or self._start_member()
        while has_member:
            status, piece = self._inflate_block()
            pieces.append(piece)
            size += len(piece)
            if status == _Z_STREAM_END:
                self._check_trailer()
                has_member = self._start_member()
            is_boundary = status == _Z_STREAM_END or (
                state.data_type & (_IS_BLOCK_END | _IS_LAST_BLOCK) == _IS_BLOCK_END
            )
            if not has_member or size >= compression.BLOCK_SIZE * (1 if is_boundary else 4):
                block = b"".join(pieces)
                pieces = []
                size = 0
                self._window = (self._window + block[-_WINDOW_SIZE:])[-_WINDOW_SIZE:]
                yield block, self._get_point() if is_boundary and has_member else None

    def _get_point(self) -> RestartPoint:
        offset = self._input_end - self._state.avail_in
        bit_count = self._state.data_type & 7
        return RestartPoint(offset, bit_count, self._window, self._crc, self._member_size)

    def _inflate_block(self) -> tuple[int, bytes]:
        """Decode to the end of a deflate block or gzip header, or as far as the buffers allow."""
        state = self._state
        self._require_input()
        state.next_out = ctypes.addressof(self._output)
        state.avail_out = len(self._output)
        status = self.call_zlib("inflate", zlib.Z_BLOCK)
        piece = ctypes.string_at(self._output, len(self._output) - state.avail_out)
        self._crc = isal_zlib.crc32(piece, self._crc)
        self._member_size += len(piece)
        return status, piece

    def _start_member(self) -> bool:
        """Skip zero padding and a header. Return False at the end of the file."""
        while self._fill_input() and self._input[-self._state.avail_in] == 0:
            self._read_byte()
        if not self._state.avail_in:
            return False
        self.call_zlib("inflateReset2", _GZIP_MODE)
        self._inflate_block()
        while not self._state.data_type & _IS_BLOCK_END:
            self._inflate_block()
        self.call_zlib("inflateReset2", _RAW_MODE)
        self._crc = self._member_size = 0
        return True

    def _check_trailer(self) -> None:
        trailer = _TRAILER.unpack(bytes(self._read_byte() for _ in range(_TRAILER.size)))
        if trailer != (self._crc, self._member_size % 2**32):
            raise InvalidInputError(f"{self._name}: corrupt gzip data: CRC check failed")

    def _read_byte(self) -> int:
        self._require_input()
        byte: int = self._input[-self._state.avail_in]
        self._state.next_in += 1
        self._state.avail_in -= 1
        return byte

    def _require_input(self) -> None:
        if not self._fill_input():
            raise InvalidInputError(f"{self._name}: truncated gzip data: the file ends in a member")

    def _fill_input(self) -> bool:
        if not self._state.avail_in:
            self._input = self._stream.read(_INPUT_SIZE)
            self._input_end += len(self._input)
            self._state.next_in = ctypes.cast(c_char_p(self._input), c_void_p)
            self._state.avail_in = len(self._input)
        return bool(self._state.avail_in)
