"""The parser of all delimited text: Criteo, CSV and TSV."""

import ctypes
import sys
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import Columns, RowBatch, ValueSample
from scatterfit.data.batches import collect_batches
from scatterfit.data.features.column_kernels import MAX_CLASSIFIED_COUNT, classify_strings
from scatterfit.data.features.fractions import list_watched_names, observe_fractions
from scatterfit.data.features.invalid_values import describe_invalid_number, describe_invalid_text
from scatterfit.data.features.notations import get_value_mask
from scatterfit.data.features.spelling_codes import Codes
from scatterfit.data.features.spellings import SpellingObserver
from scatterfit.data.formats.delimited import text_kernels
from scatterfit.data.formats.delimited.field_kernels import Workspace, hash_column_name
from scatterfit.data.formats.delimited.row_kernels import TAIL_SIZE, Output, join_blocks, parse_rows
from scatterfit.data.formats.delimited.text_kernels import (
    BLOCK_ROW_COUNT,
    PADDING_SIZE,
    SPARE_SEPARATOR_COUNT,
    Dialect,
)
from scatterfit.data.formats.positions import shift_positions
from scatterfit.data.malformed_rows import (
    InvalidValueError,
    MalformedRowError,
    OverlongRowError,
    describe_invalid_label,
)
from scatterfit.data.schema import MAX_ROW_SIZE, Schema, Source

TERMINATOR = b"\n" + bytes(PADDING_SIZE - 1)
MAX_QUOTED_SIZE = 40

_SAMPLE_SIZE = 1 << 17
_CAPACITY_FACTOR = 1.05
_DELIMITER_NAMES = {"\t": "tab", ",": "comma", ";": "semicolon", "|": "pipe"}

Strings = tuple[NDArray[np.int64], NDArray[np.uint8]]
"""The offsets and the padded bytes of a column."""


class DecodedRows(NamedTuple):
    """The valid rows at the start of a text."""

    row_offsets: NDArray[np.int64]
    hashes: NDArray[np.uint32]
    codes: Codes
    """By field and row. It may have further columns."""
    skipped_count: int
    size: int
    """The offset of the next row."""
    error: MalformedRowError | None
    """Why the next row is malformed, if it could not be skipped."""
    observations: tuple[object, ...] = ()


class Parser(ABC):
    """Parses the rows of one text file. Used by one thread at a time."""

    columns: Columns

    def parse_text(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int = 0
    ) -> tuple[RowBatch, int]:
        """Return the rows that start before offset `stop`, and the offset that follows them.

        `text` begins with a row. Unless `is_final` says that the file ends with `text`, parsing
        stops at a row that may be incomplete. Without a label column, the labels are NaN. Raises
        `MalformedRowError` for an overlong row, or after skipping `max_skipped_count` rows.
        """
        view = memoryview(text)
        batches = []
        offset = 0
        while offset < min(stop, len(view)):
            try:
                batch, size = self._parse_batch(
                    view[offset:], stop - offset, is_final, max_skipped_count
                )
            except MalformedRowError as error:
                error.offset += offset
                raise
            if not size:
                break
            batches.append(shift_positions(batch, offset))
            max_skipped_count -= batch.skipped_row_count
            offset += size
        return collect_batches(batches, self.columns), offset

    def check_following_text(self, text: Buffer, is_final: bool) -> bool:
        """Complete the checks of the parsed rows that depend on `text`, which follows them.

        Return False if that needs a longer `text`.
        """
        return True

    @abstractmethod
    def _parse_batch(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int
    ) -> tuple[RowBatch, int]:
        """Like `parse_text` for the first rows. The size is 0 only if the first is incomplete."""


