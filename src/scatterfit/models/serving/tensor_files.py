"""Reads a safetensors file into memory, from a local path or from any `FileSource`."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.core.advances import report_advance
from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.sources.reading import map_ahead
from scatterfit.kernels.pages import map_pages
from scatterfit.models.interface.family import Tensors
from scatterfit.models.serving.export_files import METADATA_KEY

RANGE_SIZE = 8 << 20
DOWNLOAD_CONCURRENCY = 6
LENGTH_SIZE = 8
"""A safetensors file starts with the length of its header."""
MAX_HEADER_SIZE = 100_000_000
"""That format's own limit."""

_DTYPES = {"BOOL": "?", "C64": "<c8", "F16": "<f2", "F32": "<f4", "F64": "<f8"} | {
    f"{kind.upper()}{8 * size}": f"<{kind}{size}" for kind in "iu" for size in (1, 2, 4, 8)
}


class _StoredTensor(msgspec.Struct):
    dtype: str
    shape: list[int]
    data_offsets: tuple[int, int]

    def view_values(self, content: Buffer) -> NDArray[Any]:
        return np.frombuffer(content, _DTYPES[self.dtype]).reshape(self.shape)


class TensorHeader(NamedTuple):
    description_text: bytes
    tensors: dict[str, _StoredTensor]
    size: int


class _OpenFile(NamedTuple):
    """A `FileSource` for one local file, whatever replaces its path."""

    descriptor: int

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        if len(data := os.pread(self.descriptor, end - start, start)) < end - start:
            raise ValueError("the file was truncated during the read")
        return data


def read_local_tensors(path: Path) -> tuple[bytes, Tensors]:
    """Like `read_tensors`. With a memory map, a concurrent `cp` would raise SIGBUS."""
    with path.open("rb") as stream:
        file = InputFile(str(path), os.fstat(stream.fileno()).st_size)
        return read_tensors(file, _OpenFile(stream.fileno()))


def read_tensors(file: InputFile, source: FileSource) -> tuple[bytes, Tensors]:
    """Return the text of the description, and the tensors. Neither is verified.

    `safetensors.numpy.load` would hold each tensor twice, and neither on huge pages nor aligned.
    """
    header = read_header(file, source)
    offsets = range(header.size, file.size)
    ranges = [offsets[slice(*tensor.data_offsets)] for tensor in header.tensors.values()]
    if sum(map(len, ranges)) != len(offsets):
        raise ValueError("the size of the file does not match its header")
    contents = download_ranges([(file, part) for part in ranges], source)
    pairs = zip(header.tensors.items(), contents, strict=True)
    tensors = {name: tensor.view_values(content) for (name, tensor), content in pairs}
    return header.description_text, tensors


def read_header(file: InputFile, source: FileSource) -> TensorHeader:
    prefix = source.read_file(file, 0, LENGTH_SIZE) if file.size > LENGTH_SIZE else b""
    end = LENGTH_SIZE + int.from_bytes(prefix, "little")
    if not LENGTH_SIZE < end <= min(MAX_HEADER_SIZE, file.size):
        raise ValueError("the file has no safetensors header")
    entries = msgspec.json.decode(source.read_file(file, LENGTH_SIZE, end), type=dict[str, Any])
    text = msgspec.convert(entries.pop("__metadata__", {}), dict[str, str]).get(METADATA_KEY, "{}")
    return TensorHeader(text.encode(), msgspec.convert(entries, dict[str, _StoredTensor]), end)


def download_ranges(ranges: Sequence[tuple[InputFile, range]], source: FileSource) -> list[Buffer]:
    contents = [memoryview(map_pages(len(offsets)))[: len(offsets)] for _, offsets in ranges]

    def copy_block(block: tuple[int, int]) -> None:
        index, start = block
        file, offsets = ranges[index]
        part = offsets[start : start + RANGE_SIZE]
        data = source.read_file(file, part.start, part.stop)
        contents[index][start : start + len(part)] = memoryview(data).cast("B")

    blocks = [(i, at) for i, view in enumerate(contents) for at in range(0, len(view), RANGE_SIZE)]
    for _ in map_ahead(copy_block, blocks, DOWNLOAD_CONCURRENCY):
        report_advance()
    return list(contents)
