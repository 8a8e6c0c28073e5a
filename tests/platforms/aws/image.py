"""Follows the Dockerfile without Docker, and runs the result as Lambda would."""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import scatterfit

UNSHARE = ["unshare", "--map-root-user", "--mount"]
ISOLATION_SCRIPT = """set -e
for target in $(findmnt -rno TARGET); do mount -o remount,bind,ro "$target" 2>&- || true; done
mount -t tmpfs -o size=512m tmpfs "$TMPDIR"
for directory in "$PYTHONPATH" /tmp /dev/shm "$VIRTUAL_ENV"; do test ! -w "$directory"; done
ulimit -n 1024
exec "$@"
"""


class Image:
    """`/var/task` and `/tmp` are mapped into `directory`, and this Python stands in for pip's."""

    def __init__(self, directory):
        self.directory = directory
        task_directory = directory / "task"
        text = (Path(__file__).parents[3] / "Dockerfile").read_text().replace("\\\n", "")
        text = text.replace("/tmp/", f"{directory}/tmp/").replace("/var/task", str(task_directory))
        last = dict(re.findall(r"^([A-Z]+) (.*)", text.replace(" /usr/local/lib", ""), re.M))
        self.command = json.loads(last["ENTRYPOINT"]) + json.loads(last["CMD"])
        assignments = shlex.split(" ".join(re.findall(r"^ENV (.*)", text, re.M)))  # amd64 is last.
        self.variables = dict(item.split("=", 1) for item in assignments) | {
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "VIRTUAL_ENV": sys.prefix,
            "TMPDIR": str(directory / "tmp"),
        }
        (directory / "tmp").mkdir()
        ignore = shutil.ignore_patterns("__pycache__")
        shutil.copytree(scatterfit.__path__[0], task_directory / "scatterfit", ignore=ignore)
        subprocess.run(last["RUN"], shell=True, check=True, env=self.variables, cwd=directory)
        for path in task_directory.rglob("*.py"):
            os.utime(path, (0, 0))  # Image layers do not keep exact modification times.


class FunctionMock(ThreadingHTTPServer):
    """Invoke starts the image on a read-only file system, with a Runtime API of its own."""

    def __init__(self, image, credentials, events=()):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.image = image
        self.credentials = credentials
        self.events = list(events)
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.is_inactive = True
        self.payloads = []
        self.results = []
        self.environments = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def start_environment(self, payload):
        self.payloads.append(payload)
        runtime = FunctionMock(None, None, [payload])
        runtime.results = self.results
        variables = self.image.variables | {
            "AWS_LAMBDA_RUNTIME_API": f"127.0.0.1:{runtime.server_port}",
            "AWS_ACCESS_KEY_ID": self.credentials.access_key_id,
            "AWS_SECRET_ACCESS_KEY": self.credentials.secret_access_key,
            "AWS_EC2_METADATA_DISABLED": "true",
            "NUMBA_DEBUG_CACHE": "1",
            "PYTHONVERBOSE": "1",
        }
        command = [*UNSHARE, "bash", "-c", ISOLATION_SCRIPT, "bash", *self.image.command]
        with (self.image.directory / f"{runtime.server_port}.log").open("wb") as log:
            process = subprocess.Popen(command, env=variables, stdout=log, stderr=log, cwd="/")
        self.environments.append((process, runtime))

    def __exit__(self, *exception):
        for process, runtime in self.environments:
            process.kill()
            process.wait()
            runtime.__exit__()
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        if not self.server.events:
            self.rfile.read(1)  # Blocks until the process is killed.
            return
        headers = {
            "Content-Type": "application/json",
            "Lambda-Runtime-Aws-Request-Id": "request",
            "Lambda-Runtime-Invoked-Function-Arn": "arn:aws:lambda:us-east-1:0:function:worker",
            "Lambda-Runtime-Deadline-Ms": int((time.time() + 900) * 1000),
        }
        self._respond(200, self.server.events.pop(), headers)

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if not self.path.endswith("/invocations"):
            self.server.results.append((self.path.rpartition("/")[2], body.decode()))
        elif self.server.is_inactive:
            self.server.is_inactive = False
            self._respond(409, b"{}", {"x-amzn-ErrorType": "CodeArtifactUserPendingException"})
            return
        else:
            self.server.start_environment(body)
        self._respond(202, b"", {})

    def _respond(self, status, body, headers):
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass
