"""Uploads of local files that are damaged, interrupted or pruned, on MinIO and on the emulator."""

import asyncio
import base64
import hashlib
import uuid
from random import Random

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials as BotoCredentials
from botocore.httpsession import URLLib3Session
from msgspec.structs import replace

import scatterfit
from scatterfit.config.job import load_job
from scatterfit.config.platform import FunctionConfig, PlatformConfig, StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.store import INSTANT_SETTINGS, start_store_server
from scatterfit.errors import StoreError
from scatterfit.planner.inputs import profile_inputs
from scatterfit.planner.prediction import predict_run
from scatterfit.platforms.selection import describe_environment
from scatterfit.service.connection import Connection
from scatterfit.service.maintenance import orphans
from scatterfit.service.maintenance.orphans import prune_orphans
from scatterfit.service.submission import uploads
from scatterfit.service.submission.defaults import resolve_job
from scatterfit.service.submission.inputs import inspect_inputs
from scatterfit.service.submission.preparation import prepare_spec
from scatterfit.storage import multipart
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from tests.jobs import write_job
from tests.minio import create_s3_client, start_minio
from tests.proxy import flip_bit, start_proxy
from tests.service.serving.logs import generate_rows

ID_SUFFIX = "-20240301-020000-0123abcd"
PART_SIZE = 5 << 20
DATA = Random(0).randbytes(2 * PART_SIZE + 1000)


@pytest.fixture(scope="module", params=["emulator", "minio"])
def server(request, tmp_path_factory):
    """Return an endpoint and its credentials."""
    directory = tmp_path_factory.mktemp(request.param)
    if request.param == "minio":
        with start_minio(directory) as (config, credentials):
            yield config.endpoint, credentials
    else:
        credentials = generate_credentials()
        with start_store_server(directory, credentials, INSTANT_SETTINGS) as emulator:
            yield emulator.endpoint, credentials


class Bucket:
    """A new bucket, which `connection` reaches through `proxy`."""

    def __init__(self, endpoint, credentials, proxy):
        self.name = uuid.uuid4().hex
        self.proxy = proxy
        self.boto = create_s3_client(endpoint, credentials)
        self.boto.create_bucket(Bucket=self.name)
        self.platform = PlatformConfig(
            store=StoreConfig(buckets=(self.name,), endpoint=proxy.endpoint),
            function=FunctionConfig(endpoint=proxy.endpoint),
            credentials=credentials,
        )
        self.connection = Connection(self.platform)

    def write_objects(self, *keys):
        for key in keys:
            self.boto.put_object(Bucket=self.name, Key=key, Body=b"x")

    def start_upload(self, key):
        self.boto.create_multipart_upload(Bucket=self.name, Key=key)

    def list_keys(self):
        """Return the keys of the objects and of the incomplete uploads."""
        objects = self.boto.list_objects_v2(Bucket=self.name).get("Contents", [])
        incomplete = self.boto.list_multipart_uploads(Bucket=self.name).get("Uploads", [])
        return sorted(item["Key"] for item in objects + incomplete)


@pytest.fixture
def bucket(server, monkeypatch):
    monkeypatch.setattr(multipart, "MIN_PART_BYTES", PART_SIZE)
    for module in (uploads, orphans):
        monkeypatch.setattr(module, "HEARTBEAT_INTERVAL_SECONDS", 0.02)
    with start_proxy(server[0]) as proxy:
        bucket = Bucket(*server, proxy)
        yield bucket
    # Without a prefix, MinIO lists the incomplete uploads of all buckets.
    for upload in bucket.boto.list_multipart_uploads(Bucket=bucket.name).get("Uploads", []):
        bucket.boto.abort_multipart_upload(
            Bucket=bucket.name, Key=upload["Key"], UploadId=upload["UploadId"]
        )


def upload_data(bucket):
    """Upload `DATA` with a retry timeout that has expired at the first error, and read it."""
    bucket.connection.client.retry_timeout_seconds = 0
    uploader = bucket.connection.platform.create_uploader(bucket.connection.client)
    location = Location(bucket.name, "log")
    asyncio.run(uploader.upload_object(location, len(DATA), lambda start, end: DATA[start:end]))
    return bucket.boto.get_object(Bucket=bucket.name, Key="log")["Body"].read()


