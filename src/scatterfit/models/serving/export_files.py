"""The files of an export. Imports no kernel, so a job can check its output directory at once."""

import os
import tempfile
from pathlib import Path
from typing import Any

import msgspec
from safetensors import SafetensorError, safe_open

from scatterfit.errors import InvalidJobError

TENSOR_FILE_NAME = "model.safetensors"
DESCRIPTION_FILE_NAME = "model.json"
METADATA_KEY = "scatterfit"


class ExportHeader(msgspec.Struct, frozen=True):
    """What the description has in every format version."""

    scatterfit_format_version: int


def check_export_directory(directory: str | os.PathLike[str]) -> None:
    """Raise `InvalidJobError` if an export to `directory` would fail or replace another file."""
    directory = Path(directory)
    parent = next(path for path in (directory, *directory.parents) if os.path.lexists(path))
    try:
        tempfile.TemporaryFile(dir=parent).close()
    except OSError as error:
        raise InvalidJobError(
            f"cannot export to {directory}: {parent} is not a directory that can be written to"
        ) from error
    readers = {TENSOR_FILE_NAME: _read_description, DESCRIPTION_FILE_NAME: Path.read_bytes}
    for name, read_file in readers.items():
        try:
            msgspec.json.decode(read_file(directory / name), type=ExportHeader)
        except FileNotFoundError:
            continue
        except (OSError, SafetensorError, msgspec.DecodeError) as error:
            raise InvalidJobError(
                f"cannot export to {directory}: {name} exists and is not a scatterfit export"
            ) from error


def get_description(content: Any) -> bytes:
    """Return the JSON text in the metadata of an open tensor file."""
    return str((content.metadata() or {}).get(METADATA_KEY, "{}")).encode()


def _read_description(file: Path) -> bytes:
    with safe_open(file, framework="numpy") as content:
        return get_description(content)
