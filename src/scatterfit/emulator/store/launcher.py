"""Starting and stopping the store emulator from another process."""

import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec

from scatterfit.config.platform import Credentials
from scatterfit.core.concurrency import get_core_count
from scatterfit.emulator.store.revisions import MachineIdentity
from scatterfit.emulator.store.settings import StoreSettings
from scatterfit.errors import EmulatorError

_DEFAULT_SETTINGS = StoreSettings()


class ServerArguments(msgspec.Struct):
    """Sent as one JSON line on standard input, which keeps the secret off the command line."""

    directory: str
    credentials: Credentials
    settings: StoreSettings
    host: str
    port: int
    process_count: int
    identity: MachineIdentity | None = None


@dataclass
class StoreServer:
    """A running server. It also stops on SIGTERM, and when the process that started it exits."""

    endpoint: str
    process: subprocess.Popen[bytes]
    """The supervisor. It exits with status 1 if a server process dies."""

    def stop(self) -> None:
        """Return when all server processes have exited. Requests in flight are dropped."""
        with self.process:
            self.process.terminate()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()


def start_store_server(
    directory: Path,
    credentials: Credentials,
    settings: StoreSettings = _DEFAULT_SETTINGS,
    host: str = "127.0.0.1",
    port: int = 0,
    process_count: int | None = None,
    identity: MachineIdentity | None = None,
) -> StoreServer:
    """Start a server on the data `directory`, and return once it accepts connections.

    `port` 0 selects a free port. The default `process_count` is a quarter of the usable cores.
    Raises `EmulatorError` if the port or the directory is in use, or a setting is invalid.
    """
    if process_count is None:
        process_count = max(get_core_count() // 4, 1)
    arguments = ServerArguments(
        str(directory), credentials, settings, host, port, process_count, identity
    )
    process = subprocess.Popen(
        [sys.executable, "-P", "-m", "scatterfit.emulator.store"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    )
    assert process.stdin is not None and process.stdout is not None
    process.stdin.write(msgspec.json.encode(arguments) + b"\n")
    process.stdin.flush()
    reply = process.stdout.readline().decode().strip()
    server = StoreServer(reply, process)
    if not reply.startswith("http://"):
        server.stop()
        raise EmulatorError(f"the store emulator cannot start: {reply or 'its process exited'}")
    return server