def test_only_an_altered_or_interrupted_part_is_sent_again(bucket):
    faults = [flip_bit, lambda body: None, flip_bit]

    def alter_request(request, body):
        return faults.pop()(body) if "partNumber=2" in request.target and faults else body

    bucket.proxy.alter_request = alter_request
    assert upload_data(bucket) == DATA
    targets = [request.target for request in bucket.proxy.requests]
    assert [sum(f"partNumber={n}" in target for target in targets) for n in (1, 2, 3)] == [1, 4, 1]


def test_upload_survives_a_lost_response_to_its_completion(bucket):
    def drop_first_completion(request, body):
        if b"<CompleteMultipartUploadResult" not in body or lost_requests:
            return body
        lost_requests.append(request)
        return None

    lost_requests = []
    bucket.proxy.alter_response = drop_first_completion
    assert upload_data(bucket) == DATA
    assert lost_requests


def test_replacement_survives_a_lost_response_and_another_writer(bucket):
    def overwrite_after_first_completion(request, body):
        if b"<CompleteMultipartUploadResult" not in body or lost_requests:
            return body
        lost_requests.append(request)
        bucket.boto.put_object(Bucket=bucket.name, Key="model.json", Body=b"other")
        return None

    async def replace_object():
        uploader = bucket.connection.platform.create_uploader(bucket.connection.client)
        await uploader.replace_object(Location(bucket.name, "model.json"), 3, lambda *_: b"own")

    lost_requests = []
    bucket.proxy.alter_response = overwrite_after_first_completion
    asyncio.run(replace_object())
    assert lost_requests
    assert bucket.boto.get_object(Bucket=bucket.name, Key="model.json")["Body"].read() == b"own"


def test_aborted_upload_is_an_error_although_the_key_has_an_older_object(bucket):
    def abort_before_completion(request, body):
        if b"<CompleteMultipartUpload" in body:
            for upload in bucket.boto.list_multipart_uploads(Bucket=bucket.name)["Uploads"]:
                options = {"Key": upload["Key"], "UploadId": upload["UploadId"]}
                bucket.boto.abort_multipart_upload(Bucket=bucket.name, **options)
        return body

    bucket.boto.put_object(Bucket=bucket.name, Key="log", Body=flip_bit(DATA, len(DATA) - 1))
    bucket.proxy.alter_request = abort_before_completion
    with pytest.raises(StoreError, match="was aborted"):
        upload_data(bucket)


def test_prune_all_deletes_what_a_killed_submission_left(bucket):
    bucket.write_objects(
        *(f"runs/killed{ID_SUFFIX}/inputs/{name}" for name in ("lease", "train-0"))
    )
    bucket.start_upload(f"runs/killed{ID_SUFFIX}/inputs/train-1")
    bucket.write_objects(
        f"runs/started{ID_SUFFIX}/spec.json", f"runs/started{ID_SUFFIX}/inputs/lease"
    )
    bucket.start_upload(f"runs/started{ID_SUFFIX}/inputs/train-0")
    bucket.start_upload("logs/unrelated")
    results = scatterfit.prune_all(platform=bucket.platform)
    assert [(result.run_id, result.deleted_bytes) for result in results] == [
        (f"killed{ID_SUFFIX}", 2)
    ]
    expected = [
        "logs/unrelated",
        f"runs/started{ID_SUFFIX}/inputs/lease",
        f"runs/started{ID_SUFFIX}/spec.json",
    ]
    assert bucket.list_keys() == expected


def test_prune_all_ignores_the_other_objects_of_a_bucket(bucket, monkeypatch):
    monkeypatch.setattr(orphans, "UNLEASED_TIMEOUT_SECONDS", -60)
    keys = ["index/catalog.json", "index/products/part-0", "runs/march/inputs/log.csv"]
    bucket.write_objects(*keys)
    assert scatterfit.prune_all(platform=bucket.platform) == []
    assert bucket.list_keys() == keys


