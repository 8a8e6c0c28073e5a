"""Keeps a full disk or a closed pipe behind standard error from ending a command."""

import io
import sys
from typing import Any


class _LossyFile(io.FileIO):
    def write(self, data: Any) -> int:
        """Drop what cannot be written, since there is nowhere to report the failure."""
        try:
            return super().write(data) or len(data)  # None means a full non-blocking pipe.
        except OSError:
            return len(data)


def ignore_standard_error_failures() -> None:
    """Replace the process's own standard error, unless it is closed or was redirected in Python."""
    stream = sys.__stderr__
    if stream is not None and stream is sys.stderr:
        buffer = io.BufferedWriter(_LossyFile(stream.fileno(), "w", closefd=False))
        sys.stderr = io.TextIOWrapper(buffer, stream.encoding, stream.errors, line_buffering=True)
        sys.__stderr__ = sys.stderr  # type: ignore[misc]  # The progress bar writes to it.
