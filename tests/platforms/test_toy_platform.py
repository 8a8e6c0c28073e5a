"""A platform that the package does not know: a store in a dictionary, and workers as tasks."""

import asyncio
import time
import uuid
from types import SimpleNamespace

import pytest

import scatterfit
from scatterfit.config.platform import FunctionConfig, StoreConfig
from scatterfit.core.billing import Prices
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.fleet.invoker import Event
from scatterfit.platforms.interface import FleetReport
from scatterfit.service.connection import Connection
from scatterfit.service.events import handle_action
from scatterfit.storage.memory import MemoryStore
from scatterfit.worker.handler import LambdaRuntime
from scatterfit.worker.worker import run_worker
from tests.jobs import write_job

USD_PER_INVOCATION = 0.25


class ToyLauncher:
    def __init__(self, platform):
        self.launcher_id = uuid.uuid4().hex
        self.platform = platform

    def get_wall_time(self):
        return time.time()

    async def invoke(self, invocation):
        self.platform.start_task(serve_invocation(self.platform, invocation))

    invoke_and_watch = invoke


class ToyRuntime(ToyLauncher, LambdaRuntime):
    """Keeps the threads, kernels and rows of a real worker."""

    def __init__(self, platform, invocation, bridge):
        store = StoreConfig(buckets=platform.buckets, endpoint="http://127.0.0.1:1")
        event = Event(store=store, function=platform.function, invocation=invocation)
        context = SimpleNamespace(get_remaining_time_in_millis=lambda: 900_000)
        LambdaRuntime.__init__(self, event, context, bridge)
        ToyLauncher.__init__(self, platform)
        self.store = platform.store


async def serve_invocation(platform, invocation):
    with ThreadBridge() as bridge:
        runtime = ToyRuntime(platform, invocation, bridge)
        try:
            await run_worker(runtime, invocation)
        finally:
            runtime.stop_threads()


class ToyUploader:
    def __init__(self, client):
        self.client = client

    async def upload_object(self, location, size, read_range):
        await self.client.put(location, read_range(0, size))

    async def abort_upload(self, upload):
        raise AssertionError("no upload is incomplete")

    async def list_incomplete_uploads(self, bucket):
        return []


class ToyPlatform(scatterfit.Platform):
    buckets = ("toy",)
    function = FunctionConfig(memory_sizes_mb=(10_240,))
    prices = Prices(
        usd_per_put=0,
        usd_per_get=0,
        usd_per_gb_day=0,
        usd_per_gb_second=0,
        usd_per_invocation=USD_PER_INVOCATION,
    )

    def __init__(self):
        self.store = MemoryStore()
        self.tasks = []

    def start_task(self, coroutine):
        self.tasks.append(asyncio.create_task(coroutine))

    def create_store(self, run_id=None):
        return self.store

    def create_uploader(self, client):
        return ToyUploader(client)

    def create_launcher(self):
        return ToyLauncher(self)

    async def invoke_action(self, action, run_id, memory_mb, lifetime_seconds):
        self.start_task(handle_action(Connection(self), action))

    async def fetch_fleet_report(self, run_id):
        return FleetReport(sum(not task.done() for task in self.tasks), 0.0, 0.0, [])


@pytest.fixture
def job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return write_job(tmp_path, workers={"count": 2}, limits={"max_cost_usd": 100})


def test_toy_platform_trains_to_the_reference_digest(job, tmp_path):
    platform = ToyPlatform()
    result = scatterfit.train(job, tmp_path / "model", platform=platform)
    assert result.state == "succeeded"
    assert result.model_digest == scatterfit.train_reference(job).model_digest
    assert result.cost_usd.total == len(platform.tasks) * USD_PER_INVOCATION
    assert scatterfit.get_status(result.run_id, platform=platform).cost_usd == result.cost_usd
    scatterfit.write_report(result.run_id, tmp_path / "report.html", platform=platform)
    assert f"${result.cost_usd.total:.4f}" in (tmp_path / "report.html").read_text()
    assert not (tmp_path / ".scatterfit").exists()


def test_plan_uses_the_prices_of_the_platform(job):
    plan = scatterfit.plan(job, platform=ToyPlatform())
    assert plan.cost_usd.total == 2 * USD_PER_INVOCATION


def test_job_beyond_the_limits_of_the_platform_is_refused(tmp_path):
    job = write_job(tmp_path, workers={"memory_mb": 2048}, limits={"max_cost_usd": 100})
    with pytest.raises(scatterfit.InvalidJobError, match=r"not deployed: use one of \[10240\]"):
        scatterfit.train(job, platform=ToyPlatform())
