"""A POSIX timer that kills this process, also while it is stopped or cannot acquire the GIL."""

import ctypes
import signal
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

SIGEV_SIGNAL = 0
SIGEVENT_SIZE = 64

SetKillTimeout = Callable[[float], object]
"""Ends the process after that many seconds, unless it is called again before."""


@contextmanager
def open_kill_timer() -> Iterator[SetKillTimeout | None]:
    """Yield a timer that is disarmed until its first call, or None if the kernel refuses one.

    `signal.setitimer` cannot do this, because only SIGKILL reaches a stopped process.
    """
    library = ctypes.CDLL("librt.so.1")
    event = struct.pack("Pii", 0, signal.SIGKILL, SIGEV_SIGNAL).ljust(SIGEVENT_SIZE, b"\0")
    timer = ctypes.c_void_p()
    if library.timer_create(time.CLOCK_MONOTONIC, event, ctypes.byref(timer)) != 0:
        yield None
        return

    def set_timeout(seconds: float) -> None:
        itimerspec = struct.pack("4l", 0, 0, *divmod(round(seconds * 10**9), 10**9))
        library.timer_settime(timer, 0, itimerspec, None)

    try:
        yield set_timeout
    finally:
        library.timer_delete(timer)  # The platform freezes a warm process between invocations.
