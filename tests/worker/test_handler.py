"""What an invocation leaves behind in a warm process."""

import asyncio
import itertools
import subprocess
import sys
import threading
import time
import weakref
from concurrent.futures import CancelledError
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest
import uvloop

from scatterfit.protocol import base_version as warm_start
from scatterfit.worker import allocator, handler


class SlowVersion:
    def __init__(self):
        self.has_reader = asyncio.Event()

    async def read_section(self, slice_index, section_index):
        self.has_reader.set()
        await asyncio.sleep(600)


def test_an_exit_during_a_warm_start_leaves_no_thread_with_a_replica(monkeypatch):
    version = SlowVersion()
    threads = []
    job = Mock(warm_start_run="base", training=Mock(shard_count=300))
    spec = SimpleNamespace(job=job, round_count=1, scoring=None)
    run = SimpleNamespace(client=None, get_inputs=MagicMock(), spec=spec, topology=Mock())
    run.get_inputs().train.summary.count_resliced_shards.return_value = 0

    async def exit_during_load(runtime, *_):
        model = await runtime.load_model(run, Mock())
        threads.append(threading.Thread(target=lambda: create_replica(model), daemon=True))
        threads[0].start()
        await version.has_reader.wait()
        return Mock()

    def create_replica(model):
        with suppress(CancelledError):
            model.create_replica()

    monkeypatch.setattr(handler, "S3Store", Mock())
    monkeypatch.setattr(handler, "run_worker", exit_during_load)
    monkeypatch.setattr(handler, "_create_model", Mock())
    monkeypatch.setattr(handler.LambdaRuntime, "start_imports", Mock())
    monkeypatch.setattr(warm_start, "open_model", AsyncMock(return_value=run))
    monkeypatch.setattr(warm_start, "read_model", lambda model, read, _: read(model))
    monkeypatch.setattr(warm_start, "open_version", AsyncMock(return_value=version))
    uvloop.run(handler.serve_event(Mock(invocation=Mock(is_warm_up=False)), context=None))
    threads[0].join(timeout=30)
    assert not threads[0].is_alive()


def test_a_warm_process_waits_for_an_abandoned_merge_and_frees_its_replica(monkeypatch):
    references = []

    async def exit_during_merge(runtime, *_):
        replica = Mock()
        has_started = threading.Event()
        replica.cycle = replica
        references.append(weakref.ref(replica))

        def merge_slice():
            has_started.set()
            time.sleep(0.3)
            replica.apply_delta()

        merge = asyncio.create_task(runtime.run_blocking(merge_slice))
        await asyncio.to_thread(has_started.wait)
        merge.cancel()
        return Mock()

    monkeypatch.setattr(handler, "S3Store", Mock())
    monkeypatch.setattr(handler, "run_worker", exit_during_merge)
    monkeypatch.setattr(handler.LambdaRuntime, "start_imports", Mock())
    monkeypatch.setattr(allocator, "THREAD_TIMEOUT_SECONDS", 60)
    uvloop.run(handler.serve_event(Mock(), context=None))
    allocator.release_previous_invocation()
    assert references[0]() is None


def test_only_a_warm_process_releases_an_invocation(monkeypatch):
    release = Mock()
    monkeypatch.setattr(handler, "release_previous_invocation", release)
    monkeypatch.setattr(handler, "_invocation_indices", itertools.count())
    for name in ("msgspec", "retain_freed_memory"):
        monkeypatch.setattr(handler, name, Mock())
    monkeypatch.setattr(
        handler, "serve_event", AsyncMock(return_value=Mock(report=Mock(error=None)))
    )
    for expected_count in range(3):
        handler.handle_event({}, context=None)
        assert release.call_count == expected_count


@pytest.mark.parametrize("has_descendants", [False, True])
def test_a_root_creates_its_client_before_it_imports_numba(monkeypatch, has_descendants):
    calls = Mock()
    monkeypatch.setattr(handler, "S3Store", Mock())
    monkeypatch.setattr(handler, "import_module", calls.import_kernels)
    monkeypatch.setattr(handler.LambdaRuntime, "_get_client", calls.get_client)
    runtime = handler.LambdaRuntime(Mock(), context=None, bridge=None)
    runtime.start_imports(has_descendants)
    uvloop.run(runtime.run_serially(runtime.stop_threads))
    expected = ["get_client"] * has_descendants + ["import_kernels"]
    assert [call[0] for call in calls.mock_calls] == expected


def test_the_handler_imports_no_numpy():
    code = "import sys, scatterfit.service.handler; print('numpy' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "False\n"


@pytest.mark.parametrize(
    ("target", "expected_count"),
    [("time.sleep(60)", 1), ("hashlib.pbkdf2_hmac('sha1', b'', b'', 10**9)", 2)],
)
def test_only_a_thread_that_computes_is_runnable(target, expected_count):
    script = f"""
import hashlib, os, threading, time
from scatterfit.worker.handler import count_runnable_threads
threading.Thread(target=lambda: {target}).start()
time.sleep(0.5)
os._exit(count_runnable_threads())
"""
    assert subprocess.run([sys.executable, "-c", script]).returncode == expected_count
