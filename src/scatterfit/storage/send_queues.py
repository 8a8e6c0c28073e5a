"""The progress of uploads, which obstore does not report. The kernel's send queues show it."""

import asyncio
import fcntl
import sys
import termios
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from scatterfit.storage.hedging import ON_TRANSFER_PROGRESS

SAMPLE_INTERVAL_SECONDS = 0.5
MIN_QUEUED_BYTES = 2**14
"""The head of a request is smaller, so polls do not count as progress."""


@contextmanager
def report_upload_progress(size: int) -> Iterator[None]:
    """Call `ON_TRANSFER_PROGRESS` while any large body of this process is being transmitted."""
    task = asyncio.create_task(_watch_send_queues()) if size >= MIN_QUEUED_BYTES else None
    try:
        yield
    finally:
        if task is not None:
            task.cancel()


async def _watch_send_queues() -> None:
    previous_sizes: dict[str, int] = {}
    while True:
        await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
        sizes = _read_queue_sizes()
        if any(sizes.get(descriptor) != size for descriptor, size in previous_sizes.items()):
            ON_TRANSFER_PROGRESS.get()()
        previous_sizes = sizes


def _read_queue_sizes() -> dict[str, int]:
    """Return the unacknowledged bytes of each socket that has at least `MIN_QUEUED_BYTES`."""
    sizes = {}
    with suppress(OSError):
        for path in Path("/proc/self/fd").iterdir():
            with suppress(OSError):  # It is closed, or no socket.
                result = fcntl.ioctl(int(path.name), termios.TIOCOUTQ, bytes(4))
                sizes[path.name] = int.from_bytes(result, sys.byteorder)
    return {descriptor: size for descriptor, size in sizes.items() if size >= MIN_QUEUED_BYTES}
