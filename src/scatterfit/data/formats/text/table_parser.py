"""Parses text through Arrow, for JSON lines and for jobs that need more than plain columns."""

import dataclasses
import sys
from collections.abc import Callable, Mapping
from functools import cache, partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import list_input_names
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.arrow.usage import list_plain_names
from scatterfit.data.batches import create_empty_batch
from scatterfit.data.features.columns import get_features
from scatterfit.data.formats.delimited.parser import (
    DecodedRows,
    Parser,
    TextParser,
    create_tokenizer,
)
from scatterfit.data.formats.jsonl.json_key_gaps import KeyGapDetector
from scatterfit.data.formats.jsonl.json_lines import JsonDecoder, find_lines_end
from scatterfit.data.formats.tables import TableConverter
from scatterfit.data.malformed_rows import InvalidValueError, MalformedRowError
from scatterfit.data.schema import (
    Schema,
    Source,
    find_partition_values,
    list_job_steps,
    list_source_names,
    resolve_columns,
)

BATCH_TEXT_SIZE = 2 << 20
"""About the bytes that are decoded to Arrow at a time, which bounds the memory of the columns."""

_FIRST_LOOKAHEAD_SIZE = 1024

DecodedColumns = tuple[DecodedRows, dict[str, pa.Array]]
"""Every value is a string, or null if it is empty or absent."""
Decoder = Callable[[Buffer, int, bool, int], DecodedColumns]
"""Has the arguments of `Parser.parse_text`. Raises `InvalidValueError` for a plain column."""


class TableParser(Parser):
    """Hashes with `TableConverter`.

    Plain columns bypass Arrow, except in a batch where one has an invalid
    value: only the converter knows whether the filter keeps that row.
    """

    def __init__(self, name: str, schema: Schema, config: DataConfig, columns: Columns) -> None:
        is_json = schema.format == "jsonl"
        plain_names = list_plain_names(config, columns, schema.label is not None)
        if is_json:
            defaults = find_partition_values(name, plain_names)
            plain_names = [key for key in plain_names if "." not in key and key not in defaults]
        self.columns = columns
        self._has_json_lines = is_json and not schema.is_sequential
        self._detector = KeyGapDetector(name, config)
        create_stages = partial(_create_stages, name, schema, config, columns, self._detector)
        self._stages = create_stages(plain_names)
        self._get_arrow_stages = cache(partial(create_stages, []))
        factor = 1 + len(plain_names) // (1 + len(self._stages[1].column_names))
        self._batch_size = factor * BATCH_TEXT_SIZE

    def parse_text(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int = 0
    ) -> tuple[RowBatch, int]:
        """See `Parser`."""
        if self._has_json_lines and stop > 0:
            # A range is entered at a line feed, so all records of a line are in one range.
            stop = find_lines_end(text, stop, is_final)
            return super().parse_text(memoryview(text)[:stop], stop, True, max_skipped_count)
        return super().parse_text(text, stop, is_final, max_skipped_count)

    def check_following_text(self, text: Buffer, is_final: bool) -> bool:
        """See `Parser`. A range can be far shorter than the gap of a JSON key in which it ends."""
        gaps = self._detector.gaps
        sizes = {key: gap.row_count for key, gap in gaps.items() if gap.affected_count}
        self._detector.gaps = later_gaps = dict(gaps)
        offset = 0
        while sizes:
            decode, _ = self._get_arrow_stages()
            stop = min(offset + _FIRST_LOOKAHEAD_SIZE, BATCH_TEXT_SIZE)
            rows, _ = decode(memoryview(text)[offset:], stop, is_final, sys.maxsize)
            if not rows.size:
                break
            offset += rows.size
            sizes = {
                key: gap.row_count
                for key, gap in later_gaps.items()
                if gap.affected_count and sizes.get(key) == gap.row_count - len(rows.row_offsets)
            }
        self._detector.gaps = gaps
        return is_final or not sizes

    def _parse_batch(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int
    ) -> tuple[RowBatch, int]:
        try:
            decode, converter = self._stages
            rows, arrays = decode(text, min(stop, self._batch_size), is_final, max_skipped_count)
        except InvalidValueError:
            decode, converter = self._get_arrow_stages()
            rows, arrays = decode(text, min(stop, BATCH_TEXT_SIZE), is_final, max_skipped_count)
        if not rows.size and not rows.error:
            return create_empty_batch(self.columns), 0
        # A job that reads only partition directories still needs the row count.
        table = pa.record_batch(arrays or {"": pa.nulls(len(rows.row_offsets))})
        hashes = rows.hashes if rows.hashes.shape[1] else None
        try:
            batch = converter.convert_batch(table, max_skipped_count - rows.skipped_count, hashes)
        except MalformedRowError as error:
            raise MalformedRowError(int(rows.row_offsets[error.offset]), str(error)) from None
        if rows.error:  # Only now, because the error names the first malformed row.
            raise rows.error
        skipped_count = batch.skipped_row_count + rows.skipped_count
        batch = dataclasses.replace(batch, observations=batch.observations + rows.observations)
        return dataclasses.replace(batch, skipped_row_count=skipped_count), rows.size