class TextParser(Parser):
    """Hashes plain columns in one pass."""

    def __init__(
        self, schema: Schema, columns: Columns, file_name: str = "", is_partial: bool = False
    ) -> None:
        """With `is_partial`, the caller converts the label, and an invalid value ends decoding."""
        self._file_name = file_name
        self._schema = schema
        self.columns = columns
        self.dialect = Dialect(
            ord(schema.delimiter),
            has_quotes=schema.quoting != "none",
            has_escapes=schema.quoting == "backslash",
            may_be_unquoted=schema.may_be_unquoted,
            column_count=schema.column_count,
            skips_empty_rows=isinstance(schema.label, int),
            label_index=schema.label if isinstance(schema.label, int) else schema.label_index,
        )
        label = None if is_partial else schema.label
        constants = [source for source in (label, *schema.fields) if isinstance(source, str)]
        tokens = [constant.encode(errors="surrogateescape") + b"\n" for constant in constants]
        self._constant_text = view_bytes(b"".join(tokens) + TERMINATOR)
        separator_count = len(tokens) + schema.column_count + 2 + SPARE_SEPARATOR_COUNT
        separators = _allocate_block(separator_count)
        address = self._constant_text.ctypes.data
        separators.T[:, : len(tokens) + 1] = list(accumulate(map(len, tokens), initial=address - 1))
        self._constants = constants
        header_hash_sum, is_header_initial = _compute_header_signature(schema)
        features = columns.features
        fields = features.scalar_fields
        self._spellings = SpellingObserver(features, file_name, [field.name for field in fields])
        self.coded_field_count = len(fields) if features.watched_notations else 0
        sources = schema.fields[: columns.field_count]  # `remove_fields` leaves one unhashed.
        value_rules = [
            features.get_value_rules(field.name).time_unit
            if field.kind == "numeric"
            else get_value_mask(features, field.name, refuses_lists=schema.label is None)
            for field in fields
        ]
        self.workspace = Workspace(
            separators,
            first_token_index=len(tokens) + 1,
            label_token_index=-1 if label is None else self._get_token_index(label),
            skips_invalid_values=not is_partial,
            has_real_labels=columns.options.has_real_labels,
            token_indices=np.array(list(map(self._get_token_index, sources)), np.int64),
            numeric_count=columns.numeric_count,
            is_canonical=features.version > 1,
            hash_keys=np.array([field.hash_key for field in fields], np.int64),
            value_rules=np.array(value_rules, np.int64),
            boundaries=np.array([value for field in fields for value in field.boundaries]),
            boundary_offsets=np.cumsum([0, *(len(field.boundaries) for field in fields)]),
            bin_indices=np.array(
                [index for f in fields for index in f.get_bin_indices()], np.int64
            ),
            cycle_hour_counts=np.array([field.cycle_hour_count for field in fields], np.int64),
            units_per_hour=np.array([field.units_per_hour for field in fields], np.int64),
            row_offsets=np.empty((BLOCK_ROW_COUNT + 1, 2), np.int64),
            words=_allocate_block(columns.field_count).view(np.uint64),
            unquoted=np.empty(2 * MAX_ROW_SIZE + PADDING_SIZE, np.uint8),
            header_hash_sum=header_hash_sum,
            is_header_initial=is_header_initial,
        )

    def _parse_batch(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int
    ) -> tuple[RowBatch, int]:
        features = self.columns.features
        pairs = zip(features.fields, self._schema.fields, strict=False)
        columns = {field.name: source for field, source in pairs}
        names = columns if features.is_provisional else features.fractions.keys() & columns.keys()
        sources = list({columns[name] for name in names})
        rows, output, strings = self.decode_text(text, stop, is_final, max_skipped_count, sources)
        if rows.error:
            raise rows.error
        count = len(rows.hashes)
        samples = tuple(self._sample_values(strings)) if features.is_provisional else ()
        watched_names = filter(columns.__contains__, list_watched_names(features, samples))
        batch = RowBatch(
            output.labels[:count],
            rows.hashes,
            output.values[:count] if self.columns.options.has_numeric_values else None,
            rows.skipped_count,
            positions=rows.row_offsets if self.columns.has_positions else None,
            value_samples=samples,
            observations=(
                *(observe_fractions(name, *strings[columns[name]]) for name in watched_names),
                *self._spellings.observe_codes(rows.codes, rows.hashes),
            ),
        )
        return batch, rows.size

    def decode_text(
        self,
        text: Buffer,
        stop: int,
        is_final: bool,
        max_skipped_count: int,
        sources: Sequence[Source],
    ) -> tuple[DecodedRows, Output, dict[Source, Strings]]:
        """Like `_parse_batch`, and also return the tokens of the distinct `sources`."""
        view = view_bytes(text)
        tail = view_bytes(view[-TAIL_SIZE:].tobytes() + TERMINATOR if is_final else b"")
        capacity = estimate_row_count(view[: stop + MAX_ROW_SIZE], self._schema.column_count)
        token_size = stop + TAIL_SIZE + capacity * (len(self._constant_text) - len(TERMINATOR))
        output = Output(
            labels=np.empty(capacity, np.float32),
            hashes=np.empty((capacity, self.columns.field_count), np.uint32),
            values=np.empty((capacity, self.columns.value_count), np.float32),
            codes=np.empty((self.coded_field_count, capacity), np.uint16),
            row_offsets=np.empty(capacity, np.int64),
            token_indices=np.array(list(map(self._get_token_index, sources)), np.int64),
            token_offsets=np.empty((len(sources), capacity + 1), np.int64),
            blocks=np.empty(token_size if sources else 0, np.uint8),
        )
        output.token_offsets[:, 0] = 0
        status, detail, size, skipped_count, block_starts = parse_rows(
            view, tail, stop, max_skipped_count, self.dialect, self.workspace, output
        )
        count = block_starts[-1]
        hashes = output.hashes[:count]
        error = self._create_error(status, detail, size)
        rows = DecodedRows(
            output.row_offsets[:count], hashes, output.codes, skipped_count, size, error
        )
        if not sources:
            return rows, output, {}
        offsets = output.token_offsets[:, : count + 1]
        data = np.split(join_blocks(output, block_starts), np.cumsum(offsets[:-1, -1] + 8))
        return rows, output, dict(zip(sources, zip(offsets, data, strict=True), strict=True))

    def _get_token_index(self, source: Source) -> int:
        constants = self._constants
        return constants.index(source) if isinstance(source, str) else len(constants) + 1 + source

    def _sample_values(self, strings: dict[Source, Strings]) -> Iterator[ValueSample]:
        for field, source in zip(self.columns.features.fields, self._schema.fields, strict=True):
            is_numeric = field.kind == "numeric"
            max_count = MAX_CLASSIFIED_COUNT if is_numeric else sys.maxsize
            mask = get_value_mask(self.columns.features, field.name, refuses_lists=False)
            records = classify_strings(*strings[source], max_count, mask)
            file_name = "" if isinstance(source, str) else self._file_name
            yield ValueSample(field.name, is_numeric, file_name, records)

    def _create_error(self, status: int, detail: int, offset: int) -> MalformedRowError | None:
        if status == text_kernels.STOPPED:
            return None
        if status == text_kernels.ROW_TOO_LONG:
            return OverlongRowError(offset)
        kind = InvalidValueError if status >= text_kernels.INVALID_LABEL else MalformedRowError
        return kind(offset, self._describe_error(status, detail))

    def _describe_error(self, status: int, detail: int) -> str:
        if status == text_kernels.UNCLOSED_QUOTE:
            return (
                f"the quote in column {detail + 1} is not closed within the file and the row "
                f"limit of {MAX_ROW_SIZE} bytes; see data.quoting"
            )
        if status == text_kernels.TEXT_AFTER_QUOTE:
            return f"text follows the closing quote in column {detail + 1}; see data.quoting"
        if status == text_kernels.QUOTED_ROWS:
            return (
                "the lines between two quotes are valid both as one value and as rows; set "
                'data.quoting, or `quoting` of predict, to "standard" if quotes enclose values, '
                'or to "none" if they are ordinary characters'
            )
        if status == text_kernels.ZERO_FILL:
            return "the row is filled with NUL bytes"
        if status == text_kernels.REPEATED_HEADER:
            return "repeated header; pass the parts of a concatenated file as separate files"
        if status == text_kernels.WRONG_COLUMN_COUNT:
            count = self._schema.column_count
            name = _DELIMITER_NAMES.get(self._schema.delimiter, repr(self._schema.delimiter))
            return f"expected {count} {name}-separated fields, found {detail}"
        token_index, row = divmod(detail, BLOCK_ROW_COUNT)
        start, end = self.workspace.separators[token_index : token_index + 2, row].tolist()
        token_bytes = ctypes.string_at(start + 1, end - start - 1)
        token = token_bytes[:MAX_QUOTED_SIZE].decode(errors="replace")
        if status == text_kernels.INVALID_LABEL:
            return describe_invalid_label(token, self.columns)
        column = token_index - self.workspace.first_token_index + 1
        location = f"column {column}" if column > 0 else "a partition directory"
        if status == text_kernels.INVALID_UTF8:
            return describe_invalid_text(token_bytes, location)
        return describe_invalid_number(token, location)


