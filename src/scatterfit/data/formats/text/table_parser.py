"""Parses text through Arrow, for JSON lines and for jobs that need more than plain columns."""

import dataclasses
import sys
from collections.abc import Callable, Mapping
from functools import cache, partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import find_lookup
from scatterfit.config.sql.program import list_input_names, list_steps
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.arrow.flattened_members import list_object_names
from scatterfit.data.arrow.usage import list_plain_names
from scatterfit.data.batches import create_empty_batch
from scatterfit.data.features.columns import (
    get_features,
    list_flat_members,
    list_parent_paths,
    list_tracked_names,
)
from scatterfit.data.formats.delimited.parser import (
    DecodedRows,
    Parser,
    TextParser,
    create_tokenizer,
)
from scatterfit.data.formats.jsonl.flattened_keys import iterate_flattened_records
from scatterfit.data.formats.jsonl.json_keys import (
    MAX_RARE_SHARE,
    has_new_key,
    list_map_paths,
    list_watched_time_keys,
    list_weight_keys,
)
from scatterfit.data.formats.jsonl.json_lines import JsonDecoder, find_lines_end
from scatterfit.data.formats.jsonl.key_presence import (
    MAX_GAP_ROW_COUNT,
    Gap,
    RenameDetector,
    count_last_gap,
    create_gap_error,
)
from scatterfit.data.formats.tables import PlainColumns, TableConverter
from scatterfit.data.malformed_rows import InvalidValueError, MalformedRowError
from scatterfit.data.schema import (
    Schema,
    Source,
    find_default_values,
    list_job_steps,
    list_source_names,
    resolve_columns,
)

BATCH_TEXT_SIZE = 2 << 20
"""About the bytes that are decoded to Arrow at a time, which bounds the memory of the columns."""

_FIRST_LOOKAHEAD_SIZE = 1024

Absences = Mapping[str, NDArray[np.bool_]]
"""For each of `Schema.usual_keys`, which rows lack it."""
DecodedColumns = tuple[DecodedRows, dict[str, pa.Array], Absences]
"""Every value is a string, or null if it is empty or absent."""
Decoder = Callable[[Buffer, int, bool, int], DecodedColumns]
"""Has the arguments of `Parser.parse_text`. Raises `InvalidValueError` for a plain column."""


class _Stages(NamedTuple):
    decode: Decoder
    column_names: list[str]
    """Those that `decode` returns, except for the ones that it leaves to a partition directory."""
    get_converter: Callable[[frozenset[str]], TableConverter]
    """For a batch that lacks the given ones of `column_names`."""


class TableParser(Parser):
    """Hashes with `TableConverter`.

    Plain columns bypass Arrow, except in a batch where one has an invalid value: only the converter
    knows whether the filter keeps that row.
    """

    def __init__(self, name: str, schema: Schema, config: DataConfig, columns: Columns) -> None:
        is_json = schema.format == "jsonl"
        plain_names = list_plain_names(config, columns, schema.label is not None)
        if is_json:
            defaults = find_default_values(name, plain_names, config)
            plain_names = [key for key in plain_names if "." not in key and key not in defaults]
        self.columns = columns
        self._has_json_lines = is_json and not schema.is_sequential
        self._name = name
        self._schema = schema
        self._config = config
        self._object_names = list_object_names(config) if is_json else []
        self._time_keys = list_watched_time_keys(config, columns)
        range_keys = self._time_keys if columns.excluded_intervals else []
        self._row_keys = list_weight_keys(config) + range_keys
        """The keys that every row needs which the filter keeps."""
        self._gaps = dict.fromkeys(schema.usual_keys, Gap())
        """By JSON key, the gap in which the parsed rows end."""
        self._decoded_count = 0
        """The rows of the last batch, before the filter."""
        create_stages = partial(_create_stages, name, schema, config, columns)
        self._stages = create_stages(plain_names)
        self._get_arrow_stages = cache(partial(create_stages, []))
        factor = 1 + len(plain_names) // (1 + len(self._stages.column_names))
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
        """See `Parser`. The next range cannot count the part of a gap that precedes it."""
        gaps = dict(self._gaps)
        keys = [key for key, gap in gaps.items() if gap.row_count]
        offset = row_count = 0
        while keys and row_count < MAX_GAP_ROW_COUNT:
            stop = offset + _FIRST_LOOKAHEAD_SIZE
            _, size = self._parse_batch(memoryview(text)[offset:], stop, is_final, sys.maxsize)
            if not size:
                break
            offset += size
            row_count += self._decoded_count
            keys = [key for key in keys if self._gaps[key].row_count > row_count]
        self._gaps = gaps
        return is_final or not keys or row_count >= MAX_GAP_ROW_COUNT

    def _parse_batch(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int
    ) -> tuple[RowBatch, int]:
        try:
            stages = self._stages
            rows, arrays, absences = stages.decode(
                text, min(stop, self._batch_size), is_final, max_skipped_count
            )
        except InvalidValueError:
            stages = self._get_arrow_stages()
            rows, arrays, absences = stages.decode(
                text, min(stop, BATCH_TEXT_SIZE), is_final, max_skipped_count
            )
        if not rows.size and not rows.error:
            return create_empty_batch(self.columns), 0
        converter = stages.get_converter(frozenset(stages.column_names).difference(arrays))
        # A job that reads only partition directories still needs the row count.
        table = pa.record_batch(arrays or {"": pa.nulls(len(rows.row_offsets))})
        if objects := {name: arrays[name] for name in self._object_names if name in arrays}:
            view = memoryview(text)[: rows.size]
            flattened = iterate_flattened_records(view, rows.row_offsets, objects, self._config)
            converter.check_flattened_rows(table, flattened)
        plain = PlainColumns(rows.hashes, rows.codes) if rows.hashes.shape[1] else None
        try:
            batch = converter.convert_batch(table, max_skipped_count - rows.skipped_count, plain)
        except MalformedRowError as error:
            raise MalformedRowError(int(rows.row_offsets[error.offset]), str(error)) from None
        if rows.error:  # Only now, because the error names the first malformed row.
            raise rows.error
        records = bytes(text[: rows.size]) if self._schema.nullable_keys else b""
        self._count_gaps(converter, table, absences, records, rows.row_offsets)
        if batch.positions is not None:
            batch = dataclasses.replace(batch, positions=rows.row_offsets[batch.positions])
        skipped_count = batch.skipped_row_count + rows.skipped_count
        observations = (*batch.observations, *rows.observations)
        batch = dataclasses.replace(batch, observations=observations)
        return dataclasses.replace(batch, skipped_row_count=skipped_count), rows.size

    def _count_gaps(
        self,
        converter: TableConverter,
        table: pa.RecordBatch,
        absences: Absences,
        records: bytes,
        offsets: NDArray[np.int64],
    ) -> None:
        def is_needed(key: str, rows: slice) -> bool:
            if key in self._schema.nullable_keys:
                start, end = np.append(offsets, len(records))[[rows.start, rows.stop]]
                if not has_new_key(self._schema, records[start:end]):
                    return False
            masks = {name: mask[rows] for name, mask in absences.items()}
            outcomes = converter.list_filter_outcomes(table[rows], masks)
            if True in outcomes and None not in outcomes and key not in self._row_keys:
                # The expression of the time may read another key instead.
                is_watched = key in self._time_keys
                return is_watched and converter.measure_missing_times(table[rows]) > MAX_RARE_SHARE
            return None in outcomes or True in outcomes

        self._decoded_count = len(table)
        for key, is_absent in absences.items() if len(table) else ():
            gap = count_last_gap(self._gaps[key], is_absent, partial(is_needed, key))
            if gap is None:
                raise create_gap_error(self._name, key)
            self._gaps[key] = gap


