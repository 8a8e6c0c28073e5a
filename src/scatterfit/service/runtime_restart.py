"""Replaces the interpreter of a function's process.

See journal/bugs/builder-patches-reach-other-runs.md.
"""

import os
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

_RESTART_TIME_VARIABLE = "SCATTERFIT_RESTART_TIME"
_INITIAL_DIRECTORY = Path.cwd()


def _list_inheritable_descriptors() -> set[int]:
    descriptors = set()
    for path in Path("/proc/self/fd").iterdir():
        with suppress(OSError):  # It was closed after the listing.
            if os.get_inheritable(int(path.name)):
                descriptors.add(int(path.name))
    return descriptors


_INITIAL_DESCRIPTORS = _list_inheritable_descriptors()


def read_interpreter_age() -> float:
    """Return the seconds since the start of the process, or since `restart_runtime`."""
    start_ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    start_time = os.environ.get(_RESTART_TIME_VARIABLE, start_ticks / os.sysconf("SC_CLK_TCK"))
    return time.clock_gettime(time.CLOCK_BOOTTIME) - float(start_time)


def restart_runtime() -> NoReturn:
    """Run the process's command again. The Runtime API then repeats the unanswered event."""
    # Unlike `os.environ`, this file has the variables with which the command was started.
    entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    variables = dict(entry.split("=", 1) for entry in entries if "=" in entry)
    variables[_RESTART_TIME_VARIABLE] = str(time.clock_gettime(time.CLOCK_BOOTTIME))
    for descriptor in _list_inheritable_descriptors() - _INITIAL_DESCRIPTORS:
        with suppress(OSError):
            os.set_inheritable(descriptor, False)
    os.chdir(_INITIAL_DIRECTORY)
    os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], variables)
