"""Reads malformed input again, so that a damaged transfer is never attributed to the file."""

from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

import xxhash

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.files.reading import READ_AHEAD_COUNT, map_ahead
from scatterfit.errors import InputUnavailableError, InvalidInputError, StoreUnavailableError

MAX_ATTEMPT_COUNT = 5

Result = TypeVar("Result")

cache_invalidators: list[Callable[[], None]] = []
"""Each empties a cache of downloaded metadata, which a new attempt must not rely on."""


class _UnconfirmedReadError(Exception):
    """The bytes that an attempt parsed may differ from the stored ones."""


class RecordingSource:
    """A `FileSource` that can check afterwards that its downloads were intact."""

    def __init__(self, source: FileSource, records_digests: bool) -> None:
        self._source = source
        self._records_digests = records_digests
        self._reads: deque[tuple[InputFile, int, int, bytes | None]] = deque()

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        data = self._source.read_file(file, start, end)
        if file.bucket:
            digest = xxhash.xxh3_128_digest(data) if self._records_digests else None
            self._reads.append((file, start, end, digest))
        return data

    def has_unconfirmed_reads(self) -> bool:
        return bool(self._reads)

    def confirm_reads(self) -> None:
        """Download each range since the last call again, and end the attempt if one differs."""
        reads = [self._reads.popleft() for _ in range(len(self._reads))]
        if not all(map_ahead(self._is_intact, reads, READ_AHEAD_COUNT)):
            raise _UnconfirmedReadError

    def _is_intact(self, read: tuple[InputFile, int, int, bytes | None]) -> bool:
        file, start, end, digest = read
        return digest == xxhash.xxh3_128_digest(self._source.read_file(file, start, end))


def retry_damaged_reads(
    parse: Callable[[RecordingSource], Result], source: FileSource, may_skip_rows: bool
) -> Result:
    """Return `parse(source)`. Raise its `InvalidInputError` only if a second download agrees.

    `parse` must call `confirm_reads` before it returns or stores a result with a skipped row.
    Well-formed input is read once, and is not even hashed unless `may_skip_rows`.
    """
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        recording_source = RecordingSource(source, may_skip_rows or attempt_index > 0)
        with suppress(_UnconfirmedReadError):
            try:
                return parse(recording_source)
            except InputUnavailableError:
                raise
            except InvalidInputError:
                # The first attempt may have used cached metadata, which it cannot confirm.
                if attempt_index > 0 or not recording_source.has_unconfirmed_reads():
                    recording_source.confirm_reads()
                    raise
        for invalidate_cache in cache_invalidators:
            invalidate_cache()
    raise StoreUnavailableError(
        f"repeated downloads of an input file differed in {MAX_ATTEMPT_COUNT} attempts, so they "
        "are altered in transit"
    )
