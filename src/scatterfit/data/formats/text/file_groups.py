"""Parses many small text files as one batch. See journal/bugs/many-small-files-delay-submission.md.

A parser and its queries cost milliseconds, whatever the number of rows.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.data.formats.delimited.parser import create_tokenizer
from scatterfit.data.formats.interface import Cursor, Layout, RowRequest
from scatterfit.data.formats.jsonl.json_lines import JsonDecoder
from scatterfit.data.formats.text.table_parser import TableParser
from scatterfit.data.malformed_rows import MalformedRowError
from scatterfit.data.schema import Schema, find_partition_values, list_source_names
from scatterfit.data.sources.content import HEAD_SIZE, Content
from scatterfit.errors import InvalidInputError

MAX_GROUP_SIZE = HEAD_SIZE // 2
"""The uncompressed bytes of a file that may join a group, and of a group that takes another."""


class _GroupedCursor:
    """A `Cursor` whose only range is the whole file."""

    def __init__(
        self,
        name: str,
        text: bytes,
        schema: Schema,
        request: RowRequest,
        open_alone: Callable[[], Cursor],
    ) -> None:
        self.name = name
        self.text = text
        """The complete lines after the header."""
        self.schema = schema
        self.request = request
        self.group = [self]
        self._open_alone = open_alone
        self._rows: RowBatch | None = None

    def prefetch_until(self, end: int) -> None:
        """The file is in memory."""

    def describe_layout(self) -> Layout:
        return self._open_alone().describe_layout()

    def read_rows(self, start: int, end: int) -> Iterator[RowBatch]:
        """A group that fails is halved, so a malformed row is handled by its file's own cursor."""
        while len(group := self.group) > 1:
            batches = None
            with suppress(InvalidInputError, MalformedRowError):
                batches = _parse_group(group)
            halves = group[: len(group) // 2], group[len(group) // 2 :]
            for index, cursor in enumerate(group):
                cursor._rows = batches[index] if batches else None
                cursor.group = [] if batches else halves[index >= len(halves[0])]
        self.group = []  # A reference cycle would keep the text in memory.
        return (
            self._open_alone().read_rows(start, end) if self._rows is None else iter([self._rows])
        )


def open_grouped_cursor(
    content: Content,
    schema: Schema,
    request: RowRequest,
    file_groups: dict[object, list[list[_GroupedCursor]]],
    open_alone: Callable[[], Cursor],
) -> Cursor:
    """Return a cursor that shares its parser with those of `file_groups` that decode alike."""
    head = content.read_head(MAX_GROUP_SIZE)
    text = head[schema.header_size :]
    if (
        len(head) == MAX_GROUP_SIZE
        or not text
        or schema.is_sequential
        or schema.is_quoting_inherited
        or request.columns.features.watched_notations  # The observations name one file.
    ):
        return open_alone()
    text += b"\n" * (not text.endswith(b"\n"))
    cursor = _GroupedCursor(content.name, text, schema, request, open_alone)
    names = list_source_names(request.config, has_label=True) if "=" in content.name else ()
    key = schema, tuple(find_partition_values(content.name, names).items())
    groups = file_groups.setdefault(key, [])
    for group in reversed(groups):
        if group[0].request == request and sum(len(c.text) for c in group) < MAX_GROUP_SIZE:
            cursor.group = group
            group.append(cursor)
            return cursor
    groups.append(cursor.group)
    return cursor


class _GroupParser(TableParser):
    def parse_batch(self, text: bytes) -> RowBatch:
        """Return the first rows as one batch, to which `Columns.file_starts` refers."""
        return self._parse_batch(text, len(text), True, 0)[0]


def _parse_group(group: list[_GroupedCursor]) -> list[RowBatch] | None:
    """Return the rows of each file, or None if a record spans two files or a batch is too small."""
    schema, request = group[0].schema, group[0].request
    text = b"".join(cursor.text for cursor in group)
    offsets = np.cumsum([0, *(len(cursor.text) for cursor in group)])
    record_offsets = np.append(_locate_records(text, schema), len(text))
    record_indices = record_offsets.searchsorted(offsets)
    if (record_offsets[record_indices] != offsets).any():
        return None
    file_starts = tuple(zip(record_indices.tolist(), (c.name for c in group), strict=False))
    columns = request.columns._replace(has_positions=True, file_starts=file_starts)
    rows = _GroupParser(group[0].name, schema, request.config, columns).parse_batch(text)
    if rows.row_count + rows.excluded_row_count != record_indices[-1]:
        return None
    assert rows.positions is not None
    row_indices = rows.positions.searchsorted(offsets)
    positions = rows.positions + schema.header_size - offsets[:-1].repeat(np.diff(row_indices))
    shared = replace(rows, positions=positions if request.columns.has_positions else None)
    unshared = replace(shared, observations=(), segment_names=None)
    batches: list[RowBatch] = []
    samples = defaultdict(list)
    for sample in rows.value_samples:
        samples[sample.file_name].append(sample)
    for cursor, bounds, record_count in zip(
        group, pairwise(row_indices.tolist()), np.diff(record_indices).tolist(), strict=True
    ):
        # The first file with a kept row carries what the group has observed.
        is_first = bounds[0] == 0 < bounds[1] or not (batches or rows.row_count)
        source = shared if is_first else unshared
        batch = select_rows(source, slice(*bounds))
        excluded_count = record_count - batch.row_count
        batch = replace(batch, excluded_row_count=excluded_count, observations=source.observations)
        # The join may drop all rows of a file, and its samples with them.
        batches.append(replace(batch, value_samples=(*samples[cursor.name], *samples[""])))
    return batches


def _locate_records(text: bytes, schema: Schema) -> NDArray[np.int64]:
    """Return the offsets of the records up to the first malformed one."""
    if schema.format == "jsonl":
        return JsonDecoder("", (), {}).decode_text(text, len(text), True, 0)[0].row_offsets
    return create_tokenizer(schema).decode_text(text, len(text), True, 0, ())[0].row_offsets
