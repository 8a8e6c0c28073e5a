"""The `scatterfit` command."""

import atexit
import gc
import io
import logging
import os
import sys
import time

from scatterfit.cli.escaping import EscapingFormatter, escape_stream, print_error
from scatterfit.cli.standard_error import ignore_standard_error_failures
from scatterfit.errors import INTERRUPTED_EXIT_STATUS, ScatterfitError

GC_THRESHOLD = 200_000
START_TIME = time.monotonic()
"""The start of the command, before its slow imports."""


def main() -> None:
    if isinstance(file := getattr(sys.stdout, "buffer", None), io.FileIO):
        # With PYTHONUNBUFFERED, the stream would drop the rest of a partial write(2).
        buffer = os.fdopen(file.fileno(), "wb", closefd=False)
        sys.stdout = io.TextIOWrapper(
            buffer, sys.stdout.encoding, sys.stdout.errors, line_buffering=True
        )
    ignore_standard_error_failures()
    sys.stdout = escape_stream(sys.stdout)
    sys.stderr = escape_stream(sys.stderr)
    assert logging.lastResort  # It prints the notes, since the command configures no handler.
    logging.lastResort.setFormatter(EscapingFormatter())
    # Collections that traverse the imported modules take a tenth of a small job's time.
    gc.set_threshold(GC_THRESHOLD)
    atexit.register(gc.freeze)
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # NumPy starts a spinning thread per core.
    try:
        from scatterfit.cli.commands import app  # Slow, so Ctrl-C often arrives here.

        app()
    except KeyboardInterrupt:
        sys.exit(INTERRUPTED_EXIT_STATUS)
    except ScatterfitError as error:
        print_error(error)
        sys.exit(error.exit_status)
    except OSError as error:  # Such as a full disk behind standard output.
        print_error(error)
        sys.exit(1)
