import signal
import socket
import stat
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import boto3
import msgspec
import psutil
import pytest

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import Credentials, PlatformConfig, StoreConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.control import try_lock_directory
from scatterfit.emulator.launcher import open_function_emulator, open_local_emulator, serve_emulator
from scatterfit.errors import EmulatorError
from tests.emulator.process_helpers import is_process_alive, wait_until

CONFIG = EmulatorConfig(latency="none", store_process_count=2, idle_timeout_seconds=3)
PRELUDE = """
import sys
from pathlib import Path
from scatterfit.emulator.launcher import *
directory, config = Path(sys.argv[1]), EmulatorConfig(store_process_count=2)
"""
ATTACH_SCRIPT = "with open_local_emulator(directory, config): print(flush=True); input()"
SERVE_SCRIPT = "serve_emulator(directory, config, '127.0.0.1', 0, 0, lambda _: print(flush=True))"


def start_script(script, directory):
    command = [sys.executable, "-c", PRELUDE + script, directory]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline() == b"\n"
    return process


def get_descendant_pids(pid=None):
    return {process.pid for process in psutil.Process(pid).children(recursive=True)}


def is_emulator_running(directory):
    if lock_file := try_lock_directory(directory):
        lock_file.close()
    return lock_file is None


def create_client(service, endpoint, credentials):
    return boto3.client(
        service,
        endpoint_url=endpoint,
        aws_access_key_id=credentials.access_key_id,
        aws_secret_access_key=credentials.secret_access_key,
    )


def test_data_persists_and_no_process_is_left(tmp_path):
    directory = tmp_path / ("long path " * 20)
    initial_pids = get_descendant_pids()
    with open_local_emulator(directory, CONFIG) as platform:
        pids = get_descendant_pids() - initial_pids
        path = directory / "platform.toml"
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        assert msgspec.toml.decode(path.read_bytes(), type=PlatformConfig) == platform
        location = {"Bucket": platform.store.buckets[7], "Key": "key"}
        store = create_client("s3", platform.store.endpoint, platform.credentials)
        store.put_object(**location, Body=b"value")
    assert len(pids) >= 3
    assert not any(map(is_process_alive, pids))
    assert not path.exists()
    with open_local_emulator(directory, CONFIG) as platform:
        store = create_client("s3", platform.store.endpoint, platform.credentials)
        assert store.get_object(**location)["Body"].read() == b"value"


def test_concurrent_clients_share_one_emulator(tmp_path):
    barrier = Barrier(4, timeout=60)

    def attach_client(_):
        with open_local_emulator(tmp_path, CONFIG) as platform:
            barrier.wait()
            return platform

    with ThreadPoolExecutor(barrier.parties) as executor:
        platforms = list(executor.map(attach_client, range(barrier.parties)))
    assert platforms == [platforms[0]] * barrier.parties
    assert not is_emulator_running(tmp_path)


def test_emulator_outlives_the_client_that_started_it(tmp_path):
    with start_script(ATTACH_SCRIPT, tmp_path) as process:
        pids = get_descendant_pids(process.pid)
        with open_local_emulator(tmp_path, None) as platform:
            process.communicate(b"\n")
            assert get_run_usage(platform, "run").running_count == 0
    wait_until(lambda: not any(map(is_process_alive, pids)))


@pytest.mark.parametrize(
    ("script", "signal_number", "exit_status"),
    [
        (ATTACH_SCRIPT, signal.SIGKILL, -signal.SIGKILL),
        (SERVE_SCRIPT, signal.SIGKILL, -signal.SIGKILL),
        (SERVE_SCRIPT, signal.SIGTERM, 0),
        (SERVE_SCRIPT, signal.SIGINT, 0),
    ],
)
def test_signal_leaves_no_process_and_allows_a_restart(
    tmp_path, script, signal_number, exit_status
):
    with start_script(script, tmp_path) as process:
        with open_local_emulator(tmp_path, None) as first_platform:
            pids = get_descendant_pids(process.pid)
        assert is_emulator_running(tmp_path)
        process.send_signal(signal_number)
        assert process.wait() == exit_status
    wait_until(lambda: not any(map(is_process_alive, pids)))
    with open_local_emulator(tmp_path, CONFIG) as platform:
        assert platform.credentials != first_platform.credentials


def test_keep_running_emulator_stops_when_idle(tmp_path):
    with open_local_emulator(tmp_path, CONFIG, keep_running=True) as first_platform:
        pass
    with open_local_emulator(tmp_path, None) as platform:
        assert platform == first_platform
    wait_until(lambda: not is_emulator_running(tmp_path))


def test_idle_emulator_with_other_settings_is_replaced(tmp_path):
    lingering_config = msgspec.structs.replace(CONFIG, idle_timeout_seconds=60)
    with open_local_emulator(tmp_path, lingering_config, keep_running=True) as first_platform:
        pass
    with open_local_emulator(tmp_path, CONFIG) as platform:
        assert platform.credentials != first_platform.credentials
    assert not is_emulator_running(tmp_path)


def test_conflicting_requests_are_rejected(tmp_path):
    other_config = msgspec.structs.replace(CONFIG, seed=5)
    with open_local_emulator(tmp_path, CONFIG) as platform:
        with (
            pytest.raises(EmulatorError, match="seed=0 instead of 5"),
            open_local_emulator(tmp_path, other_config),
        ):
            pass
        with (
            pytest.raises(EmulatorError, match="another store"),
            open_function_emulator(tmp_path, None, platform.credentials),
        ):
            pass
        with pytest.raises(EmulatorError, match="already runs"):
            serve_emulator(tmp_path, CONFIG, "127.0.0.1", 0, 0, print)
        assert get_run_usage(platform, "run").invocations == []
    with pytest.raises(EmulatorError):
        get_run_usage(platform, "run")


def test_startup_failure_names_the_cause(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        with pytest.raises(EmulatorError, match="already in use"):
            serve_emulator(tmp_path, CONFIG, "127.0.0.1", 0, port, print)
    (tmp_path / "store").touch()
    with (
        pytest.raises(EmulatorError, match="status 1: cannot create bucket"),
        open_local_emulator(tmp_path, CONFIG),
    ):
        pass


def test_function_emulator_bills_a_run_on_an_external_store(tmp_path):
    credentials = Credentials(access_key_id="external", secret_access_key="secret")
    with open_function_emulator(tmp_path, CONFIG, credentials) as function:
        create_client("lambda", function.endpoint, credentials).invoke(
            FunctionName="worker-1769mb-60s", InvocationType="Event", Payload=b'{"run_id": "run"}'
        )
        store = StoreConfig(buckets=("bucket",), endpoint=function.endpoint)
        platform = PlatformConfig(store=store, function=function, credentials=credentials)
        report = get_run_usage(platform, "run")
    assert (report.usage.invocation_count, report.is_store_metered) == (1, False)


def test_credentials_outlive_a_restart_until_their_file_is_damaged(tmp_path):
    def start_and_get_credentials():
        with start_script(SERVE_SCRIPT, tmp_path) as process:
            try:
                text = (tmp_path / "platform.toml").read_bytes()
            finally:
                process.terminate()
        return msgspec.toml.decode(text, type=PlatformConfig).credentials

    credentials = start_and_get_credentials()
    assert start_and_get_credentials() == credentials
    (tmp_path / "credentials.json").write_bytes(b"")
    assert start_and_get_credentials() != credentials
    assert stat.S_IMODE((tmp_path / "credentials.json").stat().st_mode) == 0o600