def _create_stages(
    name: str,
    schema: Schema,
    config: DataConfig,
    columns: Columns,
    detector: KeyGapDetector,
    plain_names: list[str],
) -> tuple[Decoder, TableConverter]:
    has_label = schema.label is not None
    is_json = schema.format == "jsonl"
    names = list_source_names(config, has_label) if is_json else schema.column_names
    converter = TableConverter(names, name, config, columns, has_label, schema.format, plain_names)
    if not is_json:
        sources = resolve_columns(names, plain_names, config, name)
        parser = _create_plain_parser(schema, columns, sources) or create_tokenizer(schema)
        indices = {key: names.index(key) for key in converter.column_names}
        return partial(_decode_delimited, parser, indices), converter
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
        schema.usual_keys and schema.usual_keys + schema.rare_keys,
        {config.label, config.weight or config.label, *config.numeric}.difference(config.derived),
        lists_keys=has_label,
    )
    return partial(_decode_json, schema, decoder, converter, detector), converter


def _decode_json(
    schema: Schema,
    decoder: JsonDecoder,
    converter: TableConverter,
    detector: KeyGapDetector,
    text: Buffer,
    stop: int,
    is_final: bool,
    max_skipped_count: int,
) -> DecodedColumns:
    rows, arrays = decoder.decode_text(text, stop, is_final, max_skipped_count)

    def convert_rows(part: slice) -> RowBatch:
        hashes = rows.hashes[part].copy() if rows.hashes.shape[1] else None
        return converter.convert_batch(pa.record_batch(arrays)[part], sys.maxsize, hashes)

    def find_dropping_keys(part: slice) -> set[str]:
        masks = {key: mask[part] for key, mask in usual_absences.items()}
        substitutes = {key: ~mask[part] for key, mask in absences.items() if key not in masks}
        return converter.find_dropping_names(pa.record_batch(arrays)[part], masks, substitutes)

    absences = decoder.get_absences()
    usual_absences = {key: mask for key, mask in absences.items() if key in schema.usual_keys}
    detector.check_batch(usual_absences, convert_rows, find_dropping_keys)
    return rows, arrays


def _create_plain_parser(
    schema: Schema, columns: Columns, sources: Mapping[str, Source]
) -> TextParser | None:
    """The fields without a source are hashed as missing, and later overwritten."""
    fields = tuple(sources.get(field.name, "") for field in columns.features.scalar_fields)
    return TextParser(replace(schema, fields=fields), columns, is_partial=True) if sources else None


def _decode_delimited(
    parser: TextParser,
    indices: Mapping[str, int],
    text: Buffer,
    stop: int,
    is_final: bool,
    max_skipped_count: int,
) -> DecodedColumns:
    """Wrap the columns `indices` without copying them or validating their UTF-8."""
    sources = list(indices.values())
    rows, _, strings = parser.decode_text(text, stop, is_final, max_skipped_count, sources)
    if isinstance(rows.error, InvalidValueError):
        raise rows.error
    arrays = {}
    for name, (offsets, data) in zip(indices, strings.values(), strict=True):
        bitmap = np.packbits(offsets[1:] != offsets[:-1], bitorder="little")
        buffers = list(map(pa.py_buffer, (bitmap, offsets, data)))
        arrays[name] = pa.Array.from_buffers(pa.large_string(), len(offsets) - 1, buffers)
    return rows, arrays
