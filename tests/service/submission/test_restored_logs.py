"""The ETags that MinIO computes identify a log's bytes, whatever the part size of its upload."""

import asyncio
from io import BytesIO
from random import Random

from boto3.s3.transfer import TransferConfig

from scatterfit.core.input_files import InputFile
from scatterfit.service.submission.restored_logs import matches_etag
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.minio import create_s3_client, start_minio


async def has_etag(content, etag):
    client = StoreClient(MemoryStore(), Random(0))
    location = Location("logs", "1.csv")
    await client.put(location, content)
    file = InputFile("1.csv", len(content), *location, (await client.head(location)).etag)
    return await matches_etag(client, file, etag)


def test_only_the_original_bytes_reproduce_an_etag(tmp_path):
    content = Random(0).randbytes((16 << 20) + 1)
    with start_minio(tmp_path) as (store, credentials):
        client = create_s3_client(store.endpoint, credentials)
        for part_size in (5 << 20, 7 << 20, 8 << 20, 9 * 10**6, 10 << 20, 16 << 20, 64 << 20):
            config = TransferConfig(multipart_threshold=part_size, multipart_chunksize=part_size)
            client.upload_fileobj(BytesIO(content), "scatterfit", "1.csv", Config=config)
            etag = client.head_object(Bucket="scatterfit", Key="1.csv")["ETag"]
            assert asyncio.run(has_etag(content, etag))
            assert not asyncio.run(has_etag(content[:-1] + bytes([content[-1] ^ 1]), etag))
