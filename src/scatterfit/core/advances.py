"""Lets a computation show that it advances between two batches of its input."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_observer: ContextVar[Callable[[], None] | None] = ContextVar("advance_observer", default=None)


@contextmanager
def observe_advances(observer: Callable[[], None]) -> Iterator[None]:
    """Call `observer` for each `report_advance` of this thread."""
    token = _observer.set(observer)
    try:
        yield
    finally:
        _observer.reset(token)


def report_advance() -> None:
    """Note that this thread has finished a part of its task."""
    if observer := _observer.get():
        observer()
