"""Writes exports to a local directory or to the store. Imports no kernel."""

import tempfile
import uuid
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from pathlib import Path

from scatterfit.core.output_paths import OutputPath, parse_output_url
from scatterfit.errors import InvalidJobError, StoreError, StoreUnavailableError
from scatterfit.models.serving.export_files import (
    DESCRIPTION_FILE_NAME,
    PREFIX_SIZE,
    SHARD_FILE_PATTERN,
    TENSOR_FILE_NAME,
    check_export_directory,
    check_replaced_file,
    format_shard_name,
)
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location


def check_local_output(output_directory: OutputPath | None) -> None:
    """Like `check_store_output`, for whatever can be refused before the platform is opened."""
    if output_directory is not None and not parse_output_url(output_directory):
        check_export_directory(output_directory)


async def check_store_output(
    connection: Connection | None, output_directory: OutputPath | None
) -> None:
    """Raise `InvalidJobError` if an export to a URL would fail or replace another object."""
    if (
        connection is None
        or output_directory is None
        or not (url := parse_output_url(output_directory))
    ):
        return
    client = connection.client
    with translate_output_errors(output_directory):
        probe = _locate_file(url, f".{uuid.uuid4().hex}.tmp")
        await client.put(probe, b"")
        await client.delete([probe])
        for name in (TENSOR_FILE_NAME, DESCRIPTION_FILE_NAME):
            if (
                prefix := await client.get(_locate_file(url, name), range(PREFIX_SIZE))
            ) is not None:
                check_replaced_file(output_directory, name, bytes(prefix))


@asynccontextmanager
async def open_output(
    connection: Connection | None, output_directory: OutputPath
) -> AsyncIterator[Path]:
    """Yield the directory to export to. For a URL, `connection` uploads it afterwards."""
    if not (url := parse_output_url(output_directory)):
        yield Path(output_directory)
        return
    assert connection is not None
    await check_store_output(connection, output_directory)
    with tempfile.TemporaryDirectory(prefix="scatterfit-export-") as directory:
        yield Path(directory)
        with translate_output_errors(output_directory):
            await _upload_export(connection, Path(directory), url)


@contextmanager
def translate_output_errors(path: OutputPath) -> Iterator[None]:
    """Raise a permanent refusal of the store or the disk as an `InvalidJobError`."""
    try:
        yield
    except StoreUnavailableError:
        raise
    except (OSError, StoreError) as error:
        raise InvalidJobError(f"cannot write to {path}: {error}") from None


async def _upload_export(connection: Connection, directory: Path, url: tuple[str, str]) -> None:
    """Follow the order of `ExportWriter`. Without a lock, only replaced shards can be deleted."""
    client = connection.client
    shard_names = {path.name for path in directory.glob(format_shard_name("*"))}
    for name in sorted(shard_names):
        await _upload_file(connection, directory / name, _locate_file(url, name))
    replaced_names = await _read_shard_names(connection, _locate_file(url, TENSOR_FILE_NAME))
    await client.delete([_locate_file(url, DESCRIPTION_FILE_NAME)])
    for name in (TENSOR_FILE_NAME, DESCRIPTION_FILE_NAME):
        await _upload_file(connection, directory / name, _locate_file(url, name))
    await client.delete([_locate_file(url, name) for name in sorted(replaced_names - shard_names)])


async def _read_shard_names(connection: Connection, tensor_file: Location) -> set[str]:
    """A safetensors file starts with the size of its header in 8 bytes."""
    if not (prefix := await connection.client.get(tensor_file, range(8))):
        return set()
    header = await connection.client.get(tensor_file, range(8 + int.from_bytes(prefix, "little")))
    return set(SHARD_FILE_PATTERN.findall(str(header or b"", "latin-1")))


async def _upload_file(connection: Connection, path: Path, location: Location) -> None:
    def read_range(start: int, end: int) -> bytes:
        with path.open("rb") as file:
            file.seek(start)
            return file.read(end - start)

    uploader = connection.platform.create_uploader(connection.client)
    await uploader.upload_object(location, path.stat().st_size, read_range)


def _locate_file(url: tuple[str, str], name: str) -> Location:
    bucket, key = url
    return Location(bucket, f"{key}/{name}" if key else name)
