"""A client for credentials that may list only some prefixes of a bucket."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from scatterfit.core.buffers import Buffer
from scatterfit.errors import StoreError
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location, ObjectInfo, confirm_listings


class RestrictedClient(StoreClient):
    """S3 answers such credentials with 403 for an absent key, so a listing decides after that."""

    async def get(
        self,
        location: Location,
        byte_range: range | None = None,
        *,
        if_match: str | None = None,
        expected_size: int = 0,
    ) -> Buffer | None:
        async with self._suppress_refusal_if_absent(location):
            return await super().get(
                location, byte_range, if_match=if_match, expected_size=expected_size
            )
        return None

    async def head(self, location: Location) -> ObjectInfo | None:
        async with self._suppress_refusal_if_absent(location):
            return await super().head(location)
        return None

    @asynccontextmanager
    async def _suppress_refusal_if_absent(self, location: Location) -> AsyncIterator[None]:
        try:
            yield
        except StoreError as error:
            if type(error) is not StoreError:  # Each subclass has a known cause.
                raise
            directory = Location(location.bucket, location.key[: location.key.rfind("/") + 1])
            try:
                with confirm_listings():
                    listing = await self.list_objects(directory)
            except StoreError as listing_error:
                raise error if type(listing_error) is StoreError else listing_error from None
            if any(info.key == location.key for info in listing):
                raise