def test_submission_without_a_revocable_lease_is_pruned_after_a_day(bucket, monkeypatch):
    bucket.write_objects(
        f"runs/a{ID_SUFFIX}/inputs/lease",
        f"runs/a{ID_SUFFIX}/inputs/complete",
        f"runs/b{ID_SUFFIX}/inputs/train-0",
    )
    bucket.start_upload(f"runs/c{ID_SUFFIX}/inputs/train-0")
    keys = bucket.list_keys()
    assert asyncio.run(prune_orphans(bucket.connection)) == []
    assert bucket.list_keys() == keys
    monkeypatch.setattr(orphans, "UNLEASED_TIMEOUT_SECONDS", -60)
    assert len(asyncio.run(prune_orphans(bucket.connection))) == 3
    assert bucket.list_keys() == []


def test_submission_that_ends_after_its_spec_is_pruned_or_listed(bucket, monkeypatch):
    records = ("spec.json", "backups/run", "manifests/0000.json")
    bucket.write_objects(
        *(f"runs/a{ID_SUFFIX}/{key}" for key in ("inputs/train-0", *records)), f"index/a{ID_SUFFIX}"
    )
    kept_keys = [
        f"runs/b{ID_SUFFIX}/control/0000.json",
        f"runs/b{ID_SUFFIX}/inputs/train-0",
        f"runs/scheduled{ID_SUFFIX}/spec.json",
    ]
    bucket.write_objects(*kept_keys)
    assert asyncio.run(prune_orphans(bucket.connection)) == []
    monkeypatch.setattr(orphans, "UNLEASED_TIMEOUT_SECONDS", -60)
    assert [result.run_id for result in asyncio.run(prune_orphans(bucket.connection))] == [
        f"a{ID_SUFFIX}"
    ]
    assert bucket.list_keys() == [f"index/b{ID_SUFFIX}", *kept_keys]


@pytest.mark.parametrize("other_keys", [(), ("inputs/train-0",), ("inputs/train-0", "spec.json")])
def test_submission_that_ends_after_its_chain_record_is_pruned(bucket, monkeypatch, other_keys):
    keys = ("chain.json", "backups/chain", *other_keys)
    bucket.write_objects(*(f"runs/a{ID_SUFFIX}/{key}" for key in keys))
    assert asyncio.run(prune_orphans(bucket.connection)) == []
    monkeypatch.setattr(orphans, "UNLEASED_TIMEOUT_SECONDS", -60)
    asyncio.run(prune_orphans(bucket.connection))
    assert bucket.list_keys() == []


def test_prune_keeps_a_run_whose_records_are_unlisted(bucket, monkeypatch):
    async def list_inputs(client, prefix, list_objects=StoreClient.list_objects):
        return [info for info in await list_objects(client, prefix) if ".json" not in info.key]

    names = ("control/0000.json", "inputs/train-0", "spec.json")
    keys = [f"index/a{ID_SUFFIX}", *(f"runs/a{ID_SUFFIX}/{name}" for name in names)]
    bucket.write_objects(*keys)
    with monkeypatch.context() as patch:
        patch.setattr(orphans, "UNLEASED_TIMEOUT_SECONDS", -60)
        patch.setattr(StoreClient, "list_objects", list_inputs)
        asyncio.run(prune_orphans(bucket.connection))
    assert bucket.list_keys() == keys


@pytest.mark.parametrize("is_suspended", [False, True])
def test_submission_in_progress_survives_prune(tmp_path, bucket, monkeypatch, is_suspended):
    if is_suspended:
        monkeypatch.setattr(uploads, "HEARTBEAT_INTERVAL_SECONDS", 3600)
    else:
        monkeypatch.setattr(orphans, "MISSED_HEARTBEAT_COUNT", 3000)
    pruned = []

    def prune_during_first_upload(request, body):
        if request.method == "PUT" and "holdout" in request.target and not pruned:
            pruned.append(None)
            pruned[0] = asyncio.run(prune_orphans(Connection(bucket.platform)))
        return body

    bucket.proxy.alter_request = prune_during_first_upload
    spec = asyncio.run(prepare_spec(bucket.connection, load_job(write_job(tmp_path, 200))))
    assert len(pruned[0]) == is_suspended
    keys = bucket.list_keys()
    assert all(key.startswith(f"runs/{spec.run_id}/") for key in keys)
    assert {f"runs/{spec.run_id}/inputs/{name}-0" for name in ("train", "holdout")} <= set(keys)


