"""The control socket, which ties the lifetime of an emulator to the clients attached to it.

The server sends one line of `ServerState` on each connection. A client may then send
`KEEP_RUNNING` or `STOP_IF_IDLE`, and detaches by closing its write side, which also happens if it
is killed. If that ends the emulator, the server answers `STOPPING`, and the client waits for its
exit.
"""

import fcntl
import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

import msgspec

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import Credentials, FunctionConfig, PlatformConfig, StoreConfig

KEEP_RUNNING = b"K"
STOP_IF_IDLE = b"I"
STOPPING = b"S"
PLATFORM_FILE_NAME = "platform.toml"
_SOCKET_NAME = "control.sock"


class ServerState(msgspec.Struct, kw_only=True):
    """What a client learns when it attaches."""

    pid: int
    config: EmulatorConfig
    credentials: Credentials
    function: FunctionConfig
    store: StoreConfig | None
    """None if only the function emulator runs."""
    is_automatic: bool
    """Whether the emulator stops when its last client detaches."""

    def get_platform(self) -> PlatformConfig:
        """Return the platform of an emulator that has a store."""
        assert self.store is not None
        return PlatformConfig(
            store=self.store,
            function=self.function,
            credentials=self.credentials,
            is_emulated=True,
            has_emulated_store=True,
        )


class LaunchRequest(msgspec.Struct, kw_only=True):
    """The arguments of an emulator."""

    directory: str
    """A relative path stays valid if the working directory is renamed."""
    config: EmulatorConfig
    is_automatic: bool
    external_credentials: Credentials | None = None
    """The key of an external store. If set, only the function emulator runs."""
    external_store: StoreConfig | None = None
    """An external store that the watchdog checks from the start."""
    host: str = "127.0.0.1"
    store_port: int = 0
    function_port: int = 0


def create_private_directory(directory: Path) -> None:
    """Create a directory for logs and credentials, or make an existing one private once."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not (ignore_path := directory / ".gitignore").exists():
        directory.chmod(0o700)
        ignore_path.write_text("*\n")


def try_lock_directory(directory: Path) -> BinaryIO | None:
    """Return the lock that only one emulator on `directory` can hold, or None if it is taken."""
    if not directory.exists():
        create_private_directory(directory)
    lock_file = (directory / "server.lock").open("ab")
    try:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        lock_file.close()
        return None
    return lock_file


def create_listener(directory: Path) -> socket.socket:
    """Bind the control socket, for its owner only. The caller holds the directory's lock."""
    (directory / _SOCKET_NAME).unlink(missing_ok=True)
    listener = socket.socket(socket.AF_UNIX)
    with _open_socket_address(directory) as address:
        listener.bind(address)
    (directory / _SOCKET_NAME).chmod(0o600)
    listener.listen(socket.SOMAXCONN)
    return listener


def try_connect(directory: Path) -> socket.socket | None:
    """Return a connection to the control socket, or None if nothing listens on it."""
    connection = socket.socket(socket.AF_UNIX)
    try:
        with _open_socket_address(directory) as address:
            connection.connect(address)
    except (FileNotFoundError, ConnectionRefusedError):
        connection.close()
        return None
    return connection


@contextmanager
def _open_socket_address(directory: Path) -> Iterator[str]:
    """Yield a short alias of the socket's path, since an address has at most 107 bytes."""
    directory_fd = os.open(directory, os.O_PATH)
    try:
        yield f"/proc/self/fd/{directory_fd}/{_SOCKET_NAME}"
    finally:
        os.close(directory_fd)
