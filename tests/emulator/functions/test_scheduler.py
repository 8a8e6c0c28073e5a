"""Which stores the watchdog checks, and when the emulator of a detached run may stop."""

import asyncio
import os
import signal
from pathlib import Path
from types import SimpleNamespace

import msgspec

import scatterfit
from scatterfit.config.platform import FunctionConfig, StoreConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.functions.environment import Result
from scatterfit.emulator.functions.scheduler import Scheduler, WatchdogEvent
from scatterfit.emulator.launcher import open_running_emulator
from scatterfit.fleet.watchdog import QUEUE_GRACE_SECONDS
from tests.emulator.process_helpers import is_process_alive, wait_until
from tests.jobs import write_job


def test_watchdog_checks_each_store_that_a_request_has_named():
    payloads = [
        msgspec.json.encode(WatchdogEvent(StoreConfig(buckets=(name,)), FunctionConfig()))
        for name in ("first", "second")
    ]

    async def collect_payloads():
        invocations = asyncio.Queue()
        scheduler = Scheduler(invocations.put_nowait, lambda: 0.0)
        for payload in (payloads[0], *payloads):
            scheduler.observe_request(payload)
        task = asyncio.create_task(scheduler.send_periodic_events(0.01))
        collected = [(await invocations.get()).payload for _ in range(4)]
        task.cancel()
        return collected

    assert asyncio.run(collect_payloads()) == payloads * 2


def test_failing_watchdog_is_probed_for_longer_than_it_ignores_a_new_launch(monkeypatch):
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr("scatterfit.emulator.functions.scheduler.time", clock)
    probe_times = []

    def fail_invocation(invocation):
        probe_times.append(clock.now)
        invocation.result.set_result(Result("error", b"{}"))
        return True

    async def probe_until_idle():
        scheduler = Scheduler(fail_invocation, clock.monotonic)
        scheduler.add_store(WatchdogEvent(StoreConfig(buckets=("main",)), FunctionConfig()))
        scheduler.observe_request(b"{}")
        while not scheduler.probe_idle_seconds() and clock.now < 100:
            clock.now += 1

    asyncio.run(probe_until_idle())
    assert QUEUE_GRACE_SECONDS < probe_times[-1] < 60


def test_detached_run_survives_a_kill_just_after_its_resume(tmp_path):
    job = write_job(tmp_path, training={"shard_count": 1, "round_count": 20, "tune": False})
    job = scatterfit.load_job(
        job, overrides={"emulator.cold_start_seconds": 2, "emulator.idle_timeout_seconds": 3}
    )
    run_id = scatterfit.submit(job).run_id
    with open_running_emulator(Path(".scatterfit")) as state:

        def find_worker_pid():
            record = get_run_usage(state.get_platform(), run_id).invocations[-1]
            return record.outcome == "running" and record.pid

        assert scatterfit.cancel(run_id).state == "cancelled"
        scatterfit.resume(run_id, detach=True)
        os.kill(wait_until(find_worker_pid), signal.SIGKILL)
    wait_until(lambda: not is_process_alive(state.pid), 240)
    assert scatterfit.get_status(run_id).state == "succeeded"
