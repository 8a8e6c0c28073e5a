"""Derives the schema of a file from its first bytes."""

import codecs
import csv
import io
import re
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.data import CRITEO_FIELD_COUNTS, DataConfig
from scatterfit.data.files.compression import decompress_prefix, detect_compression, iterate_blocks
from scatterfit.data.files.reading import FileReader
from scatterfit.data.schema import (
    HEADER_READ_SIZE,
    MAX_COLUMN_COUNT,
    MAX_ROW_SIZE,
    Schema,
    create_criteo_schema,
    fold_name,
    match_columns,
)
from scatterfit.data.text.repeated_headers import compute_header_signature
from scatterfit.errors import InvalidInputError

_PREFIX_SIZES = (HEADER_READ_SIZE, 256 << 10, 4 << 20)
_PARQUET_MAGIC = re.compile(b"PAR1[^\t -~]|PAR[1E](?s:.{0,3})[\0\x15]")
"""PARE means an encrypted footer. A text file may start with either, but continues with printable
characters, unlike the Thrift header of a page or the 32-bit length of an encrypted one."""
_BLANK_LINES = re.compile(b"(?:\xef\xbb\xbf)?[\r\n]*")


class _Header(NamedTuple):
    delimiter: str
    names: list[str]
    size: int


def read_schema(reader: FileReader, config: DataConfig) -> Schema:
    """Return the schema of a training or holdout file, usually after one small read."""
    file = reader.file
    for size in _PREFIX_SIZES:
        prefix = reader.read_range(0, size)
        if size >= file.size:
            text = next(iterate_blocks(io.BufferedReader(io.BytesIO(prefix)), file.name), b"")
            break
        text, _ = decompress_prefix(prefix, file.name, 2 * MAX_ROW_SIZE)
        if _has_first_row(text):
            break
    schema = detect_schema(text, file.name, config, is_prediction=False)
    if detect_compression(prefix):
        return replace(schema, is_compressed=True)
    if schema.format == "parquet":
        from scatterfit.data.arrow.parquet import read_row_group_sizes

        return replace(schema, row_group_sizes=read_row_group_sizes(reader, config))
    return schema


def detect_schema(text: bytes, name: str, config: DataConfig, is_prediction: bool) -> Schema:
    """Return the schema of the file whose uncompressed content starts with `text`.

    For prediction, `config.format` does not restrict the format, and no label is needed.
    """
    declared_format = None if is_prediction else config.format
    field_count = sum(config.get_field_counts())
    if _PARQUET_MAGIC.match(text):
        if declared_format not in (None, "parquet"):
            raise InvalidInputError(f"{name}: a Parquet file, but data.format is {config.format!r}")
        return Schema("parquet")
    if text.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) or b"\0" in text[:2]:
        raise InvalidInputError(f"{name}: the file is UTF-16 or binary; save it as UTF-8 text")
    start = _skip_blank_lines(text)
    first_line = text[start : start + MAX_ROW_SIZE + 1].partition(b"\n")[0]
    if not first_line:
        return create_criteo_schema(field_count)
    if declared_format == "parquet":
        raise InvalidInputError(f"{name}: not a Parquet file, but data.format is 'parquet'")
    if b"\r" in first_line.rstrip(b"\r") and b"\n" not in text[start:].rstrip(b"\n"):
        raise InvalidInputError(f"{name}: lines end with CR alone; save the file with LF or CRLF")
    if len(first_line) > MAX_ROW_SIZE:
        raise InvalidInputError(
            f"{name}: line 1: the row is longer than the limit of {MAX_ROW_SIZE} bytes"
        )
    has_label = not is_prediction or first_line.count(b"\t") + 1 != field_count
    if declared_format == "criteo":
        return create_criteo_schema(field_count, has_label)
    header, matched_count = _select_header(text, start, config)
    is_criteo_allowed = not config.has_column_names or (
        is_prediction
        and (config.format == "criteo" or config.get_field_counts() == CRITEO_FIELD_COUNTS)
    )
    # A few values of a Criteo row may happen to equal column names.
    is_headerless = 2 * matched_count <= field_count and (
        b"\t" in first_line or len(header.names) == 1
    )
    if declared_format is None and is_criteo_allowed and is_headerless:
        return create_criteo_schema(field_count, has_label)
    if len(header.names) > MAX_COLUMN_COUNT:
        raise InvalidInputError(
            f"{name}: {len(header.names)} columns are more than the limit of {MAX_COLUMN_COUNT}"
        )
    label, fields = match_columns(header.names, config, name, has_label=not is_prediction)
    return Schema(
        "tsv" if header.delimiter == "\t" else "csv",
        delimiter=header.delimiter,
        quoting=config.quoting,
        header_size=header.size,
        column_count=len(header.names),
        label=label,
        fields=fields,
        header_signature=compute_header_signature(header.names),
    )


def _skip_blank_lines(text: bytes) -> int:
    match = _BLANK_LINES.match(text)
    return match.end() if match else 0


def _has_first_row(text: bytes) -> bool:
    """Return whether `text` is certain to contain the whole header, if the file has one."""
    line, line_feed, _ = text[_skip_blank_lines(text) :].partition(b"\n")
    is_complete = bool(line_feed) and line.count(b'"') % 2 == 0
    return is_complete or len(text) > 2 * MAX_ROW_SIZE or bool(_PARQUET_MAGIC.match(text))


def _select_header(text: bytes, start: int, config: DataConfig) -> tuple[_Header, int]:
    """Return the first row split by the delimiter that gives most field names, and their count."""
    field_names = set(map(fold_name, config.list_field_names()))
    headers = []
    for delimiter in "\t,;|" if config.format == "tsv" else ",\t;|":
        header = _parse_header(text, start, delimiter, config)
        matched_count = len(field_names.intersection(map(fold_name, header.names)))
        if matched_count == len(field_names):
            return header, matched_count
        headers.append((header, matched_count))
    return max(headers, key=lambda pair: (pair[1], len(pair[0].names)))


def _parse_header(text: bytes, start: int, delimiter: str, config: DataConfig) -> _Header:
    stream = io.BytesIO(text[start : start + MAX_ROW_SIZE + 1])

    def iterate_lines() -> Iterator[str]:
        for line in stream:
            yield line.decode(errors="surrogateescape").replace("\r", "")

    rows = csv.reader(
        iterate_lines(),
        delimiter=delimiter,
        quoting=csv.QUOTE_NONE if config.quoting == "none" else csv.QUOTE_MINIMAL,
        escapechar="\\" if config.quoting == "backslash" else None,
        skipinitialspace=True,
    )
    return _Header(delimiter, next(rows), start + stream.tell())