def _create_stages(
    name: str,
    schema: Schema,
    config: DataConfig,
    columns: Columns,
    plain_names: list[str],
) -> _Stages:
    has_label = schema.label is not None
    is_json = schema.format == "jsonl"
    names = list_source_names(config, has_label) if is_json else schema.column_names

    @cache
    def get_converter(omitted_names: frozenset[str]) -> TableConverter:
        stored = [key for key in names if key not in omitted_names]
        return TableConverter(stored, name, config, columns, has_label, schema.format, plain_names)

    column_names = get_converter(frozenset()).column_names
    if not is_json:
        sources = resolve_columns(names, plain_names, config, name)
        parser = _create_plain_parser(schema, columns, sources) or create_tokenizer(schema)
        indices = {key: names.index(key) for key in column_names}
        return _Stages(partial(_decode_delimited, parser, indices), column_names, get_converter)
    features = columns.declared_features or get_features(config)
    input_names = list_input_names(list_job_steps(config, has_label))
    input_names = [key for key in input_names if not find_lookup(config, key)]
    keys = list(dict.fromkeys(plain_names))

    def list_selected_rows(arrays: dict[str, pa.Array]) -> NDArray[np.int64]:
        converter = get_converter(frozenset(column_names).difference(arrays))
        return converter.list_selected_rows(pa.record_batch(arrays))

    selection_steps = list_steps(config, filter(None, [config.time]), has_filter=True)
    is_filtered = has_label and config.filter and not features.is_type_survey
    # A feature with lists in the sample is a list, so that `predict` reads the dropped rows too.
    fields = () if features.is_provisional else features.scalar_fields
    scalar_names = {
        *input_names,
        *(key for field in fields for key in field.members or [field.name]),
    }
    scalar_names.difference_update(list_input_names(selection_steps))
    decoder = JsonDecoder(
        name,
        column_names,
        {key: features.column_types.get(key, "") for key in input_names},
        schema.absent_keys,
        keys,
        _create_plain_parser(
            replace(schema, column_count=2 * len(keys)),
            columns,
            {key: 2 * index for index, key in enumerate(keys)},
        ),
        schema.usual_keys,
        {*config.label_columns, *filter(None, [config.weight]), *config.numeric}
        - {*config.derived},
        lists_keys=has_label,
        rename_detector=None if has_label else RenameDetector(name, config),
        default_values=find_default_values(name, column_names, config),
        parent_paths={key: list_parent_paths(config, key) for key in list_tracked_names(config)},
        list_flat_members=partial(list_flat_members, config),
        compacts_objects=features.version >= 6,
        map_paths={key: list_map_paths(config, key) for key in column_names if "." in key},
        scalar_names=scalar_names if is_filtered else (),
        list_selected_rows=list_selected_rows if has_label else None,
        table_names=() if features.fields or config.train else features.kept_names,
    )
    return _Stages(partial(_decode_json, decoder), column_names, get_converter)


def _decode_json(
    decoder: JsonDecoder, text: Buffer, stop: int, is_final: bool, max_skipped_count: int
) -> DecodedColumns:
    return *decoder.decode_text(text, stop, is_final, max_skipped_count), decoder.get_absences()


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
    return rows, arrays, {}
