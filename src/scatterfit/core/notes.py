"""The notes of inspection, which a command that reuses its result must show too."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_notes: ContextVar[list[str]] = ContextVar("notes")
_logger = logging.getLogger(__name__)


def log_note(text: str) -> None:
    _notes.get([]).append(text)
    _logger.warning("note: %s", text)


@contextmanager
def collect_notes() -> Iterator[list[str]]:
    """Yield a list to which this thread's notes are appended."""
    token = _notes.set([])
    try:
        yield _notes.get()
    finally:
        _notes.reset(token)
