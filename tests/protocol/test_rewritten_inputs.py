"""The copy of a local file is identified by its bytes."""

import asyncio
from random import Random

import pytest
import xxhash

from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import InputFile
from scatterfit.errors import InputUnavailableError
from scatterfit.protocol.inputs import StoreFileSource
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore


def test_reader_accepts_only_the_same_bytes_under_another_etag(monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.inputs.DIGEST_RANGE_SIZE", 4)
    location = Location("bucket", "runs/run/inputs/train-0")
    data = b"0123456789"

    async def rewrite_and_read():
        client = StoreClient(MemoryStore(), Random(0))
        await client.put(location, data)
        etag = (await client.head(location)).etag
        file = InputFile("log", len(data), *location, etag, digest=xxhash.xxh3_64_hexdigest(data))
        with ThreadBridge() as bridge:
            source = StoreFileSource(client, bridge)
            for _ in range(2):
                await client.put(location, data)
                assert bytes(await asyncio.to_thread(source.read_file, file, 1, 3)) == b"12"
            await client.put(location, b"012345678x")
            with pytest.raises(InputUnavailableError, match="changed"):
                await asyncio.to_thread(source.read_file, file, 1, 3)

    asyncio.run(rewrite_and_read())
