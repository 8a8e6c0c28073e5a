"""The files of an export. Imports no kernel, so a job can check its output directory at once."""

import os
import re
import tempfile
from pathlib import Path

import msgspec

from scatterfit.core.output_paths import OutputPath
from scatterfit.errors import InvalidJobError

TENSOR_FILE_NAME = "model.safetensors"
DESCRIPTION_FILE_NAME = "model.json"
SHARD_FILE_PATTERN = re.compile(r"table-[0-9a-f]{32}\.safetensors")
METADATA_KEY = "scatterfit"
PREFIX_SIZE = 1 << 20


class ExportHeader(msgspec.Struct, frozen=True):
    """What the description has in every format version."""

    scatterfit_format_version: int


def format_shard_name(checksum: str) -> str:
    return f"table-{checksum}.safetensors"


def check_export_directory(directory: OutputPath) -> None:
    """Raise `InvalidJobError` if an export to `directory` would fail or replace another file."""
    directory = Path(directory)
    parent = next(path for path in (directory, *directory.parents) if os.path.lexists(path))
    try:
        tempfile.TemporaryFile(dir=parent).close()
    except OSError as error:
        raise InvalidJobError(
            f"cannot export to {directory}: {parent} is not a directory that can be written to"
        ) from error
    for name in (TENSOR_FILE_NAME, DESCRIPTION_FILE_NAME):
        try:
            with (directory / name).open("rb") as file:
                check_replaced_file(directory, name, file.read(PREFIX_SIZE))
        except FileNotFoundError:
            continue
        except OSError as error:
            raise InvalidJobError(f"cannot export to {directory}: {error}") from error


def check_replaced_file(directory: OutputPath, name: str, prefix: bytes) -> None:
    """Raise `InvalidJobError` unless the first `PREFIX_SIZE` bytes of a file are an export's."""
    if b"scatterfit_format_version" not in prefix:
        raise InvalidJobError(
            f"cannot export to {directory}: {name} exists and is not a scatterfit export"
        )