def create_tokenizer(schema: Schema) -> TextParser:
    """Return a parser without a label or fields, which only splits rows."""
    return TextParser(replace(schema, fields=()), Columns(0, 0), is_partial=True)


def _compute_header_signature(schema: Schema) -> tuple[int, NDArray[np.bool_]]:
    """See `Workspace`. Column numbers, as in `0,1,2`, have none: a valid row may equal them."""
    names = () if schema.format == "criteo" else schema.column_names
    tokens = [name.encode(errors="surrogateescape").strip(b" ") for name in names]
    is_initial = np.zeros(256, np.bool_)
    if all(token.isdigit() for token in tokens if token):
        return -1, is_initial
    initials = b"".join(token[:1] for token in tokens)
    is_initial[list(b" " + initials + initials.swapcase())] = True
    return sum(hash_column_name(view_bytes(token)) for token in tokens), is_initial


def estimate_row_count(text: NDArray[np.uint8], column_count: int) -> int:
    """Return a likely upper bound. Counting every line would read `text` from memory twice."""
    sample = text[:_SAMPLE_SIZE]
    row_count = _CAPACITY_FACTOR * count_line_feeds(sample.data) * len(text) / max(len(sample), 1)
    return min(int(row_count), len(text) // column_count) + 1


def _allocate_block(size: int) -> NDArray[np.int64]:
    """Return `size` words for each row of a block, aligned to the cache lines."""
    words = np.empty(size * BLOCK_ROW_COUNT + 8, np.int64)
    aligned = words[-words.ctypes.data % 64 // 8 :][: size * BLOCK_ROW_COUNT]
    return aligned.reshape(size, BLOCK_ROW_COUNT)


def count_line_feeds(text: Buffer) -> int:
    """Return the number of line feeds in `text`, without holding the GIL."""
    return text_kernels.count_line_feeds(view_bytes(text))


def view_bytes(text: Buffer) -> NDArray[np.uint8]:
    """Return a read-only array, so that every buffer type uses one compiled signature."""
    return np.frombuffer(memoryview(text).toreadonly(), np.uint8)
