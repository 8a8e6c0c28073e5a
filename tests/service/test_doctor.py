"""`doctor` names the cause and the remedy of each defect of a platform."""

import sys

import msgspec
import pytest

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import FunctionConfig
from scatterfit.core.concurrency import run_coroutine
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import StoreError
from scatterfit.planner.environment import Environment
from scatterfit.planner.measurements import MEASUREMENTS_KEY, apply_stored_measurements
from scatterfit.service.api.diagnosis import doctor
from scatterfit.service.connection import Connection
from scatterfit.service.events import handle_action
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.jobs import run_command, write_job

SCHEDULE = {"schedule": {"time": "02:00"}}


class RestrictedStore(MemoryStore):
    denied_bucket = None
    ignores_conditions = False

    def _find_object(self, location):
        self.check_access(location)
        return super()._find_object(location)

    async def list_objects(self, prefix):
        self.check_access(prefix)
        return await super().list_objects(prefix)

    async def create(self, location, data):
        await (self.put if self.ignores_conditions else super().create)(location, data)

    def check_access(self, location):
        if location.bucket == self.denied_bucket:
            raise StoreError("403 AccessDenied")


class InProcessPlatform(scatterfit.Platform):
    """Its function may not access the bucket `private`, unlike the client."""

    buckets = ("first", "second")
    create_uploader = create_launcher = invoke_action = None

    def __init__(self, *urls):
        self.store = RestrictedStore()
        for url in urls:
            run_coroutine(self.store.put(Location(*url.split("/", 1)), b"data"))

    def create_store(self, run_id=None):
        return self.store

    async def call_action(self, action, memory_mb, lifetime_seconds):
        self.store.denied_bucket = "private"
        action = msgspec.json.decode(msgspec.json.encode(action), type=type(action))
        return await handle_action(Connection(self), action)


@pytest.fixture(autouse=True)
def shorten_downloads(monkeypatch):
    monkeypatch.setattr("scatterfit.service.doctor.speed.TIMED_SECONDS", 0)


def find_failure(platform, train, **tables):
    diagnosis = doctor({"data": {"train": train}, **tables}, platform=platform)
    assert not diagnosis.is_healthy
    (failure,) = (check for check in diagnosis.checks if check.state == "failed")
    return failure


@pytest.mark.parametrize("tables", [{}, SCHEDULE])
def test_healthy_platform_keeps_only_the_measurements(tables):
    platform = InProcessPlatform("logs/day/part")
    diagnosis = doctor({"data": {"train": "s3://logs/day"}, **tables}, platform=platform)
    assert diagnosis.is_healthy
    assert ("logs", "ok") in {(check.name, check.state) for check in diagnosis.checks}
    assert {location.key for location in platform.store.objects} == {"day/part", MEASUREMENTS_KEY}


@pytest.mark.parametrize("tables", [{}, SCHEDULE])
def test_logs_that_only_the_client_may_read(tables):
    failure = find_failure(InProcessPlatform("private/day/part"), "s3://private/day", **tables)
    assert "s3://private/day" in failure.detail
    assert "--logs" in failure.remedy


def test_logs_of_a_schedule_may_still_arrive():
    job = {"data": {"train": "s3://logs/{date}"}, **SCHEDULE}
    assert doctor(job, platform=InProcessPlatform()).is_healthy
    assert "no input file" in find_failure(InProcessPlatform(), "s3://logs/day").detail


def test_image_without_pytorch(monkeypatch):
    monkeypatch.setitem(sys.modules, "torch", None)
    failure = find_failure(InProcessPlatform("logs/part"), "s3://logs/part", model={"type": "dcn"})
    assert "EXTRAS=torch" in failure.remedy


@pytest.mark.parametrize(
    ("source", "cause"),
    [
        (None, "doctor_model"),
        ("import uninstalled_layers\nbuild_model = print", "uninstalled_layers"),
        ("other_function = print", "build_model"),
        ("build_model = print", None),
    ],
)
def test_function_imports_the_builder(source, cause, tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.service.doctor.function_checks.PYTORCH_TYPES", ())
    monkeypatch.setattr("scatterfit.models.families.pytorch.user_code._imported_paths", set())
    if source:
        (tmp_path / "doctor_model.py").write_text(source)
    model = {"type": "torch", "builder": "doctor_model:build_model"}
    model["import_directory"] = str(tmp_path)
    platform = InProcessPlatform("logs/part")
    if cause:
        assert cause in find_failure(platform, "s3://logs/part", model=model).detail
    else:
        job = {"data": {"train": "s3://logs/part"}, "model": model}
        assert doctor(job, platform=platform).is_healthy


def test_image_without_the_extra_of_a_table_format(monkeypatch):
    monkeypatch.setitem(sys.modules, "scatterfit.data.sources.delta", None)
    monkeypatch.delattr("scatterfit.data.sources.delta", raising=False)
    platform = InProcessPlatform("logs/table/part", f"logs/table/_delta_log/{0:020}.json")
    failure = find_failure(platform, "s3://logs/table", **SCHEDULE)
    assert "scatterfit[delta]" in failure.detail
    assert "EXTRAS" in failure.remedy


def test_store_that_ignores_write_conditions():
    platform = InProcessPlatform("logs/part")
    platform.store.ignores_conditions = True
    assert "If-None-Match" in find_failure(platform, "s3://logs/part").remedy


def test_function_with_other_kernels(monkeypatch):
    monkeypatch.setattr("scatterfit.service.doctor.client_checks.list_versions", dict)
    assert "--image" in find_failure(InProcessPlatform("logs/part"), "s3://logs/part").remedy


def test_memory_size_that_is_not_deployed():
    platform = InProcessPlatform("logs/part")
    platform.function = FunctionConfig(memory_sizes_mb=(1024,))
    failure = find_failure(platform, "s3://logs/part", workers={"memory_mb": 2048})
    assert "--memory-mb 2048" in failure.detail


def test_corrupt_measurements_keep_the_assumptions():
    client = Connection(InProcessPlatform(f"first/{MEASUREMENTS_KEY}")).client
    assert run_coroutine(apply_stored_measurements(client, "first", Environment())) == Environment()


def test_image_whose_handler_does_not_import(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys\nif 'AWS_LAMBDA_RUNTIME_API' in os.environ: sys.modules['xxhash'] = None"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    output = run_command(tmp_path, "doctor", exit_status=1).stdout
    assert "xxhash" in output
    assert "Dockerfile" in output


def test_small_quota_is_named_and_changes_only_the_workers(tmp_path):
    job = write_job(tmp_path, training={"shard_count": 12})
    with open_local_emulator(tmp_path / "emulator", EmulatorConfig(concurrency_quota=10)) as config:
        assumed = scatterfit.plan(job, platform=config)
        diagnosis = doctor(job, platform=config)
        measured = scatterfit.plan(job, platform=config)
    (check,) = (check for check in diagnosis.checks if check.name == "concurrency quota")
    assert diagnosis.is_healthy
    assert "only 10" in check.detail
    assert "Service Quotas" in check.remedy
    assert measured.worker_count <= 10 < assumed.worker_count
    assert (measured.shard_count, measured.round_count) == (12, assumed.round_count)
    assert any("a quota of 10" in note for note in measured.notes)
