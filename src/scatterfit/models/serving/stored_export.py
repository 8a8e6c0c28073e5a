"""Reads an export from any `FileSource` into memory, so that it needs no local disk."""

import mmap
from collections.abc import Sequence

import msgspec
import safetensors.numpy

from scatterfit.core.advances import report_advance
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.sources.reading import map_ahead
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


class _TensorHeader(msgspec.Struct):
    metadata: dict[str, str] = msgspec.field(name="__metadata__")


def read_description(file: InputFile, source: FileSource) -> ModelDescription:
    """Return the description in the tensor file, without reading or verifying its tensors."""
    with translate_load_errors(file.name, file.name):
        return decode_description(_read_description_text(file, source))


def load_stored_export(files: Sequence[InputFile], source: FileSource) -> TrainedModel:
    """Like `load_model` with `trust_code`. `files` are the tensor file and then its shards."""
    file, *shard_files = files
    with translate_load_errors(file.name, file.name):
        text = _read_description_text(file, source)
        tensors = safetensors.numpy.load(_download_file(file, source)[:])
        description = verify_description(text, tensors)
        contents = [_download_file(shard_file, source) for shard_file in shard_files]
        shards = description.table_shards
        model = TrainedModel(description, tensors, view_table(shards, contents) if shards else None)
        check_parameters(model)
    return model


def _read_description_text(file: InputFile, source: FileSource) -> bytes:
    prefix = source.read_file(file, 0, LENGTH_SIZE) if file.size > LENGTH_SIZE else b""
    size = int.from_bytes(prefix, "little")
    if not 0 < size <= min(MAX_HEADER_SIZE, file.size - LENGTH_SIZE):
        raise ValueError("the file has no safetensors header")
    header = source.read_file(file, LENGTH_SIZE, LENGTH_SIZE + size)
    return msgspec.json.decode(header, type=_TensorHeader).metadata[METADATA_KEY].encode()


def _download_file(file: InputFile, source: FileSource) -> mmap.mmap:
    content = mmap.mmap(-1, file.size, mmap.MAP_PRIVATE)

    def copy_range(start: int) -> None:
        end = min(start + RANGE_SIZE, file.size)
        content[start:end] = source.read_file(file, start, end)

    for _ in map_ahead(copy_range, range(0, file.size, RANGE_SIZE), DOWNLOAD_CONCURRENCY):
        report_advance()
    return content
