"""The client's part in the output of a scoring run: checking a URL, or filling a directory."""

import asyncio
import logging
import os
import tempfile
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path

import msgspec

from scatterfit.config.local_paths import expand_local_path
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.directory_locks import lock_directory
from scatterfit.core.output_paths import OutputPath, parse_output_url
from scatterfit.errors import InvalidJobError, StoreError, StoreUnavailableError
from scatterfit.protocol.control import find_last_control_record
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.output_owner import read_own_index, reserve_output
from scatterfit.protocol.run import Run
from scatterfit.protocol.scoring import (
    PART_NAME_PREFIX,
    SUCCESS_NAME,
    OutputIndex,
    ScoringSpec,
    list_output,
)
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.service.connection import Connection
from scatterfit.service.maintenance.staged_scores import (
    DOWNLOAD_CONCURRENCY,
    read_staged_index,
    read_staged_part,
)
from scatterfit.service.outputs import translate_output_errors
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

_logger = logging.getLogger(__name__)


def locate_output(output: OutputPath) -> Location | None:
    """Return the prefix of the objects at the URL `output`, or None for a directory."""
    if not (url := parse_output_url(output)):
        return None
    return Location(url[0], url[1] and f"{url[1]}/")


async def check_output(client: StoreClient, output: str) -> None:
    """Raise `InvalidJobError` if `output` has files, or is a directory that cannot be written."""
    with translate_output_errors(output):
        if prefix := locate_output(output):
            _check_empty(output, await list_output(client, prefix))
            return
        path = Path(output)
        parent = next(filter(os.path.lexists, (path, *path.parents)))
        tempfile.TemporaryFile(dir=parent).close()
        _check_empty(output, _list_visible_names(path))


async def acquire_output(connection: Connection, scoring: ScoringSpec, run_id: str) -> None:
    """Reserve the output, and keep the pending writes of its earlier owners from completing."""
    with translate_output_errors(scoring.output):
        await reserve_output(connection.client, scoring, run_id)
    try:
        await abort_part_uploads(connection, scoring)
    except StoreUnavailableError:
        raise
    except StoreError as error:
        _logger.warning(
            f"note: a late worker of an earlier run could add a file to {scoring.output}, because "
            f"its incomplete multipart uploads cannot be aborted: {error}"
        )


async def abort_part_uploads(connection: Connection, scoring: ScoringSpec) -> None:
    """Abort the incomplete uploads of all parts at a URL. A worker of its owner repeats its own."""
    if scoring.is_outside_copy or not locate_output(scoring.output):
        return
    uploader = connection.platform.create_uploader(connection.client)
    bucket, key_prefix = scoring.locate_file(PART_NAME_PREFIX)
    marker_prefix = scoring.locate_upload_markers(connection.buckets[0])
    markers = await list_output(connection.client, marker_prefix)
    keys = sorted({scoring.locate_file(name.partition("/")[0]).key for name in markers})
    listings = await map_concurrently(partial(uploader.list_incomplete_uploads, bucket), keys)
    # The runs of another store have their markers there.
    uploads = {*await uploader.list_incomplete_uploads(bucket), *chain.from_iterable(listings)}
    parts = (upload for upload in uploads if upload.location.key.startswith(key_prefix))
    await map_concurrently(uploader.abort_upload, parts)
    await connection.client.delete(
        marker_prefix._replace(key=info.key) for info in markers.values()
    )


async def check_resumed_output(
    connection: Connection, run: Run, scoring: ScoringSpec, output: OutputPath | None
) -> None:
    """Raise `InvalidJobError` unless the run may write its parts and deliver them to `output`."""
    if output is not None and locate_output(output) != locate_output(scoring.output):
        alternative = "" if locate_output(scoring.output) else ", or name a local directory"
        raise InvalidJobError(
            f"the run writes its scores to {scoring.output}, and they cannot move to {output}: "
            f"omit the output{alternative}"
        )
    await run.find_latest_commit()
    if not run.is_finished() and (await find_last_control_record(run)).state != "failed":
        await acquire_output(connection, scoring, run.spec.run_id)


def locate_parts(keys: KeyLayout, output: str) -> Location:
    """Return the prefix that the workers write to."""
    return locate_output(output) or keys.list_striped_prefixes("staged")[0]


async def finish_output(run: Run, scoring: ScoringSpec, directory: OutputPath | None) -> None:
    """Move the parts of a run that has succeeded to its directory, or else to `directory`.

    At a URL, they are only checked.
    """
    client = run.client
    if locate_output(scoring.output):
        await _check_complete_output(client, scoring, run.spec.run_id)
        return
    path = expand_local_path(directory or scoring.output)
    with translate_output_errors(path):
        path.mkdir(parents=True, exist_ok=True)
        with lock_directory(path):
            if _read_run_id(path) != run.spec.run_id:
                await _download_parts(run, scoring, path)
    await client.create(run.keys.delivery_marker, b"")
    await client.delete(map(scoring.locate_file, await list_output(client, scoring.prefix)))


async def _check_complete_output(client: StoreClient, scoring: ScoringSpec, run_id: str) -> None:
    async def find_complete_index() -> OutputIndex | None:
        index = await read_own_index(client, scoring, run_id)
        names = (await list_output(client, scoring.prefix)).keys()
        return index if index and index.files.keys() <= names else None

    if not await wait_briefly(find_complete_index):
        raise InvalidJobError(
            f"{scoring.output} no longer has all scores of run {run_id}: they were deleted or "
            "replaced, so run `score` again"
        )


async def _download_parts(run: Run, scoring: ScoringSpec, directory: Path) -> None:
    """The files have hidden names until all are on disk."""

    async def download_file(name: str) -> Path:
        path = directory / f".{name}.tmp"
        content: Buffer
        if name == SUCCESS_NAME:
            content = msgspec.json.encode(index)
        else:
            content = await read_staged_part(run.client, scoring, name)
        await asyncio.to_thread(_write_file, path, content)
        return path

    index = await read_staged_index(run, scoring)
    _check_empty(directory, _list_visible_names(directory).difference(index.files))
    names = [*index.files, SUCCESS_NAME]
    paths = await map_concurrently(download_file, names, DOWNLOAD_CONCURRENCY)
    for path, name in zip(paths, names, strict=True):
        path.replace(directory / name)


def _write_file(path: Path, content: Buffer) -> None:
    with path.open("wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def _read_run_id(directory: Path) -> str | None:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode((directory / SUCCESS_NAME).read_bytes(), type=OutputIndex).run_id
    return None


def _list_visible_names(directory: Path) -> set[str]:
    return {path.name for path in directory.glob("[!.]*")}


def _check_empty(output: OutputPath, names: Iterable[str]) -> None:
    if name := min(names, default=None):
        raise InvalidJobError(f"the output {output} must be empty, but has {name}")
