"""Lets a late worker download the others' outputs while it still uploads its own.

The fleet waits for that worker, whose link would otherwise carry one direction at a time. A worker
that is not late would only pay for polls. See journal/round-roofline.md.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from scatterfit.core.concurrency import TaskScope
from scatterfit.errors import CorruptObjectError, StoreError
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.sections import Section
from scatterfit.protocol.topology import Task
from scatterfit.worker.timing import Progress

GROWTH_FACTOR = 4
"""Each group of reads that finds all its outputs is followed by one of this many times its size."""


class EarlyReads:
    """The sections of one round that a worker has, or is reading, before a task waits for them."""

    def __init__(self, outputs: RoundOutputs, scope: TaskScope, progress: Progress) -> None:
        self._outputs = outputs
        self._scope = scope
        self._progress = progress
        self._reads: dict[tuple[Task, int], asyncio.Future[Section | None]] = {}

    def add_section(self, section: Section) -> None:
        """Spare the download of a section that this worker has stored."""
        read = asyncio.get_running_loop().create_future()
        read.set_result(section)
        self._reads[section.header.identity.task, section.header.section_index] = read

    async def start_reads(self, sources: Sequence[Task], section_index: int) -> None:
        """Read growing groups of `sources`, until an output is missing.

        The reads that have started continue if this call is cancelled.
        """
        start = 0
        count = 1
        while start < len(sources):
            reads = {
                (source, section_index): self._scope.start(self._try_read(source, section_index))
                for source in sources[start : start + count]
            }
            self._reads |= reads
            await asyncio.wait(reads.values())
            if not all(read.result() for read in reads.values()):
                return
            start += count
            count *= GROWTH_FACTOR

    def has_section(self, source: Task, section_index: int) -> bool:
        """Return whether `read_section` probably needs no further request."""
        read = self._reads.get((source, section_index))
        return read is not None and (not read.done() or read.result() is not None)

    async def read_section(self, source: Task, section_index: int) -> Section | None:
        """Like `RoundOutputs.read_section`. It returns an early result only once."""
        read = self._reads.pop((source, section_index), None)
        section = None if read is None else await read
        return section or await self._outputs.read_section(source, section_index)

    async def _try_read(self, source: Task, section_index: int) -> Section | None:
        """The task that needs the section repeats a read that failed, and handles its error."""
        with suppress(CorruptObjectError, StoreError), self._progress.mark_busy_on_slow_transfer():
            return await self._outputs.read_section(source, section_index)
        return None
