"""The emulator's main process: serves the function APIs and owns the store's processes.

As a module, this is the automatically started emulator. Its argument is the descriptor of the
control socket, and its standard input is a `LaunchRequest`.
"""

import asyncio
import contextlib
import os
import signal
import socket
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from scatterfit.config.emulator import EmulatorConfig, list_bucket_names
from scatterfit.config.platform import Credentials, FunctionConfig, PlatformConfig, StoreConfig
from scatterfit.emulator.attachments import Attachments
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.control import PLATFORM_FILE_NAME, LaunchRequest, ServerState
from scatterfit.emulator.faults.presets import list_rules
from scatterfit.emulator.functions.scheduler import WatchdogEvent
from scatterfit.emulator.functions.server import FunctionServer
from scatterfit.emulator.pidfd import open_pidfd
from scatterfit.emulator.store import StoreSettings, create_bucket, start_store_server
from scatterfit.emulator.store.revisions import UNCONFIRMED_FILE_NAME, MachineIdentity
from scatterfit.errors import EmulatorError

STORE_DIRECTORY_NAME = "store"
CREDENTIALS_FILE_NAME = "credentials.json"


def run_emulator(
    request: LaunchRequest, control_listener: socket.socket, on_ready: Callable[[Path], None]
) -> None:
    """Serve until a signal, or the last client of an automatic emulator, ends it."""
    uvloop.run(_serve_until_stopped(request, control_listener, on_ready))


def create_stop_event() -> asyncio.Event:
    """Return an event that SIGINT and SIGTERM set."""
    stop_event = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
    return stop_event


def _load_or_create_credentials(directory: Path) -> Credentials:
    """Return the same credentials at each start, so that clients outlive a restart."""
    path = directory / CREDENTIALS_FILE_NAME
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode(path.read_bytes(), type=Credentials)
    credentials = generate_credentials()
    path.unlink(missing_ok=True)
    path.touch(mode=0o600, exist_ok=False)
    path.write_bytes(msgspec.json.encode(credentials))
    return credentials


async def _serve_until_stopped(
    request: LaunchRequest, control_listener: socket.socket, on_ready: Callable[[Path], None]
) -> None:
    stop_event = create_stop_event()
    directory = Path(request.directory)
    credentials = request.external_credentials or (
        generate_credentials() if request.is_automatic else _load_or_create_credentials(directory)
    )
    has_store = request.external_credentials is None
    function_server = FunctionServer(
        directory=directory / "functions",
        config=request.config,
        credentials=credentials,
        has_emulated_store=has_store,
    )
    async with contextlib.AsyncExitStack() as stack:
        address = request.host, request.function_port
        listener = stack.enter_context(socket.create_server(address))
        store = None
        if has_store:
            buckets = list_bucket_names(request.config.bucket_count)
            address = request.host, request.store_port
            store = stack.enter_context(
                open_store(directory, request.config, credentials, buckets, address, stop_event.set)
            )
        state = ServerState(
            pid=os.getpid(),
            config=request.config,
            credentials=credentials,
            function=FunctionConfig(endpoint=f"http://{request.host}:{listener.getsockname()[1]}"),
            store=store,
            is_automatic=request.is_automatic,
        )
        platform_path = directory / PLATFORM_FILE_NAME
        if has_store:
            platform_path.unlink(missing_ok=True)
            # Attached clients need no file, and `prune` must work on a full disk.
            with contextlib.suppress(OSError) if request.is_automatic else contextlib.nullcontext():
                write_platform_file(platform_path, state.get_platform())
            stack.callback(platform_path.unlink, missing_ok=True)
        on_ready(platform_path.absolute())
        scheduler = await stack.enter_async_context(function_server.serve_requests(listener))
        if watched_store := store or request.external_store:
            scheduler.add_store(WatchdogEvent(watched_store, state.function))
        attachments = Attachments(state, scheduler.probe_idle_seconds, stop_event)
        # The socket's address is an alias that was valid only while it was being bound.
        options: dict[str, Any] = {"cleanup_socket": False} if sys.version_info >= (3, 13) else {}
        server = await asyncio.start_unix_server(
            attachments.serve_client, sock=control_listener, **options
        )
        stack.callback(server.close)
        await attachments.wait_until_stopped()


@contextlib.contextmanager
def open_store(
    emulator_directory: Path,
    config: EmulatorConfig,
    credentials: Credentials,
    buckets: tuple[str, ...],
    address: tuple[str, int],
    on_exit: Callable[[], None],
    is_confirmed: bool = True,
    identity: MachineIdentity | None = None,
) -> Iterator[StoreConfig]:
    """Run the store. If it exits by itself, call `on_exit`, and raise on leaving the context."""
    directory = emulator_directory / STORE_DIRECTORY_NAME
    for bucket in buckets:
        create_bucket(directory, bucket)
    with contextlib.suppress(OSError):  # It may be read-only, or another user's.
        directory.chmod(0o700)
    if is_confirmed:
        (directory / UNCONFIRMED_FILE_NAME).unlink(missing_ok=True)
    else:
        (directory / UNCONFIRMED_FILE_NAME).touch()
    with start_store_server(
        directory,
        credentials,
        settings=_build_store_settings(config),
        host=address[0],
        port=address[1],
        process_count=config.store_process_count,
        identity=identity,
    ) as server:
        exit_fd = open_pidfd(server.process.pid)
        asyncio.get_running_loop().add_reader(exit_fd, on_exit)
        try:
            yield StoreConfig(buckets=buckets, endpoint=server.endpoint)
        finally:
            asyncio.get_running_loop().remove_reader(exit_fd)
            os.close(exit_fd)
        if (exit_status := server.process.poll()) is not None:
            raise EmulatorError(f"the store emulator exited with status {exit_status}")


def _build_store_settings(config: EmulatorConfig) -> StoreSettings:
    return StoreSettings(
        latency_profile=None if config.latency == "none" else config.latency,
        reads_per_second=config.reads_per_second or None,
        writes_per_second=config.writes_per_second or None,
        worker_bytes_per_second=config.worker_bytes_per_second or None,
        seed=config.seed,
        fault_rules=list_rules(config),
        record_history=config.record_history,
    )


def write_platform_file(path: Path, platform: PlatformConfig) -> None:
    """Replace `path` atomically with a file of mode 0600. TOML has no null, so omit None."""
    tables = {
        name: {key: item for key, item in value.items() if item is not None}
        if isinstance(value, dict)
        else value
        for name, value in msgspec.to_builtins(platform).items()
    }
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(msgspec.toml.encode(tables))
        Path(temporary_name).replace(path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)


if __name__ == "__main__":
    launch_request = msgspec.json.decode(sys.stdin.buffer.read(), type=LaunchRequest)
    try:
        run_emulator(launch_request, socket.socket(fileno=int(sys.argv[1])), lambda _: None)
    except (EmulatorError, OSError) as error:
        sys.exit(str(error))
