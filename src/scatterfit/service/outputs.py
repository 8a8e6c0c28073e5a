"""Writes exports to a local directory or to the store. Imports no kernel."""

import tempfile
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from pathlib import Path

from scatterfit.config.local_paths import expand_local_path
from scatterfit.core.output_paths import OutputPath, parse_output_url
from scatterfit.errors import InvalidJobError, StoreError, StoreUnavailableError
from scatterfit.models.serving.export_files import (
    DESCRIPTION_FILE_NAME,
    PREFIX_SIZE,
    TENSOR_FILE_NAME,
    check_export_directory,
    check_replaced_file,
)
from scatterfit.service.connection import Connection
from scatterfit.service.export_upload import ExportUpload, locate_export_file


def check_local_output(output_directory: OutputPath | None) -> None:
    """Like `check_store_output`, for whatever can be refused before the platform is opened."""
    if output_directory is not None and not parse_output_url(output_directory):
        check_export_directory(expand_local_path(output_directory))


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
        # With one name for all, the next export deletes the probe of a killed one.
        probe = locate_export_file(url, ".write-probe.tmp")
        await client.put(probe, b"")
        await client.delete([probe])
        for name in (TENSOR_FILE_NAME, DESCRIPTION_FILE_NAME):
            if (
                prefix := await client.get(locate_export_file(url, name), range(PREFIX_SIZE))
            ) is not None:
                check_replaced_file(output_directory, name, bytes(prefix))


@asynccontextmanager
async def open_output(
    connection: Connection | None, output_directory: OutputPath
) -> AsyncIterator[Path]:
    """Yield the directory to export to. For a URL, `connection` uploads it afterwards."""
    if not (url := parse_output_url(output_directory)):
        yield expand_local_path(output_directory)
        return
    assert connection is not None
    await check_store_output(connection, output_directory)
    with tempfile.TemporaryDirectory(prefix="scatterfit-export-") as directory:
        yield Path(directory)
        with translate_output_errors(output_directory):
            await ExportUpload(connection, Path(directory), url).replace_export()


@contextmanager
def translate_output_errors(path: OutputPath) -> Iterator[None]:
    """Raise a permanent refusal of the store or the disk as an `InvalidJobError`."""
    try:
        yield
    except StoreUnavailableError:
        raise
    except (OSError, StoreError) as error:
        raise InvalidJobError(f"cannot write to {path}: {error}") from None
