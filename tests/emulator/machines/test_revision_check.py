"""A store machine that returns with an empty or old directory does not serve it."""

import shutil
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from scatterfit.config.platform import FunctionConfig, PlatformConfig, StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.daemon import write_platform_file
from scatterfit.emulator.ports import reserve_port
from scatterfit.emulator.store.revisions import UNCONFIRMED_FILE_NAME, read_revisions
from tests.emulator.process_helpers import wait_until
from tests.jobs import COMMAND
from tests.minio import create_s3_client

HOST, PEER = "127.0.0.1", "127.0.0.2"


class StoreMachines:
    """`HOST` has the bucket `first` and the Invoke endpoint, and `PEER` another bucket."""

    def __init__(self, store_port, function_port, dispatch_port):
        self.dispatch_port = dispatch_port
        self.processes = {}
        platform = PlatformConfig(
            store=StoreConfig(
                buckets=("first", "second"),
                endpoint=f"http://{HOST}:{store_port}",
                bucket_endpoints={"second": f"http://{PEER}:{store_port}"},
            ),
            function=FunctionConfig(endpoint=f"http://{HOST}:{function_port}"),
            credentials=generate_credentials(),
            is_emulated=True,
        )
        write_platform_file(Path("platform.toml"), platform)
        Path("emulator.toml").write_text('latency = "none"\nstore_process_count = 1')
        self.platform = platform

    def create_client(self):
        return create_s3_client(self.platform.store.endpoint, self.platform.credentials)

    def start_machine(self, host):
        """Return the first line of its output."""
        options = ["--platform", "platform.toml", "--config", "emulator.toml", "--host", host]
        options += ["--directory", host, "--dispatch-port", str(self.dispatch_port)]
        self.processes[host] = subprocess.Popen(
            [*COMMAND, "emulator", *options],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        return self.processes[host].stdout.readline()

    def stop_machine(self, host):
        with self.processes.pop(host) as process:
            process.terminate()

    def write_object(self, key):
        """Return when the peer has seen a revision after the write."""
        previous = read_revisions(Path(PEER, "store")).peers
        self.create_client().put_object(Bucket="first", Key=key, Body=b"")
        wait_until(lambda: read_revisions(Path(PEER, "store")).peers != previous)

    def list_keys(self):
        listing = self.create_client().list_objects_v2(Bucket="first")
        return [item["Key"] for item in listing.get("Contents", [])]


@pytest.fixture
def machines():
    """`HOST` is down and has no directory. `old` is a copy with one object, `current` with two."""
    with ExitStack() as stack:
        machines = StoreMachines(*(stack.enter_context(reserve_port("")) for _ in range(3)))
        stack.callback(lambda: [machines.stop_machine(host) for host in list(machines.processes)])
        for host in (HOST, PEER):
            assert machines.start_machine(host).startswith("export ")
        wait_until(lambda: not Path(HOST, "store", UNCONFIRMED_FILE_NAME).exists())
        machines.write_object("a")
        shutil.copytree(HOST, "old")
        machines.write_object("b")
        machines.stop_machine(HOST)
        Path(HOST).rename("current")
        yield machines


@pytest.mark.parametrize("is_empty", [False, True])
def test_machine_starts_only_with_its_current_directory(machines, is_empty):
    if not is_empty:
        Path("old").rename(HOST)
    assert "lacks writes to bucket first" in machines.start_machine(HOST)
    assert machines.processes[HOST].wait(60) == 1
    machines.stop_machine(HOST)
    shutil.rmtree(HOST)
    shutil.copytree("current", HOST, copy_function=shutil.copyfile)
    assert machines.start_machine(HOST).startswith("export ")
    assert machines.list_keys() == ["a", "b"]


def test_returning_peer_stops_an_old_directory_until_its_loss_is_accepted(machines):
    machines.stop_machine(PEER)
    Path("old").rename(HOST)
    for host in (HOST, PEER):
        assert machines.start_machine(host).startswith("export ")
    assert machines.processes[HOST].wait(60) == 1
    output = machines.processes[HOST].stdout.read()
    assert "deleting store/peers/first" in output and "Traceback" not in output
    machines.stop_machine(HOST)
    Path(PEER, "store/peers/first").unlink()
    assert machines.start_machine(HOST).startswith("export ")
    assert machines.list_keys() == ["a"]


@pytest.mark.parametrize("name", ["old", "current"])
def test_directory_is_not_served_until_the_peer_has_confirmed_it(machines, name):
    machines.stop_machine(PEER)
    Path(name).rename(HOST)
    assert machines.start_machine(HOST).startswith("export ")
    with pytest.raises(ClientError, match=r"ServiceUnavailable.*other store machines"):
        machines.list_keys()
    assert machines.start_machine(PEER).startswith("export ")
    if name == "old":
        assert machines.processes[HOST].wait(60) == 1
    else:
        wait_until(lambda: not Path(HOST, "store", UNCONFIRMED_FILE_NAME).exists())
        assert machines.list_keys() == ["a", "b"]


def test_write_while_the_peer_is_down_is_not_lost_silently(machines):
    shutil.copytree("current", HOST)
    machines.start_machine(HOST)
    wait_until(lambda: not Path(HOST, "store", UNCONFIRMED_FILE_NAME).exists())
    machines.stop_machine(PEER)
    with suppress(shutil.Error):  # A staged file can vanish during the copy.
        shutil.copytree(HOST, "backup")
    expected_keys = ["a", "b"]
    with suppress(ClientError):
        machines.create_client().put_object(Bucket="first", Key="c", Body=b"")
        expected_keys.append("c")
    machines.stop_machine(HOST)
    shutil.rmtree(HOST)
    Path("backup").rename(HOST)
    machines.start_machine(PEER)
    if "lacks writes" not in machines.start_machine(HOST):
        wait_until(lambda: not Path(HOST, "store", UNCONFIRMED_FILE_NAME).exists())
        assert machines.list_keys() == expected_keys


def test_each_acknowledged_write_has_a_witness_and_an_outage_only_delays_writes(machines):
    shutil.copytree("current", HOST)
    machines.start_machine(HOST)
    wait_until(lambda: not Path(HOST, "store", UNCONFIRMED_FILE_NAME).exists())
    client = machines.create_client()
    for key in "cde":
        before = read_revisions(Path(HOST, "store"))
        client.put_object(Bucket="first", Key=key, Body=b"")
        assert not before.has_revision(read_revisions(Path(PEER, "store")).peers["first"])
    machines.stop_machine(PEER)
    for key in "cf":
        with pytest.raises(ClientError, match=r"ServiceUnavailable.*another store machine"):
            client.put_object(Bucket="first", Key=key, Body=b"", IfNoneMatch="*")
    assert machines.list_keys() == list("abcde")
    machines.start_machine(PEER)
    client.put_object(Bucket="first", Key="f", Body=b"", IfNoneMatch="*")
