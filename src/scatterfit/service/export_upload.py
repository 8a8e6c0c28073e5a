"""Replaces the export at a URL. Exports may overlap, pause or die, and the store has no lock.

Writing the tensor file commits an export. Table files are named after their content, so one export
may need those that another is deleting. Each therefore creates a *marker* with the names and then
lists the other kind of marker, so that at least one of the two sees the other.
"""

import asyncio
import uuid
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.errors import ObjectChangedError, StoreError
from scatterfit.models.serving.export_files import (
    DESCRIPTION_FILE_NAME,
    METADATA_KEY,
    SHARD_FILE_PATTERN,
    TENSOR_FILE_NAME,
    format_shard_name,
)
from scatterfit.platforms.interface import ObjectReplacer
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location, ObjectInfo, confirm_listings

MARKER_DIRECTORY = ".exports/"
MARKER_LIFETIME_SECONDS = 24 * 3600
"""The writer of an older marker counts as dead."""
DELETION_TIMEOUT_SECONDS = 30.0
DELETION_POLL_SECONDS = 0.5
PENDING_DESCRIPTION = b'{"scatterfit_format_version": null}'
"""The content of the description during a commit. A deletion could take effect much later."""

MarkerKind = Literal["upload", "deletion"]


class _TensorHeader(msgspec.Struct):
    metadata: dict[str, str] = msgspec.field(name="__metadata__")


def locate_export_file(url: tuple[str, str], name: str) -> Location:
    bucket, key = url
    return Location(bucket, f"{key}/{name}" if key else name)


