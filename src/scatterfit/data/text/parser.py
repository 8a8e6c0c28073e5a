"""The parser of all delimited text: Criteo, CSV and TSV."""

import ctypes
import dataclasses
from itertools import accumulate
from typing import Any, Protocol

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import Columns, RowBatch, ValueSample
from scatterfit.data.batches import build_batch, select_rows
from scatterfit.data.features.column_kernels import hash_strings
from scatterfit.data.features.invalid_values import describe_invalid_number, describe_invalid_text
from scatterfit.data.features.notations import get_value_mask
from scatterfit.data.malformed_rows import (
    MalformedRowError,
    OverlongRowError,
    describe_invalid_label,
)
from scatterfit.data.schema import MAX_ROW_SIZE, Schema, Source
from scatterfit.data.text import field_kernels, text_kernels
from scatterfit.data.text.field_kernels import Workspace
from scatterfit.data.text.text_kernels import (
    BLOCK_ROW_COUNT,
    PADDING_SIZE,
    SPARE_SEPARATOR_COUNT,
    Dialect,
)

TERMINATOR = b"\n" + bytes(PADDING_SIZE - 1)
MAX_QUOTED_SIZE = 40

_SAMPLE_SIZE = 1 << 17
_CAPACITY_FACTOR = 1.05
_DELIMITER_NAMES = {"\t": "tab", ",": "comma", ";": "semicolon", "|": "pipe"}


class Parser(Protocol):
    """Parses the rows of one text file."""

    def parse_text(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int = 0
    ) -> tuple[RowBatch, int]:
        """Return the rows that start before offset `stop`, and the offset that follows them.

        `text` begins with a row. Unless `is_final` says that the file ends with `text`, parsing
        stops at a row that may be incomplete. Without a label column, the labels are NaN. Raises
        `MalformedRowError` for an overlong row, or after skipping `max_skipped_count` rows.
        """
        ...


