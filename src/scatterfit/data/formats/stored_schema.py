"""Reads the names and types of all columns of a file, without a job. Text has sampled types."""

import csv
import io
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain, islice

import pyarrow as pa

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import ValueSample
from scatterfit.data.arrow.columns import STRING_TYPES, get_plain_values, get_strings
from scatterfit.data.features import notations
from scatterfit.data.features.column_kernels import classify_strings
from scatterfit.data.formats.delimited.headers import select_header, split_first_row
from scatterfit.data.formats.interface import FORMATS
from scatterfit.data.formats.jsonl.json_keys import iterate_records
from scatterfit.data.formats.parquet.footer import (
    RandomAccessFile,
    get_stored_schema,
    open_reader,
    read_footer,
    translate_parquet_errors,
)
from scatterfit.data.formats.text.other_formats import check_format
from scatterfit.data.sources.content import HEAD_SIZE, open_content, read_head
from scatterfit.data.sources.reading import FileReader

MAX_JSON_DEPTH = 8
SAMPLE_ROW_COUNT = 1000
SERIALIZED_LIST_TYPE = pa.opaque(pa.string(), "serialized list", "scatterfit")

_NULL_WORDS = {"", *(marker.decode().lower() for marker in notations.NULL_MARKERS)}
_TEXT_TYPES = {
    re.compile(r"[+-]?[0-9]+"): pa.int64(),
    re.compile(r"[+-]?(([0-9]+(\.[0-9]*)?|\.[0-9]+)(e[+-]?[0-9]{1,3})?|inf(inity)?)"): pa.float64(),
    re.compile(r"[0-9]{4}-[0-9]{2}-[0-9]{2}([t ][0-9]{2}:.*)?"): pa.timestamp("us"),
}


def read_stored_schema(
    file: InputFile, label: str, table_schemas: Mapping[str, bytes], source: FileSource
) -> pa.Schema:
    """Return the columns of `file`. The header of text is split so that it has `label`."""
    if file.table_key:
        schema = pa.ipc.read_schema(pa.py_buffer(table_schemas[file.table_key]))
        return _read_parquet_schema(FileReader(file, source), schema)
    head = open_content(read_head(file, source)).read_head(HEAD_SIZE)
    if FORMATS["scatterfit.data.formats.parquet.cursor"].match(head):
        return _read_parquet_schema(FileReader(file, source), None)
    check_format(head, file.name)
    if len(head) == HEAD_SIZE:
        head = head.rpartition(b"\n")[0] or head
    text = head.decode("utf-8-sig", "replace").replace("\r", "\n").lstrip("\n\x1e")
    if text.lstrip().startswith("{"):
        return pa.schema(list(_infer_json_type([{}, *iterate_records(text)], 0)))
    return _infer_delimited_schema(text.encode(), label)


def _read_parquet_schema(reader: FileReader, table_schema: pa.Schema | None) -> pa.Schema:
    with translate_parquet_errors(reader.file.name):
        footer = read_footer(reader)
    stored = get_stored_schema(footer.metadata)
    indices = [
        index
        for index, leaf in enumerate(map(stored.column, range(len(stored))))
        if leaf.physical_type == "BYTE_ARRAY" and not leaf.max_repetition_level
    ]
    schema = table_schema or footer.schema
    # Training reports a column that it needs and cannot decode.
    with RandomAccessFile(reader) as file, suppress(pa.ArrowException, OSError):
        parquet = open_reader(file, footer.metadata, HEAD_SIZE)
        groups = range(footer.metadata.num_row_groups)
        batches = parquet.iter_batches(SAMPLE_ROW_COUNT, groups, indices, use_threads=False)
        for batch in islice(batches, 1):
            schema = pa.schema(_mark_serialized_lists(schema, batch.schema.names, batch.columns))
    return schema


def _mark_serialized_lists(
    fields: Iterable[pa.Field], names: Sequence[str], arrays: Sequence[pa.Array]
) -> Iterator[pa.Field]:
    samples = dict(zip(names, arrays, strict=True))
    for field in fields:
        sample = samples.get(field.name, pa.nulls(0))
        if pa.types.is_struct(field.type) and pa.types.is_struct(sample.type):
            members = _mark_serialized_lists(field.type, sample.type.names, sample.flatten())
            yield field.with_type(pa.struct(members))
        else:
            yield field.with_type(SERIALIZED_LIST_TYPE) if _has_serialized_lists(sample) else field


def _has_serialized_lists(array: pa.Array) -> bool:
    """Return whether training would refuse these values of a categorical column."""
    values = get_plain_values(array)
    if values.type not in STRING_TYPES:
        return False
    records = classify_strings(*get_strings(values), len(values), 0)
    return notations.has_mostly(ValueSample("", False, "", records), notations.LIST)


def _infer_delimited_schema(text: bytes, label: str) -> pa.Schema:
    if not text:
        return pa.schema([])
    header = select_header(split_first_row(text, 0, DataConfig(train=()), False), [label])[0]
    rows = []
    with suppress(csv.Error):  # Training reports a malformed row.
        for row in csv.reader(
            io.StringIO(text[header.size :].decode()), delimiter=header.delimiter
        ):
            rows += [row] if len(row) == len(header.names) else []
    return pa.schema(
        (name.strip(), _infer_text_type([row[index] for row in rows]))
        for index, name in enumerate(header.names)
    )


def _infer_text_type(texts: Sequence[str]) -> pa.DataType:
    values = {text.strip().lower() for text in texts} - _NULL_WORDS
    if _has_serialized_lists(pa.array([text.encode(errors="replace") for text in texts])):
        return SERIALIZED_LIST_TYPE
    matches = (pattern for pattern in _TEXT_TYPES if values and all(map(pattern.fullmatch, values)))
    return next(map(_TEXT_TYPES.get, matches), pa.string())


def _infer_json_type(values: Sequence[object], depth: int) -> pa.DataType:
    """Unlike pyarrow's inference, this accepts a key with both numbers and strings."""
    if depth > MAX_JSON_DEPTH:
        return pa.null()
    if objects := [value for value in values if isinstance(value, dict)]:
        members = defaultdict(list)
        for key, member in chain.from_iterable(item.items() for item in objects):
            members[key.encode(errors="replace").decode()].append(member)
        return pa.struct([(key, _infer_json_type(members[key], depth + 1)) for key in members])
    if arrays := [value for value in values if isinstance(value, list)]:
        return pa.list_(_infer_json_type(list(chain.from_iterable(arrays)), depth + 1))
    return _infer_text_type(list(map(str, values)))
