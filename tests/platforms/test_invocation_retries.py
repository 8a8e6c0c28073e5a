import asyncio
import random
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from scatterfit.config.platform import Credentials, FunctionConfig, StoreConfig
from scatterfit.errors import FunctionError
from scatterfit.fleet.invocation import Invocation
from scatterfit.fleet.invoker import LambdaLauncher
from scatterfit.protocol.control import Fleet


def test_retried_invocation_does_not_draw_from_the_global_generator():
    statuses = [429, 503, 202]

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(status := statuses.pop(0))
            if status == 429:
                self.send_header("x-amzn-ErrorType", "TooManyRequestsException")
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        launcher = LambdaLauncher(
            StoreConfig(buckets=("bucket",)),
            FunctionConfig(endpoint=f"http://127.0.0.1:{server.server_port}"),
            Credentials(access_key_id="dummy", secret_access_key="dummy"),
        )
        state = random.getstate()
        try:
            asyncio.run(launcher.send_event({}, 1024, 60))
        finally:
            server.shutdown()
    assert not statuses
    assert random.getstate() == state


def test_lost_connection_of_a_running_invocation_is_no_rejection():
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            server.server_close()

    server = HTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.handle_request, daemon=True).start()
    launcher = LambdaLauncher(
        StoreConfig(buckets=("bucket",)),
        FunctionConfig(endpoint=f"http://127.0.0.1:{server.server_port}"),
        Credentials(access_key_id="dummy", secret_access_key="dummy"),
    )
    invocation = Invocation(run_id="run", fleet=Fleet(1, 1024, 60), launch_epoch=0, worker_index=0)
    assert asyncio.run(launcher.invoke_and_watch(invocation)) is None
    with pytest.raises(FunctionError, match="cannot invoke"):
        asyncio.run(launcher.invoke_and_watch(invocation))
