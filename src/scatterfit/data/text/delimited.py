"""Decodes columns of delimited text to Arrow strings, and hashes others in the same pass."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.data.malformed_rows import MalformedRowError, OverlongRowError
from scatterfit.data.schema import MAX_ROW_SIZE, Schema
from scatterfit.data.text.decoding import DecodedRows, create_table
from scatterfit.data.text.parser import (
    TERMINATOR,
    TextParser,
    estimate_row_count,
    view_bytes,
)
from scatterfit.data.text.text_kernels import PADDING_SIZE, ROW_TOO_LONG
from scatterfit.data.text.token_kernels import extract_columns


class DelimitedDecoder:
    """The `Decoder` of Criteo, CSV and TSV files. Used by one thread at a time."""

    def __init__(self, schema: Schema, names: Sequence[str], parser: TextParser) -> None:
        """The columns `names` are decoded, and the fields of `parser` are hashed."""
        self._names = list(names)
        self._column_count = schema.column_count
        self._parser = parser
        indices = np.array([schema.column_names.index(name) for name in names], np.int64)
        self._token_indices = parser.workspace.first_token_index + indices

    def decode_text(self, text: Buffer, stop: int, is_final: bool) -> DecodedRows:
        """See `Decoder`."""
        # The kernel stops before the last rows of a file unless padding follows them.
        is_padded = is_final and len(text) <= stop + MAX_ROW_SIZE + PADDING_SIZE
        view = view_bytes(b"".join((text, TERMINATOR)) if is_padded else text)
        parser = self._parser
        capacity = estimate_row_count(view[:stop], self._column_count)
        offsets = np.empty((len(self._names), capacity + 1), np.int64)
        row_offsets = np.empty(capacity, np.int64)
        hashes = np.empty((capacity, parser.columns.field_count), np.uint32)
        data, row_count, size, failures, is_valid = extract_columns(
            view,
            stop,
            is_padded,
            parser.dialect,
            parser.workspace,
            self._token_indices,
            hashes,
            offsets,
            row_offsets,
        )
        errors = [
            OverlongRowError(offset)
            if status == ROW_TOO_LONG
            else MalformedRowError(offset, parser.describe_error(status, detail))
            for offset, status, detail in failures
        ]
        arrays = _create_arrays(offsets[:, : row_count + 1], data)
        table = create_table(dict(zip(self._names, arrays, strict=True)), row_count)
        valid_hashes = hashes[:row_count] if is_valid and hashes.shape[1] else None
        return DecodedRows(table, row_offsets[:row_count], errors, size, valid_hashes)


def _create_arrays(offsets: NDArray[np.int64], data: NDArray[np.uint8]) -> list[pa.Array]:
    """Wrap the output of `extract_columns` without copying it or validating its UTF-8."""
    row_count = offsets.shape[1] - 1
    bitmaps = np.packbits(offsets[:, 1:] != offsets[:, :-1], axis=1, bitorder="little")
    columns = np.split(data, np.cumsum(offsets[:, -1] + 8))
    return [
        pa.Array.from_buffers(pa.large_string(), row_count, list(map(pa.py_buffer, buffers)))
        for buffers in zip(bitmaps, offsets, columns, strict=False)
    ]
