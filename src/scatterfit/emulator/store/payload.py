"""Decoding and verification of request bodies."""

import base64
import hashlib
import re
from collections.abc import Iterable, Iterator

import anycrc

from scatterfit.emulator.store.wire import S3Error

_CHUNK_HEADER = re.compile(rb"([0-9a-fA-F]{1,16})(;.*)?")
_MD5_DIGEST = re.compile("[A-Za-z0-9+/]{22}==")
_MAX_LINE_BYTES = 4096


class AwsChunkedDecoder:
    """An incremental decoder of `aws-chunked`. Chunk signatures are not verified."""

    def __init__(self) -> None:
        self.trailers: dict[str, str] = {}
        self.is_complete = False
        self._remaining_bytes = 0
        self._partial_line = b""

    def decode(self, data: bytes) -> Iterator[bytes]:
        """Yield the payload in the next `data` of the body."""
        data = self._partial_line + data
        self._partial_line = b""
        offset = 0
        while offset < len(data):
            if self._remaining_bytes:
                part = data[offset : offset + self._remaining_bytes]
                self._remaining_bytes -= len(part)
                offset += len(part)
                yield part
            elif (end := data.find(b"\r\n", offset)) >= 0:
                self._parse_line(data[offset:end])
                offset = end + 2
            elif len(data) - offset <= _MAX_LINE_BYTES:
                self._partial_line = data[offset:]
                return
            else:
                raise S3Error(400, "IncompleteBody", "an aws-chunked header line is too long")

    def _parse_line(self, line: bytes) -> None:
        if self.is_complete:
            name, _, value = line.decode("latin-1").partition(":")
            self.trailers[name.lower()] = value.strip()
        elif match := _CHUNK_HEADER.fullmatch(line):
            self._remaining_bytes = int(match[1], 16)
            self.is_complete = self._remaining_bytes == 0
        elif line:
            raise S3Error(400, "IncompleteBody", f"aws-chunked header {line[:40]!r} is invalid")


_CRC_MODELS = {
    "crc32": (anycrc.Model("CRC32"), 4),
    "crc64nvme": (anycrc.Model("CRC64-NVME"), 8),
}


class _Crc:
    def __init__(self, algorithm: str) -> None:
        self._model, self._size = _CRC_MODELS[algorithm]
        self._value = 0

    def update(self, data: bytes) -> None:
        self._value = self._model.calc(data, self._value)

    def digest(self) -> bytes:
        return self._value.to_bytes(self._size, "big")


_PAYLOAD_HASH = "x-amz-content-sha256"
_ALGORITHMS = {
    _PAYLOAD_HASH: "sha256",
    "content-md5": "md5",
    **{
        f"x-amz-checksum-{name}": name for name in (*_CRC_MODELS, "md5", "sha1", "sha256", "sha512")
    },
}


class Payload:
    """Removes a body's framing, and checks the length and the checksums that `headers` declare."""

    def __init__(self, headers: dict[str, str]) -> None:
        self.size = 0
        self._headers = dict(headers)
        payload_hash = headers.get(_PAYLOAD_HASH, "UNSIGNED-PAYLOAD")
        self._decoder = AwsChunkedDecoder() if payload_hash.startswith("STREAMING-") else None
        if self._decoder is not None or payload_hash == "UNSIGNED-PAYLOAD":
            self._headers.pop(_PAYLOAD_HASH, None)
        self._hashes = {
            name: _Crc(algorithm) if algorithm in _CRC_MODELS else hashlib.new(algorithm)
            for name, algorithm in _ALGORITHMS.items()
            if name in self._headers or name == headers.get("x-amz-trailer")
        }

    def decode(self, chunks: Iterable[bytes]) -> Iterator[bytes]:
        """Yield the payload in the next `chunks` of the body."""
        for chunk in chunks:
            for part in [chunk] if self._decoder is None else self._decoder.decode(chunk):
                self.size += len(part)
                for running_hash in self._hashes.values():
                    running_hash.update(part)
                yield part

    def verify(self) -> None:
        """Raise `S3Error` unless the decoded payload is complete and intact."""
        declared = self._headers
        if self._decoder is not None:
            declared = self._decoder.trailers | declared
            expected_size = declared.get("x-amz-decoded-content-length", str(self.size))
            if not self._decoder.is_complete or expected_size != str(self.size):
                raise S3Error(400, "IncompleteBody", f"the body ends after {self.size} bytes")
        for name, running_hash in self._hashes.items():
            digest = running_hash.digest()
            actual = digest.hex() if name == _PAYLOAD_HASH else base64.b64encode(digest).decode()
            if declared.get(name) != actual:
                code = "XAmzContentSHA256Mismatch" if name == _PAYLOAD_HASH else "BadDigest"
                if name == "content-md5" and not _MD5_DIGEST.fullmatch(declared[name]):
                    code = "InvalidDigest"
                raise S3Error(400, code, f"{name} does not match the body's {actual}")
