"""Exports to one destination that are paused or killed at every request."""

import asyncio
import itertools
import shutil
import threading
from contextlib import suppress
from pathlib import Path

import pytest
from safetensors import safe_open

import scatterfit
from scatterfit.core.directory_locks import lock_directory
from scatterfit.errors import StoreError, StoreUnavailableError
from scatterfit.models.serving import replacement
from scatterfit.models.serving.export_files import check_replaced_file
from scatterfit.service import export_upload
from scatterfit.service.connection import Connection
from scatterfit.service.export_upload import ExportUpload
from scatterfit.service.outputs import check_store_output
from scatterfit.storage.memory import MemoryStore
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.serving.logs import export_model, force_table_shards

URL = ("toy", "served")
MODEL_NAMES = ("large-0", "large-1", "small-0", "small-1")


@pytest.fixture(scope="module")
def exports(tmp_path_factory):
    """Return the directory of each model."""
    root = tmp_path_factory.mktemp("exports")
    for name in MODEL_NAMES:
        with pytest.MonkeyPatch.context() as monkeypatch:
            if name.startswith("large"):
                force_table_shards(monkeypatch)
            export_model(root / name, model={"parameter_count": 5000}, seed=int(name[-1]))
    return {name: root / name for name in MODEL_NAMES}


