"""The empty objects `DIRECTORY/` that pyarrow, s3fs and the S3 console write."""

import asyncio

import pytest

from scatterfit.config.platform import StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.store import INSTANT_SETTINGS, create_bucket, start_store_server
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import S3Store
from tests.minio import create_s3_client


@pytest.mark.parametrize("last_key", ["run/z", "run/z//a", "run/z/../a"])
def test_listing_omits_markers_and_keeps_all_other_keys(tmp_path, last_key):
    credentials = generate_credentials()
    create_bucket(tmp_path, "logs")
    markers = ["run/", "run/a/", "run/a/b/", "run/c"]
    expected_keys = ["run/a-1", "run/a/b/empty", "run/c/empty", "run/empty", last_key]
    with start_store_server(tmp_path, credentials, INSTANT_SETTINGS, process_count=1) as server:
        client = create_s3_client(server.endpoint, credentials)
        for key in markers + expected_keys:
            client.put_object(Bucket="logs", Key=key, Body=b"")
        store = S3Store(StoreConfig(buckets=("logs",), endpoint=server.endpoint), credentials)
        objects = asyncio.run(store.list_objects(Location("logs", "run/")))
    assert [info.key for info in objects] == expected_keys
