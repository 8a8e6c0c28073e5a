"""The ports without S3 or Lambda signatures refuse other users of the machine."""

import asyncio
import contextlib
import os
import socket

import pytest

from scatterfit.emulator.auth import WorkerIdentity, generate_credentials
from scatterfit.emulator.functions import socket_owner
from scatterfit.emulator.functions.socket_owner import has_socket_diagnostics, is_own_connection
from scatterfit.emulator.link import LinkClient, Signal, start_link_arbiter
from tests.emulator.functions.probe_server import start_probe_server
from tests.emulator.functions.test_server import Client

OTHER_USER_ID = 65534
needs_diagnostics = pytest.mark.skipif(
    not has_socket_diagnostics(), reason="the kernel does not name the owners of sockets"
)


def test_link_port_delivers_only_signals_with_the_root_credentials():
    credentials = generate_credentials()
    signals = []

    async def send_signals():
        listener = socket.create_server(("127.0.0.1", 0))
        worker = WorkerIdentity(7, *listener.getsockname())
        async with await start_link_arbiter(listener, credentials, lambda *s: signals.append(s)):
            with pytest.raises(ConnectionError):
                await LinkClient(1, generate_credentials()).send_signal(worker, Signal.KILL)
            await LinkClient(1, credentials).send_signal(worker, Signal.RESUME)
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()

    asyncio.run(send_signals())
    assert signals == [(7, Signal.RESUME)]


@needs_diagnostics
def test_connection_belongs_to_the_user_of_its_open_client_socket(monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_connection(listener.getsockname()) as client:
            addresses = client.getsockname(), client.getpeername()
            assert is_own_connection(*addresses)
            with monkeypatch.context() as patch:
                patch.setattr(os, "geteuid", lambda: os.getuid() + 1)
                assert not is_own_connection(*addresses)
        assert not is_own_connection(*addresses)


@needs_diagnostics
def test_runtime_api_refuses_another_user(tmp_path):
    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(socket.socket())
        try:
            os.fchown(connection.fileno(), OTHER_USER_ID, -1)
        except OSError:
            pytest.skip("only root can give a socket to another user")
        client = Client(stack.enter_context(start_probe_server(tmp_path))[1])
        response = client.call_function()
        host, port = response["variables"]["AWS_LAMBDA_RUNTIME_API"].split(":")
        connection.connect((host, int(port)))
        connection.sendall(b"POST /2018-06-01/runtime/init/error HTTP/1.1\r\n\r\n")
        assert connection.recv(12) == b"HTTP/1.1 403"
        assert client.call_function()["pid"] == response["pid"]


def test_other_user_is_detected_without_socket_diagnostics(monkeypatch):
    monkeypatch.setattr(socket_owner, "has_socket_diagnostics", lambda: False)
    if not socket_owner.has_socket_table():
        pytest.skip("/proc/net/tcp does not name the owners of sockets")
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
    ):
        assert is_own_connection(client.getsockname(), client.getpeername())
        monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
        assert not is_own_connection(client.getsockname(), client.getpeername())
