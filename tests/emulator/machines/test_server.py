"""Several machines, each on its own loopback address."""

import json
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import boto3
import psutil
import pytest
from msgspec.structs import replace

from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.client import fetch_function_usage, get_run_usage
from scatterfit.emulator.daemon import write_platform_file
from scatterfit.emulator.ports import reserve_port
from scatterfit.platforms.selection import load_platform
from tests.emulator.process_helpers import wait_until
from tests.jobs import COMMAND, run_command, run_json_command

HOSTS = INVOKE_HOST, FIRST_HOST, SECOND_HOST = "127.0.0.1", "127.0.0.2", "127.0.0.3"
JOB_OPTIONS = ["--parameter-count", 40_000, "--shard-count", 4, "--round-count", 3]
JOB_OPTIONS += ["--input-format", "text"]
FUNCTION_NAME = "worker-1769mb-60s"


class Machines:
    """The first machine has the Invoke endpoint, and the others have the workers."""

    def __init__(self, directory, ports):
        self.directory = directory
        self.processes = {}
        store_port, function_port, self.dispatch_port = ports
        self.run_benchmark(
            *("configure", "--invoke-host", INVOKE_HOST, "--seed", 1, "--input-gb", 0.002),
            *("--run-hosts", INVOKE_HOST, FIRST_HOST, "--log-hosts", *HOSTS),
            *("--store-port", store_port, "--function-port", function_port),
            *("--holdout-row-count", 1000, "--file-row-count", 1000),
        )
        self.platform = load_platform(directory / "platform.toml")
        config = 'latency = "none"\ncold_start_seconds = 0\nstore_process_count = 1'
        (directory / "emulator.toml").write_text(config)

    def run_benchmark(self, *arguments):
        command = [sys.executable, "-m", "benchmarks.calder", self.directory, *map(str, arguments)]
        return subprocess.check_output(command, cwd=Path(__file__).parents[3], text=True)

    def start_machine(self, host, platform_name="platform.toml"):
        options = [
            *("--platform", platform_name, "--config", "emulator.toml", "--directory", host),
            *("--host", host, "--dispatch-port", str(self.dispatch_port), "--link-port", "0"),
            *("--worker-core-count", "0" if host == INVOKE_HOST else "2"),
        ]
        self.processes[host] = subprocess.Popen(
            [*COMMAND, "emulator", *options],
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        assert self.processes[host].stdout.readline().startswith(b"export ")

    def kill_machine(self, host):
        with self.processes.pop(host) as process:
            children = psutil.Process(process.pid).children(recursive=True)
            process.kill()
        psutil.wait_procs(children, timeout=5)

    def get_usage(self):
        return fetch_function_usage(self.platform.function.endpoint, self.platform.credentials)

    def wait_for_hosts(self, *hosts):
        wait_until(lambda: set(self.get_usage().host_utilizations) == set(hosts))

    def create_client(self, service, endpoint):
        return boto3.client(
            service,
            region_name="us-east-1",
            endpoint_url=endpoint,
            aws_access_key_id=self.platform.credentials.access_key_id,
            aws_secret_access_key=self.platform.credentials.secret_access_key,
        )

    def list_outcomes(self):
        """Return the host and the outcome of each invocation."""
        return sorted(
            (Path(record.log_path).parents[2].name, record.outcome)
            for record in self.get_usage().invocations
        )


@pytest.fixture
def ports():
    """Reserve three ports on all addresses, also for the time in which a machine is down."""
    with ExitStack() as stack:
        yield [stack.enter_context(reserve_port("")) for _ in range(3)]


@pytest.fixture
def machines(tmp_path, ports):
    machines = Machines(tmp_path, ports)
    try:
        for host in HOSTS:
            machines.start_machine(host)
        machines.wait_for_hosts(FIRST_HOST, SECOND_HOST)
        yield machines
    finally:
        for host in list(machines.processes):
            machines.kill_machine(host)


def test_job_matches_the_reference_and_survives_a_restart(machines, tmp_path):
    for host in HOSTS:
        machines.run_benchmark("generate", "--host", host, "--emulator-directory", tmp_path / host)
    machines.run_benchmark("run", *JOB_OPTIONS, "--results", tmp_path / "results.json")
    (result,) = json.loads((tmp_path / "results.json").read_text())
    assert (result["state"], result["worker_count"]) == ("succeeded", 4)
    assert result["input_bytes"] == pytest.approx(2e6, rel=0.02)
    assert {host for host, _ in machines.list_outcomes()} == {FIRST_HOST, SECOND_HOST}
    store = machines.create_client("s3", machines.platform.store.bucket_endpoints["log-1"])
    objects = store.list_objects_v2(Bucket="log-1")["Contents"]
    machines.kill_machine(FIRST_HOST)
    machines.start_machine(FIRST_HOST)
    assert store.list_objects_v2(Bucket="log-1")["Contents"] == objects
    usage = get_run_usage(machines.platform, result["run_id"]).usage
    assert usage.requests.put == result["requests"]["put"]
    assert usage.downloaded_bytes > result["input_bytes"]
    (tmp_path / "job.toml").write_text(machines.run_benchmark("job", *JOB_OPTIONS))
    reference = run_json_command(tmp_path, "reference", "job.toml", "--platform", "platform.toml")
    assert reference["model_digest"] == result["model_digest"]
    machines.run_benchmark("prune")
    assert store.list_objects_v2(Bucket="run-1")["KeyCount"] == 0


def test_event_for_a_paused_host_runs_elsewhere_and_the_host_is_used_again(machines):
    client = machines.create_client("lambda", machines.platform.function.endpoint)
    machines.processes[FIRST_HOST].send_signal(signal.SIGSTOP)
    assert client.invoke(FunctionName=FUNCTION_NAME, Payload=b"[]")["FunctionError"]
    assert machines.list_outcomes() == [(SECOND_HOST, "error")]
    machines.processes[FIRST_HOST].send_signal(signal.SIGCONT)
    machines.kill_machine(SECOND_HOST)
    machines.wait_for_hosts(FIRST_HOST)
    client.invoke(FunctionName=FUNCTION_NAME, Payload=b"[]")
    assert (FIRST_HOST, "error") in machines.list_outcomes()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_invocation_on_a_lost_host_fails_and_is_billed(machines, signal_number):
    client = machines.create_client("lambda", machines.platform.function.endpoint)
    with socket.create_server((INVOKE_HOST, 0)) as silent_store, ThreadPoolExecutor(1) as executor:
        endpoint = f"http://{INVOKE_HOST}:{silent_store.getsockname()[1]}"
        event = {"store": {"buckets": ["bucket"], "endpoint": endpoint}, "function": {}}
        event["function"]["endpoint"] = machines.platform.function.endpoint
        call = executor.submit(client.invoke, FunctionName=FUNCTION_NAME, Payload=json.dumps(event))
        wait_until(lambda: any(record.billed_ms for record in machines.get_usage().invocations))
        machines.processes[FIRST_HOST].send_signal(signal_number)
        assert b"was lost" in call.result()["Payload"].read()
        assert machines.list_outcomes() == [(FIRST_HOST, "lost")]
        assert machines.get_usage().usage.gb_seconds > 0
        if signal_number == signal.SIGSTOP:
            machines.processes[FIRST_HOST].send_signal(signal.SIGCONT)
            wait_until(lambda: machines.list_outcomes() != [(FIRST_HOST, "lost")])


def test_host_with_other_credentials_is_refused(machines, tmp_path):
    machines.kill_machine(SECOND_HOST)
    platform = replace(machines.platform, credentials=generate_credentials())
    write_platform_file(tmp_path / "other.toml", platform)
    machines.start_machine(SECOND_HOST, "other.toml")
    assert b"no connection to the dispatcher" in machines.processes[SECOND_HOST].stdout.readline()
    machines.wait_for_hosts(FIRST_HOST)


def test_machine_without_a_role_is_refused(tmp_path, ports):
    Machines(tmp_path, ports)
    options = "--platform", "platform.toml", "--host", "127.0.0.4"
    assert "no endpoint" in run_command(tmp_path, "emulator", *options, exit_status=2).stderr
