"""Reads an export from any `FileSource` into memory, so that it needs no local disk."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.core.advances import report_advance
from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.sources.reading import map_ahead
from scatterfit.kernels.pages import map_pages
from scatterfit.models.serving.export import (
    ModelDescription,
    TrainedModel,
    check_parameters,
    decode_description,
    translate_load_errors,
    verify_description,
)
from scatterfit.models.serving.export_files import METADATA_KEY
from scatterfit.models.serving.table_shards import view_table

RANGE_SIZE = 8 << 20
DOWNLOAD_CONCURRENCY = 6
LENGTH_SIZE = 8
"""A safetensors file starts with the length of its header."""
MAX_HEADER_SIZE = 100_000_000
"""That format's own limit."""

_KINDS = {"F": "f", "I": "i", "U": "u", "C": "c"}


class _StoredTensor(msgspec.Struct):
    dtype: str
    shape: list[int]
    data_offsets: tuple[int, int]

    def view_values(self, content: Buffer) -> NDArray[Any]:
        name = self.dtype
        dtype = "?" if name == "BOOL" else f"<{_KINDS[name[:1]]}{int(name[1:]) // 8}"
        return np.frombuffer(content, dtype).reshape(self.shape)


class _Header(NamedTuple):
    description_text: bytes
    tensors: dict[str, _StoredTensor]
    size: int


def read_description(file: InputFile, source: FileSource) -> ModelDescription:
    """Return the description in the tensor file, without reading or verifying its tensors."""
    with translate_load_errors(file.name, file.name):
        return decode_description(_read_header(file, source).description_text)


def load_stored_export(files: Sequence[InputFile], source: FileSource) -> TrainedModel:
    """Like `load_model` with `trust_code`. `files` are the tensor file and then its shards.

    `safetensors.numpy.load` would hold each tensor twice, and neither on huge pages nor aligned.
    """
    file, *shard_files = files
    with translate_load_errors(file.name, file.name):
        header = _read_header(file, source)
        ranges = [
            (file, range(header.size, file.size)[slice(*tensor.data_offsets)])
            for tensor in header.tensors.values()
        ]
        pairs = zip(header.tensors.items(), _download_ranges(ranges, source), strict=True)
        tensors = {name: tensor.view_values(content) for (name, tensor), content in pairs}
        description = verify_description(header.description_text, tensors)
        contents = _download_ranges([(shard, range(shard.size)) for shard in shard_files], source)
        shards = description.table_shards
        model = TrainedModel(description, tensors, view_table(shards, contents) if shards else None)
        check_parameters(model)
    return model


def _read_header(file: InputFile, source: FileSource) -> _Header:
    prefix = source.read_file(file, 0, LENGTH_SIZE) if file.size > LENGTH_SIZE else b""
    end = LENGTH_SIZE + int.from_bytes(prefix, "little")
    if not LENGTH_SIZE < end <= min(MAX_HEADER_SIZE, file.size):
        raise ValueError("the file has no safetensors header")
    entries = msgspec.json.decode(source.read_file(file, LENGTH_SIZE, end), type=dict[str, Any])
    text = msgspec.convert(entries.pop("__metadata__"), dict[str, str])[METADATA_KEY]
    return _Header(text.encode(), msgspec.convert(entries, dict[str, _StoredTensor]), end)


def _download_ranges(ranges: Sequence[tuple[InputFile, range]], source: FileSource) -> list[Buffer]:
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
