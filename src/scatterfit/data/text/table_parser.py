"""Parses text through Arrow, for JSON lines and for jobs that need more than plain columns."""

from bisect import bisect_left
from dataclasses import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import list_input_names
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.arrow.tables import TableConverter
from scatterfit.data.batches import collect_batches
from scatterfit.data.features.columns import get_features
from scatterfit.data.malformed_rows import MalformedRowError, OverlongRowError
from scatterfit.data.schema import Schema, list_job_steps, list_source_names
from scatterfit.data.text.decoding import DecodedRows, Decoder
from scatterfit.data.text.delimited import DelimitedDecoder
from scatterfit.data.text.json_lines import JsonDecoder, find_lines_end

BATCH_TEXT_SIZE = 2 << 20
"""The bytes that are decoded at a time. It bounds the memory of the decoded columns."""


class TableParser:
    """A `Parser` that hashes with `TableConverter`. Used by one thread at a time."""

    def __init__(self, name: str, schema: Schema, config: DataConfig, columns: Columns) -> None:
        has_label = schema.label is not None
        is_json = schema.format == "jsonl"
        names = list_source_names(config, has_label) if is_json else schema.column_names
        self._columns = columns
        self._has_json_lines = is_json and not schema.is_sequential
        self._converter = TableConverter(names, name, config, columns, has_label)
        self._decoder: Decoder = (
            _create_json_decoder(name, schema, config, columns)
            if is_json
            else DelimitedDecoder(schema, self._converter.column_names)
        )

    def parse_text(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int = 0
    ) -> tuple[RowBatch, int]:
        """See `Parser`."""
        view = memoryview(text)
        if self._has_json_lines and stop > 0:
            # A range is entered at a line feed, so all records of a line are in one range.
            stop = find_lines_end(view, stop, is_final)
            view = view[:stop]
            is_final = True
        batches: list[RowBatch] = []
        offset = 0
        while offset < min(stop, len(view)):
            size = min(BATCH_TEXT_SIZE, stop - offset)
            rows = self._decoder.decode_text(view[offset:], size, is_final)
            if not rows.size and not rows.errors:
                break
            try:
                batches.append(self._convert_rows(rows, max_skipped_count))
            except MalformedRowError as error:
                raise MalformedRowError(offset + error.offset, str(error)) from None
            max_skipped_count -= batches[-1].skipped_row_count
            offset += rows.size
        return collect_batches(batches, self._columns), offset

    def _convert_rows(self, rows: DecodedRows, max_skipped_count: int) -> RowBatch:
        """Hash `rows`. The offset of a `MalformedRowError` is in their text."""
        errors = rows.errors
        skipped_count = min(len(errors), max_skipped_count)
        if skipped_count and isinstance(errors[skipped_count - 1], OverlongRowError):
            skipped_count -= 1
        table = rows.table
        if skipped_count < len(errors):
            # An earlier row may have an invalid value, and the error names the first.
            table = table.slice(0, bisect_left(rows.row_offsets, errors[skipped_count].offset))
        try:
            batch = self._converter.convert_batch(table, max_skipped_count - skipped_count)
        except MalformedRowError as error:
            raise MalformedRowError(int(rows.row_offsets[error.offset]), str(error)) from None
        if skipped_count < len(errors):
            raise errors[skipped_count]
        return replace(batch, skipped_row_count=batch.skipped_row_count + skipped_count)


def _create_json_decoder(
    name: str, schema: Schema, config: DataConfig, columns: Columns
) -> JsonDecoder:
    has_label = schema.label is not None
    types = (columns.declared_features or get_features(config)).column_types
    input_names = list_input_names(list_job_steps(config, has_label))
    input_types = {key: types.get(key, "") for key in input_names}
    return JsonDecoder(name, list_source_names(config, has_label), input_types, schema.absent_keys)
