import socket

import pytest

from scatterfit.emulator.ports import reserve_port

HOST = "127.0.0.1"


def test_reserved_port_stays_bound_while_its_server_restarts():
    with reserve_port(HOST) as port:
        for _ in range(2):
            with socket.socket() as other, pytest.raises(OSError, match="already in use"):
                other.bind((HOST, port))
            with socket.create_server((HOST, port)):
                socket.create_connection((HOST, port)).close()


def test_port_of_a_server_that_would_share_it_is_refused():
    with (
        socket.create_server((HOST, 0), reuse_port=True) as server,
        pytest.raises(OSError, match="already in use"),
        reserve_port(*server.getsockname()),
    ):
        pass
