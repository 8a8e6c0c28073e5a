"""Reports the progress of compilation, which delays the first command after an installation."""

import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any, cast

from numba.core import event

REPORT_INTERVAL_SECONDS = 3.0


class _Listener(event.Listener):  # type: ignore[misc]
    def __init__(self, report_count: Callable[[int], None]) -> None:
        self._report_count = report_count
        self._function_count = 0
        self._report_time = time.monotonic()

    def on_start(self, _: Any) -> None:
        pass

    def on_end(self, _: Any) -> None:
        self._function_count += 1
        if time.monotonic() - self._report_time >= REPORT_INTERVAL_SECONDS:
            self._report_time = time.monotonic()
            self._report_count(self._function_count)


def observe_compilation(report_count: Callable[[int], None]) -> AbstractContextManager[None]:
    """Periodically pass the number of functions that this process has compiled in the block."""
    context = event.install_listener("numba:compile", _Listener(report_count))
    return cast(AbstractContextManager[None], context)
