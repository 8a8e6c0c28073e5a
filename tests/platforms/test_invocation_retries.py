import asyncio
import random
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from scatterfit.config.platform import Credentials, FunctionConfig, StoreConfig
from scatterfit.fleet.invoker import LambdaLauncher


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
