"""The write of a worker that is paused and then killed cannot reach the URL's next output."""

import asyncio
import itertools
import json
from contextlib import ExitStack, contextmanager
from random import Random

import pytest

import scatterfit
from scatterfit.config.platform import PlatformConfig
from scatterfit.errors import InvalidJobError, StoreError
from scatterfit.protocol.output_owner import create_output_file, reserve_output
from scatterfit.protocol.scoring import ScoringSpec, format_part_name, list_output
from scatterfit.service.api import finishing
from scatterfit.service.connection import Connection
from scatterfit.service.runs import score_output
from scatterfit.storage.interface import Location
from scatterfit.storage.multipart import Uploader
from tests import minio
from tests.minio import start_minio
from tests.service.serving.logs import generate_rows

CONTENT = memoryview(Random(0).randbytes(100_000)).cast("b")  # The format of an Arrow buffer.
PART_NAME = format_part_name("old", 0, 0)


@pytest.fixture(autouse=True)
def disable_hedges_and_timeouts(monkeypatch):
    """A paused process sends no second attempt."""
    monkeypatch.setattr("scatterfit.storage.hedging.MAX_HEDGE_BURST", 0)
    monkeypatch.setattr("scatterfit.storage.hedging.ATTEMPT_TIMEOUT_SECONDS", 600)


def describe_output(connection, name):
    bucket = connection.buckets[0]
    return ScoringSpec(
        model_digest="",
        output=f"s3://{bucket}/{name}",
        prefix=Location(bucket, f"{name}/"),
        shard_offsets=(),
        schema=b"",
        part_row_count=1,
    )


async def write_part_with_pause(platform, scoring, read_index, run_during_pause):
    """Pause after one response to a GET. A worker that is then killed deletes nothing."""
    connection = Connection(platform)
    client = connection.client
    await reserve_output(client, scoring, "old")
    get_object, indices = client.get_confirmed, itertools.count()

    async def get_and_pause(*arguments):
        content = await get_object(*arguments)
        if next(indices) == read_index:
            await run_during_pause()
        return content

    async def omit_deletion(locations):
        return True

    client.get_confirmed, client.delete = get_and_pause, omit_deletion
    await create_output_file(client, scoring, "old", PART_NAME, CONTENT, connection.buckets[0])


async def empty_output(client, scoring):
    await client.delete(map(scoring.locate_file, await list_output(client, scoring.prefix)))


@pytest.fixture(scope="module", params=["emulator", "minio"])
def store_platform(request, tmp_path_factory):
    if request.param == "emulator":
        yield request.getfixturevalue("platform")
        return
    with start_minio(tmp_path_factory.mktemp("minio"), ["scores"]) as (config, credentials):
        yield PlatformConfig(store=config, credentials=credentials)


@pytest.mark.parametrize("read_index", range(3))
def test_pause_after_any_check_of_the_owner_adds_no_part(store_platform, read_index):
    assert list_files_after_pause(store_platform, f"paused-{read_index}", read_index) == ["_RUN"]


OTHER_STORE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the markers are in the earlier run's store"
)


@pytest.mark.parametrize("store_index", [0, pytest.param(1, marks=OTHER_STORE)])
def test_upload_that_the_listing_omits_adds_no_part(platform, monkeypatch, store_index):
    """As after a restart of MinIO, an upload is listed only by its whole key."""

    async def list_by_key(uploader, bucket, key=""):
        uploads = await list_uploads(uploader, bucket)
        return [upload for upload in uploads if upload.location.key == key]

    list_uploads = Uploader.list_incomplete_uploads
    monkeypatch.setattr(Uploader, "list_incomplete_uploads", list_by_key)
    names = list_files_after_pause(platform, f"unlisted-{store_index}", 1, store_index=store_index)
    assert names == ["_RUN"]


