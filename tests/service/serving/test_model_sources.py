"""A server ends with the model that its source has, whatever happens during a poll or a load."""

import asyncio
import itertools
import os
import shutil
from pathlib import Path

import pytest
from prometheus_client import CollectorRegistry

import scatterfit
from scatterfit.errors import InvalidInputError, ObjectNotFoundError, StoreError
from scatterfit.models.serving import tensor_files
from scatterfit.service.connection import Connection
from scatterfit.service.serving.model_follower import ModelFollower
from scatterfit.service.serving.model_sources import open_model_source
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.platforms.test_toy_platform import ToyPlatform
from tests.released.sample_store import create_job
from tests.service.maintenance.test_every_object import TwoBucketPlatform
from tests.service.serving.logs import export_model, force_table_shards, generate_rows

URL = "s3://toy/served"
SERVER_PREFIXES = ("models/", "registry/", "backups/")


@pytest.fixture(autouse=True)
def _skip_retry_delays(monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())


def export_to_store(seed):
    """Return the digest and the objects of an export at `URL`."""
    platform = ToyPlatform()
    data = {"train": generate_rows(1000, seed), "categorical": ["ad"]}
    job = {"data": data, "model": {"parameter_count": 5000}, "training": {"tune": False}}
    digest = scatterfit.train_reference(job, URL, platform=platform).model_digest
    objects = platform.store.objects.items()
    return digest, {key: (data, info._replace(etag=f'"{seed}"')) for key, (data, info) in objects}


def test_server_returns_to_a_model_that_was_replaced_at_any_request_of_its_load(monkeypatch):
    force_table_shards(monkeypatch)
    (digest, objects), (other_digest, other_objects) = map(export_to_store, range(2))

    def follow_url(request_index):
        platform, indices = ToyPlatform(), itertools.count()
        store = platform.store
        store.objects = objects

        def wrap_method(method):
            async def send_request(*arguments):
                if next(indices) == request_index:
                    store.objects = other_objects
                return await method(*arguments)

            return send_request

        store.get, store.head = wrap_method(store.get), wrap_method(store.head)
        with open_model_source(URL, False, platform) as source:
            follower = ModelFollower(source, CollectorRegistry())
            if store.objects is objects:
                return False
            assert follower.current.version in (digest, other_digest)
            store.objects = objects
            follower._refresh_model()
        assert follower.current.version == digest
        return True

    assert len(list(itertools.takewhile(follow_url, itertools.count()))) > 4


def test_server_follows_a_number_that_a_restore_has_given_to_another_model(tmp_path):
    platform = ToyPlatform()
    first = scatterfit.train(create_job(tmp_path, 1), platform=platform)
    scatterfit.train(create_job(tmp_path, 2), platform=platform)
    backup = dict(platform.store.objects)
    assert scatterfit.train(create_job(tmp_path, 3), platform=platform).promotion.model_number == 3
    with open_model_source("registry:clicks", False, platform) as source:
        follower = ModelFollower(source, CollectorRegistry())
        platform.store.objects = backup
        assert scatterfit.rollback("clicks", platform=platform).number == 3
        follower._refresh_model()
    assert follower.current.version == first.model_digest


def test_server_connects_again_after_its_credentials_are_refused():
    async def refuse_request(*_):
        raise StoreError("403 InvalidAccessKeyId")

    platform = ToyPlatform()
    _, platform.store.objects = export_to_store(0)
    with open_model_source(URL, False, platform) as source:
        follower = ModelFollower(source, CollectorRegistry())
        platform.store.head = refuse_request
        platform.store = MemoryStore()
        digest, platform.store.objects = export_to_store(1)
        follower._refresh_model()
    assert follower.current.version == digest


def test_truncation_of_a_local_file_during_its_load_is_an_error(monkeypatch):
    def truncate_and_read(file, source):
        header = read_header(file, source)
        os.truncate("model/model.safetensors", 0)
        return header

    export_model("model")
    read_header = tensor_files.read_header
    monkeypatch.setattr(tensor_files, "read_header", truncate_and_read)
    with pytest.raises(InvalidInputError, match="truncated"):
        scatterfit.load_model("model")


def test_name_with_the_tensor_suffix_is_a_directory_or_a_file(monkeypatch):
    force_table_shards(monkeypatch)
    digest = export_model("ctr.safetensors").description.model_digest
    shutil.copytree("ctr.safetensors", "copy")
    Path("copy/model.safetensors").rename("copy/other.safetensors")
    generate_rows(10).to_parquet("rows.parquet")
    for index, name in enumerate(["ctr.safetensors", "copy/other.safetensors"]):
        with open_model_source(name, False, None) as source:
            assert ModelFollower(source, CollectorRegistry()).current.version == digest
        result = scatterfit.score(name, "rows.parquet", f"scores-{index}", platform=ToyPlatform())
        assert result.row_count == 10


class RestrictedStore(MemoryStore):
    """Answers like S3 for credentials that may list and read only `SERVER_PREFIXES`."""

    def _find_object(self, location):
        try:
            return super()._find_object(self._check_prefix(location))
        except ObjectNotFoundError:
            raise StoreError("403 AccessDenied") from None

    async def list_objects(self, prefix):
        return await super().list_objects(self._check_prefix(prefix))

    def _check_prefix(self, location):
        if not location.key.startswith(SERVER_PREFIXES):
            raise StoreError("403 AccessDenied")
        return location


@pytest.mark.parametrize("lost_prefix", [("toy", ""), ("toy-1", ""), (None, "backups/numbers/")])
def test_restricted_server_reads_a_registry_without_a_bucket_or_markers(tmp_path, lost_prefix):
    """Releases before a154f47 wrote no markers."""
    bucket, prefix = lost_prefix
    platform = TwoBucketPlatform()
    digest = scatterfit.train(create_job(tmp_path, 1), platform=platform).model_digest
    objects, platform.store = platform.store.objects, RestrictedStore()
    platform.store.objects = {
        location: value
        for location, value in objects.items()
        if not (bucket in (None, location.bucket) and location.key.startswith(prefix))
    }
    (entry,) = scatterfit.list_models("clicks", platform=platform)
    with open_model_source("registry:clicks", False, platform) as source:
        assert ModelFollower(source, CollectorRegistry()).current.version == digest
    assert entry.model_digest == digest


def test_refusal_of_an_existing_object_stays_an_error():
    async def refuse_request(*_):
        raise StoreError("403 AccessDenied")

    platform = ToyPlatform()
    location = Location("toy", "models/run/spec.json")
    asyncio.run(platform.store.put(location, b"{}"))
    platform.store.get = refuse_request
    with pytest.raises(StoreError, match="403"):
        asyncio.run(Connection(platform).restricted_client.get(location))