class TextParser:
    """A `Parser` that hashes plain columns in one pass. Used by one thread at a time."""

    def __init__(self, schema: Schema, columns: Columns, file_name: str = "") -> None:
        self._file_name = file_name
        self._schema = schema
        self.columns = columns
        self.dialect = _create_dialect(schema)
        constants = [source for source in (schema.label, *schema.fields) if isinstance(source, str)]
        tokens = [constant.encode(errors="surrogateescape") + b"\n" for constant in constants]
        self._constant_text = view_bytes(b"".join(tokens) + TERMINATOR)
        separator_count = len(tokens) + schema.column_count + 2 + SPARE_SEPARATOR_COUNT
        separators = _allocate_block(separator_count)
        address = self._constant_text.ctypes.data
        separators.T[:, : len(tokens) + 1] = list(accumulate(map(len, tokens), initial=address - 1))

        def get_token_index(source: Source) -> int:
            is_constant = isinstance(source, str)
            return constants.index(str(source)) if is_constant else len(tokens) + 1 + int(source)

        header_hash_sum, is_header_initial = _compute_header_signature(schema)
        features = columns.features
        fields = features.scalar_fields
        value_rules = [
            features.get_value_rules(field.name).time_unit
            if field.kind == "numeric"
            else get_value_mask(features, field.name, refuses_lists=schema.label is None)
            for field in fields
        ]
        self.workspace = Workspace(
            separators,
            first_token_index=len(tokens) + 1,
            label_token_index=-1 if schema.label is None else get_token_index(schema.label),
            token_indices=np.array([get_token_index(source) for source in schema.fields], np.int64),
            numeric_count=columns.numeric_count,
            is_canonical=features.version > 1,
            hash_keys=np.array([field.hash_key for field in fields], np.int64),
            value_rules=np.array(value_rules, np.int64),
            boundaries=np.array([value for field in fields for value in field.boundaries]),
            boundary_offsets=np.cumsum([0, *(len(field.boundaries) for field in fields)]),
            row_offsets=np.empty((BLOCK_ROW_COUNT + 1, 2), np.int64),
            words=_allocate_block(columns.field_count).view(np.uint64),
            unquoted=np.empty(2 * MAX_ROW_SIZE + PADDING_SIZE, np.uint8),
            header_hash_sum=header_hash_sum,
            is_header_initial=is_header_initial,
        )

    def parse_text(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int = 0
    ) -> tuple[RowBatch, int]:
        """See `Parser`."""
        view = view_bytes(text)
        columns = self.columns
        capacity = estimate_row_count(view, self._schema.column_count)
        labels = np.empty(capacity, np.float32)
        hashes = np.empty((capacity, columns.field_count), np.uint32)
        values = np.empty((capacity, columns.value_count), np.float32)
        source = view
        is_padded = False
        offset = row_count = skipped_count = 0
        while True:
            status, parsed_count, row_offset, next_offset, detail = field_kernels.parse_rows(
                source,
                stop - offset,
                is_padded,
                self.dialect,
                self.workspace,
                columns.options.has_real_labels,
                labels[row_count:],
                hashes[row_count:],
                values[row_count:],
            )
            row_count += parsed_count
            if status == text_kernels.ROW_TOO_LONG:
                raise OverlongRowError(offset + row_offset)
            if status != text_kernels.STOPPED:
                skipped_count += 1
                if skipped_count > max_skipped_count:
                    cause = self.describe_error(status, detail)
                    raise MalformedRowError(offset + row_offset, cause)
                source = source[next_offset:]
                offset = offset + next_offset
                continue
            source = source[row_offset:]
            offset = offset + row_offset
            if offset < stop and row_count == len(labels):
                labels, hashes, values = map(_double_capacity, (labels, hashes, values))
            elif offset < stop and is_final and not is_padded:
                # The kernel stops before the last rows, so only those are copied to be padded.
                source = view_bytes(source.tobytes() + TERMINATOR)
                is_padded = True
            else:
                break
        batch = build_batch(columns, labels, hashes, values)
        if columns.features.is_provisional:
            batch = dataclasses.replace(batch, value_samples=self._sample_values(view[:offset]))
        return select_rows(batch, slice(row_count), skipped_count), offset

    def _sample_values(self, text: NDArray[np.uint8]) -> tuple[ValueSample, ...]:
        """`text` has complete rows."""
        from scatterfit.data.text.sample_kernels import classify_rows

        fields = self.columns.features.fields
        records = np.empty((len(fields), count_line_feeds(text.data) + 1, 3), np.uint64)
        padded = view_bytes(b"".join((text.data, TERMINATOR)))
        counts = classify_rows(padded, len(text), self.dialect, self.workspace, records)
        return tuple(
            ValueSample(
                field.name,
                field.kind == "numeric",
                "" if isinstance(source, str) else self._file_name,
                records[index, : counts[index]].copy(),
            )
            for index, (field, source) in enumerate(zip(fields, self._schema.fields, strict=True))
        )

    def describe_error(self, status: int, detail: int) -> str:
        """Return the cause of an error, from what a kernel has returned about the row."""
        if status == text_kernels.UNCLOSED_QUOTE:
            return (
                f"the quote in column {detail + 1} is not closed within the file and the row "
                f"limit of {MAX_ROW_SIZE} bytes; see data.quoting"
            )
        if status == text_kernels.TEXT_AFTER_QUOTE:
            return f"text follows the closing quote in column {detail + 1}; see data.quoting"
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
    tokenizer = TextParser(replace(schema, label=None, fields=()), Columns(0, 0))
    tokenizer.dialect = _create_dialect(schema)
    return tokenizer


def _create_dialect(schema: Schema) -> Dialect:
    return Dialect(
        ord(schema.delimiter),
        has_quotes=schema.quoting != "none",
        has_escapes=schema.quoting == "backslash",
        column_count=schema.column_count,
        skips_empty_rows=isinstance(schema.label, int),
    )


def _compute_header_signature(schema: Schema) -> tuple[int, NDArray[np.bool_]]:
    """See `Workspace`. Column numbers, as in `0,1,2`, have none: a valid row may equal them."""
    names = () if schema.format == "criteo" else schema.column_names
    tokens = [name.encode(errors="surrogateescape").strip(b" ") for name in names]
    is_initial = np.zeros(256, np.bool_)
    if all(token.isdigit() for token in tokens if token):
        return -1, is_initial
    is_initial[[ord(" "), *(token[0] for token in tokens if token)]] = True
    offsets = np.cumsum([0, *map(len, tokens)], dtype=np.int64)
    padded_text = np.frombuffer(bytearray(b"".join(tokens) + bytes(8)), np.uint8)
    return int(hash_strings(0, offsets, padded_text).sum(dtype=np.int64)), is_initial


def estimate_row_count(text: NDArray[np.uint8], column_count: int) -> int:
    """Return a likely upper bound. Counting every line would read `text` from memory twice."""
    sample = text[:_SAMPLE_SIZE]
    row_count = _CAPACITY_FACTOR * count_line_feeds(sample.data) * len(text) / max(len(sample), 1)
    return min(int(row_count), len(text) // column_count) + 1


def _double_capacity(rows: NDArray[Any]) -> NDArray[Any]:
    return np.concatenate((rows, np.empty_like(rows)))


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
