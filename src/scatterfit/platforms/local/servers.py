"""Starts the emulator's servers, for one command or until they are interrupted."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import PlatformConfig
from scatterfit.emulator.launcher import open_function_emulator, open_local_emulator
from scatterfit.emulator.launcher import serve_emulator as serve_emulator
from scatterfit.platforms.local.platform import EmulatedPlatform


@contextmanager
def open_local_platform(
    directory: Path, config: EmulatorConfig | None = None, *, keep_running: bool = False
) -> Iterator[EmulatedPlatform]:
    """Emulate the store and the functions in `directory`, as `open_local_emulator` describes."""
    with open_local_emulator(directory, config, keep_running=keep_running) as settings:
        yield EmulatedPlatform(settings)


@contextmanager
def open_local_functions(
    directory: Path, config: EmulatorConfig | None, external: PlatformConfig, *, keep_running: bool
) -> Iterator[EmulatedPlatform]:
    """Emulate only the functions, for the store and the credentials of `external`."""
    assert external.credentials is not None
    with open_function_emulator(
        directory, config, external.credentials, keep_running=keep_running
    ) as function:
        yield EmulatedPlatform(replace(external, function=function, is_emulated=True))
