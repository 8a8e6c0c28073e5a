"""Starts the emulator's servers, for one command or until they are interrupted."""

import hashlib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import Credentials, PlatformConfig
from scatterfit.emulator.control import create_private_directory
from scatterfit.emulator.launcher import (
    open_function_emulator,
    open_local_emulator,
    open_running_emulator,
    translate_os_errors,
)
from scatterfit.emulator.launcher import serve_emulator as serve_emulator
from scatterfit.emulator.read_only import open_writable_directory
from scatterfit.platforms.local.platform import EmulatedPlatform


@contextmanager
def open_local_platform(
    directory: Path, config: EmulatorConfig | None = None, *, keep_running: bool = False
) -> Iterator[EmulatedPlatform]:
    """Emulate the store and the functions in `directory`, as `open_local_emulator` describes."""
    with ExitStack() as stack:
        with translate_os_errors(directory):
            writable_directory = stack.enter_context(open_writable_directory(directory))
            create_private_directory(writable_directory)
        with open_local_emulator(writable_directory, config, keep_running=keep_running) as settings:
            yield EmulatedPlatform(settings)


@contextmanager
def open_local_functions(
    directory: Path, config: EmulatorConfig | None, external: PlatformConfig, *, keep_running: bool
) -> Iterator[EmulatedPlatform]:
    """Emulate only the functions of `directory`, for the store and credentials of `external`."""
    assert external.credentials is not None
    with open_function_emulator(
        _select_function_directory(directory, external.credentials),
        config,
        external.credentials,
        keep_running=keep_running,
    ) as function:
        yield EmulatedPlatform(replace(external, function=function, is_emulated=True))


def _select_function_directory(directory: Path, credentials: Credentials) -> Path:
    """An emulator's workers have one access key, so a concurrent one gets its own emulator."""
    default = prepare_function_directory(directory)
    separate = default / f"key-{hashlib.sha256(msgspec.json.encode(credentials)).hexdigest()[:8]}"
    for candidate in (separate, default):
        with suppress(OSError), open_running_emulator(candidate) as state:
            if state is not None:
                return candidate if state.credentials == credentials else separate
    return default


def get_function_directory(directory: Path) -> Path:
    """Return the directory of the emulator that serves external stores."""
    return directory / "functions"


def prepare_function_directory(directory: Path) -> Path:
    """Like `get_function_directory`, after making `directory` private."""
    with translate_os_errors(directory):
        create_private_directory(directory)
    return get_function_directory(directory)
