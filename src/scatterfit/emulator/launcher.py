"""Starts the emulators, or attaches to the ones that already run on a directory."""

import contextlib
import fcntl
import logging
import os
import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import Credentials, FunctionConfig, PlatformConfig
from scatterfit.emulator import control
from scatterfit.emulator.control import LaunchRequest, ServerState
from scatterfit.emulator.pidfd import open_pidfd
from scatterfit.errors import EmulatorError, InvalidJobError

CONTROL_TIMEOUT_SECONDS = 120
_RETRY_SECONDS = 0.02
_LOG_NAME = "emulator.log"
_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def open_local_emulator(
    directory: Path, config: EmulatorConfig | None = None, *, keep_running: bool = False
) -> Iterator[PlatformConfig]:
    """Attach to the emulator on `directory`, and start both servers first if none runs.

    An emulator started here stops, with all its processes, when its last client leaves the
    context or dies. After a client with `keep_running`, it also waits until all runs have ended
    and no worker has run for `idle_timeout_seconds`.
    `config` None accepts any running emulator. Otherwise an automatically started emulator with
    another config is replaced if it is idle, and raises `EmulatorError` if it is not.
    """
    with _attach_client(directory, config, None, keep_running) as state:
        yield state.get_platform()


@contextlib.contextmanager
def open_function_emulator(
    directory: Path,
    config: EmulatorConfig | None,
    credentials: Credentials,
    *,
    keep_running: bool = False,
) -> Iterator[FunctionConfig]:
    """Like `open_local_emulator`, but for an external store that accepts `credentials`.

    Workers get `credentials`, and requests to the returned endpoint must be signed with them.
    """
    if config is not None and (
        config.faults == "store_outage" or any(r.get_method() != "INVOKE" for r in config.rules)
    ):
        raise InvalidJobError("[emulator] has store faults, but the store is not emulated")
    with _attach_client(directory, config, credentials, keep_running) as state:
        yield state.function


def serve_emulator(
    directory: Path,
    config: EmulatorConfig,
    host: str,
    store_port: int,
    function_port: int,
    on_ready: Callable[[Path], None],
    external: PlatformConfig | None = None,
) -> None:
    """Run both servers until SIGINT or SIGTERM. Call this from the main thread.

    `on_ready` receives the path of the platform file. A port of 0 selects a free port.
    With `external`, only the functions run, for its store, and no platform file is written.
    """
    from scatterfit.emulator.daemon import run_emulator  # Clients need none of the servers.

    request = LaunchRequest(
        directory=str(directory),
        config=config,
        is_automatic=False,
        external_credentials=external.credentials if external else None,
        external_store=external.store if external else None,
        host=host,
        store_port=store_port,
        function_port=function_port,
    )
    with lock_emulator_directory(directory), control.create_listener(directory) as listener:
        run_emulator(request, listener, on_ready)


@contextlib.contextmanager
def open_running_emulator(directory: Path) -> Iterator[ServerState | None]:
    """Attach to the emulator on `directory`, or yield None if none runs. This writes nothing."""
    connection = control.try_connect(directory)
    if connection is None or (state := _read_state(connection)) is None:
        yield None
        return
    with connection:
        yield state


@contextlib.contextmanager
def lock_emulator_directory(directory: Path) -> Iterator[None]:
    """Exclude other emulators from `directory`, and raise each `OSError` as `EmulatorError`."""
    with translate_os_errors(directory):
        lock_file = control.try_lock_directory(directory)
        if lock_file is None:
            raise EmulatorError(f"an emulator already runs on {directory}")
        with lock_file:
            yield


