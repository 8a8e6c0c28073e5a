"""A store in a dictionary, for tests of the layers above it."""

import itertools
import time
from collections.abc import Callable, Sequence

from scatterfit.core.buffers import Buffer
from scatterfit.errors import ObjectChangedError, ObjectExistsError, ObjectNotFoundError
from scatterfit.storage.interface import Body, Location, ObjectInfo, list_body_parts


class MemoryStore:
    """Implements `Store`. Every bucket exists, and every call completes without yielding."""

    def __init__(self, get_time: Callable[[], float] = time.time) -> None:
        self._get_time = get_time
        self.objects: dict[Location, tuple[bytes, ObjectInfo]] = {}
        self._write_numbers = itertools.count()

    def needs_confirmation(self, bucket: str) -> bool:
        return False

    async def get(
        self, location: Location, byte_range: range | None = None, if_match: str | None = None
    ) -> Buffer:
        data, info = self._find_object(location)
        if if_match is not None and if_match != info.etag:
            raise ObjectChangedError(f"{location} has ETag {info.etag}, expected {if_match}")
        view = memoryview(data)
        return view if byte_range is None else view[byte_range.start : byte_range.stop]

    async def head(self, location: Location) -> ObjectInfo:
        return self._find_object(location)[1]

    async def create(self, location: Location, data: Body) -> None:
        if location in self.objects:
            raise ObjectExistsError(f"{location} exists")
        self._write_object(location, b"".join(list_body_parts(data)))

    async def put(self, location: Location, data: Buffer) -> None:
        self._write_object(location, bytes(data))

    async def list_objects(self, prefix: Location) -> list[ObjectInfo]:
        assert prefix.key[-1:] in ("", "/"), f"S3Store would list {prefix.key}/ instead"
        return sorted(
            info
            for (bucket, key), (_, info) in self.objects.items()
            if bucket == prefix.bucket and key.startswith(prefix.key)
        )

    async def delete(self, bucket: str, keys: Sequence[str]) -> None:
        for key in keys:
            self.objects.pop(Location(bucket, key), None)

    def _find_object(self, location: Location) -> tuple[bytes, ObjectInfo]:
        if location not in self.objects:
            raise ObjectNotFoundError(f"{location} does not exist")
        return self.objects[location]

    def _write_object(self, location: Location, data: bytes) -> None:
        etag = f'"{next(self._write_numbers)}"'
        self.objects[location] = data, ObjectInfo(location.key, len(data), etag, self._get_time())