def test_upload_from_before_a_restart_of_minio_adds_no_part(tmp_path, monkeypatch):
    credentials = minio.generate_credentials()
    monkeypatch.setattr(minio, "generate_credentials", lambda: credentials)
    run_minio = contextmanager(minio.run_minio)
    with minio.reserve_port("127.0.0.1") as port, ExitStack() as stack:
        address = f"127.0.0.1:{port}"
        config, _ = stack.enter_context(run_minio(tmp_path, ["scores"], address))

        def restart_minio():
            stack.close()
            stack.enter_context(run_minio(tmp_path, [], address))

        platform = PlatformConfig(store=config, credentials=credentials)
        assert list_files_after_pause(platform, "restarted", 1, restart_minio) == ["_RUN"]


def test_complete_output_leaves_no_upload_marker(platform, model_directory, monkeypatch):
    """The workers delete their markers, also if the client aborts nothing."""
    monkeypatch.setattr(finishing, "abort_part_uploads", lambda *_: asyncio.sleep(0))
    generate_rows(500).to_parquet("rows.parquet")
    connection = Connection(platform)
    scoring = describe_output(connection, "whole")
    scatterfit.score(model_directory, "rows.parquet", scoring.output, platform=platform)
    prefix = scoring.locate_upload_markers(connection.buckets[0])
    assert not asyncio.run(connection.client.list_objects(prefix))


def list_files_after_pause(
    store_platform, name, read_index, inject_fault=lambda: None, store_index=0
):
    """The store of the next run begins at the bucket `store_index`."""
    connection = Connection(store_platform)
    scoring = describe_output(connection, name)
    connection.buckets = connection.buckets[store_index:]

    async def replace_owner():
        inject_fault()
        await empty_output(connection.client, scoring)
        await score_output.acquire_output(connection, scoring, "new")

    async def write_and_list():
        try:
            await write_part_with_pause(store_platform, scoring, read_index, replace_owner)
        except InvalidJobError as error:
            assert "reserves it for run 'new'" in str(error)
        return await list_output(connection.client, scoring.prefix)

    return list(asyncio.run(write_and_list()))


def test_owner_repeats_an_upload_that_its_own_resume_aborts(store_platform):
    connection = Connection(store_platform)
    scoring = describe_output(connection, "resumed")

    async def write_and_read():
        def resume_run():
            return score_output.acquire_output(connection, scoring, "old")

        await write_part_with_pause(store_platform, scoring, 1, resume_run)
        return await connection.client.get(scoring.locate_file(PART_NAME))

    assert bytes(asyncio.run(write_and_read())) == bytes(CONTENT)


def test_request_of_a_dead_worker_adds_no_part_to_the_next_output(platform, model_directory):
    generate_rows(500).to_parquet("rows.parquet")
    connection = Connection(platform)
    client, scoring = connection.client, describe_output(connection, "next")
    arguments = model_directory, "rows.parquet", scoring.output

    async def score_again():
        await empty_output(client, scoring)
        await asyncio.to_thread(scatterfit.score, *arguments, platform=platform)

    with pytest.raises(InvalidJobError, match="must be empty"):
        asyncio.run(write_part_with_pause(platform, scoring, 1, score_again))
    index = json.loads(bytes(asyncio.run(client.get(scoring.locate_file("_SUCCESS")))))
    names = asyncio.run(list_output(client, scoring.prefix)).keys()
    assert (index["row_count"], names) == (500, {"_RUN", "_SUCCESS", *index["files"]})


def test_client_that_may_not_list_uploads_scores_with_a_note(
    platform, model_directory, monkeypatch, caplog
):
    async def refuse_listing(*_):
        raise StoreError("AccessDenied")

    monkeypatch.setattr(Uploader, "list_incomplete_uploads", refuse_listing)
    generate_rows(500).to_parquet("rows.parquet")
    output = describe_output(Connection(platform), "denied").output
    result = scatterfit.score(model_directory, "rows.parquet", output, platform=platform)
    assert (result.state, result.row_count) == ("succeeded", 500)
    assert "cannot be aborted: AccessDenied" in caplog.text
