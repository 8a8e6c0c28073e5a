"""Parses text through Arrow, for JSON lines and for jobs that need more than plain columns."""

import dataclasses
from bisect import bisect_left
from collections.abc import Mapping
from functools import cache, partial

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import list_input_names
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.arrow.tables import TableConverter
from scatterfit.data.arrow.usage import list_plain_names
from scatterfit.data.batches import collect_batches
from scatterfit.data.features.columns import get_features
from scatterfit.data.malformed_rows import MalformedRowError, OverlongRowError
from scatterfit.data.schema import (
    Schema,
    Source,
    find_partition_values,
    list_job_steps,
    list_source_names,
    resolve_columns,
)
from scatterfit.data.text.decoding import DecodedRows, Decoder
from scatterfit.data.text.delimited import DelimitedDecoder
from scatterfit.data.text.json_lines import JsonDecoder, find_lines_end
from scatterfit.data.text.parser import TextParser, create_tokenizer

BATCH_TEXT_SIZE = 2 << 20
"""About the bytes that are decoded to Arrow at a time, which bounds the memory of the columns."""


class TableParser:
    """A `Parser` that hashes with `TableConverter`. Used by one thread at a time.

    Plain columns bypass Arrow, except in a batch where one has an invalid
    value: only the converter knows whether the filter keeps that row.
    """

    def __init__(self, name: str, schema: Schema, config: DataConfig, columns: Columns) -> None:
        is_json = schema.format == "jsonl"
        plain_names = list_plain_names(config, columns, schema.label is not None)
        if is_json:
            defaults = find_partition_values(name, plain_names)
            plain_names = [key for key in plain_names if "." not in key and key not in defaults]
        self._columns = columns
        self._has_json_lines = is_json and not schema.is_sequential
        self._has_plain_names = bool(plain_names)
        create_stages = partial(_create_stages, name, schema, config, columns)
        self._stages = create_stages(plain_names)
        self._get_arrow_stages = cache(partial(create_stages, []))
        factor = 1 + len(plain_names) // (1 + len(self._stages[1].column_names))
        self._batch_size = factor * BATCH_TEXT_SIZE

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
            size = min(self._batch_size, stop - offset)
            decoder, converter = self._stages
            rows = decoder.decode_text(view[offset:], size, is_final)
            if self._has_plain_names and rows.hashes is None:
                decoder, converter = self._get_arrow_stages()
                rows = decoder.decode_text(view[offset:], min(size, BATCH_TEXT_SIZE), is_final)
            if not rows.size and not rows.errors:
                break
            try:
                batches.append(_convert_rows(converter, rows, max_skipped_count))
            except MalformedRowError as error:
                raise MalformedRowError(offset + error.offset, str(error)) from None
            max_skipped_count -= batches[-1].skipped_row_count
            offset += rows.size
        return collect_batches(batches, self._columns), offset


def _convert_rows(converter: TableConverter, rows: DecodedRows, max_skipped_count: int) -> RowBatch:
    """Hash `rows`. The offset of a `MalformedRowError` is in their text."""
    errors = rows.errors
    skipped_count = min(len(errors), max_skipped_count)
    if skipped_count and isinstance(errors[skipped_count - 1], OverlongRowError):
        skipped_count -= 1
    table = rows.table
    if skipped_count < len(errors):
        # An earlier row may have an invalid value, and the error names the first.
        table = table.slice(0, bisect_left(rows.row_offsets, errors[skipped_count].offset))
    hashes = None if rows.hashes is None else rows.hashes[: len(table)]
    try:
        batch = converter.convert_batch(table, max_skipped_count - skipped_count, hashes)
    except MalformedRowError as error:
        raise MalformedRowError(int(rows.row_offsets[error.offset]), str(error)) from None
    if skipped_count < len(errors):
        raise errors[skipped_count]
    return dataclasses.replace(batch, skipped_row_count=batch.skipped_row_count + skipped_count)


def _create_stages(
    name: str, schema: Schema, config: DataConfig, columns: Columns, plain_names: list[str]
) -> tuple[Decoder, TableConverter]:
    has_label = schema.label is not None
    is_json = schema.format == "jsonl"
    names = list_source_names(config, has_label) if is_json else schema.column_names
    converter = TableConverter(names, name, config, columns, has_label, schema.format, plain_names)
    if not is_json:
        sources = resolve_columns(names, plain_names, config, name)
        parser = _create_plain_parser(schema, columns, sources) or create_tokenizer(schema)
        return DelimitedDecoder(schema, converter.column_names, parser), converter
    types = (columns.declared_features or get_features(config)).column_types
    input_names = list_input_names(list_job_steps(config, has_label))
    keys = list(dict.fromkeys(plain_names))
    decoder = JsonDecoder(
        name,
        converter.column_names,
        {key: types.get(key, "") for key in input_names},
        schema.absent_keys,
        keys,
        _create_plain_parser(
            replace(schema, column_count=2 * len(keys)),
            columns,
            {key: 2 * index for index, key in enumerate(keys)},
        ),
    )
    return decoder, converter


def _create_plain_parser(
    schema: Schema, columns: Columns, sources: Mapping[str, Source]
) -> TextParser | None:
    """The fields without a source are hashed as missing, and later overwritten."""
    fields = tuple(sources.get(field.name, "") for field in columns.features.scalar_fields)
    return TextParser(replace(schema, fields=fields), columns) if sources else None
