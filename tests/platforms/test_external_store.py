"""Commands on an external store, from several directories. The store emulator plays that store."""

import datetime
import signal
import subprocess
from contextlib import ExitStack, chdir, contextmanager
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.platform import PlatformConfig, StoreConfig
from scatterfit.emulator.auth import WorkerIdentity, generate_credentials, issue_worker_credentials
from scatterfit.emulator.daemon import write_platform_file
from scatterfit.emulator.launcher import open_running_emulator
from scatterfit.emulator.store import INSTANT_SETTINGS, create_bucket, start_store_server
from tests.emulator.process_helpers import is_process_alive, wait_until
from tests.jobs import COMMAND, write_job

LONG_TRAINING = {"shard_count": 1, "round_count": 1000, "tune": False}


@pytest.fixture
def platform(tmp_path):
    with start_store(tmp_path / "store") as platform:
        yield platform


@contextmanager
def start_store(directory):
    credentials = generate_credentials()
    create_bucket(directory, "main")
    settings = replace(INSTANT_SETTINGS, latency_profile="standard")  # A long run stays live.
    with start_store_server(directory, credentials, settings, process_count=1) as server:
        store = StoreConfig(buckets=("main",), endpoint=server.endpoint)
        yield PlatformConfig(store=store, credentials=credentials)


def stop_functions():
    directory = Path(".scatterfit/functions")
    for path in (directory, *directory.glob("key-*")):
        with ExitStack() as stack:
            if state := stack.enter_context(open_running_emulator(path)):
                psutil.Process(state.pid).terminate()
                wait_until(lambda: not is_process_alive(state.pid))


@contextmanager
def enter_directory(name):
    """Work in the directory `name`, and stop its function emulator afterwards."""
    Path(name).mkdir(exist_ok=True)
    with chdir(name):
        try:
            yield
        finally:
            stop_functions()


def wait_for_next_version(run_id, platform):
    version = scatterfit.get_status(run_id, platform=platform).version
    wait_until(lambda: scatterfit.get_status(run_id, platform=platform).version > version)


def submit_long_run(directory, platform):
    job = write_job(directory, training=LONG_TRAINING)
    run_id = scatterfit.submit(job, platform=platform).run_id
    wait_for_next_version(run_id, platform)
    return run_id


def test_live_run_is_running_and_keeps_its_workers_in_another_directory(tmp_path, platform):
    with enter_directory("project"):
        run_id = submit_long_run(tmp_path, platform)
        with enter_directory("other"):
            states = {scatterfit.get_status(run_id, platform=platform).state for _ in range(5)}
            assert states == {"running"}
            assert list(Path().iterdir()) == []
            assert scatterfit.resume(run_id, detach=True, platform=platform).state == "running"
            assert Path(".scatterfit/functions/functions/invocations.jsonl").read_text() == ""


def test_only_the_directory_of_the_current_launch_reports_dead_workers(tmp_path, platform):
    with enter_directory("first"):
        run_id = submit_long_run(tmp_path, platform)
        stop_functions()
        stopped = scatterfit.get_status(run_id, platform=platform)
        assert (stopped.state, stopped.invocation_count) == ("stalled", 1)
    with enter_directory("second"):
        changes = scatterfit.RunChanges(max_cost_usd=7)
        scatterfit.resume(run_id, changes=changes, detach=True, platform=platform)
        wait_for_next_version(run_id, platform)
        with chdir("../first"):
            assert scatterfit.get_status(run_id, platform=platform).state == "running"
        scatterfit.cancel(run_id, platform=platform)
    with chdir("first"):
        assert scatterfit.get_status(run_id, platform=platform).invocation_count == 2


def test_bill_in_another_directory_has_the_reported_function_time(tmp_path, platform):
    with enter_directory("project"):
        result = scatterfit.train(write_job(tmp_path, workers={"count": 1}), platform=platform)
        assert scatterfit.get_status(result.run_id, platform=platform).cost_usd == result.cost_usd
    with enter_directory("other"):
        status = scatterfit.get_status(result.run_id, platform=platform)
        scatterfit.verify(result.run_id, platform=platform)
        scatterfit.export(result.run_id, tmp_path / "model", platform=platform)
        assert list(Path().iterdir()) == []
    assert (status.invocation_count, status.requests) == (1, result.requests)
    assert 0 < status.cost_usd.functions <= result.cost_usd.functions


def test_bill_in_another_directory_has_the_function_time_of_a_live_worker(tmp_path, platform):
    with enter_directory("project"):
        run_id = submit_long_run(tmp_path, platform)
        with enter_directory("other"):
            wait_until(lambda: scatterfit.get_status(run_id, platform=platform).cost_usd.functions)
            status = scatterfit.get_status(run_id, platform=platform)
            assert (status.state, status.invocation_count) == ("running", 1)


def test_other_credentials_cancel_a_live_run(tmp_path, platform):
    credentials = issue_worker_credentials(platform.credentials, WorkerIdentity(1, "127.0.0.1", 0))
    other_platform = replace(platform, credentials=credentials)
    with enter_directory("project"):
        run_id = submit_long_run(tmp_path, platform)
        status = scatterfit.get_status(run_id, platform=other_platform)
        assert (status.state, status.invocation_count) == ("running", 1)
        assert scatterfit.cancel(run_id, platform=other_platform).state == "cancelled"


def test_emulator_command_runs_the_schedules_of_the_store(tmp_path, platform, monkeypatch, caplog):
    platform_path = tmp_path / "platform.toml"
    write_platform_file(platform_path, platform)
    monkeypatch.setenv("SCATTERFIT_PLATFORM", str(platform_path))
    Path("emulator.toml").write_text("watchdog_interval_seconds = 2")
    job = write_job(tmp_path, schedule={"time": "00:00"}, workers={"count": 1})
    scatterfit.schedule(job, first_date=datetime.datetime.now(datetime.UTC).date())
    assert "scatterfit emulator --platform" in caplog.text
    command = [*COMMAND, "emulator", "--config", "emulator.toml"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == f"export SCATTERFIT_PLATFORM={platform_path}\n"
            wait_until(lambda: [run.state for run in scatterfit.list_runs()] == ["succeeded"], 180)
        finally:
            process.send_signal(signal.SIGTERM)


def test_other_credentials_resume_a_live_run(tmp_path, platform):
    credentials = issue_worker_credentials(platform.credentials, WorkerIdentity(1, "127.0.0.1", 0))
    other_platform = replace(platform, credentials=credentials)
    with enter_directory("project"):
        run_id = submit_long_run(tmp_path, platform)
        assert scatterfit.resume(run_id, detach=True, platform=other_platform).state == "running"
        assert scatterfit.cancel(run_id, platform=other_platform).state == "cancelled"


def test_other_credentials_train_while_a_run_is_live(tmp_path, platform):
    with enter_directory("project"), start_store(tmp_path / "other") as other_platform:
        run_id = submit_long_run(tmp_path, platform)
        job = write_job(tmp_path / "other", workers={"count": 1})
        expected_digest = scatterfit.train_reference(job).model_digest
        assert scatterfit.train(job, platform=other_platform).model_digest == expected_digest
        wait_for_next_version(run_id, platform)
