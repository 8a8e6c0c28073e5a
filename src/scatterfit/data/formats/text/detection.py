"""Derives the schema of a file from its first bytes."""

import json
import re
from contextlib import suppress

from msgspec.structs import replace

from scatterfit.config.data import CRITEO_FIELD_COUNTS, DataConfig
from scatterfit.data.formats.delimited.headers import (
    Header,
    apply_column_names,
    list_trained_delimiters,
    select_header,
    split_first_row,
)
from scatterfit.data.formats.delimited.quoting import needs_quotes
from scatterfit.data.formats.jsonl.json_keys import add_usual_keys, find_absent_keys
from scatterfit.data.formats.text.other_formats import check_format
from scatterfit.data.formats.text.stored_names import list_header_names, list_json_names
from scatterfit.data.malformed_rows import OverlongRowError
from scatterfit.data.schema import (
    MAX_COLUMN_COUNT,
    MAX_JSON_ROW_SIZE,
    MAX_ROW_SIZE,
    Schema,
    accepts_any_format,
    create_criteo_schema,
    fold_name,
    format_names,
    list_source_names,
    list_stored_fields,
    match_columns,
)
from scatterfit.data.sources.content import FIRST_READ_SIZE, HEAD_SIZE, Content
from scatterfit.errors import InvalidInputError

_JSON_OBJECT = re.compile(rb'[\s\x1e]*\{\s*["}]')
_QUOTED_VALUE = re.compile(rb'(?<![\w\x80-\xff])"[^"]*+(?:""[^"]*+)*+"?')
"""A quote after a letter or digit, as in `55"`, opens no value."""
_NUMBER = re.compile(r"-?[0-9.]+")
_UNNAMED_HEADER = re.compile(b'""\r?\n')
_BLANK_LINES = re.compile(b"(?:\xef\xbb\xbf)?(?:[,;|\t\r\n]*[\r\n](?=[^\r\n])|[\r\n]*)")
"""Includes the rows of only delimiters that precede another row."""


def read_schema(content: Content, config: DataConfig, is_prediction: bool) -> Schema:
    """Return the schema of a text file, usually without a further request."""
    text = content.read_head(FIRST_READ_SIZE)
    if config.format == "jsonl" or not _has_header(text):
        text = content.read_head(HEAD_SIZE)
        if _has_only_partial_record(text):
            text = content.read_head(MAX_JSON_ROW_SIZE + HEAD_SIZE)
            line_end = text.find(b"\n", HEAD_SIZE)
            text = text if line_end < 0 else text[: line_end + HEAD_SIZE]
    return detect_schema(text, content.name, config, is_prediction)


def read_stored_names(
    content: Content, config: DataConfig, is_prediction: bool
) -> list[str] | None:
    """Return the columns that the first bytes of a text file name, or None if it has no line."""
    text = content.read_head(FIRST_READ_SIZE)
    if not _has_header(text):
        text = content.read_head(HEAD_SIZE)
        if _has_only_partial_record(text):
            text = content.read_head(MAX_JSON_ROW_SIZE + HEAD_SIZE)
    check_format(text, content.name)
    start = _skip_blank_lines(text)
    if start == len(text) or _UNNAMED_HEADER.fullmatch(text, start):
        return None
    if _is_json(text[start : start + 2 * MAX_ROW_SIZE], config):
        return list_json_names(text)
    if _has_cr_line_ends(text[start : start + MAX_ROW_SIZE]):
        text = text.replace(b"\r", b"\n")
    return list_header_names(text, start, config, is_prediction) or list_stored_fields(config)


def _has_only_partial_record(head: bytes) -> bool:
    """Return whether the first JSON record continues after `head`, so that no key is known."""
    text = head[_skip_blank_lines(head) :]
    if len(head) < HEAD_SIZE or not _JSON_OBJECT.match(text) or b"\n" in text:
        return False
    return not _skip_json_value(text.lstrip(b"\x1e"))


def detect_schema(text: bytes, name: str, config: DataConfig, is_prediction: bool) -> Schema:
    """Return the schema of the file whose uncompressed content starts with `text`.

    `text` is the whole file or has at least `HEAD_SIZE` bytes. Raises `InvalidInputError` if the
    file lacks a column. For prediction, `config.format` does not restrict the format, and no
    label is needed.
    """
    declared_format = None if accepts_any_format(config, is_prediction) else config.format
    check_format(text, name)
    start = _skip_blank_lines(text)
    first_line = text[start : start + MAX_ROW_SIZE + 1].partition(b"\n")[0]
    # The columns of JSON lines are those of the job, of which the label is the first.
    json_schema = Schema("jsonl", label=None if is_prediction else 0)
    # pandas writes only the quoted name of its index for a frame without columns.
    header_size = len(text) if _UNNAMED_HEADER.fullmatch(text, start) else 0
    if not first_line or (header_size and not config.column_names):
        # Without rows, any format fits. Criteo text has only the plain columns.
        plain_names = {*config.label_columns, *config.list_field_names()}
        is_plain = config.has_only_plain_columns and plain_names.issuperset(
            list_source_names(config, has_label=True)
        )
        schema = _create_headerless_schema(config, True) if is_plain else json_schema
        return replace(schema, header_size=header_size)
    if declared_format == "parquet":
        raise InvalidInputError(f"{name}: not a Parquet file, but data.format is 'parquet'")
    if declared_format == "jsonl" or _is_json(text[start : start + 2 * MAX_ROW_SIZE], config):
        if declared_format not in (None, "jsonl"):
            raise InvalidInputError(f"{name}: JSON lines, but data.format is {config.format!r}")
        absent_keys = find_absent_keys(text, name, config, not is_prediction)
        if not is_prediction:
            json_schema = add_usual_keys(json_schema, text, name, config)
        is_sequential = len(first_line) > MAX_ROW_SIZE
        return replace(json_schema, is_sequential=is_sequential, absent_keys=absent_keys)
    if _has_cr_line_ends(text[start : start + MAX_ROW_SIZE]):
        schema = detect_schema(text.replace(b"\r", b"\n"), name, config, is_prediction)
        return replace(schema, is_sequential=True, has_cr_line_ends=True)
    if len(first_line) > MAX_ROW_SIZE:
        raise InvalidInputError(f"{name}: line 1: {OverlongRowError(0)}")
    candidates = split_first_row(text, start, config, is_prediction)
    if config.column_names:
        header = apply_column_names(candidates, name, config, is_prediction)
        schema = _create_delimited_schema(header, name, config, is_prediction)
    else:
        schema = _detect_header(candidates, first_line, name, config, is_prediction)
    if schema.may_be_unquoted and needs_quotes(text[:FIRST_READ_SIZE], schema):
        return replace(schema, may_be_unquoted=False)
    return schema


