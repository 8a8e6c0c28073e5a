"""The `scatterfit` command."""

import sys

from scatterfit.cli.escaping import escape_stream
from scatterfit.errors import INTERRUPTED_EXIT_STATUS, ScatterfitError


def main() -> None:
    sys.stdout = escape_stream(sys.stdout)
    sys.stderr = escape_stream(sys.stderr)
    try:
        from scatterfit.cli.commands import app  # Slow, so Ctrl-C often arrives here.

        app()
    except KeyboardInterrupt:
        sys.exit(INTERRUPTED_EXIT_STATUS)
    except ScatterfitError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(error.exit_status)
    except OSError as error:  # Such as a full disk behind standard output.
        sys.exit(f"error: {error}")
