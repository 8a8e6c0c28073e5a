"""A store machine rejects revisions that were altered in transit."""

import asyncio
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from types import SimpleNamespace

import pytest

from scatterfit.emulator.admin import fetch_report
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.store.revisions import Revisions, add_revision, serve_revisions
from scatterfit.errors import EmulatorError


def fetch_revisions(directory, altered_response_count):
    """The first responses have another change count."""
    request = SimpleNamespace(method="GET")
    response = asyncio.run(serve_revisions(request, None, directory, "start"))
    bodies = [response.body.replace(b",1]", b",9]")] * altered_response_count + [response.body]

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            for name, value in response.headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(bodies.pop(0))

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            url = f"http://127.0.0.1:{server.server_port}"
            return fetch_report(url, generate_credentials(), None, Revisions)
        finally:
            server.shutdown()


def test_altered_revisions_are_requested_again_and_never_returned(tmp_path):
    (tmp_path / "staging").mkdir()
    history = add_revision(tmp_path, "start")
    assert fetch_revisions(tmp_path, 1).history == history
    with pytest.raises(EmulatorError, match="does not match"):
        fetch_revisions(tmp_path, 2)
