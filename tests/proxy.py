"""An HTTP proxy on loopback that alters the bodies between a client and a test's own store."""

import http.client
import threading
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import urlsplit


class Request(NamedTuple):
    method: str
    target: str


def flip_bit(body, index=0):
    return body[:index] + bytes([body[index] ^ 1]) + body[index + 1 :]


class Proxy(ThreadingHTTPServer):
    """`alter_request` and `alter_response` return the body to forward, or None to disconnect."""

    request_queue_size = 256

    def __init__(self, upstream_endpoint):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.upstream_address = urlsplit(upstream_endpoint).netloc
        self.requests = []
        self.alter_request = self.alter_response = lambda request, body: body


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def handle(self):
        with suppress(ConnectionError):
            super().handle()

    def forward_request(self):
        request = Request(self.command, self.path)
        self.server.requests.append(request)
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if (body := self.server.alter_request(request, body)) is None:
            raise ConnectionAbortedError
        with closing(http.client.HTTPConnection(self.server.upstream_address)) as connection:
            connection.request(self.command, self.path, body or None, dict(self.headers))
            response = connection.getresponse()
            body = self.server.alter_response(request, response.read())
        if body is None:
            raise ConnectionAbortedError
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        if response.getheader("content-length") is None:
            self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


@contextmanager
def start_proxy(upstream_endpoint):
    with Proxy(upstream_endpoint) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
