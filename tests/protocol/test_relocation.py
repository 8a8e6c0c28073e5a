"""Which bucket a run uses if `store.buckets` has kept only the name of its first one."""

import asyncio
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.core.input_files import InputFile
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import BucketNotFoundError, StoreError
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.relocation import relocate_spec
from scatterfit.service.connection import open_connection
from scatterfit.service.submission.preparation import prepare_spec
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.released.sample_store import EMULATOR, create_job


@pytest.fixture(scope="module")
def spec(tmp_path_factory):
    directory = tmp_path_factory.mktemp("relocation")
    job = scatterfit.load_job(create_job(directory, 1, registry=None))
    with (
        open_local_emulator(directory / "emulator", EMULATOR) as platform,
        open_connection(platform) as connection,
    ):
        spec = asyncio.run(prepare_spec(connection, job))
    train = msgspec.json.decode(spec.inputs, type=Inputs).train
    inputs = Inputs(replace(train, files=(InputFile("s3://old/log.csv", 1, "old"),)), None)
    return replace(spec, buckets=("first", "old"), inputs=msgspec.Raw(msgspec.json.encode(inputs)))


@pytest.mark.parametrize(
    ("paths", "old_bucket_error", "expected_bucket"),
    [
        ([], None, "new"),
        ([], BucketNotFoundError("404"), "new"),
        ([], StoreError("403"), "new"),
        (["old/run/slice"], None, "old"),
        (["old/run/slice", "new/run/slice"], None, "new"),
        (["old/log.csv"], None, "old"),
        (["old/log.csv", "new/log.csv"], None, "new"),
    ],
)
def test_old_bucket_is_used_only_for_objects_that_the_new_one_lacks(
    spec, paths, old_bucket_error, expected_bucket
):
    class RestrictedStore(MemoryStore):
        async def list_objects(self, prefix):
            if old_bucket_error and prefix.bucket == "old":
                raise old_bucket_error
            return await super().list_objects(prefix)

    async def write_and_relocate():
        client = StoreClient(RestrictedStore(), Random(0))
        for path in paths:
            await client.put(Location(*path.split("/", 1)), b"1")
        return await relocate_spec(client, spec, ("first", "new"), "run/")

    assert asyncio.run(write_and_relocate()).buckets == ("first", expected_bucket)
