"""The notes of inspection, which a command that reuses its result must show too."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_notes: ContextVar[list[str]] = ContextVar("notes")
_is_held = ContextVar("is_held", default=False)
_logger = logging.getLogger(__name__)


def log_note(text: str) -> None:
    _notes.get([]).append(text)
    if not _is_held.get():
        _logger.warning("note: %s", text)


@contextmanager
def collect_notes() -> Iterator[list[str]]:
    """Yield a list to which this thread's notes are appended."""
    token = _notes.set([])
    try:
        yield _notes.get()
    finally:
        _notes.reset(token)


@contextmanager
def hold_notes() -> Iterator[list[str]]:
    """Like `collect_notes`, but log nothing. That is for an attempt which may be discarded."""
    token = _is_held.set(True)
    try:
        with collect_notes() as notes:
            yield notes
    finally:
        _is_held.reset(token)
