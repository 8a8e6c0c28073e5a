"""A scoring run writes only to an output that it owns, and only within its own store."""

import asyncio
import itertools
import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.errors import InvalidJobError, StoreError
from scatterfit.service.connection import Connection
from scatterfit.service.runs.lifecycle import cancel_run
from scatterfit.storage.interface import Location
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.idle_runs import run_other_tasks
from tests.service.serving.logs import generate_rows

ROW_COUNT = 500
URL = "s3://outputs/scores"


@pytest.fixture
def platform():
    generate_rows(ROW_COUNT).to_parquet("rows.parquet")
    return ToyPlatform()


def start_and_cancel(platform, model_directory, output):
    """Return the id of a run whose workers have never started."""

    def interrupt_client(status):
        raise InterruptedError(status.run_id)

    with pytest.MonkeyPatch.context() as patch, pytest.raises(InterruptedError) as interruption:
        patch.setattr(platform, "start_task", lambda coroutine: coroutine.close())
        arguments = model_directory, "rows.parquet", output
        scatterfit.score(*arguments, platform=platform, on_progress=interrupt_client)
    return scatterfit.cancel(str(interruption.value), platform=platform).run_id


def read_bucket(platform, bucket):
    objects = platform.store.objects.items()
    return {location.key: data for location, (data, _) in objects if location.bucket == bucket}


def empty_output(platform):
    asyncio.run(platform.store.delete("outputs", list(read_bucket(platform, "outputs"))))


def record_worker_tasks(platform, monkeypatch):
    """Return a list to which each worker appends its task when it starts."""
    workers = []
    start_task = platform.start_task

    async def run_worker(coroutine):
        workers.append(asyncio.current_task())
        await coroutine

    monkeypatch.setattr(platform, "start_task", lambda coroutine: start_task(run_worker(coroutine)))
    return workers


def assert_whole_output(platform, run_id, bucket="outputs"):
    objects = {k: v for k, v in read_bucket(platform, bucket).items() if k.startswith("scores/")}
    index = json.loads(objects.pop("scores/_SUCCESS"))
    assert objects.pop("scores/_RUN").decode() == index["run_id"] == run_id
    assert sum(len(pq.read_table(pa.py_buffer(part))) for part in objects.values()) == ROW_COUNT


@pytest.mark.parametrize("has_owner", [True, False])
def test_resume_refuses_the_output_of_another_run(platform, model_directory, has_owner):
    run_id = start_and_cancel(platform, model_directory, URL)
    empty_output(platform)
    scatterfit.score(model_directory, "rows.parquet", URL, platform=platform)
    if not has_owner:
        del platform.store.objects[Location("outputs", "scores/_RUN")]
    expected = read_bucket(platform, "outputs")
    with pytest.raises(InvalidJobError, match="must be empty"):
        scatterfit.resume(run_id, platform=platform)
    assert read_bucket(platform, "outputs") == expected
    empty_output(platform)
    assert scatterfit.resume(run_id, platform=platform).state == "succeeded"
    assert_whole_output(platform, run_id)


def test_resume_reports_that_its_complete_output_was_replaced(
    platform, model_directory, monkeypatch
):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())
    first = scatterfit.score(model_directory, "rows.parquet", URL, platform=platform)
    empty_output(platform)
    scatterfit.score(model_directory, "rows.parquet", URL, platform=platform)
    with pytest.raises(InvalidJobError, match="no longer has all scores"):
        scatterfit.resume(first.run_id, platform=platform)


def test_run_that_loses_its_output_at_any_request_leaves_nothing_there(platform, model_directory):
    other = scatterfit.score(model_directory, "rows.parquet", URL, platform=platform)
    other_objects = {k: v for k, v in platform.store.objects.items() if k.bucket == "outputs"}

    def score_until_replaced(request_index):
        current = ToyPlatform()
        store, indices = current.store, itertools.count()

        def wrap_method(method):
            async def send_request(location, *arguments):
                if location.bucket == "outputs" and next(indices) == request_index:
                    kept = {k: v for k, v in store.objects.items() if k.bucket != "outputs"}
                    store.objects = kept | other_objects
                return await method(location, *arguments)

            return send_request

        for name in ("get", "head", "create", "list_objects"):
            setattr(store, name, wrap_method(getattr(store, name)))
        try:
            result = scatterfit.score(model_directory, "rows.parquet", URL, platform=current)
        except InvalidJobError:
            result = None
        return current, result, next(indices) > request_index

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())
        for request_index in itertools.count():
            current, result, is_replaced = score_until_replaced(request_index)
            if not is_replaced:
                break
            assert_whole_output(current, other.run_id)
            assert result is None or "must be empty" in result.reason
    assert_whole_output(current, result.run_id)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_late_index_does_not_mark_an_emptied_output_complete(
    platform, model_directory, monkeypatch, is_cancelled
):
    create_object = platform.store.create
    workers = record_worker_tasks(platform, monkeypatch)

    async def delay_index(location, data):
        if location.key == "scores/_SUCCESS":
            await platform.store.delete("outputs", list(read_bucket(platform, "outputs")))
        await create_object(location, data)
        if location.key == "scores/_SUCCESS" and is_cancelled:
            run_id = json.loads(data)["run_id"]
            run = await Connection(platform).open_run(run_id)
            await cancel_run(platform.create_launcher(), run)
            workers[0].cancel()

    monkeypatch.setattr(platform.store, "create", delay_index)
    result = scatterfit.score(model_directory, "rows.parquet", URL, platform=platform)
    assert result.state == ("cancelled" if is_cancelled else "stalled")
    assert read_bucket(platform, "outputs") == {}