def _detect_header(
    candidates: list[Header], first_line: bytes, name: str, config: DataConfig, is_prediction: bool
) -> Schema:
    """Return the schema of delimited text that has a header or the Criteo layout."""
    is_any_format = accepts_any_format(config, is_prediction)
    declared_format = None if is_any_format else config.format
    field_count = len(list_stored_fields(config))
    has_label = not is_prediction or first_line.count(b"\t") + 1 != field_count
    if declared_format == "criteo":
        return _create_headerless_schema(config, has_label)
    header, matched_count = select_header(candidates, list_source_names(config, has_label=False))
    is_criteo_allowed = not config.has_column_names or (
        is_any_format
        and (config.format == "criteo" or config.get_field_counts() == CRITEO_FIELD_COUNTS)
    )
    # A few values of a Criteo row may happen to equal column names.
    is_headerless = 2 * matched_count <= field_count and (
        b"\t" in first_line or len(header.names) == 1
    )
    if declared_format is None and is_criteo_allowed and is_headerless:
        return _create_headerless_schema(config, has_label)
    try:
        return _create_delimited_schema(header, name, config, is_prediction)
    except InvalidInputError:
        if matched_count or not any(map(_NUMBER.fullmatch, header.names)):
            raise
        raise InvalidInputError(
            f"{name}: line 1 has the values {format_names(header.names)} instead of column names; "
            "for text without a header, set data.column_names"
        ) from None


def _create_headerless_schema(config: DataConfig, has_label: bool) -> Schema:
    """Return the schema of the Criteo layout."""
    names = list_stored_fields(config)
    schema = create_criteo_schema(len(names), has_label)
    column_names = (*config.label_columns * has_label, *names)
    return replace(schema, column_names=column_names, column_count=len(column_names))


def _create_delimited_schema(
    header: Header, name: str, config: DataConfig, is_prediction: bool
) -> Schema:
    if len(header.names) > MAX_COLUMN_COUNT:
        raise InvalidInputError(
            f"{name}: {len(header.names)} columns are more than the limit of {MAX_COLUMN_COUNT}"
        )
    label, fields = match_columns(header.names, config, name, has_label=not is_prediction)
    quoting = "none" if config.format == "criteo" and not header.size else header.quoting
    trained = list_trained_delimiters(config, is_prediction)
    indices = {fold_name(column): index for index, column in enumerate(header.names)}
    return Schema(
        "tsv" if header.delimiter == "\t" else "csv",
        delimiter=header.delimiter,
        quoting=quoting or "standard",
        may_be_unquoted=quoting is None,
        is_quoting_inherited=bool(trained and header.quoting),
        header_size=header.size,
        column_count=len(header.names),
        column_names=tuple(header.names),
        label=label,
        label_index=indices.get(fold_name(config.first_label), -1),
        fields=fields,
    )


def _is_json(text: bytes, config: DataConfig) -> bool:
    """The first value of delimited text can be a JSON object too, but a delimiter follows it.

    A comma may also separate records, but text without a header needs `config.column_names`.
    """
    if not _JSON_OBJECT.match(text):
        return False
    return not (config.column_names and _skip_json_value(text).startswith(tuple(",\t;|\x01")))


def _has_cr_line_ends(text: bytes) -> bool:
    """Quoted values may contain line feeds, and a file with line feeds may contain a stray CR."""
    first_line = text.partition(b"\n")[0].rstrip(b"\r")
    if b"\r" not in first_line and first_line.count(b'"') % 2 == 0:
        return False
    unquoted = _QUOTED_VALUE.sub(b"", text).rstrip(b"\r\n")
    return b"\r" in unquoted and b"\n" not in unquoted


def _skip_json_value(text: bytes) -> str:
    """Return what follows the JSON value at the start of `text`, or nothing if it has none."""
    decoded = text.decode(errors="replace").lstrip()
    with suppress(ValueError, RecursionError):
        return decoded[json.JSONDecoder().raw_decode(decoded)[1] :]
    return ""


def _skip_blank_lines(text: bytes) -> int:
    match = _BLANK_LINES.match(text)
    return match.end() if match else 0


def _has_header(text: bytes) -> bool:
    """Return whether `text` is certain to name all columns, if the file does."""
    line, line_feed, _ = text[_skip_blank_lines(text) :].partition(b"\n")
    return bool(line_feed) and line.count(b'"') % 2 == 0 and not _JSON_OBJECT.match(line)
