"""The connection of a long invocation sends keep-alive probes."""

import asyncio
import socket

from urllib3.util import connection

from scatterfit.config.platform import FunctionConfig, StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.fleet.invoker import LambdaLauncher
from tests.platforms.aws.image import FunctionMock


def test_invocation_socket_probes_before_a_gateway_drops_it(monkeypatch):
    options = []
    create_connection = connection.create_connection

    def record_options(*arguments, **keywords):
        opened = create_connection(*arguments, **keywords)
        is_enabled = opened.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        options.append((is_enabled, opened.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE)))
        return opened

    monkeypatch.setattr(connection, "create_connection", record_options)
    with FunctionMock(None, None) as mock:
        mock.is_inactive = False
        mock.start_environment = mock.payloads.append
        function = FunctionConfig(endpoint=mock.endpoint)
        launcher = LambdaLauncher(StoreConfig(buckets=("b",)), function, generate_credentials())
        asyncio.run(launcher.send_event({}, 1024, 900))
    assert options == [(1, 60)]
