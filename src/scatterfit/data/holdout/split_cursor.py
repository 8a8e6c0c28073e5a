"""Gives rows their `split_hashes` while they are still in file order. Imports no kernel.

A hash can depend on the preceding rows. That dependence ends at fixed offsets of the file, so no
task, epoch or mixed order can move a row to the other side of `data.holdout_fraction`.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import partial

from msgspec import structs

from scatterfit.config.features import ROW_ID_KEY
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.formats.interface import Cursor, Layout, RowRequest, open_cursor
from scatterfit.data.formats.mapped_cursor import MappedCursor
from scatterfit.data.sources.content import Content

SPLIT_BLOCK_SIZE = 1 << 20
"""The stored bytes that are hashed as one sequence. A range is decoded from its block's start."""


def open_split_cursor(
    file: InputFile, content: Content, request: RowRequest, start: int, end: int
) -> Cursor:
    """Like `open_cursor`. Batches have `split_hashes` if the request holds out rows."""
    if not _is_split(request):
        return _open_value_cursor(content, request, start, end)
    if request.columns.features.holdout_key == ROW_ID_KEY and request.config.row_id:
        columns = request.columns._replace(has_row_keys=True)
        cursor = open_cursor(content, request._replace(columns=columns), start, end)
        return MappedCursor(cursor, partial(_hash_row_ids, file, request))
    cursor = _open_value_cursor(content, request, _get_block_start(start), end)
    return _SplitCursor(cursor, request, file)


def _open_value_cursor(content: Content, request: RowRequest, start: int, end: int) -> Cursor:
    """Like `open_cursor`. Batches have `value_hashes` if the holdout key needs them."""
    features = request.columns.features
    value_keys = features.holdout_key and features.holdout_key.value_keys
    if request.is_prediction or not value_keys:
        return open_cursor(content, request, start, end)
    options = request.columns.options

    def hash_values(batch: RowBatch) -> RowBatch:
        from scatterfit.data.fingerprints import hash_numeric_values

        hashes = hash_numeric_values(batch, features, value_keys)
        values = batch.numeric_values if options.has_numeric_values else None
        return replace(batch, value_hashes=hashes, numeric_values=values)

    columns = request.columns._replace(options=structs.replace(options, has_numeric_values=True))
    cursor = open_cursor(content, request._replace(columns=columns), start, end)
    return MappedCursor(cursor, hash_values)


def hash_as_one_sequence(
    rows: RowBatch, request: RowRequest, files: Sequence[InputFile], row_counts: Sequence[int]
) -> RowBatch:
    """Return all `rows` of a small input with hashes that depend on neither format nor files."""
    if not _is_split(request):
        return rows
    import numpy as np

    from scatterfit.data.holdout.split import SplitHasher, limit_held_out

    max_fractions = np.repeat([file.max_holdout_fraction for file in files], row_counts)
    return limit_held_out(SplitHasher(request.columns.features).add_hashes(rows), max_fractions)


def _hash_row_ids(file: InputFile, request: RowRequest, batch: RowBatch) -> RowBatch:
    from scatterfit.data.holdout.split import add_row_id_hashes, limit_held_out

    batch = add_row_id_hashes(batch, request.columns.features)
    batch = limit_held_out(batch, file.max_holdout_fraction)
    return batch if request.columns.has_row_keys else replace(batch, row_keys=None)


class _SplitCursor:
    def __init__(self, cursor: Cursor, request: RowRequest, file: InputFile) -> None:
        from scatterfit.data.holdout.split import SplitHasher

        self._cursor = cursor
        self._hasher = SplitHasher(request.columns.features)
        self._max_fraction = file.max_holdout_fraction
        self._offset = 0
        """The end of the rows that were hashed."""

    def prefetch_until(self, end: int) -> None:
        self._cursor.prefetch_until(end)

    def describe_layout(self) -> Layout:
        return self._cursor.describe_layout()

    def read_rows(self, start: int, end: int) -> Iterator[RowBatch]:
        from scatterfit.data.batches import select_rows

        self._offset = max(self._offset, _get_block_start(start))
        for batch in self._read_until(start):
            yield select_rows(batch, slice(0))
        yield from self._read_until(end)

    def _read_until(self, end: int) -> Iterator[RowBatch]:
        from scatterfit.data.holdout.split import limit_held_out

        while (start := self._offset) < end:
            if start == _get_block_start(start):
                self._hasher.reset_state()
            self._offset = min(end, _get_block_start(start) + SPLIT_BLOCK_SIZE)
            for batch in self._cursor.read_rows(start, self._offset):
                yield limit_held_out(self._hasher.add_hashes(batch), self._max_fraction)


def _is_split(request: RowRequest) -> bool:
    return bool(request.config.holdout_fraction and request.columns.features.holdout_key)


def _get_block_start(offset: int) -> int:
    return offset - offset % SPLIT_BLOCK_SIZE
