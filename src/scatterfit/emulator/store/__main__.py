"""The supervisor, which forks the server processes and ends them together.

It reads `ServerArguments` from standard input, prints its endpoint or the reason for a failure,
and runs until standard input closes, a signal arrives or a server process dies.
"""

import asyncio
import contextlib
import fcntl
import os
import resource
import select
import signal
import socket
import sys
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NoReturn

import msgspec
import uvloop

from scatterfit.emulator.faults.log import prepare_fault_log, read_injections
from scatterfit.emulator.http import start_http_server
from scatterfit.emulator.ports import reserve_port
from scatterfit.emulator.store.disk import create_directory, sync_directory
from scatterfit.emulator.store.faults import RESTART_SIGNAL
from scatterfit.emulator.store.history import lock_history
from scatterfit.emulator.store.launcher import ServerArguments
from scatterfit.emulator.store.report import get_process_list_path
from scatterfit.emulator.store.service import StoreService

DISK_THREAD_COUNT = 32
_HANDLED_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGCHLD, RESTART_SIGNAL)


def _lock_directory(directory: Path) -> None:
    """Lock `directory` until all processes exit."""
    create_directory(directory / "buckets")
    try:
        descriptor = os.open(directory / "store.lock", os.O_CREAT | os.O_RDWR, 0o600)
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise OSError(f"another server is using the directory {directory}") from None


def _recover_directory(directory: Path) -> None:
    """Clean up after the previous processes. Directories stay: a full disk cannot create one."""
    for path in [*directory.glob("staging/*"), *directory.glob("volatile/*/*")]:
        path.unlink()
    (directory / "staging").mkdir(exist_ok=True)
    get_process_list_path(directory).mkdir(parents=True, exist_ok=True)
    # A killed writer may have named a file without syncing its directory.
    for bucket_path in (directory / "buckets").iterdir():
        sync_directory(bucket_path)


def _create_listeners(arguments: ServerArguments) -> list[socket.socket]:
    if arguments.process_count < 1:
        raise ValueError(f"process_count={arguments.process_count} must be at least 1")
    # Without the reservation, SO_REUSEPORT would silently share another server's port.
    with reserve_port(arguments.host, arguments.port) as port:
        return [
            socket.create_server((arguments.host, port), backlog=socket.SOMAXCONN, reuse_port=True)
            for _ in range(arguments.process_count)
        ]


async def _serve_until_closed(service: StoreService, listener: socket.socket, pipe: int) -> None:
    loop = asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(DISK_THREAD_COUNT))
    # Every state on disk is valid, so there is nothing to finish before exiting.
    loop.add_reader(pipe, os._exit, 0)
    server = await start_http_server(service.handle_request, listener)
    await server.serve_forever()


def _run_server_process(
    arguments: ServerArguments, process_index: int, listener: socket.socket, pipe: int, offset: int
) -> NoReturn:
    try:
        signal.set_wakeup_fd(-1)
        for number in _HANDLED_SIGNALS:
            signal.signal(number, signal.SIG_DFL)
        directory = Path(arguments.directory)
        service = StoreService(
            directory,
            arguments.credentials,
            arguments.settings,
            process_index,
            offset,
            arguments.identity,
        )
        uvloop.run(_serve_until_closed(service, listener, pipe))
    finally:
        traceback.print_exc()
        os._exit(1)


def _wait_for_signal(receiver: socket.socket) -> int | None:
    """Return the next signal that ends the server processes, or None for end of input."""
    while receiver.fileno() in select.select([sys.stdin.fileno(), receiver.fileno()], [], [])[0]:
        number = receiver.recv(1)[0]
        # A child that stops or continues also causes SIGCHLD.
        if number != signal.SIGCHLD or os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            return number
    return None


def _serve_until_signal(
    arguments: ServerArguments, listeners: list[socket.socket], receiver: socket.socket, offset: int
) -> int | None:
    """Run the server processes, and return the signal that ended them, or None for end of input."""
    directory = Path(arguments.directory)
    pids = []
    read_end, write_end = os.pipe()
    for process_index, listener in enumerate(listeners):
        if (pid := os.fork()) == 0:
            os.close(write_end)
            _run_server_process(arguments, process_index, listener, read_end, offset)
        pids.append(pid)
        (get_process_list_path(directory) / str(pid)).touch()
    with contextlib.suppress(BrokenPipeError):
        endpoint = f"http://{arguments.host}:{listeners[0].getsockname()[1]}\n"
        os.write(sys.stdout.fileno(), endpoint.encode())
    signal_number = _wait_for_signal(receiver)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    with lock_history(directory) if arguments.settings.record_history else contextlib.nullcontext():
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
    for pid in pids:
        os.waitpid(pid, 0)
    os.close(read_end)
    os.close(write_end)
    return signal_number


def _supervise_processes(arguments: ServerArguments, listeners: list[socket.socket]) -> bool:
    """Serve, and restart on request. Return whether a server process died.

    The listeners stay open during a restart, so that no other program can take the port.
    """
    directory = Path(arguments.directory)
    offset = prepare_fault_log(directory)
    receiver, sender = socket.socketpair()
    sender.setblocking(False)
    signal.set_wakeup_fd(sender.fileno())
    while True:
        for number in _HANDLED_SIGNALS:
            signal.signal(number, lambda *_: None)
        signal_number = _serve_until_signal(arguments, listeners, receiver, offset)
        if signal_number != RESTART_SIGNAL:
            return signal_number == signal.SIGCHLD
        restarts = [e for e in read_injections(directory, None) if e.fault == "store_restart"]
        select.select([sys.stdin.fileno(), receiver], [], [], restarts[-1].seconds or 0)
        _recover_directory(directory)


def main() -> int:
    try:
        arguments = msgspec.json.decode(sys.stdin.buffer.readline(), type=ServerArguments)
        listeners = _create_listeners(arguments)
        _lock_directory(Path(arguments.directory))
        _recover_directory(Path(arguments.directory))
        os.chdir(arguments.directory)  # Relative paths stay valid if the directory is renamed.
        arguments.directory = os.curdir
    except (OSError, OverflowError, ValueError, msgspec.DecodeError) as error:
        print(error, flush=True)
        return 1
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    has_failed = _supervise_processes(arguments, listeners)
    if has_failed:
        print("the store emulator stopped because a server process died", file=sys.stderr)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