@pytest.mark.parametrize("server", ["minio"], indirect=True)
def test_altered_listing_drops_no_file(tmp_path, bucket):
    job = load_job(write_job(tmp_path, 200, data={"train": f"s3://{bucket.name}/logs/*.tsv"}))
    for name in ("a", "b"):
        bucket.boto.upload_file(tmp_path / "train.tsv", bucket.name, f"logs/{name}.tsv")

    def alter_first_listing(request, body):
        is_first = "list-type" in request.target and bucket.proxy.requests.count(request) == 1
        return flip_bit(body, body.index(b"b.tsv") + 4) if is_first else body

    bucket.proxy.alter_response = alter_first_listing
    inputs = asyncio.run(inspect_inputs(job, bucket.connection.client))
    assert len(inputs.train.files) == 2


@pytest.mark.parametrize(
    ("server", "has_emulated_store"), [("emulator", True), ("minio", False)], indirect=["server"]
)
def test_plan_counts_confirming_reads(tmp_path, bucket, has_emulated_store):
    job = load_job(write_job(tmp_path, 200, data={"train": f"s3://{bucket.name}/train.tsv"}))
    bucket.boto.upload_file(tmp_path / "train.tsv", bucket.name, "train.tsv")
    platform = replace(bucket.platform, has_emulated_store=has_emulated_store)
    environment = describe_environment(platform, job.emulator)
    client = bucket.connection.client
    inputs = asyncio.run(inspect_inputs(job, client))
    job, profile = resolve_job(job, inputs, client, environment)
    expected_count = 1 if has_emulated_store else 2
    assert profile.train.download_count == profile.holdout.download_count == expected_count
    unconfirmed = predict_run(job, profile_inputs(inputs), environment)
    extra_count = predict_run(job, profile, environment).usage.requests.get
    extra_count -= unconfirmed.usage.requests.get
    assert (extra_count > 0) == (not has_emulated_store)


def test_late_request_of_an_export_does_not_replace_a_later_export(bucket):
    def record_write(request, body):
        if request.method in ("PUT", "POST", "DELETE"):
            writes.append((request, body))
        return body

    def export_model(seed):
        job = {"data": {"train": generate_rows(500, seed), "categorical": ["ad"]}}
        job |= {"model": {"parameter_count": 5000}, "training": {"tune": False}}
        return scatterfit.train_reference(job, url, platform=bucket.platform).model_digest

    url = f"s3://{bucket.name}/model"
    writes = []
    bucket.proxy.alter_request = record_write
    export_model(0)
    bucket.proxy.alter_request = lambda request, body: body
    digest = export_model(1)
    assert writes
    for request, body in writes:
        headers = {}
        if "?delete" in request.target:
            headers["Content-MD5"] = base64.b64encode(hashlib.md5(body).digest()).decode()
        signed = AWSRequest(request.method, bucket.proxy.endpoint + request.target, headers, body)
        keys = bucket.platform.credentials
        identity = BotoCredentials(keys.access_key_id, keys.secret_access_key)
        S3SigV4Auth(identity, "s3", "us-east-1").add_auth(signed)
        assert URLLib3Session().send(signed.prepare()).status_code in (200, 404)
    model = scatterfit.load_model(url, platform=bucket.platform)
    assert model.description.model_digest == digest
    stored = create_s3_client(bucket.proxy.endpoint, keys).get_object(
        Bucket=bucket.name, Key="model/model.json"
    )
    assert digest.encode() in stored["Body"].read()