def test_exiting_worker_removes_its_late_part_from_the_next_output(
    platform, model_directory, monkeypatch
):
    other = scatterfit.score(model_directory, "rows.parquet", URL, platform=platform)
    other_objects = {k: v for k, v in platform.store.objects.items() if k.bucket == "outputs"}
    empty_output(platform)
    create_object = platform.store.create
    workers = record_worker_tasks(platform, monkeypatch)

    async def delay_part(location, data):
        await create_object(location, data)
        if location.key.startswith("scores/part-"):
            run_id = read_bucket(platform, "outputs")["scores/_RUN"].decode()
            run = await Connection(platform).open_run(run_id)
            await cancel_run(platform.create_launcher(), run)
            platform.store.objects.update(other_objects)
            workers[0].cancel()
            await run_other_tasks(100)
            late_writes.append(asyncio.create_task(repeat_write(location, bytes(data))))

    async def repeat_write(location, data):
        while location in platform.store.objects:
            await asyncio.sleep(0)
        await create_object(location, data)

    late_writes = []
    monkeypatch.setattr(platform.store, "create", delay_part)
    scatterfit.score(model_directory, "rows.parquet", URL, platform=platform)
    assert_whole_output(platform, other.run_id)


def test_verify_reports_a_part_of_another_run_at_the_url(platform, model_directory):
    run_id = scatterfit.score(model_directory, "rows.parquet", URL, platform=platform).run_id
    for name in ("notes.txt", "part-0000-00000-other.parquet"):
        assert scatterfit.verify(run_id, platform=platform).is_valid
        asyncio.run(platform.store.put(Location("outputs", f"scores/{name}"), b"content"))
    assert "part-0000-00000-other" in scatterfit.verify(run_id, platform=platform).problems[0]
    empty_output(platform)
    scatterfit.score(model_directory, "rows.parquet", URL, platform=platform)
    assert scatterfit.verify(run_id, platform=platform).is_valid


def test_late_duplicate_of_a_delivered_file_is_no_damage(platform, model_directory, monkeypatch):
    async def record_write(location, data):
        if "/staged/" in location.key:
            writes.append((location, bytes(data)))
        await create_object(location, data)

    writes = []
    create_object = platform.store.create
    monkeypatch.setattr(platform.store, "create", record_write)
    run_id = scatterfit.score(model_directory, "rows.parquet", "scores", platform=platform).run_id
    assert len(writes) > 1
    for location, data in writes:
        asyncio.run(create_object(location, data))
        assert scatterfit.verify(run_id, platform=platform).is_valid
        del platform.store.objects[location]


def test_run_that_is_killed_at_any_write_of_its_output_resumes_to_a_whole_one(
    platform, model_directory
):
    def score_until_killed(write_index):
        current = ToyPlatform()
        create_object, indices = current.store.create, itertools.count()

        async def create_and_fail(location, data):
            await create_object(location, data)
            if location.bucket == "outputs" and next(indices) == write_index:
                raise StoreError("the process is killed")

        current.store.create = create_and_fail
        try:
            result = scatterfit.score(model_directory, "rows.parquet", URL, platform=current)
        except (InvalidJobError, StoreError):  # The submission has written only the owner.
            assert set(read_bucket(current, "outputs")) == {"scores/_RUN"}
            return True
        if is_killed := result.state != "succeeded":
            assert scatterfit.resume(result.run_id, platform=current).state == "succeeded"
        assert_whole_output(current, result.run_id)
        return is_killed

    assert len(list(itertools.takewhile(score_until_killed, itertools.count()))) >= 3


def copy_store(platform):
    """Return a platform on a copy of the bucket, and the original's objects."""
    copy = ToyPlatform()
    copy.buckets, copy.store = ("copy",), platform.store
    expected = dict(platform.store.objects)
    for location, (data, _) in expected.items():
        if location.bucket == "toy":
            asyncio.run(copy.store.put(Location("copy", location.key), data))
    return copy, expected


def get_original_objects(platform):
    return {key: value for key, value in platform.store.objects.items() if key.bucket != "copy"}


@pytest.mark.parametrize("stage", ["cancelled", "staged", "url in the store"])
def test_commands_on_a_copy_leave_the_original_unchanged(platform, model_directory, stage):
    is_url = stage == "url in the store"
    run_id = start_and_cancel(platform, model_directory, "s3://toy/scores" if is_url else "scores")
    if stage == "staged":
        with pytest.MonkeyPatch.context() as patch, pytest.raises(InvalidJobError, match="lost"):

            def refuse_write(*_):
                raise StoreError("lost")

            patch.setattr("scatterfit.service.runs.score_output._write_file", refuse_write)
            scatterfit.resume(run_id, platform=platform)
    copy, expected = copy_store(platform)
    result = scatterfit.resume(run_id, None if is_url else "scratch", platform=copy)
    assert result.state == "succeeded"
    assert scatterfit.verify(run_id, platform=copy).is_valid
    scatterfit.prune_all(platform=copy)
    assert get_original_objects(platform) == expected
    scatterfit.resume(run_id, platform=platform)
    if is_url:
        assert result.output == "s3://copy/scores"
        for bucket in ("copy", "toy"):
            assert_whole_output(platform, run_id, bucket)
    else:
        assert [len(pq.read_table(Path(name))) for name in ("scratch", "scores")] == [ROW_COUNT] * 2


def test_copy_refuses_an_output_outside_its_buckets(platform, model_directory):
    run_id = start_and_cancel(platform, model_directory, URL)
    copy, expected = copy_store(platform)
    with pytest.raises(InvalidJobError, match=r"outside store\.buckets"):
        scatterfit.resume(run_id, platform=copy)
    assert get_original_objects(platform) == expected