@pytest.fixture(autouse=True)
def _skip_delays(monkeypatch):
    monkeypatch.setattr(export_upload, "DELETION_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())


class Exporter:
    """An upload that advances by a given number of requests, which are never hedged."""

    def __init__(self, store, directory):
        platform = ToyPlatform()
        platform.store = store
        connection = Connection(platform)
        self._client, connection.client = connection.client, self
        self._remaining_count = 0
        self._is_paused, self._is_released = asyncio.Event(), asyncio.Event()
        self.task = asyncio.create_task(ExportUpload(connection, directory, URL).replace_export())
        self.task.add_done_callback(lambda _: self._is_paused.set())

    def __getattr__(self, name):
        async def send_request(*arguments, **options):
            if not self._remaining_count:
                self._is_released.clear()
                self._is_paused.set()
                await self._is_released.wait()
            self._remaining_count -= 1
            return await getattr(self._client, name)(*arguments, **options)

        return send_request

    async def send_requests(self, count=10**6):
        """Return whether the upload has ended."""
        await self._is_paused.wait()
        if count and not self.task.done():
            self._remaining_count = count
            self._is_paused.clear()
            self._is_released.set()
            await self._is_paused.wait()
        return self.task.done()

    def has_succeeded(self):
        with suppress(StoreError):
            return self.task.result() is None
        assert "another export is deleting" in str(self.task.exception())
        return False


class Destination:
    def __init__(self, exports):
        self.time = 0.0
        self.store = MemoryStore(lambda: self.time)
        self._exports = exports
        self.files = {
            name: {path.name: path.read_bytes() for path in directory.iterdir()}
            for name, directory in exports.items()
        }

    def start_export(self, name):
        return Exporter(self.store, self._exports[name])

    async def reset_export(self, name):
        self.store.objects.clear()
        await self.start_export(name).send_requests()

    def read_files(self):
        objects = self.store.objects.items()
        return {location.key.removeprefix("served/"): data for location, (data, _) in objects}

    def find_whole_model(self, has_description=False):
        stored = self.read_files()
        names = (
            name
            for name, files in self.files.items()
            if all(
                stored.get(file_name) == content
                for file_name, content in files.items()
                if has_description or file_name != "model.json"
            )
        )
        return next(names, None)


@pytest.mark.parametrize(
    "names",
    [
        ("large-0", "large-0", "large-1"),
        ("large-0", "large-1", "large-0"),
        ("large-0", "large-1", "large-1"),
        ("large-0", "small-0", "large-0"),
        ("small-0", "large-0", "large-1"),
        ("large-0", "small-0", "small-1"),
    ],
    ids=" ".join,
)
def test_url_keeps_a_whole_model_while_two_exports_alternate(exports, names):
    destination = Destination(exports)

    async def interleave_exports(first_count, second_count):
        await destination.reset_export(names[0])
        first, second = map(destination.start_export, names[1:])
        has_ended = []
        for exporter, count in [
            (first, first_count),
            (second, second_count),
            (first, 10**6),
            (second, 10**6),
        ]:
            has_ended.append(await exporter.send_requests(count))
            assert destination.find_whole_model(), (first_count, second_count)
        successes = itertools.compress(names[1:], [first.has_succeeded(), second.has_succeeded()])
        assert destination.find_whole_model(has_description=True) in list(successes)
        assert not any(name.startswith(".") for name in destination.read_files())
        return has_ended

    async def enumerate_interleavings():
        for first_count in itertools.count():
            for second_count in itertools.count():
                has_ended = await interleave_exports(first_count, second_count)
                if has_ended[1]:
                    break
            if has_ended[0]:
                return

    asyncio.run(enumerate_interleavings())


@pytest.mark.parametrize("killed_name", ["large-1", "small-0"])
def test_export_after_a_killed_one_is_whole_and_deletes_its_files(exports, killed_name):
    destination = Destination(exports)

    async def kill_at_each_request():
        for count in itertools.count():
            await destination.reset_export("large-0")
            killed = destination.start_export(killed_name)
            has_ended = await killed.send_requests(count)
            killed.task.cancel()
            name = destination.find_whole_model()
            expected = destination.files[name]["model.json"]
            description = destination.read_files()["model.json"]
            assert description in (expected, b'{"scatterfit_format_version": null}')
            check_replaced_file("served", "model.json", description)
            await destination.start_export("small-1").send_requests()
            assert destination.find_whole_model(has_description=True) == "small-1"
            destination.time += export_upload.MARKER_LIFETIME_SECONDS + 1
            await destination.start_export("large-0").send_requests()
            assert destination.read_files() == destination.files["large-0"]
            if has_ended:
                return

    asyncio.run(kill_at_each_request())


def test_export_whose_marker_has_expired_is_not_committed(exports):
    destination = Destination(exports)

    async def pause_for_a_day():
        await destination.reset_export("large-0")
        paused = destination.start_export("large-1")
        while (
            not destination.read_files().keys()
            & destination.files["large-1"].keys() - destination.files["large-0"].keys()
        ):
            await paused.send_requests(1)
        destination.time += export_upload.MARKER_LIFETIME_SECONDS + 1
        await destination.start_export("small-0").send_requests()
        await paused.send_requests()
        with pytest.raises(StoreError, match="expired"):
            paused.task.result()
        assert destination.find_whole_model(has_description=True) == "small-0"

    asyncio.run(pause_for_a_day())


def test_delayed_deletion_of_an_earlier_export_keeps_the_description(exports, monkeypatch):
    destination = Destination(exports)
    delete_keys = destination.store.delete
    deletions = []

    async def record_deletion(*arguments):
        deletions.append(arguments)
        await delete_keys(*arguments)

    async def deliver_deletions_late():
        with monkeypatch.context() as patch:
            patch.setattr(destination.store, "delete", record_deletion)
            await destination.start_export("small-0").send_requests()
        await destination.start_export("small-1").send_requests()
        for arguments in deletions:  # Attempts that timed out arrive after their retries.
            await delete_keys(*arguments)

    asyncio.run(deliver_deletions_late())
    assert destination.find_whole_model(has_description=True) == "small-1"


def test_delayed_deletion_of_table_files_spares_a_later_export_of_their_model(exports, monkeypatch):
    destination = Destination(exports)
    delete_keys = destination.store.delete
    delayed = []

    async def delay_first_deletion(bucket, keys):
        if not delayed and keys[0].endswith(".safetensors"):
            delayed.append((bucket, keys))
            raise StoreUnavailableError("the connection was reset")
        await delete_keys(bucket, keys)

    async def export_earlier_model_again():
        await destination.reset_export("large-0")
        monkeypatch.setattr(destination.store, "delete", delay_first_deletion)
        await destination.start_export("large-1").send_requests()
        await (exporter := destination.start_export("large-0")).send_requests()
        await delete_keys(*delayed[0])
        return "large-0" if exporter.has_succeeded() else "large-1"

    expected = asyncio.run(export_earlier_model_again())
    assert destination.find_whole_model(has_description=True) == expected


def test_export_deletes_the_write_probe_of_a_killed_one(monkeypatch):
    async def kill_process(*_):
        raise SystemError

    platform = ToyPlatform()
    with monkeypatch.context() as patch, pytest.raises(SystemError):
        patch.setattr(platform.store, "delete", kill_process)
        asyncio.run(check_store_output(Connection(platform), "s3://toy/served"))
    assert platform.store.objects
    asyncio.run(check_store_output(Connection(platform), "s3://toy/served"))
    assert not platform.store.objects


def test_export_to_a_directory_excludes_another_between_its_renames(exports, monkeypatch):
    def write_export(name):
        with replacement.open_export_writer("model") as writer:
            files = (exports[name] / file for file in ("model.safetensors", "model.json"))
            writer.commit_export(*map(Path.read_bytes, files), ())

    def replace_and_start_rival(path, target):
        replace_path(path, target)
        if rival.ident is None:
            rival.start()
            rival.join(0.5)

    rival = threading.Thread(target=write_export, args=["small-1"])
    replace_path = Path.replace
    monkeypatch.setattr(Path, "replace", replace_and_start_rival)
    write_export("small-0")
    rival.join()
    with safe_open("model/model.safetensors", framework="numpy") as content:
        assert Path("model/model.json").read_text() == content.metadata()["scatterfit"]


def test_export_to_a_directory_deletes_the_temporary_files_of_a_killed_one(exports):
    shutil.copytree(exports["small-0"], "model")
    Path(f"model/.model.safetensors.{'0' * 32}.tmp").touch()
    export_model("model", model={"parameter_count": 5000})
    assert {path.name for path in Path("model").iterdir()} == {"model.json", "model.safetensors"}
    assert scatterfit.load_model("model").description.model_digest


def test_export_does_not_wait_for_the_callers_lock_on_its_directory():
    def write_export():
        with replacement.open_export_writer(directory) as writer:
            writer.commit_export(b"tensors", b"{}", ())

    (directory := Path("model").absolute()).mkdir()
    with lock_directory(directory):
        (thread := threading.Thread(target=write_export)).start()
        thread.join(60)
        assert not thread.is_alive()
    assert {path.name for path in directory.iterdir()} == {"model.json", "model.safetensors"}