@contextlib.contextmanager
def translate_os_errors(directory: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise EmulatorError(f"the emulator on {directory} failed: {error}") from error


@contextlib.contextmanager
def _attach_client(
    directory: Path,
    config: EmulatorConfig | None,
    external_credentials: Credentials | None,
    keep_running: bool,
) -> Iterator[ServerState]:
    request = LaunchRequest(
        directory=str(directory),
        config=config or EmulatorConfig(),
        is_automatic=True,
        external_credentials=external_credentials,
    )
    with translate_os_errors(directory):
        connection, state, process = _connect_or_start(directory, request)
        if state.is_automatic and config not in (None, state.config):
            with connection:
                connection.sendall(control.STOP_IF_IDLE)
                _detach_client(connection, state.pid, process)
            connection, state, process = _connect_or_start(directory, request)
    with connection:
        try:
            _check_store(directory, state, external_credentials)
            _check_config(directory, state, config)
            if keep_running:
                connection.sendall(control.KEEP_RUNNING)
            yield state
        finally:
            with translate_os_errors(directory):
                _detach_client(connection, state.pid, process)


def _connect_or_start(
    directory: Path, request: LaunchRequest
) -> tuple[socket.socket, ServerState, subprocess.Popen[bytes] | None]:
    """Retry while another emulator holds the lock but is still starting or already stopping."""
    deadline = time.monotonic() + CONTROL_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        if lock_file := control.try_lock_directory(directory):
            with lock_file:
                first_connection, process = _start_daemon(directory, request, lock_file)
            if state := _read_state(first_connection):
                return first_connection, state, process
            exit_status = process.wait()
            log_tail = (directory / _LOG_NAME).read_text(errors="replace")[-2000:].strip()
            raise EmulatorError(f"the emulator exited with status {exit_status}: {log_tail}")
        connection = control.try_connect(directory)
        if connection is not None and (state := _read_state(connection)):
            return connection, state, None
        time.sleep(_RETRY_SECONDS)
    raise TimeoutError(f"no response within {CONTROL_TIMEOUT_SECONDS} s")


def _start_daemon(
    directory: Path, request: LaunchRequest, lock_file: BinaryIO
) -> tuple[socket.socket, subprocess.Popen[bytes]]:
    """Connect before the daemon exists, so that it sees this client die at any later time."""
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(control.create_listener(directory))
        log = stack.enter_context((directory / _LOG_NAME).open("wb"))
        # If this process has closed a standard stream, a file can have that stream's descriptor.
        descriptors = [
            fcntl.fcntl(file, fcntl.F_DUPFD_CLOEXEC, 3)
            for file in (listener.fileno(), lock_file.fileno())
        ]
        for descriptor in descriptors:
            stack.callback(os.close, descriptor)
        connection = control.try_connect(directory)
        assert connection is not None
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "scatterfit.emulator.daemon", str(descriptors[0])],
            stdin=subprocess.PIPE,
            stdout=log,
            stderr=log,
            pass_fds=descriptors,
            start_new_session=True,
        )
    assert process.stdin is not None
    with process.stdin:
        process.stdin.write(msgspec.json.encode(request))
    return connection, process


def _read_state(connection: socket.socket) -> ServerState | None:
    """Return the server's first line, or close `connection` if the server has closed it."""
    connection.settimeout(CONTROL_TIMEOUT_SECONDS)
    with connection.makefile("rb") as stream, contextlib.suppress(ConnectionError):
        if line := stream.readline():
            return msgspec.json.decode(line, type=ServerState)
    connection.close()
    return None


def _detach_client(
    connection: socket.socket, pid: int, process: subprocess.Popen[bytes] | None
) -> None:
    """If this client is the last, return only when the emulator has exited."""
    is_stopping = False
    with contextlib.suppress(ConnectionError):
        connection.shutdown(socket.SHUT_WR)
        is_stopping = connection.recv(1) == control.STOPPING
    if is_stopping:
        _wait_for_exit(pid)
    if process is not None and process.poll() is None:
        threading.Thread(target=process.wait, daemon=True).start()


def _wait_for_exit(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError), os.fdopen(open_pidfd(pid), "rb", 0) as file:
        poller = select.poll()
        poller.register(file, select.POLLIN)
        if not poller.poll(CONTROL_TIMEOUT_SECONDS * 1000):
            raise TimeoutError(f"pid {pid} has not exited within {CONTROL_TIMEOUT_SECONDS} s")


def _check_store(directory: Path, state: ServerState, credentials: Credentials | None) -> None:
    if credentials != (state.credentials if state.store is None else None):
        raise EmulatorError(
            f"the emulator on {directory} (pid {state.pid}) serves another store, or has other "
            "credentials; wait until it stops, or use another directory"
        )


def _check_config(directory: Path, state: ServerState, config: EmulatorConfig | None) -> None:
    if config is None or config == state.config:
        return
    differences = ", ".join(
        f"{name}={getattr(state.config, name)!r} instead of {value!r}"
        for name, value in msgspec.structs.asdict(config).items()
        if value != getattr(state.config, name)
    )
    message = f"the emulator on {directory} (pid {state.pid}) runs with {differences}"
    if state.is_automatic:
        raise EmulatorError(f"{message}; wait until it stops, or use another directory")
    if config != EmulatorConfig():
        _logger.warning("%s", message)