class ExportUpload:
    """One upload of the export in a local `directory` to `url`."""

    def __init__(self, connection: Connection, directory: Path, url: tuple[str, str]) -> None:
        self._client = connection.client
        self._uploader = connection.platform.create_uploader(connection.client)
        self._replace_object = self._uploader.upload_object
        if isinstance(self._uploader, ObjectReplacer):
            self._replace_object = self._uploader.replace_object
        self._directory = directory
        self._url = url

    async def replace_export(self) -> None:
        """On return, the URL has this export or a later one, whole."""
        names = {path.name for path in self._directory.glob(format_shard_name("*"))}
        markers = [await self._upload_shards(names)] if names else []
        has_replaced_shards = bool(_find_shard_names(await self._read_header()))
        if await self._client.head(self._locate_file(DESCRIPTION_FILE_NAME)):
            await self._replace_description(PENDING_DESCRIPTION)
        await self._upload_file(TENSOR_FILE_NAME)
        # After a failure the markers stay, because the tensor file may still arrive.
        await self._client.delete(markers)
        await self._update_description()
        if names or has_replaced_shards:
            await self._delete_unused_shards()

    async def _upload_shards(self, names: set[str]) -> Location:
        """Return the marker that keeps other exports from deleting these files."""
        marker = await self._create_marker("upload", names)
        try:
            await self._wait_for_deletions(marker, names)
            for name in sorted(names):
                await self._upload_file(name)
            await self._read_marker_time(marker)
        except StoreError:
            with suppress(StoreError):
                await self._client.delete([marker])
            raise
        return marker

    async def _wait_for_deletions(self, marker: Location, names: set[str]) -> None:
        deadline = get_monotonic_time() + DELETION_TIMEOUT_SECONDS
        while True:
            deletions = await self._read_markers("deletion", marker)
            if not (keys := [key for key, deleted in deletions.items() if deleted & names]):
                return
            if get_monotonic_time() >= deadline:
                raise StoreError(
                    "another export is deleting table files of this model. Try again, and if that "
                    f"export has ended, first delete s3://{marker.bucket}/{keys[0]}"
                )
            await asyncio.sleep(DELETION_POLL_SECONDS)

    async def _update_description(self) -> None:
        """Copy the description of whichever export was committed last."""
        location = self._locate_file(DESCRIPTION_FILE_NAME)
        while True:
            stored = await self._client.get(location)
            try:
                header = msgspec.json.decode(await self._read_header(), type=_TensorHeader)
                expected = header.metadata[METADATA_KEY].encode()
            except (msgspec.DecodeError, KeyError):
                raise StoreError(f"another program has replaced {TENSOR_FILE_NAME}") from None
            if stored is not None and bytes(stored) == expected:
                return
            await self._replace_description(expected)

    async def _replace_description(self, content: bytes) -> None:
        location = self._locate_file(DESCRIPTION_FILE_NAME)
        await self._replace_object(location, len(content), lambda start, end: content[start:end])

    async def _delete_unused_shards(self) -> None:
        """This includes the table files of failed exports."""
        prefix = self._locate_file("")
        stored_names = (info.key.removeprefix(prefix.key) for info in await self._list_files(""))
        names = set(filter(SHARD_FILE_PATTERN.fullmatch, stored_names))
        if not (names := names - _find_shard_names(await self._read_header())):
            return
        marker = await self._create_marker("deletion", names)
        names = names.difference(*(await self._read_markers("upload", marker)).values())
        # After the markers, because an export deletes its marker after its commit.
        names -= _find_shard_names(await self._read_header())
        # An unanswered attempt may still arrive, so the marker must keep these names unused.
        if await self._client.delete(map(self._locate_file, sorted(names))):
            await self._client.delete([marker])

    async def _create_marker(self, kind: MarkerKind, names: Iterable[str]) -> Location:
        marker = self._locate_file(f"{MARKER_DIRECTORY}{kind}-{uuid.uuid4().hex}")
        await self._client.create(marker, "\n".join(sorted(names)).encode())
        return marker

    async def _read_marker_time(self, marker: Location) -> float:
        """Return when this export created `marker`, on the store's clock."""
        if info := await wait_briefly(lambda: self._client.head_confirmed(marker)):
            return info.modified_time
        raise StoreError(f"{marker.key} was deleted or has expired during the export")

    async def _read_markers(self, kind: MarkerKind, own_marker: Location) -> dict[str, set[str]]:
        """Return the table files that each marker of `kind` names, and delete expired markers."""
        min_time = await self._read_marker_time(own_marker) - MARKER_LIFETIME_SECONDS
        prefix = self._locate_file(f"{MARKER_DIRECTORY}{kind}-")
        markers = {}
        for info in await self._list_files(MARKER_DIRECTORY):
            location = Location(prefix.bucket, info.key)
            if info.modified_time < min_time:
                await self._client.delete([location])
            elif info.key.startswith(prefix.key) and info.size:
                content = await self._client.get_confirmed(location, range(info.size))
                markers[info.key] = _find_shard_names(bytes(content or b""))
        return markers

    async def _read_header(self) -> bytes:
        """Return the JSON header of the tensor file, which follows its size in 8 bytes."""
        client = self._client
        location = self._locate_file(TENSOR_FILE_NAME)
        while info := await client.head_confirmed(location):
            with suppress(ObjectChangedError):
                prefix = await client.get_confirmed(location, range(8), if_match=info.etag)
                offsets = range(8, min(info.size, 8 + int.from_bytes(prefix or b"", "little")))
                if not offsets:
                    break
                header = await client.get_confirmed(location, offsets, if_match=info.etag)
                return bytes(header or b"")
        return b""

    async def _list_files(self, directory: str) -> list[ObjectInfo]:
        with confirm_listings():
            return await self._client.list_objects(self._locate_file(directory))

    async def _upload_file(self, name: str) -> None:
        path = self._directory / name

        def read_range(start: int, end: int) -> bytes:
            with path.open("rb") as file:
                file.seek(start)
                return file.read(end - start)

        upload = self._replace_object if name == TENSOR_FILE_NAME else self._uploader.upload_object
        await upload(self._locate_file(name), path.stat().st_size, read_range)

    def _locate_file(self, name: str) -> Location:
        return locate_export_file(self._url, name)


def _find_shard_names(content: bytes) -> set[str]:
    return set(SHARD_FILE_PATTERN.findall(content.decode("latin-1")))
